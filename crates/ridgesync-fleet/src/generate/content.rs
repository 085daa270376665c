//! Item ids, fields and text.

use compact_str::format_compact;
use rand::Rng;
use ridgesync_core::DeviceId;
use ridgesync_core::items::ItemIdGenerator;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::GenerateOptions;
use super::random::{Random, draw_element, draw_zipf_index};
use crate::scenario::{Counters, Fields, Item, Scalar, Text};

const ACTIONS: &[&str] = &[
    "Build", "Check", "Cut", "Defend", "Flag", "Hold", "Inspect", "Lay", "Map", "Mop up", "Patrol", "Reopen",
    "Resupply", "Scout", "Secure", "Widen",
];
const TARGETS: &[&str] = &[
    "access road",
    "anchor point",
    "cabins",
    "fire edge",
    "fuel break",
    "hand line",
    "hose line",
    "hot spots",
    "landing zone",
    "lookout",
    "power line",
    "radio relay",
    "staging area",
    "trailhead",
    "water tank",
];
const TERRAIN: &[&str] = &[
    "Basin", "Bluff", "Butte", "Creek", "Fork", "Gap", "Hollow", "Knob", "Lake", "Pass", "Ridge", "Springs",
];
const SUPPLIES: &[&str] = &[
    "Batteries",
    "Chain oil",
    "Chainsaw fuel",
    "Drinking water",
    "First aid kit",
    "Flagging tape",
    "Foam, 5 gal",
    "Gloves",
    "Hose, 100 ft",
    "Hose, 50 ft",
    "Meals",
    "Nozzle",
    "Portable pump",
    "Radio",
    "Shelter",
    "Shovel",
];
const STATUSES: &[&str] = &["new", "assigned", "travelling", "working", "blocked", "done"];
const COMMON_WORDS: &[&str] = &[
    "the",
    "to",
    "and",
    "at",
    "of",
    "is",
    "on",
    "we",
    "crew",
    "fire",
    "line",
    "need",
    "from",
    "road",
    "wind",
    "water",
    "near",
    "by",
    "north",
    "south",
    "east",
    "west",
    "smoke",
    "engine",
    "hose",
    "pump",
    "ridge",
    "slope",
    "clear",
    "closed",
    "open",
    "holding",
    "moving",
    "slow",
    "fast",
    "heavy",
    "light",
    "grass",
    "brush",
    "trees",
    "rock",
    "steep",
    "before",
    "after",
    "noon",
    "night",
    "tomorrow",
    "send",
    "more",
    "fuel",
    "radio",
    "signal",
    "lost",
    "found",
    "done",
    "half",
    "miles",
    "uphill",
    "downhill",
    "gate",
    "bridge",
    "truck",
    "helicopter",
    "drop",
    "embers",
    "crossed",
    "cold",
    "hot",
    "watch",
    "falling",
    "houses",
    "cattle",
    "owner",
    "waiting",
    "relief",
    "injury",
    "minor",
    "supervisor",
    "informed",
    "back",
    "camp",
];
const ONSETS: &[&str] = &[
    "b", "br", "c", "ch", "d", "f", "g", "gr", "h", "j", "k", "l", "m", "n", "p", "pl", "r", "s", "sh", "st",
    "t", "th", "v", "w",
];
const RIMES: &[&str] = &[
    "a", "ack", "al", "an", "ar", "ay", "e", "ed", "el", "en", "er", "est", "i", "ill", "in", "ing", "it",
    "o", "on", "or", "ow", "u", "um", "ut", "y",
];
const OPEN_VOCABULARY_SIZE: usize = 200_000;
const PLACE_NAME_COUNT: usize = 600;

/// The name of the counter of every supply.
pub(super) const COUNTER_NAME: &str = "count";

/// Draws the content of items. Items are numbered by board, tasks first; created items follow them all.
#[derive(Clone, Copy)]
pub(super) struct Content<'a>(pub &'a GenerateOptions);

