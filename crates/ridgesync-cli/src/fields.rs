//! Fields and counters as the command line reads and prints them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ridgesync::core::items::Value;
use serde_json::json;

/// The counter that commands use unless told otherwise.
pub const DEFAULT_COUNTER: &str = "count";

/// Reads `NAME=VALUE`.
pub fn parse_field(text: &str) -> Result<(String, Value)> {
    let (name, value) = text
        .split_once('=')
        .filter(|(name, _)| !name.is_empty())
        .context("expected NAME=VALUE, such as status=done")?;
    Ok((name.to_owned(), parse_value(value)))
}

/// A value gets a type other than text only if its JSON form is what was typed, so `007` and `1.10` stay text.
pub fn parse_value(text: &str) -> Value {
    let is_exact = |typed: &Value| matches!(typed, Value::Text(_)) || format_value(typed) == text;
    serde_json::from_str(text).ok().filter(is_exact).unwrap_or_else(|| text.into())
}

/// Fails if `fields`, which come from `parameter`, give one name two values: the map could keep only one.
pub fn collect_fields<V: PartialEq>(
    parameter: &str,
    fields: impl IntoIterator<Item = (String, V)>,
) -> Result<BTreeMap<String, V>> {
    let mut values = BTreeMap::new();
    for (name, value) in fields {
        ensure!(
            values.get(&name).is_none_or(|earlier| *earlier == value),
            "field {name:?} has two different values in {parameter}: expected one"
        );
        values.insert(name, value);
    }
    Ok(values)
}

/// Formats text without quotes, and other values as JSON.
pub fn format_value(value: &Value) -> String {
    match value {
        Value::Text(text) => text.clone(),
        other => json!(other).to_string(),
    }
}
