//! `ridgesync import`: creates the boards and items of a file that the device does not have.
//!
//! The import compares the file with the device's boards and keeps no state of its own, so running it again
//! after an interruption adds exactly what is missing.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use encoding_rs::Encoding;
use rayon::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::limits;
use ridgesync::http::client::Client;
use ridgesync::text::{Accents, fold_name, fold_text};
use serde::Serialize;

use super::Format;
use super::csv::CsvOptions;
use super::existing::find_existing_items;
use super::import_file::{FileBoard, FileItem, ImportFile};
use crate::directory::Directory;
use crate::input::read_text;
use crate::output::{
    Output, create_progress_bar, escape_controls, format_count, print_warning, shorten_value,
};

/// Requests in flight. Concurrent commits share one disk sync.
const REQUEST_CONCURRENCY: usize = 16;
/// The encoded length up to which items share a transaction.
const TRANSACTION_LENGTH: usize = 64 << 10;
/// The most columns that the text summary lists.
const MAX_LISTED_COLUMN_COUNT: usize = 100;

#[derive(clap::Args)]
pub struct ImportArguments {
    /// The file, or - for standard input
    file: PathBuf,
    /// The file's format [default: jsonl for .jsonl, .ndjson and .json files, otherwise csv]
    #[arg(long)]
    format: Option<Format>,
    /// The file's text encoding, such as windows-1252. A byte order mark takes precedence
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    /// The board of the rows that name none
    #[arg(long, value_name = "NAME")]
    board: Option<String>,
    /// Create a task even if another board has a task with its id, and an item whose id exists in another letter case
    #[arg(long)]
    allow_repeated_ids: bool,
    /// Check the file and print the summary, but write nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    csv: CsvOptions,
}

#[derive(Serialize)]
struct Summary {
    is_dry_run: bool,
    board_count: usize,
    created_board_count: usize,
    created_item_count: usize,
    existing_item_count: usize,
    columns: Vec<(String, &'static str)>,
    warnings: Vec<String>,
}

pub fn import_file(arguments: ImportArguments, client: &Client, output: Output) -> Result<()> {
    let directory = Directory::load(client)?;
    let describe_failure = || format!("nothing was imported from {}", arguments.file.display());
    let mut file = read_file(&arguments).with_context(describe_failure)?;
    let targets = match_boards(&mut file.boards, &directory).with_context(describe_failure)?;
    file.check_item_ids(arguments.allow_repeated_ids).with_context(describe_failure)?;

    warn_about_similar_boards(&mut file, &targets, &directory);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUEST_CONCURRENCY).build()?;
    let active_ids = directory.list_active_ids();
    let matches = pool.install(|| {
        find_existing_items(&file.boards, &targets, &active_ids, arguments.allow_repeated_ids, client)
    })?;
    for board in &mut file.boards {
        board.items.retain(|item| {
            let Some(found) = matches.get(&item.line) else { return true };
            if let Some(warning) = found.get_warning() {
                file.warnings.add(warning, item.line, &item.id);
            }
            false
        });
    }
    let summary = Summary {
        is_dry_run: arguments.dry_run,
        board_count: targets.len(),
        created_board_count: targets.iter().filter(|target| target.is_none()).count(),
        created_item_count: file.boards.iter().map(|board| board.items.len()).sum(),
        existing_item_count: matches.len(),
        columns: file.columns,
        warnings: file.warnings.format_messages(),
    };
    summary.warnings.iter().for_each(|warning| print_warning(warning));
    if !arguments.dry_run {
        pool.install(|| write_boards(&file.boards, &targets, summary.created_item_count, client))
            .context("the import stopped before its end. Run it again to add the rest")?;
    }
    output.print(&summary, || format_summary(&summary))
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("expected a label such as utf-8, utf-16le or windows-1252")
}

fn read_file(arguments: &ImportArguments) -> Result<ImportFile> {
    let advice = "Save the file as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252";
    let text = read_text(&arguments.file, arguments.encoding, advice)?;
    let format = arguments.format.unwrap_or_else(|| Format::from_path(&arguments.file));
    let progress = create_progress_bar("checking the file", Some(text.len() as u64));
    ImportFile::parse(&text, format, &arguments.csv, arguments.board.clone(), &progress)
}

/// What tells the boards of a file apart.
#[derive(PartialEq, Eq, Hash)]
enum BoardKey {
    Existing(BoardId),
    /// A new board: its `board_id` in the file, and [`fold_name`] of its name.
    New(Option<BoardId>, String),
}

