//! Plans the response to `CatchUp`: the largest cut that this device covers, and the entries up to it.

use foldhash::{HashMap, HashSet};

use super::backlog::Backlog;
use super::repair_wait::{CutLimit, collect_unarchived_dots};
use super::repairs::claim_leading_repairs;
use crate::causality::Walker;
use crate::entry::ENTRY_OVERHEAD_BYTES;
use crate::items::has_untranslated_operation;
use crate::session::archive_time::find_archive_time;
use crate::session::channel::{Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::history::{EntryHeader, History};
use crate::session::sets::decode_heads;
use crate::session::wire::{ActiveBoards, CatchUp, Purpose};
use crate::state::{ArchiveTime, State};
use crate::store::StoreError;
use crate::types::board_set::BoardFilter;
use crate::{BoardId, BoardSet, Cut, Dot, DotSet, Entry, ProtocolPath, Stamp, WriterId};

/// An archive shares its history from this long catch-up on. For a single one, reading only the scope is cheaper.
const MIN_SHARING_CATCH_UP_COUNT: u64 = 2;

/// Snapshots take a further round trip, in which an uplink carries about this many bytes.
const ROUND_TRIP_BYTES: u64 = 16 << 10;

/// The cuts and the boards of a response.
#[derive(Clone)]
pub struct Plan<'a> {
    pub inputs: Inputs<'a>,
    pub request: &'a CatchUp,
    /// Present if the scope is the requester's active boards.
    pub active: Option<&'a ActiveBoards>,
    /// The requester's pending dependencies.
    pub dependencies: DotSet,
    pub base: DotSet,
    pub target: DotSet,
    pub scope: BoardSet,
    /// The dots for which this device has every slice on `scope`.
    pub covered: DotSet,
    /// The unarchived entries that the requester has whole, or gets ahead of the response.
    pub peer_whole: DotSet,
    /// An archive's repairs that precede the steps, for the requester to store.
    pub leading_repairs: DotSet,
    pub limit: &'a CutLimit,
    /// A cut whose history the requester lacks, and cannot get from this device.
    pub lost_cut: Option<DotSet>,
    /// The history that the response leaves to snapshots.
    pub omitted_cut: Cut,
}

/// The entries of a response, as far as the log is read for it.
#[derive(Default)]
pub struct Selection {
    /// Whole if they are not archived, and otherwise trimmed to the scope. They are in stamp order.
    pub headers: Vec<EntryHeader>,
    /// If the sender's boards are used, the other entries on the scope that they show above the base.
    unsent_headers: Vec<EntryHeader>,
    /// The entries of both lists. They are empty until [`Selection::read_bodies`] has succeeded.
    pub entries: Vec<Entry>,
    pub unsent: Vec<Entry>,
    /// The whole entries without a slice on this device's active boards.
    relayed_dots: Vec<Dot>,
    pub history: History,
    /// The dots of which `history` has every stored entry, on the scope or not.
    pub complete_dots: DotSet,
}

impl Selection {
    /// About the bytes that [`Selection::read_bodies`] reads.
    pub fn count_bytes(&self) -> usize {
        self.headers.iter().chain(&self.unsent_headers).map(EntryHeader::get_length).sum()
    }

    /// Returns false if the log no longer has all entries.
    pub fn read_bodies(&mut self, plan: &Plan<'_>) -> Result<bool, StoreError> {
        let filter = BoardFilter::new(&plan.scope);
        let read_entries = |headers| self.history.read_entries(plan.inputs.store, headers, &filter);
        let lists = read_entries(&self.headers)?.zip(read_entries(&self.unsent_headers)?);
        Ok(lists.map(|lists| (self.entries, self.unsent) = lists).is_some())
    }

    /// Keeps only the headers that steps without a dictionary need, if the requester has the slices of `known`.
    pub fn restrict_to_steps(&mut self, known: &DotSet) {
        self.headers.retain(|header| header.is_whole() || !known.contains(header.dot));
        (self.unsent_headers, self.entries, self.unsent) = Default::default();
    }
}

