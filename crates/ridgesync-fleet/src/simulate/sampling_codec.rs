//! An entry codec that never decodes, and encodes only a sample of relay data (docs/simulator.md, "Sampling").
//!
//! A frame on the link is a placeholder of the right length. Its content travels beside the packets.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use ridgesync_core::codec::{SenderDictionary, StreamContext};
use ridgesync_core::items::{BoardMap, Difference};
use ridgesync_core::{DecodeError, DotSet, Entry, EntryCodec, FrameDecoder, FrameEncoder, WireCodec};

use super::lock;

/// The first frames of a stream, while the models learn fastest, are all encoded.
const ENCODED_FRAME_COUNT: u32 = 4;

const UNKNOWN_PLACEHOLDER: DecodeError = DecodeError("a placeholder has no content of the expected kind");

/// The first bytes of a stream's placeholder. It wraps around.
type PlaceholderId = u16;

/// What a placeholder stands for.
#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Frame(PlaceholderId, Vec<Entry>),
    /// Only the last frame of a difference has it.
    Difference(PlaceholderId, Option<Difference>),
    Cut(PlaceholderId, DotSet),
    /// Bulk frames arrive in the order of their encoding.
    Bulk(Vec<Entry>),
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
    incoming: HashMap<PlaceholderId, Content>,
    incoming_bulk: VecDeque<Vec<Entry>>,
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
    /// Until the first frame the receiver has no decoder, and reads cuts in their stateless encoding.
    has_frame: bool,
    /// The started difference, with the entry count and the length of each frame that is encoded and not sent.
    difference: (Difference, VecDeque<(usize, usize)>),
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
        let mut state = lock(&self.state);
        for content in contents {
            match content {
                Content::Frame(id, _) | Content::Difference(id, _) | Content::Cut(id, _) => {
                    drop(state.incoming.insert(id, content))
                }
                Content::Bulk(entries) => state.incoming_bulk.push_back(entries),
            }
        }
    }

    fn create_placeholder(
        &self,
        length: usize,
        create_content: impl FnOnce(PlaceholderId) -> Content,
    ) -> Vec<u8> {
        let state = &mut *lock(&self.state);
        state.last_id = state.last_id.wrapping_add(1);
        state.outgoing.push(create_content(state.last_id));
        let mut placeholder = state.last_id.to_le_bytes().to_vec();
        placeholder.resize(length.max(placeholder.len()), 0);
        placeholder
    }

    fn take_content(&self, placeholder: &[u8]) -> Option<Content> {
        lock(&self.state).incoming.remove(&PlaceholderId::from_le_bytes(*placeholder.first_chunk()?))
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
            has_frame: false,
            difference: Default::default(),
        })
    }

    fn create_decoder(&self, _: &StreamContext, _: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        Box::new(self.clone())
    }

    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        let CodecState { outgoing, bulk_samples, .. } = &mut *lock(&self.state);
        outgoing.push(Content::Bulk(entries.to_vec()));
        let body_length = sum_body_lengths(entries);
        let is_whole = entries.first().is_some_and(|entry| entry.as_ref().is_whole());
        let sample = bulk_samples.entry((is_whole, body_length.max(1).ilog2())).or_default();
        // The frame of a large entry must be the same in every session, so that its transfer resumes.
        if sample.count_frame(1, self.sample_interval) || entries.len() == 1 {
            let frame = WireCodec.encode_bulk(entries);
            sample.record_frame(body_length, frame.len(), 0);
            return frame;
        }
        vec![0; sample.extrapolate_length(sample.encoded_length, body_length)]
    }

    fn decode_bulk(&self, _: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        lock(&self.state).incoming_bulk.pop_front().ok_or(UNKNOWN_PLACEHOLDER)
    }
}

impl FrameDecoder for SamplingCodec {
    fn decode_frame(&mut self, placeholder: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        let Some(Content::Frame(_, entries)) = self.take_content(placeholder) else {
            return Err(UNKNOWN_PLACEHOLDER);
        };
        Ok(entries)
    }

    fn decode_difference_frame(&mut self, placeholder: &[u8]) -> Result<Option<Difference>, DecodeError> {
        let Some(Content::Difference(_, difference)) = self.take_content(placeholder) else {
            return Err(UNKNOWN_PLACEHOLDER);
        };
        Ok(difference)
    }

    fn decode_cut(&mut self, placeholder: &[u8], _: &DotSet) -> Result<DotSet, DecodeError> {
        let Some(Content::Cut(_, cut)) = self.take_content(placeholder) else {
            return Err(UNKNOWN_PLACEHOLDER);
        };
        Ok(cut)
    }
}

impl FrameEncoder for SamplingEncoder {
    fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>) {
        self.has_frame = true;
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
        let create_content = |id| Content::Frame(id, entries[..entry_count].to_vec());
        (entry_count, self.codec.create_placeholder(length, create_content))
    }

    fn start_difference(&mut self, difference: &Difference, entry_count: usize) {
        self.encoder.start_difference(difference, entry_count);
        self.difference.0.clone_from(difference);
        self.has_frame = true;
    }

    fn encode_difference_frame(&mut self, target_length: usize) -> Option<(usize, Vec<u8>)> {
        let (difference, frames) = &mut self.difference;
        while let Some((entry_count, frame)) = self.encoder.encode_difference_frame(target_length) {
            frames.push_back((entry_count, frame.len()));
        }
        let (entry_count, length) = frames.pop_front()?;
        let difference = frames.is_empty().then(|| std::mem::take(difference));
        Some((entry_count, self.codec.create_placeholder(length, |id| Content::Difference(id, difference))))
    }

    fn encode_cut(&mut self, cut: &DotSet, reference: &DotSet) -> Vec<u8> {
        let bytes = self.encoder.encode_cut(cut, reference);
        if !self.has_frame {
            return bytes;
        }
        self.codec.create_placeholder(bytes.len(), |id| Content::Cut(id, cut.clone()))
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
