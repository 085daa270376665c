//! The present values for [`store7`]'s log, cuts, bounds, custody and retention.

use super::store7;
use crate::items::stamp_bounds;
use crate::state;

impl From<store7::Coverage> for state::Coverage {
    fn from(stored: store7::Coverage) -> Self {
        Self { records: stored.records }
    }
}

impl From<store7::KnownCut> for state::KnownCut {
    fn from(stored: store7::KnownCut) -> Self {
        Self { cut: stored.cut, summary: stored.summary.map(Into::into) }
    }
}

impl From<store7::HeadSummary> for state::HeadSummary {
    fn from(stored: store7::HeadSummary) -> Self {
        Self { dominated: stored.dominated, heads: stored.heads, stamp: stored.stamp }
    }
}

impl From<store7::ForeignWrites> for state::ForeignWrites {
    fn from(stored: store7::ForeignWrites) -> Self {
        Self { dots: stored.dots, boards: stored.boards }
    }
}

impl<const FORMAT: u32> From<store7::BoundedCut<FORMAT>> for stamp_bounds::BoundedCut {
    fn from(stored: store7::BoundedCut<FORMAT>) -> Self {
        Self { cut: stored.cut, bounds: stored.bounds.into() }
    }
}

impl<const FORMAT: u32> From<store7::StampBounds<FORMAT>> for stamp_bounds::StampBounds {
    fn from(stored: store7::StampBounds<FORMAT>) -> Self {
        Self {
            floor: stored.floor,
            rows: stored.rows.0.into_iter().collect(),
            released: stored.released,
            is_repaired: stored.is_repaired.0,
        }
    }
}

impl<const FORMAT: u32> From<store7::BoundsChange<FORMAT>> for stamp_bounds::BoundsChange {
    fn from(stored: store7::BoundsChange<FORMAT>) -> Self {
        Self {
            floor: stored.floor,
            rows: stored.rows.0,
            released: stored.released,
            is_repaired: stored.is_repaired.0,
        }
    }
}

impl From<store7::CopyHolders> for state::CopyHolders {
    fn from(stored: store7::CopyHolders) -> Self {
        Self { by_device: stored.by_device, assigned: stored.assigned, assigned_twice: stored.assigned_twice }
    }
}

impl From<store7::RetentionClock> for state::RetentionClock {
    fn from(stored: store7::RetentionClock) -> Self {
        Self {
            archive_s: stored.archive_s,
            received_s: stored.received_s,
            removed_news_s: stored.removed_news_s,
            checkpoint_wall_times_s: stored.checkpoint_wall_times_s,
        }
    }
}
