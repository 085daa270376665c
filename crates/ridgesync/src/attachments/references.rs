//! Follows the references that the boards show. An archive requests those that it lacks, and a tablet withholds an attachment
//! that has lost its reference before it left.

use std::collections::BTreeSet;
use std::time::Duration;

use ridgesync_core::items::{BlobReference, BoardMap, Operation, Slot, Value, ValueRef};
use ridgesync_core::{AttachmentId, View};

use super::format::{MAX_REFERENCE_COUNT, compute_id};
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

/// The references that one transaction writes, and those that it overwrites or deletes.
#[derive(Default)]
pub(crate) struct TouchedReferences {
    written: Vec<AttachmentId>,
    removed: Vec<AttachmentId>,
}

impl TouchedReferences {
    /// `view` precedes `operations`.
    pub(crate) fn new(operations: &[Operation], view: &View) -> Self {
        let (mut touched, mut removed_fields) = (Self::default(), BTreeSet::new());
        for operation in operations {
            let values: Vec<&Value> = match operation {
                Operation::Create { fields, .. } => fields.values().collect(),
                Operation::Set { fields, .. } => fields.values().flatten().collect(),
                _ => Vec::new(),
            };
            touched.written.extend(values.into_iter().filter_map(|value| find_id(value.as_ref())));
            let is_removed = |name: &[u8]| match operation {
                Operation::Set { fields, .. } => {
                    str::from_utf8(name).is_ok_and(|name| fields.contains_key(name))
                }
                _ => matches!(operation, Operation::Delete { .. }),
            };
            let (board, item) = operation.target();
            let slot = view.boards().get(&board).and_then(|slots| slots.get_slot(item.as_bytes()));
            for field in
                slot.filter(|slot| slot.is_located()).into_iter().flat_map(|slot| slot.parse().content.fields)
            {
                if let Some(id) = find_id(field.value)
                    && is_removed(field.name)
                    && removed_fields.insert((board, item, field.name))
                {
                    touched.removed.push(id);
                }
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
        TouchedReferences { written, removed }: TouchedReferences,
        is_committed: bool,
    ) {
        if written.is_empty() && removed.is_empty() {
            return;
        }
        let mut index = self.index.lock();
        let changes = written.iter().map(|id| (*id, 1)).chain(removed.iter().map(|id| (*id, -1)));
        for (id, change) in changes.filter(|_| is_committed) {
            if index.get_entry(id).is_some_and(Entry::is_unsent) {
                self.update_flags(&mut index, id, |flags| {
                    // Below 0, it has references that were not counted.
                    let count = Some(flags.reference_count).filter(|count| *count < MAX_REFERENCE_COUNT);
                    flags.reference_count = count
                        .and_then(|count| count.checked_add_signed(change))
                        .unwrap_or(MAX_REFERENCE_COUNT);
                    flags.is_withheld = false;
                });
            }
        }
        let is_unreferenced = |index: &Index, id| {
            index.get_entry(id).is_some_and(|entry| entry.is_unsent() && entry.flags.reference_count == 0)
        };
        let mut candidates = if is_committed { removed } else { written };
        candidates.retain(|id| is_unreferenced(&index, *id));
        drop(index);
        if !candidates.is_empty() {
            self.scan_references(|index| {
                for id in candidates {
                    if !index.references.contains_key(&id) && is_unreferenced(index, id) {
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

fn find_id(value: ValueRef<'_>) -> Option<AttachmentId> {
    BlobReference::from_value(value).map(|reference| compute_id(reference.hash()))
}

/// Those of a shown or a pending item.
fn list_references(slot: &Slot) -> Vec<BlobReference> {
    if !slot.is_located() || !BlobReference::may_occur_in(slot.as_bytes()) {
        return Vec::new();
    }
    slot.parse().content.fields.iter().filter_map(|field| BlobReference::from_value(field.value)).collect()
}
