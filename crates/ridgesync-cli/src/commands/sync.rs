//! `ridgesync sync`: one meeting, with a progress bar.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{DecimalBytes, ProgressBar};
use ridgesync::http::client::Client;
use ridgesync::http::types::SyncRequest;
use ridgesync::{SessionKind, WaitingCounts};

use crate::output::{
    Output, create_progress_bar, escape_controls, format_count, format_time, set_progress_length,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct SyncArguments {
    /// The peer's --listen address
    #[arg(value_name = "HOST:PORT")]
    address: String,
    /// Download only what this device's own boards need, as on a metered link
    #[arg(long, env = "RIDGESYNC_NO_RELAY", value_parser = clap::builder::FalseyValueParser::new())]
    no_relay: bool,
    /// Download the names of other boards even with --no-relay
    #[arg(long)]
    names: bool,
    /// Neither send nor receive attachments
    #[arg(long)]
    skip_attachments: bool,
    /// Treat the link as an uplink at any rate: leave out the fleet's archived history
    #[arg(long)]
    metered: bool,
    /// Treat the link as a local network at any rate and round trip
    #[arg(long, conflicts_with = "metered")]
    local: bool,
    /// Download the fleet's archived history also on an uplink
    #[arg(long, conflicts_with = "no_relay")]
    courier: bool,
    /// Join this board and download it, also if this device has not heard of it; may be repeated
    #[arg(long, value_name = "BOARD")]
    join: Vec<String>,
    /// Whether to keep the joined boards while they are closed [default: those that are known to be closed, or arrive closed]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true", requires = "join")]
    keep_closed: Option<bool>,
}

pub fn sync_with_peer(arguments: SyncArguments, client: &Client, output: Output) -> Result<()> {
    let SyncArguments {
        address,
        no_relay,
        names,
        skip_attachments,
        metered,
        local,
        courier,
        join,
        keep_closed,
    } = arguments;
    let request = SyncRequest {
        address,
        relay: Some(!no_relay),
        names,
        skip_attachments,
        metered,
        local,
        courier,
        join,
        keep_closed,
        live: false,
    };
    let report = thread::scope(|scope| {
        let (done_sender, done_receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            let progress = create_progress_bar("connecting", None);
            while !progress.is_hidden()
                && done_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
            {
                update_progress(&progress, client);
            }
        });
        let report = client.sync_with_options(&request);
        drop(done_sender);
        report
    })?;
    output.print(&report, || {
        let summary = format!(
            "{} with {} in {:.1} s: sent {} ({}), received {} ({}).",
            if report.complete { "Synced" } else { "Partly synced" },
            escape_controls(&report.peer_name),
            report.duration_ms as f64 / 1000.0,
            format_count(report.entries_sent, "transaction"),
            DecimalBytes(report.bytes_sent),
            format_count(report.entries_received, "transaction"),
            DecimalBytes(report.bytes_received),
        );
        [summary].into_iter().chain(describe_waiting(&report.waiting)).collect::<Vec<_>>().join("\n")
    })?;
    ensure!(
        report.complete,
        "the sync ended early: {}. What has arrived is saved, and the next sync continues from there",
        report.error.as_deref().unwrap_or("the link was cut")
    );
    Ok(())
}

fn describe_waiting(waiting: &WaitingCounts) -> Vec<String> {
    let counts = [
        (waiting.held_back_count, "transaction", "held back until earlier ones arrive"),
        (waiting.joining_board_count, "board", "joined and not received"),
        (
            waiting.unarchived_count + waiting.undelivered_count,
            "transaction",
            "not known to be on an archive",
        ),
        (waiting.unarchived_alert_count, "alert", "not known to be on an archive"),
        (waiting.unarchived_acknowledgement_count, "acknowledgement", "not known to be on an archive"),
        (
            waiting.unarchived_attachment_count + waiting.undelivered_attachment_count,
            "attachment",
            "not known to be on an archive",
        ),
        (waiting.requested_attachment_count, "attachment", "requested and not received"),
        (waiting.missing_attachment_count, "attachment", "missing or damaged on this device"),
    ];
    let counts = counts.into_iter().filter(|(count, ..)| *count > 0);
    let lines =
        counts.map(|(count, noun, state)| format!("Still waiting: {} {state}.", format_count(count, noun)));
    let snapshots = waiting.needs_snapshots.then(|| "Still waiting: new copies of the boards.".to_owned());
    let age = waiting
        .current_as_of_s
        .map(|time_s| format!("The boards have everything that an archive had at {}.", format_time(time_s)));
    lines.chain(snapshots).chain(age).collect()
}

/// Shows the newest meeting. A failed poll is skipped, because the sync request reports the node's errors.
fn update_progress(progress: &ProgressBar, client: &Client) {
    let meetings =
        client.list_sessions().into_iter().flatten().filter(|session| session.kind == SessionKind::Sync);
    let Some(session) = meetings.min_by_key(|session| session.duration_ms) else { return };
    // Only the catch-up on the device's own boards announces its size.
    let length = Some(session.expected_entries).filter(|&count| count > session.entries_received);
    set_progress_length(progress, length);
    progress.set_position(session.entries_received);
    progress.tick();
    progress.set_message(format!(
        "{}, {} in, {} out{}",
        format_count(session.entries_received, "transaction"),
        DecimalBytes(session.bytes_received),
        DecimalBytes(session.bytes_sent),
        if session.is_current { ", own boards are current" } else { "" },
    ));
}
