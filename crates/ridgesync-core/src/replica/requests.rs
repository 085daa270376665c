//! What became of each `request_id`, so that a client can repeat or cancel a request whose response it lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Replica;
use super::log::append_entry;
use super::staging::Staging;
use crate::duplicates::{list_announced_requests, may_come_from};
use crate::entry::RequestHash;
use crate::error::{ReplicaError, check_limit};
use crate::items::Operation;
use crate::store::{Store, StoreError, Table};
use crate::types::request_identity::RequestIdentity;
use crate::types::serialization::serialize;
use crate::{AlertId, BoardId, DeviceId, Dot, DotSet, Entry, EntryRef, WriterId};

/// The longest `request_id`, in bytes.
pub const MAX_REQUEST_ID_LENGTH: usize = 256;

/// The final outcome of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum RequestOutcome {
    /// It committed a transaction.
    Committed {
        /// The transaction.
        id: Dot,
    },
    /// It created a board.
    BoardCreated {
        /// The board.
        id: BoardId,
    },
    /// It sent an alert.
    AlertSent {
        /// The alert.
        id: AlertId,
    },
    /// It has written nothing, and is refused if it still arrives.
    Cancelled,
}

impl RequestOutcome {
    /// The error for a request of another kind that has the same `request_id`.
    pub(super) fn into_error(self, request_id: &str) -> ReplicaError {
        let effect = match self {
            Self::Committed { id } => format!("committed transaction {id}"),
            Self::BoardCreated { id } => format!("created board {id}"),
            Self::AlertSent { id } => format!("sent alert {id}"),
            Self::Cancelled => return ReplicaError::RequestCancelled(request_id.to_owned()),
        };
        ReplicaError::InvalidRequest(format!("request_id {request_id:?} has already {effect}"))
    }

    /// A transaction is stored as its dot, a board as its id and the sequence number 0, an alert as its nonce, the
    /// sequence number `u32::MAX` and its sender, and a cancellation as no bytes.
    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Committed { id } => serialize(&id),
            Self::BoardCreated { id } => serialize(&(id.0, 0u32)),
            Self::AlertSent { id } => serialize(&(id.get_nonce(), u32::MAX, id.sender())),
            Self::Cancelled => Vec::new(),
        }
    }

    fn from_bytes(bytes: &[u8]) -> postcard::Result<Self> {
        if bytes.is_empty() {
            return Ok(Self::Cancelled);
        }
        let (numbers, rest) = postcard::take_from_bytes(bytes)?;
        Ok(match numbers {
            (nonce, u32::MAX) => {
                Self::AlertSent { id: AlertId::new(postcard::from_bytes::<DeviceId>(rest)?, nonce) }
            }
            (board, 0) => Self::BoardCreated { id: BoardId(board) },
            (writer, sequence) => Self::Committed { id: Dot::new(WriterId(writer), sequence) },
        })
    }
}

impl<S: Store> Replica<S> {
    /// Returns the outcome of `request_id`. If no such request has taken effect, this stages its cancellation,
    /// so that a copy that is still on its way cannot change the answer.
    pub fn resolve_request(&mut self, request_id: &str) -> Result<RequestOutcome, ReplicaError> {
        if let Some(outcome) = self.find_request(request_id)? {
            return Ok(outcome);
        }
        self.run_staged(|staging, _| record_request(staging, Some(request_id), RequestOutcome::Cancelled))?;
        Ok(RequestOutcome::Cancelled)
    }

    /// Returns the outcome of `request_id`, or `None` if no such request has arrived so far.
    pub fn find_request(&mut self, request_id: &str) -> Result<Option<RequestOutcome>, ReplicaError> {
        self.find_request_with(request_id, &[])
    }

