//! `ridgesync board`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use ridgesync::core::{BoardId, BoardStatus, RequestOutcome};
use ridgesync::http::client::Client;
use ridgesync::http::types::{
    BoardContent, Item, ItemKind, ItemsQuery, PendingTask, ReadRequest, UpdateBoardRequest, Value,
};
use serde_json::json;

use crate::conditions::resolve_name;
use crate::directory::{Directory, format_state};
use crate::fields::{collect_fields, format_value, parse_field};
use crate::item_tables::{format_items, format_pending_tasks};
use crate::output::{Output, escape_controls, format_count, format_list, print_warning};

#[derive(clap::Args)]
pub struct BoardArguments {
    #[command(subcommand)]
    command: BoardCommand,
}

#[derive(clap::Subcommand)]
enum BoardCommand {
    /// List the boards that this device knows of
    List {
        /// Only the boards whose name contains each word of this text, in any letter case and with any accents
        search: Option<String>,
        /// Only the boards that this device stores or is joining
        #[arg(long)]
        joined: bool,
    },
    /// Create a board, which this device stores at once
    Create {
        /// The board's name
        #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
        name: String,
        /// Restrict the board, for good, to the devices with a grant of this group
        #[arg(long, value_name = "GROUP")]
        access_group: Option<String>,
        /// Create the board even if another has this name
        #[arg(long)]
        allow_duplicate: bool,
        /// Makes a retry safe: a second request with this id creates no other board
        #[arg(long, value_name = "ID")]
        request_id: Option<String>,
    },
    /// Show the tasks and supplies of boards, from one atomic snapshot
    Show(BoardReferences),
    /// Search, filter and sort the items of a board
    Find(FindArguments),
    /// Start storing boards. Their data arrives with the next sync
    Join {
        #[command(flatten)]
        boards: BoardReferences,
        /// Whether to keep the joined boards while they are closed [default: those that are known to be closed, or arrive closed]
        #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
        keep_closed: Option<bool>,
    },
    /// Stop storing boards. Edits made here still reach the other devices
    Leave(BoardReferences),
    /// Give a board another name, on every device
    Rename {
        /// The board's name or id
        board: String,
        /// The new name
        name: String,
    },
    /// Refuse further edits. Archives keep the boards, and each tablet leaves them once an archive has its edits
    Close(BoardReferences),
    /// Accept edits on closed boards again. Tablets that have left them must join again
    Reopen(BoardReferences),
}

#[derive(clap::Args)]
struct BoardReferences {
    /// Board names or ids
    #[arg(value_name = "BOARD", required = true)]
    references: Vec<String>,
}

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  ridgesync board find Tasks --where status=open --sort priority --descending"
)]
struct FindArguments {
    /// The board's name or id
    board: String,
    /// Only the items whose id, values and counts contain each word of this text
    search: Option<String>,
    /// Only the items that have this field value; may be repeated
    #[arg(long = "where", value_name = "NAME=VALUE", value_parser = parse_field)]
    filter: Vec<(String, Value)>,
    /// Order by this field or counter [default: by id]
    #[arg(long, value_name = "NAME")]
    sort: Option<String>,
    /// Show the highest value first
    #[arg(long, requires = "sort")]
    descending: bool,
    /// The most items to show, up to 10000
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
}

impl BoardCommand {
    /// The board's name or id, if the command needs no other board.
    fn get_only_reference(&self) -> Option<&str> {
        match self {
            Self::Rename { board, .. }
            | Self::Find(FindArguments { board, .. })
            | Self::Create { name: board, .. } => Some(board),
            Self::Show(boards)
            | Self::Join { boards, .. }
            | Self::Leave(boards)
            | Self::Close(boards)
            | Self::Reopen(boards) => (boards.references.len() == 1).then(|| boards.references[0].as_str()),
            Self::List { search, .. } => search.as_deref(),
        }
    }
}

