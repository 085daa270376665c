//! Sends a state transfer: the net effect of the archived entries on the requester's boards, after the unarchived ones.
//!
//! It is a function of its two cuts, so any device that has the boards and their history can continue it.

use std::sync::Arc;

use super::memory::SelectionMemory;
use super::plan::{Plan, Selection};
use super::repair_wait::find_referenced_dots;
use crate::codec::{
    Lexicon, PieceSplitter, References, SlotPosition, TransferContext, TransferDictionary, encode_dot_set,
};
use crate::items::{BoardMap, Difference, compress_paths};
use crate::session::channel::{Channel, Inputs};
use crate::session::frames::{
    EntryWriter, LARGE_VALUE_LENGTH, SlotReferences, SlotWriter, choose_bulk_length, read_references,
};
use crate::session::hub::EncodedTransfer;
use crate::session::sets::encode_heads;
use crate::session::source::Source;
use crate::session::wire::{Frame, Response, Transfer, TransferSets};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{BoardId, DotSet, Entry, Stamp};

/// An entry that a later one overwrites counts as this many bits in the estimate of a transfer's gain.
const OVERWRITTEN_ENTRY_BITS: f64 = 16.0;

/// The most bytes of one id's slots in any transfer. The compact encoder's models must hold them at once.
const MAX_ITEM_LENGTH: usize = 512 << 10;

/// The uncompressed length of the bulk frames that are the same from every sender and on every link.
const RESUMABLE_FRAME_LENGTH: usize = 16 << 10;

pub struct TransferSource {
    /// The whole entries that have not been sent, in stamp order.
    entries: Vec<Entry>,
    entry_writer: EntryWriter,
    slot_frames: SlotFrames,
    entry_count: usize,
    has_more: bool,
    /// Whether `slot_frames` have `RESUMABLE_FRAME_LENGTH`.
    has_resumable_frames: bool,
}

pub enum SlotFrames {
    Own(SlotWriter),
    /// With the index of the next frame.
    Shared(Arc<EncodedTransfer>, usize),
}

/// Who decodes the slots of a transfer.
pub enum Receivers {
    Requester,
    /// Several requesters, which have this lexicon.
    Group(Option<Lexicon>),
}

/// The slots of a transfer before their encoding.
struct Slots {
    difference: Difference,
    /// The result of [`choose_bulk_length`]. Only compact frames use `dictionary`.
    bulk_length: Option<usize>,
    dictionary: TransferDictionary,
}

type Started = Option<(TransferSource, Transfer)>;

impl TransferSource {
    /// Sends the whole `entries`, and then `slot_frames`.
    pub fn new(
        (mut entries, references): (Vec<Entry>, References),
        slot_frames: SlotFrames,
        header: &Transfer,
        has_more: bool,
    ) -> Self {
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        let entry_count = header.entry_count as usize;
        Self {
            entries,
            entry_writer: EntryWriter::new(references),
            slot_frames,
            entry_count,
            has_more,
            has_resumable_frames: false,
        }
    }

    /// All frames of slots, and whether the sender has more than the transfer.
    pub fn encode_slots(mut self) -> (Vec<Frame>, bool) {
        (std::iter::from_fn(|| Some(self.slot_frames.take_frame()?.0)).collect(), self.has_more)
    }

