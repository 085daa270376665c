//! Sends snapshots: state transfers from the empty cut.

use std::cmp::{Reverse, max_by_key};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::codec::TransferContext;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::chunks::hash_response;
use crate::session::frames::{LARGE_VALUE_LENGTH, SlotWriter, choose_bulk_length};
use crate::session::hub::{LargePiece, LargePieces};
use crate::session::sets::encode_heads;
use crate::session::snapshot_hashes::SnapshotHasher;
use crate::session::source::Source;
use crate::session::streams::REPLACING_SNAPSHOTS;
use crate::session::wire::{Response, SnapshotRun, Snapshots, Stream};
use crate::state::{BoardSource, Defect, Label, Piece, STORE_FORMAT_VERSION, SnapshotCut, State};
use crate::store::peer_cache::CacheKey;
use crate::store::{StoreError, StoreReader};
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, Cut, DotSet};

/// A run keeps its encoding, so a run of bulk frames ends after this many bytes of slots while the link may be an uplink.
const MAX_UNMEASURED_RUN_LENGTH: u64 = 128 << 10;

/// One frame can begin any number of small boards, and their labels cannot resume. So a run ends once those have this many bytes.
const MAX_RUN_LABEL_LENGTH: usize = 12 << 10;
const MAX_SMALL_BOARD_LENGTH: u64 = 1 << 10;

/// Half of the room for snapshots that a tablet with the default relay budget has.
const MIN_AMPLE_BYTES: u64 = 16 << 20;

pub struct SnapshotSource {
    parts: VecDeque<Part>,
    snapshot_cuts: BTreeMap<u64, SnapshotCut>,
    archived: DotSet,
    /// The current run, with its parts whose heads have not been sent.
    run: Option<(SlotWriter, VecDeque<Part>)>,
    large_pieces: LargePieces,
    /// If the peer has a partial frame, the key under which the next large piece is stored, so that it outlasts a restart,
    /// and the hash of the frame whose piece is stored there.
    cache_slot: Option<(CacheKey, Option<u64>)>,
    has_more: bool,
    is_urgent: bool,
}

/// A range of one board's item ids.
struct Part {
    board: BoardId,
    /// Only a board's first part has it.
    label: Option<Label>,
    piece: Piece,
    /// Whether it is the slots of one id, which are large. Other writes to the board do not change its frame, so its chunks resume.
    is_large: bool,
    defect: Option<Defect>,
}

