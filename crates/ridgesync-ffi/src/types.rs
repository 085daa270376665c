//! The values that cross the language boundary. Declarations marked `remote` describe a type of the engine
//! to UniFFI, so the compiler checks them against it and no conversion is needed.

use std::collections::{BTreeMap, HashMap};

use ridgesync::history::HistoryCursor;
use ridgesync::{CursorExpired, NodeStatus, SyncReport, WaitingCounts};
use ridgesync_core::items::{BlobHash, BlobReference, Conflict, Operation, PendingTask, Value};
use ridgesync_core::{
    AlertId, BoardId, BoardInfo, BoardStatus, Cursor, DeviceId, Dot, Precondition, ReplicaError,
    RequestOutcome, Stamp, TransactionState,
};

/// Why a call failed. A failed call changes nothing, unless its code is `outcome_unknown`.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum RidgesyncError {
    /// The node refused or could not complete the call.
    #[error("{reason} ({code})")]
    Failed {
        /// The error code of the HTTP API, such as `item_not_found`.
        code: String,
        /// Names the parameter and its value.
        reason: String,
    },
}

impl RidgesyncError {
    pub(crate) fn new(code: &str, reason: impl ToString) -> Self {
        Self::Failed { code: code.to_owned(), reason: reason.to_string() }
    }
}

impl From<ridgesync::Error> for RidgesyncError {
    fn from(error: ridgesync::Error) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<ReplicaError> for RidgesyncError {
    fn from(error: ReplicaError) -> Self {
        Self::new(error.code(), error)
    }
}

impl From<CursorExpired> for RidgesyncError {
    fn from(error: CursorExpired) -> Self {
        Self::new("cursor_expired", error)
    }
}

/// Passes each type as its text. Malformed text raises `invalid_request`.
macro_rules! pass_as_text {
    ($($name:ident),*) => {$(
        uniffi::custom_type!($name, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| Ok(text.parse().map_err(|error| RidgesyncError::new("invalid_request", error))?),
        });
    )*};
}

/// Passes each ordered map as a hash map, the only kind that UniFFI supports.
macro_rules! pass_as_hash_map {
    ($($name:ident: $value:ty),*) => {$(
        type $name = BTreeMap<String, $value>;
        uniffi::custom_type!($name, HashMap<String, $value>, {
            remote,
            lower: |map| map.into_iter().collect(),
            try_lift: |map| Ok(map.into_iter().collect()),
        });
    )*};
}

pub(crate) type TransactionId = Dot;
pub(crate) type Count = usize;

pass_as_text!(AlertId, BlobHash, BoardId, TransactionId, Cursor, HistoryCursor);
pass_as_hash_map!(Fields: Value, FieldChanges: Option<Value>, Counters: i64);
uniffi::custom_type!(DeviceId, u32, { remote, lower: |device| device.0, try_lift: |index| Ok(DeviceId(index)) });
uniffi::custom_type!(Count, u64, { remote, lower: |count| count as u64, try_lift: |count| Ok(count.try_into()?) });
uniffi::custom_type!(Stamp, u64, { remote, lower: |stamp| stamp.to_bits(), try_lift: |bits| Ok(Stamp::from_bits(bits)) });

/// The value of a field.
#[uniffi::remote(Enum)]
pub enum Value {
    Bool(bool),
    Int(i64),
    UInt(u64),
    Float(f64),
    Text(String),
    Blob(BlobReference),
}

/// One step of a transaction. In `Set`, a null value removes the field.
#[uniffi::remote(Enum)]
pub enum Operation {
    Create { board: BoardId, item: String, fields: Fields, counters: Counters },
    Set { board: BoardId, item: String, fields: FieldChanges },
    Add { board: BoardId, item: String, counter: String, delta: i64 },
    Move { board: BoardId, item: String, to: BoardId },
    Delete { board: BoardId, item: String },
}

/// The values that the app has shown. A null value expects that the item has no such field.
#[uniffi::remote(Record)]
pub struct Precondition {
    pub board: BoardId,
    pub item: String,
    pub fields: FieldChanges,
}

/// The final outcome of a write with a `request_id`.
#[uniffi::remote(Enum)]
pub enum RequestOutcome {
    Committed { id: TransactionId },
    BoardCreated { id: BoardId },
    AlertSent { id: AlertId },
    Cancelled,
}

/// An outcome of concurrent operations that a user should review.
#[uniffi::remote(Enum)]
pub enum Conflict {
    SupersededMove { item: String, to: BoardId, stamp: Stamp, winner: Option<BoardId> },
    DuplicateId { item: String, original: String },
    NegativeCount { item: String, counter: String, value: i64 },
    EditAfterClose { item: String, version: u64 },
    IgnoredImport { item: String, fields: Fields, counters: Counters },
}

/// Whether this device stores a board.
#[uniffi::remote(Enum)]
pub enum BoardStatus {
    Active,
    Joining,
    Absent,
}

/// A board that this device knows of.
#[uniffi::remote(Record)]
pub struct BoardInfo {
    pub id: BoardId,
    pub name: Option<String>,
    pub state: BoardStatus,
    pub closed: bool,
    pub current_as_of_s: Option<u64>,
    #[uniffi(default = None)]
    pub access_group: Option<String>,
    #[uniffi(default = false)]
    pub is_forbidden: bool,
}

/// Where a transaction is stored: on this disk only, also on a peer, or also on an archive.
#[uniffi::remote(Enum)]
pub enum TransactionState {
    Saved,
    Forwarded,
    Archived,
}

