//! Measures the text model on real prose.
//!
//! ```text
//! cargo run --release --example codec_text -- FILE...
//! ```
//!
//! Each line of a file is the note of one task. The fleet has the first seven eighths, of which the receiver has the
//! last eighth, and a catch-up creates the rest. Every stream is decoded and compared.

use std::time::Instant;

use anyhow::{Result, ensure};
use ridgesync_core::codec::{
    EntryDecoder, EntryEncoder, SenderDictionary, StreamContext, encode_lexicon_part, train_lexicon,
};
use ridgesync_core::items::{BoardMap, Operation, apply_entry, build_slices};
use ridgesync_core::{BoardId, Dot, Entry, Stamp};

const BOARD_COUNT: u64 = 100;

fn main() -> Result<()> {
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        let lines: Vec<&str> = text.lines().collect();
        let (fleet_lines, sent_lines) = lines.split_at(lines.len() / 8 * 7);
        let stored_lines = &fleet_lines[lines.len() / 8 * 6..];
        let (mut fleet_boards, mut boards) = (BoardMap::new(), BoardMap::new());
        create_tasks(&mut fleet_boards, fleet_lines, 1)?;
        let lexicon = train_lexicon(fleet_boards.values().cloned(), None, Default::default());
        create_tasks(&mut boards, stored_lines, 1)?;
        let receiver_boards = boards.clone();
        let sent = create_tasks(&mut boards, sent_lines, stored_lines.len() as u32 + 1)?;
        let plain = sent_lines.join("\n");
        println!(
            "{path}: {} B, zstd -19 {} B",
            plain.len(),
            zstd::bulk::compress(plain.as_bytes(), 19)?.len()
        );

        let parts = lexicon.iter().flat_map(|lexicon| lexicon.parts());
        println!("  the lexicon: {} B", parts.map(|part| encode_lexicon_part(part).len()).sum::<usize>());
        for [uses_dictionary, uses_lexicon] in [[false, false], [false, true], [true, false], [true, true]] {
            let lexicons = Vec::from_iter(lexicon.clone().filter(|_| uses_lexicon));
            let context =
                StreamContext { boards: boards.keys().copied().collect(), lexicons, ..Default::default() };
            let dictionary = SenderDictionary { boards: &boards, sent: &sent, unsent: &[] };
            let (count, frame) = EntryEncoder::new(&context, uses_dictionary.then_some(dictionary))
                .encode_frame(&sent, usize::MAX);
            ensure!(count == sent.len(), "the last eighth of {path} exceeds one frame");
            let start = Instant::now();
            let mut decoder = EntryDecoder::new(&context, uses_dictionary.then(|| receiver_boards.clone()));
            ensure!(decoder.decode_frame(&frame)? == sent, "the decoded entries of {path} differ");
            println!(
                "  dictionary {uses_dictionary}, lexicon {uses_lexicon}: {} B, decoded in {:.1?}",
                frame.len(),
                start.elapsed()
            );
        }
    }
    Ok(())
}

/// Creates a task for each of `notes`, and returns the entries.
fn create_tasks(boards: &mut BoardMap, notes: &[&str], first_sequence: u32) -> Result<Vec<Entry>> {
    let create_task = |(index, &note): (usize, &&str)| {
        let sequence = first_sequence + index as u32;
        let operation = Operation::Create {
            board: BoardId(1 + index as u64 * BOARD_COUNT / notes.len() as u64),
            item: format!("t{sequence:07}"),
            fields: [("note".to_owned(), note.into())].into(),
            counters: [].into(),
        };
        let stamp = Stamp::from_seconds(sequence.into());
        let slices = build_slices(boards, &[operation], stamp)?;
        let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
        let entry = Entry::new(Dot { sequence, ..Dot::default() }, stamp, None, slices);
        apply_entry(boards, &entry);
        Ok(entry)
    };
    notes.iter().enumerate().map(create_task).collect()
}
