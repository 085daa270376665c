//! Extends the sealed epochs from the log: by a new one, or by those of another chain.

use std::sync::Arc;

use foldhash::HashSet;

use super::application::{Application, PlannedEpoch, SealedBoard};
use super::sealed::{Frontier, SealedChanges, Summary};
use super::{Chain, EpochId, EpochRecord, Exclusions, SealedEpochs};
use crate::codec::{decode_dot_set, encode_dot_set};
use crate::items::BoardState;
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::versions::EpochNumber;
use crate::{BoardId, Cut, Dot, DotSet};

/// Consecutive records are sealed together up to this share of `Tuning::max_sealed_batch_count`. No version expires meanwhile.
const RUN_DIVISOR: u64 = 4;

/// They are also at most this many, since each has its whole cut in memory.
const MAX_RUN_LENGTH: usize = 64;

/// Why no epoch was sealed. The sealed epochs are unchanged.
#[derive(Debug)]
pub(super) enum SealError {
    /// The log or the notices are not those of the epoch, which a later view can change.
    Unavailable,
    /// The record is malformed, its cut is not closed, or its slots differ from those that this log gives.
    Mismatch,
    Store(StoreError),
}

/// The flushed state and the log from which epochs are sealed.
#[derive(Clone, Copy)]
pub(super) struct Log<'a> {
    pub state: &'a State,
    pub store: &'a dyn StoreReader,
}

impl SealedEpochs {
    /// Appends a new epoch with `cut`, which must include the latest one's.
    pub(super) fn write_epoch(&mut self, cut: Cut, wall_s: u64, log: Log<'_>) -> Result<(), SealError> {
        let (parent, parent_cut) = (self.get_latest(), &self.get_frontier().cut);
        let void_dots = find_void_dots(log.state, &cut);
        let changed = void_dots.symmetric_difference(&parent.exclusions().void_dots);
        let mut record = EpochRecord {
            id: EpochId::default(),
            cut_code: encode_dot_set(&cut, parent_cut).into(),
            changed_void_dots: (!changed.is_empty()).then(|| Box::new(changed.ranges().collect())),
            write_off_hash: hash_write_offs(log.state, &cut),
            wall_s,
            is_repaired: cut == *log.state.visible(),
        };
        let planned = plan_epoch(cut, void_dots, (parent_cut, &parent.summary.exclusions), log.state)?;
        let (changes, boards) = self.compute_changes(&[planned], log)?;
        record.id = changes[0].id;
        self.push_epochs([Arc::new(record)].into_iter().zip(changes), boards);
        Ok(())
    }

    /// Appends at least the next epoch of `target`, which must have one and the latest of these.
    ///
    /// Each board applies several epochs in a row, while it is in the CPU's cache.
    pub(super) fn follow_chain(&mut self, target: &Chain, log: Log<'_>) -> Result<(), SealError> {
        let first_number = self.get_latest().number() + 1;
        let records = (first_number..).map_while(|number: EpochNumber| target.get_record(number).cloned());
        let records = Vec::from_iter(records.take(MAX_RUN_LENGTH));
        let mut planned = self.plan_run(&records, log.state)?;
        loop {
            let error = match self.compute_changes(&planned, log) {
                Ok((changes, boards))
                    if changes.iter().zip(&records).all(|(own, record)| own.id == record.id) =>
                {
                    self.push_epochs(records.into_iter().zip(changes), boards);
                    return Ok(());
                }
                Ok(_) => SealError::Mismatch,
                Err(error) => error,
            };
            if planned.len() == 1 || matches!(error, SealError::Store(_)) {
                return Err(error);
            }
            planned.truncate(planned.len() / 2);
        }
    }

    /// The first of `records`, and those after it that can be sealed together with it.
    fn plan_run(&self, records: &[Arc<EpochRecord>], state: &State) -> Result<Vec<PlannedEpoch>, SealError> {
        let parent = (&self.get_frontier().cut, &self.get_latest().summary.exclusions);
        let mut planned = vec![plan_record(&records[0], parent, state)?];
        let mut entry_count = planned[0].added.count_dots();
        // A change of the void copies can rebuild boards, for which the parent must be sealed.
        for pair in
            records.windows(2).take_while(|pair| pair.iter().all(|record| record.changed_void_dots.is_none()))
        {
            let parent = &planned[planned.len() - 1];
            let Ok(next) = plan_record(&pair[1], (&parent.cut, &parent.exclusions), state) else { break };
            entry_count += next.added.count_dots();
            if entry_count > state.settings().tuning.max_sealed_batch_count / RUN_DIVISOR {
                break;
            }
            planned.push(next);
        }
        Ok(planned)
    }