    /// Like [`Replica::find_request`], for a transaction with `operations`. They tell it from another request of which
    /// a release before 0.7 has left only the hash.
    pub fn find_request_with(
        &mut self,
        request_id: &str,
        operations: &[Operation],
    ) -> Result<Option<RequestOutcome>, ReplicaError> {
        if request_id.is_empty() {
            let message = "request_id is \"\": expected at least 1 byte, or no request_id";
            return Err(ReplicaError::InvalidRequest(message.to_owned()));
        }
        check_limit("request_id length", request_id.len(), MAX_REQUEST_ID_LENGTH)?;
        Ok(self.run_staged(|staging, _| {
            let recorded = read_outcome(staging, request_id.as_bytes())?;
            // A cancellation is void if the request took effect before a restore.
            if recorded.is_some_and(|outcome| outcome != RequestOutcome::Cancelled) {
                return Ok(recorded);
            }
            match find_returned_request(staging, request_id, operations)? {
                None => Ok(find_returned_board(staging, request_id)?.or(recorded)),
                returned => Ok(returned),
            }
        })?)
    }
}

/// The outcome under `key`. Under a `request_id` it is one that this disk has given.
pub fn read_outcome(staging: &Staging<impl Store>, key: &[u8]) -> Result<Option<RequestOutcome>, StoreError> {
    let describe_damage =
        |error| StoreError::Damaged(format!("request_id {:?}: {error}", String::from_utf8_lossy(key)));
    let value = staging.store.get_value(Table::Requests, key)?;
    value.map(|bytes| RequestOutcome::from_bytes(&bytes).map_err(describe_damage)).transpose()
}

/// The transaction or the alert of `request_id` on a disk that was since replaced.
fn find_returned_request(
    staging: &Staging<impl Store>,
    request_id: &str,
    operations: &[Operation],
) -> Result<Option<RequestOutcome>, StoreError> {
    let identity = RequestIdentity::new(request_id);
    if let Some(outcome) = read_outcome(staging, &create_identity_key(identity))? {
        return Ok(Some(outcome));
    }
    // An earlier release has written this one. It counts unless anything shows that it has another id.
    let Some(outcome) = read_outcome(staging, &create_identity_key(identity.hash.into()))? else {
        return Ok(None);
    };
    let mut is_match = list_recorded_requests(staging, |other| other == outcome)?.is_empty();
    match outcome {
        RequestOutcome::Committed { id } if !operations.is_empty() => staging
            .store
            .scan_entries(&[id.into()], &mut |entry| is_match &= may_come_from(entry, operations))?,
        RequestOutcome::AlertSent { id } => {
            let content = staging.state.alerts().get_thread(id).and_then(|thread| thread.content());
            is_match &= content.is_none_or(|content| {
                AlertId::from_request(id.sender(), request_id, &content.boards, &content.text) == id
            });
        }
        _ => {}
    }
    Ok(is_match.then_some(outcome))
}

/// Commits an entry without operations on the new `board`, by which a restored device learns `request_id` again.
pub fn publish_board_request(
    staging: &mut Staging<impl Store>,
    request_id: &str,
    board: BoardId,
) -> Result<(), StoreError> {
    let stamp = staging.state.issue_stamp(staging.wall_s);
    let identity = RequestIdentity::new(request_id).derive_board_identity();
    append_entry(staging, stamp, Some(identity), &[(board, Vec::new())]).map(drop)
}

/// The board of `entry`, if [`publish_board_request`] has written it.
pub fn find_created_board(entry: EntryRef<'_>) -> Option<BoardId> {
    entry.slices().next().filter(|(_, slice)| slice.is_empty()).map(|(board, _)| board)
}

/// The board that `request_id` created on a disk that was since replaced.
fn find_returned_board(
    staging: &Staging<impl Store>,
    request_id: &str,
) -> Result<Option<RequestOutcome>, StoreError> {
    let identity = RequestIdentity::new(request_id).derive_board_identity();
    let extended = read_outcome(staging, &create_identity_key(identity))?;
    let Some(RequestOutcome::Committed { id }) =
        extended.or(read_outcome(staging, &create_identity_key(identity.hash.into()))?)
    else {
        return Ok(None);
    };
    let mut outcome = None;
    staging.store.scan_entries(&[id.into()], &mut |entry| {
        outcome = find_created_board(entry).map(|id| RequestOutcome::BoardCreated { id })
    })?;
    let has_other_id = extended.is_none()
        && outcome.is_some()
        && !list_recorded_requests(staging, |other| Some(other) == outcome)?.is_empty();
    Ok(outcome.filter(|_| !has_other_id))
}

