//! Identifiers and stamps.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A text does not have the form of the identifier that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a {kind}: expected {form}")]
pub struct ParseIdError {
    text: String,
    kind: &'static str,
    form: &'static str,
}

impl ParseIdError {
    pub(crate) fn new(text: &str, kind: &'static str, form: &'static str) -> Self {
        Self { text: text.to_owned(), kind, form }
    }
}

/// The index of a device in the fleet's register, at most [`DeviceId::MAX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceId(pub u32);

impl DeviceId {
    /// The largest index that fits in a [`BoardId`].
    pub const MAX: Self = Self((1 << 24) - 1);
}

/// One run of one device. Writers sort by device, and then by *run*: a 14-bit ordinal and a random 26-bit nonce.
///
/// A run's ordinal exceeds that of every writer of its device that the replica knows. So only a restored, cloned or
/// emptied disk can repeat an ordinal, and the nonce then keeps it from reusing a dot.
///
/// The number has the device in bits 32 to 55, the low 32 bits of the run below it, and the high 8 above it. Versions
/// up to 0.3 drew the low 32 bits at random and left the high 8 at zero, so their writers sort first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// The width of a run.
    pub const RUN_BITS: u32 = 40;
    /// The width of a nonce.
    pub const NONCE_BITS: u32 = 26;
    /// The ordinal of a device's first run. The runs below it are those of [`WriterId::new`].
    pub const FIRST_ORDINAL: u32 = 1 << (u32::BITS - Self::NONCE_BITS);
    /// From this ordinal on, after 16,319 runs that commit, runs are drawn at random and no longer sort by age.
    pub const MAX_ORDINAL: u32 = (1 << (Self::RUN_BITS - Self::NONCE_BITS)) - 1;

    /// A writer of `device` that has no ordinal, and sorts before those that have one.
    pub fn new(device: DeviceId, run: u32) -> Self {
        Self::from_run(device, run.into())
    }

    /// Combines `device` and the low [`WriterId::RUN_BITS`] of `run`.
    #[inline]
    pub fn from_run(device: DeviceId, run: u64) -> Self {
        Self(run >> 32 << 56 | u64::from(device.0 & DeviceId::MAX.0) << 32 | run & u64::from(u32::MAX))
    }

    /// Combines `device`, `ordinal` and the low [`WriterId::NONCE_BITS`] of `nonce`.
    pub fn from_ordinal(device: DeviceId, ordinal: u32, nonce: u64) -> Self {
        Self::from_run(device, u64::from(ordinal) << Self::NONCE_BITS | nonce & ((1 << Self::NONCE_BITS) - 1))
    }

    /// A writer for a new run of `device`, whose highest known writer is `latest`.
    pub fn create_successor(device: DeviceId, latest: Option<Self>, random: u64) -> Self {
        match latest.map_or(0, |writer| writer.ordinal() + 1) {
            ordinal @ ..=Self::MAX_ORDINAL => {
                Self::from_ordinal(device, ordinal.max(Self::FIRST_ORDINAL), random)
            }
            _ => Self::from_run(device, random),
        }
    }

    /// The device that this writer ran on.
    #[inline]
    pub fn device(self) -> DeviceId {
        DeviceId((self.0 >> 32) as u32 & DeviceId::MAX.0)
    }

    /// What tells this writer from the device's others.
    #[inline]
    pub fn run(self) -> u64 {
        self.0 >> 56 << 32 | self.0 & u64::from(u32::MAX)
    }

    /// The high bits of the run.
    #[inline]
    pub fn ordinal(self) -> u32 {
        (self.run() >> Self::NONCE_BITS) as u32
    }

    /// Whether the ordinal gives the writer's age among those of its device.
    pub fn has_ordinal(self) -> bool {
        self.ordinal() >= Self::FIRST_ORDINAL
    }

    #[inline]
    fn get_sort_key(self) -> u64 {
        u64::from(((self.0 >> 32) as u32).rotate_left(8)) << 32 | self.0 & u64::from(u32::MAX)
    }
}

impl Ord for WriterId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_sort_key().cmp(&other.get_sort_key())
    }
}

