//! The transactions of one device. The log is ordered by writer, so they are adjacent and need no index.

use ridgesync_core::items::find_wall_s;
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{DeviceId, View};

use super::operations::{describe_entry, list_edits};
use super::scan::{collect_in_parallel, has_complete_log, read_page};
use super::types::{DeviceChanges, DeviceChangesQuery, HistoryCursor};

/// Reads the visible transactions of `device` on the active boards.
pub(crate) fn read_device_changes(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    device: DeviceId,
    query: &DeviceChangesQuery,
    limit: usize,
) -> Result<DeviceChanges, StoreError> {
    let dots = view.visible_cut().select_device(device);
    let mut cursors = collect_in_parallel(reader, &dots, |entry, cursors| {
        let cursor = HistoryCursor { stamp: entry.stamp, dot: entry.dot };
        if Some(cursor) > query.after
            && find_wall_s(entry) >= query.since_s
            && list_edits(entry, |board| view.boards().contains_key(&board)).next().is_some()
        {
            cursors.push(cursor);
        }
    })?;
    cursors.sort();
    let (entries, next) = read_page(reader, &cursors, limit)?;
    let mut changes =
        Vec::from_iter(entries.iter().map(|entry| describe_entry(view, entry.as_ref(), |_, _| true).0));
    for change in &mut changes {
        change.board_ops = change.ops.extract_if(.., |operation| operation.target().1.is_empty()).collect();
    }
    Ok(DeviceChanges { changes, next, is_complete: has_complete_log(view) })
}
