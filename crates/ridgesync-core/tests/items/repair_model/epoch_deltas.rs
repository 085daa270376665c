//! Overwrite and replay: tablets install deltas from the archives' version stores. After every step a device's boards are
//! compared with plain application of its slices.

use ridgesync_core::DotSet;
use ridgesync_core::items::list_current_conflicts;
use ridgesync_core::versions::{
    BoardChanges, DeltaContext, DeltaFormat, DeltaMode, MAX_DELTA_LENGTH, VersionStore, decode_delta,
};

use super::*;

/// Indexes into the log.
type Entries = BTreeSet<usize>;

#[derive(Clone, Copy, Debug)]
struct Configuration {
    /// Two archives seal separate branches, and reconnect at random.
    archive_count: usize,
    /// Tablets also get state transfers, which leave compressed slots and a gap in their log.
    has_state_transfers: bool,
    compresses_paths: bool,
    /// Entries on supplies become empty on all devices, as written-off entries and void copies do.
    has_exclusions: bool,
    has_wrong_clocks: bool,
    /// A tablet takes entries in place of a delta unless its log has all that it shows outside the epoch.
    checks_replay_coverage: bool,
}

const ONE_ARCHIVE: Configuration = Configuration {
    archive_count: 1,
    has_state_transfers: false,
    compresses_paths: false,
    has_exclusions: false,
    has_wrong_clocks: false,
    checks_replay_coverage: true,
};

/// Its number is its index in [`Model::epochs`].
#[derive(Clone, Default)]
struct Epoch {
    parent: usize,
    cut: Entries,
    /// The number of entries that had been excluded when it was sealed.
    exclusion_count: usize,
    boards: BoardMap,
    versions: VersionStore,
}

#[derive(Default)]
struct Tablet {
    /// The entries that it shows and its log lacks.
    unlogged_entries: Entries,
    /// A cut, and those of its boards that it has at that cut.
    base: (Entries, BoardMap),
}

/// How often each case has occurred.
type Counts = BTreeMap<&'static str, u64>;

struct Model<'a> {
    execution: Execution,
    configuration: Configuration,
    epochs: Vec<Epoch>,
    /// The index of each archive's latest epoch.
    heads: Vec<usize>,
    tablets: Vec<Tablet>,
    supply_entries: Vec<usize>,
    exclusion_count: usize,
    counts: &'a mut Counts,
}

fn apply_entries(boards: &mut BoardMap, log: &[LoggedEntry], entries: impl IntoIterator<Item = usize>) {
    for entry in entries.into_iter().map(|index| &log[index]) {
        for (board, slice) in &entry.slices {
            boards.get_mut(board).into_iter().for_each(|state| state.apply_slice(*board, entry.stamp, slice));
        }
    }
}

/// The boards of `boards` after only `entries`.
fn rebuild_boards(
    boards: &BoardMap,
    log: &[LoggedEntry],
    entries: impl IntoIterator<Item = usize>,
) -> BoardMap {
    let mut rebuilt = boards.keys().map(|&board| (board, BoardState::default())).collect();
    apply_entries(&mut rebuilt, log, entries);
    rebuilt
}

/// A random causal order of `entries`.
fn shuffle_causally(log: &[LoggedEntry], mut entries: Entries, rng: &mut ChaCha8Rng) -> Vec<usize> {
    let mut order = Vec::new();
    while let Some(&index) = entries.iter().choose(rng) {
        order.extend(log[index].past.iter().chain([&index]).filter(|other| entries.remove(other)));
    }
    order
}

