//! Reads rows from CSV in two passes: the first infers each column's type, the second converts the cells.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use ridgesync::core::items::Value;

use super::cell::parse_cell;
use super::column::Column;
use super::header::ColumnType;
use super::number::may_be_rounded_identifier;
use super::options::CsvOptions;
use super::records::{Record, split_line};
use super::rules::is_rule_row;
use super::table::{Table, find_table};
use super::tags::is_tag_row;
use super::totals::{RowKind, Totals};
use crate::fields::DEFAULT_COUNTER;
use crate::interchange::{Row, RowSink};
use crate::output::shorten_value;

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
        "line {} is read as the header. If the header is line {}, pass --header-line {1}",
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
    let (mut min_cell_count, mut totals, mut row_kinds) =
        (usize::MAX, Totals::new(options.totals), HashMap::new());
    let (mut previous_record, mut follows_header, mut ignored_lines) = (None, true, HashSet::new());
    for record in table.records.clone() {
        let record = record?;
        if table.is_repeated_header(&record) {
            follows_header = true;
            continue;
        }
        if follows_header && is_rule_row(&record) {
            let message = "a row of dashes is ignored. If it is an item, put an apostrophe before its id";
            sink.warn(message, record.line, &table.format_record(&record));
            ignored_lines.insert(record.line);
            continue;
        }
        if std::mem::take(&mut follows_header) && is_tag_row(&record, &table, options.tags)? {
            let message =
                "a row of column tags is ignored. If it is an item, put an apostrophe before its id";
            sink.warn(message, record.line, &table.format_record(&record));
            ignored_lines.insert(record.line);
            continue;
        }
        ensure!(
            !table.is_other_header(&record, are_names_equal),
            "line {}: {:?} is a header with other columns than that on line {}. Import each table from its own file, or \
             pass --header-line {0} to ignore the lines above it. If this is an item, put an apostrophe before the id \
             `item`, or import it from JSON Lines",
            record.line,
            table.format_record(&record),
            table.header.line,
        );
        let kind = totals.observe_record(&record, previous_record.as_ref(), &table.columns);
        ensure!(
            kind != RowKind::Ambiguous,
            "line {}: {:?} can be a row of totals or an item. Pass --totals skip to ignore such rows, or --totals keep \
             to import them",
            record.line,
            table.format_record(&record),
        );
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
            previous_record = Some(record);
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
        } else if !table.is_repeated_header(&record) && !ignored_lines.contains(&record.line) {
            if kind == Some(&RowKind::LabeledItem) {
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

impl Table<'_> {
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
