//! `ridgesync contacts` and `ridgesync holders`: an archive's view of the fleet.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use ridgesync::core::Dot;
use ridgesync::http::client::Client;
use serde_json::json;

use crate::directory::Directory;
use crate::output::{Output, escape_controls, format_list, format_time};

#[derive(clap::Args)]
pub struct ContactsArguments {
    /// Only the devices whose name contains each word of this text
    search: Option<String>,
}

#[derive(clap::Args)]
pub struct HoldersArguments {
    /// The transaction's id, as a commit or `ridgesync history` prints it
    transaction: Dot,
}

pub fn list_contacts(arguments: ContactsArguments, client: &Client, output: Output) -> Result<()> {
    let mut devices = client.list_devices(arguments.search.as_deref())?;
    devices.sort_by_key(|device| device.last_contact_s);
    output.print(&json!({ "devices": devices }), || {
        let mut name_counts = HashMap::<_, usize>::new();
        devices.iter().for_each(|device| *name_counts.entry(&device.name).or_default() += 1);
        let rows = devices.iter().map(|device| {
            let [last_contact, release, board_count, current_as_of] = [
                (device.last_contact_s > 0).then(|| format_time(device.last_contact_s)),
                device.release.clone(),
                device.board_count.map(|count| count.to_string()),
                device.current_as_of_s.map(format_time),
            ]
            .map(|text| text.unwrap_or_else(|| "unknown".to_owned()));
            let number = (name_counts[&device.name] > 1).then(|| format!(" (device:{})", device.device.0));
            let name = device.name.clone()
                + &number.unwrap_or_default()
                + if device.is_revoked { " (revoked)" } else { "" };
            let path = if device.path.is_empty() { "direct".to_owned() } else { device.path.join(", ") };
            [name, last_contact, path, release, board_count, current_as_of]
        });
        format_list(
            ["DEVICE", "LAST CONTACT", "THROUGH", "RELEASE", "BOARDS", "CURRENT AS OF"],
            rows,
            "No devices.",
        )
    })
}

pub fn list_holders(arguments: HoldersArguments, client: &Client, output: Output) -> Result<()> {
    let holders = client.list_holders(arguments.transaction)?;
    let directory = Directory::load_boards(client, holders.tasks.iter().map(|task| task.board))?;
    output.print(&holders, || {
        let groups = [(&holders.unconfirmed, "not confirmed"), (&holders.shown, "shown")].into_iter();
        let rows =
            groups.flat_map(|(names, state)| names.iter().map(move |name| [name.clone(), state.to_owned()]));
        let mut lines = vec![format_list(
            ["DEVICE", "TRANSACTION"],
            rows,
            "No device has reported storing one of its boards.",
        )];
        let names = BTreeSet::from_iter(
            holders.tasks.iter().map(|task| format!("{:?}", directory.get_name(task.board))),
        );
        if !names.is_empty() {
            lines.push(escape_controls(&format!(
                "Its tasks are now on {}.",
                Vec::from_iter(names).join(", ")
            )));
        }
        if !holders.is_complete {
            lines.push(
                "Devices that report to another archive, or that this one has forgotten, are not listed."
                    .to_owned(),
            );
        }
        lines.join("\n")
    })
}
