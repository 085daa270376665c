//! Finds the copies of requests in the log, and issues the notices about them. `duplicates` explains the rule.
//!
//! [`Table::RequestEntries`] lists the whole entries of each request hash: those of all devices if this one keeps its whole log,
//! and otherwise those of [`is_indexed`]. It also keeps the dot of an entry that the log has lost, so a gap only delays a notice.

use std::collections::{BTreeMap, BTreeSet};

use super::lineage::is_from_lineage;
use super::log::append_tagged_entry;
use super::requests::{
    RequestOutcome, find_created_board, list_recorded_requests, list_requests_without_hash,
};
use super::staging::Staging;
use crate::causality::select_outside_past;
use crate::duplicates::{
    RequestCopy, WRITE_BACK_HASH, add_correction, build_announcements, is_same_request,
    list_announced_requests, list_correction_hashes,
};
use crate::entry::RequestHash;
use crate::items::find_wall_s;
use crate::state::{LogEvent, NoticeEvent, State};
use crate::store::{Store, StoreError, Table, describe_damage};
use crate::types::serialization::serialize;
use crate::{BoardId, DeviceId, Dot, DotSet, Entry, EntryRef, Notice, Stamp};

/// The most entries that one call reads to index them, or to find out whether one copy follows another.
const MAX_SCANNED_COUNT: u32 = 1 << 14;

/// The length of the result of [`create_request_key`].
const REQUEST_KEY_LENGTH: usize = 10;

/// The key under which the write-backs of all devices are listed.
const WRITE_BACK_KEY: &[u8] = &[0];

/// Indexes the new, stored `entries`, and issues the notices that follow from them.
pub fn find_duplicates(staging: &mut Staging<impl Store>, entries: &[Entry]) -> Result<(), StoreError> {
    let (mut groups, mut retries, mut has_correction) = (BTreeSet::new(), BTreeSet::new(), false);
    for entry in entries.iter().map(Entry::as_ref) {
        let device = entry.dot.writer.device();
        let reads_announcements = device == staging.state.device() || staging.state.keeps_whole_log();
        for (dot, hash) in list_announced_requests(entry).into_iter().filter(|_| reads_announcements) {
            groups.extend(index_announced_request(staging, dot, hash, &mut retries)?);
        }
        let Some(hash) = entry.request_hash() else { continue };
        has_correction |= staging.state.get_copy_index().may_be_correction(hash);
        if hash == WRITE_BACK_HASH {
            index_entry(staging, WRITE_BACK_KEY, entry.dot, entry.is_whole())?;
        } else if is_indexed(&staging.state, entry) {
            let others =
                index_entry(staging, &create_request_key(device, hash), entry.dot, entry.is_whole())?;
            if !others.is_empty() {
                groups.extend(compare_copies(staging, entry, &others, &mut retries)?);
                record_notices(staging, compare_created_boards(staging, entry, &others)?)?;
            }
        }
    }
    if has_correction {
        groups.extend(staging.state.notices().all().keys().filter_map(Notice::get_copies).map(<[_]>::to_vec));
    }
    record_notices(staging, build_notices(staging, groups, retries)?).map(drop)
}

/// Whether this device looks for copies of `entry`. Its author may be lost and every archive out of reach, so a tablet does that
/// also for the entries on its boards, and for those that no archive has.
fn is_indexed(state: &State, entry: EntryRef<'_>) -> bool {
    entry.dot.writer.device() == state.device()
        || state.keeps_whole_log()
        || !state.archived().contains(entry.dot)
        || (entry.is_whole() && entry.slices().any(|(board, _)| state.active().contains(board)))
}

/// Removes from a tablet's index the requests of other devices of which the log has no whole entry left.
pub fn remove_evicted_requests(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let (state, mut keys) = (&staging.state, Vec::new());
    if state.keeps_whole_log() {
        return Ok(());
    }
    let is_evicted = |dot: &Dot| dot.writer.device() != state.device() && !state.whole().contains(*dot);
    staging.store.scan_table(Table::RequestEntries, &mut |key, value| {
        let dots = postcard::from_bytes::<BTreeSet<Dot>>(value);
        if key.len() == REQUEST_KEY_LENGTH && dots.is_ok_and(|dots| dots.iter().all(is_evicted)) {
            keys.push(key.to_vec());
        }
    })?;
    keys.iter().try_for_each(|key| staging.store.put_value(Table::RequestEntries, key, None))
}

