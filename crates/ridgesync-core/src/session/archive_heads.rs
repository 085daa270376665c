//! The heads of all boards at an archive's cut, by which a tablet serves a crew mate whose other boards have not changed.
//!
//! A sender must cover all boards of the requester. Steps name the boards that they omit, but snapshots and state transfers
//! do not. If the requester's cut has the heads of a board, no other entry of the archive's cut has a slice on it.

use serde::{Deserialize, Serialize};

use super::channel::{Inputs, Peer};
use super::link::Link;
use super::sets::{decode_heads, encode_heads};
use super::wire::{Request, Response, features};
use crate::peer_cache::CacheKey;
use crate::state::State;
use crate::{BoardId, BoardSet, DotSet};

/// The most bytes of heads on an uplink and on a local link. The response cannot resume.
const UPLINK_BYTE_LIMIT: u64 = 2 << 10;
const LOCAL_BYTE_LIMIT: u64 = 64 << 10;

/// The length of a board's row without its heads.
const ROW_LENGTH: u64 = 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ArchiveHeads {
    pub cut: DotSet,
    /// Coded against `cut`. Nothing is known of the other boards.
    pub rows: Vec<(BoardId, Vec<u8>)>,
}

impl ArchiveHeads {
    /// Empty after a write-off, since a cut need not have what precedes a written-off entry.
    pub fn load_heads(inputs: &Inputs<'_>) -> Self {
        let stored = CacheKey::ArchiveHeads.load_value(inputs.store);
        stored.filter(|_| inputs.state.collect_write_offs().is_empty()).unwrap_or_default()
    }

    fn from_state(state: &State) -> Self {
        let rows =
            state.board_heads.iter().map(|(board, heads)| (*board, encode_heads(heads, &state.visible)));
        Self { cut: state.visible.to_dots(), rows: rows.collect() }
    }

    /// Those of `boards` on which the cut `from` has every entry of `self.cut`.
    pub fn select_unchanged_boards(&self, boards: &BoardSet, from: &DotSet) -> BoardSet {
        let is_unchanged = |(board, heads): &&(BoardId, Vec<u8>)| {
            boards.contains(*board) && decode_heads(heads, &self.cut).is_ok_and(|heads| heads.is_subset(from))
        };
        self.rows.iter().filter(is_unchanged).map(|(board, _)| *board).collect()
    }
}

/// Asks for later heads if this device shows entries beyond the stored ones without knowing their boards.
pub(super) fn request_archive_heads(inputs: &Inputs<'_>, peer: &Peer, link: &Link) -> Option<Request> {
    let state = inputs.state;
    let byte_limit = if link.is_uplink() { UPLINK_BYTE_LIMIT } else { LOCAL_BYTE_LIMIT };
    if !peer.has_feature(features::ARCHIVE_HEADS)
        || u64::from(peer.inventory.as_ref()?.name_count) * ROW_LENGTH > byte_limit
        || state.active.is_empty()
        || !state.collect_write_offs().is_empty()
    {
        return None;
    }
    let known_cut = ArchiveHeads::load_heads(inputs).cut;
    let gap_boards =
        state.coverage.find_gap_boards(&state.find_evictable().difference(&known_cut), &state.whole);
    gap_boards
        .is_none()
        .then(|| Request::ArchiveHeads { known_dot_count: known_cut.count_dots(), byte_limit })
}

/// The whole response to `Request::ArchiveHeads`.
pub(super) fn encode_archive_heads(
    inputs: &Inputs<'_>,
    known_dot_count: u64,
    byte_limit: u64,
) -> Vec<Response> {
    let ArchiveHeads { cut, mut rows } = if inputs.state.is_archive {
        ArchiveHeads::from_state(inputs.state)
    } else {
        ArchiveHeads::load_heads(inputs)
    };
    let mut length = 0;
    rows.sort_by_key(|(_, heads)| heads.len());
    rows.retain(|(_, heads)| {
        length += ROW_LENGTH + heads.len() as u64;
        length <= byte_limit.min(LOCAL_BYTE_LIMIT)
    });
    let heads =
        (cut.count_dots() > known_dot_count).then(|| Response::ArchiveHeads { cut: cut.into(), rows });
    heads.into_iter().chain([Response::End { has_more: false }]).collect()
}
