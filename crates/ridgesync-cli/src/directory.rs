//! Finds boards by name or id, and items by id.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use ridgesync::core::{BoardId, BoardStatus};
use ridgesync::http::client::Client;
use ridgesync::http::types::{BoardInfo, BoardsQuery};
use ridgesync::text::{Search, fold_name};

/// The most candidates that an error message lists.
const MAX_LISTED_COUNT: usize = 10;
/// The ids in one request, which keeps its URL below 8 KiB.
const MAX_QUERY_ID_COUNT: usize = 400;

/// The boards that a device knows of, or some of them.
pub struct Directory {
    boards: BTreeMap<BoardId, BoardInfo>,
    /// By [`fold_name`] of the name, ascending.
    ids_by_key: HashMap<String, Vec<BoardId>>,
}

impl Directory {
    /// Asks the node for its boards.
    pub fn load(client: &Client) -> Result<Self> {
        Ok(Self::new(client.list_boards()?))
    }

    /// Asks only for the boards that `reference` can name, which are all that resolving it needs.
    pub fn load_matches(client: &Client, reference: &str) -> Result<Self> {
        let query = BoardsQuery { search: Some(reference.to_owned()), ..BoardsQuery::default() };
        Ok(Self::new(client.find_boards(&query)?))
    }

    /// Asks only for the boards `ids`.
    pub fn load_boards(client: &Client, ids: impl IntoIterator<Item = BoardId>) -> Result<Self> {
        let ids = Vec::from_iter(BTreeSet::from_iter(ids).iter().map(BoardId::to_string));
        let mut boards = Vec::new();
        for ids in ids.chunks(MAX_QUERY_ID_COUNT) {
            boards
                .extend(client.find_boards(&BoardsQuery { ids: Some(ids.join(",")), ..Default::default() })?);
        }
        Ok(Self::new(boards))
    }

    fn new(boards: Vec<BoardInfo>) -> Self {
        let boards: BTreeMap<_, _> = boards.into_iter().map(|board| (board.id, board)).collect();
        let mut ids_by_key: HashMap<_, Vec<_>> = HashMap::new();
        for board in boards.values() {
            if let Some(name) = &board.name {
                ids_by_key.entry(fold_name(name)).or_default().push(board.id);
            }
        }
        Self { boards, ids_by_key }
    }

    /// The same directory, with `boards` in place of those that have their ids.
    pub fn replace_boards(self, boards: Vec<BoardInfo>) -> Self {
        Self::new(self.boards.into_values().chain(boards).collect())
    }

    pub fn get_board(&self, id: BoardId) -> Option<&BoardInfo> {
        self.boards.get(&id)
    }

    /// A board that the device does not know of is absent.
    pub fn get_state(&self, id: BoardId) -> BoardStatus {
        self.get_board(id).map_or(BoardStatus::Absent, |board| board.state)
    }

    pub fn get_summary(&self, id: BoardId) -> BoardInfo {
        self.get_board(id).cloned().unwrap_or(BoardInfo {
            id,
            name: None,
            state: BoardStatus::Absent,
            closed: false,
            current_as_of_s: None,
            access_group: None,
            is_forbidden: false,
        })
    }

    /// The boards whose name contains each word of `text`.
    pub fn search_boards(&self, text: &str) -> Vec<BoardId> {
        let mut search = Search::new(text);
        self.boards.keys().copied().filter(|&id| search.is_match([self.get_name(id)])).collect()
    }

    /// The board's name, or its id if the name has not arrived.
    pub fn get_name(&self, id: BoardId) -> String {
        self.get_board(id).and_then(|board| board.name.clone()).unwrap_or_else(|| id.to_string())
    }

    /// The boards whose name has the same [`fold_name`] as `name`, ascending by id.
    pub fn find_spellings(&self, name: &str) -> &[BoardId] {
        self.ids_by_key.get(&fold_name(name)).map_or(&[], Vec::as_slice)
    }

    /// The boards named exactly `name` or, if there are none, the boards whose name has its key. Ascending by id.
    pub fn find_boards(&self, name: &str) -> Vec<BoardId> {
        let ids = self.find_spellings(name);
        let is_exact = |id: &BoardId| self.boards[id].name.as_deref() == Some(name);
        let has_exact = ids.iter().any(is_exact);
        ids.iter().copied().filter(|id| !has_exact || is_exact(id)).collect()
    }

    pub fn list_boards(&self) -> impl Iterator<Item = &BoardInfo> {
        self.boards.values()
    }

