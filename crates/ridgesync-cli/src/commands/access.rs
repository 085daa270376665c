//! `ridgesync grant`, `withdraw` and `groups`: who can use the restricted boards of an access group.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use ridgesync::core::{DeviceId, SignedNotice};
use ridgesync::http::client::Client;
use serde_json::json;

use super::device_resolver::{DeviceResolver, ResolvedDevice};
use super::enrollment::FleetDirectory;
use crate::output::{Output, escape_controls, format_count, format_list};

#[derive(clap::Args)]
pub struct AccessArguments {
    /// The devices' names or numbers, from `ridgesync devices`
    #[arg(value_name = "DEVICE", required = true)]
    devices: Vec<String>,
    /// The access group's name
    group: String,
    #[command(flatten)]
    fleet: FleetDirectory,
}

type IssueStatements = fn(&Path, &str, &[DeviceId], &[SignedNotice]) -> ridgesync::Result<Vec<SignedNotice>>;

pub fn grant_access(arguments: AccessArguments, client: &Client, output: Output) -> Result<()> {
    let check_device = |found: &ResolvedDevice| {
        ensure!(!found.is_revoked, "{found} is revoked");
        Ok(())
    };
    change_access(arguments, check_device, ridgesync::grant_access, "Granted", client, output)
}

pub fn withdraw_access(arguments: AccessArguments, client: &Client, output: Output) -> Result<()> {
    change_access(
        arguments,
        ResolvedDevice::check_not_replaced,
        ridgesync::withdraw_access,
        "Withdrew",
        client,
        output,
    )
}

/// Rotates the key of each group that a revoked device is in.
pub fn withdraw_revoked_devices(fleet_directory: &Path, client: &Client) -> Result<()> {
    let known = match client.list_statements() {
        // A node of a release before 0.6 has no access groups.
        Err(error) if error.code() == Some("not_found") => return Ok(()),
        known => known?,
    };
    let statements = ridgesync::withdraw_revoked_devices(fleet_directory, &known)?;
    Ok(client.submit_statements(&statements)?)
}

pub fn list_groups(client: &Client, output: Output) -> Result<()> {
    let groups = client.list_access_groups()?;
    output.print(&json!({ "access_groups": groups }), || {
        let rows = groups.iter().map(|group| {
            let members = Vec::from_iter(group.members.iter().map(|device| device.0.to_string()));
            let access = if group.is_granted { "granted" } else { "forbidden" };
            [group.name.clone(), access.to_owned(), group.epoch.to_string(), members.join(" ")]
        });
        let header = ["GROUP", "THIS DEVICE", "ROTATIONS", "DEVICES"];
        format_list(header, rows, "No access groups. `ridgesync grant` creates one.")
    })
}

fn change_access(
    arguments: AccessArguments,
    check_device: fn(&ResolvedDevice) -> Result<()>,
    issue: IssueStatements,
    verb: &str,
    client: &Client,
    output: Output,
) -> Result<()> {
    let AccessArguments { devices, group, fleet } = arguments;
    let resolver = DeviceResolver::load(&fleet.path, client)?;
    let resolved =
        devices.iter().map(|reference| resolver.resolve_device(reference)).collect::<Result<Vec<_>>>()?;
    resolved.iter().try_for_each(check_device)?;
    let devices = Vec::from_iter(resolved.iter().map(|found| found.device));
    let statements = issue(&fleet.path, &group, &devices, &client.list_statements()?)?;
    client.submit_statements(&statements).context(
        "the fleet directory has recorded the change, but no node may have it, so repeat the command",
    )?;
    let groups = client.list_access_groups()?;
    let group =
        groups.iter().find(|other| other.name == group).context("the node does not list the group")?;
    output.print(group, || {
        format!(
            "{verb} access for {}: {}. Group {} has {}. Other devices learn of this at their next sync.",
            format_count(devices.len(), "device"),
            Vec::from_iter(resolved.iter().map(ResolvedDevice::to_string)).join(", "),
            escape_controls(&group.name),
            format_count(group.members.len(), "device")
        )
    })
}
