//! Shows where the bytes of a catch-up go, column by column, and measures the other encodings.
//!
//! ```text
//! cargo run --release --example codec_accounts -- SCENARIO --cache history.bin
//! ```
//!
//! Every stream is decoded and compared. There are no sessions, so no handshakes, uploads or repairs.

mod differences;
mod history;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use history::{History, Tablet};
use ridgesync_core::codec::*;
use ridgesync_core::items::{BoardMap, BoardState};
use ridgesync_core::{DotSet, Entry};

const FRAME_LENGTH: usize = 8192;
const STEP_COUNT: usize = 5;

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    /// Keeps the played history, so that a second run ignores the scenario and the next three options.
    #[arg(long)]
    cache: Option<PathBuf>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "tablet-00000,tablet-00338,tablet-00800,tablet-01379,tablet-01800,tablet-02312,tablet-02800,tablet-03328"
    )]
    tablet: Vec<String>,
    #[arg(long, default_value_t = 24.0)]
    from_hour: f64,
    #[arg(long, default_value_t = 72.0)]
    to_hour: f64,
    /// Also measure snapshots and whole entries.
    #[arg(long)]
    all: bool,
}

/// One figure for each tablet, by row name, in the order of insertion.
#[derive(Default)]
struct Table(Vec<(String, Vec<f64>)>);

impl Table {
    fn add_cell(&mut self, row: impl Into<String>, value: f64) {
        let row = row.into();
        match self.0.iter_mut().find(|(name, _)| *name == row) {
            Some((_, values)) => values.push(value),
            None => self.0.push((row, vec![value])),
        }
    }
}

/// One stream, encoded and decoded.
struct Measurement {
    length: f64,
    bits: ColumnBits,
    encode_s: f64,
    decode_s: f64,
}

fn main() -> Result<()> {
    let Arguments { scenario, cache, tablet, from_hour, to_hour, all } = Arguments::parse();
    let history = History::load(&scenario, cache.as_deref(), &tablet, [from_hour, to_hour])?;
    let mut table = Table::default();
    for tablet in &history.tablets {
        measure_tablet(&history, tablet, all, &mut table)?;
    }
    let names: String = history
        .tablets
        .iter()
        .map(|tablet| format!("{:>9}", tablet.name.trim_start_matches("tablet")))
        .collect();
    println!("{:36}{names}{:>9}", "bytes, unless stated", "mean");
    for (name, mut values) in table.0 {
        values.push(values.iter().sum::<f64>() / values.len() as f64);
        let format_cell = |value: &f64| format!("{value:9.0$}", if *value < 20.0 { 2 } else { 0 });
        println!("{name:36}{}", values.iter().map(format_cell).collect::<String>());
    }
    Ok(())
}

fn measure_tablet(history: &History, tablet: &Tablet, measures_all: bool, table: &mut Table) -> Result<()> {
    let context =
        StreamContext { from: history.from.clone(), boards: tablet.boards.keys().copied().collect() };
    let is_in_scope = |board| tablet.boards.contains_key(&board);
    let whole: Vec<Entry> = (history.entries.iter())
        .filter(|entry| entry.as_ref().slices().any(|(board, _)| is_in_scope(board)))
        .cloned()
        .collect();
    let trimmed: Vec<Entry> = whole.iter().map(|entry| entry.as_ref().trim(is_in_scope)).collect();
    let count = trimmed.len() as f64;
    let catch_up = measure_stream(&context, Some(&tablet.boards), &trimmed, FRAME_LENGTH)?;
    table.add_cell("entry count", count);
    catch_up.bits.iter().for_each(|(column, bits)| table.add_cell(format!("  {column:?}"), bits / 8.0));
    table.add_cell("catch-up", catch_up.length);
    table.add_cell("  per entry", catch_up.length / count);
    table.add_cell("  metadata per entry", count_metadata(&catch_up) / count);
    table.add_cell("  encode, us per entry", catch_up.encode_s * 1e6 / count);
    table.add_cell("  decode, us per entry", catch_up.decode_s * 1e6 / count);
    measure_cuts(history, &context, &tablet.boards, &trimmed, table);
    let final_boards = apply_entries(&tablet.boards, &trimmed);
    differences::measure_coalesced_step(&context, [&tablet.boards, &final_boards], &trimmed, table)?;
    if !measures_all {
        return Ok(());
    }
    table.add_cell("bulk frames", trimmed.chunks(256).map(|batch| encode_bulk(batch).len() as f64).sum());
    table.add_cell("without the dictionary", measure_stream(&context, None, &trimmed, FRAME_LENGTH)?.length);
    let as_whole = measure_stream(&context, Some(&tablet.boards), &whole, FRAME_LENGTH)?;
    table.add_cell("as whole entries", as_whole.length);
    table.add_cell("  metadata per whole entry", count_metadata(&as_whole) / count);
    measure_whole_entries(history, tablet, &whole, table)?;
    measure_snapshots(&final_boards, table)
}

