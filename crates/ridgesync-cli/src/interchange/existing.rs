//! Finds the rows of a file whose items the device already has, which an import must leave alone.

use std::collections::HashMap;
use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::http::client::Client;
use ridgesync::http::types::{BoardContent, ReadRequest};
use ridgesync::text::fold_name;

use super::import_file::{FileBoard, FileItem};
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
            Self::OtherSpelling => {
                "not imported, because an item has this id in another letter case or Unicode form. If it is a \
                 different item, change the id or pass --allow-repeated-ids"
            }
        })
    }
}

/// An item of the file, and its board if that exists.
type Target<'a> = (Option<BoardId>, &'a FileItem);

/// The file's items by board and id. A task is indexed without a board, because it may have moved to any.
#[derive(Default)]
struct Index<'a> {
    by_id: HashMap<(Option<BoardId>, &'a str), Target<'a>>,
    /// By [`fold_name`] of the id, for the ids that differ from it.
    by_key: HashMap<(Option<BoardId>, String), Target<'a>>,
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
            for item in &board.items {
                let scope = match target {
                    _ if item.is_task && !allow_repeated_ids => None,
                    Some(_) => target,
                    None => continue,
                };
                index.by_id.insert((scope, &item.id), (target, item));
                let key = fold_name(&item.id);
                if key != *item.id {
                    index.by_key.insert((scope, key), (target, item));
                }
            }
        }
        index
    }

    /// Returns the lines that the items of `board` match.
    fn match_board(&self, board: BoardId, content: BoardContent) -> Vec<(usize, Match)> {
        let mut matches = Vec::new();
        for (id, shown) in content.items {
            matches.extend(self.match_item(board, &id, shown.counters.is_empty(), |item| {
                let (fields, counters) = (shown.fields, shown.counters);
                let shown = Operation::Create { board, item: id.clone(), fields, counters };
                if shown == item.to_operation(board) { Match::Equal } else { Match::OtherValues }
            }));
        }
        for id in content.pending.keys() {
            matches.extend(self.match_item(board, id, true, |_| Match::Pending));
        }
        // The destination may be a board that the device does not store. A task that has only passed through `board`
        // still has the id of a row on any other board.
        for id in content.departures.keys() {
            let found = self.match_item(board, id, true, |_| Match::Departed);
            matches.extend(found.map(|(line, found)| (line, found.max(Match::Departed))));
        }
        matches
    }

    /// Matches the item `id` of `board`. `compare_item` judges a row with the same id and board.
    fn match_item(
        &self,
        board: BoardId,
        id: &str,
        is_task: bool,
        compare_item: impl FnOnce(&FileItem) -> Match,
    ) -> Option<(usize, Match)> {
        let find_row = |get_row: &dyn Fn(Option<BoardId>) -> Option<Target<'a>>| {
            get_row(Some(board))
                .or_else(|| get_row(None).filter(|&(target, _)| is_task || target == Some(board)))
        };
        if let Some((target, item)) = find_row(&|scope| self.by_id.get(&(scope, id)).copied()) {
            return Some((
                item.line,
                if target == Some(board) { compare_item(item) } else { Match::OtherBoard },
            ));
        }
        let key = (!self.allow_repeated_ids).then(|| fold_name(id))?;
        let (_, item) = find_row(&|scope| {
            self.by_id.get(&(scope, &*key)).or_else(|| self.by_key.get(&(scope, key.clone()))).copied()
        })?;
        Some((item.line, Match::OtherSpelling))
    }
}
