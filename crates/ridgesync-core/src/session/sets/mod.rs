//! Sends each set as a difference from one that both sides already have, so that a session's cost follows what
//! differs (journal/writers-and-vectors.md).
//!
//! Each direction of a session has a few `registers`, which both sides update in message order. They start from
//! a `baseline` that both stored in an earlier session. A tablet whose archived cut has since moved through other
//! peers names it to an archive by one of its `offers`, or by a `summary`.

mod baseline;
mod offers;
mod registers;
mod summary;

pub(super) use self::baseline::{Baseline, BaselineId, load_baselines, store_baselines};
pub(super) use self::offers::Offers;
pub(super) use self::registers::{CodedSet, Register, Registers};
pub(super) use self::summary::{BucketHashes, CutSummary, SummaryAttempt};
use super::wire::{Message, StepCut};
use super::{Context, Session, SessionError};
use crate::DotSet;
use crate::peer_cache::Direction;
use crate::state::{State, serialize};

/// A step's cut of at most this many bytes is not coded a second time to find a shorter form.
const MAX_SHORT_CUT_LENGTH: usize = 64;

impl Session {
    /// Starts the incoming registers from the baseline `id` that the peer's `Hello` names.
    pub(super) fn load_peer_baseline(&mut self, id: BaselineId, context: &Context<'_>) {
        let mut baselines = load_baselines(context.store, Direction::Incoming, self.config.peer);
        self.peer_baseline = baselines.find(|baseline| baseline.compute_id() == id);
        match self.peer_baseline {
            Some(_) => self.reset_incoming_sets(),
            None => self.reject_sets(Message::UnknownBaseline),
        }
    }

    /// Before the first inventory, puts the archived cut into an archive's register without listing its writers.
    pub(super) fn introduce_archived_cut(&mut self, state: &State) {
        // A rejection voids the outstanding request, so that must have been sent after the summary.
        if self.is_archive || !self.config.is_peer_archive || self.download.outstanding.is_some() {
            return;
        }
        let (cut, reference) = (&state.archived, self.outgoing.get(Register::Cut));
        if let Some(hash) = self.offers.find_hash(cut) {
            self.outgoing.set(Register::Archived, cut);
            self.send(Message::OfferAdopted(hash));
        } else if let Some(cut) = self.summary_attempt.select_vector(cut, reference) {
            self.send(Message::CutSummary(CutSummary::new(&cut, reference)));
            self.outgoing.set(Register::Archived, &cut);
        }
    }

    pub(super) fn receive_summary(
        &mut self,
        summary: &CutSummary,
        context: &Context<'_>,
    ) -> Result<(), SessionError> {
        if !self.is_archive {
            return Err(SessionError::Protocol("only an archive takes a CutSummary"));
        }
        match summary.expand(self.incoming.get(Register::Cut), &context.view.0, context.store)? {
            Ok(cut) => self.incoming.set(Register::Archived, &cut),
            Err(hashes) => self.reject_sets(Message::SummaryRejected(hashes)),
        }
        Ok(())
    }

    /// Puts the last `cut` of a response into its register, and returns the shorter of `growth` and that form.
    pub(super) fn register_last_cut(&mut self, cut: &DotSet, growth: StepCut) -> StepCut {
        let get_length = |form: &StepCut| serialize(form).len();
        // A peer asks for other boards only once it has accepted an inventory, and so has these registers.
        if self.upload.is_serving_own || !self.is_slow || get_length(&growth) <= MAX_SHORT_CUT_LENGTH {
            self.outgoing.set(Register::Reached, cut);
            return growth;
        }
        std::cmp::min_by_key(
            growth,
            StepCut::Register(self.outgoing.encode(Register::Reached, cut)),
            get_length,
        )
    }

    /// The peer has ignored the coded sets and pushes since it rejected one, so they start from `baseline` again.
    pub(super) fn restart_outgoing_sets(&mut self) {
        (self.outgoing, self.encoder) = (Registers::from_baseline(&self.baseline), None);
        self.send(Message::Restart);
        self.gossip.forget_sent_inventory();
        self.suspend_response();
        self.download.cancel_request();
    }

    /// The peer's coded sets and pushes start from `peer_baseline`.
    pub(super) fn reset_incoming_sets(&mut self) {
        self.incoming = self.peer_baseline.as_ref().map(Registers::from_baseline).unwrap_or_default();
        (self.decoder, self.is_ignoring_sets) = (None, false);
    }

    fn reject_sets(&mut self, rejection: Message) {
        self.is_ignoring_sets = true;
        self.send(rejection);
    }
}
