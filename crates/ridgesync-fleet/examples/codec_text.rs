//! Measures the text model on real prose.
//!
//! ```text
//! cargo run --release --example codec_text -- FILE...
//! ```
//!
//! Each line of a file is the note of one task. The receiver has the first three quarters, and a catch-up creates
//! the rest. Every stream is decoded and compared.

use std::time::Instant;

use anyhow::{Result, ensure};
use ridgesync_core::codec::{EntryDecoder, EntryEncoder, SenderDictionary, StreamContext};
use ridgesync_core::items::{BoardMap, Operation, apply_entry, build_slices};
use ridgesync_core::{BoardId, Dot, Entry, Stamp};

const BOARD_COUNT: u64 = 100;

fn main() -> Result<()> {
    for path in std::env::args().skip(1) {
        let text = std::fs::read_to_string(&path)?;
        let lines: Vec<&str> = text.lines().collect();
        let (stored_lines, sent_lines) = lines.split_at(lines.len() / 4 * 3);
        let mut boards = BoardMap::new();
        create_tasks(&mut boards, stored_lines, 1)?;
        let receiver_boards = boards.clone();
        let sent = create_tasks(&mut boards, sent_lines, stored_lines.len() as u32 + 1)?;
        let plain = sent_lines.join("\n");
        println!(
            "{path}: {} B, zstd -19 {} B",
            plain.len(),
            zstd::bulk::compress(plain.as_bytes(), 19)?.len()
        );

        let context = StreamContext { boards: boards.keys().copied().collect(), ..Default::default() };
        for uses_dictionary in [false, true] {
            let dictionary = SenderDictionary { boards: &boards, sent: &sent, unsent: &[] };
            let (count, frame) = EntryEncoder::new(&context, uses_dictionary.then_some(dictionary))
                .encode_frame(&sent, usize::MAX);
            ensure!(count == sent.len(), "the last quarter of {path} exceeds one frame");
            let start = Instant::now();
            let mut decoder = EntryDecoder::new(&context, uses_dictionary.then(|| receiver_boards.clone()));
            ensure!(decoder.decode_frame(&frame)? == sent, "the decoded entries of {path} differ");
            println!("  dictionary {uses_dictionary}: {} B, decoded in {:.1?}", frame.len(), start.elapsed());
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
