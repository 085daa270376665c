//! Bounds a log by the age of its threads, and by their number.

use std::collections::BTreeMap;

use super::{AlertId, AlertLog, Thread};
use crate::{DeviceId, Scope};

/// A thread is removed at this age.
pub(crate) const LIFETIME_S: u32 = 30 * 86_400;

/// A log has room for this many records for each thread.
const RECORDS_PER_THREAD: usize = 64;

/// An archive has room for this many times a tablet's threads.
const ARCHIVE_FACTOR: usize = 16;

/// The most threads, and the most records in all of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    pub thread_count: usize,
    pub record_count: usize,
}

impl Capacity {
    pub fn new(tablet_thread_count: usize, is_archive: bool) -> Self {
        let thread_count = tablet_thread_count * if is_archive { ARCHIVE_FACTOR } else { 1 };
        Self { thread_count, record_count: thread_count * RECORDS_PER_THREAD }
    }
}

/// The device whose log is evicted from.
pub(crate) struct Holder {
    pub device: DeviceId,
    pub is_archive: bool,
    /// The boards whose alerts it needs, also for other devices.
    pub own_scope: Scope,
    /// Those of `own_scope` whose alerts its users see.
    pub listed_scope: Scope,
}

/// What a thread means to its holder, in the order of eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Relayed {
        is_unarchived: bool,
    },
    /// It is in the own scope and not listed, as on a gateway.
    Cached {
        is_unarchived: bool,
    },
    /// The user has sent or acknowledged it. The latest stay, up to a sixteenth of the capacity, so that a sender sees who acknowledges.
    Seen,
    /// No archive has this device's acknowledgement. From here on, each class has the whole capacity to itself.
    OwnUnarchivedAck,
    /// The user has yet to acknowledge it. On an archive, any holder's user may have.
    Unacknowledged,
    /// It is never evicted. `MAX_UNARCHIVED_COUNT` bounds these.
    OwnUnarchivedAlert,
}

impl Holder {
    fn classify_thread(&self, thread: &Thread) -> Class {
        let is_unarchived = thread.list_records(0).iter().any(|record| record.archive.is_none());
        let (is_own, ack) = (thread.id().sender() == self.device, thread.find_record(Some(self.device)));
        if self.is_archive {
            Class::Unacknowledged
        } else if is_own && thread.find_record(None).is_some_and(|alert| alert.archive.is_none()) {
            Class::OwnUnarchivedAlert
        } else if ack.is_some_and(|ack| ack.archive.is_none()) {
            Class::OwnUnarchivedAck
        } else if is_own || thread.is_in_scope(&self.listed_scope) {
            if is_own || ack.is_some() { Class::Seen } else { Class::Unacknowledged }
        } else if thread.is_in_scope(&self.own_scope) {
            Class::Cached { is_unarchived }
        } else {
            Class::Relayed { is_unarchived }
        }
    }
}

impl AlertLog {
    /// The threads whose lifetime has ended at `clock_s`. Each gets a tombstone, since a device that was switched off
    /// takes it for younger.
    pub fn list_expired(&self, clock_s: u64) -> Vec<(AlertId, bool)> {
        let elapsed_s = clock_s - self.clock_s();
        let is_expired =
            |thread: &&Thread| u64::from(self.get_age_s(thread)) + elapsed_s >= LIFETIME_S.into();
        self.list_threads(0).filter(is_expired).map(|thread| (thread.id(), true)).collect()
    }

    pub fn exceeds_capacity(&self, capacity: Capacity) -> bool {
        self.count_threads() > capacity.thread_count || self.count_records() > capacity.record_count
    }

    /// The threads that exceed `capacity`, each with whether it gets a tombstone.
    ///
    /// A class loses threads only if the log exceeds `capacity` without the lower ones, and then until a sixteenth is free.
    /// Within a class, the sender with the most threads loses its oldest, so one sender cannot displace the alerts of the others.
    pub fn list_excess(&self, capacity: Capacity, holder: &Holder) -> Vec<(AlertId, bool)> {
        let mut threads = Vec::from_iter(self.list_threads(0));
        threads.sort_by_key(|thread| std::cmp::Reverse(thread.get_recency()));
        let mut younger_counts = BTreeMap::<(DeviceId, Class), usize>::new();
        let mut ranked = Vec::from_iter(threads.into_iter().map(|thread| {
            let class = holder.classify_thread(thread);
            let younger_count = younger_counts.entry((thread.id().sender(), class)).or_default();
            *younger_count += 1;
            ((class, std::cmp::Reverse(*younger_count), thread.get_recency(), thread.id()), thread)
        }));
        ranked.sort_unstable_by_key(|(rank, _)| *rank);
        let (mut thread_count, mut record_count, mut excess) =
            (self.count_threads(), self.count_records(), Vec::new());
        for members in ranked.chunk_by(|(left, _), (right, _)| left.0 == right.0) {
            let class = members[0].0.0;
            if class == Class::OwnUnarchivedAlert {
                break;
            } else if class >= Class::OwnUnarchivedAck {
                thread_count = members.len();
                record_count = members.iter().map(|(_, thread)| thread.list_records(0).len()).sum();
            }
            let kept_count = if class == Class::Seen { capacity.thread_count / 16 } else { 0 };
            let evictable = &members[..members.len().saturating_sub(kept_count)];
            for (index, &((.., id), thread)) in evictable.iter().enumerate() {
                let sixteenths = if index == 0 { 16 } else { 15 };
                if thread_count <= capacity.thread_count * sixteenths / 16
                    && record_count <= capacity.record_count * sixteenths / 16
                {
                    break;
                }
                (thread_count, record_count) =
                    (thread_count - 1, record_count - thread.list_records(0).len());
                // Without a tombstone, the own tier of each peer would bring it back.
                excess.push((id, id.sender() == holder.device || thread.is_in_scope(&holder.own_scope)));
            }
        }
        excess
    }
}
