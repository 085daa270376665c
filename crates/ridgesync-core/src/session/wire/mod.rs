//! The messages of a session, and their envelope.
//!
//! A frame is a LEB128 length and one [`Message`] in postcard encoding, which starts with the index of its variant.
//! Each exchange has one variant, whose own messages are in a submodule.

pub mod alerts;
pub mod attachments;
pub mod bounds;
pub mod deltas;
pub mod demands;
pub mod epochs;
pub mod fallback;
pub mod lexicons;
pub mod notices;
pub mod offers;

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use self::alerts::{AlertMessage, AlertPositions, ScopeStatement, StatedScope};
use self::attachments::AttachmentMessage;
use self::bounds::RowsMessage;
use self::deltas::{DeltaHeader, DeltaOffer};
use self::demands::DemandMessage;
use self::fallback::FallbackMessage;
use self::lexicons::LexiconMessage;
use self::notices::NoticeRanges;
use self::offers::OfferMessage;
use super::link::DeclaredClass;
pub(super) use super::streams::Stream;
use crate::codec::SlotPosition;
use crate::items::stamp_bounds::BoundsChange;
use crate::state::ArchiveTime;
use crate::types::serialization::serialize;
use crate::varint::{Reader, write_prefixed};
use crate::{BoardId, BoardSet, Cut, DecodeError, DeviceId, DotSet, SignedNotice, Stamp};

/// The version of all messages and encodings. Hosts compare it before they start a session.
pub const PROTOCOL_VERSION: u32 = 8;

/// The longest frame: the longest entry with room for its envelope.
pub(super) const MAX_FRAME_LENGTH: usize = crate::entry::MAX_ENTRY_LENGTH + (1 << 20);

