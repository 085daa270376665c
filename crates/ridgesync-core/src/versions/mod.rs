//! The versions of slots by epoch, and the deltas between two epochs. See `docs/internals/delta-codec.md`.
//!
//! An archive appends each epoch's changed slots to a [`VersionStore`], and assembles deltas from clones of it. The bytes of a
//! delta are a function of its [`DeltaContext`] and of the slots at each epoch, so any archive can continue a response.

mod board_versions;
mod checksum;
mod compact;
mod delta;
mod installation;
mod patches;
mod plain;
mod planning;
mod store;
#[cfg(test)]
mod tests;

pub use self::board_versions::BoardVersions;
pub use self::checksum::compute_board_checksum;
pub use self::delta::{
    BoardChanges, DeltaContext, DeltaError, DeltaFormat, DeltaMode, MAX_DELTA_LENGTH, OwnedKey, decode_delta,
};
pub use self::plain::encode_plain_delta;
pub use self::store::{UnknownEpoch, VersionStore};

/// The number of an epoch in one archive's chain. Numbers ascend, and no delta contains one.
pub type EpochNumber = u64;
