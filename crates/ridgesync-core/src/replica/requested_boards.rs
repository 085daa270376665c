//! Boards that are created with a `request_id`. The id of such a board derives from its request, so a retry on a restored disk
//! gets the board of the first attempt. Other devices may then have written on it, so it is never private.

use super::log::append_entry;
use super::requests::{RequestOutcome, list_recorded_requests};
use super::staging::Staging;
use crate::items::{SEALED_PREFIX, select_repeated_part};
use crate::state::{DirectoryEvent, ReplicaSetEvent, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::types::request_identity::{RequestIdentity, compute_digest};
use crate::types::serialization::serialize;
use crate::{BoardId, BoardSet};

/// Stages the board of `request_id`, which has no outcome here. If its name has returned from a peer, this only joins it.
pub fn create_requested_board(
    staging: &mut Staging<impl Store>,
    name: &str,
    request_id: &str,
) -> Result<BoardId, StoreError> {
    let board = derive_board_id(staging, name, request_id)?;
    let (state, boards) = (&staging.state, BoardSet::from_iter([board]));
    let (is_named, is_active) = (state.directory().boards().contains(board), state.active().contains(board));
    let event = match is_named || is_active || state.snapshots().retained().contains_key(&board) {
        true => ReplicaSetEvent::Changed { join: boards, leave: BoardSet::default() }.into(),
        false if may_have_visible_entries(staging, board)? => VisibilityEvent::BoardsRecreated(boards).into(),
        false => crate::state::Event::from(VisibilityEvent::BoardsCreated(boards)),
    };
    if !is_named {
        staging.record(DirectoryEvent::BoardsNamed(vec![(board, name.to_owned())]))?;
    }
    staging.record(event)?;
    if staging.state.active().contains(board) {
        // A restored device learns `request_id` again from this entry.
        let stamp = staging.state.issue_stamp(staging.wall_s);
        let identity = RequestIdentity::new(request_id).derive_board_identity();
        append_entry(staging, stamp, Some(identity), &[(board, Vec::new())])?;
    }
    Ok(board)
}

/// The first id in the request's sequence that is not known to be another board's. An id has at most 40 free bits, so the
/// device's secret keeps a client from choosing two requests with one id.
fn derive_board_id(
    staging: &Staging<impl Store>,
    name: &str,
    request_id: &str,
) -> Result<BoardId, StoreError> {
    let is_restricted = name.starts_with(SEALED_PREFIX);
    let (directory, name) = (staging.state.directory(), select_repeated_part(name.as_bytes()));
    let mut attempt_index = 0u32;
    loop {
        let digest =
            compute_digest(&serialize(&(staging.state.settings().secret, request_id, name, attempt_index)));
        let board = BoardId::with_restriction(staging.state.device(), digest, is_restricted);
        let Some(known_name) = directory.names().get(&board) else { return Ok(board) };
        // No earlier release has replaced the first name of a restricted board by a rename.
        let has_name = select_repeated_part(known_name.as_bytes()) == name
            || !is_restricted && directory.labels().has_updates(board);
        let outcome = RequestOutcome::BoardCreated { id: board };
        if has_name && list_recorded_requests(staging, |other| other == outcome)?.is_empty() {
            return Ok(board);
        }
        attempt_index += 1;
    }
}

/// Whether a visible entry can have a slice on `board`, which this device has created and does not store.
fn may_have_visible_entries(staging: &Staging<impl Store>, board: BoardId) -> Result<bool, StoreError> {
    let state = &staging.state;
    // An archive shows each board that a visible entry touches.
    if state.role().is_archive() {
        return Ok(false);
    }
    // An own entry that a replaced disk has written on it follows the one with the request's identity.
    let intact = state.whole().difference(state.notices().applied_write_offs());
    let (own, known) = (state.select_own_dots(state.visible()), state.remote().foreign_writes());
    let unclassified = state.visible().difference(&own).difference(&known.dots);
    if known.boards.contains(board) || !own.is_subset(&intact) || !unclassified.is_subset(state.whole()) {
        return Ok(true);
    }
    let mut has_slice = false;
    staging.store.scan_dots(&unclassified, &mut |entry| {
        has_slice |= entry.slices().any(|(other, _)| other == board)
    })?;
    Ok(has_slice)
}
