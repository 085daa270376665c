//! `init`, `enroll`, `delegate` and `devices`, which work on the fleet directory and need no running node.

use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ridgesync::Enrollment;
use serde_json::json;

use crate::input::read_text;
use crate::output::{Output, escape_controls, format_count, format_list, format_role, shorten_value};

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
    #[arg(
        long = "data-dir",
        value_name = "DIR",
        env = "RIDGESYNC_DATA_DIR",
        required_unless_present = "names_path"
    )]
    data_directory: Option<PathBuf>,
    /// The device's name, which other devices see
    #[arg(long, required_unless_present = "names_path")]
    name: Option<String>,
    /// Enroll one tablet for each line of this file, or of standard input with -
    #[arg(long = "names", value_name = "FILE", requires = "output_directory", conflicts_with_all = ["name", "is_archive"])]
    names_path: Option<PathBuf>,
    /// With --names: the parent of the data directories, each of which has its tablet's name
    #[arg(long = "output-dir", value_name = "DIR", requires = "names_path", conflicts_with = "name")]
    output_directory: Option<PathBuf>,
    /// Make the device an archive, which stores every board
    #[arg(long = "archive")]
    is_archive: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct DelegateArguments {
    /// The delegate's name, such as that of its camp
    name: String,
    /// The number of tablets that it can enroll
    #[arg(long, value_name = "N")]
    count: u32,
    #[command(flatten)]
    fleet: FleetDirectory,
    /// The delegate's directory, which must be empty or absent
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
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
    let EnrollArguments { fleet, data_directory, name, names_path, output_directory, is_archive, output } =
        arguments;
    if let Some((names_path, output_directory)) = names_path.zip(output_directory) {
        return enroll_tablets(&fleet.path, &names_path, &output_directory, output);
    }
    let (data_directory, name) = data_directory.zip(name).context("--data-dir and --name are required")?;
    let device = ridgesync::enroll_device(&fleet.path, &data_directory, &name, is_archive)?;
    output.print(&json!({ "device": device, "name": name, "is_archive": is_archive }), || {
        let (name, role) = (escape_controls(&name), format_role(is_archive));
        format!("Enrolled {role} {name} as device {} in {}.", device.0, data_directory.display())
    })
}

fn enroll_tablets(
    fleet_directory: &Path,
    names_path: &Path,
    output_directory: &Path,
    output: Output,
) -> Result<()> {
    let text = read_text(names_path, encoding_rs::UTF_8, "Save the file as UTF-8")?;
    check_plain_names(&text).with_context(|| format!("{} is not a list of names", names_path.display()))?;
    let (mut enrollments, mut line_numbers) = (Vec::new(), HashMap::new());
    for (line_number, name) in (1..).zip(text.lines().map(str::trim)).filter(|(_, name)| !name.is_empty()) {
        let excerpt = shorten_value(name);
        ensure!(
            Path::new(name).components().eq([Component::Normal(name.as_ref())]),
            "line {line_number}: {excerpt:?} cannot name a directory. Enroll that tablet with --name and --data-dir"
        );
        if let Some(first) = line_numbers.insert(name, line_number) {
            bail!("line {line_number}: {excerpt:?} is also on line {first}");
        }
        enrollments.push(Enrollment {
            data_directory: output_directory.join(name),
            name: name.into(),
            is_archive: false,
        });
    }
    ensure!(!enrollments.is_empty(), "{} has no names", names_path.display());
    let devices = ridgesync::enroll_devices(fleet_directory, &enrollments)?;
    let rows = devices
        .iter()
        .zip(&enrollments)
        .map(|(device, tablet)| json!({ "device": device, "name": tablet.name }));
    output.print(&json!({ "devices": Vec::from_iter(rows) }), || {
        format!("Enrolled {} in {}.", format_count(devices.len(), "tablet"), output_directory.display())
    })
}

/// Refuses a table, a header and comments, since a name in a certificate cannot be corrected.
fn check_plain_names(text: &str) -> Result<()> {
    let lines = Vec::from_iter((1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty()));
    let is_in_all_lines = |separator| lines.iter().all(|(_, line)| line.contains(separator));
    let has_columns = is_in_all_lines(',') || is_in_all_lines(';');
    for (index, (line_number, line)) in lines.iter().enumerate() {
        let fault = if has_columns || line.contains('\t') || line.ends_with([',', ';']) {
            "has a separator of columns"
        } else if line.starts_with(['"', '#']) {
            "is quoted or a comment"
        } else if index == 0 && ["name", "names"].contains(&line.to_lowercase().as_str()) {
            "is a header"
        } else {
            continue;
        };
        bail!(
            "line {line_number}: {:?} {fault}. Keep only one name on each line, or enroll that tablet with --name and --data-dir",
            shorten_value(line)
        );
    }
    Ok(())
}

pub fn create_delegate(arguments: DelegateArguments) -> Result<()> {
    let DelegateArguments { name, count, fleet, output_directory, output } = arguments;
    let delegate = ridgesync::create_delegate(&fleet.path, &output_directory, &name, count)?;
    output.print(&delegate, || {
        format!(
            "Created delegate {} for devices {} to {}. Use {} as --fleet-dir, keep it private, and keep no copy.",
            escape_controls(&name),
            delegate.first.0,
            delegate.last.0,
            output_directory.display()
        )
    })
}

pub fn list_devices(FleetArguments { fleet, output }: FleetArguments) -> Result<()> {
    let devices = ridgesync::list_devices(&fleet.path)?;
    let delegates = ridgesync::list_delegates(&fleet.path)?;
    output.print(&json!({ "devices": devices, "delegates": delegates }), || {
        let format_state = |is_revoked| if is_revoked { "revoked" } else { "enrolled" }.to_owned();
        let rows = devices.iter().map(|record| {
            [
                record.device.0.to_string(),
                record.name.clone(),
                format_role(record.is_archive).into(),
                format_state(record.is_revoked),
            ]
        });
        let rows = rows.chain(delegates.iter().map(|delegate| {
            let indexes = format!("{} to {}", delegate.first.0, delegate.last.0);
            [indexes, delegate.name.clone(), "delegate".to_owned(), format_state(delegate.is_revoked)]
        }));
        format_list(["DEVICE", "NAME", "ROLE", "STATE"], rows, "No devices. `ridgesync enroll` adds one.")
    })
}
