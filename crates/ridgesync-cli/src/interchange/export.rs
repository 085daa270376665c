//! `ridgesync export`: writes one atomic snapshot of boards.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ridgesync::core::items::Value;
use ridgesync::core::{BoardId, BoardStatus};
use ridgesync::http::client::Client;
use ridgesync::http::types::{BoardContent, BoardInfo, Item, PendingTask, ReadRequest};
use ridgesync::text::{Accents, fold_text};
use serde_json::json;
use serde_json::value::RawValue;

use super::csv::write_csv;
use super::import_file::{CLOSED_SUFFIX, GROUP_SEPARATOR, OVERSIZED_SUFFIX, create_sealed_item};
use super::jsonl::write_jsonl;
use super::protected_files::check_replaceable;
use super::{Format, Row};
use crate::directory::Directory;
use crate::output::{Output, format_count, print_warning, write_stdout};

#[derive(clap::Args)]
pub struct ExportArguments {
    /// Board names or ids [default: all active boards]
    #[arg(value_name = "BOARD")]
    boards: Vec<String>,
    /// The file to write [default: standard output]
    #[arg(long = "output", short, value_name = "FILE")]
    output_path: Option<PathBuf>,
    /// The format [default: jsonl for .jsonl, .ndjson and .json files, and with --json and no file; otherwise csv]
    #[arg(long)]
    format: Option<Format>,
}

pub fn export_boards(arguments: ExportArguments, client: &Client, output: Output) -> Result<()> {
    let directory = Directory::load(client)?;
    let ids = arguments
        .boards
        .iter()
        .map(|board| directory.resolve_active_board(board))
        .collect::<Result<Vec<_>>>()?;
    if ids.is_empty() {
        warn_of_unreadable_boards(&directory);
    }
    let request = ReadRequest {
        boards: Some(ids).filter(|ids| !ids.is_empty()),
        include_properties: true,
        ..ReadRequest::default()
    };
    if let missing_count @ 1.. = client.get_status()?.replica.missing_count {
        let transactions = format_count(missing_count, "transaction");
        print_warning(&format!("this archive misses {transactions}, so the export may lack items and edits"));
    }
    let (json, has_properties) = match client.read_json(&request) {
        // A node of release 0.4 does not know `include_properties`.
        Err(error) if error.code() == Some("invalid_request") => {
            (client.read_json(&ReadRequest { include_properties: false, ..request })?, false)
        }
        result => (result?, true),
    };
    let mut boards = Vec::from_iter(serde_json::from_slice::<UnparsedResponse>(&json)?.boards);
    let mut properties = Vec::new();
    for &(id, json) in &boards {
        let BoardHeader { name, closed, pending } = serde_json::from_str(json.get())?;
        let board = name.clone().unwrap_or_else(|| id.to_string());
        properties.extend(has_properties.then(|| BoardInfo { name, closed, ..directory.get_summary(id) }));
        for (item, PendingTask { missing_fields: missing, .. }) in pending {
            let consequence = match missing.is_empty() {
                true => "may be on another board".to_owned(),
                false => format!("is exported without {missing:?}"),
            };
            print_warning(&format!("task {item:?} on {board:?} is pending, and {consequence}"));
        }
    }
    let directory = directory.replace_boards(properties);
    warn_of_assignments(&boards, &directory, client)?;
    boards.sort_by_cached_key(|(id, _)| directory.get_name(*id));
    let snapshot = Snapshot {
        boards,
        directory: &directory,
        board_counts: count_boards_by_name(&directory),
        reference_counts: RefCell::default(),
    };

    let Some(path) = &arguments.output_path else {
        let format = arguments.format.unwrap_or(if output.is_json { Format::Jsonl } else { Format::Csv });
        return write_stdout(|stdout| snapshot.write_rows(format, stdout));
    };
    let format = arguments.format.unwrap_or_else(|| Format::from_path(path));
    write_file(&snapshot, format, path)
        .with_context(|| format!("cannot write --output {}", path.display()))?;
    let board_count = snapshot.boards.len();
    output.print(&json!({ "board_count": board_count }), || {
        format!("Exported {} as {}.", format_count(board_count, "board"), format.name())
    })
}

/// Warns that an export of all boards lacks the restricted ones that this device cannot read.
fn warn_of_unreadable_boards(directory: &Directory) {
    let is_unreadable = |board: &&BoardInfo| board.is_forbidden || board.state == BoardStatus::Joining;
    let groups =
        Vec::from_iter(directory.list_boards().filter(is_unreadable).flat_map(|board| &board.access_group));
    if !groups.is_empty() {
        print_warning(&format!(
            "the export lacks {}, which this device cannot read. Use a device with the grants of {:?}",
            format_count(groups.len(), "restricted board"),
            Vec::from_iter(BTreeSet::from_iter(groups)),
        ));
    }
}

/// No format has a place for a board's assignment.
fn warn_of_assignments(
    boards: &[(BoardId, &RawValue)],
    directory: &Directory,
    client: &Client,
) -> Result<()> {
    let assignments = match client.list_assignments(None) {
        // A node of a release before 0.7 has none.
        Err(error) if error.code() == Some("not_found") => Vec::new(),
        result => result?.assignments,
    };
    for assignment in assignments {
        if !assignment.boards.is_empty() && boards.iter().any(|(id, _)| *id == assignment.board) {
            print_warning(&format!(
                "board {:?} is exported without its assignment of {}: `ridgesync assignment list` shows it",
                directory.get_name(assignment.board),
                format_count(assignment.boards.len(), "board"),
            ));
        }
    }
    Ok(())
}

