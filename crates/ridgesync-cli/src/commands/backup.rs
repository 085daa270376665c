//! `ridgesync backup`, which reads the data directory itself, since the API never gives out the device's key.

use std::path::PathBuf;

use anyhow::Result;
use indicatif::DecimalBytes;

use crate::output::{
    Output, create_progress_bar, escape_controls, format_count, print_warning, set_progress_length,
};

#[derive(clap::Args)]
pub struct BackupArguments {
    /// Where the copy is written, which must be empty or absent
    output_directory: PathBuf,
    /// The device's data directory. Its node may be running
    #[arg(long = "data-dir", value_name = "DIR", env = "RIDGESYNC_DATA_DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn create_backup(
    BackupArguments { output_directory, data_directory, output }: BackupArguments,
) -> Result<()> {
    let bar = create_progress_bar("Copying", None);
    let report =
        ridgesync::create_backup(&data_directory, &output_directory, |copied_bytes, total_bytes| {
            set_progress_length(&bar, Some(total_bytes));
            bar.set_position(copied_bytes);
            bar.set_message(if copied_bytes < total_bytes { "Copying" } else { "Verifying" });
        })?;
    drop(bar);
    if let count @ 1.. = report.incomplete_attachment_count {
        print_warning(&format!(
            "this device has only a part of {}, and so has the backup",
            format_count(count, "attachment")
        ));
    }
    output.print(&report, || {
        format!(
            "Wrote and verified a backup of {} in {} ({}, {}). It holds the device's key: keep it private.",
            escape_controls(&report.info.name),
            output_directory.display(),
            DecimalBytes(report.total_bytes),
            format_count(report.attachment_count, "attachment")
        )
    })
}
