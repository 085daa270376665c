//! The `ridgesync` command: runs a device, and works with a running one through its local API.

mod allocator;
mod client;
mod commands;
mod conditions;
mod directory;
mod fields;
#[cfg(feature = "fleet")]
mod fleet_tools;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod glibc_malloc;
mod input;
mod interchange;
mod item_tables;
mod log_writer;
mod output;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use serde_json::json;

use crate::client::WithClient;
use crate::commands::{
    access, alert, assignment, attachment, backup, board, bundle, compact, conflicts, contacts, enrollment,
    enrollment_request, find, history, item, links, node, notice, peer, status, sync, transaction, watch,
};
use crate::interchange::{export, import};

/// Peer-to-peer sync of task and supply boards, with atomic, causally ordered transactions
#[derive(Parser)]
#[command(name = "ridgesync", version, max_term_width = 110)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small fleet of real processes, play a day's work on it, and check the promises
    #[cfg(feature = "fleet")]
    Demo,
    /// Create a fleet: its certificate authority and device register
    Init(enrollment::FleetArguments),
    /// Create the identity of one device, or of many, in empty data directories
    Enroll(enrollment::EnrollArguments),
    /// Enroll a device whose key never leaves it: request, approve and complete
    #[command(subcommand)]
    Enrollment(enrollment_request::EnrollmentCommand),
    /// Create a directory with which a camp enrolls some tablets, without the fleet's key
    Delegate(enrollment::DelegateArguments),
    /// Run a device until SIGTERM or Ctrl-C
    Node(node::NodeArguments),
    /// List, create, show, search, join, leave, rename and close boards
    Board(WithClient<board::BoardArguments>),
    /// Give a crew a set of boards, and make a tablet follow it
    Assignment(WithClient<assignment::AssignmentArguments>),
    /// Show, create, edit and delete tasks and supplies
    Item(WithClient<item::ItemArguments>),
    /// Find items across boards in one atomic view, and watch how the result changes
    Find(WithClient<find::FindArguments>),
    /// Move a task to another board and draw supplies, in one transaction
    Move(WithClient<transaction::MoveArguments>),
    /// Commit a transaction that is written as JSON
    Commit(WithClient<transaction::CommitArguments>),
    /// Say what became of a write whose response was lost
    Request(WithClient<transaction::RequestArguments>),
    /// Print each change to this device's boards as it happens
    Watch(WithClient<watch::WatchArguments>),
    /// Send, list and acknowledge urgent messages
    Alert(WithClient<alert::AlertArguments>),
    /// Add, fetch and remove the files that fields refer to
    Attachment(WithClient<attachment::AttachmentArguments>),
    /// Exchange changes with another device once
    Sync(WithClient<sync::SyncArguments>),
    /// Exchange changes through a file, where no link exists
    Bundle(WithClient<bundle::BundleArguments>),
    /// List, add and remove the peers that the node keeps dialing, and redial them after a network change
    Peer(WithClient<peer::PeerArguments>),
    /// Show where this device's edits are, whom it has met, what it waits for and what uses its disk
    Status(WithClient<status::StatusArguments>),
    /// List and accept superseded moves, counts below zero and other outcomes of concurrent edits
    Conflicts(WithClient<conflicts::ConflictsArguments>),
    /// List who changed an item, or what a device changed
    History(WithClient<history::HistoryArguments>),
    /// On an archive, list each device's last contact, its path, its release and the age of its boards
    Contacts(WithClient<contacts::ContactsArguments>),
    /// On an archive, list the devices that are known to show a transaction, and those that are not
    Holders(WithClient<contacts::HoldersArguments>),
    /// Show the bytes of each link and day
    Links(WithClient<links::LinksArguments>),
    /// Load boards from a CSV or JSON Lines file
    Import(WithClient<import::ImportArguments>),
    /// Write boards as CSV or JSON Lines
    Export(WithClient<export::ExportArguments>),
    /// Print the address of the web console, with the API token in it
    Console(client::ClientOptions),
    /// Drop the history that an archive stores, to free disk space
    Compact(client::ClientOptions),
    /// Write a verified copy of a data directory, while its node keeps running
    Backup(backup::BackupArguments),
    /// List the devices and delegates of a fleet
    Devices(enrollment::FleetArguments),
    /// Give devices the key of an access group, which the first grant creates
    Grant(WithClient<access::AccessArguments>),
    /// End the grants of devices, and give the rest of their access group a new key
    Withdraw(WithClient<access::AccessArguments>),
    /// List the access groups and their devices
    Groups(client::ClientOptions),
    /// Exclude a lost device or delegate from the fleet, permanently
    Revoke(WithClient<notice::RevokeArguments>),
    /// Declare transactions lost, so that those waiting for them can be shown
    WriteOff(WithClient<notice::WriteOffArguments>),
    /// Generate, run, simulate and check scenarios of a whole fleet
    #[cfg(feature = "fleet")]
    #[command(subcommand)]
    Fleet(Box<ridgesync_fleet::command::FleetCommand>),
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    if matches!(command, Command::Import(_) | Command::Export(_)) {
        allocator::enable_mimalloc();
    }
    match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::ClosedPipe>() => ExitCode::SUCCESS,
        Err(error) => {
            let advice = client::get_advice(&error).map(|advice| format!("\n{advice}")).unwrap_or_default();
            let _ = writeln!(io::stderr(), "error: {}{advice}", output::format_error(&error));
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        #[cfg(feature = "fleet")]
        Command::Demo => fleet_tools::run_demo(),
        Command::Init(arguments) => enrollment::init_fleet(arguments),
        Command::Enroll(arguments) => enrollment::enroll_device(arguments),
        Command::Enrollment(command) => enrollment_request::run_enrollment_command(command),
        Command::Delegate(arguments) => enrollment::create_delegate(arguments),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Board(arguments) => arguments.run(board::run_board_command),
        Command::Assignment(arguments) => arguments.run(assignment::run_assignment_command),
        Command::Item(arguments) => arguments.run(item::run_item_command),
        Command::Find(arguments) => arguments.run(find::find_items),
        Command::Move(arguments) => arguments.run(transaction::move_task),
        Command::Commit(arguments) => arguments.run(transaction::commit_file),
        Command::Request(arguments) => arguments.run(transaction::print_request_outcome),
        Command::Watch(arguments) => arguments.run(watch::watch_changes),
        Command::Alert(arguments) => arguments.run(alert::run_alert_command),
        Command::Attachment(arguments) => arguments.run(attachment::run_attachment_command),
        Command::Sync(arguments) => arguments.run(sync::sync_with_peer),
        Command::Bundle(arguments) => arguments.run(bundle::run_bundle_command),
        Command::Peer(arguments) => arguments.run(peer::run_peer_command),
        Command::Status(arguments) => arguments.run(status::print_status),
        Command::Conflicts(arguments) => arguments.run(conflicts::review_conflicts),
        Command::History(arguments) => arguments.run(history::print_history),
        Command::Contacts(arguments) => arguments.run(contacts::list_contacts),
        Command::Holders(arguments) => arguments.run(contacts::list_holders),
        Command::Links(arguments) => arguments.run(links::list_links),
        Command::Import(arguments) => arguments.run(import::import_file),
        Command::Export(arguments) => arguments.run(export::export_boards),
        Command::Console(options) => options.run(|client, output| {
            // A stopped node or a wrong token is easier to explain here than in the browser.
            client.list_sessions()?;
            output.print(&json!({ "url": client.console_url() }), || client.console_url())
        }),
        Command::Compact(options) => options.run(compact::compact_history),
        Command::Backup(arguments) => backup::create_backup(arguments),
        Command::Devices(arguments) => enrollment::list_devices(arguments),
        Command::Grant(arguments) => arguments.run(access::grant_access),
        Command::Withdraw(arguments) => arguments.run(access::withdraw_access),
        Command::Groups(options) => options.run(access::list_groups),
        Command::Revoke(arguments) => arguments.run(notice::revoke_device),
        Command::WriteOff(arguments) => arguments.run(notice::write_off_transactions),
        #[cfg(feature = "fleet")]
        Command::Fleet(command) => fleet_tools::run_fleet_command(*command),
    }
}
