//! The messages that transfer a large table of stamp bounds in buckets.

use serde::{Deserialize, Serialize};

use super::SetRef;
use crate::items::bound_rows::{Row, TaskHash};
use crate::{DotSet, Stamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowsMessage {
    Offer(RowsOffer),
    /// The indexes of buckets.
    Request(Vec<u8>),
    /// The next requested bucket.
    Bucket(Bucket),
    /// Ends the transfer. The next statement is a change of the offered rows.
    Accepted,
    /// Ends the transfer. The next statement has a floor in place of most rows.
    Declined,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowsOffer {
    /// The entries that the rows and the floor bound.
    pub cut: SetRef<DotSet>,
    pub floor: Stamp,
    pub row_count: u32,
    /// Eight bytes for each bucket.
    pub digests: Vec<[u8; 8]>,
}

/// The tasks in one range of hashes, grouped by their rows. Both levels ascend.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bucket(pub Vec<(Row, Vec<TaskHash>)>);
