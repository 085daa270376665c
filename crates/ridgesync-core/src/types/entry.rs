//! Entries: one transaction as a header and one slice per board.
//!
//! The body is the same in memory, on disk and in bulk frames:
//!
//! ```text
//! 80 00         only in a trimmed entry with header dots
//! varint        0 for a trimmed entry without header dots, otherwise 1 + their count
//! header dots   (writer: u64 LE, sequence: varint): the tags, then the dependencies, ascending
//! slices        (board: u64 LE, length: varint, operations), ascending by board, to the end
//! ```
//!
//! A *tag* is a header dot with the sequence number 0: an optional [`RequestHash`] and its
//! [extension](super::request_identity), then any [`Exemption`]s. A trimmed entry keeps its tags.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::varint::{Reader, write_prefixed, write_varint};
use crate::{BoardId, DecodeError, Dot, Stamp, WriterId};

/// The largest body that a store or a peer accepts.
pub const MAX_ENTRY_LENGTH: usize = 16 << 20;

/// The bytes that an entry occupies on disk besides its body.
pub(crate) const ENTRY_OVERHEAD_BYTES: u64 = 12;

/// A varint of 0 that is not minimal, so no other body starts with it.
const TAGGED_TRIMMED_PREFIX: [u8; 2] = [0x80, 0];

/// A hash of the `request_id` of a transaction, under which its copies are looked up. Different ids can have one hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestHash(pub(crate) u64);

impl RequestHash {
    /// The width.
    pub(crate) const BIT_COUNT: u32 = 48;

    /// Hashes `request_id`.
    pub fn new(request_id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(request_id.as_bytes()) >> (u64::BITS - Self::BIT_COUNT))
    }

    /// The hash of an entry that belongs to this request: `index` is 0 for the creation of a board, and counts the
    /// compensations of release 0.5 from 1.
    pub(crate) fn derive_hash(self, index: u64) -> Self {
        Self(
            crate::types::serialization::compute_hash(&(u8::MAX, self.0, index))
                >> (u64::BITS - Self::BIT_COUNT),
        )
    }

    /// The header dot that stores the hash. No dependency has the sequence number 0.
    pub fn to_header_dot(self) -> Dot {
        Dot::new(WriterId(self.0), 0)
    }

    fn from_header_dot(dot: Dot) -> Option<Self> {
        (dot.sequence == 0 && dot.writer.0 >> Self::BIT_COUNT == 0).then_some(Self(dot.writer.0))
    }
}

/// Says that boards apply an entry as it is, although it would otherwise count as a copy of a void or written-off one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Exemption(u64);

impl Exemption {
    /// The author had excluded the entry `void_dot`.
    pub fn new(void_dot: Dot) -> Self {
        Self::from_subject(&(void_dot.writer.0, void_dot.sequence))
    }

    /// Of the entries that write one item, the author had excluded exactly `void_dots`, which are ascending.
    pub fn for_item(void_dots: &[Dot]) -> Self {
        Self::from_subject(&("item", void_dots))
    }

    /// The author had the versions of a written-off entry from its `reissue`.
    pub fn for_reissue(reissue: Dot) -> Self {
        Self::from_subject(&("reissue", reissue))
    }

    fn from_subject(subject: &impl serde::Serialize) -> Self {
        Self(crate::types::serialization::compute_hash(subject) | 1 << (u64::BITS - 1))
    }

    pub fn to_header_dot(self) -> Dot {
        Dot::new(WriterId(self.0), 0)
    }
}

/// An entry that owns its body. It is *whole* (dependencies and every slice) or *trimmed* (some slices).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The identity.
    pub dot: Dot,
    /// Exceeds the stamps of the predecessor and of the dependencies.
    pub stamp: Stamp,
    /// See the module documentation.
    pub body: Bytes,
}

