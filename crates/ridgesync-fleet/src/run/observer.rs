//! Drives one running node as a client, and records what it sends and sees.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use ridgesync::Totals;
use ridgesync::http::client::{Client, ClientError};
use ridgesync::http::types::{BoardStatus, ChangeEvent, ChangesQuery, ReadRequest, ReadResponse};
use ridgesync_core::{BoardId, DotSet};

use super::fleet::Fleet;
use crate::history::{BoardContent, Detail, Disk, Outcome, Recorder, Traffic};
use crate::scenario::{ItemSelector, Operation, resolve_picks};

/// How many of the boards that changed last are read after a session, in fleets up to each size.
const SAMPLES_BY_DEVICE_COUNT: [(usize, usize, Detail); 3] =
    [(32, 32, Detail::Items), (1_000, 3, Detail::Items), (usize::MAX, 3, Detail::Hashes)];
/// Bounds the memory that reading an archive takes.
const BOARDS_PER_READ: usize = 200;
/// Stands for the tasks of a board that is not active. The node must refuse the transaction.
const PLACEHOLDER_TASK_ID: &str = "none";

/// The client of one node process.
pub(super) struct Observer<'a> {
    fleet: &'a Fleet,
    pub client: Client,
    /// The position of the last recorded change.
    cursor: String,
    /// The boards that changed since the last sample, the latest last.
    changed_boards: Vec<BoardId>,
    recorded_totals: Option<Totals>,
}

impl<'a> Observer<'a> {
    /// Starts observing a node that is in the state that the history assumes at time 0.
    pub fn new(fleet: &'a Fleet, client: Client) -> Result<Self> {
        let cursor = client.read(&create_read_request(Vec::new()))?.cursor;
        Ok(Self { fleet, client, cursor, changed_boards: Vec::new(), recorded_totals: None })
    }

    /// Records the node's whole state, and follows its changes from there.
    pub fn record_restart(&mut self, recorder: &mut Recorder, at: f64, disk: Disk) -> Result<()> {
        let read = self.client.read(&ReadRequest {
            include_cut: true,
            hashes_only: true,
            ..ReadRequest::default()
        })?;
        let cut = DotSet::from_prefixes(read.cut.context("the read has no cut")?);
        recorder.record_restart(at, disk, &self.fleet.boards.list_indexes(read.boards.keys())?, &cut);
        self.changed_boards = read.boards.into_keys().collect();
        self.cursor = read.cursor;
        Ok(())
    }

    /// Records the changes so far. Returns whether there were any.
    pub fn record_changes(&mut self, recorder: &mut Recorder, at: f64) -> Result<bool> {
        let old_cursor = self.cursor.clone();
        self.record_changes_until(recorder, at, None)?;
        Ok(self.cursor != old_cursor)
    }

    /// Records the changes so far, and the items of some of the boards that they touched.
    pub fn record_sample(&mut self, recorder: &mut Recorder, at: f64) -> Result<()> {
        self.record_changes(recorder, at)?;
        let is_large_enough = |sample: &(usize, _, _)| self.fleet.scenario.devices.len() <= sample.0;
        let (_, board_count, detail) =
            SAMPLES_BY_DEVICE_COUNT.into_iter().find(is_large_enough).expect("the last size has no limit");
        let boards: BTreeSet<_> = self.changed_boards.drain(..).rev().take(board_count).collect();
        if !boards.is_empty() {
            let read = self.client.read(&create_read_request(boards.into_iter().collect()))?;
            if self.record_changes_until(recorder, at, Some(&read.cursor))? {
                let contents = self.digest_boards(recorder, at, &read)?;
                recorder.record_read(at, &contents, detail);
            }
        }
        Ok(())
    }

    /// Records hold-back, and the entries sent since the last call as traffic on `link`.
    pub fn record_status(&mut self, recorder: &mut Recorder, at: f64, link: usize) -> Result<()> {
        let status = self.client.get_status()?;
        let replica = &status.replica;
        recorder.record_held_back(at, replica.held_back_count, Some(replica.archived_held_back_count));
        let get_counts = |totals: &Totals| (totals.entries_sent, totals.operation_bytes_sent);
        let (old_counts, counts) =
            (self.recorded_totals.as_ref().map_or((0, 0), get_counts), get_counts(&status.totals));
        if counts != old_counts {
            let (transaction_count, operation_bytes) = (counts.0 - old_counts.0, counts.1 - old_counts.1);
            recorder.record_traffic(at, Traffic { link, bytes: 0, operation_bytes, transaction_count });
        }
        self.recorded_totals = Some(status.totals);
        Ok(())
    }

    /// Resolves the picks of `operations`, commits them and records the outcome.
    ///
    /// `before_sending` gets the recorder with the outcome still unknown, so that it can save the history.
    pub fn commit_transaction(
        &mut self,
        recorder: &mut Recorder,
        at: f64,
        event_index: usize,
        operations: &[Operation],
        before_sending: Option<impl FnOnce(&mut Recorder) -> Result<()>>,
    ) -> Result<()> {
        self.record_changes(recorder, at)?;
        let (task_ids, placeholder) = (self.read_task_ids(operations)?, vec![PLACEHOLDER_TASK_ID.to_owned()]);
        let resolved = resolve_picks(operations, |board| task_ids.get(&board).unwrap_or(&placeholder));
        if resolved.is_empty() {
            return Ok(());
        }
        if let Some(before_sending) = before_sending {
            recorder.record_commit(at, event_index, &resolved, Outcome::Unknown);
            before_sending(recorder)?;
        }
        let request: Vec<_> =
            resolved.iter().map(|operation| operation.to_core(&self.fleet.boards.ids)).collect();
        let outcome = match self.client.commit(&request, None) {
            Ok(dot) => Outcome::Accepted(dot),
            Err(ClientError::Api { code, .. }) => Outcome::Refused(code),
            Err(error) => return Err(error.into()),
        };
        recorder.record_commit(at, event_index, &resolved, outcome);
        self.record_changes(recorder, at).map(drop)
    }