/// Indexes some of the entries that an earlier release has stored. Returns whether there were any.
pub fn index_released_entries(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let unindexed = staging.state.log().unindexed_requests();
    let Some(ranges) = unindexed.split_ranges(Dot::default(), MAX_SCANNED_COUNT).next() else {
        return Ok(false);
    };
    let mut entries = Vec::new();
    staging
        .store
        .scan_entries(&ranges, &mut |entry| entries.extend(entry.request_hash().map(|_| entry.to_entry())))?;
    find_duplicates(staging, &entries)?;
    staging.record(LogEvent::RequestsIndexed(ranges.into_iter().collect()))?;
    if staging.state.log().unindexed_requests().is_empty() && staging.writes_repairs() {
        for tags in build_announcements(&list_requests_without_hash(staging)?) {
            let stamp = staging.state.issue_successor();
            append_tagged_entry(staging, stamp, tags, &[])?;
        }
    }
    Ok(true)
}

/// Indexes the entry `dot` under `hash`, and returns the result of [`compare_copies`] for it.
fn index_announced_request(
    staging: &mut Staging<impl Store>,
    dot: Dot,
    hash: RequestHash,
    retries: &mut BTreeSet<Dot>,
) -> Result<Option<Vec<RequestCopy>>, StoreError> {
    let (others, mut entry) =
        (index_entry(staging, &create_request_key(dot.writer.device(), hash), dot, true)?, None);
    if !others.is_empty() {
        staging.store.scan_entries(&[dot.into()], &mut |stored| entry = Some(stored.to_entry()))?;
    }
    entry.map_or(Ok(None), |entry| compare_copies(staging, entry.as_ref(), &others, retries))
}

/// Records a peer's new `notices` of repeated requests. The log can have corrections that the peer lacked.
pub fn learn_duplicates(staging: &mut Staging<impl Store>, notices: Vec<Notice>) -> Result<(), StoreError> {
    let groups = notices.iter().filter_map(Notice::get_copies).map(<[_]>::to_vec).collect();
    let extended = build_notices(staging, groups, BTreeSet::new())?;
    record_notices(staging, notices.into_iter().chain(extended).collect()).map(drop)
}

/// Returns whether any is new.
pub fn record_notices(
    staging: &mut Staging<impl Store>,
    mut notices: BTreeSet<Notice>,
) -> Result<bool, StoreError> {
    notices.retain(|notice| !staging.state.notices().all().contains_key(notice));
    if notices.is_empty() {
        Ok(false)
    } else {
        staging.record(NoticeEvent::DuplicatesLearned(notices.into_iter().collect())).map(|()| true)
    }
}

/// The notices of the proven `retries`, and of each of `groups` with the corrections that the log has for it.
fn build_notices(
    staging: &Staging<impl Store>,
    groups: BTreeSet<Vec<RequestCopy>>,
    mut retries: BTreeSet<Dot>,
) -> Result<BTreeSet<Notice>, StoreError> {
    let mut groups = Vec::from_iter(groups);
    for correction in read_corrections(staging, &groups)? {
        retries.extend(groups.iter_mut().filter_map(|copies| add_correction(copies, correction.as_ref())));
    }
    let proofs = retries.into_iter().map(|dot| Notice::ProvenRetry { dot });
    let proofs = proofs.chain(list_extensions(staging, &groups)?);
    Ok(proofs.chain(groups.into_iter().map(|copies| Notice::Duplicates { copies: copies.into() })).collect())
}

