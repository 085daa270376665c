//! The events that take over the state of an earlier release. `legacy` decodes that state.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Defect, MoveCheckScope, ReleasedLabel, RepairEvent, STORE_FORMAT_VERSION, State};
use crate::{BoardId, BoardSet, Dot, DotSet, EntryRef, Stamp};

/// The skipped variants stand for events of a released journal, and are never written. They must stay last.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum UpgradeEvent {
    /// Starts the repair of what release 0.4.0 or an earlier one has damaged. It precedes `ToFormat6`.
    ToFormat5,
    /// Starts the translation and the checks that release 0.5.0 or an earlier one lacks. It precedes `ToFormat7`.
    ToFormat6,
    /// Starts the record of foreign writes that release 0.6.0 or an earlier one lacks. It precedes `ToFormat8`.
    ToFormat7,
    /// This release takes over the state that an earlier one wrote.
    ToFormat8,
    #[serde(skip)]
    BoardLabeled(BoardId, ReleasedLabel),
    /// Whether the earlier release is about to leave these closed boards.
    #[serde(skip)]
    LeavingChanged(BoardSet, bool),
    /// The stamps and bodies of the entries of a coalesced step.
    #[serde(skip)]
    EntriesCoalesced(Vec<(Stamp, Bytes)>),
    /// An archive of release 0.5 has shown this cut.
    #[serde(skip)]
    RepairedCutLearned(DotSet),
}

impl UpgradeEvent {
    pub(super) fn apply(self, state: &mut State) {
        match self {
            Self::ToFormat5 => {
                if state.role.is_archive() {
                    state.remote.insert_foreign_boards(state.replica_set.active());
                }
                mark_all_unverified(state);
                state.persistence.record_upgrade(5);
            }
            Self::ToFormat6 => {
                state.remote.record_released_stamp(state.counters.latest_stamp());
                state.remote.keep_latest_repaired_cut(state.visibility.cut());
                // The transfers of an earlier release can have its defects.
                state.transfers.remove_all();
                state.log.mark_all_unindexed();
                state.mark_untranslated_copies();
                RepairEvent::MoveCheckScheduled(Some(MoveCheckScope::AllTasks)).apply(state);
                state.persistence.record_upgrade(6);
            }
            Self::ToFormat7 => {
                // An earlier release did not record who has written on a board.
                let shared = state.directory.boards().difference(state.directory.unshared_boards());
                state.mark_foreign_written(shared.iter());
                state.persistence.record_upgrade(7);
            }
            Self::ToFormat8 => state.persistence.record_upgrade(STORE_FORMAT_VERSION),
            Self::RepairedCutLearned(cut) => state.remote.insert_repaired_cut(cut),
            Self::BoardLabeled(board, label) => state.directory.apply_released_label(board, label),
            Self::LeavingChanged(boards, is_leaving) => {
                state.directory.mark_released_leaving(&boards, is_leaving)
            }
            Self::EntriesCoalesced(entries) => {
                for (stamp, body) in &entries {
                    state.visibility.apply_released_entry(EntryRef {
                        dot: Dot::default(),
                        stamp: *stamp,
                        body,
                    });
                }
            }
        }
    }
}

/// Stops trusting all that release 0.4.0 has derived from snapshots and summaries. An archive takes no snapshots.
fn mark_all_unverified(state: &mut State) {
    // Only the stores of earlier releases need a first save point. Those had neither fault, but their snapshots could
    // have the effects of written-off entries.
    if state.role.is_archive()
        || (state.persistence.needs_first_save_point() && state.notices.unverified_write_offs().is_empty())
    {
        return;
    }
    state.remote.remove_summaries();
    state.visibility.restore_lost_heads(state.custody.archived());
    let (snapshots, replacements) = (&state.snapshots, &mut state.replacements);
    replacements.mark_boards(Defect::Unverified, state.replica_set.active());
    snapshots.staged().keys().for_each(|&board| replacements.mark_staged(board, Defect::Unverified));
    snapshots
        .retained()
        .keys()
        .for_each(|&board| replacements.mark_retained(board, Some(Defect::Unverified)));
    // A complete snapshot can be the only copy of its board. An incomplete one can resume at a wrong id.
    let incomplete = snapshots.get_staged_boards().difference(snapshots.get_complete_boards());
    state.drop_snapshots(&incomplete, &BoardSet::default());
}
