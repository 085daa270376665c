//! Seals a recording as an archive does.

use anyhow::Result;
use ridgesync_core::codec::{Lexicon, LexiconManifest, decode_bulk};
use ridgesync_core::items::{BoardMap, BoardState, apply_entry};
use ridgesync_core::versions::{EpochNumber, VersionStore};
use ridgesync_core::{BoardId, DotSet, Entry};
use serde::{Deserialize, Serialize};

/// An archive's log of 48 hours on the boards of some offline tablets.
#[derive(Serialize, Deserialize)]
pub struct Recording {
    /// The boards at the first epoch, ascending.
    pub boards: Vec<(BoardId, Vec<u8>)>,
    /// For each later epoch, its entries on those boards as a bulk frame.
    pub epochs: Vec<Vec<u8>>,
    /// The cut of the last epoch.
    pub cut: DotSet,
    /// The lexicon of the first epoch, with its parts.
    pub lexicon: Option<(LexiconManifest, Vec<Vec<u8>>)>,
    /// The names and the boards of the tablets.
    pub tablets: Vec<(String, Vec<BoardId>)>,
}

pub struct Archive {
    pub store: VersionStore,
    pub last_epoch: EpochNumber,
    /// The boards at the first epoch of the catch-ups, and at the last.
    pub boards: [BoardMap; 2],
    /// The entries between those, in stamp order.
    pub entries: Vec<Entry>,
    pub cut: DotSet,
    pub lexicon: Option<Lexicon>,
    /// The CPU time that appending and committing epochs has taken.
    pub sealing_ms: f64,
}

impl Archive {
    /// The catch-ups start at `from_epoch`.
    pub fn seal(recording: &Recording, from_epoch: EpochNumber) -> Result<Self> {
        let parse_board = |(board, bytes): &(BoardId, Vec<u8>)| Ok((*board, BoardState::from_bytes(bytes)?));
        let mut boards = recording.boards.iter().map(parse_board).collect::<Result<BoardMap>>()?;
        let (mut store, mut previous, mut sealing_ms) = (VersionStore::default(), BoardMap::new(), 0.0);
        let (mut first_boards, mut entries, last_epoch) =
            (BoardMap::new(), Vec::new(), recording.epochs.len() as u64);
        for epoch in 0..=last_epoch {
            let frame = recording.epochs.get((epoch as usize).wrapping_sub(1));
            for entry in frame.map(|frame| decode_bulk(frame)).transpose()?.unwrap_or_default() {
                apply_entry(&mut boards, &entry);
                entries.extend((epoch > from_epoch).then_some(entry));
            }
            let append_board = |store: &VersionStore, board: BoardId, state: &BoardState| {
                let mut versions = store.get_board(board);
                let count =
                    versions.append_epoch(epoch, &previous.get(&board).cloned().unwrap_or_default(), state);
                (count > 0).then_some((board, versions))
            };
            let ((), cpu_ms) = measure_cpu(|| {
                let changed = Vec::from_iter(
                    boards.iter().filter_map(|(&board, state)| append_board(&store, board, state)),
                );
                store.commit_epoch(epoch, changed);
            });
            (previous, sealing_ms) = (boards.clone(), sealing_ms + cpu_ms);
            if epoch == from_epoch {
                first_boards = boards.clone();
            }
        }
        entries.sort_by_key(|entry| (entry.stamp, entry.dot));
        let lexicon = recording
            .lexicon
            .clone()
            .map(|(manifest, parts)| Lexicon::new(manifest, parts.into_iter().map(Into::into)));
        Ok(Self {
            store,
            last_epoch,
            boards: [first_boards, boards],
            entries,
            cut: recording.cut.clone(),
            lexicon,
            sealing_ms,
        })
    }
}

/// Runs `action`, and also returns the CPU time of this thread in milliseconds.
pub fn measure_cpu<T>(action: impl FnOnce() -> T) -> (T, f64) {
    let read_clock_ms = || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `time` is a valid destination.
        unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let (start_ms, result) = (read_clock_ms(), action());
    (result, read_clock_ms() - start_ms)
}
