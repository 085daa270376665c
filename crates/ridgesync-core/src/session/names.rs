//! The responses to `Names` and `Renames`.

use super::wire::{Response, deserialize};
use crate::state::{Label, NameOrigin, State};
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, DecodeError, MAX_BOARD_NAME_LENGTH};

/// A frame ends once it has this many first names and updates.
const VALUES_PER_FRAME: usize = 512;

/// It also ends once its labels have this many bytes, since it cannot resume.
const MAX_LABEL_BYTES: usize = 16 << 10;

/// The whole response with the labels of `boards`. It has no pages, because `Request::Names(None)` cannot say which
/// labels an earlier page has brought.
pub(super) fn encode_names(state: &State, boards: &BoardSet) -> Vec<Response> {
    let is_complete_archive = state.role().is_archive() && !state.lacks_archived_entries();
    encode_labels(boards.iter().map(|board| {
        let mut label = state.directory().collect_label(board);
        if let Some((origin, _)) = label.first_name.as_mut().filter(|_| is_complete_archive) {
            *origin = NameOrigin::CompleteArchive;
        }
        (board, label)
    }))
}

/// The whole response with the labels of those of `boards` that have been renamed or reopened.
pub(super) fn encode_renames(state: &State, boards: &BoardSet) -> Vec<Response> {
    let boards = boards.intersection(state.directory().boards());
    let labels = boards.iter().map(|board| (board, state.directory().collect_label(board)));
    encode_labels(labels.filter(|(_, label)| label.list_renames().next().is_some() || label.has_reopening()))
}

pub(super) fn decode_labels(bytes: &[u8]) -> Result<Vec<(BoardId, Label)>, DecodeError> {
    let error = DecodeError::Malformed("board names are malformed or too long");
    let bytes = zstd::bulk::decompress(bytes, 4 * VALUES_PER_FRAME * MAX_BOARD_NAME_LENGTH)
        .map_err(|_| error.clone())?;
    let labels: Vec<(BoardId, Label)> = deserialize(&bytes)?;
    if labels.iter().all(|(_, label)| label.is_valid()) { Ok(labels) } else { Err(error) }
}

fn encode_labels(labels: impl Iterator<Item = (BoardId, Label)>) -> Vec<Response> {
    let (mut labels, mut responses) = (labels.peekable(), Vec::new());
    while labels.peek().is_some() {
        let (mut frame, mut value_count, mut length) = (Vec::new(), 0, 0);
        while let Some((board, label)) =
            labels.next_if(|_| value_count < VALUES_PER_FRAME && length < MAX_LABEL_BYTES)
        {
            value_count += 1 + label.updates.len();
            length += serialize(&label).len();
            frame.push((board, label));
        }
        let bytes = zstd::bulk::compress(&serialize(&frame), 3).expect("compressing in memory cannot fail");
        responses.push(Response::Names(bytes));
    }
    responses.push(Response::End { has_more: false });
    responses
}
