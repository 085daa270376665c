//! Column names: `board`, `board_id`, `item`, `count`, and `NAME` or `NAME:TYPE` for the others.

use super::cell::{escape_text, format_literal, normalize_text};
use super::formula::unescape_inner_formulas;
use crate::fields::DEFAULT_COUNTER;

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum ColumnType {
    Board,
    BoardId,
    Item,
    /// A field whose type follows from the cells.
    Inferred,
    Text,
    Number,
    Boolean,
    /// References to attachments, as JSON.
    Blob,
    Counter,
}

/// The types that a header can declare.
const TYPE_NAMES: [(&str, ColumnType); 5] = [
    ("text", ColumnType::Text),
    ("number", ColumnType::Number),
    ("boolean", ColumnType::Boolean),
    ("blob", ColumnType::Blob),
    ("counter", ColumnType::Counter),
];

impl ColumnType {
    /// The suffix that declares this type, if there is one.
    pub fn name(self) -> Option<&'static str> {
        TYPE_NAMES.iter().find(|(_, column_type)| *column_type == self).map(|(name, _)| *name)
    }
}

/// Returns the name and type that the header cell `text` declares. A blank cell has no name.
///
/// A name is put in lower case with `_` for spaces, unless it follows an apostrophe.
pub fn parse_header(text: &str) -> (Option<String>, ColumnType) {
    let text = text.trim();
    let declaration = text.rsplit_once(':').and_then(|(name, suffix)| {
        let declared = TYPE_NAMES.iter().find(|(type_name, _)| suffix.trim().eq_ignore_ascii_case(type_name));
        Some((name, declared?.1))
    });
    let (name, column_type) = declaration.unwrap_or((text, ColumnType::Inferred));
    if let Some(literal) = name.strip_prefix('\'') {
        return (Some(unescape_inner_formulas(literal).unwrap_or(literal.into()).into_owned()), column_type);
    }
    let name = normalize_text(name).to_lowercase().split_whitespace().collect::<Vec<_>>().join("_");
    let column_type = match (name.as_str(), column_type) {
        ("board" | "board_name", ColumnType::Inferred) => ColumnType::Board,
        ("board_id", ColumnType::Inferred) => ColumnType::BoardId,
        ("item" | "item_id", ColumnType::Inferred) => ColumnType::Item,
        (DEFAULT_COUNTER, ColumnType::Inferred) => ColumnType::Counter,
        _ => column_type,
    };
    (Some(name).filter(|name| !name.is_empty()), column_type)
}

/// Returns the shortest header cell that [`parse_header`] reads as `name` and `column_type`.
///
/// The type is left out if `is_inferable` says that the cells imply it.
pub fn format_header(name: &str, column_type: ColumnType, is_inferable: bool) -> String {
    let suffix = column_type.name().unwrap_or_default();
    let is_equivalent = |header: &String| {
        let (parsed_name, parsed_type) = parse_header(header);
        let is_same_type = parsed_type == column_type || is_inferable && parsed_type == ColumnType::Inferred;
        is_same_type && parsed_name.as_deref() == Some(name) && escape_text(name) == name
    };
    let candidates = [name.to_owned(), format!("{name}:{suffix}")];
    candidates.into_iter().find(is_equivalent).unwrap_or_else(|| format!("{}:{suffix}", format_literal(name)))
}
