//! The files that an export must not replace, since they can be the only copy of a key or of transactions.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// A directory with one of these is a data directory or a fleet directory.
const KEY_FILE_NAMES: [&str; 4] = ["identity.pem", "authority.pem", "delegate.pem", "enrollment-key.pem"];
const BUNDLE_PREFIX: &str = "ridgesync bundle";
const EXPORT_PREFIXES: [&str; 2] = ["board", "{\"board"];

/// Fails if the regular file at `path` is a bundle, or is in a directory of ridgesync and is no earlier export.
pub(super) fn check_replaceable(path: &Path) -> io::Result<()> {
    let mut bytes = Vec::new();
    File::open(path)?.take(32).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let start = text.trim_start_matches('\u{feff}');
    let has_key = |directory: &&Path| KEY_FILE_NAMES.iter().any(|name| directory.join(name).exists());
    let is_export = EXPORT_PREFIXES.iter().any(|prefix| start.starts_with(prefix));
    let owner = match path.canonicalize()?.ancestors().find(has_key) {
        _ if start.starts_with(BUNDLE_PREFIX) => "is a bundle".to_owned(),
        Some(directory) if !is_export => {
            format!("belongs to the data or fleet directory {}", directory.display())
        }
        _ => return Ok(()),
    };
    Err(io::Error::other(format!("the file exists and {owner}: choose another path")))
}
