//! Gives the peer the notices that it lacks. They precede everything that is built from the same view, except for those that are
//! [`postponed`].
//!
//! If the digests in `Hello` differ, [`reconciliation`] finds out which those are. A notice is sent as soon as the lower keys are
//! settled, and a long frame resumes. So each short meeting stores progress, and the next one skips that.

mod first_flight;
mod postponed;
mod reconciliation;

use std::collections::BTreeSet;

use imbl::OrdMap;

pub(super) use self::first_flight::count_entries_before_notices;
pub(super) use self::postponed::{poll_postponed_notices, send_required_notices};
use self::postponed::{queue_notices, send_postponed_notices};
use self::reconciliation::{Reconciliation, compute_key};
use super::channel::{Channel, Inputs, Peer};
use super::chunks::split_bytes;
use super::wire::notices::NoticeRanges;
use super::wire::{MAX_FRAME_LENGTH, Message, deserialize};
use crate::types::serialization::{compute_hash, serialize};
use crate::{DecodeError, Delivery, Notice, SignedNotice};

/// The most bytes of notices in one `Message::Notices`, which cannot resume.
const MAX_PLAIN_LENGTH: usize = 1 << 10;

/// The most bytes of reports that are compressed together.
const MAX_BATCH_LENGTH: usize = 16 << 10;

/// A comparison stores no progress. Once notices have waited for this many bytes of this side's turns, none is postponed any more.
const MAX_COMPARISON_LENGTH: u64 = 1536;

/// The two lowest bits of a digest, which tell whether the notices fit in one `Message::Notices`. Without notices it is 0.
const FEW_NOTICES: u64 = 1;
const MANY_NOTICES: u64 = 2;

pub(super) struct NoticeExchange {
    digest: u64,
    /// The notices that the peer has or has been sent, or else those of `digest` until the opening exchange has ended.
    settled: OrdMap<Notice, SignedNotice>,
    /// Those that the peer has sent since.
    received: BTreeSet<Notice>,
    has_compared_digests: bool,
    has_opened: bool,
    has_sent_notices: bool,
    /// The bytes of the turns that postponed notices have waited for.
    comparison_length: u64,
    reconciliation: Option<Reconciliation>,
    /// The peer's last turn, until the next poll.
    peer_ranges: Option<NoticeRanges>,
}

impl NoticeExchange {
    pub fn new(inputs: &Inputs<'_>) -> Self {
        let notices = inputs.state.notices().all();
        let has_few = are_few(notices.values(), inputs);
        let hash = u64::from(compute_hash(&Vec::from_iter(notices.keys())) as u32);
        let size = if has_few { FEW_NOTICES } else { MANY_NOTICES };
        Self {
            digest: if notices.is_empty() { 0 } else { hash << 2 | size },
            settled: notices.clone(),
            received: BTreeSet::new(),
            has_compared_digests: false,
            has_opened: false,
            has_sent_notices: false,
            comparison_length: 0,
            reconciliation: None,
            peer_ranges: None,
        }
    }

    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn receive_notices(&mut self, notices: Vec<SignedNotice>, channel: &mut Channel) {
        self.received.extend(notices.iter().map(|signed| signed.notice.clone()));
        // Each delivery can make the replica replace boards.
        match channel.deliveries.iter_mut().rfind(|delivery| !matches!(delivery, Delivery::Cache(..))) {
            Some(Delivery::Notices(earlier)) => earlier.extend(notices),
            _ => channel.deliveries.push(Delivery::Notices(notices)),
        }
    }

    /// Takes the `bytes` that some `Message::NoticeChunk`s have completed.
    pub fn receive_batch(&mut self, bytes: &[u8], channel: &mut Channel) -> Result<(), DecodeError> {
        let bytes = zstd::bulk::decompress(bytes, MAX_FRAME_LENGTH)
            .map_err(|_| DecodeError::Malformed("a batch of notices is malformed or too long"))?;
        self.receive_notices(deserialize(&bytes)?, channel);
        Ok(())
    }

    pub fn receive_ranges(&mut self, ranges: NoticeRanges) -> Result<(), DecodeError> {
        if ranges.is_valid() && self.peer_ranges.replace(ranges).is_none() {
            Ok(())
        } else {
            Err(DecodeError::Malformed("ranges of notices are invalid, or out of turn"))
        }
    }

