//! Bundles: what one device would tell any peer, as bytes that need no request. See `docs/internals/bundles.md`.
//!
//! A bundle has one source and one cut. It uses no dictionary and skips nothing, so it is safe on any device, at any time and any
//! number of times. It has no signature or checksum: its carrier must authenticate the source, as a session's link does.

mod custody;
mod export;
mod format;
mod import;

pub use self::custody::ReplyTarget;
pub(super) use self::export::export_answer;
pub use self::export::{BundleContents, BundleError};
pub use self::format::{MAX_BUNDLE_LENGTH, read_bundle_source};
pub use self::import::{BundleImport, BundleOutcome};
