//! Conflicts as users review them. These types are also the HTTP API's JSON.

use std::collections::{BTreeMap, HashMap, HashSet};

use ridgesync_core::items::{self, ConflictId, ItemKey};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, View};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::history::{HistoryChange, HistoryIndex, RecordedMove, find_moves, find_title};

/// Selects conflicts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ConflictsQuery {
    /// Defaults to all active boards.
    #[param(value_type = Option<String>)]
    pub board: Option<BoardId>,
    /// How many conflicts to skip.
    pub offset: usize,
    /// The most conflicts to return. Defaults to all.
    pub limit: Option<usize>,
    /// Adds `cause` to each superseded move. On a tablet this takes a scan of the log.
    pub include_causes: bool,
}

/// The open conflicts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictList {
    /// Ascending by board id, then by item id.
    pub conflicts: Vec<Conflict>,
    /// Includes the conflicts that `offset` and `limit` omitted.
    pub total_count: usize,
}

/// An outcome of concurrent operations that a user should review.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// Names the conflict on every device, for accepting it.
    #[schema(value_type = String)]
    pub id: ConflictId,
    /// The board that reports it.
    #[schema(value_type = String)]
    pub board: BoardId,
    /// The item id.
    pub item: String,
    /// The item's `title` or `name` field, if it is text and this device has it.
    pub title: Option<String>,
    /// What happened.
    #[serde(flatten)]
    pub kind: ConflictKind,
    /// With `include_causes`: the transaction of a superseded move, if this device's log has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<HistoryChange>,
}

/// The kinds of conflict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ConflictKind {
    /// A move lost to a concurrent move or delete. The other operations of its transaction still count.
    SupersededMove {
        /// The destination of the move that lost.
        #[schema(value_type = String)]
        superseded_to: BoardId,
        /// The board that shows the task, or `null` if it is deleted.
        #[schema(value_type = Option<String>)]
        winner: Option<BoardId>,
        /// When the move that lost was made, in Unix seconds.
        moved_at_s: u64,
    },
    /// Two items that were created independently with one id are on this board. `item` is the later one's id, which
    /// has a suffix. If both are from releases before 0.4, they have merged, and `item` equals `original`.
    DuplicateId {
        /// The id that both were created with.
        original: String,
    },
    /// A count is below zero.
    NegativeCount {
        /// The counter's name.
        counter: String,
        /// The count.
        value: i64,
    },
    /// An edit that the board's closer had not seen created, changed or removed the item. The edit counts.
    EditAfterClose,
    /// An import had a row for an item that existed, but had not reached its device. The item does not have these values.
    IgnoredImport {
        /// The row's fields that no other transaction has written.
        #[schema(value_type = BTreeMap<String, crate::schemas::Value>)]
        fields: BTreeMap<String, items::Value>,
        /// The row's counts for the counters that no other create has.
        counters: BTreeMap<String, i64>,
    },
}

pub(crate) fn list_conflicts(
    view: &View,
    reader: &(dyn StoreReader + Sync),
    index: &HistoryIndex,
    query: &ConflictsQuery,
    _now_s: u64,
) -> Result<ConflictList, StoreError> {
    let boards = query.board.map_or(BoardId(0)..=BoardId(u64::MAX), |board| board..=board);
    let open: Vec<_> = view.list_keyed_conflicts(boards).collect();
    let total_count = open.len();
    let page = Vec::from_iter(open.iter().skip(query.offset).take(query.limit.unwrap_or(usize::MAX)));
    let moves = Vec::from_iter(page.iter().map(|(key, (.., conflict))| match conflict {
        items::Conflict::SupersededMove { to, stamp, .. } if query.include_causes => {
            Some(RecordedMove::new(*key, *to, *stamp))
        }
        _ => None,
    }));
    let distinct_moves = HashSet::from_iter(moves.iter().flatten().copied());
    let mut causes = if distinct_moves.is_empty() {
        HashMap::new()
    } else {
        find_moves(view, reader, index, &distinct_moves)?
    };
    let mut conflicts =
        Vec::from_iter(page.iter().map(|(key, listed)| describe_conflict(view, *key, listed.clone())));
    for (conflict, recorded) in conflicts.iter_mut().zip(moves) {
        let Some(cause) = recorded.and_then(|recorded| causes.remove(&recorded)) else { continue };
        // After a clock that was ahead, the stamp gives only an estimate of the time.
        if let ConflictKind::SupersededMove { moved_at_s, .. } = &mut conflict.kind {
            *moved_at_s = cause.change.changed_at_s;
        }
        conflict.title = conflict.title.take().or(cause.title);
        conflict.cause = Some(cause.change);
    }
    Ok(ConflictList { conflicts, total_count })
}

fn describe_conflict(
    view: &View,
    key: ItemKey<'_>,
    (id, board, conflict): (ConflictId, BoardId, items::Conflict),
) -> Conflict {
    let item = conflict.item().to_owned();
    let kind = match conflict {
        items::Conflict::SupersededMove { to, winner, stamp, .. } => {
            ConflictKind::SupersededMove { superseded_to: to, winner, moved_at_s: stamp.wall_s() }
        }
        items::Conflict::DuplicateId { original, .. } => ConflictKind::DuplicateId { original },
        items::Conflict::NegativeCount { counter, value, .. } => {
            ConflictKind::NegativeCount { counter, value }
        }
        items::Conflict::EditAfterClose { .. } => ConflictKind::EditAfterClose,
        items::Conflict::IgnoredImport { fields, counters, .. } => {
            ConflictKind::IgnoredImport { fields, counters }
        }
    };
    // A task that has moved on has its values on the winning board. A deleted one keeps them in its slot.
    let winner = if let ConflictKind::SupersededMove { winner, .. } = kind { winner } else { None };
    let title = winner.into_iter().chain([board]).find_map(|board| {
        let slot = view.boards().get(&board)?.get_slot_by_key(key)?;
        find_title(view, board, &slot.parse_shown().content.fields)
    });
    Conflict { id, board, item, title, kind, cause: None }
}
