//! Plans the response to `CatchUp`: the largest cut that this device can vouch for, and what to send for it.

use foldhash::HashSet;

use super::dictionary::DictionarySource;
use super::history::History;
use super::hold_back::PeerReplica;
use super::repairs::{RepairShare, ResponseKind};
use crate::board_set::BoardFilter;
use crate::causality::Walker;
use crate::items::{Difference, coalesce_entries};
use crate::session::hub::Registration;
use crate::session::wire::{CatchUp, Purpose};
use crate::session::{Context, SessionError};
use crate::state::State;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, DotSet, Entry, Stamp};

/// The omitted boards are named up to this count, so that the receiver can vouch for all others.
const MAX_OMITTED_BOARD_COUNT: usize = 64;

/// A response is coalesced only if it has a writer for this many of the least number of entries.
const ENTRIES_PER_WRITER: usize = 16;

/// A coalesced response repeats what the receiver has above its cut, which may be one in this many entries.
const MAX_KNOWN_SHARE: u64 = 16;

/// The uncompressed length of a coalesced step, for each of the least number of entries. By default that is
/// 32 MiB. It is long because only a value that is overwritten within its step is left out.
const COALESCED_STEP_LENGTH_PER_ENTRY: usize = 8 << 10;

/// A response that spans this many archived entries is long: it can take seconds on a slow link.
pub const MIN_LONG_SPAN: u64 = 2_048;

/// An archive shares its history from this catch-up on. For a single one, reading only the scope is cheaper.
const MIN_SHARING_CATCH_UP_COUNT: u64 = 2;

#[derive(Default)]
pub struct Plan {
    pub base: DotSet,
    pub scope: BoardSet,
    pub omitted: Option<BoardSet>,
    /// Ascending cuts from above `base` to the target. Empty if there is nothing to vouch for.
    pub segments: Vec<Segment>,
    /// The archive's own entries that precede the steps. See [`RepairShare`].
    pub handed_over: Vec<Entry>,
    pub has_deferred_repairs: bool,
    /// Segment by segment, and in stamp order within each.
    pub entries: Vec<Entry>,
    /// Entries above `base`, unless the response needs none of their slices.
    history: Option<History>,
    /// The dots of which `history` has every stored entry, on the scope or not.
    complete_dots: DotSet,
    pub archived: DotSet,
    pub is_coalesced: bool,
    pub dictionary: Option<DictionarySource>,
    /// The history that this device no longer serves, if the receiver lacks some of it.
    pub expired: Option<DotSet>,
}

#[derive(Default)]
pub struct Segment {
    pub cut: DotSet,
    /// The index in `entries` after the segment's last entry.
    pub end: usize,
    /// Whether the stamps of all its entries are known, so that a step can end anywhere in it.
    pub is_divisible: bool,
    /// The maximal dots up to its end, and their latest stamp, if the receiver cannot find them itself.
    pub heads: Option<(DotSet, Stamp)>,
    /// In a coalesced plan, the number of its trimmed entries and their net effect. `entries` lacks those.
    pub difference: Option<(usize, Difference)>,
}

/// What the parts of planning share.
struct Inputs<'a> {
    state: &'a State,
    store: &'a dyn StoreReader,
    hub: &'a Registration,
    request: &'a CatchUp<DotSet>,
    is_own: bool,
    /// The requested scope without the boards of the receiver's local peers.
    shown: BoardSet,
    /// The dots for which this device has every slice on the served scope.
    covered: DotSet,
    /// The same for the receiver, and the unarchived entries that it has whole.
    have: DotSet,
    peer_whole: DotSet,
}

