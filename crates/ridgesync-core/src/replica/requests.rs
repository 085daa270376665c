//! What became of each `request_id`, so that a client can repeat or cancel a request whose response it lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Replica;
use super::log::append_entry;
use super::staging::Staging;
use crate::duplicates::list_announced_requests;
use crate::entry::RequestHash;
use crate::error::{ReplicaError, check_limit};
use crate::store::{Store, StoreError, Table};
use crate::types::serialization::serialize;
use crate::{AlertId, BoardId, DeviceId, Dot, DotSet, Entry, WriterId};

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
        if request_id.is_empty() {
            let message = "request_id is \"\": expected at least 1 byte, or no request_id";
            return Err(ReplicaError::InvalidRequest(message.to_owned()));
        }
        check_limit("request_id length", request_id.len(), MAX_REQUEST_ID_LENGTH)?;
        Ok(self.run_staged(|staging, _| {
            let mut value = staging.store.get_value(Table::Requests, request_id.as_bytes())?;
            // A cancellation is void if the transaction was committed before a restore.
            if value.as_ref().is_none_or(Vec::is_empty) {
                let key = create_hash_key(RequestHash::new(request_id));
                value = staging.store.get_value(Table::Requests, &key)?.or(value);
            }
            if value.as_ref().is_none_or(Vec::is_empty)
                && let Some(id) = find_returned_board(staging, request_id)?
            {
                return Ok(Some(RequestOutcome::BoardCreated { id }));
            }
            let describe_damage = |error| StoreError::Damaged(format!("request_id {request_id:?}: {error}"));
            value.map(|bytes| RequestOutcome::from_bytes(&bytes).map_err(describe_damage)).transpose()
        })?)
    }
}

/// Commits an entry without operations on the new `board`, by which a restored device learns `request_id` again.
pub fn publish_board_request(
    staging: &mut Staging<impl Store>,
    request_id: &str,
    board: BoardId,
) -> Result<(), StoreError> {
    let stamp = staging.state.issue_stamp(staging.wall_s);
    append_entry(staging, stamp, Some(hash_board_request(request_id)), &[(board, Vec::new())]).map(drop)
}

/// The board that `request_id` created on a disk that was since replaced.
fn find_returned_board(
    staging: &Staging<impl Store>,
    request_id: &str,
) -> Result<Option<BoardId>, StoreError> {
    let value = staging.store.get_value(Table::Requests, &create_hash_key(hash_board_request(request_id)))?;
    let mut board = None;
    if let Some(Ok(RequestOutcome::Committed { id })) = value.as_deref().map(RequestOutcome::from_bytes) {
        staging
            .store
            .scan_entries(&[id.into()], &mut |entry| board = entry.slices().next().map(|(board, _)| board))?;
    }
    Ok(board)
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
        let own = entry.as_ref().request_hash().map(|hash| (entry.dot, hash));
        for (id, hash) in list_announced_requests(entry.as_ref()).into_iter().chain(own) {
            index_request(staging, hash, RequestOutcome::Committed { id })?;
        }
    }
    Ok(())
}

/// The transactions with a `request_id` whose entries lack its hash, ascending. Release 0.3 has committed those.
pub fn list_requests_without_hash(
    staging: &Staging<impl Store>,
) -> Result<Vec<(Dot, RequestHash)>, StoreError> {
    let mut hashes = BTreeMap::new();
    staging.store.scan_table(Table::Requests, &mut |key, value| {
        if let (Ok(request_id), Ok(RequestOutcome::Committed { id })) =
            (str::from_utf8(key), RequestOutcome::from_bytes(value))
        {
            hashes.insert(id, RequestHash::new(request_id));
        }
    })?;
    let (dots, mut requests) = (DotSet::from_iter(hashes.keys().copied()), Vec::new());
    staging.store.scan_dots(&dots, &mut |entry| {
        // The placeholder of a written-off entry has no slices.
        if entry.is_whole() && entry.request_hash().is_none() && entry.slices().next().is_some() {
            requests.push((entry.dot, hashes[&entry.dot]));
        }
    })?;
    Ok(requests)
}

/// Records the `outcome` of a request of which only the `hash` is known, unless that has one.
pub fn index_request(
    staging: &mut Staging<impl Store>,
    hash: RequestHash,
    outcome: RequestOutcome,
) -> Result<(), StoreError> {
    let key = create_hash_key(hash);
    if staging.store.get_value(Table::Requests, &key)?.is_none() {
        staging.store.put_value(Table::Requests, &key, Some(&outcome.to_bytes()))?;
    }
    Ok(())
}

fn hash_board_request(request_id: &str) -> RequestHash {
    RequestHash::new(request_id).derive_hash(0)
}

/// The key of a request of which only the hash is known. It is not UTF-8, so it is no `request_id`.
fn create_hash_key(hash: RequestHash) -> [u8; 8] {
    (hash.0 | 0xff << 56).to_be_bytes()
}
