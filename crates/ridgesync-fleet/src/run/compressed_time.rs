//! Plays one device's steps as fast as its peers allow.

use std::collections::{HashMap, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use ridgesync::http::client::Client;

use super::LinkConditions;
use super::clock::read_unix_time_s;
use super::device::{Device, abandon_on_error};
use super::fleet::{Fleet, find_current_point};
use super::plan::Step;
use super::session_log::SessionRecord;
use super::signals::Stage;
use crate::history::CatchUp;

/// Below this rate a node would measure a link as an uplink. Compressed time does not pace links, so a measurement would
/// show only the machine's load, and the runner declares each link's class.
const MIN_LOCAL_BYTES_PER_S: f64 = 131_072.0;
/// The TCP and TLS handshakes, and the first request.
const ROUND_TRIPS_BEFORE_DATA: f64 = 3.0;
/// The part of a contact's bytes that its first session leaves for later ones, as a live session would
/// put new writes before relay data.
const RESERVED_SHARE: f64 = 0.1;
/// An overloaded machine can make a session time out although its link is up.
const MAX_DIAL_COUNT: usize = 5;
const SESSION_END_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Plays all steps of the running `device`, whose index is `index`.
pub(super) fn play_steps(fleet: &Fleet, index: usize, device: &Mutex<Device>) -> Result<()> {
    let player = Player {
        fleet,
        index,
        device,
        spent_bytes: Mutex::default(),
        last_observation: Mutex::new(Instant::now()),
    };
    thread::scope(|scope| {
        let mut unfinished = VecDeque::new();
        for &(at, step) in &fleet.plan.steps[index] {
            fleet.failures.check_abort()?;
            let is_concurrent = matches!(step, Step::Session(_))
                && (!player.is_tablet(index) || fleet.arguments.reorder_window_s > 0);
            let kept_count =
                if is_concurrent { usize::from(fleet.arguments.archive_sessions) - 1 } else { 0 };
            player.wait_for_sessions(unfinished.drain(..unfinished.len().saturating_sub(kept_count)))?;
            match step {
                Step::Session(session) if is_concurrent => {
                    let earlier_sessions = unfinished.iter().copied();
                    let required: Vec<_> =
                        earlier_sessions.filter(|&earlier| !player.can_overlap(earlier, session)).collect();
                    let player = &player;
                    scope.spawn(move || {
                        let result =
                            player.wait_for_sessions(required).and_then(|()| player.play_step(at, step));
                        abandon_on_error(device, result);
                    });
                    unfinished.push_back(session);
                }
                _ => player.play_step(at, step)?,
            }
        }
        player.wait_for_sessions(unfinished)
    })?;
    device.lock().advance_time(fleet.scenario.duration_s)
}

struct Player<'a, 'b> {
    fleet: &'a Fleet,
    index: usize,
    device: &'a Mutex<Device<'b>>,
    /// By contact that this device dials.
    spent_bytes: Mutex<HashMap<usize, u64>>,
    /// When the latest recording of the effects of sessions began.
    last_observation: Mutex<Instant>,
}

impl Player<'_, '_> {
    fn play_step(&self, at: f64, step: Step) -> Result<()> {
        self.device.lock().advance_time(at)?;
        match step {
            Step::Event(event_index) => self.device.lock().play_event(event_index)?,
            Step::Recover => self.device.lock().recover()?,
            Step::Session(session) => {
                let client = self.device.lock().find_client().context("the node is down in a contact")?;
                let stage = self.get_finished_stage(session);
                match stage {
                    Stage::DialerFinished => self.dial_session(session, &client)?,
                    _ => self.accept_session(session, &client)?,
                }
                self.record_session_effects(session)?;
                self.fleet.signals.raise((session, stage));
            }
        }
        self.fleet.progress.count_step();
        Ok(())
    }

    /// The sessions of an archive that end during one observation share the next.
    fn record_session_effects(&self, session: usize) -> Result<()> {
        let session_end = Instant::now();
        let (mut device, mut last_observation) = (self.device.lock(), self.last_observation.lock());
        if *last_observation > session_end {
            return Ok(());
        }
        *last_observation = Instant::now();
        device.record_session_effects(self.fleet.plan.get_contact(session).link)
    }

    fn get_finished_stage(&self, session: usize) -> Stage {
        let is_dialer = self.fleet.plan.get_contact(session).devices[0] == self.index;
        if is_dialer { Stage::DialerFinished } else { Stage::AcceptorFinished }
    }

    fn wait_for_sessions(&self, sessions: impl IntoIterator<Item = usize>) -> Result<()> {
        sessions.into_iter().try_for_each(|session| {
            self.fleet.signals.wait_for((session, self.get_finished_stage(session)), None).map(drop)
        })
    }

    /// Whether this device may run `later` before `earlier` has finished.
    fn can_overlap(&self, earlier: usize, later: usize) -> bool {
        let plan = &self.fleet.plan;
        let (earlier_session, later_session) = (&plan.sessions[earlier], &plan.sessions[later]);
        let is_within_window =
            later_session.at - earlier_session.at < self.fleet.arguments.reorder_window_s.into();
        let has_same_peer = plan.get_contact(earlier).devices == plan.get_contact(later).devices;
        if self.is_tablet(self.index) {
            // Each pair of a meeting has its own sessions, so no data depends on their order.
            let is_same_meeting = plan.get_contact(earlier).meeting == plan.get_contact(later).meeting;
            return !has_same_peer && is_within_window && is_same_meeting;
        }
        if self.fleet.is_relay[self.index] {
            let meets_tablet =
                |session| plan.get_contact(session).devices.into_iter().any(|device| self.is_tablet(device));
            return !has_same_peer && is_within_window && meets_tablet(earlier) && meets_tablet(later);
        }
        let is_long = |session| {
            let meets_relay =
                plan.get_contact(session).devices.iter().any(|&device| self.fleet.is_relay[device]);
            meets_relay || self.is_slow(session)
        };
        // The plan gives a contact that opens beside another one a second session for what the first missed.
        let opens_beside =
            later_session.is_first && plan.get_contact(earlier).interval.end > later_session.at;
        let is_independent = opens_beside || !plan.is_receiver(earlier, self.index);
        !has_same_peer && (is_independent || (is_within_window && (is_long(earlier) || is_long(later))))
    }

    fn is_tablet(&self, device: usize) -> bool {
        !self.fleet.scenario.devices[device].archive && !self.fleet.is_relay[device]
    }

    fn is_slow(&self, session: usize) -> bool {
        self.fleet.scenario.links[self.fleet.plan.get_contact(session).link].bytes_per_s
            < MIN_LOCAL_BYTES_PER_S
    }

    fn dial_session(&self, session: usize, client: &Client) -> Result<()> {
        let Fleet { plan, signals, shards, failures, .. } = self.fleet;
        let (planned, contact) = (&plan.sessions[session], plan.get_contact(session));
        let (capacity, link) = (plan.capacities[planned.contact], &self.fleet.scenario.links[contact.link]);
        let duration_s = contact.interval.end - contact.interval.start;
        let (bytes_per_s, setup_s) =
            (capacity.byte_count / duration_s, ROUND_TRIPS_BEFORE_DATA * link.rtt_ms / 1e3);
        let share = if planned.is_first && capacity.session_count > 1 { 1.0 - RESERVED_SHARE } else { 1.0 };
        let allowed_bytes = ((duration_s - setup_s) * bytes_per_s * share) as u64;
        let byte_limit = allowed_bytes.saturating_sub(self.add_spent_bytes(planned.contact, 0));

        let shard = shards.find_remote_shard(contact.devices[1]);
        if !signals.wait_for((session, Stage::AcceptorReady), shard)? {
            return Ok(());
        }
        let [dialer, acceptor] = contact.devices.map(|device| &self.fleet.scenario.devices[device].name);
        let (at, start_s) = (planned.at, self.read_run_time_s());
        let (mut byte_count, mut attempt) = (0, 1);
        let current_point = loop {
            let byte_limit = Some(byte_limit - byte_count);
            let conditions = LinkConditions { byte_limit, ..LinkConditions::default() };
            let proxy = self.fleet.start_proxy(contact, conditions)?;
            let mut request = self.fleet.create_sync_request(contact, &proxy);
            request.metered |= self.is_slow(session);
            request.local = !request.metered;
            let result = client.sync_with_options(&request);
            let earlier_bytes = byte_count;
            byte_count += proxy.byte_count();
            let reason = match result {
                Ok(report) if report.complete || proxy.is_cut() => {
                    break find_current_point(&report).map(|(_, bytes)| earlier_bytes + bytes);
                }
                Err(error) if error.code().is_some() && proxy.is_cut() => break None,
                Ok(report) => report.error.unwrap_or_default(),
                Err(error) => error.to_string(),
            };
            let failure = anyhow!(
                "attempt {attempt} of {dialer:?} to sync with {acceptor:?} at {at:.0} s failed: {reason}"
            );
            if attempt == MAX_DIAL_COUNT {
                failures.report(failure);
                break None;
            }
            eprintln!("warning: {failure}");
            attempt += 1;
        };
        signals.send((session, Stage::LinkCut), shard)?;
        self.fleet.session_log.append(&SessionRecord {
            at,
            dialer,
            acceptor,
            start_s,
            duration_s: self.read_run_time_s() - start_s,
            bytes: byte_count,
        })?;

        self.add_spent_bytes(planned.contact, byte_count);
        let mut device = self.device.lock();
        device.record_link_bytes(contact.link, byte_count);
        if planned.is_first {
            let bytes = current_point.unwrap_or(byte_count);
            let duration_s = (setup_s + bytes as f64 / bytes_per_s).min(duration_s);
            device.record_catch_up(CatchUp {
                link: contact.link,
                duration_s,
                bytes,
                is_complete: current_point.is_some(),
            });
        }
        Ok(())
    }

    fn accept_session(&self, session: usize, client: &Client) -> Result<()> {
        let Fleet { signals, shards, failures, .. } = self.fleet;
        let dialer = self.fleet.plan.get_contact(session).devices[0];
        let shard = shards.find_remote_shard(dialer);
        signals.send((session, Stage::AcceptorReady), shard)?;
        signals.wait_for((session, Stage::LinkCut), shard)?;
        // The node may still be applying the last frames.
        let (dialer_name, deadline) =
            (&self.fleet.scenario.devices[dialer].name, Instant::now() + self.fleet.get_timeout());
        while client.list_sessions()?.iter().any(|status| status.peer_name == *dialer_name) {
            ensure!(Instant::now() < deadline, "the session with {dialer_name:?} outlasts its link");
            failures.sleep_until(Instant::now() + SESSION_END_POLL_INTERVAL)?;
        }
        Ok(())
    }

    fn read_run_time_s(&self) -> f64 {
        read_unix_time_s() - self.fleet.start_wall_s as f64
    }

    /// Returns the new sum.
    fn add_spent_bytes(&self, contact: usize, byte_count: u64) -> u64 {
        let mut spent_bytes = self.spent_bytes.lock();
        *spent_bytes.entry(contact).and_modify(|sum| *sum += byte_count).or_insert(byte_count)
    }
}
