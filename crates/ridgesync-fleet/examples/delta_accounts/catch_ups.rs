//! Measures each tablet's catch-up as a state transfer and as a delta, and checks both.

use anyhow::{Result, ensure};
use ridgesync_core::BoardId;
use ridgesync_core::codec::{
    ColumnBits, DifferenceDecoder, DifferenceEncoder, TransferContext, TransferDictionary,
};
use ridgesync_core::items::{BoardMap, BoardState, compress_paths};
use ridgesync_core::versions::{
    DeltaContext, DeltaFormat, DeltaMode, MAX_DELTA_LENGTH, compute_board_checksum, decode_delta,
};

use crate::archive::{Archive, Recording, measure_cpu};
use crate::table::Table;

const FRAME_LENGTH: usize = 4096;

/// What is measured.
#[derive(clap::Args)]
pub struct CatchUpOptions {
    /// The first epoch of the catch-ups. There are four in an hour.
    #[arg(long, default_value_t = 0)]
    from_epoch: u64,
    /// The parts of the lexicon that the tablets have. Default: all.
    #[arg(long)]
    lexicon_parts: Option<usize>,
    /// Send forwarding records as they are.
    #[arg(long)]
    no_path_compression: bool,
    /// Also measure deltas without a base, joins, and the plain format.
    #[arg(long)]
    all: bool,
    /// Measure no transfers.
    #[arg(long)]
    deltas_only: bool,
    /// A delta's CPU time is the median of this many runs.
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

struct CatchUp<'a> {
    archive: &'a Archive,
    options: &'a CatchUpOptions,
    scope: &'a [BoardId],
}

pub fn measure_catch_ups(recording: &Recording, options: &CatchUpOptions) -> Result<Table> {
    let (mut archive, mut table) = (Archive::seal(recording, options.from_epoch)?, Table::default());
    archive.lexicon =
        archive.lexicon.map(|lexicon| lexicon.truncate_parts(options.lexicon_parts.unwrap_or(usize::MAX)));
    let (count, megabytes) = (archive.store.count_versions(), archive.store.count_bytes() / 1_000_000);
    let replaced = archive.store.count_replaced_bytes() / 1_000_000;
    println!(
        "{count} versions in {megabytes} MB, {replaced} of them replaced, appended in {:.0} ms",
        archive.sealing_ms
    );
    for (name, scope) in &recording.tablets {
        table.start_column(name.trim_start_matches("tablet"));
        let catch_up = CatchUp { archive: &archive, options, scope };
        for (name, mode) in
            [("base", DeltaMode::Base), ("no base", DeltaMode::NoBase), ("join", DeltaMode::Join)]
        {
            if !options.all && mode != DeltaMode::Base {
                break;
            }
            let length = catch_up.measure_delta(name, (mode, true), &mut table)?;
            if mode != DeltaMode::NoBase && !options.deltas_only {
                let transfer_length =
                    catch_up.measure_transfer(&format!("{name} transfer"), mode, &mut table)?;
                table.add_cell(
                    format!("{name}, % of transfer"),
                    length as f64 / transfer_length as f64 * 100.0,
                );
            }
            if options.all && mode != DeltaMode::Base {
                catch_up.measure_delta(&format!("plain {name}"), (mode, false), &mut table)?;
            }
        }
    }
    Ok(table)
}

