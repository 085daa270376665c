//! Finds the existing board, if any, for each board of a file.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail};
use ridgesync::core::items::Operation;
use ridgesync::core::{BoardId, BoardStatus};
use ridgesync::http::client::Client;
use ridgesync::http::types::{Item, ReadRequest};
use ridgesync::text::fold_name;

use super::import_file::FileBoard;
use super::request_ids::list_created_for_closing;
use crate::directory::Directory;

/// What tells the boards of a file apart.
#[derive(PartialEq, Eq, Hash)]
enum BoardKey {
    Existing(BoardId),
    /// A board that this device may lack: its `board_id` in the file, and [`fold_name`] of its name.
    Unknown(Option<BoardId>, String),
}

/// Merges the `boards` that are spellings of one board. Returns the existing board for each of the remaining ones,
/// or `None` where one must be created.
pub fn match_boards(
    boards: &mut Vec<FileBoard>,
    directory: &Directory,
    client: &Client,
) -> Result<Vec<Option<BoardId>>> {
    complete_foreign_ids(boards, directory)?;
    let mut targets = merge_spellings(boards, directory)?;
    let taken_ids: HashSet<_> = targets.iter().flatten().copied().collect();
    for (name, indexes) in group_foreign_boards(boards, directory) {
        let candidates = Vec::from_iter(
            directory.find_spellings(&name).iter().copied().filter(|id| !taken_ids.contains(id)),
        );
        let group = Vec::from_iter(indexes.iter().map(|&index| &boards[index]));
        for (index, target) in
            indexes.into_iter().zip(match_by_content(&group, &candidates, directory, client)?)
        {
            targets[index] = target;
        }
    }
    Ok(targets)
}

/// The indexes of the *foreign* boards, whose `board_id` this device does not know, by [`fold_name`] of their name.
fn group_foreign_boards(boards: &[FileBoard], directory: &Directory) -> HashMap<String, Vec<usize>> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for (index, board) in boards.iter().enumerate() {
        if board.id.is_some_and(|id| directory.get_board(id).is_none()) {
            groups.entry(fold_name(&board.get_name())).or_default().push(index);
        }
    }
    groups
}

/// Gives the rows without a `board_id` that of the foreign board with their name.
fn complete_foreign_ids(boards: &mut [FileBoard], directory: &Directory) -> Result<()> {
    let groups = group_foreign_boards(boards, directory);
    for index in 0..boards.len() {
        let FileBoard { id: None, name: Some(name), line, .. } = &boards[index] else { continue };
        let Some(group) = groups.get(&fold_name(name)) else { continue };
        let is_exact = |other: &&usize| boards[**other].name.as_ref() == Some(name);
        let has_exact = group.iter().any(|other| is_exact(&other));
        let mut ids =
            group.iter().filter(|other| !has_exact || is_exact(other)).map(|&other| boards[other].id);
        let id = ids.next().flatten();
        if ids.any(|other| other != id) {
            bail!(
                "line {line}: several boards of the file are named {name:?}. Give the row the board_id of one"
            );
        }
        boards[index].id = id;
    }
    Ok(())
}

/// Like [`match_boards`], but leaves the foreign boards without a match.
fn merge_spellings(boards: &mut Vec<FileBoard>, directory: &Directory) -> Result<Vec<Option<BoardId>>> {
    let (mut targets, mut indexes) = (Vec::new(), HashMap::new());
    for mut board in std::mem::take(boards) {
        let (name, line) = (board.get_name(), board.line);
        let target = match board.id {
            Some(id) => Some(id),
            None if directory.find_boards(&name).is_empty() => name.parse().ok(),
            None => Some(resolve_name(&name, directory).with_context(|| format!("line {line}"))?),
        };
        let target = target.filter(|&id| directory.get_board(id).is_some());
        let key = target.map_or_else(|| BoardKey::Unknown(board.id, fold_name(&name)), BoardKey::Existing);
        let index = *indexes.entry(key).or_insert(boards.len());
        let Some(first) = boards.get_mut(index) else {
            boards.push(board);
            targets.push(target);
            continue;
        };
        if fold_name(&first.get_name()) != fold_name(&name) {
            bail!(
                "line {line}: board {name:?} is written differently on line {}. Use the same board and board_id",
                first.line
            );
        }
        first.items.append(&mut board.items);
        first.merge_access_group(board.access_group.as_deref()).with_context(|| format!("line {line}"))?;
        first.is_closed |= board.is_closed;
        first.item_ids_hash ^= board.item_ids_hash;
    }
    Ok(targets)
}