impl Entry {
    /// Builds a whole entry, or a trimmed one if `dependencies` is `None`. Both lists must be ascending.
    /// [`RequestHash::to_header_dot`] may precede the dependencies.
    pub fn new<'a>(
        dot: Dot,
        stamp: Stamp,
        dependencies: Option<&[Dot]>,
        slices: impl IntoIterator<Item = (BoardId, &'a [u8])>,
    ) -> Self {
        let mut body = Vec::with_capacity(128);
        write_header(&mut body, dependencies.is_some(), dependencies.unwrap_or_default());
        write_slices(&mut body, slices);
        Self { dot, stamp, body: body.into() }
    }

    /// Borrows the entry.
    #[inline]
    pub fn as_ref(&self) -> EntryRef<'_> {
        EntryRef { dot: self.dot, stamp: self.stamp, body: &self.body }
    }
}

/// A borrowed [`Entry`]. Its iterators stop at the first malformed byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryRef<'a> {
    /// The identity.
    pub dot: Dot,
    /// Exceeds the stamps of the predecessor and of the dependencies.
    pub stamp: Stamp,
    /// See the module documentation.
    pub body: &'a [u8],
}

impl<'a> EntryRef<'a> {
    /// Copies the body.
    pub fn to_entry(self) -> Entry {
        Entry { dot: self.dot, stamp: self.stamp, body: Bytes::copy_from_slice(self.body) }
    }

    /// Whether the entry has its dependencies and every slice.
    #[inline]
    pub fn is_whole(self) -> bool {
        self.body.first().is_some_and(|&byte| byte != 0) && !self.body.starts_with(&TAGGED_TRIMMED_PREFIX)
    }

    /// The bytes that the entry takes of a relay budget.
    #[inline]
    pub(crate) fn count_stored_bytes(self) -> u64 {
        self.body.len() as u64 + ENTRY_OVERHEAD_BYTES
    }

    /// The dependencies other than the writer's previous entry. A trimmed entry has none.
    #[inline]
    pub fn dependencies(self) -> impl Iterator<Item = Dot> + 'a {
        self.list_header_dots().skip_while(|dot| dot.sequence == 0)
    }

    /// The hash of the transaction's `request_id`, if it had one. An entry that a release before 0.6 has trimmed has none.
    #[inline]
    pub fn request_hash(self) -> Option<RequestHash> {
        self.list_header_dots().next().and_then(RequestHash::from_header_dot)
    }

    pub(crate) fn has_exemption(self, exemption: Exemption) -> bool {
        self.list_tags().any(|tag| tag == exemption.to_header_dot())
    }

    /// The request identity, if any, and the exemptions.
    #[inline]
    pub(crate) fn list_tags(self) -> impl Iterator<Item = Dot> + 'a {
        self.list_header_dots().take_while(|dot| dot.sequence == 0)
    }

    /// The tags and the dependencies.
    #[inline]
    pub(crate) fn list_header_dots(self) -> impl Iterator<Item = Dot> + 'a {
        let mut reader = self.skip_prefix();
        let count = reader.read_varint().unwrap_or(0);
        (1..count).map_while(move |_| read_dependency(&mut reader).ok())
    }

    /// Each board with its encoded operations, ascending by board.
    #[inline]
    pub fn slices(self) -> impl Iterator<Item = (BoardId, &'a [u8])> + 'a {
        let mut reader = self.skip_dependencies().unwrap_or(Reader::new(&[]));
        std::iter::from_fn(move || read_slice(&mut reader).ok())
    }

    /// A trimmed entry with the slices whose board satisfies `predicate`.
    pub fn trim(self, predicate: impl FnMut(BoardId) -> bool) -> Entry {
        let mut body = Vec::with_capacity(128);
        self.trim_into(&mut body, predicate);
        Entry { dot: self.dot, stamp: self.stamp, body: body.into() }
    }

    /// Like [`EntryRef::trim`], with the body in `buffer`.
    pub fn trim_into(self, buffer: &mut Vec<u8>, predicate: impl FnMut(BoardId) -> bool) -> EntryRef<'_> {
        buffer.clear();
        self.append_trimmed(buffer, predicate);
        EntryRef { dot: self.dot, stamp: self.stamp, body: buffer }
    }

    /// Appends the body that [`EntryRef::trim`] gives.
    #[inline]
    pub(crate) fn append_trimmed(self, output: &mut Vec<u8>, mut predicate: impl FnMut(BoardId) -> bool) {
        write_header(output, false, &SmallVec::<[Dot; 2]>::from_iter(self.list_tags()));
        write_slices(output, self.slices().filter(|(board, _)| predicate(*board)));
    }

    /// The entry with the same header and other `slices`, which must be ascending by board.
    pub fn with_slices<'b>(self, slices: impl IntoIterator<Item = (BoardId, &'b [u8])>) -> Entry {
        let mut body = Vec::with_capacity(self.body.len());
        write_header(&mut body, self.is_whole(), &Vec::from_iter(self.list_header_dots()));
        write_slices(&mut body, slices);
        Entry { dot: self.dot, stamp: self.stamp, body: body.into() }
    }

    /// Checks the layout of the body, and each slice with `validate_slice`.
    pub fn validate(
        self,
        validate_slice: impl Fn(&[u8]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        DecodeError::check_limit("the length of an entry", self.body.len(), MAX_ENTRY_LENGTH)?;
        if !self.dot.is_valid() {
            return Err(DecodeError::for_value(
                "the dot of an entry",
                self.dot,
                "a sequence number from 1 to Dot::MAX_SEQUENCE",
            ));
        }
        let mut reader = self.skip_dependencies()?;
        if !self.dependencies().all(Dot::is_valid) || !self.dependencies().is_sorted_by(|a, b| a < b) {
            return Err(DecodeError::Malformed("dependencies are invalid or not ascending"));
        }
        if !self.is_whole() && self.dependencies().next().is_some() {
            return Err(DecodeError::Malformed("a trimmed entry has dependencies"));
        }
        let mut previous_board = None;
        while !reader.is_empty() {
            let (board, operations) = read_slice(&mut reader)?;
            if previous_board.replace(board) >= Some(board) {
                return Err(DecodeError::Malformed("slices are not ascending by board"));
            }
            validate_slice(operations)?;
        }
        Ok(())
    }

    #[inline]
    fn skip_prefix(self) -> Reader<'a> {
        Reader::new(self.body.strip_prefix(&TAGGED_TRIMMED_PREFIX).unwrap_or(self.body))
    }

    #[inline]
    fn skip_dependencies(self) -> Result<Reader<'a>, DecodeError> {
        let mut reader = self.skip_prefix();
        for _ in 1..reader.read_varint()? {
            read_dependency(&mut reader)?;
        }
        Ok(reader)
    }
}

