//! `ridgesync history`: who changed an item, and what a device changed.

use anyhow::{Context, Result};
use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::history::{DeviceChangesQuery, HistoryChange, HistoryCursor, ItemHistoryQuery};
use ridgesync::http::client::Client;

use crate::directory::Directory;
use crate::fields::format_value;
use crate::output::{Output, format_list, format_time, print_warning};

#[derive(clap::Args)]
pub struct HistoryArguments {
    #[command(subcommand)]
    command: HistoryCommand,
}

#[derive(clap::Subcommand)]
enum HistoryCommand {
    /// List the changes of an item on all boards that it has been on, and the values that lost a conflict
    Item {
        /// The item's id
        item: String,
        /// The name or id of a board that the item has been on; a deleted item needs it [default: the only board that shows the item]
        #[arg(long)]
        board: Option<String>,
        /// List this many of the latest changes [default: 1000]
        #[arg(long, value_name = "COUNT")]
        limit: Option<usize>,
        /// List the changes before this cursor of an earlier call
        #[arg(long, value_name = "CURSOR")]
        before: Option<HistoryCursor>,
        /// Search for lost values without a bound, which can take minutes in a large fleet
        #[arg(long)]
        exact: bool,
    },
    /// List the transactions of one device
    Device {
        /// The device's name, or its index as #INDEX
        device: String,
        /// The earliest time: 2026-08-01T14:00 (UTC unless it has an offset), a duration such as 48h, or Unix seconds
        #[arg(long, value_name = "TIME", value_parser = check_time)]
        since: Option<String>,
        /// List this many of the earliest transactions [default: 1000]
        #[arg(long, value_name = "COUNT")]
        limit: Option<usize>,
        /// List the transactions after this cursor of an earlier call
        #[arg(long, value_name = "CURSOR")]
        after: Option<HistoryCursor>,
    },
}

pub fn print_history(arguments: HistoryArguments, client: &Client, output: Output) -> Result<()> {
    let load_names = |changes: &[HistoryChange]| {
        Directory::load_boards(
            client,
            changes.iter().flat_map(|change| {
                list_named_boards(&change.ops).chain(list_named_boards(&change.board_ops))
            }),
        )
    };
    let (continuation, is_complete) = match arguments.command {
        HistoryCommand::Item { item, board, limit, before, exact } => {
            let board = Directory::find_item_board(client, &item, board.as_deref())?;
            let page =
                client.read_item_history(board, &ItemHistoryQuery { id: item, limit, before, exact })?;
            let directory = load_names(&page.changes)?;
            output.print(&page, || format_changes(&page.changes, &directory))?;
            if !exact && page.changes.iter().any(|change| change.is_loss_undetermined) {
                print_warning("some changes may have lost a conflict; --exact searches further");
            }
            (page.previous.map(|cursor| format!("--before {cursor}")), page.is_complete)
        }
        HistoryCommand::Device { device, since, limit, after } => {
            let since_s = since.map_or(Ok(0), |text| parse_time(&text, client.get_status()?.now_s))?;
            let query = DeviceChangesQuery { since_s, limit, after };
            let page = client.read_device_changes(&device, &query)?;
            let directory = load_names(&page.changes)?;
            output.print(&page, || format_changes(&page.changes, &directory))?;
            (page.next.map(|cursor| format!("--after {cursor}")), page.is_complete)
        }
    };
    if let Some(option) = continuation {
        print_warning(&format!("there are more changes; repeat the command with {option}"));
    }
    if !is_complete {
        print_warning(
            "this device's log has only part of the history; an archive keeps all that has reached it",
        );
    }
    Ok(())
}

