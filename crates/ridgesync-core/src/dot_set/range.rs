//! Consecutive dots of one writer.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::types::range_list::implement_keyed_range;
use crate::{Dot, WriterId};

/// The dots of `writer` from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DotRange {
    /// The author of every dot in the range.
    pub writer: WriterId,
    /// The lowest sequence number, at least 1.
    pub first: u32,
    /// The highest sequence number, from `first` to [`Dot::MAX_SEQUENCE`].
    pub last: u32,
}

impl DotRange {
    /// The range from sequence number 1 to `dot`.
    pub fn up_to(dot: Dot) -> Self {
        Self { writer: dot.writer, first: 1, last: dot.sequence }
    }

    /// The lowest dot.
    pub fn first_dot(self) -> Dot {
        Dot::new(self.writer, self.first)
    }

    /// The highest dot.
    pub fn last_dot(self) -> Dot {
        Dot::new(self.writer, self.last)
    }

    /// The number of dots.
    pub fn count_dots(self) -> u32 {
        self.last - self.first + 1
    }

    /// Whether `first` and `last` are within their bounds.
    pub fn is_valid(self) -> bool {
        1 <= self.first && self.first <= self.last && self.last <= Dot::MAX_SEQUENCE
    }

    /// A set's hash is the wrapping sum of this over its ranges. The terms of adjacent ranges add up to the term of
    /// their union, so the sum does not depend on how the set is divided.
    #[inline]
    pub(super) fn compute_hash(self) -> u128 {
        let hash_prefix = |length: u32| {
            let mut bytes = [0; 12];
            bytes[..8].copy_from_slice(&self.writer.0.to_le_bytes());
            bytes[8..].copy_from_slice(&length.to_le_bytes());
            if length == 0 { 0 } else { xxh3_128(&bytes) }
        };
        hash_prefix(self.last).wrapping_sub(hash_prefix(self.first - 1))
    }
}

impl From<Dot> for DotRange {
    fn from(dot: Dot) -> Self {
        Self { writer: dot.writer, first: dot.sequence, last: dot.sequence }
    }
}

implement_keyed_range!(DotRange, writer: WriterId);
