//! `ridgesync item`: one item at a time.

use anyhow::Result;
use ridgesync::core::items::{Operation, Value};
use ridgesync::http::client::Client;
use ridgesync::http::types::ItemDetail;

use super::transaction::{CommitOptions, list_other_counters};
use crate::directory::Directory;
use crate::fields::{DEFAULT_COUNTER, collect_fields, format_value, parse_field};
use crate::output::{Output, format_table, format_time, print_warning};

#[derive(clap::Args)]
pub struct ItemArguments {
    #[command(subcommand)]
    command: ItemCommand,
}

#[derive(clap::Subcommand)]
enum ItemCommand {
    /// Show an item, and who changed it last
    Show(ItemReference),
    /// Create a task or, with --count, a supply
    Create {
        /// The new item's id
        item: String,
        /// Fields. A JSON number, boolean or quoted string has that type; anything else is text
        #[arg(value_name = "NAME=VALUE", value_parser = parse_field)]
        fields: Vec<(String, Value)>,
        /// The board's name or id
        #[arg(long)]
        board: String,
        /// The supply's initial count
        #[arg(long, allow_negative_numbers = true)]
        count: Option<i64>,
        #[command(flatten)]
        options: CommitOptions,
    },
    /// Set or remove fields of an item
    Set {
        #[command(flatten)]
        reference: ItemReference,
        /// Fields. A JSON number, boolean or quoted string has that type; anything else is text
        #[arg(value_name = "NAME=VALUE", value_parser = parse_field, required_unless_present = "unset")]
        fields: Vec<(String, Value)>,
        /// Remove this field; may be repeated
        #[arg(long, value_name = "NAME")]
        unset: Vec<String>,
        #[command(flatten)]
        options: CommitOptions,
    },
    /// Add to a supply's count
    Add {
        #[command(flatten)]
        reference: ItemReference,
        /// The amount; a negative one draws
        #[arg(allow_negative_numbers = true)]
        delta: i64,
        /// The counter's name
        #[arg(long, value_name = "NAME", default_value = DEFAULT_COUNTER)]
        counter: String,
        #[command(flatten)]
        options: CommitOptions,
    },
    /// Delete an item
    Delete {
        #[command(flatten)]
        reference: ItemReference,
        #[command(flatten)]
        options: CommitOptions,
    },
}

#[derive(clap::Args)]
struct ItemReference {
    /// The item's id
    item: String,
    /// The board's name or id [default: the only board that shows the item]
    #[arg(long)]
    board: Option<String>,
}

pub fn run_item_command(arguments: ItemArguments, client: &Client, output: Output) -> Result<()> {
    let locate_item = |directory: &Directory, ItemReference { item, board }| {
        directory.locate_item(client, &item, board.as_deref(), "--board").map(|board| (board, item))
    };
    match arguments.command {
        ItemCommand::Show(ItemReference { item, board }) => {
            let board = Directory::find_item_board(client, &item, board.as_deref())?;
            let directory = Directory::load_boards(client, [board])?;
            let detail = client.get_item(board, &item)?;
            let mut json = serde_json::to_value(&detail)?;
            json["board"] = board.to_string().into();
            output.print(&json, || format_item(&detail, directory.get_name(board)))
        }
        ItemCommand::Create { item, fields, board, count, options } => {
            options.commit(client, output, |directory| {
                warn_about_count_field(&fields, "--count N creates a supply");
                let board = directory.resolve_active_board(&board)?;
                let counters = count.map(|count| (DEFAULT_COUNTER.to_owned(), count)).into_iter().collect();
                Ok(vec![Operation::Create {
                    board,
                    item,
                    fields: collect_fields("NAME=VALUE", fields)?,
                    counters,
                }])
            })
        }
        ItemCommand::Set { reference, fields, unset, options } => {
            options.commit(client, output, |directory| {
                warn_about_count_field(&fields, "`ridgesync item add` changes a supply's count");
                let (board, item) = locate_item(directory, reference)?;
                let removals = unset.into_iter().map(|name| (name, None));
                let values = fields.into_iter().map(|(name, value)| (name, Some(value)));
                let fields = collect_fields("NAME=VALUE and --unset", removals.chain(values))?;
                Ok(vec![Operation::Set { board, item, fields }])
            })
        }
        ItemCommand::Add { reference, delta, counter, options } => {
            options.commit(client, output, |directory| {
                let (board, item) = locate_item(directory, reference)?;
                if let Some(names) = list_other_counters(client, board, &item, &counter)? {
                    print_warning(&format!(
                        "supply {item:?} has the counters {names:?}, so {counter:?} starts at 0"
                    ));
                }
                Ok(vec![Operation::Add { board, item, counter, delta }])
            })
        }
        ItemCommand::Delete { reference, options } => options.commit(client, output, |directory| {
            let (board, item) = locate_item(directory, reference)?;
            Ok(vec![Operation::Delete { board, item }])
        }),
    }
}

fn warn_about_count_field(fields: &[(String, Value)], advice: &str) {
    if fields.iter().any(|(name, _)| name == DEFAULT_COUNTER) {
        print_warning(&format!("{DEFAULT_COUNTER}=VALUE sets a field, not a counter. {advice}"));
    }
}

fn format_item(detail: &ItemDetail, board_name: String) -> String {
    let kind = match (detail.item.counters.is_empty(), detail.waiting_for.is_empty()) {
        (false, _) => "Supply",
        (true, true) => "Task",
        (true, false) => "Pending task",
    };
    let last_change =
        detail.last_change.as_ref().map_or("no longer in this device's history".to_owned(), |change| {
            let device = change.device_name.clone().unwrap_or_else(|| format!("device {}", change.device.0));
            format!(
                "by {device} at {}, in transaction {}",
                format_time(change.changed_at_s),
                change.transaction
            )
        });
    let rows = [(kind, detail.id.clone()), ("Board", board_name), ("Last change", last_change)];
    let rows = rows.into_iter().map(|(label, text)| [label.to_owned(), text]);
    let counters = detail.item.counters.iter().map(|(name, count)| [format!("  {name}"), count.to_string()]);
    let fields = detail.item.fields.iter().map(|(name, value)| [format!("  {name}"), format_value(value)]);
    let missing = detail
        .missing_fields
        .iter()
        .map(|name| [format!("  {name}"), "(pending: not arrived yet)".to_owned()]);
    format_table(rows.chain(counters).chain(fields).chain(missing))
}
