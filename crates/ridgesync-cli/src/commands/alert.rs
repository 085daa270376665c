//! `ridgesync alert`.

use anyhow::{Result, bail, ensure};
use ridgesync::core::{AlertError, AlertId, AlertInfo, RequestOutcome};
use ridgesync::http::client::Client;
use ridgesync::http::types::{AlertResponse, AlertsQuery};
use serde_json::json;

use crate::directory::Directory;
use crate::output::{Output, escape_controls, format_count, format_time};

/// The most boards that the text of an alert names.
const MAX_NAMED_BOARD_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct AlertArguments {
    #[command(subcommand)]
    command: AlertCommand,
}

#[derive(clap::Subcommand)]
enum AlertCommand {
    /// Send a short message that reaches the holders of some boards ahead of transactions
    Send {
        /// The message, at most 1,024 bytes
        text: String,
        /// The name or id of a board whose holders get the alert; further boards may follow
        #[arg(long = "board", value_name = "BOARD", required = true)]
        boards: Vec<String>,
        // An option with several values would take a following `text` for a board.
        #[arg(hide = true, value_name = "BOARD")]
        further_boards: Vec<String>,
        /// Makes a repeated command return the first alert, instead of sending another
        #[arg(long, value_name = "ID")]
        request_id: Option<String>,
    },
    /// List the alerts on this device's boards and those sent here, with who has acknowledged each
    List {
        /// Only those that this device has neither sent nor acknowledged
        #[arg(long)]
        unacknowledged: bool,
        /// Keep printing each alert that arrives, changes or is removed
        #[arg(long)]
        watch: bool,
        /// With --watch, exit after this many alerts
        #[arg(long, value_name = "N", requires = "watch", value_parser = clap::value_parser!(u64).range(1..))]
        count: Option<u64>,
    },
    /// Tell the sender that this device's user has seen an alert
    Ack {
        /// An id from `ridgesync alert list`
        #[arg(value_name = "ID", required = true)]
        ids: Vec<AlertId>,
    },
}

pub fn run_alert_command(arguments: AlertArguments, client: &Client, output: Output) -> Result<()> {
    match arguments.command {
        AlertCommand::Send { text, boards, further_boards, request_id } => {
            send_alert(&text, &[boards, further_boards].concat(), request_id.as_deref(), client, output)
        }
        AlertCommand::List { unacknowledged, watch, count } => {
            let query = AlertsQuery { unacknowledged, ..AlertsQuery::default() };
            if watch {
                watch_alerts(&query, count, client, output)
            } else {
                list_alerts(&query, client, output)
            }
        }
        AlertCommand::Ack { ids } => {
            ids.iter().try_for_each(|id| client.acknowledge_alert(*id))?;
            output.print(&json!({ "acknowledged": ids }), || {
                format!("Acknowledged {}.", format_count(ids.len(), "alert"))
            })
        }
    }
}

fn send_alert(
    text: &str,
    boards: &[String],
    request_id: Option<&str>,
    client: &Client,
    output: Output,
) -> Result<()> {
    let sent_id = match request_id.map(|request_id| client.find_request(request_id)).transpose()?.flatten() {
        Some(RequestOutcome::AlertSent { id }) => Some(id),
        _ => None,
    };
    let directory = match boards {
        [board] => Directory::load_matches(client, board)?,
        _ => Directory::load(client)?,
    };
    let boards = boards.iter().map(|board| directory.resolve_board(board)).collect::<Result<Vec<_>>>();
    let boards = match (boards, sent_id) {
        // A board can have been renamed since the first attempt, so only the text is compared.
        (Err(error), Some(id)) => {
            let mut alerts = client.list_alerts(&AlertsQuery::default())?.alerts.into_iter();
            alerts.find(|alert| alert.id == id).ok_or(error)?.boards
        }
        (boards, _) => boards?,
    };
    let AlertResponse { id, has_other_content } = client.submit_alert(&boards, text, request_id)?;
    ensure!(!has_other_content, AlertError::RequestReused(id));
    output.print(&json!({ "id": id }), || match request_id.filter(|_| sent_id.is_some()) {
        Some(request_id) => {
            format!("Alert {id} was already saved with --request-id {request_id:?}. Nothing was written.")
        }
        None => format!("Saved alert {id}. `ridgesync alert list` shows who has acknowledged it."),
    })
}

fn list_alerts(query: &AlertsQuery, client: &Client, output: Output) -> Result<()> {
    let alerts = client.list_alerts(query)?.alerts;
    let directory = load_named_boards(&alerts, client, output)?;
    output.print(&json!({ "alerts": alerts }), || match alerts.is_empty() {
        true => "No alerts.".to_owned(),
        false => Vec::from_iter(alerts.iter().map(|alert| format_alert(alert, &directory))).join("\n\n"),
    })
}

fn watch_alerts(query: &AlertsQuery, count: Option<u64>, client: &Client, output: Output) -> Result<()> {
    let mut printed_count = 0;
    for alert in client.follow_alerts(query)? {
        let alert = alert?;
        let directory = load_named_boards(std::slice::from_ref(&alert), client, output)?;
        output.print(&alert, || format_alert(&alert, &directory))?;
        printed_count += 1;
        if count == Some(printed_count) {
            return Ok(());
        }
    }
    bail!("the node has stopped")
}

fn load_named_boards(alerts: &[AlertInfo], client: &Client, output: Output) -> Result<Directory> {
    let boards = alerts.iter().flat_map(|alert| alert.boards.iter().copied().take(MAX_NAMED_BOARD_COUNT));
    Directory::load_boards(client, boards.filter(|_| !output.is_json))
}

/// Escapes each line by itself, so that a text cannot imitate the other lines.
fn format_alert(alert: &AlertInfo, directory: &Directory) -> String {
    let named_boards = alert.boards.iter().take(MAX_NAMED_BOARD_COUNT);
    let mut boards =
        Vec::from_iter(named_boards.map(|&board| format!("{:?}", directory.get_name(board)))).join(", ");
    if let other_count @ 1.. = alert.boards.len().saturating_sub(MAX_NAMED_BOARD_COUNT) {
        boards += &format!(" and {other_count} more");
    }
    let revocation = if alert.is_sender_revoked { " (revoked)" } else { "" };
    let state = match alert {
        AlertInfo { is_removed: true, .. } => "  NO LONGER LISTED",
        AlertInfo { is_own: true, is_archived: false, .. } => "  NOT ON AN ARCHIVE YET",
        AlertInfo { is_own: false, is_acknowledged: false, .. } => "  NOT ACKNOWLEDGED",
        _ => "",
    };
    let (time, sender) = (format_time(alert.sent_at_s), &alert.device_name);
    let mut lines = vec![format!("{}  {time}  from {sender}{revocation} to {boards}{state}", alert.id)];
    lines.extend(alert.text.lines().map(|line| format!("  > {line}")));
    let revoked_names = alert.acknowledged_by_revoked.iter().map(|name| format!("{name} (revoked)"));
    lines.push(match &Vec::from_iter(alert.acknowledged_by.iter().cloned().chain(revoked_names))[..] {
        [] => "  No acknowledgement has arrived.".to_owned(),
        names => format!("  Acknowledged by {}", names.join(", ")),
    });
    Vec::from_iter(lines.iter().map(|line| escape_controls(line))).join("\n")
}
