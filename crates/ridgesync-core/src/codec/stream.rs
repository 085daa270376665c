//! A stream of entries for slow links, in frames. The models persist from frame to frame.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::columns::{Column, ColumnBits};
use super::entries::{EntryModel, SourceEntry};
use super::entropy::metered_encoder::MeteredEncoder;
use super::entropy::numbers::BitModel;
use super::entropy::range_coder::{Coder, Decoder, Encoder};
use super::lexicon::code_lexicon;
use super::limits::{ELEMENT_OVERHEAD, MAX_FRAME_CONTENT, MAX_LARGE_MODEL_MEMORY, MAX_MODEL_MEMORY};
use super::shared::dictionary::Dictionary;
use super::stream_context::{References, StreamContext};
use crate::entry::split_bodies;
use crate::items::BoardMap;
use crate::{DecodeError, Dot, Entry, EntryRef, Stamp};

/// An encoder loads every board at the start, and so finds the items that have left them, if it will send at
/// least this many entries for each.
const EAGER_ENTRIES_PER_BOARD: usize = 2;

const FAILED_STREAM: DecodeError = DecodeError::Malformed("an earlier frame of the stream was malformed");

/// What a sender needs to refer to the receiver's boards.
#[derive(Clone, Copy)]
pub struct SenderDictionary<'a> {
    /// The sender's state at a cut that contains `from`. It has every board of the scope.
    pub boards: &'a BoardMap,
    /// The entries of the sender's cut that will be encoded.
    pub sent: &'a [Entry],
    /// The other entries on the scope that are in the sender's cut and not in `from`.
    pub unsent: &'a [Entry],
}

/// Writes the frames of one stream.
pub struct EntryEncoder(Stream);

impl EntryEncoder {
    /// Starts a stream. The receiver must pass a dictionary exactly if `dictionary` is given.
    pub fn new(context: &StreamContext, dictionary: Option<SenderDictionary<'_>>) -> Self {
        let Some(SenderDictionary { boards, sent, unsent }) = dictionary else {
            return Self(Stream::new(context, None));
        };
        let mut stream = Stream::new(context, Some(Dictionary::new(boards.clone(), [sent, unsent])));
        stream.priming_length = sent.iter().map(|entry| entry.body.len()).sum();
        if sent.len() >= context.boards.len() * EAGER_ENTRIES_PER_BOARD {
            (0..context.boards.len() as u32)
                .for_each(|board| stream.model.shared.open_board::<Encoder>(board));
        }
        Self(stream)
    }

    /// Encodes a prefix of `entries` in about `target_length` bytes. Returns the length of the prefix, which
    /// is at least 1 unless `entries` is empty, and the frame.
    pub fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>) {
        let mut encoder = Encoder::new();
        (self.encode_with(&mut encoder, entries, target_length), encoder.finish())
    }

    /// Like [`EntryEncoder::encode_frame`], and adds to `bits` what each column took.
    pub fn encode_frame_with_accounts(
        &mut self,
        entries: &[Entry],
        target_length: usize,
        bits: &mut ColumnBits,
    ) -> (usize, Vec<u8>) {
        let mut encoder = Encoder::new();
        (
            self.encode_with(&mut MeteredEncoder::new(&mut encoder, bits), entries, target_length),
            encoder.finish(),
        )
    }

    /// The bytes that operations have taken in the frames since the last call: all but dots, stamps,
    /// dependencies and framing.
    pub fn take_operation_length(&mut self) -> usize {
        let length = self.0.operation_bit_count / 8;
        self.0.operation_bit_count %= 8;
        length
    }

    fn encode_with(&mut self, coder: &mut impl Coder, entries: &[Entry], target_length: usize) -> usize {
        let frame = self.0.code_frame(coder, entries, target_length);
        frame.expect("SourceEntry::parse keeps every modelled entry within the decoder's limits").entry_count
    }
}

/// Reads the frames of one stream, in order.
pub struct EntryDecoder(Option<Stream>);

impl EntryDecoder {
    /// Starts a stream. `dictionary` holds the receiver's boards exactly at `context.from`.
    pub fn new(context: &StreamContext, dictionary: Option<BoardMap>) -> Self {
        Self(Some(Stream::new(context, dictionary.map(|boards| Dictionary::new(boards, [&[], &[]])))))
    }

    /// Decodes the next frame. The bodies share one buffer. After an error, every later call fails.
    pub fn decode_frame(&mut self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        let mut stream = self.0.take().ok_or(FAILED_STREAM)?;
        let mut decoder = Decoder::new(bytes);
        let Frame { headers, mut bodies, .. } = stream.code_frame(&mut decoder, &[], 0)?;
        decoder.finish()?;
        self.0 = Some(stream);
        bodies.shrink_to_fit();
        Ok(split_bodies(headers, bodies.into()))
    }
}

