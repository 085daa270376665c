//! Random concurrent histories: a few devices edit, move, delete, re-create and repair a few items.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::codec::{
    EntryDecoder, EntryEncoder, Lexicon, SenderDictionary, StreamContext, TrainingLimits, train_lexicon,
};
use crate::entry::RequestHash;
use crate::items::{
    BoardMap, Difference, Operation, Value, apply_entry, assign_dot, build_repair, build_slices_at,
    coalesce_entries,
};
use crate::{BoardId, DeviceId, Dot, DotSet, Entry, Stamp, WriterId};

const START_S: u64 = 1_800_000_000;
const WORDS: [&str; 12] = ["a", "line", "Ridge", "C-12", "", " ", "é火", "0", "007", ", ", "\n", "hose"];

/// The entries of a fleet, and some cuts that its devices had.
pub struct History {
    pub boards: Vec<BoardId>,
    /// Whole, ascending by stamp and dot.
    pub entries: Vec<Entry>,
    pub cuts: Vec<DotSet>,
    pub rng: ChaCha8Rng,
}

#[derive(Clone, Default)]
struct Device {
    cut: DotSet,
    boards: BoardMap,
    stamp: Stamp,
}

impl History {
    pub fn generate(seed: u64, step_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let create_board =
            |index: u64| BoardId((index % 2) << 50 | 0x1234_5678 | index << 32 >> rng.random_range(0..33));
        let mut boards: Vec<BoardId> = (1..6).map(create_board).collect();
        boards.sort_unstable();
        boards.dedup();
        let mut history = Self { boards, entries: Vec::new(), cuts: vec![DotSet::new()], rng };
        let mut devices =
            vec![Device { boards: history.build_boards(&DotSet::new()), ..Device::default() }; 4];
        let (sync_share, item_count) = (history.rng.random_range(0.05..0.5), history.rng.random_range(2..12));
        let clock_errors_s = *[[0; 4], [0; 4], [0, 0, 2, -90], [0, 0, 40_000_000, -1_000_000]]
            .choose(&mut history.rng)
            .unwrap();
        for step in 0..step_count {
            let index = history.rng.random_range(0..devices.len());
            if step % 60 == 59 {
                history.expire_slots(&mut devices);
            } else if history.rng.random_bool(sync_share) {
                let peer = devices.choose(&mut history.rng).unwrap().clone();
                let device = &mut devices[index];
                history.apply_entries(&mut device.boards, &peer.cut.difference(&device.cut));
                (device.cut, device.stamp) = (device.cut.union(&peer.cut), device.stamp.max(peer.stamp));
            } else {
                let writer = WriterId::new(DeviceId(index as u32 * 3), index as u32 ^ 0x9e37_79b9);
                let now_s = (START_S + step as u64 / 3).saturating_add_signed(clock_errors_s[index]);
                history.commit(&mut devices[index], writer, now_s, item_count);
            }
            history.cuts.push(devices[index].cut.clone());
        }
        history
    }

    /// The state of every board at `cut`.
    pub fn build_boards(&self, cut: &DotSet) -> BoardMap {
        let mut boards: BoardMap =
            self.boards.iter().map(|&board| (board, crate::items::BoardState::default())).collect();
        self.apply_entries(&mut boards, cut);
        boards
    }

    /// A random catch-up between two of the cuts.
    pub fn draw_catch_up(&mut self) -> CatchUp {
        let from = self.cuts.choose(&mut self.rng).unwrap().clone();
        let sender_cut = from
            .union(self.cuts.choose(&mut self.rng).unwrap())
            .union(self.cuts.choose(&mut self.rng).unwrap());
        let scope: Vec<BoardId> = self.boards.iter().copied().filter(|_| self.rng.random_bool(0.7)).collect();
        let [unsent_share, whole_share] = [(); 2].map(|()| *[0.0, 0.0, 0.3].choose(&mut self.rng).unwrap());
        let (mut sent, mut unsent) = (Vec::new(), Vec::new());
        for entry in
            self.entries.iter().filter(|entry| sender_cut.contains(entry.dot) && !from.contains(entry.dot))
        {
            let trimmed = entry.as_ref().trim(|board| scope.contains(&board));
            let entry = if self.rng.random_bool(whole_share) { entry.clone() } else { trimmed };
            if self.rng.random_bool(unsent_share) { &mut unsent } else { &mut sent }.push(entry);
        }
        let [receiver_boards, mut sender_boards] = [(); 2].map(|()| self.build_coalesced_boards(&from));
        self.apply_entries(&mut sender_boards, &sender_cut.difference(&from));
        CatchUp {
            context: StreamContext {
                from,
                boards: scope,
                lexicons: self.draw_lexicons(),
                ..StreamContext::default()
            },
            receiver_boards,
            sender_boards,
            sent,
            unsent,
        }
    }

