//! Meetings and outages.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::layout::{HEADQUARTERS, Layout, WIFI};
use super::random::{Random, Stream, create_random, draw_daytime_times, draw_times};
use super::{GenerateOptions, HOUR_S};
use crate::scenario::{Event, EventKind};

/// Without an archive, a holder may wait 72 hours before it repairs a task.
const REPAIR_PERIOD_S: f64 = 73.0 * HOUR_S;
/// One repair can make another due, so the final phase without an archive spans this many periods.
const REPAIR_PERIOD_COUNT: usize = 4;
/// Keeps the hourly meetings from dominating a long scenario with few tablets.
const MAX_CALLS_PER_TABLET: f64 = 3.0;
const FINAL_MEETING_DURATION_S: f64 = 240.0;

/// The meetings and outages of the whole scenario, and its duration.
pub(super) fn generate_meetings(layout: &Layout) -> (Vec<Event>, f64) {
    let options = layout.options;
    let mut schedule = Schedule { options, layout, events: Vec::new() };
    for crew in 0..schedule.layout.crew_count() {
        let random = &mut create_random(options.seed, Stream::CrewMeetings, crew);
        schedule.add_field_meetings(random, crew);
        schedule.add_camp_passes(random, crew);
    }
    schedule.layout.couriers().for_each(|courier| schedule.add_courier_visits(courier));
    schedule.add_hourly_meetings();
    schedule.add_outages();
    let duration_s =
        if options.final_relays { schedule.add_relayed_final_phase() } else { schedule.add_final_phase() };
    (schedule.events, duration_s)
}

