//! The messages by which archives agree on a chain of epochs.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::epochs::{EpochId, EpochRecord};
use crate::versions::EpochNumber;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EpochMessage {
    /// The sender's last sealed epoch, and the flags of [`ArchiveStatus`](crate::epochs::ArchiveStatus).
    Status { head: (EpochNumber, EpochId), is_ready: bool, needs_epoch: bool },
    /// Asks for the records after the first of these epochs that the receiver has. At most one request is open.
    Request(Vec<(EpochNumber, EpochId)>),
    /// Answers a request with consecutive records, of which the first follows the epoch `parent`.
    Records { parent: (EpochNumber, EpochId), records: Vec<Arc<EpochRecord>> },
}
