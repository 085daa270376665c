//! Reads and validates a whole file before an import writes anything.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use ridgesync::core::items::limits::SizeLimits;
use ridgesync::core::items::{BoardMap, BoardState, Item, Operation, Value};
use ridgesync::core::{BoardId, MAX_BOARD_NAME_LENGTH, Stamp};
use ridgesync::http::{MAX_REQUEST_LENGTH, MAX_REQUEST_VALUE_COUNT};
use ridgesync::{MAX_RESTRICTED_TEXT_LENGTH, MAX_RESTRICTED_VALUE_LENGTH, create_sealed_placeholder};
use xxhash_rust::xxh3::xxh3_64;

use super::csv::{CsvOptions, read_csv};
use super::jsonl::read_jsonl;
use super::suffixed_ids::shorten_id;
use super::{Format, Row, RowSink};
use crate::output::shorten_value;

/// Follows the `board_id` of a closed board. A column of its own could have the name of a field.
pub(super) const CLOSED_SUFFIX: &str = ":closed";

/// Follows the `board_id` of an item that concurrent writes took above a limit. Any other row must be within the limits.
pub(super) const OVERSIZED_SUFFIX: &str = ":oversized";

/// Precedes the access group of a restricted board, which ends its `board_id`. Release 0.7.0 refuses such a row.
pub(super) const GROUP_SEPARATOR: &str = ":group=";

/// The valid contents of a file, grouped by board.
#[derive(Default)]
pub struct ImportFile {
    pub boards: Vec<FileBoard>,
    /// The name and type of each field and counter column of a CSV file.
    pub columns: Vec<(String, &'static str)>,
    pub warnings: Warnings,
    board_indexes: HashMap<(Option<String>, Option<BoardId>), usize>,
    default_board: Option<String>,
    /// One empty board, on which each row is tried.
    validation_boards: BoardMap,
}

/// A board as the file names it. At least one of `name` and `id` is present.
pub struct FileBoard {
    pub name: Option<String>,
    pub id: Option<BoardId>,
    /// The first line that names the board.
    pub line: usize,
    pub items: Vec<FileItem>,
    pub is_closed: bool,
    pub access_group: Option<String>,
    /// A hash of the ids of all its rows, in any order.
    pub item_ids_hash: u64,
}

/// One item of the file.
pub struct FileItem {
    pub line: usize,
    pub id: Box<str>,
    pub is_task: bool,
    /// Whether its row has [`OVERSIZED_SUFFIX`].
    may_be_oversized: bool,
    /// Whether it exceeds a limit on one item, which that allows.
    pub is_oversized: bool,
    /// What the item adds to the encoded length of a transaction.
    pub slice_length: usize,
    /// The fields and counters. JSON takes a fifth of the memory of two maps.
    json: Box<[u8]>,
}

/// For each kind of warning, its first line and text, and the number of lines that it applies to.
#[derive(Default)]
pub struct Warnings(BTreeMap<String, (usize, String, usize)>);

impl ImportFile {
    /// Parses `text`. Rows that name no board go to `default_board`.
    pub(super) fn parse(
        text: &str,
        format: Format,
        options: &CsvOptions,
        default_board: Option<String>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let validation_boards = BoardMap::unit(BoardId::default(), BoardState::default());
        let mut file = Self { default_board, validation_boards, ..Self::default() };
        ensure!(!text.trim().is_empty(), "the file is empty");
        match format {
            Format::Csv => file.columns = read_csv(text, options, &mut file, progress)?,
            Format::Jsonl => read_jsonl(text, &mut file, progress)?,
        }
        Ok(file)
    }

    /// Applies the limits of a restricted board to the one with `index`, and to its name if the import creates it.
    pub fn check_restricted_board(&mut self, index: usize, is_new: bool) -> Result<()> {
        let board = &mut self.boards[index];
        let (line, name) = (board.line, board.get_name());
        ensure!(
            !is_new || name.len() <= MAX_RESTRICTED_TEXT_LENGTH,
            "line {line}: name length {} exceeds the limit {MAX_RESTRICTED_TEXT_LENGTH} of a restricted board",
            name.len()
        );
        board.items.iter_mut().try_for_each(|item| {
            let line = item.line;
            item.check_sealed_limits(&self.validation_boards)
                .with_context(|| format!("line {line}, on a restricted board"))
        })
    }

