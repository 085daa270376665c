//! Faults of all seven kinds.

use rand::Rng;

use super::layout::{HEADQUARTERS, Layout};
use super::random::{Stream, create_random, draw_element, draw_times};
use super::{DAY_S, HOUR_S};
use crate::scenario::{Event, EventKind, Fault};

const CLOCK_OFFSETS_S: &[f64] = &[0.0, -90.0, 90.0, -DAY_S, DAY_S, 365.0 * DAY_S, -3650.0 * DAY_S];

/// The faults of `device`. They do not overlap, and all end before the final phase.
pub(super) fn generate_faults(layout: &Layout, device: usize) -> Vec<Event> {
    let options = layout.options;
    let random = &mut create_random(options.seed, Stream::Faults, device);
    let end_s = options.active_duration_s();
    // The final phase needs headquarters, and a fleet needs a tablet.
    let can_be_destroyed = device != HEADQUARTERS && device != layout.tablets().start;
    let can_lose_data = device != HEADQUARTERS || options.archives == 0 || options.archive_data_loss;
    let (mut events, mut has_backup, mut up_at) = (Vec::new(), false, 0.0);
    for at in draw_times(random, options.faults_per_day, end_s) {
        if at <= up_at {
            continue;
        }
        let duration_s = (2.0 * HOUR_S).powf(random.random()).min(end_s - at).floor();
        let fault = match random.random_range(0..100) {
            0..15 => Fault::Pause { duration_s },
            15..27 => Fault::ClockSkew { offset_s: draw_element(random, CLOCK_OFFSETS_S) },
            27..57 if has_backup && can_lose_data => Fault::Restore,
            27..62 => Fault::Backup,
            62..70 if can_lose_data => Fault::Wipe,
            70..74 if can_be_destroyed => Fault::Destroy,
            _ => Fault::Kill { duration_s },
        };
        events.push(Event { at, kind: EventKind::Fault { device, fault } });
        up_at = at + 1.0;
        match fault {
            Fault::Kill { .. } | Fault::Pause { .. } => up_at += duration_s,
            Fault::Backup => has_backup = true,
            Fault::Wipe => has_backup = false,
            Fault::Destroy => break,
            Fault::Restore | Fault::ClockSkew { .. } => {}
        }
    }
    events
}
