//! A codec whose first dictionary differs from the sender's, as if the two devices' boards differed at one cut.

use std::sync::atomic::{AtomicBool, Ordering};

use ridgesync_core::codec::{SenderDictionary, StreamContext};
use ridgesync_core::items::BoardMap;
use ridgesync_core::{DecodeError, Entry, EntryCodec, FrameDecoder, FrameEncoder, WireCodec};

/// With `--dictionary-faults`, one session in this many has a [`FaultyDictionaryCodec`].
pub const FAULTY_SESSION_INTERVAL: u64 = 4;

/// The [`WireCodec`], except that its first decoder with a dictionary gets each board with the items of the next.
#[derive(Default)]
pub struct FaultyDictionaryCodec {
    has_injected_fault: AtomicBool,
}

impl EntryCodec for FaultyDictionaryCodec {
    fn create_encoder(
        &self,
        context: &StreamContext,
        dictionary: Option<SenderDictionary<'_>>,
    ) -> Box<dyn FrameEncoder> {
        WireCodec.create_encoder(context, dictionary)
    }

    fn create_decoder(&self, context: &StreamContext, dictionary: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        let inject_fault = |boards: BoardMap| match self.has_injected_fault.swap(true, Ordering::Relaxed) {
            true => boards,
            false => boards.keys().copied().zip(boards.values().skip(1).cloned()).collect(),
        };
        WireCodec.create_decoder(context, dictionary.map(inject_fault))
    }

    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        WireCodec.encode_bulk(entries)
    }

    fn decode_bulk(&self, frame: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        WireCodec.decode_bulk(frame)
    }
}
