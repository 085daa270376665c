//! Records the history of one device.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ridgesync_core::{DeviceId, Dot, DotRange, DotSet, MissingTransactions};

use super::segment::SegmentEncoder;
use super::{
    BoardContent, BoardRead, Catalog, CatchUp, Commit, CommitResult, Disk, RecordKind, Segment, Traffic,
};
use crate::scenario::{ItemSelector, ResolvedOperation};

/// The answer to a commit.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// Acknowledged, with this id.
    Accepted(Dot),
    /// Refused, with this error code.
    Refused(String),
    /// No answer. The transaction's items are exempt from value checks, unless a later record for the same
    /// event gives the answer.
    Unknown,
}

/// How much of a read is recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// Ten bytes a board. Counters are verified by replay, and everything else against other devices.
    Hashes,
    /// Also a digest of each item that differs from time 0. Every value is verified by replay.
    Items,
}

/// The history of one scenario device, across restarts, restores and wipes.
///
/// It starts in the scenario's state at time 0. `at` is scenario seconds, and boards go by index. Call the
/// methods in the order in which things happened on the device: record the pending changes before a request,
/// and the request before the changes that it causes.
#[derive(Debug)]
pub struct Recorder {
    catalog: Arc<Catalog>,
    device: usize,
    encoder: SegmentEncoder,
    held_back_counts: (u64, Option<u64>),
    /// The pending items of each board that has any.
    pending_items: BTreeMap<usize, Vec<u32>>,
    /// The boards for which an earlier recorder of this device may have recorded pending items.
    inherited_boards: BTreeSet<usize>,
}

impl Recorder {
    /// An empty history for the device with index `device`.
    pub fn new(catalog: Arc<Catalog>, device: usize) -> Self {
        Self {
            catalog,
            device,
            encoder: SegmentEncoder::default(),
            held_back_counts: (0, None),
            pending_items: BTreeMap::new(),
            inherited_boards: BTreeSet::new(),
        }
    }

    /// Continues the history of an earlier recorder, whose last pending items on `boards` are not known.
    pub fn forget_pending_items(&mut self, boards: impl IntoIterator<Item = usize>) {
        self.inherited_boards.extend(boards);
        self.pending_items.retain(|board, _| !self.inherited_boards.contains(board));
    }

    /// One event of the change stream. `cut`, the whole visible cut, matters only with `replaced_boards`.
    pub fn record_change(
        &mut self,
        at: f64,
        transactions: &[Dot],
        replaced_boards: &[usize],
        removed_boards: &[usize],
        cut: &DotSet,
    ) {
        let is_empty = transactions.is_empty() && replaced_boards.is_empty() && removed_boards.is_empty();
        if !is_empty {
            let kind = RecordKind::Change {
                replaced_boards: replaced_boards.into(),
                removed_boards: removed_boards.into(),
            };
            self.encoder.push_record(at, &kind, transactions, &self.restrict_cut(cut, replaced_boards));
        }
    }

    /// The scenario's transaction with `event_index` was sent as `operations`.
    pub fn record_commit(
        &mut self,
        at: f64,
        event_index: usize,
        operations: &[ResolvedOperation],
        outcome: Outcome,
    ) {
        let (result, id) = match outcome {
            Outcome::Accepted(id) => (CommitResult::Accepted, Some(id)),
            Outcome::Refused(code) => (CommitResult::Refused(code), None),
            Outcome::Unknown => (CommitResult::Unknown, None),
        };
        let mut commit =
            Commit { event: event_index, picks: Vec::new(), dropped_operations: Vec::new(), result };
        let mut next_index = 0;
        for resolved in operations {
            commit.dropped_operations.extend(next_index..resolved.index);
            next_index = resolved.index + 1;
            if matches!(resolved.operation.item, ItemSelector::Pick(_)) {
                let first_item = self.catalog.get_initial_items(resolved.operation.board).start;
                commit.picks.push(self.catalog.find_item(&resolved.item).wrapping_sub(first_item) as i32);
            }
        }
        self.encoder.push_record(at, &RecordKind::Commit(commit), id.as_slice(), &[]);
    }

    /// A join was acknowledged. The joins that follow a wipe are implied.
    pub fn record_join(&mut self, at: f64, board: usize) {
        self.push_kind(at, RecordKind::Join { board });
    }

    /// A leave was acknowledged.
    pub fn record_leave(&mut self, at: f64, board: usize) {
        self.push_kind(at, RecordKind::Leave { board });
    }

    /// The data directory is about to be copied.
    pub fn record_backup(&mut self, at: f64) {
        self.push_kind(at, RecordKind::Backup);
    }

    /// The change stream starts anew, from a read that had `active_boards` and `cut`.
    pub fn record_restart(&mut self, at: f64, disk: Disk, active_boards: &[usize], cut: &DotSet) {
        let kind = RecordKind::Restart { disk, active_boards: active_boards.into() };
        self.encoder.push_record(at, &kind, &[], &self.restrict_cut(cut, active_boards));
    }

    /// The engine's id of the device, which tells its own repairs from others'. Needed after the restart that
    /// follows a wipe, and at the start if the id is not the device's index.
    pub fn record_identity(&mut self, at: f64, id: DeviceId) {
        self.push_kind(at, RecordKind::Identity(id));
    }