impl Plan {
    /// `peer_whole` holds unarchived entries that the receiver already has whole.
    pub fn new(
        context: &Context<'_>,
        request: &CatchUp<DotSet>,
        peer: &PeerReplica,
        peer_whole: &DotSet,
        hub: &Registration,
    ) -> Result<Self, SessionError> {
        let (state, store) = (&*context.view.0, context.store);
        let is_own = request.purpose == Purpose::Own;
        let base = if is_own { request.from.clone() } else { request.from.union(&state.expired) };
        // Each device creates its own placeholders.
        let peer_whole = &peer_whole.union(&state.applied_write_offs);
        let have = request.have.union(&base).union(peer_whole);
        let shown = BoardSet::from_dots(request.scope.clone())?;
        let scope = shown.union(&BoardSet::from_dots(request.local_peer_scope.clone())?);
        let (scope, covered) = match request.purpose {
            Purpose::Own | Purpose::Joining => (scope.clone(), state.find_covered(&scope)),
            Purpose::LocalPeers | Purpose::Neighborhood => {
                let classes = list_leading_classes(state, &scope, &have, &request.lead_counts);
                let allowed = peer.restrict_boards(&collect_boards(&classes), context)?;
                let boards = select_best_boards(classes, &allowed);
                if boards.is_empty() {
                    (scope, DotSet::new())
                } else {
                    (boards.clone(), state.find_covered(&boards))
                }
            }
        };
        // An archive has all history, but past the retention period snapshots are smaller.
        let prefers_snapshots = state.is_archive && !scope.is_empty() && !state.expired.is_subset(&base);
        let mut repairs = RepairShare::default();
        if is_own && state.is_archive && !prefers_snapshots {
            let is_long = state.archived.difference(&base).count_dots() >= MIN_LONG_SPAN;
            hub.lock().catch_up_count += u64::from(is_long);
            let kind = match is_long {
                false => ResponseKind::Short,
                true if state.select_own_dots(&have).is_subset(&base) => ResponseKind::Long,
                true => ResponseKind::Continued,
            };
            repairs = RepairShare::new(state, store, &base.union(peer_whole), kind, hub)?;
        }
        let (have, peer_whole) = (have.union(&repairs.handed_over), peer_whole.union(&repairs.handed_over));
        let is_empty =
            prefers_snapshots || (!is_own && covered.intersection(&state.archived).is_subset(&have));
        let inputs = Inputs { state, store, hub, request, is_own, shown, covered, have, peer_whole };
        let target = if is_empty { base.clone() } else { find_target(&inputs, &base, &repairs.deferred)? };
        // A tablet that lacks the history of its own boards can still give snapshots of them.
        let has_snapshots = is_own && !state.is_archive && scope.is_subset(&state.active);
        let expired = if has_snapshots { state.find_evictable() } else { state.expired.clone() };
        let mut plan = Self {
            expired: Some(expired).filter(|cut| {
                !scope.is_empty() && !cut.is_subset(if is_own { &target } else { &request.from })
            }),
            archived: state.archived.clone(),
            base,
            scope,
            has_deferred_repairs: !repairs.deferred.is_empty(),
            ..Self::default()
        };
        store.scan_dots(&repairs.handed_over, &mut |entry| plan.handed_over.push(entry.to_entry()))?;
        if target != plan.base {
            plan.create_steps(&inputs, &target)?;
        }
        Ok(plan)
    }

    /// Chooses the form of the response, and fills in its steps up to `target`.
    fn create_steps(&mut self, inputs: &Inputs<'_>, target: &DotSet) -> Result<(), StoreError> {
        let Inputs { state, request, .. } = *inputs;
        let added = target.difference(&self.base);
        let has_dictionary = inputs.is_own
            && request.allows_dictionary
            && request.write_off_digest == state.compute_write_off_digest()
            && !self.scope.is_empty()
            && state.written_off.is_empty()
            && target.is_subset(&state.visible)
            && (state.is_archive || self.scope.is_subset(&state.active))
            && state.visible.difference(&self.base).is_subset(&inputs.covered);
        // Dots are cheap unless there are many writers.
        let min_coalesced_count =
            request.min_coalesced_count.map(|count| count.max(1) as usize).filter(|count| {
                state.is_archive
                    && has_dictionary
                    && request.have.difference(&request.from).count_dots()
                        <= added.count_dots() / MAX_KNOWN_SHARE
                    && added.count_ranges() >= count / ENTRIES_PER_WRITER
                    && added.is_subset(&state.whole)
            });
        let skipped = match min_coalesced_count {
            Some(_) => &inputs.peer_whole.difference(&state.archived),
            None => &inputs.have,
        };
        self.collect_entries(inputs, &added, skipped, has_dictionary)?;
        self.divide_into_segments(state, target);
        if let Some(count) = min_coalesced_count.filter(|count| self.entries.len() >= *count) {
            self.divide_for_coalescing(count * COALESCED_STEP_LENGTH_PER_ENTRY);
        }
        if self.is_coalesced || added.difference(&state.archived) != added {
            self.find_heads(state, &request.dependencies);
        }
        if self.is_coalesced {
            self.coalesce_segments();
        }
        if let Some(DictionarySource { boards, .. }) = &mut self.dictionary {
            self.scope.difference(&inputs.shown).iter().for_each(|board| drop(boards.remove(&board)));
        }
        self.history.iter_mut().for_each(History::shrink_to_stamps);
        Ok(())
    }

