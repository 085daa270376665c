//! The response to `Names`.

use super::wire::{Response, deserialize};
use crate::serialization::serialize;
use crate::state::State;
use crate::{BoardId, BoardSet, DecodeError, MAX_BOARD_NAME_LENGTH};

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