impl SnapshotSource {
    /// Serves each board from the active board, or else from a snapshot that this device keeps.
    pub fn new(inputs: &Inputs<'_>, (stream, request): (Stream, &Snapshots), peer: &mut Peer) -> Self {
        let (state, large_pieces) = (inputs.state, inputs.hub.get_large_pieces().clone());
        let is_urgent = stream.is_urgent();
        let resume_ids: BTreeMap<BoardId, &String> =
            request.resume_ids.iter().map(|(board, id)| (*board, id)).collect();
        let own_snapshot_cut = state.create_snapshot_cut();
        let own_origin_id = own_snapshot_cut.compute_id();
        let mut snapshot_cuts: BTreeMap<u64, SnapshotCut> =
            state.snapshots().cuts().clone().into_iter().collect();
        snapshot_cuts.insert(own_origin_id, own_snapshot_cut);
        let adds_entries = |snapshot_cut: &SnapshotCut| {
            !snapshot_cut.cut.intersection(state.archived()).is_subset(&request.held_cut)
        };
        let mut results = BTreeMap::new();
        let mut is_newer = |piece: &Piece| {
            request.held_cut.is_empty()
                || *results.entry(piece.cut_id).or_insert_with(|| adds_entries(&snapshot_cuts[&piece.cut_id]))
        };
        let stored = state.active().union(&state.snapshots().collect_kept_boards());
        let served = if state.role().is_archive() { stored.union(&request.held_boards) } else { stored };
        // A stale relay can have later snapshots of its own boards. A peer needs those if the shown ones add nothing, or are
        // behind the snapshots of its other boards. A part of a set would keep it from taking a complete, older one,
        // unless it is partitioned.
        let is_ahead = |cut: &Cut| !cut.intersection(state.archived()).is_subset(state.visible());
        let needs_staged = state.snapshot_needs().has_begun_rebase()
            && (state.is_partitioned()
                || request.held_boards.is_subset(state.snapshots().get_complete_boards()))
            && (!adds_entries(&snapshot_cuts[&own_origin_id])
                || state.snapshots().list_staged_cuts(&peer.active.difference(state.active())).any(is_ahead));
        let offered = if is_urgent { state.active().clone() } else { select_relayed_boards(state, request) };
        let (staged_hashes, mut hasher) =
            (BTreeSet::from_iter(&request.staged_hashes), SnapshotHasher::default());
        let (mut boards, withheld) = (Vec::new(), state.select_unshareable_boards(&request.boards));
        for board in request.boards.intersection(&served).iter() {
            let is_held = request.held_boards.contains(board);
            let serves_staged = !state.role().is_archive()
                && (withheld.contains(board) || (is_held && needs_staged))
                && state.snapshots().get_complete_boards().contains(board);
            // An archive that has not heard of a board of which the peer has a state knows it to be empty.
            let (mut pieces, source) =
                if (offered.contains(board) && !serves_staged) || (state.role().is_archive() && is_held) {
                    let piece = (!withheld.contains(board)).then(|| state.create_piece(board, own_origin_id));
                    (Vec::from_iter(piece), BoardSource::Shown)
                } else {
                    let kept = state.snapshots().list_complete(board);
                    let count_dots = |kept: &&[Piece]| state.snapshots().get_cut(&kept[0]).count_dots();
                    let pieces =
                        kept.reduce(|left, right| max_by_key(left, right, count_dots)).unwrap_or_default();
                    (pieces.to_vec(), state.snapshots().get_source(board, pieces))
                };
            let defect = state.find_served_defect(board, source, &pieces);
            let is_staged = |piece: &Piece| {
                let hash = hasher.compute_hash(board, &pieces, &snapshot_cuts[&piece.cut_id]);
                hash.is_some_and(|hash| staged_hashes.contains(&hash))
            };
            if (stream == REPLACING_SNAPSHOTS && defect.is_some())
                || (!staged_hashes.is_empty() && pieces.first().is_some_and(is_staged))
            {
                continue;
            }
            if let Some(&resume_id) = resume_ids.get(&board) {
                pieces.retain(|piece| piece.end.as_ref().is_none_or(|end| end > resume_id));
                pieces.iter_mut().take(1).for_each(|piece| piece.start.clone_from(resume_id));
            }
            if !pieces.is_empty() && (!is_held || pieces.iter().any(&mut is_newer)) {
                boards.push((board, pieces, defect));
            }
        }
        // The latest snapshots get the room, or a stale holder's would keep them out of a small relay.
        let mut entry_counts = BTreeMap::new();
        boards.sort_by_cached_key(|(_, pieces, _)| {
            let id = pieces[0].cut_id;
            (
                Reverse(
                    *entry_counts
                        .entry(id)
                        .or_insert_with(|| state.budget().count_archived_dots(&snapshot_cuts[&id].cut)),
                ),
                id,
            )
        });
        let (board_count, mut free_bytes) = (boards.len(), request.byte_limit);
        boards.retain(|(_, pieces, _)| {
            let length = pieces.iter().map(|piece| piece.slots.count_bytes()).sum();
            free_bytes.checked_sub(length).inspect(|remaining_bytes| free_bytes = *remaining_bytes).is_some()
        });
        let has_more = boards.len() < board_count;
        for (id, snapshot_cut) in &mut snapshot_cuts {
            let pieces = boards.iter().flat_map(|(_, pieces, _)| pieces).filter(|piece| piece.cut_id == *id);
            let heads = DotSet::from_prefixes(pieces.flat_map(|piece| piece.heads.last_dots()));
            if !snapshot_cut.has_fewer_dependencies(&heads) {
                snapshot_cut.dependencies = DotSet::new();
            }
        }
        let mut parts = VecDeque::new();
        for (board, pieces, defect) in boards {
            let mut label = Some(state.directory().collect_label(board));
            for (piece, is_large) in pieces.into_iter().flat_map(divide_piece) {
                parts.push_back(Part { board, label: label.take(), piece, is_large, defect });
            }
        }
        let cache_key = (!peer.partial_frames.is_empty()).then_some(CacheKey::LargePiece(inputs.config.peer));
        let cached = cache_key
            .and_then(|key| key.load_value::<LargePiece>(inputs.store))
            .filter(|kept| kept.store_format == STORE_FORMAT_VERSION);
        let find_piece = |(hash, _): &(u64, u32)| {
            large_pieces.find_piece(*hash).or_else(|| cached.clone().filter(|kept| kept.frame_hash == *hash))
        };
        // One outdated piece would make a replacement useless.
        let is_usable = |kept: &LargePiece| {
            stream != REPLACING_SNAPSHOTS
                || !request.held_boards.contains(kept.board)
                || adds_entries(&kept.snapshot_cut)
        };
        // A peer that asks for a resumed piece again may need a later cut of it.
        let mut open_frames =
            peer.partial_frames.iter().filter(|(hash, _)| !peer.resumed_frame_hashes.contains(hash));
        if let Some(kept) = open_frames.find_map(find_piece).filter(is_usable)
            && let Some(part) = parts.iter_mut().find(|part| {
                (part.board, &part.piece.start, &part.piece.end)
                    == (kept.board, &kept.piece.start, &kept.piece.end)
            })
        {
            peer.resumed_frame_hashes.push(kept.frame_hash);
            snapshot_cuts.insert(kept.piece.cut_id, kept.snapshot_cut);
            (part.piece, part.defect) = (kept.piece, part.defect.max(kept.defect));
        }
        Self {
            large_pieces,
            cache_slot: cache_key.map(|key| (key, cached.map(|kept| kept.frame_hash))),
            parts,
            snapshot_cuts,
            archived: state.archived().to_dots(),
            run: None,
            has_more,
            is_urgent,
        }
    }