    /// Fills `history`, `omitted`, `dictionary`, and `entries` with those of `added` outside `skipped`.
    fn collect_entries(
        &mut self,
        inputs: &Inputs<'_>,
        added: &DotSet,
        skipped: &DotSet,
        has_dictionary: bool,
    ) -> Result<(), StoreError> {
        let Inputs { state, store, hub, ref peer_whole, .. } = *inputs;
        let needed_whole = added.difference(&state.archived).difference(peer_whole);
        store.scan_dots(&needed_whole, &mut |entry| self.entries.push(entry.to_entry()))?;
        if self.scope.is_empty() || (!inputs.is_own && added.is_subset(skipped)) {
            return Ok(());
        }
        let (filter, sent) = (BoardFilter::new(&self.scope), added.difference(skipped).union(&needed_whole));
        let later = if has_dictionary { &state.visible.difference(&self.base) } else { added };
        // The base of a neighborhood request can be days before what the requester lacks. A tablet reads only what
        // it sends, at the cost of steps that end only at known cuts.
        let is_reading_all = inputs.is_own || added.count_dots() < MIN_LONG_SPAN;
        let history = if is_reading_all || state.is_archive {
            self.complete_dots = if is_reading_all { later.clone() } else { sent.clone() };
            read_history(state, store, &self.complete_dots, &filter, hub)?
        } else {
            History::read_scope(store, &sent, &filter)?
        };
        let history = self.history.insert(history);
        self.entries.extend(history.select_entries(&sent.difference(&needed_whole), &filter));
        if added.is_subset(&self.complete_dots) {
            self.omitted = find_omitted_boards(state, history, added, &filter);
        }
        if has_dictionary && !self.entries.is_empty() {
            let get_board = |board| (board, state.boards.get(&board).cloned().unwrap_or_default());
            let unsent = history.select_entries(&later.difference(&sent), &filter);
            let boards = self.scope.iter().map(get_board).collect();
            self.dictionary = Some(DictionarySource { cut: state.visible.clone(), boards, unsent });
        }
        Ok(())
    }

    /// Sets the heads of the last segment, or of each if the receiver will not learn the dots.
    fn find_heads(&mut self, state: &State, dependencies: &DotSet) {
        let skipped_count = if self.is_coalesced { 0 } else { self.segments.len() - 1 };
        for segment in &mut self.segments[skipped_count..] {
            let entries = &self.entries[..segment.end];
            let delivered = DotSet::from_prefixes(entries.iter().map(|entry| entry.dot));
            let candidates = if entries.is_empty() { delivered } else { delivered.union(dependencies) };
            let (heads, stamp) = state.summarize_heads(candidates, &segment.cut);
            segment.heads = Some((
                self.history
                    .as_ref()
                    .map_or(heads.clone(), |history| history.reduce_heads(&heads, &self.base)),
                entries.iter().fold(stamp, |latest, entry| latest.max(entry.stamp)),
            ));
        }
    }

