//! Both ends of the response to `CatchUp`: entries in stamp order, and a step wherever they reach a cut.
//!
//! Entries are stored as they arrive and count as coverage, so an interrupted step resumes where it
//! stopped, from any peer. Only a step makes them visible.

use std::sync::Arc;

use super::entry_frames::{encode_bulk_frame, encode_entries, is_large};
use super::flow::RELAY_FRAME_LENGTH;
use super::sets::{Register, Registers};
use super::upload::{DictionarySource, Plan};
use super::wire::{
    Begin, CatchUp, Purpose, Response, Step, StepCut, check_vector, decode_heads, decode_vector, encode_heads,
};
use super::{EntryCodec, FrameDecoder, FrameEncoder, Progress};
use crate::board_set::Scope;
use crate::codec::{SenderDictionary, StreamContext, decode_dot_set, encode_dot_set};
use crate::items::{BoardMap, Difference};
use crate::state::{CoalescedStep, HeadSummary, KnownCut, State};
use crate::{BoardSet, DecodeError, Delivery, DotSet, Entry};

const FIRST_FRAME_LENGTH: usize = 2 << 10;
const TARGET_FRAME_LENGTH: usize = 8 << 10;

/// Steps double in length from the first of these to the second, so that short windows show progress.
const FIRST_STEP_LENGTH: usize = 8 << 10;
const STEP_LENGTH: usize = 48 << 10;

/// Unless the previous response was interrupted, a step also has this many bytes for each writer in the
/// response, which keeps the cuts near 3% of the bytes.
const STEP_LENGTH_PER_WRITER: usize = 32;

pub(super) struct StepSender {
    plan: Plan,
    codec: Arc<dyn EntryCodec>,
    encoder: Option<Box<dyn FrameEncoder>>,
    next_index: usize,
    /// The last step's cut, and the index of the first entry after it.
    previous: (DotSet, usize),
    step_length: usize,
    min_step_length: usize,
    frame_length: usize,
    /// `frame_length` doubles up to this.
    max_frame_length: usize,
    /// In a coalesced response, the current segment.
    segment_index: usize,
}

impl StepSender {
    /// With `bulk_length`, entries go in bulk frames of that length.
    pub fn new(
        mut plan: Plan,
        request: &CatchUp<DotSet>,
        bulk_length: Option<usize>,
        codec: Arc<dyn EntryCodec>,
    ) -> (Self, Begin) {
        let dictionary = plan.dictionary.take();
        let differences = plan.segments.iter().flat_map(|segment| &segment.difference);
        let entry_count = plan.entries.len() + differences.map(|(count, _)| count).sum::<usize>();
        let bulk_length = bulk_length.filter(|_| !plan.is_coalesced);
        let begin = Begin {
            base: encode_dot_set(&plan.base, &request.from),
            scope: encode_dot_set(plan.scope.as_dots(), &request.scope.union(&request.local_peer_scope)),
            omitted: plan.omitted.as_ref().map(|boards| encode_dot_set(boards.as_dots(), &DotSet::new())),
            uses_dictionary: dictionary.is_some(),
            is_coalesced: plan.is_coalesced,
            entry_count: (plan.handed_over.len() + entry_count) as u64,
            handed_over_count: plan.handed_over.len() as u32,
            resume_id: None,
        };
        let encoder = (begin.entry_count > 0 && bulk_length.is_none()).then(|| {
            let context = create_context(&plan.base, &plan.scope);
            let Some(DictionarySource { cut, boards, mut unsent }) = dictionary else {
                return codec.create_encoder(&context, None);
            };
            unsent.retain(|entry| cut.contains(entry.dot));
            let entries = plan.entries.iter().filter(|entry| cut.contains(entry.dot));
            let (large, sent): (Vec<Entry>, Vec<Entry>) = entries.cloned().partition(is_large);
            unsent.extend(large);
            codec.create_encoder(
                &context,
                Some(SenderDictionary { boards: &boards, sent: &sent, unsent: &unsent }),
            )
        });
        let writer_count = plan.get_target().difference(&plan.base).count_ranges();
        let is_resumed = request.purpose == Purpose::Own && request.have != request.from;
        let max_step_length = if is_resumed { STEP_LENGTH } else { usize::MAX };
        let sender = Self {
            previous: (plan.base.clone(), 0),
            plan,
            codec,
            encoder,
            next_index: 0,
            step_length: 0,
            min_step_length: (writer_count * STEP_LENGTH_PER_WRITER)
                .clamp(FIRST_STEP_LENGTH, max_step_length),
            frame_length: bulk_length.unwrap_or(FIRST_FRAME_LENGTH),
            max_frame_length: match request.purpose {
                Purpose::Neighborhood => RELAY_FRAME_LENGTH,
                _ => TARGET_FRAME_LENGTH,
            },
            segment_index: 0,
        };
        (sender, begin)
    }

