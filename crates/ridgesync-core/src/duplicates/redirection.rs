//! Redirects the operations on an item of a void copy to the item of the copy that counts.
//!
//! A create takes the next birth that its author knows to be free, so two copies can create different items. Other creates can
//! have the void birth too. So the item that an operation means follows from its causal past, and a notice reports it.
//!
//! The same notice corrects a translation that follows a write-off.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ItemWrite, MAX_LISTED_ID_COUNT, RequestCopy, WriteKind};
use crate::entry::Exemption;
use crate::items::{
    Birth, Effect, Evidence, ItemKey, Reattribution, SUBSTITUTE_CREATE_STAMP, SliceOperation, Verdict,
    parse_slice,
};
use crate::types::serialization::compute_hash;
use crate::{BoardId, Dot, Entry, EntryRef, Stamp};

/// Says that boards apply some operations of an entry to the items with another birth.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Redirection {
    pub(super) dot: Dot,
    stamp: Stamp,
    pub(super) cause: RedirectionCause,
    pub(super) target: RedirectionTarget,
    /// At most [`MAX_LISTED_ID_COUNT`] items, each with its id and its void birth.
    pub(super) writes: Vec<ItemWrite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredCause", into = "StoredCause")]
pub(super) enum RedirectionCause {
    /// Devices can have translated the operations with and without a written-off entry. This applies in every cut with their entry.
    Translation(Evidence),
    /// They are on items that one copy has created. This applies while that copy is void and the other counts.
    VoidCopy { void_dot: Dot, counted_dot: Dot },
}

/// The bytes of a [`RedirectionCause`]. The mirror does not record the format of a notice.
#[derive(Serialize, Deserialize)]
enum StoredCause {
    /// Written by release 0.6.0.
    LateArrivals {
        count: u32,
    },
    VoidCopy {
        void_dot: Dot,
        counted_dot: Dot,
    },
    Translation(Evidence),
}

impl From<StoredCause> for RedirectionCause {
    fn from(stored: StoredCause) -> Self {
        match stored {
            StoredCause::LateArrivals { count } => Self::Translation(Evidence::from_reattribution(count)),
            StoredCause::VoidCopy { void_dot, counted_dot } => Self::VoidCopy { void_dot, counted_dot },
            StoredCause::Translation(evidence) => Self::Translation(evidence),
        }
    }
}