    /// A transfer of `selection`, unless it would save too little or has too long an item. Then `selection` is as it was.
    pub fn start(
        plan: &Plan<'_>,
        selection: &mut Selection,
        receivers: Receivers,
        channel: &Channel,
    ) -> Result<Started, StoreError> {
        let Inputs { state, store, .. } = plan.inputs;
        let cut = limit_cut(plan, selection, plan.inputs.get_tuning().max_transfer_length);
        let archived = cut.intersection(state.archived());
        let (slots, entry_count, entry_length) = compute_slots(plan, selection, &archived, channel);
        let difference_length: usize = slots.difference.iter().map(|(_, bytes)| bytes.len()).sum();
        // Dots take the bits that tell the writers apart, and only the last value of a field travels.
        let overwritten_share = 1.0 - (difference_length as f64 / entry_length.max(1) as f64).min(1.0);
        let writer_bits = (cut.difference(&plan.base).count_ranges() as f64).log2();
        if writer_bits + OVERWRITTEN_ENTRY_BITS * overwritten_share
            < plan.inputs.get_tuning().min_transfer_gain_bits.into()
            || has_long_item(&slots.difference, &SlotPosition::default(), MAX_ITEM_LENGTH)
        {
            return Ok(None);
        }
        let (heads, stamp) = plan.find_heads(selection, &cut);
        let mut header = Transfer {
            heads: encode_heads(&heads, &cut),
            stamp,
            follows_dependencies: !heads.is_empty(),
            archive_time: plan.find_archive_time(&cut)?,
            entry_count: entry_count as u64,
            ..create_header(plan, [&plan.base, &archived, &cut])
        };
        let mut entries = read_entries(store, &plan.leading_repairs)?;
        entries.extend(
            selection
                .entries
                .iter()
                .filter(|entry| entry.as_ref().is_whole() && cut.contains(entry.dot))
                .cloned(),
        );
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        // An archive's whole entries are mostly repairs of the conflicts that the requester's upload has caused.
        let referenced = match header.uses_dictionary && matches!(receivers, Receivers::Requester) {
            true => find_referenced_dots(plan.request, &plan.peer_whole, &plan.inputs),
            false => DotSet::new(),
        };
        header.referenced_dots = encode_dot_set(&referenced, &DotSet::new());
        Ok(Some(Self::create(
            plan,
            (header, slots),
            (entries, read_references(store, &referenced)?),
            receivers,
            cut != plan.target,
            channel,
        )))
    }

    /// The rest of the transfer that the requester has staged, if this device can compute it within `memory`.
    pub fn resume(
        plan: &Plan<'_>,
        memory: &mut SelectionMemory,
        channel: &Channel,
    ) -> Result<Started, StoreError> {
        let Some((sets, start)) = plan.active.and_then(|active| active.resumption.as_ref()) else {
            return Ok(None);
        };
        let Inputs { state, .. } = plan.inputs;
        let plan = Plan {
            base: sets.base.set.clone(),
            target: sets.cut.set.clone(),
            scope: sets.scope.set.clone(),
            covered: state.find_covered(&sets.scope),
            peer_whole: plan.collect_known(),
            dependencies: DotSet::new(),
            leading_repairs: DotSet::new(),
            lost_cut: None,
            ..plan.clone()
        };
        let whole = sets.cut.difference(&sets.archived).difference(&sets.base).difference(&plan.peer_whole);
        if !plan.has_boards() || !sets.base.is_subset(&sets.cut) || !whole.is_subset(state.whole()) {
            return Ok(None);
        }
        let mut selection =
            plan.select_entries(&sets.archived, state.notices().applied_write_offs(), true)?;
        if !memory.load_selection(&plan, &mut selection, true)? || !plan.has_applied_unchanged(&selection) {
            return Ok(None);
        }
        let (slots, entry_count, _) = compute_slots(&plan, &selection, &sets.archived, channel);
        let (heads, stamp) = if *start == SlotPosition::default() {
            plan.find_heads(&selection, &sets.cut)
        } else {
            Default::default()
        };
        let header = Transfer {
            sets: sets.clone(),
            start: start.clone(),
            heads: encode_heads(&heads, &sets.cut),
            stamp,
            entry_count: entry_count as u64,
            ..create_header(&plan, [&DotSet::new(); 3])
        };
        let entries = selection.entries.iter().filter(|entry| entry.as_ref().is_whole()).cloned().collect();
        Ok(Some(Self::create(
            &plan,
            (header, slots),
            (entries, References::None),
            Receivers::Requester,
            true,
            channel,
        )))
    }

