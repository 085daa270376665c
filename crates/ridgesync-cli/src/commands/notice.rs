//! `ridgesync revoke` and `ridgesync write-off`: notices that the fleet's key signs and a node spreads.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result, ensure};
use ridgesync::core::{Dot, DotRange, Notice};
use ridgesync::http::client::{Client, ClientError};
use serde_json::json;

use super::device_resolver::DeviceResolver;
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
    /// DEVICE is the name of a delegate: revoke every tablet that it has enrolled or can enroll
    #[arg(long = "delegate")]
    is_delegate: bool,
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
    let (fleet_directory, reference) = (&arguments.options.fleet.path, &arguments.device);
    let mut resolved = None;
    let (notice, subject, report) = if arguments.is_delegate {
        let delegates = ridgesync::list_delegates(fleet_directory)?;
        let delegate = delegates.iter().find(|delegate| delegate.name == *reference);
        let ridgesync::DelegateRecord { first, last, .. } = *delegate.with_context(|| {
            format!("no delegate has the name {reference:?}. `ridgesync devices` lists them")
        })?;
        let subject = format!("delegate {reference:?} with devices {} to {}", first.0, last.0);
        (
            Notice::RangeRevocation { first, last },
            subject,
            json!({ "name": reference, "first": first, "last": last }),
        )
    } else {
        let found =
            resolved.insert(DeviceResolver::load(fleet_directory, client)?.resolve_device(reference)?);
        let report = json!({ "device": found.device, "name": found.name });
        (Notice::Revocation { device: found.device }, found.to_string(), report)
    };
    let own_device = client.get_status()?.info.device;
    ensure!(
        notice.get_revoked_devices().is_none_or(|devices| !devices.contains(&own_device)),
        "revoking {subject} would exclude the node that spreads the revocation. Select another with --data-dir"
    );
    arguments.options.submit(notice, &format!("Revoke {subject}"), client)?;
    super::access::withdraw_revoked_devices(fleet_directory, client).context(
        "the revocation is submitted, but its access groups may keep their keys, so repeat the command",
    )?;
    // A repeated command completes the earlier revocation in any case.
    resolved.iter().try_for_each(|found| found.check_not_replaced())?;
    let remark =
        if resolved.is_some_and(|found| found.is_revoked) { ", which was already revoked" } else { "" };
    output.print(&report, || {
        format!(
            "Revoked {subject}{remark}. Other devices refuse it once a sync has brought them this notice."
        )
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
