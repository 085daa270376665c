//! `ridgesync status`.

use std::time::Duration;

use anyhow::Result;
use indicatif::{DecimalBytes, HumanDuration};
use ridgesync::NodeStatus;
use ridgesync::core::{DeviceId, Dot, TransactionState};
use ridgesync::http::client::Client;
use serde_json::json;

use crate::directory::Directory;
use crate::output::{Output, format_count, format_role, format_table};

/// The most peers, joins or held-back transactions that the text lists. `--json` has all.
const MAX_LISTED_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Only say how far this transaction, written on this device, has spread
    transaction: Option<Dot>,
}

pub fn print_status(arguments: StatusArguments, client: &Client, output: Output) -> Result<()> {
    if let Some(id) = arguments.transaction {
        let state = client.get_transaction_state(id)?;
        return output.print(&json!({ "state": state }), || match state {
            TransactionState::Saved => format!("Transaction {id} is saved, and only on this device."),
            TransactionState::Forwarded => {
                format!("Transaction {id} is also on a peer, and not known to be archived.")
            }
            TransactionState::Archived => format!("Transaction {id} has reached an archive."),
        });
    }
    let status = client.get_status()?;
    let directory = (status.replica.joining_board_count > 0).then(|| Directory::load(client)).transpose()?;
    output.print(&status, || {
        let (info, address) = (&status.info, status.listen_address);
        let role = format_role(info.is_archive);
        let listener = match &status.listen_error {
            None => format!("listening on {address}"),
            Some(error) => format!("not listening on {address}, so peers cannot connect: {error}"),
        };
        let sections = [
            ("Device", vec![format!("{} ({role}, device {}), {listener}", info.name, info.device.0)]),
            ("Your edits", describe_edits(&status)),
            ("Boards", describe_boards(&status)),
            ("Joins", describe_joins(&status, directory.as_ref())),
            ("Held back", describe_held_back(&status)),
            ("Missing", describe_missing(&status)),
            ("Peers", describe_peers(&status)),
            ("Disk", describe_disk(&status)),
        ];
        format_table(sections.into_iter().flat_map(|(label, lines)| {
            let labels = [label].into_iter().chain(std::iter::repeat(""));
            labels.zip(lines).map(|(label, line)| [label.to_owned(), line])
        }))
    })
}

fn describe_edits(status: &NodeStatus) -> Vec<String> {
    let local_count = status.replica.unforwarded_count;
    let forwarded_count = status.replica.unarchived_count.saturating_sub(local_count);
    let format_subject = |count| format!("{count} {}", if count == 1 { "is" } else { "are" });
    let mut lines = Vec::new();
    if local_count > 0 {
        lines.push(format!("{} only on this device. Sync to pass edits on.", format_subject(local_count)));
    }
    if forwarded_count > 0 {
        lines.push(format!(
            "{} also on a peer, and not known to be archived.",
            format_subject(forwarded_count)
        ));
    }
    if lines.is_empty() {
        lines.push("None is waiting to reach an archive.".to_owned());
    }
    lines
}

fn describe_boards(status: &NodeStatus) -> Vec<String> {
    let describe_meeting = |is_archive_required: bool| {
        let mut sessions =
            status.sessions.iter().filter(|session| session.is_peer_archive || !is_archive_required);
        if let Some(session) = sessions.find(|session| session.is_current) {
            return Some(format!("{} now", session.peer_name));
        }
        let meeting =
            status.replica.peers.iter().find(|meeting| meeting.is_archive || !is_archive_required)?;
        Some(format!(
            "{} {}",
            get_device_name(status, meeting.device),
            format_age(status, meeting.last_met_s)
        ))
    };
    let mut lines = vec![format!("{} active.", status.replica.active_board_count)];
    lines.push(match (describe_meeting(false), describe_meeting(true)) {
        (None, _) => "Never synced with another device.".to_owned(),
        (Some(any), Some(archive)) if any == archive => format!("Up to date with archive {archive}."),
        (Some(any), Some(archive)) => format!("Up to date with {any}, and with archive {archive}."),
        (Some(any), None) => format!("Up to date with {any}."),
    });
    if status.replica.needs_snapshots {
        lines.push(
            "Peers no longer keep the history that is missing here. Sync again to get snapshots.".to_owned(),
        );
    }
    lines
}

fn describe_joins(status: &NodeStatus, directory: Option<&Directory>) -> Vec<String> {
    let Some(directory) = directory else { return vec!["None open.".to_owned()] };
    let describe_join = |&id| format!("{:?} waits for a sync that brings its data.", directory.get_name(id));
    truncate_lines(status.replica.joining_boards.iter().map(describe_join).collect())
}