/// A frame without a message, which the receiver skips.
pub(super) const KEEP_ALIVE_FRAME: [u8; 1] = [0];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Message {
    /// The first message of each side.
    Hello(Hello),
    /// The number of bytes that the sender has received and processed, and on a local link the milliseconds for which it
    /// has worked since its last `Ack`.
    Ack(u64, u32),
    /// The class of the link, by the sender's latest measurement.
    LinkMeasured {
        is_uplink: bool,
    },
    Notices(Vec<SignedNotice>),
    /// From the dialer: the sets that both tables start with. Each later variant needs an accepted base.
    Base(Base),
    /// The listener has ignored `Base` and all that followed. Without a mismatch, it lacks the baseline.
    BaseRejected(Option<Mismatch>),
    /// The next set of the sender's table of dot sets.
    Dots(SetCode),
    /// A part of the next `Dots`, for a range of devices. The receiver stores it, so that it is never sent again.
    DotsPart(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The next set of the sender's table of board sets.
    Boards(SetCode),
    Inventory(Inventory),
    /// The sender has stored these sets as a baseline.
    Baseline(BaselineSets),
    Demand(DemandMessage),
    JoinRequest(JoinRequest),
    RefillRequest(RefillRequest),
    /// The sender's download on an uplink, with a number that `ClaimSeen` returns.
    Claim(u32, Option<Claim>),
    ClaimSeen(u32),
    /// Whether the sender wants pushes and prompt inventories. It does at first.
    Subscribed(bool),
    /// New whole entries, outside any response. Compact pushes share an encoder.
    Push(Frame),
    /// In place of a push that another peer of the receiver probably makes.
    Offers(OfferMessage),
    /// The sender has stored these entries of the receiver. They are in the plain encoding.
    Receipt(Vec<u8>),
    /// The sender has stored and applied all that it asked for.
    Synced,
    /// Opens a stream. Its last response is `End`.
    Request(Stream, Box<Request>),
    /// Makes `End` the next response of a stream, unless that has ended already.
    Cancel(Stream),
    Response(Stream, Response),
    Report(Report),
    /// The sender has stored the next `count` reports, and lacks the profiles of these devices.
    ReportsStored {
        count: u32,
        without_profile: Vec<DeviceId>,
    },
    /// Follows `Hello`, and names a second [`Hello::partial_frame`].
    PartialFrame {
        hash: u64,
        length: u32,
    },
    /// One turn of the search for the notices that either side lacks.
    NoticeRanges(NoticeRanges),
    /// From an archive: the receiver keeps the second copy of these entries of the sender. They are in the plain encoding.
    Copies(Vec<u8>),
    /// The sender has stored the names of these boards, which the receiver has created.
    NamesStored(BoardSet),
    /// See [`crate::state::ForeignWrites`]. Its boards are those of all such messages of the session.
    ForeignWrites {
        cut: SetRef<DotSet>,
        added_boards: SetRef<BoardSet>,
    },
    /// Changes the sender's [bounds](crate::items::stamp_bounds). They hold for `cut`, or else for all entries that the sender names
    /// as archived before its next change.
    StampBounds {
        change: BoundsChange,
        cut: Option<SetRef<DotSet>>,
    },
    /// Whether the sender takes no pushed relay data in spite of [`Hello::relay`], as above its quota.
    RelayPaused(bool),
    /// Asks for the names of these devices.
    DeviceNameRequest(Vec<DeviceId>),
    /// Answers a `DeviceNameRequest` with the names that the sender knows.
    DeviceNames(Vec<(DeviceId, String)>),
    /// Asks for an `Ack` at once. The bytes are padding, which measures the link.
    AckRequest(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A `StampBounds` with only a floor. Its second is relative to the sender's last stated clock.
    StampFloor {
        offset_s: i64,
        counter: u32,
    },
    /// The sender's wall clock, which has jumped since its `Hello`.
    ClockSet {
        time_s: u64,
    },
    /// Needs no base.
    Alerts(AlertMessage),
    /// The boards whose alerts the sender takes.
    AlertScope(ScopeStatement),
    /// Needs no base.
    Attachments(AttachmentMessage),
    /// Needs no base.
    Lexicon(LexiconMessage),
    /// The sender, or a relay on each of its live paths to an archive, carries no history of a cut with this many entries.
    RelayFloor(u64),
    /// From an archive: these entries of the sender need a second copy. It replaces the last offer.
    CopiesOffered(Vec<u8>),
    /// The sender stores these entries of an offer, and keeps them for good. Both sets are in the plain encoding.
    CopiesStored(Vec<u8>),
    /// A part of a list of notices under zstd. It needs no base.
    NoticeChunk(Chunk),
    /// Needs no base.
    Fallback(FallbackMessage),
    /// Precedes the first `StampBounds` of a session, if that has many rows.
    BoundRows(RowsMessage),
    /// Precedes the `Request` that it is for.
    DeltaOffer(DeltaOffer),
    /// Between archives. It needs no base.
    Epochs(epochs::EpochMessage),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Hello {
    /// Whether the sender accepts relay data, and whether that includes all archived history on an uplink.
    pub relay: bool,
    pub is_courier: bool,
    pub declared_class: DeclaredClass,
    pub notice_digest: u64,
    /// The hash of a long response that the sender has in part, and the length of that part.
    pub partial_frame: Option<(u64, u32)>,
    /// The sender's wall clock, in Unix seconds.
    pub time_s: u64,
    /// How far the sender has followed the receiver's log of alerts.
    pub alert_positions: Option<AlertPositions>,
}

/// A set in a message. On the wire it is an id in the session's set tables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(bound = "Set: Default")]
pub(super) struct SetRef<Set> {
    pub id: u32,
    #[serde(skip)]
    pub set: Set,
}

impl<Set> From<Set> for SetRef<Set> {
    fn from(set: Set) -> Self {
        Self { id: 0, set }
    }
}

impl From<Cut> for SetRef<DotSet> {
    fn from(cut: Cut) -> Self {
        cut.to_dots().into()
    }
}

impl<Set> Deref for SetRef<Set> {
    type Target = Set;

    fn deref(&self) -> &Set {
        &self.set
    }
}

/// A set as its difference from the set `reference_id`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SetCode {
    pub reference_id: u32,
    #[serde(with = "serde_bytes")]
    pub difference: Vec<u8>,
}

/// Names a cut by the number of entries of each device: the oldest ones that the listener knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Base {
    /// The device for which the listener has stored the baseline, and its id.
    pub baseline: Option<(DeviceId, u32)>,
    /// Coded against the baseline's counts.
    pub counts: Vec<u8>,
    pub hash: [u8; 16],
}

/// The cut that the listener has found for a [`Base`], which has another hash.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Mismatch {
    /// Coded against the counts of the base.
    pub counts: Vec<u8>,
    pub bucket_hashes: Vec<[u8; 2]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BaselineSets {
    pub cut: SetRef<DotSet>,
    pub scope: SetRef<BoardSet>,
    pub directory: SetRef<BoardSet>,
}

/// What a device holds, as far as a peer needs to know it to choose its requests.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Inventory {
    pub archived: SetRef<DotSet>,
    pub visible: SetRef<DotSet>,
    /// `archived`, and the other entries that the sender holds whole.
    pub stored: SetRef<DotSet>,
    /// If the sender's relay budget is nearly full, the unarchived entries that are stored nearer to an archive.
    pub upstream: SetRef<DotSet>,
    /// The boards whose names the sender has. An archive sends a tablet only their number. Of a long set, the first
    /// inventories have only a part.
    pub directory: Option<SetRef<BoardSet>>,
    pub name_count: u32,
    /// `archived` has all that an archive had then.
    pub archive_time: Option<ArchiveTime>,
    /// The number of meetings over which `archived` has arrived.
    pub archive_hop_count: u8,
    /// Whether the receiver should ask again, and whether also for its neighborhood.
    pub has_news: bool,
    pub has_steps: bool,
}

