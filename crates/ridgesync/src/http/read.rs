//! Atomic snapshots, streamed in chunks.
//!
//! The snapshot is an immutable view, so a slow client blocks nobody. Each chunk is serialized on a blocking
//! thread when the socket can take it, so a stalled client holds one chunk and no thread.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use ridgesync_core::items::{BoardMap, BoardState};
use ridgesync_core::{BoardId, BoardInfo, View};

use super::blocking::run_blocking;
use super::cut_json::write_cut;
use super::error::ApiResult;
use super::extract::JsonBody;
use super::item_json::{write_item, write_json, write_key};
use super::types::{ReadRequest, ReadResponse};
use crate::Node;

/// A chunk ends after the first item that takes it beyond this length.
const CHUNK_LENGTH: usize = 256 << 10;

/// Reads one atomic snapshot of active boards.
#[utoipa::path(post, path = "/v1/read", request_body = ReadRequest, responses((status = OK, body = ReadResponse)))]
pub(super) async fn read_snapshot(
    State(node): State<Node>,
    JsonBody(request): JsonBody<ReadRequest>,
) -> ApiResult<Response> {
    let view = node.view();
    let (first_chunk, writer) =
        run_blocking(move || Ok(SnapshotWriter::new(view, request)?.write_chunk())).await?;
    let body = if writer.is_none() {
        Body::from(first_chunk)
    } else {
        let other_chunks = stream::try_unfold(writer, async |writer| match writer {
            Some(writer) => tokio::task::spawn_blocking(|| writer.write_chunk()).await.map(Some),
            None => Ok(None),
        });
        Body::from_stream(stream::iter([Ok(first_chunk)]).chain(other_chunks))
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// Serializes a [`ReadResponse`].
struct SnapshotWriter {
    view: View,
    request: ReadRequest,
    /// The boards that are not completely written.
    boards: VecDeque<(BoardId, BoardState)>,
    /// The next item of the first board, if the previous chunk ended inside it.
    resume_id: Option<String>,
    is_started: bool,
    /// The remaining chunks, once all boards are written and the cut has begun.
    cut_chunks: Option<Peekable<Box<dyn Iterator<Item = Vec<u8>> + Send>>>,
}

impl SnapshotWriter {
    fn new(view: View, mut request: ReadRequest) -> ApiResult<Self> {
        let boards = select_boards(&view, request.boards.take())?.into();
        Ok(Self { view, request, boards, resume_id: None, is_started: false, cut_chunks: None })
    }

    /// Returns the next chunk, and the writer unless that chunk is the last.
    fn write_chunk(mut self) -> (Vec<u8>, Option<Self>) {
        if let Some(chunks) = &mut self.cut_chunks {
            let (chunk, has_more) = (chunks.next().unwrap_or_default(), chunks.peek().is_some());
            return (chunk, has_more.then_some(self));
        }
        let mut output = Vec::with_capacity(if self.is_started { CHUNK_LENGTH + 4096 } else { 4096 });
        if !std::mem::replace(&mut self.is_started, true) {
            output.extend_from_slice(br#"{"boards":{"#);
        }
        while let Some((board, state)) = self.boards.front() {
            if self.resume_id.is_none() {
                write_key(&mut output, board.to_string().as_bytes());
                output.extend_from_slice(if self.request.hashes_only {
                    br#"{"hash":"#
                } else {
                    br#"{"items":{"#
                });
            }
            if self.request.hashes_only {
                write_json(&mut output, &format!("{:016x}", state.content_hash()));
            } else {
                self.resume_id =
                    write_items(&mut output, state, self.resume_id.as_deref().unwrap_or_default());
                if self.resume_id.is_some() {
                    return (output, Some(self));
                }
                output.push(b'}');
                let pending: BTreeMap<_, _> = state.pending_tasks().collect();
                if !pending.is_empty() {
                    write_key(&mut output, b"pending");
                    write_json(&mut output, &pending);
                }
            }
            if self.request.include_properties {
                write_properties(&mut output, self.view.get_board_info(*board));
            }
            if self.request.include_departures {
                write_departures(&mut output, *board, state, self.view.boards());
            }
            output.push(b'}');
            self.boards.pop_front();
        }
        output.extend_from_slice(br#"},"cursor":"#);
        write_json(&mut output, &self.view.cursor().to_string());
        if self.request.include_cut {
            write_key(&mut output, b"cut");
            let chunks: Box<dyn Iterator<Item = _> + Send> =
                Box::new(write_cut(output, self.view.visible_cut().clone(), b"}"));
            self.cut_chunks = Some(chunks.peekable());
            return self.write_chunk();
        }
        output.push(b'}');
        (output, None)
    }
}

/// Appends the items from `start` on, and returns the id of the first one that does not fit in the chunk.
fn write_items(output: &mut Vec<u8>, state: &BoardState, start: &str) -> Option<String> {
    let mut previous_id = None;
    for slot in state.slots_from(start).filter(|slot| slot.shown_kind().is_some()) {
        // A chunk never ends on an opening brace, because the next chunk starts with a comma, nor between two items
        // whose ids differ only by a suffix.
        let is_new_id = previous_id.replace(slot.id_bytes()) != Some(slot.id_bytes());
        if output.len() >= CHUNK_LENGTH && output.last() != Some(&b'{') && is_new_id {
            return Some(String::from_utf8_lossy(slot.id_bytes()).into_owned());
        }
        write_item(output, slot);
    }
    None
}

/// Appends `name` if it has arrived, and `closed` if it is true.
fn write_properties(output: &mut Vec<u8>, board: BoardInfo) {
    if let Some(name) = board.name {
        write_key(output, b"name");
        write_json(output, &name);
    }
    if board.closed {
        write_key(output, b"closed");
        write_json(output, &true);
    }
}

/// Appends `"departures":{..}`, and `"deleted_departures":[..]`, unless they are empty.
fn write_departures(output: &mut Vec<u8>, board: BoardId, state: &BoardState, boards: &BoardMap) {
    let hidden_ids = state.slots().filter(|slot| slot.shown_kind().is_none()).map(|slot| slot.id());
    let departures: BTreeMap<_, _> =
        hidden_ids.filter_map(|id| Some((id, state.find_departure(board, id)?))).collect();
    if !departures.is_empty() {
        write_key(output, b"departures");
        write_json(output, &departures);
    }
    let deleted_ids = Vec::from_iter(departures.into_keys().filter(|id| {
        state
            .slots_with_id(id.as_bytes())
            .all(|slot| slot.is_located() || slot.leads_to_delete(board, boards))
    }));
    if !deleted_ids.is_empty() {
        write_key(output, b"deleted_departures");
        write_json(output, &deleted_ids);
    }
}

/// Returns the states of `boards`, by default of all active ones, ascending by id and without duplicates.
fn select_boards(view: &View, boards: Option<Vec<BoardId>>) -> ApiResult<Vec<(BoardId, BoardState)>> {
    let mut boards = boards.unwrap_or_else(|| view.boards().keys().copied().collect());
    boards.sort_unstable();
    boards.dedup();
    boards.into_iter().map(|board| Ok((board, view.get_board(board)?.clone()))).collect()
}
