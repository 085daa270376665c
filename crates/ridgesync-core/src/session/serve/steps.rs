//! Sends entries in stamp order, with a step wherever they reach a cut.

use super::couriers::{needs_whole_entries, restore_whole_entries};
use super::memory::get_max_relay_length;
use super::plan::{Plan, Selection};
use super::transfer::{collect_boards, read_entries};
use crate::codec::SenderDictionary;
use crate::session::channel::{Channel, Peer, create_stream_context};
use crate::session::codec::FrameEncoder;
use crate::session::frames::{
    CompactWriter, LARGE_VALUE_LENGTH, choose_bulk_length, encode_bulk_entries, is_large,
};
use crate::session::history::{EntryHeader, History};
use crate::session::sets::encode_heads;
use crate::session::source::Source;
use crate::session::wire::{Frame, Response, Step, Steps};
use crate::store::{StoreError, StoreReader};
use crate::types::board_set::BoardFilter;
use crate::{DotSet, Entry, ProtocolPath};

/// Steps double in length up to this many times the first, so that short windows show progress.
const MAX_STEP_GROWTH: usize = 6;

/// Unless the previous response was interrupted, a step also has this many bytes for each device in the response,
/// which keeps the cuts near 3% of the bytes.
const STEP_LENGTH_PER_DEVICE: usize = 32;

/// The memory of a planned entry beyond its body: its handle, its allocations and its part of the encoder's models.
const BYTES_PER_ENTRY: usize = 192;
/// On a link that is presumed local, fewer entries are not worth the CPU time of priming a dictionary.
const MIN_COMPACT_ENTRY_COUNT: usize = 256;

/// A response whose entries are not in memory reads about this many bytes of them at a time, which fill any frame.
const BATCH_LENGTH: usize = 512 << 10;

pub struct StepSource {
    /// The archive's own entries that precede the steps.
    leading_repairs: Vec<Entry>,
    /// Segment by segment, and in stamp order within each.
    headers: Vec<EntryHeader>,
    /// The entries of `headers` from `batch_start` on: all of them, or one batch of `batch_length` bytes.
    batch: Vec<Entry>,
    batch_start: usize,
    batch_length: usize,
    filter: BoardFilter,
    needs_whole_entries: bool,
    /// See [`Source::count_bytes`]. It also limits how many responses of relay data take CPU time at once.
    byte_count: usize,
    /// Ascending cuts from above the base to the target.
    segments: Vec<Segment>,
    base: DotSet,
    archived: DotSet,
    /// The stamps of the divisible segments.
    history: History,
    last_step: Step,
    encoding: StepEncoding,
    next_index: usize,
    /// The index of the first entry after the last step, and the bytes since.
    step_start: (usize, usize),
    /// The length from which a step ends, and the one up to which that doubles.
    step_lengths: (usize, usize),
}

enum StepEncoding {
    Compact(CompactWriter),
    /// Frames have this uncompressed length.
    Bulk(usize),
}

struct Segment {
    cut: DotSet,
    /// The index in `headers` after the segment's last entry.
    end: usize,
    /// Whether the stamps of all its entries are known, so that a step can end anywhere in it.
    is_divisible: bool,
}

