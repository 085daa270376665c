//! The commands of the Cargo feature `fleet`.

use std::panic::{self, AssertUnwindSafe};

use anyhow::Result;
use ridgesync_fleet::command::FleetCommand;

/// Runs a subcommand of `ridgesync fleet`.
pub fn run_fleet_command(command: FleetCommand) -> Result<()> {
    let uses_mimalloc = match &command {
        FleetCommand::Simulate(_) | FleetCommand::Campaign(_) | FleetCommand::PrepareCatchUp(_) => true,
        FleetCommand::Benchmark(arguments) => !arguments.runs_node_in_process(),
        _ => false,
    };
    if uses_mimalloc {
        crate::allocator::enable_mimalloc();
    }
    run_tool(|| ridgesync_fleet::command::run_command(command))
}

/// Runs `ridgesync demo`.
pub fn run_demo() -> Result<()> {
    run_tool(ridgesync_fleet::demo::run_demo)
}

fn run_tool(tool: impl FnOnce() -> Result<()>) -> Result<()> {
    // The tool did not finish, so this is the status of a process that SIGPIPE has ended.
    catch_print_panic(tool).unwrap_or_else(|| std::process::exit(141))
}

/// Runs `command`, and returns `None` silently if a `println!` in it finds its pipe closed.
///
/// The fleet tools print that way. Unlike SIGPIPE, unwinding stops their child processes and removes their files.
fn catch_print_panic<T>(command: impl FnOnce() -> T) -> Option<T> {
    let is_closed_pipe =
        |message: &str| message.starts_with("failed printing to std") && message.contains("pipe");
    let default_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if !info.payload_as_str().is_some_and(is_closed_pipe) {
            default_hook(info);
        }
    }));
    match panic::catch_unwind(AssertUnwindSafe(command)) {
        Ok(result) => Some(result),
        Err(payload) if payload.downcast_ref::<String>().is_some_and(|message| is_closed_pipe(message)) => {
            None
        }
        Err(payload) => panic::resume_unwind(payload),
    }
}
