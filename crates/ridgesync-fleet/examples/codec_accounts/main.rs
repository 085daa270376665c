//! Shows where the bytes of a catch-up go, column by column, and measures the other encodings.
//!
//! ```text
//! cargo run --release --example codec_accounts -- SCENARIO --cache history.bin
//! ```
//!
//! Every stream is decoded and compared. There are no sessions, so no handshakes.

mod entries;
mod history;
mod lossy;
mod provenance;
mod table;
mod transfers;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use ridgesync_core::Entry;
use ridgesync_core::codec::encode_dot_set;
use ridgesync_core::items::BoardMap;

use crate::history::{History, Tablet};
use crate::table::Table;

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    /// Keeps the played history, so that a second run ignores the scenario and the hours.
    #[arg(long)]
    cache: Option<PathBuf>,
    /// Default: the eight tablets of `fleet benchmark`.
    #[arg(long, value_delimiter = ',')]
    tablet: Vec<String>,
    #[arg(long, default_value_t = 24.0)]
    from_hour: f64,
    #[arg(long, default_value_t = 72.0)]
    to_hour: f64,
    /// Also measure lossy and resumed transfers, joins and entry streams.
    #[arg(long)]
    all: bool,
}

fn main() -> Result<()> {
    let Arguments { scenario, cache, tablet, from_hour, to_hour, all } = Arguments::parse();
    let history = History::load(&scenario, cache.as_deref(), &tablet, [from_hour, to_hour])?;
    let mut table = Table::default();
    for tablet in history.tablets.iter().filter(|other| tablet.is_empty() || tablet.contains(&other.name)) {
        table.start_column(tablet.name.trim_start_matches("tablet"));
        measure_tablet(&history, tablet, all, &mut table)?;
    }
    println!("{table}");
    if all {
        let mut table = Table::default();
        table.start_column("fleet");
        entries::measure_relaying(&history.cuts[0], history.relayed.decode()?, &mut table)?;
        println!("{table}");
    }
    Ok(())
}

fn measure_tablet(history: &History, tablet: &Tablet, measures_all: bool, table: &mut Table) -> Result<()> {
    let (uploaded, later) =
        (tablet.uploaded.decode()?, [tablet.missed.decode()?, tablet.repairs.decode()?].concat());
    let earlier_boards = tablet.decode_boards()?;
    let tablet_boards = apply_entries(&earlier_boards, &uploaded);
    let connected_boards = apply_entries(&earlier_boards, &tablet.missed.decode()?);
    let archive_boards =
        apply_entries(&apply_entries(&connected_boards, &uploaded), &tablet.repairs.decode()?);
    table.add_cell("missed entries, count", later.len() as f64);
    table.add_cell("own entries, count", uploaded.len() as f64);

    let upload_length = entries::measure_upload(&history.cuts[0], &uploaded, table)?;
    let cut_length = encode_dot_set(&history.cuts[1], &history.cuts[0]).len() as f64;
    table.add_cell("cut", cut_length);
    let boards = [&tablet_boards, &archive_boards];
    let length = transfers::measure_catch_up(boards, &later, measures_all, table)?;
    table.add_cell("upload, cut and difference", upload_length + cut_length + length);
    provenance::measure_dots(boards, &later, table);
    if measures_all {
        transfers::measure_join(&archive_boards, table)?;
        entries::measure_catch_up(&history.cuts[0], boards, &later, table)?;
    }
    Ok(())
}

/// Applies the slices of `entries` on `boards` to a copy of them.
fn apply_entries(boards: &BoardMap, entries: &[Entry]) -> BoardMap {
    let mut boards = boards.clone();
    for entry in entries {
        for (board, slice) in entry.as_ref().slices() {
            boards.get_mut(&board).into_iter().for_each(|state| state.apply_slice(board, entry.stamp, slice));
        }
    }
    boards
}
