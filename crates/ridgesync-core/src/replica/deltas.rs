//! Stages the bytes of deltas, and installs a decoded one on the active boards.

use super::staging::Staging;
use crate::delivery::DeltaNews;
use crate::state::VisibilityEvent;
use crate::store::staged_delta::{DeltaKind, StagedDelta, StagingUpdate};
use crate::store::{Store, StoreError};

pub(super) fn ingest_delta_news(
    staging: &mut Staging<impl Store>,
    news: DeltaNews,
) -> Result<(), StoreError> {
    let (kind, update) = match news {
        DeltaNews::Staged(kind, update) => (kind, update),
        // Another session has been faster.
        DeltaNews::Decoded(delta) if delta.target.epoch.cut.is_subset(staging.state.visible()) => {
            (DeltaKind::Active, StagingUpdate::Completed)
        }
        // The session has checked a view, which commits, evictions and other sessions can have outdated.
        DeltaNews::Decoded(delta) if !staging.state.can_install_delta(&delta.target) => {
            (DeltaKind::Active, StagingUpdate::Lost { is_final: true })
        }
        DeltaNews::Decoded(delta) => {
            staging.invalidations.record_replay(&delta.target.epoch.cut);
            staging.record(VisibilityEvent::DeltaInstalled(delta))?;
            (DeltaKind::Active, StagingUpdate::Completed)
        }
    };
    StagedDelta::apply_update(kind, update, &mut staging.store)
}