impl Content<'_> {
    pub fn supplies_per_board(self) -> usize {
        self.0.items_per_board.div_ceil(4)
    }

    pub fn tasks_per_board(self) -> usize {
        self.0.items_per_board - self.supplies_per_board()
    }

    /// The id of the item that starts at `index` on `board`.
    pub fn format_initial_id(self, board: usize, index: usize) -> Text {
        let number = board * self.0.items_per_board + index;
        match self.0.generated_ids {
            // One device has created an item in each second.
            true => self.generate_id(self.0.tablets, -1.0 - number as f64, number),
            false => self.format_id(number, index < self.tasks_per_board()),
        }
    }

    /// The id of the task with `serial_number` among those that transactions create. `device` creates it at the time `at`.
    pub fn format_created_id(self, serial_number: usize, (device, at): (usize, f64)) -> Text {
        let number = self.0.board_count() * self.0.items_per_board + serial_number;
        if self.0.generated_ids { self.generate_id(device, at, number) } else { self.format_id(number, true) }
    }

    /// The item that starts at `index` on `board`.
    pub fn draw_item(self, random: &mut Random, board: usize, index: usize) -> Item {
        let id = self.format_initial_id(board, index);
        if index < self.tasks_per_board() {
            return Item { id, fields: self.draw_task_fields(random), counters: Counters::default() };
        }
        let fields = Fields::from_iter([("name", to_text(draw_element(random, SUPPLIES)))]);
        Item { id, fields, counters: Counters::from_iter([(COUNTER_NAME, random.random_range(20..=900))]) }
    }

    pub fn draw_task_fields(self, random: &mut Random) -> Fields {
        let title = if self.0.free_text {
            self.draw_sentence(random, 3, 9)
        } else {
            let mut place = format_word(random.random_range(0..PLACE_NAME_COUNT));
            place[..1].make_ascii_uppercase();
            let [action, target, terrain] =
                [ACTIONS, TARGETS, TERRAIN].map(|words| draw_element(random, words));
            to_text(format!("{action} {target} at {place} {terrain}"))
        };
        Fields::from_iter([("title", title), draw_status(random), draw_priority(random), draw_crew(random)])
    }

    /// The fields of a task that is so long that a frame of a snapshot often ends with it.
    pub fn draw_long_task_fields(self, random: &mut Random) -> Fields {
        Fields::from_iter([("note", self.draw_sentence(random, 100, 1_000))])
    }

    /// The fields of a `set`.
    pub fn draw_edit(self, random: &mut Random) -> Fields {
        let (note_share, max_word_count) = if self.0.free_text { (0.5, 40) } else { (0.15, 16) };
        if random.random_bool(note_share) {
            let is_removal = random.random_bool(self.0.delete_share);
            let note = if is_removal { Scalar::Null } else { self.draw_sentence(random, 4, max_word_count) };
            Fields::from_iter([("note", note)])
        } else if random.random_bool(0.7) {
            Fields::from_iter([draw_status(random)])
        } else {
            Fields::from_iter([draw_crew(random), draw_priority(random)])
        }
    }

    fn generate_id(self, device: usize, at: f64, number: usize) -> Text {
        const START_WALL_S: f64 = 1.8e9;
        let random_bits = xxh3_128_with_seed(&(number as u64).to_le_bytes(), self.0.seed) as u64;
        Text::new(
            ItemIdGenerator::new(DeviceId(device as u32))
                .generate_id((START_WALL_S + at) as u64, random_bits),
        )
    }

    fn format_id(self, number: usize, is_task: bool) -> Text {
        if !self.0.uuid_ids {
            return format_compact!("{}{number}", if is_task { 't' } else { 's' });
        }
        let bits = xxh3_128_with_seed(&(number as u64).to_le_bytes(), self.0.seed);
        let digits = format!("{bits:032x}");
        let variant = 8 + (bits >> 60 & 3);
        let groups = [&digits[..8], &digits[8..12], &digits[13..16], &digits[17..20], &digits[20..]];
        format_compact!("{}-{}-4{}-{variant:x}{}-{}", groups[0], groups[1], groups[2], groups[3], groups[4])
    }

    fn draw_sentence(self, random: &mut Random, min_word_count: usize, max_word_count: usize) -> Scalar {
        let (size, exponent) =
            if self.0.free_text { (OPEN_VOCABULARY_SIZE, 1.0) } else { (COMMON_WORDS.len(), 0.7) };
        let word_count = random.random_range(min_word_count..=max_word_count);
        let draw_word = |_| {
            let rank = draw_zipf_index(random, size, exponent);
            COMMON_WORDS.get(rank).map_or_else(|| format_word(rank), |&word| word.to_owned())
        };
        to_text((0..word_count).map(draw_word).collect::<Vec<_>>().join(" "))
    }
}

/// A pronounceable word that is a function of `rank`. Rarer words are longer.
fn format_word(rank: usize) -> String {
    let mut hash = xxh3_64(&(rank as u64).to_le_bytes());
    let mut take_part = |parts: &[&'static str]| {
        let part = parts[(hash % parts.len() as u64) as usize];
        hash /= parts.len() as u64;
        part
    };
    let syllable_count = if rank < 5000 { 2 } else { 3 };
    (0..syllable_count).flat_map(|_| [take_part(ONSETS), take_part(RIMES)]).collect()
}

fn to_text(text: impl AsRef<str>) -> Scalar {
    Scalar::Text(Text::new(text))
}

fn draw_status(random: &mut Random) -> (&'static str, Scalar) {
    ("status", to_text(draw_element(random, STATUSES)))
}

fn draw_priority(random: &mut Random) -> (&'static str, Scalar) {
    ("priority", Scalar::Int(random.random_range(1..=4)))
}

fn draw_crew(random: &mut Random) -> (&'static str, Scalar) {
    ("crew", Scalar::Text(format_compact!("C-{}", random.random_range(1..=800))))
}