impl Inventory {
    pub fn has_partial_directory(&self) -> bool {
        self.directory.as_ref().is_some_and(|directory| directory.len() < self.name_count as usize)
    }
}

/// See [`crate::state::JoinRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct JoinRequest {
    pub device: DeviceId,
    pub version: Stamp,
    pub boards: SetRef<BoardSet>,
    pub hop_count: u8,
    pub snapshot_boards: SetRef<BoardSet>,
    pub joining_boards: SetRef<BoardSet>,
    pub wait_days: u8,
}

/// See [`crate::state::RefillRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RefillRequest {
    pub archive: DeviceId,
    pub time_s: u64,
    pub dots: SetRef<DotSet>,
}

/// A report of the sender or of a device that it has heard of. The path does not include the sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Report {
    pub report: crate::state::Report,
    pub profile: Option<Profile>,
}

/// See [`crate::state::Profile`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Profile {
    pub name: String,
    pub release: String,
    pub reference: SetRef<BoardSet>,
    /// Coded against `reference`.
    pub boards: Vec<u8>,
}

/// Tells the tablets on a local network about a download that they can wait for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub peer: DeviceId,
    pub is_peer_archive: bool,
    pub phase: Phase,
    /// Whether the sender downloads relay data on the uplink.
    pub relay: bool,
    /// The baseline that `peer` has stored for the sender.
    pub baseline: Option<BaselineSets>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    /// The sender waits for another tablet's download.
    Following,
    /// The sender will download, unless a tablet with a lower id claims the same.
    Claimed,
    Downloading,
    /// The sender has all that the waiting tablets need.
    Served,
    /// The sender downloads, and its uplink is silent.
    Stalled,
}