/// The outcomes that satisfy `is_selected` and whose whole `request_id` this device has. It reads every request.
pub fn list_recorded_requests(
    staging: &Staging<impl Store>,
    is_selected: impl Fn(RequestOutcome) -> bool,
) -> Result<Vec<(RequestOutcome, RequestIdentity)>, StoreError> {
    let mut requests = Vec::new();
    staging.store.scan_table(Table::Requests, &mut |key, value| {
        if let (Ok(request_id), Ok(outcome)) = (str::from_utf8(key), RequestOutcome::from_bytes(value))
            && is_selected(outcome)
        {
            requests.push((outcome, RequestIdentity::new(request_id)));
        }
    })?;
    Ok(requests)
}

pub fn record_request(
    staging: &mut Staging<impl Store>,
    request_id: Option<&str>,
    outcome: RequestOutcome,
) -> Result<(), StoreError> {
    let Some(request_id) = request_id else { return Ok(()) };
    staging.store.put_value(Table::Requests, request_id.as_bytes(), Some(&outcome.to_bytes()))
}

/// Records the requests of those `entries` that this device committed on a disk that was since replaced.
pub fn index_requests(staging: &mut Staging<impl Store>, entries: &[Entry]) -> Result<(), StoreError> {
    let device = staging.state.device();
    for entry in entries.iter().filter(|entry| entry.dot.writer.device() == device) {
        let own = entry.as_ref().get_request_identity().map(|identity| (entry.dot, identity));
        let announced =
            list_announced_requests(entry.as_ref()).into_iter().map(|(id, hash)| (id, hash.into()));
        for (id, identity) in announced.chain(own) {
            index_request(staging, identity, RequestOutcome::Committed { id })?;
        }
    }
    Ok(())
}

/// The transactions with a `request_id` whose entries lack its hash, ascending. Release 0.3 has committed those.
pub fn list_requests_without_hash(
    staging: &Staging<impl Store>,
) -> Result<Vec<(Dot, RequestHash)>, StoreError> {
    let recorded = list_recorded_requests(staging, |_| true)?.into_iter();
    let hashes = BTreeMap::from_iter(recorded.filter_map(|(outcome, identity)| match outcome {
        RequestOutcome::Committed { id } => Some((id, identity.hash)),
        _ => None,
    }));
    let (dots, mut requests) = (DotSet::from_iter(hashes.keys().copied()), Vec::new());
    staging.store.scan_dots(&dots, &mut |entry| {
        // The placeholder of a written-off entry has no slices.
        if entry.is_whole() && entry.request_hash().is_none() && entry.slices().next().is_some() {
            requests.push((entry.dot, hashes[&entry.dot]));
        }
    })?;
    Ok(requests)
}

/// Records the `outcome` of a request of which only the `identity` is known, unless that has one.
pub fn index_request(
    staging: &mut Staging<impl Store>,
    identity: RequestIdentity,
    outcome: RequestOutcome,
) -> Result<(), StoreError> {
    let key = create_identity_key(identity);
    if staging.store.get_value(Table::Requests, &key)?.is_none() {
        staging.store.put_value(Table::Requests, &key, Some(&outcome.to_bytes()))?;
    }
    Ok(())
}

/// The key of a request of which only the `identity` is known. It is not UTF-8, so it is no `request_id`.
fn create_identity_key(identity: RequestIdentity) -> Vec<u8> {
    let words = std::iter::once(identity.hash.0 | 0xff << 56).chain(identity.extension);
    words.flat_map(u64::to_be_bytes).collect()
}
