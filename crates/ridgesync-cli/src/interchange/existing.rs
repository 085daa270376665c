//! Finds the rows of a file whose items the device already has, which an import must leave alone.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::http::client::Client;
use ridgesync::http::types::{BoardContent, ReadRequest};
use ridgesync::text::fold_name;

use super::import_file::{FileBoard, FileItem};
use super::suffixed_ids::{find_stem, shorten_id};
use crate::output::create_progress_bar;

/// Boards per request.
const READ_BOARD_COUNT: usize = 64;

/// How a row relates to an item of the device. If several apply, the first counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    Equal,
    OtherValues,
    Pending,
    OtherBoard,
    Departed,
    WithoutSuffix,
    OtherSpelling,
}

impl Match {
    /// Why the row was not imported, unless that makes no difference.
    pub fn get_warning(self) -> Option<&'static str> {
        Some(match self {
            Self::Equal => return None,
            Self::OtherValues => "the item exists with other values, which are kept",
            Self::Pending => "the task exists and is pending, so its values are kept",
            Self::Departed => {
                "not imported, because the task with this id has moved to another board. If it is a different item, \
                 change the id"
            }
            Self::OtherBoard => {
                "not imported, because another board has a task with this id. If it is a different task, change the \
                 id or pass --allow-repeated-ids"
            }
            Self::WithoutSuffix => {
                "not imported, because the item may exist under its id without the suffix. If it is a different item, \
                 change the id"
            }
            Self::OtherSpelling => {
                "not imported, because an item has this id in another letter case or Unicode form. If it is a \
                 different item, change the id or pass --allow-repeated-ids"
            }
        })
    }
}

/// An item of the file, and its board if that exists.
type Target<'a> = (Option<BoardId>, &'a FileItem);

/// The file's items by [`fold_name`] of their id, and also of that without its suffix if it has one.
#[derive(Default)]
struct Index<'a> {
    /// Those whose board exists.
    by_board: HashMap<(BoardId, String), Vec<&'a FileItem>>,
    /// Unless `allow_repeated_ids`, the tasks, each of which may have moved to any board.
    tasks: HashMap<String, Vec<Target<'a>>>,
    /// The ids that [`shorten_id`] changes, by its result.
    long_ids: HashMap<String, &'a str>,
    allow_repeated_ids: bool,
}

/// Returns the match of each line of `boards` that has one on the boards `active_ids`.
pub fn find_existing_items(
    boards: &[FileBoard],
    targets: &[Option<BoardId>],
    active_ids: &[BoardId],
    allow_repeated_ids: bool,
    client: &Client,
) -> Result<HashMap<usize, Match>> {
    if active_ids.is_empty() {
        return Ok(HashMap::new());
    }
    let index = Index::new(boards, targets, allow_repeated_ids);
    let progress = create_progress_bar("looking for existing items", Some(active_ids.len() as u64));
    let matches = Mutex::new(HashMap::new());
    active_ids.par_chunks(READ_BOARD_COUNT).try_for_each(|ids| -> Result<()> {
        let request =
            ReadRequest { boards: Some(ids.to_vec()), include_departures: true, ..ReadRequest::default() };
        for (board, content) in client.read(&request)?.boards {
            let board_matches = index.match_board(board, content);
            let mut matches = matches.lock().expect("no holder of the lock panics");
            for (line, found) in board_matches {
                matches.entry(line).and_modify(|first| *first = found.min(*first)).or_insert(found);
            }
        }
        progress.inc(ids.len() as u64);
        Ok(())
    })?;
    Ok(matches.into_inner().expect("no holder of the lock panics"))
}

impl<'a> Index<'a> {
    fn new(boards: &'a [FileBoard], targets: &[Option<BoardId>], allow_repeated_ids: bool) -> Self {
        let mut index = Self { allow_repeated_ids, ..Self::default() };
        for (board, &target) in boards.iter().zip(targets) {
            let ids: HashSet<&str> = board.items.iter().map(|item| &*item.id).collect();
            let keyed_items = board.items.iter().flat_map(|item| {
                let stem = find_stem(&item.id).filter(|stem| ids.contains(stem));
                stem.into_iter().chain([&*item.id]).map(move |id| (fold_name(id), item))
            });
            for (key, item) in keyed_items {
                if let Cow::Owned(short_id) = shorten_id(&item.id) {
                    index.long_ids.insert(short_id, &item.id);
                }
                if item.is_task && !allow_repeated_ids {
                    index.tasks.entry(key.clone()).or_default().push((target, item));
                }
                if let Some(board) = target {
                    index.by_board.entry((board, key)).or_default().push(item);
                }
            }
        }
        index
    }

    /// Returns the lines that the items of `board` match.
    fn match_board(&self, board: BoardId, content: BoardContent) -> Vec<(usize, Match)> {
        let mut matches = Vec::new();
        for (id, shown) in content.items {
            let (is_task, fields, counters) = (shown.counters.is_empty(), shown.fields, shown.counters);
            matches.extend(self.match_item(board, &id, is_task, |item| {
                let shown = Operation::Create { board, item: shorten_id(&id).into_owned(), fields, counters };
                if shown == item.to_operation(board) { Match::Equal } else { Match::OtherValues }
            }));
        }
        for id in content.pending.keys() {
            matches.extend(self.match_item(board, id, true, |_| Match::Pending));
        }
        // The destination may be a board that the device does not store. A task that has only passed through `board`
        // still has the id of a row on any other board.
        for id in content.departures.keys().filter(|id| !content.deleted_departures.contains(*id)) {
            let found = self.match_item(board, id, true, |_| Match::Departed);
            matches.extend(found.into_iter().map(|(line, found)| (line, found.max(Match::Departed))));
        }
        matches
    }

    /// Matches the item `id` of `board` with each row that it may be. `compare_item` judges a row with the same id and
    /// board, which rules out the rows that the file itself tells apart from it.
    fn match_item(
        &self,
        board: BoardId,
        id: &str,
        is_task: bool,
        compare_item: impl FnOnce(&FileItem) -> Match,
    ) -> Vec<(usize, Match)> {
        let has_own_row = || self.by_board.contains_key(&(board, fold_name(id)));
        let id = self.long_ids.get(id).copied().filter(|_| !has_own_row()).unwrap_or(id);
        let key = (board, fold_name(id));
        let rows = self.by_board.get(&key).map_or(&[][..], Vec::as_slice);
        let has_same_stem = |row: &FileItem| *row.id == *id || find_stem(&row.id) == Some(id);
        let own_match = rows.iter().find(|row| *row.id == *id).map(|row| (row.line, compare_item(row)));
        let mut matches = Vec::from_iter(own_match);
        // A suffix goes when either of the two items leaves the board.
        if own_match.is_none_or(|(_, found)| found != Match::Equal) {
            let suffixed_rows = rows.iter().filter(|row| *row.id != *id && has_same_stem(row));
            matches.extend(suffixed_rows.map(|row| (row.line, Match::WithoutSuffix)));
        }
        if own_match.is_none() && !self.allow_repeated_ids {
            matches.extend(
                rows.iter().filter(|row| !has_same_stem(row)).map(|row| (row.line, Match::OtherSpelling)),
            );
            let tasks = self.tasks.get(&key.1).into_iter().flatten();
            matches.extend(tasks.filter(|(target, _)| is_task && *target != Some(board)).map(|(_, row)| {
                (row.line, if has_same_stem(row) { Match::OtherBoard } else { Match::OtherSpelling })
            }));
        }
        matches
    }
}
