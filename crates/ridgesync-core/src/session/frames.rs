//! Cuts entries and differences into frames: compact ones for uplinks, and bulk ones for local links and large values.

use bytes::Bytes;

use super::channel::Channel;
use super::codec::{FrameDecoder, FrameEncoder};
use super::wire::Frame;
use crate::codec::{
    DifferenceDecoder, DifferenceEncoder, DifferencePiece, PieceSplitter, References, SlotPosition,
    TransferContext, TransferDictionary, decode_bulk_piece, encode_bulk_piece,
};
use crate::items::BoardMap;
use crate::store::{StoreError, StoreReader};
use crate::{BoardId, DecodeError, DotSet, Entry};

/// An entry or a slot above this length gets a bulk frame of its own, which is the same from every peer.
pub(super) const LARGE_VALUE_LENGTH: usize = 24 << 10;

/// The compact frames of a response double from the first length to the second, so that a short window brings one.
/// With frames of twice that, the window of a 20 kB/s link stays at two, which use three quarters of it.
const COMPACT_FRAME_LENGTHS: (usize, usize) = (1 << 10, 4 << 10);

/// A stream refers to entries of about this many bytes at most. More would exceed the memory of its models.
const MAX_REFERENCE_LENGTH: usize = 8 << 20;

/// The usual length of an entry's header in a bulk frame, before compression.
const BULK_HEADER_LENGTH: u64 = 5;

/// The uncompressed length of the next frame if it is to be a bulk frame. A local link gets those unless
/// `prefers_compact`.
pub(super) fn choose_bulk_length(channel: &Channel, prefers_compact: bool) -> Option<usize> {
    channel.link.get_bulk_frame_length().filter(|_| !prefers_compact)
}

pub(super) fn is_large(entry: &Entry) -> bool {
    entry.body.len() > LARGE_VALUE_LENGTH
}

/// The target length of a response's compact frames.
#[derive(Default)]
pub(super) struct FrameLength(usize);

impl FrameLength {
    pub fn take_next(&mut self) -> usize {
        self.0 = (2 * self.0).clamp(COMPACT_FRAME_LENGTHS.0, COMPACT_FRAME_LENGTHS.1);
        self.0
    }
}

/// Encodes the compact frames of one stream of entries.
pub(super) struct CompactWriter(Box<dyn FrameEncoder>, FrameLength);

impl CompactWriter {
    pub fn new(encoder: Box<dyn FrameEncoder>) -> Self {
        Self(encoder, FrameLength::default())
    }

    /// Encodes a prefix of `entries`, which is not empty, and returns its length. A large entry gets a bulk frame.
    pub fn encode_frame(&mut self, entries: &[Entry], channel: &mut Channel) -> (usize, Frame) {
        let frame_length = self.1.take_next();
        // No entry takes less than a byte, so looking further ahead would be wasted.
        match entries.iter().take(frame_length).take_while(|entry| !is_large(entry)).count() {
            0 => encode_bulk_entries(entries, 0, channel),
            small_count => {
                let (entry_count, bytes) = self.0.encode_frame(&entries[..small_count], frame_length);
                channel.count_sent(&entries[..entry_count], self.0.take_operation_length());
                (entry_count, Frame::Compact(bytes))
            }
        }
    }
}

/// Encodes a prefix of `entries`, which is not empty, with about `frame_length` bytes of bodies. Returns its length.
pub(super) fn encode_bulk_entries(
    entries: &[Entry],
    frame_length: usize,
    channel: &mut Channel,
) -> (usize, Frame) {
    let mut length = 0;
    let has_room = |entry: &&Entry| {
        length += entry.body.len();
        length - entry.body.len() < frame_length && !is_large(entry)
    };
    let entries = &entries[..entries.iter().take_while(has_room).count().max(1)];
    let bytes = channel.codec.encode_bulk(entries);
    // Operations count as their share of the uncompressed entries.
    let slices = entries.iter().flat_map(|entry| entry.as_ref().slices());
    let slice_length: u64 = slices.map(|(_, slice)| slice.len() as u64).sum();
    let plain_length: u64 = entries.iter().map(|entry| entry.body.len() as u64 + BULK_HEADER_LENGTH).sum();
    channel.count_sent(entries, (bytes.len() as u64 * slice_length / plain_length) as usize);
    (entries.len(), Frame::Bulk(bytes))
}

/// Encodes a stream of whole entries, in the form that suits the link at each frame.
#[derive(Default)]
pub(super) struct EntryWriter(Option<CompactWriter>, References);

impl EntryWriter {
    /// The reader needs the same kind of `references`.
    pub fn new(references: References) -> Self {
        Self(None, references)
    }

    /// Encodes a prefix of `entries`, which is not empty, and returns its length.
    pub fn encode_frame(
        &mut self,
        entries: &[Entry],
        prefers_compact: bool,
        channel: &mut Channel,
    ) -> (usize, Frame) {
        match choose_bulk_length(channel, prefers_compact) {
            Some(frame_length) => encode_bulk_entries(entries, frame_length, channel),
            None => self
                .0
                .get_or_insert_with(|| {
                    CompactWriter::new(channel.create_encoder(std::mem::take(&mut self.1)))
                })
                .encode_frame(entries, channel),
        }
    }
}

