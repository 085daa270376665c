//! Writes a bundle from one view.

use serde::{Deserialize, Serialize};

use super::custody::{CustodyHeader, ReplyTarget};
use super::format::{Header, MAX_BUNDLE_LENGTH, Record, SnapshotHeader, encode_set};
use crate::alerts::BatchBuilder;
use crate::codec::{PieceSplitter, SlotPosition, encode_bulk, encode_bulk_piece};
use crate::entry::MAX_ENTRY_LENGTH;
use crate::items::stamp_bounds::{BoundedCut, StampBounds};
use crate::session::channel::Inputs;
use crate::session::channel::collect_bounds;
use crate::session::hub::Hub;
use crate::session::names::encode_names;
use crate::session::sets::encode_heads;
use crate::session::wire::Response;
use crate::state::{BoardSource, State};
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, BoardSet, Delivery, DotSet, Time, View};

/// A record ends after about this many bytes, before compression.
const RECORD_LENGTH: usize = 256 << 10;

/// What a bundle has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleContents {
    /// The entries that its source did not know to be archived, or knew another device to have lost.
    pub transaction_count: u64,
    /// The boards of which it has a snapshot.
    pub board_count: u64,
    /// The alerts.
    pub alert_count: u64,
}

/// Why a view gives no bundle.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BundleError {
    /// The board is outside the replica set.
    #[error("board {0} is not in this device's replica set")]
    BoardNotReplicated(BoardId),
    /// The board is joining, or may differ from the slices of the visible cut.
    #[error("board {0} cannot be exported until a meeting has brought or replaced its data")]
    BoardNotReady(BoardId),
    /// The entries and slots are too long.
    #[error("the bundle's transactions and boards exceed the limit of {MAX_BUNDLE_LENGTH} bytes")]
    TooLong,
    /// No device would accept the bundle.
    #[error("this device is revoked, so no other would import its bundle")]
    DeviceRevoked,
    /// The log cannot be read.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl BundleError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::BoardNotReplicated(_) => "board_not_replicated",
            Self::BoardNotReady(_) => "board_joining",
            Self::TooLong => "limit_exceeded",
            Self::DeviceRevoked => "device_revoked",
            Self::Store(_) => "storage_failed",
        }
    }
}

impl View {
    /// What the replica must ingest before [`View::export_bundle`] has the names and snapshots of the boards created here, and
    /// the derived repairs.
    pub fn prepare_bundle(&self) -> Vec<Delivery> {
        let private = self.0.directory().private_boards();
        let shared = (!private.is_empty()).then(|| Delivery::SharedBoards(private.clone()));
        shared.into_iter().chain(self.demand_all_repairs()).collect()
    }

    /// The delivery that publishes the derived repairs, if there are any. A bundle's importer can have any boards.
    pub(crate) fn demand_all_repairs(&self) -> Option<Delivery> {
        (!self.0.repairs().open_tasks().is_empty()).then(|| Delivery::RepairDemand(Default::default()))
    }

    /// The boards of which a bundle can have a snapshot, a gateway's hidden ones included.
    pub fn list_exportable_boards(&self) -> BoardSet {
        self.select_exportable_boards(self.0.active())
    }

    pub(crate) fn select_exportable_boards(&self, boards: &BoardSet) -> BoardSet {
        let (state, shown) = (&self.0, boards.intersection(self.0.active()));
        let unusable = state.select_unshareable_boards(&shown).union(state.directory().private_boards());
        let is_exact = |board: &BoardId| {
            let piece = [state.create_piece(*board, 0)];
            state.find_served_defect(*board, BoardSource::Shown, &piece).is_none()
        };
        shown.difference(&unusable).iter().filter(is_exact).collect()
    }

