//! Reads rows from CSV in two passes: the first infers each column's type, the second converts the cells.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use ridgesync::core::items::Value;
use ridgesync::text::fold_name;

use super::cell::parse_cell;
use super::column::Column;
use super::date::DateOrder;
use super::header::{ColumnType, parse_header};
use super::number::{DecimalMark, is_number, may_be_rounded_identifier};
use super::records::{Record, Records, TooManyCells, split_line};
use super::totals::{RowKind, Totals};
use crate::fields::DEFAULT_COUNTER;
use crate::interchange::{Row, RowSink};
use crate::output::shorten_value;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be among this many first lines.
const MAX_HEADER_LINE: usize = 50;
/// A longer header cell is not tried as the name of the item column.
const MAX_ITEM_HEADER_LENGTH: usize = 1024;
/// The keys of a report's settings whose value is a column name, as [`parse_header`] returns them.
const SETTING_KEYS: [&str; 7] =
    ["sort_by", "sorted_by", "order_by", "group_by", "grouped_by", "filter_by", "filtered_by"];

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
    /// The order of day and month, for a file whose dates do not show it
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// Whether the file starts as every export does, with a byte order mark and the column `board`.
    #[arg(skip)]
    pub may_be_export: bool,
}

struct Table<'a> {
    header: Record<'a>,
    separator: u8,
    columns: Vec<Column>,
    /// The number of columns up to the last that has a name.
    named_length: usize,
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
    let (table, other_header) = find_table(text, options)?;
    warn_about_preamble(text, &table, sink);
    let Some(other_header) = other_header else { return read_table(table, text, options, sink, progress) };
    let message = format!(
        "line {} is read as the header. If the header is line {}, delete the lines above it",
        table.header.line, other_header.line
    );
    sink.warn(&message, other_header.line, &table.format_record(&other_header));
    read_table(table, text, options, sink, progress).context(message)
}

/// Warns about the first line above the header that has text.
fn warn_about_preamble(text: &str, table: &Table, sink: &mut impl RowSink) {
    let is_blank =
        |character: char| character.is_whitespace() || ['"', table.separator.into()].contains(&character);
    let mut rest = text;
    for line in 1..table.header.line {
        let line_text;
        (line_text, rest) = split_line(rest);
        let content = line_text.trim_matches(is_blank);
        // Some programs declare the separator in a line `sep=;`, which the header shows too.
        if !content.is_empty() && !content.starts_with("sep=") {
            return sink.warn("lines above the header are ignored", line, line_text.trim_start());
        }
    }
}