impl PartialOrd for WriterId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The identity of one entry, and the transaction id that clients see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Dot {
    /// The author.
    pub writer: WriterId,
    /// Counts the author's entries from 1 to [`Dot::MAX_SEQUENCE`], without holes.
    pub sequence: u32,
}

impl Dot {
    /// The largest sequence number. Its successor still fits in 32 bits.
    pub const MAX_SEQUENCE: u32 = u32::MAX - 1;

    /// Combines `writer` and `sequence`.
    pub fn new(writer: WriterId, sequence: u32) -> Self {
        Self { writer, sequence }
    }

    /// Whether `sequence` is within its bounds.
    pub fn is_valid(self) -> bool {
        (1..=Self::MAX_SEQUENCE).contains(&self.sequence)
    }
}

impl fmt::Display for Dot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{}", self.writer.0, self.sequence)
    }
}

impl FromStr for Dot {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let parse_dot = || {
            let (writer, sequence) = text.split_once('-')?;
            Some(Self::new(WriterId(u64::from_str_radix(writer, 16).ok()?), sequence.parse().ok()?))
        };
        parse_dot().filter(|dot| dot.is_valid()).ok_or_else(|| ParseIdError {
            text: text.to_owned(),
            kind: "transaction id",
            form: "a hexadecimal writer, '-' and a positive sequence number",
        })
    }
}

/// A board: its creator's device in the high 24 bits, then a counter with a random 40-bit start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BoardId(pub u64);

impl BoardId {
    /// The width of the counter.
    pub const COUNTER_BITS: u32 = 40;

    /// The top 16 bits of the counter of each restricted board.
    const RESTRICTED_MARKER: u64 = 0xe5c3;
    const UNMARKED_BITS: u32 = Self::COUNTER_BITS - 16;

    /// The id of a new board. The marker replaces the top bits of `counter` if `is_restricted`, and is otherwise avoided.
    pub(crate) fn with_restriction(creator: DeviceId, counter: u64, is_restricted: bool) -> Self {
        let unmarked_bits = counter & ((1 << Self::UNMARKED_BITS) - 1);
        match Self::new(creator, counter) {
            _ if is_restricted => {
                Self::new(creator, Self::RESTRICTED_MARKER << Self::UNMARKED_BITS | unmarked_bits)
            }
            board if board.has_restricted_marker() => Self(board.0 ^ 1 << (Self::COUNTER_BITS - 1)),
            board => board,
        }
    }

    /// True of each board whose first name is [sealed](crate::items::SEALED_PREFIX). Of the other boards, it is true only of
    /// one in 65,536 of those that releases before 0.7.0 have created.
    pub fn has_restricted_marker(self) -> bool {
        self.counter() >> Self::UNMARKED_BITS == Self::RESTRICTED_MARKER
    }

    /// Combines `creator` and the low 40 bits of `counter`.
    #[inline]
    pub fn new(creator: DeviceId, counter: u64) -> Self {
        Self(u64::from(creator.0) << Self::COUNTER_BITS | counter & ((1 << Self::COUNTER_BITS) - 1))
    }

    /// The device that created the board.
    #[inline]
    pub fn creator(self) -> DeviceId {
        DeviceId((self.0 >> Self::COUNTER_BITS) as u32)
    }

    /// What tells this board from its creator's others.
    #[inline]
    pub fn counter(self) -> u64 {
        self.0 & ((1 << Self::COUNTER_BITS) - 1)
    }
}

impl fmt::Display for BoardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for BoardId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let is_well_formed = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| is_well_formed).map(Self).ok_or_else(|| ParseIdError {
            text: text.to_owned(),
            kind: "board id",
            form: "16 hexadecimal digits",
        })
    }
}

/// Uses the text that clients see in human-readable formats, and the derived form in binary ones.
macro_rules! serialize_as_text {
    ($($name:ident),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => serializer.collect_str(self),
                    false => Self::serialize(self, serializer),
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match deserializer.is_human_readable() {
                    true => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
                    false => Self::deserialize(deserializer),
                }
            }
        }
    )*};
}

pub(crate) use serialize_as_text;

serialize_as_text!(Dot, BoardId);
