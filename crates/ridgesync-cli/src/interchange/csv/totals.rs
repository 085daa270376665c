//! Recognizes the rows in which a spreadsheet sums other rows.

use std::collections::HashMap;

use ridgesync::core::items::Value;

use super::cell::{Cell, parse_cell};
use super::column::Column;
use super::header::ColumnType;
use super::number::{DecimalMark, convert_whole_float, is_number, normalize_number, parse_number};
use super::records::Record;
use super::total_labels::{Label, classify_words};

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

/// A cell with a leading apostrophe is never a label.
fn parse_label(cell: &str) -> Option<Label> {
    classify_words(cell).filter(|_| matches!(parse_cell(cell), Cell::Plain(_)))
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
