//! Compares the bytes of a catch-up with those of Yrs on the same transactions (docs/internals/tools.md).
//!
//! Yrs gets its best case: one document per board, small writer ids, no concurrent edits, counts as plain
//! values, the smaller of its two encodings, one zstd -19 stream each way, and no TLS or framing.

mod updates;

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use rayon::prelude::*;
use ridgesync::core::items::BoardState;
use ridgesync::core::{BoardId, Entry};
use ridgesync_fleet::benchmark::{BenchmarkArguments, Measurement, Table, run_benchmark};
use ridgesync_fleet::prepare::{ConnectedFleet, InitialBoards};
use yrs::types::ToJson;
use yrs::updates::decoder::Decode;
use yrs::updates::encoder::Encode;
use yrs::{Any, Doc, ReadTxn, StateVector, Transact, Update};

use crate::updates::{ROOT_NAME, UpdateWriter, convert_value};

const ZSTD_LEVEL: i32 = 19;
/// Yrs stores no stamps, so any time serves.
const START_WALL_S: u64 = 1_800_000_000;

#[derive(Parser)]
struct Arguments {
    /// `cargo bench` passes this.
    #[arg(long, hide = true)]
    bench: bool,
    /// Measures only Yrs.
    #[arg(long)]
    only_yrs: bool,
    #[command(flatten)]
    benchmark: BenchmarkArguments,
}

/// The slices on one board with their author's device, before and after the tablets go offline.
type BoardHistory<'a> = [Vec<(u32, &'a [u8])>; 2];

/// What one board adds to a catch-up.
struct Exchange {
    state_vector: Vec<u8>,
    /// In Yrs's encodings 1 and 2. Empty if the board has not changed.
    differences: [Vec<u8>; 2],
}

fn main() -> Result<()> {
    let Arguments { only_yrs, benchmark: arguments, .. } = Arguments::parse();
    let yrs_bytes = measure_yrs(&arguments)?;
    if only_yrs {
        return Ok(());
    }
    run_benchmark(&arguments, env!("CARGO_BIN_EXE_ridgesync").as_ref(), |measurement, table| {
        println!("{table}");
        if measurement == Measurement::CatchUp {
            let mut comparison = Table::new("Bytes in both directions");
            for (name, yrs_bytes) in &yrs_bytes {
                let bytes = table.get_value(name, "bytes").unwrap_or(f64::NAN);
                comparison.add_row(
                    name,
                    &[("ridgesync", bytes), ("Yrs", *yrs_bytes), ("ratio", bytes / yrs_bytes)],
                );
            }
            println!("{}", comparison.with_summary());
        }
    })
}