impl StepSource {
    pub fn new(
        plan: &Plan<'_>,
        mut selection: Selection,
        uses_dictionary: bool,
        peer: &Peer,
        channel: &Channel,
    ) -> Result<(Self, Steps), StoreError> {
        let needs_whole_entries = needs_whole_entries(peer, channel);
        if needs_whole_entries {
            restore_whole_entries(&mut selection.entries, plan.inputs.store)?;
        }
        let (state, added) = (plan.inputs.state, plan.target.difference(&plan.base));
        let leading_repairs = read_entries(plan.inputs.store, &plan.leading_repairs)?;
        // Many entries on the active boards get the compact encoding also on a link that has not been measured.
        let is_many = plan.active.is_some() && selection.headers.len() >= MIN_COMPACT_ENTRY_COUNT;
        let bulk_length = choose_bulk_length(channel, is_many && !channel.link.is_known_local())
            .or((selection.headers.is_empty() && leading_repairs.is_empty()).then_some(0));
        let uses_dictionary = uses_dictionary && bulk_length.is_none() && !selection.entries.is_empty();
        let header = Steps {
            base: plan.base.clone().into(),
            scope: plan.scope.clone().into(),
            omitted: plan.find_omitted_boards(&selection).map(Into::into),
            uses_dictionary,
            entry_count: (leading_repairs.len() + selection.headers.len()) as u64,
        };
        let has_omitted_entries = added.difference(state.archived()) != added;
        let heads = has_omitted_entries.then(|| plan.find_heads(&selection, &plan.target));
        let last_step = Step {
            cut: plan.target.clone().into(),
            // With no new dot, the archived part would only repeat the inventory.
            archived: if added.is_empty() {
                plan.target.clone()
            } else {
                plan.target.intersection(state.archived())
            }
            .into(),
            heads: heads.map(|(heads, stamp)| (encode_heads(&heads, &plan.target), stamp)),
            archive_time: plan.find_archive_time(&plan.target)?,
            is_last: true,
        };
        let segments = divide_into_segments(plan, &mut selection);
        let encoding = match bulk_length {
            Some(length) => StepEncoding::Bulk(length),
            None => StepEncoding::Compact(CompactWriter::new(create_encoder(
                plan,
                &selection,
                uses_dictionary,
                channel,
            ))),
        };
        selection.history.shrink_to_stamps();
        let first_length = plan.inputs.get_tuning().first_step_length;
        let is_resumed = plan.active.is_some() && plan.request.covered != plan.request.from;
        let max_length = if is_resumed { MAX_STEP_GROWTH * first_length } else { usize::MAX };
        let step_length = (added.count_devices() * STEP_LENGTH_PER_DEVICE).clamp(first_length, max_length);
        if selection.entries.len() < selection.headers.len() {
            plan.inputs.hub.count_path(ProtocolPath::StepsInBatches);
        }
        let body_length: usize = selection.headers.iter().map(EntryHeader::get_length).sum();
        let source = Self {
            byte_count: selection.headers.len() * BYTES_PER_ENTRY
                + body_length.min(get_max_relay_length(&plan.inputs)),
            leading_repairs,
            headers: selection.headers,
            batch: selection.entries,
            batch_start: 0,
            batch_length: BATCH_LENGTH.min(plan.inputs.get_tuning().max_loaded_length),
            filter: BoardFilter::new(&plan.scope),
            needs_whole_entries,
            segments,
            base: plan.base.clone(),
            archived: state.archived().to_dots(),
            history: selection.history,
            last_step,
            encoding,
            next_index: 0,
            step_start: (0, 0),
            step_lengths: (step_length, MAX_STEP_GROWTH * first_length),
        };
        Ok((source, header))
    }

    /// The largest known cut that has the entries before `index` and no other, if there is one.
    fn find_cut_before(&self, index: usize) -> Option<DotSet> {
        let position = self.segments.partition_point(|segment| segment.end <= index);
        let lower = position.checked_sub(1).map(|position| &self.segments[position]);
        if let Some(lower) = lower.filter(|lower| lower.end == index) {
            return Some(lower.cut.clone());
        }
        let segment = self.segments.get(position).filter(|segment| segment.is_divisible)?;
        let lower_cut = lower.map_or(&self.base, |lower| &lower.cut);
        // Dependencies have lower stamps, so the entries below any stamp are closed under them.
        let limit = (self.headers[index].get_stamp(), self.headers[index].dot);
        Some(lower_cut.union(&self.history.find_vector_before(&segment.cut.difference(lower_cut), limit)))
    }

    /// Reads the next batch once `batch` is sent. Returns false if the log no longer has its entries.
    fn fill_batch(&mut self, store: &dyn StoreReader) -> Result<bool, StoreError> {
        let (remainder, mut length) = (&self.headers[self.next_index..], 0);
        if self.next_index < self.batch_start + self.batch.len() || remainder.is_empty() {
            return Ok(true);
        }
        let last_index = remainder.iter().position(|header| {
            length += header.get_length();
            length >= self.batch_length
        });
        let headers = last_index.map_or(remainder, |index| &remainder[..=index]);
        self.batch = self.history.read_entries(store, headers, &self.filter)?.unwrap_or_default();
        if self.needs_whole_entries {
            restore_whole_entries(&mut self.batch, store)?;
        }
        self.batch_start = self.next_index;
        Ok(!self.batch.is_empty())
    }
}