impl From<RedirectionCause> for StoredCause {
    fn from(cause: RedirectionCause) -> Self {
        match cause {
            RedirectionCause::Translation(evidence) => Self::Translation(evidence),
            RedirectionCause::VoidCopy { void_dot, counted_dot } => Self::VoidCopy { void_dot, counted_dot },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RedirectionTarget {
    /// The stamp that the void create writes. The operations lose the lower versions that they have copied.
    pub void_stamp: Stamp,
    /// The birth and the incarnation in the create that counts.
    pub birth: Birth,
    pub incarnation: Stamp,
}

/// The create of a void copy, if that of the copy which counts has another birth.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VoidCreate {
    id: Vec<u8>,
    birth: Birth,
    board: BoardId,
    /// The stamps of the entries of the void copy and of the one that counts.
    entry_stamps: [Stamp; 2],
    void_dot: Dot,
    counted_dot: Dot,
    target: RedirectionTarget,
}

/// What a device's log can tell about the causal past of an entry.
pub(crate) trait CausalPast {
    type Error;

    /// Whether the log has every operation on `key` that `board` has applied.
    fn has_operations(&self, board: BoardId, key: ItemKey<'_>) -> bool;

    /// Whether `head` causally follows the entry with this dot and stamp, if the log shows that.
    fn follows(&self, head: Dot, entry: (Dot, Stamp)) -> Result<Option<bool>, Self::Error>;
}

/// The create whose item an operation names.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin<'a> {
    Void(&'a VoidCreate),
    Other,
    /// A device with more history decides.
    Unknown,
}

/// A create of one key on `board`, or a move there.
struct Arrival<'a> {
    board: BoardId,
    stamp: Stamp,
    entry: (Dot, Stamp),
    is_create: bool,
    origin: Origin<'a>,
}

impl Redirection {
    pub(crate) fn from_reattribution(found: &Reattribution<'_>) -> Self {
        let (entry, birth, operations) = (found.entry, found.verdict.birth, found.operations.iter());
        // A repair then carries the values of the task itself.
        let void_stamp = match found.has_foreign_values {
            true => found.operations[0].1.get_stamp(entry.stamp),
            false => SUBSTITUTE_CREATE_STAMP,
        };
        Self {
            dot: entry.dot,
            stamp: entry.stamp,
            cause: RedirectionCause::Translation(found.verdict.evidence),
            target: RedirectionTarget { void_stamp, birth, incarnation: Stamp::ZERO },
            writes: operations.map(|(board, operation)| ItemWrite::new(entry, *board, operation)).collect(),
        }
    }

    /// Its verdict on a translation, with the id, the dot and the board of the edit, the delete or the departure.
    pub(crate) fn get_verdict(&self) -> Option<(&[u8], (Dot, BoardId), Verdict)> {
        let RedirectionCause::Translation(evidence) = self.cause else { return None };
        let write = self.writes.iter().find(|write| write.kind == WriteKind::Other)?;
        Some((write.id.as_deref()?, (self.dot, write.board), Verdict { evidence, birth: self.target.birth }))
    }

    /// The same verdict for the translation that `entry` has of its operations, if that differs and is the only candidate.
    pub(crate) fn adapt_to_entry(&self, entry: EntryRef<'_>) -> Option<Self> {
        let mut births = BTreeSet::new();
        for (board, slice) in entry.slices() {
            for operation in parse_slice(slice).filter(|operation| operation.birth.is_from_earlier_release())
            {
                let own = ItemWrite::new(entry, board, &operation);
                let is_match = |write: &ItemWrite| ItemWrite { birth: own.birth, ..write.clone() } == own;
                births.extend(self.writes.iter().any(is_match).then_some(own.birth));
            }
        }
        // The transaction can have another operation on a namesake.
        if births.contains(&self.writes.first()?.birth) {
            return None;
        }
        let birth = births.get(&self.target.birth).or(births.first().filter(|_| births.len() == 1))?;
        let writes = self.writes.iter().map(|write| ItemWrite { birth: *birth, ..write.clone() });
        birth.is_translated().then(|| Self { writes: writes.collect(), ..*self })
    }

    /// Of the redirections of one operation, that with the greatest rank counts.
    pub(super) fn get_rank(&self) -> (RedirectionCause, Birth) {
        (self.cause, self.target.birth)
    }

    /// Whether it gives its operations the birth that they have. It then only publishes a verdict.
    pub(super) fn is_confirmation(&self) -> bool {
        self.get_copies().is_none() && self.writes.iter().all(|write| write.birth == self.target.birth)
    }

    /// The void copy and the one that counts, if those are its cause.
    pub(super) fn get_copies(&self) -> Option<[Dot; 2]> {
        match self.cause {
            RedirectionCause::Translation(_) => None,
            RedirectionCause::VoidCopy { void_dot, counted_dot } => Some([void_dot, counted_dot]),
        }
    }

    /// Stands for this notice among the dots that boards exclude. No writer reaches its sequence number.
    pub(super) fn compute_id(&self) -> Dot {
        Dot::new(self.dot.writer, Dot::MAX_SEQUENCE - (compute_hash(self) as u32 >> 1))
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.get_copies().into_iter().flatten().chain([self.dot]).all(Dot::is_valid)
            && self.writes.iter().all(|write| write.id.is_some())
    }

    /// Describes the operations as the entry has them, or else as boards apply them.
    pub(super) fn describe_operations(&self, is_applied: bool) -> RequestCopy {
        let get_birth = |write: &ItemWrite| if is_applied { self.target.birth } else { write.birth };
        let writes = self.writes.iter().map(|write| ItemWrite { birth: get_birth(write), ..write.clone() });
        RequestCopy {
            dot: self.dot,
            stamp: self.stamp,
            boards: self.writes.iter().map(|write| write.board).collect(),
            writes: writes.collect(),
            ..RequestCopy::default()
        }
    }
}

impl VoidCreate {
    /// The creates of `void` that differ from those of `counted`. Each has its current dot, and a description with all ids.
    pub fn list_creates((void_dot, void): (Dot, &RequestCopy), counted: (Dot, &RequestCopy)) -> Vec<Self> {
        let counted_creates: BTreeMap<_, _> =
            counted.1.list_creates().map(|write| ((write.board, &write.id), write)).collect();
        let describe_create = |write: &ItemWrite| {
            let other = counted_creates.get(&(write.board, &write.id))?;
            let WriteKind::Create { incarnation } = other.kind else { return None };
            // Translation has yet to give a task of unknown birth its own.
            let is_untranslated = write.birth.board().is_some() && other.birth == Birth::Unknown;
            (other.birth != write.birth && !is_untranslated).then_some(Self {
                id: write.id.clone()?,
                birth: write.birth,
                board: write.board,
                entry_stamps: [void.stamp, counted.1.stamp],
                void_dot,
                counted_dot: counted.0,
                target: RedirectionTarget { void_stamp: write.stamp, birth: other.birth, incarnation },
            })
        };
        void.list_creates().filter_map(describe_create).collect()
    }

    pub fn get_key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.birth }
    }

