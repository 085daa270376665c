//! Passes a coalesced step from the tablet that downloads it to those that wait for it (journal/crew-download.md).
//!
//! The step is not in the log, so it cannot be requested later. A tablet that cannot apply it asks the archive.

use serde::{Deserialize, Serialize};

use super::sets::{CodedSet, Register};
use super::wire::{Message, check_vector, decode_heads, decode_vector, encode_heads};
use super::{Context, Session};
use crate::codec::{decode_dot_set, encode_dot_set};
use crate::items::SlotDifference;
use crate::state::{CoalescedStep, HeadSummary, State};
use crate::store::StoreError;
use crate::varint::Reader;
use crate::{BoardId, BoardSet, DecodeError, Delivery, DotSet, Stamp};

/// A longer step would not fit in a frame.
const MAX_FORWARDED_LENGTH: usize = 12 << 20;

/// A [`CoalescedStep`] for a fast link. The other cuts are coded against `cut`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ForwardedStep {
    cut: CodedSet,
    base: Vec<u8>,
    archived: Vec<u8>,
    dominated: Vec<u8>,
    heads: Vec<u8>,
    stamp: Stamp,
    scope: Vec<u8>,
    content: Vec<(BoardId, serde_bytes::ByteBuf)>,
    /// In the bulk encoding: the entries of the base that the receiver does not show, and the unarchived ones.
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
}

impl Session {
    /// Whether every tablet on a fast link waits for this one, and could apply a step on `scope` from its cut.
    /// With `relay`, ordinary steps are better: they can be passed on to other crews.
    pub(super) fn can_forward_steps(&self, state: &State, scope: &BoardSet) -> bool {
        let hub = self.registration.lock();
        let waiting = hub.collect_local_peer_boards(Some(self.config.peer));
        let shares_cut = |cut: &DotSet| state.archived.is_subset(&cut.intersection(&state.visible));
        !self.relay
            && self.download.is_leading()
            && waiting.as_ref().is_some_and(|(boards, cut)| boards.is_subset(scope) && shares_cut(cut))
            && hub
                .list_neighbor_phases(self.config.peer)
                .all(|phase| phase.is_some_and(|phase| phase.is_waiting()))
    }

    /// Sends the steps that wait for this link, and delivers those whose entries the replica now has.
    pub(super) fn forward_steps(&mut self, context: &Context<'_>) -> Result<(), StoreError> {
        let state = &*context.view.0;
        let received =
            self.forwarded_steps.drain(..).filter(|_| state.volatile.min_coalesced_count.is_some());
        self.deliveries.extend(received.map(|step| Delivery::CoalescedStep(Box::new(step))));
        // Once this device shows the step, it has the entries, and its clock has passed every head.
        let (steps, peer_cut) = self.registration.take_steps_to_forward(&state.visible);
        for step in steps {
            let dots = step.cut.difference(&step.archived).union(&step.base).difference(&peer_cut);
            let mut entries = Vec::new();
            context.store.scan_dots(&dots.intersection(&state.whole), &mut |entry| {
                entries.extend(entry.is_whole().then(|| entry.to_entry()))
            })?;
            let parts =
                step.content.iter().map(|(_, bytes)| bytes).chain(entries.iter().map(|entry| &entry.body));
            if parts.map(|bytes| bytes.len()).sum::<usize>() > MAX_FORWARDED_LENGTH {
                continue;
            }
            let cut = self.outgoing.encode(Register::Dots, &step.cut);
            self.send(Message::ForwardedStep(Box::new(ForwardedStep {
                cut,
                base: encode_dot_set(&step.base, &step.cut),
                archived: encode_dot_set(&step.archived, &step.cut),
                dominated: encode_dot_set(&step.summary.dominated, &step.cut),
                heads: encode_heads(&step.summary.heads, &step.cut),
                stamp: state.counters.clock.latest.max(step.summary.stamp),
                scope: encode_dot_set(step.scope.as_dots(), &DotSet::new()),
                content: step.content.iter().map(|(board, bytes)| (*board, bytes.to_vec().into())).collect(),
                entries: self.codec.encode_bulk(&entries),
            })));
        }
        Ok(())
    }

    /// Delivers the step's entries, and keeps the step for the next poll, when they are visible.
    pub(super) fn receive_forwarded_step(&mut self, coded: ForwardedStep) -> Result<(), DecodeError> {
        if self.is_archive {
            return Err(DecodeError("an archive takes no coalesced step"));
        }
        coded.content.iter().try_for_each(|(_, bytes)| validate_differences(bytes))?;
        let cut = check_vector(self.incoming.decode(Register::Dots, &coded.cut)?)?;
        let step = CoalescedStep {
            base: decode_vector(&coded.base, &cut)?,
            archived: decode_vector(&coded.archived, &cut)?,
            scope: BoardSet::from_dots(decode_dot_set(&coded.scope, &DotSet::new())?)?,
            summary: HeadSummary {
                dominated: decode_vector(&coded.dominated, &cut)?,
                heads: decode_heads(&coded.heads, &cut)?,
                stamp: coded.stamp,
            },
            content: coded
                .content
                .into_iter()
                .map(|(board, bytes)| (board, bytes.into_vec().into()))
                .collect(),
            cut,
            prepared: Default::default(),
        };
        self.deliver_whole_entries(self.codec.decode_bulk(&coded.entries)?, true, false)?;
        self.deliveries.push(Delivery::Archived(step.archived.clone()));
        self.forwarded_steps.push(step);
        Ok(())
    }
}

fn validate_differences(bytes: &[u8]) -> Result<(), DecodeError> {
    let mut reader = Reader::new(bytes);
    while !reader.is_empty() {
        SlotDifference::read(&mut reader)?.change.validate()?;
    }
    Ok(())
}