fn read_table(
    mut table: Table,
    text: &str,
    options: &CsvOptions,
    sink: &mut impl RowSink,
    progress: &ProgressBar,
) -> Result<Vec<(String, &'static str)>> {
    check_columns(&table.columns, options).with_context(|| format!("line {}", table.header.line))?;

    // An export does not escape the id `Item`, so such a row of one is an item.
    let are_names_equal = if options.may_be_export { str::eq } else { str::eq_ignore_ascii_case };
    let (mut min_cell_count, mut totals, mut row_kinds) = (usize::MAX, Totals::default(), HashMap::new());
    for record in table.records.clone() {
        let record = record?;
        if table.is_repeated_header(&record) {
            continue;
        }
        ensure!(
            !table.is_other_header(&record, are_names_equal),
            "line {}: {:?} is a header with other columns than that on line {}. Import each table from its own file. \
             If this is an item, put an apostrophe before the id `item`, or import it from JSON Lines",
            record.line,
            table.format_record(&record),
            table.header.line,
        );
        let kind = totals.observe_record(&record, &table.columns);
        if kind != RowKind::Item {
            row_kinds.insert(record.line, kind);
        }
        if kind != RowKind::Total {
            min_cell_count = min_cell_count.min(record.cells.len());
            for (column, cell) in table.columns.iter_mut().zip(&record.cells) {
                if !matches!(column.declared_type, ColumnType::Board | ColumnType::Item | ColumnType::Text) {
                    column.observe_cell(&parse_cell(cell));
                }
            }
        }
    }
    Column::resolve_conventions(
        &mut table.columns,
        options.decimal_mark,
        options.date_order,
        table.separator,
    );

    let mut records = table.records.clone();
    while let Some(record) = records.next().transpose()? {
        let kind = row_kinds.get(&record.line);
        if kind == Some(&RowKind::Total) {
            let message = "a row of totals is ignored. If it is an item, put an apostrophe before its id";
            sink.warn(message, record.line, &table.format_record(&record));
        } else if !table.is_repeated_header(&record) {
            if kind == Some(&RowKind::Ambiguous) {
                let message = "this row looks like a row of totals, and is imported as an item";
                sink.warn(message, record.line, &table.format_record(&record));
            }
            if table.is_other_header(&record, str::eq_ignore_ascii_case) {
                sink.warn(
                    "this row looks like a header, and is imported as an item",
                    record.line,
                    &table.format_record(&record),
                );
            }
            table
                .check_cell_count(&record, min_cell_count, sink)
                .and_then(|()| table.convert_record(&record, sink))
                .and_then(|row| sink.add_row(record.line, row))
                .with_context(|| format!("line {}", record.line))?;
        }
        progress.set_position((text.len() - records.remaining_length()) as u64);
    }
    let describe_column = |column: Column| {
        let type_name = column.resolved_type().name()?;
        Some((column.name?, type_name))
    };
    Ok(table.columns.into_iter().filter_map(describe_column).collect())
}

/// Finds the first line that has an item column under one of the separators, and is no title or setting.
/// Also returns a later line that may be the header instead.
fn find_table<'a>(text: &'a str, options: &CsvOptions) -> Result<(Table<'a>, Option<Record<'a>>)> {
    let mut rest = text;
    let (mut candidate, mut limit_error) = (None::<Table>, None);
    for line in 1..=MAX_HEADER_LINE {
        // A line that is prepended to a file leaves the byte order mark before the header.
        rest = rest.trim_start_matches('\u{feff}');
        for separator in SEPARATORS {
            let mut records = Records::new(rest, line, separator);
            let header = match records.read_record() {
                Ok(header) => header,
                Err(error) => {
                    // Any other error may come from a title, or from a separator that is not the file's.
                    limit_error = limit_error.or(error.downcast::<TooManyCells>().ok());
                    continue;
                }
            };
            let is_item_column = |cell: &str| {
                (1..=MAX_ITEM_HEADER_LENGTH).contains(&cell.len())
                    && create_column(cell, options).declared_type == ColumnType::Item
            };
            if header.cells.iter().any(|cell| is_item_column(cell)) {
                let columns: Vec<_> = header.cells.iter().map(|cell| create_column(cell, options)).collect();
                let named_length =
                    columns.iter().rposition(|column| column.name.is_some()).map_or(0, |index| index + 1);
                let table = Table { header, separator, columns, named_length, records };
                match candidate.take() {
                    Some(first) if !first.is_preamble_of(&table) => {
                        if first.may_be_preamble_of(&table) {
                            return Ok((first, Some(table.header)));
                        }
                        candidate = Some(first);
                    }
                    _ if table.count_names() > 1 && !table.starts_with_field() => return Ok((table, None)),
                    _ => candidate = Some(table),
                }
            }
        }
        rest = split_line(rest).1;
    }
    candidate.map(|table| (table, None)).with_context(|| {
        format!(
            "{}no header with a column named {:?} is in the first {MAX_HEADER_LINE} lines; the file starts with {:?}. \
             Give each row an id in such a column, or name the column of ids with --item-column",
            limit_error.map(|error| format!("{error}, and ")).unwrap_or_default(),
            options.item_column.as_deref().unwrap_or("item"),
            shorten_value(split_line(text.trim_start()).0),
        )
    })
}

