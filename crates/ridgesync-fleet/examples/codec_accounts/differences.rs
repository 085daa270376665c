//! The catch-up as one coalesced step.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use ridgesync_core::Entry;
use ridgesync_core::codec::{ColumnBits, EntryDecoder, EntryEncoder, SenderDictionary, StreamContext};
use ridgesync_core::items::{BoardMap, Difference, SlotDifference, coalesce_entries};
use ridgesync_core::varint::Reader;

use crate::{FRAME_LENGTH, Table};

/// Measures the step from `before` to `after`, which `entries` lead to, and checks its result.
pub fn measure_coalesced_step(
    context: &StreamContext,
    [before, after]: [&BoardMap; 2],
    entries: &[Entry],
    table: &mut Table,
) -> Result<()> {
    let encode_frames = |difference: &Difference, mut bits: Option<&mut ColumnBits>| -> Vec<Vec<u8>> {
        let dictionary = SenderDictionary { boards: after, sent: &[], unsent: entries };
        let mut encoder = EntryEncoder::new(context, Some(dictionary));
        encoder.start_difference(difference, entries.len());
        std::iter::from_fn(|| encoder.encode_difference_frame(FRAME_LENGTH, bits.as_deref_mut()))
            .map(|(_, frame)| frame)
            .collect()
    };
    let mut times = vec![Instant::now()];
    let difference = coalesce_entries(entries, [], after);
    times.push(Instant::now());
    let frames = encode_frames(&difference, None);
    times.push(Instant::now());
    let (mut decoder, mut decoded) = (EntryDecoder::new(context, Some(before.clone())), None);
    for frame in &frames {
        decoded = decoder.decode_difference_frame(frame)?;
    }
    times.push(Instant::now());
    let mut boards = before.clone();
    for (board, bytes) in decoded.context("the last frame does not complete the difference")? {
        boards[&board].apply_difference(board, &bytes);
    }
    times.push(Instant::now());
    for (board, state) in &boards {
        ensure!(state.content_hash() == after[board].content_hash(), "board {board} differs after the step");
    }

    let mut bits = ColumnBits::new();
    encode_frames(&difference, Some(&mut bits));
    bits.iter().for_each(|(column, bits)| table.add_cell(format!("  {column:?}, coalesced"), bits / 8.0));
    table.add_cell("coalesced step", frames.concat().len() as f64);
    for (phase, times) in ["coalesce", "encode", "decode", "apply"].iter().zip(times.windows(2)) {
        table.add_cell(format!("  ms to {phase} it"), (times[1] - times[0]).as_secs_f64() * 1e3);
    }
    let lossy_frames = encode_frames(&remove_hidden_fields(&difference), None);
    table.add_cell("  without hidden fields (lossy)", lossy_frames.concat().len() as f64);
    Ok(())
}

/// Empties the slots that end hidden. A concurrent move back would then show other values than on other devices
/// (journal/net-differences.md).
fn remove_hidden_fields(difference: &Difference) -> Difference {
    let mut result = Difference::new();
    for (board, bytes) in difference {
        let (mut reader, mut output) = (Reader::new(bytes), Vec::new());
        while let Ok(mut slot) = SlotDifference::read(&mut reader) {
            if slot.change.location().is_some() && !slot.change.is_located(*board) {
                slot.change.content.fields.clear();
            }
            slot.write(*board, &mut output);
        }
        result.push((*board, output.into()));
    }
    result
}
