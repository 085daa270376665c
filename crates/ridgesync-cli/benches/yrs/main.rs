//! Compares the bytes of a catch-up with those of Yrs on the same transactions (docs/benchmarks.md).
//!
//! Yrs gets its best case: one document per board, small writer ids, no concurrent edits, counts as plain
//! values, the smaller of its two encodings, one zstd -19 stream each way, and no TLS or framing.

mod updates;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use ridgesync::core::{BoardId, Entry};
use ridgesync_fleet::benchmark::{BenchmarkArguments, Measurement, Table, run_benchmark, select_tablets};
use ridgesync_fleet::prepare::{ConnectedFleet, InitialBoards};
use yrs::updates::decoder::Decode;
use yrs::updates::encoder::Encode;
use yrs::{Doc, ReadTxn, Transact, Update};

use crate::updates::{ROOT_NAME, UpdateWriter};

const ZSTD_LEVEL: i32 = 19;
/// Yrs stores no stamps, so any time serves.
const START_WALL_S: u64 = 1_800_000_000;

#[derive(Parser)]
struct Arguments {
    /// `cargo bench` passes this.
    #[arg(long, hide = true)]
    bench: bool,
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
    let arguments = Arguments::parse().benchmark;
    let yrs_bytes = measure_yrs(&arguments)?;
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
    for name in select_tablets(&scenario, &arguments.tablet_names)? {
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
        .map(|(&board, history)| Ok((board, replay_board(history)?)))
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

fn replay_board<'a>([earlier, later]: &BoardHistory<'a>) -> Result<Exchange> {
    let (document, mut writer) = (Doc::with_client_id(u32::MAX.into()), UpdateWriter::default());
    document.get_or_insert_map(ROOT_NAME);
    let mut apply_slices = |slices: &[(u32, &'a [u8])]| {
        let mut transaction = document.transact_mut();
        for &(device, slice) in slices {
            transaction.apply_update(Update::decode_v1(&writer.write_update(device, slice)?)?)?;
        }
        anyhow::Ok(())
    };
    apply_slices(earlier)?;
    let state_vector = document.transact().state_vector();
    apply_slices(later)?;
    let transaction = document.transact();
    let differences = match later.is_empty() {
        true => Default::default(),
        false => [transaction.encode_diff_v1(&state_vector), transaction.encode_diff_v2(&state_vector)],
    };
    Ok(Exchange { state_vector: state_vector.encode_v1(), differences })
}
