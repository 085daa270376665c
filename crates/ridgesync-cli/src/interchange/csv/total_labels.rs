//! Recognizes the text with which a spreadsheet labels a sum.

use ridgesync::text::fold_name;

/// The words with which spreadsheets label a sum, as [`fold_name`] returns them.
const TOTAL_WORDS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "sum",
    "totales",
    "suma",
    "totale",
    "totaal",
    "somme",
    "summe",
    "gesamt",
    "gesamtergebnis",
    "zwischensumme",
];
/// Words that only qualify a total word.
const QUALIFIERS: [&str; 4] = ["grand", "sub", "general", "sous"];
/// Longer text is not a label.
const MAX_LABEL_LENGTH: usize = 256;

#[derive(PartialEq)]
pub enum Label {
    /// `Total:` or `Grand total`.
    Whole,
    /// `Cache total` or `Total station`.
    Partial,
}

/// Whether a row with the item id `text` could be taken for a row of totals.
pub fn has_total_word(text: &str) -> bool {
    classify_words(text).is_some()
}

pub fn classify_words(text: &str) -> Option<Label> {
    let key = fold_name(Some(text).filter(|text| text.len() <= MAX_LABEL_LENGTH)?);
    let words = || key.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    let is_whole = || words().all(|word| TOTAL_WORDS.contains(&word) || QUALIFIERS.contains(&word));
    words()
        .any(|word| TOTAL_WORDS.contains(&word))
        .then(|| if is_whole() { Label::Whole } else { Label::Partial })
}