    /// Fails if an id is twice on one board. Unless `allow_repeated_ids`, warns if it is a task on two boards.
    pub fn check_item_ids(&mut self, allow_repeated_ids: bool) -> Result<()> {
        let mut task_ids = HashSet::new();
        for board in &self.boards {
            let mut item_lines = HashMap::with_capacity(board.items.len());
            for FileItem { line, id, is_task, .. } in &board.items {
                if let Some(other_line) = item_lines.insert(shorten_id(id), line) {
                    bail!("line {line}: item {id:?} is also on line {other_line}. Give each item its own id");
                }
                if *is_task && !allow_repeated_ids && !task_ids.insert(id) {
                    self.warnings.add(
                        "another board of the file has a task with this id; they are two tasks",
                        *line,
                        id,
                    );
                }
            }
        }
        Ok(())
    }
}

impl RowSink for ImportFile {
    fn add_row(&mut self, line: usize, row: Row) -> Result<()> {
        let Row { board, board_id, item, fields, counters } = row;
        if fields.values().any(|value| matches!(value, ridgesync::core::items::Value::Blob(_))) {
            let warning = "the file lacks the bytes of this item's attachment. Unless this fleet has them, add them with `ridgesync attachment add`";
            self.warnings.add(warning, line, item.as_deref().unwrap_or_default());
        }
        let (id_text, access_group) =
            board_id.as_deref().and_then(|text| text.split_once(GROUP_SEPARATOR)).unzip();
        let id_text = id_text.or(board_id.as_deref());
        let oversized_id = id_text.and_then(|text| text.strip_suffix(OVERSIZED_SUFFIX));
        let id_text = oversized_id.or(id_text);
        let closed_id = id_text.and_then(|text| text.strip_suffix(CLOSED_SUFFIX));
        let is_closed = closed_id.is_some();
        let id = closed_id.or(id_text).map(str::parse).transpose().context("board_id")?;
        let name = board.or_else(|| self.default_board.clone().filter(|_| id.is_none()));
        let name_length = name.as_ref().map_or(0, String::len);
        ensure!(
            name_length <= MAX_BOARD_NAME_LENGTH,
            "board name length {name_length} exceeds the limit {MAX_BOARD_NAME_LENGTH}"
        );
        let file_item = match item {
            Some(item) => {
                ensure!(
                    name.is_some() || id.is_some(),
                    "item {:?} has no board. Name its board in a column `board`, or pass --board NAME",
                    shorten_value(&item)
                );
                let json: Box<[u8]> = serde_json::to_vec(&(&fields, &counters))?.as_slice().into();
                let (id, is_task) = (Box::<str>::from(item.as_str()), counters.is_empty());
                check_request_size(json.len(), fields.len() + counters.len())?;
                let may_be_oversized = oversized_id.is_some();
                let mut item = FileItem {
                    line,
                    id,
                    is_task,
                    may_be_oversized,
                    is_oversized: false,
                    slice_length: 0,
                    json,
                };
                item.check_limits(Item { fields, counters, ..Item::default() }, &self.validation_boards)?;
                Some(item)
            }
            None if id.is_some() && fields.is_empty() && counters.is_empty() => None,
            None => {
                let row = serde_json::to_string(&Row { board: name, board_id, item, fields, counters })?;
                bail!(
                    "the row {} has no item id. Give it one, or delete the row if it is a note",
                    shorten_value(&row)
                );
            }
        };
        let index = *self.board_indexes.entry((name, id)).or_insert_with_key(|(name, _)| {
            self.boards.push(FileBoard {
                name: name.clone(),
                id,
                line,
                items: Vec::new(),
                is_closed,
                access_group: None,
                item_ids_hash: 0,
            });
            self.boards.len() - 1
        });
        let board = &mut self.boards[index];
        board.is_closed |= is_closed;
        board.merge_access_group(access_group)?;
        board.item_ids_hash ^= file_item.as_ref().map_or(0, |item| xxh3_64(item.id.as_bytes()));
        board.items.extend(file_item);
        Ok(())
    }