impl<'a> Model<'a> {
    fn new(seed: u64, workload: Workload, configuration: Configuration, counts: &'a mut Counts) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let scale: i32 = if seed >= FIRST_LARGE_SEED { 2 } else { 1 };
        let boards = Vec::from_iter((1..=scale as u64 * BOARDS.len() as u64).map(BoardId));
        let mut replica_sets = Vec::from_iter(boards.iter().map(|&board| vec![board]));
        replica_sets.push(vec![X, Y]);
        for _ in 0..rng.random_range(2..6) * scale * scale {
            let count = *[2, 2, 2, 3, 5].choose(&mut rng).unwrap();
            replica_sets.push(boards.choose_multiple(&mut rng, count).copied().collect());
        }
        let tablet_count = replica_sets.len();
        replica_sets.extend(vec![boards; configuration.archive_count]);
        let mut network = Network::new(&replica_sets);
        (tablet_count..replica_sets.len()).for_each(|archive| network.make_archive(archive));
        for device in network.devices.iter_mut().filter(|_| configuration.has_wrong_clocks) {
            device.time_s =
                device.time_s.wrapping_add_signed(*[0, 0, -86_400, 600, 86_400].choose(&mut rng).unwrap());
        }
        let mut first_epoch =
            Epoch { boards: network.devices[tablet_count].boards.clone(), ..Epoch::default() };
        first_epoch.versions.commit_epoch(0, []);
        let create_tablet =
            |device: &Device| Tablet { base: (Entries::new(), device.boards.clone()), ..Tablet::default() };
        let tablets = network.devices[..tablet_count].iter().map(create_tablet).collect();
        let (records, expired_versions, reads, supply_entries) = Default::default();
        let mut execution = Execution { network, workload, records, expired_versions, rng, reads };
        execution.commit(0, create_task(X, ID, &[("a", 0)]));
        execution.network.deliver_all();
        let (epochs, heads) = (vec![first_epoch], vec![0; configuration.archive_count]);
        Self { execution, configuration, epochs, heads, tablets, supply_entries, exclusion_count: 0, counts }
    }

    fn run_steps(mut self, seed: u64) -> Result<(), String> {
        let (tablet_count, device_count) = (self.tablets.len(), self.execution.network.devices.len());
        let has_expiry = matches!(
            self.execution.workload,
            Workload::ConcurrentWithExpiry | Workload::ConcurrentWithCreatesAndExpiry
        );
        // Fewer meetings give more conflicts.
        let meeting_probability = [1.0, 0.3, 0.1][seed as usize % 3];
        for _ in 0..self.execution.rng.random_range(20..200) * if seed >= FIRST_LARGE_SEED { 4 } else { 1 } {
            let device = self.execution.rng.random_range(0..device_count);
            match self.execution.rng.random_range(0..100) {
                0..15 => self.change_supply(device),
                15..17 if self.configuration.has_exclusions => self.exclude_entry(),
                _ => self.execution.run_step(device),
            }
            self.compare_device(device)?;
            if has_expiry {
                self.execution.run_expiry_step(device_count - 1).map_err(|failure| format!("{failure:?}"))?;
            }
            if self.execution.rng.random_bool(meeting_probability) {
                let tablet = self.execution.rng.random_range(0..tablet_count);
                self.run_meeting(tablet)?;
                self.compare_device(tablet)?;
            }
        }
        if !has_expiry && seed.is_multiple_of(2) {
            self.execution.network.devices.truncate(tablet_count);
        }
        self.execution.judge_outcome().map_err(|failure| format!("final {failure:?}"))
    }

    fn count_case(&mut self, name: &'static str, has_occurred: bool) {
        *self.counts.entry(name).or_default() += u64::from(has_occurred);
    }

    /// Creates, changes or deletes a supply. It can have the id of the task.
    fn change_supply(&mut self, device: usize) {
        let Execution { rng, network, .. } = &mut self.execution;
        let (&board, state) = network.devices[device].boards.iter().take(2).choose(rng).unwrap();
        let is_supply = |slot: &&Slot| slot.is_located() && !slot.parse().counters.is_empty();
        let operation =
            match (state.slots().filter(is_supply).choose(rng).map(Slot::id), rng.random_range(0..10)) {
                (None, choice) => create_supply(board, if choice < 3 { ID } else { "supply" }, 3),
                (Some(id), 0) => delete_item(board, id),
                (Some(id), 1) => set_field(board, id, "a", Some(rng.random_range(0..999))),
                (Some(id), _) => add_to_count(board, id, *[-2, -1, 1].choose(rng).unwrap()),
            };
        let index = network.log.len();
        self.supply_entries.extend(network.try_commit(device, &[operation]).ok().map(|_| index));
    }

