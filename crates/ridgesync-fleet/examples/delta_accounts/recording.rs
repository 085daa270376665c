//! An archive's log of 48 hours on the boards of some offline tablets, cached in a file.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use ridgesync_core::codec::{encode_bulk, train_lexicon};
use ridgesync_core::items::{BoardMap, TaskIndex, apply_entry, assign_dot, build_repair, build_slices};
use ridgesync_core::{BoardId, DeviceId, Dot, DotSet, Entry, Stamp, WriterId};
use ridgesync_fleet::benchmark::{select_slowest_tablets, select_tablets};
use ridgesync_fleet::prepare::{ConnectedFleet, InitialBoards};
use ridgesync_fleet::scenario::{EventKind, Scenario, resolve_picks_on_boards};

use crate::archive::Recording;
use crate::sentences::replace_texts;

const START_WALL_S: u64 = 1_800_000_000;
const EPOCH_S: f64 = 900.0;
const EPOCH_COUNT: u32 = 192;
const SLOTS_PER_REPAIR: usize = 64;
const UPLOADS_PER_EPOCH: usize = 8;

/// What is recorded.
#[derive(clap::Args)]
pub struct RecordingOptions {
    /// The scenario. It is not read if the cache exists.
    scenario: PathBuf,
    /// The file that keeps the recording.
    #[arg(long)]
    cache: Option<PathBuf>,
    /// The tablets are offline for 48 hours from this one.
    #[arg(long, default_value_t = 24.0)]
    from_hour: f64,
    /// As in `fleet benchmark`.
    #[arg(long, default_value_t = 1.5)]
    restarts_per_day: f64,
    /// Every second tablet is offline too, and all upload before the catch-ups, which then have their conflicts.
    #[arg(long)]
    burst: bool,
    /// A file with one sentence in each line, from which titles and notes are taken.
    #[arg(long)]
    sentences: Option<PathBuf>,
    /// Record every board, to measure the sealing time and the memory of a whole archive.
    #[arg(long)]
    all_boards: bool,
}

/// Reads the cache if it exists. Otherwise plays the scenario and writes it.
pub fn load_recording(options: &RecordingOptions) -> Result<Recording> {
    if let Some(path) = options.cache.as_deref().filter(|path| Path::exists(path)) {
        return Ok(postcard::from_bytes(&std::fs::read(path)?)?);
    }
    let mut scenario = Scenario::read(&options.scenario)?;
    if let Some(path) = &options.sentences {
        replace_texts(&mut scenario, &std::fs::read_to_string(path)?)?;
    }
    let recording = play_scenario(&scenario, options)?;
    if let Some(path) = &options.cache {
        std::fs::write(path, postcard::to_stdvec(&recording)?)?;
    }
    Ok(recording)
}

fn play_scenario(scenario: &Scenario, options: &RecordingOptions) -> Result<Recording> {
    let start_s = options.from_hour * 3600.0;
    let period_s = start_s..start_s + f64::from(EPOCH_COUNT) * EPOCH_S;
    let slowest = select_slowest_tablets(scenario, (period_s.start, period_s.end))?;
    let names =
        slowest.into_iter().step_by(4).chain(select_tablets(scenario, &[])?.into_iter().skip(1).step_by(2));
    let find_device =
        |name: String| Ok((scenario.find_device(&name).context("a tablet has no device")?, name));
    let tablets = names.map(find_device).collect::<Result<Vec<_>>>()?;
    let (initial, scopes) = (InitialBoards::new(scenario, START_WALL_S)?, scenario.list_initial_boards());
    let list_boards = |device: usize| scopes[device].iter().map(|&index| initial.board_ids[index]);
    let is_offline = |device: &usize| {
        let is_in_burst = options.burst && device % 2 == 1 && !scenario.devices[*device].archive;
        is_in_burst || tablets.iter().any(|(tablet, _)| tablet == device)
    };
    let offline = Vec::from_iter((0..scopes.len()).filter(is_offline));
    let recorded = BTreeSet::from_iter(tablets.iter().flat_map(|(device, _)| list_boards(*device)));
    let is_recorded = |board: BoardId| options.all_boards || recorded.contains(&board);

    let mut fleet = ConnectedFleet::new(scenario, &initial);
    fleet.restarts_per_day = options.restarts_per_day;
    let earlier = fleet.commit_until(&scenario.events, period_s.start, &[]);
    let mut cut = DotSet::from_prefixes(initial.entries.iter().chain(&earlier).map(|entry| entry.dot));
    let (first_boards, mut epochs) = (fleet.boards.clone(), Vec::new());
    let mut record_epoch = |entries: &[Entry]| {
        cut.insert_all(&DotSet::from_prefixes(entries.iter().map(|entry| entry.dot)));
        let entries = entries.iter().map(Entry::as_ref);
        let entries = entries.filter(|entry| entry.slices().any(|(board, _)| is_recorded(board)));
        epochs.push(encode_bulk(&Vec::from_iter(entries.map(|entry| entry.trim(is_recorded)))));
    };
    for index in 1..=EPOCH_COUNT {
        record_epoch(&fleet.commit_until(&scenario.events, start_s + f64::from(index) * EPOCH_S, &offline));
    }
    if options.burst {
        let create_upload = |&device: &usize| {
            let boards = list_boards(device).map(|board| (board, first_boards[&board].clone())).collect();
            commit_alone(scenario, &initial, device, boards, period_s.clone())
        };
        let mut uploads: Vec<Vec<Entry>> = offline.par_iter().map(create_upload).collect();
        uploads.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
        let (mut index, mut repairs) = (TaskIndex::new(true), Vec::new());
        for mut entries in uploads.chunks(UPLOADS_PER_EPOCH).map(<[_]>::concat) {
            entries.iter().for_each(|entry| apply_entry(&mut fleet.boards, entry));
            let start = repairs.len();
            repair_conflicts(&mut fleet.boards, &mut index, &mut repairs, START_WALL_S + period_s.end as u64);
            entries.extend_from_slice(&repairs[start..]);
            record_epoch(&entries);
        }
    }
    let lexicon = train_lexicon(first_boards.values().cloned(), None, Default::default());
    let boards = first_boards.iter().filter(|(board, _)| is_recorded(**board));
    Ok(Recording {
        boards: boards.map(|(&board, state)| (board, state.to_bytes())).collect(),
        epochs,
        cut,
        lexicon: lexicon.map(|lexicon| {
            (lexicon.manifest().clone(), lexicon.parts().iter().map(|part| part.to_vec()).collect())
        }),
        tablets: tablets
            .iter()
            .map(|(device, name)| (name.clone(), list_boards(*device).collect()))
            .collect(),
    })
}