pub fn run_board_command(arguments: BoardArguments, client: &Client, output: Output) -> Result<()> {
    let directory = match arguments.command.get_only_reference() {
        Some(reference) => Directory::load_matches(client, reference)?,
        None => Directory::load(client)?,
    };
    let resolve_boards = |boards: BoardReferences, resolve: fn(&Directory, &str) -> Result<BoardId>| {
        boards.references.iter().map(|reference| resolve(&directory, reference)).collect::<Result<Vec<_>>>()
    };
    let update_boards = |ids: Vec<BoardId>, name, closed| {
        let request = UpdateBoardRequest { name, closed, request_id: None };
        ids.iter().try_for_each(|&id| client.update_board(id, &request).map(drop))?;
        print_boards(&Directory::load_boards(client, ids.clone())?, ids, output)
    };
    match arguments.command {
        BoardCommand::List { search, joined } => {
            let ids = directory.search_boards(&search.unwrap_or_default());
            let is_listed = |id: &BoardId| !joined || directory.get_state(*id) != BoardStatus::Absent;
            print_boards(&directory, ids.into_iter().filter(is_listed).collect(), output)
        }
        BoardCommand::Create { name, access_group, allow_duplicate, request_id } => {
            let outcome = request_id.as_deref().map(|id| client.find_request(id)).transpose()?.flatten();
            if let (Some(request_id), Some(RequestOutcome::BoardCreated { id })) = (&request_id, outcome) {
                return print_earlier_board(id, request_id, (&name, access_group), client, output);
            }
            ensure!(
                allow_duplicate || outcome.is_some() || directory.find_boards(&name).is_empty(),
                "a board named {name:?} exists. Join it with `ridgesync board join`, choose another name, or pass \
                 --allow-duplicate"
            );
            let id = client
                .create_board_in_group(&name, access_group.as_deref(), request_id.as_deref())?
                .to_string();
            output.print(&json!({ "id": id }), || format!("Created board {name:?} with id {id}."))
        }
        BoardCommand::Show(boards) => {
            let ids = resolve_boards(boards, Directory::resolve_active_board)?;
            let snapshot =
                client.read(&ReadRequest { boards: Some(ids.clone()), ..ReadRequest::default() })?;
            let sources = snapshot.boards.values().flat_map(|content| list_source_boards(&content.pending));
            let directory = Directory::load_boards(client, sources.chain(ids.clone()))?;
            output.print(&snapshot, || {
                let format = |id: &BoardId| format_board(&directory, *id, &snapshot.boards[id]);
                ids.iter().map(format).collect::<Vec<_>>().join("\n\n")
            })
        }
        BoardCommand::Find(arguments) => find_items(arguments, &directory, client, output),
        BoardCommand::Join { boards, keep_closed } => {
            let ids = resolve_boards(boards, Directory::resolve_board)?;
            client.change_replica_set_with(&ids, &[], keep_closed)?;
            print_boards(&Directory::load_boards(client, ids.clone())?, ids, output)
        }
        BoardCommand::Rename { board, name } => {
            update_boards(vec![directory.resolve_active_board(&board)?], Some(name), None)
        }
        BoardCommand::Close(boards) => {
            update_boards(resolve_boards(boards, Directory::resolve_active_board)?, None, Some(true))
        }
        BoardCommand::Reopen(boards) => {
            update_boards(resolve_boards(boards, Directory::resolve_active_board)?, None, Some(false))
        }
        BoardCommand::Leave(boards) => {
            let ids = resolve_boards(boards, Directory::resolve_board)?;
            client.change_replica_set(&[], &ids)?;
            print_boards(&Directory::load_boards(client, ids.clone())?, ids, output)
        }
    }
}

/// Answers a `board create` whose `request_id` has created the board `id`. A rename since then explains another name.
fn print_earlier_board(
    id: BoardId,
    request_id: &str,
    (name, access_group): (&str, Option<String>),
    client: &Client,
    output: Output,
) -> Result<()> {
    let board = Directory::load_boards(client, [id])?.get_summary(id);
    ensure!(
        board.state != BoardStatus::Active || board.access_group == access_group,
        "--request-id {request_id:?} has created board {id} with another --access-group. Nothing was written"
    );
    if let Some(present_name) = board.name.filter(|present_name| present_name != name) {
        print_warning(&format!(
            "board {id} of --request-id {request_id:?} is named {present_name:?}, not {name:?}"
        ));
    }
    output.print(&json!({ "id": id.to_string() }), || {
        format!("Board {id} was already created with --request-id {request_id:?}. Nothing was written.")
    })
}

