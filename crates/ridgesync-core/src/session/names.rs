//! The responses to `Names` and `Renames`.

use super::channel::Inputs;
use super::wire::{Response, deserialize};
use crate::peer_cache::{NameStamps, UNKNOWN_STAMP, load_name_stamps, load_stamped_boards};
use crate::serialization::serialize;
use crate::{BoardId, BoardSet, DecodeError, MAX_BOARD_NAME_LENGTH};

const NAMES_PER_FRAME: usize = 512;

/// The stamp of each name in the directory that is known to come from a rename.
pub(super) fn collect_name_stamps(inputs: &Inputs<'_>) -> NameStamps {
    let stamps = load_name_stamps(inputs.store).into_iter().filter(|(_, stamp)| *stamp != UNKNOWN_STAMP);
    stamps.chain(inputs.state.list_rename_stamps()).collect()
}

/// The boards whose label may have a written-off rename.
fn find_doubtful_labels(inputs: &Inputs<'_>) -> BoardSet {
    let state = inputs.state;
    if state.applied_write_offs.is_empty() {
        return BoardSet::default();
    }
    let unconfirmed = state.directory.difference(&load_stamped_boards(inputs.store));
    if state.shows_written_off() {
        unconfirmed
    } else {
        unconfirmed.difference(&state.active.difference(&state.hidden))
    }
}

/// The whole response with the names of `boards`. It has no pages, because `Request::Names(None)` cannot say which
/// names an earlier page has brought. The stamps of a frame's names follow them, if they have any.
pub(super) fn encode_names(inputs: &Inputs<'_>, boards: &BoardSet) -> Vec<Response> {
    // An archive takes renames only from entries, and needs the first name if those are written off.
    let (state, is_peer_archive) = (inputs.state, inputs.config.is_peer_archive);
    let get_first_name = |board| state.get_first_name(board).filter(|_| is_peer_archive);
    let names: Vec<(BoardId, &str)> =
        boards.iter().map(|board| (board, get_first_name(board).unwrap_or(&state.names[&board]))).collect();
    let mut all_stamps = NameStamps::new();
    if !names.is_empty() {
        all_stamps = load_name_stamps(inputs.store);
        let doubtful = find_doubtful_labels(inputs);
        let labeled = state.list_rename_stamps().filter(|(board, _)| get_first_name(*board).is_none());
        all_stamps.extend(
            labeled
                .map(|(board, stamp)| (board, if doubtful.contains(board) { UNKNOWN_STAMP } else { stamp })),
        );
    }
    let compress = |names: &[(BoardId, &str)]| {
        let stamps: NameStamps =
            names.iter().filter_map(|(board, _)| Some((*board, *all_stamps.get(board)?))).collect();
        let bytes = if stamps.is_empty() { serialize(&names) } else { serialize(&(names, stamps)) };
        zstd::bulk::compress(&bytes, 3).expect("compressing in memory cannot fail")
    };
    let frames = names.chunks(NAMES_PER_FRAME).map(|names| Response::Names(compress(names)));
    frames.chain([Response::End { has_more: false }]).collect()
}

pub(super) fn decode_names(bytes: &[u8]) -> Result<(Vec<(BoardId, String)>, NameStamps), DecodeError> {
    let error = DecodeError::Malformed("board names are malformed or too long");
    let bytes = zstd::bulk::decompress(bytes, NAMES_PER_FRAME * (MAX_BOARD_NAME_LENGTH + 36))
        .map_err(|_| error.clone())?;
    let (names, rest): (Vec<(BoardId, String)>, _) =
        postcard::take_from_bytes(&bytes).map_err(|_| error.clone())?;
    let stamps = if rest.is_empty() { NameStamps::new() } else { deserialize(rest)? };
    if names.iter().all(|(_, name)| name.len() <= MAX_BOARD_NAME_LENGTH) {
        Ok((names, stamps))
    } else {
        Err(error)
    }
}

/// The whole response with the renames of `boards`.
pub(super) fn encode_renames(inputs: &Inputs<'_>, boards: &BoardSet) -> Vec<Response> {
    let renames: Vec<_> = collect_name_stamps(inputs)
        .into_iter()
        .filter(|(board, _)| boards.contains(*board))
        .filter_map(|(board, stamp)| Some((board, stamp, inputs.state.names.get(&board)?.to_string())))
        .collect();
    let frames = renames.chunks(NAMES_PER_FRAME).map(|renames| Response::Renames(renames.to_vec()));
    frames.chain([Response::End { has_more: false }]).collect()
}
