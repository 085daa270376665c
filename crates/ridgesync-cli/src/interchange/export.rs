//! `ridgesync export`: writes one atomic snapshot of boards.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ridgesync::http::client::Client;
use ridgesync::http::types::{ReadRequest, ReadResponse};
use serde_json::json;

use super::csv::write_csv;
use super::jsonl::write_jsonl;
use super::{Format, Row};
use crate::directory::Directory;
use crate::output::{Output, format_count, write_stdout};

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
    let snapshot = client
        .read(&ReadRequest { boards: Some(ids).filter(|ids| !ids.is_empty()), ..Default::default() })?;
    let board_count = snapshot.boards.len();
    let rows = create_rows(snapshot, &directory);

    let Some(path) = &arguments.output_path else {
        let format = arguments.format.unwrap_or(if output.is_json { Format::Jsonl } else { Format::Csv });
        return write_stdout(|stdout| write_rows(&rows, format, stdout));
    };
    let format = arguments.format.unwrap_or_else(|| Format::from_path(path));
    write_file(&rows, format, path).with_context(|| format!("cannot write --output {}", path.display()))?;
    let item_count = rows.iter().filter(|row| row.item.is_some()).count();
    output.print(&json!({ "board_count": board_count, "item_count": item_count }), || {
        format!("Exported {} on {}.", format_count(item_count, "item"), format_count(board_count, "board"))
    })
}

/// Orders the rows by board name and item id. A board's id is included only where its name does not suffice.
fn create_rows(snapshot: ReadResponse, directory: &Directory) -> Vec<Row> {
    let mut boards: Vec<_> = snapshot.boards.into_iter().collect();
    boards.sort_by_cached_key(|(id, _)| directory.get_name(*id));
    let mut rows = Vec::new();
    for (id, content) in boards {
        let name = directory.get_board(id).and_then(|board| board.name.clone());
        let is_name_unique = name.as_ref().is_some_and(|name| directory.get_ids_by_name(name).len() == 1);
        let board_id = (!is_name_unique || content.items.is_empty()).then(|| id.to_string());
        let create_row = || Row { board: name.clone(), board_id: board_id.clone(), ..Row::default() };
        if content.items.is_empty() {
            rows.push(create_row());
        }
        for (item, values) in content.items {
            rows.push(Row {
                item: Some(item),
                fields: values.fields,
                counters: values.counters,
                ..create_row()
            });
        }
    }
    rows
}

/// Replaces a regular file only once the new one is complete.
fn write_file(rows: &[Row], format: Format, path: &Path) -> io::Result<()> {
    let write = |file: &mut std::fs::File| {
        let mut writer = BufWriter::new(file);
        write_rows(rows, format, &mut writer).and_then(|()| writer.flush())
    };
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return write(&mut std::fs::File::create(path)?);
    }
    let create_file = |path: &Path| std::fs::File::create_new(path);
    let mut file = tempfile::Builder::new().make_in(path.parent().unwrap_or(path), create_file)?;
    write(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist(path).map(drop).map_err(|error| error.error)
}

fn write_rows(rows: &[Row], format: Format, output: &mut impl Write) -> io::Result<()> {
    match format {
        Format::Csv => write_csv(rows, output),
        Format::Jsonl => write_jsonl(rows, output),
    }
}