/// Separates the requests that an earlier release has taken for copies of one.
pub fn separate_released_requests(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let groups = Vec::from_iter(
        staging.state.notices().all().keys().filter_map(Notice::get_copies).map(<[_]>::to_vec),
    );
    let notices = match list_extensions(staging, &groups) {
        // Damage must not prevent the start.
        Err(StoreError::DamagedEntries(_)) => return Ok(()),
        result => result?,
    };
    record_notices(staging, notices.into_iter().collect()).map(drop)
}

/// The extensions of the own copies in each of `groups` that this device knows to have several `request_id`s.
fn list_extensions(
    staging: &Staging<impl Store>,
    groups: &[Vec<RequestCopy>],
) -> Result<Vec<Notice>, StoreError> {
    let dots = staging.state.select_own_dots(&groups.iter().flatten().map(RequestCopy::get_dot).collect());
    let mut extensions = BTreeMap::new();
    staging.store.scan_dots(&dots, &mut |entry| {
        extensions
            .extend(entry.get_request_identity().and_then(|identity| Some((entry.dot, identity.extension?))))
    })?;
    if (extensions.len() as u64) < dots.count_dots() {
        let is_copy = |outcome| matches!(outcome, RequestOutcome::Committed { id } if dots.contains(id));
        for (outcome, identity) in list_recorded_requests(staging, is_copy)? {
            if let RequestOutcome::Committed { id } = outcome {
                extensions.extend(identity.extension.map(|extension| (id, extension)));
            }
        }
    }
    let mut notices = Vec::new();
    for copies in groups {
        let known =
            Vec::from_iter(copies.iter().filter_map(|copy| extensions.get_key_value(&copy.get_dot())));
        if known.windows(2).any(|pair| pair[0].1 != pair[1].1) {
            notices.extend(
                known.into_iter().map(|(&dot, &extension)| Notice::RequestExtension { dot, extension }),
            );
        }
    }
    Ok(notices)
}

/// The whole entries that may correct a copy in `groups` or another such entry, in a causal order.
fn read_corrections(
    staging: &Staging<impl Store>,
    groups: &[Vec<RequestCopy>],
) -> Result<Vec<Entry>, StoreError> {
    let mut corrections = Vec::new();
    if groups.is_empty() {
        return Ok(corrections);
    }
    let hashes = BTreeSet::from_iter(
        groups.iter().flat_map(|copies| list_correction_hashes(copies)).map(|hash| hash.0),
    );
    let authors = BTreeSet::from_iter(groups.iter().flatten().map(|copy| copy.get_dot().writer.device()));
    let authored = staging.state.whole().filter_devices(|device| authors.contains(&device));
    let write_backs = DotSet::from_iter(read_indexed_dots(staging, WRITE_BACK_KEY)?);
    staging.store.scan_dots(
        &authored.union(&write_backs.intersection(staging.state.whole())),
        &mut |entry| {
            corrections.extend(
                entry.request_hash().filter(|hash| hashes.contains(&hash.0)).map(|_| entry.to_entry()),
            )
        },
    )?;
    corrections.sort_by_key(|entry| entry.stamp);
    Ok(corrections)
}

/// Lists the entry `dot` under `key` if `is_whole`. Returns the other entries with that key.
fn index_entry(
    staging: &mut Staging<impl Store>,
    key: &[u8],
    dot: Dot,
    is_whole: bool,
) -> Result<DotSet, StoreError> {
    let mut dots = read_indexed_dots(staging, key)?;
    if is_whole && dots.insert(dot) {
        staging.store.put_value(Table::RequestEntries, key, Some(&serialize(&dots)))?;
    }
    Ok(dots.into_iter().filter(|other| *other != dot).collect())
}

fn read_indexed_dots(staging: &Staging<impl Store>, key: &[u8]) -> Result<BTreeSet<Dot>, StoreError> {
    let bytes = staging.store.get_value(Table::RequestEntries, key)?;
    bytes.map_or(Ok(BTreeSet::new()), |bytes| postcard::from_bytes(&bytes).map_err(describe_damage))
}

