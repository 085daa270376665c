//! The messages that find the notices that a peer lacks.

use serde::{Deserialize, Serialize};

/// The number of keys in a range, and their wrapping sum.
pub type Fingerprint = (u32, u64);

/// The keys that equal `prefix` without their lowest `shift` bits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRange {
    pub prefix: u64,
    pub shift: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeStatement {
    /// The sender's fingerprint of each bucket of the range.
    Buckets(Vec<Fingerprint>),
    /// All of the sender's keys in the range.
    Keys(Vec<u64>),
}

/// One turn. The receiver answers if it has `statements` or a `postponed_key`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NoticeRanges {
    pub statements: Vec<(KeyRange, RangeStatement)>,
    /// The receiver's listed keys that the sender lacks.
    pub missing_keys: Vec<u64>,
    /// The start of the lowest range that the sender describes only in a later turn.
    pub postponed_key: Option<u64>,
}
