//! `ridgesync move` and `ridgesync commit`: transactions of several operations.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use ridgesync::core::items::{Operation, Value};
use ridgesync::core::{BoardId, Precondition, RequestOutcome};
use ridgesync::http::MAX_PAGE_SIZE;
use ridgesync::http::client::Client;
use ridgesync::http::types::{ItemKind, ItemsQuery};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::directory::Directory;
use crate::fields::{DEFAULT_COUNTER, collect_fields, parse_field};
use crate::input::read_text;
use crate::output::{Output, escape_controls};

type JsonObject = serde_json::Map<String, serde_json::Value>;

/// The options of every command that commits.
#[derive(clap::Args)]
pub struct CommitOptions {
    /// Makes a retry safe: a second commit with this id writes nothing
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    /// Commit only if the first operation's item has this field value or count; may be repeated
    #[arg(long = "if", value_name = "NAME=VALUE", value_parser = parse_field)]
    expected_fields: Vec<(String, Value)>,
    /// Commit only if the first operation's item lacks this field; may be repeated
    #[arg(long = "if-unset", value_name = "NAME")]
    absent_fields: Vec<String>,
    /// The `preconditions` of a transaction file.
    #[arg(skip)]
    file_preconditions: Vec<JsonObject>,
}

#[derive(clap::Args)]
pub struct RequestArguments {
    /// The --request-id of a command, or the request_id of an API call
    request_id: String,
    /// If it has not taken effect, make sure that it never does
    #[arg(long)]
    cancel: bool,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgesync move t-101 --to \"Division B tasks\" --draw hose=2")]
pub struct MoveArguments {
    /// The task's id
    task: String,
    /// The board that the task moves to
    #[arg(long, value_name = "BOARD")]
    to: String,
    /// The board that the task is on [default: the only board that shows it]
    #[arg(long, value_name = "BOARD")]
    from: Option<String>,
    /// Take this amount from a supply's count; may be repeated
    #[arg(long = "draw", value_name = "SUPPLY=AMOUNT", value_parser = parse_draw)]
    draws: Vec<(String, i64)>,
    /// The board of the supplies [default: the only board that shows each]
    #[arg(long, value_name = "BOARD", requires = "draws")]
    supply_board: Option<String>,
    /// The counter to draw from
    #[arg(long, value_name = "NAME", default_value = DEFAULT_COUNTER)]
    counter: String,
    /// Also set this field of the task; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_field)]
    fields: Vec<(String, Value)>,
    #[command(flatten)]
    options: CommitOptions,
}

#[derive(clap::Args)]
pub struct CommitArguments {
    /// A file, or - for standard input, with an array of operations or the API's {"ops":[...]}. Boards may be named
    file: PathBuf,
    #[command(flatten)]
    options: CommitOptions,
}

impl CommitOptions {
    /// Commits the result of `build_operations` as one transaction, and prints the operations with its id.
    ///
    /// A retry does not call `build_operations`, whose lookups fail once the first attempt has deleted or moved an item.
    pub fn commit(
        self,
        client: &Client,
        output: Output,
        build_operations: impl FnOnce(&Directory) -> Result<Vec<Operation>>,
    ) -> Result<()> {
        if print_earlier_commit(self.request_id.as_deref(), client, output)? {
            return Ok(());
        }
        let directory = &Directory::load(client)?;
        let operations = &build_operations(directory)?;
        let mut preconditions = parse_objects("preconditions", self.file_preconditions, directory)?;
        let expected = self.expected_fields.into_iter().map(|(name, value)| (name, Some(value)));
        let conditions = expected.chain(self.absent_fields.into_iter().map(|name| (name, None)));
        if let Some((board, item)) = operations.first().map(Operation::target) {
            // One map would keep only the last of several conditions on a field.
            preconditions.extend(conditions.map(|field| Precondition {
                board,
                item: item.to_owned(),
                fields: [field].into(),
            }));
        }
        let id = match client.commit_if(operations, &preconditions, self.request_id.as_deref()) {
            Err(error) if matches!(error.code(), None | Some("outcome_unknown" | "shutting_down")) => {
                return Err(error).context(match self.request_id {
                    Some(_) => "the transaction may or may not be saved. With the same --request-id, repeating it is safe",
                    None => "the transaction may or may not be saved, so check before repeating it",
                });
            }
            result => result?.to_string(),
        };
        output.print(&json!({ "id": id }), || {
            let lines =
                operations.iter().map(|operation| escape_controls(&describe_operation(operation, directory)));
            lines.fold(format!("Saved transaction {id}:"), |text, line| text + "\n  " + &line)
        })
    }
}

/// Prints the transaction that `request_id` has committed, and returns whether there is one.
pub fn print_earlier_commit(request_id: Option<&str>, client: &Client, output: Output) -> Result<bool> {
    let Some(request_id) = request_id else { return Ok(false) };
    let Some(RequestOutcome::Committed { id }) = client.find_request(request_id)? else { return Ok(false) };
    output.print(&json!({ "id": id.to_string() }), || {
        format!("Transaction {id} was already saved with --request-id {request_id:?}. Nothing was written.")
    })?;
    Ok(true)
}

