//! Recognizes the row of Humanitarian Exchange Language tags that can follow a header.

use super::column::Column;
use super::header::ColumnType;
use super::records::Record;

/// Whether `text` is a hashtag with optional attributes, such as `#adm2 +name`.
pub fn is_tag(text: &str) -> bool {
    let is_token = |token: &str| {
        token.starts_with(|first: char| first.is_ascii_alphabetic())
            && token.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    text.strip_prefix('#').is_some_and(|tokens| tokens.split('+').map(str::trim_end).all(is_token))
}

/// Whether each cell of `record` is a tag or blank. A board's name or an item's id alone is no such row.
pub fn is_tag_row(record: &Record, columns: &[Column]) -> bool {
    let list_cells =
        || record.cells.iter().map(|cell| cell.trim()).zip(columns).filter(|cell| !cell.0.is_empty());
    let is_name = |(cell, column): (&str, &Column)| {
        matches!(column.declared_type, ColumnType::Board | ColumnType::Item) && !cell.contains('+')
    };
    list_cells().all(|(cell, _)| is_tag(cell)) && (list_cells().count() > 1 || !list_cells().any(is_name))
}
