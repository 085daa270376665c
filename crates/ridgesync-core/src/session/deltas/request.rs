//! Decides whether a tablet's request offers a delta, and with which base and staged bytes.

use super::context::OwnedContext;
use crate::BoardSet;
use crate::Delivery;
use crate::delivery::DeltaNews;
use crate::session::channel::{Channel, Inputs};
use crate::session::streams::{ACTIVE, SNAPSHOTS, Stream};
use crate::session::wire::deltas::{DeltaIdentity, DeltaOffer, DeltaRange, OfferedBase};
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::state::State;
use crate::store::staged_delta::{DeltaKind, StagedDelta, StagingUpdate};
use crate::types::serialization::serialize;

/// A request to an archive that a delta could answer, or that follows failed ones.
pub struct DeltaRequest {
    pub(super) kind: DeltaKind,
    pub(super) offer: Option<DeltaOffer>,
    /// The bytes below the offset of the offer's resumption.
    pub(super) staged_bytes: Vec<u8>,
    /// Whether the store has a [`StagedDelta`], which a complete response makes obsolete.
    is_recorded: bool,
}

impl DeltaRequest {
    /// `None` unless this is a tablet that uses epochs, the peer is an archive, and `stream` takes deltas. `has_followers` says
    /// that other tablets wait for its download.
    pub fn new(
        (stream, request): (Stream, &Request),
        has_followers: bool,
        inputs: &Inputs<'_>,
        channel: &Channel,
    ) -> Option<Self> {
        let state = inputs.state;
        if !asks_archive(inputs) {
            return None;
        }
        let (kind, scope, is_allowed) = match (stream, request) {
            (ACTIVE, Request::CatchUp(CatchUp { scope, purpose: Purpose::Active(active), .. })) => {
                // A tablet cannot pass a delta on to its crew.
                let is_allowed = active.min_transfer_count.is_some()
                    && active.resumption.is_none()
                    && !has_followers
                    && !scope.is_empty()
                    && state.has_exact_boards(scope);
                (DeltaKind::Active, scope, is_allowed)
            }
            // Snapshots continue the staged ones, and omit those that they would repeat.
            (SNAPSHOTS, Request::Snapshots(request)) => {
                let is_new = request.boards.intersection(state.snapshots().get_staged_boards()).is_empty();
                (DeltaKind::Join, &request.boards, is_new)
            }
            _ => return None,
        };
        let staged = StagedDelta::load(kind, inputs.store);
        let mut delta = Self { kind, offer: None, staged_bytes: Vec::new(), is_recorded: staged.is_some() };
        let staged = staged.unwrap_or_default();
        if is_allowed && !staged.has_failed() {
            // The base is a possible cause of the last loss.
            let base =
                (kind == DeltaKind::Active && staged.lost_count == 0).then(|| offer_base(state, scope));
            let resumption = delta.load_resumption(&staged, scope, inputs, channel);
            delta.offer = Some(DeltaOffer { base: base.flatten(), resumption });
        }
        Some(delta)
    }

    /// Whether deltas on the active boards have failed, so that this tablet needs steps from the peer.
    pub fn needs_steps(inputs: &Inputs<'_>) -> bool {
        asks_archive(inputs)
            && StagedDelta::load(DeltaKind::Active, inputs.store).is_some_and(|staged| staged.has_failed())
    }

    /// Whether a delta on the active boards has been interrupted.
    pub fn is_interrupted(inputs: &Inputs<'_>) -> bool {
        asks_archive(inputs)
            && StagedDelta::load(DeltaKind::Active, inputs.store)
                .is_some_and(|staged| !staged.description.is_empty())
    }

    /// The message that precedes the request.
    pub fn get_offer(&self) -> Option<&DeltaOffer> {
        self.offer.as_ref()
    }

    /// Call it when a response without a delta has brought all that the request has asked for.
    pub fn record_other_response(&self, deliveries: &mut Vec<Delivery>) {
        deliveries
            .extend(self.is_recorded.then(|| DeltaNews::Staged(self.kind, StagingUpdate::Completed).into()));
    }

    fn load_resumption(
        &mut self,
        staged: &StagedDelta,
        requested: &BoardSet,
        inputs: &Inputs<'_>,
        channel: &Channel,
    ) -> Option<DeltaRange> {
        let (identity, scope): (DeltaIdentity, BoardSet) = postcard::from_bytes(&staged.description).ok()?;
        OwnedContext::new(&identity.start, identity.encoding, &scope, channel)?;
        // The log covers the epoch on a board that this tablet has created since, and seldom on one that it has joined.
        let has_joined =
            requested.difference(&scope).iter().any(|board| board.creator() != inputs.state.device());
        if self.kind == DeltaKind::Active && has_joined {
            return None;
        }
        self.staged_bytes = staged.read_bytes(self.kind, inputs.store)?;
        Some(DeltaRange { identity, scope: scope.into(), offset: self.staged_bytes.len() as u64 })
    }
}

/// The [`StagedDelta::description`] of the delta of `range`.
pub fn describe_delta(range: &DeltaRange) -> Vec<u8> {
    serialize(&(&range.identity, &range.scope.set))
}

fn asks_archive(inputs: &Inputs<'_>) -> bool {
    inputs.get_tuning().uses_epochs && inputs.config.is_peer_archive && inputs.state.role().is_tablet()
}

fn offer_base(state: &State, scope: &BoardSet) -> Option<OfferedBase> {
    let (dot_count, boards) = state.describe_delta_base()?;
    Some(OfferedBase { dot_count, missing_boards: scope.difference(&boards) })
}
