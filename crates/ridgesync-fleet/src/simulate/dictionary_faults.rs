//! A codec whose first dictionary differs from the sender's, as if the two devices' boards differed at one cut.

use std::sync::atomic::{AtomicBool, Ordering};

use ridgesync_core::codec::StreamContext;
use ridgesync_core::items::BoardMap;
use ridgesync_core::versions::{BoardChanges, DeltaContext, DeltaError};
use ridgesync_core::{EntryCodec, FrameDecoder, WireCodec};

/// With `--dictionary-faults`, one session in this many has a [`FaultyDictionaryCodec`].
pub const FAULTY_SESSION_INTERVAL: u64 = 4;

/// The [`WireCodec`], except that its first decoder with a dictionary or a base gets each board with the items of the next.
#[derive(Default)]
pub struct FaultyDictionaryCodec {
    has_injected_fault: AtomicBool,
}

impl FaultyDictionaryCodec {
    fn inject_fault(&self, boards: BoardMap) -> BoardMap {
        match self.has_injected_fault.swap(true, Ordering::Relaxed) {
            true => boards,
            false => boards.keys().copied().zip(boards.values().skip(1).cloned()).collect(),
        }
    }
}

impl EntryCodec for FaultyDictionaryCodec {
    fn create_decoder(&self, context: &StreamContext, dictionary: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        WireCodec.create_decoder(context, dictionary.map(|boards| self.inject_fault(boards)))
    }

    fn decode_delta(
        &self,
        context: &DeltaContext<'_>,
        bytes: &[u8],
        base: &BoardMap,
    ) -> Result<Vec<BoardChanges>, DeltaError> {
        let base = if base.is_empty() { BoardMap::new() } else { self.inject_fault(base.clone()) };
        WireCodec.decode_delta(context, bytes, &base)
    }
}
