//! The fleet's structure: devices, links, crews, incidents and who stores which boards.

use std::ops::Range;

use foldhash::HashSet;
use rand::Rng;
use rand::seq::SliceRandom;

use super::GenerateOptions;
use super::random::Random;
use crate::scenario::{Device, Link};

const CREWS_PER_DIVISION: usize = 5;
const CREWS_PER_INCIDENT: usize = 40;
/// A crew writes most to this many boards of its own, and never leaves them one by one.
const HOME_BOARD_COUNT: usize = 10;
/// The probability that a crew stores one of its incident's busy boards.
const BUSY_BOARD_PROBABILITY: f64 = 0.9;

/// The index of the Wi-Fi link.
pub(super) const WIFI: usize = 0;
/// Just below the rate at which a node takes a link for a local one.
const FINAL_UPLINK_BYTES_PER_S: f64 = 125_000.0;
/// The index of the first device: an archive, or a relay if there is none.
pub(super) const HEADQUARTERS: usize = 0;

/// Devices are declared in the order: headquarters, tablets, gateways, couriers.
pub(super) struct Layout<'a> {
    pub options: &'a GenerateOptions,
    /// The crews of each incident. The ranges are adjacent and not empty.
    incidents: Vec<Range<usize>>,
}

/// The boards of a crew, the most written first. Hot boards are not listed.
pub(super) struct CrewBoards {
    pub boards: Vec<usize>,
    /// How many of the first `boards` are busy boards.
    pub busy_count: usize,
    /// How many of the first `boards` are busy boards or home boards.
    pub home_count: usize,
}

impl<'a> Layout<'a> {
    pub fn new(options: &'a GenerateOptions) -> Self {
        let crew_count = options.tablets.div_ceil(options.tablets_per_crew);
        Self { options, incidents: divide_crews(crew_count, options.incident_skew) }
    }

    pub fn crew_count(&self) -> usize {
        self.incidents.last().map_or(0, |crews| crews.end)
    }

    pub fn incident_count(&self) -> usize {
        self.incidents.len()
    }

    pub fn headquarters(&self) -> Range<usize> {
        0..self.options.archives.max(1)
    }

    pub fn tablets(&self) -> Range<usize> {
        allocate_range_after(self.headquarters(), self.options.tablets)
    }

    pub fn gateways(&self) -> Range<usize> {
        allocate_range_after(self.tablets(), if self.options.gateways { self.incident_count() } else { 0 })
    }

    pub fn couriers(&self) -> Range<usize> {
        allocate_range_after(self.gateways(), self.options.couriers)
    }

    pub fn get_crew_tablets(&self, crew: usize) -> Range<usize> {
        let first = self.tablets().start + crew * self.options.tablets_per_crew;
        first..self.tablets().end.min(first + self.options.tablets_per_crew)
    }

    pub fn get_incident(&self, crew: usize) -> usize {
        self.incidents.partition_point(|crews| crews.end <= crew)
    }

    pub fn get_satellite_link(&self, incident: usize) -> usize {
        WIFI + 1 + incident
    }

    /// The crews in the division of `crew`, itself included.
    pub fn get_division_crews(&self, crew: usize) -> Range<usize> {
        let incident = self.get_incident_crews(crew);
        let first = crew - (crew - incident.start) % CREWS_PER_DIVISION;
        first..incident.end.min(first + CREWS_PER_DIVISION)
    }

    /// The crews in the incident of `crew`, itself included.
    pub fn get_incident_crews(&self, crew: usize) -> Range<usize> {
        self.incidents[self.get_incident(crew)].clone()
    }

    /// The gateway that `crew` meets at its camp. With --relays-only and couriers, every second crew meets none.
    pub fn find_gateway(&self, crew: usize) -> Option<usize> {
        let is_remote = self.options.relays_only && self.options.couriers > 0 && crew % 2 == 1;
        self.gateways().nth(self.get_incident(crew)).filter(|_| !is_remote)
    }

    pub fn hot_boards(&self) -> Range<usize> {
        self.options.board_count() - self.options.hot_boards..self.options.board_count()
    }

    pub fn list_links(&self) -> Vec<Link> {
        let wifi = Link {
            name: "wifi".into(),
            bytes_per_s: self.options.wifi_bytes_per_s,
            rtt_ms: 5.0,
            ..Link::default()
        };
        let create_satellite_link = |incident| Link {
            name: format!("camp-{incident}"),
            bytes_per_s: self.options.satellite_bytes_per_s,
            rtt_ms: 700.0,
            shared: true,
            ..Link::default()
        };
        let final_uplink = self.options.final_uplinks.then(|| Link {
            name: "final-uplink".into(),
            bytes_per_s: FINAL_UPLINK_BYTES_PER_S,
            rtt_ms: 700.0,
            ..Link::default()
        });
        let final_wifi = self.options.final_no_relay.then(|| Link {
            name: "final-wifi".into(),
            no_relay: true,
            ..wifi.clone()
        });
        let satellite_links = (0..self.incident_count()).map(create_satellite_link);
        std::iter::once(wifi).chain(satellite_links).chain(final_uplink.or(final_wifi)).collect()
    }