    /// Seals the consecutive epochs `planned`, and returns the boards that they change. Only a single one may change the void copies.
    fn compute_changes(
        &self,
        planned: &[PlannedEpoch],
        log: Log<'_>,
    ) -> Result<(Vec<SealedChanges>, Vec<SealedBoard>), SealError> {
        let rebuilt = self.find_rebuilt_boards(&planned[0], log.state);
        let mut application = Application::new(self, planned, log);
        application.extend_boards(|board| !rebuilt.contains(&board))?;
        if !rebuilt.is_empty() {
            application.rebuild_boards(|board| rebuilt.contains(&board))?;
        }
        let (totals, boards) = application.finish();
        let mut changes: Vec<SealedChanges> = Vec::new();
        for (PlannedEpoch { cut, added, exclusions }, totals) in planned.iter().cloned().zip(totals) {
            let latest = (self.get_latest().id(), &self.get_latest().summary, self.get_frontier());
            let (parent_id, parent, parent_frontier) =
                changes.last().map_or(latest, |last| (last.id, &last.summary, &last.frontier));
            let dependencies = totals.collect_dependencies();
            if !dependencies.is_subset(&cut) {
                return Err(SealError::Mismatch);
            }
            let is_maximal =
                |dot: &Dot| cut.get_prefix_length(dot.writer) == dot.sequence && !dependencies.contains(*dot);
            let heads = parent_frontier.heads.iter().chain(added.last_dots()).filter(is_maximal).collect();
            let summary = Summary {
                exclusions,
                max_stamp: parent.max_stamp.max(totals.max_stamp),
                slot_digest: parent.slot_digest.wrapping_add(totals.digest_change),
            };
            let (id, entry_counts) =
                (summary.compute_id(parent_id, &cut), totals.entry_counts.into_iter().collect());
            changes.push(SealedChanges {
                id,
                frontier: Frontier { cut, heads },
                summary,
                added,
                entry_counts,
            });
        }
        Ok((changes, boards))
    }

    /// The boards whose sealed slices the epoch `next` filters differently.
    fn find_rebuilt_boards(&self, next: &PlannedEpoch, state: &State) -> HashSet<BoardId> {
        let changed =
            next.exclusions.void_dots.symmetric_difference(&self.get_latest().exclusions().void_dots);
        if changed.is_empty() {
            return HashSet::default();
        }
        let index = state.get_copy_index();
        let entering = index.select_entries(&changed, &next.added);
        let sealed = changed.difference(&entering);
        let is_affected = |&(&board, slots): &(&BoardId, &BoardState)| {
            index.affects_board(&sealed, board, slots)
                || index.has_version_without_dot(&entering, (board, slots))
        };
        self.get_boards().iter().filter(is_affected).map(|(board, _)| *board).collect()
    }
}

/// The void copies of an epoch with `cut` that `state` writes.
pub(super) fn find_void_dots(state: &State, cut: &DotSet) -> DotSet {
    state.get_copy_index().find_void_dots(|dot| cut.contains(dot))
}

/// Reads `record`, which follows the epoch with the cut and the exclusions `parent`.
fn plan_record(
    record: &EpochRecord,
    parent @ (parent_cut, exclusions): (&Cut, &Arc<Exclusions>),
    state: &State,
) -> Result<PlannedEpoch, SealError> {
    let cut = decode_dot_set(&record.cut_code, parent_cut).and_then(Cut::try_from);
    let cut = cut.ok().filter(|cut| parent_cut.is_subset(cut)).ok_or(SealError::Mismatch)?;
    let changed = record.changed_void_dots.as_deref().cloned().unwrap_or_default();
    if hash_write_offs(state, &cut) != record.write_off_hash
        || !changed.iter().all(|dot| state.get_copy_index().contains(dot))
    {
        return Err(SealError::Unavailable);
    }
    plan_epoch(cut, exclusions.void_dots.symmetric_difference(&changed), parent, state)
}

/// Fails unless `state` shows and holds what `cut` adds to that of the parent.
fn plan_epoch(
    mut cut: Cut,
    void_dots: DotSet,
    (parent_cut, parent_exclusions): (&Cut, &Arc<Exclusions>),
    state: &State,
) -> Result<PlannedEpoch, SealError> {
    // The writer table of the first epoch would otherwise stay in use, and every later writer outside it.
    cut.replace_by_equal(|dots| *dots = dots.share_table(state.visible()));
    let added = cut.difference(parent_cut);
    if !added.is_subset(state.visible()) || !added.is_subset(state.whole()) || state.has_provisional_boards()
    {
        return Err(SealError::Unavailable);
    }
    let exclusions =
        Exclusions { write_offs: state.notices().applied_write_offs().intersection(&cut), void_dots };
    let exclusions =
        if exclusions == **parent_exclusions { parent_exclusions.clone() } else { Arc::new(exclusions) };
    Ok(PlannedEpoch { cut, added, exclusions })
}

fn hash_write_offs(state: &State, cut: &Cut) -> u64 {
    state.notices().applied_write_offs().intersection(cut).compute_hash() as u64
}
