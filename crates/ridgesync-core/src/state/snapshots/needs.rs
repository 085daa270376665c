//! Which snapshots a device needs, and which of the staged ones are of use.

use std::cell::LazyCell;

use super::Piece;
use crate::state::{BoardSource, State};
use crate::{BoardId, BoardSet, Cut, DeviceId, DotSet};

/// The rules that choose among snapshots. They only read the state.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotNeeds<'a> {
    pub(in crate::state) state: &'a State,
}

impl<'a> SnapshotNeeds<'a> {
    /// Whether this device needs a rebase, and any active board has its snapshot.
    pub fn has_begun_rebase(&self) -> bool {
        self.state.needs_rebase()
            && !self.state.active().intersection(self.state.snapshots.get_complete_boards()).is_empty()
    }

    /// The active boards that cannot be their own source in a rebase to `cut`.
    pub fn find_boards_to_rebuild(&self, cut: &DotSet) -> BoardSet {
        BoardSet::union_all(self.state.list_replacement_groups())
            .union(&self.state.find_boards_with_void_copies(cut))
    }

    /// The active boards that only a snapshot can bring to `cut`, since the log cannot.
    pub fn find_boards_to_replace(&self, cut: &DotSet) -> BoardSet {
        let rebuilt = self.find_boards_to_rebuild(cut);
        let replayed = cut.difference(self.state.visible()).difference(self.state.whole());
        let unreachable = self.state.log.coverage().find_uncovered_boards(self.state.active(), &replayed);
        unreachable.union(&rebuilt.difference(&self.state.find_rebuildable_boards(&rebuilt, cut)))
    }

    /// The active boards whose staged snapshot is ahead of the cut `peer_visible`, if snapshots of them at that cut are all
    /// that a rebase to it lacks.
    pub fn find_snapshots_ahead(&self, peer_visible: &DotSet) -> BoardSet {
        if !self.has_begun_rebase() {
            return BoardSet::default();
        }
        let reached =
            Cut::find_within(peer_visible.intersection(self.state.archived()).union(self.state.visible()));
        let unreached = self.state.archived().difference(&reached);
        let is_ahead = |cut: &Cut| !cut.intersection(&unreached).is_empty();
        let groups = self.state.snapshots.group_by_cut(self.state.active()).filter(|(cut, _)| is_ahead(cut));
        let ahead = BoardSet::union_all(groups.map(|(_, boards)| boards));
        if ahead.is_empty() {
            return ahead;
        }
        let other_cuts = self
            .state
            .snapshots
            .group_by_cut(self.state.active())
            .filter(|(_, boards)| !boards.is_subset(&ahead));
        let cut = other_cuts.fold(reached.clone(), |joined, (cut, _)| joined.join(cut));
        let others = self.find_boards_to_replace(&cut).difference(&ahead);
        let replayed = cut.difference(peer_visible).difference(self.state.whole());
        let is_sufficient = (reached != *self.state.visible() || self.state.replacements.shows_written_off())
            && self.find_replayable(&others, &cut).len() == others.len()
            && self.state.log.coverage().find_uncovered_boards(&ahead, &replayed).is_empty();
        if is_sufficient { ahead } else { BoardSet::default() }
    }

    /// On a partitioned tablet, the result of `find_snapshots_ahead` for the cut of any staged snapshot.
    ///
    /// The time is quadratic in the number of cuts. A gateway has hundreds, and serves its staged snapshots as they are.
    pub fn find_unmatched_snapshots(&self) -> BoardSet {
        let cuts = self
            .state
            .snapshots
            .list_staged_cuts(self.state.active())
            .take_while(|_| self.state.is_partitioned() && !self.state.role.is_gateway());
        BoardSet::union_all(cuts.map(|cut| self.find_snapshots_ahead(cut)))
    }

