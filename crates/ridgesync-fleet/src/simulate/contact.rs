//! Contacts: the parts of meetings during which their link is up.

use std::ops::Range;

use super::time::{Micros, to_micros};
use crate::scenario::{EventKind, Scenario, subtract_intervals};

/// An interval in which each pair of `devices` has a connection.
#[derive(Clone, Debug, PartialEq)]
pub struct Contact {
    pub interval: Range<Micros>,
    pub link: usize,
    /// The one-way delay, at least 1.
    pub latency: Micros,
    /// Contacts with the same channel divide its rate.
    pub channel: usize,
    pub devices: Vec<usize>,
}

/// The contacts of `scenario` in order of their start. Channels are numbered from 0 in order of first use.
pub fn list_contacts(scenario: &Scenario) -> Vec<Contact> {
    let outages = scenario.list_outages();
    let mut contacts = Vec::new();
    for event in &scenario.events {
        if let EventKind::Meeting { duration_s, link, devices } = &event.kind {
            let end = scenario.duration_s.min(event.at + duration_s);
            let parts = subtract_intervals(event.at..end, outages[*link].iter());
            let intervals = parts.into_iter().map(|part| to_micros(part.start)..to_micros(part.end));
            let latency = to_micros(scenario.links[*link].rtt_ms / 2000.0).max(1);
            contacts.extend(intervals.filter(|interval| !interval.is_empty()).map(|interval| Contact {
                interval,
                link: *link,
                latency,
                channel: 0,
                devices: devices.clone(),
            }));
        }
    }
    contacts.sort_by_key(|contact| contact.interval.start);
    assign_channels(scenario, &mut contacts);
    contacts
}

/// Gives each contact its own channel, except that overlapping contacts on a shared link have the same one.
fn assign_channels(scenario: &Scenario, contacts: &mut [Contact]) {
    let mut channel_count = 0;
    let mut latest_by_link = vec![(0, 0); scenario.links.len()];
    for contact in contacts {
        let (channel, busy_until) = &mut latest_by_link[contact.link];
        if !scenario.links[contact.link].shared || *busy_until <= contact.interval.start {
            *channel = channel_count;
            channel_count += 1;
        }
        *busy_until = contact.interval.end.max(*busy_until);
        contact.channel = *channel;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Event, Link};
    use crate::simulate::time::SECOND;

    #[test]
    fn outages_split_meetings_and_overlapping_contacts_share_a_channel() {
        let meet = |at, duration_s| Event {
            at,
            kind: EventKind::Meeting { duration_s, link: 0, devices: vec![0, 1] },
        };
        let outage = Event { at: 4.0, kind: EventKind::Outage { duration_s: 3.0, link: 0 } };
        let scenario = Scenario {
            duration_s: 25.0,
            links: vec![Link {
                name: "satellite".into(),
                bytes_per_s: 1.0,
                rtt_ms: 700.0,
                shared: true,
                metered: false,
                no_relay: false,
            }],
            events: vec![meet(0.0, 10.0), meet(2.0, 3.0), outage, meet(5.0, 1.0), meet(20.0, 1e9)],
            ..Scenario::default()
        };
        let summaries: Vec<_> = list_contacts(&scenario)
            .into_iter()
            .map(|contact| (contact.interval.start / SECOND, contact.interval.end / SECOND, contact.channel))
            .collect();
        assert_eq!(summaries, [(0, 4, 0), (2, 4, 0), (7, 10, 1), (20, 25, 2)]);
    }
}
