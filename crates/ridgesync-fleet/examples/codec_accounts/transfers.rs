//! Catch-ups and joins as state transfers.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use ridgesync_core::codec::{
    ColumnBits, DifferenceDecoder, DifferenceEncoder, Lexicon, SlotPosition, TransferContext,
};
use ridgesync_core::items::{
    BoardMap, BoardState, Difference, SlotData, SlotDifference, coalesce_entries, compress_paths,
};
use ridgesync_core::varint::Reader;
use ridgesync_core::{BoardId, Entry};

use crate::lossy::Loss;
use crate::table::Table;
use ridgesync_core::DotSet;

const FRAME_LENGTH: usize = 4096;

/// What the two sides of a transfer have.
struct Transfer<'a> {
    context: TransferContext,
    receiver_boards: &'a BoardMap,
    sender_boards: &'a BoardMap,
    later_entries: &'a [Entry],
    difference: Difference,
}

/// Measures the difference of `missed`, and returns its bytes. That and `repairs` lead from one of `boards` to the other.
pub fn measure_catch_up(
    (lexicons, references, cut): (&[Lexicon], Vec<Entry>, &DotSet),
    boards: [&BoardMap; 2],
    [missed, repairs]: [&[Entry]; 2],
    measures_variants: bool,
    table: &mut Table,
) -> Result<f64> {
    let ([receiver_boards, sender_boards], scope) = (boards, Vec::from_iter(boards[0].keys().copied()));
    let difference =
        table.add_time("coalesce", || compress_paths(&coalesce_entries(missed, repairs, sender_boards)));
    let entries = &[missed, repairs].concat();
    let context = TransferContext {
        boards: scope.clone(),
        dictionary_boards: scope,
        references,
        cut: cut.clone(),
        lexicons: lexicons.to_vec(),
        ..Default::default()
    };
    let mut transfer =
        Transfer { context, receiver_boards, sender_boards, later_entries: entries, difference };
    let frames = transfer.measure("difference", repairs, table)?;
    count_new_elements(receiver_boards, &transfer.difference, table)?;
    if measures_variants {
        for loss in Loss::ALL {
            let difference = loss.apply_to(&transfer.difference, receiver_boards)?;
            let lossy = Transfer { context: transfer.context.clone(), difference, ..transfer };
            let saved_length = frames.concat().len() as f64 - lossy.encode_frames().concat().len() as f64;
            table.add_cell(format!("  less with Loss::{loss:?}"), saved_length);
        }
        let mut encoder = transfer.create_encoder();
        let sent_length: usize =
            (0..frames.len() / 2).filter_map(|_| Some(encoder.encode_frame(FRAME_LENGTH)?.len())).sum();
        transfer.context.start = encoder.position().cloned().unwrap_or_else(SlotPosition::default);
        let length = sent_length + transfer.encode_frames().concat().len();
        table.add_cell("  more if resumed halfway", length as f64 - frames.concat().len() as f64);
    }
    Ok(frames.concat().len() as f64)
}

/// Counts what `difference` has and `boards` lack. These counts times the workload's entropies give each column's floor.
fn count_new_elements(boards: &BoardMap, difference: &Difference, table: &mut Table) -> Result<()> {
    let list_stamps = |slot: &SlotData<'_>| {
        let fields = slot.content.registers(BoardId::default()).map(|field| field.stamp);
        Vec::from_iter(fields.chain(slot.locations.iter().map(|key| key.stamp)).chain([slot.content.created]))
    };
    let (mut keys, mut stamps) = (HashSet::new(), HashSet::new());
    for slot in boards.values().flat_map(BoardState::slots) {
        keys.insert(slot.key());
        stamps.extend(list_stamps(&slot.parse()));
    }
    let (key_count, stamp_count, mut departure_count) = (keys.len(), stamps.len(), 0);
    for (board, bytes) in difference {
        let mut reader = Reader::new(bytes);
        while !reader.is_empty() {
            let slot = SlotDifference::read(&mut reader)?.change;
            keys.insert(slot.key());
            stamps.extend(list_stamps(&slot));
            departure_count += slot.locations.iter().filter(|key| key.board != Some(*board)).count();
        }
    }
    table.add_cell("  new items, count", (keys.len() - key_count) as f64);
    table.add_cell("  new stamps, count", (stamps.len() - stamp_count) as f64);
    table.add_cell("  keys of other boards, count", departure_count as f64);
    Ok(())
}

