//! Chooses the demands that fit in a tablet's allowance, and the cut from which each needs history.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::allowance::{Allowance, DAY_S, ESTIMATED_ENTRY_BYTES, MAX_NEAR_RANK};
use super::demands::{DemandSource, MAX_DEMAND_RANK};
use super::neighborhood::{JoinRequest, Neighborhood};
use crate::state::State;
use crate::{BoardId, BoardSet, DotSet};

/// See [`Neighborhood::get_max_request_rank`].
const MAX_UNRANKED_REQUEST_COUNT: usize = 8;

/// Boards whose history is needed above `floor`, which is a cut.
#[derive(Clone, Debug, Default)]
pub(crate) struct HistoryNeed {
    pub boards: BoardSet,
    pub floor: DotSet,
}

/// A demand, or the history that a join request needs.
struct Candidate {
    boards: BoardSet,
    rank: i16,
    /// The number of retention checkpoints whose history it does not need.
    floor_index: usize,
}

impl JoinRequest {
    /// Its rank among the demands. The request itself shows that a demand is unmet.
    pub(crate) fn get_demand_rank(&self) -> i16 {
        let wait_days = u8::try_from(self.wait_s / DAY_S).unwrap_or(u8::MAX);
        i16::from(self.hop_count) - 1 - i16::from(wait_days)
    }
}

impl Neighborhood {
    /// The highest rank of a join request that a tablet of a large fleet serves, where the usual one is `max_rank`. While few
    /// are open, it serves all.
    pub fn get_max_request_rank(&self, max_rank: i16) -> i16 {
        let mut open = self.requests.values().filter(|(request, _)| !request.boards.is_empty());
        if open.nth(MAX_UNRANKED_REQUEST_COUNT).is_some() { max_rank } else { i16::MAX }
    }
}

impl State {
    /// The boards of the demands whose entries of `offered` fit in `allowance`, by an estimate. The needs are disjoint, and
    /// ascending by floor.
    ///
    /// Demands are taken whole and in the order of their ranks. One that does not fit is skipped, unless it is the first and
    /// the allowance is full.
    pub fn select_demands(&self, allowance: Allowance, offered: &DotSet) -> Vec<HistoryNeed> {
        let offered = offered.difference(self.whole()).difference(self.retention.relay_floor());
        let candidates = self.list_candidates();
        // Each board is taken to have an equal share of the bytes.
        let board_count = self.directory.boards().len().max(1) as u64;
        let estimate_bytes = |dot_count: u64| dot_count.saturating_mul(ESTIMATED_ENTRY_BYTES) / board_count;
        let missing_counts = self.count_missing_dots(&candidates, &offered);
        let (mut selected_counts, mut dot_count) = (HashMap::<BoardId, u64>::default(), 0u64);
        let mut selected = BTreeMap::<usize, Vec<BoardSet>>::new();
        for Candidate { boards, rank, floor_index } in candidates {
            let counts = missing_counts
                .get(&floor_index)
                .into_iter()
                .flat_map(|counts| boards.iter().filter_map(|board| Some((board, *counts.get(&board)?))));
            let count_added = |(board, count): (BoardId, u64)| {
                count.saturating_sub(selected_counts.get(&board).copied().unwrap_or(0))
            };
            let counts = Vec::from_iter(counts);
            let added_count: u64 = counts.iter().copied().map(count_added).sum();
            let fits = estimate_bytes(dot_count + added_count) < allowance.count_available_bytes(rank);
            if fits || (dot_count == 0 && rank <= MAX_NEAR_RANK && allowance.is_full()) {
                dot_count += added_count;
                for (board, count) in counts {
                    let selected_count = selected_counts.entry(board).or_default();
                    *selected_count = count.max(*selected_count);
                }
                selected.entry(floor_index).or_default().push(boards);
            }
        }
        let mut earlier_boards = BoardSet::default();
        let create_need = |(floor_index, sets): (usize, Vec<BoardSet>)| {
            let boards = BoardSet::union_all(sets).difference(&earlier_boards);
            earlier_boards = earlier_boards.union(&boards);
            HistoryNeed { boards, floor: self.get_floor(floor_index) }
        };
        selected.into_iter().map(create_need).collect()
    }