/// Of several boards with `name`, the only one that this device stores or joins.
fn resolve_name(name: &str, directory: &Directory) -> Result<BoardId> {
    directory.resolve_board(name).or_else(|error| {
        let mut ids = directory.find_boards(name);
        ids.retain(|&id| directory.get_state(id) != BoardStatus::Absent);
        if let [id] = ids[..] { Ok(id) } else { Err(error) }
    })
}

/// Pairs the foreign `boards` of one name with the existing `candidates` of that name. An earlier import may have
/// created those in any order of ids. So the closed boards that it created come first, which a tablet may have left,
/// and then the pairs with the most items in common.
fn match_by_content(
    boards: &[&FileBoard],
    candidates: &[BoardId],
    directory: &Directory,
    client: &Client,
) -> Result<Vec<Option<BoardId>>> {
    let is_active = |id: &BoardId| directory.get_state(*id) == BoardStatus::Active;
    let mut common_counts = match boards.len() * candidates.len() {
        0 | 1 => HashMap::new(),
        _ => count_common_items(boards, candidates.iter().copied().filter(is_active).collect(), client)?,
    };
    let mut closing_pairs = HashSet::new();
    for (index, board) in boards.iter().enumerate() {
        for id in list_created_for_closing(board, client)?.into_iter().filter(|id| candidates.contains(id)) {
            closing_pairs.insert((index, id));
            common_counts.entry((index, id)).or_default();
        }
    }
    let has_other_name =
        |index: usize, id| directory.get_board(id).is_none_or(|board| board.name != boards[index].name);
    let mut pairs = Vec::from_iter(common_counts);
    pairs.sort_by_cached_key(|&((index, id), counts)| {
        let is_closing_pair = closing_pairs.contains(&(index, id));
        (Reverse((is_closing_pair, counts)), has_other_name(index, id), boards[index].items.len(), index, id)
    });
    let (mut targets, mut taken_ids) = (vec![None; boards.len()], HashSet::new());
    let list_pairs = || (0..boards.len()).flat_map(|index| candidates.iter().map(move |&id| (index, id)));
    let pairs = (pairs.into_iter().map(|(pair, _)| pair))
        .chain(list_pairs().filter(|&(index, id)| !has_other_name(index, id)))
        .chain(list_pairs());
    for (index, id) in pairs {
        if targets[index].is_none() && taken_ids.insert(id) {
            targets[index] = Some(id);
        }
    }
    Ok(targets)
}

/// By index in `boards` and board in `ids`: the number of equal items, and of equal item ids.
fn count_common_items(
    boards: &[&FileBoard],
    ids: Vec<BoardId>,
    client: &Client,
) -> Result<HashMap<(usize, BoardId), [usize; 2]>> {
    let mut rows_by_id = HashMap::<_, Vec<_>>::new();
    for (index, board) in boards.iter().enumerate() {
        for item in &board.items {
            rows_by_id.entry(&*item.id).or_default().push((index, item.to_operation(BoardId::default())));
        }
    }
    let mut counts = HashMap::<_, [usize; 2]>::new();
    for (board, content) in client
        .read(&ReadRequest { boards: Some(ids), include_departures: true, ..Default::default() })?
        .boards
    {
        let other_ids = content.pending.keys().chain(content.departures.keys()).map(|id| (id, None));
        for (id, item) in content.items.iter().map(|(id, item)| (id, Some(item))).chain(other_ids) {
            for (index, row) in rows_by_id.get(id.as_str()).into_iter().flatten() {
                let is_equal = |item: &Item| {
                    let Operation::Create { fields, counters, .. } = row else { return false };
                    (fields, counters) == (&item.fields, &item.counters)
                };
                let [equal_count, id_count] = counts.entry((*index, board)).or_default();
                *equal_count += usize::from(item.is_some_and(is_equal));
                *id_count += 1;
            }
        }
    }
    Ok(counts)
}
