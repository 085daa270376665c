//! Recent entries: kept in memory by writer, and on disk in the `commits` table in order of arrival.
//!
//! A catch-up brings a few entries from each of many writers. Writing them to their blocks would touch a
//! page per writer and commit. Instead each commit appends one row, and a writer's entries move to its
//! blocks once they fill one, or once the rows that hold them are the oldest beyond a bound.

use std::sync::Arc;

use imbl::OrdMap;
use ridgesync_core::varint::{Reader, write_prefixed, write_varint};
use ridgesync_core::{DecodeError, DotRange, EntryRef, WriterId};
use rusqlite::Connection;

use super::block::TARGET_BLOCK_LENGTH;
use super::checksum::{read_checksummed, write_checksummed};
use super::database::get_blob;
use super::error::{DiskError, DiskResult};
use super::log;
use super::run::{RangeCursor, Run, decode_run, merge_entries};

/// Above this many bytes of rows, each write moves a share of the oldest writers to their blocks.
const SOFT_LIMIT: u64 = 3 << 20;
/// The same on an archive. Among thousands of writers, a move after `SOFT_LIMIT` rewrites a block for a few entries.
const ARCHIVE_SOFT_LIMIT: u64 = 48 << 20;
/// Writes of this many bytes in total move every writer. It bounds the rows at `SOFT_LIMIT` plus this.
const MERGE_WINDOW: u64 = 2 << 20;
/// The replay cost of a row, counted as bytes.
const ROW_OVERHEAD: u64 = 256;

/// A position in the `commits` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct RowPosition {
    number: u64,
    /// The bytes of all rows before it, counted from the oldest row when the store was opened.
    offset: u64,
}

#[derive(Clone)]
struct RecentRun {
    run: Arc<Run>,
    /// The oldest row that holds entries of the run.
    first_row: RowPosition,
}

/// The entries that are not yet in blocks. Cloning is O(1).
#[derive(Clone, Default)]
pub(super) struct RecentEntries {
    runs: OrdMap<WriterId, RecentRun>,
    oldest_row: RowPosition,
    next_row: RowPosition,
    /// The updates for the next row: a writer and a run. An empty run drops the writer's earlier ones.
    updates: Vec<u8>,
    has_dropped_run: bool,
    pub is_archive: bool,
}

/// A verified row of the `commits` table.
pub(super) struct CommitRecord<'a> {
    pub number: u64,
    pub oldest_number: u64,
    pair_digest: u64,
    updates: &'a [u8],
}

impl<'a> CommitRecord<'a> {
    pub(super) fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(read_checksummed(&mut Reader::new(bytes))?);
        let (number, oldest_number) = (reader.read_varint()?, reader.read_varint()?);
        Ok(Self { number, oldest_number, pair_digest: reader.read_u64()?, updates: reader.remaining })
    }

    pub(super) fn updates(&self) -> impl Iterator<Item = (WriterId, &'a [u8])> + use<'a> {
        let mut reader = Reader::new(self.updates);
        std::iter::from_fn(move || Some((WriterId(reader.read_u64().ok()?), reader.read_prefixed().ok()?)))
    }
}

impl RecentEntries {
    /// Replays the `commits` table. Also returns the digest of the `pairs` table at the last commit.
    pub(super) fn load(connection: &Connection) -> DiskResult<(Self, u64)> {
        let mut statement = connection.prepare("SELECT number, record FROM commits ORDER BY number")?;
        let mut rows = statement.query([])?;
        let mut recent = Self::default();
        let mut last_header = None;
        while let Some(row) = rows.next()? {
            let record = CommitRecord::decode(get_blob(row, 1)?)?;
            if last_header.is_none() {
                recent.next_row.number = record.number;
                recent.oldest_row.number = record.number;
            }
            if record.number != recent.next_row.number
                || row.get::<_, i64>(0)?.cast_unsigned() != record.number
            {
                return Err(DiskError::damaged(format!("commit {} is missing", recent.next_row.number)));
            }
            for (writer, bytes) in record.updates() {
                match bytes {
                    [] => drop(recent.runs.remove(&writer)),
                    _ => recent.add_entries(&decode_run(writer, bytes).collect::<Vec<_>>()),
                }
            }
            recent.advance_row(record.updates.len());
            last_header = Some((record.oldest_number, record.pair_digest));
        }
        match last_header {
            Some((oldest_number, digest)) if oldest_number == recent.oldest_row.number => {
                Ok((recent, digest))
            }
            _ => Err(DiskError::damaged("the oldest commits are missing")),
        }
    }