/// Merges the `boards` that are spellings of one board. Returns the existing board for each of the remaining ones,
/// or `None` where one must be created.
fn match_boards(boards: &mut Vec<FileBoard>, directory: &Directory) -> Result<Vec<Option<BoardId>>> {
    let get_known_id = |board: &FileBoard| board.id.filter(|&id| directory.get_board(id).is_some());
    let known_ids: HashSet<_> = boards.iter().filter_map(get_known_id).collect();
    let (mut targets, mut indexes) = (Vec::new(), HashMap::new());
    for mut board in std::mem::take(boards) {
        let (name, line) = (board.get_name(), board.line);
        let same_name_ids = directory.find_boards(&name);
        let find_target = || -> Result<Option<BoardId>> {
            let target = match board.id {
                Some(id) if known_ids.contains(&id) => Some(id),
                // Boards of one name from another fleet were created in file order, and so have ascending ids.
                Some(_) => same_name_ids.iter().copied().find(|&id| {
                    !known_ids.contains(&id)
                        && !indexes.contains_key(&BoardKey::Existing(id))
                        && directory.get_name(id) == name
                }),
                None if same_name_ids.is_empty() => {
                    name.parse().ok().filter(|&id| directory.get_board(id).is_some())
                }
                None => Some(directory.resolve_board(&name)?),
            };
            target.map(|id| directory.check_active(id)).transpose()?;
            Ok(target)
        };
        let target = find_target().with_context(|| format!("line {line}"))?;
        let key = target.map_or_else(|| BoardKey::New(board.id, fold_name(&name)), BoardKey::Existing);
        let index = *indexes.entry(key).or_insert(boards.len());
        let Some(first) = boards.get_mut(index) else {
            boards.push(board);
            targets.push(target);
            continue;
        };
        if fold_name(&first.get_name()) != fold_name(&name) {
            bail!(
                "line {line}: board {name:?} is written differently on line {}. Use the same board and board_id",
                first.line
            );
        }
        first.items.append(&mut board.items);
    }
    Ok(targets)
}

/// Warns about each new board whose name differs only in accents from a known or an earlier one.
/// A board with a `board_id` is distinct on purpose.
fn warn_about_similar_boards(file: &mut ImportFile, targets: &[Option<BoardId>], directory: &Directory) {
    let mut keys: HashSet<_> = directory.list_names().map(|name| fold_text(name, Accents::Ignore)).collect();
    for (board, _) in
        file.boards.iter().zip(targets).filter(|(board, target)| board.id.is_none() && target.is_none())
    {
        let name = board.get_name();
        if !keys.insert(fold_text(&name, Accents::Ignore)) {
            file.warnings.add(
                "the name of this new board differs from another only in accents",
                board.line,
                &name,
            );
        }
    }
}

fn write_boards(
    boards: &[FileBoard],
    targets: &[Option<BoardId>],
    item_count: usize,
    client: &Client,
) -> Result<()> {
    let progress = create_progress_bar("writing", Some(item_count as u64));
    let mut boards_by_name: HashMap<String, Vec<_>> = HashMap::new();
    for (board, &target) in boards.iter().zip(targets) {
        boards_by_name.entry(board.get_name()).or_default().push((board, target));
    }
    // Boards of one name are created in file order, which `match_boards` relies on.
    boards_by_name.into_par_iter().try_for_each(|(name, boards)| {
        for (board, target) in boards {
            let id = target.map_or_else(|| client.create_board(&name), Ok)?;
            split_transactions(&board.items).into_par_iter().try_for_each(|items| -> Result<()> {
                client.commit(&items.iter().map(|item| item.to_operation(id)).collect::<Vec<_>>(), None)?;
                progress.inc(items.len() as u64);
                Ok(())
            })?;
        }
        Ok(())
    })
}

fn split_transactions(mut items: &[FileItem]) -> Vec<&[FileItem]> {
    let mut transactions = Vec::new();
    while !items.is_empty() {
        let mut length = 0;
        let fits = |item: &&FileItem| {
            length += item.slice_length;
            length <= TRANSACTION_LENGTH
        };
        let (transaction, rest) =
            items.split_at(items.iter().take(limits::MAX_OPERATION_COUNT).take_while(fits).count().max(1));
        transactions.push(transaction);
        items = rest;
    }
    transactions
}

fn format_summary(summary: &Summary) -> String {
    let mut text = format!(
        "{} {} on {} ({} new).",
        if summary.is_dry_run { "Would import" } else { "Imported" },
        format_count(summary.created_item_count, "item"),
        format_count(summary.board_count, "board"),
        summary.created_board_count,
    );
    if summary.existing_item_count > 0 {
        text += &format!(" Skipped {}.", format_count(summary.existing_item_count, "existing item"));
    }
    if !summary.columns.is_empty() {
        let format_column =
            |(name, type_name): &(String, _)| format!("{} ({type_name})", shorten_value(name));
        let mut columns: Vec<_> =
            summary.columns.iter().take(MAX_LISTED_COLUMN_COUNT).map(format_column).collect();
        if summary.columns.len() > columns.len() {
            columns.push(format!("and {} more", summary.columns.len() - columns.len()));
        }
        text += &format!("\nColumns: {}", escape_controls(&columns.join(", ")));
    }
    text
}
