//! The wire codec, with the work on a long bulk frame spread over threads (journal/relay-throughput.md).

use std::thread;

use ridgesync_core::codec::{
    SenderDictionary, StreamContext, compress_bulk_part, decode_bulk, encode_bulk_with,
};
use ridgesync_core::items::{BoardMap, validate_slice};
use ridgesync_core::{DecodeError, Entry, EntryCodec, FrameDecoder, FrameEncoder, WireCodec};

/// A frame is split into parts of at least this many bytes. Frames grow with the link's rate, so those on Wi-Fi
/// stay whole, which compresses better.
const MIN_PART_LENGTH: usize = 128 << 10;

pub(super) struct ParallelCodec {
    pub max_thread_count: usize,
}

impl EntryCodec for ParallelCodec {
    fn create_encoder(
        &self,
        context: &StreamContext,
        dictionary: Option<SenderDictionary<'_>>,
    ) -> Box<dyn FrameEncoder> {
        WireCodec.create_encoder(context, dictionary)
    }

    fn create_decoder(&self, context: &StreamContext, dictionary: Option<BoardMap>) -> Box<dyn FrameDecoder> {
        WireCodec.create_decoder(context, dictionary)
    }

    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        encode_bulk_with(entries, |plain| self.map_parts(plain, plain.len(), compress_bulk_part))
    }

    fn decode_bulk(&self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        let entries = decode_bulk(bytes)?;
        let byte_count = entries.iter().map(|entry| entry.body.len()).sum();
        let validate_part =
            |part: &[Entry]| part.iter().try_for_each(|entry| entry.as_ref().validate(validate_slice));
        self.map_parts(&entries, byte_count, validate_part).into_iter().collect::<Result<(), _>>()?;
        Ok(entries)
    }

    fn is_resumable(&self) -> bool {
        WireCodec.is_resumable()
    }
}

impl ParallelCodec {
    /// Maps consecutive parts of `elements`, which hold `byte_count` bytes. The calling thread takes the first part,
    /// and any for which no thread can be started.
    fn map_parts<T: Sync, U: Send>(
        &self,
        elements: &[T],
        byte_count: usize,
        map_part: fn(&[T]) -> U,
    ) -> Vec<U> {
        let part_count = (byte_count / MIN_PART_LENGTH).clamp(1, self.max_thread_count);
        let mut parts = elements.chunks(elements.len().div_ceil(part_count).max(1));
        let first_part = parts.next();
        thread::scope(|scope| {
            let start_thread = |part| {
                let builder = thread::Builder::new().name("ridgesync-bulk".into());
                builder.spawn_scoped(scope, move || map_part(part)).map_err(|_| part)
            };
            let threads: Vec<_> = parts.map(start_thread).collect();
            let later_results = threads.into_iter().map(|thread| match thread {
                Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                Err(part) => map_part(part),
            });
            first_part.map(map_part).into_iter().chain(later_results).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use ridgesync_core::{BoardId, Dot, Stamp, WriterId};

    use super::*;

    const CODEC: ParallelCodec = ParallelCodec { max_thread_count: 4 };

    fn build_entry(sequence: u32, slice: &[u8]) -> Entry {
        Entry::new(Dot::new(WriterId(1), sequence), Stamp(1), Some(&[]), [(BoardId(sequence.into()), slice)])
    }

    #[test]
    fn both_codecs_decode_a_frame_of_any_part_count() {
        for entry_count in [0, 1, 1_000, 30_001, 70_001] {
            let entries: Vec<_> = (1..=entry_count).map(|sequence| build_entry(sequence, &[])).collect();
            let frame = CODEC.encode_bulk(&entries);
            assert_eq!(frame == WireCodec.encode_bulk(&entries), entry_count <= 1_000);
            assert_eq!(WireCodec.decode_bulk(&frame).unwrap(), entries);
            assert_eq!(CODEC.decode_bulk(&frame).unwrap(), entries);
        }
    }

    #[test]
    fn an_invalid_slice_is_refused_in_every_part() {
        for invalid_sequence in [1, 20_000, 40_000, 70_001] {
            let get_slice = |sequence| if sequence == invalid_sequence { &[7][..] } else { &[] };
            let entries: Vec<_> =
                (1..=70_001).map(|sequence| build_entry(sequence, get_slice(sequence))).collect();
            assert!(CODEC.decode_bulk(&CODEC.encode_bulk(&entries)).is_err());
        }
    }
}
