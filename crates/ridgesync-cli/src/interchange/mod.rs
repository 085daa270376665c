//! Import and export of boards. Both file formats are sequences of [`Row`].

mod board_matching;
mod csv;
mod existing;
pub mod export;
pub mod import;
mod import_file;
mod jsonl;
mod protected_files;
mod request_ids;
mod restriction;
mod suffixed_ids;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use ridgesync::core::items::Value;
use serde::Serialize;

pub use self::csv::parse_header;

/// One item and its board; without `item`, an empty board. This is also the form of a line of JSON Lines.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Row {
    /// The board's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    board: Option<String>,
    /// Tells apart boards of the same name.
    #[serde(skip_serializing_if = "Option::is_none")]
    board_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    item: Option<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    fields: BTreeMap<String, Value>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    counters: BTreeMap<String, i64>,
}

/// Receives what a reader finds in a file.
trait RowSink {
    /// Takes the row that starts on `line`, or says why it is invalid.
    fn add_row(&mut self, line: usize, row: Row) -> Result<()>;

    /// Records that `message` applies to `text` on `line`.
    fn warn(&mut self, message: &str, line: usize, text: &str);
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Csv,
    Jsonl,
}

impl Format {
    fn name(self) -> &'static str {
        match self {
            Self::Csv => "CSV",
            Self::Jsonl => "JSON Lines",
        }
    }

    /// The format that the extension of `path` implies.
    fn from_path(path: &Path) -> Self {
        let extension = path.extension().unwrap_or_default();
        let is_jsonl = ["jsonl", "ndjson", "json"].iter().any(|name| extension.eq_ignore_ascii_case(name));
        if is_jsonl { Self::Jsonl } else { Self::Csv }
    }
}