impl<'a> Plan<'a> {
    pub fn new(
        inputs: Inputs<'a>,
        (request, limit): (&'a CatchUp, &'a CutLimit),
        peer: &'a Peer,
    ) -> Result<Self, SessionError> {
        let state = inputs.state;
        let active = if let Purpose::Active(active) = &request.purpose { Some(&**active) } else { None };
        let base = if active.is_some() {
            request.from.set.clone()
        } else {
            request.from.union(state.retention().expired())
        };
        // Only a request on the active boards follows an inventory. Each device creates its own placeholders.
        let unarchived = if active.is_some() { collect_unarchived_dots(peer) } else { DotSet::new() };
        let peer_whole = unarchived.union(&limit.handed_over).union(state.notices().applied_write_offs());
        let mut plan = Self {
            inputs,
            request,
            active,
            dependencies: active
                .map_or(Ok(DotSet::new()), |active| decode_heads(&active.dependencies, &request.from))?,
            target: base.clone(),
            base,
            scope: active.map_or(request.scope.set.clone(), |active| request.scope.union(&active.crew_scope)),
            covered: DotSet::new(),
            peer_whole,
            leading_repairs: DotSet::new(),
            limit,
            lost_cut: None,
            omitted_cut: state.retention().expired().clone(),
        };
        plan.choose_scope(peer)?;
        Ok(plan)
    }

    /// Sets `target` to the largest cut that this device covers and the requester needs.
    pub fn choose_target(&mut self, is_uplink: bool) -> Result<(), StoreError> {
        let Inputs { state, hub, .. } = self.inputs;
        // Aged history is worth an uplink's bytes only to the device that asks for it.
        let is_prefetch = matches!(self.request.purpose, Purpose::Neighborhood { .. });
        if (is_uplink && is_prefetch)
            || (state.role().is_archive()
                && state.archived().difference(&self.base).count_dots()
                    > self.inputs.get_tuning().max_aged_span)
        {
            self.omit_aged_history();
        }
        let prefers_snapshots =
            state.role().is_archive() && !self.scope.is_empty() && !self.omitted_cut.is_subset(&self.base);
        if self.active.is_some() && state.role().is_archive() && !prefers_snapshots && self.is_long() {
            hub.count_path(ProtocolPath::LongCatchUp);
            // A share can fill a short meeting, so the requester gets no further one until it shows the last.
            if state.select_own_dots(&self.collect_known()).is_subset(&self.base) {
                self.leading_repairs =
                    claim_leading_repairs(&self.inputs, &self.base.union(&self.peer_whole))?;
                self.peer_whole = self.peer_whole.union(&self.leading_repairs);
            }
        }
        let known = self.collect_known();
        let adds_nothing =
            self.active.is_none() && self.covered.intersection(state.archived()).is_subset(&known);
        if !prefers_snapshots && !adds_nothing {
            self.target = self.find_target(&known)?;
            // The history after a gap still serves the tablets and the snapshots that are beyond the gap.
            if self.active.is_none()
                && self.target.is_subset(&known)
                && let Some(cut) = state.find_cut_after_gap(&self.covered, &known)
            {
                self.base = self.base.union(&cut);
                self.target = self.find_target(&known)?;
            }
            if self.is_within_surplus(&known) {
                self.target = self.base.clone();
            }
        }
        let reached = if self.active.is_some() { &self.target } else { &self.request.from };
        self.lost_cut =
            Some(self.find_lost_cut()).filter(|cut| !self.scope.is_empty() && !cut.is_subset(reached));
        Ok(())
    }

    /// Whether the requester of a neighborhood covers as many dots beyond `known` on each board as `target` would give it.
    /// The scope was chosen by the dots that this device covers, and some of those are in no cut that it can reach.
    fn is_within_surplus(&self, known: &DotSet) -> bool {
        let Purpose::Neighborhood { surplus_counts, .. } = &self.request.purpose else { return false };
        let surpluses =
            self.request.scope.iter().zip(surplus_counts).filter(|(board, _)| self.scope.contains(*board));
        surpluses.map(|(_, count)| *count).min().is_some_and(|min_count| {
            let added = self.target.intersection(&self.covered).intersection(self.inputs.state.archived());
            min_count > 0 && min_count >= added.difference(known).count_dots()
        })
    }

    /// Leaves the history before the retention period to snapshots. `choose_target` must follow.
    pub fn omit_aged_history(&mut self) {
        self.omitted_cut = self.inputs.state.find_aged_cut(self.inputs.now.wall_s);
        if self.active.is_none() {
            self.base = self.base.union(&self.omitted_cut);
        }
        self.target = self.base.clone();
    }