    /// The link on which `device` meets headquarters in the final phase.
    pub fn get_final_link(&self, device: usize) -> usize {
        let is_visitor = !self.headquarters().contains(&device);
        if (self.options.final_no_relay && is_visitor)
            || (self.options.final_uplinks && self.tablets().contains(&device))
        {
            WIFI + 1 + self.incident_count()
        } else {
            WIFI
        }
    }

    pub fn list_devices(&self) -> Vec<Device> {
        let create_relay = |name| Device {
            name,
            relay_budget_bytes: self.options.gateway_budget_bytes,
            ..Device::default()
        };
        let create_headquarters = |index: usize| Device {
            archive: self.options.archives > 0,
            name: ["hq", "hq-2"][index].into(),
            ..Device::default()
        };
        let create_tablet = |index| Device {
            relay_budget_bytes: self.options.relay_budget_bytes,
            ..create_relay(format!("tablet-{index:05}"))
        };
        (self.headquarters().map(create_headquarters))
            .chain((0..self.options.tablets).map(create_tablet))
            .chain((0..self.gateways().len()).map(|index| create_relay(format!("gateway-{index}"))))
            .chain((0..self.options.couriers).map(|index| create_relay(format!("courier-{index}"))))
            .collect()
    }

    /// The boards assigned to `crew`. Its share of the fleet's boards is included, so each has a holder.
    pub fn draw_crew_boards(&self, random: &mut Random, crew: usize) -> CrewBoards {
        let count =
            (self.options.mean_boards_per_tablet() as f64 * random.random_range(0.55..1.45)).round() as usize;
        let (own_boards, busy_boards) = (self.get_boards(crew..crew + 1), self.get_busy_boards(crew));
        let mut boards: Vec<usize> = (busy_boards.clone())
            .filter(|board| own_boards.contains(board) || random.random_bool(BUSY_BOARD_PROBABILITY))
            .collect();
        let busy_count = boards.len();
        boards.extend(own_boards.filter(|board| !busy_boards.contains(board)));
        let home_count = busy_count + HOME_BOARD_COUNT.min((boards.len() - busy_count).div_ceil(2));
        let mut chosen: HashSet<usize> = boards.iter().copied().collect();
        // The number of attempts is bounded because the incident may have fewer boards than `count`.
        for _ in 0..count * 20 {
            if boards.len() >= count {
                break;
            }
            let board = self.draw_board(random, crew);
            if chosen.insert(board) {
                boards.push(board);
            }
        }
        boards[home_count..].shuffle(random);
        boards.retain(|board| !self.hot_boards().contains(board));
        CrewBoards { busy_count, home_count: home_count.min(boards.len()), boards }
    }

    /// A board that `crew` might use: of its division, of its incident, or of the whole fleet.
    pub fn draw_board(&self, random: &mut Random, crew: usize) -> usize {
        let crews = if random.random_bool(0.15) {
            self.get_division_crews(crew)
        } else {
            self.get_incident_crews(crew)
        };
        let local_boards = self.get_boards(crews);
        let is_local = !local_boards.is_empty() && random.random_bool(self.options.locality);
        random.random_range(if is_local { local_boards } else { 0..self.options.board_count() })
    }

    /// The busy boards of the incident of `crew`: the first of its boards that are not hot.
    fn get_busy_boards(&self, crew: usize) -> Range<usize> {
        let boards = self.get_boards(self.get_incident_crews(crew));
        let count = (boards.len() as f64 * self.options.busy_board_share).ceil() as usize;
        boards.start..self.hot_boards().start.min(boards.start + count)
    }

    fn get_boards(&self, crews: Range<usize>) -> Range<usize> {
        let get_first_board = |crew: usize| crew * self.options.board_count() / self.crew_count();
        get_first_board(crews.start)..get_first_board(crews.end)
    }
}

/// The crews of each incident. With `skew` 0 all but the last have [`CREWS_PER_INCIDENT`].
fn divide_crews(crew_count: usize, skew: f64) -> Vec<Range<usize>> {
    let incident_count = crew_count.div_ceil(CREWS_PER_INCIDENT);
    let sum_weights = |count: usize| (1..=count).map(|rank| (rank as f64).powf(-skew)).sum::<f64>();
    let get_first_crew = |incident: usize| {
        if skew == 0.0 {
            return crew_count.min(incident * CREWS_PER_INCIDENT);
        }
        // Each incident has one crew, and its share of the others.
        let share = sum_weights(incident) / sum_weights(incident_count);
        incident + (share * (crew_count - incident_count) as f64).round() as usize
    };
    (0..incident_count).map(|incident| get_first_crew(incident)..get_first_crew(incident + 1)).collect()
}

fn allocate_range_after(previous: Range<usize>, length: usize) -> Range<usize> {
    previous.end..previous.end + length
}