impl Source for StepSource {
    fn count_bytes(&self) -> usize {
        self.byte_count
    }

    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        if !self.leading_repairs.is_empty() {
            let (entry_count, frame) = encode_frame(&mut self.encoding, &self.leading_repairs, channel);
            self.leading_repairs.drain(..entry_count);
            return Ok(vec![Response::Entries(frame)]);
        }
        // The receiver would take an evicted entry for one without a slice on its boards.
        if !self.fill_batch(store)? {
            return Ok(vec![Response::End { has_more: true }]);
        }
        let mut responses = Vec::new();
        if let Some(segment) = self.segments.iter().find(|segment| segment.end > self.next_index) {
            let end = self.batch.len().min(segment.end - self.batch_start);
            let entries = &self.batch[self.next_index - self.batch_start..end];
            let (entry_count, frame) = encode_frame(&mut self.encoding, entries, channel);
            self.next_index += entry_count;
            self.step_start.1 += frame.as_bytes().len();
            responses.push(Response::StepEntries(frame));
        }
        if self.next_index == self.headers.len() {
            responses.extend([Response::Step(self.last_step.clone()), Response::End { has_more: false }]);
            return Ok(responses);
        }
        // A short remainder joins the current step. A few large entries can take many windows.
        let (start_index, step_length) = self.step_start;
        let remainder = &self.headers[self.next_index..];
        let has_remainder = remainder.len() > (self.next_index - start_index) / 4
            || remainder.iter().any(|header| header.get_length() > LARGE_VALUE_LENGTH);
        if step_length >= self.step_lengths.0
            && has_remainder
            && let Some(cut) = self.find_cut_before(self.next_index)
        {
            self.step_start = (self.next_index, 0);
            self.step_lengths.0 = self.step_lengths.0.max(self.step_lengths.1.min(self.step_lengths.0 * 2));
            let archived = cut.intersection(&self.archived).into();
            responses.push(Response::Step(Step {
                cut: cut.into(),
                archived,
                heads: None,
                archive_time: None,
                is_last: false,
            }));
        }
        Ok(responses)
    }
}

fn encode_frame(encoding: &mut StepEncoding, entries: &[Entry], channel: &mut Channel) -> (usize, Frame) {
    match encoding {
        StepEncoding::Compact(writer) => writer.encode_frame(entries, channel),
        StepEncoding::Bulk(bulk_length) => encode_bulk_entries(entries, *bulk_length, channel),
    }
}

fn create_encoder(
    plan: &Plan<'_>,
    selection: &Selection,
    uses_dictionary: bool,
    channel: &Channel,
) -> Box<dyn FrameEncoder> {
    let context =
        create_stream_context(&plan.base, &plan.scope, Vec::from_iter(channel.lexicons.find_common()));
    if !uses_dictionary {
        return channel.codec.create_encoder(&context, None);
    }
    let boards = collect_boards(plan, &plan.request.scope.iter().collect::<Vec<_>>());
    let (mut unsent, sent): (Vec<Entry>, Vec<Entry>) = selection.entries.iter().cloned().partition(is_large);
    unsent.extend(selection.unsent.iter().cloned());
    channel
        .codec
        .create_encoder(&context, Some(SenderDictionary { boards: &boards, sent: &sent, unsent: &unsent }))
}

/// Where dependencies are missing here, a step can end only at a cut that a peer has found. Sorts the entries by
/// segment.
fn divide_into_segments(plan: &Plan<'_>, selection: &mut Selection) -> Vec<Segment> {
    let (state, target) = (plan.inputs.state, &plan.target);
    let is_whole = |from: &DotSet, to: &DotSet| to.difference(from).is_subset(state.whole());
    let needs_known_cuts = selection.headers.len() > 1 && !is_whole(&plan.base, target);
    let (mut segments, mut previous) = (Vec::new(), plan.base.clone());
    for known in state.list_cuts().filter(|_| needs_known_cuts).map(|cut| &**cut).chain([target]) {
        let cut = previous.union(&known.intersection(target));
        if cut != previous {
            let is_divisible =
                is_whole(&previous, &cut) && cut.difference(&previous).is_subset(&selection.complete_dots);
            segments.push(Segment { cut: cut.clone(), end: 0, is_divisible });
            previous = cut;
        }
    }
    if let [lower_segments @ .., _] = &segments[..]
        && !lower_segments.is_empty()
    {
        let find_segment = |dot| lower_segments.partition_point(|segment| !segment.cut.contains(dot));
        selection.headers.sort_by_cached_key(|header| find_segment(header.dot));
        selection.entries.sort_by_cached_key(|entry| find_segment(entry.dot));
    }
    for segment in &mut segments {
        segment.end = selection.headers.partition_point(|header| segment.cut.contains(header.dot));
    }
    segments
}
