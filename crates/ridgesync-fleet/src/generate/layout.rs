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

/// The index of the Wi-Fi link.
pub(super) const WIFI: usize = 0;
/// The index of the first device: an archive, or a relay if there is none.
pub(super) const HEADQUARTERS: usize = 0;

/// Devices are declared in the order: headquarters, tablets, gateways, couriers.
#[derive(Clone, Copy)]
pub(super) struct Layout<'a>(pub &'a GenerateOptions);

/// The boards of a crew, the most written first. Hot boards are not listed.
pub(super) struct CrewBoards {
    pub boards: Vec<usize>,
    /// How many of the first `boards` are home boards.
    pub home_count: usize,
}

impl Layout<'_> {
    pub fn crew_count(self) -> usize {
        self.0.tablets.div_ceil(self.0.tablets_per_crew)
    }

    pub fn incident_count(self) -> usize {
        self.crew_count().div_ceil(CREWS_PER_INCIDENT)
    }

    pub fn headquarters(self) -> Range<usize> {
        0..self.0.archives.max(1)
    }

    pub fn tablets(self) -> Range<usize> {
        allocate_range_after(self.headquarters(), self.0.tablets)
    }

    pub fn gateways(self) -> Range<usize> {
        allocate_range_after(self.tablets(), if self.0.gateways { self.incident_count() } else { 0 })
    }

    pub fn couriers(self) -> Range<usize> {
        allocate_range_after(self.gateways(), self.0.couriers)
    }

    pub fn get_crew_tablets(self, crew: usize) -> Range<usize> {
        let first = self.tablets().start + crew * self.0.tablets_per_crew;
        first..self.tablets().end.min(first + self.0.tablets_per_crew)
    }

    pub fn get_incident(self, crew: usize) -> usize {
        crew / CREWS_PER_INCIDENT
    }

    pub fn get_satellite_link(self, incident: usize) -> usize {
        WIFI + 1 + incident
    }

    /// The crews in the division of `crew`, itself included.
    pub fn get_division_crews(self, crew: usize) -> Range<usize> {
        self.get_group_crews(crew, CREWS_PER_DIVISION)
    }

    /// The crews in the incident of `crew`, itself included.
    pub fn get_incident_crews(self, crew: usize) -> Range<usize> {
        self.get_group_crews(crew, CREWS_PER_INCIDENT)
    }

    pub fn hot_boards(self) -> Range<usize> {
        self.0.board_count() - self.0.hot_boards..self.0.board_count()
    }

    pub fn list_links(self) -> Vec<Link> {
        let wifi = Link { name: "wifi".into(), bytes_per_s: 2_500_000.0, rtt_ms: 5.0, shared: false };
        let create_satellite_link = |incident| Link {
            name: format!("camp-{incident}"),
            bytes_per_s: 20_000.0,
            rtt_ms: 700.0,
            shared: true,
        };
        std::iter::once(wifi).chain((0..self.incident_count()).map(create_satellite_link)).collect()
    }

    pub fn list_devices(self) -> Vec<Device> {
        let create_relay = |name: String| Device { name, archive: false, relay_budget_bytes: None };
        let create_headquarters = |index: usize| Device {
            archive: self.0.archives > 0,
            ..create_relay(["hq", "hq-2"][index].into())
        };
        let create_tablet = |index| Device {
            relay_budget_bytes: self.0.relay_budget_bytes,
            ..create_relay(format!("tablet-{index:05}"))
        };
        (self.headquarters().map(create_headquarters))
            .chain((0..self.0.tablets).map(create_tablet))
            .chain((0..self.gateways().len()).map(|index| create_relay(format!("gateway-{index}"))))
            .chain((0..self.0.couriers).map(|index| create_relay(format!("courier-{index}"))))
            .collect()
    }

    /// The boards assigned to `crew`. Its share of the fleet's boards is included, so each has a holder.
    pub fn draw_crew_boards(self, random: &mut Random, crew: usize) -> CrewBoards {
        let count =
            (self.0.mean_boards_per_tablet() as f64 * random.random_range(0.55..1.45)).round() as usize;
        let mut boards: Vec<usize> = self.get_boards(crew..crew + 1).collect();
        let home_count = HOME_BOARD_COUNT.min(boards.len().div_ceil(2));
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
        CrewBoards { home_count: home_count.min(boards.len()), boards }
    }

    /// A board that `crew` might use: of its division, of its incident, or of the whole fleet.
    pub fn draw_board(self, random: &mut Random, crew: usize) -> usize {
        let crews = if random.random_bool(0.15) {
            self.get_division_crews(crew)
        } else {
            self.get_incident_crews(crew)
        };
        let local_boards = self.get_boards(crews);
        let is_local = !local_boards.is_empty() && random.random_bool(self.0.locality);
        random.random_range(if is_local { local_boards } else { 0..self.0.board_count() })
    }

    fn get_boards(self, crews: Range<usize>) -> Range<usize> {
        let get_first_board = |crew: usize| crew * self.0.board_count() / self.crew_count();
        get_first_board(crews.start)..get_first_board(crews.end)
    }

    fn get_group_crews(self, crew: usize, group_size: usize) -> Range<usize> {
        let first = crew / group_size * group_size;
        first..self.crew_count().min(first + group_size)
    }
}

fn allocate_range_after(previous: Range<usize>, length: usize) -> Range<usize> {
    previous.end..previous.end + length
}
