//! Splits meetings into contacts: the intervals in which two devices can reach each other.

use std::ops::Range;

use crate::scenario::{EventKind, Fault, Scenario};

/// An uninterrupted connection between two devices of one meeting.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Contact {
    /// The index of the meeting's event.
    pub meeting: usize,
    pub link: usize,
    /// The dialer, then the acceptor.
    pub devices: [usize; 2],
    pub interval: Range<f64>,
}

/// For each device, the disjoint intervals in which it is down, ascending.
///
/// A restore or wipe breaks connections without taking time, which gives an empty interval.
pub(super) fn list_downtimes(scenario: &Scenario) -> Vec<Vec<Range<f64>>> {
    let mut downtimes = vec![Vec::new(); scenario.devices.len()];
    for event in &scenario.events {
        let EventKind::Fault { device, fault } = event.kind else { continue };
        let duration_s = match fault {
            Fault::Kill { duration_s } | Fault::Pause { duration_s } => duration_s,
            Fault::Restore | Fault::Wipe => 0.0,
            Fault::Destroy => f64::INFINITY,
            Fault::Backup | Fault::ClockSkew { .. } => continue,
        };
        append_interval(&mut downtimes[device], event.at..event.at + duration_s);
    }
    downtimes
}

/// The contacts of every pair in every meeting, without outages and `downtimes`, in order of the meetings.
pub(super) fn list_contacts(scenario: &Scenario, downtimes: &[Vec<Range<f64>>]) -> Vec<Contact> {
    let mut outages = vec![Vec::new(); scenario.links.len()];
    for event in &scenario.events {
        if let EventKind::Outage { duration_s, link } = event.kind {
            append_interval(&mut outages[link], event.at..event.at + duration_s);
        }
    }
    let mut contacts = Vec::new();
    for (meeting, event) in scenario.events.iter().enumerate() {
        let EventKind::Meeting { duration_s, link, ref devices } = event.kind else { continue };
        let whole = event.at..scenario.duration_s.min(event.at + duration_s);
        for (position, &dialer) in devices.iter().enumerate() {
            for &acceptor in &devices[position + 1..] {
                let interruptions = [&outages[link], &downtimes[dialer], &downtimes[acceptor]];
                let intervals = subtract_intervals(whole.clone(), interruptions.into_iter().flatten());
                let devices = [dialer, acceptor];
                contacts.extend(intervals.into_iter().map(|interval| Contact {
                    meeting,
                    link,
                    devices,
                    interval,
                }));
            }
        }
    }
    contacts
}

/// Appends `interval`, which starts no earlier than the last of `intervals`, and merges the two if they touch.
fn append_interval(intervals: &mut Vec<Range<f64>>, interval: Range<f64>) {
    match intervals.last_mut() {
        Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
        _ => intervals.push(interval),
    }
}

fn subtract_intervals<'a>(
    whole: Range<f64>,
    removed: impl Iterator<Item = &'a Range<f64>>,
) -> Vec<Range<f64>> {
    let mut removed: Vec<_> =
        removed.filter(|other| other.start < whole.end && other.end > whole.start).collect();
    removed.sort_by(|left, right| left.start.total_cmp(&right.start));
    let (mut parts, mut start) = (Vec::new(), whole.start);
    for interval in removed {
        parts.push(start..interval.start);
        start = start.max(interval.end);
    }
    parts.push(start..whole.end);
    parts.retain(|part| !part.is_empty());
    parts
}