fn create_column(header_cell: &str, options: &CsvOptions) -> Column {
    let (name, mut column_type) = parse_header(header_cell);
    for (option, role) in
        [(&options.item_column, ColumnType::Item), (&options.board_column, ColumnType::Board)]
    {
        match option {
            Some(option) if is_named(option, name.as_deref()) => column_type = role,
            Some(_) if column_type == role => column_type = ColumnType::Inferred,
            _ => {}
        }
    }
    if options.count_column.as_ref().is_some_and(|option| is_named(option, name.as_deref())) {
        return Column::new(Some(DEFAULT_COUNTER.to_owned()), ColumnType::Counter);
    }
    Column::new(name, column_type)
}

/// Whether the value of a command-line option refers to the column `name`.
fn is_named(option: &str, name: Option<&str>) -> bool {
    parse_header(option).0.zip(name).is_some_and(|(option, name)| fold_name(&option) == fold_name(name))
}

fn check_columns(columns: &[Column], options: &CsvOptions) -> Result<()> {
    let mut first_columns = HashMap::new();
    for (index, column) in columns.iter().enumerate() {
        let Some(name) = &column.name else { continue };
        let is_role = matches!(column.declared_type, ColumnType::Board | ColumnType::Item);
        let key = (column.declared_type, (!is_role).then_some(name));
        if let Some((first_index, name)) = first_columns.insert(key, (index, name)) {
            bail!(
                "columns {} and {} both mean {:?}. Rename one",
                first_index + 1,
                index + 1,
                shorten_value(name)
            );
        }
    }
    if let Some(name) = &options.board_column {
        ensure!(
            first_columns.contains_key(&(ColumnType::Board, None)),
            "--board-column {name:?} is not in the header"
        );
    }
    if let Some(name) = &options.count_column {
        ensure!(
            first_columns.contains_key(&(ColumnType::Counter, Some(&DEFAULT_COUNTER.to_owned()))),
            "--count-column {name:?} is not in the header"
        );
    }
    Ok(())
}

/// The trimmed cells of `record`. A byte order mark before the first has kept its quotes from being removed.
fn list_header_cells<'a>(record: &'a Record) -> impl Iterator<Item = &'a str> {
    record.cells.iter().enumerate().map(|(index, cell)| match cell.strip_prefix('\u{feff}') {
        Some(name) if index == 0 => name.trim_matches(['\u{feff}', '"']).trim(),
        _ => cell.trim(),
    })
}

