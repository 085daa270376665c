//! Resumes a coalesced response in a later session (journal/coalesced-resumption.md).
//!
//! Its frames depend on the archive's state when it was planned, so they cannot be made again. The archive
//! stores them, and the tablet keeps its decoder in memory.

use std::fmt;

use super::download::Outstanding;
use super::wire::{Request, Response, Step};
use super::{Context, Session};
use crate::peer_cache::CacheKey;
use crate::state::{State, compute_hash};
use crate::store::StoreReader;
use crate::{Delivery, DeviceId};

/// A longer response is not stored. It takes over three minutes of a satellite link.
pub(super) const MAX_STORED_LENGTH: usize = 4 << 20;

/// After this many coalesced responses that did not lead to a catch-up, a tablet asks for ordinary steps.
const MAX_LOST_RESPONSE_COUNT: usize = 2;

/// A response is given up after this many sessions without a frame: they may be shorter than one.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// How far a stored response has been received.
#[derive(Clone, Copy)]
pub(super) struct ResumePoint {
    pub id: u64,
    /// The frames after `Begin`.
    pub frame_count: u32,
    /// The requests to resume since the last frame.
    pub attempt_count: u32,
}

/// A coalesced response whose session has ended.
pub(super) struct SuspendedResponse {
    peer: DeviceId,
    outstanding: Outstanding,
    remaining_entry_count: u64,
}

impl fmt::Debug for SuspendedResponse {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SuspendedResponse").field("peer", &self.peer).finish_non_exhaustive()
    }
}

/// Counts, across sessions and restarts, the coalesced responses that have begun since the last catch-up.
#[derive(Default)]
pub(super) struct LostResponses(usize);

impl LostResponses {
    pub fn load(store: &dyn StoreReader) -> Self {
        Self(CacheKey::LostResponseCount.load_value(store).unwrap_or(0))
    }

    pub fn allows_coalescing(&self) -> bool {
        self.0 < MAX_LOST_RESPONSE_COUNT
    }

    pub fn increment(&mut self) -> Delivery {
        self.0 = self.0.saturating_add(1);
        CacheKey::LostResponseCount.store_value(&self.0)
    }

    pub fn reset(&mut self) -> Option<Delivery> {
        (std::mem::take(&mut self.0) > 0).then(|| CacheKey::LostResponseCount.remove_value())
    }
}

impl Session {
    /// Stores `responses` and `last_step` for the peer, in place of any earlier ones. Returns their id.
    pub(super) fn store_response(&mut self, responses: &[Response], last_step: &Step) -> u64 {
        // A resumed response changes no register, so none of its steps is the last.
        let step = Response::Step(Step { is_last: false, is_baseline: false, ..last_step.clone() });
        let responses: Vec<&Response> = responses.iter().chain([&step]).collect();
        self.deliveries.push(self.create_response_key().store_value(&responses));
        compute_hash(&responses)
    }

    /// The frames of the stored response `id` from `frame_count` on; none if it is not stored.
    pub(super) fn load_response(&self, store: &dyn StoreReader, id: u64, frame_count: u32) -> Vec<Response> {
        let responses: Option<Vec<Response>> = self.create_response_key().load_value(store);
        let responses = responses.filter(|responses| compute_hash(responses) == id);
        responses.into_iter().flatten().skip(frame_count as usize).collect()
    }

    pub(super) fn remove_response(&mut self) {
        self.deliveries.push(self.create_response_key().remove_value());
    }

    /// Keeps the outstanding response for a later session, if the peer has stored it.
    pub(super) fn suspend_response(&mut self) {
        let is_resumable = |point: ResumePoint| point.attempt_count < MAX_ATTEMPT_COUNT;
        if let Some(outstanding) =
            self.download.outstanding.take_if(|open| open.resume_point.is_some_and(is_resumable))
        {
            let remaining_entry_count =
                self.progress.expected_entries.saturating_sub(self.progress.entries_received);
            let suspended = SuspendedResponse { peer: self.config.peer, outstanding, remaining_entry_count };
            self.registration.lock().suspended_response = Some(Box::new(suspended));
        }
    }

    /// The suspended response of this peer. One that other sessions have overtaken is dropped.
    pub(super) fn take_suspended_response(&mut self, context: &Context<'_>) -> Option<Outstanding> {
        let suspended = &mut self.registration.lock().suspended_response;
        suspended.take_if(|suspended| !can_resume(&suspended.outstanding, &context.view.0));
        let suspended = suspended.take_if(|suspended| suspended.peer == self.config.peer)?;
        self.progress.expected_entries =
            self.progress.entries_received.saturating_add(suspended.remaining_entry_count);
        Some(suspended.outstanding)
    }

    fn create_response_key(&self) -> CacheKey {
        CacheKey::CoalescedResponse(self.config.peer)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.suspend_response();
    }
}

/// Whether only the response itself and local commits have changed `state` since the request. This only saves
/// bytes: the replica checks each step before it applies it.
fn can_resume(outstanding: &Outstanding, state: &State) -> bool {
    let (Request::CatchUp(request), Some(cut)) = (&outstanding.request, outstanding.get_cut()) else {
        return false;
    };
    let added = state.visible.difference(cut);
    cut.is_subset(&state.visible)
        && state.select_own_dots(&added) == added
        && *state.active.as_dots() == request.scope
        && state.collect_write_offs() == outstanding.view.0.collect_write_offs()
}