    /// Starts a run with the next parts that share a snapshot cut and ascend by board.
    fn start_run(&mut self, channel: &Channel) -> Option<Response> {
        let mut parts = VecDeque::from([self.parts.pop_front()?]);
        let is_measured = channel.link.is_known_local();
        let bulk_length = if parts[0].is_large {
            Some(usize::MAX)
        } else {
            choose_bulk_length(channel, self.is_urgent && !is_measured)
        };
        let max_length =
            if bulk_length.is_some() && !is_measured { MAX_UNMEASURED_RUN_LENGTH } else { u64::MAX };
        let (mut length, mut label_length) = (0, 0);
        while let Some(part) = self.parts.pop_front_if(|next| {
            let last = &parts[parts.len() - 1];
            length += last.piece.slots.count_bytes();
            if !is_measured && last.piece.slots.count_bytes() <= MAX_SMALL_BOARD_LENGTH {
                label_length += serialize(&last.label).len();
            }
            length <= max_length
                && label_length <= MAX_RUN_LABEL_LENGTH
                && !last.is_large
                && !next.is_large
                && last.defect == next.defect
                && last.piece.cut_id == next.piece.cut_id
                && last.board < next.board
        }) {
            parts.push_back(part);
        }
        let snapshot_cut = &self.snapshot_cuts[&parts[0].piece.cut_id];
        let partial = parts.iter().filter(|part| !part.piece.start.is_empty() || part.piece.end.is_some());
        let context = TransferContext {
            boards: parts.iter().map(|part| part.board).collect(),
            cut: snapshot_cut.cut.to_dots(),
            lexicons: Vec::from_iter(channel.lexicons.find_common()),
            ..TransferContext::default()
        };
        let run = SnapshotRun {
            defect: parts[0].defect,
            cut: snapshot_cut.cut.clone().into(),
            archived: snapshot_cut.cut.intersection(&self.archived).into(),
            stamp: snapshot_cut.stamp,
            write_offs: snapshot_cut.write_offs.clone().into(),
            dependencies: encode_heads(&snapshot_cut.dependencies, &snapshot_cut.cut),
            boards: context.boards.iter().copied().collect::<BoardSet>().into(),
            ranges: partial
                .map(|part| (part.board, part.piece.start.clone(), part.piece.end.clone()))
                .collect(),
        };
        let pieces: Vec<_> = parts.iter().map(|part| (part.board, part.piece.clone())).collect();
        let source = pieces.into_iter().map(|(board, piece)| {
            (board, piece.slots.select_range(&piece.start, piece.end.as_deref()).to_difference(board).into())
        });
        self.run = Some((SlotWriter::new(&context, source, Default::default(), bulk_length), parts));
        Some(Response::Snapshots(run))
    }
}