    /// A full disk made the device drop the unarchived entries `dots`, which touch `boards`. `cut` is the
    /// whole visible cut.
    pub fn record_drop(&mut self, at: f64, dots: &DotSet, boards: &[usize], cut: &DotSet) {
        let (dots, cut): (Vec<_>, Vec<_>) = (dots.iter().collect(), cut.last_dots().collect());
        self.encoder.push_record(at, &RecordKind::EntriesDropped { boards: boards.into() }, &dots, &cut);
    }

    /// An injected fault damaged the archived entries `dots`, so the device cannot pass them on.
    pub fn record_damage(&mut self, at: f64, dots: &DotSet) {
        self.encoder.push_record(at, &RecordKind::EntriesDamaged, &Vec::from_iter(dots.iter()), &[]);
    }

    /// The store no longer has the damaged copies of `dots`, so the device can receive them again.
    pub fn record_damage_removal(&mut self, at: f64, dots: &DotSet) {
        self.encoder.push_record(at, &RecordKind::DamageRemoved, &Vec::from_iter(dots.iter()), &[]);
    }

    /// The device cannot work for `duration_s` from `at`, for a reason that the scenario does not script.
    pub fn record_downtime(&mut self, at: f64, duration_s: f64) {
        self.push_kind(at, RecordKind::Downtime { duration_s });
    }

    /// The ids of the tasks that `board` lists as pending. Call it before each read of the board, and as often as
    /// the report should resolve how long tasks are pending. Only changes are stored.
    pub fn record_pending<'a>(&mut self, at: f64, board: usize, ids: impl Iterator<Item = &'a str>) {
        let mut items: Vec<u32> = ids.map(|id| self.catalog.find_item(id)).collect();
        items.sort_unstable();
        let has_changed = self.pending_items.remove(&board).unwrap_or_default() != items;
        if self.inherited_boards.remove(&board) || has_changed {
            self.push_kind(at, RecordKind::Pending { board, items: items.clone() });
        }
        self.pending_items.extend((!items.is_empty()).then_some((board, items)));
    }

    /// The boards for which [`Recorder::record_pending`] last had any task.
    pub fn list_pending_boards(&self) -> Vec<usize> {
        self.pending_items.keys().copied().collect()
    }

    /// One atomic read, in exactly the state of the last recorded change.
    pub fn record_read(&mut self, at: f64, boards: &[BoardContent], detail: Detail) {
        let boards = boards.iter().map(|content| to_board_read(content, detail == Detail::Items)).collect();
        self.push_kind(at, RecordKind::Read { boards, is_final: false });
    }

    /// A read of all active boards at the end of the run, when the device is idle.
    pub fn record_final_read(&mut self, at: f64, boards: &[BoardContent]) {
        let is_detailed =
            |content: &BoardContent| self.catalog.is_detailed_reader(self.device, content.board);
        let boards = boards.iter().map(|content| to_board_read(content, is_detailed(content))).collect();
        self.push_kind(at, RecordKind::Read { boards, is_final: true });
    }

    /// A sample of `held_back_count`, and of its archived part. Only changes are stored.
    pub fn record_held_back(&mut self, at: f64, count: u64, archived_count: Option<u64>) {
        if std::mem::replace(&mut self.held_back_counts, (count, archived_count)) != (count, archived_count) {
            self.push_kind(at, RecordKind::HeldBack { count, archived_count });
        }
    }

    /// Bytes that no other record counts.
    pub fn record_traffic(&mut self, at: f64, traffic: Traffic) {
        self.push_kind(at, RecordKind::Traffic(traffic));
    }

    /// This tablet's catch-up in one meeting.
    pub fn record_catch_up(&mut self, at: f64, catch_up: CatchUp) {
        self.push_kind(at, RecordKind::CatchUp(catch_up));
    }

    /// The device keeps archived history for `retention_s`. Needed only if that is not the default.
    pub fn record_retention(&mut self, retention_s: u64) {
        self.push_kind(0.0, RecordKind::Retention { retention_s });
    }

    /// This archive's status named `missing`, and it is about to write them off. Returns their range.
    pub fn record_write_off(
        &mut self,
        at: f64,
        &MissingTransactions { first, last }: &MissingTransactions,
    ) -> DotRange {
        let dots: Vec<Dot> =
            (first.sequence..=last.sequence).map(|sequence| Dot::new(first.writer, sequence)).collect();
        self.encoder.push_record(at, &RecordKind::WriteOff, &dots, &[]);
        DotRange { writer: first.writer, first: first.sequence, last: last.sequence }
    }

    /// The records since the last call.
    pub fn take_segment(&mut self) -> Segment {
        std::mem::take(&mut self.encoder).finish(self.device)
    }

    fn push_kind(&mut self, at: f64, kind: RecordKind) {
        self.encoder.push_record(at, &kind, &[], &[]);
    }

    fn restrict_cut(&self, cut: &DotSet, boards: &[usize]) -> Vec<Dot> {
        if boards.is_empty() {
            return Vec::new();
        }
        cut.last_dots().filter(|dot| self.catalog.might_write(dot.writer, boards)).collect()
    }
}

fn to_board_read(content: &BoardContent, is_detailed: bool) -> BoardRead {
    BoardRead {
        board: content.board,
        content_hash: content.content_hash,
        counter_checksum: content.counter_checksum,
        changes: is_detailed.then(|| content.changes.clone()),
    }
}
