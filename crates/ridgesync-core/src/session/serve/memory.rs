//! Bounds the memory of the entries that catch-ups hold (journal/decisions/catch-up-memory.md).
//!
//! A plan reserves the length of its entries before it reads their bodies. A response without a reservation is steps that
//! read the log as the link takes them.

use super::plan::{Plan, Selection};
use crate::session::channel::Inputs;
use crate::session::hub::Reservation;
use crate::session::wire::Purpose;
use crate::store::StoreError;

/// A response may always hold this many bytes of entries, so that stalled peers block no other.
const MIN_ALLOWED_LENGTH: usize = 512 << 10;

/// Relay data is counted only once it is planned, so one response holds at most one part in this many of the limit. An
/// archive's holds only `MIN_ALLOWED_LENGTH`, since its batches come from the shared history.
const RELAY_DIVISOR: usize = 16;

/// The memory of one response.
#[derive(Default)]
pub struct SelectionMemory {
    reservation: Option<Reservation>,
    /// The length for which the last plan was postponed.
    awaited_length: Option<usize>,
}

/// Why a response cannot hold its entries.
#[derive(PartialEq)]
enum Shortage {
    /// It can once the recent responses are encoded.
    Temporary,
    Lasting,
}

impl SelectionMemory {
    /// Reads the bodies of `selection` if they fit, and returns whether it has done so. Otherwise the plan is postponed
    /// if it `may_wait` and they will fit soon.
    pub fn load_selection(
        &mut self,
        plan: &Plan<'_>,
        selection: &mut Selection,
        may_wait: bool,
    ) -> Result<bool, StoreError> {
        let (inputs, length) = (&plan.inputs, selection.count_bytes());
        *self = Self::default();
        if length > inputs.get_tuning().max_loaded_length {
            return Ok(false);
        } else if matches!(plan.request.purpose, Purpose::Neighborhood { .. }) {
            let max_length = if inputs.state.role().is_archive() { 0 } else { get_max_relay_length(inputs) };
            return Ok(length <= max_length.max(MIN_ALLOWED_LENGTH) && selection.read_bodies(plan)?);
        }
        let check = |byte_counts| check_length(length, byte_counts, inputs);
        let times_ms = (get_recent_start_ms(inputs), inputs.now.monotonic_ms);
        match inputs.hub.get_catch_up_bytes().try_reserve_bytes(length, times_ms, check) {
            Ok(reservation) => self.reservation = selection.read_bodies(plan)?.then_some(reservation),
            Err(shortage) => {
                self.awaited_length = (may_wait && shortage == Shortage::Temporary).then_some(length)
            }
        }
        Ok(self.is_reserved())
    }

    pub fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }

    pub fn is_postponed(&self) -> bool {
        self.awaited_length.is_some()
    }

    /// Whether another plan would be postponed too.
    pub fn poll_wait(&mut self, inputs: &Inputs<'_>) -> bool {
        self.awaited_length = self.awaited_length.filter(|&length| {
            let byte_counts = inputs.hub.get_catch_up_bytes().count_bytes(get_recent_start_ms(inputs));
            check_length(length, byte_counts, inputs) == Err(Shortage::Temporary)
        });
        self.is_postponed()
    }

    pub fn release_reservation(&mut self) {
        self.reservation = None;
    }
}

/// The most bytes of entries that a response of relay data holds, or counts for.
pub fn get_max_relay_length(inputs: &Inputs<'_>) -> usize {
    inputs.get_tuning().max_planned_bytes / RELAY_DIVISOR
}

/// The responses that have reserved memory since this time may still be encoding.
fn get_recent_start_ms(inputs: &Inputs<'_>) -> u64 {
    (inputs.now.monotonic_ms + 1).saturating_sub(inputs.get_tuning().serve.max_encoding_ms)
}

/// A response may hold half of what the others leave of `Tuning::max_planned_bytes`. They have reserved `total_bytes`, and
/// `lasting_bytes` without the recent ones.
fn check_length(
    length: usize,
    [total_bytes, lasting_bytes]: [usize; 2],
    inputs: &Inputs<'_>,
) -> Result<(), Shortage> {
    let max_bytes = inputs.get_tuning().max_planned_bytes;
    let has_room =
        |reserved_bytes| length <= MIN_ALLOWED_LENGTH.max(max_bytes.saturating_sub(reserved_bytes) / 2);
    match has_room(total_bytes) {
        true => Ok(()),
        false if has_room(lasting_bytes) => Err(Shortage::Temporary),
        false => Err(Shortage::Lasting),
    }
}
