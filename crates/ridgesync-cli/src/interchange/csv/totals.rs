//! Recognizes the rows in which a spreadsheet sums other rows.

use std::collections::HashMap;

use ridgesync::core::items::Value;

use super::cell::{Cell, normalize_text, parse_cell};
use super::column::Column;
use super::header::ColumnType;
use super::number::{DecimalMark, convert_whole_float, is_amount, normalize_number, parse_number};
use super::records::Record;
use super::total_labels::{Label, classify_words};

/// What a record below the header is.
#[derive(Clone, Copy, PartialEq)]
pub enum RowKind {
    Item,
    /// Its id is a label, and it has no amount. It is imported with a warning.
    LabeledItem,
    /// The file is refused.
    Ambiguous,
    /// It is ignored with a warning.
    Total,
}

/// The value of `--totals`.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum TotalsAction {
    /// Ignore each row that can be a row of totals
    Skip,
    /// Import each row that has an item id
    Keep,
}

/// Classifies the records of one file, in file order.
#[derive(Default)]
pub struct Totals {
    action: Option<TotalsAction>,
    /// The rows so far, for each spelling of a board's name.
    boards: HashMap<String, Aggregate>,
    file: Aggregate,
    /// The rows since the last row of totals.
    section: Aggregate,
    previous_board: String,
}

#[derive(Default)]
struct Aggregate {
    row_count: i128,
    count_sum: i128,
}

impl Totals {
    pub fn new(action: Option<TotalsAction>) -> Self {
        Self { action, ..Self::default() }
    }

    /// Classifies `record`, which follows the item `previous`. Unless it is a row of totals, it is added to the aggregates.
    pub fn observe_record(
        &mut self,
        record: &Record,
        previous: Option<&Record>,
        columns: &[Column],
    ) -> RowKind {
        let cells =
            columns.iter().zip(&record.cells).map(|(column, cell)| (column.declared_type, cell.trim()));
        let cells = Vec::from_iter(cells.filter(|(_, cell)| !cell.is_empty()));
        let board = find_cell(&cells, ColumnType::Board).unwrap_or_default();
        let count = find_cell(&cells, ColumnType::Counter).and_then(parse_count);
        let item = find_cell(&cells, ColumnType::Item);
        let mut kind = self.classify_cells(&cells, board, count);
        if kind == RowKind::Item
            && item.is_some_and(|item| item.parse::<i128>().is_ok())
            && (self.is_label_in_board_column(board)
                || previous.is_some_and(|previous| has_group_label(record, previous)))
        {
            kind = RowKind::Ambiguous;
        }
        match self.action {
            Some(TotalsAction::Skip) if kind == RowKind::Ambiguous => kind = RowKind::Total,
            Some(TotalsAction::Keep) if item.is_some() => kind = RowKind::Item,
            _ => {}
        }
        if kind == RowKind::Total {
            self.section = Aggregate::default();
            return kind;
        }
        for aggregate in [self.boards.entry(board.to_owned()).or_default(), &mut self.file, &mut self.section]
        {
            aggregate.row_count += 1;
            aggregate.count_sum += count.unwrap_or(0);
        }
        board.clone_into(&mut self.previous_board);
        kind
    }

    fn classify_cells(&self, cells: &[(ColumnType, &str)], board: &str, count: Option<i128>) -> RowKind {
        let has_board_id = find_cell(cells, ColumnType::BoardId).is_some();
        let list_labels = || cells.iter().filter_map(|cell| parse_label(cell.1));
        let Some(item) = find_cell(cells, ColumnType::Item) else {
            return if !has_board_id && list_labels().next().is_some() {
                RowKind::Total
            } else {
                RowKind::Item
            };
        };
        let list_aggregates = || [&self.file, &self.section].into_iter().chain(self.boards.get(board));
        let is_sum =
            count.is_some_and(|count| count != 0 && list_aggregates().any(|rows| rows.count_sum == count));
        let list_values = || {
            let values = cells.iter().filter(|cell| !matches!(cell.0, ColumnType::Board | ColumnType::Item));
            values.map(|cell| normalize_text(cell.1))
        };
        // An accounting format writes zero as `$ -`.
        let has_only_amounts = || {
            list_values().any(|value| is_amount(&value))
                && list_values().all(|value| is_amount(&value) || !value.contains(char::is_alphanumeric))
        };
        let (is_total, is_ambiguous) = match parse_label(item) {
            Some(Label::Whole) if cells.len() > 1 && !list_values().any(|value| is_amount(&value)) => {
                return RowKind::LabeledItem;
            }
            Some(Label::Whole) => (is_sum || has_only_amounts() || cells.len() == 1, true),
            // The count of an item such as `total-station` can equal a sum by chance.
            Some(Label::Partial) => (
                is_sum && has_only_amounts() && item.contains(' '),
                is_sum || count.is_none() && has_only_amounts(),
            ),
            None => {
                // A spreadsheet puts the label in the first column, and counts the rows in a column of text.
                let is_row_count = item.parse().is_ok_and(|row_count: i128| {
                    (row_count > 1 || row_count == 1 && is_sum)
                        && [self.file.row_count, self.section.row_count].contains(&row_count)
                });
                let is_total = is_row_count
                    && !has_board_id
                    && match self.is_label_in_board_column(board) {
                        true => is_sum || count.is_none() && (has_only_amounts() || cells.len() == 2),
                        false => is_sum && board.is_empty() && parse_label(cells[0].1) == Some(Label::Whole),
                    };
                let has_label = || {
                    self.is_label_in_board_column(board) || list_labels().any(|label| label == Label::Whole)
                };
                (is_total, (is_sum || is_row_count) && has_label())
            }
        };
        match (is_total, is_ambiguous) {
            (true, _) => RowKind::Total,
            (false, true) => RowKind::Ambiguous,
            (false, false) => RowKind::Item,
        }
    }

    /// Whether `board` has no item so far, and is `Total`, or `Cache total` below a row of the board `Cache`.
    fn is_label_in_board_column(&self, board: &str) -> bool {
        let names_previous_board = || !self.previous_board.is_empty() && board.contains(&self.previous_board);
        !self.boards.contains_key(board)
            && parse_label(board).is_some_and(|label| label == Label::Whole || names_previous_board())
    }
}

/// Whether a cell of `record` is a label such as `Crew 7 Total`, below the cell `Crew 7` of `previous`.
fn has_group_label(record: &Record, previous: &Record) -> bool {
    record.cells.iter().zip(&previous.cells).any(|(cell, group)| {
        let (cell, group) = (cell.trim(), group.trim());
        !group.is_empty()
            && [cell.strip_prefix(group), cell.strip_suffix(group)]
                .into_iter()
                .flatten()
                .any(|rest| classify_words(rest) == Some(Label::Whole))
            && parse_label(cell).is_some()
    })
}

fn find_cell<'a>(cells: &[(ColumnType, &'a str)], column_type: ColumnType) -> Option<&'a str> {
    cells.iter().find(|cell| cell.0 == column_type).map(|cell| cell.1)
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
