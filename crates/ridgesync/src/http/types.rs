//! The JSON bodies and query strings of the API. Their comments are also the OpenAPI descriptions.
//!
//! Status, sessions, peers and sync results use the node's own types, such as [`NodeStatus`](crate::NodeStatus).

use std::collections::{BTreeMap, BTreeSet};

pub use ridgesync_core::items::{ConflictId, Item, ItemKind, ItemTags, Operation, PendingTask, Value};
use ridgesync_core::{BoardId, DeviceId, Dot};
pub use ridgesync_core::{BoardInfo, BoardStatus, Precondition, RequestOutcome, TransactionState};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use super::access_groups::{AccessGroupList, StatementList};
pub use super::alerts::{AlertList, AlertRequest, AlertResponse, AlertsQuery};
pub use super::assignments::{AssignmentRequest, AssignmentsQuery};
pub use crate::conflicts::{Conflict, ConflictKind, ConflictList, ConflictsQuery};
pub use crate::links::{LinkDay, LinkUsage};
pub use crate::query::{FieldSummary, IdentifiedItem, ItemPage, ItemsQuery};
use crate::schemas;
use crate::{DeviceStatus, PeerConfig, SessionStatus};

/// The body of every failure. A failed request changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// What went wrong.
    pub error: ErrorDetail,
}

/// A failure.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable identifier, such as `item_not_found`.
    pub code: String,
    /// Names the parameter and its value.
    pub message: String,
}

/// An object without keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Empty {}

/// A new board.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBoardRequest {
    /// Need not be unique.
    pub name: String,
    /// Restricts the board, for good, to the devices with a grant of this group. This device must have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub access_group: Option<String>,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// The board is active on this device.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreateBoardResponse {
    /// Unique in the fleet.
    #[schema(value_type = String)]
    pub id: BoardId,
}

/// A change of a board's name, or of whether it is closed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdateBoardRequest {
    /// Must not be blank. Of concurrent renames, the later wins.
    pub name: Option<String>,
    /// `true` closes the board, and `false` reopens it.
    pub closed: Option<bool>,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// The properties that the client saw. The update fails with `precondition_failed` if the board has others.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct UpdateBoardQuery {
    /// The expected name.
    pub if_name: Option<String>,
    /// Whether the board is expected to be closed.
    pub if_closed: Option<bool>,
}

/// Selects boards to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct BoardsQuery {
    /// Omits `absent` boards.
    pub replicated_only: bool,
    /// Selects the active boards that show the item with this id, or list it as pending.
    pub item: Option<String>,
    /// Selects the board with this id, and the boards whose name contains each word of this. Ignores letter case,
    /// accents and Unicode normalization.
    pub search: Option<String>,
    /// Selects the boards with these ids, separated by commas. A board that this device does not know of is `absent`.
    pub ids: Option<String>,
}

/// The boards that this device knows of.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BoardList {
    /// Ascending by id.
    #[schema(value_type = Vec<schemas::BoardInfo>)]
    pub boards: Vec<BoardInfo>,
}

/// A change of the boards that this device stores.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaSetRequest {
    /// Boards to store. Each is `joining` until its data arrives.
    #[schema(value_type = Vec<String>)]
    pub join: Vec<BoardId>,
    /// Boards to stop storing.
    #[schema(value_type = Vec<String>)]
    pub leave: Vec<BoardId>,
    /// Whether a tablet keeps the joined boards while they are closed. By default it keeps those that it lists as closed
    /// at the join, or that arrive closed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_closed: Option<bool>,
}

/// One atomic transaction.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionRequest {
    /// Later operations see the effects of earlier ones.
    #[schema(value_type = Vec<schemas::Operation>)]
    pub ops: Vec<Operation>,
    /// The transaction is refused unless this device shows these values just before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<schemas::Precondition>)]
    pub preconditions: Vec<Precondition>,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// The options of a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct TransactionQuery {
    /// The `identity` or `version` of the item of each operation from the first on, separated by commas. The
    /// transaction fails with `precondition_failed` if an item has other tags just before it.
    pub if_match: String,
    /// The operations are the creates of an import, which lose to every concurrent write of the same item. It excludes
    /// other operations, `if_match`, `preconditions` and `request_id`.
    pub is_import: bool,
    /// With `is_import`, an item may exceed the limits on its size, as after concurrent writes, and the transaction may have 4 MiB.
    pub allow_oversized: bool,
}

/// The transaction is synced to this device's disk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TransactionResponse {
    /// Unique in the fleet.
    #[schema(value_type = String)]
    pub id: Dot,
}

/// Asks for ids for new items.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ItemIdsRequest {
    /// From 1 to 10,000.
    pub count: usize,
}

/// Ids that no other device generates.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemIdsResponse {
    /// Ascending.
    pub ids: Vec<String>,
}

/// A write whose response was lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RequestReference {
    /// The id that the write carried.
    pub request_id: String,
}

