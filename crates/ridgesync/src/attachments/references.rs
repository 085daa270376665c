//! Follows the references that the boards show. An archive requests those that it lacks, and a tablet withholds an attachment
//! that has lost its reference before it left.

use std::time::Duration;

use ridgesync_core::items::{BlobReference, BoardMap, Operation, Slot, Value};
use ridgesync_core::{AttachmentId, View};

use super::format::compute_id;
use super::index::{Entry, Index};
use super::store::Attachments;

/// How long a status waits for another scan.
const SCAN_TIMEOUT: Duration = Duration::from_millis(20);

/// Returns the latest view as clients see it. So a restricted board counts only with its grant.
pub(crate) type ViewSource = Box<dyn Fn() -> View + Send + Sync>;

/// The fields that refer to one attachment.
pub(super) struct References {
    pub count: usize,
    pub sample: BlobReference,
}

/// The references that one transaction writes, and those of the items that it changes.
#[derive(Default)]
pub(crate) struct TouchedReferences {
    written: Vec<AttachmentId>,
    earlier: Vec<AttachmentId>,
}

impl TouchedReferences {
    /// `view` precedes `operations`.
    pub(crate) fn new(operations: &[Operation], view: &View) -> Self {
        let mut touched = Self::default();
        for operation in operations {
            let (values, can_remove): (Vec<&Value>, _) = match operation {
                Operation::Create { fields, .. } => (fields.values().collect(), false),
                Operation::Set { fields, .. } => (fields.values().flatten().collect(), true),
                Operation::Delete { .. } => (Vec::new(), true),
                _ => continue,
            };
            let references = values.into_iter().filter_map(|value| BlobReference::from_value(value.as_ref()));
            touched.written.extend(references.map(|reference| compute_id(reference.hash())));
            let (board, item) = operation.target();
            if let Some(slot) = view
                .boards()
                .get(&board)
                .filter(|_| can_remove)
                .and_then(|slots| slots.get_slot(item.as_bytes()))
            {
                touched
                    .earlier
                    .extend(list_references(slot).iter().map(|reference| compute_id(reference.hash())));
            }
        }
        touched
    }
}

impl Attachments {
    /// Whether [`Attachments::update_references`] has any effect.
    pub(crate) fn follows_references(&self) -> bool {
        self.is_archive || (self.has_unsent() && self.index.lock().list_withheld().next().is_some())
    }

    /// Reads the references that have changed. An archive then requests the new ones, and a tablet sends what they refer to.
    pub(crate) fn update_references(&self) {
        self.scan_references(|_| {});
    }

    /// Makes an archive's status count its latest references, unless that would wait for the scan at its start.
    pub(super) fn catch_up_references(&self) {
        if self.is_archive
            && self.scanned_boards.try_lock_for(SCAN_TIMEOUT).is_some_and(|boards| boards.is_some())
        {
            self.update_references();
        }
    }

    /// Sends the attachments that a transaction has written, and withholds those that it has removed or failed to write.
    pub(crate) fn record_transaction(
        &self,
        TouchedReferences { written, earlier }: TouchedReferences,
        is_committed: bool,
    ) {
        if written.is_empty() && earlier.is_empty() {
            return;
        }
        let mut index = self.index.lock();
        let mut candidates = if is_committed {
            self.release_withheld(&mut index, &written);
            Vec::from_iter(earlier.into_iter().filter(|id| !written.contains(id)))
        } else {
            written
        };
        candidates.retain(|id| index.get_entry(*id).is_some_and(Entry::is_unsent));
        drop(index);
        if !candidates.is_empty() {
            self.scan_references(|index| {
                for id in candidates {
                    if !index.references.contains_key(&id)
                        && index.get_entry(id).is_some_and(Entry::is_unsent)
                    {
                        self.update_flags(index, id, |flags| flags.is_withheld = true);
                    }
                }
            });
        }
    }

    pub(super) fn release_withheld(&self, index: &mut Index, ids: &[AttachmentId]) {
        for &id in ids {
            if index.get_entry(id).is_some_and(|entry| entry.flags.is_withheld) {
                self.update_flags(index, id, |flags| flags.is_withheld = false);
            }
        }
    }

    /// Calls `read` while [`Index::references`] has the latest view. It takes time in proportion to the slots that have changed,
    /// except on a tablet that withholds nothing, which keeps no references.
    pub(super) fn scan_references<T>(&self, read: impl FnOnce(&mut Index) -> T) -> T {
        let mut scanned_boards = self.scanned_boards.lock();
        let Some(view) = self.view_source.get().map(|read_view| read_view()) else {
            return read(&mut self.index.lock());
        };
        let earlier = scanned_boards.replace(view.boards().clone());
        let (added, removed) =
            compare_references(earlier.as_ref().unwrap_or(&BoardMap::new()), view.boards());
        let (mut index, mut has_changed) = (self.index.lock(), false);
        // What is missing at a start is unlikely to be on its way.
        let since_s = earlier.as_ref().map(|_| self.clock.now().wall_s);
        for (id, sample) in added {
            index.references.entry(id).or_insert(References { count: 0, sample }).count += 1;
            has_changed |= index.update_missing(id, since_s);
        }
        for (id, _) in removed {
            let references = index.references.get_mut(&id).expect("an earlier scan has added it");
            references.count -= 1;
            if references.count == 0 {
                index.references.remove(&id);
                has_changed |= index.update_missing(id, since_s);
            }
        }
        index.current_as_of_s = view.get_current_as_of_s().unwrap_or(0);
        let referenced = Vec::from_iter(index.list_withheld().filter(|id| index.references.contains_key(id)));
        self.release_withheld(&mut index, &referenced);
        let result = read(&mut index);
        if !self.is_archive && index.list_withheld().next().is_none() {
            (*scanned_boards, index.references) = Default::default();
        }
        if has_changed {
            self.publish_change();
        }
        result
    }
}

/// The references that `later` has gained, and those that it has lost. A changed slot counts in both.
fn compare_references(earlier: &BoardMap, later: &BoardMap) -> (ReferenceList, ReferenceList) {
    let (mut added, mut removed) = (Vec::new(), Vec::new());
    let append_references = |list: &mut ReferenceList, slot: &Slot| {
        list.extend(
            list_references(slot).into_iter().map(|reference| (compute_id(reference.hash()), reference)),
        );
    };
    for (board, slots) in later {
        let Some(earlier_slots) = earlier.get(board) else {
            slots.scan_slots(|slot| append_references(&mut added, slot));
            continue;
        };
        for (earlier_slot, slot) in earlier_slots.diff(slots) {
            earlier_slot.into_iter().for_each(|slot| append_references(&mut removed, slot));
            slot.into_iter().for_each(|slot| append_references(&mut added, slot));
        }
    }
    for (_, slots) in earlier.iter().filter(|(board, _)| !later.contains_key(*board)) {
        slots.scan_slots(|slot| append_references(&mut removed, slot));
    }
    (added, removed)
}

type ReferenceList = Vec<(AttachmentId, BlobReference)>;

/// Those of a shown or a pending item.
fn list_references(slot: &Slot) -> Vec<BlobReference> {
    if !slot.is_located() || !BlobReference::may_occur_in(slot.as_bytes()) {
        return Vec::new();
    }
    slot.parse().content.fields.iter().filter_map(|field| BlobReference::from_value(field.value)).collect()
}
