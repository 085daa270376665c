//! `ridgesync compact`.

use anyhow::Result;
use indicatif::DecimalBytes;
use ridgesync::http::client::Client;
use serde_json::json;

use crate::output::Output;

pub fn compact_history(client: &Client, output: Output) -> Result<()> {
    let previous_log_bytes = client.get_status()?.disk.log_bytes;
    client.compact()?;
    let log_bytes = client.get_status()?.disk.log_bytes;
    output.print(&json!({ "previous_log_bytes": previous_log_bytes, "log_bytes": log_bytes }), || {
        let (before, after) = (DecimalBytes(previous_log_bytes), DecimalBytes(log_bytes));
        format!("History went from {before} to {after}. Transactions that no archive stores are kept.")
    })
}