    /// The transfer that this device has applied last, if it brings the requester forward.
    pub fn forward(plan: &Plan<'_>, channel: &Channel) -> Result<Started, StoreError> {
        let Inputs { state, store, .. } = plan.inputs;
        let (Some(kept), Some(active)) = (&state.transfers().applied(), plan.active) else {
            return Ok(None);
        };
        let (from, coalesced) = (&plan.request.from, kept.archived.difference(&kept.base));
        let (shown, whole) = (coalesced.intersection(from), kept.cut.difference(&coalesced).difference(from));
        let mut is_applicable = active.min_transfer_count.is_some()
            && active.write_off_digest == kept.write_off_digest
            && !plan.scope.is_empty()
            && plan.scope.is_subset(&kept.scope)
            && !coalesced.is_subset(from)
            && shown.union(&whole).is_subset(state.whole());
        if is_applicable {
            let filter = BoardFilter::new(&plan.scope);
            store.scan_dots(&shown, &mut |entry| is_applicable &= !filter.is_touched_by(entry))?;
        }
        if !is_applicable {
            return Ok(None);
        }
        let header = Transfer {
            heads: encode_heads(&kept.summary.heads, &kept.cut),
            // The heads can include this device's own dependencies, whose stamps the first sender did not read.
            stamp: kept.summary.stamp.max(state.counters().latest_stamp()),
            archive_time: kept.archive_time,
            entry_count: kept.entry_count,
            uses_dictionary: false,
            ..create_header(plan, [&kept.base, &kept.archived, &kept.cut])
        };
        let difference =
            kept.difference.iter().filter(|(board, _)| plan.scope.contains(*board)).cloned().collect();
        let entries = read_entries(store, &whole.difference(&plan.peer_whole))?;
        Ok(Some(Self::create(
            plan,
            (
                header,
                Slots {
                    difference,
                    bulk_length: choose_bulk_length(channel, false),
                    dictionary: TransferDictionary::default(),
                },
            ),
            (entries, References::None),
            Receivers::Requester,
            kept.cut != **state.visible(),
            channel,
        )))
    }

    fn create(
        plan: &Plan<'_>,
        (header, Slots { difference, bulk_length, dictionary }): (Transfer, Slots),
        (entries, references): (Vec<Entry>, References),
        receivers: Receivers,
        has_more: bool,
        channel: &Channel,
    ) -> (Self, Transfer) {
        let mut slot_references = SlotReferences::new(&references);
        slot_references.iter_mut().for_each(|references| references.add_entries(&entries));
        let context = TransferContext {
            references: slot_references.unwrap_or_default().entries,
            lexicons: Vec::from_iter(match receivers {
                Receivers::Requester => channel.lexicons.find_common(),
                Receivers::Group(lexicon) => lexicon,
            }),
            boards: header.sets.scope.iter().collect(),
            dictionary_boards: list_dictionary_boards(plan, header.uses_dictionary),
            cut: header.sets.cut.set.clone(),
            start: header.start.clone(),
        };
        // A compact frame depends on the sender's later entries, so the chunks of a long one would never resume.
        let is_interrupted = plan.active.is_some_and(|active| active.resumption.is_some());
        let has_resumable_frames =
            is_interrupted && has_long_item(&difference, &header.start, LARGE_VALUE_LENGTH);
        let bulk_length = has_resumable_frames.then_some(RESUMABLE_FRAME_LENGTH).or(bulk_length);
        let writer = SlotWriter::new(&context, difference.into_iter(), dictionary, bulk_length);
        let source = Self::new((entries, references), SlotFrames::Own(writer), &header, has_more);
        (Self { has_resumable_frames, ..source }, header)
    }
}

impl SlotFrames {
    /// The next frame, and whether it is the last.
    fn take_frame(&mut self) -> Option<(Frame, bool)> {
        match self {
            Self::Own(writer) => writer.encode_frame().map(|(frame, next)| (frame, next.is_none())),
            Self::Shared(transfer, index) => {
                let frame = transfer.frames.get(*index)?.clone();
                *index += 1;
                Some((frame, *index == transfer.frames.len()))
            }
        }
    }
}

impl Source for TransferSource {
    fn produce_responses(
        &mut self,
        _: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        if !self.entries.is_empty() {
            let (entry_count, frame) = self.entry_writer.encode_frame(&self.entries, true, channel);
            self.entries.drain(..entry_count);
            return Ok(vec![Response::Entries(frame)]);
        }
        self.entry_writer = EntryWriter::default();
        let Some((frame, is_last)) = self.slot_frames.take_frame() else {
            return Ok(vec![Response::End { has_more: self.has_more }]);
        };
        channel.progress.count_sent(if is_last { self.entry_count } else { 0 }, frame.as_bytes().len());
        Ok(vec![Response::Slots(frame)])
    }

    fn is_next_frame_resumable(&self) -> bool {
        self.has_resumable_frames && self.entries.is_empty()
    }
}

