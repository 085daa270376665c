//! The request ids by which an import recognizes the boards that an earlier one has created or closed.

use anyhow::Result;
use ridgesync::core::{BoardId, RequestOutcome};
use ridgesync::http::client::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::import_file::FileBoard;

/// The start of the numbered request ids that create `board`. Every import uses the same sequence, so the request of an
/// interrupted one creates no second board if it arrives late.
///
/// Other devices get a hash of each request id, so the hash of a restricted name has a key.
pub fn format_create_prefix(board: &FileBoard, client: &Client) -> String {
    let name = board.get_name();
    let name_hash = if board.access_group.is_some() {
        client.compute_keyed_hash(&name)
    } else {
        xxh3_128(name.as_bytes())
    };
    match board.is_closed {
        true => format!("import-closed-board-{name_hash:032x}-{:016x}", board.item_ids_hash),
        false => format!("import-board-{name_hash:032x}"),
    }
}

/// The request id that closes `id` once it has all the items that the file lists for `board`.
pub fn format_close_request_id(id: BoardId, board: &FileBoard) -> String {
    format!("import-close-{id}-{:016x}", board.item_ids_hash)
}

/// The boards that imports have created for `board` in order to close them. An import closes no other board.
pub fn list_created_for_closing(board: &FileBoard, client: &Client) -> Result<Vec<BoardId>> {
    let (prefix, mut ids) = (format_create_prefix(board, client), Vec::new());
    for request_count in (1..).take_while(|_| board.is_closed) {
        match client.find_request(&format!("{prefix}-{request_count}"))? {
            Some(RequestOutcome::BoardCreated { id }) => ids.push(id),
            Some(_) => {}
            None => break,
        }
    }
    Ok(ids)
}