    /// A bundle with the notices, the alerts, the labels, the unarchived and the requested entries, and snapshots of `boards`.
    pub fn export_bundle(
        &self,
        store: &dyn StoreReader,
        boards: &BoardSet,
        reply_target: Option<&ReplyTarget>,
        hub: &Hub,
        now: Time,
    ) -> Result<(Vec<u8>, BundleContents), BundleError> {
        let state = &self.0;
        if self.is_revoked(state.device()) {
            return Err(BundleError::DeviceRevoked);
        }
        if let Some(board) = boards.difference(&self.list_exportable_boards()).iter().next() {
            return Err(match state.active().contains(board) || state.joining().contains(board) {
                true => BundleError::BoardNotReady(board),
                false => BundleError::BoardNotReplicated(board),
            });
        }
        let mut writer = BundleWriter::default();
        let mut header = create_header(state, store, boards, now)?;
        let since_s = hub.find_archive_disconnection_s(self, now);
        header.archive_time = header.archive_time.map(|time| time.with_disconnection(since_s));
        header.reply_target = reply_target.map(ReplyTarget::encode);
        writer.write_record(Record::Header(Box::new(header)));
        let alert_count = writer.write_alerts(state);
        writer
            .write_labels(state, &state.directory().boards().difference(state.directory().private_boards()));
        let unarchived = state.whole().difference(state.archived());
        let mut transaction_count = writer.write_entries(store, &unarchived, MAX_BUNDLE_LENGTH)?;
        writer.write_slots(state, boards);
        // A refill takes half of the remaining room, so that it never makes an export fail. The next request names the rest.
        let mut requested = state.relay().neighborhood().collect_refill_dots(state.device());
        reply_target.into_iter().for_each(|target| _ = requested.insert_all(&target.dots));
        let refill = requested.intersection(state.whole()).difference(&unarchived);
        if writer.get_length() + 2 * MAX_ENTRY_LENGTH < MAX_BUNDLE_LENGTH {
            let max_length = writer.get_length().midpoint(MAX_BUNDLE_LENGTH - 2 * MAX_ENTRY_LENGTH);
            transaction_count += writer.write_entries(store, &refill, max_length)?;
        }
        writer.write_record(Record::End);
        if writer.is_too_long() {
            return Err(BundleError::TooLong);
        }
        Ok((
            writer.output,
            BundleContents { transaction_count, board_count: boards.len() as u64, alert_count },
        ))
    }
}

/// A bundle for one blocked tablet: the notices, the entries `dots`, and the labels and snapshots of the exportable `boards`.
pub(in crate::session) fn export_answer(
    boards: &BoardSet,
    dots: &DotSet,
    inputs: &Inputs<'_>,
) -> Result<Vec<u8>, BundleError> {
    let (Inputs { state, store, now, .. }, mut writer) = (*inputs, BundleWriter::default());
    let mut header = create_header(state, store, boards, now)?;
    header.archive_time = header.archive_time.map(|time| inputs.add_disconnection(time));
    header.needed_boards = encode_set(&BoardSet::default(), &BoardSet::default());
    writer.write_record(Record::Header(Box::new(header)));
    writer.write_labels(state, &boards.intersection(state.directory().boards()));
    writer.write_entries(store, dots, MAX_BUNDLE_LENGTH)?;
    writer.write_slots(state, boards);
    writer.write_record(Record::End);
    if writer.is_too_long() { Err(BundleError::TooLong) } else { Ok(writer.output) }
}

#[derive(Default)]
struct BundleWriter {
    output: Vec<u8>,
    /// The bytes of entries and slots, before compression.
    plain_length: usize,
}

impl BundleWriter {
    fn get_length(&self) -> usize {
        self.output.len().max(self.plain_length)
    }

    fn is_too_long(&self) -> bool {
        self.get_length() > MAX_BUNDLE_LENGTH
    }

    fn write_record(&mut self, record: Record<'_>) {
        record.write(&mut self.output);
    }

    fn write_labels(&mut self, state: &State, boards: &BoardSet) {
        for response in encode_names(state, boards) {
            if let Response::Names(bytes) = response {
                self.write_record(Record::Labels(&bytes));
            }
        }
    }

    /// Returns the number of alerts.
    fn write_alerts(&mut self, state: &State) -> u64 {
        let create_builder = || BatchBuilder::new(state.alerts(), &|_| false);
        let (mut builder, mut alert_count) = (create_builder(), 0);
        for thread in state.alerts().list_threads(0) {
            alert_count += u64::from(thread.content().is_some());
            for &record in thread.list_records(0) {
                if builder.estimate_length() >= RECORD_LENGTH {
                    let batch = std::mem::replace(&mut builder, create_builder()).finish();
                    self.write_record(Record::Alerts(&batch.encode()));
                }
                builder.push_record(thread, record);
            }
        }
        if builder.estimate_length() > 0 {
            self.write_record(Record::Alerts(&builder.finish().encode()));
        }
        alert_count
    }

