//! Sending, listing and acknowledging alerts.

use anyhow::{Context, Result};
use ridgesync::http::client::Client;
use ridgesync::http::types::AlertsQuery;
use ridgesync_core::{AlertId, BoardId, MAX_ALERT_TEXT_LENGTH};

use super::{Fixture, REPEAT_COUNT, Timings};

const SEND_SHORT: &str = "send an alert of 40 bytes to one board";
const SEND_LONG: &str = "send an alert of 1,024 bytes to 100 boards";
const LIST_ONE: &str = "list one alert";
const LIST_MANY: &str = "list about 900 alerts";
const ACKNOWLEDGE: &str = "acknowledge one of them";

const SHORT_TEXT: &str = "Evacuate to the safety zone at point 12.";
const BOARD_COUNT: usize = 100;
/// With the timed ones, they stay within the rate limit.
const UNTIMED_ALERT_COUNT: usize = 850;

pub(super) fn time_library(fixture: &Fixture, timings: &mut Timings) -> Result<()> {
    let Fixture { runtime, node, .. } = fixture;
    time_alerts(
        fixture,
        timings,
        |boards, text| Ok(runtime.block_on(node.send_alert(boards.to_vec(), text, None)).map(drop)?),
        || Ok(node.list_alerts()),
        |id| Ok(runtime.block_on(node.acknowledge_alert(id))?),
    )
}

pub(super) fn time_http(fixture: &Fixture, timings: &mut Timings, client: &Client) -> Result<()> {
    time_alerts(
        fixture,
        timings,
        |boards, text| Ok(client.send_alert(boards, text, None).map(drop)?),
        || Ok(client.list_alerts(&AlertsQuery::default()).map(drop)?),
        |id| Ok(client.acknowledge_alert(id)?),
    )
}

pub(super) fn time_cli(
    fixture: &Fixture,
    timings: &mut Timings,
    run_command: impl Fn(&[&str]) -> Result<()>,
) -> Result<()> {
    let send_alert = |boards: &[BoardId], text: &str| {
        let options = Vec::from_iter(boards.iter().map(|board| format!("--board={board}")));
        run_command(&Vec::from_iter(
            ["alert", "send", text].into_iter().chain(options.iter().map(String::as_str)),
        ))
    };
    time_alerts(
        fixture,
        timings,
        send_alert,
        || run_command(&["alert", "list"]),
        |id| run_command(&["alert", "ack", &id.to_string()]),
    )
}

fn time_alerts<List>(
    Fixture { runtime, node, .. }: &Fixture,
    timings: &mut Timings,
    send_alert: impl Fn(&[BoardId], &str) -> Result<()>,
    list_alerts: impl Fn() -> Result<List>,
    acknowledge_alert: impl Fn(AlertId) -> Result<()>,
) -> Result<()> {
    let boards = Vec::from_iter(node.view().boards().keys().copied().take(BOARD_COUNT));
    send_alert(&boards[..1], SHORT_TEXT)?;
    timings.run_repeatedly(LIST_ONE, &list_alerts)?;
    timings.run_repeatedly(SEND_SHORT, || send_alert(&boards[..1], SHORT_TEXT))?;
    let send_untimed = |_| runtime.block_on(node.send_alert(boards[..1].to_vec(), SHORT_TEXT, None));
    let ids = (0..UNTIMED_ALERT_COUNT).map(send_untimed).collect::<Result<Vec<_>, _>>()?;
    timings.run_repeatedly(SEND_LONG, || send_alert(&boards, &"x".repeat(MAX_ALERT_TEXT_LENGTH)))?;
    timings.run_repeatedly(LIST_MANY, &list_alerts)?;
    let mut ids = ids.into_iter().take(REPEAT_COUNT);
    timings.run_repeatedly(ACKNOWLEDGE, || acknowledge_alert(ids.next().context("no alert remains")?))
}
