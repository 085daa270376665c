//! Compiles a scenario into a list of steps for each device. Every shard computes the same plan.
//!
//! In compressed time a contact is played as sessions that run to completion: one when it opens, and
//! more only if data can have reached one of its ends since. Before a contact closes, such data is pulled
//! towards it over all open contacts, so whatever could flow live has arrived by then. See
//! journal/decisions/fleet-runs.md.

use std::collections::HashMap;

use super::contacts::{Contact, list_contacts};
use crate::scenario::{EventKind, Scenario};

/// Two archives repair what they receive, and tablets must get those repairs. So an open contact between archives has a
/// session at this interval, if either has new data.
const ARCHIVE_SYNC_INTERVAL_S: f64 = 300.0;

/// One `POST /v1/sync` on a contact.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct PlannedSession {
    pub at: f64,
    pub contact: usize,
    pub is_first: bool,
    /// Whether the dialer and the acceptor can have something for the other.
    pub has_data: [bool; 2],
}

/// What a device does next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// Plays the transaction, join, leave or fault with this event index.
    Event(usize),
    /// Restarts or resumes after a fault.
    Recover,
    /// Takes part in the session with this index.
    Session(usize),
}

/// What the link can carry for one contact.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Capacity {
    /// The contact's equal share of its meeting's rate, or of its shared link's, summed over its interval.
    pub byte_count: f64,
    pub session_count: usize,
}

/// The steps of all devices. A device's steps are in one global order, so waiting for peers cannot deadlock.
#[derive(Debug, Default)]
pub(super) struct Plan {
    pub contacts: Vec<Contact>,
    /// By contact.
    pub capacities: Vec<Capacity>,
    pub sessions: Vec<PlannedSession>,
    /// By device: scenario times and steps.
    pub steps: Vec<Vec<(f64, Step)>>,
}

impl Plan {
    pub fn new(scenario: &Scenario) -> Self {
        let downtimes = scenario.list_downtimes();
        let contacts = list_contacts(scenario, &downtimes);
        let mut moments: Vec<_> = scenario
            .events
            .iter()
            .enumerate()
            .map(|(index, event)| (event.at, Moment::Event(index)))
            .collect();
        for (device, intervals) in downtimes.iter().enumerate() {
            let ends = intervals.iter().map(|interval| interval.end).filter(|end| end.is_finite());
            moments.extend(ends.map(|end| (end, Moment::Recover(device))));
        }
        for (index, Contact { interval, devices, .. }) in contacts.iter().enumerate() {
            moments.extend([(interval.start, Moment::Open(index)), (interval.end, Moment::Close(index))]);
            if devices.iter().all(|&device| scenario.devices[device].archive) {
                let times = (1..).map(|count| interval.start + f64::from(count) * ARCHIVE_SYNC_INTERVAL_S);
                moments.extend(times.take_while(|&at| at < interval.end).map(|at| (at, Moment::Sync(index))));
            }
        }
        moments.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));

        let device_count = scenario.devices.len();
        let mut planner = Planner {
            scenario,
            now: 0.0,
            has_data: vec![[false; 2]; contacts.len()],
            open_contacts: vec![Vec::new(); device_count],
            media: HashMap::new(),
            last_search: vec![usize::MAX; device_count],
            plan: Self {
                capacities: vec![Capacity::default(); contacts.len()],
                contacts,
                sessions: Vec::new(),
                steps: vec![Vec::new(); device_count],
            },
        };
        for (at, moment) in moments {
            planner.now = at;
            match moment {
                Moment::Close(contact) => planner.close_contact(contact),
                Moment::Event(index) => planner.add_event(index),
                Moment::Recover(device) => planner.plan.steps[device].push((at, Step::Recover)),
                Moment::Open(contact) => planner.open_contact(contact),
                Moment::Sync(contact) => planner.sync_new_data(contact),
            }
        }
        planner.plan
    }

    /// The contact on which the session with index `session` runs.
    pub fn get_contact(&self, session: usize) -> &Contact {
        &self.contacts[self.sessions[session].contact]
    }

    /// Whether `device` can receive data in `session`.
    pub fn is_receiver(&self, session: usize, device: usize) -> bool {
        self.sessions[session].has_data[usize::from(self.get_contact(session).devices[0] == device)]
    }
}

/// Simultaneous moments happen in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Moment {
    Close(usize),
    Event(usize),
    Recover(usize),
    Open(usize),
    Sync(usize),
}

/// A rate that contacts divide: a shared link's, or one meeting's.
#[derive(Default)]
struct Medium {
    open_count: usize,
    updated_at: f64,
    /// What a contact that had always been open would have been given.
    share_bytes: f64,
}

