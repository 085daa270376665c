//! `init`, `enroll` and `devices`, which work on the fleet directory and need no running node.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::output::{Output, escape_controls, format_list, format_role};

#[derive(clap::Args)]
pub struct FleetDirectory {
    /// The directory of the fleet's certificate authority and device register
    #[arg(long = "fleet-dir", value_name = "DIR", env = "RIDGESYNC_FLEET_DIR")]
    pub path: PathBuf,
}

#[derive(clap::Args)]
pub struct FleetArguments {
    #[command(flatten)]
    fleet: FleetDirectory,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct EnrollArguments {
    #[command(flatten)]
    fleet: FleetDirectory,
    /// The new device's data directory, which must be empty or absent
    #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
    data_directory: PathBuf,
    /// The device's name, which other devices see
    #[arg(long)]
    name: String,
    /// Make the device an archive, which stores every board
    #[arg(long = "archive")]
    is_archive: bool,
    #[command(flatten)]
    output: Output,
}

pub fn init_fleet(FleetArguments { fleet, output }: FleetArguments) -> Result<()> {
    ridgesync::init_fleet(&fleet.path)?;
    let path = fleet.path.display().to_string();
    output.print(&json!({ "fleet_directory": path }), || {
        format!("Created a fleet in {path}. It holds the key that enrolls devices: keep it private, and back it up.")
    })
}

pub fn enroll_device(arguments: EnrollArguments) -> Result<()> {
    let EnrollArguments { fleet, data_directory, name, is_archive, output } = arguments;
    let device = ridgesync::enroll_device(&fleet.path, &data_directory, &name, is_archive)?;
    output.print(&json!({ "device": device, "name": name, "is_archive": is_archive }), || {
        let (name, role) = (escape_controls(&name), format_role(is_archive));
        format!("Enrolled {role} {name} as device {} in {}.", device.0, data_directory.display())
    })
}

pub fn list_devices(FleetArguments { fleet, output }: FleetArguments) -> Result<()> {
    let devices = ridgesync::list_devices(&fleet.path)?;
    output.print(&json!({ "devices": devices }), || {
        let rows = devices.iter().map(|record| {
            let state = if record.is_revoked { "revoked" } else { "enrolled" };
            [
                record.device.0.to_string(),
                record.name.clone(),
                format_role(record.is_archive).into(),
                state.into(),
            ]
        });
        format_list(["DEVICE", "NAME", "ROLE", "STATE"], rows, "No devices. `ridgesync enroll` adds one.")
    })
}
