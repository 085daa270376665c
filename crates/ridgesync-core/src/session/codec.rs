//! How a session codes entries. A simulation substitutes a codec that skips part of the work.

use crate::codec::{EntryDecoder, EntryEncoder, SenderDictionary, StreamContext, decode_bulk, encode_bulk};
use crate::items::{BoardMap, validate_slice};
use crate::versions::{BoardChanges, DeltaContext, DeltaError, MAX_DELTA_LENGTH, decode_delta};
use crate::{DecodeError, Entry};

/// The encodings of entries in one session. Its decoders return only valid entries.
pub trait EntryCodec: Send + Sync {
    /// See [`EntryEncoder::new`].
    fn create_encoder(
        &self,
        context: &StreamContext,
        dictionary: Option<SenderDictionary<'_>>,
    ) -> Box<dyn FrameEncoder> {
        Box::new(EntryEncoder::new(context, dictionary))
    }

    /// See [`EntryDecoder::new`].
    fn create_decoder(&self, context: &StreamContext, dictionary: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        Box::new(EntryDecoder::new(context, dictionary))
    }

    /// See [`encode_bulk`].
    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        encode_bulk(entries)
    }

    /// See [`decode_bulk`].
    fn decode_bulk(&self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        validate_entries(decode_bulk(bytes)?)
    }

    /// See [`decode_delta`].
    fn decode_delta(
        &self,
        context: &DeltaContext<'_>,
        bytes: &[u8],
        base: &BoardMap,
    ) -> Result<Vec<BoardChanges>, DeltaError> {
        decode_delta(context, bytes, base, MAX_DELTA_LENGTH)
    }
}

/// Writes the frames of one stream.
pub trait FrameEncoder: Send + Sync {
    /// See [`EntryEncoder::encode_frame`].
    fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>);

    /// See [`EntryEncoder::take_operation_length`].
    fn take_operation_length(&mut self) -> usize;
}

/// Reads the frames of one stream.
pub trait FrameDecoder: Send + Sync {
    /// See [`EntryDecoder::decode_frame`].
    fn decode_frame(&mut self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError>;
}

/// The codec of the wire format, which the default methods of [`EntryCodec`] implement.
#[derive(Clone, Copy, Debug)]
pub struct WireCodec;

impl EntryCodec for WireCodec {}

impl FrameEncoder for EntryEncoder {
    fn encode_frame(&mut self, entries: &[Entry], target_length: usize) -> (usize, Vec<u8>) {
        Self::encode_frame(self, entries, target_length)
    }

    fn take_operation_length(&mut self) -> usize {
        Self::take_operation_length(self)
    }
}

impl FrameDecoder for EntryDecoder {
    fn decode_frame(&mut self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        validate_entries(Self::decode_frame(self, bytes)?)
    }
}

fn validate_entries(entries: Vec<Entry>) -> Result<Vec<Entry>, DecodeError> {
    entries.iter().try_for_each(|entry| entry.as_ref().validate(validate_slice))?;
    Ok(entries)
}