    /// Whether this archive's snapshots of the scope are shorter than `selection`, which starts before the retention
    /// period. One state transfer has only the changed slots, so it is never longer than they are.
    ///
    /// It is false after [`Plan::omit_aged_history`], so a response is planned at most twice.
    pub fn are_snapshots_shorter(&self, selection: &Selection, may_transfer: bool) -> bool {
        let state = self.inputs.state;
        if !state.role().is_archive()
            || self.active.is_none_or(|active| active.min_transfer_count.is_none())
            || self.scope.is_empty()
            || state.find_aged_cut(self.inputs.now.wall_s).is_subset(&self.base.union(&self.omitted_cut))
        {
            return false;
        }
        let entry_bytes: u64 =
            selection.headers.iter().map(|header| header.get_length() as u64 + ENTRY_OVERHEAD_BYTES).sum();
        let boards = self.scope.iter().filter_map(|board| state.boards().get(&board));
        let is_one_transfer =
            may_transfer && entry_bytes <= self.inputs.get_tuning().max_transfer_length as u64;
        !is_one_transfer
            && boards.map(|slots| slots.count_bytes()).sum::<u64>() + ROUND_TRIP_BYTES < entry_bytes
    }

    /// The cut that the response can reach from `base`, if the requester has the slices of `known`.
    fn find_target(&self, known: &DotSet) -> Result<DotSet, StoreError> {
        let Inputs { state, store, hub, .. } = self.inputs;
        let base = Cut::find_within(self.base.clone());
        let joined = state.join_known_cuts(&base, &self.covered.union(known));
        let walkable = if self.active.is_some() {
            state.whole().clone()
        } else {
            state.whole().intersection(state.archived())
        };
        // The replica has walked most of these entries already, and they can be a whole camp's.
        let walked = state.log().walked_cut();
        let walked = if self.active.is_some() { walked.clone() } else { walked.meet(state.archived()) };
        let joined =
            if walked.difference(&joined).is_subset(&walkable) { joined.join(&walked) } else { joined };
        let reachable = Walker::default().walk(store, &joined, &walkable, u64::MAX)?;
        let reachable = match &self.limit.view {
            Some(view) => Cut::find_within(reachable.intersection(&view.visible.union(&base))),
            None => reachable,
        };
        let mut required = self.active.map(|active| active.required.set.clone()).unwrap_or_default();
        let candidates = reachable.difference(&base).difference(state.archived());
        if self.active.is_some() && !candidates.is_empty() {
            let sets = (&candidates, &**state.archived());
            required =
                required.union(&hub.lock_unarchived_index().select_dots(store, sets, &self.request.scope)?);
        }
        Ok(state.select_needed_cut(store, &base, &reachable, &required)?.to_dots())
    }

    /// Whether the response spans so many archived entries that it can take seconds on an uplink.
    pub fn is_long(&self) -> bool {
        self.inputs.state.archived().difference(&self.base).count_dots()
            >= self.inputs.get_tuning().min_long_span
    }

    /// The dots whose slices on the scope the requester has.
    pub fn collect_known(&self) -> DotSet {
        self.request.covered.union(&self.base).union(&self.peer_whole)
    }

    /// Whether this device can derive the scope's boards at any cut between `base` and its own.
    pub fn has_boards(&self) -> bool {
        let state = self.inputs.state;
        self.active
            .is_some_and(|active| active.write_off_digest == state.compute_exclusion_digest(&self.base))
            && !self.scope.is_empty()
            && state.has_exact_boards(&self.scope)
            && !state.persistence().predates_format_6()
            && self.target.is_subset(state.visible())
            && (state.role().is_archive() || self.scope.is_subset(state.active()))
            && state.visible().difference(&self.base).is_subset(&self.covered)
    }

    /// Whether the boards have applied `selection` as it is, which a state transfer and a dictionary need.
    pub fn has_applied_unchanged(&self, selection: &Selection) -> bool {
        let (exclusion, state) = (self.inputs.state.get_exclusion(), self.inputs.state);
        !selection.entries.iter().chain(&selection.unsent).map(Entry::as_ref).any(|entry| {
            exclusion.changes_entry(entry)
                || (!state.role().is_archive() && has_untranslated_operation(entry, state.boards()))
        })
    }