    /// On a partitioned relay, all boards of the requests for snapshots of devices other than `excluded`. Such a device may
    /// have to replace its later snapshots too.
    pub fn collect_fallback_boards(&self, excluded: DeviceId) -> BoardSet {
        if !self.state.is_partitioned() {
            return BoardSet::default();
        }
        self.state.relay.neighborhood().collect_boards(|request| {
            (![self.state.device, excluded].contains(&request.device) && !request.snapshot_boards.is_empty())
                .then_some(&request.boards)
        })
    }

    /// The archived entries that belong to a rebase that has begun, which is one step: those of its cut, and the trimmed
    /// ones, which arrive among them and let their download resume.
    pub fn collect_rebase_dots(&self) -> DotSet {
        if !self.has_begun_rebase() {
            return DotSet::new();
        }
        self.state.archived().difference(&self.state.whole().difference(&self.find_rebase_cut()))
    }

    /// The boards of which this device needs snapshots for itself.
    pub fn list_needed_snapshots(&self) -> BoardSet {
        if self.state.needs_rebase() {
            self.state.joining().union(self.state.active())
        } else {
            self.state.joining().clone()
        }
    }

    /// Those of them that relays should carry. A stale device leaves out the snapshots that reach the minimum cut while
    /// any does not, so that a relay with room for a part brings the next part.
    pub fn find_lacking_snapshots(&self) -> BoardSet {
        let needed = self.list_needed_snapshots();
        if !self.state.needs_rebase() {
            return needed;
        }
        let stale = self.find_uncovered_snapshots(&needed, self.state.replacements.get_min_cut());
        let usable = self.state.snapshots.get_complete_boards().difference(&stale);
        needed.difference(&if self.state.active().is_subset(&usable) {
            usable.difference(self.state.active())
        } else {
            usable
        })
    }

    /// The active boards whose staged snapshot the log cannot bring to the minimum cut.
    pub fn find_stale_snapshots(&self) -> BoardSet {
        self.find_uncovered_snapshots(self.state.active(), self.state.replacements.get_min_cut())
    }

    /// Those of `boards` whose complete staged snapshot lacks any of `dots` that the log does not cover.
    pub fn find_uncovered_snapshots(&self, boards: &BoardSet, dots: &DotSet) -> BoardSet {
        let boards = boards.intersection(self.state.snapshots.get_complete_boards());
        if boards.is_empty() {
            return boards;
        }
        // A gateway has snapshots at hundreds of cuts, so the gaps are listed once for all of them.
        let gaps = self.state.log.coverage().list_gaps(&boards, &dots.difference(self.state.whole()));
        BoardSet::union_all(gaps.iter().flat_map(|(class, missing)| {
            let groups = self.state.snapshots.group_by_cut(class);
            groups.filter(|(cut, _)| !missing.is_subset(cut)).map(|(_, boards)| boards)
        }))
    }

    /// Those of `boards` whose complete staged snapshot is of no use to another device: the history after it, or an
    /// entry that its heads name, cannot be had.
    pub fn find_outdated_snapshots(&self, boards: &BoardSet) -> BoardSet {
        let (recent_cut, available) =
            (self.state.retention.find_recent_cut(), self.state.archived().union(self.state.whole()));
        let lacks_heads = |board: &_| {
            self.state.snapshots.staged()[board].iter().any(|piece| !piece.heads.is_subset(&available))
        };
        BoardSet::union_all(self.state.snapshots.group_by_cut(boards).map(|(cut, boards)| {
            if !recent_cut.is_subset(cut) {
                boards
            } else if cut.is_subset(&available) {
                BoardSet::default()
            } else {
                boards.iter().filter(lacks_heads).collect()
            }
        }))
    }

    /// The archived entries of the latest rejected snapshot. They grow if it has entries that are archived later.
    pub fn count_rejected_entries(&self) -> Option<u64> {
        self.state.snapshots.rejected_dots.as_ref().map(|dots| self.state.budget().count_archived_dots(dots))
    }