    /// Records every active board, at one position of the change stream.
    pub fn record_final_read(&mut self, recorder: &mut Recorder, at: f64) -> Result<()> {
        loop {
            self.record_changes(recorder, at)?;
            let boards =
                self.client.list_boards()?.into_iter().filter(|board| board.state == BoardStatus::Active);
            let mut contents = Vec::new();
            for ids in boards.map(|board| board.id).collect::<Vec<_>>().chunks(BOARDS_PER_READ) {
                let read = self.client.read(&create_read_request(ids.to_vec()))?;
                contents.extend(self.digest_boards(recorder, at, &read)?);
            }
            if !self.record_changes(recorder, at)? {
                recorder.record_final_read(at, &contents);
                return Ok(());
            }
        }
    }

    /// Records changes up to `last_cursor`, or all so far. Returns whether it stopped at `last_cursor`.
    fn record_changes_until(
        &mut self,
        recorder: &mut Recorder,
        at: f64,
        last_cursor: Option<&str>,
    ) -> Result<bool> {
        // A cut is large, so it is requested only after an event has turned out to need it.
        for include_cut in [false, true] {
            match self.record_stream(recorder, at, last_cursor, include_cut) {
                Ok(StreamEnd::NeedsCut) => {}
                Ok(StreamEnd::Complete) => break,
                Err(error) if error.downcast_ref().and_then(ClientError::code) == Some("cursor_expired") => {
                    self.record_restart(recorder, at, Disk::Kept)?;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(last_cursor == Some(&self.cursor))
    }

    fn record_stream(
        &mut self,
        recorder: &mut Recorder,
        at: f64,
        last_cursor: Option<&str>,
        include_cut: bool,
    ) -> Result<StreamEnd> {
        if last_cursor == Some(&self.cursor) {
            return Ok(StreamEnd::Complete);
        }
        let query = ChangesQuery { after: Some(self.cursor.clone()), include_cut, follow: Some(false) };
        let mut cut = DotSet::new();
        for event in self.client.open_changes(&query)? {
            let ChangeEvent {
                cursor,
                transactions,
                boards,
                replaced_boards,
                removed_boards,
                cut: advanced,
                ..
            } = event?;
            if !include_cut && !replaced_boards.is_empty() {
                return Ok(StreamEnd::NeedsCut);
            }
            cut.insert_all(&DotSet::from_prefixes(advanced.unwrap_or_default()));
            let list_indexes = |ids| self.fleet.boards.list_indexes(ids);
            recorder.record_change(
                at,
                &transactions,
                &list_indexes(&replaced_boards)?,
                &list_indexes(&removed_boards)?,
                &cut,
            );
            for board in list_indexes(&removed_boards)? {
                recorder.record_pending(at, board, std::iter::empty());
            }
            self.changed_boards.extend(boards.into_iter().chain(replaced_boards.iter().copied()));
            if !removed_boards.is_empty() {
                self.changed_boards.retain(|board| !removed_boards.contains(board));
            }
            self.cursor = cursor;
            if last_cursor == Some(&self.cursor) {
                break;
            }
        }
        Ok(StreamEnd::Complete)
    }

    /// The sorted task ids of the boards on which `operations` pick. Empty if one of them is not active.
    fn read_task_ids(&self, operations: &[Operation]) -> Result<BTreeMap<usize, Vec<String>>> {
        let picking = operations.iter().filter(|operation| matches!(operation.item, ItemSelector::Pick(_)));
        let boards: BTreeSet<_> = picking.map(|operation| operation.board).collect();
        let read = match self.client.read(&create_read_request(self.fleet.boards.list_ids(boards))) {
            Err(error) if matches!(error.code(), Some("board_joining" | "board_not_replicated")) => {
                return Ok(BTreeMap::new());
            }
            read => read?,
        };
        let mut task_ids = BTreeMap::new();
        for (id, board) in read.boards {
            let tasks = board.items.into_iter().filter(|(_, item)| item.counters.is_empty());
            task_ids.insert(self.fleet.boards.get_index(&id)?, tasks.map(|(id, _)| id).collect());
        }
        Ok(task_ids)
    }

    /// Also records the boards' pending tasks.
    fn digest_boards(
        &self,
        recorder: &mut Recorder,
        at: f64,
        read: &ReadResponse,
    ) -> Result<Vec<BoardContent>> {
        let mut contents = Vec::new();
        for (id, board) in &read.boards {
            let items = board.items.iter().map(|(id, item)| (id, &item.fields, &item.counters));
            let index = self.fleet.boards.get_index(id)?;
            recorder.record_pending(at, index, board.pending.keys().map(String::as_str));
            contents.push(self.fleet.catalog.digest_board(index, items));
        }
        Ok(contents)
    }
}

enum StreamEnd {
    Complete,
    /// The next event replaces boards, and was requested without its cut.
    NeedsCut,
}

fn create_read_request(boards: Vec<BoardId>) -> ReadRequest {
    ReadRequest { boards: Some(boards), ..ReadRequest::default() }
}