/// The bytes of each tablet's catch-up. The tablets' own transactions cross the link once, as a download.
fn measure_yrs(arguments: &BenchmarkArguments) -> Result<Vec<(String, f64)>> {
    let scenario = arguments.load_scenario()?;
    let (from_s, to_s) = arguments.period.to_seconds()?;
    let initial = InitialBoards::new(&scenario, START_WALL_S)?;
    let boards_by_device = scenario.list_initial_boards();
    let mut tablets: Vec<(String, Vec<BoardId>)> = Vec::new();
    for name in arguments.select_tablets(&scenario)? {
        let device = scenario
            .find_device(&name)
            .with_context(|| format!("--tablet {name:?} is not in the scenario"))?;
        tablets
            .push((name, boards_by_device[device].iter().map(|&board| initial.board_ids[board]).collect()));
    }
    let mut fleet = ConnectedFleet::new(&scenario, &initial);
    let entries: [Vec<Entry>; 2] = [
        [initial.entries, fleet.commit_until(&scenario.events, from_s, &[])].concat(),
        fleet.commit_until(&scenario.events, to_s, &[]),
    ];
    let mut histories: BTreeMap<BoardId, BoardHistory<'_>> = tablets
        .iter()
        .flat_map(|(_, boards)| boards)
        .map(|&board| (board, BoardHistory::default()))
        .collect();
    for (period, entries) in entries.iter().enumerate() {
        for entry in entries {
            for (board, slice) in entry.as_ref().slices() {
                histories
                    .entry(board)
                    .and_modify(|history| history[period].push((entry.dot.writer.device().0, slice)));
            }
        }
    }
    let exchanges: BTreeMap<BoardId, Exchange> = histories
        .par_iter()
        .map(|(&board, history)| {
            let (exchange, document) = replay_board(history)?;
            check_document(&document, board, &fleet.boards[&board])?;
            Ok((board, exchange))
        })
        .collect::<Result<_>>()?;
    let measure_tablet = |(name, boards): (String, Vec<BoardId>)| {
        let compress = |select: &dyn Fn(&Exchange) -> &[u8]| {
            let stream: Vec<u8> =
                boards.iter().flat_map(|board| select(&exchanges[board])).copied().collect();
            zstd::bulk::compress(&stream, ZSTD_LEVEL).map(|compressed| compressed.len())
        };
        let download = compress(&|exchange| &exchange.differences[0])?
            .min(compress(&|exchange| &exchange.differences[1])?);
        let bytes = compress(&|exchange| &exchange.state_vector)? + download;
        eprintln!("Yrs, {name}: {bytes} B");
        Ok((name, bytes as f64))
    };
    tablets.into_par_iter().map(measure_tablet).collect()
}

/// Also returns the tablet's document after the exchange.
fn replay_board<'a>([earlier, later]: &BoardHistory<'a>) -> Result<(Exchange, Doc)> {
    let (document, mut writer) = (create_document(), UpdateWriter::default());
    let mut apply_slices = |slices: &[(u32, &'a [u8])]| {
        let mut transaction = document.transact_mut();
        for &(device, slice) in slices {
            transaction.apply_update(Update::decode_v1(&writer.write_update(device, slice)?)?)?;
        }
        anyhow::Ok(())
    };
    apply_slices(earlier)?;
    let state_vector = document.transact().state_vector();
    let earlier_state = document.transact().encode_state_as_update_v1(&StateVector::default());
    apply_slices(later)?;
    let transaction = document.transact();
    let differences = match later.is_empty() {
        true => Default::default(),
        false => [transaction.encode_diff_v1(&state_vector), transaction.encode_diff_v2(&state_vector)],
    };
    let tablet_document = create_document();
    for update in [&earlier_state, &differences[0]].into_iter().filter(|update| !update.is_empty()) {
        tablet_document.transact_mut().apply_update(Update::decode_v1(update)?)?;
    }
    Ok((Exchange { state_vector: state_vector.encode_v1(), differences }, tablet_document))
}

fn create_document() -> Doc {
    let document = Doc::with_client_id(u32::MAX.into());
    document.get_or_insert_map(ROOT_NAME);
    document
}

/// Fails unless `document` has exactly the items, fields and counts that `state` shows.
fn check_document(document: &Doc, board: BoardId, state: &BoardState) -> Result<()> {
    let Any::Map(actual_items) = document.get_or_insert_map(ROOT_NAME).to_json(&document.transact()) else {
        bail!("the root of the Yrs document of board {board} is not a map");
    };
    for (id, item) in state.items(board) {
        let fields = item.fields.into_iter().map(|(name, value)| (name, convert_value(value)));
        let counts = item.counters.into_iter().map(|(name, count)| (name, Any::from(count as f64)));
        let (expected, actual) =
            (Any::from(fields.chain(counts).collect::<HashMap<_, _>>()), actual_items.get(id));
        ensure!(
            actual == Some(&expected),
            "Yrs has {actual:?} for item {id:?} on board {board}, expected {expected:?}"
        );
    }
    let (actual_count, expected_count) = (actual_items.len(), state.count_items());
    ensure!(
        actual_count == expected_count,
        "Yrs has {actual_count} items on board {board}, expected {expected_count}"
    );
    Ok(())
}
