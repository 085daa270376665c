//! The responses to `Names` and `Renames`.

use super::channel::{Inputs, Peer};
use super::wire::{Response, deserialize, features};
use crate::peer_cache::{NameStamps, load_name_stamps};
use crate::serialization::serialize;
use crate::{BoardId, BoardSet, DecodeError, MAX_BOARD_NAME_LENGTH, Stamp};

const NAMES_PER_FRAME: usize = 512;

/// The stamp of each name in the directory that is known to come from a rename.
pub(super) fn collect_name_stamps(inputs: &Inputs<'_>) -> NameStamps {
    let mut stamps = load_name_stamps(inputs.store);
    let labeled = inputs.state.labels.iter().map(|(board, label)| (*board, label.name_stamp));
    stamps.extend(labeled.filter(|(_, stamp)| *stamp != Stamp::default()));
    stamps
}

/// The whole response with the names of `boards`. It has no pages, because `Request::Names(None)` cannot say which
/// names an earlier page has brought. The stamps of a frame's names follow them, if they have any.
pub(super) fn encode_names(inputs: &Inputs<'_>, peer: &Peer, boards: &BoardSet) -> Vec<Response> {
    let names: Vec<(BoardId, &str)> =
        boards.iter().map(|board| (board, &*inputs.state.names[&board])).collect();
    let has_stamps = !names.is_empty() && peer.has_feature(features::RENAMES);
    let all_stamps = if has_stamps { collect_name_stamps(inputs) } else { NameStamps::new() };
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
