//! Gives the peer the notices that it lacks. They precede everything that is built from the same view.
//!
//! If the digests in `Hello` differ and the notices are many, both sides first send a summary by buckets. A bucket that
//! differs is sent by the side that has more in it, and the other side adds what that lacked. So a short meeting
//! settles some buckets, and the next one skips those.

use std::collections::BTreeSet;

use imbl::OrdMap;

use super::channel::{Channel, Inputs, Peer};
use super::wire::Message;
use crate::state::State;
use crate::types::serialization::compute_hash;
use crate::{DecodeError, Delivery, Notice, SignedNotice};

const BUCKET_COUNT: usize = Notice::BUCKET_COUNT;

/// A frame of about 1 kB.
const NOTICES_PER_FRAME: usize = 16;

/// The number of notices in each bucket, and the sum of their hashes.
type Summary = [(u32, u32); BUCKET_COUNT];

#[derive(Default)]
pub(super) struct NoticeExchange {
    /// This device's notices when the peer last had, or had been sent, all of them.
    settled: Option<OrdMap<Notice, SignedNotice>>,
    /// Those that either side has sent since.
    exchanged: BTreeSet<Notice>,
    peer_summary: Option<Box<Summary>>,
    has_sent_summary: bool,
}

impl NoticeExchange {
    pub fn receive_notices(&mut self, notices: Vec<SignedNotice>, channel: &mut Channel) {
        self.exchanged.extend(notices.iter().map(|signed| signed.notice.clone()));
        // Each delivery can make the replica replace boards.
        match channel.deliveries.last_mut() {
            Some(Delivery::Notices(earlier)) => earlier.extend(notices),
            _ => channel.deliveries.push(Delivery::Notices(notices)),
        }
    }

    pub fn receive_summary(&mut self, summary: Vec<(u32, u32)>) -> Result<(), DecodeError> {
        let error = DecodeError::Malformed("a summary of notices does not have 64 buckets");
        self.peer_summary = Some(summary.try_into().map_err(|_| error)?);
        Ok(())
    }

    /// Sends the notices that are due. Returns false while others wait for the peer, and the session with them.
    pub fn poll_notices(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) -> bool {
        let (state, Some(hello)) = (inputs.state, &peer.hello) else { return true };
        if self.peer_summary.is_some() {
            self.send_summary(state, channel);
        }
        let is_known = match &self.settled {
            Some(settled) => settled.len() == state.notices().all().len(),
            None => hello.notice_digest == compute_notice_digest(state),
        };
        let is_settled = is_known || self.send_unknown_notices(inputs, channel);
        if is_settled {
            (self.settled, self.exchanged) = (Some(state.notices().all().clone()), BTreeSet::new());
        }
        is_settled
    }

    /// Returns whether none remains.
    fn send_unknown_notices(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
        let (state, mut is_finished) = (inputs.state, true);
        let is_known = |notice| {
            self.exchanged.contains(notice)
                || self.settled.as_ref().is_some_and(|settled| settled.contains_key(notice))
        };
        let mut due: Vec<SignedNotice> =
            state.notices().all().values().filter(|signed| !is_known(&signed.notice)).cloned().collect();
        if self.settled.is_none()
            && (self.has_sent_summary || due.len() > inputs.get_tuning().max_unsummarized_notice_count)
        {
            self.send_summary(state, channel);
            let Some(peer_summary) = &self.peer_summary else { return false };
            // A notice that this device has refused counts too, or it would wait for that without end.
            let summary =
                summarize_notices(BTreeSet::from_iter(state.notices().all().keys().chain(&self.exchanged)));
            let is_awaited = |index: usize| summary[index].0 < peer_summary[index].0;
            due.retain(|signed| {
                let (index, _) = hash_notice(&signed.notice);
                summary[index] != peer_summary[index] && !is_awaited(index)
            });
            due.sort_by_cached_key(|signed| hash_notice(&signed.notice));
            is_finished = !(0..BUCKET_COUNT).any(is_awaited);
        }
        self.exchanged.extend(due.iter().map(|signed| signed.notice.clone()));
        due.chunks(NOTICES_PER_FRAME).for_each(|notices| channel.send(Message::Notices(notices.to_vec())));
        is_finished
    }

    fn send_summary(&mut self, state: &State, channel: &mut Channel) {
        if !std::mem::replace(&mut self.has_sent_summary, true) {
            channel.send(Message::NoticeSummary(summarize_notices(state.notices().all().keys()).to_vec()));
        }
    }
}

pub(super) fn compute_notice_digest(state: &State) -> u32 {
    if state.notices().all().is_empty() {
        0
    } else {
        compute_hash(&state.notices().all().keys().collect::<Vec<_>>()) as u32
    }
}

/// The index of the bucket of `notice`, and its term in that bucket's sum.
fn hash_notice(notice: &Notice) -> (usize, u32) {
    let hash = compute_hash(notice);
    let bucket = match notice {
        Notice::Statement(content) => content.first().copied().map_or(0, usize::from),
        _ => (hash >> 32) as usize,
    };
    (bucket % BUCKET_COUNT, hash as u32)
}

fn summarize_notices<'a>(notices: impl IntoIterator<Item = &'a Notice>) -> Summary {
    let mut summary: Summary = [(0, 0); BUCKET_COUNT];
    for (index, term) in notices.into_iter().map(hash_notice) {
        summary[index] = (summary[index].0 + 1, summary[index].1.wrapping_add(term));
    }
    summary
}
