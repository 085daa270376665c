//! The bits of [`Hello::features`](super::Hello::features). Release 0.4.0 sets none.

/// The device bounds the pieces of a snapshot by keys, reads `Response::VerifiedSnapshots`, and sends only those on
/// [`Stream::VERIFIED_SNAPSHOTS`](super::Stream).
pub(in crate::session) const VERIFIED_SNAPSHOTS: u64 = 1 << 0;

/// The device stores `Message::ForeignWrites`.
pub(in crate::session) const FOREIGN_WRITES: u64 = 1 << 1;

/// The device answers `Message::NoticeSummary`.
pub(in crate::session) const NOTICE_SUMMARY: u64 = 1 << 3;

/// The device keeps the entries that `Message::Copies` names.
pub(in crate::session) const COPY_ASSIGNMENTS: u64 = 1 << 4;

/// The device waits for the rest of a partial `Inventory::directory`.
pub(in crate::session) const DIRECTORY_PARTS: u64 = 1 << 5;

/// The device stores `Message::RepairedCut`.
pub(in crate::session) const REPAIRED_CUTS: u64 = 1 << 10;

/// The device answers `Request::Renames`.
pub(in crate::session) const RENAMES: u64 = 1 << 6;

/// The device answers `Message::DeviceNameRequest`.
pub(in crate::session) const DEVICE_NAMES: u64 = 1 << 8;

/// The extensions that this release understands.
pub(in crate::session) const SUPPORTED: u64 = VERIFIED_SNAPSHOTS
    | FOREIGN_WRITES
    | REPAIRED_CUTS
    | NOTICE_SUMMARY
    | COPY_ASSIGNMENTS
    | DIRECTORY_PARTS
    | RENAMES
    | DEVICE_NAMES;
