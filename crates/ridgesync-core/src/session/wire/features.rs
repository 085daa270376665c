//! The bits of [`Hello::features`](super::Hello::features). Release 0.4.0 sets none.

/// The device bounds the pieces of a snapshot by keys, reads `Response::VerifiedSnapshots`, and sends only those on
/// [`Stream::VERIFIED_SNAPSHOTS`](super::Stream).
pub(in crate::session) const VERIFIED_SNAPSHOTS: u64 = 1 << 0;

/// The extensions that this release understands.
pub(in crate::session) const SUPPORTED: u64 = VERIFIED_SNAPSHOTS;
