//! Keeps a courier from downloading an archived entry twice: trimmed in its steps, and then whole as relay data.

use crate::session::channel::{Channel, Peer};
use crate::store::{StoreError, StoreReader};
use crate::{DotSet, Entry};

/// A whole entry replaces a trimmed one if it is at most twice as long, and this many bytes for its dependencies.
const DEPENDENCY_LENGTH: usize = 64;

/// Whether `peer` is a courier that downloads all archived entries over an uplink.
pub fn needs_whole_entries(peer: &Peer, channel: &Channel) -> bool {
    let is_courier = peer.hello.as_ref().is_some_and(|hello| hello.is_courier);
    is_courier && peer.is_relaying() && !peer.is_relay_paused && channel.link.is_uplink()
}

/// Replaces the trimmed members of `entries` by the whole ones in `store`. One that is mostly on other boards stays trimmed,
/// since it would delay the courier's own boards.
pub fn restore_whole_entries(entries: &mut [Entry], store: &dyn StoreReader) -> Result<(), StoreError> {
    let mut trimmed = Vec::from_iter(entries.iter_mut().filter(|entry| !entry.as_ref().is_whole()));
    trimmed.sort_unstable_by_key(|entry| entry.dot);
    let dots: DotSet = trimmed.iter().map(|entry| entry.dot).collect();
    store.scan_dots(&dots, &mut |whole| {
        if let Ok(index) = trimmed.binary_search_by_key(&whole.dot, |entry| entry.dot)
            && whole.is_whole()
            && whole.body.len() <= 2 * trimmed[index].body.len() + DEPENDENCY_LENGTH
        {
            *trimmed[index] = whole.to_entry();
        }
    })
}
