//! `ridgesync conflicts`.

use anyhow::Result;
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::types::ConflictKind;
use serde_json::json;

use crate::directory::Directory;
use crate::output::{Output, format_list};

#[derive(clap::Args)]
pub struct ConflictsArguments {
    /// A board name or id [default: all active boards]
    board: Option<String>,
}

pub fn list_conflicts(arguments: ConflictsArguments, client: &Client, output: Output) -> Result<()> {
    let directory = Directory::load(client)?;
    let board = arguments.board.map(|board| directory.resolve_active_board(&board)).transpose()?;
    let conflicts = client.list_conflicts(board)?;
    let describe_location = |board: Option<BoardId>| match board {
        Some(id) => format!("the move to {:?}", directory.get_name(id)),
        None => "the delete".to_owned(),
    };
    output.print(&json!({ "conflicts": conflicts }), || {
        let rows = conflicts.iter().map(|conflict| {
            let description = match &conflict.kind {
                ConflictKind::DuplicateId { original } => {
                    format!("another item on this board has the id {original:?}")
                }
                ConflictKind::NegativeCount { counter, value } => {
                    format!("{counter} is {value}, which is below zero")
                }
                ConflictKind::SupersededMove { superseded_to, winner } => {
                    format!(
                        "{} was superseded by {}",
                        describe_location(Some(*superseded_to)),
                        describe_location(*winner)
                    )
                }
            };
            [directory.get_name(conflict.board), conflict.item.clone(), description]
        });
        format_list(["BOARD", "ITEM", "CONFLICT"], rows, "No conflicts.")
    })
}
