//! `ridgesync attachment`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use ridgesync::attachments::{
    AttachmentKey, AttachmentRequestInfo, AttachmentRequestReason, AttachmentState, AttachmentStatus,
};
use ridgesync::core::items::{BlobHash, BlobReference};
use ridgesync::http::client::{AttachmentResponse, Client};
use serde_json::json;

use super::attachment_field::{attach_to_new_field, set_attachment_field};
use crate::directory::Directory;
use crate::input::open_file;
use crate::output::{Output, create_progress_bar, format_count, format_time, set_progress_length};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct AttachmentArguments {
    #[command(subcommand)]
    command: AttachmentCommand,
}

#[derive(clap::Subcommand)]
enum AttachmentCommand {
    /// Store a file of up to 100 MiB, and print the field value that refers to it
    Add {
        /// The file to read
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Also set a field of this item to that value
        #[arg(long)]
        item: Option<String>,
        /// The field's name, which is never encrypted [default: a new field, with the file's name in its value]
        #[arg(long, value_name = "NAME", requires = "item")]
        field: Option<String>,
        /// The item's board, by name or id [default: the only board that shows the item]
        #[arg(long, requires = "item")]
        board: Option<String>,
    },
    /// Write an attachment to a new file, or request it from peers if it is not here
    Get {
        #[command(flatten)]
        reference: Reference,
        /// The file to create
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// Wait this long for the attachment to arrive
        #[arg(long = "wait", value_name = "SECONDS", default_value_t = 0)]
        wait_s: u32,
    },
    /// Say whether an attachment is here, on a peer or on an archive
    Status(Reference),
    /// List the attachments that this device asks its peers for
    Requests,
    /// End requests, so that their attachments no longer count as missing. A complete copy stays
    Cancel {
        /// The attachment's id from `attachment requests`, its hash, or the whole field value
        #[arg(value_name = "ID", value_parser = parse_key, required = true)]
        keys: Vec<AttachmentKey>,
    },
    /// End the request for an attachment, and remove this device's copy
    Remove {
        #[command(flatten)]
        reference: Reference,
        /// Also if it may be the only copy
        #[arg(long)]
        force: bool,
    },
}

#[derive(clap::Args)]
struct Reference {
    /// The attachment's hash, or the whole field value
    #[arg(value_name = "HASH", value_parser = parse_hash)]
    hash: BlobHash,
}