pub fn move_task(arguments: MoveArguments, client: &Client, output: Output) -> Result<()> {
    let MoveArguments { task, to, from, draws, supply_board, counter, fields, options } = arguments;
    options.commit(client, output, |directory| {
        let to = directory.resolve_active_board(&to)?;
        let board = directory.locate_item(client, &task, from.as_deref(), "--from")?;
        // Repeating the command would otherwise draw the supplies twice.
        ensure!(
            board != to,
            "task {task:?} is already on {:?}. To draw a supply without a move, use `ridgesync item add`",
            directory.get_name(to)
        );
        let mut operations = vec![Operation::Move { board, item: task.clone(), to }];
        if !fields.is_empty() {
            let fields =
                collect_fields("--set", fields.into_iter().map(|(name, value)| (name, Some(value))))?;
            operations.push(Operation::Set { board: to, item: task, fields });
        }
        for (item, amount) in draws {
            let board = directory.locate_item(client, &item, supply_board.as_deref(), "--supply-board")?;
            if let Some(names) = list_other_counters(client, board, &item, &counter)? {
                bail!("supply {item:?} has no counter {counter:?}. Choose one of {names:?} with --counter");
            }
            operations.push(Operation::Add { board, item, counter: counter.clone(), delta: -amount });
        }
        Ok(operations)
    })
}

pub fn commit_file(mut arguments: CommitArguments, client: &Client, output: Output) -> Result<()> {
    #[derive(serde::Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Request {
        ops: Vec<JsonObject>,
        #[serde(default)]
        preconditions: Vec<JsonObject>,
        request_id: Option<String>,
    }
    let text = read_text(&arguments.file, encoding_rs::UTF_8, "Save the file as UTF-8")?;
    ridgesync::check_exact_numbers(text.as_bytes())?;
    ridgesync::check_unique_keys(text.as_bytes())?;
    let request = if text.trim_start().starts_with('[') {
        serde_json::from_str(&text).map(|ops| Request { ops, preconditions: Vec::new(), request_id: None })
    } else {
        serde_json::from_str(&text)
    };
    let request =
        request.with_context(|| format!("{} is not a JSON transaction", arguments.file.display()))?;

    arguments.options.request_id = arguments.options.request_id.or(request.request_id);
    arguments.options.file_preconditions = request.preconditions;
    arguments.options.commit(client, output, |directory| parse_objects("ops", request.ops, directory))
}

pub fn print_request_outcome(arguments: RequestArguments, client: &Client, output: Output) -> Result<()> {
    let id = &arguments.request_id;
    let outcome =
        if arguments.cancel { Some(client.resolve_request(id)?) } else { client.find_request(id)? };
    output.print(&outcome, || match outcome {
        Some(RequestOutcome::Committed { id }) => format!("It saved transaction {id}."),
        Some(RequestOutcome::AlertSent { id }) => format!("It sent alert {id}."),
        Some(RequestOutcome::BoardCreated { id }) => format!("It created board {id}."),
        Some(RequestOutcome::Cancelled) => "It is cancelled, and has written nothing.".to_owned(),
        None => "It has not taken effect so far. With --cancel, it never will.".to_owned(),
    })
}

/// Parses the array `key` of a transaction file, in which boards may be named.
fn parse_objects<T: DeserializeOwned>(
    key: &str,
    objects: Vec<JsonObject>,
    directory: &Directory,
) -> Result<Vec<T>> {
    let parse_object = |mut object: JsonObject| -> Result<T> {
        for key in ["board", "to"] {
            if let Some(serde_json::Value::String(reference)) = object.get_mut(key) {
                *reference = directory.resolve_board(reference)?.to_string();
            }
        }
        Ok(serde_json::from_value(object.into())?)
    };
    (objects.into_iter().enumerate())
        .map(|(index, object)| parse_object(object).with_context(|| format!("{key}[{index}]")))
        .collect()
}

/// Returns the supply's counter names if `counter` is not among them. The engine starts such a counter at 0, so an
/// addition to a mistyped one leaves the real count unchanged.
pub fn list_other_counters(
    client: &Client,
    board: BoardId,
    item: &str,
    counter: &str,
) -> Result<Option<Vec<String>>> {
    // Unlike `get_item`, this does not search the history.
    let mut query = ItemsQuery {
        search: Some(item.to_owned()),
        kind: Some(ItemKind::Supply),
        limit: Some(MAX_PAGE_SIZE),
        ..ItemsQuery::default()
    };
    loop {
        let page = client.list_items(board, &query)?;
        if let Some(supply) = page.items.into_iter().find(|supply| supply.id == item) {
            let counters = supply.item.counters;
            return Ok((!counters.contains_key(counter)).then(|| counters.into_keys().collect()));
        }
        let Some(next) = page.next else { return Ok(None) };
        query.after = Some(next);
    }
}

fn parse_draw(text: &str) -> Result<(String, i64)> {
    let draw = text.rsplit_once('=').and_then(|(item, amount)| Some((item.to_owned(), amount.parse().ok()?)));
    draw.filter(|(_, amount)| *amount > 0)
        .context("expected SUPPLY=AMOUNT with a positive whole amount, such as hose=2")
}

fn describe_operation(operation: &Operation, directory: &Directory) -> String {
    let (board, item) = operation.target();
    let board = directory.get_name(board);
    match operation {
        Operation::Create { .. } => format!("create {item} on {board:?}"),
        Operation::Set { fields, .. } => format!("set {} of {item} on {board:?}", json!(fields)),
        Operation::Add { counter, delta, .. } => format!("add {delta} to {counter} of {item} on {board:?}"),
        Operation::Move { to, .. } => format!("move {item} from {board:?} to {:?}", directory.get_name(*to)),
        Operation::Delete { .. } => format!("delete {item} from {board:?}"),
    }
}
