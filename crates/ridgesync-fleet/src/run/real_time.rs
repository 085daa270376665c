//! Plays one device's steps at their times, with live sessions. Shards exchange no signals, so they can be
//! partitioned, killed and resumed.

use std::collections::{BTreeMap, HashMap};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use ridgesync::http::client::Client;
use ridgesync::http::types::SyncRequest;

use super::contacts::Contact;
use super::device::{Device, abandon_on_error};
use super::fleet::{Fleet, find_current_point};
use super::plan::Step;
use super::{LinkConditions, Proxy, Rate};
use crate::history::CatchUp;
use crate::scenario::{EventKind, Fault};

const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Between two samples of boards and status, while the device has changes.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// Lets nodes apply the last frames before the final read.
const SETTLE_TIME_S: f64 = 1.0;

/// The rates of this shard's links, by [`Contact::medium`].
#[derive(Default)]
pub(super) struct Rates(Mutex<HashMap<usize, Rate>>);

/// Restarts `device` after its shard was killed. Returns the number of its steps that are in the past.
///
/// Past transactions count as refused. The last join or leave of each board is repeated, because the
/// history may have missed it, and so is the last clock skew.
pub(super) fn resume_device(fleet: &Fleet, index: usize, device: &mut Device) -> Result<usize> {
    let (steps, now) = (&fleet.plan.steps[index], fleet.get_clock().read_time());
    let past_count = steps.partition_point(|&(at, _)| at < now);
    let mut repeated_events = BTreeMap::new();
    for &(_, step) in &steps[..past_count] {
        let Step::Event(event_index) = step else { continue };
        match fleet.scenario.events[event_index].kind {
            EventKind::Join { board, .. } | EventKind::Leave { board, .. } => {
                repeated_events.insert(Some(board), event_index)
            }
            EventKind::Fault { fault: Fault::ClockSkew { .. }, .. } => {
                repeated_events.insert(None, event_index)
            }
            _ => None,
        };
    }
    device.recorder.forget_pending_items(0..fleet.scenario.boards.len());
    device.advance_time(now)?;
    device.adopt_disk()?;
    device.recover()?;
    repeated_events.into_values().try_for_each(|event_index| device.play_event(event_index))?;
    device.save_history()?;
    Ok(past_count)
}

/// Plays the steps of the running `device`, except the first `past_count`.
pub(super) fn play_steps(
    fleet: &Fleet,
    rates: &Rates,
    index: usize,
    device: &Mutex<Device>,
    past_count: usize,
) -> Result<()> {
    let mut poller =
        Poller { fleet, device, link: 0, next_sample: Instant::now(), has_unsampled_changes: false };
    let end_s = fleet.scenario.duration_s;
    thread::scope(|scope| {
        for (step_index, &(at, step)) in fleet.plan.steps[index].iter().enumerate() {
            match step {
                Step::Session(session) if fleet.plan.sessions[session].is_first => {
                    let contact = fleet.plan.get_contact(session);
                    poller.poll_until(at)?;
                    poller.link = contact.link;
                    if contact.devices[0] == index {
                        scope.spawn(move || {
                            abandon_on_error(device, dial_contact(fleet, rates, device, contact))
                        });
                    }
                }
                Step::Session(_) => {}
                _ if step_index < past_count => {}
                Step::Event(event_index) => poller.play_at(at, |device| device.play_event(event_index))?,
                Step::Recover => poller.play_at(at.min(end_s), Device::recover)?,
            }
            fleet.progress.count_step();
        }
        poller.poll_until(end_s + SETTLE_TIME_S)
    })?;
    device.lock().record_session_effects(poller.link)
}

/// Records a device's changes while it waits for its next step.
struct Poller<'a, 'b> {
    fleet: &'a Fleet,
    device: &'a Mutex<Device<'b>>,
    /// The link of the latest contact.
    link: usize,
    next_sample: Instant,
    has_unsampled_changes: bool,
}