/// Entries, or slots of a difference.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Frame {
    /// In the stateless encoding.
    Bulk(#[serde(with = "serde_bytes")] Vec<u8>),
    /// From an encoder whose models persist through a response.
    Compact(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl Frame {
    pub fn as_bytes(&self) -> &[u8] {
        let (Self::Bulk(bytes) | Self::Compact(bytes)) = self;
        bytes
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Request {
    CatchUp(CatchUp),
    Snapshots(Snapshots),
    Entries(Entries),
    /// Asks for the labels of these boards, or else of those outside the directory of the requester's inventory.
    Names(Option<SetRef<BoardSet>>),
    /// Asks for the labels of those of these boards that have been renamed or reopened.
    Renames(SetRef<BoardSet>),
    /// Asks for those of these slices that the peer covers.
    Slices(Slices),
}

/// The slices that the entries `dots` have on `scope`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Slices {
    pub scope: SetRef<BoardSet>,
    pub dots: SetRef<DotSet>,
}

/// Asks for the slices on `scope`, from the cut `from` to the largest cut that the peer covers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CatchUp {
    pub scope: SetRef<BoardSet>,
    pub from: SetRef<DotSet>,
    /// Includes `from`, and the dots whose slices on the scope the requester already has.
    pub covered: SetRef<DotSet>,
    pub purpose: Purpose,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// The scope is the requester's active boards. Only this response has unarchived entries.
    Active(Box<ActiveBoards>),
    /// The slices keep snapshots from being shown.
    Gaps,
    /// The scope is for other tablets, and the sender may narrow it.
    Neighborhood {
        /// For each board of the scope, how many dots beyond `covered` the requester covers. Missing ones are 0.
        surplus_counts: Vec<u64>,
        /// See [`Entries::backlog_limit`].
        backlog_limit: u32,
        /// The most bytes of entries outside the requester's active boards. A longer response omits the oldest.
        byte_limit: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ActiveBoards {
    /// Whether the requester keeps the boards only for the tablets that it meets.
    pub is_gateway: bool,
    /// Further boards, of the tablets on the requester's local network. Only an archive is asked for them.
    pub crew_scope: SetRef<BoardSet>,
    /// Unarchived dots that the requester needs although they are not on the scope.
    pub required: SetRef<DotSet>,
    /// The requester's pending dependencies, as heads of `from`.
    pub dependencies: Vec<u8>,
    /// A dictionary and a state transfer require that both sides have applied the same write-offs.
    pub write_off_digest: u32,
    pub allows_dictionary: bool,
    /// Allows a response that stands for at least this many entries to be a state transfer.
    pub min_transfer_count: Option<u32>,
    /// The state transfer that the requester has staged, up to this position.
    pub resumption: Option<(TransferSets, SlotPosition)>,
}

/// Asks for snapshots, each from its resume id or from the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Snapshots {
    pub boards: SetRef<BoardSet>,
    /// The boards that the requester has at `held_cut`. Their snapshots must add an archived entry to that.
    pub held_boards: SetRef<BoardSet>,
    pub held_cut: SetRef<DotSet>,
    pub resume_ids: Vec<(BoardId, String)>,
    /// The response omits the boards whose slots would exceed this many bytes in memory.
    pub byte_limit: u64,
    /// The response omits the snapshots with these hashes, which the requester has staged.
    pub staged_hashes: Vec<u64>,
    /// Only the requester knows this: whether it takes the response in place of newer staged snapshots.
    #[serde(skip)]
    pub replaces_newer: bool,
}

/// Asks for whole entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Entries {
    /// The entries; or with `is_exclusion`, the ones to leave out of the latest history within retention.
    pub dots: SetRef<DotSet>,
    pub is_exclusion: bool,
    /// The response ends once its entries take this many bytes of a relay budget.
    pub byte_limit: u64,
    /// If more archived entries than this would be held back on the requester's active boards, none is sent.
    pub backlog_limit: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Response {
    /// The sender no longer has the history below this cut.
    Stale(SetRef<DotSet>),
    /// Opens the steps of a response to `CatchUp`.
    Steps(Steps),
    /// Opens a state transfer, the other response to `CatchUp`.
    Transfer(Transfer),
    /// Opens snapshots at one cut.
    Snapshots(SnapshotRun),
    /// The label and the heads of each of the next boards of the snapshots.
    BoardHeads(Vec<(Option<crate::state::Label>, Vec<u8>)>),
    /// Whole entries that imply no coverage.
    Entries(Frame),
    /// Entries of a step in stamp order, whole or trimmed, or those of a run of slices in dot order.
    StepEntries(Frame),
    Step(Step),
    /// The next slots of a state transfer or of snapshots, or the next bytes of a delta.
    Slots(Frame),
    /// `(board, label)` pairs under zstd.
    Names(Vec<u8>),
    /// A part of a long serialized `Response` with a frame.
    Chunk(Chunk),
    /// With `has_more`, the same request would bring more.
    End {
        has_more: bool,
    },
    /// Opens an upload whose encoder names the receiver's slots by hashes.
    SlotHashes,
    /// Opens a run with all of these slices, in bulk frames. The next run ends it, or an `End` without `has_more`.
    Slices(Slices),
    /// Opens an archive's shares of its repairs, which precede `Steps` or `Transfer`. See [`Transfer::referenced_dots`].
    References(Vec<u8>),
    /// The steps that follow start at this cut, since the earlier history exceeds the request's `byte_limit`.
    Truncated(SetRef<DotSet>),
    /// Opens a delta, in place of `Steps` or `Snapshots`.
    Delta(Box<DeltaHeader>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Steps {
    /// The cut at which the steps start, and the boards that they serve.
    pub base: SetRef<DotSet>,
    pub scope: SetRef<BoardSet>,
    /// If present, the steps lack slices on these boards only.
    pub omitted: Option<SetRef<BoardSet>>,
    pub uses_dictionary: bool,
    pub entry_count: u64,
}

/// Every slice on the scope up to `cut` has been sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Step {
    pub cut: SetRef<DotSet>,
    /// The archived part of `cut`.
    pub archived: SetRef<DotSet>,
    /// The maximal dots of the response's entries and the request's dependencies, and their latest stamp.
    pub heads: Option<(Vec<u8>, Stamp)>,
    /// `cut` has all that an archive had then.
    pub archive_time: Option<ArchiveTime>,
    pub is_last: bool,
}

/// The net effect on `scope` of the entries of `archived` outside `base`. The rest of `cut` travels whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TransferSets {
    pub base: SetRef<DotSet>,
    pub archived: SetRef<DotSet>,
    pub cut: SetRef<DotSet>,
    pub scope: SetRef<BoardSet>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Transfer {
    pub sets: TransferSets,
    pub start: SlotPosition,
    /// Heads of `cut` that follow every entry of the transfer, and at least their latest stamp.
    pub heads: Vec<u8>,
    pub stamp: Stamp,
    /// Whether the heads also follow the request's dependencies.
    pub follows_dependencies: bool,
    pub archive_time: Option<ArchiveTime>,
    pub uses_dictionary: bool,
    pub entry_count: u64,
    /// The requester's entries that the response's whole entries refer to, coded against the empty set. Unless it is
    /// empty, the slots refer to both.
    pub referenced_dots: Vec<u8>,
    pub shared: Option<Box<SharedSets>>,
}

/// What the frames of a transfer cover if they serve several requesters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SharedSets {
    /// Where they and their dictionary start. The requester has the later entries of its base whole, and subtracts them.
    pub base: SetRef<DotSet>,
    /// The boards of any requester, of which each keeps its own, and those of all, which are the dictionary.
    pub scope: SetRef<BoardSet>,
    pub common_scope: SetRef<BoardSet>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SnapshotRun {
    pub cut: SetRef<DotSet>,
    /// The archived part of `cut`.
    pub archived: SetRef<DotSet>,
    pub stamp: Stamp,
    pub write_offs: SetRef<DotSet>,
    /// Heads of `cut` that follow those of all boards, if they are far fewer.
    #[serde(with = "serde_bytes")]
    pub dependencies: Vec<u8>,
    pub boards: SetRef<BoardSet>,
    /// The range of item ids of each board of which the run has only a part.
    pub ranges: Vec<(BoardId, String, Option<String>)>,
    /// What the boards inherit that are shown from these snapshots.
    pub defect: Option<crate::state::Defect>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub hash: u64,
    pub total_length: u32,
    pub offset: u32,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Converts between the sets of a message and their ids.
pub(super) trait SetVisitor {
    fn visit_dots(&mut self, dots: &mut SetRef<DotSet>);
    /// Like `visit_dots`, for a set that must be a version vector.
    fn visit_cut(&mut self, cut: &mut SetRef<DotSet>);
    fn visit_boards(&mut self, boards: &mut SetRef<BoardSet>);
}

impl Message {
    /// Visits each set, the one that others are best coded against first.
    pub fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        match self {
            Self::Inventory(inventory) => {
                visitor.visit_cut(&mut inventory.archived);
                visitor.visit_cut(&mut inventory.visible);
                visitor.visit_dots(&mut inventory.stored);
                visitor.visit_dots(&mut inventory.upstream);
                inventory.directory.iter_mut().for_each(|boards| visitor.visit_boards(boards));
            }
            Self::Baseline(sets) | Self::Claim(_, Some(Claim { baseline: Some(sets), .. })) => {
                visitor.visit_cut(&mut sets.cut);
                visitor.visit_boards(&mut sets.scope);
                visitor.visit_boards(&mut sets.directory);
            }
            Self::Demand(message) => {
                message.get_boards_mut().into_iter().for_each(|boards| visitor.visit_boards(boards))
            }
            Self::StampBounds { cut: Some(cut), .. } => visitor.visit_cut(cut),
            Self::BoundRows(RowsMessage::Offer(offer)) => visitor.visit_cut(&mut offer.cut),
            Self::ForeignWrites { cut, added_boards } => {
                visitor.visit_cut(cut);
                visitor.visit_boards(added_boards)
            }
            Self::JoinRequest(request) => {
                visitor.visit_boards(&mut request.boards);
                visitor.visit_boards(&mut request.snapshot_boards);
                visitor.visit_boards(&mut request.joining_boards)
            }
            Self::Report(Report { profile: Some(profile), .. }) => {
                visitor.visit_boards(&mut profile.reference)
            }
            Self::AlertScope(ScopeStatement { scope: StatedScope::Boards(boards), .. }) => {
                visitor.visit_boards(boards)
            }
            Self::RefillRequest(request) => visitor.visit_dots(&mut request.dots),
            Self::DeltaOffer(offer) => offer.visit_sets(visitor),
            Self::Request(_, request) => request.visit_sets(visitor),
            Self::Response(_, response) => response.visit_sets(visitor),
            _ => {}
        }
    }
}

impl Request {
    fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        match self {
            Self::CatchUp(request) => {
                visitor.visit_boards(&mut request.scope);
                visitor.visit_cut(&mut request.from);
                visitor.visit_dots(&mut request.covered);
                if let Purpose::Active(active) = &mut request.purpose {
                    visitor.visit_boards(&mut active.crew_scope);
                    visitor.visit_cut(&mut active.required);
                    active.resumption.iter_mut().for_each(|(sets, _)| sets.visit_sets(visitor));
                }
            }
            Self::Snapshots(request) => {
                visitor.visit_boards(&mut request.boards);
                visitor.visit_boards(&mut request.held_boards);
                visitor.visit_cut(&mut request.held_cut);
            }
            Self::Entries(request) => visitor.visit_dots(&mut request.dots),
            Self::Slices(slices) => slices.visit_sets(visitor),
            Self::Renames(boards) => visitor.visit_boards(boards),
            Self::Names(boards) => boards.iter_mut().for_each(|boards| visitor.visit_boards(boards)),
        }
    }
}

impl Response {
    /// The entries or slots that it carries.
    pub fn get_frame(&self) -> Option<&Frame> {
        match self {
            Self::Entries(frame) | Self::StepEntries(frame) | Self::Slots(frame) => Some(frame),
            _ => None,
        }
    }

    fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        match self {
            Self::Stale(cut) | Self::Truncated(cut) => visitor.visit_cut(cut),
            Self::Steps(steps) => {
                visitor.visit_cut(&mut steps.base);
                visitor.visit_boards(&mut steps.scope);
                steps.omitted.iter_mut().for_each(|boards| visitor.visit_boards(boards));
            }
            Self::Transfer(transfer) => {
                transfer.sets.visit_sets(visitor);
                if let Some(SharedSets { base, scope, common_scope }) = transfer.shared.as_deref_mut() {
                    visitor.visit_cut(base);
                    [scope, common_scope].into_iter().for_each(|boards| visitor.visit_boards(boards));
                }
            }
            Self::Snapshots(run) => {
                visitor.visit_cut(&mut run.archived);
                visitor.visit_cut(&mut run.cut);
                visitor.visit_dots(&mut run.write_offs);
                visitor.visit_boards(&mut run.boards);
            }
            Self::Slices(slices) => slices.visit_sets(visitor),
            Self::Delta(header) => header.visit_sets(visitor),
            Self::Step(step) => {
                visitor.visit_cut(&mut step.archived);
                visitor.visit_cut(&mut step.cut);
            }
            _ => {}
        }
    }
}

impl Slices {
    fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        visitor.visit_boards(&mut self.scope);
        visitor.visit_dots(&mut self.dots);
    }
}

impl TransferSets {
    fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        [&mut self.base, &mut self.archived, &mut self.cut]
            .into_iter()
            .for_each(|cut| visitor.visit_cut(cut));
        visitor.visit_boards(&mut self.scope);
    }
}

/// Appends `message` to `output` as a frame.
pub(super) fn write_frame(output: &mut Vec<u8>, message: &Message) {
    write_prefixed(output, &serialize(message));
}

/// Splits complete frames off `input` up to the first with a message, and returns that.
pub(super) fn read_frame(input: &mut &[u8]) -> Result<Option<Message>, DecodeError> {
    while input.len() >= 4 || input.iter().any(|byte| byte & 0x80 == 0) {
        let mut reader = Reader::new(input);
        let length = reader.read_varint()?;
        DecodeError::check_limit("the frame length", length, MAX_FRAME_LENGTH as u64)?;
        let Ok(bytes) = reader.read_bytes(length as usize) else { break };
        *input = reader.remaining;
        if !bytes.is_empty() {
            return deserialize(bytes).map(Some);
        }
    }
    Ok(None)
}

/// Ignores the bytes after the value.
pub(super) fn deserialize<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes).map_err(|_| DecodeError::Malformed("message does not follow the wire format"))
}

#[cfg(test)]
mod tests;