    /// Lists the entries up to `target`, without those of `skipped`. The ones outside `archived` are whole.
    pub fn select_entries(
        &self,
        archived: &DotSet,
        skipped: &DotSet,
        has_boards: bool,
    ) -> Result<Selection, StoreError> {
        let Inputs { state, store, .. } = self.inputs;
        let (added, mut selection) = (self.target.difference(&self.base), Selection::default());
        let whole = added.difference(archived).difference(&self.peer_whole);
        store.scan_dots(&whole, &mut |entry| {
            selection.headers.push(EntryHeader::for_whole_entry(entry));
            let is_relayed = !state.replica_set().active_filter().is_touched_by(entry);
            selection.relayed_dots.extend(is_relayed.then_some(entry.dot));
        })?;
        let trimmed = added.intersection(archived).difference(skipped);
        let is_needed = !added.is_empty() && (self.active.is_some() || !trimmed.is_empty());
        if is_needed && !self.scope.is_empty() {
            let filter = BoardFilter::new(&self.scope);
            let later = if has_boards { state.visible().difference(&self.base) } else { added.clone() };
            // The base of a neighborhood request can be days before what the requester lacks. A tablet reads only
            // what it sends, at the cost of steps that end only at known cuts.
            let is_reading_all =
                self.active.is_some() || added.count_dots() < self.inputs.get_tuning().min_long_span;
            if is_reading_all || state.role().is_archive() {
                selection.complete_dots = if is_reading_all { later.clone() } else { trimmed.clone() };
                selection.history = self.read_history(&selection.complete_dots, &filter)?;
            } else {
                selection.history = History::read_scope(store, &trimmed, &filter)?;
            }
            let trimmed_headers = selection.history.list_headers(&trimmed, &filter);
            let whole_headers = std::mem::replace(&mut selection.headers, trimmed_headers);
            selection.headers.extend(whole_headers);
            if has_boards {
                let unsent = later.difference(&trimmed).difference(&whole);
                selection.unsent_headers = selection.history.list_headers(&unsent, &filter);
            }
        }
        // The trimmed entries are sorted already, which a stable sort detects.
        selection.headers.sort_by_key(EntryHeader::get_sort_key);
        Ok(selection)
    }

    /// The boards outside the scope on which the archived entries of the response may have slices, if they are few.
    pub fn find_omitted_boards(&self, selection: &Selection) -> Option<BoardSet> {
        let (state, added) = (self.inputs.state, self.target.difference(&self.base));
        if added.is_empty() || self.scope.is_empty() || !added.is_subset(&selection.complete_dots) {
            return None;
        }
        let (filter, max_count) =
            (BoardFilter::new(&self.scope), self.inputs.get_tuning().max_omitted_board_count);
        let mut boards = state
            .log()
            .coverage()
            .find_gap_boards(&added, state.whole())?
            .difference(&self.scope)
            .iter()
            .collect();
        selection.history.collect_other_boards(
            &added.intersection(state.archived()),
            &filter,
            &mut boards,
            max_count,
        );
        (boards.len() <= max_count).then(|| boards.into_iter().collect())
    }

    /// Heads of `cut` that follow the entries of `selection` and the requester's dependencies, with at least their
    /// latest stamp.
    pub fn find_heads(&self, selection: &Selection, cut: &DotSet) -> (DotSet, Stamp) {
        let state = self.inputs.state;
        // This set is mostly empty, so a search in it is faster than one in `cut`.
        let excluded = self.target.difference(cut);
        let headers = || selection.headers.iter().filter(|header| !excluded.contains(header.dot));
        let delivered = collect_prefixes(headers().map(|header| header.dot));
        let candidates = if delivered.is_empty() { delivered } else { delivered.union(&self.dependencies) };
        let (heads, stamp) = state.remote().summarize_heads(candidates, cut);
        let heads = selection.history.reduce_heads(&heads);
        let stamp = headers().fold(stamp, |latest, header| latest.max(header.get_stamp()));
        if heads.count_ranges() <= self.inputs.get_tuning().max_exact_head_count
            || !self.scope.is_subset(state.active())
        {
            return (heads, stamp);
        }
        // Trimmed entries have no dependencies to reduce by, but this device's own follow all that it shows.
        // After a failed read the requester keeps its heads, which costs only bytes.
        let unshown = state.remove_shown_heads(&self.dependencies, self.inputs.store);
        let own_heads =
            state.visibility().dependencies().union(unshown.as_ref().unwrap_or(&self.dependencies));
        // An entry can be visible without being shown: as the head of an open join, or on a former gateway.
        let relayed = selection.relayed_dots.iter().copied().filter(|dot| !excluded.contains(*dot));
        let own_heads = own_heads.union(&collect_prefixes(relayed));
        // They also follow this device's other boards, so the requester's next commit would wait for those.
        if heads.count_ranges() > own_heads.count_ranges()
            && state.has_exact_boards(state.active())
            && own_heads.is_subset(cut)
            && cut.is_subset(&state.visible().union(&self.base))
        {
            return (own_heads, stamp.max(state.counters().latest_stamp()));
        }
        (heads, stamp)
    }

