//! The values that sessions keep in [`Table::Baselines`] for later sessions. Losing them costs bytes, and
//! what an archive knows of the fleet until the next reports.

use serde::de::DeserializeOwned;

use crate::DeviceId;
use crate::store::{StoreReader, Table};
use crate::types::serialization::serialize;

#[derive(Clone, Copy, Debug)]
pub(crate) enum CacheKey {
    Baselines(DeviceId),
    /// One for each peer, and on a tablet also the latest from any peer.
    PartialFrame(Option<DeviceId>),
    /// The round trip of the last session with the peer, if that was measured as an uplink, and the wall time of that.
    UplinkRoundTrip(DeviceId),
    /// The boards in the device's latest profile.
    ReportedBoards(DeviceId),
    /// On an archive, the latest arrivals of a device's entries.
    ArrivalTail(DeviceId),
    /// Present once the entries that preceded the record of arrivals are in it.
    HasArrivals,
    /// A device's earlier arrivals, by the block's index.
    ArrivalBlock(DeviceId, u32),
    /// Present from an upload ahead of a request until a catch-up from an archive has ended.
    UnconfirmedUpload,
    /// The demands that the peer is known to have.
    SentDemands(DeviceId),
    /// The large piece of a snapshot that the peer has probably received in part.
    LargePiece(DeviceId),
    /// Present if join requests took much of the last meeting with the peer, which was cut. It is the device of the last one.
    JoinRequestCursor(DeviceId),
    /// The devices whose names this one may ask for.
    UnnamedDevices,
    /// Written by release 0.5.0: for each board whose name came from a peer's directory, the stamp of that rename.
    NameStamps,
    /// Written by release 0.5.0: the boards whose name it took for the first, unless it had a stamp.
    StampedBoards,
    /// The number of consecutive meetings with the peer that ended while a response waited for its upload.
    CutUploadCount(DeviceId),
    /// A part of a frame of carried entries that the peer has sent beside a more urgent one.
    CarriedPartialFrame(DeviceId),
    /// On an archive, the latest runs that have written to this store.
    Runs,
    /// How far this device has followed the peer's log of alerts.
    AlertProgress(DeviceId),
    /// The manifests of this device's lexicons, and an archive's last training.
    Lexicons,
    /// By the id of its lexicon and its index.
    LexiconPart(u64, u8),
    /// The boards that other tablets have left, and whose alerts they still list.
    LeftAlertBoards,
    /// By its index, a bucket of the stamp bounds that are being downloaded.
    BoundsBucket(u8),
    /// The progress of that download.
    BoundsDownload,
    /// The delta that this tablet has in part, by the number of its kind.
    StagedDelta(u8),
    /// By that number and its index, some bytes of that delta.
    DeltaPart(u8, u32),
    /// On an archive, the record of the epoch with this number.
    EpochRecord(u64),
}

impl CacheKey {
    /// The keys that only sessions with `peer` use.
    pub fn list_peer_keys(peer: DeviceId) -> [Self; 9] {
        [
            Self::Baselines(peer),
            Self::PartialFrame(Some(peer)),
            Self::UplinkRoundTrip(peer),
            Self::SentDemands(peer),
            Self::LargePiece(peer),
            Self::JoinRequestCursor(peer),
            Self::CutUploadCount(peer),
            Self::CarriedPartialFrame(peer),
            Self::AlertProgress(peer),
        ]
    }

    /// The first byte is part of the store format: released stores have 0 to 22. A value whose encoding changes needs a new one.
    pub fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Baselines(device) => serialize(&(0_u8, device)),
            Self::PartialFrame(device) => serialize(&(1_u8, device)),
            Self::UplinkRoundTrip(device) => serialize(&(2_u8, device)),
            Self::ReportedBoards(device) => serialize(&(3_u8, device)),
            Self::ArrivalTail(device) => serialize(&(4_u8, device)),
            Self::HasArrivals => vec![5],
            Self::ArrivalBlock(device, index) => serialize(&(6_u8, device, index)),
            Self::UnconfirmedUpload => vec![7],
            Self::SentDemands(device) => serialize(&(40_u8, device)),
            Self::LargePiece(device) => serialize(&(9_u8, device)),
            Self::JoinRequestCursor(device) => serialize(&(10_u8, device)),
            Self::UnnamedDevices => vec![11],
            Self::NameStamps => vec![12],
            Self::StampedBoards => vec![13],
            Self::CutUploadCount(device) => serialize(&(14_u8, device)),
            Self::CarriedPartialFrame(device) => serialize(&(15_u8, device)),
            Self::Runs => vec![16],
            Self::AlertProgress(device) => serialize(&(17_u8, device)),
            Self::Lexicons => vec![18],
            Self::LexiconPart(id, index) => serialize(&(19_u8, id, index)),
            Self::LeftAlertBoards => vec![20],
            Self::BoundsBucket(index) => serialize(&(21_u8, index)),
            Self::BoundsDownload => vec![22],
            Self::EpochRecord(number) => serialize(&(50_u8, number)),
            Self::StagedDelta(kind) => vec![60, kind],
            Self::DeltaPart(kind, index) => serialize(&(61_u8, kind, index)),
        }
    }

    /// The stored value, unless it is unreadable.
    pub fn load_value<T: DeserializeOwned>(self, store: &dyn StoreReader) -> Option<T> {
        postcard::from_bytes(&store.get_value(Table::Baselines, &self.to_bytes()).ok()??).ok()
    }
}