struct Schedule<'a> {
    options: &'a GenerateOptions,
    layout: &'a Layout<'a>,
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
            let gateway = self.layout.gateways().nth(incident);
            self.add_meeting(at, window_s + 300.0, WIFI, tablets.clone().chain(gateway).collect());
            if gateway.is_none() {
                let (link, headquarters) =
                    (self.layout.get_satellite_link(incident), self.get_headquarters(incident));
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
            let crew = self.layout.get_crew_tablets(random.random_range(0..self.layout.crew_count()));
            let hosts =
                if random.random_bool(0.2) { vec![HEADQUARTERS] } else { draw_devices(random, crew, 2) };
            self.add_meeting(at, random.random_range(60.0..600.0), WIFI, [vec![courier], hosts].concat());
        }
    }

    /// Gateways call headquarters, and the two archives each other.
    fn add_hourly_meetings(&mut self) {
        let hourly_count = self.options.hours.min(MAX_CALLS_PER_TABLET * self.options.tablets as f64);
        let period_s = (self.options.active_duration_s() / hourly_count).max(self.options.window_s);
        for period in 0..(self.options.active_duration_s() / period_s).ceil() as usize {
            let at = period as f64 * period_s;
            self.add_meeting(at, 600.0, WIFI, self.layout.headquarters().collect());
            for (incident, gateway) in self.layout.gateways().enumerate() {
                let devices = vec![gateway, self.get_headquarters(incident)];
                self.add_meeting(
                    at,
                    self.options.window_s,
                    self.layout.get_satellite_link(incident),
                    devices,
                );
            }
        }
    }

    fn add_outages(&mut self) {
        let end_s = self.options.active_duration_s();
        let common_duration_s = self.options.satellite_outage_hours * HOUR_S;
        for incident in 0..self.layout.incident_count() {
            let random = &mut create_random(self.options.seed, Stream::Outages, incident);
            let link = self.layout.get_satellite_link(incident);
            let times = draw_times(random, 0.3, end_s).into_iter();
            let local_outages = times.map(|at| (at, (random.random_range(1.0..12.0) * HOUR_S).ceil()));
            let common_outage =
                (common_duration_s > 0.0).then_some(((end_s - common_duration_s) / 2.0, common_duration_s));
            let outages = local_outages.chain(common_outage);
            self.events.extend(
                outages.map(|(at, duration_s)| Event { at, kind: EventKind::Outage { duration_s, link } }),
            );
        }
    }

    /// Adds hours in which every device meets headquarters several times. Returns the end of the last.
    fn add_final_phase(&mut self) -> f64 {
        // One round collects and one distributes. Lost disks, and joins through a relay, need more.
        let round_count =
            if self.options.archives == 1 && self.options.faults_per_day == 0.0 { 2 } else { 4 };
        let hour_count = if self.options.archives == 0 { 1 + REPAIR_PERIOD_COUNT } else { 1 };
        let visitors = self.layout.tablets().start..self.layout.couriers().end;
        let mut end_s = 0.0;
        for hour in 0..hour_count {
            let start_s = self.options.active_duration_s() + hour as f64 * (REPAIR_PERIOD_S + HOUR_S);
            end_s = start_s + HOUR_S;
            self.add_meeting(start_s + 60.0, HOUR_S - 60.0, WIFI, self.layout.headquarters().collect());
            for round in (0..round_count).rev() {
                for (index, device) in visitors.clone().enumerate() {
                    let at =
                        end_s - 750.0 * (round + 1) as f64 + 400.0 * index as f64 / visitors.len() as f64;
                    self.add_meeting(at, FINAL_MEETING_DURATION_S, WIFI, vec![device, HEADQUARTERS]);
                }
            }
        }
        end_s
    }

    /// Adds two rounds: an hour for each hop between the crews and the archives, and one in which every device
    /// meets an archive. Returns the end of the last.
    fn add_relayed_final_phase(&mut self) -> f64 {
        let layout = self.layout;
        let crews: Vec<Vec<usize>> =
            (0..layout.crew_count()).map(|crew| layout.get_crew_tablets(crew).collect()).collect();
        let mut divisions: Vec<Vec<usize>> = (0..crews.len())
            .map(|crew| layout.get_division_crews(crew).map(|crew| crews[crew][0]).collect())
            .collect();
        divisions.dedup();
        let visit = |(index, device)| vec![device, index % layout.headquarters().len()];
        let visits = divisions.iter().map(|division| division[0]).enumerate().map(visit).collect();
        let archives = vec![layout.headquarters().collect()];
        // The archives meet twice, since each repairs the conflicts that the first meeting brings.
        let upward_hops = [&crews, &divisions, &visits, &archives, &archives];
        // In order of declaration, the visitors of one moment would all run on one shard.
        let random = &mut create_random(self.options.seed, Stream::FinalVisits, 0);
        let visitors = draw_devices(random, layout.tablets().start..layout.couriers().end, usize::MAX);
        let interval_s = (HOUR_S - FINAL_MEETING_DURATION_S) / visitors.len() as f64;
        // The last meetings of the active phase end within this hour.
        let mut at = self.options.active_duration_s() + HOUR_S;
        // The second round spreads the repairs that tablets write in the first.
        for downward_hops in [&[&visits, &divisions, &crews][..], &[]] {
            for groups in upward_hops.iter().chain(downward_hops) {
                groups.iter().for_each(|group| self.add_meeting(at, HOUR_S - 60.0, WIFI, group.clone()));
                at += HOUR_S;
            }
            for (index, &device) in visitors.iter().enumerate() {
                let start_s = at + index as f64 * interval_s;
                self.add_meeting(start_s, FINAL_MEETING_DURATION_S, WIFI, visit((index, device)));
            }
            at += HOUR_S;
        }
        at
    }

    fn get_headquarters(&self, incident: usize) -> usize {
        incident % self.layout.headquarters().len()
    }
}

/// Up to `count` of `devices`, in random order.
fn draw_devices(random: &mut Random, devices: Range<usize>, count: usize) -> Vec<usize> {
    let mut devices: Vec<usize> = devices.collect();
    devices.shuffle(random);
    devices.truncate(count);
    devices
}
