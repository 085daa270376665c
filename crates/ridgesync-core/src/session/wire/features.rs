//! The bits of [`Hello::features`](super::Hello::features). Release 0.4.0 sets none.

/// The extensions that this release understands.
pub(in crate::session) const SUPPORTED: u64 = 0;
