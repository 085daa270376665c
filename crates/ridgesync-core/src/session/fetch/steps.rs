//! Receives entries in stamp order, with a step wherever they reach a cut.
//!
//! Entries are stored as they arrive and count as coverage, so an interrupted step resumes where it stopped, from any
//! peer. Only a step makes them visible.

use crate::items::BoardMap;
use crate::session::channel::{Channel, create_stream_context};
use crate::session::codec::FrameDecoder;
use crate::session::frames::check_whole;
use crate::session::sets::decode_heads;
use crate::session::wire::{CatchUp, Frame, Purpose, Step, Steps};
use crate::state::{HeadSummary, KnownCut, State};
use crate::types::board_set::Scope;
use crate::{BoardSet, DecodeError, Delivery, DotSet, Entry};

pub struct StepReceiver {
    pub scope: BoardSet,
    pub uses_dictionary: bool,
    base: DotSet,
    covered_scope: Scope,
    /// The dots that need no coverage record.
    known: DotSet,
    removal_count: u64,
    dependencies: DotSet,
    dictionary: Option<BoardMap>,
    decoder: Option<Box<dyn FrameDecoder>>,
    /// The cut of the last step; at first the base.
    previous_cut: DotSet,
    /// The smallest vector that has every entry of the steps so far.
    delivered: DotSet,
    /// The same for the entries with a slice on `scope`. The sender's heads need not follow the others.
    delivered_on_scope: DotSet,
    /// The entries that have not been handed to the replica.
    entries: Vec<Entry>,
}

impl StepReceiver {
    /// `state` is the one from which the request was made.
    pub fn new(steps: Steps, request: &CatchUp, state: &State) -> Result<Self, DecodeError> {
        let (covered_scope, known) = match steps.omitted {
            Some(boards) => (Scope::Except(boards.set), DotSet::new()),
            None => (Scope::Only(steps.scope.set.clone()), request.covered.set.clone()),
        };
        let dependencies = match &request.purpose {
            Purpose::Active(active) => decode_heads(&active.dependencies, &request.from)?,
            _ => DotSet::new(),
        };
        Ok(Self {
            scope: steps.scope.set,
            uses_dictionary: steps.uses_dictionary,
            previous_cut: steps.base.set.clone(),
            base: steps.base.set,
            covered_scope,
            known,
            removal_count: state.log().removal_count(),
            dependencies,
            dictionary: steps.uses_dictionary.then(|| state.boards().clone()),
            decoder: None,
            delivered: DotSet::new(),
            delivered_on_scope: DotSet::new(),
            entries: Vec::new(),
        })
    }

    pub fn receive_entries(&mut self, frame: &Frame, channel: &mut Channel) -> Result<(), DecodeError> {
        let entries = self.decode_frame(frame, channel)?;
        channel.count_received(&entries);
        self.entries.extend(entries);
        Ok(())
    }

    /// Receives entries that are out of stamp order, and so imply no coverage.
    pub fn receive_whole_entries(&mut self, frame: &Frame, channel: &mut Channel) -> Result<(), DecodeError> {
        let entries = check_whole(self.decode_frame(frame, channel)?)?;
        channel.deliver_entries(entries, true);
        Ok(())
    }

    /// Hands over the entries so far. Each writer's come in order, so they cover all its earlier dots.
    pub fn deliver_entries(&mut self, deliveries: &mut Vec<Delivery>) {
        if self.take_entries(deliveries) {
            self.deliver_coverage(&self.delivered, deliveries);
        }
    }

    pub fn receive_step(&mut self, step: Step, deliveries: &mut Vec<Delivery>) -> Result<(), DecodeError> {
        self.take_entries(deliveries);
        let (cut, archived) = (step.cut.set, step.archived.set);
        if !self.previous_cut.is_subset(&cut) || !self.delivered.is_subset(&cut) {
            return Err(DecodeError::Malformed("a step does not contain its base and its entries"));
        }
        let mut summary = None;
        if let Some((heads, stamp)) = step.heads {
            let dominated = if self.delivered.is_empty() {
                DotSet::new()
            } else {
                self.delivered_on_scope.union(&self.dependencies)
            };
            summary = Some(HeadSummary { dominated, heads: decode_heads(&heads, &cut)?, stamp });
        }
        let base = std::mem::replace(&mut self.previous_cut, cut.clone());
        // Otherwise every added entry is whole, and a walk reaches the cut.
        if !archived.intersection(&cut).is_subset(&base) {
            deliveries.push(Delivery::Archived(archived));
            self.deliver_coverage(&cut, deliveries);
            deliveries.push(Delivery::Cut(KnownCut { cut: cut.clone().try_into()?, summary }));
        }
        deliveries.extend(step.archive_time.map(|archive_time| Delivery::ArchiveTime(archive_time, cut)));
        Ok(())
    }

    fn decode_frame(&mut self, frame: &Frame, channel: &Channel) -> Result<Vec<Entry>, DecodeError> {
        match frame {
            Frame::Bulk(bytes) => channel.codec.decode_bulk(bytes),
            Frame::Compact(bytes) => {
                let create_decoder = || {
                    channel.codec.create_decoder(
                        &create_stream_context(&self.base, &self.scope, channel.lexicons.list_own()),
                        self.dictionary.take(),
                    )
                };
                self.decoder.get_or_insert_with(create_decoder).decode_frame(bytes)
            }
        }
    }

    fn take_entries(&mut self, deliveries: &mut Vec<Delivery>) -> bool {
        let has_entries = !self.entries.is_empty();
        if has_entries {
            self.delivered =
                self.delivered.union(&DotSet::from_prefixes(self.entries.iter().map(|entry| entry.dot)));
            let is_on_scope =
                |entry: &&Entry| entry.as_ref().slices().any(|(board, _)| self.scope.contains(board));
            let dots = self.entries.iter().filter(is_on_scope).map(|entry| entry.dot);
            self.delivered_on_scope = self.delivered_on_scope.union(&DotSet::from_prefixes(dots));
            deliveries.push(Delivery::NeededEntries(std::mem::take(&mut self.entries)));
        }
        has_entries
    }

    fn deliver_coverage(&self, vector: &DotSet, deliveries: &mut Vec<Delivery>) {
        let dots = vector.difference(&self.base);
        if !dots.is_subset(&self.known) && self.covered_scope.count_boards() > 0 {
            let scope = self.covered_scope.clone();
            deliveries.push(Delivery::Coverage { scope, dots, removal_count: self.removal_count });
        }
    }
}
