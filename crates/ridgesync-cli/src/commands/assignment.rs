//! `ridgesync assignment`: the boards that dispatch gives a crew, and the tablets that follow them.

use anyhow::Result;
use ridgesync::FollowRequest;
use ridgesync::core::BoardId;
use ridgesync::http::client::Client;
use ridgesync::http::types::AssignmentRequest;
use serde_json::json;

use super::transaction::print_earlier_commit;
use crate::directory::{Directory, format_state};
use crate::output::{Output, format_list, print_warning};

#[derive(clap::Args)]
pub struct AssignmentArguments {
    #[command(subcommand)]
    command: AssignmentCommand,
}

#[derive(clap::Subcommand)]
enum AssignmentCommand {
    /// List the followed assignments and those of this device's boards, with the state of each assigned board here
    List {
        /// Only the assignment of this board
        crew: Option<String>,
    },
    /// Make these boards the whole assignment of a crew's board
    Set(ChangeArguments),
    /// Add boards to the assignment of a crew's board
    Add(ChangeArguments),
    /// Remove boards from the assignment of a crew's board, so that its followers leave them
    Remove(ChangeArguments),
    /// Make this tablet store a crew's board, and join and leave boards with its assignment
    Follow {
        /// The names or ids of the crews' boards
        #[arg(value_name = "CREW", required = true)]
        crews: Vec<String>,
    },
    /// End following. The tablet keeps its boards
    Unfollow {
        /// The names or ids of the crews' boards
        #[arg(value_name = "CREW", required = true)]
        crews: Vec<String>,
        /// Also leave the crews' boards and the assigned ones
        #[arg(long)]
        leave: bool,
    },
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// The name or id of the crew's board, which this device must store
    crew: String,
    /// Board names or ids, which this device need not store
    #[arg(value_name = "BOARD", required = true)]
    boards: Vec<String>,
    /// Makes a retry safe: a second request with this id writes nothing
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
}

pub fn run_assignment_command(arguments: AssignmentArguments, client: &Client, output: Output) -> Result<()> {
    let directory = Directory::load(client)?;
    let resolve_boards = |references: &[String]| -> Result<Vec<_>> {
        references.iter().map(|reference| directory.resolve_board(reference)).collect()
    };
    let change_assignment =
        |arguments: ChangeArguments, build_request: fn(Vec<BoardId>) -> AssignmentRequest| {
            if print_earlier_commit(arguments.request_id.as_deref(), client, output)? {
                return Ok(());
            }
            let crew = directory.resolve_active_board(&arguments.crew)?;
            let request = AssignmentRequest {
                request_id: arguments.request_id,
                ..build_request(resolve_boards(&arguments.boards)?)
            };
            let id = client.change_assignment(crew, &request)?;
            output.print(&json!({ "id": id }), || {
                format!("Saved transaction {id}. Each follower applies it when a sync brings it.")
            })
        };
    let follow_assignments = |request| {
        client.follow_assignments(&request)?;
        print_assignments(None, client, output)
    };
    match arguments.command {
        AssignmentCommand::List { crew } => {
            print_assignments(crew.map(|crew| directory.resolve_board(&crew)).transpose()?, client, output)
        }
        AssignmentCommand::Set(arguments) => change_assignment(arguments, |boards| AssignmentRequest {
            boards: Some(boards),
            ..Default::default()
        }),
        AssignmentCommand::Add(arguments) => {
            change_assignment(arguments, |add| AssignmentRequest { add, ..Default::default() })
        }
        AssignmentCommand::Remove(arguments) => {
            change_assignment(arguments, |remove| AssignmentRequest { remove, ..Default::default() })
        }
        AssignmentCommand::Follow { crews } => {
            follow_assignments(FollowRequest { follow: resolve_boards(&crews)?, ..Default::default() })
        }
        AssignmentCommand::Unfollow { crews, leave } => follow_assignments(FollowRequest {
            unfollow: resolve_boards(&crews)?,
            leave,
            ..Default::default()
        }),
    }
}

fn print_assignments(crew: Option<BoardId>, client: &Client, output: Output) -> Result<()> {
    let (list, directory) = (client.list_assignments(crew)?, Directory::load(client)?);
    list.error.iter().for_each(|error| print_warning(error));
    output.print(&list, || {
        let describe_board = |board| {
            let info = directory.get_summary(board);
            let state = if info.is_forbidden {
                "no grant"
            } else if info.closed {
                "closed"
            } else {
                format_state(info.state)
            };
            [directory.get_name(board), state.to_owned()]
        };
        let mut rows = Vec::new();
        for assignment in &list.assignments {
            let [crew, crew_state] = describe_board(assignment.board);
            let mut header = [crew, if assignment.is_followed { "yes" } else { "no" }.to_owned()];
            let mut boards = Vec::from_iter(assignment.boards.iter().copied().map(describe_board));
            boards.sort_unstable();
            boards.extend(
                boards.is_empty().then(|| ["(none)".to_owned(), format!("its own board is {crew_state}")]),
            );
            for [board, state] in boards {
                let [crew, followed] = std::mem::take(&mut header);
                rows.push([crew, followed, board, state]);
            }
        }
        format_list(
            ["CREW", "FOLLOWED", "BOARD", "HERE"],
            rows,
            "No assignments. `ridgesync assignment add` makes one.",
        )
    })
}