#[derive(serde::Deserialize)]
struct UnparsedResponse<'a> {
    #[serde(borrow)]
    boards: BTreeMap<BoardId, &'a RawValue>,
}

/// The part of a [`BoardContent`] that can be read without parsing the items.
#[derive(serde::Deserialize)]
struct BoardHeader {
    name: Option<String>,
    #[serde(default)]
    closed: bool,
    #[serde(default)]
    pending: BTreeMap<String, PendingTask>,
}

/// The boards in export order. They are parsed one at a time, since parsed items take ten times the memory.
struct Snapshot<'a> {
    boards: Vec<(BoardId, &'a RawValue)>,
    directory: &'a Directory,
    /// The number of known boards for each name, ignoring the differences that an import ignores or warns about.
    board_counts: HashMap<String, usize>,
    /// The number of references to attachments on each board that has been parsed.
    reference_counts: RefCell<BTreeMap<BoardId, usize>>,
}

impl Snapshot<'_> {
    fn write_rows(&self, format: Format, output: &mut impl Write) -> io::Result<()> {
        let boards = self.boards.iter().map(|&(id, json)| self.parse_rows(id, json));
        match format {
            Format::Csv => write_csv(boards, output)?,
            Format::Jsonl => boards.into_iter().try_for_each(|rows| write_jsonl(&rows?, output))?,
        }
        if let count @ 1.. = self.reference_counts.borrow().values().sum::<usize>() {
            print_warning(&format!(
                "the export has {} without the bytes: `ridgesync attachment get` writes those to a file",
                format_count(count, "attachment reference")
            ));
        }
        Ok(())
    }

    /// A board's id is included only if the board is restricted or closed, has an oversized item, or its name does not suffice.
    fn parse_rows(&self, id: BoardId, json: &RawValue) -> io::Result<Vec<Row>> {
        let BoardContent { mut items, pending, .. } = serde_json::from_str(json.get())?;
        items.extend(pending.into_iter().map(|(id, task)| {
            (id, Item { fields: task.fields, counters: task.counters, ..Item::default() })
        }));
        let values = items.values().flat_map(|item| item.fields.values());
        self.reference_counts
            .borrow_mut()
            .insert(id, values.filter(|value| matches!(value, Value::Blob(_))).count());
        let BoardInfo { name, closed, access_group, .. } = self.directory.get_summary(id);
        let is_oversized = |item: &Item| match access_group {
            Some(_) => create_sealed_item(item).is_oversized(),
            None => item.is_oversized(),
        };
        let is_name_unique =
            name.as_ref().is_some_and(|name| self.board_counts[&fold_text(name, Accents::Ignore)] == 1);
        let suffix = if closed { CLOSED_SUFFIX } else { "" };
        let needs_id = id.has_restricted_marker()
            || closed
            || !is_name_unique
            || items.is_empty()
            || items.values().any(is_oversized);
        let group =
            access_group.as_ref().map(|group| format!("{GROUP_SEPARATOR}{group}")).unwrap_or_default();
        let create_row = |item_suffix: &str| {
            let board_id = needs_id.then(|| format!("{id}{suffix}{item_suffix}{group}"));
            Row { board: name.clone(), board_id, ..Row::default() }
        };
        if items.is_empty() {
            return Ok(vec![create_row("")]);
        }
        let convert_item = |(id, item): (String, Item)| {
            let row = create_row(if is_oversized(&item) { OVERSIZED_SUFFIX } else { "" });
            Row { item: Some(id), fields: item.fields, counters: item.counters, ..row }
        };
        Ok(items.into_iter().map(convert_item).collect())
    }
}

fn count_boards_by_name(directory: &Directory) -> HashMap<String, usize> {
    let mut board_counts = HashMap::new();
    for name in directory.list_names() {
        *board_counts.entry(fold_text(name, Accents::Ignore)).or_default() += 1;
    }
    board_counts
}

/// Replaces a regular file, also behind a symbolic link, only once the new one is complete, and keeps its permissions.
fn write_file(snapshot: &Snapshot, format: Format, path: &Path) -> io::Result<()> {
    let write = |file: &mut std::fs::File| {
        let mut writer = BufWriter::new(file);
        snapshot.write_rows(format, &mut writer).and_then(|()| writer.flush())
    };
    // `/dev/stdout` names a descriptor, which would not follow a replacement of its file.
    let is_descriptor = ["/dev/stdout", "/dev/fd"].iter().any(|prefix| path.starts_with(prefix));
    match path.metadata() {
        Ok(metadata) if is_descriptor || !metadata.is_file() => {
            return write(&mut std::fs::File::create(path)?);
        }
        Ok(metadata) if metadata.len() > 0 => check_replaceable(path)?,
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    if let Ok(target) = path.read_link() {
        return write_file(snapshot, format, &path.parent().unwrap_or(path).join(target));
    }
    let create_file = |path: &Path| std::fs::File::create_new(path);
    let mut file = tempfile::Builder::new().make_in(path.parent().unwrap_or(path), create_file)?;
    if let Ok(metadata) = path.metadata() {
        file.as_file().set_permissions(metadata.permissions())?;
    }
    write(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist(path).map(drop).map_err(|error| error.error)
}
