//! `ridgesync import`: creates the boards and items of a file that the device does not have.
//!
//! The import compares the file with the device's boards and keeps no state of its own, so running it again
//! after an interruption adds exactly what is missing.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use rayon::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::limits;
use ridgesync::http::client::Client;
use ridgesync::http::types::UpdateBoardRequest;
use ridgesync::text::{Accents, fold_text};
use serde::Serialize;

use super::Format;
use super::board_matching::match_boards;
use super::csv::CsvOptions;
use super::existing::find_existing_items;
use super::import_file::{FileBoard, FileItem, ImportFile};
use super::request_ids::{format_close_request_id, format_create_prefix, list_created_for_closing};
use super::restriction::RestrictionOptions;
use crate::directory::Directory;
use crate::input::{decode_text, read_bytes};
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
    #[command(flatten)]
    restriction: RestrictionOptions,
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

pub fn import_file(mut arguments: ImportArguments, client: &Client, output: Output) -> Result<()> {
    let file = read_file(&mut arguments);
    let describe_failure = || format!("nothing was imported from {}", arguments.file.display());
    let mut file = file.with_context(describe_failure)?;
    // The boards are read after this, so that a count of 0 applies to them.
    let missing_count = client.get_status()?.replica.missing_count;
    let directory = Directory::load(client)?;
    let groups = match client.list_access_groups() {
        // A node of a release before 0.7 has none.
        Err(error) if error.code() == Some("not_found") => Vec::new(),
        result => result?,
    };
    arguments.restriction.assign_groups(&mut file.boards, &groups).with_context(describe_failure)?;
    let targets = match_boards(&mut file.boards, &directory, client).with_context(describe_failure)?;
    (arguments.restriction.check_targets((&file.boards, &targets), &groups, &directory))
        .with_context(describe_failure)?;
    file.check_item_ids(arguments.allow_repeated_ids).with_context(describe_failure)?;
    let left_item_count =
        skip_left_boards(&mut file.boards, &targets, &directory, client).with_context(describe_failure)?;

    warn_about_similar_boards(&mut file, &targets, &directory);
    warn_about_other_names(&mut file, &directory);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(REQUEST_CONCURRENCY).build()?;
    if missing_count > 0 {
        let transactions = format_count(missing_count, "transaction");
        print_warning(&format!(
            "this archive misses {transactions}, so the import cannot see the items that they create"
        ));
    }
    let active_ids = directory.list_active_ids();
    let matches = pool.install(|| {
        find_existing_items(&file.boards, &targets, &active_ids, arguments.allow_repeated_ids, client)
    })?;
    for board in &mut file.boards {
        board.items.retain(|item| {
            let Some(found) = matches.get(&item.line) else {
                if item.id.len() > limits::MAX_ID_LENGTH {
                    let warning =
                        "the suffix takes this id above the length limit, so a hash replaces its end";
                    file.warnings.add(warning, item.line, &item.id);
                }
                return true;
            };
            if let Some(warning) = found.get_warning() {
                file.warnings.add(warning, item.line, &item.id);
            }
            false
        });
    }
    for (index, target) in targets.iter().enumerate() {
        let is_restricted = |id| directory.get_summary(id).access_group.is_some();
        if target.map_or(file.boards[index].access_group.is_some(), is_restricted) {
            file.check_restricted_board(index, target.is_none()).with_context(describe_failure)?;
        }
    }
    let may_overwrite = missing_count > 0 && !client.supports_imports()?;
    check_targets(&file.boards, &targets, &directory, may_overwrite).with_context(describe_failure)?;
    check_oversized_items(&file.boards, client).with_context(describe_failure)?;
    let summary = Summary {
        is_dry_run: arguments.dry_run,
        board_count: targets.len(),
        created_board_count: targets.iter().filter(|target| target.is_none()).count(),
        created_item_count: file.boards.iter().map(|board| board.items.len()).sum(),
        existing_item_count: matches.len() + left_item_count,
        columns: file.columns,
        warnings: file.warnings.format_messages(),
    };
    summary.warnings.iter().for_each(|warning| print_warning(warning));
    if !arguments.dry_run {
        pool.install(|| write_boards(&file.boards, &targets, summary.created_item_count, &directory, client))
            .context("the import stopped before its end. Run it again to add the rest")?;
    }
    output.print(&summary, || format_summary(&summary))
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label(label.as_bytes()).context("expected a label such as utf-8, utf-16le or windows-1252")
}

fn read_file(arguments: &mut ImportArguments) -> Result<ImportFile> {
    let advice = "Save the file as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252";
    let bytes = read_bytes(&arguments.file)?;
    arguments.csv.may_be_export = bytes.starts_with("\u{feff}board,".as_bytes());
    let text = decode_text(&bytes, arguments.encoding, advice)?;
    drop(bytes);
    let format = arguments.format.unwrap_or_else(|| Format::from_path(&arguments.file));
    let progress = create_progress_bar("checking the file", Some(text.len() as u64));
    ImportFile::parse(&text, format, &arguments.csv, arguments.board.clone(), &progress)
}