    /// Divides the only segment into equal ones with at most about `max_length` bytes of entries.
    fn divide_for_coalescing(&mut self, max_length: usize) {
        let total_length: usize = self.entries.iter().map(|entry| entry.body.len()).sum();
        let segment_length = total_length.div_ceil(total_length.div_ceil(max_length));
        let (mut segments, mut length) = (Vec::new(), 0);
        for (index, entry) in self.entries.iter().enumerate() {
            if length >= segment_length {
                segments.extend(self.find_cut_before(index).map(|cut| (cut, index)));
                length = 0;
            }
            length += entry.body.len();
        }
        segments.push((self.get_target().clone(), self.entries.len()));
        self.segments =
            segments.into_iter().map(|(cut, end)| Segment { cut, end, ..Segment::default() }).collect();
        (self.is_coalesced, self.omitted) = (true, None);
    }

    /// Replaces the trimmed entries of each segment by their difference.
    fn coalesce_segments(&mut self) {
        let DictionarySource { boards, unsent, .. } =
            self.dictionary.as_mut().expect("only a plan with a dictionary is coalesced");
        let is_whole = |entry: &&Entry| entry.as_ref().is_whole();
        let (mut start, mut whole_count) = (0, 0);
        for segment in &mut self.segments {
            let (entries, later) = self.entries[start..].split_at(segment.end - start);
            let (whole, trimmed): (Vec<_>, Vec<_>) = entries.iter().partition(is_whole);
            whole_count += whole.len();
            let later = whole.into_iter().chain(later).chain(&*unsent);
            segment.difference = Some((trimmed.len(), coalesce_entries(trimmed, later, boards)));
            start = std::mem::replace(&mut segment.end, whole_count);
        }
        unsent.extend(self.entries.extract_if(.., |entry| !entry.as_ref().is_whole()));
    }

    /// Where dependencies are missing here, a step can end only at a cut that a peer vouched for.
    fn divide_into_segments(&mut self, state: &State, target: &DotSet) {
        let is_whole = |from: &DotSet, to: &DotSet| to.difference(from).is_subset(&state.whole);
        let needs_known_cuts = self.entries.len() > 1 && !is_whole(&self.base, target);
        let mut previous = self.base.clone();
        for known in state.list_cuts().filter(|_| needs_known_cuts).chain([target]) {
            let cut = previous.union(&known.intersection(target));
            if cut != previous {
                let is_divisible =
                    is_whole(&previous, &cut) && cut.difference(&previous).is_subset(&self.complete_dots);
                self.segments.push(Segment { cut: cut.clone(), is_divisible, ..Segment::default() });
                previous = cut;
            }
        }
        let segments = &self.segments[..self.segments.len() - 1];
        let find_segment =
            |entry: &Entry| segments.partition_point(|segment| !segment.cut.contains(entry.dot));
        self.entries.sort_by_cached_key(|entry| (find_segment(entry), entry.stamp, entry.dot));
        for segment in &mut self.segments {
            segment.end = self.entries.partition_point(|entry| segment.cut.contains(entry.dot));
        }
    }

    /// The last cut of the response.
    pub fn get_target(&self) -> &DotSet {
        self.segments.last().map_or(&self.base, |segment| &segment.cut)
    }

    /// The largest known cut that has the entries before `index` and no other, if there is one.
    pub fn find_cut_before(&self, index: usize) -> Option<DotSet> {
        let position = self.segments.partition_point(|segment| segment.end <= index);
        let lower = position.checked_sub(1).map(|position| &self.segments[position]);
        if let Some(lower) = lower.filter(|lower| lower.end == index) {
            return Some(lower.cut.clone());
        }
        let segment = self.segments.get(position).filter(|segment| segment.is_divisible)?;
        let lower_cut = lower.map_or(&self.base, |lower| &lower.cut);
        // Dependencies have lower stamps, so the entries below any stamp are closed under them.
        let limit = (self.entries[index].stamp, self.entries[index].dot);
        let added = segment.cut.difference(lower_cut);
        Some(lower_cut.union(&self.history.as_ref()?.find_vector_before(&added, limit)))
    }
}

