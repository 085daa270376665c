//! Boards that are created with a `request_id` (journal/decisions/request-identity.md#boards).
//!
//! The id derives from the request, so a retry on a restored disk gets the board of the first attempt. Each attempt commits a
//! *creation entry*, with the request's identity and an empty slice on the board.
//!
//! Invariant: each other entry on a tablet's board follows a creation entry. A joiner depends on the heads of its snapshot, and no
//! device shows the board from its name alone, since the label lists those entries. So a cut without one has no slice on the board.

use super::log::append_entry;
use super::names::learn_labels;
use super::private_boards::mark_private;
use super::requests::{RequestOutcome, list_recorded_requests};
use super::staging::Staging;
use crate::items::{SEALED_PREFIX, select_repeated_part};
use crate::state::{DirectoryEvent, Label, ReplicaSetEvent, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::types::request_identity::{RequestIdentity, compute_digest};
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet, Dot, DotSet, EntryRef};

/// `ridgesync import` begins each `request_id` with one of these, and continues it with 32 hexadecimal digits.
const IMPORT_PREFIXES: [&str; 2] = ["import-board-", "import-closed-board-"];

/// Whether the board of `request_id` gets a derived id. The thousands of boards of an import get consecutive ones, which take
/// no bytes in a set.
pub fn has_derived_id(request_id: &str) -> bool {
    let mut digits = IMPORT_PREFIXES.iter().filter_map(|prefix| request_id.strip_prefix(prefix)?.get(..32));
    !digits.any(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

/// Stages the board of `request_id`, which has no outcome here. It is active at once, unless a replaced disk may have created it
/// within the visible cut. A tablet then joins it.
pub fn create_requested_board(
    staging: &mut Staging<impl Store>,
    name: &str,
    request_id: &str,
) -> Result<BoardId, StoreError> {
    let board = derive_board_id(staging, name, request_id)?;
    let (state, boards) = (&staging.state, BoardSet::from_iter([board]));
    let (is_archive, is_named) = (state.role().is_archive(), state.directory().boards().contains(board));
    let is_known = is_named
        || state.snapshots().collect_kept_boards().contains(board)
        || state.remote().foreign_writes().boards.contains(board);
    let is_active = state.active().contains(board);
    // An archive shows each board that a visible entry touches.
    let is_empty = is_archive || !(is_known || may_have_creation(staging, state.visible(), request_id)?);
    if !is_named {
        staging.record(DirectoryEvent::BoardsNamed(vec![(board, name.to_owned())]))?;
    }
    if is_empty && !is_active {
        staging.record(VisibilityEvent::BoardsCreated(boards))?;
        if !is_archive && !may_have_creation(staging, staging.state.archived(), request_id)? {
            mark_private(staging, board)?;
        }
    } else if !is_archive {
        staging.record(ReplicaSetEvent::Changed { join: boards, leave: BoardSet::default() })?;
    }
    let dot = append_creation_entry(staging, request_id, board)?;
    if !is_archive {
        learn_labels(staging, [(board, Label::from_creation(dot))])?;
    }
    Ok(board)
}

/// Commits the entry by which a restored device learns `request_id` again.
pub fn append_creation_entry(
    staging: &mut Staging<impl Store>,
    request_id: &str,
    board: BoardId,
) -> Result<Dot, StoreError> {
    let stamp = staging.state.issue_stamp(staging.wall_s);
    let identity = RequestIdentity::new(request_id).derive_board_identity();
    append_entry(staging, stamp, Some(identity), &[(board, Vec::new())])
}

/// The board of `entry`, if that is a creation entry.
pub fn find_created_board(entry: EntryRef<'_>) -> Option<BoardId> {
    entry.slices().next().filter(|(_, slice)| slice.is_empty()).map(|(board, _)| board)
}

/// The first id in the request's sequence that is not known to be another board's.
///
/// An id has at most 40 free bits, so the device's secret keeps a client from choosing two requests with one id. A written-off
/// entry can have been any creation entry, so each write-off of an own entry changes all sequences.
fn derive_board_id(
    staging: &Staging<impl Store>,
    name: &str,
    request_id: &str,
) -> Result<BoardId, StoreError> {
    let (state, repeated_name) = (&staging.state, select_repeated_part(name.as_bytes()));
    let write_offs = Vec::from_iter(state.select_own_dots(state.notices().applied_write_offs()).ranges());
    let mut attempt_index = 0u32;
    loop {
        let inputs = (state.settings().secret, request_id, repeated_name, &write_offs, attempt_index);
        let counter = compute_digest(&serialize(&inputs));
        let board = BoardId::with_restriction(state.device(), counter, name.starts_with(SEALED_PREFIX));
        let Some(known_name) = state.directory().names().get(&board) else { return Ok(board) };
        let outcome = RequestOutcome::BoardCreated { id: board };
        if select_repeated_part(known_name.as_bytes()) == repeated_name
            && list_recorded_requests(staging, |other| other == outcome)?.is_empty()
        {
            return Ok(board);
        }
        attempt_index += 1;
    }
}

/// Whether `cut` can have a creation entry of `request_id`, which has no outcome here. That needs an own entry that the log
/// does not hold whole, so it is true only after a restore.
fn may_have_creation(
    staging: &Staging<impl Store>,
    cut: &DotSet,
    request_id: &str,
) -> Result<bool, StoreError> {
    let partial = staging.state.select_own_dots(cut).difference(staging.state.whole());
    let (hash, mut other_count) = (RequestIdentity::new(request_id).derive_board_identity().hash, 0);
    staging
        .store
        .scan_dots(&partial, &mut |entry| other_count += u64::from(entry.request_hash() != Some(hash)))?;
    Ok(other_count < partial.count_dots())
}