/// How far a transaction has spread.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TransactionStateResponse {
    /// On this disk only, also on a peer, or also on an archive.
    #[schema(value_type = schemas::TransactionState)]
    pub state: TransactionState,
}

/// Selects what one atomic snapshot returns.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReadRequest {
    /// Defaults to all active boards.
    #[schema(value_type = Option<Vec<String>>)]
    pub boards: Option<Vec<BoardId>>,
    /// Adds `cut` to the response.
    pub include_cut: bool,
    /// Adds `departures` to each board.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub include_departures: bool,
    /// Adds `name` and `closed` to each board.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub include_properties: bool,
    /// Returns each board's `hash` instead of its `items`.
    pub hashes_only: bool,
}

/// One atomic snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadResponse {
    /// By board id.
    #[schema(value_type = BTreeMap<String, BoardContent>)]
    pub boards: BTreeMap<BoardId, BoardContent>,
    /// The position of this snapshot in the change stream.
    pub cursor: String,
    /// With `include_cut`: the highest visible transaction of each writer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub cut: Option<Vec<Dot>>,
}

/// One board of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BoardContent {
    /// By item id. Absent with `hashes_only`.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, schemas::Item>)]
    pub items: BTreeMap<String, Item>,
    /// By item id, the tasks that are withheld from `items` until a value arrives. Absent if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, schemas::PendingTask>)]
    pub pending: BTreeMap<String, PendingTask>,
    /// With `include_departures`: by item id, the board to which a task has moved from this one. Absent if there are
    /// none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub departures: BTreeMap<String, BoardId>,
    /// The ids in `departures` whose tasks have all been deleted since, on boards that the device stores.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub deleted_departures: BTreeSet<String>,
    /// With `include_properties`: the board's name in this snapshot. Absent until it has arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// With `include_properties`: whether the board is closed. Absent if it is open.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closed: bool,
    /// With `hashes_only`: 16 hexadecimal digits that depend only on the items.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<String>,
}

/// Selects the items whose fields are summarized.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct FieldsQuery {
    /// Selects tasks or supplies.
    #[param(inline, value_type = Option<schemas::ItemKind>)]
    pub kind: Option<ItemKind>,
}

/// The fields and counters that a board's items use.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FieldList {
    /// The 100 most frequent, each with its 100 most frequent values.
    pub fields: Vec<FieldSummary>,
}

/// Selects an item. Item ids are arbitrary text, so they are not part of the path.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ItemQuery {
    /// The item id.
    pub id: String,
}

/// The field for an item's next attachment.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AttachmentField {
    /// A name that the item has never had, and that no other device chooses.
    pub field: String,
}

/// Selects an item that the board has shown.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ItemLocationQuery {
    /// The id that it had then.
    pub id: String,
    /// The `identity` of its tags.
    pub identity: String,
}

/// Where an item is now, and its values.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemLocation {
    /// The active board that shows it or lists it as pending.
    #[schema(value_type = String)]
    pub board: BoardId,
    /// Its id on that board, which can have gained or lost a suffix.
    pub id: String,
    /// The fields and counters.
    #[serde(flatten)]
    #[schema(value_type = schemas::Item)]
    pub item: Item,
    /// The fields of a pending task whose values have not arrived.
    pub missing_fields: Vec<String>,
    /// Its present tags.
    #[schema(value_type = schemas::ItemTags)]
    pub tags: ItemTags,
}

/// An item and its last change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemDetail {
    /// The id that the creator chose.
    pub id: String,
    /// The fields and counters.
    #[serde(flatten)]
    #[schema(value_type = schemas::Item)]
    pub item: Item,
    /// The fields of a pending task whose values have not arrived. Absent for any other item.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_fields: Vec<String>,
    /// The boards that a pending task waits for. Absent for any other item.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub waiting_for: Vec<BoardId>,
    /// `null` if this device's history does not contain the change.
    pub last_change: Option<LastChange>,
}

/// The latest transaction that changed an item.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LastChange {
    /// The transaction id.
    #[schema(value_type = String)]
    pub transaction: Dot,
    /// The author.
    #[schema(value_type = u32)]
    pub device: DeviceId,
    /// Known if the author is this device or one that it has met.
    pub device_name: Option<String>,
    /// Unix seconds on the author's clock.
    pub changed_at_s: u64,
}

/// Conflicts whose outcome a user accepts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptRequest {
    /// Their ids.
    #[schema(value_type = Vec<String>)]
    pub conflicts: Vec<ConflictId>,
    /// A repeated id returns the first result and writes nothing.
    pub request_id: Option<String>,
}

/// Selects change events.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ChangesQuery {
    /// The cursor of a read or an event. Defaults to now. The header `Last-Event-ID` overrides it.
    pub after: Option<String>,
    /// Adds `cut` to each event.
    pub include_cut: bool,
    /// With `false`, the stream ends after the changes so far. Defaults to `true`.
    pub follow: Option<bool>,
}

