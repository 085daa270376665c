//! Reads rows from CSV in two passes: the first infers each column's type, the second converts the cells.

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use ridgesync::core::items::Value;

use super::cell::parse_cell;
use super::column::Column;
use super::header::{ColumnType, parse_header};
use super::number::{DecimalMark, is_number, is_rounded_identifier};
use super::records::{Record, Records, split_line};
use crate::fields::DEFAULT_COUNTER;
use crate::interchange::{Row, RowSink};

const SEPARATORS: [u8; 4] = *b",;\t|";
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];
/// The header must be among this many first lines.
const MAX_HEADER_LINE: usize = 50;

/// How to read a CSV file.
#[derive(clap::Args)]
#[command(next_help_heading = "CSV options")]
pub struct CsvOptions {
    /// The column that holds the item ids, if it is not named `item`
    #[arg(long, value_name = "COLUMN")]
    item_column: Option<String>,
    /// The column that holds the board names, if it is not named `board`
    #[arg(long, value_name = "COLUMN")]
    board_column: Option<String>,
    /// The column that holds the count of supplies, if it is not named `count`
    #[arg(long, value_name = "COLUMN")]
    count_column: Option<String>,
    /// The decimal mark, for a file whose numbers do not show it
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
}

struct Table<'a> {
    header: Record<'a>,
    separator: u8,
    columns: Vec<Column>,
    /// The records after the header.
    records: Records<'a>,
}

/// Passes each row of `text` to `sink`, and returns the name and type of each field and counter column.
pub fn read_csv(
    text: &str,
    options: &CsvOptions,
    sink: &mut impl RowSink,
    progress: &ProgressBar,
) -> Result<Vec<(String, &'static str)>> {
    let mut table = find_table(text, options)?;
    if table.header.line > 1 {
        sink.warn("lines above the header are ignored", 1, split_line(text.trim_start()).0);
    }
    check_columns(&table.columns, options).with_context(|| format!("line {}", table.header.line))?;

    let mut min_cell_count = usize::MAX;
    for record in table.records.clone() {
        let record = record?;
        if !table.is_repeated_header(&record) && !table.is_total_row(&record) {
            min_cell_count = min_cell_count.min(record.cells.len());
            for (column, cell) in table.columns.iter_mut().zip(&record.cells) {
                if !matches!(column.declared_type, ColumnType::Board | ColumnType::Item | ColumnType::Text) {
                    column.observe_cell(&parse_cell(cell));
                }
            }
        }
    }
    Column::resolve_decimal_marks(&mut table.columns, options.decimal_mark);

    let mut records = table.records.clone();
    while let Some(record) = records.next().transpose()? {
        if table.is_total_row(&record) {
            sink.warn("a row of totals is ignored", record.line, &table.format_record(&record));
        } else if !table.is_repeated_header(&record) {
            table
                .check_cell_count(&record, min_cell_count, sink)
                .and_then(|()| table.convert_record(&record, sink))
                .and_then(|row| sink.add_row(record.line, row))
                .with_context(|| format!("line {}", record.line))?;
        }
        progress.set_position((text.len() - records.remaining_length()) as u64);
    }
    let describe_column = |column: Column| column.resolved_type().name().map(|name| (column.name, name));
    Ok(table
        .columns
        .into_iter()
        .filter(|column| !column.name.is_empty())
        .filter_map(describe_column)
        .collect())
}

/// Finds the first line that has an item column under one of the separators.
fn find_table<'a>(text: &'a str, options: &CsvOptions) -> Result<Table<'a>> {
    let mut rest = text;
    let mut single_column_table = None;
    for line in 1..=MAX_HEADER_LINE {
        for separator in SEPARATORS {
            let mut records = Records::new(rest, line, separator);
            let Some(Ok(header)) = records.next() else { continue };
            let columns: Vec<_> = header.cells.iter().map(|cell| create_column(cell, options)).collect();
            if columns.iter().any(|column| column.declared_type == ColumnType::Item) {
                let table = Table { header, separator, columns, records };
                // A title can be the word "Item", so a header with more names takes precedence.
                if table.columns.iter().filter(|column| !column.name.is_empty()).count() > 1 {
                    return Ok(table);
                }
                single_column_table.get_or_insert(table);
            }
        }
        rest = split_line(rest).1;
    }
    single_column_table.with_context(|| {
        format!(
            "no header with a column named {:?} is in the first {MAX_HEADER_LINE} lines; the file starts with {:?}. \
             Give each row an id in such a column, or name the column of ids with --item-column",
            options.item_column.as_deref().unwrap_or("item"),
            split_line(text.trim_start()).0.chars().take(100).collect::<String>(),
        )
    })
}

fn create_column(header_cell: &str, options: &CsvOptions) -> Column {
    let (name, mut column_type) = parse_header(header_cell);
    for (option, role) in
        [(&options.item_column, ColumnType::Item), (&options.board_column, ColumnType::Board)]
    {
        match option {
            Some(option) if parse_header(option).0 == name => column_type = role,
            Some(_) if column_type == role => column_type = ColumnType::Inferred,
            _ => {}
        }
    }
    if options.count_column.as_ref().is_some_and(|option| parse_header(option).0 == name) {
        return Column::new(DEFAULT_COUNTER.to_owned(), ColumnType::Counter);
    }
    Column::new(name, column_type)
}