impl Source for SnapshotSource {
    fn produce_responses(
        &mut self,
        _: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        if let Some((writer, parts)) = &mut self.run
            && let Some((frame, next)) = writer.encode_frame()
        {
            channel.progress.count_sent(0, frame.as_bytes().len());
            let response = Response::Slots(frame);
            if let Some(&Part { board, ref piece, is_large: true, defect, .. }) = parts.front() {
                let large = LargePiece {
                    frame_hash: hash_response(&response),
                    board,
                    piece: Piece {
                        slots: piece.slots.select_range(&piece.start, piece.end.as_deref()),
                        ..piece.clone()
                    },
                    snapshot_cut: self.snapshot_cuts[&piece.cut_id].clone(),
                    defect,
                    store_format: STORE_FORMAT_VERSION,
                };
                if let Some((key, _)) =
                    self.cache_slot.take().filter(|(_, hash)| *hash != Some(large.frame_hash))
                {
                    channel.deliveries.push(key.store_value(&large));
                }
                self.large_pieces.insert_piece(large);
            }
            let begun_count =
                parts.partition_point(|part| next.as_ref().is_none_or(|next| part.board <= next.board));
            let describe_part = |part: Part| {
                (part.label, encode_heads(&part.piece.heads, &self.snapshot_cuts[&part.piece.cut_id].cut))
            };
            let heads: Vec<_> = parts.drain(..begun_count).map(describe_part).collect();
            let heads = (!heads.is_empty()).then_some(Response::BoardHeads(heads));
            return Ok(heads.into_iter().chain([response]).collect());
        }
        Ok(vec![self.start_run(channel).unwrap_or(Response::End { has_more: self.has_more })])
    }
}

/// The active boards that a relay gets. A stale tablet's would keep later snapshots out of a small relay, and spoil a partial
/// one. So it gives only those that a device joins, to a relay that has ample room and no piece of them.
fn select_relayed_boards(state: &State, request: &Snapshots) -> BoardSet {
    if !state.expects_snapshots() {
        return state.active().clone();
    } else if request.byte_limit < MIN_AMPLE_BYTES {
        return BoardSet::default();
    }
    let joined = state.active().intersection(&state.relay().neighborhood().collect_joining_boards());
    let partial: BoardSet = request.resume_ids.iter().map(|(board, _)| *board).collect();
    joined.difference(&request.held_boards).difference(&partial)
}

/// Removes the large piece that is stored for `peer`, once that has no partial frame.
pub fn remove_cached_piece(inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
    let key = CacheKey::LargePiece(inputs.config.peer);
    if peer.partial_frames.is_empty() && key.load_value::<()>(inputs.store).is_some() {
        channel.deliveries.push(key.remove_value());
    }
}

/// Divides `piece` so that each large item has a range of its own. Returns each range with whether it is such a one.
fn divide_piece(mut piece: Piece) -> Vec<(Piece, bool)> {
    let slots = piece.slots.select_range(&piece.start, piece.end.as_deref());
    let mut ranges = Vec::new();
    let mut id_length = 0;
    for (slot, next) in slots.slots().zip(slots.slots().skip(1).map(Some).chain([None])) {
        // The slots of one id share a frame.
        id_length += slot.as_bytes().len();
        if next.is_some_and(|next| next.id_bytes() == slot.id_bytes()) {
            continue;
        }
        if std::mem::take(&mut id_length) <= LARGE_VALUE_LENGTH {
            continue;
        }
        let range = Piece::get_id_range(slot.key());
        for (end, is_large) in [(range.start, false), (range.end, true)] {
            if piece.start < end {
                ranges.push((Piece { end: Some(end.clone()), ..piece.clone() }, is_large));
                piece.start = end;
            }
        }
    }
    ranges.extend((piece.end.as_ref() != Some(&piece.start)).then_some((piece, false)));
    ranges
}
