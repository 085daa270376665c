//! Random restores and repeated requests leave the boards that the first commits alone give.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::items::{
    Effect, ItemKey, Operation, SliceOperation, ValueRef, is_operation_marker, parse_slice,
};
use ridgesync_core::local::apply_deliveries;
use ridgesync_core::store::StoreReader;
use ridgesync_core::{
    BoardId, Delivery, DeviceId, Dot, DotSet, Entry, EntryRef, MemoryStore, Replica, ReplicaConfig, Stamp,
    Tuning,
};
use serde_json::{Value, json};

use crate::fleet::Fleet;
use crate::links::Network;
use crate::seeds::run_seeds;

const TABLET: usize = 0;
const MATE: usize = 1;
/// An archive, or in a fleet without one a tablet with every board.
const HUB: usize = 4;
/// It has no boards.
const GATEWAY: usize = 5;

struct History {
    fleet: Fleet,
    random: ChaCha8Rng,
    /// Whether clocks can stand still or be wrong, so that stamps tie and a later copy can count.
    has_wrong_clocks: bool,
    /// Whether the archive loses random entries of its log before each random meeting.
    has_log_gaps: bool,
    /// The device and the operations of each request. The index is its `request_id`.
    requests: Vec<(usize, Vec<Operation>)>,
    /// The commits of each request, in order.
    commits: BTreeMap<usize, Vec<Dot>>,
}

impl History {
    fn new(seed: u64, has_wrong_clocks: bool) -> Self {
        let fleet = Fleet::new(&["WXY", "WXYZ", "XY", "YZ", if seed % 4 == 3 { "WXYZ" } else { "*" }, ""]);
        let (random, requests, commits) = (ChaCha8Rng::seed_from_u64(seed), Vec::new(), BTreeMap::new());
        let mut history = Self { fleet, random, has_wrong_clocks, has_log_gaps: false, requests, commits };
        history.fleet.tuning = Tuning::from_seed(seed);
        (0..=HUB).for_each(|device| history.restore_device(device, history.copy_store(device)));
        (0..4).for_each(|_| history.commit_random_request(MATE));
        history.fleet.meet_all();
        history
    }

    fn copy_store(&self, device: usize) -> MemoryStore {
        self.fleet.replicas[device].store().clone()
    }

    fn restore_device(&mut self, device: usize, store: MemoryStore) {
        let is_archive = self.fleet.replicas[device].view().is_archive();
        let config = ReplicaConfig {
            min_coalesced_count: self.random.random_bool(0.5).then_some(1),
            tuning: self.fleet.tuning,
            ..ReplicaConfig::new(DeviceId(device as u32), is_archive, self.random.random())
        };
        self.fleet.replicas[device] = Replica::open(config, store).unwrap();
    }

    /// The request also adds 1 to the counter with its index, on X and Y or on Y and Z.
    fn commit_random_request(&mut self, device: usize) {
        let (view, index, random) =
            (self.fleet.replicas[device].view(), self.requests.len(), &mut self.random);
        let boards = Vec::from_iter(view.boards().keys().copied());
        let items = Vec::from_iter(view.boards().iter().flat_map(|(board, slots)| {
            slots
                .slots()
                .filter(|slot| slot.is_located() && slot.id() != "supply")
                .map(move |slot| (board, slot.id()))
        }));
        let (to, fields) = (boards.choose(random), json!({*["f", "g"].choose(random).unwrap(): index}));
        let build_create =
            |board, item| json!({"op": "create", "board": board, "item": item, "fields": fields});
        let mut operations = match items.choose(random).filter(|_| random.random_ratio(5, 6)) {
            None => vec![build_create(to, *["a", "b"].choose(random).unwrap())],
            Some(&(board, item)) => {
                let set = json!({"op": "set", "board": board, "item": item, "fields": fields});
                let move_task = json!({"op": "move", "board": board, "item": item, "to": to});
                let delete = json!({"op": "delete", "board": board, "item": item});
                match random.random_range(0..10) {
                    0 => vec![delete],
                    1 => vec![delete, build_create(Some(board), item)],
                    2..4 => vec![move_task],
                    4..7 => vec![set, move_task],
                    _ => vec![set],
                }
            }
        };
        operations.extend(list_counted_boards(device).map(|name| {
            json!({"op": "add", "board": self.fleet.boards[&name], "item": "supply", "counter": index.to_string(), "delta": 1})
        }));
        self.requests.push((device, serde_json::from_value(operations.into()).unwrap()));
        self.send_request(index);
    }

