//! Gives the tasks of releases before 0.4 their births: by translating the log if that is whole, and otherwise by marking
//! their boards for replacement. `items::translation` has the rules.

use std::cell::LazyCell;

use crate::items::{OperationFilter, ProvisionalSlots, SliceOperation, Translator, WriteOffs, parse_slice};
use crate::replica::log::finish_removal;
use crate::replica::staging::Staging;
use crate::state::{BoardSource, Defect, ReplacementEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardId, BoardSet, Cut, DotSet};

/// What this run has examined and translated.
#[derive(Debug, Default)]
pub struct BirthAssignment {
    slots: ProvisionalSlots,
    /// The visible cut when `slots` last searched the boards.
    searched_cut: Option<Cut>,

    /// An archive keeps it once its boards have had a provisional slot, so other fleets pay nothing for it.
    translator: Option<Translator>,
    /// Whether a translation of the visible entries is staged.
    is_staged: bool,
    /// The wall time at which one was rolled back, or 0 until that is known. It needs more space than a commit does.
    failure_s: Option<u64>,
}

impl BirthAssignment {
    /// Handles the provisional slots that the boards have gained. Call it before the boards are repaired, read or published.
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        if !self.mark_provisional_boards(staging)? {
            self.slots.clear_index();
            self.failure_s = None;
            return Ok(());
        }
        let (state, wall_s) = (&staging.state, staging.wall_s);
        let is_deferred =
            self.is_deferred(&mut staging.store, wall_s, state.settings().tuning.replica.translation_retry_s);
        if !(is_deferred || staging.author.is_passive())
            && state.visible().is_subset(state.whole())
            && !state.needs_archive_translation()
        {
            return self.translate_log(staging);
        }
        loop {
            let mut result = Ok(());
            let relabelings = self.slots.list_relabelings(staging.state.boards(), |board, filter| {
                has_operation(staging, board, filter).map_err(|error| result = Err(error)).unwrap_or(true)
            });
            result?;
            if relabelings.is_empty() {
                return Ok(());
            }
            staging.record(VisibilityEvent::SlotsRelabeled(relabelings))?;
        }
    }

    /// Marks the boards that have gained a provisional slot. Returns whether any board has that mark.
    pub fn mark_provisional_boards(&mut self, staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
        let state = &staging.state;
        let (boards, supplies) = self.slots.find_changes(state.boards());
        let searched = self.searched_cut.replace(state.visible().clone());
        let replayed_cut = staging.invalidations.take_replayed_cut();
        let mut boards = Vec::from_iter(boards.iter());
        if state.persistence().predates_format_6() {
            boards.extend(state.find_untranslated_boards().iter());
        } else if !supplies.is_empty() && self.translator.is_none() {
            let searched = searched.as_ref().unwrap_or(staging.flushed().visible());
            let dots = state.visible().difference(&searched.meet(replayed_cut.as_ref().unwrap_or(searched)));
            staging.store.scan_dots(&dots, &mut |entry| {
                for (board, slice) in entry.slices() {
                    let mut operations = parse_slice(slice).filter(SliceOperation::may_need_translation);
                    boards.extend(
                        operations
                            .any(|other| supplies.contains(&(board, other.item.to_vec())))
                            .then_some(board),
                    );
                }
            })?;
        }
        let boards = BoardSet::from_iter(boards);
        if !boards.is_subset(staging.state.replacements().get_boards(Defect::ProvisionalIds)) {
            staging.record(ReplacementEvent::DefectFound(Defect::ProvisionalIds, boards))?;
        }
        Ok(staging.state.has_provisional_boards())
    }

    /// Translates the visible entries, and computes the boards that they or provisional slots have touched from the log.
    fn translate_log(&mut self, staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
        self.is_staged = true;
        let (state, mut translator) = (&staging.state, Translator::default());
        let changed = translate_entries(&mut translator, state, &mut staging.store, state.visible())?
            .intersection(state.active());
        let boards = changed.union(&BoardSet::union_all(staging.state.list_replacement_groups()));
        let boards = boards.iter().map(|board| (board, BoardSource::Log)).collect();
        staging.record(VisibilityEvent::Installed { boards, added: DotSet::new() })?;
        self.slots.find_changes(staging.state.boards());
        staging.invalidations.take_replayed_cut();
        self.translator = staging.state.role().is_archive().then_some(translator);
        // The entries have other lengths, and the journal refers to their former slices.
        finish_removal(staging)
    }

    pub fn record_flush(&mut self) {
        self.is_staged = false;
    }

    /// The task after a roll-back, which remembers a failed translation.
    pub fn restart(&self) -> Self {
        Self { failure_s: self.is_staged.then_some(0).or(self.failure_s), ..Self::default() }
    }

    /// Translates the entries `added` before an archive shows them, which saves it a rebuild of their boards.
    pub fn translate_late_entries(
        &mut self,
        state: &State,
        store: &mut impl Store,
        added: &DotSet,
    ) -> Result<(), StoreError> {
        // Damaged entries can return untranslated.
        self.translator.take_if(|_| !state.visible().is_subset(state.whole()));
        match self.translator.as_mut().filter(|_| !added.is_empty()) {
            Some(translator) => {
                translate_entries(translator, state, store, &state.visible().union(added)).map(drop)
            }
            None => Ok(()),
        }
    }

    /// Whether a translation waits for its next attempt.
    pub fn has_failed(&self) -> bool {
        self.failure_s.is_some()
    }

    /// Whether a translation has failed within `retry_s` of `wall_s`, and `store` has no more space since.
    fn is_deferred(&mut self, store: &mut impl Store, wall_s: u64, retry_s: u64) -> bool {
        let failure_s = self.failure_s.map(|time_s| if time_s == 0 { wall_s } else { time_s });
        self.failure_s =
            failure_s.filter(|time_s| time_s.abs_diff(wall_s) < retry_s && !store.has_regained_space());
        self.has_failed()
    }
}