/// Builds entries that share the buffer `bodies`. Each header is a dot, a stamp and a body's length.
pub(crate) fn split_bodies(headers: Vec<(Dot, Stamp, usize)>, mut bodies: Bytes) -> Vec<Entry> {
    headers
        .into_iter()
        .map(|(dot, stamp, length)| Entry { dot, stamp, body: bodies.split_to(length) })
        .collect()
}

#[inline]
pub(crate) fn write_header(body: &mut Vec<u8>, is_whole: bool, header_dots: &[Dot]) {
    if !is_whole && header_dots.is_empty() {
        return body.push(0);
    }
    if !is_whole {
        body.extend_from_slice(&TAGGED_TRIMMED_PREFIX);
    }
    write_varint(body, header_dots.len() as u64 + 1);
    for dot in header_dots {
        body.extend_from_slice(&dot.writer.0.to_le_bytes());
        write_varint(body, dot.sequence.into());
    }
}

pub(crate) fn write_slices<'a>(body: &mut Vec<u8>, slices: impl IntoIterator<Item = (BoardId, &'a [u8])>) {
    for (board, operations) in slices {
        body.extend_from_slice(&board.0.to_le_bytes());
        write_prefixed(body, operations);
    }
}

#[inline]
fn read_dependency(reader: &mut Reader<'_>) -> Result<Dot, DecodeError> {
    Ok(Dot::new(WriterId(reader.read_u64()?), reader.read_varint_u32()?))
}

#[inline]
fn read_slice<'a>(reader: &mut Reader<'a>) -> Result<(BoardId, &'a [u8]), DecodeError> {
    Ok((BoardId(reader.read_u64()?), reader.read_prefixed()?))
}
