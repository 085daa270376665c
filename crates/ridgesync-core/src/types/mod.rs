//! The values that every other module uses, and their binary forms.

pub(crate) mod board_set;
pub(crate) mod board_slices;
pub(crate) mod clock;
pub mod entry;
pub(crate) mod ids;
pub(crate) mod parallel;
pub(crate) mod prefetch;
pub(crate) mod range_list;
mod released_stamps;
pub(crate) mod request_identity;
pub(crate) mod serialization;
pub(crate) mod stamp;
pub mod varint;
