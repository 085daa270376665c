//! Stages the bytes of deltas, installs a decoded one on the active boards, and takes the bases for later ones.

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

/// Takes a base if one is due, and removes a staged join whose boards have been left or have arrived in another way.
pub(super) fn maintain_deltas(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    if staging.state.poll_delta_bases() {
        staging.record(VisibilityEvent::DeltaBaseTaken)?;
    }
    let is_obsolete = staging.state.settings().tuning.uses_epochs
        && StagedDelta::load(DeltaKind::Join, &staging.store).is_some()
        && staging.state.snapshot_needs().list_needed_snapshots().is_empty();
    if is_obsolete {
        StagedDelta::apply_update(DeltaKind::Join, StagingUpdate::Completed, &mut staging.store)?;
    }
    Ok(())
}