/// Whether the provisional boards among `sources` must wait for later snapshots, since an untranslated repair would be
/// replayed on these. That would merge the slots of its id and cause the next such repair, without end. Untranslated
/// edits hold back only the snapshots after these, or a crew that keeps editing would get none.
pub fn postpone_replacement(
    staging: &mut Staging<impl Store>,
    sources: &[(BoardId, BoardSource)],
) -> Result<bool, StoreError> {
    let state = &staging.state;
    let staged = sources.iter().filter(|(_, source)| *source == BoardSource::Staged);
    let boards = BoardSet::from_iter(staged.map(|(board, _)| *board))
        .intersection(state.replacements().get_boards(Defect::ProvisionalIds));
    if boards.is_empty() {
        return Ok(false);
    }
    let (mut untranslated, mut is_postponed) = (Vec::new(), false);
    for (cut, boards) in state.snapshots().group_by_cut(&boards) {
        staging.store.scan_dots(&state.visible().difference(cut), &mut |entry| {
            let slices = entry.slices().filter(|(board, _)| boards.contains(*board));
            for operation in slices.flat_map(|(_, slice)| parse_slice(slice)) {
                if operation.may_need_translation() {
                    untranslated.push(entry.dot);
                    is_postponed |= operation.effect.is_maintenance();
                }
            }
        })?;
    }
    let (mut awaited, earlier) = (DotSet::from_prefixes(untranslated), state.get_awaited_translations());
    if is_postponed {
        awaited = awaited.union(earlier);
    }
    if awaited != *earlier {
        staging.record(ReplacementEvent::TranslationsAwaited(awaited))?;
    }
    Ok(is_postponed)
}

/// Whether the log has an operation on `board` that matches `filter`. It reads all visible entries.
fn has_operation(
    staging: &Staging<impl Store>,
    board: BoardId,
    filter: OperationFilter<'_>,
) -> Result<bool, StoreError> {
    let (state, mut has_match) = (&staging.state, false);
    staging.store.scan_dots(&state.visible().extend(state.visibility().detached_dots()), &mut |entry| {
        let slices = entry.slices().filter(|(other, _)| *other == board);
        let mut operations = slices.flat_map(|(_, slice)| parse_slice(slice));
        let is_own = entry.dot.writer.device() == state.device();
        has_match |= operations.any(|operation| filter(&operation, operation.get_stamp(entry.stamp), is_own));
    })?;
    Ok(has_match)
}

fn translate_entries(
    translator: &mut Translator,
    state: &State,
    store: &mut impl Store,
    cut: &DotSet,
) -> Result<BoardSet, StoreError> {
    let reissued_dots = LazyCell::new(|| state.notices().compute_reissued_dots());
    let write_offs = WriteOffs {
        dots: state.notices().applied_write_offs(),
        get_reissue: &|dot| reissued_dots.get_dot(dot),
    };
    translator.translate_entries(store, cut, write_offs)
}