/// Encodes `entries`, decodes them and compares. `boards` is the receiver's dictionary.
fn measure_stream(
    context: &StreamContext,
    boards: Option<&BoardMap>,
    entries: &[Entry],
    frame_length: usize,
) -> Result<Measurement> {
    let sender_boards = boards.map(|boards| apply_entries(boards, entries));
    let dictionary =
        sender_boards.as_ref().map(|boards| SenderDictionary { boards, sent: entries, unsent: &[] });
    let mut bits = BTreeMap::new();
    let (mut encoder, mut remaining) = (EntryEncoder::new(context, dictionary), entries);
    while !remaining.is_empty() {
        remaining = &remaining[encoder.encode_frame_with_accounts(remaining, frame_length, &mut bits).0..];
    }

    let start = Instant::now();
    let (mut encoder, mut remaining, mut frames) =
        (EntryEncoder::new(context, dictionary), entries, Vec::new());
    while !remaining.is_empty() {
        let (count, frame) = encoder.encode_frame(remaining, frame_length);
        remaining = &remaining[count..];
        frames.push(frame);
    }
    let (encode_s, start) = (start.elapsed().as_secs_f64(), Instant::now());
    let mut decoder = EntryDecoder::new(context, boards.cloned());
    let decoded = frames.iter().map(|frame| decoder.decode_frame(frame)).collect::<Result<Vec<_>, _>>()?;
    let decode_s = start.elapsed().as_secs_f64();
    for (actual, expected) in decoded.iter().flatten().zip(entries) {
        ensure!(actual == expected, "decoded {actual:?}, expected {expected:?}");
    }
    ensure!(decoded.iter().flatten().count() == entries.len(), "the entry counts differ");
    Ok(Measurement { length: frames.iter().map(|frame| frame.len() as f64).sum(), bits, encode_s, decode_s })
}

fn measure_whole_entries(
    history: &History,
    tablet: &Tablet,
    whole: &[Entry],
    table: &mut Table,
) -> Result<()> {
    let context = StreamContext { from: history.from.clone(), boards: Vec::new() };
    let own: Vec<Entry> =
        whole.iter().filter(|entry| entry.dot.writer.device() == tablet.device).cloned().collect();
    table.add_cell("own entries, count", own.len() as f64);
    table.add_cell("  uploaded whole", measure_stream(&context, None, &own, FRAME_LENGTH)?.length);

    let mut relayed = history.entries[..history.entries.len().min(50_000)].to_vec();
    for name in ["relay by stamp", "relay by writer"] {
        let (stream, count) = (measure_stream(&context, None, &relayed, FRAME_LENGTH)?, relayed.len() as f64);
        table.add_cell(format!("{name}, per entry"), stream.length / count);
        table.add_cell(format!("{name}, metadata"), count_metadata(&stream) / count);
        relayed.sort_by_key(|entry| entry.dot);
    }

    let live = &whole[..whole.len().min(200)];
    table.add_cell(
        "live entry, one per frame",
        measure_stream(&context, None, live, 0)?.length / live.len() as f64,
    );
    let cold =
        live.chunks(1).map(|entry| measure_stream(&context, None, entry, 0)).collect::<Result<Vec<_>>>()?;
    let compute_mean =
        |get_value: fn(&Measurement) -> f64| cold.iter().map(get_value).sum::<f64>() / cold.len() as f64;
    table.add_cell("  alone in a stream", compute_mean(|stream| stream.length));
    table.add_cell(
        "  alone in a stream, maximum",
        cold.iter().map(|stream| stream.length).fold(0.0, f64::max),
    );
    table.add_cell(
        "  alone, us for both sides",
        compute_mean(|stream| stream.encode_s + stream.decode_s) * 1e6,
    );
    Ok(())
}