    /// Operations that do not fit the boards of their device are refused.
    fn send_request(&mut self, index: usize) {
        let ((device, operations), mut now) = (&self.requests[index], self.fleet.now);
        if self.has_wrong_clocks {
            now.wall_s = now.wall_s - 900 + [900, 900, 900, 900, 0, 1_800].choose(&mut self.random).unwrap();
        }
        if let Ok(dot) = self.fleet.replicas[*device].commit(operations, Some(&index.to_string()), now) {
            let dots = self.commits.entry(index).or_default();
            dots.extend((!dots.contains(&dot)).then_some(dot));
        }
        self.fleet.flush(*device);
        self.fleet.now.wall_s += u64::from(!self.has_wrong_clocks || self.random.random_ratio(1, 4));
    }

    /// Damages entries that the archive shows and another device has committed. The restored tablet can have lost its own.
    fn damage_archive_log(&mut self) {
        let view = self.fleet.replicas[HUB].view();
        let authored =
            view.visible_cut().filter_devices(|device| ![TABLET, HUB].contains(&(device.0 as usize)));
        let dots = authored.iter().filter(|_| view.is_archive() && self.random.random_ratio(1, 3));
        let deliveries = dots.map(|dot| Delivery::Damaged(dot.into())).collect();
        apply_deliveries(&mut self.fleet.replicas[HUB], deliveries, self.fleet.now).unwrap();
    }

    fn run_random_meeting(&mut self) {
        if self.has_log_gaps {
            self.damage_archive_log();
        }
        let [dialer, listener] = [0, 1, 2, 3, HUB, GATEWAY].choose_multiple_array(&mut self.random).unwrap();
        if self.random.random_ratio(1, 4) {
            self.fleet.meet_briefly(dialer, listener, self.random.random_range(100..3_000));
        } else if listener >= HUB && self.random.random() {
            let mut network = Network::new(std::mem::replace(&mut self.fleet, Fleet::new(&[])), listener);
            network.meet_archive(dialer);
            self.fleet = network.fleet;
        } else {
            self.fleet.run_meeting(dialer, listener, self.random.random());
        }
        [dialer, listener].into_iter().for_each(|device| self.check_atomicity(device));
    }

    /// How often `device` shows the request `index` on each of its active counted boards.
    fn collect_counts(&self, device: usize, index: usize) -> BTreeSet<i64> {
        let view = self.fleet.replicas[device].view();
        let get_count = |name| {
            let board = self.fleet.boards[&name];
            let supply = view.get_board(board).ok()?.get_item(board, "supply")?;
            Some(supply.counters.get(&index.to_string()).copied().unwrap_or(0))
        };
        list_counted_boards(self.requests[index].0).into_iter().filter_map(get_count).collect()
    }

    /// Each board shows the visible copies that are not excluded, and that is at least one if any is visible.
    fn check_atomicity(&self, device: usize) {
        let view = self.fleet.replicas[device].view();
        for (&index, dots) in &self.commits {
            let visible = Vec::from_iter(dots.iter().filter(|dot| view.visible_cut().contains(**dot)));
            let expected = visible.iter().filter(|dot| !view.excluded_dots().contains(***dot)).count() as i64;
            assert_eq!(expected == 0, visible.is_empty(), "request {index} on device {device}");
            let counts = self.collect_counts(device, index);
            assert!(
                counts.iter().all(|count| *count == expected),
                "request {index} counts {counts:?} on {device}"
            );
        }
    }

    /// Lets all devices meet, checks that they agree, and returns the items and the conflicts.
    fn converge(&mut self) -> Value {
        (0..2).for_each(|_| self.fleet.meet_all());
        let view = self.fleet.replicas[HUB].view();
        for (device, replica) in self.fleet.replicas.iter().enumerate() {
            assert_eq!(self.fleet.get_status(device).joining_board_count, 0, "device {device}");
            for (board, slots) in replica.view().boards() {
                assert_eq!(slots.pending_tasks().count(), 0, "board {board} on device {device}: {slots:?}");
                assert_eq!(
                    slots.content_hash(),
                    view.boards()[board].content_hash(),
                    "board {board} on {device}"
                );
            }
        }
        let items = view.boards().iter().flat_map(|(board, slots)| {
            slots
                .slots()
                .filter(|slot| slot.is_located())
                .map(move |slot| json!([board, slot.id(), slots.get_item(*board, slot.id())]))
        });
        let conflicts =
            view.list_keyed_conflicts(BoardId(0)..=BoardId(u64::MAX)).map(|(_, (id, ..))| json!(id));
        items.chain(conflicts).collect()
    }

