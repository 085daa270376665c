//! The messages about blocked tablets' requests and their bundles.

use serde::{Deserialize, Serialize};

use crate::DeviceId;
use crate::state::{BundleId, FallbackNeed, FallbackVersion, FlowPart};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FallbackMessage {
    Statement(Box<Statement>),
    Part(FlowPart),
    /// The sender has processed this many of the other messages, and has nothing more to send.
    Settled(u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub requester: DeviceId,
    pub status: FlowStatus,
    pub hop_count: u8,
    pub lifetime_s: u64,
    /// The first statement of an open attempt has it, unless the receiver has named that attempt.
    pub need: Option<FallbackNeed>,
}

/// What a device has and takes for one request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowStatus {
    pub version: FallbackVersion,
    pub is_open: bool,
    /// Its bundle, and the offset at which that continues. Without one it takes any from its start.
    pub position: Option<(BundleId, u32)>,
    /// It takes the bytes below this offset.
    pub max_end: u32,
}
