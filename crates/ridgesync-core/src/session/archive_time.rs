//! Dates the cut of a response.

use super::channel::Inputs;
use super::hub::RecentView;
use crate::DotSet;
use crate::state::ArchiveTime;
use crate::store::StoreError;

/// The latest time at which an archive had nothing outside `cut`. An archive's response can end at its earlier `view`.
pub(super) fn find_archive_time(
    cut: &DotSet,
    view: Option<&RecentView>,
    inputs: &Inputs<'_>,
) -> Result<Option<ArchiveTime>, StoreError> {
    let Inputs { state, store, hub, now, .. } = *inputs;
    let archive_time = match (state.find_archive_time(cut, store, now.wall_s)?, view) {
        (None, Some(view)) => state.find_own_time(cut, (&view.visible, view.time.wall_s), store)?,
        (archive_time, _) => archive_time,
    };
    // The stamp of an omitted repair can be far before its commit, which has followed each view within `cut`.
    let find_view_s = || {
        let view = hub.lock_recent_views().find_latest_view(state, |view| view.visible.is_subset(cut))?;
        let age_s = now.monotonic_ms.saturating_sub(view.time.monotonic_ms) / 1_000;
        Some(view.time.wall_s.min(now.wall_s.saturating_sub(age_s)))
    };
    Ok(archive_time.map(|archive_time| {
        let view_s = (archive_time.time_s < now.wall_s).then(find_view_s).flatten();
        let time_s = archive_time.time_s.max(view_s.unwrap_or(0));
        inputs.add_disconnection(ArchiveTime { time_s, ..archive_time })
    }))
}