    /// The entries of a newly rejected snapshot, if a peer asks for later snapshots of `held_boards` than at `held_cut`, and a
    /// carried one is no later. Unarchived entries beyond `held_cut` are left out, since the peer may be waiting for them.
    pub fn find_rejected_dots(&self, held_boards: &BoardSet, held_cut: &DotSet) -> Option<DotSet> {
        let budget = self.state.budget();
        let carried = held_boards.intersection(&budget.collect_cached_boards());
        let (held_count, rejected_count) =
            (budget.count_archived_dots(held_cut), self.count_rejected_entries());
        let cuts = self.state.snapshots.list_staged_cuts(&carried);
        cuts.map(|cut| (budget.count_archived_dots(cut), cut))
            .filter(|(count, _)| *count <= held_count && Some(*count) > rejected_count)
            .max_by_key(|(count, _)| *count)
            .map(|(_, cut)| cut.intersection(&held_cut.union(self.state.archived())))
    }

    /// Those of `boards` whose complete staged snapshot is no later than a rejected one. A stale tablet needs all its
    /// boards at about one cut, so they are replaced together.
    pub fn find_rejected_snapshots(&self, boards: &BoardSet) -> BoardSet {
        let Some(entry_count) = self.count_rejected_entries() else {
            return BoardSet::default();
        };
        let groups = self.state.snapshots.group_by_cut(boards);
        BoardSet::union_all(
            groups
                .filter(|(cut, _)| self.state.budget().count_archived_dots(cut) <= entry_count)
                .map(|(_, boards)| boards),
        )
    }

    /// Those of `boards` whose complete staged snapshot is of more use than one at `cut`: it has more archived entries,
    /// and no other that the log lacks. A stale holder's snapshot adds that holder's own entries to any other. A tablet
    /// that joins a board can show an older snapshot sooner.
    pub fn find_newer_snapshots(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        let boards = if self.state.role.is_gateway() {
            boards.clone()
        } else {
            boards.difference(self.state.joining())
        };
        let count_archived = |cut: &DotSet| cut.intersection(self.state.archived()).count_dots();
        let is_newer = |staged: &DotSet| {
            count_archived(staged) > count_archived(cut)
                && staged.difference(self.state.archived()).is_subset(self.state.whole())
        };
        let groups = self.state.snapshots.group_by_cut(&boards).filter(|(staged, _)| is_newer(staged));
        let older_groups = self
            .state
            .snapshots
            .group_by_cut(&boards)
            .filter(|(staged, _)| count_archived(staged) < count_archived(cut));
        let find_gaps = |(staged, boards): (&Cut, BoardSet)| {
            let dots =
                cut.intersection(self.state.archived()).difference(staged).difference(self.state.whole());
            self.state.log.coverage().find_uncovered_boards(&boards, &dots)
        };
        // A snapshot with pieces of several cuts is only as recent as its oldest, unless the log has the history since.
        BoardSet::union_all(groups.map(|(_, boards)| boards))
            .difference(&BoardSet::union_all(older_groups.map(find_gaps)))
            .union(&self.find_unexpired_parts(&boards, cut))
            .union(&self.find_later_carried_parts(&boards, cut))
    }

    /// Those of `boards` whose incomplete snapshot is for other devices, and has archived entries outside `cut` that the log
    /// does not cover. No device could bring a piece at `cut` up to the others.
    fn find_later_carried_parts(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        let snapshots = &self.state.snapshots;
        let partial =
            boards.intersection(snapshots.get_staged_boards()).difference(snapshots.get_complete_boards());
        let has_gap = |board: &BoardId| {
            let archived = snapshots.get_cut(&snapshots.staged[board][0]).intersection(self.state.archived());
            let dots = archived.difference(cut).difference(self.state.whole());
            !self.state.log.coverage().find_uncovered_boards(&BoardSet::from_iter([*board]), &dots).is_empty()
        };
        partial.intersection(&self.state.budget().collect_cached_boards()).iter().filter(has_gap).collect()
    }

