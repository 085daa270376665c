//! Meetings and outages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::faults::generate_faults;
use super::layout::{HEADQUARTERS, Layout, WIFI};
use super::random::{Random, Stream, create_random, draw_daytime_times, draw_times};
use super::{DAY_S, GenerateOptions, HOUR_S};
use crate::scenario::{Event, EventKind, Fault};

/// Without an archive, a holder may wait 72 hours before it repairs a task.
const REPAIR_PERIOD_S: f64 = 73.0 * HOUR_S;
/// One repair can make another due, so the final phase without an archive spans this many periods.
const REPAIR_PERIOD_COUNT: usize = 4;
/// Keeps the hourly meetings from dominating a long scenario with few tablets.
const MAX_CALLS_PER_TABLET: f64 = 3.0;
const FINAL_MEETING_DURATION_S: f64 = 240.0;
/// In the final phase of a large fleet, all visits of a round overlap, so each device gets what the others upload.
const FINAL_VISIT_DURATION_S: f64 = HOUR_S / 2.0;
/// Up to this many tablets, the second round of the final phase has only short catch-ups.
const MAX_TWO_ROUND_TABLET_COUNT: usize = 100;
const MAX_OUTAGE_HOURS: f64 = 12.0;
/// A refill takes two rounds, and a third allows for a relay that lacked the request.
const ROUND_COUNT_BEFORE_WRITE_OFF: usize = 3;
/// A gateway's call in the final phase lasts this long for each tablet of the fleet, so that it can carry their boards.
const FINAL_CALL_S_PER_TABLET: f64 = 15.0;

/// The meetings and outages of the whole scenario, and its duration.
pub(super) fn generate_meetings(layout: &Layout) -> (Vec<Event>, f64) {
    let options = layout.options;
    let find_destruction = |device| {
        let is_destruction =
            |event: &Event| matches!(event.kind, EventKind::Fault { fault: Fault::Destroy, .. });
        generate_faults(layout, device)
            .into_iter()
            .find(is_destruction)
            .map_or(f64::INFINITY, |event| event.at)
    };
    let destroyed_at = (0..layout.couriers().end).map(find_destruction).collect();
    let mut schedule = Schedule { options, layout, destroyed_at, events: Vec::new() };
    for crew in 0..schedule.layout.crew_count() {
        let random = &mut create_random(options.seed, Stream::CrewMeetings, crew);
        schedule.add_field_meetings(random, crew);
        schedule.add_camp_passes(random, crew);
    }
    schedule.layout.couriers().for_each(|courier| schedule.add_courier_visits(courier));
    schedule.add_hourly_meetings();
    schedule.add_outages();
    let duration_s = if options.relays_only {
        schedule.add_final_rounds()
    } else if options.final_relays || options.final_no_relay {
        schedule.add_relayed_final_phase()
    } else {
        let end_s = schedule.add_final_phase(options.active_duration_s());
        if options.idle_days > 0.0 {
            schedule.add_final_phase(end_s + options.idle_days * DAY_S)
        } else {
            end_s
        }
    };
    (schedule.events, duration_s)
}

struct Schedule<'a> {
    options: &'a GenerateOptions,
    layout: &'a Layout<'a>,
    /// When a fault destroys each device.
    destroyed_at: Vec<f64>,
    events: Vec<Event>,
}