    /// The name of each board that has one.
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.boards.values().filter_map(|board| board.name.as_deref())
    }

    pub fn list_active_ids(&self) -> Vec<BoardId> {
        self.boards
            .values()
            .filter(|board| board.state == BoardStatus::Active)
            .map(|board| board.id)
            .collect()
    }

    /// Resolves `reference` as a known id, a name, another spelling of a name, or an unknown id, in that order.
    pub fn resolve_board(&self, reference: &str) -> Result<BoardId> {
        let id = reference.trim().to_ascii_lowercase().parse().ok();
        if let Some(id) = id.filter(|id| self.boards.contains_key(id)) {
            return Ok(id);
        }
        let matches = self.find_boards(reference);
        match (matches.as_slice(), id) {
            (&[id], _) | (&[], Some(id)) => Ok(id),
            ([], None) => match self.search_boards(reference).as_slice() {
                [] => bail!(
                    "no board is named {reference:?}. `ridgesync board list` shows the boards that this device \
                     knows of, and `ridgesync sync --names` brings the names of the others"
                ),
                similar => {
                    bail!("no board is named {reference:?}. Similar names: {}", self.describe_boards(similar))
                }
            },
            _ => bail!(
                "{} boards are named {reference:?}. Give the id of one instead: {}",
                matches.len(),
                self.describe_boards(&matches)
            ),
        }
    }

    /// Resolves `reference` to a board that this device can read and write.
    pub fn resolve_active_board(&self, reference: &str) -> Result<BoardId> {
        let id = self.resolve_board(reference)?;
        self.check_active(id)?;
        Ok(id)
    }

    /// Fails, and says what to do, unless the board is active.
    pub fn check_active(&self, id: BoardId) -> Result<()> {
        if let Some(BoardInfo { is_forbidden: true, access_group: Some(group), .. }) = self.get_board(id) {
            bail!(
                "this device has no grant of access group {group:?}, which board {id} belongs to (board_forbidden)"
            );
        }
        match self.get_state(id) {
            BoardStatus::Active => Ok(()),
            BoardStatus::Joining => bail!(
                "the data of board {:?} has not arrived yet. Sync with a device that stores it: `ridgesync sync HOST:PORT`",
                self.get_name(id)
            ),
            BoardStatus::Absent => bail!(
                "this device does not store board {:?}. Run `ridgesync board join {id}`, then sync",
                self.get_name(id)
            ),
        }
    }

    /// Returns the board that `reference` names, or else the only active board that shows `item`.
    ///
    /// `option` is the command-line option that `reference` comes from.
    pub fn locate_item(
        &self,
        client: &Client,
        item: &str,
        reference: Option<&str>,
        option: &str,
    ) -> Result<BoardId> {
        if let Some(reference) = reference {
            return self.resolve_active_board(reference);
        }
        Self::find_only_board(client, item, option)
    }

    /// Like [`Directory::locate_item`], without the names of all boards.
    pub fn find_item_board(client: &Client, item: &str, reference: Option<&str>) -> Result<BoardId> {
        match reference {
            Some(reference) => Self::load_matches(client, reference)?.resolve_active_board(reference),
            None => Self::find_only_board(client, item, "--board"),
        }
    }

    fn find_only_board(client: &Client, item: &str, option: &str) -> Result<BoardId> {
        let directory = Self::new(client.find_item_boards(item)?);
        let boards = directory.list_active_ids();
        match boards.as_slice() {
            &[board] => Ok(board),
            [] => bail!(
                "item {item:?} is on none of this device's boards. `ridgesync board show BOARD` lists the items"
            ),
            _ => bail!(
                "item {item:?} is on several boards. Choose one with {option}: {}",
                directory.describe_boards(&boards)
            ),
        }
    }

    fn describe_boards(&self, ids: &[BoardId]) -> String {
        let describe_board =
            |&id| format!("{id} ({:?}, {})", self.get_name(id), format_state(self.get_state(id)));
        let descriptions: Vec<_> = ids.iter().take(MAX_LISTED_COUNT).map(describe_board).collect();
        descriptions.join(", ") + if ids.len() > MAX_LISTED_COUNT { ", ..." } else { "" }
    }
}

/// The state's name in the API.
pub fn format_state(state: BoardStatus) -> &'static str {
    match state {
        BoardStatus::Active => "active",
        BoardStatus::Joining => "joining",
        BoardStatus::Absent => "absent",
    }
}
