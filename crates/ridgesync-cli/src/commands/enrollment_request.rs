//! `ridgesync enrollment`: the three steps of enrolling a device whose key never leaves it, and the exchange of certificates.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;

use super::enrollment::FleetDirectory;
use crate::client::ClientOptions;
use crate::input::read_text;
use crate::output::{Output, escape_controls, format_count, format_role, print_note};

#[derive(clap::Subcommand)]
pub enum EnrollmentCommand {
    /// On the new device: create its key, and print a request
    Request {
        /// The new device's data directory, which must be empty or absent
        #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
        data_directory: PathBuf,
        /// The device's name, which other devices see
        #[arg(long)]
        name: String,
        #[command(flatten)]
        output: Output,
    },
    /// With the fleet's or a delegate's directory: enroll the device of a request, and print the approval
    Approve {
        /// The file with the request, or - for standard input
        request: PathBuf,
        #[command(flatten)]
        fleet: FleetDirectory,
        /// Make it join the boards of this device, as last reported to the node of --data-dir
        #[arg(long = "like", value_name = "DEVICE", conflicts_with = "is_archive")]
        replaced_device: Option<String>,
        /// Make the device an archive, which stores every board
        #[arg(long = "archive")]
        is_archive: bool,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// On the new device: store the approval, after which its node can start
    Complete {
        /// The file with the approval, or - for standard input
        approval: PathBuf,
        /// The data directory that made the request
        #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
        data_directory: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// On an enrolled device: print its certificate, which holds no secret
    Certificate {
        /// The device's data directory
        #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
        data_directory: PathBuf,
        #[command(flatten)]
        output: Output,
    },
    /// Record the certificates of devices that a delegate or an earlier release has enrolled, which `grant` needs
    Register {
        /// The file with the certificates, or - for standard input
        certificates: PathBuf,
        #[command(flatten)]
        fleet: FleetDirectory,
        #[command(flatten)]
        output: Output,
    },
}

pub fn run_enrollment_command(command: EnrollmentCommand) -> Result<()> {
    match command {
        EnrollmentCommand::Request { data_directory, name, output } => {
            let request = ridgesync::request_enrollment(&data_directory, &name)?;
            output.print(&json!({ "request": request }), || request.clone())
        }
        EnrollmentCommand::Approve { request, fleet, replaced_device, is_archive, options } => {
            let request = read_message(&request)?;
            let list_boards = |device: String| -> Result<_> {
                let client = options.connect().context("--like needs a running node")?;
                Ok(client.list_device_boards(&device)?)
            };
            let boards = replaced_device.map(list_boards).transpose()?.unwrap_or_default();
            let approved = ridgesync::approve_enrollment(&fleet.path, &request, is_archive, &boards)?;
            options.output().print(&approved, || {
                let (name, index, boards) =
                    (&approved.name, approved.device.0, format_count(boards.len(), "board"));
                print_note(&format!("Approved {name:?} as device {index}, which will join {boards}."));
                approved.approval.clone()
            })
        }
        EnrollmentCommand::Certificate { data_directory, output } => {
            let certificate = ridgesync::export_certificate(&data_directory)?;
            output.print(&json!({ "certificate": certificate }), || certificate.clone())
        }
        EnrollmentCommand::Register { certificates, fleet, output } => {
            let devices = ridgesync::register_certificates(&fleet.path, &read_message(&certificates)?)?;
            output.print(&json!({ "devices": devices }), || {
                format!("Registered {}.", format_count(devices.len(), "device"))
            })
        }
        EnrollmentCommand::Complete { approval, data_directory, output } => {
            let info = ridgesync::complete_enrollment(&data_directory, &read_message(&approval)?)?;
            output.print(&info, || {
                let (name, role) = (escape_controls(&info.name), format_role(info.is_archive));
                format!("Enrolled {role} {name} as device {} of fleet {}.", info.device.0, info.fleet)
            })
        }
    }
}

fn read_message(path: &Path) -> Result<String> {
    read_text(path, encoding_rs::UTF_8, "Copy it again")
}
