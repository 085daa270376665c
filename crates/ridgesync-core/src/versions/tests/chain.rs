//! A random history, sealed as a chain of epochs.

use rand::Rng;

use crate::codec::Lexicon;
use crate::codec::tests::history::History;
use crate::items::{BoardMap, BoardState};
use crate::versions::{DeltaContext, DeltaFormat, DeltaMode, EpochNumber, VersionStore};
use crate::{BoardId, DotSet};

pub const MODES: [DeltaMode; 3] = [DeltaMode::Base, DeltaMode::NoBase, DeltaMode::Join];

pub struct Chain {
    pub history: History,
    /// By epoch, the cut and the boards.
    pub epochs: Vec<(DotSet, BoardMap)>,
    pub store: VersionStore,
}

/// The arguments of a delta, without its mode and its format.
pub struct Request {
    pub boards: Vec<BoardId>,
    pub boards_without_base: Vec<BoardId>,
    pub from: EpochNumber,
    pub to: EpochNumber,
    pub cut: DotSet,
    pub lexicon: Option<Lexicon>,
    pub compresses_paths: bool,
}

impl Chain {
    /// With `has_replacements`, some epochs replace a board by its state at another cut, which can remove slots.
    pub fn generate(seed: u64, has_replacements: bool) -> Self {
        let mut history = History::generate(seed, 150);
        let (mut cut, mut boards, mut epochs) =
            (DotSet::new(), history.build_boards(&DotSet::new()), Vec::new());
        for index in (0..history.cuts.len()).step_by(history.rng.random_range(5..40)) {
            let next_cut = cut.union(&history.cuts[index]);
            history.apply_entries(&mut boards, &next_cut.difference(&cut));
            cut = next_cut;
            let mut sealed = boards.clone();
            if has_replacements && history.rng.random_bool(0.3) {
                let (board, other_cut) = (history.boards[index % history.boards.len()], history.draw_cut());
                sealed.insert(board, history.build_boards(&other_cut.intersection(&cut))[&board].clone());
            }
            epochs.push((cut.clone(), sealed));
        }
        let store = seal_epochs(epochs.iter().map(|(_, boards)| boards));
        Self { history, epochs, store }
    }

    pub fn get_boards(&self, epoch: EpochNumber) -> &BoardMap {
        &self.epochs[epoch as usize].1
    }

    pub fn draw_epoch(&mut self) -> EpochNumber {
        self.history.rng.random_range(0..self.epochs.len() as u64)
    }

    pub fn draw_request(&mut self) -> Request {
        let ([first, second], history) = ([(); 2].map(|()| self.draw_epoch()), &mut self.history);
        let boards = Vec::from_iter(history.boards.iter().copied().filter(|_| history.rng.random_bool(0.8)));
        Request {
            boards_without_base: boards.iter().copied().filter(|_| history.rng.random_bool(0.1)).collect(),
            boards,
            from: first.min(second),
            to: first.max(second),
            cut: self.epochs[first.max(second) as usize].0.clone(),
            lexicon: history.draw_lexicons().pop(),
            compresses_paths: history.rng.random(),
        }
    }
}

impl Request {
    pub fn create_context(&self, mode: DeltaMode, is_compact: bool) -> DeltaContext<'_> {
        let compact = DeltaFormat::Compact {
            cut: &self.cut,
            lexicon: self.lexicon.as_ref(),
            compresses_paths: self.compresses_paths,
        };
        let format = if is_compact { compact } else { DeltaFormat::Plain };
        DeltaContext { boards: &self.boards, mode, boards_without_base: &self.boards_without_base, format }
    }

    /// A context for each mode and each format.
    pub fn list_contexts(&self) -> impl Iterator<Item = DeltaContext<'_>> {
        MODES
            .into_iter()
            .flat_map(|mode| [false, true].map(|is_compact| self.create_context(mode, is_compact)))
    }
}

/// A store whose epochs, from 0, have each of `all_boards`.
pub fn seal_epochs<'a>(all_boards: impl IntoIterator<Item = &'a BoardMap>) -> VersionStore {
    let (mut store, mut previous) = (VersionStore::default(), &BoardMap::new());
    for (epoch, boards) in (0..).zip(all_boards) {
        append_boards(&mut store, epoch, previous, boards);
        previous = boards;
    }
    store
}

pub fn append_boards(store: &mut VersionStore, epoch: EpochNumber, previous: &BoardMap, boards: &BoardMap) {
    let append_board = |(&board, state): (&BoardId, &BoardState)| {
        let mut versions = store.get_board(board);
        versions.append_epoch(epoch, &previous.get(&board).cloned().unwrap_or_default(), state);
        (board, versions)
    };
    store.commit_epoch(epoch, Vec::from_iter(boards.iter().map(append_board)));
}
