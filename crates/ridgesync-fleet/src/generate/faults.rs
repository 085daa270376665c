//! Random faults of seven kinds, and those that options script.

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
    // With --relays-only it needs the relays too.
    let is_needed_relay = options.relays_only && device >= layout.tablets().end;
    // The set-up entry has no author in the scenario, so only the second archive can return it to a wiped first one.
    let keeps_set_up = options.archive_loss_hour.is_some()
        && device != HEADQUARTERS
        && layout.headquarters().contains(&device);
    let can_be_destroyed =
        device != HEADQUARTERS && device != layout.tablets().start && !is_needed_relay && !keeps_set_up;
    let scripted = list_scripted_faults(layout, device);
    let can_lose_data = device != HEADQUARTERS || options.archives == 0 || options.archive_data_loss;
    let create_event = |&(at, fault): &(f64, Fault)| Event { at, kind: EventKind::Fault { device, fault } };
    let mut events: Vec<Event> = scripted.iter().map(create_event).collect();
    if scripted.iter().any(|(_, fault)| *fault == Fault::Destroy) {
        return events;
    }
    let (mut has_backup, mut up_at) = (false, 0.0);
    for at in draw_times(random, options.faults_per_day, end_s) {
        // A random fault must not replace a scripted backup, or keep the device down during a scripted fault.
        if at <= up_at || scripted.last().is_some_and(|(last_at, _)| at <= *last_at) {
            continue;
        }
        let duration_s = (2.0 * HOUR_S).powf(random.random()).min(end_s - at).floor();
        let fault = match random.random_range(0..100) {
            0..15 => Fault::Pause { duration_s },
            15..27 => Fault::ClockSkew { offset_s: draw_element(random, CLOCK_OFFSETS_S) },
            27..57 if has_backup && can_lose_data => Fault::Restore,
            27..62 => Fault::Backup,
            62..70 if can_lose_data && !keeps_set_up => Fault::Wipe,
            70..74 if can_be_destroyed => Fault::Destroy,
            _ => Fault::Kill { duration_s },
        };
        events.push(create_event(&(at, fault)));
        up_at = at + 1.0;
        match fault {
            Fault::Kill { .. } | Fault::Pause { .. } => up_at += duration_s,
            Fault::Backup => has_backup = true,
            Fault::Wipe => has_backup = false,
            Fault::Destroy => break,
            Fault::Restore | Fault::ClockSkew { .. } | Fault::WriteOff => {}
        }
    }
    events
}

/// The faults of `device` that options ask for, with their times, ascending.
fn list_scripted_faults(layout: &Layout, device: usize) -> Vec<(f64, Fault)> {
    let options = layout.options;
    let last_lead = layout.get_crew_tablets(layout.crew_count() - 1).start;
    match (options.archive_loss_hour.map(|hour| hour * HOUR_S), options.new_gateway_hour) {
        (Some(at), _) if device == HEADQUARTERS && options.archives == 1 => {
            vec![(0.0, Fault::Backup), (at, Fault::Restore)]
        }
        (Some(at), _) if device == HEADQUARTERS => vec![(at, Fault::Wipe)],
        (Some(at), _) if device == last_lead && options.write_offs => vec![(at, Fault::Destroy)],
        (_, Some(hour)) if device >= layout.tablets().end => vec![(hour * HOUR_S, Fault::Wipe)],
        _ => Vec::new(),
    }
}