impl<'b> Poller<'_, 'b> {
    fn play_at(&mut self, at: f64, action: impl FnOnce(&mut Device<'b>) -> Result<()>) -> Result<()> {
        self.poll_until(at)?;
        let mut device = self.device.lock();
        device.advance_time(self.fleet.get_clock().read_time())?;
        action(&mut device)?;
        self.has_unsampled_changes = true;
        device.save_history()
    }

    fn poll_until(&mut self, at: f64) -> Result<()> {
        let deadline = self.fleet.get_clock().get_instant(at);
        while Instant::now() < deadline {
            self.fleet.failures.sleep_until(deadline.min(Instant::now() + CHANGE_POLL_INTERVAL))?;
            let mut device = self.device.lock();
            device.advance_time(self.fleet.get_clock().read_time())?;
            let has_changes = device.record_changes()?;
            self.has_unsampled_changes |= has_changes;
            let is_sample_due = self.has_unsampled_changes && Instant::now() >= self.next_sample;
            if is_sample_due {
                device.record_session_effects(self.link)?;
                (self.next_sample, self.has_unsampled_changes) = (Instant::now() + SAMPLE_INTERVAL, false);
            }
            if has_changes || is_sample_due {
                device.save_history()?;
            }
        }
        self.fleet.failures.check_abort()
    }
}

/// Keeps a live session until `contact` ends, and dials again whenever it drops.
fn dial_contact(fleet: &Fleet, rates: &Rates, device: &Mutex<Device>, contact: &Contact) -> Result<()> {
    let start = fleet.get_clock().get_instant(contact.interval.start);
    let end = fleet.get_clock().get_instant(contact.interval.end);
    if Instant::now() >= end {
        // The two are equal for a meeting that ended before the shard was resumed.
        if start < end {
            let (name, at) = (&fleet.scenario.devices[contact.devices[0]].name, contact.interval.start);
            eprintln!(
                "warning: {name:?} is {:.0?} behind the scenario, and skips its meeting at {at:.0} s",
                start.elapsed()
            );
        }
        return Ok(());
    }
    let conditions = LinkConditions { cut_at: Some(end), ..create_conditions(fleet, rates, contact) };
    let (mut byte_count, mut current_point) = (0, None);
    while Instant::now() < end {
        let (proxy, dial_time) = (fleet.start_proxy(contact, conditions.clone())?, start.elapsed());
        let client = device.lock().find_client();
        let session_point = client.and_then(|client| run_live_session(fleet, &client, contact, &proxy));
        current_point =
            current_point.or(session_point.map(|(time, bytes)| (dial_time + time, byte_count + bytes)));
        byte_count += proxy.byte_count();
        drop(proxy);
        fleet.failures.sleep_until(end.min(Instant::now() + REDIAL_INTERVAL))?;
    }
    let (duration, bytes) = current_point.unwrap_or((end - start, byte_count));
    let (link, duration_s) = (contact.link, duration.as_secs_f64());
    let mut device = device.lock();
    device.record_link_bytes(link, byte_count);
    device.record_catch_up(CatchUp { link, duration_s, bytes, is_complete: current_point.is_some() });
    device.save_history()
}

/// Returns when the session has ended, with its point of becoming current. Failures are the link's or a fault's.
fn run_live_session(
    fleet: &Fleet,
    client: &Client,
    contact: &Contact,
    proxy: &Proxy,
) -> Option<(Duration, u64)> {
    let request = SyncRequest { live: true, ..fleet.create_sync_request(contact, proxy) };
    let report = client.sync_with_options(&request).ok()?;
    let is_open = || {
        client
            .list_sessions()
            .is_ok_and(|sessions| sessions.iter().any(|session| session.address == proxy.address()))
    };
    while !proxy.is_cut() && is_open() && fleet.failures.sleep_until(Instant::now() + REDIAL_INTERVAL).is_ok()
    {
    }
    find_current_point(&report)
}

fn create_conditions(fleet: &Fleet, rates: &Rates, contact: &Contact) -> LinkConditions {
    if fleet.arguments.unshaped {
        return LinkConditions::default();
    }
    let link = &fleet.scenario.links[contact.link];
    let mut rates = rates.0.lock();
    let rate = rates.entry(contact.medium);
    LinkConditions {
        rate: Some(rate.or_insert_with(|| Rate::new(link.bytes_per_s as u64)).clone()),
        round_trip: Duration::from_millis(link.rtt_ms as u64),
        ..LinkConditions::default()
    }
}
