//! The `blocks` table: scanning and rewriting the log by dot.

use ridgesync_core::store::StoreError;
use ridgesync_core::{Dot, DotRange, DotSet, EntryRef};
use rusqlite::Connection;

use super::block::{Block, BlockBuilder, LOG_END, LOG_START};
use super::database::get_blob;
use super::error::{DiskError, DiskResult};
use super::run::{RangeCursor, merge_entries};

/// Inserts the one empty block of a new store.
pub(super) fn create_log(connection: &Connection) -> DiskResult<()> {
    write_blocks(connection, BlockBuilder::new(LOG_START).finish(LOG_END))
}

/// Visits the entries within `ranges`, ascending.
///
/// Each block is read in a transaction of its own, so a long scan never keeps the write-ahead log from
/// being reset.
pub(super) fn scan_log(
    connection: &Connection,
    ranges: &[DotRange],
    mut visit: impl FnMut(EntryRef<'_>),
) -> DiskResult<()> {
    let mut cursor = RangeCursor(ranges);
    let mut position = LOG_START;
    while let Some(range) = cursor.seek(position) {
        position = read_block(connection, position.max(range.first_dot()), |block| {
            for run in &block.runs {
                if !cursor.overlaps(run.range) {
                    continue;
                }
                for entry in run.verify().ok_or(DiskError(StoreError::DamagedEntries(run.range)))? {
                    // A concurrent merge can have moved entries that were already visited into this block.
                    if entry.dot >= position && cursor.contains(entry.dot) {
                        visit(entry);
                    }
                }
            }
            Ok(block.end)
        })?;
    }
    Ok(())
}

/// Stores `entries`, which are ascending, replacing any with the same dot.
pub(super) fn insert_entries(connection: &Connection, mut entries: &[EntryRef<'_>]) -> DiskResult<()> {
    while let Some(first_entry) = entries.first() {
        let blocks = read_block(connection, first_entry.dot, |block| {
            let additions;
            (additions, entries) = entries.split_at(entries.partition_point(|entry| entry.dot < block.end));
            Ok(rebuild_block(block, additions, &[]).finish(block.end))
        })?;
        write_blocks(connection, blocks)?;
    }
    Ok(())
}

/// Removes the entries and the damage markers within `ranges`.
pub(super) fn remove_entries(connection: &Connection, ranges: &[DotRange]) -> DiskResult<()> {
    let mut cursor = RangeCursor(ranges);
    let mut position = LOG_START;
    while let Some(range) = cursor.seek(position) {
        let (start, end, builder) = read_block(connection, position.max(range.first_dot()), |block| {
            let removals = &cursor.0[..cursor.0.partition_point(|&range| range.first_dot() < block.end)];
            let is_affected = block.runs.iter().any(|run| cursor.overlaps(run.range));
            Ok((block.start, block.end, is_affected.then(|| rebuild_block(block, &[], removals))))
        })?;
        match builder {
            Some(builder) if builder.is_empty() && start != LOG_START => {
                delete_block(connection, start, end)?
            }
            Some(builder) => write_blocks(connection, builder.finish(end))?,
            None => {}
        }
        position = end;
    }
    Ok(())
}

/// Calls `visit` with the block whose interval contains `dot`.
pub(super) fn read_block<T>(
    connection: &Connection,
    dot: Dot,
    visit: impl FnOnce(&Block<'_>) -> DiskResult<T>,
) -> DiskResult<T> {
    let mut statement = connection
        .prepare_cached("SELECT block FROM blocks WHERE start <= ?1 ORDER BY start DESC LIMIT 1")?;
    let mut rows = statement.query([encode_key(dot)])?;
    let block = rows.next()?.map(|row| Ok::<_, DiskError>(Block::decode(get_blob(row, 0)?)?)).transpose()?;
    match block {
        Some(block) if (block.start..block.end).contains(&dot) => visit(&block),
        _ => Err(DiskError::damaged(format!("the log block that contains {dot} is missing"))),
    }
}

/// Deletes the block from `start` to `end`, and gives its interval to the block before it.
fn delete_block(connection: &Connection, start: Dot, end: Dot) -> DiskResult<()> {
    // Blocks start at valid dots, whose sequence numbers are positive.
    let previous_dot = Dot::new(start.writer, start.sequence.saturating_sub(1));
    let blocks =
        read_block(connection, previous_dot, |block| Ok(rebuild_block(block, &[], &[]).finish(end)))?;
    connection.prepare_cached("DELETE FROM blocks WHERE start = ?1")?.execute([encode_key(start)])?;
    write_blocks(connection, blocks)
}

/// Repacks `block` with `additions` and without `removals`. A run that fails its checksum stays as a
/// marker, which hides additions within its range until that range is removed.
fn rebuild_block(block: &Block<'_>, additions: &[EntryRef<'_>], removals: &[DotRange]) -> BlockBuilder {
    let mut stored_entries = Vec::new();
    let mut damaged_ranges = Vec::new();
    for run in &block.runs {
        match run.verify() {
            Some(entries) => stored_entries.extend(entries),
            None => damaged_ranges.push(run.range),
        }
    }
    let mut damaged = DotSet::from_iter(damaged_ranges);
    if !damaged.is_empty() {
        damaged = damaged.difference(&removals.iter().copied().collect());
    }
    let mut markers = damaged.ranges().peekable();
    let damaged_ranges = damaged.list_ranges();
    let (mut removals, mut hidden) = (RangeCursor(removals), RangeCursor(&damaged_ranges));
    let mut builder = BlockBuilder::new(block.start);
    for entry in merge_entries(stored_entries, additions.iter().copied()) {
        if !removals.contains(entry.dot) && !hidden.contains(entry.dot) {
            while let Some(marker) = markers.next_if(|marker| marker.last_dot() < entry.dot) {
                builder.push_damaged_range(marker);
            }
            builder.push_entry(entry);
        }
    }
    markers.for_each(|marker| builder.push_damaged_range(marker));
    builder
}

fn write_blocks(connection: &Connection, blocks: Vec<(Dot, Vec<u8>)>) -> DiskResult<()> {
    let mut statement = connection
        .prepare_cached("INSERT INTO blocks VALUES (?1, ?2) ON CONFLICT(start) DO UPDATE SET block = ?2")?;
    for (start, bytes) in blocks {
        statement.execute((encode_key(start), bytes))?;
    }
    Ok(())
}

/// Big-endian, so that keys sort as dots do. A run above 32 bits follows the device's highest key of 12 bytes.
fn encode_key(dot: Dot) -> Vec<u8> {
    let mut key = dot.writer.device().0.to_be_bytes().to_vec();
    match u32::try_from(dot.writer.run()) {
        Ok(run) => key.extend(run.to_be_bytes()),
        Err(_) => key.extend([u64::MAX, dot.writer.run()].into_iter().flat_map(u64::to_be_bytes)),
    }
    key.extend(dot.sequence.to_be_bytes());
    key
}