    /// The latest time at which an archive had nothing outside `cut`.
    pub fn find_archive_time(&self, cut: &DotSet) -> Result<Option<ArchiveTime>, StoreError> {
        find_archive_time(cut, self.limit.view.as_deref(), &self.inputs)
    }

    /// Narrows the scope of a neighborhood request to the boards on which this device is furthest ahead.
    fn choose_scope(&mut self, peer: &Peer) -> Result<(), StoreError> {
        let state = self.inputs.state;
        if let Purpose::Neighborhood { surplus_counts, backlog_limit, .. } = &self.request.purpose {
            let classes = list_leading_classes(state, &self.scope, &self.collect_known(), surplus_counts);
            let allowed =
                Backlog::new(self.inputs, peer, *backlog_limit).restrict_boards(&collect_boards(&classes))?;
            let boards = select_best_boards(classes, &allowed);
            if boards.is_empty() {
                return Ok(());
            }
            self.scope = boards;
        }
        self.covered = state.find_servable_dots(&self.scope);
        // Expired entries are no gap on boards that they do not touch.
        if self.request.purpose == Purpose::Gaps
            && !state.role().is_archive()
            && state.retention().expired().is_subset(&self.covered.union(&self.request.covered))
        {
            (self.base, self.target) = (self.request.from.set.clone(), self.request.from.set.clone());
        }
        Ok(())
    }

    /// The cut below which the requester needs snapshots from this device, or from one that this device meets.
    fn find_lost_cut(&self) -> DotSet {
        let state = self.inputs.state;
        if self.active.is_none() && !state.role().is_archive() {
            state.retention().archive_expired().to_dots()
        } else if state.role().is_archive()
            && self.active.is_some()
            && !state.visible().is_subset(state.whole())
        {
            // Damage has left a gap in the log that steps cannot pass.
            state.find_evictable().to_dots()
        } else if state.role().is_archive()
            || state.settings().relay_budget_bytes == 0 && !self.scope.is_subset(state.active())
        {
            self.omitted_cut.to_dots()
        } else if self.scope.is_subset(state.active()) {
            state.find_evictable().to_dots()
        } else {
            state.find_unrelayed_cut().to_dots()
        }
    }

    /// The entries of `dots`, with at least their slices on the boards of `filter` and those that
    /// `find_omitted_boards` needs.
    pub fn read_history(&self, dots: &DotSet, filter: &BoardFilter) -> Result<History, StoreError> {
        let Inputs { state, store, hub, .. } = self.inputs;
        let is_shared = state.role().is_archive()
            && hub.get_path_count(ProtocolPath::LongCatchUp) >= MIN_SHARING_CATCH_UP_COUNT;
        let mut history =
            if is_shared { hub.get_history().load(state, store, dots)? } else { History::default() };
        let (mut omitted, max_count) =
            (HashSet::<BoardId>::default(), self.inputs.get_tuning().max_omitted_board_count);
        history.read_missing(store, dots, |dot, board| {
            let is_new = omitted.len() <= max_count && !omitted.contains(&board);
            filter.contains(board) || (is_new && state.archived().contains(dot) && omitted.insert(board))
        })?;
        Ok(history)
    }
}

/// The smallest vector that has `dots`, which are many more than their writers.
fn collect_prefixes(dots: impl Iterator<Item = Dot>) -> DotSet {
    let mut lengths = HashMap::<WriterId, u32>::default();
    for dot in dots {
        let length = lengths.entry(dot.writer).or_default();
        *length = dot.sequence.max(*length);
    }
    DotSet::from_prefixes(lengths.into_iter().map(|(writer, length)| Dot::new(writer, length)))
}

/// The classes of `scope` on which this device is ahead of the receiver, each with the dots beyond `known`.
///
/// Steps on other boards would bring nothing, and yet make the receiver announce steps, so two tablets could
/// exchange them for ever.
fn list_leading_classes(
    state: &State,
    scope: &BoardSet,
    known: &DotSet,
    surplus_counts: &[u64],
) -> Vec<(BoardSet, DotSet)> {
    let mut classes = state.log().partition(scope);
    let missing = state.archived().difference(known);
    classes.retain_mut(|(boards, dots)| {
        *dots = dots.intersection(&missing);
        let new_count = dots.count_dots();
        let current =
            scope.iter().zip(surplus_counts).filter(|(_, surplus_count)| **surplus_count >= new_count);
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