    pub fn get_counted_key(&self) -> ItemKey<'_> {
        ItemKey { id: &self.id, birth: self.target.birth }
    }
}

/// The operations of one entry on one key.
type KeyOperations<'a> = (EntryRef<'a>, Vec<(BoardId, SliceOperation<'a>)>);

/// The redirections of `entries`, which are in a causal order and include those on both keys of each of `creates`.
pub(crate) fn find_redirections<P: CausalPast>(
    creates: &[VoidCreate],
    entries: &[Entry],
    past: &P,
) -> Result<Vec<Redirection>, P::Error> {
    let mut log = BTreeMap::<ItemKey<'_>, Vec<KeyOperations<'_>>>::new();
    for entry in entries.iter().map(Entry::as_ref) {
        for (board, slice) in entry.slices() {
            for operation in parse_slice(slice).filter(|operation| !operation.effect.is_maintenance()) {
                let operations = log.entry(operation.key()).or_default();
                match operations.last_mut().filter(|(last, _)| last.dot == entry.dot) {
                    Some((_, operations)) => operations.push((board, operation)),
                    None => operations.push((entry, vec![(board, operation)])),
                }
            }
        }
    }
    let mut arrivals_by_key = BTreeMap::<_, Vec<_>>::new();
    for create in creates {
        arrivals_by_key.entry(create.get_key()).or_default().push(Arrival {
            board: create.board,
            stamp: create.target.void_stamp,
            entry: (create.void_dot, create.entry_stamps[0]),
            is_create: true,
            origin: Origin::Void(create),
        });
    }
    let mut redirected = BTreeMap::<_, Vec<Vec<ItemWrite>>>::new();
    for (key, mut arrivals) in arrivals_by_key {
        for (entry, operations) in log.get(&key).into_iter().flatten() {
            let Origin::Void(create) = trace_operations(*entry, operations, &mut arrivals, past)? else {
                continue;
            };
            let is_delete = operations.iter().any(|(_, operation)| operation.effect.is_delete());
            let counted = log.get(&create.get_counted_key()).map_or(&[][..], Vec::as_slice);
            if !is_delete || is_only_item(entry.dot, create, counted, past)? {
                let writes = operations.iter().map(|(board, other)| ItemWrite::new(*entry, *board, other));
                let cause =
                    RedirectionCause::VoidCopy { void_dot: create.void_dot, counted_dot: create.counted_dot };
                redirected
                    .entry((entry.dot, entry.stamp, cause, create.target))
                    .or_default()
                    .push(writes.collect());
            }
        }
    }
    let redirections = redirected.iter().flat_map(|(&(dot, stamp, cause, target), items)| {
        items.chunks(MAX_LISTED_ID_COUNT).map(move |items| Redirection {
            dot,
            stamp,
            cause,
            target,
            writes: items.concat(),
        })
    });
    Ok(redirections.collect())
}

/// The origin of the `operations` of `entry` on one key. Adds their arrival, if any, to the earlier `arrivals` of that key.
fn trace_operations<'a, P: CausalPast>(
    entry: EntryRef<'_>,
    operations: &[(BoardId, SliceOperation<'_>)],
    arrivals: &mut Vec<Arrival<'a>>,
    past: &P,
) -> Result<Origin<'a>, P::Error> {
    let is_arrival = |effect: &Effect<'_>| matches!(effect, Effect::Create { .. } | Effect::MoveIn { .. });
    let arrival = operations.iter().find(|(_, operation)| is_arrival(&operation.effect));
    let is_create = arrival.is_some_and(|(_, operation)| matches!(operation.effect, Effect::Create { .. }));
    let may_follow_void =
        arrivals.iter().any(|other| other.origin != Origin::Other && other.entry.1 < entry.stamp);
    let origin = match operations.iter().find(|(_, operation)| !is_arrival(&operation.effect)) {
        _ if is_create || !may_follow_void => Origin::Other,
        Some((board, operation)) if past.has_operations(*board, operation.key()) => {
            find_origin(entry, arrivals.iter().filter(|other| other.board == *board), past)?
        }
        _ => Origin::Unknown,
    };
    if let Some((board, operation)) = arrival
        && arrivals.iter().all(|other| other.entry.0 != entry.dot)
    {
        let (stamp, entry) = (operation.get_stamp(entry.stamp), (entry.dot, entry.stamp));
        arrivals.push(Arrival { board: *board, stamp, entry, is_create, origin });
    }
    Ok(origin)
}

/// The origin of the greatest of `arrivals` that the author of `entry` showed.
fn find_origin<'a: 'b, 'b, P: CausalPast>(
    entry: EntryRef<'_>,
    arrivals: impl Iterator<Item = &'b Arrival<'a>>,
    past: &P,
) -> Result<Origin<'a>, P::Error> {
    let (excluded, mut candidates): (Vec<_>, Vec<_>) = arrivals
        .filter(|arrival| arrival.entry.1 < entry.stamp)
        .partition(|arrival| entry.has_exemption(Exemption::new(arrival.entry.0)));
    if candidates.is_empty() {
        candidates = excluded;
    }
    // The author has shown one of them, so the causal order matters only if they differ.
    if candidates.iter().any(|arrival| arrival.origin != candidates[0].origin) {
        for arrival in std::mem::take(&mut candidates) {
            match past.follows(entry.dot, arrival.entry)? {
                Some(follows) => candidates.extend(follows.then_some(arrival)),
                None => return Ok(Origin::Unknown),
            }
        }
    }
    let has_other_create = candidates.iter().any(|other| other.is_create && other.origin == Origin::Other);
    Ok(match candidates.iter().max_by_key(|arrival| (arrival.stamp, arrival.entry)) {
        // That create is later than the one that counts, and the void copy has only merged with its item.
        Some(Arrival { origin: Origin::Void(create), is_create: true, .. })
            if has_other_create && create.birth.generation() > create.target.birth.generation() =>
        {
            Origin::Other
        }
        greatest => greatest.map_or(Origin::Unknown, |arrival| arrival.origin),
    })
}

/// Whether the author of `delete` cannot have shown the item that counts beside that of `create`. Otherwise a user may have
/// deleted one of two. `counted` has the operations on the item that counts.
fn is_only_item<P: CausalPast>(
    delete: Dot,
    create: &VoidCreate,
    counted: &[KeyOperations<'_>],
    past: &P,
) -> Result<bool, P::Error> {
    for (entry, operations) in counted {
        if operations.iter().any(|(_, operation)| operation.effect.is_delete())
            && (entry.dot == create.void_dot || past.follows(delete, (entry.dot, entry.stamp))? == Some(true))
        {
            return Ok(true);
        }
    }
    Ok(past.follows(delete, (create.counted_dot, create.entry_stamps[1]))? == Some(false))
}