/// The copies among `entry` and the `others` with its request hash, if the log has several whole. Adds those that are
/// proven to be retries to `retries`.
fn compare_copies(
    staging: &Staging<impl Store>,
    entry: EntryRef<'_>,
    others: &DotSet,
    retries: &mut BTreeSet<Dot>,
) -> Result<Option<Vec<RequestCopy>>, StoreError> {
    let mut copies = Vec::new();
    staging.store.scan_dots(others, &mut |other| {
        let identities = entry.get_request_identity().zip(other.get_request_identity());
        // The placeholder of a written-off entry has no stamp. The entry of a board's creation has nothing to exclude.
        if other.is_whole()
            && other.slices().any(|(_, slice)| !slice.is_empty())
            && !identities.is_some_and(|(own, other)| own.differs_from(other))
            && other.stamp != Stamp::default()
            && (!entry.is_whole() || is_same_request(entry, other))
        {
            copies.push(other.to_entry());
        }
    })?;
    // A store that had `entry` would not have committed these, and no other has been in use since it did.
    let is_entry_from_lineage = is_from_lineage(staging, entry.dot.writer)?;
    for dot in copies.iter().map(|copy| copy.dot).filter(|dot| !is_entry_from_lineage || entry.dot < *dot) {
        retries.extend(is_from_lineage(staging, dot.writer)?.then_some(dot));
    }
    if copies.is_empty() || !entry.is_whole() {
        return Ok(None);
    }
    copies.push(entry.to_entry());
    for copy in &copies {
        retries.extend(follows_later_dated_copy(staging, copy, &copies)?.then_some(copy.dot));
    }
    copies.sort_by_key(|copy| copy.dot);
    Ok(Some(copies.iter().map(|copy| RequestCopy::new(copy.as_ref())).collect()))
}

/// If `entry` has created a board, a notice for each of the `others` with its request hash that has created another.
fn compare_created_boards(
    staging: &Staging<impl Store>,
    entry: EntryRef<'_>,
    others: &DotSet,
) -> Result<BTreeSet<Notice>, StoreError> {
    let mut notices = BTreeSet::new();
    let Some(board) = find_created_board(entry) else { return Ok(notices) };
    staging.store.scan_dots(others, &mut |other| {
        let identities = entry.get_request_identity().zip(other.get_request_identity());
        if let Some(other_board) = find_created_board(other).filter(|other_board| *other_board != board)
            && !identities.is_some_and(|(own, other)| own.differs_from(other))
        {
            let mut creations = [(entry.stamp, board), (other.stamp, other_board)];
            creations.sort();
            notices.insert(Notice::DuplicateBoards { earlier: creations[0].1, later: creations[1].1 });
        }
    })?;
    Ok(notices)
}

/// Issues a [`Notice::UsedBoard`] for each duplicate that has a slot here.
pub fn report_used_boards(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    let state = &staging.state;
    let is_used = |board: &BoardId| state.boards().get(board).is_some_and(|slots| slots.slot_count() > 0);
    let notices =
        state.notices().list_duplicate_boards().flatten().filter(is_used).map(Notice::UsedBoard).collect();
    record_notices(staging, notices).map(drop)
}

/// Whether the log shows that `head` causally follows one of `copies` that has a later wall time.
fn follows_later_dated_copy(
    staging: &Staging<impl Store>,
    head: &Entry,
    copies: &[Entry],
) -> Result<bool, StoreError> {
    let is_candidate = |copy: &&Entry| {
        copy.stamp < head.stamp && find_wall_s(Entry::as_ref(copy)) > find_wall_s(head.as_ref())
    };
    let candidates = Vec::from_iter(copies.iter().filter(is_candidate).map(|copy| (copy.dot, copy.stamp)));
    let outside = select_outside_past(&staging.store, head.dot, &candidates, &mut MAX_SCANNED_COUNT.into())?;
    Ok(outside.is_some_and(|outside| outside.len() < candidates.len()))
}

fn create_request_key(device: DeviceId, hash: RequestHash) -> Vec<u8> {
    [&device.0.to_be_bytes()[..], &hash.0.to_be_bytes()[2..]].concat()
}