    /// Empties the latest entry on a supply. Each device that shows it replaces its board, and a tablet drops that base.
    fn exclude_entry(&mut self) {
        let (Some(index), network) = (self.supply_entries.pop(), &mut self.execution.network) else { return };
        let board = std::mem::take(&mut network.log[index].slices)[0].0;
        self.exclusion_count += 1;
        self.execution.reads.clear();
        for (device_index, device) in network.devices.iter_mut().enumerate() {
            if device.applied.contains(&index) && device.boards.contains_key(&board) {
                let rebuilt = rebuild_boards(&device.boards, &network.log, device.applied.iter().copied());
                device.boards.insert(board, rebuilt[&board].clone());
                self.tablets
                    .get_mut(device_index)
                    .into_iter()
                    .for_each(|tablet| _ = tablet.base.1.remove(&board));
            }
        }
        (0..network.devices.len()).for_each(|device| network.deliver(device, 0));
    }

    /// Appends an epoch to the branch of `archive`. Half of the epochs omit its latest entries.
    fn seal_epoch(&mut self, archive: usize) {
        let (Execution { rng, network, .. }, parent) =
            (&mut self.execution, &self.epochs[self.heads[archive]]);
        let (applied, log) = (&network.devices[self.tablets.len() + archive].applied, &network.log);
        let mut epoch =
            Epoch { parent: self.heads[archive], exclusion_count: self.exclusion_count, ..parent.clone() };
        epoch.cut.extend(applied.iter().rev().skip(*[0, 0, 1, 3].choose(rng).unwrap()));
        let sort_by_stamp = |entries: &Entries| {
            BTreeSet::from_iter(entries.iter().map(|&index| (log[index].stamp, index)))
                .into_iter()
                .map(|pair| pair.1)
        };
        match parent.exclusion_count == self.exclusion_count {
            true => apply_entries(&mut epoch.boards, log, sort_by_stamp(&(&epoch.cut - &parent.cut))),
            false => epoch.boards = rebuild_boards(&epoch.boards, log, sort_by_stamp(&epoch.cut)),
        }
        let number = self.epochs.len() as u64;
        let boards = Vec::from_iter(epoch.boards.iter().map(|(&board, state)| {
            let mut versions = parent.versions.get_board(board);
            versions.append_epoch(number, &parent.boards[&board], state);
            (board, versions)
        }));
        epoch.versions.commit_epoch(number, boards);
        self.heads[archive] = self.epochs.len();
        self.epochs.push(epoch);
    }

    /// The indexes of `epoch` and its ancestors, descending.
    fn list_ancestors(&self, epoch: usize) -> Vec<usize> {
        std::iter::successors(Some(epoch), |&index| (index > 0).then(|| self.epochs[index].parent)).collect()
    }

