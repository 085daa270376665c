//! Keeps a spreadsheet from evaluating exported text, whichever separator it splits the file at.
//!
//! Quotes protect a cell only under the file's own separator. A spreadsheet that splits `"hose;=6*7"` at semicolons
//! gets the cell `=6*7`, so each such inner formula gets an apostrophe of its own.

use std::borrow::Cow;

const FORMULA_STARTS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
/// The characters at which a spreadsheet may start a cell or a row.
pub const CELL_BOUNDARIES: [char; 6] = [',', ';', '\t', '|', '\r', '\n'];

/// Whether a spreadsheet evaluates a cell that is `text`.
pub fn starts_formula(text: &str) -> bool {
    text.trim_start_matches(is_skipped).starts_with(FORMULA_STARTS)
}

/// Whether splitting `text` at some separator can give a formula.
pub fn has_inner_formula(text: &str) -> bool {
    find_inner_formulas(text).next().is_some()
}

/// Puts an apostrophe before each inner formula.
pub fn escape_inner_formulas(text: &str) -> String {
    let (mut escaped, mut start) = (String::with_capacity(text.len()), 0);
    for offset in find_inner_formulas(text) {
        escaped.extend([&text[start..offset], "'"]);
        start = offset;
    }
    escaped + &text[start..]
}

/// Inverts [`escape_inner_formulas`]. Returns `None` if an inner formula has no apostrophe.
pub fn unescape_inner_formulas(text: &str) -> Option<Cow<'_, str>> {
    let (mut unescaped, mut start) = (String::new(), 0);
    for offset in find_inner_formulas(text) {
        unescaped += text[start..offset].strip_suffix('\'')?;
        start = offset;
    }
    Some(if start == 0 { text.into() } else { (unescaped + &text[start..]).into() })
}

/// Returns the offsets of the inner formulas. Apostrophes before a formula do not affect whether it is one.
fn find_inner_formulas(text: &str) -> impl Iterator<Item = usize> {
    let is_formula = |&(offset, start): &(usize, &str)| {
        let before = text[..offset].trim_end_matches(is_skipped);
        let gap = &text[before.len()..offset];
        // Spaces are a rare separator, and `a - b`, `x = 5` and `ask @ana` are common text.
        let follows_space = start == "=" && gap.contains(' ') && !text[offset + 1..].starts_with(' ');
        before.ends_with(CELL_BOUNDARIES) || follows_space
    };
    text.match_indices(FORMULA_STARTS).filter(is_formula).map(|(offset, _)| offset)
}

/// Whether `character` is an apostrophe, or one that a spreadsheet may drop from the start of a cell.
fn is_skipped(character: char) -> bool {
    matches!(character, '\'' | '"' | '\0')
        || character.is_whitespace() && !CELL_BOUNDARIES.contains(&character)
}