fn check_columns(columns: &[Column], options: &CsvOptions) -> Result<()> {
    let is_role = |column: &Column| matches!(column.declared_type, ColumnType::Board | ColumnType::Item);
    for (index, column) in columns.iter().enumerate().filter(|(_, column)| !column.name.is_empty()) {
        let is_duplicate = |other: &Column| {
            other.declared_type == column.declared_type && (other.name == column.name || is_role(other))
        };
        if let Some(first_index) = columns[..index].iter().position(is_duplicate) {
            bail!(
                "columns {} and {} both mean {:?}. Rename one",
                first_index + 1,
                index + 1,
                columns[first_index].name
            );
        }
    }
    let has_column = |name: &str, column_type| {
        columns.iter().any(|column| column.declared_type == column_type && column.name == name)
    };
    if let Some(name) = &options.board_column {
        ensure!(
            has_column(&parse_header(name).0, ColumnType::Board),
            "--board-column {name:?} is not in the header"
        );
    }
    if let Some(name) = &options.count_column {
        ensure!(
            has_column(DEFAULT_COUNTER, ColumnType::Counter),
            "--count-column {name:?} is not in the header"
        );
    }
    Ok(())
}

impl Table<'_> {
    /// Concatenated files repeat the header, with its byte order mark.
    fn is_repeated_header(&self, record: &Record) -> bool {
        record.cells.iter().map(|cell| cell.trim_start_matches('\u{feff}')).eq(&self.header.cells)
    }

    /// Whether `record` is a label such as "Total" and numbers, and does not name both a board and an item.
    fn is_total_row(&self, record: &Record) -> bool {
        let cells =
            self.columns.iter().zip(&record.cells).map(|(column, cell)| (column.declared_type, cell.trim()));
        let cells = cells.filter(|(_, cell)| !cell.is_empty());
        let is_label = |cell: &str| {
            TOTAL_LABELS.iter().any(|label| cell.trim_end_matches(':').eq_ignore_ascii_case(label))
        };
        cells.clone().next().is_some_and(|(_, cell)| is_label(cell))
            && cells.clone().skip(1).all(|(_, cell)| is_number(cell))
            && cells
                .filter(|(column_type, _)| matches!(column_type, ColumnType::Board | ColumnType::Item))
                .count()
                < 2
    }

    fn format_record(&self, record: &Record) -> String {
        record.cells.join(&char::from(self.separator).to_string())
    }

    /// An unquoted separator inside a text shifts the cells after it, and shows only in the cell count.
    fn check_cell_count(
        &self,
        record: &Record,
        min_cell_count: usize,
        sink: &mut impl RowSink,
    ) -> Result<()> {
        let (cell_count, column_count) = (record.cells.len(), self.columns.len());
        ensure!(
            cell_count <= column_count.max(min_cell_count),
            "{:?} has {cell_count} cells, and the header has {column_count}. Put quotes around a cell that contains {:?}",
            self.format_record(record),
            char::from(self.separator),
        );
        if self.columns.iter().skip(cell_count).any(|column| !column.name.is_empty()) {
            sink.warn(
                "the last cells are missing and are read as empty",
                record.line,
                &self.format_record(record),
            );
        }
        Ok(())
    }

    fn convert_record(&self, record: &Record, sink: &mut impl RowSink) -> Result<Row> {
        let mut row = Row::default();
        for (index, cell) in record.cells.iter().enumerate() {
            let is_plain_rounded_id = is_rounded_identifier(cell.trim());
            let cell = parse_cell(cell);
            let Some(text) = cell.text() else { continue };
            let Some(column) = self.columns.get(index).filter(|column| !column.name.is_empty()) else {
                bail!(
                    "{text:?} is in column {}, which has no name. Name the column in the header, or put quotes around \
                     a cell that contains {:?}",
                    index + 1,
                    char::from(self.separator),
                );
            };
            let name = &column.name;
            match column.declared_type {
                ColumnType::Board => row.board = Some(text.to_owned()),
                ColumnType::BoardId => row.board_id = Some(text.to_owned()),
                ColumnType::Item if is_plain_rounded_id => bail!(
                    "item {text:?} is an id that a spreadsheet has rounded. Format the column as text and enter the \
                     digits again"
                ),
                ColumnType::Item => row.item = Some(text.to_owned()),
                _ => match column
                    .convert_cell(&cell, self.separator)
                    .with_context(|| format!("column {name:?}"))?
                {
                    Some(Value::Int(count)) if column.declared_type == ColumnType::Counter => {
                        row.counters.insert(name.clone(), count);
                    }
                    Some(value) => {
                        if matches!(value, Value::Text(_)) && column.resolved_type() != ColumnType::Text {
                            let message =
                                format!("a cell of column {name:?} is not of its type and is stored as text");
                            sink.warn(&message, record.line, text);
                        }
                        let is_first = row.fields.insert(name.clone(), value).is_none();
                        ensure!(is_first, "two columns set the field {name:?}. Leave one of the cells empty");
                    }
                    None => {}
                },
            }
        }
        Ok(row)
    }
}