    fn run_meeting(&mut self, tablet: usize) -> Result<(), String> {
        let (tablet_count, Execution { rng, network, .. }) = (self.tablets.len(), &mut self.execution);
        let archive = rng.random_range(0..self.heads.len());
        let (device, log_length) = (tablet_count + archive, network.log.len());
        match rng.random_range(0..20) {
            0..8 => {
                network.deliver(device, rng.random_range(log_length / 2..log_length));
                if let Some(&upload) = network.devices[tablet].applied.last().filter(|_| rng.random_bool(0.5))
                {
                    network.deliver(device, upload);
                }
                if rng.random_bool(0.7) {
                    network.repair(device);
                }
                let age = *[0, 0, 0, 1, 3].choose(rng).unwrap();
                self.seal_epoch(archive);
                let ancestors = self.list_ancestors(self.heads[archive]);
                return self.catch_up(tablet, ancestors[age.min(ancestors.len() - 1)]);
            }
            8 => {
                let Device { applied, boards, .. } = &network.devices[tablet];
                self.tablets[tablet].base = (applied.clone(), boards.clone());
            }
            9 | 10 => return self.rejoin_board(tablet, self.heads[archive]),
            11 if self.configuration.has_state_transfers => {
                let earlier = network.devices[tablet].applied.clone();
                if self.tablets[tablet].unlogged_entries.is_subset(&network.devices[device].applied) {
                    network.deliver_coalesced(tablet, device, log_length, log_length);
                    self.tablets[tablet]
                        .unlogged_entries
                        .extend(network.devices[device].applied.difference(&earlier));
                }
            }
            12 if self.heads.len() == 2 => {
                for (receiver, sender) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
                    for index in network.devices[tablet_count + sender].applied.clone() {
                        network.apply_entries(tablet_count + receiver, index);
                    }
                    network.deliver(tablet_count + receiver, 0);
                }
                self.seal_epoch(0);
                self.heads[1] = self.heads[0];
            }
            _ => {}
        }
        Ok(())
    }

    /// The latest of `head` and its ancestors that `tablet` shows.
    fn find_shown_epoch(&self, tablet: usize, head: usize) -> usize {
        let applied = &self.execution.network.devices[tablet].applied;
        self.list_ancestors(head)
            .into_iter()
            .find(|&epoch| self.epochs[epoch].cut.is_subset(applied))
            .unwrap()
    }

    /// Whether `tablet` has the exclusions of `epoch`, and can replay all that it shows outside it.
    fn accepts_epoch(&mut self, tablet: usize, epoch: usize) -> bool {
        let is_covered = self.tablets[tablet].unlogged_entries.is_subset(&self.epochs[epoch].cut);
        self.count_case("epochs without replay coverage", !is_covered);
        self.epochs[epoch].exclusion_count == self.exclusion_count
            && (is_covered || !self.configuration.checks_replay_coverage)
    }

    /// Assembles and decodes a delta on `boards`. It has the mode base if `base` has any of them.
    fn transmit_delta(
        &mut self,
        boards: &[BoardId],
        (from, to): (Option<usize>, usize),
        base: &BoardMap,
    ) -> Result<Vec<BoardChanges>, String> {
        let (cut, compresses_paths) = (DotSet::new(), self.configuration.compresses_paths);
        let format = match self.execution.rng.random_bool(0.8) {
            true => DeltaFormat::Compact { cut: &cut, lexicon: None, compresses_paths },
            false => DeltaFormat::Plain,
        };
        let missing = Vec::from_iter(boards.iter().copied().filter(|board| !base.contains_key(board)));
        let (mode, boards_without_base, name) = match from {
            None => (DeltaMode::Join, &[][..], "joins"),
            Some(_) if base.is_empty() => (DeltaMode::NoBase, &[][..], "deltas without a base"),
            Some(_) => (DeltaMode::Base, &missing[..], "deltas with a base"),
        };
        self.count_case(name, true);
        let context = DeltaContext { boards, mode, boards_without_base, format };
        let bytes =
            self.epochs[to].versions.assemble_delta(&context, from.unwrap_or(to) as u64, to as u64).unwrap();
        decode_delta(&context, &bytes, base, MAX_DELTA_LENGTH).map_err(|error| error.to_string())
    }

    /// Those boards that the base of `tablet` and its log give at `cut`.
    fn advance_base(&mut self, tablet: usize, cut: &Entries) -> BoardMap {
        let (Execution { rng, network, .. }, state) = (&mut self.execution, &self.tablets[tablet]);
        let (mut boards, added) = (state.base.1.clone(), cut - &state.base.0);
        if !state.base.0.is_subset(cut) || !added.is_disjoint(&state.unlogged_entries) {
            return BoardMap::new();
        }
        apply_entries(&mut boards, &network.log, shuffle_causally(&network.log, added, rng));
        boards
    }

    fn catch_up(&mut self, tablet: usize, to: usize) -> Result<(), String> {
        let (from, cut) = (self.find_shown_epoch(tablet, to), self.epochs[to].cut.clone());
        if from == to || !self.accepts_epoch(tablet, to) {
            cut.iter().for_each(|&index| self.execution.network.apply_entries(tablet, index));
            self.execution.network.deliver(tablet, 0);
            return Ok(());
        }
        let Device { mut boards, applied, .. } = self.execution.network.devices[tablet].clone();
        // The decoder would refuse a base with other exclusions.
        let has_base =
            self.execution.rng.random_bool(0.7) && self.epochs[from].exclusion_count == self.exclusion_count;
        let base = if has_base {
            self.advance_base(tablet, &self.epochs[from].cut.clone())
        } else {
            BoardMap::new()
        };
        let delta = self.transmit_delta(&Vec::from_iter(boards.keys().copied()), (Some(from), to), &base)?;
        let mut next_base = self.advance_base(tablet, &(&cut & &applied));
        let Execution { rng, network, .. } = &mut self.execution;
        let replayed =
            shuffle_causally(&network.log, &(&applied - &cut) - &self.tablets[tablet].unlogged_entries, rng);
        for board in Vec::from_iter(boards.keys().copied()) {
            let changes = delta
                .iter()
                .find(|changes| changes.board == board)
                .cloned()
                .unwrap_or(BoardChanges::new(board));
            let state = boards.get_mut(&board).unwrap();
            changes.overwrite_slots(state);
            let (overwritten, mut is_exact) = (state.clone(), true);
            for entry in replayed.iter().map(|&index| &network.log[index]) {
                for (_, slice) in entry.slices.iter().filter(|(other, _)| *other == board) {
                    is_exact &= changes.replay_slice(state, entry.stamp, slice);
                }
            }
            match is_exact {
                true => _ = next_base.insert(board, overwritten),
                false => next_base.get_mut(&board).into_iter().for_each(|base| changes.overwrite_slots(base)),
            }
        }
        self.tablets[tablet].unlogged_entries.extend(&cut - &applied);
        self.tablets[tablet].base = (cut.clone(), next_base);
        network.devices[tablet].boards = boards;
        network.mark_applied(tablet, &cut);
        network.deliver(tablet, 0);
        self.count_case("deltas with a replay", !replayed.is_empty());
        if self.configuration.has_exclusions {
            self.count_case(
                "deltas with tombstones",
                delta.iter().any(|changes| !changes.removed.is_empty()),
            );
        }
        Ok(())
    }

    /// Replaces a board of `tablet` by a join and the entries outside its epoch.
    fn rejoin_board(&mut self, tablet: usize, head: usize) -> Result<(), String> {
        let epoch = self.find_shown_epoch(tablet, head);
        if !self.accepts_epoch(tablet, epoch) {
            return Ok(());
        }
        let Execution { rng, network, .. } = &mut self.execution;
        let boards = Vec::from_iter(network.devices[tablet].boards.keys().copied());
        let board = *boards.choose(rng).unwrap();
        let mut joined = BoardMap::unit(board, BoardState::default());
        for changes in self.transmit_delta(&boards, (None, epoch), &BoardMap::new())? {
            joined.get_mut(&changes.board).into_iter().for_each(|state| changes.overwrite_slots(state));
        }
        let Execution { rng, network, .. } = &mut self.execution;
        let later = &network.devices[tablet].applied - &self.epochs[epoch].cut;
        apply_entries(&mut joined, &network.log, shuffle_causally(&network.log, later, rng));
        network.devices[tablet].boards.extend(joined);
        network.deliver(tablet, 0);
        Ok(())
    }

    /// Compares `device` with plain application of its entries in the order of the log.
    fn compare_device(&self, device: usize) -> Result<(), String> {
        let Device { boards, applied, .. } = &self.execution.network.devices[device];
        let expected = rebuild_boards(boards, &self.execution.network.log, applied.iter().copied());
        let list_conflicts = |boards, board| {
            Vec::from_iter(list_current_conflicts(boards, board).into_iter().map(|pair| pair.1))
        };
        for (&board, state) in boards {
            let due_ids = BTreeSet::from_iter(state.slots().filter(|slot| slot.is_due()).map(Slot::id_bytes));
            let checks = [
                ("items", state.items(board).eq(expected[&board].items(board))),
                ("pending tasks", state.pending_tasks().eq(expected[&board].pending_tasks())),
                ("conflicts", list_conflicts(boards, board) == list_conflicts(&expected, board)),
                ("due ids", state.due_items().map(str::as_bytes).eq(due_ids)),
            ];
            if let Some((name, _)) = checks.into_iter().find(|(_, is_equal)| !is_equal) {
                self.execution.print_history(boards, applied.iter().copied());
                println!("expected on {}: {:?}", board.0, expected[&board]);
                return Err(name.to_owned());
            }
        }
        self.execution.judge_device(device).map_err(|failure| format!("{failure:?}"))
    }
}

