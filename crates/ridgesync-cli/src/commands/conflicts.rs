//! `ridgesync conflicts`.

use anyhow::Result;
use ridgesync::core::BoardId;
use ridgesync::history::HistoryChange;
use ridgesync::http::client::Client;
use ridgesync::http::types::{Conflict, ConflictId, ConflictKind, ConflictsQuery};
use serde_json::json;

use super::history::{describe_operation, list_named_boards};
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
    let resolve_board = |board: String| Directory::load_matches(client, &board)?.resolve_active_board(&board);
    let board = arguments.board.map(resolve_board).transpose()?;
    if !arguments.accepted_ids.is_empty() {
        client.accept_conflicts(&arguments.accepted_ids, None)?;
    }
    let conflicts = client
        .find_conflicts(&ConflictsQuery { board, include_causes: true, ..Default::default() })?
        .conflicts;
    let directory = Directory::load_boards(client, conflicts.iter().flat_map(list_conflict_boards))?;
    output.print(&json!({ "conflicts": conflicts }), || {
        let rows = conflicts.iter().map(|conflict| {
            let description = describe_conflict(conflict, &directory);
            [conflict.id.to_string(), directory.get_name(conflict.board), conflict.item.clone(), description]
        });
        format_list(["ID", "BOARD", "ITEM", "CONFLICT"], rows, "No conflicts.")
    })
}

fn list_conflict_boards(conflict: &Conflict) -> Vec<BoardId> {
    let mut boards = vec![conflict.board];
    if let ConflictKind::SupersededMove { superseded_to, winner, .. } = conflict.kind {
        boards.extend(winner.into_iter().chain([superseded_to]));
    }
    boards.extend(conflict.cause.iter().flat_map(|cause| list_named_boards(&cause.other_ops)));
    boards
}

fn describe_conflict(conflict: &Conflict, directory: &Directory) -> String {
    match &conflict.kind {
        ConflictKind::NegativeCount { counter, value } => {
            format!("{counter} is {value}, which is below zero")
        }
        ConflictKind::DuplicateId { original } if *original == conflict.item => {
            "two tasks from an earlier release had this id and have merged: see the history".to_owned()
        }
        ConflictKind::DuplicateId { original } => {
            format!("another item on this board has the id {original:?}")
        }
        ConflictKind::EditAfterClose => "changed by an edit that the board's closer had not seen".to_owned(),
        ConflictKind::IgnoredImport { fields, counters } => {
            let fields = fields.iter().map(|(name, value)| format!("{name}={}", json!(value)));
            let values = fields.chain(counters.iter().map(|(name, count)| format!("{name}={count}")));
            format!("an import is ignored because the item existed: {}", Vec::from_iter(values).join(", "))
        }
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
    let text = cause.other_ops.iter().fold(format!(" by {author}"), |text, operation| {
        format!("{text}; with {}: {}", operation.target().1, describe_operation(operation, directory))
    });
    match cause.other_op_count - cause.other_ops.len() {
        0 => text,
        unlisted_count => format!("{text}; and {unlisted_count} more"),
    }
}