/// The result of one meeting.
#[uniffi::remote(Record)]
pub struct SyncReport {
    pub complete: bool,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub peer: DeviceId,
    pub peer_name: String,
    pub entries_sent: u64,
    pub entries_received: u64,
    pub operation_bytes_sent: u64,
    pub duration_ms: u64,
    pub current_after_ms: Option<u64>,
    pub current_after_bytes: Option<u64>,
    pub error: Option<String>,
    pub waiting: WaitingCounts,
}

/// What this device still waits for after a meeting.
#[uniffi::remote(Record)]
pub struct WaitingCounts {
    pub held_back_count: u64,
    pub joining_board_count: u64,
    pub needs_snapshots: bool,
    pub unarchived_count: u64,
    pub unarchived_alert_count: u64,
    pub unarchived_acknowledgement_count: u64,
    pub undelivered_count: u64,
    pub unarchived_attachment_count: u64,
    pub undelivered_attachment_count: u64,
    pub requested_attachment_count: u64,
    pub missing_attachment_count: u64,
    pub current_as_of_s: Option<u64>,
}

/// The options of a node. A null value selects the default of `ridgesync node`.
#[derive(uniffi::Record)]
pub struct NodeOptions {
    /// The directory that enrollment created.
    pub data_directory: String,
    /// The `IP:PORT` on which peers connect. Port 0 picks a free port.
    #[uniffi(default = None)]
    pub listen_address: Option<String>,
    /// Whether to find peers on the local network by mDNS.
    #[uniffi(default = true)]
    pub is_discovery_enabled: bool,
    /// Whether a large catch-up may arrive in fewer bytes, as a change that lists no transaction ids.
    #[uniffi(default = true)]
    pub is_coalescing_enabled: bool,
    /// The most bytes to store for other devices.
    #[uniffi(default = None)]
    pub relay_budget_bytes: Option<u64>,
    /// The most bytes of attachments. The default is 2 GiB, and no limit on an archive.
    #[uniffi(default = None)]
    pub attachment_budget_bytes: Option<u64>,
    /// Whether to download the fleet's archived history also on uplinks.
    #[uniffi(default = false)]
    pub is_courier: bool,
    /// The bytes per day on all uplinks after which they download no relay data.
    #[uniffi(default = None)]
    pub uplink_quota_bytes: Option<u64>,
}

/// A task, or a supply if it has counters.
#[derive(uniffi::Record)]
pub struct Item {
    /// By name.
    pub fields: Fields,
    /// By name.
    pub counters: Counters,
}

/// A task that is on a board, but withheld from its items until its `missing_fields` arrive from the boards
/// `waiting_for`. It can still be set, moved and deleted.
#[uniffi::remote(Record)]
pub struct PendingTask {
    pub fields: Fields,
    pub missing_fields: Vec<String>,
    pub waiting_for: Vec<BoardId>,
    /// Empty, unless this is a supply that lacks an expired value.
    #[uniffi(default)]
    pub counters: Counters,
}

/// One atomic snapshot.
#[derive(uniffi::Record)]
pub struct Snapshot {
    /// By board id, then by item id.
    pub boards: HashMap<BoardId, HashMap<String, Item>>,
    /// The position of this snapshot in the change stream.
    pub cursor: Cursor,
    /// The pending tasks of each of `boards`, by item id.
    #[uniffi(default)]
    pub pending: HashMap<BoardId, HashMap<String, PendingTask>>,
}

/// One atomic step of the visible state.
#[derive(uniffi::Record)]
pub struct Change {
    /// The position after this step.
    pub cursor: Cursor,
    /// The transactions that became visible.
    pub transactions: Vec<TransactionId>,
    /// The boards that changed.
    pub boards: Vec<BoardId>,
    /// The boards that became active, or were changed by a snapshot or a state transfer.
    pub replaced_boards: Vec<BoardId>,
    /// The boards that this device left.
    pub removed_boards: Vec<BoardId>,
    /// Without coalescing: transactions on `boards` that snapshots made visible in an earlier step.
    #[uniffi(default = [])]
    pub earlier_transactions: Vec<TransactionId>,
}

/// The figures that an app usually shows.
#[derive(uniffi::Record)]
pub struct Status {
    /// The name given at enrollment.
    pub name: String,
    /// This device's transactions that no other device has stored.
    pub unforwarded_count: u64,
    /// This device's transactions that no archive has stored.
    pub unarchived_count: u64,
    /// Alerts of this device that no archive is known to store.
    pub unarchived_alert_count: u64,
    /// Acknowledgements of this device that no archive is known to store.
    pub unarchived_acknowledgement_count: u64,
    /// Transactions on active boards that are received and not yet shown.
    pub held_back_count: u64,
    /// The whole status, as `GET /v1/status` returns it.
    pub json: String,
}

impl From<NodeStatus> for Status {
    fn from(status: NodeStatus) -> Self {
        Self {
            json: serde_json::to_string(&status).expect("the status has only string keys"),
            name: status.info.name,
            unforwarded_count: status.replica.unforwarded_count,
            unarchived_count: status.replica.unarchived_count,
            unarchived_alert_count: status.replica.unarchived_alert_count,
            unarchived_acknowledgement_count: status.replica.unarchived_acknowledgement_count,
            held_back_count: status.replica.held_back_count,
        }
    }
}