/// The failing executions of all workloads, and the cases that have occurred. `RIDGESYNC_SEED_COUNT` replaces `seed_count`.
fn run_executions(seed_count: u64, configuration: Configuration) -> (Vec<(Workload, u64, String)>, Counts) {
    let seed_count = std::env::var("RIDGESYNC_SEED_COUNT").map_or(seed_count, |count| count.parse().unwrap());
    let (mut failures, mut counts) = (Vec::new(), Counts::new());
    for workload in [
        Workload::Concurrent,
        Workload::ConcurrentWithCreates,
        Workload::ConcurrentWithExpiry,
        Workload::ConcurrentWithCreatesAndExpiry,
    ] {
        for seed in (0..seed_count).chain(FIRST_LARGE_SEED..FIRST_LARGE_SEED + seed_count / 50) {
            let result = Model::new(seed, workload, configuration, &mut counts).run_steps(seed);
            failures.extend(result.err().map(|failure| (workload, seed, failure)));
        }
    }
    (failures, counts)
}

fn assert_plain_results(configuration: Configuration) {
    let (failures, mut counts) = run_executions(150, configuration);
    assert_eq!(failures, []);
    counts.remove("epochs without replay coverage");
    assert!(counts.len() >= 4 && counts.values().all(|count| *count > 0), "{counts:?}");
}

