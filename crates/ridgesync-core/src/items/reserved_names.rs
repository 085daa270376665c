//! The field names that minimum versions and their tombstones use. Clients cannot write them.

use crate::BoardId;

/// The name of a minimum version is this prefix and the source. That of a field continues with `:` and the field's name.
pub(super) const MINIMUM_PREFIX: &[u8] = b"\0minimum:";

/// A tombstone with this prefix and a board says that the slot on that board holds another item.
pub(super) const UNRELATED_PREFIX: &[u8] = b"\0unrelated:";

/// A tombstone with this name says that the task has shared a slot with another, so each change is compared with the log.
/// It extends [`UNRELATED_PREFIX`], which release 0.4 reserves too.
pub(super) const SHARED_FIELD: &[u8] = b"\0unrelated:shared";

/// A tombstone with this prefix and a board names a task whose id and create stamp an unrelated task shares.
pub(super) const LINEAGE_PREFIX: &[u8] = b"\0lineage:";

/// A tombstone with this name says that the slot has merged two unrelated items without a birth.
pub(super) const MERGED_FIELD: &[u8] = b"\0merged";

/// A tombstone with this name says that an archive has replaced a written-off value of the item.
pub(super) const SUBSTITUTE_FIELD: &[u8] = b"\0substitute";

/// The hexadecimal digits of a board in a name.
const BOARD_LENGTH: usize = 16;

/// What a minimum version applies to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target<'a> {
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
    [MERGED_FIELD, SUBSTITUTE_FIELD].contains(&name)
        || [MINIMUM_PREFIX, UNRELATED_PREFIX, LINEAGE_PREFIX].iter().any(|prefix| name.starts_with(prefix))
}

/// Whether a merge can remove the register `name`. Every other register of a slot only grows.
#[inline]
pub(crate) fn is_removable_marker(name: &[u8]) -> bool {
    name.starts_with(MINIMUM_PREFIX) || name == MERGED_FIELD
}