fn find_items(
    arguments: FindArguments,
    directory: &Directory,
    client: &Client,
    output: Output,
) -> Result<()> {
    let FindArguments { board, search, mut filter, mut sort, descending, limit } = arguments;
    let board = directory.resolve_active_board(&board)?;
    for name in filter.iter_mut().map(|(name, _)| name).chain(&mut sort) {
        resolve_name(client, Some(&[board]), name)?;
    }
    let coerce_text = filter.iter().any(|(_, value)| !matches!(value, Value::Text(_)));
    let filter = collect_fields("--where", filter.into_iter().map(|(name, value)| (name, Some(value))))?;
    let query = ItemsQuery {
        search,
        filter,
        coerce_text,
        sort,
        descending,
        limit: Some(limit),
        include_count: true,
        ..Default::default()
    };
    let page = client.list_items(board, &query)?;
    if page.items.is_empty() && page.pending.is_empty() {
        check_filter(client, board, &query.filter)?;
    }
    let directory = &Directory::load_boards(client, list_source_boards(&page.pending))?;
    output.print(&page, || {
        let items: Vec<_> = page.items.iter().map(|found| (&found.id, &found.item)).collect();
        let summary =
            format!("{} of {}.", items.len(), format_count(page.total_count.unwrap_or(0), "matching item"));
        let table = (!items.is_empty()).then(|| format_board_items("ITEM", &items));
        let parts = format_pending_tasks(directory, &page.pending).into_iter().chain(table).chain([summary]);
        parts.collect::<Vec<_>>().join("\n")
    })
}

fn print_boards(directory: &Directory, mut ids: Vec<BoardId>, output: Output) -> Result<()> {
    ids.sort_by_cached_key(|&id| (directory.get_name(id), id));
    ids.dedup();
    let boards: Vec<_> = ids.into_iter().map(|id| directory.get_summary(id)).collect();
    output.print(&BTreeMap::from([("boards", &boards)]), || {
        let rows = boards.iter().map(|board| {
            let missing_name = if board.is_forbidden { "(no grant)" } else { "(name not received yet)" };
            let name = board.name.clone().unwrap_or_else(|| missing_name.to_owned());
            let mut state = format_state(board.state).to_owned() + if board.closed { ", closed" } else { "" };
            state.extend(board.access_group.iter().map(|group| format!(", restricted to {group}")));
            [board.id.to_string(), state, name]
        });
        let empty_text = "No boards. `ridgesync sync` brings other devices' boards, and `ridgesync board create` makes one.";
        format_list(["ID", "STATE", "NAME"], rows, empty_text)
    })
}

/// Explains why `filter` matches nothing on `board`: fails if a condition is a comparison such as `status!=done`, and warns
/// if no item has its name.
fn check_filter(client: &Client, board: BoardId, filter: &BTreeMap<String, Option<Value>>) -> Result<()> {
    let count_items = |filter| {
        let query = ItemsQuery { filter, limit: Some(1), include_count: true, ..Default::default() };
        client.list_items(board, &query).map(|page| page.total_count)
    };
    let item_count = count_items(BTreeMap::new())?;
    for (name, value) in filter {
        let value = value.as_ref().map(format_value).unwrap_or_default();
        if count_items([(name.clone(), None)].into())? == item_count {
            ensure!(
                !name.trim_end().ends_with(['!', '<', '>', '~']),
                "--where {:?} is not NAME=VALUE: only equality is supported, and no item has a field {name:?}. \
                 `ridgesync find --board BOARD` takes comparisons",
                format!("{name}={value}"),
            );
            print_warning(&format!("no item of this board has a field or a counter {name:?}"));
        } else if value.starts_with(['=', '!', '<', '>', '~']) {
            print_warning(&format!(
                "--where supports only NAME=VALUE, and has compared {name:?} with the text {value:?}"
            ));
        }
    }
    Ok(())
}

fn format_board(directory: &Directory, id: BoardId, content: &BoardContent) -> String {
    let (tasks, supplies): (Vec<_>, Vec<_>) =
        content.items.iter().partition(|(_, item)| item.kind() == ItemKind::Task);
    let tables = [("TASK", tasks), ("SUPPLY", supplies)].into_iter().filter(|(_, items)| !items.is_empty());
    let tables = tables.map(|(kind, items)| format_board_items(kind, &items));
    let tables: Vec<_> =
        format_pending_tasks(directory, &content.pending).into_iter().chain(tables).collect();
    let body = if tables.is_empty() { "No items.".to_owned() } else { tables.join("\n\n") };
    format!("{} ({id})\n{body}", escape_controls(&directory.get_name(id)))
}

/// The boards from which `tasks` await fields.
fn list_source_boards(tasks: &BTreeMap<String, PendingTask>) -> impl Iterator<Item = BoardId> {
    tasks.values().flat_map(|task| task.waiting_for.iter().copied())
}

fn format_board_items(heading: &str, items: &[(&String, &Item)]) -> String {
    let items: Vec<_> =
        items.iter().map(|&(id, item)| ([id.clone()], &item.fields, &item.counters)).collect();
    format_items([heading], &items)
}