/// One row for each operation, and one for each that lost.
fn format_changes(changes: &[HistoryChange], directory: &Directory) -> String {
    let mut rows = Vec::new();
    for change in changes {
        let device = change.device_name.clone().unwrap_or_else(|| format!("#{}", change.device.0));
        let mut header = [format_time(change.changed_at_s), device, change.transaction.to_string()];
        let losses = change.lost.iter().map(|lost| (&lost.op, format!("LOST to {}: ", lost.winner)));
        for (operation, prefix) in change
            .ops
            .iter()
            .chain(&change.board_ops)
            .map(|operation| (operation, String::new()))
            .chain(losses)
        {
            let ([time, device, transaction], (board, item)) =
                (std::mem::take(&mut header), operation.target());
            let description = prefix + &describe_operation(operation, directory);
            rows.push([time, device, transaction, directory.get_name(board), item.to_owned(), description]);
        }
    }
    format_list(["TIME", "DEVICE", "TRANSACTION", "BOARD", "ITEM", "CHANGE"], rows, "No changes.")
}

/// The boards of `operations`, with the destinations of moves.
pub fn list_named_boards(operations: &[Operation]) -> impl Iterator<Item = BoardId> {
    operations.iter().flat_map(|operation| match operation {
        Operation::Move { board, to, .. } => [*board, *to],
        _ => [operation.target().0; 2],
    })
}

pub fn describe_operation(operation: &Operation, directory: &Directory) -> String {
    let (verb, arguments): (_, Vec<_>) = match operation {
        Operation::Create { fields, counters, .. } => {
            let counters = counters.iter().map(|(name, count)| format!("{name}={count}"));
            let fields = fields.iter().map(|(name, value)| format!("{name}={}", format_value(value)));
            ("create", counters.chain(fields).collect())
        }
        Operation::Set { fields, .. } => {
            let fields = fields.iter().map(|(name, value)| match value {
                Some(value) => format!("{name}={}", format_value(value)),
                None => format!("{name} (removed)"),
            });
            ("set", fields.collect())
        }
        Operation::Add { counter, delta, .. } => ("add", vec![format!("{delta:+} to {counter}")]),
        Operation::Move { to, .. } => ("move to", vec![directory.get_name(*to)]),
        Operation::Delete { .. } => ("delete", Vec::new()),
    };
    format!("{verb} {}", arguments.join(", ")).trim_end().to_owned()
}

/// Checks the syntax of `text` before the node's time is known.
fn check_time(text: &str) -> Result<String> {
    parse_time(text, 0).map(|_| text.to_owned())
}

/// Returns Unix seconds. A duration is subtracted from `now_s`, the node's time.
fn parse_time(text: &str, now_s: u64) -> Result<u64> {
    let now = jiff::Timestamp::from_second(now_s.try_into()?)?.to_zoned_datetime(jiff::tz::TimeZone::UTC);
    let parse_timestamp = || {
        let subtract_span = || now.checked_sub(text.parse::<jiff::Span>()?.abs());
        let parse_utc = || text.parse::<jiff::civil::DateTime>()?.to_zoned_datetime(jiff::tz::TimeZone::UTC);
        text.parse::<jiff::Timestamp>()
            .or_else(|_| parse_utc().or_else(|_| subtract_span()).map(|time| time.timestamp()))
            .ok()
    };
    // A date comes first, since `20260801` is also a number.
    let time_s =
        parse_timestamp().map(|time| time.as_second().max(0).unsigned_abs()).or_else(|| text.parse().ok());
    time_s.context("expected a time such as 2026-08-01T14:00, a duration such as 48h, or Unix seconds")
}

#[cfg(test)]
mod tests {
    use super::parse_time;

    #[test]
    fn times_are_utc_unless_they_have_an_offset() {
        for text in ["86400", "19700102", "1970-01-02", "1970-01-02T00:00", "1970-01-02T02:00+02:00"] {
            assert_eq!(parse_time(text, 500_000).unwrap(), 86_400, "{text}");
        }
        assert_eq!(["2d", "24h", "9d"].map(|text| parse_time(text, 500_000).unwrap()), [327_200, 413_600, 0]);
        assert!(parse_time("yesterday", 500_000).is_err());
    }
}
