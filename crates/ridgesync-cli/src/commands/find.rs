//! `ridgesync find`: a query across boards, once or with its updates.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Result, bail};
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::query_types::{PendingRow, QueryEvent, QueryRequest, QueryResponse, QueryRow};
use ridgesync::http::types::{ItemKind, PendingTask};
use ridgesync::query::{Condition, Operator};

use crate::conditions::{is_name_used, parse_condition, resolve_name};
use crate::directory::Directory;
use crate::item_tables::{format_items, format_pending_tasks, format_values};
use crate::output::{Output, escape_controls, format_count, print_warning, write_stdout};

/// The most boards that a line of text names.
const MAX_NAMED_COUNT: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  ridgesync find --where crew=12 --where 'status!=done' --watch
  ridgesync find --kind supply --where 'count<10' --sort count
  ridgesync find hose --board Cache --where 'size in 1,1.5'")]
pub struct FindArguments {
    /// Only the items whose id, values and counts contain each word of this text
    search: Option<String>,
    /// Only the items that satisfy NAME=VALUE, !=, <, <=, >, >= or 'NAME in A,B'; may be repeated. The value null is an absent field
    #[arg(long = "where", value_name = "CONDITION", value_parser = parse_condition)]
    conditions: Vec<Condition>,
    /// Only this board, by name or id; may be repeated [default: all that this device stores]
    #[arg(long = "board", value_name = "BOARD")]
    boards: Vec<String>,
    /// Only tasks or only supplies
    #[arg(long, value_parser = ["task", "supply"])]
    kind: Option<String>,
    /// Order by this field or counter [default: by board and id]
    #[arg(long, value_name = "NAME")]
    sort: Option<String>,
    /// Show the highest value first
    #[arg(long, requires = "sort")]
    descending: bool,
    /// The most items to show, up to 10000 [default: all]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Then print each change to the result
    #[arg(long)]
    watch: bool,
    /// Exit after this many changes
    #[arg(long, value_name = "N", requires = "watch", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
}

pub fn find_items(arguments: FindArguments, client: &Client, output: Output) -> Result<()> {
    let FindArguments { search, conditions, boards, kind, sort, descending, limit, watch, count } = arguments;
    let resolve = if watch { Directory::resolve_board } else { Directory::resolve_active_board };
    let boards = (boards.iter().map(|board| resolve(&Directory::load_matches(client, board)?, board)))
        .collect::<Result<Vec<_>>>()?;
    let mut request = QueryRequest {
        boards: Some(boards).filter(|boards| !boards.is_empty()),
        allow_inactive_boards: watch,
        coerce_text: !conditions.is_empty(),
        conditions,
        search,
        kind: kind.map(|kind| if kind == "task" { ItemKind::Task } else { ItemKind::Supply }),
        sort,
        descending,
        limit,
        ..QueryRequest::default()
    };
    for name in request.conditions.iter_mut().map(|condition| &mut condition.field).chain(&mut request.sort) {
        resolve_name(client, request.boards.as_deref(), name)?;
    }
    if output.is_json {
        // With a misspelled name these select every item, which a script cannot tell from a right result.
        let conditions = request.conditions.iter();
        let selecting_absent = conditions
            .filter(|condition| (condition.op == Operator::Ne) != condition.value.as_slice().contains(&None));
        warn_of_unused_names(selecting_absent.map(|condition| &condition.field), &[], &request, client)?;
    }
    match (watch, output.is_json) {
        (true, _) => watch_items(&request, count, client, output),
        (false, true) => {
            let json = client.find_rows_json(&request)?;
            write_stdout(|stdout| stdout.write_all(&json).and_then(|()| writeln!(stdout)))
        }
        (false, false) => print_result(&client.find_rows(&request)?, &request, client, output),
    }
}

fn watch_items(request: &QueryRequest, count: Option<u64>, client: &Client, output: Output) -> Result<()> {
    let (result, events) = client.follow_query(request)?;
    print_result(&result, request, client, output)?;
    for (event, printed_count) in events.zip(1..) {
        let event = event?;
        let rows = event.added.iter().chain(&event.changed).chain(&event.removed);
        let inactive_boards = event.joining_boards.iter().chain(&event.absent_boards).flatten();
        let boards = list_boards(rows, event.pending.as_deref().unwrap_or_default()).chain(inactive_boards);
        // A board can have been renamed since the last event.
        let directory = Directory::load_boards(client, boards.copied().filter(|_| !output.is_json))?;
        output.print(&event, || format_event(&event, &directory))?;
        if count == Some(printed_count) {
            return Ok(());
        }
    }
    bail!("the node has stopped")
}

