//! The transitions of the state. The variant order of each enum of events is part of the disk format.

use serde::{Deserialize, Serialize};

use super::{
    CustodyEvent, DirectoryEvent, FreshnessEvent, LogEvent, NoticeEvent, PersistenceEvent, RelayEvent,
    RemoteEvent, RepairEvent, ReplacementEvent, ReplicaSetEvent, RetentionEvent, SnapshotEvent, State,
    TransferEvent, UpgradeEvent, VisibilityEvent,
};
use crate::Change;
use crate::store::{StoreError, StoreReader};

macro_rules! define_event {
    ($($variant:ident($type:ty),)*) => {
        /// An event of one part. Its module applies it, and asks other parts for the changes that follow from it.
        #[derive(Debug, Serialize, Deserialize)]
        pub(crate) enum Event {
            $($variant($type),)*
        }

        $(impl From<$type> for Event {
            fn from(event: $type) -> Self {
                Self::$variant(event)
            }
        })*
    };
}

define_event! {
    Log(LogEvent),
    Remote(RemoteEvent),
    Visibility(VisibilityEvent),
    ReplicaSet(ReplicaSetEvent),
    Custody(CustodyEvent),
    Snapshot(SnapshotEvent),
    Transfer(TransferEvent),
    Replacement(ReplacementEvent),
    Repair(RepairEvent),
    Notice(NoticeEvent),
    Retention(RetentionEvent),
    Relay(RelayEvent),
    Directory(DirectoryEvent),
    Freshness(FreshnessEvent),
    Persistence(PersistenceEvent),
    Upgrade(UpgradeEvent),
    Alert(crate::alerts::AlertEvent),
}

impl Event {
    pub fn is_local_commit(&self) -> bool {
        use VisibilityEvent::*;
        matches!(self, Self::Visibility(Committed(_) | CommittedRange(_) | CommittedDetached(_)))
    }

    /// Whether it changes the visible cut, also where no active board changes.
    fn changes_cut(&self) -> bool {
        use VisibilityEvent::*;
        matches!(self, Self::Visibility(Advanced(..) | CutLowered(_) | LostEntriesExcluded(_)))
    }

    /// Whether it can change boards other than by the log's entries, or remove such entries.
    fn may_open_gap(&self) -> bool {
        match self {
            Self::Visibility(event) => {
                use VisibilityEvent::*;
                !matches!(event, Committed(_) | CommittedRange(_) | Advanced(..) | DeltaBaseTaken)
            }
            Self::Log(event) => matches!(event, LogEvent::Removed(_) | LogEvent::Dropped(_)),
            event => matches!(event, Self::Transfer(TransferEvent::Applied(_))),
        }
    }

    /// Whether a peer can download more after it, other than new whole entries and steps.
    fn is_update(&self) -> bool {
        matches!(
            self,
            Self::Directory(DirectoryEvent::BoardsNamed(_) | DirectoryEvent::BoardsLabeled(_))
                | Self::Snapshot(SnapshotEvent::PieceStaged(..))
                | Self::Visibility(
                    VisibilityEvent::Installed { .. }
                        | VisibilityEvent::ReplayedWithGaps
                        | VisibilityEvent::AdditionsSubtracted(_)
                        | VisibilityEvent::DeltaInstalled(_)
                )
                | Self::Transfer(TransferEvent::Applied(_))
                | Self::Relay(RelayEvent::RefillRequested(..) | RelayEvent::JoinRequested { .. })
        )
    }
}

impl State {
    /// Applies `event`, and returns the change that users can see, if any. The change has no cursor yet.
    pub fn apply_event(
        &mut self,
        event: Event,
        store: &dyn StoreReader,
    ) -> Result<Option<Change>, StoreError> {
        if event.is_update() {
            self.relay.count_update();
        }
        if event.may_open_gap() {
            self.invalidate_base_snapshots();
        }
        let (changes_cut, mut change) = (event.changes_cut(), None);
        match event {
            Event::Log(event) => event.apply(self),
            Event::Remote(event) => event.apply(self),
            Event::Visibility(event) => change = event.apply(self, store)?,
            Event::ReplicaSet(event) => change = event.apply(self),
            Event::Custody(event) => event.apply(self),
            Event::Snapshot(event) => event.apply(self),
            Event::Transfer(event) => change = event.apply(self, store)?,
            Event::Replacement(event) => event.apply(self),
            Event::Repair(event) => event.apply(self),
            Event::Notice(event) => event.apply(self),
            Event::Retention(event) => event.apply(self),
            Event::Relay(event) => event.apply(self),
            Event::Directory(event) => event.apply(self),
            Event::Freshness(event) => event.apply(self),
            Event::Persistence(event) => event.apply(self)?,
            Event::Upgrade(event) => event.apply(self),
            Event::Alert(event) => self.alerts.apply_event(event),
        }
        if changes_cut || change.is_some() {
            self.update_void_copies();
        }
        Ok(change)
    }
}
