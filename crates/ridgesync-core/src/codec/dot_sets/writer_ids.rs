//! A writer of a given device: its ordinal, and then its nonce unless the receiver has it.

use smallvec::SmallVec;

use crate::codec::entropy::numbers::{BitModel, SignedModel};
use crate::codec::entropy::range_coder::Coder;
use crate::dot_set::DevicePart;
use crate::{DecodeError, Dot, WriterId};

/// The known writers with one ordinal are sought among this many ranges. Any other is sent with its nonce.
const MAX_CANDIDATE_COUNT: usize = 64;

#[derive(Default)]
pub struct WriterIdModel {
    /// For a device's first writer, and relative to a previous one.
    ordinals: [SignedModel; 2],
    is_known: BitModel,
}

impl WriterIdModel {
    /// Codes `writer`, whose ordinal is usually near that of `previous`. Returns it with its highest sequence number
    /// in `known`, the receiver's part of its device, or with 0.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        writer: WriterId,
        previous: Option<WriterId>,
        known: DevicePart<'_>,
    ) -> Result<Dot, DecodeError> {
        let base = previous.map_or(WriterId::FIRST_ORDINAL, WriterId::ordinal);
        let model = &mut self.ordinals[usize::from(previous.is_some())];
        let ordinal = model.code_relative(coder, writer.ordinal().into(), base.into()) as u32;
        let mut candidates = SmallVec::<[Dot; 4]>::new();
        let ranges = known.list_ranges_from(WriterId::from_ordinal(known.device(), ordinal, 0));
        for range in ranges.take(MAX_CANDIDATE_COUNT).take_while(|range| range.writer.ordinal() == ordinal) {
            if candidates.last().is_some_and(|dot| dot.writer == range.writer) {
                candidates.pop();
            }
            candidates.push(range.last_dot());
        }
        let index = candidates.iter().position(|dot| dot.writer == writer);
        if !candidates.is_empty() && self.is_known.code(coder, index.is_some()) {
            return Ok(candidates[coder.code_index(index.unwrap_or(0), candidates.len())?]);
        }
        let nonce = coder.code_raw_bits(writer.run(), WriterId::NONCE_BITS);
        Ok(Dot::new(WriterId::from_ordinal(known.device(), ordinal, nonce), 0))
    }
}