fn create_header(plan: &Plan<'_>, [base, archived, cut]: [&DotSet; 3]) -> Transfer {
    let scope = plan.scope.clone().into();
    Transfer {
        sets: TransferSets {
            base: base.clone().into(),
            archived: archived.clone().into(),
            cut: cut.clone().into(),
            scope,
        },
        start: SlotPosition::default(),
        heads: Vec::new(),
        stamp: Stamp::default(),
        follows_dependencies: false,
        archive_time: None,
        uses_dictionary: allows_dictionary(plan),
        entry_count: 0,
        referenced_dots: Vec::new(),
        shared: None,
    }
}

fn allows_dictionary(plan: &Plan<'_>) -> bool {
    plan.active.is_some_and(|active| active.allows_dictionary)
        && plan.request.from.is_subset(plan.inputs.state.visible())
}

/// The boards of the transfer that the requester shows, ascending.
fn list_dictionary_boards(plan: &Plan<'_>, uses_dictionary: bool) -> Vec<BoardId> {
    plan.scope.intersection(&plan.request.scope).iter().filter(|_| uses_dictionary).collect()
}

/// Whether the slots of any id from `start` on exceed `max_length`.
fn has_long_item(difference: &Difference, start: &SlotPosition, max_length: usize) -> bool {
    let long_boards = difference.clone().into_iter().filter(move |(_, slots)| slots.len() > max_length);
    let mut splitter = PieceSplitter::new(long_boards, start);
    std::iter::from_fn(|| splitter.take_piece(1))
        .any(|piece| piece.difference.iter().any(|(_, slots)| slots.len() > max_length))
}

/// The target, or a lower cut if the entries up to that have more than `max_length` bytes.
fn limit_cut(plan: &Plan<'_>, selection: &Selection, max_length: usize) -> DotSet {
    let (added, mut length) = (plan.target.difference(&plan.base), 0);
    let excess = selection.entries.iter().skip(1).find(|entry| {
        length += entry.body.len();
        length > max_length
    });
    // Dependencies have lower stamps, so the entries below any stamp are closed under them.
    match excess.filter(|_| added.is_subset(plan.inputs.state.whole())) {
        Some(entry) => {
            plan.base.union(&selection.history.find_vector_before(&added, (entry.stamp, entry.dot)))
        }
        None => plan.target.clone(),
    }
}

/// The net effect of the entries of `archived`, with their number and their length.
fn compute_slots(
    plan: &Plan<'_>,
    selection: &Selection,
    archived: &DotSet,
    channel: &Channel,
) -> (Slots, usize, usize) {
    // These sets are mostly small, so a search in them is faster than one in a cut. No selected entry is in the base.
    let (excluded, received) = (plan.target.difference(archived), plan.request.from.difference(&plan.base));
    let coalesced = selection.entries.iter().filter(|entry| !excluded.contains(entry.dot));
    let (entry_count, length) =
        coalesced.fold((0, 0), |(count, length), entry| (count + 1, length + entry.body.len()));
    let unsent: DotSet = selection.unsent.iter().map(|entry| entry.dot).collect();
    let mut entries = Vec::from_iter(selection.entries.iter().chain(&selection.unsent));
    entries.sort_by_key(|entry| entry.stamp);
    let bulk_length = choose_bulk_length(channel, !channel.link.is_known_local());
    let uses_dictionary = allows_dictionary(plan) && bulk_length.is_none();
    let (difference, dictionary) = TransferDictionary::with_difference(
        (
            &collect_boards(plan, &Vec::from_iter(plan.scope.iter())),
            collect_boards(plan, &list_dictionary_boards(plan, uses_dictionary)),
        ),
        &entries,
        |dot| excluded.contains(dot) || unsent.contains(dot),
        |dot| !uses_dictionary || received.contains(dot),
    );
    (Slots { difference: compress_paths(&difference), bulk_length, dictionary }, entry_count, length)
}

/// An archive knows a board that it has not heard of to be empty.
pub fn collect_boards(plan: &Plan<'_>, boards: &[BoardId]) -> BoardMap {
    boards
        .iter()
        .map(|board| (*board, plan.inputs.state.boards().get(board).cloned().unwrap_or_default()))
        .collect()
}

pub fn read_entries(store: &dyn StoreReader, dots: &DotSet) -> Result<Vec<Entry>, StoreError> {
    let mut entries = Vec::new();
    store.scan_dots(dots, &mut |entry| entries.push(entry.to_entry()))?;
    Ok(entries)
}
