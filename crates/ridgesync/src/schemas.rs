//! OpenAPI schemas of the `ridgesync-core` types that appear in the API, so that the core needs no OpenAPI
//! library. `tests/http/openapi.rs` compares them with real requests and responses.

#![expect(dead_code, reason = "only the derived schemas are used")]

use std::collections::BTreeMap;

use utoipa::ToSchema;

/// The value of a field.
#[derive(ToSchema)]
#[serde(untagged)]
pub enum Value {
    Bool(bool),
    Number(f64),
    Text(String),
    Blob(BlobReference),
}

/// The field value that refers to an attachment.
#[derive(ToSchema)]
pub struct BlobReference {
    /// The SHA-256 of its bytes, as 64 hexadecimal digits.
    blob: String,
    /// Its length in bytes.
    size: u64,
    /// The file's name. On a restricted board it is encrypted, unlike the field's name.
    name: Option<String>,
}

/// One step of a transaction.
#[derive(ToSchema)]
#[serde(tag = "op", rename_all = "lowercase")]
pub enum Operation {
    /// Creates a task, or a supply if `counters` is not empty.
    Create {
        board: String,
        item: String,
        #[serde(default)]
        fields: BTreeMap<String, Value>,
        #[serde(default)]
        counters: BTreeMap<String, i64>,
    },
    /// Writes fields. The last writer wins per field, and `null` removes one.
    Set { board: String, item: String, fields: BTreeMap<String, Option<Value>> },
    /// Adds to a counter of a supply. Concurrent additions all count.
    Add { board: String, item: String, counter: String, delta: i64 },
    /// Moves a task with its fields.
    Move { board: String, item: String, to: String },
    /// Removes an item.
    Delete { board: String, item: String },
}

/// The values that the client saw. `null` expects that the item has no such field.
#[derive(ToSchema)]
pub struct Precondition {
    board: String,
    item: String,
    #[serde(default)]
    fields: BTreeMap<String, Option<Value>>,
}

/// The final outcome of a request.
#[derive(ToSchema)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum RequestOutcome {
    /// It committed the transaction `id`.
    Committed { id: String },
    /// It created the board `id`.
    BoardCreated { id: String },
    /// It sent the alert `id`.
    AlertSent { id: String },
    /// It has written nothing, and is refused if it still arrives.
    Cancelled,
}

/// A task that is on the board, but withheld until the latest value of each field has arrived.
#[derive(ToSchema)]
pub struct PendingTask {
    /// The fields whose latest values are here.
    fields: BTreeMap<String, Value>,
    /// The counters of a supply that lacks an expired value. Absent for a task.
    #[schema(required = false)]
    counters: BTreeMap<String, i64>,
    /// The names of the other fields.
    missing_fields: Vec<String>,
    /// The boards that concurrent moves took those values to.
    waiting_for: Vec<String>,
}

/// Opaque texts for `if_match`.
#[derive(ToSchema)]
pub struct ItemTags {
    /// Differs between items with one id, and is unchanged by edits.
    identity: String,
    /// Also changes with each field value and count.
    version: String,
}

/// A task, or a supply if it has counters.
#[derive(ToSchema)]
pub struct Item {
    fields: BTreeMap<String, Value>,
    counters: BTreeMap<String, i64>,
}

#[derive(ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ItemKind {
    Task,
    Supply,
}

#[derive(ToSchema)]
pub struct BoardInfo {
    id: String,
    /// `null` until the name has arrived.
    name: Option<String>,
    state: BoardStatus,
    /// Whether it is closed, as far as this device knows.
    closed: bool,
    /// For an active board, the Unix time up to which it has everything that an archive had.
    current_as_of_s: Option<u64>,
    /// The group of a restricted board.
    access_group: Option<String>,
    /// Present if this device lacks the grant of `access_group`. The board is then absent, and has no name.
    is_forbidden: Option<bool>,
}

#[derive(ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BoardStatus {
    Active,
    Joining,
    Absent,
}

#[derive(ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TransactionState {
    Saved,
    Forwarded,
    Archived,
}

