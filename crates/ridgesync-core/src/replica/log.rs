//! Adds entries to the log and removes them, together with the events and the counts that follow.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::mem::take;

use super::duplicates::{find_duplicates, remove_evicted_requests};
use super::lineage::{record_lineage, report_earlier_lineages};
use super::lost_past::mirror_board_heads;
use super::names::learn_board_updates;
use super::requests::index_requests;
use super::staging::Staging;
use crate::entry::Exemption;
use crate::items::is_repair;
use crate::state::{LogEvent, RelayEvent, State, VisibilityEvent, create_placeholder};
use crate::store::{Store, StoreError};
use crate::types::request_identity::RequestIdentity;
use crate::{BoardId, Dot, DotRange, DotSet, Entry, EntryRef, Stamp};

/// The slices of one entry, ascending by board.
pub type Slices = Vec<(BoardId, Vec<u8>)>;

/// Removes `dots` from the log and from `whole` and `coverage`.
pub fn forget_entries(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    if dots.is_empty() {
        return Ok(());
    }
    remove_entries(staging, dots)?;
    finish_removal(staging)
}

pub fn sum_foreign_bytes(staging: &Staging<impl Store>, dots: &DotSet) -> Result<u64, StoreError> {
    let mut byte_count = 0;
    staging
        .store
        .scan_dots(dots, &mut |entry| byte_count += staging.state.budget().count_foreign_bytes(entry))?;
    Ok(byte_count)
}

/// Counts `byte_count` bytes of archived data for other devices against a tablet's daily allowance.
pub fn spend_allowance(staging: &mut Staging<impl Store>, byte_count: u64) -> Result<(), StoreError> {
    let spent = staging.state.compute_spent_allowance(byte_count, staging.wall_s);
    spent.map_or(Ok(()), |spent| staging.record(RelayEvent::AllowanceSpent(spent)))
}

pub fn remove_entries(staging: &mut Staging<impl Store>, dots: &DotSet) -> Result<(), StoreError> {
    staging.store.remove_dots(dots)?;
    staging.invalidations.mark_frontier();
    staging.record(LogEvent::Removed(dots.clone()))
}

/// Recounts the foreign bytes, and writes a save point, since the journal can refer to removed entries.
pub fn finish_removal(staging: &mut Staging<impl Store>) -> Result<(), StoreError> {
    while !staging.state.role().is_archive() {
        let state = &staging.state;
        let custody = state.visible().difference(state.archived());
        let others = state.log().collect_stored_dots().difference(&custody);
        match sum_foreign_bytes(staging, &custody)
            .and_then(|bytes| Ok((bytes, sum_foreign_bytes(staging, &others)?)))
        {
            Ok((custody_bytes, relay_bytes)) => {
                staging.record(RelayEvent::ForeignBytesCounted { custody_bytes, relay_bytes })?;
                break;
            }
            Err(StoreError::DamagedEntries(range)) => {
                remove_entries(staging, &[range].into_iter().collect())?
            }
            Err(error) => return Err(error),
        }
    }
    remove_evicted_requests(staging)?;
    staging.write_save_point()
}

/// Adds `entries` to the log. A whole entry replaces a trimmed one, and trimmed ones are merged.
pub fn store_entries(staging: &mut Staging<impl Store>, mut entries: Vec<Entry>) -> Result<(), StoreError> {
    replace_written_off(&staging.state, &mut entries);
    entries.sort_unstable_by_key(|entry| (entry.dot, !entry.as_ref().is_whole()));
    entries.dedup_by(|later, earlier| {
        let is_duplicate = later.dot == earlier.dot;
        if is_duplicate {
            merge_slices(earlier, later.as_ref());
        }
        is_duplicate
    });
    let state = &staging.state;
    let dots = entries.iter().map(|entry| entry.dot).collect::<DotSet>();
    let new_dots = dots.difference(state.whole());
    if new_dots != dots {
        entries.retain(|entry| new_dots.contains(entry.dot));
    }
    if entries.is_empty() {
        return Ok(());
    }
    let (mut replaced_bytes, mut has_changed_slice) = (0, false);
    staging.store.scan_dots(&state.log().coverage().select_dots(&new_dots), &mut |stored| {
        if let Ok(index) = entries.binary_search_by_key(&stored.dot, |entry| entry.dot) {
            replaced_bytes += state.budget().count_foreign_bytes(stored);
            merge_slices(&mut entries[index], stored);
            has_changed_slice |= !has_slices(entries[index].as_ref(), stored);
        }
    })?;
    let (mut added_bytes, mut archived_bytes) = (0, 0);
    for entry in &entries {
        let byte_count = state.budget().count_foreign_bytes(entry.as_ref());
        added_bytes += byte_count;
        archived_bytes += if byte_count > 0 && state.archived().contains(entry.dot) { byte_count } else { 0 };
    }
    if state.role().is_archive() {
        let repairs = entries.iter().filter(|entry| is_repair(Entry::as_ref(entry))).map(|entry| entry.dot);
        staging.downloads.record_received_repairs(&repairs.collect(), state.visible());
    }
    staging.store.put_entries(&entries)?;
    index_requests(staging, &entries)?;
    learn_board_updates(staging, &entries)?;
    staging.state.extend_backlog(&entries);
    staging.state.record_stored_bytes(&new_dots, added_bytes, replaced_bytes);
    staging.state.record_daily_volume(&entries, staging.wall_s);
    spend_allowance(staging, archived_bytes.saturating_sub(replaced_bytes))?;
    let whole: DotSet =
        entries.iter().filter(|entry| entry.as_ref().is_whole()).map(|entry| entry.dot).collect();
    if !whole.is_empty() {
        staging.record(LogEvent::Stored(whole))?;
    }
    // Only one of the two copies was translated. The journal and a prepared step refer to the former slices.
    if has_changed_slice {
        staging.invalidations.mark_frontier();
        staging.write_save_point()?;
    }
    find_duplicates(staging, &entries)
}