/// Commits the transactions of `device` within `period_s` on `boards`.
fn commit_alone(
    scenario: &Scenario,
    initial: &InitialBoards,
    device: usize,
    mut boards: BoardMap,
    period_s: Range<f64>,
) -> Vec<Entry> {
    let (mut entries, mut stamp) = (Vec::new(), Stamp::ZERO);
    let writer = WriterId::from_ordinal(DeviceId(device as u32), WriterId::FIRST_ORDINAL + 100, 12_345);
    for event in scenario.events.iter().filter(|event| period_s.contains(&event.at)) {
        if let EventKind::Transaction { device: author, operations } = &event.kind
            && *author == device
            && (operations.iter().flat_map(|operation| operation.boards()))
                .all(|board| boards.contains_key(&initial.board_ids[board]))
        {
            let resolved = resolve_picks_on_boards(operations, &boards, &initial.board_ids);
            let operations =
                Vec::from_iter(resolved.iter().map(|resolved| resolved.to_core(&initial.board_ids)));
            stamp = Stamp::from_seconds(START_WALL_S + event.at as u64).max(stamp.successor());
            if let Ok(slices) = build_slices(&boards, &operations, stamp) {
                append_entry(&mut entries, &mut boards, (writer, stamp), slices);
            }
        }
    }
    entries
}

/// Applies the repairs that an archive with `boards` writes at `now_s`, and appends them to `repairs`.
fn repair_conflicts(boards: &mut BoardMap, index: &mut TaskIndex, repairs: &mut Vec<Entry>, now_s: u64) {
    loop {
        index.update(boards);
        let (snapshot, start, mut keys) = (boards.clone(), repairs.len(), HashSet::new());
        let due_boards = snapshot.iter().filter(|(_, state)| state.due_items().next().is_some());
        let due_slots = due_boards.flat_map(|(&board, state)| {
            state.slots().filter(|slot| slot.is_due()).map(move |slot| (board, slot.key()))
        });
        for slots in Vec::from_iter(due_slots.filter(|(_, key)| keys.insert(*key))).chunks(SLOTS_PER_REPAIR) {
            let slices = build_repair(&snapshot, index, slots.iter().copied());
            let author = (WriterId::new(DeviceId::MAX, 1), Stamp::new(now_s + 60, repairs.len() as u64));
            if !slices.is_empty() {
                append_entry(repairs, boards, author, slices);
            }
        }
        if repairs.len() == start {
            return;
        }
    }
}

fn append_entry(
    entries: &mut Vec<Entry>,
    boards: &mut BoardMap,
    (writer, stamp): (WriterId, Stamp),
    mut slices: Vec<(BoardId, Vec<u8>)>,
) {
    let dot = Dot::new(writer, entries.len() as u32 + 1);
    assign_dot(&mut slices, stamp, dot);
    let entry = Entry::new(dot, stamp, Some(&[]), slices.iter().map(|(board, slice)| (*board, &slice[..])));
    apply_entry(boards, &entry);
    entries.push(entry);
}
