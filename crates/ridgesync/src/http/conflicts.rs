//! The list of conflicts.

use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use ridgesync_core::items::{self, ValueRef};
use ridgesync_core::{BoardId, View};

use super::blocking::run_blocking;
use super::error::ApiResult;
use super::extract::QueryString;
use super::types::{Conflict, ConflictKind, ConflictList, ConflictsQuery};
use crate::Node;

/// Lists superseded moves, duplicate ids and counts below zero.
#[utoipa::path(get, path = "/v1/conflicts", params(ConflictsQuery), responses((status = OK, body = ConflictList)))]
pub(super) async fn list_conflicts(
    State(node): State<Node>,
    QueryString(query): QueryString<ConflictsQuery>,
) -> ApiResult<Response> {
    run_blocking(move || {
        let view = node.view();
        let mut list = ConflictList { conflicts: Vec::new(), total_count: 0 };
        let mut listed_moves = HashSet::new();
        query.board.map(|board| view.get_board(board)).transpose()?;
        let boards = query.board.map_or(BoardId(0)..=BoardId(u64::MAX), |board| board..=board);
        for (&board, _) in view.boards().range(boards) {
            for conflict in view.list_conflicts(board)? {
                // Each board that was involved records a superseded move.
                if let items::Conflict::SupersededMove { item, to, stamp, .. } = &conflict
                    && !listed_moves.insert((item.clone(), *to, *stamp))
                {
                    continue;
                }
                list.total_count += 1;
                if query.limit.is_none_or(|limit| list.total_count <= limit) {
                    list.conflicts.push(describe_conflict(&view, board, conflict));
                }
            }
        }
        Ok(Json(list).into_response())
    })
    .await
}

fn describe_conflict(view: &View, board: BoardId, conflict: items::Conflict) -> Conflict {
    let (item, kind) = match conflict {
        items::Conflict::SupersededMove { item, to, winner, .. } => {
            (item, ConflictKind::SupersededMove { superseded_to: to, winner })
        }
        items::Conflict::DuplicateId { item, original } => (item, ConflictKind::DuplicateId { original }),
        items::Conflict::NegativeCount { item, counter, value } => {
            (item, ConflictKind::NegativeCount { counter, value })
        }
    };
    // A task that has moved on has its values on the winning board. A deleted one keeps them in its slot.
    let winner = if let ConflictKind::SupersededMove { winner, .. } = kind { winner } else { None };
    let title = winner.into_iter().chain([board]).find_map(|board| {
        let state = view.boards().get(&board)?;
        let slot = state.get_slot(item.as_bytes()).or_else(|| state.slots_with_id(item.as_bytes()).last())?;
        slot.parse().content.fields.iter().rev().find_map(|field| match (field.name, field.value) {
            (b"title" | b"name", ValueRef::Text(text)) => Some(String::from_utf8_lossy(text).into_owned()),
            _ => None,
        })
    });
    Conflict { board, item, title, kind }
}
