//! An entry codec that never decodes, and encodes only a sample of relay data (docs/internals/tools.md, "Sampling").
//!
//! A frame on the link is a placeholder of the right length. Its content travels beside the packets.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use ridgesync_core::codec::{SenderDictionary, StreamContext};
use ridgesync_core::items::BoardMap;
use ridgesync_core::{DecodeError, Entry, EntryCodec, FrameDecoder, FrameEncoder, WireCodec};

use super::lock;

/// The first frames of a stream, while the models learn fastest, are all encoded.
const ENCODED_FRAME_COUNT: u32 = 4;

const UNKNOWN_PLACEHOLDER: DecodeError = DecodeError::Malformed("a placeholder has no content");

/// The first bytes of a stream's placeholder. It wraps around.
type PlaceholderId = u16;

/// What a placeholder stands for.
#[derive(Clone, Debug, PartialEq)]
pub struct Content {
    id: PlaceholderId,
    entries: Vec<Entry>,
}

/// The codec of one end of one session. Clones refer to the same state.
#[derive(Clone)]
pub struct SamplingCodec {
    /// One frame in this many is encoded.
    sample_interval: u32,
    state: Arc<Mutex<CodecState>>,
}

#[derive(Default)]
struct CodecState {
    last_id: PlaceholderId,
    outgoing: Vec<Content>,
    incoming: HashMap<PlaceholderId, Vec<Entry>>,
    /// By whether the entries are whole, and by the logarithm of their length. Both change the ratio.
    bulk_samples: HashMap<(bool, u32), Sample>,
}

/// The latest encoded frames of one stream, or of a session's bulk frames.
#[derive(Default)]
struct Sample {
    /// All frames so far, encoded or not.
    frame_count: u32,
    body_length: usize,
    encoded_length: usize,
    operation_length: usize,
}

struct SamplingEncoder {
    codec: SamplingCodec,
    encoder: Box<dyn FrameEncoder>,
    sample_interval: u32,
    sample: Sample,
    operation_length: usize,
}

impl SamplingCodec {
    pub fn new(sample_interval: u32) -> Self {
        Self { sample_interval, state: Arc::default() }
    }

    /// The contents of the placeholders since the last call.
    pub fn take_contents(&self) -> Vec<Content> {
        std::mem::take(&mut lock(&self.state).outgoing)
    }

    /// Accepts the peer's `contents`, before their placeholders arrive.
    pub fn insert_contents(&self, contents: Vec<Content>) {
        lock(&self.state).incoming.extend(contents.into_iter().map(|content| (content.id, content.entries)));
    }

    fn create_placeholder(&self, length: usize, entries: &[Entry]) -> Vec<u8> {
        let state = &mut *lock(&self.state);
        state.last_id = state.last_id.wrapping_add(1);
        state.outgoing.push(Content { id: state.last_id, entries: entries.to_vec() });
        let mut placeholder = state.last_id.to_le_bytes().to_vec();
        placeholder.resize(length.max(placeholder.len()), 0);
        placeholder
    }

    /// Returns `None` for a frame that is no placeholder.
    fn take_entries(&self, frame: &[u8]) -> Option<Vec<Entry>> {
        let (id, _) =
            frame.split_first_chunk().filter(|(_, padding)| padding.iter().all(|byte| *byte == 0))?;
        lock(&self.state).incoming.remove(&PlaceholderId::from_le_bytes(*id))
    }
}

impl EntryCodec for SamplingCodec {
    fn create_encoder(
        &self,
        context: &StreamContext,
        dictionary: Option<SenderDictionary<'_>>,
    ) -> Box<dyn FrameEncoder> {
        Box::new(SamplingEncoder {
            codec: self.clone(),
            encoder: WireCodec.create_encoder(context, dictionary),
            // An encoder with a dictionary must see every entry.
            sample_interval: if dictionary.is_some() { 1 } else { self.sample_interval },
            sample: Sample::default(),
            operation_length: 0,
        })
    }

