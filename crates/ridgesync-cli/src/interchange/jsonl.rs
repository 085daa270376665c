//! Boards as JSON Lines: one object per item.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use ridgesync::core::items::Value;

use super::csv::{convert_whole_float, split_line};
use super::{Row, RowSink};
use crate::output::shorten_value;

const LINE_FORM: &str =
    r#"Each line is one object, such as {"board":"Tasks","item":"t1","fields":{"title":"Clear road"}}"#;

/// A [`Row`] as other programs write it: with `null` for a missing value, and `40.0` for a count.
#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
struct InputRow {
    board: Option<String>,
    board_id: Option<String>,
    item: Option<String>,
    fields: Option<BTreeMap<String, Option<Value>>>,
    counters: Option<BTreeMap<String, Option<Value>>>,
}

/// Passes each row of `text` to `sink`.
pub fn read_jsonl(text: &str, sink: &mut impl RowSink, progress: &ProgressBar) -> Result<()> {
    let (mut rest, mut line) = (text, 0);
    while !rest.is_empty() {
        let line_text;
        (line_text, rest) = split_line(rest);
        line += 1;
        if !line_text.trim().is_empty() {
            parse_row(line_text)
                .and_then(|row| sink.add_row(line, row))
                .with_context(|| format!("line {line}"))?;
        }
        progress.set_position((text.len() - rest.len()) as u64);
    }
    Ok(())
}

pub fn write_jsonl(rows: &[Row], output: &mut impl Write) -> io::Result<()> {
    rows.iter().try_for_each(|row| {
        serde_json::to_writer(&mut *output, row)?;
        writeln!(output)
    })
}

fn parse_row(text: &str) -> Result<Row> {
    // Serde would also accept an array of the members' values.
    ensure!(text.trim_start().starts_with('{'), "{:?} is not an object. {LINE_FORM}", shorten_value(text));
    ridgesync::check_exact_numbers(text.as_bytes())?;
    ridgesync::check_unique_keys(text.as_bytes())?;
    let InputRow { board, board_id, item, fields, counters } =
        serde_json::from_str(text).map_err(|error| {
            let excerpt = &text[text.floor_char_boundary(error.column().saturating_sub(20))
                ..text.floor_char_boundary(error.column() + 20)];
            anyhow!("{}, near `{excerpt}`. {LINE_FORM}", error.to_string().replace(" line 1 ", " "))
        })?;
    let drop_nulls = |map: Option<BTreeMap<_, _>>| {
        map.into_iter().flatten().filter_map(|(name, value)| Option::zip(Some(name), value))
    };
    let convert_counter = |(name, value): (String, Value)| match convert_whole_float(value) {
        Value::Int(count) => Ok((name, count)),
        other => bail!(
            "counter {name:?} is {}: expected a whole number of at most 64 bits",
            shorten_value(&serde_json::json!(other).to_string())
        ),
    };
    let counters = drop_nulls(counters).map(convert_counter).collect::<Result<_>>()?;
    Ok(Row { board, board_id, item, fields: drop_nulls(fields).collect(), counters })
}