    /// The next responses, or `None` if only the last step remains.
    pub fn encode_next(&mut self, progress: &mut Progress) -> Option<Vec<Response>> {
        // The first frame primes the models, to an extent that follows the length of the first difference.
        let difference =
            self.plan.segments.get_mut(self.segment_index).and_then(|segment| segment.difference.take());
        if let Some((encoder, (entry_count, difference))) = self.encoder.as_mut().zip(difference) {
            encoder.start_difference(&difference, entry_count);
        }
        if let Some(encoder) = self.encoder.as_mut().filter(|_| !self.plan.handed_over.is_empty()) {
            let entries = &mut self.plan.handed_over;
            let (entry_count, response) =
                encode_entries(&*self.codec, encoder.as_mut(), entries, FIRST_FRAME_LENGTH, progress);
            entries.drain(..entry_count);
            return Some(vec![response]);
        }
        if self.plan.is_coalesced {
            return self.encode_next_coalesced(progress).map(|response| vec![response]);
        }
        let (plan, start) = (&self.plan, self.next_index);
        let segment = plan.segments.iter().find(|segment| segment.end > start)?;
        let entries = &plan.entries[start..segment.end];
        let (entry_count, response) = match &mut self.encoder {
            Some(encoder) => {
                encode_entries(&*self.codec, encoder.as_mut(), entries, self.frame_length, progress)
            }
            None => encode_bulk_frame(&*self.codec, entries, self.frame_length, progress),
        };
        self.next_index += entry_count;
        self.frame_length = self.frame_length.max(self.max_frame_length.min(self.frame_length * 2));
        if let Response::Entries(bytes) | Response::Bulk(bytes) = &response {
            self.step_length += bytes.len();
        }
        let mut responses = vec![response];
        // A short remainder joins the current step.
        let has_remainder = plan.entries.len() - self.next_index > (self.next_index - self.previous.1) / 4;
        let is_due = self.step_length >= self.min_step_length && has_remainder;
        if is_due && let Some(cut) = plan.find_cut_before(self.next_index) {
            responses.push(Response::Step(self.encode_step(cut)));
        }
        Some(responses)
    }

    /// Returns the last step and its cut.
    pub fn finish(mut self) -> (Step, DotSet) {
        let cut = self.plan.get_target().clone();
        (Step { is_last: true, ..self.encode_step(cut.clone()) }, cut)
    }

    /// Each segment is its difference, its whole entries, and a step.
    fn encode_next_coalesced(&mut self, progress: &mut Progress) -> Option<Response> {
        let (encoder, segment) = (self.encoder.as_mut()?, &self.plan.segments[self.segment_index]);
        if let Some((entry_count, bytes)) = encoder.encode_difference_frame(TARGET_FRAME_LENGTH) {
            progress.count_sent(entry_count, bytes.len());
            return Some(Response::Difference { bytes, entry_count: entry_count as u32 });
        }
        if self.next_index < segment.end {
            let entries = &self.plan.entries[self.next_index..segment.end];
            let (entry_count, response) =
                encode_entries(&*self.codec, &mut **encoder, entries, TARGET_FRAME_LENGTH, progress);
            self.next_index += entry_count;
            return Some(response);
        }
        let [segment, _, ..] = &self.plan.segments[self.segment_index..] else { return None };
        self.segment_index += 1;
        Some(Response::Step(self.encode_step(segment.cut.clone())))
    }

