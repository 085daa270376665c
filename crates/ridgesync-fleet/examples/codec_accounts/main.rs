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
mod table;
mod transfers;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use ridgesync_core::Entry;
use ridgesync_core::codec::{StreamContext, encode_dot_set, encode_lexicon_part};
use ridgesync_core::items::BoardMap;

use crate::history::{History, HistoryOptions, Tablet, trim_entries};
use crate::table::Table;

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    /// Keeps the played history, so that a second run ignores the scenario and the hours.
    #[arg(long)]
    cache: Option<PathBuf>,
    #[command(flatten)]
    options: HistoryOptions,
    /// The most parts of the lexicon that the tablets have.
    #[arg(long, default_value_t = 64)]
    lexicon_parts: usize,
    /// Code the slots without the upload and its repairs, as in a shared transfer.
    #[arg(long)]
    no_references: bool,
    /// Also measure lossy and resumed transfers, joins and entry streams.
    #[arg(long)]
    all: bool,
}

fn main() -> Result<()> {
    let Arguments { scenario, cache, options, lexicon_parts, no_references, all } = Arguments::parse();
    let history = History::load(&scenario, cache.as_deref(), &options)?;
    let names = &options.tablet;
    let lexicons = Vec::from_iter(history.load_lexicon(lexicon_parts));
    let parts = lexicons.iter().flat_map(|lexicon| lexicon.parts());
    let lengths: Vec<usize> = parts.map(|part| encode_lexicon_part(part).len()).collect();
    println!("The lexicon has {} parts, which take {} B once", lengths.len(), lengths.iter().sum::<usize>());
    let context = StreamContext { from: history.cuts[0].clone(), lexicons, ..Default::default() };
    let mut table = Table::default();
    for tablet in history.tablets.iter().filter(|other| names.is_empty() || names.contains(&other.name)) {
        table.start_column(tablet.name.trim_start_matches("tablet"));
        measure_tablet(&context, &history, tablet, [no_references, all], &mut table)?;
    }
    println!("{table}");
    if all {
        let mut table = Table::default();
        table.start_column("fleet");
        entries::measure_relaying(&context, history.relayed.decode()?, &mut table)?;
        println!("{table}");
    }
    Ok(())
}

fn measure_tablet(
    context: &StreamContext,
    history: &History,
    tablet: &Tablet,
    [omits_references, measures_all]: [bool; 2],
    table: &mut Table,
) -> Result<()> {
    let (uploaded, missed, repairs) =
        (tablet.uploaded.decode()?, tablet.missed.decode()?, tablet.repairs.decode()?);
    let earlier_boards = tablet.decode_boards()?;
    let tablet_boards = apply_entries(&earlier_boards, &uploaded);
    let connected_boards = apply_entries(&earlier_boards, &missed);
    let archive_boards = apply_entries(&apply_entries(&connected_boards, &uploaded), &repairs);
    table.add_cell("missed entries, count", missed.len() as f64);
    table.add_cell("own entries, count", uploaded.len() as f64);
    table.add_cell("repair entries, count", repairs.len() as f64);

    let context = &StreamContext { boards: earlier_boards.keys().copied().collect(), ..context.clone() };
    let upload_length =
        entries::measure_upload(context, [&tablet_boards, &connected_boards], &uploaded, table)?;
    let repair_length = entries::measure_repairs(context, [&uploaded, &repairs], table)?;
    let cut_length = encode_dot_set(&history.cuts[1], &context.from).len() as f64;
    table.add_cell("cut", cut_length);
    let references = if omits_references { Vec::new() } else { [&uploaded[..], &repairs].concat() };
    // The repairs travel whole, so the difference leaves them out.
    let (boards, repairs) = ([&tablet_boards, &archive_boards], trim_entries(&repairs, &tablet_boards));
    let length = transfers::measure_catch_up(
        (&context.lexicons, references, &history.cuts[1]),
        boards,
        [&missed, &repairs],
        measures_all,
        table,
    )?;
    table
        .add_cell("upload, repairs, cut and difference", upload_length + repair_length + cut_length + length);
    if measures_all {
        transfers::measure_join(&context.lexicons, &history.cuts[1], &archive_boards, table)?;
        entries::measure_catch_up(context, boards, &[missed, repairs].concat(), table)?;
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
