//! The conditions of `ridgesync find --where`.

use anyhow::{Context, Result, ensure};
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::query_types::QueryRequest;
use ridgesync::http::types::Value;
use ridgesync::query::{Condition, Operand, Operator};
use ridgesync::text::{has_leading_zero, parse_decimal};

use crate::fields::parse_value;
use crate::interchange::parse_header;

/// A longer symbol precedes its prefix.
const OPERATORS: [(&str, Operator); 7] = [
    ("==", Operator::Eq),
    ("!=", Operator::Ne),
    ("<=", Operator::Le),
    (">=", Operator::Ge),
    ("=", Operator::Eq),
    ("<", Operator::Lt),
    (">", Operator::Gt),
];

/// What other languages' operators, such as `<>` and `=~`, would leave at the end of a name or the start of a value.
const OPERATOR_CHARACTERS: [char; 5] = ['=', '!', '<', '>', '~'];

const EXPECTED_FORM: &str = "expected NAME=VALUE, with =, !=, <, <=, > or >=, or 'NAME in A,B'";

/// Splits `text` at its first operator, or without one at ` in `. White space around the parts does not count.
pub fn parse_condition(text: &str) -> Result<Condition> {
    let find_operator = |(index, _)| {
        let (name, rest) = text.split_at(index);
        OPERATORS.iter().find_map(|&(symbol, op)| Some((name, op, rest.strip_prefix(symbol)?)))
    };
    let find_list = || text.split_once(" in ").map(|(name, values)| (name, Operator::In, values));
    let (name, op, value) =
        text.char_indices().find_map(find_operator).or_else(find_list).context(EXPECTED_FORM)?;
    let (name, value) = (name.trim(), value.trim());
    ensure!(!name.is_empty() && !name.ends_with(OPERATOR_CHARACTERS), EXPECTED_FORM);
    ensure!(
        !value.starts_with(OPERATOR_CHARACTERS),
        "{EXPECTED_FORM}. To compare with the text {value:?}, put it in double quotes"
    );
    let value = match op {
        Operator::In => Operand::List(parse_list(value)?),
        _ => Operand::Value(parse_operand(value, op)),
    };
    Ok(Condition { field: name.to_owned(), op, value })
}

/// Reads values that are separated by commas, which may be in brackets or parentheses.
fn parse_list(text: &str) -> Result<Vec<Option<Value>>> {
    let strip = |(open, close)| text.strip_prefix(open)?.strip_suffix(close);
    let text = [('[', ']'), ('(', ')')].into_iter().find_map(strip).unwrap_or(text);
    if text.contains('"') {
        return serde_json::from_str(&format!("[{text}]")).context("a list with quotes must be JSON values");
    }
    Ok(text.split(',').map(|value| parse_operand(value.trim(), Operator::In)).collect())
}

/// For equality a value has the type that `ridgesync item set` gives it. A bound such as `1.50` or `.5` is also a number,
/// but one with a leading zero, such as `0600`, stays text.
fn parse_operand(text: &str, op: Operator) -> Option<Value> {
    let is_bound = !matches!(op, Operator::Eq | Operator::Ne | Operator::In);
    let bound = serde_json::from_str(text)
        .ok()
        .or_else(|| parse_decimal(text))
        .filter(|_| is_bound && !has_leading_zero(text));
    (text != "null").then(|| bound.unwrap_or_else(|| parse_value(text)))
}

/// Replaces `name` by the name that an import gives such a column, if only that one occurs on `boards`.
pub fn resolve_name(client: &Client, boards: Option<&[BoardId]>, name: &mut String) -> Result<()> {
    if let (Some(imported_name), _) = parse_header(name)
        && imported_name != *name
        && !is_name_used(client, boards, name)?
        && is_name_used(client, boards, &imported_name)?
    {
        *name = imported_name;
    }
    Ok(())
}

/// Whether an item of `boards`, by default of all active ones, has a field or a counter `name`.
pub fn is_name_used(client: &Client, boards: Option<&[BoardId]>, name: &str) -> Result<bool> {
    let request = QueryRequest {
        boards: boards.map(Vec::from),
        allow_inactive_boards: true,
        conditions: vec![Condition { field: name.to_owned(), op: Operator::Ne, value: Operand::Value(None) }],
        limit: Some(1),
        ..QueryRequest::default()
    };
    Ok(client.find_rows(&request)?.total_count > 0)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn conditions_are_split_at_their_first_operator() {
        let cases = [
            ("crew=12", "crew", "eq", json!(12)),
            (" crew == \"12\" ", "crew", "eq", json!("12")),
            ("unit=007", "unit", "eq", json!("007")),
            ("status!=done", "status", "ne", json!("done")),
            ("note!=null", "note", "ne", json!(null)),
            ("count<=-2", "count", "le", json!(-2)),
            ("depth>1.50", "depth", "gt", json!(1.5)),
            ("depth<.5", "depth", "lt", json!(0.5)),
            ("shift>=0600", "shift", "ge", json!("0600")),
            ("días in camp>=3", "días in camp", "ge", json!(3)),
            ("note=a<b", "note", "eq", json!("a<b")),
            ("crew in 12, Engine 4,null", "crew", "in", json!([12, "Engine 4", null])),
            ("crew in (12,13)", "crew", "in", json!([12, 13])),
            ("crew in [\"a,b\", 2]", "crew", "in", json!(["a,b", 2])),
        ];
        for (text, field, op, value) in cases {
            assert_eq!(
                json!(parse_condition(text).unwrap()),
                json!({"field": field, "op": op, "value": value})
            );
        }
        for text in ["", "crew", "=12", "crew<>12", "crew=>12", "crew=~1", "crew~=1", "crew in \"a"] {
            assert!(parse_condition(text).is_err(), "{text:?}");
        }
    }
}