impl Schedule<'_> {
    fn add_meeting(&mut self, at: f64, duration_s: f64, link: usize, devices: Vec<usize>) {
        if devices.len() >= 2 {
            self.events.push(Event {
                at,
                kind: EventKind::Meeting { duration_s: duration_s.ceil(), link, devices },
            });
        }
    }

    fn draw_meeting_times(&self, random: &mut Random, rate_per_day: f64) -> Vec<f64> {
        draw_daytime_times(random, rate_per_day * self.options.meeting_rate, self.options.active_duration_s())
    }

    fn add_field_meetings(&mut self, random: &mut Random, crew: usize) {
        let tablets = self.layout.get_crew_tablets(crew);
        for at in self.draw_meeting_times(random, 3.0 * (tablets.len() - 1) as f64) {
            let count = random.random_range((tablets.len() * 3 / 5).max(2)..=tablets.len().max(2));
            let devices = draw_devices(random, tablets.clone(), count);
            self.add_meeting(at, random.random_range(120.0..900.0), WIFI, devices);
        }
        for at in self.draw_meeting_times(random, 1.5) {
            let crews = if random.random() {
                self.layout.get_division_crews(crew)
            } else {
                self.layout.get_incident_crews(crew)
            };
            let Some(other_crew) = crews.filter(|&other| other != crew).choose(random) else { continue };
            let mut devices = draw_devices(random, tablets.clone(), 2);
            devices.extend(draw_devices(random, self.layout.get_crew_tablets(other_crew), 2));
            self.add_meeting(at, random.random_range(20.0..300.0), WIFI, devices);
        }
    }

    /// Every 8 to 48 hours the crew shares Wi-Fi at its camp, and uses the satellite link or the gateway.
    fn add_camp_passes(&mut self, random: &mut Random, crew: usize) {
        let (tablets, incident) = (self.layout.get_crew_tablets(crew), self.layout.get_incident(crew));
        let hour_s = HOUR_S / self.options.meeting_rate;
        let mut at = random.random_range(0.0..28.0) * hour_s;
        while at < self.options.active_duration_s() {
            let window_s = random.random_range(0.4..1.6) * self.options.window_s;
            let gateway = self.layout.find_gateway(crew);
            self.add_meeting(at, window_s + 300.0, WIFI, tablets.clone().chain(gateway).collect());
            if gateway.is_none() && !self.options.relays_only {
                let (link, headquarters) =
                    (self.layout.get_satellite_link(incident), self.get_headquarters(incident, at));
                tablets.clone().for_each(|tablet| {
                    self.add_meeting(at + 60.0, window_s, link, vec![tablet, headquarters])
                });
            }
            at += random.random_range(8.0..48.0) * hour_s;
        }
    }

    fn add_courier_visits(&mut self, courier: usize) {
        let random = &mut create_random(self.options.seed, Stream::Couriers, courier);
        for at in self.draw_meeting_times(random, 8.0) {
            let crew = random.random_range(0..self.layout.crew_count());
            let hosts = if random.random_bool(0.2) {
                vec![self.get_courier_destination(crew)]
            } else {
                draw_devices(random, self.layout.get_crew_tablets(crew), 2)
            };
            self.add_meeting(at, random.random_range(60.0..600.0), WIFI, [vec![courier], hosts].concat());
        }
    }

    /// Where a courier takes the data of `crew`.
    fn get_courier_destination(&self, crew: usize) -> usize {
        let gateway = self.layout.gateways().nth(self.layout.get_incident(crew));
        gateway.filter(|_| self.options.relays_only).unwrap_or(HEADQUARTERS)
    }

    /// Gateways call headquarters, and the two archives each other.
    fn add_hourly_meetings(&mut self) {
        let hourly_count = self.options.hours.min(MAX_CALLS_PER_TABLET * self.options.tablets as f64);
        let period_s = (self.options.active_duration_s() / hourly_count).max(self.options.window_s);
        for period in 0..(self.options.active_duration_s() / period_s).ceil() as usize {
            let at = period as f64 * period_s;
            self.add_meeting(at, 600.0, WIFI, self.layout.headquarters().collect());
            self.add_gateway_calls(at, self.options.window_s);
        }
    }

    fn add_gateway_calls(&mut self, at: f64, duration_s: f64) {
        for (incident, gateway) in self.layout.gateways().enumerate() {
            let devices = vec![gateway, self.get_headquarters(incident, at)];
            self.add_meeting(at, duration_s, self.layout.get_satellite_link(incident), devices);
        }
    }

    fn add_outages(&mut self) {
        let end_s = self.options.active_duration_s();
        let common_duration_s = self.options.satellite_outage_hours * HOUR_S;
        for incident in 0..self.layout.incident_count() {
            let random = &mut create_random(self.options.seed, Stream::Outages, incident);
            let link = self.layout.get_satellite_link(incident);
            let times = draw_times(random, 0.3, end_s).into_iter();
            let local_outages =
                times.map(|at| (at, (random.random_range(1.0..MAX_OUTAGE_HOURS) * HOUR_S).ceil()));
            let common_outage =
                (common_duration_s > 0.0).then_some(((end_s - common_duration_s) / 2.0, common_duration_s));
            let random = &mut create_random(self.options.seed, Stream::Stalls, incident);
            let times = draw_times(random, 24.0 * self.options.stalls_per_hour, end_s).into_iter();
            let stalls = times.map(|at| (at, random.random_range(5.0..70.0f64).ceil()));
            let outages = local_outages.chain(common_outage).chain(stalls);
            self.events.extend(
                outages.map(|(at, duration_s)| Event { at, kind: EventKind::Outage { duration_s, link } }),
            );
        }
    }

    /// Adds hours in which every device meets headquarters several times. Returns the end of the last.
    fn add_final_phase(&mut self, first_start_s: f64) -> f64 {
        // One round collects and one distributes. Lost disks, joins through a relay, and the repairs that tablets write
        // between the steps of a long catch-up need more.
        let GenerateOptions { archives, faults_per_day, tablets, .. } = *self.options;
        let round_count = if archives == 1 && faults_per_day == 0.0 && tablets <= MAX_TWO_ROUND_TABLET_COUNT {
            2
        } else {
            4
        };
        let hour_count = if self.options.archives == 0 { 1 + REPAIR_PERIOD_COUNT } else { 1 };
        let visitors = self.layout.tablets().start..self.layout.couriers().end;
        let mut end_s = 0.0;
        for hour in 0..hour_count {
            let start_s = first_start_s + hour as f64 * (REPAIR_PERIOD_S + HOUR_S);
            end_s = start_s + HOUR_S;
            self.add_meeting(start_s + 60.0, HOUR_S - 60.0, WIFI, self.layout.headquarters().collect());
            for round in (0..round_count).rev() {
                for (index, device) in visitors.clone().enumerate() {
                    let at =
                        end_s - 750.0 * (round + 1) as f64 + 400.0 * index as f64 / visitors.len() as f64;
                    let link = self.layout.get_final_link(device);
                    self.add_meeting(at, FINAL_MEETING_DURATION_S, link, vec![device, HEADQUARTERS]);
                }
            }
        }
        end_s
    }

    /// Adds rounds that end with an hour in which every device meets an archive. Before that, the first round has an
    /// hour for each hop between the crews and the archives. Returns the end of the last.
    fn add_relayed_final_phase(&mut self) -> f64 {
        let layout = self.layout;
        let list_survivors = |devices: Range<usize>| -> Vec<usize> {
            devices.filter(|&device| self.destroyed_at[device].is_infinite()).collect()
        };
        let crews: Vec<_> =
            (0..layout.crew_count()).map(|crew| list_survivors(layout.get_crew_tablets(crew))).collect();
        let mut divisions: Vec<Vec<usize>> = (0..crews.len())
            .map(|crew| {
                layout.get_division_crews(crew).filter_map(|crew| crews[crew].first().copied()).collect()
            })
            .collect();
        divisions.dedup();
        let archives = vec![list_survivors(layout.headquarters())];
        let visit = |(index, device)| vec![device, archives[0][index % archives[0].len()]];
        // Gateways and couriers can have the last copy of a destroyed or wiped tablet's entries.
        let relays = list_survivors(layout.tablets().end..layout.couriers().end);
        let leads = divisions.iter().filter_map(|division| division.first().copied());
        let leads = leads.filter(|_| self.options.final_relays);
        let visits = relays.into_iter().chain(leads).enumerate().map(visit).collect();
        // The archives meet twice, since each repairs the conflicts that the first meeting brings.
        let hops = [&crews, &divisions, &visits, &archives, &archives, &visits, &divisions, &crews];
        // In order of declaration, the visitors of one moment would all run on one shard.
        let mut visitors = list_survivors(layout.tablets().start..layout.couriers().end);
        visitors.shuffle(&mut create_random(self.options.seed, Stream::FinalVisits, 0));
        let interval_s = (HOUR_S - FINAL_VISIT_DURATION_S) / visitors.len() as f64;
        // The last meetings of the active phase end within this hour.
        let mut at = self.options.active_duration_s() + HOUR_S;
        for round in 0..self.options.final_rounds {
            // Later rounds spread only repairs, which each device has given to an archive itself.
            let hop_range = match round {
                0 if self.options.final_relays => 0..hops.len(),
                0 => 2..5,
                _ => 3..5,
            };
            for groups in &hops[hop_range] {
                for group in groups.iter().filter(|group| group.len() >= 2) {
                    self.add_meeting(at, HOUR_S - 60.0, layout.get_final_link(group[0]), group.clone());
                }
                at += HOUR_S;
            }
            for (index, &device) in visitors.iter().enumerate() {
                let start_s = at + index as f64 * interval_s;
                self.add_meeting(
                    start_s,
                    FINAL_VISIT_DURATION_S,
                    layout.get_final_link(device),
                    visit((index, device)),
                );
            }
            at += HOUR_S;
        }
        at
    }

    /// Adds rounds in which the relays travel from the crews to headquarters and back. Returns the end of the last.
    fn add_final_rounds(&mut self) -> f64 {
        let options = self.options;
        let first_count = if options.write_offs { ROUND_COUNT_BEFORE_WRITE_OFF } else { 0 };
        if first_count + options.final_rounds == 0 {
            return options.active_duration_s() + HOUR_S;
        }
        let mut at = self.add_crew_visits(options.active_duration_s() + MAX_OUTAGE_HOURS * HOUR_S);
        for round in 1..=first_count + options.final_rounds {
            at = self.add_courier_deliveries(at);
            let call_s = FINAL_MEETING_DURATION_S + FINAL_CALL_S_PER_TABLET * options.tablets as f64;
            self.add_gateway_calls(at, call_s);
            at += call_s + 1.0;
            self.add_meeting(at, FINAL_MEETING_DURATION_S, WIFI, self.layout.headquarters().collect());
            at += FINAL_MEETING_DURATION_S + 1.0;
            if options.gateways {
                at = self.add_courier_deliveries(at);
            }
            at = self.add_crew_visits(at);
            if round == first_count {
                let kind = EventKind::Fault { device: HEADQUARTERS, fault: Fault::WriteOff };
                self.events.push(Event { at: at - 0.5, kind });
            }
        }
        at
    }

    /// Lets each crew meet its gateway or a courier, one crew of each relay at a time. Returns the end of the last.
    fn add_crew_visits(&mut self, start_s: f64) -> f64 {
        let (layout, mut free_at) = (self.layout, BTreeMap::new());
        for crew in 0..layout.crew_count() {
            let relay = layout.find_gateway(crew).unwrap_or_else(|| self.get_courier(crew));
            let at = free_at.entry(relay).or_insert(start_s);
            self.add_meeting(
                *at,
                FINAL_MEETING_DURATION_S,
                WIFI,
                layout.get_crew_tablets(crew).chain([relay]).collect(),
            );
            *at += FINAL_MEETING_DURATION_S + 1.0;
        }
        free_at.into_values().fold(start_s, f64::max)
    }

    /// Lets each courier meet the destinations of its crews in turn. Returns the end of the last meeting.
    fn add_courier_deliveries(&mut self, mut at: f64) -> f64 {
        let crews = (0..self.layout.crew_count()).filter(|&crew| self.layout.find_gateway(crew).is_none());
        let pairs: BTreeSet<_> =
            crews.map(|crew| [self.get_courier(crew), self.get_courier_destination(crew)]).collect();
        for devices in pairs {
            self.add_meeting(at, FINAL_MEETING_DURATION_S, WIFI, devices.into());
            at += FINAL_MEETING_DURATION_S + 1.0;
        }
        at
    }

    /// The courier that serves `crew` in the final phase.
    fn get_courier(&self, crew: usize) -> usize {
        self.layout.couriers().start + crew * self.options.couriers / self.layout.crew_count()
    }

    /// The archive that `incident` calls at the time `at`: its own, or the first once that is destroyed.
    fn get_headquarters(&self, incident: usize, at: f64) -> usize {
        let own = incident % self.layout.headquarters().len();
        if at < self.destroyed_at[own] { own } else { HEADQUARTERS }
    }
}

/// Up to `count` of `devices`, in random order.
fn draw_devices(random: &mut Random, devices: Range<usize>, count: usize) -> Vec<usize> {
    let mut devices: Vec<usize> = devices.collect();
    devices.shuffle(random);
    devices.truncate(count);
    devices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_calls_the_first_archive_once_its_own_is_destroyed() {
        let arguments = "--seed 4107 --tablets 400 --gateways --archives 2 --hours 72 --faults-per-day 0.7";
        let options = GenerateOptions::parse(arguments).unwrap();
        let layout = Layout::new(&options);
        let destruction = generate_faults(&layout, 1).pop().unwrap();
        assert!(matches!(destruction.kind, EventKind::Fault { fault: Fault::Destroy, .. }));
        let mut calls = BTreeSet::new();
        for Event { at, kind } in generate_meetings(&layout).0 {
            if let EventKind::Meeting { link, devices, .. } = kind
                && link == layout.get_satellite_link(1)
            {
                calls.insert((at >= destruction.at, devices[1]));
            }
        }
        assert_eq!(calls, BTreeSet::from([(false, 1), (true, HEADQUARTERS)]));
    }
}
