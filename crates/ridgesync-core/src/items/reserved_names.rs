//! The field names that minimum versions and their tombstones use. Clients cannot write them.

use super::Birth;
use crate::BoardId;

/// The name of a minimum version is this prefix and the source. That of a field continues with `:` and the field's name.
pub(super) const MINIMUM_PREFIX: &[u8] = b"\0minimum:";

/// Releases 0.4 and 0.5 wrote a tombstone with this prefix and a board if the slot on that board holds another item.
pub(super) const UNRELATED_PREFIX: &[u8] = b"\0unrelated:";

/// Release 0.5 wrote a tombstone with this name whenever it corrected a task that had shared a slot with another.
pub(super) const SHARED_FIELD: &[u8] = b"\0unrelated:shared";

/// In releases 0.4 and 0.5, a tombstone with this prefix and a board names a task whose id and create stamp an unrelated task
/// shares. After translation, one with a hash names a former birth of its task.
pub(super) const LINEAGE_PREFIX: &[u8] = b"\0lineage:";

/// A tombstone with this name says that the slot has merged two unrelated items without a birth.
pub(super) const MERGED_FIELD: &[u8] = b"\0merged";

/// A tombstone with this name says that an archive has replaced a written-off value of the item.
pub(super) const SUBSTITUTE_FIELD: &[u8] = b"\0substitute";

/// A tombstone with this name has the stamp of the earliest import that another create of the item precedes.
pub(super) const IGNORED_IMPORT_FIELD: &[u8] = b"\0ignored_import";

/// A tombstone with this prefix and the hash of a name says that an `add` began that counter at 0.
const COUNTER_PREFIX: &[u8] = b"\0counter:";

/// The stamp of a tombstone with this name orders the task's last departure after that of a namesake, whose stamp is ahead of
/// the author's clock. A later stamp of the move itself would beat concurrent moves.
pub(super) const DEPARTURE_FIELD: &[u8] = b"\0departure";

/// The hexadecimal digits of a board in a name.
const BOARD_LENGTH: usize = 16;

/// A register of an item, such as the one that a minimum version applies to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target<'a> {
    Location,
    Field(&'a [u8]),
}

impl<'a> Target<'a> {
    /// The target of the register `name`, if that is a minimum version.
    #[inline]
    pub fn parse(name: &'a [u8]) -> Option<Self> {
        match name.strip_prefix(MINIMUM_PREFIX)?.get(BOARD_LENGTH..)? {
            [] => Some(Self::Location),
            [b':', field @ ..] => Some(Self::Field(field)),
            _ => None,
        }
    }
}

pub(super) fn format_name(prefix: &[u8], board: BoardId) -> Vec<u8> {
    [prefix, format!("{:0BOARD_LENGTH$x}", board.0).as_bytes()].concat()
}

/// Whether `name` is one of the reserved names of this module.
#[inline]
pub(super) fn is_version_marker(name: &[u8]) -> bool {
    [MERGED_FIELD, SUBSTITUTE_FIELD, IGNORED_IMPORT_FIELD].contains(&name)
        || [MINIMUM_PREFIX, UNRELATED_PREFIX, LINEAGE_PREFIX].iter().any(|prefix| name.starts_with(prefix))
}

/// The name of the tombstone that records the former `birth` of a task.
pub(super) fn format_former_birth(birth: Birth) -> Vec<u8> {
    [LINEAGE_PREFIX, birth.format_suffix().as_bytes()].concat()
}

/// Whether the register `name` only tells a task without a birth from others, or relates it to them.
pub(super) fn is_identity_marker(name: &[u8]) -> bool {
    ![SUBSTITUTE_FIELD, IGNORED_IMPORT_FIELD].contains(&name) && is_version_marker(name)
}

/// Whether a merge can remove the register `name`. Every other register of a slot only grows.
#[inline]
pub(crate) fn is_removable_marker(name: &[u8]) -> bool {
    name.starts_with(MINIMUM_PREFIX) || name == MERGED_FIELD
}

/// The name of the tombstone that an `add` writes if it begins the counter `name`.
pub(super) fn format_counter_marker(name: &[u8]) -> Vec<u8> {
    [COUNTER_PREFIX, format!("{:08x}", xxhash_rust::xxh3::xxh3_64(name) as u32).as_bytes()].concat()
}

/// Whether the field `name` is a tombstone that the engine adds to a client's operation.
pub fn is_operation_marker(name: &[u8]) -> bool {
    name.starts_with(COUNTER_PREFIX) || name == DEPARTURE_FIELD
}