#[derive(ToSchema)]
pub struct ReplicaStatus {
    active_board_count: u64,
    joining_board_count: u64,
    /// Boards whose data has not arrived.
    joining_boards: Vec<String>,
    /// Transactions on active boards that are received and not yet shown.
    held_back_count: u64,
    /// The same for each active board that has any.
    held_back_counts: BTreeMap<String, u64>,
    /// The part of `held_back_count` that is known to be archived. Only that part has a limit.
    archived_held_back_count: u64,
    /// Transactions on active boards in a step whose download has not finished.
    partial_step_count: u64,
    /// The oldest held-back transaction of each writer, oldest first.
    blocked: Vec<BlockedTransaction>,
    /// The active boards for which no peer has had the archived entries that `blocked` waits for.
    blocking_boards: Vec<String>,
    /// On an archive, the transactions that are known to exist and have not arrived.
    missing_count: u64,
    /// The first 100 ranges of those transactions.
    missing: Vec<MissingTransactions>,
    /// Whether the active boards wait for snapshots, since peers no longer serve the missing history.
    needs_snapshots: bool,
    /// Data carried for other devices, inside the relay budget.
    relay_bytes: u64,
    /// The unarchived causal past of the active boards, outside the relay budget.
    custody_bytes: u64,
    /// Transactions of this device that no peer is known to store.
    unforwarded_count: u64,
    /// Transactions of this device that no archive is known to store.
    unarchived_count: u64,
    /// Alerts of this device that no archive is known to store.
    unarchived_alert_count: u64,
    /// Acknowledgements of this device that no archive is known to store.
    unarchived_acknowledgement_count: u64,
    /// Transactions of other devices that this tablet stores, and that no archive is known to store.
    undelivered_count: u64,
    /// Alerts of other devices that this tablet stores, and that no archive is known to store.
    undelivered_alert_count: u64,
    /// The Unix time up to which the active boards have everything that an archive had. `null` on an archive.
    current_as_of_s: Option<u64>,
    /// Boards that were created here after the last meeting, so that no peer knows them.
    unshared_board_count: u64,
    /// Items that this device has repaired after concurrent moves.
    repair_count: u64,
    /// The peers with which the active boards were current, the most recent first.
    peers: Vec<PeerMeeting>,
}

/// The transaction `waiting`, committed at Unix time `since_s`, cannot be shown until `missing` arrives.
#[derive(ToSchema)]
pub struct BlockedTransaction {
    waiting: String,
    missing: String,
    since_s: u64,
}

/// Consecutive transactions of one writer, which a write-off can name.
#[derive(ToSchema)]
pub struct MissingTransactions {
    first: String,
    last: String,
}

#[derive(ToSchema)]
pub struct PeerMeeting {
    device: u32,
    is_archive: bool,
    /// Unix seconds.
    last_met_s: u64,
}

/// An alert that was sent on this device, or names one of its active or joining boards.
#[derive(ToSchema)]
pub struct Alert {
    id: String,
    /// The boards whose holders get it.
    boards: Vec<String>,
    /// Plain text.
    text: String,
    /// The name of the sender.
    device_name: String,
    /// Its index, since names need not be unique.
    device: u32,
    /// The sender's clock, in Unix seconds. It can be wrong.
    sent_at_s: u64,
    /// The names of the devices whose acknowledgements have arrived and that are not revoked, sorted.
    acknowledged_by: Vec<String>,
    /// Their indexes, in the same order.
    acknowledged_by_devices: Vec<u32>,
    /// The same for the revoked devices. It is omitted if empty.
    #[schema(required = false)]
    acknowledged_by_revoked: Vec<String>,
    /// Whether this device has sent it.
    is_own: bool,
    /// Whether this device has acknowledged it.
    is_acknowledged: bool,
    /// Whether an archive is known to store it.
    is_archived: bool,
    /// Whether the sender has been revoked, before or after it sent the alert.
    is_sender_revoked: bool,
    /// Present only in an event, if the device no longer lists the alert.
    #[schema(required = false)]
    is_removed: bool,
}
