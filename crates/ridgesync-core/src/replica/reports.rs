//! Stores the reports of other devices, and what has become of them.

use super::staging::Staging;
use crate::state::arrivals::load_row;
use crate::state::{
    ArchiveTime, FreshnessEvent, Profile, ProfileSummary, RecoveryState, Report, StoredReport,
};
use crate::store::peer_cache::CacheKey;
use crate::store::{Store, StoreError, Table};
use crate::types::serialization::serialize;
use crate::{BoardSet, DeviceId};

/// Keeps `report` unless a later one of its device is here. A report straight from the device is the latest.
pub fn learn_report(
    staging: &mut Staging<impl Store>,
    mut report: Report,
    profile: Option<Profile>,
    wall_s: u64,
) -> Result<(), StoreError> {
    if !report.path.is_empty() && ArchiveTime::is_future_time(report.contact_s, wall_s) {
        // A wrong clock has dated the contact, which is only known to follow the archive time of the device's boards.
        let earliest_s =
            report.archive_time.and_then(ArchiveTime::get_shown_time_s).filter(|&time_s| time_s <= wall_s);
        let Some(earliest_s) = earliest_s else { return Ok(()) };
        report.contact_s = earliest_s;
    }
    report.contact_s = if report.path.is_empty() { wall_s } else { report.contact_s.min(wall_s) };
    let (device, known) = (report.device, staging.state.freshness().reports().get(&report.device));
    let is_outdated = known.is_some_and(|known| {
        let is_later = known.report.get_version() > report.get_version() && known.report.contact_s <= wall_s;
        is_later && !report.path.is_empty()
    });
    if is_outdated || device == staging.state.device() {
        return Ok(());
    }
    let mut stored = StoredReport {
        profile: known.and_then(|known| known.profile.clone()),
        is_delivered: false,
        archived_profile_hash: known.and_then(|known| known.archived_profile_hash),
        report,
    };
    // If the row of the boards is damaged, the profile counts as missing, so that it is sent and stored again.
    let stored_boards: BoardSet = load_row(&staging.store, CacheKey::ReportedBoards(device))?;
    stored.profile.take_if(|profile| profile.board_count != stored_boards.len() as u64);
    if let Some(Profile { name, release, boards }) = profile.filter(|_| !stored.has_profile()) {
        let (hash, board_count) = (stored.report.profile_hash, boards.len() as u64);
        stored.profile = Some(ProfileSummary { hash, name, release, board_count });
        store_reported_boards(staging, device, Some(&boards))?;
    }
    staging.record(FreshnessEvent::ReportStored(device, Some(Box::new(stored))))?;
    let Some(evicted) = staging.state.find_evicted_report() else { return Ok(()) };
    store_reported_boards(staging, evicted, None)?;
    staging.record(FreshnessEvent::ReportStored(evicted, None))
}

/// Notes that a peer has stored `report`. If it lacks the profile, the report is sent again with that.
pub fn confirm_report(
    staging: &mut Staging<impl Store>,
    report: &Report,
    is_archive: bool,
    has_profile: bool,
) -> Result<(), StoreError> {
    let Some(mut stored) = staging.state.freshness().reports().get(&report.device).cloned() else {
        return Ok(());
    };
    stored.is_delivered |= has_profile && stored.report == *report;
    if is_archive {
        stored.archived_profile_hash = has_profile.then_some(report.profile_hash);
    }
    staging.record(FreshnessEvent::ReportStored(report.device, Some(Box::new(stored))))
}

/// Restores an archive's meetings and reports from `copy`. A device whose boards the store lacks may hold any transaction.
pub fn recover_contacts(staging: &mut Staging<impl Store>, copy: &RecoveryState) -> Result<(), StoreError> {
    for (&peer, meeting) in &copy.meetings {
        if staging.state.freshness().meetings().get(&peer) != Some(meeting) {
            staging.record(FreshnessEvent::MeetingRecovered(peer, *meeting))?;
        }
    }
    for (&device, stored) in &copy.reports {
        let known = staging.state.freshness().reports().get(&device);
        if known == Some(stored) {
            continue;
        }
        if known.is_some_and(|known| known.profile != stored.profile) {
            store_reported_boards(staging, device, None)?;
        }
        staging.record(FreshnessEvent::ReportStored(device, Some(Box::new(stored.clone()))))?;
    }
    Ok(())
}

fn store_reported_boards(
    staging: &mut Staging<impl Store>,
    device: DeviceId,
    boards: Option<&BoardSet>,
) -> Result<(), StoreError> {
    let key = CacheKey::ReportedBoards(device).to_bytes();
    staging.store.put_value(Table::Baselines, &key, boards.map(serialize).as_deref())
}
