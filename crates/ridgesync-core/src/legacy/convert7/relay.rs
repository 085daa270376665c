//! The present values for [`store7`]'s neighborhood and fallback.

use std::sync::Arc;

use super::{convert_values, store7};
use crate::state;

impl<const FORMAT: u32> From<store7::Neighborhood<FORMAT>> for state::Neighborhood {
    fn from(stored: store7::Neighborhood<FORMAT>) -> Self {
        let mut neighborhood = Self::default();
        neighborhood.demands = state::Demands::from_released([stored.current, stored.previous]);
        neighborhood.period_start_s = stored.period_start_s;
        neighborhood.requests = stored
            .requests
            .into_iter()
            .map(|(device, (request, arrival_s))| (device, (state::JoinRequest::from(request), arrival_s)))
            .collect();
        neighborhood.refill_requests = convert_values(stored.refill_requests);
        neighborhood
    }
}

impl<const FORMAT: u32> From<store7::JoinRequest<FORMAT>> for state::JoinRequest {
    fn from(stored: store7::JoinRequest<FORMAT>) -> Self {
        Self {
            device: stored.device,
            version: stored.version,
            boards: stored.boards,
            hop_count: stored.hop_count,
            snapshot_boards: stored.snapshot_boards,
            joining_boards: stored.joining_boards.0,
            wait_s: stored.wait_s.0,
        }
    }
}

impl From<store7::RefillRequest> for state::RefillRequest {
    fn from(stored: store7::RefillRequest) -> Self {
        Self { time_s: stored.time_s, dots: stored.dots }
    }
}

impl From<store7::Fallback> for state::Fallback {
    fn from(stored: store7::Fallback) -> Self {
        Self {
            requests: convert_values(stored.requests),
            flows: convert_values(stored.flows),
            wait: stored.wait.map(Into::into),
            has_rebased: stored.has_rebased,
        }
    }
}

impl From<store7::FallbackRequest> for state::FallbackRequest {
    fn from(stored: store7::FallbackRequest) -> Self {
        Self {
            version: stored.version.into(),
            need: stored.need.map(|need| Arc::new(need.into())),
            hop_count: stored.hop_count,
            updated_s: stored.updated_s,
            lifetime_s: stored.lifetime_s,
        }
    }
}

impl From<store7::FallbackVersion> for state::FallbackVersion {
    fn from(stored: store7::FallbackVersion) -> Self {
        Self { attempt: stored.attempt, ack: stored.ack.map(|(bundle, length)| (bundle.into(), length)) }
    }
}

impl From<store7::FallbackNeed> for state::FallbackNeed {
    fn from(stored: store7::FallbackNeed) -> Self {
        Self {
            blockage: stored.blockage.into(),
            active: stored.active,
            shown_count: stored.shown_count,
            missing: stored.missing,
            min_entry_count: stored.min_entry_count,
            excluded: stored.excluded,
        }
    }
}

impl From<store7::Blockage> for state::Blockage {
    fn from(stored: store7::Blockage) -> Self {
        Self { is_stale: stored.is_stale, joining: stored.joining, dependencies: stored.dependencies }
    }
}

impl From<store7::BundleId> for state::BundleId {
    fn from(stored: store7::BundleId) -> Self {
        Self { source: stored.source, length: stored.length, hash: stored.hash }
    }
}

impl From<store7::Flow> for state::Flow {
    fn from(stored: store7::Flow) -> Self {
        Self { bundle: stored.bundle.into(), chunks: stored.chunks }
    }
}

impl From<store7::FlowPart> for state::FlowPart {
    fn from(stored: store7::FlowPart) -> Self {
        Self {
            requester: stored.requester,
            attempt: stored.attempt,
            bundle: stored.bundle.into(),
            offset: stored.offset,
            bytes: stored.bytes,
        }
    }
}

impl From<store7::FallbackWait> for state::FallbackWait {
    fn from(stored: store7::FallbackWait) -> Self {
        Self {
            blockage: stored.blockage.into(),
            round_start: stored.round_start.into(),
            round_count: stored.round_count,
            staged_bytes: stored.staged_bytes,
            stale_boards: stored.stale_boards,
        }
    }
}

impl From<store7::RoundStart> for state::RoundStart {
    fn from(stored: store7::RoundStart) -> Self {
        Self { wall_s: stored.wall_s, news_s: stored.news_s }
    }
}

impl From<store7::FallbackEvent> for state::FallbackEvent {
    fn from(stored: store7::FallbackEvent) -> Self {
        match stored {
            store7::FallbackEvent::RequestSet(device, request) => {
                Self::RequestSet(device, request.map(Into::into))
            }
            store7::FallbackEvent::PartStored(part, wall_s) => Self::PartStored(part.into(), wall_s),
            store7::FallbackEvent::FlowTrimmed(device, length) => Self::FlowTrimmed(device, length),
            store7::FallbackEvent::WaitSet(wait) => Self::WaitSet(wait.map(Into::into)),
            store7::FallbackEvent::Imported { has_rebased } => Self::Imported { has_rebased },
        }
    }
}
