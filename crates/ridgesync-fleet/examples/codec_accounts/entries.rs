//! Entry streams: uploads, relay data, live edits, and a catch-up with every entry.

use anyhow::{Result, ensure};
use ridgesync_core::codec::{
    Column, ColumnBits, EntryDecoder, EntryEncoder, SenderDictionary, StreamContext,
};
use ridgesync_core::items::BoardMap;
use ridgesync_core::{DotSet, Entry};

use crate::table::Table;

const FRAME_LENGTH: usize = 8192;
const LIVE_ENTRY_COUNT: usize = 200;

/// Measures a tablet's own `entries`, and returns their bytes.
pub fn measure_upload(from: &DotSet, entries: &[Entry], table: &mut Table) -> Result<f64> {
    let context = StreamContext { from: from.clone(), ..Default::default() };
    let (length, bits) = measure_stream(&context, None, entries, FRAME_LENGTH)?;
    table.add_accounts("upload", length, &bits);
    Ok(length as f64)
}

/// Measures the trimmed `entries` that lead from one of `boards` to the other.
pub fn measure_catch_up(
    from: &DotSet,
    boards: [&BoardMap; 2],
    entries: &[Entry],
    table: &mut Table,
) -> Result<()> {
    let context = StreamContext {
        from: from.clone(),
        boards: boards[0].keys().copied().collect(),
        ..Default::default()
    };
    let (length, bits) = measure_stream(&context, Some(boards), entries, FRAME_LENGTH)?;
    table.add_cell("catch-up with every entry", length as f64);
    table.add_cell("  metadata per entry", count_metadata(&bits) / entries.len() as f64);
    Ok(())
}

/// Measures the fleet's whole `entries`, which follow `from`.
pub fn measure_relaying(from: &DotSet, mut entries: Vec<Entry>, table: &mut Table) -> Result<()> {
    let context = StreamContext { from: from.clone(), ..Default::default() };
    let live = &entries[..entries.len().min(LIVE_ENTRY_COUNT)];
    table.add_cell(
        "live entry, one per frame",
        measure_stream(&context, None, live, 0)?.0 as f64 / live.len() as f64,
    );
    for name in ["by stamp", "by writer"] {
        let (length, bits) = measure_stream(&context, None, &entries, FRAME_LENGTH)?;
        table.add_accounts(name, length, &bits);
        table.add_cell(format!("  {name}, per entry"), length as f64 / entries.len() as f64);
        table.add_cell(format!("  {name}, metadata per entry"), count_metadata(&bits) / entries.len() as f64);
        entries.sort_by_key(|entry| entry.dot);
    }
    Ok(())
}

/// Encodes `entries`, decodes and compares them, and returns their bytes. `boards` are the receiver's and the sender's.
fn measure_stream(
    context: &StreamContext,
    boards: Option<[&BoardMap; 2]>,
    entries: &[Entry],
    frame_length: usize,
) -> Result<(usize, ColumnBits)> {
    let dictionary = boards.map(|[_, boards]| SenderDictionary { boards, sent: entries, unsent: &[] });
    let mut encoder = EntryEncoder::new(context, dictionary);
    let mut decoder = EntryDecoder::new(context, boards.map(|[boards, _]| boards.clone()));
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