    /// Stops once the bundle exceeds `max_length`. Returns the number of entries.
    fn write_entries(
        &mut self,
        store: &dyn StoreReader,
        dots: &DotSet,
        max_length: usize,
    ) -> Result<u64, StoreError> {
        let (mut entries, mut start_length, mut entry_count) = (Vec::new(), self.plain_length, 0);
        store.scan_dots(dots, &mut |entry| {
            // An entry that has been archived since the view may be trimmed by now.
            if !entry.is_whole() || self.get_length() > max_length {
                return;
            }
            entries.push(entry.to_entry());
            entry_count += 1;
            self.plain_length += entry.count_stored_bytes() as usize;
            if self.plain_length - start_length >= RECORD_LENGTH {
                self.write_record(Record::Entries(&encode_bulk(&std::mem::take(&mut entries))));
                start_length = self.plain_length;
            }
        })?;
        if !entries.is_empty() {
            self.write_record(Record::Entries(&encode_bulk(&entries)));
        }
        Ok(entry_count)
    }

    fn write_slots(&mut self, state: &State, boards: &BoardSet) {
        let snapshots =
            Vec::from_iter(boards.iter().map(|board| (board, state.create_piece(board, 0).slots)));
        let source = snapshots.into_iter().map(|(board, slots)| (board, slots.to_difference(board).into()));
        let mut splitter = PieceSplitter::new(source, &SlotPosition::default());
        while !self.is_too_long()
            && let Some(piece) =
                splitter.take_piece(RECORD_LENGTH).filter(|piece| !piece.difference.is_empty())
        {
            self.plain_length += piece.difference.iter().map(|(_, slots)| slots.len()).sum::<usize>();
            self.write_record(Record::Slots(&encode_bulk_piece(&piece)));
        }
    }
}

/// The boards whose snapshots a device takes from a bundle: its own, and those that other devices have asked it to carry.
pub(super) fn collect_needed_boards(state: &State) -> BoardSet {
    state.active().union(state.joining()).union(&state.relay().neighborhood().collect_requested_boards())
}

fn create_header(
    state: &State,
    store: &dyn StoreReader,
    boards: &BoardSet,
    now: Time,
) -> Result<Header, StoreError> {
    let (archived, empty) = (state.archived().to_dots(), DotSet::new());
    let BoundedCut { cut: bounded, mut bounds } =
        collect_bounds(state, store, &Hub::default().register(), (now.wall_s, now.wall_s));
    bounds.set_released(state.remote().archived_bounds().bounds.released());
    let describe_snapshots = || {
        let snapshot_cut = state.create_snapshot_cut();
        let describe_board =
            |board| (board, encode_heads(&state.create_piece(board, 0).heads, &snapshot_cut.cut));
        SnapshotHeader {
            cut: encode_set(&snapshot_cut.cut.to_dots(), &archived),
            stamp: snapshot_cut.stamp,
            write_offs: encode_set(&snapshot_cut.write_offs, &empty),
            dependencies: encode_heads(&snapshot_cut.dependencies, &snapshot_cut.cut),
            heads: boards.iter().map(describe_board).collect(),
            is_from_holder: state.role().is_tablet(),
            foreign_writes: (
                encode_set(&state.find_classified_dots(), &archived),
                encode_set(&state.remote().foreign_writes().boards, &BoardSet::default()),
            ),
        }
    };
    Ok(Header {
        source: state.device(),
        is_archive: state.role().is_archive(),
        time_s: now.wall_s,
        notices: state.notices().all().values().cloned().collect(),
        archived: encode_set(&archived, &empty),
        archive_time: state.find_archive_time(&archived, store, now.wall_s)?,
        bounds: (StampBounds::default().compute_change(&bounds), encode_set(&bounded, &archived)),
        needed_boards: encode_set(&collect_needed_boards(state), &BoardSet::default()),
        custody: CustodyHeader::new(state),
        reply_target: None,
        snapshots: (!boards.is_empty()).then(describe_snapshots),
    })
}
