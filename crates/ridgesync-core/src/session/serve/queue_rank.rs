//! The position of a response among those that wait for a planner (journal/decisions/archive-queue.md).
//!
//! A long response gets a head start, so that all end at about the same time. A tablet that waits asks every archive, and
//! only one of them gives it that head start. So the archives divide the tablets, and take each other's in another order.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::items::BoardState;
use crate::session::channel::Inputs;
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::state::State;
use crate::{BoardId, DeviceId};

/// The time on an uplink of 1,000 entries, and of a board's snapshot.
const ASSUMED_LINK_MS: (u64, u64) = (1_200, 50);

/// A board with over this many times the slots of the scope's median is probably shared by a whole incident.
const MAX_CREW_BOARD_FACTOR: usize = 2;

#[derive(Default)]
pub struct QueueRank {
    /// The start of the wait.
    since_ms: i64,
    head_start_ms: i64,
    /// Keeps the rank of a related response.
    max_start_ms: Option<i64>,
    /// The first estimate of the entries of a response to `CatchUp`.
    pub entry_count: u64,
    /// For a long catch-up from an archive, the archived entries on all boards that the requester lacked.
    missing_count: Option<u64>,
    /// Whether `head_start_ms` follows the archive's history instead of `entry_count`.
    is_measured: bool,
    /// The connected archives for which `is_secondary` was computed.
    other_archives: Vec<DeviceId>,
    /// Whether another archive gives the head start.
    is_secondary: bool,
}

impl QueueRank {
    pub fn new(request: &Request, since_ms: u64, inputs: &Inputs<'_>) -> Self {
        let (state, mut rank) = (inputs.state, Self { since_ms: since_ms as i64, ..Self::default() });
        match request {
            Request::CatchUp(request) => {
                let missing_count = state.archived().difference(&request.from).count_dots();
                let is_long = matches!(request.purpose, Purpose::Active(_))
                    && missing_count >= inputs.get_tuning().min_long_span;
                rank.missing_count = (is_long && state.role().is_archive()).then_some(missing_count);
                rank.entry_count = (missing_count as f64 * estimate_share(request, is_long, state)) as u64;
                rank.set_link_time(rank.entry_count * ASSUMED_LINK_MS.0 / 1_000, inputs);
            }
            Request::Snapshots(request) => {
                rank.set_link_time(request.boards.len() as u64 * ASSUMED_LINK_MS.1, inputs)
            }
            _ => {}
        }
        rank
    }

    /// See [`PendingWork::start_ms`](crate::PendingWork::start_ms).
    pub fn get_start_ms(&self) -> i64 {
        let start_ms = self.since_ms - if self.is_secondary { 0 } else { self.head_start_ms };
        self.max_start_ms.map_or(start_ms, |max_ms| max_ms.min(start_ms))
    }

    /// Orders the uploads. Each has the head start, since the other archive can answer only once this one has the upload.
    pub fn get_upload_start_ms(&self) -> i64 {
        self.get_start_ms().min(self.since_ms - self.head_start_ms)
    }

    /// Makes [`Self::get_start_ms`] at most `start_ms`.
    pub fn limit_start(&mut self, start_ms: i64) {
        self.max_start_ms = self.max_start_ms.into_iter().chain([start_ms]).min();
    }

    /// Follows what an archive has learned since `request` arrived: how busy its boards are, and which archives are connected.
    pub fn update_rank(&mut self, request: &CatchUp, inputs: &Inputs<'_>) {
        let Some(missing_count) = self.missing_count else { return };
        if !self.is_measured
            && let Some(share) = inputs.hub.get_history().measure_share(list_remaining_boards(request))
        {
            self.is_measured = true;
            self.set_link_time((missing_count as f64 * share) as u64 * ASSUMED_LINK_MS.0 / 1_000, inputs);
        }
        let archives = inputs.hub.list_connected_archives(inputs.now);
        if archives != self.other_archives {
            let boards = list_crew_boards(request, inputs.state);
            let compute_hash = |archive: DeviceId| {
                let hash_board =
                    |board: &BoardId| xxh3_64_with_seed(&board.0.to_le_bytes(), archive.0.into());
                boards.iter().map(hash_board).min()
            };
            let own_hash = compute_hash(inputs.state.device());
            self.is_secondary = archives.iter().any(|archive| compute_hash(*archive) < own_hash);
            self.other_archives = archives;
        }
    }

    fn set_link_time(&mut self, link_ms: u64, inputs: &Inputs<'_>) {
        self.head_start_ms = link_ms.min(inputs.get_tuning().serve.max_head_start_ms) as i64;
    }
}

/// The share of the fleet's entries that the response has, by the size of its boards or by their number.
fn estimate_share(request: &CatchUp, is_long: bool, state: &State) -> f64 {
    let (count, total_count) = if is_long {
        let boards =
            list_remaining_boards(request).into_iter().filter_map(|board| state.boards().get(&board));
        (boards.map(BoardState::slot_count).sum(), state.boards().values().map(BoardState::slot_count).sum())
    } else {
        (request.scope.len(), state.active().len())
    };
    (count as f64 / total_count.max(1) as f64).min(1.0)
}

/// The boards of the response, without those that a resumed transfer has passed.
fn list_remaining_boards(request: &CatchUp) -> Vec<BoardId> {
    let Purpose::Active(active) = &request.purpose else { return request.scope.iter().collect() };
    let first_board = active.resumption.as_ref().map(|(_, position)| position.board);
    request.scope.union(&active.crew_scope).iter().filter(|board| Some(*board) >= first_board).collect()
}

/// The boards that choose the archive. Crew mates have nearly the same, so one archive can encode one transfer for all.
fn list_crew_boards(request: &CatchUp, state: &State) -> Vec<BoardId> {
    let count_slots = |board| (state.boards().get(&board).map_or(0, BoardState::slot_count), board);
    let mut boards = Vec::from_iter(request.scope.iter().map(count_slots));
    boards.sort_unstable();
    let max_count = boards.get(boards.len() / 2).map_or(0, |(count, _)| MAX_CREW_BOARD_FACTOR * count);
    boards.into_iter().take_while(|(count, _)| *count <= max_count).map(|(_, board)| board).collect()
}