/// What an encoder and a decoder keep in step.
struct Stream {
    /// For the models that replace the first ones. The first frame takes its references.
    context: StreamContext,
    model: Box<EntryModel>,
    has_references: bool,
    has_checksums: bool,
    is_primed: bool,
    /// On an encoder, the uncompressed length of what the stream will carry.
    priming_length: usize,
    /// See [`EntryEncoder::take_operation_length`].
    operation_bit_count: usize,
    /// By whether the frame has an entry yet.
    has_entry: [BitModel; 2],
}

/// A coded frame. Only a decoder fills the vectors.
#[derive(Default)]
struct Frame {
    entry_count: usize,
    /// Each entry's dot, stamp and body length.
    headers: Vec<(Dot, Stamp, usize)>,
    bodies: Vec<u8>,
}

impl Stream {
    fn new(context: &StreamContext, dictionary: Option<Dictionary>) -> Self {
        let has_references = !matches!(context.references, References::None);
        let has_checksums = dictionary.is_some() || has_references;
        let (model, has_entry) = (EntryModel::new(context, dictionary), Default::default());
        Self {
            context: context.clone(),
            model,
            has_references,
            has_checksums,
            is_primed: false,
            priming_length: 0,
            operation_bit_count: 0,
            has_entry,
        }
    }

    fn code_frame<C: Coder>(
        &mut self,
        coder: &mut C,
        entries: &[Entry],
        target_length: usize,
    ) -> Result<Frame, DecodeError> {
        self.code_priming(coder)?;
        let (mut frame, mut source) = (Frame::default(), SourceEntry::default());
        let (mut content_length, mut checksum) = (0, 0);
        while content_length < MAX_FRAME_CONTENT {
            coder.set_column(Column::Framing);
            coder.check_input()?;
            let has_room = frame.entry_count == 0 || coder.get_bit_position() / 8 < target_length;
            let entry = entries.get(frame.entry_count).filter(|_| has_room).map(Entry::as_ref);
            if !self.has_entry[frame.entry_count.min(1)].code(coder, entry.is_some()) {
                break;
            }
            let is_finite = self.model.shared.dictionary.is_some() || self.has_references;
            if !self.model.limit_memory(if is_finite { MAX_LARGE_MODEL_MEMORY } else { MAX_MODEL_MEMORY }) {
                let lexicon = self.model.shared.values.get_lexicon();
                self.model = EntryModel::new(&self.context, None);
                self.model.load_references(References::None, lexicon);
            }
            let entry = entry.unwrap_or(EntryRef { dot: Dot::default(), stamp: Stamp::ZERO, body: &[] });
            let (start, start_position) = (frame.bodies.len(), coder.get_bit_position());
            let (dot, stamp) = self.model.code(coder, entry, &mut source, &mut frame.bodies)?;
            let header_bit_count = std::mem::take(&mut self.model.header_bit_count);
            self.operation_bit_count +=
                coder.get_bit_position().saturating_sub(start_position + header_bit_count);
            let body = if C::IS_ENCODER { entry.body } else { &frame.bodies[start..] };
            if self.has_checksums {
                let header = dot.writer.0 ^ u64::from(dot.sequence).rotate_left(48) ^ stamp.to_bits();
                checksum = xxh3_64_with_seed(body, checksum ^ header);
            }
            content_length += body.len() + ELEMENT_OVERHEAD;
            frame.headers.extend((!C::IS_ENCODER).then_some((dot, stamp, body.len())));
            frame.entry_count += 1;
        }
        self.code_checksum(coder, checksum).map(|()| frame)
    }

    /// Primes the models in the first frame.
    fn code_priming<C: Coder>(&mut self, coder: &mut C) -> Result<(), DecodeError> {
        if std::mem::replace(&mut self.is_primed, true) {
            return Ok(());
        }
        let lexicon = code_lexicon(coder, &self.context.lexicons)?;
        self.model.load_references(std::mem::take(&mut self.context.references), lexicon);
        self.model.shared.code_priming(coder, self.priming_length)
    }

    fn code_checksum<C: Coder>(&self, coder: &mut C, checksum: u64) -> Result<(), DecodeError> {
        coder.set_column(Column::Framing);
        if self.has_checksums && coder.code_raw_bits(checksum >> 32, 32) != checksum >> 32 {
            return Err(DecodeError::Malformed("a frame fails its checksum: the dictionaries differ"));
        }
        coder.set_column(Column::Framing);
        Ok(())
    }
}