struct Planner<'a> {
    scenario: &'a Scenario,
    plan: Plan,
    now: f64,
    /// By contact: whether each end can have received data since the last session.
    has_data: Vec<[bool; 2]>,
    /// By device.
    open_contacts: Vec<Vec<usize>>,
    /// By [`Contact::medium`].
    media: HashMap<usize, Medium>,
    /// By device: the closing contact whose search reached it last.
    last_search: Vec<usize>,
}

impl Planner<'_> {
    fn add_event(&mut self, index: usize) {
        let device = match self.scenario.events[index].kind {
            EventKind::Transaction { device, .. } | EventKind::Join { device, .. } => {
                self.mark_data(device, None);
                device
            }
            EventKind::Leave { device, .. } | EventKind::Fault { device, .. } => device,
            EventKind::Meeting { .. } | EventKind::Outage { .. } => return,
        };
        self.plan.steps[device].push((self.now, Step::Event(index)));
    }

    fn open_contact(&mut self, contact: usize) {
        self.plan.capacities[contact].byte_count = -self.update_medium(contact, 1);
        self.has_data[contact] = [true; 2];
        self.add_session(contact);
        for (end, device) in self.plan.contacts[contact].devices.into_iter().enumerate() {
            // An archive runs the first sessions of overlapping contacts together, so this one can miss data.
            self.has_data[contact][end] =
                self.scenario.devices[device].archive && !self.open_contacts[device].is_empty();
            self.open_contacts[device].push(contact);
        }
    }

    fn close_contact(&mut self, contact: usize) {
        for (path_contact, far_end) in self.list_paths_towards(contact).into_iter().rev() {
            if self.has_data[path_contact][far_end] {
                self.add_session(path_contact);
            }
        }
        self.sync_new_data(contact);
        for device in self.plan.contacts[contact].devices {
            self.open_contacts[device].retain(|&other| other != contact);
        }
        self.plan.capacities[contact].byte_count += self.update_medium(contact, -1);
    }

    fn sync_new_data(&mut self, contact: usize) {
        if self.has_data[contact] != [false; 2] {
            self.add_session(contact);
        }
    }

    /// A breadth-first tree of the open contacts around both ends of `contact`, each with its far end.
    fn list_paths_towards(&mut self, contact: usize) -> Vec<(usize, usize)> {
        let mut devices = self.plan.contacts[contact].devices.to_vec();
        devices.iter().for_each(|&device| self.last_search[device] = contact);
        let (mut tree, mut next_index) = (Vec::new(), 0);
        while let Some(&device) = devices.get(next_index) {
            next_index += 1;
            for &other in &self.open_contacts[device] {
                let ends = self.plan.contacts[other].devices;
                let far_end = usize::from(ends[0] == device);
                if std::mem::replace(&mut self.last_search[ends[far_end]], contact) != contact {
                    devices.push(ends[far_end]);
                    tree.push((other, far_end));
                }
            }
        }
        tree
    }

    fn add_session(&mut self, contact: usize) {
        let has_data = std::mem::take(&mut self.has_data[contact]);
        let Contact { meeting, devices, .. } = self.plan.contacts[contact];
        for (end, device) in devices.into_iter().enumerate() {
            self.plan.steps[device].push((self.now, Step::Session(self.plan.sessions.len())));
            if has_data[1 - end] {
                // The other devices of this meeting have their own contacts with the sender.
                self.mark_data(device, Some(meeting));
            }
        }
        let capacity = &mut self.plan.capacities[contact];
        let is_first = capacity.session_count == 0;
        capacity.session_count += 1;
        self.plan.sessions.push(PlannedSession { at: self.now, contact, is_first, has_data });
    }

    fn mark_data(&mut self, device: usize, except_meeting: Option<usize>) {
        for &contact in &self.open_contacts[device] {
            let Contact { meeting, devices, .. } = self.plan.contacts[contact];
            self.has_data[contact][usize::from(devices[1] == device)] |= Some(meeting) != except_meeting;
        }
    }

    /// Changes the number of contacts on the medium of `contact`, and returns its `share_bytes`.
    fn update_medium(&mut self, contact: usize, count_change: isize) -> f64 {
        let Contact { medium, link, .. } = self.plan.contacts[contact];
        let link = &self.scenario.links[link];
        let medium = self.media.entry(medium).or_default();
        if medium.open_count > 0 {
            medium.share_bytes +=
                (self.now - medium.updated_at) * link.bytes_per_s / medium.open_count as f64;
        }
        medium.updated_at = self.now;
        medium.open_count = medium.open_count.saturating_add_signed(count_change);
        medium.share_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A plan for devices a to d, on the links "own" and "shared" of 100 B/s.
    fn create_plan(events: &[String]) -> Plan {
        let declarations = r#"{"type":"scenario","name":"test","duration_s":1000}
            {"type":"link","name":"own","bytes_per_s":100,"rtt_ms":0}
            {"type":"link","name":"shared","bytes_per_s":100,"rtt_ms":0,"shared":true}
            {"type":"device","name":"a"}
            {"type":"device","name":"b"}
            {"type":"device","name":"c"}
            {"type":"device","name":"d"}
            {"type":"board","name":"x","holders":["a"],"items":[]}"#;
        Plan::new(&Scenario::parse(format!("{declarations}\n{}", events.join("\n")).as_bytes()).unwrap())
    }

    fn format_meeting(at: u32, duration_s: u32, link: &str, devices: &[&str]) -> String {
        format!(
            r#"{{"type":"meeting","at":{at},"duration_s":{duration_s},"link":"{link}","devices":{devices:?}}}"#
        )
    }

    fn list_sessions(plan: &Plan) -> Vec<(f64, [usize; 2])> {
        plan.sessions.iter().map(|session| (session.at, plan.contacts[session.contact].devices)).collect()
    }

    #[test]
    fn meeting_without_writes_has_one_session_per_pair() {
        let plan = create_plan(&[format_meeting(5, 30, "own", &["c", "a", "b"])]);
        assert_eq!(list_sessions(&plan), [(5.0, [2, 0]), (5.0, [2, 1]), (5.0, [0, 1])]);
        assert_eq!(plan.capacities[0], Capacity { byte_count: 1_000.0, session_count: 1 });
    }

    #[test]
    fn write_crosses_a_chain_of_open_meetings_before_the_last_one_closes() {
        let write =
            r#"{"type":"transaction","at":20,"device":"a","ops":[{"op":"create","board":"x","item":"t"}]}"#;
        let plan = create_plan(&[
            format_meeting(0, 100, "own", &["a", "b"]),
            format_meeting(1, 100, "own", &["b", "c"]),
            format_meeting(10, 40, "own", &["c", "d"]),
            write.to_owned(),
        ]);
        assert_eq!(list_sessions(&plan)[3..6], [(50.0, [0, 1]), (50.0, [1, 2]), (50.0, [2, 3])]);
    }

    #[test]
    fn archives_exchange_an_upload_before_their_meeting_ends() {
        let plan = create_plan(&[
            r#"{"type":"device","name":"hq-1","archive":true}"#.to_owned(),
            r#"{"type":"device","name":"hq-2","archive":true}"#.to_owned(),
            format_meeting(0, 1_000, "own", &["hq-1", "hq-2"]),
            format_meeting(400, 10, "own", &["a", "hq-1"]),
        ]);
        let sessions = list_sessions(&plan).into_iter();
        let times: Vec<_> = sessions.filter(|(_, devices)| *devices == [4, 5]).map(|(at, _)| at).collect();
        assert_eq!(times, [0.0, 600.0]);
    }

    #[test]
    fn only_meetings_on_a_shared_link_divide_its_rate() {
        for (link, expected) in [("own", [2_000.0, 3_000.0]), ("shared", [1_500.0, 2_500.0])] {
            let plan = create_plan(&[
                format_meeting(0, 20, link, &["a", "b"]),
                format_meeting(10, 30, link, &["c", "d"]),
            ]);
            assert_eq!([plan.capacities[0].byte_count, plan.capacities[1].byte_count], expected);
        }
    }

    #[test]
    fn outages_and_faults_interrupt_a_meeting() {
        let plan = create_plan(&[
            format_meeting(0, 100, "own", &["a", "b"]),
            r#"{"type":"outage","at":10,"duration_s":10,"link":"own"}"#.to_owned(),
            r#"{"type":"fault","at":15,"device":"b","kind":"kill","duration_s":15}"#.to_owned(),
            r#"{"type":"fault","at":50,"device":"a","kind":"wipe"}"#.to_owned(),
            r#"{"type":"fault","at":70,"device":"b","kind":"destroy"}"#.to_owned(),
        ]);
        let intervals: Vec<_> = plan.contacts.iter().map(|contact| contact.interval.clone()).collect();
        assert_eq!(intervals, [0.0..10.0, 30.0..50.0, 50.0..70.0]);
        assert_eq!(
            plan.steps[1][1..4],
            [(15.0, Step::Event(2)), (30.0, Step::Recover), (30.0, Step::Session(1))]
        );
    }
}
