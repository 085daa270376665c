//! Receives a state transfer on the active boards. The replica stages each piece on disk.

use crate::codec::{SlotPosition, TransferContext};
use crate::items::{BoardMap, Overlap};
use crate::session::channel::{Channel, Inputs};
use crate::session::config::SessionError;
use crate::session::frames::{SlotReader, SlotReferences};
use crate::session::sets::decode_heads;
use crate::session::wire::{CatchUp, Frame, Purpose, Transfer};
use crate::state::{HeadSummary, State, StateTransfer};
use crate::{BoardSet, DecodeError, Delivery, DotSet};

/// If this device has shown more of a transfer's entries since its request, it drops the transfer and asks again.
const MAX_LATE_COUNT: u64 = 8_192;

pub struct TransferReceiver {
    pub uses_dictionary: bool,
    reader: SlotReader,
    /// The entries that the slots include although this device shows them.
    overlaps: Vec<Overlap>,
    transfer_id: u64,
    cut: DotSet,
    scope: BoardSet,
    /// Where the next piece starts, or `None` after the last.
    position: Option<SlotPosition>,
    /// The entries that the transfer stands for, and those of them that count as received.
    entry_counts: (u64, u64),
}

impl TransferReceiver {
    /// `state` is the one from which the request was made. Returns `None` if that allows no transfer.
    pub fn new(
        header: Transfer,
        request: &CatchUp,
        (state, inputs): (&State, &Inputs<'_>),
        channel: &mut Channel,
    ) -> Result<Option<Self>, SessionError> {
        let Purpose::Active(active) = &request.purpose else { return Ok(None) };
        let Transfer { mut sets, start, stamp, uses_dictionary, .. } = header;
        if !sets.base.is_subset(&sets.cut) || !sets.archived.is_subset(&sets.cut) {
            return Err(DecodeError::Malformed(
                "a transfer's cut does not contain its base and its archived part",
            )
            .into());
        }
        let (mut overlaps, mut dictionary) = (Vec::new(), state.boards().clone());
        if let Some(shared) = &header.shared {
            let overlap;
            (overlap, dictionary) =
                read_overlap(&sets.base.difference(&shared.base), &sets.scope, state, inputs)?
                    .ok_or(DecodeError::Malformed("a shared transfer repeats entries that the log lacks"))?;
            overlaps.push(overlap);
        }
        // The archive can have got entries that this device has committed or received since the request.
        let late = sets.archived.difference(&sets.base).intersection(inputs.state.visible());
        if start == SlotPosition::default()
            && (1..=MAX_LATE_COUNT).contains(&late.count_dots())
            && late.is_subset(inputs.state.whole())
            // The log can have evicted them since this view.
            && let Some((overlap, _)) = read_overlap(&late, &sets.scope, inputs.state, inputs)?
        {
            overlaps.push(overlap);
            sets.base = sets.base.union(&late).into();
        }
        let (scope, shown) = header
            .shared
            .as_ref()
            .map_or((&sets.scope, &request.scope), |shared| (&shared.scope, &shared.common_scope));
        let dominated = if header.follows_dependencies {
            decode_heads(&active.dependencies, &request.from)?
        } else {
            DotSet::new()
        };
        let context = TransferContext {
            boards: scope.iter().collect(),
            dictionary_boards: scope.intersection(shown).iter().filter(|_| uses_dictionary).collect(),
            cut: sets.cut.set.clone(),
            start: start.clone(),
            ..TransferContext::default()
        };
        let transfer = StateTransfer {
            summary: HeadSummary { dominated, heads: decode_heads(&header.heads, &sets.cut)?, stamp },
            base: sets.base.set,
            archived: sets.archived.set,
            cut: sets.cut.set,
            scope: sets.scope.set,
            write_off_digest: active.write_off_digest,
            archive_time: header.archive_time,
            entry_count: header.entry_count,
            next: Some(SlotPosition::default()),
            ..StateTransfer::default()
        };
        let receiver = Self {
            uses_dictionary,
            reader: SlotReader::new(context, dictionary),
            overlaps,
            transfer_id: transfer.compute_id(),
            cut: transfer.cut.clone(),
            scope: transfer.scope.clone(),
            position: Some(start.clone()),
            entry_counts: (header.entry_count, 0),
        };
        if start == SlotPosition::default() {
            channel.deliveries.push(Delivery::Archived(transfer.archived.clone()));
            channel.deliveries.push(Delivery::TransferStarted(Box::new(transfer)));
        }
        Ok(Some(receiver))
    }

    /// The entries that the slots will refer to, if any.
    pub fn get_references(&mut self) -> &mut Option<SlotReferences> {
        &mut self.reader.references
    }

    /// Returns the cut and the scope after the last piece.
    pub fn receive_slots(
        &mut self,
        frame: &Frame,
        channel: &mut Channel,
    ) -> Result<Option<(DotSet, BoardSet)>, DecodeError> {
        let start = self
            .position
            .take()
            .ok_or(DecodeError::Malformed("slots follow the last piece of a transfer"))?;
        let mut piece = self.reader.decode_frame(frame, channel)?;
        piece.difference.retain(|(board, _)| self.scope.contains(*board));
        self.overlaps.iter().for_each(|overlap| overlap.subtract_from(&mut piece.difference));
        if piece.next.as_ref().is_some_and(|next| *next < start) {
            return Err(DecodeError::Malformed("a piece of a transfer ends before its start"));
        }
        self.position.clone_from(&piece.next);
        // Slots do not say which entries they stand for, so progress follows the boards.
        let board_count = self
            .scope
            .iter()
            .take_while(|board| piece.next.as_ref().is_none_or(|next| *board < next.board))
            .count();
        let (total_count, counted) = &mut self.entry_counts;
        let count = (*total_count).min(u32::MAX.into()) * board_count as u64 / self.scope.len().max(1) as u64;
        channel.progress.entries_received += count - std::mem::replace(counted, count);
        channel.deliveries.push(Delivery::TransferPiece { transfer_id: self.transfer_id, start, piece });
        Ok(self.position.is_none().then(|| (self.cut.clone(), self.scope.clone())))
    }
}

/// The overlap on `scope` of the entries `dots`, which `state` shows, and the dictionary for it. `None` unless the log has
/// them whole.
fn read_overlap(
    dots: &DotSet,
    scope: &BoardSet,
    state: &State,
    inputs: &Inputs<'_>,
) -> Result<Option<(Overlap, BoardMap)>, SessionError> {
    let mut entries = Vec::new();
    inputs.store.scan_dots(dots, &mut |entry| entries.extend(entry.is_whole().then(|| entry.to_entry())))?;
    if entries.len() as u64 != dots.count_dots() || !dots.is_subset(state.visible()) {
        return Ok(None);
    }
    entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
    // The scope can have boards of the crew, to which this device forwards the transfer.
    let mut boards = state.boards().clone();
    scope.iter().for_each(|board| _ = boards.entry(board).or_default());
    Ok(Some(Overlap::new(&entries, &boards)))
}
