//! Judges the unarchived entries that a full disk made a device drop.

use ridgesync_core::{DeviceId, Dot};

use super::entry_set::EntrySet;
use super::run::Run;
use super::visibility::Visibility;
use crate::history::Record;

/// Returns the dropped entries of `record` if all were relay data, and otherwise describes the violation.
/// They touch `boards`, and the device has the id `identity`.
pub(super) fn check_drop(
    run: &Run,
    state: &Visibility,
    identity: DeviceId,
    record: &Record,
    boards: &[usize],
) -> Result<EntrySet, String> {
    let mut dropped = Vec::new();
    for &dot in &record.transactions {
        let entry = run.entries.find(dot);
        let is_covered_by = |last: &Dot| last.writer == dot.writer && dot.sequence <= last.sequence;
        if dot.writer.device() == identity {
            return Err(format!("dropped its own entry {dot}"));
        }
        if entry.is_some_and(|entry| run.entries.is_within(entry, &state.closure))
            || record.cut.iter().any(is_covered_by)
        {
            return Err(format!("dropped the unarchived entry {dot}, which is visible or precedes what is"));
        }
        dropped.extend(entry.map(|entry| entry..entry + 1));
    }
    match boards.iter().find(|&&board| state.requested_boards.contains(board)) {
        Some(&board) => Err(format!(
            "dropped an unarchived entry on {}, which is in its replica set",
            run.get_board_name(board)
        )),
        None => Ok(dropped.into_iter().collect()),
    }
}
