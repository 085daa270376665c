//! The sent bytes that the peer may lack.

use std::collections::VecDeque;

/// It exceeds the largest window with the longest frame, so only a peer that never acknowledges reaches it.
const MAX_LENGTH: usize = 40 << 20;

/// The capacity that an idle session keeps.
const MIN_CAPACITY: usize = 4 << 10;

/// The end of one direction of a session's byte stream, from the peer's last acknowledgement on.
#[derive(Debug, Default)]
pub struct ReplayBuffer {
    /// The stream offset of the first of `bytes`.
    start_offset: u64,
    bytes: VecDeque<u8>,
}

impl ReplayBuffer {
    /// Adds the next `bytes` of the stream.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        self.discard_before(self.start_offset + self.bytes.len().saturating_sub(MAX_LENGTH) as u64);
    }

    /// Frees the bytes before `offset`, which is [`Session::get_acked_offset`](crate::Session::get_acked_offset).
    pub fn discard_before(&mut self, offset: u64) {
        let length = offset.saturating_sub(self.start_offset).min(self.bytes.len() as u64);
        self.bytes.drain(..length as usize);
        self.start_offset += length;
        let capacity = MIN_CAPACITY.max(2 * self.bytes.len());
        if self.bytes.capacity() > 2 * capacity {
            self.bytes.shrink_to(capacity);
        }
    }

    /// The stream from `offset` to its end. `None` if the peer has acknowledged more than `offset`, or was never sent as much.
    pub fn copy_from(&self, offset: u64) -> Option<Vec<u8>> {
        let index = usize::try_from(offset.checked_sub(self.start_offset)?).ok()?;
        (index <= self.bytes.len()).then(|| self.bytes.range(index..).copied().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_replays_from_any_offset_between_the_acknowledgement_and_the_end() {
        let mut buffer = ReplayBuffer::default();
        [&b"abc"[..], b"defg"].into_iter().for_each(|bytes| buffer.append_bytes(bytes));
        [2, 1].into_iter().for_each(|offset| buffer.discard_before(offset));
        let expected = [None, Some(b"cdefg".to_vec()), Some(b"fg".to_vec()), Some(Vec::new()), None, None];
        assert_eq!([1, 2, 5, 7, 8, u64::MAX].map(|offset| buffer.copy_from(offset)), expected);
    }

    #[test]
    fn its_memory_is_bounded_and_returns_after_an_acknowledgement() {
        let mut buffer = ReplayBuffer::default();
        buffer.append_bytes(&vec![0; MAX_LENGTH]);
        buffer.append_bytes(b"end");
        assert_eq!((buffer.bytes.len(), buffer.copy_from(2)), (MAX_LENGTH, None));
        buffer.discard_before(MAX_LENGTH as u64);
        assert_eq!(buffer.copy_from(MAX_LENGTH as u64), Some(b"end".to_vec()));
        assert!(buffer.bytes.capacity() <= 2 * MIN_CAPACITY, "capacity {}", buffer.bytes.capacity());
    }
}