    /// Checks that each request counts once, and that each task has the latest location and values of the entries that count.
    fn check_outcome(&self) {
        let view = self.fleet.replicas[HUB].view();
        let mut counted = Vec::new();
        for (&index, dots) in &self.commits {
            let Some(first) = dots.iter().find(|dot| view.visible_cut().contains(**dot)) else { continue };
            assert_eq!(self.collect_counts(HUB, index), BTreeSet::from([1]), "{:?}", self.requests[index]);
            assert!(self.has_wrong_clocks || !view.excluded_dots().contains(*first), "request {index}");
            counted.extend(dots.iter().filter(|dot| !view.excluded_dots().contains(**dot)));
        }
        let (mut entries, dots) = (Vec::new(), DotSet::from_iter(counted.into_iter().copied()));
        self.fleet.replicas[HUB]
            .store()
            .scan_dots(&dots, &mut |entry| entries.push(redirect_operations(entry, view.filter_entry(entry))))
            .unwrap();
        let writes = collect_writes(&entries);
        let mut shown = BTreeMap::new();
        for (board, slots) in view.boards() {
            for slot in slots.slots().filter(|slot| slot.is_located() && slot.id() != "supply") {
                assert!(writes.contains_key(&slot.key()), "only void entries have written {slot:?}");
                assert!(
                    shown.insert(slot.key(), (*board, slot.parse())).is_none(),
                    "two boards show {slot:?}"
                );
            }
        }
        for (key, ItemWrites { locations, fields, has_edit, has_create }) in writes {
            let (actual, expected) = (shown.get(&key), locations.last().and_then(|(_, board)| *board));
            // An edit can bring back an item that its author saw only because of a void entry.
            if expected.is_some() || !has_edit {
                assert_eq!(actual.map(|(board, _)| *board), expected, "{key:?}");
            }
            let Some((_, slot)) = actual else { continue };
            let values = slot.content.fields.iter().filter(|field| field.value != ValueRef::Null);
            let values = BTreeMap::from_iter(values.map(|field| (field.name, field.value)));
            assert!(
                has_create && values.keys().eq(fields.keys()),
                "{key:?} has {values:?}, expected {fields:?}"
            );
            for (name, versions) in fields {
                let version = (versions.last().unwrap().0, values[name]);
                assert!(
                    versions.contains(&version),
                    "{key:?} has {values:?}, expected the last of {versions:?}"
                );
            }
        }
    }
}

fn list_counted_boards(device: usize) -> [char; 2] {
    if device == 3 { ['Y', 'Z'] } else { ['X', 'Y'] }
}

/// `entry` with the births that its operations have in `filtered`, and with all its versions.
fn redirect_operations(entry: EntryRef<'_>, filtered: Option<Entry>) -> Entry {
    let Some(filtered) = filtered else { return entry.to_entry() };
    let slices = entry.slices().zip(filtered.as_ref().slices()).map(|((board, slice), (_, filtered))| {
        let mut bytes = Vec::new();
        for (operation, other) in parse_slice(slice).zip(parse_slice(filtered)) {
            SliceOperation { birth: other.birth, ..operation }.write(&mut bytes);
        }
        (board, bytes)
    });
    entry.with_slices(Vec::from_iter(slices).iter().map(|(board, bytes)| (*board, &bytes[..])))
}

/// What clients have written to one task.
#[derive(Default)]
struct ItemWrites<'a> {
    locations: BTreeSet<(Stamp, Option<BoardId>)>,
    fields: BTreeMap<&'a [u8], BTreeSet<(Stamp, ValueRef<'a>)>>,
    has_edit: bool,
    has_create: bool,
}

