//! `ridgesync status`.

use anyhow::Result;
use indicatif::DecimalBytes;
use ridgesync::NodeStatus;
use ridgesync::core::{DeviceId, Dot, TransactionState};
use ridgesync::http::client::Client;
use serde_json::json;

use crate::directory::Directory;
use crate::output::{Output, format_age, format_count, format_role, format_table};

/// The most peers, joins or held-back transactions that the text lists. `--json` has all.
const MAX_LISTED_COUNT: usize = 8;

const REVOCATION_WARNING: &str =
    "Peers refuse this device, so its edits no longer spread. Contact the fleet's operator.";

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
            ("Revoked", Vec::from_iter(status.is_revoked.then(|| REVOCATION_WARNING.to_owned()))),
            ("Your edits", describe_edits(&status)),
            ("Attachments", describe_attachments(&status)),
            ("Boards", describe_boards(&status)),
            ("Joins", describe_joins(&status, directory.as_ref())),
            ("Held back", describe_held_back(&status)),
            ("Missing", describe_missing(&status)),
            ("Peers", describe_peers(&status)),
            ("Links", describe_links(&status)),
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
        let advice = if status.is_revoked { "" } else { " Sync to pass edits on." };
        lines.push(format!("{} only on this device.{advice}", format_subject(local_count)));
    }
    if forwarded_count > 0 {
        lines.push(format!(
            "{} also on a peer, and not known to be archived.",
            format_subject(forwarded_count)
        ));
    }
    let alert_counts = [
        (status.replica.unarchived_alert_count, "alert"),
        (status.replica.unarchived_acknowledgement_count, "acknowledgement"),
    ];
    for (count, noun) in alert_counts.into_iter().filter(|(count, _)| *count > 0) {
        lines.push(format!("No archive is known to have {} of this device.", format_count(count, noun)));
    }
    if lines.is_empty() {
        lines.push("None is waiting to reach an archive.".to_owned());
    }
    if status.replica.unshared_board_count > 0 {
        lines.push(format!(
            "No peer knows of {}.",
            format_count(status.replica.unshared_board_count, "new board")
        ));
    }
    if status.replica.undelivered_count > 0 {
        let count = format_count(status.replica.undelivered_count, "edit");
        lines.push(format!("This device also holds {count} of others that no archive is known to have."));
    }
    lines
}

fn describe_attachments(status: &NodeStatus) -> Vec<String> {
    let usage = &status.attachments;
    let counts = [
        (usage.unarchived_count, "of this device, not known to be archived"),
        (usage.undelivered_count, "of others, not known to be archived"),
        (usage.requested_count, "requested"),
        (usage.missing_count, "missing or damaged: see `ridgesync attachment requests`"),
        (usage.withheld_count, "not sent, since no field refers to them"),
    ];
    counts
        .into_iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, text)| format!("{count} {text}."))
        .collect()
}

fn describe_boards(status: &NodeStatus) -> Vec<String> {
    let mut lines = vec![format!("{} active.", status.replica.active_board_count)];
    if !status.info.is_archive {
        lines.push(describe_board_age(status.now_s, status.replica.current_as_of_s));
    }
    if let Some(met_s) = status.archive_disconnected_since_s {
        let age = format_age(status.now_s, met_s);
        lines.push(format!("Another archive was last met {age}, and can have later transactions."));
    }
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
        let (age, author) = (format_age(status.now_s, blocked.since_s), blocked.missing.writer.device());
        format!(
            "{}, written {age}, waits for {} from {}.",
            blocked.waiting,
            blocked.missing,
            get_device_name(status, author)
        )
    });
    lines.extend(truncate_lines(causes.collect()));
    if !replica.blocking_boards.is_empty() {
        let count = format_count(replica.blocking_boards.len() as u64, "board");
        lines.push(format!("No peer has had the history of {count}. Sync with an archive, or leave:"));
        lines.extend(truncate_lines(replica.blocking_boards.iter().map(ToString::to_string).collect()));
    }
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
        if session.is_silent {
            return format!(
                "{}: not answering at {}, so the link may be down",
                session.peer_name, session.address
            );
        }
        let progress = if session.is_current { "caught up" } else { "catching up" };
        format!("{}: connected at {}, {progress}", session.peer_name, session.address)
    });
    let is_connected = |device| status.sessions.iter().any(|session| session.peer == device);
    let meetings =
        status.replica.peers.iter().filter(|meeting| !is_connected(meeting.device)).map(|meeting| {
            format!(
                "{}: last met {}",
                get_device_name(status, meeting.device),
                format_age(status.now_s, meeting.last_met_s)
            )
        });
    let failures = status.peer_failures.iter().map(|failure| {
        format!(
            "{}: failing since {}: {}",
            failure.address,
            format_age(status.now_s, failure.since_s),
            failure.message
        )
    });
    let load_failure = status.saved_peers_error.iter().map(|error| {
        format!("The saved peers are not dialed: {error}. Add them again with `ridgesync peer add --save`.")
    });
    let lines = truncate_lines(load_failure.chain(failures).chain(sessions).chain(meetings).collect());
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

/// Says how old the boards are that are current as of `current_as_of_s`.
fn describe_board_age(now_s: u64, current_as_of_s: Option<u64>) -> String {
    match current_as_of_s {
        Some(time_s) => {
            format!("The boards have everything that an archive had {}.", format_age(now_s, time_s))
        }
        None => "The boards have never been compared with an archive, or a clock is wrong, so their age is unknown.".to_owned(),
    }
}

fn describe_links(status: &NodeStatus) -> Vec<String> {
    let sum_bytes = |is_uplink| {
        let links = status.links.iter().filter(|link| link.is_uplink == is_uplink);
        DecimalBytes(links.map(|link| link.bytes_sent + link.bytes_received).sum())
    };
    let (uplink, local) = (sum_bytes(true), sum_bytes(false));
    let quota = status.uplink_quota_bytes.map(|quota_bytes| match uplink.0 >= quota_bytes {
        true => format!(
            "The quota of {} is used up, so uplinks download no relay data.",
            DecimalBytes(quota_bytes)
        ),
        false => format!("The uplink quota is {} a day.", DecimalBytes(quota_bytes)),
    });
    [format!("Today (UTC): {uplink} on uplinks, {local} on local networks.")]
        .into_iter()
        .chain(quota)
        .collect()
}

fn truncate_lines(mut lines: Vec<String>) -> Vec<String> {
    let line_count = lines.len();
    if line_count > MAX_LISTED_COUNT {
        lines.truncate(MAX_LISTED_COUNT);
        lines.push(format!("and {} more, which --json lists", line_count - MAX_LISTED_COUNT));
    }
    lines
}
