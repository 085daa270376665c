//! Decides which records the peer has a use for.

use foldhash::{HashMap, HashSet};

use crate::alerts::{AlertBatch, Record, RecordKey, Thread};
use crate::session::channel::{Inputs, Peer};
use crate::session::wire::alerts::Tier;
use crate::{BoardSet, DeviceId, Scope};

/// Relays carry an archived thread up to this age. An older one comes only from a device that stores it already.
const MAX_RELAYED_AGE_S: u32 = 4 * 86_400;

/// Some of the records of one thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Selection {
    None,
    Unarchived,
    All,
}

impl Selection {
    pub fn contains(self, record: Record) -> bool {
        self == Self::All || self == Self::Unarchived && record.archive.is_none()
    }
}

/// The records of `thread` that belong to `tier`, if the peer's scope of it is `scope`. An archive's own scope is that of the sender.
pub(super) fn select_records(
    tier: Tier,
    scope: &Scope,
    thread: &Thread,
    inputs: &Inputs<'_>,
    peer: &Peer,
) -> Selection {
    let is_courier = peer.hello.as_ref().is_some_and(|hello| hello.is_courier);
    match tier {
        Tier::Own if inputs.config.is_peer_archive && inputs.state.role().is_archive() => Selection::All,
        // The archive that a record names can be another one, or have lost it. Its position in `Hello` tells what it has had.
        Tier::Own if inputs.config.is_peer_archive => {
            let is_listed = thread.id().sender() == inputs.state.device() || thread.is_in_scope(scope);
            if is_listed && peer.hello.is_some() { Selection::All } else { Selection::Unarchived }
        }
        Tier::Own if thread.id().sender() == inputs.config.peer || thread.is_in_scope(scope) => {
            Selection::All
        }
        Tier::Own => Selection::None,
        Tier::Carried if (is_courier || is_recent(thread, inputs)) && thread.is_in_scope(scope) => {
            Selection::All
        }
        Tier::Carried => Selection::Unarchived,
    }
}

pub(super) fn is_recent(thread: &Thread, inputs: &Inputs<'_>) -> bool {
    inputs.state.alerts().get_age_s(thread) < MAX_RELAYED_AGE_S
}

pub(super) fn create_full_scope() -> Scope {
    Scope::Except(BoardSet::default())
}

/// What this session has carried in either direction.
#[derive(Default)]
pub(super) struct Exchanged {
    /// Each record, and whether the peer knows that it is archived.
    records: HashMap<RecordKey, bool>,
    named_devices: HashSet<DeviceId>,
}

impl Exchanged {
    pub fn insert_batch(&mut self, batch: &AlertBatch, inputs: &Inputs<'_>) {
        // An archive's confirmation tells the sender that the records are archived.
        let has_archive = inputs.config.is_peer_archive || inputs.state.role().is_archive();
        for (key, is_archived) in batch.list_keys() {
            *self.records.entry(key).or_default() |= is_archived || has_archive;
        }
        self.named_devices.extend(batch.list_named_devices());
    }

    pub fn contains(&self, thread: &Thread, record: Record) -> bool {
        self.records
            .get(&thread.get_key(record))
            .is_some_and(|is_archived| *is_archived || record.archive.is_none())
    }

    pub fn is_named(&self, device: DeviceId) -> bool {
        self.named_devices.contains(&device)
    }

    pub fn forget_records(&mut self) {
        self.records = HashMap::default();
    }
}