    /// Those of `boards` whose incomplete snapshot is within the archives' history, if `cut` is not. A piece at `cut` would
    /// make the whole snapshot useless, and its download would start again.
    fn find_unexpired_parts(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        if self.state.retention.archive_expired().is_subset(cut) {
            return BoardSet::default();
        }
        let snapshots = &self.state.snapshots;
        let partial =
            boards.intersection(snapshots.get_staged_boards()).difference(snapshots.get_complete_boards());
        partial
            .iter()
            .filter(|board| {
                self.state
                    .retention
                    .archive_expired()
                    .is_subset(snapshots.get_cut(&snapshots.staged[board][0]))
            })
            .collect()
    }

    /// The joining ones of `boards` whose incomplete snapshot a piece at `cut` would block: only that piece would need
    /// history which the log lacks and archives no longer serve. The download would then have to start again.
    pub fn find_uncontinuable_snapshots(&self, boards: &BoardSet, cut: &DotSet) -> BoardSet {
        let (snapshots, expired) =
            (&self.state.snapshots, self.state.retention.archive_expired().meet(self.state.visible()));
        let is_recent = |board: &BoardId| {
            snapshots.get_resume_id(*board).is_some()
                && snapshots.staged[board].iter().all(|piece| expired.is_subset(snapshots.get_cut(piece)))
        };
        let recent = boards.intersection(self.state.joining()).iter().filter(is_recent).collect();
        self.state
            .log
            .coverage()
            .find_uncovered_boards(&recent, &expired.difference(cut).difference(self.state.whole()))
    }

    /// Whether every active board has a recent snapshot, but the log cannot bring them all to one cut.
    pub fn has_mismatched_snapshots(&self) -> bool {
        self.state.needs_rebase()
            && self.state.active().is_subset(self.state.snapshots.get_complete_boards())
            && self.find_stale_snapshots().is_empty()
            && self.find_replayable(self.state.active(), &self.find_rebase_cut()).len()
                < self.state.active().len()
    }

    /// The dots that must become visible before the snapshots of joining or defective boards can be shown.
    pub fn find_required_dots(&self) -> DotSet {
        // The heads of a snapshot are within its cut.
        let boards = self.state.joining().union(&self.list_replacements());
        let groups = self.state.snapshots.group_by_cut(&boards);
        let boards = BoardSet::union_all(
            groups.filter(|(cut, _)| !cut.is_subset(self.state.visible())).map(|(_, boards)| boards),
        );
        let pieces = boards
            .iter()
            .flat_map(|board| self.state.snapshots.staged()[&board].iter().map(move |piece| (board, piece)));
        let heads = pieces.flat_map(|(board, piece)| {
            piece.heads.last_dots().chain(self.state.list_required_copies(board, piece))
        });
        DotSet::from_prefixes(heads.filter(|dot| !self.state.visible().contains(*dot)))
            .union(&self.state.find_waiting_own_dots())
    }

    /// The visible cut joined with the cuts of the staged snapshots of the active boards.
    pub fn find_rebase_cut(&self) -> Cut {
        let join_cuts = || {
            let cuts = self.state.snapshots.list_staged_cuts(self.state.active());
            cuts.fold(self.state.visible().clone(), |joined, cut| joined.join(cut))
        };
        self.state.snapshots.view_cache.get_or_compute(|results| &results.rebase_cut, join_cuts)
    }

    /// The active boards whose staged snapshot for a rebase includes unarchived entries that the log lacks. They may have
    /// been lost with the snapshot's holder.
    pub fn find_boards_without_custody(&self) -> BoardSet {
        let state = self.state;
        if !state.needs_rebase() {
            return BoardSet::default();
        }
        let compare_cuts = || {
            let held = state.visible().union(state.archived()).union(state.whole());
            let groups = state.snapshots.group_by_cut(state.active());
            BoardSet::union_all(groups.filter(|(cut, _)| !cut.is_subset(&held)).map(|(_, boards)| boards))
        };
        state.snapshots.view_cache.get_or_compute(|results| &results.boards_without_custody, compare_cuts)
    }

