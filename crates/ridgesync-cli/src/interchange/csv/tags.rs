//! Recognizes the row of Humanitarian Exchange Language tags that can follow a header.

use anyhow::{Result, bail};

use super::header::ColumnType;
use super::records::Record;
use super::table::Table;

/// The standard hashtags that can describe a column of ids.
const ID_HASHTAGS: [&str; 12] = [
    "activity",
    "beneficiary",
    "contact",
    "event",
    "group",
    "indicator",
    "item",
    "loc",
    "meta",
    "org",
    "output",
    "service",
];

/// The value of `--tags`.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum TagsAction {
    /// Ignore the row
    Skip,
    /// Import the row if it has an item id
    Keep,
}

/// Whether `text` is a hashtag with optional attributes, such as `#adm2 +name`.
pub fn is_tag(text: &str) -> bool {
    let is_token = |token: &str| {
        token.starts_with(|first: char| first.is_ascii_alphabetic())
            && token.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    text.strip_prefix('#').is_some_and(|tokens| tokens.split('+').map(str::trim_end).all(is_token))
}

/// Whether `record`, which directly follows a header of `table`, is a row of tags. Fails if it can also be an item.
pub fn is_tag_row(record: &Record, table: &Table, action: Option<TagsAction>) -> Result<bool> {
    let cells = record.cells.iter().map(|cell| cell.trim()).zip(&table.columns).zip(&table.header.cells);
    let cells = Vec::from_iter(cells.filter(|((cell, _), _)| !cell.is_empty()));
    if !cells.iter().all(|((cell, _), _)| is_tag(cell)) {
        return Ok(false);
    }
    let find_cell = |role| cells.iter().find(|((_, column), _)| column.declared_type == role);
    let Some(((id, _), column_name)) = find_cell(ColumnType::Item) else {
        // A board's name alone is no such row.
        return Ok(
            cells.len() > 1 || find_cell(ColumnType::Board).is_none_or(|((name, _), _)| name.contains('+'))
        );
    };
    match action {
        Some(action) => Ok(action == TagsAction::Skip),
        None if describes_id_column(id, column_name) => Ok(true),
        None if cells.len() == 1 && !id.contains('+') => Ok(false),
        None => bail!(
            "line {}: {:?} can be a row of column tags or an item. Pass --tags skip to ignore it, or --tags keep to \
             import it",
            record.line,
            table.format_record(record),
        ),
    }
}

/// Whether `tag` repeats `column_name`, or is a standard hashtag with an attribute.
fn describes_id_column(tag: &str, column_name: &str) -> bool {
    let hashtag = tag[1..].split('+').next().unwrap_or_default().trim_end();
    hashtag.eq_ignore_ascii_case(column_name.trim()) || (tag.contains('+') && ID_HASHTAGS.contains(&hashtag))
}