/// One atomic step of the visible state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeEvent {
    /// The position after this step.
    pub cursor: String,
    /// The transactions that became visible on active boards.
    #[schema(value_type = Vec<String>)]
    pub transactions: Vec<Dot>,
    /// With `--no-coalescing`: transactions on `boards` that snapshots made visible in an earlier event. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub earlier_transactions: Vec<Dot>,
    /// The boards that changed.
    #[schema(value_type = Vec<String>)]
    pub boards: Vec<BoardId>,
    /// The boards that became active, or were changed by a snapshot or a state transfer.
    #[schema(value_type = Vec<String>)]
    pub replaced_boards: Vec<BoardId>,
    /// The boards that this device left.
    #[schema(value_type = Vec<String>)]
    pub removed_boards: Vec<BoardId>,
    /// With `include_cut`: the highest visible transaction of each writer that advanced since the previous
    /// event of this response. The first event lists every writer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub cut: Option<Vec<Dot>>,
}

/// One meeting with a peer.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    /// The peer's `HOST:PORT`.
    pub address: String,
    /// With `false`, downloads only what this device's own boards need. Defaults to `true`.
    pub relay: Option<bool>,
    /// Downloads the names of other boards even without `relay`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub names: bool,
    /// Transfers no attachment and no request for one, in either direction.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_attachments: bool,
    /// Treats the link as an uplink at any rate, which leaves out the fleet's archived history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub metered: bool,
    /// Treats the link as local at any rate and round trip, unless either side declares it metered.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub local: bool,
    /// Downloads the fleet's archived history also on an uplink.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub courier: bool,
    /// Names or ids of boards to join and download. The peer is asked for names that this device does not know.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub join: Vec<String>,
    /// Whether a tablet keeps the joined boards while they are closed. By default it keeps those that it lists as closed
    /// at the join, or that arrive closed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_closed: Option<bool>,
    /// Keeps the session after the response, until the link drops.
    #[serde(default)]
    pub live: bool,
}

/// Selects devices.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct DevicesQuery {
    /// Selects the devices whose name contains each of these words, ignoring case and accents.
    pub search: Option<String>,
}

/// Selects the holders of a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct HoldersQuery {
    /// Selects the devices that store this one of the transaction's boards.
    #[param(value_type = Option<String>)]
    pub board: Option<BoardId>,
}

/// The devices that an archive knows of.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceList {
    /// Ascending by index.
    pub devices: Vec<DeviceStatus>,
}

/// Selects the days of the link record.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct LinksQuery {
    /// Today and the days before it, from 1 to 400. Defaults to 7.
    pub day_count: Option<u64>,
}

/// The bytes of each link and UTC day.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LinkDayList {
    /// The days with traffic, the latest first.
    pub days: Vec<LinkDay>,
}

/// The open sessions.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SessionList {
    /// Each with its progress.
    pub sessions: Vec<SessionStatus>,
}

/// The addresses to which this device keeps a session, with reconnects.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PeerList {
    /// The live peers.
    pub peers: Vec<PeerConfig>,
    /// The peers that each start adds. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub saved: Vec<PeerConfig>,
}

/// A change of the live peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PeersRequest {
    /// Each replaces the peer with the same address.
    pub add: Vec<PeerConfig>,
    /// Addresses. One that is not a live peer is ignored.
    pub remove: Vec<String>,
    /// Whether to change the saved peers too, which each start adds. Otherwise a restart forgets the change.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub save: bool,
}

/// The effect of a network change.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NetworkChangeResponse {
    /// The sessions whose local address is gone.
    pub ended_session_count: usize,
}

/// The boards that a device stores.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceBoards {
    /// Their ids, ascending.
    #[schema(value_type = Vec<String>)]
    pub boards: Vec<BoardId>,
}

/// A notice that the fleet authority has signed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum NoticeRequest {
    /// Excludes a device from the fleet.
    Revocation {
        /// The device.
        #[schema(value_type = u32)]
        device: DeviceId,
        /// Hexadecimal.
        signature: String,
    },
    /// Excludes each device that one delegate can enroll.
    RangeRevocation {
        /// The lowest index.
        #[schema(value_type = u32)]
        first: DeviceId,
        /// The highest index.
        #[schema(value_type = u32)]
        last: DeviceId,
        /// Hexadecimal.
        signature: String,
    },
    /// Declares a range of one writer's transactions lost.
    WriteOff {
        /// The first transaction of the range.
        #[schema(value_type = String)]
        first: Dot,
        /// The last transaction of the range.
        #[schema(value_type = String)]
        last: Dot,
        /// Hexadecimal.
        signature: String,
    },
}

/// A correction of the wall clock.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClockRequest {
    /// Seconds added to the system clock until the node stops.
    pub offset_s: i64,
}