    /// No lexicon, or the first parts of that of some cut.
    pub fn draw_lexicons(&mut self) -> Vec<Lexicon> {
        let (cut, limits) = (self.draw_cut(), TrainingLimits { min_token_count: 0, part_word_count: 3 });
        let lexicon = train_lexicon(self.build_boards(&cut).values().cloned(), None, limits);
        Vec::from_iter(lexicon.map(|lexicon| lexicon.truncate_parts(self.rng.random_range(0..6))))
    }

    /// The state at `cut` of a device that has received some of it as a difference.
    pub fn build_coalesced_boards(&mut self, cut: &DotSet) -> BoardMap {
        let end = cut.intersection(&self.draw_cut().union(&self.draw_cut()));
        let start = end.intersection(&self.draw_cut()).intersection(&self.draw_cut());
        let mut boards = self.build_boards(&start);
        let difference =
            coalesce_entries(self.select_entries(&end.difference(&start)), [], &self.build_boards(&end));
        apply_difference(&mut boards, &difference);
        self.apply_entries(&mut boards, &cut.difference(&end));
        boards
    }

    pub fn draw_cut(&mut self) -> DotSet {
        self.cuts.choose(&mut self.rng).unwrap().clone()
    }

    pub fn select_entries(&self, dots: &DotSet) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| dots.contains(entry.dot))
    }

    pub fn apply_entries(&self, boards: &mut BoardMap, dots: &DotSet) {
        self.select_entries(dots).for_each(|entry| apply_entry(boards, entry));
    }

    fn commit(&mut self, device: &mut Device, writer: WriterId, now_s: u64, item_count: usize) {
        let stamp = device.stamp.successor().max(Stamp::from_seconds(now_s));
        let slots =
            device.boards.iter().flat_map(|(&board, state)| state.slots().map(move |slot| (board, slot)));
        let due = slots.filter(|(_, slot)| slot.is_due()).map(|(board, slot)| (board, slot.key()));
        let index = crate::items::TaskIndex::new(true);
        let mut slices =
            build_repair(&device.boards, &index, due.take(if self.rng.random_bool(0.3) { 99 } else { 0 }));
        if slices.is_empty() {
            let mut operations = Vec::new();
            for _ in 0..self.rng.random_range(1..16) {
                operations.push(self.draw_operation(item_count));
                match build_slices_at(&device.boards, &operations, stamp, now_s) {
                    Ok(valid) => slices = valid,
                    Err(_) => _ = operations.pop(),
                }
            }
        }
        self.append_entry(device, writer, stamp, &slices);
    }

    /// Gives every device all entries, and then one that expires the deleted items.
    fn expire_slots(&mut self, devices: &mut [Device]) {
        let cut = devices.iter().fold(DotSet::new(), |cut, device| cut.union(&device.cut));
        let stamp = Stamp::from_bits(self.entries.last().map_or(1, |entry| entry.stamp.to_bits() + 1));
        let mut archive = Device { boards: self.build_boards(&cut), cut, stamp };
        let mut slices = Vec::new();
        // Slots are expired only once their conflicts are repaired.
        let is_repaired =
            |id: &str| archive.boards.values().all(|state| state.due_items().all(|due| due != id));
        for (&board, state) in &archive.boards {
            let mut slice = Vec::new();
            let expiries = state
                .slots()
                .filter(|slot| is_repaired(slot.id()))
                .filter_map(|slot| slot.build_expiry(stamp));
            expiries.for_each(|expiry| expiry.write(&mut slice));
            slices.push((board, slice));
        }
        self.append_entry(&mut archive, WriterId::new(DeviceId(1), 1), stamp, &slices);
        devices.fill(archive);
    }

    fn append_entry(
        &mut self,
        device: &mut Device,
        writer: WriterId,
        stamp: Stamp,
        slices: &[(BoardId, Vec<u8>)],
    ) {
        let dot = Dot::new(writer, device.cut.get_prefix_length(writer) + 1);
        // Some entries stand for those of an earlier release, and some for reissues.
        let mut slices = slices.to_vec();
        match self.rng.random_range(0..20) {
            0 => {}
            1 => assign_dot(&mut slices, stamp, Dot::new(WriterId(self.rng.random()), dot.sequence)),
            _ => assign_dot(&mut slices, stamp, dot),
        }
        let request =
            dot.sequence.is_multiple_of(7).then(|| RequestHash::new(&dot.to_string()).to_header_dot());
        let dependencies: Vec<Dot> = request
            .into_iter()
            .chain(device.cut.last_dots().filter(|other| other.writer != writer))
            .collect();
        let entry = Entry::new(
            dot,
            stamp,
            Some(&dependencies),
            slices.iter().map(|(board, slice)| (*board, &slice[..])),
        );
        apply_entry(&mut device.boards, &entry);
        (device.cut, device.stamp) = (device.cut.union(&DotSet::from_prefixes([dot])), stamp);
        let index = self.entries.partition_point(|other| (other.stamp, other.dot) < (stamp, dot));
        self.entries.insert(index, entry);
    }

    fn draw_operation(&mut self, item_count: usize) -> Operation {
        let rng = &mut self.rng;
        let [board, to] = [(); 2].map(|()| *self.boards.choose(rng).unwrap());
        let number = rng.random_range(0..item_count);
        let item = match number % 3 {
            0 => format!("t{}", 95 + number),
            1 => format!("item-with-a-long-prefix/{number}"),
            _ => format!("{:08x}-ab4f-4e2d-9c1b-{number:012x}", number * 0x0765_4321),
        };
        let names = ["crew", "note", "status", ""];
        let fields: BTreeMap<String, Value> = (0..rng.random_range(0..4))
            .map(|_| (names.choose(rng).unwrap().to_string(), draw_value(rng)))
            .collect();
        let counter = names.choose(rng).unwrap().to_string();
        match rng.random_range(0..20) {
            0 => Operation::Create { board, item, fields, counters: BTreeMap::new() },
            1 if number % 4 == 0 => Operation::Create {
                board,
                item,
                fields,
                counters: [(counter, rng.random::<i64>() >> 8)].into(),
            },
            1..3 => Operation::Delete { board, item },
            3..6 => {
                Operation::Add { board, item, counter, delta: rng.random::<i64>() >> rng.random_range(8..64) }
            }
            6..12 => {
                let fields =
                    fields.into_iter().map(|(name, value)| (name, rng.random_bool(0.9).then_some(value)));
                Operation::Set { board, item, fields: fields.collect() }
            }
            _ => Operation::Move { board, item, to },
        }
    }
}

