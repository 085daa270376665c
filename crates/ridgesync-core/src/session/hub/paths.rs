//! The named paths of the protocol. Operators see their counts, and the randomized tests must reach each.

macro_rules! define_paths {
    ($($(#[doc = $doc:literal])+ $name:ident = $label:literal,)+) => {
        /// Something that a session does only under some conditions.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[non_exhaustive]
        pub enum ProtocolPath {
            $($(#[doc = $doc])+ $name,)+
        }

        impl ProtocolPath {
            /// Every path.
            pub const ALL: [Self; [$($label),+].len()] = [$(Self::$name),+];

            /// Its name in metrics.
            pub fn label(self) -> &'static str {
                match self {
                    $(Self::$name => $label,)+
                }
            }
        }
    };
}

define_paths! {
    /// A response on a peer's active boards spanned many archived entries.
    LongCatchUp = "long_catch_up",
    /// The entries of a response did not fit in memory, so its steps read them in batches.
    StepsInBatches = "steps_in_batches",
    /// A state transfer was sent from its start.
    TransferStarted = "transfer_started",
    /// An interrupted state transfer was continued.
    TransferResumed = "transfer_resumed",
    /// A state transfer that this device had received was passed on.
    TransferForwarded = "transfer_forwarded",
    /// A state transfer was sent whose frames serve all waiting requesters with the same boards.
    TransferShared = "transfer_shared",
    /// A delta that refers to the requester's boards at its first epoch was sent from its start.
    DeltaWithBase = "delta_with_base",
    /// A delta with whole slots was sent from its start.
    DeltaWithoutBase = "delta_without_base",
    /// Boards were sent as they are at an epoch, in place of snapshots.
    DeltaJoin = "delta_join",
    /// An interrupted delta was continued.
    DeltaResumed = "delta_resumed",
    /// Entries of archives beyond its epoch were sent with a delta.
    DeltaAccompanied = "delta_accompanied",
    /// A tablet gave up a delta that did not decode, or that its boards, its log or its base did not fit.
    DeltaLost = "delta_lost",
    /// A request stopped waiting for an epoch with its upload.
    EpochTimedOut = "epoch_timed_out",
    /// A request included the boards of other tablets on the local network.
    CrewScope = "crew_scope",
    /// A session waited for another tablet's download.
    LeaderFollowed = "leader_followed",
    /// A session cancelled a stream, since another session serves it or the link has become an uplink.
    StreamCancelled = "stream_cancelled",
    /// A session asked although another one had the turn and was silent.
    TurnTakenOver = "turn_taken_over",
    /// A listener lacked the dialer's baseline.
    BaselineUnknown = "baseline_unknown",
    /// A listener found another cut for the dialer's counts.
    BaseMismatch = "base_mismatch",
    /// A frame referred to boards or entries that this device lacks, so its content was requested again.
    DictionaryFailed = "dictionary_failed",
    /// An archive trained a new lexicon.
    LexiconTrained = "lexicon_trained",
    /// A long set was sent in parts.
    SetInParts = "set_in_parts",
    /// A peer no longer had the history that the active boards lack.
    FoundStale = "found_stale",
    /// Snapshots were requested for other devices.
    SnapshotsCarried = "snapshots_carried",
    /// An archive named further boards for a tablet's neighborhood.
    NeighborhoodCompleted = "neighborhood_completed",
    /// An archive sent repairs ahead of a response.
    LeadingRepairs = "leading_repairs",
    /// A request waited while the sessions of an archive handed a backlog of repairs to their tablets.
    RepairsDivided = "repairs_divided",
    /// An archive's response ended at an earlier view, since later repairs were not archived.
    RepairsDeferred = "repairs_deferred",
    /// Relay data was left out, since the peer would hold too much of it back.
    BacklogWithheld = "backlog_withheld",
    /// A blocked tablet imported a bundle that relays had carried.
    FallbackImported = "fallback_imported",
    /// Entries were requested for an archive that has lost them.
    RefillCarried = "refill_carried",
}