    /// The boards of the join requests whose snapshots a tablet carries in a large fleet.
    pub fn collect_near_requested_boards(&self) -> BoardSet {
        let neighborhood = self.relay.neighborhood();
        let max_rank = neighborhood.get_max_request_rank(MAX_NEAR_RANK);
        neighborhood.collect_boards(|request| {
            (request.get_demand_rank() <= max_rank).then_some(&request.snapshot_boards)
        })
    }

    /// Whether a response on `scope` has used up `allowance`. The estimate can be far too low for large entries or a busy board.
    pub fn is_allowance_exhausted(&self, allowance: Allowance, scope: &BoardSet) -> bool {
        let is_near = |candidate: &Candidate| {
            candidate.rank <= MAX_NEAR_RANK && !candidate.boards.intersection(scope).is_subset(self.active())
        };
        allowance.count_available_bytes(MAX_NEAR_RANK) == 0
            || (allowance.count_available_bytes(MAX_DEMAND_RANK) == 0
                && !self.list_candidates().iter().any(is_near))
    }

    /// The demands and the join requests, ascending by rank.
    fn list_candidates(&self) -> Vec<Candidate> {
        let neighborhood = self.relay.neighborhood();
        let counts = Vec::from_iter(self.retention.checkpoints().iter().map(|(_, cut)| cut.count_dots()));
        let create_candidate = |boards: BoardSet, rank: i16, position: u64| {
            let floor_index = counts.iter().take_while(|count| **count <= position).count();
            Candidate { boards, rank, floor_index }
        };
        let demands = neighborhood.demands.list_merged().iter().map(|merged| &merged.demand);
        let mut candidates = Vec::from_iter(
            demands.map(|demand| create_candidate(demand.boards.clone(), demand.get_rank(), demand.position)),
        );
        let max_rank = neighborhood.get_max_request_rank(MAX_DEMAND_RANK);
        for (request, _) in neighborhood.requests.values() {
            let boards = if request.needs_history() { &request.boards } else { &request.snapshot_boards };
            let rank = request.get_demand_rank();
            let is_skipped = request.device == self.device || rank > max_rank;
            if !boards.is_empty() && !is_skipped {
                candidates.push(create_candidate(boards.clone(), rank, self.find_request_position(request)));
            }
        }
        candidates.sort_by_key(|candidate| candidate.rank);
        candidates
    }

    /// The position from which `request` needs history: that of its device, or of a snapshot that is carried for it.
    fn find_request_position(&self, request: &JoinRequest) -> u64 {
        let demand = self.relay.neighborhood().demands.get_demand(DemandSource::Device(request.device));
        let position = match demand {
            Some(demand) => demand.position,
            None if request.boards == request.snapshot_boards => {
                self.budget().count_archived_dots(self.visible())
            }
            None => 0,
        };
        let cuts = self.snapshots.group_by_cut(&request.boards);
        cuts.map(|(cut, _)| self.budget().count_archived_dots(cut)).fold(position, u64::min)
    }

    /// For each floor of `candidates`, how many dots of `offered` above it the log lacks on each of their boards. The active
    /// boards do not count against the allowance.
    fn count_missing_dots(
        &self,
        candidates: &[Candidate],
        offered: &DotSet,
    ) -> BTreeMap<usize, HashMap<BoardId, u64>> {
        let mut by_floor = BTreeMap::<usize, Vec<BoardSet>>::new();
        for candidate in candidates {
            by_floor.entry(candidate.floor_index).or_default().push(candidate.boards.clone());
        }
        let count_dots = |(floor_index, sets): (usize, Vec<BoardSet>)| {
            let (boards, mut counts) =
                (BoardSet::union_all(sets).difference(self.active()), HashMap::default());
            let dots = offered.difference(&self.get_floor(floor_index));
            for (boards, missing) in self.log.coverage().list_gaps(&boards, &dots) {
                counts.extend(boards.iter().zip(std::iter::repeat(missing.count_dots())));
            }
            (floor_index, counts)
        };
        by_floor.into_iter().map(count_dots).collect()
    }

    fn get_floor(&self, floor_index: usize) -> DotSet {
        self.retention.checkpoints()[..floor_index].last().map_or(DotSet::new(), |(_, cut)| cut.to_dots())
    }
}
