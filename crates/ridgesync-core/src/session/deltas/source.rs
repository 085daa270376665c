//! Sends an assembled delta: the entries that accompany it, its bytes, and the labels and heads of a join.

use std::collections::VecDeque;

use crate::Entry;
use crate::codec::References;
use crate::session::channel::Channel;
use crate::session::frames::{EntryWriter, FrameLength};
use crate::session::source::Source;
use crate::session::wire::deltas::{DeltaEncoding, DeltaRange};
use crate::session::wire::{Frame, Response};
use crate::state::Label;
use crate::store::{StoreError, StoreReader};
use crate::types::serialization::serialize;

/// The length of a frame of a plain delta. A longer one could be divided into chunks.
const PLAIN_FRAME_LENGTH: usize = 16 << 10;

/// A message of labels and heads ends at this length. The receiver stages the boards of each at once.
const ROWS_LENGTH: usize = 2 << 10;

#[derive(Default)]
pub struct DeltaSource {
    /// The whole entries that have not been sent, in stamp order.
    entries: Vec<Entry>,
    entry_writer: EntryWriter,
    /// The frames of the bytes that the requester lacks, until they are produced.
    frames: Vec<Frame>,
    pub(super) board_rows: VecDeque<(Option<Label>, Vec<u8>)>,
    pub(super) entry_count: u64,
    pub(super) has_more: bool,
    /// The rest of the response.
    next: Option<Box<dyn Source>>,
}

impl DeltaSource {
    /// Sends `range` of `bytes`. An empty range has one empty frame, after which the receiver decodes.
    pub(super) fn new(bytes: Vec<u8>, range: &DeltaRange) -> Self {
        let (mut remaining, mut lengths, mut frames) =
            (&bytes[range.offset as usize..], FrameLength::default(), Vec::new());
        while frames.is_empty() || !remaining.is_empty() {
            let (length, create_frame): (_, fn(_) -> _) = match range.identity.encoding {
                DeltaEncoding::Plain => (PLAIN_FRAME_LENGTH, Frame::Bulk),
                DeltaEncoding::Compact(_) => (lengths.take_next(), Frame::Compact),
            };
            let frame;
            (frame, remaining) = remaining.split_at(length.min(remaining.len()));
            frames.push(create_frame(frame.to_vec()));
        }
        Self { frames, ..Self::default() }
    }

    /// Sends the whole `entries` first, so that their receipt returns while the bytes still travel.
    pub(super) fn prepend_entries(&mut self, mut entries: Vec<Entry>, references: References) {
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        (self.entries, self.entry_writer) = (entries, EntryWriter::new(references));
    }

    /// Continues the response with that of `source`.
    pub fn append_source(&mut self, source: Box<dyn Source>) {
        self.next = Some(source);
    }

    fn take_rows(&mut self) -> Option<Response> {
        let mut length = 0;
        let has_room = |row: &&(Option<Label>, Vec<u8>)| {
            let has_room = length < ROWS_LENGTH;
            length += serialize(row).len();
            has_room
        };
        let row_count = self.board_rows.iter().take_while(has_room).count();
        (row_count > 0).then(|| Response::BoardHeads(self.board_rows.drain(..row_count).collect()))
    }
}

impl Source for DeltaSource {
    /// The frames of the delta need no work, so one call returns them all, and none waits for a planner.
    fn produce_responses(
        &mut self,
        store: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        if !self.entries.is_empty() {
            let (entry_count, frame) = self.entry_writer.encode_frame(&self.entries, true, channel);
            self.entries.drain(..entry_count);
            return Ok(vec![Response::Entries(frame)]);
        }
        self.entry_writer = EntryWriter::default();
        let mut responses = match self.next.as_mut().filter(|_| self.frames.is_empty()) {
            Some(next) => next.produce_responses(store, channel)?,
            None => {
                let length = self.frames.iter().map(|frame| frame.as_bytes().len()).sum();
                channel.progress.count_sent(self.entry_count as usize, length);
                let mut responses = Vec::from_iter(self.frames.drain(..).map(Response::Slots));
                responses.extend(std::iter::from_fn(|| self.take_rows()));
                responses.extend(self.next.is_none().then_some(Response::End { has_more: false }));
                responses
            }
        };
        if let Some(Response::End { has_more }) = responses.last_mut() {
            *has_more |= self.has_more;
        }
        Ok(responses)
    }
}
