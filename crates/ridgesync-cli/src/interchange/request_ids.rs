//! The request ids by which an import recognizes the boards that an earlier one has created or closed.

use anyhow::Result;
use ridgesync::core::{BoardId, RequestOutcome};
use ridgesync::http::client::Client;
use xxhash_rust::xxh3::xxh3_128;

use super::import_file::FileBoard;

/// The start of the numbered request ids that create `board`. Every import uses the same sequence, so the request of an
/// interrupted one creates no second board if it arrives late.
pub fn format_create_prefix(board: &FileBoard) -> String {
    let name_hash = xxh3_128(board.get_name().as_bytes());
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
    let (prefix, mut ids) = (format_create_prefix(board), Vec::new());
    for request_count in (1..).take_while(|_| board.is_closed) {
        match client.find_request(&format!("{prefix}-{request_count}"))? {
            Some(RequestOutcome::BoardCreated { id }) => ids.push(id),
            Some(_) => {}
            None => break,
        }
    }
    Ok(ids)
}
