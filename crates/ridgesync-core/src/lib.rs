//! The ridgesync protocol, without I/O, clock or runtime.
//!
//! A [`Replica`] is the single writer of one device's state, over a [`store::Store`]. Readers and
//! [`Session`]s use an immutable [`View`] of it. A session turns a peer's bytes into [`Delivery`] values
//! for the replica. The node and the simulator are both hosts of this code; [`local`] shows the smallest.

#![forbid(unsafe_code)]

mod arrivals;
mod board_set;
mod causality;
mod change;
mod clock;
pub mod codec;
mod conflicts;
mod coverage;
mod delivery;
mod devices;
pub mod dot_set;
mod duplicates;
pub mod entry;
mod error;
pub mod history;
mod ids;
pub mod items;
pub mod local;
pub mod memory_store;
mod migration;
mod notice;
mod peer_cache;
mod precondition;
mod range_list;
mod released_acceptances;
mod replica;
mod serialization;
mod session;
mod stamp;
mod stamp_bounds;
mod state;
mod status;
pub mod store;
mod tuning;
pub mod varint;
mod view;

pub use board_set::{BoardSet, Scope};
pub use change::{Change, Cursor};
pub use clock::Time;
pub use delivery::{Delivery, Download};
pub use devices::{DeviceContact, Holders};
pub use dot_set::{Cut, DeviceCounts, DotRange, DotSet};
pub use duplicates::RequestCopy;
pub use entry::{Entry, EntryRef};
pub use error::ReplicaError;
pub use ids::{BoardId, DeviceId, Dot, WriterId};
pub use memory_store::MemoryStore;
pub use notice::{Notice, SignedNotice};
pub use precondition::Precondition;
pub use replica::{
    MAX_BOARD_NAME_LENGTH, MAX_REPLICA_SET_SIZE, MAX_REQUEST_ID_LENGTH, Replica, ReplicaConfig,
    RequestOutcome,
};
pub use session::{
    Context, DeviceNames, EntryCodec, FrameDecoder, FrameEncoder, Hub, OutputQueue, OutputQueues,
    PROTOCOL_VERSION, PendingWork, Progress, ProtocolPath, Session, SessionConfig, SessionError, WireCodec,
    Work,
};
pub use stamp::Stamp;
pub use state::{
    Age, DiskSpace, Membership, RecoveryRecord, RecoveryState, RequiredPast, STORE_FORMAT_VERSION,
};
pub use status::{BlockedTransaction, MissingTransactions, PeerMeeting, ReplicaStatus};
pub use tuning::Tuning;
pub use varint::DecodeError;
pub use view::{BoardInfo, BoardStatus, TransactionState, View};
