//! Reading many entries of the log.

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{Dot, DotSet, Entry, EntryRef, View};

use super::types::HistoryCursor;
use crate::config::get_core_count;

const MAX_THREAD_COUNT: usize = 8;
const MIN_DOT_COUNT_PER_THREAD: u32 = 1024;

/// A page ends early once its entries have this many bytes.
const MAX_PAGE_LENGTH: usize = 1 << 20;
/// The entries of a page that are read at once. Each can have 1 MiB.
const BATCH_LENGTH: usize = 32;

/// Whether `view` is of an archive that shows, and holds whole, each entry that it knows of.
pub(super) fn has_complete_log(view: &View) -> bool {
    let visible = view.visible_cut();
    view.is_archive() && visible == view.whole_dots() && view.archived_cut().is_subset(visible)
}

/// Visits the stored entries of `dots` on several threads, and returns what `visit` pushes, in the order of dots.
pub(super) fn collect_in_parallel<T: Send>(
    reader: &(dyn StoreReader + Sync),
    dots: &DotSet,
    visit: impl Fn(EntryRef<'_>, &mut Vec<T>) + Sync,
) -> Result<Vec<T>, StoreError> {
    let share = dots.count_dots().div_ceil(get_core_count().min(MAX_THREAD_COUNT) as u64);
    let share = share.try_into().unwrap_or(u32::MAX).max(MIN_DOT_COUNT_PER_THREAD);
    let collect_share = |ranges: Vec<_>| {
        let mut results = Vec::new();
        reader.scan_entries(&ranges, &mut |entry| visit(entry, &mut results)).map(|()| results)
    };
    std::thread::scope(|scope| {
        let mut shares = dots.split_ranges(Dot::default(), share);
        let first_share = shares.next().unwrap_or_default();
        let threads: Vec<_> = shares.map(|ranges| scope.spawn(|| collect_share(ranges))).collect();
        let mut results = collect_share(first_share)?;
        for thread in threads {
            results.extend(thread.join().expect("a scan does not panic")?);
        }
        Ok(results)
    })
}

/// Reads the entries at the first `limit` of `cursors`, or at fewer if they are long, in that order. Also returns the
/// last cursor read, if others remain. Entries that the log has dropped are left out.
pub(super) fn read_page(
    reader: &dyn StoreReader,
    cursors: &[HistoryCursor],
    limit: usize,
) -> Result<(Vec<Entry>, Option<HistoryCursor>), StoreError> {
    let (mut entries, mut length, mut read_count) = (Vec::new(), 0, 0);
    'batches: for batch in cursors[..limit.min(cursors.len())].chunks(BATCH_LENGTH) {
        let (dots, mut found) = (batch.iter().map(|cursor| cursor.dot).collect::<DotSet>(), Vec::new());
        reader.scan_dots(&dots, &mut |entry| found.push(entry.to_entry()))?;
        for cursor in batch {
            read_count += 1;
            if let Ok(index) = found.binary_search_by_key(&cursor.dot, |entry| entry.dot) {
                length += found[index].body.len();
                entries.push(found[index].clone());
            }
            if length >= MAX_PAGE_LENGTH {
                break 'batches;
            }
        }
    }
    Ok((entries, (read_count < cursors.len()).then(|| cursors[read_count - 1])))
}
