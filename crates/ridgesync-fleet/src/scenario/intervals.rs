//! When a scenario's links and devices are down. An empty interval cuts connections without taking time.

use std::ops::Range;

use super::{EventKind, Fault, Scenario};

impl Scenario {
    /// For each link, the disjoint intervals of its outages, ascending.
    pub(crate) fn list_outages(&self) -> Vec<Vec<Range<f64>>> {
        let mut outages = vec![Vec::new(); self.links.len()];
        for event in &self.events {
            if let EventKind::Outage { duration_s, link } = event.kind {
                append_interval(&mut outages[link], event.at..event.at + duration_s);
            }
        }
        outages
    }

    /// For each device, the disjoint intervals in which it is down, ascending. That of a restore or a wipe
    /// is empty.
    pub(crate) fn list_downtimes(&self) -> Vec<Vec<Range<f64>>> {
        let mut downtimes = vec![Vec::new(); self.devices.len()];
        for event in &self.events {
            let EventKind::Fault { device, fault } = event.kind else { continue };
            let duration_s = match fault {
                Fault::Kill { duration_s } | Fault::Pause { duration_s } => duration_s,
                Fault::Restore | Fault::Wipe => 0.0,
                Fault::Destroy => f64::INFINITY,
                Fault::Backup | Fault::ClockSkew { .. } | Fault::WriteOff => continue,
            };
            append_interval(&mut downtimes[device], event.at..event.at + duration_s);
        }
        downtimes
    }
}

/// The nonempty parts of `whole` outside `removed`. An empty interval splits a part.
pub(crate) fn subtract_intervals<'a>(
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

/// Appends `interval`, which starts no earlier than the last of `intervals`, and merges the two if they touch.
fn append_interval(intervals: &mut Vec<Range<f64>>, interval: Range<f64>) {
    match intervals.last_mut() {
        Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
        _ => intervals.push(interval),
    }
}
