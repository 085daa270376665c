//! The messages by which a device offers new entries instead of pushing them. Sets are in the plain encoding.

use serde::{Deserialize, Serialize};

use crate::DeviceId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OfferMessage {
    /// The other devices with which the sender has a live session on a local link. It replaces the last list.
    LocalPeers(Vec<DeviceId>),
    /// The sender has got these entries from one of the receiver's local peers, and pushes them only on request.
    Offered(#[serde(with = "serde_bytes")] Vec<u8>),
    /// These offered entries have not arrived in time.
    Missing(#[serde(with = "serde_bytes")] Vec<u8>),
}