    fn encode_step(&mut self, cut: DotSet) -> Step {
        let (previous_cut, start) = std::mem::replace(&mut self.previous, (cut.clone(), self.next_index));
        let delivered = collect_dots(&self.plan.entries[start..self.next_index]);
        let heads = self
            .plan
            .segments
            .iter()
            .find(|segment| segment.cut == cut)
            .and_then(|segment| segment.heads.as_ref());
        self.step_length = 0;
        self.min_step_length = self.min_step_length.max(STEP_LENGTH.min(self.min_step_length * 2));
        // With no new dot, the archived part would only repeat the inventory.
        let archived = if cut == previous_cut { cut.clone() } else { cut.intersection(&self.plan.archived) };
        let reference = previous_cut.union(&delivered);
        Step {
            cut: StepCut::Growth(match &mut self.encoder {
                Some(encoder) => encoder.encode_cut(&cut, &reference),
                None => encode_dot_set(&cut, &reference),
            }),
            archived: encode_dot_set(&archived, &cut),
            heads: heads.map(|(heads, stamp)| (encode_heads(heads, &cut), *stamp)),
            is_last: false,
            is_baseline: false,
        }
    }
}

/// The smallest vector that has `entries`.
fn collect_dots(entries: &[Entry]) -> DotSet {
    DotSet::from_prefixes(entries.iter().map(|entry| entry.dot))
}

fn create_context(base: &DotSet, scope: &BoardSet) -> StreamContext {
    StreamContext { from: base.clone(), boards: scope.iter().collect() }
}

pub(super) struct StepReceiver {
    pub scope: BoardSet,
    pub uses_dictionary: bool,
    pub is_coalesced: bool,
    base: DotSet,
    covered_scope: Scope,
    /// The dots that need no coverage record.
    known: DotSet,
    removal_count: u64,
    dependencies: DotSet,
    dictionary: Option<BoardMap>,
    decoder: Option<Box<dyn FrameDecoder>>,
    /// The cut of the last step; at first the base.
    pub previous_cut: DotSet,
    /// The smallest vector that has every entry of the response so far.
    delivered: DotSet,
    /// The entries that have not been handed to the replica.
    entries: Vec<Entry>,
    /// The complete difference of the open coalesced step.
    difference: Option<Difference>,
    /// How many of `entries`, and of those that follow, precede the steps.
    handed_over_count: usize,
}

impl StepReceiver {
    /// `state` is the one from which the request was made.
    pub fn new(begin: &Begin, request: &CatchUp<DotSet>, state: &State) -> Result<Self, DecodeError> {
        let base = decode_vector(&begin.base, &request.from)?;
        let scope = BoardSet::from_dots(decode_dot_set(
            &begin.scope,
            &request.scope.union(&request.local_peer_scope),
        )?)?;
        let (covered_scope, known) = match &begin.omitted {
            Some(bytes) => {
                (Scope::Except(BoardSet::from_dots(decode_dot_set(bytes, &DotSet::new())?)?), DotSet::new())
            }
            None => (Scope::Only(scope.clone()), request.have.clone()),
        };
        Ok(Self {
            scope,
            uses_dictionary: begin.uses_dictionary,
            is_coalesced: begin.is_coalesced,
            previous_cut: base.clone(),
            base,
            covered_scope,
            known,
            removal_count: state.volatile.removal_count,
            dependencies: request.dependencies.clone(),
            dictionary: begin.uses_dictionary.then(|| state.boards.clone()),
            decoder: None,
            delivered: DotSet::new(),
            entries: Vec::new(),
            difference: None,
            handed_over_count: begin.handed_over_count as usize,
        })
    }

    pub fn decode_frame(&mut self, codec: &dyn EntryCodec, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        self.get_decoder(codec).decode_frame(bytes)
    }

    pub fn decode_difference_frame(
        &mut self,
        codec: &dyn EntryCodec,
        bytes: &[u8],
    ) -> Result<(), DecodeError> {
        self.difference = self.get_decoder(codec).decode_difference_frame(bytes)?;
        Ok(())
    }

    pub fn insert_entries(&mut self, entries: Vec<Entry>) {
        self.entries.extend(entries);
    }

