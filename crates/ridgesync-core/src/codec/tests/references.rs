//! Entry streams that refer to the receiver's slots or entries.

use rand::seq::IndexedRandom;

use super::history::{CatchUp, History, get_case_count};
use crate::codec::shared::dictionary::hash_key;
use crate::codec::{References, StreamContext};
use crate::items::{Birth, BoardMap, ItemKey, Operation, apply_entry, build_slices};
use crate::{BoardId, DecodeError, DeviceId, Dot, Entry, Stamp, WriterId};

const BOARD: BoardId = BoardId(7);

/// Codes `sent` with the sender's and the receiver's `references`. Returns the length, if the receiver gets `sent`.
fn send_entries(sent: &[Entry], references: [References; 2]) -> Result<usize, DecodeError> {
    let [sender, receiver] = references.map(|references| CatchUp {
        context: StreamContext { references, ..StreamContext::default() },
        sent: sent.to_vec(),
        ..CatchUp::default()
    });
    let (frames, mut decoder) = (sender.encode_frames(false, 1_000), receiver.create_decoder(false));
    let decoded: Result<Vec<_>, _> = frames.iter().map(|frame| decoder.decode_frame(frame)).collect();
    assert!(decoded?.concat() == sent, "the decoded entries differ");
    Ok(frames.iter().map(Vec::len).sum())
}

#[test]
fn concurrent_histories_round_trip_with_either_kind_of_references() {
    for seed in 0..get_case_count(150) {
        println!("seed {seed}");
        let mut history = History::generate(seed, 150);
        let base = history.draw_cut();
        let [sender_cut, receiver_cut] = [(); 2].map(|()| base.union(&history.draw_cut()));
        let sent: Vec<Entry> = history.select_entries(&sender_cut.difference(&base)).cloned().collect();
        let boards = [&sender_cut, &receiver_cut].map(|cut| history.build_boards(cut));
        send_entries(&sent, boards.map(References::SlotHashes)).unwrap();

        let shared: Vec<Entry> = history.entries.choose_multiple(&mut history.rng, 30).cloned().collect();
        send_entries(&sent, [shared.clone(), shared].map(References::Entries)).unwrap();
    }
}

fn commit_operation(boards: &mut BoardMap, operation: Operation) -> Entry {
    let stamp = Stamp::from_seconds(1 + boards.entry(BOARD).or_default().slot_count() as u64);
    let slices = build_slices(boards, &[operation], stamp).unwrap();
    let slices = slices.iter().map(|(board, slice)| (*board, &slice[..]));
    let entry = Entry::new(Dot::new(WriterId::new(DeviceId(1), 1), 1), stamp, Some(&[]), slices);
    apply_entry(boards, &entry);
    entry
}

fn create_task(boards: &mut BoardMap, item: &str) -> Entry {
    let (fields, counters) = Default::default();
    commit_operation(boards, Operation::Create { board: BOARD, item: item.into(), fields, counters })
}

#[test]
fn a_hash_is_shorter_than_a_random_id_and_fails_unless_one_slot_matches() {
    const ID: &str = "3f2b8c1e-9d47-4a60-b5e3-7c08a1f6d294";
    let mut boards = BoardMap::new();
    create_task(&mut boards, ID);
    let sent = [commit_operation(&mut boards.clone(), Operation::Delete { board: BOARD, item: ID.into() })];
    let send =
        |receiver_boards| send_entries(&sent, [boards.clone(), receiver_boards].map(References::SlotHashes));
    let plain_length = send_entries(&sent, Default::default()).unwrap();
    assert!(send(boards.clone()).unwrap() + 16 < plain_length);

    // On a board with one slot, a hash has 20 bits.
    let birth = Birth::Task { board: BOARD, generation: 0 };
    let hash_id = |id: &str| hash_key(ItemKey { id: id.as_bytes(), birth }) >> 44;
    let other_id = (0..).map(|number| number.to_string()).find(|id| hash_id(id) == hash_id(ID)).unwrap();
    let (mut both, mut other) = (boards.clone(), BoardMap::new());
    [&mut both, &mut other].into_iter().for_each(|boards| _ = create_task(boards, &other_id));
    for (receiver_boards, expected) in
        [(BoardMap::new(), "matches no slot"), (both, "several"), (other, "checksum")]
    {
        assert!(send(receiver_boards).unwrap_err().to_string().contains(expected));
    }
}

#[test]
fn other_referenced_entries_fail_the_stream() {
    let [created, other] = ["first task", "other task"].map(|id| create_task(&mut BoardMap::new(), id));
    let mut boards = BoardMap::new();
    apply_entry(&mut boards, &created);
    let sent = [commit_operation(&mut boards, Operation::Delete { board: BOARD, item: "first task".into() })];
    assert!(send_entries(&sent, [vec![created], vec![other]].map(References::Entries)).is_err());
}
