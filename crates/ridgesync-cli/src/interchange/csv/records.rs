//! Splits CSV text into records.
//!
//! The `csv` crate does not fit files that people type: it takes a quote after a space as text, and
//! reads an unclosed quote up to the end of the file without an error. Both alter rows silently.

use std::borrow::Cow;

use anyhow::{Result, bail, ensure};

use crate::output::shorten_value;

/// The most cells of one record: eight times the columns of a spreadsheet.
pub const MAX_COLUMN_COUNT: usize = 1 << 17;

/// A record has more than [`MAX_COLUMN_COUNT`] cells.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: the number of cells exceeds the limit {MAX_COLUMN_COUNT}")]
pub struct TooManyCells {
    line: usize,
}

/// One row of cells, without their quotes.
pub struct Record<'a> {
    /// The line that the record starts on, from 1.
    pub line: usize,
    pub cells: Vec<Cow<'a, str>>,
}

/// An iterator over the records that have at least one cell with text. Lines end with LF, CRLF or CR.
#[derive(Clone)]
pub struct Records<'a> {
    rest: &'a str,
    line: usize,
    separator: u8,
}

impl<'a> Records<'a> {
    /// Reads `text`, which starts on `line`. `separator` is an ASCII character.
    pub fn new(text: &'a str, line: usize, separator: u8) -> Self {
        Self { rest: text, line, separator }
    }

    /// The length of the text that has not been read.
    pub fn remaining_length(&self) -> usize {
        self.rest.len()
    }

    /// Reads the next record, even if it is blank.
    pub fn read_record(&mut self) -> Result<Record<'a>> {
        let mut record = Record { line: self.line, cells: Vec::with_capacity(16) };
        loop {
            ensure!(record.cells.len() < MAX_COLUMN_COUNT, TooManyCells { line: record.line });
            record.cells.push(self.read_cell()?);
            match self.rest.strip_prefix(char::from(self.separator)) {
                Some(rest) => self.rest = rest,
                None => break,
            }
        }
        self.rest = split_line(self.rest).1;
        self.line += 1;
        Ok(record)
    }

    /// Reads up to, and not including, the next separator or line end.
    fn read_cell(&mut self) -> Result<Cow<'a, str>> {
        let Some(quoted) = self.rest.trim_start_matches(' ').strip_prefix('"') else {
            return Ok(self.read_unquoted_text().into());
        };
        let start_line = self.line;
        let advice = "Put the cell between two quotes, and write each quote inside it twice";
        let mut length = 0;
        loop {
            let Some(offset) = quoted[length..].find('"') else {
                bail!(
                    "line {start_line}: the quote before {:?} is not closed. {advice}",
                    shorten_value(split_line(quoted).0)
                );
            };
            length += offset;
            if !quoted[length..].starts_with("\"\"") {
                break;
            }
            length += 2;
        }
        let content = &quoted[..length];
        self.line += content.matches(['\r', '\n']).count() - content.matches("\r\n").count();
        self.rest = &quoted[length + 1..];
        let trailer = self.read_unquoted_text();
        if !trailer.trim().is_empty() {
            let (start, trailer) = (shorten_value(split_line(content).0), shorten_value(trailer));
            bail!("line {start_line}: the quoted cell {start:?} is followed by {trailer:?}. {advice}");
        }
        Ok(if content.contains('"') { content.replace("\"\"", "\"").into() } else { content.into() })
    }

    fn read_unquoted_text(&mut self) -> &'a str {
        let length = self.rest.bytes().position(|byte| [self.separator, b'\r', b'\n'].contains(&byte));
        let (text, rest) = self.rest.split_at(length.unwrap_or(self.rest.len()));
        self.rest = rest;
        text
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.rest.is_empty() {
            match self.read_record() {
                Ok(record) if record.cells.iter().all(|cell| cell.trim().is_empty()) => {}
                Ok(record) => return Some(Ok(record)),
                Err(error) => {
                    self.rest = "";
                    return Some(Err(error));
                }
            }
        }
        None
    }
}

/// Returns the first line of `text` without its line end, and the text after it.
pub fn split_line(text: &str) -> (&str, &str) {
    let Some(length) = text.find(['\r', '\n']) else { return (text, "") };
    let rest = &text[length..];
    (&text[..length], rest.strip_prefix("\r\n").unwrap_or(&rest[1..]))
}