pub fn run_attachment_command(arguments: AttachmentArguments, client: &Client, output: Output) -> Result<()> {
    match arguments.command {
        AttachmentCommand::Add { path, item: None, .. } => {
            let reference =
                client.add_attachment(&open_file(&path)?).with_context(|| describe_failure(&path))?;
            output.print(&reference, || reference.to_string())
        }
        AttachmentCommand::Add { path, item: Some(item), field, board } => {
            let (file, board) =
                (open_file(&path)?, Directory::find_item_board(client, &item, board.as_deref())?);
            // A file for a mistyped item would take up the budget.
            client.get_item(board, &item)?;
            let reference = client.stage_attachment(&file).with_context(|| describe_failure(&path))?;
            let (field, reference, id) = match field {
                Some(field) => {
                    let id = set_attachment_field(client, (board, &item), &field, &reference, &[])?;
                    (field, reference, id)
                }
                None => attach_to_new_field(client, (board, &item), &reference, &path)?,
            };
            let value = json!({"blob": reference.hash(), "size": reference.size(), "field": field, "transaction": id});
            output.print(&value, || {
                format!("Set {field:?} of item {item:?} to {reference} in transaction {id}.")
            })
        }
        AttachmentCommand::Get { reference: Reference { hash }, path, wait_s } => {
            if path.symlink_metadata().is_ok() {
                bail!("{} exists: choose another path", path.display());
            }
            let content = wait_for_attachment(hash, Duration::from_secs(wait_s.into()), client)?;
            let size =
                write_new_file(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
            output.print(&json!({"blob": hash, "size": size}), || {
                format!("Wrote {} ({}).", path.display(), format_size(size))
            })
        }
        AttachmentCommand::Status(Reference { hash }) => {
            let status = client.get_attachment_status(hash)?;
            output.print(&status, || format!("The attachment {}.", describe_status(&status)))
        }
        AttachmentCommand::Requests => {
            let requests = client.list_attachment_requests()?;
            output.print(&json!({"requests": requests}), || match requests.is_empty() {
                true => "This device requests no attachment.".to_owned(),
                false => Vec::from_iter(requests.iter().map(describe_request)).join("\n"),
            })
        }
        AttachmentCommand::Cancel { keys } => {
            let mut requests = client.list_attachment_requests()?;
            let ids = std::collections::BTreeSet::from_iter(keys.iter().map(AttachmentKey::to_string));
            requests.retain(|request| ids.contains(&request.id));
            keys.into_iter().try_for_each(|key| client.cancel_attachment_request(key))?;
            output.print(&json!({"cancelled_count": requests.len()}), || {
                format!("Cancelled {}.", format_count(requests.len(), "open request"))
            })
        }
        AttachmentCommand::Remove { reference: Reference { hash }, force } => {
            client.remove_attachment(hash, force)?;
            output.print(&json!({}), || "This device no longer stores or requests the attachment.".to_owned())
        }
    }
}

fn parse_hash(text: &str) -> Result<BlobHash, String> {
    serde_json::from_str::<BlobReference>(text).map(|reference| reference.hash()).or_else(|_| text.parse())
}

fn parse_key(text: &str) -> Result<AttachmentKey, String> {
    parse_hash(text).map(AttachmentKey::from).or_else(|_| text.parse())
}

fn describe_failure(path: &Path) -> String {
    format!("cannot add {}", path.display())
}

fn describe_request(request: &AttachmentRequestInfo) -> String {
    let reason = match request.reason {
        AttachmentRequestReason::Read => "requested here",
        AttachmentRequestReason::Lost => "damaged or missing here",
        AttachmentRequestReason::Referenced => "referred to by a field",
        AttachmentRequestReason::Carried => "requested by another device",
    };
    let details = [
        request.name.as_ref().map(|name| format!("{name:?}")),
        request.size.map(format_size),
        Some(reason.to_owned()),
        request.since_s.map(|since_s| format!("since {}", format_time(since_s))),
        request.lacks_room.then(|| "no room for it".to_owned()),
    ];
    format!("{}  {}", request.id, Vec::from_iter(details.into_iter().flatten()).join(", "))
}

fn wait_for_attachment(hash: BlobHash, timeout: Duration, client: &Client) -> Result<Box<dyn Read + Send>> {
    let (start, bar) = (Instant::now(), create_progress_bar("Downloading", None));
    loop {
        match client.read_attachment(hash)? {
            AttachmentResponse::Content(content) => return Ok(content),
            AttachmentResponse::Pending(status) if start.elapsed() >= timeout => {
                let remedy =
                    if status.lacks_room { "Make room or raise --attachment-budget, sync" } else { "Sync" };
                bail!("the attachment {}. {remedy}, and repeat this command", describe_status(&status))
            }
            AttachmentResponse::Pending(status) => {
                set_progress_length(&bar, status.size);
                bar.set_position(status.received_bytes);
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Leaves no file after a failure.
fn write_new_file(path: &Path, mut content: impl Read) -> io::Result<u64> {
    let mut file = File::create_new(path)?;
    let result = io::copy(&mut content, &mut file).and_then(|size| file.sync_all().map(|()| size));
    result.inspect_err(|_| drop(fs::remove_file(path)))
}

fn describe_status(status: &AttachmentStatus) -> String {
    match (status.state, status.size) {
        (AttachmentState::Absent, _) => "is not here, and not requested".to_owned(),
        (AttachmentState::Requested, None) => "is requested, and no peer has offered it yet".to_owned(),
        (AttachmentState::Requested, Some(size)) if status.lacks_room => {
            format!(
                "is requested, and the attachment budget or the disk has no room for its {}",
                format_size(size)
            )
        }
        (AttachmentState::Requested, Some(size)) => {
            format!(
                "is requested, and {} of {} are here",
                format_size(status.received_bytes),
                format_size(size)
            )
        }
        (AttachmentState::Saved, _) if status.is_withheld => {
            "is only on this device, and is not sent until a field refers to it".to_owned()
        }
        (AttachmentState::Saved, _) => "is only on this device".to_owned(),
        (AttachmentState::Forwarded, _) => "is here and on a peer, and not known to be archived".to_owned(),
        (AttachmentState::Archived, _) => "is here and on an archive".to_owned(),
    }
}

fn format_size(size: u64) -> String {
    ByteSize(size).display().si().to_string()
}
