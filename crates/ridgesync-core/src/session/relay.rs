//! Selects the responses to `Entries` and `Names`, which need no cut.

use super::wire::{Response, deserialize};
use crate::state::{State, serialize};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, DecodeError, DotRange, DotSet, Entry, MAX_BOARD_NAME_LENGTH};

/// The log is read in parts of this many dots, until the byte limit is reached.
const SCAN_DOT_COUNT: u32 = 1_024;

/// Entries are copied into shared buffers of about this size, which saves an allocation for each.
const BUFFER_LENGTH: usize = 64 << 10;

const NAMES_PER_FRAME: usize = 512;
const MAX_NAME_FRAME_COUNT: usize = 16;

/// Reads about `byte_limit` of the whole entries `dots`, and returns whether there are more.
///
/// The causal past of this device's own entries comes first, then the other unarchived entries, both in
/// stamp order. Archived ones follow, oldest first, grouped by writer, which compresses best.
pub(super) fn select_entries(
    state: &State,
    store: &dyn StoreReader,
    dots: &DotSet,
    byte_limit: usize,
) -> Result<(Vec<Entry>, bool), StoreError> {
    let unarchived = dots.difference(&state.archived);
    let (visible, relayed) = (unarchived.intersection(&state.visible), unarchived.difference(&state.visible));
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    let mut remaining = dots.clone();
    let milestones = state.milestones.iter().map(|(_, cut)| cut);
    for (index, class) in [&visible, &relayed].into_iter().chain(milestones).chain([dots]).enumerate() {
        let (selected, start) = (remaining.intersection(class), entries.len());
        let mut buffer = bytes::BytesMut::new();
        let mut has_more = false;
        for ranges in split_ranges(&selected) {
            store.scan_entries(&ranges, &mut |entry| {
                has_more |= byte_count >= byte_limit;
                if !has_more && entry.is_whole() {
                    if buffer.capacity() < entry.body.len() {
                        buffer = bytes::BytesMut::with_capacity(
                            entry.body.len().max(byte_count.min(BUFFER_LENGTH)),
                        );
                    }
                    buffer.extend_from_slice(entry.body);
                    entries.push(Entry { dot: entry.dot, stamp: entry.stamp, body: buffer.split().freeze() });
                    byte_count += entry.body.len();
                }
            })?;
            if has_more {
                break;
            }
        }
        if index < 2 {
            entries[start..].sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        }
        remaining = remaining.difference(&selected);
        if has_more || remaining.is_empty() {
            return Ok((entries, has_more));
        }
    }
    Ok((entries, false))
}

/// The ranges of `dots` in groups of at most `SCAN_DOT_COUNT` dots.
fn split_ranges(dots: &DotSet) -> impl Iterator<Item = Vec<DotRange>> + '_ {
    let (mut ranges, mut remainder) = (dots.ranges().iter().copied(), None);
    std::iter::from_fn(move || {
        let (mut group, mut free_count) = (Vec::new(), SCAN_DOT_COUNT);
        while free_count > 0
            && let Some(range) = remainder.take().or_else(|| ranges.next())
        {
            let last = range.last.min(range.first.saturating_add(free_count - 1));
            remainder = (last < range.last).then_some(DotRange { first: last + 1, ..range });
            free_count -= last - range.first + 1;
            group.push(DotRange { last, ..range });
        }
        (!group.is_empty()).then_some(group)
    })
}

/// The names of some of `boards`, and whether there are more.
pub(super) fn encode_names(state: &State, boards: &BoardSet) -> (Vec<Response>, bool) {
    let limit = NAMES_PER_FRAME * MAX_NAME_FRAME_COUNT;
    let names: Vec<(BoardId, &str)> =
        boards.iter().take(limit).map(|board| (board, &*state.names[&board])).collect();
    let compress =
        |names| zstd::bulk::compress(&serialize(&names), 3).expect("compressing in memory cannot fail");
    (
        names.chunks(NAMES_PER_FRAME).map(|names| Response::Names(compress(names))).collect(),
        boards.len() > limit,
    )
}

pub(super) fn decode_names(bytes: &[u8]) -> Result<Vec<(BoardId, String)>, DecodeError> {
    let error = DecodeError("board names are malformed or too long");
    let bytes = zstd::bulk::decompress(bytes, NAMES_PER_FRAME * (MAX_BOARD_NAME_LENGTH + 16))
        .map_err(|_| error.clone())?;
    let names: Vec<(BoardId, String)> = deserialize(&bytes)?;
    if names.iter().all(|(_, name)| name.len() <= MAX_BOARD_NAME_LENGTH) { Ok(names) } else { Err(error) }
}