impl Table<'_> {
    fn list_named_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| column.name.is_some())
    }

    fn count_names(&self) -> usize {
        self.list_named_columns().count()
    }

    /// Whether the header's first name has no role or type, as the key in `Sorted by,Item` has none.
    fn starts_with_field(&self) -> bool {
        self.list_named_columns().next().is_some_and(|column| column.declared_type == ColumnType::Inferred)
    }

    /// Whether the header of `later` is on a later line, differs from this one, and has several names and no number.
    fn may_be_preamble_of(&self, later: &Table) -> bool {
        later.header.line > self.header.line
            && later.count_names() > 1
            && !self.is_repeated_header(&later.header)
            && !list_header_cells(&later.header).any(is_number)
    }

    /// Whether this header is a title or a setting above the header of `later`.
    fn is_preamble_of(&self, later: &Table) -> bool {
        let names = Vec::from_iter(self.columns.iter().filter_map(|column| column.name.as_deref()));
        let [key, _] = names[..] else {
            // A title can be the word "Item", so a header with more names takes precedence.
            return names.len() == 1 && later.count_names() > 1;
        };
        let is_setting = |key: &str| key.ends_with(':') || SETTING_KEYS.contains(&key);
        if is_setting(key) {
            // Any other record with a second cell may be an item.
            let records = self.records.clone().map_while(Result::ok);
            let has_item = records.take_while(|record| record.line < later.header.line).any(|record| {
                let mut cells = list_header_cells(&record).filter(|cell| !cell.is_empty());
                let is_key = |cell: &str| {
                    cell.contains(':') || parse_header(cell).0.as_deref().is_some_and(is_setting)
                };
                !cells.next().is_some_and(is_key) && cells.next().is_some()
            });
            let may_be_column = key.ends_with(':')
                && (later.count_names() <= names.len()
                    || later.columns.iter().any(|column| column.name.as_deref() == Some(key)));
            return later.header.line > self.header.line
                && !self.is_repeated_header(&later.header)
                && !(has_item && may_be_column);
        }
        // Any other key may be a field's name, so a record between the two lines may be an item.
        let next_record = self.records.clone().next().and_then(Result::ok);
        let role_count =
            later.list_named_columns().filter(|column| column.declared_type != ColumnType::Inferred).count();
        self.may_be_preamble_of(later)
            && self.separator == later.separator
            && next_record.is_some_and(|record| record.line == later.header.line)
            && later.records.clone().next().is_some()
            && (role_count > 1 || later.count_names() > names.len())
    }

    /// Concatenated files repeat the header, with its byte order mark.
    fn is_repeated_header(&self, record: &Record) -> bool {
        list_header_cells(record).eq(list_header_cells(&self.header))
    }

    /// Whether `record` has the header's names of the item and board columns. A single name must be in its own column.
    fn is_other_header(&self, record: &Record, are_equal: fn(&str, &str) -> bool) -> bool {
        let list_cells = || list_header_cells(record);
        let list_names = || {
            let columns = self.columns.iter().zip(&self.header.cells).enumerate();
            columns
                .filter(|(_, (column, _))| {
                    matches!(column.declared_type, ColumnType::Board | ColumnType::Item)
                })
                .map(|(index, (_, name))| (index, name.trim()))
        };
        list_names().all(|(index, name)| list_cells().nth(index).is_some_and(|cell| are_equal(cell, name)))
            || (list_names().count() > 1
                && list_names().all(|(_, name)| list_cells().any(|cell| are_equal(cell, name))))
    }

    fn format_record(&self, record: &Record) -> String {
        shorten_value(&record.cells.join(&char::from(self.separator).to_string())).into_owned()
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
        if cell_count < self.named_length {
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
            let is_plain_rounded_id = may_be_rounded_identifier(cell.trim());
            let cell = parse_cell(cell);
            let Some(text) = cell.text() else { continue };
            let column = self.columns.get(index);
            let Some((column, name)) = column.and_then(|column| Some((column, column.name.as_ref()?))) else {
                bail!(
                    "{:?} is in column {}, which has no name. Name the column in the header, or put quotes around \
                     a cell that contains {:?}",
                    shorten_value(text),
                    index + 1,
                    char::from(self.separator),
                );
            };
            let describe_column = || format!("column {:?}", shorten_value(name));
            match column.declared_type {
                ColumnType::Board => row.board = Some(text.to_owned()),
                ColumnType::BoardId => row.board_id = Some(text.to_owned()),
                ColumnType::Item if is_plain_rounded_id => bail!(
                    "item {:?} is an id that a spreadsheet has rounded. Format the column as text and enter the \
                     digits again",
                    shorten_value(text)
                ),
                ColumnType::Item => row.item = Some(text.to_owned()),
                _ => {
                    let warn = |problem: &str| {
                        sink.warn(&format!("a cell of {} {problem}", describe_column()), record.line, text);
                    };
                    match column.convert_cell(&cell, self.separator, warn).with_context(describe_column)? {
                        Some(Value::Int(count)) if column.declared_type == ColumnType::Counter => {
                            row.counters.insert(name.clone(), count);
                        }
                        Some(value) => ensure!(
                            row.fields.insert(name.clone(), value).is_none(),
                            "two columns set the field {:?}. Leave one of the cells empty",
                            shorten_value(name)
                        ),
                        None => {}
                    }
                }
            }
        }
        Ok(row)
    }
}
