//! What sessions hand to the replica.

use crate::board_set::Scope;
use crate::state::{CoalescedStep, JoinRequest, KnownCut, Origin, Piece};
use crate::{BoardId, BoardSet, DeviceId, DotRange, DotSet, Entry, SignedNotice};

/// Validated data or knowledge from a peer. Deliveries of one session must be ingested in order.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Delivery {
    /// Whole entries. Those that touch no active board are subject to the relay budget.
    Entries(Vec<Entry>),
    /// Whole or trimmed entries that a cut needs, whatever the budget.
    NeededEntries(Vec<Entry>),
    /// Whole entries from a damaged store. This device's own count as stored nowhere else.
    Recovered(Vec<Entry>),
    /// For these dots, every slice on the scope has been delivered.
    Coverage {
        /// The boards.
        scope: Scope,
        /// The entries.
        dots: DotSet,
        /// The store's removal count at the time of the request, which told the peer what to skip.
        removal_count: u64,
    },
    /// A version vector that is closed under dependencies.
    Cut(KnownCut),
    /// The coalesced slices between two cuts.
    CoalescedStep(Box<CoalescedStep>),
    /// A cut that archives store.
    Archived(DotSet),
    /// Entries that the peer, an archive, wrote itself. This device keeps the unarchived ones for good.
    Adopted(DotSet),
    /// Entries that the peer stores.
    PeerStores(DotSet),
    /// Pieces of snapshots that were taken at one cut.
    Snapshots(Origin, Vec<(BoardId, Piece)>),
    /// The peer no longer serves the history below this cut.
    Stale(DotSet),
    /// An archive no longer serves the history below this cut, so it is no use asking for it as relay data.
    Expired(DotSet),
    /// Whether a response is still arriving. Repairs wait, since the rest may hold the same ones.
    Streaming(bool),
    /// Whether more follows of the steps on the active boards or, on an archive, of another archive's history.
    /// Repairs and joins wait for it. The latest value from any session counts, for 30 seconds at most.
    CatchingUp(bool),
    /// Board names.
    Names(Vec<(BoardId, String)>),
    /// The host must drop the notices whose signature is invalid before it ingests these.
    Notices(Vec<SignedNotice>),
    /// The boards of tablets that are one, two and three meetings away.
    Neighbors([BoardSet; 3]),
    /// A tablet has reached this archive over a slow link.
    LinkUsed {
        /// The session's [`SessionConfig::link_group`](crate::SessionConfig::link_group).
        link_group: u64,
        /// The tablet's active boards.
        boards: BoardSet,
    },
    /// The join requests that a peer knows of.
    JoinRequests(Vec<JoinRequest>),
    /// The own boards are current with a peer.
    Met {
        /// The peer.
        peer: DeviceId,
        /// Whether it is an archive.
        is_archive: bool,
    },
    /// A value that saves bytes in a later session; `None` removes the key.
    Cache(Vec<u8>, Option<Vec<u8>>),
    /// A session found these log entries damaged.
    Damaged(DotRange),
}

impl Delivery {
    /// What a host ingests when a session may have ended within a response. It starts the repairs and joins
    /// that wait for the rest.
    pub fn end_response(is_archive: bool, is_peer_archive: bool) -> Vec<Self> {
        // An archive catches up only from another archive.
        let catch_up_end = (is_peer_archive || !is_archive).then_some(Self::CatchingUp(false));
        [Self::Streaming(false)].into_iter().chain(catch_up_end).collect()
    }

    /// Whether its session can go on before the replica has ingested it.
    pub fn is_advisory(&self) -> bool {
        matches!(self, Self::PeerStores(_) | Self::Met { .. } | Self::Cache(..) | Self::LinkUsed { .. })
    }
}
