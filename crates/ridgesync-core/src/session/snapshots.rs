//! Both ends of the response to `Snapshots`.

use std::collections::{BTreeMap, VecDeque};

use super::chunks::LARGE_ENTRY_LENGTH;
use super::wire::{Response, decode_heads, decode_vector, encode_heads};
use crate::codec::{SnapshotDecoder, SnapshotEncoder, decode_dot_set, encode_dot_set};
use crate::items::BoardState;
use crate::state::{Origin, Piece, State};
use crate::{BoardId, BoardSet, DecodeError, Delivery, DotSet, MAX_BOARD_NAME_LENGTH};

const PIECE_LENGTH: usize = 8 << 10;

pub(super) struct SnapshotSender {
    /// The pieces to send, each from its `start`.
    pieces: VecDeque<(BoardId, Option<String>, Origin, Piece)>,
    encoder: Option<SnapshotEncoder>,
    /// The origin that was sent last; at first the request's `from`.
    previous: (Option<u64>, DotSet),
    announced_board: Option<BoardId>,
    archived: DotSet,
    remaining_bytes: usize,
}

impl SnapshotSender {
    /// Serves each of `boards` from the active board, or else from a snapshot that this device keeps.
    pub fn new(
        state: &State,
        boards: &BoardSet,
        peer_active: &BoardSet,
        from: DotSet,
        resume_ids: Vec<(BoardId, String)>,
        byte_limit: u32,
    ) -> Self {
        let resume_ids: BTreeMap<BoardId, String> = resume_ids.into_iter().collect();
        let mut own_origin = None;
        let mut pieces = Vec::new();
        // Until it has new snapshots, a tablet may show the effects of written-off entries.
        for board in
            boards.iter().filter(|board| !state.shows_written_off() || !state.active.contains(*board))
        {
            // An archive that has not heard of an active board of the peer knows it to be empty.
            let mut parts: Vec<(Origin, Piece)> =
                if state.active.contains(board) || (state.is_archive && peer_active.contains(board)) {
                    let (id, origin) = own_origin
                        .get_or_insert_with(|| (state.create_origin().compute_id(), state.create_origin()));
                    vec![(origin.clone(), state.create_piece(board, *id))]
                } else {
                    let kept = state
                        .snapshots
                        .list_complete(board)
                        .max_by_key(|kept| state.snapshots.get_cut(&kept[0]).count_dots());
                    kept.into_iter()
                        .flatten()
                        .map(|piece| (state.snapshots.origins[&piece.origin_id].clone(), piece.clone()))
                        .collect()
                };
            if let Some(resume_id) = resume_ids.get(&board) {
                parts.retain(|(_, piece)| piece.end.as_ref().is_none_or(|end| end > resume_id));
                parts.iter_mut().take(1).for_each(|(_, piece)| piece.start.clone_from(resume_id));
            }
            let name = state.names.get(&board).map(|name| name.to_string());
            pieces.push(
                parts
                    .into_iter()
                    .map(|(origin, piece)| (board, name.clone(), origin, piece))
                    .collect::<Vec<_>>(),
            );
        }
        pieces.sort_by_key(|parts| parts.first().map(|(_, _, _, piece)| piece.origin_id));
        Self {
            pieces: pieces.into_iter().flatten().collect(),
            encoder: None,
            previous: (None, from),
            announced_board: None,
            archived: state.archived.clone(),
            remaining_bytes: byte_limit as usize,
        }
    }

