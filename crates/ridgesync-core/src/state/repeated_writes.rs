//! What a restored device knows about the values that its repeated requests have overwritten.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::{Event, State};
use crate::items::{SlotDifference, parse_slice};
use crate::store::{StoreError, StoreReader};
use crate::varint::Reader;
use crate::writes::{Version, Write, WriteTarget, list_stored_writes};
use crate::{BoardSet, DotSet};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RepeatedWrites {
    /// What requests overwrote while the device showed own entries without their request hashes, and what may
    /// have lost to them in a state transfer. The log lacks the versions that a snapshot or a transfer has brought.
    pub overwritten: Vector<Write>,
    /// Whether own entries have returned since the last search for repeated requests.
    pub needs_search: bool,
    /// The fields and locations whose latest write is that of a repeated request, or a write-back.
    pub targets: OrdMap<WriteTarget, RepeatedWrite>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RepeatedWrite {
    /// The versions of repeated requests and of write-backs.
    pub repeated: Vec<Version>,
    /// The latest other version, whose value the target should have.
    pub expected: Option<Version>,
}

impl RepeatedWrites {
    pub fn observe_write(&mut self, (target, version): Write) {
        let Some(write) = self.targets.get_mut(&target) else { return };
        if write.repeated.iter().all(|repeated| repeated.stamp < version.stamp) {
            self.targets.remove(&target);
        } else if !write.repeated.contains(&version) {
            write.expected = write.expected.take().max(Some(version));
        }
    }

    /// Observes the writes of the stored entries `dots` on `boards`.
    pub fn observe_entries(
        &mut self,
        dots: &DotSet,
        boards: &BoardSet,
        store: &dyn StoreReader,
    ) -> Result<(), StoreError> {
        if self.targets.is_empty() {
            return Ok(());
        }
        let ids: foldhash::HashSet<_> = self.targets.keys().map(|target| target.id.clone()).collect();
        store.scan_dots(dots, &mut |entry| {
            for (board, slice) in entry.slices().filter(|(board, _)| boards.contains(*board)) {
                let operations = parse_slice(slice).filter(|operation| ids.contains(operation.item));
                let writes = operations.flat_map(|operation| operation.list_writes(board, entry.stamp));
                writes.for_each(|write| self.observe_write(write));
            }
        })
    }
}

impl State {
    /// Observes the writes that `event` is about to apply. One that loses to a repeated request leaves no trace in its slot.
    pub(super) fn observe_event(&mut self, event: &Event, store: &dyn StoreReader) -> Result<(), StoreError> {
        let writes = &mut self.added.repeated_writes;
        match (event, &self.transfer) {
            (Event::Advanced(added, _) | Event::Installed { added, .. }, _) => {
                writes.observe_entries(added, &self.active, store)
            }
            (Event::TransferApplied(_), Some(transfer)) => {
                let own = transfer.cut.select_device(self.device);
                let may_return_requests = !(own.is_subset(&self.visible) && own.is_subset(&self.whole));
                if writes.targets.is_empty() && !may_return_requests {
                    return Ok(());
                }
                for (board, bytes) in &transfer.difference {
                    let mut reader = Reader::new(bytes);
                    while let Ok(SlotDifference { change, .. }) = SlotDifference::read(&mut reader) {
                        let listed =
                            list_stored_writes(*board, change.key(), &change.content, &change.locations);
                        if may_return_requests
                            && let Some(slot) =
                                self.boards.get(board).and_then(|slots| slots.get_slot_by_key(change.key()))
                        {
                            let data = slot.parse();
                            let field_stamps = data.content.registers(*board).map(|register| register.stamp);
                            let latest_stamp =
                                field_stamps.chain(data.locations.iter().map(|key| key.stamp)).max();
                            let earlier =
                                listed.iter().filter(|(_, version)| Some(version.stamp) <= latest_stamp);
                            writes.overwritten.extend(earlier.cloned());
                        }
                        listed.into_iter().for_each(|write| writes.observe_write(write));
                    }
                }
                writes.observe_entries(&transfer.cut.difference(&self.visible), &self.active, store)
            }
            _ => Ok(()),
        }
    }
}
