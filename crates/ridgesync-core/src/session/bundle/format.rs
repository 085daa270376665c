//! The bytes of a bundle: records, each a LEB128 length and a [`Record`] in postcard encoding.
//!
//! Entries, slots and sets have the bulk and plain encodings. A change of these needs a new version of the bundle format.

use serde::{Deserialize, Serialize};

use super::custody::CustodyHeader;
use crate::items::stamp_bounds::BoundsChange;
use crate::session::sets::{Encoding, WireSet};
use crate::state::ArchiveTime;
use crate::types::serialization::serialize;
use crate::varint::{Reader, write_prefixed};
use crate::{BoardId, DecodeError, DeviceId, SignedNotice, Stamp};

/// The most bytes of a bundle, and of its entries and slots before compression. An import holds them in memory.
pub const MAX_BUNDLE_LENGTH: usize = 512 << 20;

/// `Header` is the first record, and `End` the last.
#[derive(Serialize, Deserialize)]
pub(super) enum Record<'a> {
    Header(Box<Header>),
    /// See [`crate::alerts::AlertBatch::encode`].
    Alerts(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A frame of a response to `Names`.
    Labels(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A bulk frame of whole entries.
    Entries(#[serde(with = "serde_bytes")] &'a [u8]),
    /// A bulk piece of the snapshots.
    Slots(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Shows that no record is missing.
    End,
}

/// Its sets are results of [`encode_set`].
#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub source: DeviceId,
    pub is_archive: bool,
    /// The source's wall clock, in Unix seconds.
    pub time_s: u64,
    pub notices: Vec<SignedNotice>,
    pub archived: Vec<u8>,
    pub archive_time: Option<ArchiveTime>,
    /// Stamp bounds, and their cut against `archived`.
    pub bounds: (BoundsChange, Vec<u8>),
    /// The boards whose snapshots the source takes.
    pub needed_boards: Vec<u8>,
    pub custody: CustodyHeader,
    /// See [`super::ReplyTarget::encode`].
    pub reply_target: Option<Vec<u8>>,
    pub snapshots: Option<SnapshotHeader>,
}

/// The fields of a [`crate::state::SnapshotCut`], and the heads of each board, ascending by board.
#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotHeader {
    /// Against [`Header::archived`].
    pub cut: Vec<u8>,
    pub stamp: Stamp,
    pub write_offs: Vec<u8>,
    pub dependencies: Vec<u8>,
    pub heads: Vec<(BoardId, Vec<u8>)>,
    /// See [`crate::state::StagingOptions::is_from_holder`].
    pub is_from_holder: bool,
    /// The fields of a [`crate::state::ForeignWrites`]. The dots are against [`Header::archived`].
    pub foreign_writes: (Vec<u8>, Vec<u8>),
}

impl<'a> Record<'a> {
    pub fn write(&self, output: &mut Vec<u8>) {
        write_prefixed(output, &serialize(self));
    }

    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        postcard::from_bytes(reader.read_prefixed()?)
            .map_err(|_| DecodeError::Malformed("a record does not follow the bundle format"))
    }
}

/// The device that has written the bundle which begins with `start`. That is [`Header::source`], the first field of the first record.
pub fn read_bundle_source(start: &[u8]) -> Result<DeviceId, DecodeError> {
    match postcard::take_from_bytes::<(u64, u32, DeviceId)>(start) {
        Ok(((_length, 0, source), _)) => Ok(source),
        _ => Err(DecodeError::Malformed("a bundle does not start with its header")),
    }
}

pub(super) fn encode_set<Set: WireSet>(set: &Set, reference: &Set) -> Vec<u8> {
    set.encode(reference, Encoding::Plain)
}

pub(super) fn decode_set<Set: WireSet>(bytes: &[u8], reference: &Set) -> Result<Set, DecodeError> {
    Set::decode(bytes, reference, Encoding::Plain)
}
