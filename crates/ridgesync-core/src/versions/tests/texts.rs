//! Deltas with much text, which take the lexicon's words and the receiver's values.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

use super::arbitrary_slots::{create_task, put_slot};
use super::chain::seal_epochs;
use super::malformed::assert_mutations_are_bounded;
use super::round_trips::assert_compact_round_trip;
use crate::codec::tests::history::get_case_count;
use crate::codec::{Lexicon, train_lexicon};
use crate::items::BoardMap;
use crate::versions::{DeltaContext, DeltaFormat, DeltaMode, VersionStore};
use crate::{BoardId, DotSet};

const BOARDS: [BoardId; 2] = [BoardId(77), BoardId(78)];
const TASK_COUNT: usize = 3000;
const WORD_COUNT: usize = 20;
/// Each word is equally likely, so it has 10 bits.
const VOCABULARY_SIZE: u64 = 1024;

/// Two epochs, between which each note on the first board is replaced. The lexicon is that of the first.
struct Notes {
    epochs: [BoardMap; 2],
    store: VersionStore,
    lexicon: Lexicon,
    cut: DotSet,
}

impl Notes {
    fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut write_notes = |boards: &mut BoardMap, board| {
            for index in 0..TASK_COUNT {
                let draw_word =
                    |_| format!("w{:x}", xxh3_64(&rng.random_range(0..VOCABULARY_SIZE).to_le_bytes()) >> 32);
                let note = Vec::from_iter((0..WORD_COUNT).map(draw_word)).join(" ");
                put_slot(boards, board, create_task(&format!("t{index:04}"), Some(&note)));
            }
        };
        let mut first = BoardMap::new();
        BOARDS.into_iter().for_each(|board| write_notes(&mut first, board));
        let (lexicon, mut second) =
            (train_lexicon(first.values().cloned(), None, Default::default()).unwrap(), first.clone());
        write_notes(&mut second, BOARDS[0]);
        Self { store: seal_epochs([&first, &second]), epochs: [first, second], lexicon, cut: DotSet::new() }
    }

    fn create_context(&self, mode: DeltaMode, has_lexicon: bool) -> DeltaContext<'_> {
        let lexicon = has_lexicon.then_some(&self.lexicon);
        let format = DeltaFormat::Compact { cut: &self.cut, lexicon, compresses_paths: true };
        DeltaContext { boards: &BOARDS[..1], mode, boards_without_base: &[], format }
    }

    fn measure_delta(&self, mode: DeltaMode, has_lexicon: bool) -> usize {
        let context = self.create_context(mode, has_lexicon);
        assert_compact_round_trip(&self.store, &context, (0, 1), self.epochs.each_ref()).0
    }
}

#[test]
fn the_lexicon_or_the_base_saves_the_spelling_of_words() {
    let (notes, entropy) = (Notes::new(), TASK_COUNT * WORD_COUNT * 10 / 8);
    let spelled = notes.measure_delta(DeltaMode::NoBase, false);
    for (mode, has_lexicon) in [(DeltaMode::NoBase, true), (DeltaMode::Base, true), (DeltaMode::Base, false)]
    {
        let length = notes.measure_delta(mode, has_lexicon);
        assert!(
            length < entropy * 103 / 100 && length + 2000 < spelled,
            "{mode:?}: {length} of {spelled} bytes"
        );
    }
}

#[test]
fn changed_texts_give_an_error_or_valid_slots() {
    let (notes, mut rng) = (Notes::new(), ChaCha8Rng::seed_from_u64(1));
    let context = notes.create_context(DeltaMode::Base, true);
    let bytes = notes.store.assemble_delta(&context, 0, 1).unwrap();
    assert_mutations_are_bounded(&context, (&bytes, &notes.epochs[0]), get_case_count(40), &mut rng);
}

/// Two archives must assemble equal bytes, whatever their processors and the seeds of their hash tables.
#[test]
fn the_bytes_of_texts_are_pinned() {
    let notes = Notes::new();
    let hashes = [false, true].map(|has_lexicon| {
        xxh3_64(
            &notes.store.assemble_delta(&notes.create_context(DeltaMode::Base, has_lexicon), 0, 1).unwrap(),
        )
    });
    assert_eq!(hashes, [17834002505694821351, 2509489203062813389]);
}
