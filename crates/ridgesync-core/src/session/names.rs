//! The responses to `Names` and `Renames`.

use super::wire::{Response, deserialize};
use crate::serialization::serialize;
use crate::state::State;
use crate::{BoardId, BoardSet, DecodeError, MAX_BOARD_NAME_LENGTH, Stamp};

const NAMES_PER_FRAME: usize = 512;

/// The whole response with the names of `boards`. It has no pages, because `Request::Names(None)` cannot say which
/// names an earlier page has brought.
pub(super) fn encode_names(state: &State, boards: &BoardSet) -> Vec<Response> {
    let names: Vec<(BoardId, &str)> = boards.iter().map(|board| (board, &*state.names[&board])).collect();
    let compress =
        |names| zstd::bulk::compress(&serialize(&names), 3).expect("compressing in memory cannot fail");
    let frames = names.chunks(NAMES_PER_FRAME).map(|names| Response::Names(compress(names)));
    frames.chain([Response::End { has_more: false }]).collect()
}

pub(super) fn decode_names(bytes: &[u8]) -> Result<Vec<(BoardId, String)>, DecodeError> {
    let error = DecodeError::Malformed("board names are malformed or too long");
    let bytes = zstd::bulk::decompress(bytes, NAMES_PER_FRAME * (MAX_BOARD_NAME_LENGTH + 16))
        .map_err(|_| error.clone())?;
    let names: Vec<(BoardId, String)> = deserialize(&bytes)?;
    if names.iter().all(|(_, name)| name.len() <= MAX_BOARD_NAME_LENGTH) { Ok(names) } else { Err(error) }
}

/// The whole response with the renames of `boards`.
pub(super) fn encode_renames(state: &State, boards: &BoardSet) -> Vec<Response> {
    let labels = state.labels.iter();
    let renames: Vec<_> = labels
        .filter(|(board, label)| label.name_stamp != Stamp::default() && boards.contains(**board))
        .filter_map(|(board, label)| Some((*board, label.name_stamp, state.names.get(board)?.to_string())))
        .collect();
    let frames = renames.chunks(NAMES_PER_FRAME).map(|renames| Response::Renames(renames.to_vec()));
    frames.chain([Response::End { has_more: false }]).collect()
}
