//! Which entries may be sent before the peer's `Hello`, and so before the notices that it lacks.

use crate::Entry;
use crate::state::State;

/// The length of the prefix of `entries` that means the same without this side's notices. The peer asks for the rest.
///
/// A value on a restricted board needs the statement with its key, and a copy of a repeated request may be void. The receiver
/// itself drops what precedes a write-off.
pub(in crate::session) fn count_entries_before_notices(entries: &[Entry], state: &State) -> usize {
    let needs_notice = |entry: &Entry| {
        entry.as_ref().slices().any(|(board, _)| board.has_restricted_marker())
            || state.get_copy_index().contains(entry.dot)
    };
    entries.iter().position(needs_notice).unwrap_or(entries.len())
}