fn describe_held_back(status: &NodeStatus) -> Vec<String> {
    let replica = &status.replica;
    let mut lines = Vec::new();
    if replica.held_back_count > 0 {
        let count = format_count(replica.held_back_count, "transaction");
        lines.push(format!("{count} received, and not shown until earlier ones arrive."));
    }
    let causes = replica.blocked.iter().map(|blocked| {
        let (age, author) = (format_age(status, blocked.since_s), blocked.missing.writer.device());
        format!(
            "{}, written {age}, waits for {} from {}.",
            blocked.waiting,
            blocked.missing,
            get_device_name(status, author)
        )
    });
    lines.extend(truncate_lines(causes.collect()));
    if replica.partial_step_count > 0 {
        let count = format_count(replica.partial_step_count, "transaction");
        lines.push(format!("{count} in an unfinished download, which the next sync continues."));
    }
    if lines.is_empty() {
        lines.push("Nothing.".to_owned());
    }
    lines
}

fn describe_missing(status: &NodeStatus) -> Vec<String> {
    let replica = &status.replica;
    if replica.missing_count == 0 {
        return Vec::new();
    }
    let count = format_count(replica.missing_count, "transaction");
    let advice =
        format!("{count} that other devices know of. If no sync brings them, see `ridgesync write-off`.");
    let ranges = replica.missing.iter().map(|range| {
        let author = get_device_name(status, range.first.writer.device());
        match range.first == range.last {
            true => format!("{} from {author}", range.first),
            false => format!("{} to {} from {author}", range.first, range.last),
        }
    });
    [advice].into_iter().chain(truncate_lines(ranges.collect())).collect()
}

fn describe_peers(status: &NodeStatus) -> Vec<String> {
    let sessions = status.sessions.iter().map(|session| {
        let progress = if session.is_current { "up to date" } else { "catching up" };
        format!("{}: connected at {}, {progress}", session.peer_name, session.address)
    });
    let is_connected = |device| status.sessions.iter().any(|session| session.peer == device);
    let meetings =
        status.replica.peers.iter().filter(|meeting| !is_connected(meeting.device)).map(|meeting| {
            format!(
                "{}: last met {}",
                get_device_name(status, meeting.device),
                format_age(status, meeting.last_met_s)
            )
        });
    let lines = truncate_lines(sessions.chain(meetings).collect());
    if lines.is_empty() { vec!["None met. `ridgesync sync HOST:PORT` meets one.".to_owned()] } else { lines }
}

fn describe_disk(status: &NodeStatus) -> Vec<String> {
    let (disk, replica) = (&status.disk, &status.replica);
    let [total, boards, log, other, reclaimable] =
        [disk.total_bytes, disk.board_bytes, disk.log_bytes, disk.other_bytes, disk.reclaimable_bytes]
            .map(DecimalBytes);
    let (relay, custody) = (DecimalBytes(replica.relay_bytes), DecimalBytes(replica.custody_bytes));
    let mut lines = vec![
        format!("{total}: {boards} boards, {log} history, {other} other, {reclaimable} reusable."),
        format!(
            "Of the history, {relay} is carried for others and {custody} is kept until an archive has it."
        ),
    ];
    if disk.is_full {
        lines.push("The disk is full, so nothing is carried for others. Free some space.".to_owned());
    }
    if let Some(error) = &disk.checkpoint_error {
        lines.push(format!("The write-ahead log keeps growing, because checkpoints fail: {error}"));
    }
    lines
}

fn get_device_name(status: &NodeStatus, device: DeviceId) -> String {
    status.device_names.get(&device).cloned().unwrap_or_else(|| format!("device {}", device.0))
}

fn format_age(status: &NodeStatus, time_s: u64) -> String {
    let now_s = jiff::Timestamp::now().as_second().saturating_add(status.clock_offset_s);
    let age_s = u64::try_from(now_s).unwrap_or(0).saturating_sub(time_s);
    if age_s == 0 {
        "just now".to_owned()
    } else {
        format!("{} ago", HumanDuration(Duration::from_secs(age_s)))
    }
}

fn truncate_lines(mut lines: Vec<String>) -> Vec<String> {
    let line_count = lines.len();
    if line_count > MAX_LISTED_COUNT {
        lines.truncate(MAX_LISTED_COUNT);
        lines.push(format!("and {} more, which --json lists", line_count - MAX_LISTED_COUNT));
    }
    lines
}