    fn warn(&mut self, message: &str, line: usize, text: &str) {
        self.warnings.add(message, line, text);
    }
}

/// An item of the size that `item` has on a restricted board.
pub(super) fn create_sealed_item(item: &Item) -> Item {
    let fields = item.fields.iter().map(|(name, value)| (name.clone(), create_sealed_placeholder(value)));
    Item { fields: fields.collect(), counters: item.counters.clone(), ..Item::default() }
}

/// Fails unless the fields and counters of an item take at most half of a request.
fn check_request_size(json_length: usize, value_count: usize) -> Result<()> {
    for (parameter, value, limit) in [
        ("JSON length", json_length, MAX_REQUEST_LENGTH / 2),
        ("value count", value_count, MAX_REQUEST_VALUE_COUNT / 2),
    ] {
        ensure!(value <= limit, "the item's {parameter} {value} exceeds the limit {limit}");
    }
    Ok(())
}

impl FileBoard {
    /// Takes the `access_group` of another row of this board.
    pub fn merge_access_group(&mut self, access_group: Option<&str>) -> Result<()> {
        let Some(group) = access_group else { return Ok(()) };
        let own = self.access_group.get_or_insert_with(|| group.to_owned());
        ensure!(own == group, "board_id has access group {group:?}, and {own:?} on line {}", self.line);
        Ok(())
    }

    /// The name under which the board is looked up or created.
    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.id.unwrap_or_default().to_string())
    }
}

impl FileItem {
    /// The operation that creates this item on `board`.
    pub fn to_operation(&self, board: BoardId) -> Operation {
        let (fields, counters) = serde_json::from_slice(&self.json).expect("add_row wrote this JSON");
        Operation::Create { board, item: shorten_id(&self.id).into_owned(), fields, counters }
    }

    /// Fails unless a node would store this item with `values`, and records their size.
    fn check_limits(&mut self, values: Item, validation_boards: &BoardMap) -> Result<()> {
        self.is_oversized = self.may_be_oversized && values.is_oversized();
        let (item, Item { fields, counters, .. }) = (shorten_id(&self.id).into_owned(), values);
        let create = Operation::Create { board: BoardId::default(), item, fields, counters };
        let slices = SizeLimits::new(self.is_oversized)
            .build_slices(validation_boards, &[create], Stamp::from_bits(1))
            .map_err(|error| anyhow!(error.to_string().replace("ops[0].", "")))?;
        self.slice_length = slices.iter().map(|(_, slice)| slice.len()).sum();
        Ok(())
    }

    /// Like [`FileItem::check_limits`], for a restricted board.
    fn check_sealed_limits(&mut self, validation_boards: &BoardMap) -> Result<()> {
        let (fields, counters) = serde_json::from_slice(&self.json).expect("add_row wrote this JSON");
        let values = Item { fields, counters, ..Item::default() };
        for (name, value) in &values.fields {
            let length = if let Value::Text(text) = value { text.len() } else { 0 };
            ensure!(
                length <= MAX_RESTRICTED_VALUE_LENGTH,
                "field {name:?}: value length {length} exceeds the limit {MAX_RESTRICTED_VALUE_LENGTH}"
            );
        }
        self.check_limits(create_sealed_item(&values), validation_boards)
    }
}

impl Warnings {
    /// Records that `message` applies to `text` on `line`.
    pub fn add(&mut self, message: &str, line: usize, text: &str) {
        let (first_line, first_text, count) =
            self.0.entry(message.to_owned()).or_insert((usize::MAX, String::new(), 0));
        if line < *first_line {
            (*first_line, *first_text) = (line, shorten_value(text).into_owned());
        }
        *count += 1;
    }

    /// One message per kind.
    pub fn format_messages(&self) -> Vec<String> {
        let format_message = |(message, (line, text, count)): (_, &(usize, String, usize))| match count {
            1 => format!("line {line}, {text:?}: {message}"),
            _ => format!("line {line}, {text:?}, and {} more: {message}", count - 1),
        };
        self.0.iter().map(format_message).collect()
    }
}
