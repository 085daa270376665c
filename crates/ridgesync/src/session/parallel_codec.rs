//! The wire codec, with the work on a long bulk frame spread over threads (journal/decisions/relay-throughput.md).

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use ridgesync_core::codec::{compress_bulk_part, decode_bulk, encode_bulk_with};
use ridgesync_core::items::validate_slice;
use ridgesync_core::{DecodeError, Entry, EntryCodec};

/// A frame is split into parts of at least this many bytes, since shorter ones compress worse.
const MIN_PART_LENGTH: usize = 128 << 10;

pub(super) struct ParallelCodec {
    thread_count: usize,
    /// Started for the first long frame. `None` if that has failed.
    pool: OnceLock<Option<ThreadPool>>,
}

impl EntryCodec for ParallelCodec {
    fn encode_bulk(&self, entries: &[Entry]) -> Vec<u8> {
        encode_bulk_with(entries, |plain| match entries {
            // The frame of a large entry resumes by its hash, so it must not depend on `thread_count`.
            [_] => vec![compress_bulk_part(plain)],
            _ => self.map_parts(plain, plain.len(), compress_bulk_part),
        })
    }

    fn decode_bulk(&self, bytes: &[u8]) -> Result<Vec<Entry>, DecodeError> {
        let entries = decode_bulk(bytes)?;
        let byte_count = entries.iter().map(|entry| entry.body.len()).sum();
        let validate_part =
            |part: &[Entry]| part.iter().try_for_each(|entry| entry.as_ref().validate(validate_slice));
        self.map_parts(&entries, byte_count, validate_part).into_iter().collect::<Result<(), _>>()?;
        Ok(entries)
    }
}

impl ParallelCodec {
    pub(super) const fn new(thread_count: usize) -> Self {
        Self { thread_count, pool: OnceLock::new() }
    }

    /// Maps consecutive parts of `elements`, which hold `byte_count` bytes.
    fn map_parts<T: Sync, U: Send>(
        &self,
        elements: &[T],
        byte_count: usize,
        map_part: fn(&[T]) -> U,
    ) -> Vec<U> {
        let part_count = (byte_count / MIN_PART_LENGTH).min(self.thread_count);
        if part_count > 1
            && let Some(pool) = self.pool.get_or_init(|| self.start_pool())
        {
            pool.install(|| elements.par_chunks(elements.len().div_ceil(part_count)).map(map_part).collect())
        } else {
            vec![map_part(elements)]
        }
    }

    fn start_pool(&self) -> Option<ThreadPool> {
        ThreadPoolBuilder::new()
            .num_threads(self.thread_count)
            .thread_name(|_| "ridgesync-bulk".into())
            .build()
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use ridgesync_core::{BoardId, Dot, Stamp, WriterId};

    use ridgesync_core::WireCodec;

    use super::*;

    static CODEC: ParallelCodec = ParallelCodec::new(4);

    fn build_entry(sequence: u32, slice: &[u8]) -> Entry {
        Entry::new(
            Dot::new(WriterId(1), sequence),
            Stamp::from_bits(1),
            Some(&[]),
            [(BoardId(sequence.into()), slice)],
        )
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
    fn the_frame_of_one_entry_is_equal_for_any_thread_count() {
        let entries = [build_entry(1, &vec![7; 8 * MIN_PART_LENGTH])];
        assert_eq!(CODEC.encode_bulk(&entries), WireCodec.encode_bulk(&entries));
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
