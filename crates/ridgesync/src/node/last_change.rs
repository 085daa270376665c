//! Finds the transaction that last changed an item. The log has no index by item, so it is scanned.

use ridgesync_core::items::parse_slice;
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, Dot, DotRange, DotSet, EntryRef, Stamp};

use crate::changes::PublishedState;
use crate::config::get_core_count;

const MAX_THREAD_COUNT: usize = 8;
const MIN_DOT_COUNT_PER_THREAD: u32 = 1_024;

/// The latest visible transaction in the retained history that changed `item` on `board`.
pub(super) fn find_last_change(
    published: &PublishedState,
    board: BoardId,
    item: &str,
) -> Result<Option<(Dot, Stamp)>, StoreError> {
    let is_match = |entry: EntryRef<'_>| {
        let slices = entry.slices().filter(|(id, _)| *id == board);
        slices.flat_map(|(_, slice)| parse_slice(slice)).any(|operation| operation.item == item.as_bytes())
    };
    let find_latest = |ranges: Vec<DotRange>| {
        let mut latest = None;
        let visit = &mut |entry: EntryRef<'_>| {
            latest = latest.max(is_match(entry).then_some((entry.stamp, entry.dot)))
        };
        published.reader.scan_entries(&ranges, visit).map(|()| latest)
    };
    let scan_period = |period: DotSet| {
        let share = period.count_dots().div_ceil(get_core_count().min(MAX_THREAD_COUNT) as u64);
        let groups = period
            .split_ranges(Dot::default(), share.try_into().unwrap_or(u32::MAX).max(MIN_DOT_COUNT_PER_THREAD));
        std::thread::scope(|scope| {
            let threads: Vec<_> = groups.map(|ranges| scope.spawn(|| find_latest(ranges))).collect();
            let mut results = threads.into_iter().map(|thread| thread.join().expect("a scan does not panic"));
            results.try_fold(None, |latest, result| result.map(|found| found.max(latest)))
        })
    };
    // Most items changed recently, so the history is read backwards.
    let latest = published.view.list_history_periods().find_map(|period| scan_period(period).transpose());
    Ok(latest.transpose()?.map(|(stamp, dot)| (dot, stamp)))
}