/// The other end of an [`EntryWriter`].
#[derive(Default)]
pub(super) struct EntryReader(Option<Box<dyn FrameDecoder>>, References);

impl EntryReader {
    pub fn new(references: References) -> Self {
        Self(None, references)
    }

    pub fn decode_frame(&mut self, frame: &Frame, channel: &Channel) -> Result<Vec<Entry>, DecodeError> {
        let entries = match frame {
            Frame::Bulk(bytes) => channel.codec.decode_bulk(bytes)?,
            Frame::Compact(bytes) => self
                .0
                .get_or_insert_with(|| channel.create_decoder(std::mem::take(&mut self.1)))
                .decode_frame(bytes)?,
        };
        check_whole(entries)
    }
}

/// The entries `dots` as the references of a stream, without the large ones.
pub(super) fn read_references(store: &dyn StoreReader, dots: &DotSet) -> Result<References, StoreError> {
    let mut references = SlotReferences::default();
    store.scan_dots(dots, &mut |entry| references.add_entry(entry.body.len(), || entry.to_entry()))?;
    references.entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
    Ok(if dots.is_empty() { References::None } else { References::Entries(references.entries) })
}

/// The entries that the slots of a transfer refer to: the references of its whole entries, and then those.
#[derive(Default)]
pub(super) struct SlotReferences {
    pub entries: Vec<Entry>,
    length: usize,
}

impl SlotReferences {
    /// `None` if the whole entries have no `references`.
    pub fn new(references: &References) -> Option<Self> {
        let References::Entries(entries) = references else { return None };
        Some(Self { entries: entries.clone(), length: 0 })
    }

    pub fn add_entries(&mut self, entries: &[Entry]) {
        entries.iter().for_each(|entry| self.add_entry(entry.body.len(), || entry.clone()));
    }

    fn add_entry(&mut self, length: usize, create_entry: impl FnOnce() -> Entry) {
        if length <= LARGE_VALUE_LENGTH && self.length < MAX_REFERENCE_LENGTH {
            self.length += length;
            self.entries.push(create_entry());
        }
    }
}

pub(super) fn check_whole(entries: Vec<Entry>) -> Result<Vec<Entry>, DecodeError> {
    let is_whole = entries.iter().all(|entry| entry.as_ref().is_whole());
    is_whole.then_some(entries).ok_or(DecodeError::Malformed("a trimmed entry arrived outside a step"))
}

/// Encodes the slots of a state transfer or of snapshots.
pub(super) enum SlotWriter {
    Compact(Box<DifferenceEncoder>, FrameLength),
    Bulk(PieceSplitter, usize),
}

impl SlotWriter {
    pub fn new(
        context: &TransferContext,
        source: impl Iterator<Item = (BoardId, Bytes)> + Send + Sync + 'static,
        dictionary: TransferDictionary,
        bulk_length: Option<usize>,
    ) -> Self {
        match bulk_length {
            Some(length) => Self::Bulk(PieceSplitter::new(source, &context.start), length),
            None => Self::Compact(
                Box::new(DifferenceEncoder::with_dictionary(context, source, dictionary)),
                FrameLength::default(),
            ),
        }
    }

    /// The next frame, if any, and the position of the one after it.
    pub fn encode_frame(&mut self) -> Option<(Frame, Option<SlotPosition>)> {
        Some(match self {
            Self::Compact(encoder, length) => {
                (Frame::Compact(encoder.encode_frame(length.take_next())?), encoder.position().cloned())
            }
            Self::Bulk(splitter, length) => {
                let piece = splitter.take_piece(*length)?;
                (Frame::Bulk(encode_bulk_piece(&piece)), piece.next)
            }
        })
    }
}

/// The other end of a [`SlotWriter`].
pub(super) struct SlotReader {
    context: TransferContext,
    dictionary: BoardMap,
    /// The first compact frame takes them.
    pub references: Option<SlotReferences>,
    decoder: Option<Box<DifferenceDecoder>>,
}

impl SlotReader {
    pub fn new(context: TransferContext, dictionary: BoardMap) -> Self {
        Self { context, dictionary, references: None, decoder: None }
    }

    pub fn decode_frame(&mut self, frame: &Frame, channel: &Channel) -> Result<DifferencePiece, DecodeError> {
        match frame {
            Frame::Bulk(bytes) => decode_bulk_piece(bytes),
            Frame::Compact(bytes) => {
                let create_decoder = || {
                    let references = self.references.take().unwrap_or_default().entries;
                    let context = TransferContext {
                        references,
                        lexicons: channel.lexicons.list_own(),
                        ..self.context.clone()
                    };
                    DifferenceDecoder::new(&context, self.dictionary.clone()).into()
                };
                self.decoder.get_or_insert_with(create_decoder).decode_frame(bytes)
            }
        }
    }
}
