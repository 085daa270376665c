//! Writes rows as CSV that reads back to the same values.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use ridgesync::core::items::Value;

use super::cell::{escape_label, escape_text};
use super::date::is_respelled_date;
use super::formula::CELL_BOUNDARIES;
use super::header::{ColumnType, format_header};
use super::number::{MAX_EXACT_DIGITS, format_number};
use super::records::MAX_COLUMN_COUNT;
use super::total_labels::{Label, classify_words};
use crate::interchange::Row;

/// Writes a header and the rows of `boards`, which is iterated twice.
pub fn write_csv(
    boards: impl Iterator<Item = io::Result<Vec<Row>>> + Clone,
    output: &mut impl Write,
) -> io::Result<()> {
    let mut layout = Layout::default();
    for rows in boards.clone() {
        rows?.into_iter().for_each(|row| layout.add_columns(row));
    }
    let column_count = layout.count_columns();
    if column_count > MAX_COLUMN_COUNT {
        return Err(io::Error::other(format!(
            "the column count {column_count} exceeds the limit {MAX_COLUMN_COUNT}. Export fewer boards, or pass \
             --format jsonl"
        )));
    }
    layout.write_header(output)?;
    for rows in boards {
        rows?.iter().try_for_each(|row| layout.write_row(row, output))?;
    }
    Ok(())
}

/// The columns of a file. A field whose values have several types gets one column per type.
#[derive(Default)]
struct Layout {
    has_board_ids: bool,
    /// For each name and type, whether a reader would infer the type and values without a declaration.
    fields: BTreeMap<String, BTreeMap<ColumnType, bool>>,
    counters: BTreeSet<String>,
}

impl Layout {
    fn add_columns(&mut self, row: Row) {
        self.has_board_ids |= row.board_id.is_some();
        for (name, value) in row.fields {
            *self.fields.entry(name).or_default().entry(get_column_type(&value)).or_insert(true) &=
                is_inferable(&value);
        }
        self.counters.extend(row.counters.into_keys());
    }

    fn count_columns(&self) -> usize {
        let field_column_count: usize = self.fields.values().map(BTreeMap::len).sum();
        ["board", "item"].len() + usize::from(self.has_board_ids) + field_column_count + self.counters.len()
    }

    fn write_header(&self, output: &mut impl Write) -> io::Result<()> {
        // Spreadsheets read a file as UTF-8 only if it starts with a byte order mark.
        write!(output, "\u{feff}board{},item", if self.has_board_ids { ",board_id" } else { "" })?;
        for (name, types) in &self.fields {
            for (&column_type, &is_inferable) in types {
                write!(
                    output,
                    ",{}",
                    quote_cell(&format_header(name, column_type, is_inferable && types.len() == 1))
                )?;
            }
        }
        for name in &self.counters {
            write!(output, ",{}", quote_cell(&format_header(name, ColumnType::Counter, false)))?;
        }
        writeln!(output)
    }

    fn write_row(&self, row: &Row, output: &mut impl Write) -> io::Result<()> {
        write!(output, "{}", quote_cell(&row.board.as_deref().map(escape_label).unwrap_or_default()))?;
        if self.has_board_ids {
            write!(output, ",{}", row.board_id.as_deref().map(format_text).unwrap_or_default())?;
        }
        write!(output, ",{}", quote_cell(&row.item.as_deref().map(escape_label).unwrap_or_default()))?;
        let has_numeric_id = row.item.as_ref().is_some_and(|id| id.parse::<i128>().is_ok());
        let is_total_label =
            |text: &str| classify_words(text).is_some_and(|label| has_numeric_id || label == Label::Whole);
        for (name, types) in &self.fields {
            for &column_type in types.keys() {
                let value = row.fields.get(name).filter(|value| get_column_type(value) == column_type);
                match value {
                    Some(Value::Text(text)) if is_total_label(text) => {
                        write!(output, ",{}", quote_cell(&escape_label(text)))?
                    }
                    _ => write!(output, ",{}", value.map(format_value).unwrap_or_default())?,
                }
            }
        }
        for name in &self.counters {
            write!(output, ",{}", row.counters.get(name).map(i64::to_string).unwrap_or_default())?;
        }
        writeln!(output)
    }
}

fn get_column_type(value: &Value) -> ColumnType {
    match value {
        Value::Text(_) => ColumnType::Text,
        Value::Bool(_) => ColumnType::Boolean,
        Value::Blob(_) => ColumnType::Blob,
        _ => ColumnType::Number,
    }
}

fn is_inferable(value: &Value) -> bool {
    match value {
        Value::Text(text) => !is_respelled_date(text),
        Value::Bool(_) => true,
        Value::Blob(_) => false,
        Value::Float(float) => float.fract() != 0.0,
        integer => format_value(integer).len() <= MAX_EXACT_DIGITS,
    }
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Text(text) => format_text(text),
        Value::Blob(reference) => quote_cell(&reference.to_string()).into_owned(),
        other => format_number(other),
    }
}

fn format_text(text: &str) -> String {
    quote_cell(&escape_text(text)).into_owned()
}

/// Also quotes the other separators, since some spreadsheets split at several at once.
fn quote_cell(text: &str) -> Cow<'_, str> {
    if text.contains(CELL_BOUNDARIES) || text.contains('"') {
        format!("\"{}\"", text.replace('"', "\"\"")).into()
    } else {
        text.into()
    }
}
