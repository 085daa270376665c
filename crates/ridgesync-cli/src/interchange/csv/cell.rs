//! The text of one cell: normalization, and the apostrophe that marks literal text.
//!
//! [`parse_cell`] inverts [`escape_text`] for every text.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::number::is_number;

/// The content of a cell.
pub enum Cell<'a> {
    /// No value.
    Empty,
    /// Text that followed an apostrophe. It is never a number or a boolean.
    Literal(&'a str),
    /// Normalized text, which its column's type interprets.
    Plain(Cow<'a, str>),
}

impl Cell<'_> {
    /// The text, unless the cell is empty.
    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Empty => None,
            Self::Literal(text) => Some(text),
            Self::Plain(text) => Some(text),
        }
    }
}

/// Removes a leading apostrophe only where [`escape_text`] would add one, so `'tis` keeps its own.
pub fn parse_cell(text: &str) -> Cell<'_> {
    if let Some(literal) = text.trim_start().strip_prefix('\'').filter(|literal| needs_escape(literal)) {
        return Cell::Literal(literal);
    }
    Some(normalize_text(text)).filter(|text| !text.is_empty()).map_or(Cell::Empty, Cell::Plain)
}

/// Puts an apostrophe before text that a spreadsheet would evaluate, or that an import would alter.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// Reads `true` or `false` in any letter case.
pub fn parse_boolean(text: &str) -> Option<bool> {
    [("true", true), ("false", false)]
        .iter()
        .find(|(name, _)| text.eq_ignore_ascii_case(name))
        .map(|pair| pair.1)
}

/// Trims spaces, and gives line ends, no-break spaces and accented letters one form each.
pub fn normalize_text(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    let no_break_spaces = ['\u{a0}', '\u{202f}'];
    if !text.contains('\r') && (text.is_ascii() || is_nfc(text) && !text.contains(no_break_spaces)) {
        return text.into();
    }
    text.replace("\r\n", "\n").replace('\r', "\n").replace(no_break_spaces, " ").nfc().collect()
}

fn needs_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    // An item named "item" could make its row equal to the header.
    matches!(text, "" | "item")
        || text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
        || normalize_text(text) != text
        || parse_boolean(text).is_some()
        || is_number(text)
}