/// The cut after each step, against the previous cut joined with the dots delivered.
fn measure_cuts(
    history: &History,
    context: &StreamContext,
    boards: &BoardMap,
    delivered: &[Entry],
    table: &mut Table,
) {
    let dictionary =
        SenderDictionary { boards: &apply_entries(boards, delivered), sent: delivered, unsent: &[] };
    for step_count in [1, STEP_COUNT] {
        let (mut encoder, mut bits) = (EntryEncoder::new(context, Some(dictionary)), ColumnBits::new());
        let (mut cut, mut stateless_length, mut length) = (history.from.clone(), 0, 0);
        for mut step in delivered.chunks(delivered.len().div_ceil(step_count)) {
            let reference = cut.union(&DotSet::from_prefixes(step.iter().map(|entry| entry.dot)));
            let end = history.entries.partition_point(|entry| entry.stamp <= step[step.len() - 1].stamp);
            cut = cut.union(&DotSet::from_prefixes(history.entries[..end].iter().map(|entry| entry.dot)));
            while !step.is_empty() {
                step = &step[encoder.encode_frame_with_accounts(step, FRAME_LENGTH, &mut bits).0..];
            }
            stateless_length += encode_dot_set(&cut, &reference).len();
            length += encoder.encode_cut(&cut, &reference).len();
        }
        table.add_cell(format!("cuts of {step_count} steps"), length as f64);
        table.add_cell(format!("  {step_count} without the stream"), stateless_length as f64);
        table.add_cell(format!("  sequences between {step_count}"), bits[&Column::Sequences] / 8.0);
    }
}

fn measure_snapshots(boards: &BoardMap, table: &mut Table) -> Result<()> {
    let (mut encoder, mut decoder, mut length, mut json) =
        (SnapshotEncoder::new(), SnapshotDecoder::new(), 0, Vec::new());
    let mut decode_s = 0.0;
    for (&board, state) in boards {
        let (mut start, mut received) = (Some(String::new()), BoardState::default());
        while let Some(first_id) = start {
            let piece;
            (piece, start) = encoder.encode_piece(board, state, &first_id, FRAME_LENGTH);
            let decode_start = Instant::now();
            received.append(&decoder.decode_piece(board, &piece)?);
            decode_s += decode_start.elapsed().as_secs_f64();
            length += piece.len();
        }
        ensure!(received == *state, "the decoded snapshot of board {board} differs");
        let items: BTreeMap<_, _> =
            state.items(board).map(|(id, item)| (id, (item.fields, item.counters))).collect();
        serde_json::to_writer(&mut json, &items)?;
    }
    table.add_cell("snapshots at the last hour", length as f64);
    let (mut encoder, mut bits) = (SnapshotEncoder::new(), ColumnBits::new());
    boards.iter().for_each(|(&board, state)| encoder.add_to_accounts(board, state, &mut bits));
    bits.iter().for_each(|(column, bits)| table.add_cell(format!("  {column:?} in snapshots"), bits / 8.0));
    table.add_cell("  ms to decode", decode_s * 1e3);
    table.add_cell("  shown items as JSON, zstd -19", zstd::bulk::compress(&json, 19)?.len() as f64);
    Ok(())
}

fn apply_entries(boards: &BoardMap, entries: &[Entry]) -> BoardMap {
    let mut boards = boards.clone();
    for entry in entries {
        for (board, slice) in entry.as_ref().slices() {
            boards.get_mut(&board).into_iter().for_each(|state| state.apply_slice(board, entry.stamp, slice));
        }
    }
    boards
}

fn count_metadata(stream: &Measurement) -> f64 {
    let columns = [Column::Framing, Column::Writers, Column::Sequences, Column::Stamps, Column::Dependencies];
    columns.iter().filter_map(|column| stream.bits.get(column)).sum::<f64>() / 8.0
}