    fn create_decoder(&self, _: &StreamContext, _: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        Box::new(self.clone())
    }

    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        // The frame of a large entry must be the same in every session, so that its transfer resumes.
        if entries.len() == 1 {
            return WireCodec.encode_bulk(entries);
        }
        let body_length = sum_body_lengths(entries);
        let is_whole = entries.first().is_some_and(|entry| entry.as_ref().is_whole());
        let length = {
            let samples = &mut lock(&self.state).bulk_samples;
            let sample = samples.entry((is_whole, body_length.max(1).ilog2())).or_default();
            if sample.count_frame(1, self.sample_interval) {
                let length = WireCodec.encode_bulk(entries).len();
                sample.record_frame(body_length, length, 0);
                length
            } else {
                sample.extrapolate_length(sample.encoded_length, body_length)
            }
        };
        self.create_placeholder(length, entries)
    }

    fn decode_bulk(&self, frame: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        self.take_entries(frame).map_or_else(|| WireCodec.decode_bulk(frame), Ok)
    }
}

impl FrameDecoder for SamplingCodec {
    fn decode_frame(&mut self, placeholder: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        self.take_entries(placeholder).ok_or(UNKNOWN_PLACEHOLDER)
    }
}

impl FrameEncoder for SamplingEncoder {
    fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>) {
        let sample = &mut self.sample;
        let (entry_count, length, operation_length) =
            if sample.count_frame(ENCODED_FRAME_COUNT, self.sample_interval) {
                let (entry_count, frame) = self.encoder.encode_frame(entries, target_length);
                let operation_length = self.encoder.take_operation_length();
                sample.record_frame(sum_body_lengths(&entries[..entry_count]), frame.len(), operation_length);
                (entry_count, frame.len(), operation_length)
            } else {
                sample.extrapolate_frame(entries, target_length)
            };
        self.operation_length += operation_length;
        (entry_count, self.codec.create_placeholder(length, &entries[..entry_count]))
    }

    fn take_operation_length(&mut self) -> usize {
        std::mem::take(&mut self.operation_length)
    }
}

impl Sample {
    /// Returns whether the next frame is encoded: the first `initial_count` are, then one in `interval`.
    fn count_frame(&mut self, initial_count: u32, interval: u32) -> bool {
        self.frame_count += 1;
        self.frame_count <= initial_count || self.frame_count.is_multiple_of(interval)
    }

    /// Adds an encoded frame, and halves the weight of the earlier ones.
    fn record_frame(&mut self, body_length: usize, encoded_length: usize, operation_length: usize) {
        self.body_length = self.body_length / 2 + body_length;
        self.encoded_length = self.encoded_length / 2 + encoded_length;
        self.operation_length = self.operation_length / 2 + operation_length;
    }

    /// Scales `length`, one of the sample's, to entries with `body_length`.
    fn extrapolate_length(&self, length: usize, body_length: usize) -> usize {
        (length * body_length).div_ceil(self.body_length.max(1))
    }

    /// The entry count, the length and the operation length of a frame with a prefix of `entries`.
    fn extrapolate_frame(&self, entries: &[Entry], target_length: usize) -> (usize, usize, usize) {
        let max_body_length = target_length * self.body_length / self.encoded_length.max(1);
        let (mut entry_count, mut body_length) = (0, 0);
        while let Some(entry) = entries.get(entry_count).filter(|_| body_length <= max_body_length) {
            (entry_count, body_length) = (entry_count + 1, body_length + entry.body.len());
        }
        let [length, operation_length] = [self.encoded_length, self.operation_length]
            .map(|length| self.extrapolate_length(length, body_length));
        (entry_count, length, operation_length)
    }
}

fn sum_body_lengths(entries: &[Entry]) -> usize {
    entries.iter().map(|entry| entry.body.len()).sum()
}