fn print_result(
    result: &QueryResponse,
    request: &QueryRequest,
    client: &Client,
    output: Output,
) -> Result<()> {
    if !output.is_json {
        let names = request.conditions.iter().map(|condition| &condition.field).chain(&request.sort);
        warn_of_unused_names(names, &result.rows, request, client)?;
    }
    let inactive_boards = result.joining_boards.iter().chain(&result.absent_boards);
    let boards = list_boards(result.rows.iter(), &result.pending).chain(inactive_boards);
    let directory = &Directory::load_boards(client, boards.copied().filter(|_| !output.is_json))?;
    output.print(result, || {
        let rows = result.rows.iter();
        let items: Vec<_> = rows
            .map(|row| ([directory.get_name(row.board), row.item.clone()], &row.fields, &row.counters))
            .collect();
        let table = (!items.is_empty()).then(|| format_items(["BOARD", "ITEM"], &items));
        let summary = format!("{} of {}.", items.len(), format_count(result.total_count, "matching item"));
        let notes = [("joining", &result.joining_boards), ("not stored here", &result.absent_boards)]
            .into_iter()
            .filter(|(_, boards)| !boards.is_empty())
            .map(|(state, boards)| format_inactive_boards(state, boards, directory));
        let parts = format_pending_rows(&result.pending, directory).into_iter().chain(table).chain([summary]);
        parts.chain(notes).collect::<Vec<_>>().join("\n")
    })
}

/// Warns of each of `names` that no item has. `rows` are known items, which can save the query.
fn warn_of_unused_names<'a>(
    names: impl Iterator<Item = &'a String>,
    rows: &[QueryRow],
    request: &QueryRequest,
    client: &Client,
) -> Result<()> {
    for name in BTreeSet::from_iter(names) {
        let is_listed =
            rows.iter().any(|row| row.fields.contains_key(name) || row.counters.contains_key(name));
        if !is_listed && !is_name_used(client, request.boards.as_deref(), name)? {
            print_warning(&format!("no item of these boards has a field or a counter {name:?}"));
        }
    }
    Ok(())
}

/// The boards whose names the text of `rows` and `pending` has.
fn list_boards<'a>(
    rows: impl Iterator<Item = &'a QueryRow>,
    pending: &'a [PendingRow],
) -> impl Iterator<Item = &'a BoardId> {
    let rows = rows.chain(pending.iter().map(|task| &task.row));
    let boards = rows.flat_map(|row| row.previous_board.iter().chain([&row.board]));
    boards.chain(pending.iter().flat_map(|task| &task.waiting_for))
}

fn format_event(event: &QueryEvent, directory: &Directory) -> String {
    let time = jiff::Timestamp::now().strftime("%T UTC").to_string();
    let format_row = |verb, row: &QueryRow| {
        let board = directory.get_name(row.board);
        let (verb, location) = match row.previous_board {
            Some(previous) => ("moved", format!("from {:?} to {board:?}", directory.get_name(previous))),
            None => (verb, format!("on {board:?}")),
        };
        let previous_id = row.previous_item.as_ref().map(|id| format!(" (was {id})")).unwrap_or_default();
        let values = format_values(&row.fields, &row.counters);
        let line = format!("{time}  {verb:7}  {}{previous_id} {location}  {values}", row.item);
        escape_controls(line.trim_end())
    };
    let lists = [("removed", &event.removed), ("changed", &event.changed), ("added", &event.added)];
    let mut lines: Vec<_> =
        lists.iter().flat_map(|(verb, rows)| rows.iter().map(|row| format_row(*verb, row))).collect();
    if let Some(pending) = &event.pending {
        lines.push(format!("{time}  {}.", format_count(pending.len(), "pending task")));
        lines.extend(format_pending_rows(pending, directory));
    }
    for (state, boards) in [("joining", &event.joining_boards), ("not stored here", &event.absent_boards)] {
        let notes = boards.iter().map(|boards| format_inactive_boards(state, boards, directory));
        lines.extend(notes.map(|note| format!("{time}  {note}")));
    }
    if lines.is_empty() {
        lines.push(format!("{time}  {}.", format_count(event.total_count, "matching item")));
    }
    lines.join("\n")
}

fn format_pending_rows(pending: &[PendingRow], directory: &Directory) -> Option<String> {
    let tasks = pending.iter().cloned().map(|PendingRow { row, missing_fields, waiting_for }| {
        let label = format!("{} on {:?}", row.item, directory.get_name(row.board));
        (label, PendingTask { fields: row.fields, counters: row.counters, missing_fields, waiting_for })
    });
    format_pending_tasks(directory, &tasks.collect())
}

fn format_inactive_boards(state: &str, boards: &[BoardId], directory: &Directory) -> String {
    let mut names: Vec<_> = boards
        .iter()
        .take(MAX_NAMED_COUNT)
        .map(|&board| format!("{:?}", directory.get_name(board)))
        .collect();
    if boards.len() > names.len() {
        names.push(format!("and {} more", boards.len() - names.len()));
    }
    match names.is_empty() {
        true => format!("No board is {state}."),
        false => escape_controls(&format!("Not searched, since {state}: {}.", names.join(", "))),
    }
}
