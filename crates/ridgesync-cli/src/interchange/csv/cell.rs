//! The text of one cell: normalization, and the apostrophe that marks literal text.
//!
//! [`parse_cell`] inverts [`escape_text`] for every text.

use std::borrow::Cow;

use ridgesync::text::compose_text;

use super::formula::{escape_inner_formulas, has_inner_formula, starts_formula, unescape_inner_formulas};
use super::number::is_number;
use super::rules::is_rule;
use super::tags::is_tag;
use super::total_labels::has_total_word;

/// The content of a cell.
pub enum Cell<'a> {
    /// No value.
    Empty,
    /// Text that followed an apostrophe. It is never a number or a boolean.
    Literal(Cow<'a, str>),
    /// Normalized text, which its column's type interprets.
    Plain(Cow<'a, str>),
}

impl Cell<'_> {
    /// The text, unless the cell is empty.
    pub fn text(&self) -> Option<&str> {
        match self {
            Self::Empty => None,
            Self::Literal(text) | Self::Plain(text) => Some(text),
        }
    }
}

/// Removes a leading apostrophe only where [`escape_text`] would add one, so `'tis` keeps its own.
pub fn parse_cell(text: &str) -> Cell<'_> {
    if let Some(escaped) = text.trim_start().strip_prefix('\'') {
        let literal = match unescape_inner_formulas(escaped) {
            Some(literal) => Some(literal).filter(|literal| needs_escape(literal) || is_label(literal)),
            None => needs_leading_escape(escaped).then_some(escaped.into()),
        };
        if let Some(literal) = literal {
            return Cell::Literal(literal);
        }
    }
    Some(normalize_text(text)).filter(|text| !text.is_empty()).map_or(Cell::Empty, Cell::Plain)
}

/// Puts an apostrophe before text that a spreadsheet would evaluate, or that an import would alter.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if needs_escape(text) { format_literal(text).into() } else { text.into() }
}

/// Like [`escape_text`], and keeps the row of `text` from being read as a row of totals, tags or dashes.
pub fn escape_label(text: &str) -> Cow<'_, str> {
    if is_label(text) { format_literal(text).into() } else { escape_text(text) }
}

fn is_label(text: &str) -> bool {
    let unescaped = text.trim_start_matches('\'');
    has_total_word(text) || is_tag(unescaped) || is_rule(unescaped)
}

/// Puts an apostrophe before `text` and before each formula in it.
pub fn format_literal(text: &str) -> String {
    format!("'{}", escape_inner_formulas(text))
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
    if !text.contains('\r') && (text.is_ascii() || !text.contains(no_break_spaces)) {
        return compose_text(text);
    }
    let text = text.replace("\r\n", "\n").replace('\r', "\n").replace(no_break_spaces, " ");
    compose_text(&text).into_owned().into()
}

fn needs_escape(text: &str) -> bool {
    needs_leading_escape(text) || has_inner_formula(text) || text.starts_with('\'') && is_label(text)
}

fn needs_leading_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    // An item named "item" could make its row equal to the header.
    matches!(text, "" | "item")
        || starts_formula(text)
        || normalize_text(text) != text
        || parse_boolean(text).is_some()
        || is_number(text)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::interchange::csv::formula::CELL_BOUNDARIES;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..Default::default() })]

        #[test]
        fn escaped_text_reads_back_and_has_no_formula(text in "([-=+@'\",;|\t\r\n a1]|sum){0,7}") {
            for escaped in [escape_text(&text), escape_label(&text)] {
                let cell = parse_cell(&escaped);
                prop_assert_eq!(cell.text(), Some(&*text));
                for part in escaped.split(CELL_BOUNDARIES) {
                    prop_assert!(!part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']));
                }
                for part in escaped.split(' ') {
                    prop_assert!(part == "=" || !part.starts_with('='));
                }
            }
        }
    }

    #[test]
    fn ordinary_text_is_neither_escaped_nor_unescaped() {
        for text in ["'tis", "a - b", "x = 5", "ask @ana", "Total loss", "a, b; c"] {
            assert_eq!(escape_text(text), text);
        }
        for text in ["'tis", "press '=' or, '-'"] {
            assert_eq!(parse_cell(text).text(), Some(text));
        }
    }
}