    /// Hands over the entries so far. Each writer's come in order, so they cover all its earlier dots.
    pub fn deliver_entries(&mut self, deliveries: &mut Vec<Delivery>) {
        self.take_handed_over(deliveries);
        if self.take_entries(deliveries) && !self.is_coalesced {
            self.deliver_coverage(&self.delivered.clone(), deliveries);
        }
    }

    /// Returns the step's cut.
    pub fn receive_step(
        &mut self,
        step: &Step,
        registers: &mut Registers,
        deliveries: &mut Vec<Delivery>,
    ) -> Result<DotSet, DecodeError> {
        self.take_handed_over(deliveries);
        self.take_entries(deliveries);
        let reference = self.previous_cut.union(&self.delivered);
        let cut = check_vector(match (&step.cut, &mut self.decoder) {
            (StepCut::Growth(bytes), Some(decoder)) => decoder.decode_cut(bytes, &reference)?,
            (StepCut::Growth(bytes), None) => decode_dot_set(bytes, &reference)?,
            (StepCut::Register(coded), _) => registers.decode(Register::Reached, coded)?,
        })?;
        let archived = decode_vector(&step.archived, &cut)?;
        if !reference.is_subset(&cut) {
            return Err(DecodeError("step does not contain its base and its entries"));
        }
        if cut == self.previous_cut {
            return Ok(cut);
        }
        let mut summary = None;
        if let Some((heads, stamp)) = &step.heads {
            let dominated = if self.delivered.is_empty() && !self.is_coalesced {
                DotSet::new()
            } else {
                self.delivered.union(&self.dependencies)
            };
            summary = Some(HeadSummary { dominated, heads: decode_heads(heads, &cut)?, stamp: *stamp });
        }
        let base = std::mem::replace(&mut self.previous_cut, cut.clone());
        deliveries.push(Delivery::Archived(archived.clone()));
        if self.is_coalesced {
            let summary = summary.ok_or(DecodeError("coalesced step has no heads"))?;
            self.dependencies = self.dependencies.union(&summary.heads);
            let content = self.difference.take().ok_or(DecodeError("coalesced step has no difference"))?;
            let coalesced_step = CoalescedStep {
                base,
                cut: cut.clone(),
                archived,
                scope: self.scope.clone(),
                summary,
                content,
                prepared: Default::default(),
            };
            deliveries.push(Delivery::CoalescedStep(Box::new(coalesced_step)));
        } else if !archived.is_subset(&base) {
            // Otherwise every added entry is whole, and a walk reaches the cut.
            self.deliver_coverage(&cut, deliveries);
            deliveries.push(Delivery::Cut(KnownCut { cut: cut.clone(), summary }));
        }
        Ok(cut)
    }

    fn get_decoder(&mut self, codec: &dyn EntryCodec) -> &mut Box<dyn FrameDecoder> {
        let create_decoder =
            || codec.create_decoder(&create_context(&self.base, &self.scope), self.dictionary.take());
        self.decoder.get_or_insert_with(create_decoder)
    }

    fn take_handed_over(&mut self, deliveries: &mut Vec<Delivery>) {
        let count = self.handed_over_count.min(self.entries.len());
        if count > 0 {
            self.handed_over_count -= count;
            deliveries.push(Delivery::NeededEntries(
                self.entries.drain(..count).filter(|entry| entry.as_ref().is_whole()).collect(),
            ));
        }
    }

    fn take_entries(&mut self, deliveries: &mut Vec<Delivery>) -> bool {
        let has_entries = !self.entries.is_empty();
        if has_entries {
            self.delivered = self.delivered.union(&collect_dots(&self.entries));
            deliveries.push(Delivery::NeededEntries(std::mem::take(&mut self.entries)));
        }
        has_entries
    }

    fn deliver_coverage(&mut self, vector: &DotSet, deliveries: &mut Vec<Delivery>) {
        let dots = vector.difference(&self.base);
        if !dots.is_subset(&self.known) && self.covered_scope.count_boards() > 0 {
            deliveries.push(Delivery::Coverage {
                scope: self.covered_scope.clone(),
                dots,
                removal_count: self.removal_count,
            });
        }
    }
}
