//! The part of a scenario's history that the measurements need, cached in a file.

use std::path::Path;

use anyhow::{Context, Result};
use ridgesync_core::codec::{Lexicon, LexiconManifest, decode_bulk, encode_bulk, train_lexicon};
use ridgesync_core::items::{
    BoardMap, BoardState, TaskIndex, apply_entry, assign_dot, build_repair, build_slices,
};
use ridgesync_core::{BoardId, DeviceId, Dot, DotSet, Entry, Stamp, WriterId};
use ridgesync_fleet::benchmark::{select_slowest_tablets, select_tablets};
use ridgesync_fleet::prepare::{ConnectedFleet, InitialBoards};
use ridgesync_fleet::scenario::{EventKind, Scenario, resolve_picks_on_boards};
use serde::{Deserialize, Serialize};

const START_WALL_S: u64 = 1_800_000_000;
const RELAYED_COUNT: usize = 50_000;
const SLOTS_PER_REPAIR: usize = 64;
/// An archive repairs at each flush, so a task of a long upload can have several repairs.
const ENTRIES_PER_FLUSH: usize = 512;

/// Which tablets are offline, and when.
#[derive(clap::Args)]
pub struct HistoryOptions {
    /// Default: the eight tablets of `fleet benchmark`.
    #[arg(long, value_delimiter = ',')]
    pub tablet: Vec<String>,
    /// The tablets of `fleet benchmark --slowest`.
    #[arg(long)]
    slowest: bool,
    #[arg(long, default_value_t = 24.0)]
    from_hour: f64,
    #[arg(long, default_value_t = 72.0)]
    to_hour: f64,
    /// As in `fleet benchmark`.
    #[arg(long, default_value_t = 0.0)]
    restarts_per_day: f64,
}

/// A fleet that is always connected between two hours, except for some tablets.
#[derive(Serialize, Deserialize)]
pub struct History {
    /// The cut at the first hour, and at the last.
    pub cuts: [DotSet; 2],
    /// The first whole entries after the first hour.
    pub relayed: Entries,
    pub tablets: Vec<Tablet>,
    /// The lexicon of the first hour, with its parts.
    lexicon: Option<(LexiconManifest, Vec<Vec<u8>>)>,
}

/// A tablet that is offline between the two hours.
#[derive(Serialize, Deserialize)]
pub struct Tablet {
    pub name: String,
    /// Its boards at the first hour.
    boards: Vec<(BoardId, Vec<u8>)>,
    /// The fleet's entries on those boards, trimmed to them.
    pub missed: Entries,
    /// Its own whole entries.
    pub uploaded: Entries,
    /// The archive's whole repairs of the conflicts between both.
    pub repairs: Entries,
}

/// Entries in causal order, as bulk frames.
#[derive(Serialize, Deserialize)]
pub struct Entries(Vec<Vec<u8>>);

impl Entries {
    fn new(entries: &[Entry]) -> Self {
        Self(entries.chunks(10_000).map(encode_bulk).collect())
    }

    pub fn decode(&self) -> Result<Vec<Entry>> {
        Ok(self.0.iter().map(|frame| decode_bulk(frame)).collect::<Result<Vec<_>, _>>()?.concat())
    }
}

impl Tablet {
    /// Its boards at the first hour.
    pub fn decode_boards(&self) -> Result<BoardMap> {
        self.boards.iter().map(|(id, bytes)| Ok((*id, BoardState::from_bytes(bytes)?))).collect()
    }
}

impl History {
    /// The first `part_count` parts of the lexicon, if there is one.
    pub fn load_lexicon(&self, part_count: usize) -> Option<Lexicon> {
        let (manifest, parts) = self.lexicon.clone()?;
        Some(Lexicon::new(manifest, parts.into_iter().take(part_count).map(Into::into)))
    }

    /// Reads `cache_path` if it exists. Otherwise plays the scenario and writes it.
    pub fn load(scenario_path: &Path, cache_path: Option<&Path>, options: &HistoryOptions) -> Result<Self> {
        if let Some(path) = cache_path.filter(|path| path.exists()) {
            return Ok(postcard::from_bytes(&std::fs::read(path)?)?);
        }
        let history = play_scenario(&Scenario::read(scenario_path)?, options)?;
        if let Some(path) = cache_path {
            std::fs::write(path, postcard::to_stdvec(&history)?)?;
        }
        Ok(history)
    }
}

/// Those of `entries` that have slices on `boards`, with only those slices.
pub fn trim_entries(entries: &[Entry], boards: &BoardMap) -> Vec<Entry> {
    let is_in_scope = |board| boards.contains_key(&board);
    let entries = entries.iter().filter(|entry| entry.as_ref().slices().any(|(board, _)| is_in_scope(board)));
    entries.map(|entry| entry.as_ref().trim(is_in_scope)).collect()
}