fn collect_writes(entries: &[Entry]) -> BTreeMap<ItemKey<'_>, ItemWrites<'_>> {
    let mut items = BTreeMap::<_, ItemWrites<'_>>::new();
    for entry in entries {
        for (board, slice) in entry.as_ref().slices() {
            for operation in parse_slice(slice).filter(|operation| operation.item != b"supply") {
                let (writes, stamp) =
                    (items.entry(operation.key()).or_default(), operation.get_stamp(entry.stamp));
                let mut insert_field = |name, value| {
                    if !is_operation_marker(name) {
                        writes
                            .fields
                            .entry(name)
                            .or_default()
                            .insert((operation.get_field_stamp(name, stamp), value));
                    }
                };
                match &operation.effect {
                    Effect::Create { fields, .. } | Effect::Update { fields, .. } => {
                        fields.iter().for_each(|field| insert_field(field.name, field.value))
                    }
                    Effect::MoveIn { content, .. } => {
                        (content.fields.iter().filter(|field| operation.has_written(field, stamp)))
                            .for_each(|field| insert_field(field.name, field.value))
                    }
                    _ => {}
                }
                writes.has_create |= matches!(operation.effect, Effect::Create { .. });
                match operation.effect {
                    Effect::Create { .. } | Effect::MoveIn { .. } => {
                        _ = writes.locations.insert((stamp, Some(board)))
                    }
                    Effect::Update { .. } => writes.has_edit = true,
                    effect => writes.locations.extend(effect.is_delete().then_some((stamp, None))),
                }
            }
        }
    }
    items
}

#[test]
fn five_repeated_requests_that_edits_have_followed_change_no_board() {
    run_seeds(|seed| {
        let mut history = History::new(seed, false);
        let (backup, mut indices) = (history.copy_store(TABLET), Vec::new());
        while indices.len() < 5 {
            let index = history.requests.len();
            history.commit_random_request(TABLET);
            if history.commits.contains_key(&index) {
                indices.push(index);
                history.fleet.run_meeting(TABLET, MATE, true);
                history.commit_random_request(MATE);
                history.fleet.run_meeting(TABLET, MATE, true);
            }
        }
        let expected = history.converge();
        (0..=HUB)
            .filter(|device| seed >> 2 >> device & 1 == 1)
            .for_each(|device| history.fleet.compact(device));
        history.restore_device(TABLET, backup);
        indices.iter().for_each(|&index| history.send_request(index));
        assert_eq!(history.commits[&indices[0]].len(), 2);
        (0..6).for_each(|_| history.run_random_meeting());
        assert_eq!(history.converge(), expected);
    });
}

fn run_mixed_history(mut history: History) {
    let mut backups = vec![history.copy_store(TABLET)];
    for _ in 0..80 {
        let device = history.random.random_range(0..=HUB);
        match history.random.random_range(0..33) {
            0..5 => history.commit_random_request(device),
            5..9 => {
                history.commit_random_request(TABLET);
                history.fleet.run_meeting(TABLET, device.max(MATE), false);
            }
            9..17 => history.run_random_meeting(),
            17 => backups.push(history.copy_store(TABLET)),
            18..21 => {
                let backup = backups.choose(&mut history.random).unwrap().clone();
                history.restore_device(TABLET, backup);
            }
            21 => history.restore_device(device, history.copy_store(device)),
            22 => history.fleet.compact(device),
            23 if history.random.random() => history.fleet.change_replica_set(2, "W", "X"),
            23 | 24 => history.fleet.change_replica_set(2, "X", "W"),
            25 if history.random.random() => history.fleet.pass_time(8 * 86_400),
            _ => {
                let own = history.commits.keys().filter(|index| history.requests[**index].0 == TABLET);
                if let Some(&&index) = Vec::from_iter(own).choose(&mut history.random) {
                    history.send_request(index);
                }
            }
        }
    }
    // An archive defers its repairs until the download of an interrupted meeting has timed out.
    history.fleet.now.monotonic_ms += 60_000;
    history.converge();
    history.check_outcome();
    let cut = history.fleet.replicas[HUB].view().visible_cut().clone();
    history.restore_device(HUB, history.copy_store(HUB));
    history.fleet.add_device("Z");
    history.converge();
    assert_eq!(*history.fleet.replicas[HUB].view().visible_cut(), cut, "the repairs do not end");
}

#[test]
fn edits_and_moves_that_follow_random_retries_count_and_the_retries_do_not() {
    run_seeds(|seed| run_mixed_history(History::new(seed, false)));
}

#[test]
fn one_copy_counts_with_equal_stamps_and_wrong_clocks() {
    run_seeds(|seed| run_mixed_history(History::new(seed, true)));
}

#[test]
fn an_archive_excludes_retries_while_its_log_has_gaps() {
    run_seeds(|seed| run_mixed_history(History { has_log_gaps: true, ..History::new(seed, false) }));
}