    /// The next responses, or `None` at the end or at the byte limit.
    pub fn encode_next(&mut self) -> Option<Vec<Response>> {
        let (board, name, origin, piece) = self.pieces.front_mut().filter(|_| self.remaining_bytes > 0)?;
        let mut responses = Vec::new();
        if self.previous.0 != Some(piece.origin_id) {
            let (_, reference) =
                std::mem::replace(&mut self.previous, (Some(piece.origin_id), origin.cut.clone()));
            let archived = encode_dot_set(&origin.cut.intersection(&self.archived), &origin.cut);
            responses.push(Response::Origin {
                cut: encode_dot_set(&origin.cut, &reference),
                archived,
                stamp: origin.stamp,
                write_offs: encode_dot_set(&origin.write_offs, &DotSet::new()),
            });
        }
        if self.announced_board.replace(*board) != Some(*board) || !responses.is_empty() {
            responses.push(Response::Board {
                board: *board,
                name: name.take(),
                heads: encode_heads(&piece.heads, &origin.cut),
            });
        }
        let encoder = self.encoder.get_or_insert_with(SnapshotEncoder::new);
        let (slots, next_id) = match find_isolating_end(&piece.slots, &piece.start) {
            Some(end) => {
                let (slots, next_id) = encoder.encode_piece(
                    *board,
                    &piece.slots.select_range(&piece.start, Some(&end)),
                    &piece.start,
                    PIECE_LENGTH,
                );
                (slots, next_id.or(Some(end)).filter(|id| Some(id) != piece.end.as_ref()))
            }
            None => encoder.encode_piece(*board, &piece.slots, &piece.start, PIECE_LENGTH),
        };
        self.remaining_bytes = self.remaining_bytes.saturating_sub(slots.len());
        responses.push(Response::Piece {
            start: std::mem::replace(&mut piece.start, next_id.clone().unwrap_or_default()),
            end: next_id.clone().or_else(|| piece.end.clone()),
            slots,
        });
        if next_id.is_none() {
            self.pieces.pop_front();
        }
        Some(responses)
    }

    pub fn has_more(&self) -> bool {
        !self.pieces.is_empty()
    }
}

/// A large slot gets a piece of its own, which other writes to the board do not change, so that its chunks
/// resume. Returns the end of the piece from `start` if a large slot is near.
fn find_isolating_end(slots: &BoardState, start: &str) -> Option<String> {
    // No slot takes less than a byte, so no piece reaches further.
    let mut near = slots.slots_from(start).take(PIECE_LENGTH).enumerate();
    let (index, large) = near.find(|(_, slot)| slot.as_bytes().len() > LARGE_ENTRY_LENGTH)?;
    Some(if index == 0 { format!("{}\0", large.id()) } else { large.id().to_owned() })
}

pub(super) struct SnapshotReceiver {
    origin: (u64, Origin),
    decoder: Option<SnapshotDecoder>,
    /// The board of the next piece, and its heads.
    board: Option<(BoardId, DotSet)>,
    pieces: Vec<(BoardId, Piece)>,
    names: Vec<(BoardId, String)>,
}

impl SnapshotReceiver {
    pub fn new(from: DotSet) -> Self {
        let origin = Origin { cut: from, stamp: Default::default(), write_offs: DotSet::new() };
        Self { origin: (0, origin), decoder: None, board: None, pieces: Vec::new(), names: Vec::new() }
    }

    pub fn receive(&mut self, response: Response, deliveries: &mut Vec<Delivery>) -> Result<(), DecodeError> {
        match response {
            Response::Origin { cut, archived, stamp, write_offs } => {
                self.deliver_pieces(deliveries);
                let origin = Origin {
                    cut: decode_vector(&cut, &self.origin.1.cut)?,
                    stamp,
                    write_offs: decode_dot_set(&write_offs, &DotSet::new())?,
                };
                deliveries.push(Delivery::Archived(decode_vector(&archived, &origin.cut)?));
                (self.origin, self.board) = ((origin.compute_id(), origin), None);
                self.decoder.get_or_insert_with(SnapshotDecoder::new);
            }
            Response::Board { board, name, heads } => {
                self.board = Some((board, decode_heads(&heads, &self.origin.1.cut)?));
                self.names.extend(
                    name.filter(|name| name.len() <= MAX_BOARD_NAME_LENGTH).map(|name| (board, name)),
                );
            }
            Response::Piece { start, end, slots } => {
                let (Some(decoder), Some((board, heads))) = (&mut self.decoder, self.board.clone()) else {
                    return Err(DecodeError("piece precedes its origin or its board"));
                };
                if end.as_ref().is_some_and(|end| *end <= start) {
                    return Err(DecodeError("piece has an empty range of item ids"));
                }
                let slots = decoder.decode_piece(board, &slots)?.select_range(&start, end.as_deref());
                self.pieces.push((board, Piece { origin_id: self.origin.0, heads, start, end, slots }));
            }
            _ => return Err(DecodeError("response does not belong to a snapshot request")),
        }
        Ok(())
    }

    pub fn deliver_pieces(&mut self, deliveries: &mut Vec<Delivery>) {
        if !self.pieces.is_empty() {
            deliveries.push(Delivery::Names(std::mem::take(&mut self.names)));
            deliveries.push(Delivery::Snapshots(self.origin.1.clone(), std::mem::take(&mut self.pieces)));
        }
    }
}
