//! Entry streams: uploads, relay data, live edits, and a catch-up with every entry.

use anyhow::{Result, ensure};
use ridgesync_core::Entry;
use ridgesync_core::codec::{
    Column, ColumnBits, EntryDecoder, EntryEncoder, References, SenderDictionary, StreamContext,
};
use ridgesync_core::items::BoardMap;

use crate::table::Table;

const FRAME_LENGTH: usize = 4096;
const LIVE_ENTRY_COUNT: usize = 200;

/// Measures a tablet's own `entries`, and returns their bytes. `boards` are the tablet's and the archive's.
pub fn measure_upload(
    context: &StreamContext,
    boards: [&BoardMap; 2],
    entries: &[Entry],
    table: &mut Table,
) -> Result<f64> {
    let [sender, receiver] = boards
        .map(|other| StreamContext { references: References::SlotHashes(other.clone()), ..context.clone() });
    let (length, bits) = measure_stream([&sender, &receiver], None, entries, FRAME_LENGTH)?;
    table.add_accounts("upload", length, &bits);
    Ok(length as f64)
}

/// Measures the whole `repairs` of the `uploaded` entries, and returns their bytes.
pub fn measure_repairs(
    context: &StreamContext,
    [uploaded, repairs]: [&[Entry]; 2],
    table: &mut Table,
) -> Result<f64> {
    let context = StreamContext { references: References::Entries(uploaded.to_vec()), ..context.clone() };
    let (length, bits) = measure_stream([&context; 2], None, repairs, FRAME_LENGTH)?;
    table.add_accounts("repairs", length, &bits);
    Ok(length as f64)
}

/// Measures the trimmed `entries` that lead from one of `boards` to the other.
pub fn measure_catch_up(
    context: &StreamContext,
    boards: [&BoardMap; 2],
    entries: &[Entry],
    table: &mut Table,
) -> Result<()> {
    let (length, bits) = measure_stream([context; 2], Some(boards), entries, FRAME_LENGTH)?;
    table.add_cell("catch-up with every entry", length as f64);
    table.add_cell("  metadata per entry", count_metadata(&bits) / entries.len() as f64);
    Ok(())
}

/// Measures the fleet's whole `entries`, which follow `from`.
pub fn measure_relaying(context: &StreamContext, mut entries: Vec<Entry>, table: &mut Table) -> Result<()> {
    let live = &entries[..entries.len().min(LIVE_ENTRY_COUNT)];
    table.add_cell(
        "live entry, one per frame",
        measure_stream([context; 2], None, live, 0)?.0 as f64 / live.len() as f64,
    );
    for name in ["by stamp", "by writer"] {
        let (length, bits) = measure_stream([context; 2], None, &entries, FRAME_LENGTH)?;
        table.add_accounts(name, length, &bits);
        table.add_cell(format!("  {name}, per entry"), length as f64 / entries.len() as f64);
        table.add_cell(format!("  {name}, metadata per entry"), count_metadata(&bits) / entries.len() as f64);
        entries.sort_by_key(|entry| entry.dot);
    }
    Ok(())
}

/// Encodes `entries`, decodes and compares them, and returns their bytes. `boards` are the receiver's and the sender's.
fn measure_stream(
    [sender, receiver]: [&StreamContext; 2],
    boards: Option<[&BoardMap; 2]>,
    entries: &[Entry],
    frame_length: usize,
) -> Result<(usize, ColumnBits)> {
    let dictionary = boards.map(|[_, boards]| SenderDictionary { boards, sent: entries, unsent: &[] });
    let mut encoder = EntryEncoder::new(sender, dictionary);
    let mut decoder = EntryDecoder::new(receiver, boards.map(|[boards, _]| boards.clone()));
    let (mut remaining, mut length, mut bits) = (entries, 0, ColumnBits::new());
    while !remaining.is_empty() {
        let (count, frame) = encoder.encode_frame_with_accounts(remaining, frame_length, &mut bits);
        ensure!(decoder.decode_frame(&frame)? == remaining[..count], "a frame decodes to other entries");
        (remaining, length) = (&remaining[count..], length + frame.len());
    }
    Ok((length, bits))
}

fn count_metadata(bits: &ColumnBits) -> f64 {
    let columns = [Column::Framing, Column::Writers, Column::Sequences, Column::Stamps, Column::Dependencies];
    columns.iter().filter_map(|column| bits.get(column)).sum::<f64>() / 8.0
}