/// Measures `boards` as a difference from the empty cut.
pub fn measure_join(lexicons: &[Lexicon], cut: &DotSet, boards: &BoardMap, table: &mut Table) -> Result<()> {
    let transfer = Transfer {
        context: TransferContext {
            boards: boards.keys().copied().collect(),
            cut: cut.clone(),
            lexicons: lexicons.to_vec(),
            ..Default::default()
        },
        receiver_boards: &boards.keys().map(|&board| (board, BoardState::default())).collect(),
        sender_boards: boards,
        later_entries: &[],
        difference: boards.iter().map(|(&board, state)| (board, state.to_difference(board).into())).collect(),
    };
    transfer.measure("join", &[], table)?;
    let (mut json, mut departure_count) = (Vec::new(), 0);
    for (&board, state) in boards {
        let items: BTreeMap<_, _> =
            state.items(board).map(|(id, item)| (id, (item.fields, item.counters))).collect();
        serde_json::to_writer(&mut json, &items)?;
        departure_count += state.slot_count() - items.len();
    }
    table.add_cell("  shown items as JSON, zstd -19", zstd::bulk::compress(&json, 19)?.len() as f64);
    table.add_cell("  departures, count", departure_count as f64);
    Ok(())
}

impl Transfer<'_> {
    /// Encodes, decodes and applies the difference and then `repairs`, checks the result, and returns the frames.
    fn measure(&self, name: &str, repairs: &[Entry], table: &mut Table) -> Result<Vec<Vec<u8>>> {
        table
            .add_time(&format!("first frame of {name}"), || self.create_encoder().encode_frame(FRAME_LENGTH));
        let frames = table.add_time(&format!("encode {name}"), || self.encode_frames());
        let pieces = table.add_time(&format!("decode {name}"), || decode_frames(self, &frames))?;
        let mut boards = self.receiver_boards.clone();
        table.add_time(&format!("apply {name}"), || {
            pieces.iter().flatten().for_each(|(board, slots)| boards[board].apply_difference(*board, slots));
        });
        for (board, state) in &crate::apply_entries(&boards, repairs) {
            let is_equal = state.content_hash() == self.sender_boards[board].content_hash();
            ensure!(is_equal, "board {board} differs after the {name}");
        }
        let (mut encoder, mut bits) = (self.create_encoder(), ColumnBits::new());
        while encoder.encode_frame_with_accounts(FRAME_LENGTH, &mut bits).is_some() {}
        table.add_accounts(name, frames.concat().len(), &bits);
        Ok(frames)
    }

    fn create_encoder(&self) -> DifferenceEncoder {
        let source = self.difference.clone().into_iter();
        DifferenceEncoder::new(&self.context, source, self.sender_boards.clone(), self.later_entries)
    }

    #[inline(never)]
    fn encode_frames(&self) -> Vec<Vec<u8>> {
        let mut encoder = self.create_encoder();
        std::iter::from_fn(|| encoder.encode_frame(FRAME_LENGTH)).collect()
    }
}

#[inline(never)]
fn decode_frames(transfer: &Transfer<'_>, frames: &[Vec<u8>]) -> Result<Vec<Difference>> {
    let mut decoder = DifferenceDecoder::new(&transfer.context, transfer.receiver_boards.clone());
    frames.iter().map(|frame| Ok(decoder.decode_frame(frame)?.difference)).collect()
}
