//! Writes rows as CSV that reads back to the same values.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, Write};

use ridgesync::core::items::Value;

use super::cell::escape_text;
use super::header::{ColumnType, format_header};
use super::number::MAX_EXACT_DIGITS;
use crate::interchange::Row;

/// Writes `rows` with a header. A field whose values have several types gets one column per type.
pub fn write_csv(rows: &[Row], output: &mut impl Write) -> io::Result<()> {
    // Maps each column to whether a reader would infer its type and values without a declaration.
    let mut columns: BTreeMap<(bool, &str, ColumnType), bool> = BTreeMap::new();
    for row in rows {
        for (name, value) in &row.fields {
            *columns.entry((false, name, get_column_type(value))).or_insert(true) &= is_inferable(value);
        }
        columns.extend(row.counters.keys().map(|name| ((true, name.as_str(), ColumnType::Counter), false)));
    }
    let has_board_ids = rows.iter().any(|row| row.board_id.is_some());

    // Spreadsheets read a file as UTF-8 only if it starts with a byte order mark.
    write!(output, "\u{feff}board{},item", if has_board_ids { ",board_id" } else { "" })?;
    for (&(is_counter, name, column_type), &is_inferable) in &columns {
        let has_one_type = columns.keys().filter(|key| (key.0, key.1) == (is_counter, name)).count() == 1;
        write!(output, ",{}", quote_cell(&format_header(name, column_type, is_inferable && has_one_type)))?;
    }
    writeln!(output)?;

    for row in rows {
        let format_text = |text: &Option<String>| text.as_deref().map(format_text).unwrap_or_default();
        write!(output, "{}", format_text(&row.board))?;
        if has_board_ids {
            write!(output, ",{}", format_text(&row.board_id))?;
        }
        write!(output, ",{}", format_text(&row.item))?;
        for &(is_counter, name, column_type) in columns.keys() {
            let cell = if is_counter {
                row.counters.get(name).map(i64::to_string)
            } else {
                row.fields.get(name).filter(|value| get_column_type(value) == column_type).map(format_value)
            };
            write!(output, ",{}", cell.unwrap_or_default())?;
        }
        writeln!(output)?;
    }
    Ok(())
}

fn get_column_type(value: &Value) -> ColumnType {
    match value {
        Value::Text(_) => ColumnType::Text,
        Value::Bool(_) => ColumnType::Boolean,
        _ => ColumnType::Number,
    }
}

fn is_inferable(value: &Value) -> bool {
    match value {
        Value::Text(_) | Value::Bool(_) => true,
        Value::Float(float) => float.fract() != 0.0,
        integer => format_value(integer).len() <= MAX_EXACT_DIGITS,
    }
}

fn format_value(value: &Value) -> String {
    match value {
        Value::Text(text) => format_text(text),
        Value::Float(float) if float.fract() == 0.0 => format!("{float:.1}"),
        Value::Float(float) => float.to_string(),
        other => serde_json::json!(other).to_string(),
    }
}

fn format_text(text: &str) -> String {
    quote_cell(&escape_text(text)).into_owned()
}

/// Also quotes the other separators, at which some spreadsheets would split a formula off the text.
fn quote_cell(text: &str) -> Cow<'_, str> {
    if text.contains([',', ';', '\t', '|', '"', '\r', '\n']) {
        format!("\"{}\"", text.replace('"', "\"\"")).into()
    } else {
        text.into()
    }
}
