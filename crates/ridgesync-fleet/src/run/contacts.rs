//! Splits meetings into contacts: the intervals in which two devices can reach each other.

use std::ops::Range;

use crate::scenario::{EventKind, Scenario, subtract_intervals};

/// An uninterrupted connection between two devices of one meeting.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Contact {
    /// The index of the meeting's event.
    pub meeting: usize,
    pub link: usize,
    /// Identifies the rate that the contact divides with others: a shared link's, or its meeting's.
    pub medium: usize,
    /// The dialer, then the acceptor.
    pub devices: [usize; 2],
    pub interval: Range<f64>,
}

/// The contacts of every pair in every meeting, without outages and `downtimes`, in order of the meetings.
pub(super) fn list_contacts(scenario: &Scenario, downtimes: &[Vec<Range<f64>>]) -> Vec<Contact> {
    let outages = scenario.list_outages();
    let mut contacts = Vec::new();
    for (meeting, event) in scenario.events.iter().enumerate() {
        let EventKind::Meeting { duration_s, link, ref devices } = event.kind else { continue };
        let whole = event.at..scenario.duration_s.min(event.at + duration_s);
        let medium = if scenario.links[link].shared { link } else { scenario.links.len() + meeting };
        for (position, &dialer) in devices.iter().enumerate() {
            for &acceptor in &devices[position + 1..] {
                let interruptions = [&outages[link], &downtimes[dialer], &downtimes[acceptor]];
                let intervals = subtract_intervals(whole.clone(), interruptions.into_iter().flatten());
                let devices = [dialer, acceptor];
                contacts.extend(intervals.into_iter().map(|interval| Contact {
                    meeting,
                    link,
                    medium,
                    devices,
                    interval,
                }));
            }
        }
    }
    contacts
}
