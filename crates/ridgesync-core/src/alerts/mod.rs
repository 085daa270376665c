//! Alerts: short immutable records outside the causal order, and their acknowledgements. See `docs/internals/alerts.md`.
//!
//! An alert and its acknowledgements form a *thread*, and each of them is a *record*. Devices merge records as a set.
//! Nothing here reads or changes a board, and no wall clock decides what is kept or sent.

mod batch;
mod eviction;
mod id;
mod log;
mod order;
mod recovery;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::batch::{AlertBatch, BatchBuilder, RecordKey};
pub(crate) use self::eviction::{Capacity, Holder, LIFETIME_S};
pub use self::id::AlertId;
pub(crate) use self::log::{AlertChange, AlertEvent, AlertLog, LogPosition, Record, Thread};
pub(crate) use self::order::{Order, RankScope};
pub use self::recovery::MirroredAlerts;
use crate::BoardSet;
use crate::types::request_identity::{self, RequestIdentity};
use crate::types::serialization::compute_hash;

/// The longest text of an alert, in bytes.
pub const MAX_ALERT_TEXT_LENGTH: usize = 1_024;

/// The most boards of an alert.
pub const MAX_ALERT_BOARD_COUNT: usize = 1_024;

/// A device may send this many alerts at once, and then one per [`SEND_INTERVAL_S`].
pub(crate) const MAX_BURST_COUNT: u64 = 1_000;
pub(crate) const SEND_INTERVAL_S: u64 = 5;

/// The most alerts of a tablet that no archive has. It evicts none of them.
pub(crate) const MAX_UNARCHIVED_COUNT: usize = 2_048;

/// What the sender has written. Of two with one id, which a retry on a restored disk causes, the lesser counts.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Content {
    pub sent_at_s: u64,
    pub order: Order,
    #[serde(with = "request_identity::optional")]
    pub request: Option<RequestIdentity>,
    pub boards: BoardSet,
    pub text: Arc<str>,
}

impl Content {
    fn get_version(&self) -> (u64, u64) {
        (
            self.sent_at_s,
            if self.has_bounds() { compute_hash(&self.order) } else { self.order.counter.into() },
        )
    }
}

/// Alerts and acknowledgements from a peer.
#[derive(Clone, Debug)]
pub struct AlertDelivery(pub(crate) AlertBatch);

/// Why a replica refuses to send or to acknowledge an alert.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum AlertError {
    /// The device does not list the alert.
    #[error("alert {0} is not on this device's boards, and was not sent here")]
    NotFound(AlertId),
    /// The device has sent too many alerts in a short time.
    #[error(
        "the alert rate exceeds the limit of {MAX_BURST_COUNT} at once and then one per {SEND_INTERVAL_S} s: retry in {retry_after_s} s"
    )]
    RateExceeded {
        /// The time until the next alert is accepted.
        retry_after_s: u64,
    },
    /// A repeated `request_id` differs from the first.
    #[error(
        "request_id has already sent alert {0}, with other boards or another text: nothing was sent, so use a new request_id"
    )]
    RequestReused(AlertId),
    /// No peer would accept a session with the device.
    #[error("this device is revoked, so no alert can leave it")]
    DeviceRevoked,
}

impl AlertError {
    /// The error code of the HTTP API.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotFound(_) => "not_found",
            Self::RateExceeded { .. } => "limit_exceeded",
            Self::RequestReused(_) => "invalid_request",
            Self::DeviceRevoked => "device_revoked",
        }
    }
}