pub fn apply_difference(boards: &mut BoardMap, difference: &Difference) {
    difference.iter().for_each(|(board, bytes)| boards[board].apply_difference(*board, bytes));
}

fn draw_value(rng: &mut ChaCha8Rng) -> Value {
    match rng.random_range(0..10) {
        0 => Value::Bool(rng.random()),
        1 => Value::Int(rng.random::<i64>() >> rng.random_range(0..64)),
        2 => Value::UInt(rng.random()),
        3 => Value::Float(*[-0.0, 0.1, -121.4567, 1e300, 5e-324, rng.random()].choose(rng).unwrap()),
        4 => Value::Text(format!("{:032x}", rng.random::<u128>())),
        _ => {
            let words: Vec<&str> = (0..rng.random_range(0..8)).map(|_| *WORDS.choose(rng).unwrap()).collect();
            Value::Text(words.join(" "))
        }
    }
}

/// What the two sides of a stream have.
#[derive(Default)]
pub struct CatchUp {
    pub context: StreamContext,
    pub receiver_boards: BoardMap,
    pub sender_boards: BoardMap,
    pub sent: Vec<Entry>,
    pub unsent: Vec<Entry>,
}

impl CatchUp {
    pub fn create_encoder(&self, uses_dictionary: bool) -> EntryEncoder {
        let dictionary =
            SenderDictionary { boards: &self.sender_boards, sent: &self.sent, unsent: &self.unsent };
        EntryEncoder::new(&self.context, uses_dictionary.then_some(dictionary))
    }

    pub fn create_decoder(&self, uses_dictionary: bool) -> EntryDecoder {
        EntryDecoder::new(&self.context, uses_dictionary.then(|| self.receiver_boards.clone()))
    }

    pub fn encode_frames(&self, uses_dictionary: bool, target_length: usize) -> Vec<Vec<u8>> {
        let (mut encoder, mut remaining, mut frames) =
            (self.create_encoder(uses_dictionary), &self.sent[..], Vec::new());
        while !remaining.is_empty() {
            let (count, frame) = encoder.encode_frame(remaining, target_length);
            remaining = &remaining[count..];
            frames.push(frame);
        }
        frames
    }

    /// Asserts that the receiver gets the sent entries, and returns the length of the frames.
    #[track_caller]
    pub fn assert_round_trip(&self, uses_dictionary: bool, target_length: usize) -> usize {
        let (frames, mut decoder) =
            (self.encode_frames(uses_dictionary, target_length), self.create_decoder(uses_dictionary));
        let decoded: Vec<Entry> =
            frames.iter().flat_map(|frame| decoder.decode_frame(frame).unwrap()).collect();
        assert!(decoded == self.sent, "the decoded entries differ");
        frames.iter().map(Vec::len).sum()
    }
}

/// The number of random cases: `default`, or the value of `RIDGESYNC_CODEC_CASES` for a longer campaign.
pub fn get_case_count(default: u64) -> u64 {
    std::env::var("RIDGESYNC_CODEC_CASES")
        .map_or(default, |count| count.parse().expect("RIDGESYNC_CODEC_CASES is a number"))
}
