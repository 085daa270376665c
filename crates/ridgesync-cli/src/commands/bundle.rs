//! `ridgesync bundle`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use ridgesync::bundle::{BundleOptions, BundleReport, BundleSummary};
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use serde_json::json;

use crate::directory::Directory;
use crate::input::{open_file, read_bytes};
use crate::output::{Output, escape_controls, format_count, format_time};

/// The most boards that a message names.
const MAX_NAMED_BOARD_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct BundleArguments {
    #[command(subcommand)]
    command: BundleCommand,
    /// A file whose first line is the passphrase that encrypts and decrypts bundles; - is standard input
    #[arg(long = "passphrase-file", value_name = "FILE", global = true)]
    passphrase_path: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum BundleCommand {
    /// Write a signed file with the transactions and attachments that no archive is known to have, and the alerts
    Export {
        /// The file to write; it replaces only a bundle of this device
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Add the whole state of a board, by name or id; may be repeated. A device needs all of its boards in one file
        #[arg(long = "board", value_name = "BOARD")]
        boards: Vec<String>,
        /// Add every board that this device stores
        #[arg(long)]
        all_boards: bool,
        /// Leave out the attachments that no archive is known to have
        #[arg(long)]
        skip_attachments: bool,
    },
    /// Verify and apply a file of another device; repeating that does no harm
    Import {
        /// The file to read
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Then export this file, with the boards and the requested attachments of the device that wrote the first
        #[arg(long = "reply", value_name = "FILE")]
        reply_path: Option<PathBuf>,
    },
}

pub fn run_bundle_command(arguments: BundleArguments, client: &Client, output: Output) -> Result<()> {
    let passphrase = arguments.passphrase_path.as_deref().map(read_passphrase).transpose()?;
    match arguments.command {
        BundleCommand::Export { path, boards, all_boards, skip_attachments } => {
            let directory = if boards.is_empty() {
                Directory::load_boards(client, [])?
            } else {
                Directory::load(client)?
            };
            let boards = boards.iter().map(|board| directory.resolve_board(board)).collect::<Result<_>>()?;
            let summary = client.export_bundle(
                &BundleOptions {
                    boards,
                    all_boards,
                    skip_attachments,
                    passphrase,
                    ..BundleOptions::default()
                },
                &path,
            )?;
            if let count @ 1.. = client.get_status()?.attachments.missing_count {
                crate::output::print_warning(&format!(
                    "no file of this device can have its {}: see `ridgesync attachment requests`",
                    format_count(count, "missing or damaged attachment")
                ));
            }
            output.print(&summary, || format_export(&path, summary))
        }
        BundleCommand::Import { path, reply_path } => {
            let report = client
                .import_bundle(&open_file(&path)?, passphrase.as_deref())
                .with_context(|| format!("cannot import {}", path.display()))?;
            let (mut lines, mut value) = (format_report(&report), json!(report));
            if let Some(path) = reply_path {
                let options = BundleOptions {
                    boards: report.reply_boards.clone(),
                    attachments: report.reply_attachments.clone(),
                    reply_to: Some(report.reply_to.clone()),
                    passphrase,
                    ..BundleOptions::default()
                };
                let summary = client
                    .export_bundle(&options, &path)
                    .context("the import has succeeded, but not the reply")?;
                lines.push(format_export(&path, summary));
                value["reply"] = json!(summary);
            } else if !report.is_archive && report.reply_boards.len() + report.reply_attachments.len() > 0 {
                lines.push(format!(
                    "--reply FILE would send that device {} and {}.",
                    format_count(report.reply_boards.len(), "board"),
                    format_count(report.reply_attachments.len(), "requested attachment"),
                ));
            }
            output.print(&value, || lines.join("\n"))?;
            check_boards(&report, client)
        }
    }
}

fn read_passphrase(path: &Path) -> Result<String> {
    let text =
        String::from_utf8(read_bytes(path)?).with_context(|| format!("{} is not UTF-8", path.display()))?;
    match text.trim_start_matches('\u{feff}').lines().next() {
        None | Some("") => bail!("the first line of {} is empty: expected a passphrase", path.display()),
        Some(line) => Ok(line.to_owned()),
    }
}

fn format_export(path: &Path, summary: BundleSummary) -> String {
    format!(
        "Wrote {} with {}, {}, {} and {}.",
        path.display(),
        format_count(summary.transaction_count, "transaction"),
        format_count(summary.board_count, "board"),
        format_count(summary.alert_count, "alert"),
        format_count(summary.attachment_count, "attachment"),
    )
}

fn format_report(report: &BundleReport) -> Vec<String> {
    let origin = format!("{} of {}", escape_controls(&report.device_name), format_time(report.exported_at_s));
    let mut lines = vec![match report.is_redundant {
        true => format!("The file from {origin} has nothing new for this device."),
        false => format!(
            "Imported the file from {origin}: {}, {}, {} and {}.",
            format_count(report.new_transaction_count, "new transaction"),
            format_count(report.updated_board_count, "updated board"),
            format_count(report.new_alert_count, "new alert"),
            format_count(report.new_attachment_count, "new attachment"),
        ),
    }];
    if let count @ 1.. = report.refused_transaction_count {
        lines.push(format!(
            "The relay budget has no room for {} on other boards.",
            format_count(count, "transaction")
        ));
    }
    if let count @ 1.. = report.refused_attachment_count {
        lines.push(format!(
            "The attachment budget or the disk has no room for {}.",
            format_count(count, "attachment")
        ));
    }
    if let count @ 1.. = report.held_back_count {
        lines.push(format!(
            "Held back until earlier ones arrive: {}. This device's next file asks for those.",
            format_count(count, "transaction")
        ));
    }
    lines
}

/// Fails if the boards in the file could not be applied.
fn check_boards(report: &BundleReport, client: &Client) -> Result<()> {
    let format_boards = |boards: &[BoardId]| -> Result<String> {
        let named = &boards[..boards.len().min(MAX_NAMED_BOARD_COUNT)];
        let directory = Directory::load_boards(client, named.iter().copied())?;
        let mut names =
            Vec::from_iter(named.iter().map(|&board| format!("{:?} ({board})", directory.get_name(board))));
        names.extend((boards.len() > named.len()).then(|| format!("{} more", boards.len() - named.len())));
        Ok(names.join(", "))
    };
    if !report.missing_boards.is_empty() {
        bail!(
            "the file's boards were not applied, since it lacks these boards of this device: {}. Its transactions and alerts are \
             stored. Export it again with those boards, or as the --reply to a file of this device",
            format_boards(&report.missing_boards)?
        );
    } else if !report.unapplied_boards.is_empty() {
        bail!(
            "these boards were not applied, since the file lacks later changes that this device has: {}. Its transactions and \
             alerts are stored. Export a new one, best as the --reply to a file of this device",
            format_boards(&report.unapplied_boards)?
        );
    }
    Ok(())
}
