//! Recognizes the rows in which a spreadsheet sums other rows.

use std::collections::HashMap;

use ridgesync::core::items::Value;
use ridgesync::text::fold_name;

use super::cell::{Cell, parse_cell};
use super::column::Column;
use super::header::ColumnType;
use super::number::{DecimalMark, convert_whole_float, is_number, normalize_number, parse_number};
use super::records::Record;

/// The words with which spreadsheets label a sum, as [`fold_name`] returns them.
const TOTAL_WORDS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "sum",
    "totales",
    "suma",
    "totale",
    "totaal",
    "somme",
    "summe",
    "gesamt",
    "gesamtergebnis",
    "zwischensumme",
];
/// Words that only qualify a total word.
const QUALIFIERS: [&str; 4] = ["grand", "sub", "general", "sous"];
/// Longer text is not a label.
const MAX_LABEL_LENGTH: usize = 256;

#[derive(PartialEq)]
enum Label {
    /// `Total:` or `Grand total`.
    Whole,
    /// `Cache total` or `Total station`.
    Partial,
}

/// Classifies the records of one file, in file order.
#[derive(Default)]
pub struct Totals {
    /// The sum of the counts so far, for each spelling of a board's name.
    board_sums: HashMap<String, i128>,
    file_sum: i128,
    /// The sum of the counts since the last row of totals.
    section_sum: i128,
}

impl Totals {
    /// Whether `record` is a row of totals. Otherwise its counts are added to the sums.
    pub fn observe_record(&mut self, record: &Record, columns: &[Column]) -> bool {
        let cells = || {
            let cells = columns.iter().zip(&record.cells);
            cells
                .map(|(column, cell)| (column.declared_type, cell.trim()))
                .filter(|(_, cell)| !cell.is_empty())
        };
        let find_cell = |column_type| cells().find(|cell| cell.0 == column_type).map(|cell| cell.1);
        let board = find_cell(ColumnType::Board).unwrap_or_default();
        let count = find_cell(ColumnType::Counter).and_then(parse_count);
        let is_sum = |count| {
            count != 0
                && (count == self.file_sum
                    || count == self.section_sum
                    || self.board_sums.get(board) == Some(&count))
        };
        let values = || cells().filter(|cell| !matches!(cell.0, ColumnType::Board | ColumnType::Item));
        let has_only_numbers = || values().all(|(_, cell)| is_number(cell));
        let is_total = match find_cell(ColumnType::Item) {
            None => {
                find_cell(ColumnType::BoardId).is_none() && cells().any(|cell| parse_label(cell.1).is_some())
            }
            Some(item) => match parse_label(item) {
                None => false,
                Some(label) => {
                    count.is_some_and(is_sum)
                        || label == Label::Whole
                            && has_only_numbers()
                            && (board.is_empty() || values().next().is_some())
                }
            },
        };
        if is_total {
            self.section_sum = 0;
        } else if let Some(count) = count {
            *self.board_sums.entry(board.to_owned()).or_default() += count;
            self.file_sum += count;
            self.section_sum += count;
        }
        is_total
    }
}

/// Whether a row with the item id `text` could be taken for a row of totals.
pub fn has_total_word(text: &str) -> bool {
    classify_words(text).is_some()
}

/// A cell with a leading apostrophe is never a label.
fn parse_label(cell: &str) -> Option<Label> {
    classify_words(cell).filter(|_| matches!(parse_cell(cell), Cell::Plain(_)))
}

fn classify_words(text: &str) -> Option<Label> {
    let key = fold_name(Some(text).filter(|text| text.len() <= MAX_LABEL_LENGTH)?);
    let words = || key.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    let is_whole = || words().all(|word| TOTAL_WORDS.contains(&word) || QUALIFIERS.contains(&word));
    words()
        .any(|word| TOTAL_WORDS.contains(&word))
        .then(|| if is_whole() { Label::Whole } else { Label::Partial })
}

/// The decimal mark is not known yet, so this takes the mark under which `cell` is a whole number.
fn parse_count(cell: &str) -> Option<i128> {
    [DecimalMark::Point, DecimalMark::Comma].into_iter().find_map(|mark| {
        match convert_whole_float(parse_number(&normalize_number(cell, mark)?)?) {
            Value::Int(count) => Some(count.into()),
            _ => None,
        }
    })
}