    /// The number of commits since the store was created.
    pub(super) fn get_commit_count(&self) -> u64 {
        self.next_row.number
    }

    /// The bytes of the rows that a restart replays.
    pub(super) fn get_replay_length(&self) -> u64 {
        self.next_row.offset + self.updates.len() as u64 - self.oldest_row.offset
    }

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Visits the entries within `ranges`, both the recent ones and those in blocks.
    pub(super) fn scan_entries(
        &self,
        connection: &Connection,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> DiskResult<()> {
        let mut recent_entries = Vec::new();
        for ranges in ranges.chunk_by(|left, right| left.writer == right.writer) {
            let mut cursor = RangeCursor(ranges);
            if let Some(recent) =
                self.runs.get(&ranges[0].writer).filter(|recent| cursor.overlaps(recent.run.range))
            {
                recent_entries.extend(recent.run.entries().filter(|entry| cursor.contains(entry.dot)));
            }
        }
        let dot_count: u64 = ranges.iter().map(|range| u64::from(range.last - range.first) + 1).sum();
        let is_all_recent = dot_count == recent_entries.len() as u64;
        let mut recent_entries = recent_entries.into_iter().peekable();
        if !is_all_recent {
            log::scan_log(connection, ranges, |stored| {
                let mut is_replaced = false;
                while let Some(recent) = recent_entries.next_if(|recent| recent.dot <= stored.dot) {
                    is_replaced = recent.dot == stored.dot;
                    visit(recent);
                }
                if !is_replaced {
                    visit(stored);
                }
            })?;
        }
        recent_entries.for_each(visit);
        Ok(())
    }

    /// Stores `entries`, which are ascending.
    pub(super) fn put_entries(
        &mut self,
        connection: &Connection,
        entries: &[EntryRef<'_>],
    ) -> DiskResult<()> {
        let measure =
            |entries: &[EntryRef<'_>]| entries.iter().map(|entry| entry.body.len() + 8).sum::<usize>();
        let is_bulk = measure(entries) as u64 >= MERGE_WINDOW && !self.is_archive;
        let length_before = self.updates.len();
        let mut full_runs = Vec::new();
        for entries in entries.chunk_by(|left, right| left.dot.writer == right.dot.writer) {
            let writer = entries[0].dot.writer;
            let recent_length = self.runs.get(&writer).map_or(0, |recent| recent.run.bytes.len());
            if is_bulk || recent_length + measure(entries) >= TARGET_BLOCK_LENGTH / 2 {
                full_runs.push((self.take_run(writer), entries));
            } else {
                self.add_entries(entries);
                self.record_update(writer, Run::encode(entries.iter().copied()).as_ref());
            }
        }
        let merged = full_runs.iter().flat_map(|(run, entries)| {
            merge_entries(run.iter().flat_map(|run| run.entries()), entries.iter().copied())
        });
        log::insert_entries(connection, &merged.collect::<Vec<_>>())?;

        let (soft_limit, merge_window) = if self.is_archive {
            (ARCHIVE_SOFT_LIMIT, ARCHIVE_SOFT_LIMIT / 2)
        } else {
            (SOFT_LIMIT, MERGE_WINDOW)
        };
        if self.get_replay_length() > soft_limit {
            let added_length = (self.updates.len() - length_before) as u64 + ROW_OVERHEAD;
            let writer_count = (self.runs.len() as u64 * added_length).div_ceil(merge_window);
            self.merge_oldest_runs(connection, writer_count as usize)?;
        }
        Ok(())
    }

    /// Removes the entries within `ranges`, both the recent ones and those in blocks.
    pub(super) fn remove_entries(&mut self, connection: &Connection, ranges: &[DotRange]) -> DiskResult<()> {
        for ranges in ranges.chunk_by(|left, right| left.writer == right.writer) {
            let (writer, mut cursor) = (ranges[0].writer, RangeCursor(ranges));
            if self.runs.get(&writer).is_some_and(|recent| cursor.overlaps(recent.run.range)) {
                let run = self.take_run(writer).expect("the writer has a run");
                let kept: Vec<_> = run.entries().filter(|entry| !cursor.contains(entry.dot)).collect();
                self.add_entries(&kept);
                self.record_update(writer, Run::encode(kept).as_ref());
            }
        }
        log::remove_entries(connection, ranges)
    }

    /// Moves the runs of the `writer_count` writers that have waited longest to their blocks.
    pub(super) fn merge_oldest_runs(
        &mut self,
        connection: &Connection,
        writer_count: usize,
    ) -> DiskResult<()> {
        let mut writers: Vec<_> =
            self.runs.iter().map(|(&writer, recent)| (recent.first_row, writer)).collect();
        if writer_count < writers.len() {
            writers.select_nth_unstable(writer_count);
            writers.truncate(writer_count);
        }
        writers.sort_unstable_by_key(|&(_, writer)| writer);
        let runs: Vec<_> = writers.into_iter().filter_map(|(_, writer)| self.take_run(writer)).collect();
        log::insert_entries(connection, &runs.iter().flat_map(|run| run.entries()).collect::<Vec<_>>())
    }

    /// Appends the row of the current transaction, and deletes the rows that no run needs.
    pub(super) fn write_row(&mut self, connection: &Connection, pair_digest: u64) -> DiskResult<()> {
        if std::mem::take(&mut self.has_dropped_run) || self.runs.is_empty() {
            self.oldest_row =
                self.runs.values().map(|recent| recent.first_row).min().unwrap_or(self.next_row);
            let mut statement = connection.prepare_cached("DELETE FROM commits WHERE number < ?1")?;
            statement.execute([self.oldest_row.number.cast_signed()])?;
        }
        let updates = std::mem::take(&mut self.updates);
        let mut record = Vec::with_capacity(updates.len() + 32);
        write_varint(&mut record, self.next_row.number);
        write_varint(&mut record, self.oldest_row.number);
        record.extend_from_slice(&pair_digest.to_le_bytes());
        record.extend_from_slice(&updates);
        let mut row = Vec::with_capacity(record.len() + 16);
        write_checksummed(&mut row, &record);
        let mut statement = connection.prepare_cached("INSERT INTO commits VALUES (?1, ?2)")?;
        statement.execute((self.next_row.number.cast_signed(), row))?;
        self.advance_row(updates.len());
        Ok(())
    }

    /// Adds ascending entries of one writer in memory.
    fn add_entries(&mut self, entries: &[EntryRef<'_>]) {
        let Some(first_entry) = entries.first() else { return };
        let (writer, entries) = (first_entry.dot.writer, entries.iter().copied());
        let Some(RecentRun { run, .. }) = self.runs.get_mut(&writer) else {
            let run = Arc::new(Run::encode(entries).expect("entries is not empty"));
            self.runs.insert(writer, RecentRun { run, first_row: self.next_row });
            return;
        };
        if run.range.last < first_entry.dot.sequence {
            let run = Arc::make_mut(run);
            run.bytes.reserve_exact(entries.clone().map(|entry| entry.body.len() + 16).sum());
            entries.for_each(|entry| run.push(entry));
        } else {
            *run =
                Arc::new(Run::encode(merge_entries(run.entries(), entries)).expect("entries is not empty"));
        }
    }

    fn take_run(&mut self, writer: WriterId) -> Option<Arc<Run>> {
        let recent = self.runs.remove(&writer)?;
        self.record_update(writer, None);
        self.has_dropped_run = true;
        Some(recent.run)
    }

    fn record_update(&mut self, writer: WriterId, run: Option<&Run>) {
        self.updates.extend_from_slice(&writer.0.to_le_bytes());
        write_prefixed(&mut self.updates, run.map_or(&[], |run| &run.bytes));
    }

    fn advance_row(&mut self, update_length: usize) {
        self.next_row.number += 1;
        self.next_row.offset += update_length as u64 + ROW_OVERHEAD;
    }
}
