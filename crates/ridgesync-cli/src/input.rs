//! Input files.

use std::fs;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, bail};
use encoding_rs::Encoding;

use crate::output::shorten_value;

/// Reads the file at `path`, or standard input if `path` is `-`. A byte order mark overrides `encoding`.
/// `advice` ends the error for text in another encoding.
pub fn read_text(path: &Path, encoding: &'static Encoding, advice: &str) -> Result<String> {
    decode_text(&read_bytes(path)?, encoding, advice)
}

/// Like [`read_text`], for the content `bytes`.
pub fn decode_text(bytes: &[u8], encoding: &'static Encoding, advice: &str) -> Result<String> {
    let (text, encoding, has_errors) = encoding.decode(bytes);
    if has_errors {
        let (index, line) =
            text.lines().enumerate().find(|(_, line)| line.contains('\u{fffd}')).unwrap_or_default();
        let excerpt = shorten_value(line);
        bail!("line {}: {excerpt:?} is not {} text. {advice}", index + 1, encoding.name());
    }
    // A program that reads a byte order mark as text saves the file with two.
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    if path != Path::new("-") {
        return fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
    Ok(bytes)
}

/// Opens the regular file at `path`, whose length is known.
pub fn open_file(path: &Path) -> Result<fs::File> {
    if path.exists() && !path.is_file() {
        bail!("{} is not a file", path.display());
    }
    fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))
}
