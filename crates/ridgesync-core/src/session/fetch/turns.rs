//! A session's side of the turns, which `hub::scheduler` hands out so that nothing arrives twice.

use crate::ProtocolPath;
use crate::session::channel::{Channel, Inputs};
use crate::session::hub::TurnKind;
use crate::session::streams::{Priority, REPLACING_HISTORY, REPLACING_SNAPSHOTS, Stream};

/// The turn that a request on `stream` needs.
pub fn get_turn_kind(stream: Stream) -> TurnKind {
    match stream.get_priority() {
        _ if matches!(stream, REPLACING_SNAPSHOTS | REPLACING_HISTORY) => TurnKind::Replacement,
        Priority::Alert | Priority::Active => TurnKind::Active,
        Priority::Join => TurnKind::Join,
        Priority::Undelivered => TurnKind::Undelivered,
        Priority::Relay | Priority::Attachment => TurnKind::Relay,
    }
}

/// Whether the session has the turn `kind`. If not, it is polled again when that may have changed.
pub fn take_turn(kind: TurnKind, inputs: &Inputs<'_>, channel: &mut Channel) -> bool {
    let now_ms = inputs.now.monotonic_ms;
    let mut scheduler = inputs.hub.lock_scheduler();
    // Before that, a second request would repeat the upload.
    if kind == TurnKind::Active && inputs.state.visible().is_subset(inputs.state.archived()) {
        scheduler.share_queued_turn(inputs.hub.id, now_ms);
    }
    let silence_start_ms =
        scheduler.find_holder_silence_ms(inputs.hub.id, kind).filter(|_| channel.link.is_uplink());
    let takeover_ms = silence_start_ms.map_or(0, |start_ms| {
        channel.poll_takeover_ms(start_ms + inputs.get_tuning().link.silence_probe_delay_ms, inputs)
    });
    let result = scheduler.request_turn(inputs.hub.id, kind, takeover_ms, now_ms);
    match result {
        Ok(true) => inputs.hub.count_path(ProtocolPath::TurnTakenOver),
        Ok(false) => {}
        Err(deadline_ms) => {
            _ = channel
                .wait_until(deadline_ms.min(now_ms + inputs.get_tuning().turns.check_interval_ms), inputs.now)
        }
    }
    result.is_ok()
}

/// Releases the turn `kind`, which no open stream needs.
///
/// While `is_round_open`, the session first keeps it for the longest urgent delay. Another session's catch-up would
/// overtake a short join, which could then need history that neither peer has.
pub fn release_turn(kind: TurnKind, is_round_open: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
    let mut scheduler = inputs.hub.lock_scheduler();
    let start_ms = scheduler
        .get_turn_start_ms(inputs.hub.id, kind)
        .filter(|_| is_round_open && kind == TurnKind::Active);
    if !start_ms
        .is_some_and(|ms| channel.wait_until(ms + inputs.get_tuning().serve.max_urgent_delay_ms, inputs.now))
    {
        scheduler.release_turn(inputs.hub.id, kind, inputs.now.monotonic_ms);
    }
}