#[test]
fn deltas_of_one_archive_give_the_items_of_their_entries() {
    assert_plain_results(ONE_ARCHIVE);
}

#[test]
fn deltas_of_two_branches_give_the_items_of_their_entries() {
    assert_plain_results(Configuration { archive_count: 2, ..ONE_ARCHIVE });
}

#[test]
fn deltas_after_state_transfers_give_the_items_of_their_entries() {
    assert_plain_results(Configuration { has_state_transfers: true, ..ONE_ARCHIVE });
}

#[test]
fn deltas_with_compressed_paths_give_the_items_of_their_entries() {
    assert_plain_results(Configuration { compresses_paths: true, archive_count: 2, ..ONE_ARCHIVE });
}

#[test]
fn deltas_across_exclusions_give_the_items_of_the_other_entries() {
    assert_plain_results(Configuration { has_exclusions: true, ..ONE_ARCHIVE });
}

#[test]
fn deltas_with_wrong_clocks_give_the_items_of_their_entries() {
    assert_plain_results(Configuration { has_wrong_clocks: true, archive_count: 2, ..ONE_ARCHIVE });
}

#[test]
fn the_model_fails_without_replay_coverage() {
    let (failures, _) =
        run_executions(20, Configuration { checks_replay_coverage: false, archive_count: 2, ..ONE_ARCHIVE });
    assert!(failures.iter().any(|(.., failure)| failure == "items"), "{failures:?}");
}