/// The largest cut above `base` and without `deferred` that this device can vouch for, and the receiver needs.
fn find_target(inputs: &Inputs<'_>, base: &DotSet, deferred: &DotSet) -> Result<DotSet, StoreError> {
    let Inputs { state, store, request, is_own, .. } = *inputs;
    let joined = state.join_known_cuts(base, &inputs.covered.union(&inputs.have));
    let walkable = if is_own { state.whole.clone() } else { state.whole.intersection(&state.archived) };
    let reachable = Walker::default().walk(store, &joined, &walkable, u64::MAX)?.difference(deferred);
    let (checked, filter) = (if is_own { base } else { &reachable }, BoardFilter::new(&inputs.shown));
    state.select_needed_cut(store, checked, base, &reachable, &filter, &request.required)
}

/// The entries of `dots`, with at least their slices on the boards of `filter` and those that
/// `find_omitted_boards` needs.
fn read_history(
    state: &State,
    store: &dyn StoreReader,
    dots: &DotSet,
    filter: &BoardFilter,
    hub: &Registration,
) -> Result<History, StoreError> {
    let is_shared = state.is_archive && hub.lock().catch_up_count >= MIN_SHARING_CATCH_UP_COUNT;
    let mut history =
        if is_shared { hub.lock_history().load(state, store, dots)? } else { History::default() };
    let mut omitted: HashSet<BoardId> = HashSet::default();
    history.read_missing(store, dots, |dot, board| {
        let is_new = omitted.len() <= MAX_OMITTED_BOARD_COUNT && !omitted.contains(&board);
        filter.contains(board) || (is_new && state.archived.contains(dot) && omitted.insert(board))
    })?;
    Ok(history)
}

/// The boards outside `filter` on which the archived entries of `added` may have slices, if they are few.
fn find_omitted_boards(
    state: &State,
    history: &History,
    added: &DotSet,
    filter: &BoardFilter,
) -> Option<BoardSet> {
    let gap_boards = state.coverage.find_gap_boards(added, &state.whole)?;
    let mut boards = gap_boards.iter().filter(|board| !filter.contains(*board)).collect();
    history.collect_other_boards(
        &added.intersection(&state.archived),
        filter,
        &mut boards,
        MAX_OMITTED_BOARD_COUNT,
    );
    (boards.len() <= MAX_OMITTED_BOARD_COUNT).then(|| boards.into_iter().collect())
}

/// The classes of `scope` on which this device is ahead of the receiver, each with the dots beyond `have`.
///
/// Steps on other boards would bring nothing, and yet make the receiver announce steps, so two tablets could
/// exchange them for ever.
fn list_leading_classes(
    state: &State,
    scope: &BoardSet,
    have: &DotSet,
    lead_counts: &[u64],
) -> Vec<(BoardSet, DotSet)> {
    let mut classes = state.coverage.partition(scope, &state.whole);
    let missing = state.archived.difference(have);
    classes.retain_mut(|(boards, dots)| {
        *dots = dots.intersection(&missing);
        let new_count = dots.count_dots();
        let current = scope.iter().zip(lead_counts).filter(|(_, lead_count)| **lead_count >= new_count);
        *boards = boards.difference(&current.map(|(board, _)| board).collect());
        new_count > 0 && !boards.is_empty()
    });
    classes
}

/// Of the `allowed` boards, those that have the dots of the class with the most boards times dots.
fn select_best_boards(mut classes: Vec<(BoardSet, DotSet)>, allowed: &BoardSet) -> BoardSet {
    let score_class = |(boards, dots): &&(BoardSet, DotSet)| {
        dots.count_dots().saturating_mul(boards.intersection(allowed).len() as u64)
    };
    let (_, best) = classes.iter().max_by_key(score_class).cloned().unwrap_or_default();
    classes.retain(|(_, dots)| best.is_subset(dots));
    collect_boards(&classes).intersection(allowed)
}

fn collect_boards(classes: &[(BoardSet, DotSet)]) -> BoardSet {
    classes.iter().fold(BoardSet::default(), |all, (boards, _)| all.union(boards))
}
