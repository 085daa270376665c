//! Recognizes the row of dashes that `sqlcmd` and Markdown put below a header.

use super::records::Record;

/// Whether `text` is dashes, with Markdown's optional colon at each end.
pub fn is_rule(text: &str) -> bool {
    let dashes = text.trim_matches(':');
    !dashes.is_empty() && dashes.bytes().all(|byte| byte == b'-')
}

/// Whether each cell of `record` is empty or a rule. Single dashes alone are values.
pub fn is_rule_row(record: &Record) -> bool {
    let cells = || record.cells.iter().map(|cell| cell.trim());
    cells().all(|cell| cell.is_empty() || is_rule(cell)) && cells().any(|cell| cell.contains("--"))
}
