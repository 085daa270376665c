//! `ridgesync revoke` and `ridgesync write-off`: notices that the fleet's key signs and a node spreads.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result, bail, ensure};
use ridgesync::DeviceRecord;
use ridgesync::core::{Dot, DotRange, Notice};
use ridgesync::http::client::{Client, ClientError};
use serde_json::json;

use super::enrollment::FleetDirectory;
use crate::output::Output;

#[derive(clap::Args)]
struct NoticeOptions {
    #[command(flatten)]
    fleet: FleetDirectory,
    /// Do not ask for confirmation on a terminal
    #[arg(long, short)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The device's name or number, from `ridgesync devices`
    device: String,
    #[command(flatten)]
    options: NoticeOptions,
}

#[derive(clap::Args)]
pub struct WriteOffArguments {
    /// The first lost transaction, from `ridgesync status`
    first: Dot,
    /// The last lost transaction of the same writer [default: FIRST]
    last: Option<Dot>,
    #[command(flatten)]
    options: NoticeOptions,
}

pub fn revoke_device(arguments: RevokeArguments, client: &Client, output: Output) -> Result<()> {
    let devices = ridgesync::list_devices(&arguments.options.fleet.path)?;
    let DeviceRecord { device, name, .. } = resolve_device(&devices, &arguments.device)?;
    let subject = format!("device {} ({name:?})", device.0);
    ensure!(
        client.get_status()?.info.device != *device,
        "{subject} is the node that would spread the revocation. Select another with --data-dir"
    );
    arguments.options.submit(Notice::Revocation { device: *device }, &format!("Revoke {subject}"), client)?;
    output.print(&json!({ "device": device, "name": name }), || {
        format!("Revoked {subject}. Other devices refuse it once a sync has brought them this notice.")
    })
}

pub fn write_off_transactions(arguments: WriteOffArguments, client: &Client, output: Output) -> Result<()> {
    let (first, last) = (arguments.first, arguments.last.unwrap_or(arguments.first));
    ensure!(
        first.writer == last.writer && first <= last,
        "LAST {last} must have the writer of FIRST {first}, which is the part before '-', and no lower number"
    );
    let range = DotRange { writer: first.writer, first: first.sequence, last: last.sequence };
    let subject = if first == last {
        format!("transaction {first}")
    } else {
        format!("transactions {first} to {last}")
    };
    arguments.options.submit(Notice::WriteOff { range }, &format!("Write off {subject}"), client)?;
    output.print(&json!({ "first": first.to_string(), "last": last.to_string() }), || {
        format!("Wrote off {subject}. Other devices stop waiting once a sync has brought them this notice.")
    })
}

impl NoticeOptions {
    fn submit(&self, notice: Notice, action: &str, client: &Client) -> Result<()> {
        if !self.yes && io::stdin().is_terminal() {
            write!(io::stderr(), "{action}? This cannot be undone. [y/N] ")?;
            let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(
                ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
                "cancelled, and nothing has changed"
            );
        }
        ridgesync::issue_notice(&self.fleet.path, notice, |signed_notice| {
            match client.submit_notice(&signed_notice) {
                result @ Err(ClientError::Transport { .. }) => {
                    result.context("the notice may not have reached any device, so repeat the command")
                }
                result => Ok(result?),
            }
        })
    }
}

/// A revocation is permanent, so a reference that fits several devices is an error.
fn resolve_device<'a>(devices: &'a [DeviceRecord], reference: &str) -> Result<&'a DeviceRecord> {
    let is_match = |record: &&DeviceRecord| match reference.strip_prefix("device:") {
        Some(number) => number.parse() == Ok(record.device.0),
        None => record.name == reference || reference.parse() == Ok(record.device.0),
    };
    match devices.iter().filter(is_match).collect::<Vec<_>>().as_slice() {
        [] => bail!("no device has the name or number {reference:?}. `ridgesync devices` lists them"),
        &[record] => Ok(record),
        records => {
            let references: Vec<_> =
                records.iter().map(|record| format!("device:{}", record.device.0)).collect();
            bail!("{reference:?} fits several devices. Give one of {}", references.join(", "))
        }
    }
}
