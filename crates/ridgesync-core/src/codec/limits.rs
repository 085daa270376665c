//! The bounds on what the models code. An encoder sends larger entries and slots as raw bytes, so a decoder can
//! refuse anything beyond these.

use crate::DecodeError;
use crate::items::SlotData;

/// The longest modelled entry body or slot, and so the longest string or list of fields.
pub const MAX_MODELLED_LENGTH: usize = 1 << 20;

/// The most slices, operations, names and location keys in one modelled entry or slot, together.
pub const MAX_ELEMENT_COUNT: usize = 1 << 14;

/// A frame or a piece ends once it holds this many bytes of bodies or slots, each counted with
/// [`ELEMENT_OVERHEAD`] more.
pub const MAX_FRAME_CONTENT: usize = 4 << 20;
pub const ELEMENT_OVERHEAD: usize = 64;

/// The most estimated memory for each group of models. Between two entries or slots, both sides replace a group
/// that exceeds it.
pub const MAX_MODEL_MEMORY: usize = 8 << 20;
/// The same for a stream that ends: a catch-up with a dictionary, or a stream with references.
pub const MAX_LARGE_MODEL_MEMORY: usize = 32 << 20;
/// The same for all models of a transfer together. The longest transfer of a busy fleet takes about 45 MiB.
pub const MAX_TRANSFER_MEMORY: usize = 64 << 20;

/// No entry within the other limits takes the tables of values and names beyond this.
pub const MAX_PEAK_MEMORY: usize = 224 << 20;

/// The error of [`check_length`].
pub const TOO_LONG: DecodeError = DecodeError::Malformed("a string or an entry exceeds MAX_MODELLED_LENGTH");

/// Whether `slot`, whose encoding has `length` bytes, is too large for the models.
#[inline]
pub fn exceeds_limits(slot: &SlotData<'_>, length: usize) -> bool {
    length > MAX_MODELLED_LENGTH
        || slot.content.fields.len()
            + slot.content.absent.len()
            + slot.counters.len()
            + slot.locations.len()
            + slot.lost_moves.count_verdicts()
            > MAX_ELEMENT_COUNT
}

/// Fails if `length` exceeds [`MAX_MODELLED_LENGTH`].
#[inline]
pub fn check_length(length: usize) -> Result<(), DecodeError> {
    DecodeError::check_limit("the length of a string or an entry", length, MAX_MODELLED_LENGTH)
}

/// Fails if `count` exceeds [`MAX_ELEMENT_COUNT`].
#[inline]
pub fn check_count(count: usize) -> Result<usize, DecodeError> {
    DecodeError::check_limit("the length of a list", count, MAX_ELEMENT_COUNT).map(|()| count)
}