fn play_scenario(scenario: &Scenario, options: &HistoryOptions) -> Result<History> {
    let [from_s, to_s] = [options.from_hour, options.to_hour].map(|hour| hour * 3600.0);
    let names = match options.slowest {
        true => select_slowest_tablets(scenario, (from_s, to_s))?,
        false => select_tablets(scenario, &options.tablet)?,
    };
    let find_device = |name: &String| {
        scenario.find_device(name).with_context(|| format!("--tablet {name} is not in the scenario"))
    };
    let devices = names.iter().map(find_device).collect::<Result<Vec<_>>>()?;
    let initial = InitialBoards::new(scenario, START_WALL_S)?;
    let mut fleet = ConnectedFleet::new(scenario, &initial);
    fleet.restarts_per_day = options.restarts_per_day;
    let earlier = fleet.commit_until(&scenario.events, from_s, &[]);
    let from = DotSet::from_prefixes(initial.entries.iter().chain(&earlier).map(|entry| entry.dot));
    let earlier_boards = fleet.boards.clone();
    let lexicon = train_lexicon(earlier_boards.values().cloned(), None, Default::default());
    let mut entries = fleet.commit_until(&scenario.events, to_s, &devices);
    entries.sort_by_key(|entry| (entry.stamp, entry.dot));
    let cut = from.union(&DotSet::from_prefixes(entries.iter().map(|entry| entry.dot)));

    let replica_sets = scenario.list_initial_boards();
    let create_tablet = |(name, device): (String, usize)| {
        let ids = replica_sets[device].iter().map(|&index| initial.board_ids[index]);
        let boards: BoardMap = ids.map(|id| (id, earlier_boards[&id].clone())).collect();
        let uploaded = commit_alone(scenario, &initial, device, boards.clone(), from_s..to_s);
        let repairs = repair_conflicts(fleet.boards.clone(), &uploaded, START_WALL_S + to_s as u64);
        Tablet {
            name,
            boards: boards.iter().map(|(id, state)| (*id, state.to_bytes())).collect(),
            missed: Entries::new(&trim_entries(&entries, &boards)),
            uploaded: Entries::new(&uploaded),
            repairs: Entries::new(&repairs),
        }
    };
    let tablets = names.into_iter().zip(devices).map(create_tablet).collect();
    Ok(History {
        cuts: [from, cut],
        relayed: Entries::new(&entries[..entries.len().min(RELAYED_COUNT)]),
        tablets,
        lexicon: lexicon.map(|lexicon| {
            (lexicon.manifest().clone(), lexicon.parts().iter().map(|part| part.to_vec()).collect())
        }),
    })
}

/// Commits the transactions of `device` within `period_s` on `boards`.
fn commit_alone(
    scenario: &Scenario,
    initial: &InitialBoards,
    device: usize,
    mut boards: BoardMap,
    period_s: std::ops::Range<f64>,
) -> Vec<Entry> {
    let (mut entries, mut stamp) = (Vec::new(), Stamp::ZERO);
    for event in scenario.events.iter().filter(|event| period_s.contains(&event.at)) {
        if let EventKind::Transaction { device: author, operations } = &event.kind
            && *author == device
            && (operations.iter().flat_map(|operation| operation.boards()))
                .all(|board| boards.contains_key(&initial.board_ids[board]))
        {
            let resolved = resolve_picks_on_boards(operations, &boards, &initial.board_ids);
            let operations: Vec<_> =
                resolved.iter().map(|resolved| resolved.to_core(&initial.board_ids)).collect();
            stamp = Stamp::from_seconds(START_WALL_S + event.at as u64).max(stamp.successor());
            if let Ok(slices) = build_slices(&boards, &operations, stamp) {
                append_entry(&mut entries, &mut boards, (DeviceId(device as u32), stamp), &slices);
            }
        }
    }
    entries
}

/// The repairs that an archive with `boards` writes at `now_s` while it receives `uploaded`.
fn repair_conflicts(mut boards: BoardMap, uploaded: &[Entry], now_s: u64) -> Vec<Entry> {
    let (mut index, mut repairs) = (TaskIndex::new(true), Vec::new());
    index.update(&boards);
    for batch in uploaded.chunks(ENTRIES_PER_FLUSH) {
        batch.iter().for_each(|entry| apply_entry(&mut boards, entry));
        loop {
            index.update(&boards);
            let snapshot = boards.clone();
            let due_boards = snapshot.iter().filter(|(_, state)| state.due_items().next().is_some());
            let due_slots = due_boards.flat_map(|(&board, state)| {
                state.slots().filter(|slot| slot.is_due()).map(move |slot| (board, slot.key()))
            });
            let slices = build_repair(&snapshot, &index, due_slots.take(SLOTS_PER_REPAIR));
            if slices.is_empty() {
                break;
            }
            let stamp = Stamp::new(now_s, repairs.len() as u64);
            append_entry(&mut repairs, &mut boards, (DeviceId::MAX, stamp), &slices);
        }
    }
    repairs
}

fn append_entry(
    entries: &mut Vec<Entry>,
    boards: &mut BoardMap,
    (device, stamp): (DeviceId, Stamp),
    slices: &[(BoardId, Vec<u8>)],
) {
    let dot = Dot::new(WriterId::new(device, 1), entries.len() as u32 + 1);
    let mut slices = slices.to_vec();
    assign_dot(&mut slices, stamp, dot);
    let entry = Entry::new(dot, stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..])));
    apply_entry(boards, &entry);
    entries.push(entry);
}
