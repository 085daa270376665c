//! `ridgesync watch`: prints the change stream.

use anyhow::{Result, bail};
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::types::{ChangeEvent, ChangesQuery};

use crate::directory::Directory;
use crate::output::{Output, format_count};

/// The most boards that a line of text names per kind of change.
const MAX_NAMED_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct WatchArguments {
    /// Only the changes to these boards [default: all]
    #[arg(value_name = "BOARD")]
    boards: Vec<String>,
    /// Start after this cursor, from --json output of `watch` or `board show` [default: now]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Exit after this many changes
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

pub fn watch_changes(arguments: WatchArguments, client: &Client, output: Output) -> Result<()> {
    let events = client.open_changes(&ChangesQuery { after: arguments.after, ..ChangesQuery::default() })?;
    let directory = Directory::load(client)?;
    let filter =
        arguments.boards.iter().map(|board| directory.resolve_board(board)).collect::<Result<Vec<_>>>()?;
    let mut printed_count = 0;
    for event in events {
        let event = event?;
        let get_boards = || event.boards.iter().chain(&event.replaced_boards).chain(&event.removed_boards);
        if !get_boards().any(|board| filter.is_empty() || filter.contains(board)) {
            continue;
        }
        let named_boards = [&event.boards, &event.replaced_boards, &event.removed_boards]
            .into_iter()
            .flat_map(|ids| ids.iter().copied().take(MAX_NAMED_COUNT));
        // Any change can be a rename.
        let directory = Directory::load_boards(client, named_boards.filter(|_| !output.is_json))?;
        output.print(&event, || format_event(&event, &directory))?;
        printed_count += 1;
        if arguments.count == Some(printed_count) {
            return Ok(());
        }
    }
    bail!("the node has stopped")
}

fn format_event(event: &ChangeEvent, directory: &Directory) -> String {
    let transactions = match event.transactions.as_slice() {
        [] => {
            format!("{} had changed", format_count(event.earlier_transactions.len(), "earlier transaction"))
        }
        [id] => format!("transaction {id} changed"),
        ids => format!("{} changed", format_count(ids.len(), "transaction")),
    };
    let format_boards = |ids: &[BoardId]| {
        let names: Vec<_> =
            ids.iter().take(MAX_NAMED_COUNT).map(|&id| format!("{:?}", directory.get_name(id))).collect();
        match ids.len() - names.len() {
            0 => names.join(", "),
            other_count => format!("{} and {other_count} more", names.join(", ")),
        }
    };
    let changed_boards = if event.transactions.is_empty() && event.earlier_transactions.is_empty() {
        &[][..]
    } else {
        &event.boards
    };
    let parts = [
        (transactions.as_str(), changed_boards),
        ("loaded", &event.replaced_boards),
        ("left", &event.removed_boards),
    ];
    let parts = parts
        .iter()
        .filter(|(_, ids)| !ids.is_empty())
        .map(|(verb, ids)| format!("{verb} {}", format_boards(ids)));
    format!("{}  {}", jiff::Timestamp::now().strftime("%T UTC"), parts.collect::<Vec<_>>().join("; "))
}