    /// The needed boards whose staged snapshot the log cannot bring to the cut at which it would be shown.
    pub fn find_blocked_snapshots(&self) -> BoardSet {
        let compute = || self.compute_blocked_snapshots();
        self.state.snapshots.view_cache.get_or_compute(|results| &results.blocked_boards, compute)
    }

    fn compute_blocked_snapshots(&self) -> BoardSet {
        let staged = self.list_needed_snapshots().intersection(self.state.snapshots.get_complete_boards());
        if staged.is_empty() {
            return staged;
        }
        self.find_unreplayable(&staged.intersection(self.state.joining()), self.state.visible())
            .union(
                &self.find_unreplayable(&staged.intersection(self.state.active()), &self.find_rebase_cut()),
            )
            .union(&self.find_stale_snapshots().intersection(&staged))
    }

    /// Those of `boards` that have no snapshot that the log can bring to `cut`.
    pub fn find_unreplayable(&self, boards: &BoardSet, cut: &Cut) -> BoardSet {
        boards.difference(&self.find_replayable(boards, cut).into_iter().map(|(board, _)| board).collect())
    }

    /// Those of `boards` that can be shown at `cut`, each with the snapshot that gives it.
    pub fn choose_snapshots(&self, boards: &BoardSet, cut: &Cut) -> Vec<(BoardId, BoardSource)> {
        let replayable = self.find_replayable(boards, cut).into_iter();
        replayable.map(|(board, pieces)| (board, self.state.snapshots.get_source(board, pieces))).collect()
    }

    /// For each of `boards` that has one, a complete snapshot that the log can bring to `cut`.
    pub fn find_replayable(&self, boards: &BoardSet, cut: &Cut) -> Vec<(BoardId, &'a [Piece])> {
        let candidates = boards.intersection(&self.state.snapshots.collect_kept_boards());
        let mut replayable = Vec::new();
        let highest_cut =
            LazyCell::new(|| self.state.visibility.cut_before_lowering().join(self.state.visible()));
        for (class, covered) in self.state.log.partition(&candidates) {
            let mut results: foldhash::HashMap<u64, bool> = foldhash::HashMap::default();
            // A gateway has snapshots at hundreds of cuts, so each gets a test that allocates nothing and fails early.
            let uncovered = LazyCell::new(|| cut.difference(&covered));
            let mut is_replayable = |piece: &Piece| {
                let is_covered = || uncovered.is_subset(self.state.snapshots.get_cut(piece));
                *results.entry(piece.cut_id).or_insert_with(is_covered) && piece.heads.is_subset(cut)
            };
            for board in class.iter() {
                // An archive that is refilling serves full boards as empty. A lowered cut must not make those replayable.
                let may_lack_entries = |pieces: &[Piece]| {
                    pieces.iter().all(|piece| piece.heads.is_empty())
                        && self.state.joining().contains(board)
                        && !self.state.snapshots.holder_boards().contains(board)
                        && self.state.snapshots.get_source(board, pieces) == BoardSource::Staged
                        && !highest_cut
                            .difference(self.state.snapshots.get_cut(&pieces[0]))
                            .is_subset(&covered)
                };
                let snapshot = self
                    .state
                    .snapshots
                    .list_complete(board)
                    .filter(|pieces| {
                        pieces.iter().all(|piece| self.state.fits_void_copies(board, piece, cut))
                    })
                    .find(|pieces| pieces.iter().all(&mut is_replayable) && !may_lack_entries(pieces));
                replayable.extend(snapshot.map(|pieces| (board, pieces)));
            }
        }
        replayable
    }
}