impl CatchUp<'_> {
    /// The tablet's boards before the catch-up.
    fn select_base(&self, mode: DeltaMode) -> BoardMap {
        let select_board = |board| {
            if mode == DeltaMode::Join {
                BoardState::default()
            } else {
                self.archive.boards[0][&board].clone()
            }
        };
        self.scope.iter().map(|&board| (board, select_board(board))).collect()
    }

    fn measure_delta(
        &self,
        name: &str,
        (mode, is_compact): (DeltaMode, bool),
        table: &mut Table,
    ) -> Result<usize> {
        let Self { archive, options, scope } = *self;
        let (cut, lexicon, compresses_paths) =
            (&archive.cut, archive.lexicon.as_ref(), !options.no_path_compression);
        let format = if is_compact {
            DeltaFormat::Compact { cut, lexicon, compresses_paths }
        } else {
            DeltaFormat::Plain
        };
        let context = DeltaContext { boards: scope, mode, boards_without_base: &[], format };
        let (epochs, mut bits, mut boards) =
            ((options.from_epoch, archive.last_epoch), ColumnBits::new(), self.select_base(mode));
        let bytes = archive.store.assemble_delta_with_accounts(&context, epochs, Some(&mut bits))?;
        table.add_accounts(name, bytes.len(), &bits);
        let measure_median = |action: &dyn Fn()| {
            let mut times_ms = Vec::from_iter((0..options.runs.max(1)).map(|_| measure_cpu(action).1));
            times_ms.sort_by(f64::total_cmp);
            times_ms[times_ms.len() / 2]
        };
        let assemble =
            || assert_eq!(archive.store.assemble_delta(&context, epochs.0, epochs.1).as_ref(), Ok(&bytes));
        table.add_cell(format!("  {name}: ms to assemble"), measure_median(&assemble));
        let (changes, decode_ms) = measure_cpu(|| decode_delta(&context, &bytes, &boards, MAX_DELTA_LENGTH));
        table.add_cell(format!("  {name}: ms to decode"), decode_ms);
        for changes in changes? {
            changes.slots.into_iter().for_each(|slot| boards[&changes.board].overwrite_slot(slot));
        }
        for (&board, state) in &boards {
            let is_equal =
                compute_board_checksum(board, state) == archive.store.compute_checksum(&[board], epochs.1);
            ensure!(is_equal, "board {board} differs after the delta {name:?}");
        }
        Ok(bytes.len())
    }

    fn measure_transfer(&self, name: &str, mode: DeltaMode, table: &mut Table) -> Result<usize> {
        let (archive, mut boards) = (self.archive, self.select_base(mode));
        let is_in_scope = |board| self.scope.binary_search(&board).is_ok();
        let entries = archive
            .entries
            .iter()
            .map(|entry| entry.as_ref())
            .filter(|entry| entry.slices().any(|(board, _)| is_in_scope(board)));
        let entries = Vec::from_iter(entries.map(|entry| entry.trim(is_in_scope)));
        let last_boards: BoardMap =
            self.scope.iter().map(|&board| (board, archive.boards[1][&board].clone())).collect();
        let context = TransferContext {
            boards: self.scope.to_vec(),
            dictionary_boards: if mode == DeltaMode::Join { Vec::new() } else { self.scope.to_vec() },
            cut: archive.cut.clone(),
            lexicons: archive.lexicon.iter().cloned().collect(),
            ..Default::default()
        };
        let create_encoder = || {
            if mode == DeltaMode::Join {
                let difference = Vec::from_iter(
                    last_boards.iter().map(|(&board, state)| (board, state.to_difference(board).into())),
                );
                return DifferenceEncoder::new(&context, difference.into_iter(), last_boards.clone(), &[]);
            }
            let (states, entries) = ((&last_boards, last_boards.clone()), Vec::from_iter(&entries));
            let (difference, dictionary) =
                TransferDictionary::with_difference(states, &entries, |_| false, |_| false);
            DifferenceEncoder::with_dictionary(&context, compress_paths(&difference).into_iter(), dictionary)
        };
        let (frames, encode_ms) = measure_cpu(|| {
            let mut encoder = create_encoder();
            Vec::from_iter(std::iter::from_fn(|| encoder.encode_frame(FRAME_LENGTH)))
        });
        let (mut encoder, mut bits, length) =
            (create_encoder(), ColumnBits::new(), frames.iter().map(Vec::len).sum());
        while encoder.encode_frame_with_accounts(FRAME_LENGTH, &mut bits).is_some() {}
        table.add_accounts(name, length, &bits);
        let (pieces, decode_ms) = measure_cpu(|| {
            let mut decoder = DifferenceDecoder::new(&context, boards.clone());
            frames.iter().map(|frame| decoder.decode_frame(frame)).collect::<Result<Vec<_>, _>>()
        });
        table.add_cell(format!("  {name}: ms to plan"), encode_ms);
        table.add_cell(format!("  {name}: ms to decode"), decode_ms);
        for (board, slots) in pieces?.iter().flat_map(|piece| &piece.difference) {
            boards[board].apply_difference(*board, slots);
        }
        for (board, state) in &boards {
            ensure!(
                state.content_hash() == last_boards[board].content_hash(),
                "board {board} differs after the {name}"
            );
        }
        Ok(length)
    }
}