/// Fails if a target is not active, unless an earlier import has filled and closed it, which makes a tablet leave it.
/// Removes the items of those boards, and returns their number.
fn skip_left_boards(
    boards: &mut [FileBoard],
    targets: &[Option<BoardId>],
    directory: &Directory,
    client: &Client,
) -> Result<usize> {
    let mut item_count = 0;
    for (board, target) in boards.iter_mut().zip(targets) {
        let Some(id) = *target else { continue };
        let Err(error) = directory.check_active(id) else { continue };
        let is_imported =
            board.is_closed && client.find_request(&format_close_request_id(id, board))?.is_some();
        if !is_imported {
            return Err(error.context(format!("line {}", board.line)));
        }
        item_count += std::mem::take(&mut board.items).len();
    }
    Ok(item_count)
}

/// Fails if an item would be created on a closed board, or with `may_overwrite` on any existing board.
fn check_targets(
    boards: &[FileBoard],
    targets: &[Option<BoardId>],
    directory: &Directory,
    may_overwrite: bool,
) -> Result<()> {
    for (board, target) in boards.iter().zip(targets) {
        let (Some(id), Some(FileItem { line, .. })) = (*target, board.items.first()) else { continue };
        let name = directory.get_name(id);
        ensure!(
            !directory.get_summary(id).closed,
            "line {line}: board {name:?} is closed. Name another board, or run `ridgesync board reopen {id}`"
        );
        ensure!(
            !may_overwrite,
            "line {line}: board {name:?} may already have this item in a transaction that this archive misses, and its \
             release 0.4 would overwrite the item's edits. Upgrade or sync the archive, and import again"
        );
    }
    Ok(())
}

/// Fails if one of `boards` has an oversized item, and the node would refuse it.
fn check_oversized_items(boards: &[FileBoard], client: &Client) -> Result<()> {
    let mut items = boards.iter().flat_map(|board| &board.items);
    if let Some(FileItem { line, id, .. }) = items.find(|item| item.is_oversized) {
        ensure!(
            client.supports_imports()?,
            "line {line}: item {id:?} exceeds the limits of this node's release 0.4. Upgrade the node, and import again"
        );
    }
    Ok(())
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

/// Warns about each board whose `board_id` is that of a board with another name. The file does not show whether
/// the board was renamed after the export, or the row was edited.
fn warn_about_other_names(file: &mut ImportFile, directory: &Directory) {
    for FileBoard { name, id, line, .. } in &file.boards {
        let current_name = id.and_then(|id| directory.get_board(id)?.name.as_ref());
        let Some((name, current_name)) = name.as_ref().zip(current_name) else { continue };
        let is_other_spelling = || id.is_some_and(|id| directory.find_boards(name).contains(&id));
        if name != current_name && !is_other_spelling() {
            // Without its `board_id`, the row of a restricted board would create an ordinary one.
            let advice = match id.is_some_and(BoardId::has_restricted_marker) {
                true => "",
                false => ". To select a board by this name, clear the board_id",
            };
            let warning =
                format!("the row's board_id selects the board {:?}{advice}", shorten_value(current_name));
            file.warnings.add(&warning, *line, name);
        }
    }
}

fn write_boards(
    boards: &[FileBoard],
    targets: &[Option<BoardId>],
    item_count: usize,
    directory: &Directory,
    client: &Client,
) -> Result<()> {
    let progress = create_progress_bar("writing", Some(item_count as u64));
    let mut boards_by_name: HashMap<String, Vec<_>> = HashMap::new();
    for (board, &target) in boards.iter().zip(targets) {
        boards_by_name.entry(board.get_name()).or_default().push((board, target));
    }
    boards_by_name.into_par_iter().try_for_each(|(_, boards)| {
        let mut request_counts = HashMap::new();
        for (board, target) in boards {
            let id =
                target.map_or_else(|| create_board(board, &mut request_counts, directory, client), Ok)?;
            split_transactions(&board.items).into_par_iter().try_for_each(|items| -> Result<()> {
                let creates = Vec::from_iter(items.iter().map(|item| item.to_operation(id)));
                client.commit_import(&creates, items.iter().any(|item| item.is_oversized))?;
                progress.inc(items.len() as u64);
                Ok(())
            })?;
            let needs_closing = board.is_closed && !directory.get_summary(id).closed;
            if needs_closing && list_created_for_closing(board, client)?.contains(&id) {
                let request_id = Some(format_close_request_id(id, board));
                client
                    .update_board(id, &UpdateBoardRequest { name: None, closed: Some(true), request_id })?;
            }
        }
        Ok(())
    })
}

/// Creates a board that `directory` lacks. `request_counts` has the number of used request ids for each prefix.
fn create_board(
    board: &FileBoard,
    request_counts: &mut HashMap<String, usize>,
    directory: &Directory,
    client: &Client,
) -> Result<BoardId> {
    let prefix = format_create_prefix(board, client);
    let request_count = request_counts.entry(prefix.clone()).or_default();
    loop {
        *request_count += 1;
        let id = client.create_board_in_group(
            &board.get_name(),
            board.access_group.as_deref(),
            Some(&format!("{prefix}-{request_count}")),
        )?;
        if directory.get_board(id).is_none() {
            return Ok(id);
        }
    }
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
