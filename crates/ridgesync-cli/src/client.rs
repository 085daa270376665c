//! The connection to a running node, and advice for its errors.

use std::path::PathBuf;

use anyhow::{Result, bail};
use ridgesync::http::client::{Client, ClientError};

use crate::output::Output;

/// A command's own arguments, and the options of every command that uses the local API.
#[derive(clap::Args)]
pub struct WithClient<A: clap::Args> {
    #[command(flatten)]
    arguments: A,
    #[command(flatten)]
    options: ClientOptions,
}

/// How to reach the node, and how to print its answers.
#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct ClientOptions {
    // It comes first, since parsing a field removes its value and source from the matches.
    #[command(flatten)]
    overridden: OverriddenVariables,
    /// The data directory of a running node, which holds its API address and token
    #[arg(long = "data-dir", value_name = "DIR", global = true, env = "RIDGESYNC_DATA_DIR")]
    data_directory: Option<PathBuf>,
    /// The node's API address, instead of the one in the data directory
    #[arg(long = "api", value_name = "HOST:PORT", global = true, env = "RIDGESYNC_API")]
    api_address: Option<String>,
    /// The API token, instead of the one in the data directory; needs --api
    #[arg(long, global = true, env = "RIDGESYNC_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    output: Output,
}

/// Which of `RIDGESYNC_API` and `RIDGESYNC_TOKEN` yield to a `--data-dir` flag, since they may name another node.
struct OverriddenVariables {
    api_address: bool,
    token: bool,
}

impl clap::FromArgMatches for OverriddenVariables {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        let is_flag = |id| matches.value_source(id) == Some(clap::parser::ValueSource::CommandLine);
        let is_overridden = |id| is_flag("data_directory") && !is_flag(id);
        Ok(Self { api_address: is_overridden("api_address"), token: is_overridden("token") })
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|updated| *self = updated)
    }
}

impl clap::Args for OverriddenVariables {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

impl<A: clap::Args> WithClient<A> {
    /// Runs `command` with its arguments and a client.
    pub fn run(self, command: impl FnOnce(A, &Client, Output) -> Result<()>) -> Result<()> {
        self.options.run(|client, output| command(self.arguments, client, output))
    }
}

impl ClientOptions {
    /// Runs `command` with a client.
    pub fn run(self, command: impl FnOnce(&Client, Output) -> Result<()>) -> Result<()> {
        command(&self.connect()?, self.output)
    }

    pub fn output(&self) -> Output {
        self.output
    }

    /// Creates the client of the selected node.
    pub fn connect(&self) -> Result<Client> {
        let address = self.api_address.as_ref().filter(|_| !self.overridden.api_address);
        let token = self.token.as_ref().filter(|_| !self.overridden.token);
        Ok(match (address, token, &self.data_directory) {
            (Some(address), Some(token), _) => Client::new(address, token.trim()),
            (Some(address), None, Some(directory)) => {
                Client::new(address, &ridgesync::read_api_token(directory)?)
            }
            (None, _, Some(directory)) => Client::from_data_directory(directory)?,
            (_, _, None) => bail!(
                "no device is selected. Pass --data-dir DIR or set RIDGESYNC_DATA_DIR, or pass both --api and --token"
            ),
        })
    }
}

/// Says what to do next about an error of the local API.
pub fn get_advice(error: &anyhow::Error) -> Option<&'static str> {
    let error = error.downcast_ref::<ClientError>()?;
    if matches!(error, ClientError::Transport { .. } | ClientError::DataDirectory { .. }) {
        return Some("Check that the node is running. `ridgesync node --data-dir DIR` starts it.");
    }
    Some(match error.code()? {
        "board_not_replicated" => "Join the board with `ridgesync board join BOARD`, then sync.",
        "board_joining" => "Sync with a device that stores the board: `ridgesync sync HOST:PORT`.",
        "board_forbidden" => "`ridgesync grant DEVICE GROUP` gives access, which arrives with the next sync.",
        "board_closed" => "`ridgesync board reopen BOARD` reopens it on every device.",
        "item_not_found" => "`ridgesync board show BOARD` lists the items of a board.",
        "precondition_failed" => "Nothing was written. `ridgesync item show ITEM` shows the present values.",
        "item_exists" => "Choose another id, or edit the item with `ridgesync item set`.",
        "wrong_item_kind" => "Only tasks move, and only supplies have counters.",
        "unauthorized" => {
            "Check that --api and the token belong to the same device, and that its node is running."
        }
        "storage_full" => "Free disk space, or run `ridgesync compact`. Then repeat the command.",
        "peer_unreachable" => "Check the link, and that the address is the peer's --listen address.",
        "peer_rejected" => {
            "Check that the address is the peer's --listen address, and that both devices are in \
                            `ridgesync devices` and not revoked."
        }
        "wrong_passphrase" => "Pass the passphrase of the export with --passphrase-file.",
        "cursor_expired" => "Read the boards again, and watch without --after.",
        _ => return None,
    })
}
