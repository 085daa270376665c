//! `ridgesync conflicts`.

use anyhow::Result;
use ridgesync::history::HistoryChange;
use ridgesync::http::client::Client;
use ridgesync::http::types::{Conflict, ConflictId, ConflictKind, ConflictsQuery};
use serde_json::json;

use super::history::describe_operation;
use crate::directory::Directory;
use crate::output::{Output, format_list, format_time};

#[derive(clap::Args)]
pub struct ConflictsArguments {
    /// A board name or id [default: all active boards]
    board: Option<String>,
    /// First accept the conflict with this id, which removes it on every device; may be repeated
    #[arg(long = "accept", value_name = "ID")]
    accepted_ids: Vec<ConflictId>,
}

pub fn review_conflicts(arguments: ConflictsArguments, client: &Client, output: Output) -> Result<()> {
    let directory = Directory::load(client)?;
    let board = arguments.board.map(|board| directory.resolve_active_board(&board)).transpose()?;
    if !arguments.accepted_ids.is_empty() {
        client.accept_conflicts(&arguments.accepted_ids, None)?;
    }
    let conflicts = client
        .find_conflicts(&ConflictsQuery { board, include_causes: true, ..Default::default() })?
        .conflicts;
    output.print(&json!({ "conflicts": conflicts }), || {
        let rows = conflicts.iter().map(|conflict| {
            let description = describe_conflict(conflict, &directory);
            [conflict.id.to_string(), directory.get_name(conflict.board), conflict.item.clone(), description]
        });
        format_list(["ID", "BOARD", "ITEM", "CONFLICT"], rows, "No conflicts.")
    })
}

fn describe_conflict(conflict: &Conflict, directory: &Directory) -> String {
    match &conflict.kind {
        ConflictKind::NegativeCount { counter, value } => {
            format!("{counter} is {value}, which is below zero")
        }
        ConflictKind::DuplicateId { original } => {
            format!("another item on this board has the id {original:?}")
        }
        ConflictKind::EditAfterClose => "changed by an edit that the board's closer had not seen".to_owned(),
        ConflictKind::SupersededMove { superseded_to, winner, moved_at_s } => {
            let describe_move = |board| format!("the move to {:?}", directory.get_name(board));
            format!(
                "{} was superseded by {}; moved at {}{}",
                describe_move(*superseded_to),
                winner.map_or("the delete".to_owned(), describe_move),
                format_time(*moved_at_s),
                conflict.cause.as_ref().map(|cause| describe_cause(cause, directory)).unwrap_or_default(),
            )
        }
    }
}

fn describe_cause(cause: &HistoryChange, directory: &Directory) -> String {
    let author = cause.device_name.clone().unwrap_or_else(|| format!("device {}", cause.device.0));
    cause.other_ops.iter().fold(format!(" by {author}"), |text, operation| {
        format!("{text}; with {}: {}", operation.target().1, describe_operation(operation, directory))
    })
}