/// Appends and shows an entry that follows everything shown so far.
pub fn append_entry(
    staging: &mut Staging<impl Store>,
    stamp: Stamp,
    request: Option<RequestIdentity>,
    slices: &[(BoardId, Vec<u8>)],
) -> Result<Dot, StoreError> {
    if request.is_some() {
        report_earlier_lineages(staging)?;
    }
    append_tagged_entry(staging, stamp, request.into_iter().flat_map(RequestIdentity::list_tags), slices)
}

/// Like [`append_entry`]. `tags` precede the exemptions.
pub fn append_tagged_entry(
    staging: &mut Staging<impl Store>,
    stamp: Stamp,
    tags: impl IntoIterator<Item = Dot>,
    slices: &[(BoardId, Vec<u8>)],
) -> Result<Dot, StoreError> {
    let dot = staging.author.allocate_dot(&staging.state);
    if dot.sequence == 1 {
        record_lineage(staging, dot.writer)?;
    }
    let waiting = staging.state.find_waiting_own_dots();
    let heads = staging.state.visibility().dependencies().union(&waiting);
    let entries = [create_entry(&staging.state, (dot, stamp), tags, &heads, slices)];
    staging.state.record_daily_volume(&entries, staging.wall_s);
    staging.store.put_entries(&entries)?;
    mirror_board_heads(staging, &entries[0])?;
    staging.record(if waiting.is_empty() {
        VisibilityEvent::Committed(dot)
    } else {
        VisibilityEvent::CommittedDetached(dot)
    })?;
    find_duplicates(staging, &entries)?;
    Ok(dot)
}

/// Like [`append_entry`] without a request, for each stamp and its slices. It stores them together, and applies them in one step.
pub fn append_entries(
    staging: &mut Staging<impl Store>,
    entries: &[(Stamp, Slices)],
) -> Result<(), StoreError> {
    if entries.len() <= 1 || !staging.state.find_waiting_own_dots().is_empty() {
        return entries
            .iter()
            .try_for_each(|(stamp, slices)| append_entry(staging, *stamp, None, slices).map(drop));
    }
    let first = staging.author.allocate_dot(&staging.state);
    if first.sequence == 1 {
        record_lineage(staging, first.writer)?;
    }
    let mut heads = staging.state.visibility().dependencies().clone();
    let dots = (first.sequence..).map(|sequence| Dot::new(first.writer, sequence));
    let appended = Vec::from_iter(entries.iter().zip(dots.take_while(|dot| dot.is_valid())).map(
        |((stamp, slices), dot)| create_entry(&staging.state, (dot, *stamp), [], &take(&mut heads), slices),
    ));
    staging.store.put_entries(&appended)?;
    staging.state.record_daily_volume(&appended, staging.wall_s);
    mirror_board_heads(staging, &appended[0])?;
    let last = first.sequence + (appended.len() as u32 - 1);
    staging.record(VisibilityEvent::CommittedRange(DotRange { last, ..first.into() }))?;
    // The next writer takes the entries for which this one has no sequence number.
    append_entries(staging, &entries[appended.len()..])
}

/// A local entry that follows its predecessor and `heads`.
fn create_entry(
    state: &State,
    (dot, stamp): (Dot, Stamp),
    tags: impl IntoIterator<Item = Dot>,
    heads: &DotSet,
    slices: &[(BoardId, Vec<u8>)],
) -> Entry {
    let dependencies = heads.last_dots().filter(|head| head.writer != dot.writer);
    let exemptions =
        state.get_exclusion().list_exemptions(stamp, slices).into_iter().map(Exemption::to_header_dot);
    let header: Vec<Dot> = tags.into_iter().chain(exemptions).chain(dependencies).collect();
    Entry::new(
        dot,
        stamp,
        Some(&header),
        slices.iter().map(|(board, operations)| (*board, operations.as_slice())),
    )
}

/// Replaces each of `entries` that is written off by its placeholder, and adds its reissue.
pub fn replace_written_off(state: &State, entries: &mut Vec<Entry>) {
    let write_offs = state.notices().applied_write_offs();
    let reissued_dots = LazyCell::new(|| state.notices().compute_reissued_dots());
    let mut index = 0;
    // A reissue can be written off in turn.
    while let Some(entry) = entries.get_mut(index).filter(|_| !write_offs.is_empty()) {
        if write_offs.contains(entry.dot) {
            let original = std::mem::replace(entry, create_placeholder(entry.dot));
            entries.extend(reissued_dots.reissue_entry(original.as_ref()));
        }
        index += 1;
    }
}

/// Whether `entry` has each slice of `other`, byte for byte. Both list them ascending by board.
fn has_slices(entry: EntryRef<'_>, other: EntryRef<'_>) -> bool {
    let mut slices = entry.slices();
    other.slices().all(|slice| slices.any(|own| own == slice))
}

/// Adds to `entry`, unless it is whole, the slices that only `other` has.
fn merge_slices(entry: &mut Entry, other: EntryRef<'_>) {
    if !entry.as_ref().is_whole() {
        let slices: BTreeMap<BoardId, &[u8]> = other.slices().chain(entry.as_ref().slices()).collect();
        // A release before 0.6 has trimmed entries without their tags.
        let tagged =
            if other.list_tags().next().is_some() && !other.is_whole() { other } else { entry.as_ref() };
        *entry = tagged.with_slices(slices);
    }
}