    /// Sends the notices that are due. Returns false while others wait for the peer, and the session with them.
    pub fn poll_notices(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> bool {
        let Some(hello) = &peer.hello else { return true };
        if !std::mem::replace(&mut self.has_compared_digests, true) && hello.notice_digest != self.digest {
            let digests = [self.digest, hello.notice_digest];
            if digests.contains(&0) || digests.iter().all(|digest| digest & MANY_NOTICES == 0) {
                self.settled = OrdMap::new();
            } else {
                let max_listed_count = inputs.get_tuning().max_unsummarized_notice_count;
                let reconciliation =
                    self.reconciliation.insert(Reconciliation::new(self.settled.values(), max_listed_count));
                // The dialer's `Hello` arrives first.
                if !inputs.config.is_dialer {
                    channel.send(Message::NoticeRanges(reconciliation.describe_all()));
                }
            }
        }
        if let Some(reconciliation) = &mut self.reconciliation {
            let Some(ranges) = self.peer_ranges.take() else { return false };
            let turn =
                reconciliation.answer_ranges(ranges, self.has_sent_notices || !self.received.is_empty());
            let start_offset = channel.get_output_offset();
            turn.answer.into_iter().for_each(|answer| channel.send(Message::NoticeRanges(answer)));
            let end_offset = channel.get_output_offset();
            queue_notices(turn.due, peer, channel);
            if !channel.postponed_notices.is_empty() {
                self.comparison_length += end_offset - start_offset;
            }
            if self.comparison_length > MAX_COMPARISON_LENGTH || inputs.config.is_peer_archive {
                send_postponed_notices(peer, channel);
            }
            self.has_sent_notices |= channel.get_output_offset() > end_offset;
            if !turn.is_last {
                return false;
            }
            self.reconciliation = None;
        }
        let notices = inputs.state.notices().all();
        if notices.len() != self.settled.len() {
            let is_known = |notice| self.settled.contains_key(notice) || self.received.contains(notice);
            let mut due =
                Vec::from_iter(notices.values().filter(|signed| !is_known(&signed.notice)).cloned());
            due.sort_by_cached_key(|signed| compute_key(&signed.notice));
            match self.has_opened {
                true => send_notices(&due, peer, channel),
                false => queue_notices(due, peer, channel),
            }
            self.settled = notices.clone();
        }
        if !std::mem::replace(&mut self.has_opened, true)
            && (inputs.config.is_peer_archive || are_few(channel.postponed_notices.iter(), inputs))
        {
            send_postponed_notices(peer, channel);
        }
        self.received.clear();
        true
    }
}

/// Whether `notices` fit in one `Message::Notices`.
fn are_few<'a>(notices: impl ExactSizeIterator<Item = &'a SignedNotice>, inputs: &Inputs<'_>) -> bool {
    notices.len() <= inputs.get_tuning().max_unsummarized_notice_count
        && notices.map(measure_notice).sum::<usize>() <= MAX_PLAIN_LENGTH
}

fn measure_notice(signed: &SignedNotice) -> usize {
    serialize(signed).len()
}

/// The `notices` are in the order of their keys, so the batch that a meeting has cut is the first of the next one.
fn send_notices(mut notices: &[SignedNotice], peer: &Peer, channel: &mut Channel) {
    while let Some(first) = notices.first() {
        // An order takes effect with its frame, and its signature does not compress.
        let max_length = if first.notice.is_order() { MAX_PLAIN_LENGTH } else { MAX_BATCH_LENGTH };
        let (mut count, mut length) = (1, measure_notice(first));
        while let Some(sum) =
            notices.get(count).map(|next| length + measure_notice(next)).filter(|sum| *sum <= max_length)
        {
            (count, length) = (count + 1, sum);
        }
        let batch;
        (batch, notices) = notices.split_at(count);
        if length <= MAX_PLAIN_LENGTH {
            channel.send(Message::Notices(batch.to_vec()));
        } else {
            let bytes =
                zstd::bulk::compress(&serialize(&batch), 3).expect("compressing in memory cannot fail");
            for chunk in split_bytes(&bytes, &peer.partial_frames) {
                channel.send(Message::NoticeChunk(chunk));
            }
        }
    }
}
