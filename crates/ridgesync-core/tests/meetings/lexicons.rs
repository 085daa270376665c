//! An archive trains a lexicon, devices take it within their budgets, and streams use what both sides have.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::codec::TrainingLimits;
use ridgesync_core::store::{Store, Table};
use ridgesync_core::{Hub, ProtocolPath};
use serde_json::json;

use crate::fleet::Fleet;
use crate::links::Network;

const ARCHIVE: usize = 0;
/// It writes the notes of boards C and D, from which the archive learns the words.
const AUTHOR: usize = 1;
const WORD_COUNT: u64 = 1_000;
const NOTE_COUNT: usize = 20;
/// Spelling the 200 words of `NOTE_COUNT` notes takes over 1,400 bytes, and naming them in the lexicon 250.
const MAX_BYTES_WITH_LEXICON: usize = 1_100;
const MIN_BYTES_WITHOUT_LEXICON: usize = 1_400;

/// Creates `count` tasks whose notes have ten words of the vocabulary `seed`.
fn write_notes(fleet: &mut Fleet, (device, board): (usize, char), seed: u64, count: usize) {
    let board = fleet.boards[&board];
    let mut draw_word = || {
        let mut letters = ChaCha8Rng::seed_from_u64(seed << 32 | fleet.random.random_range(0..WORD_COUNT));
        String::from_iter((0..14).map(|_| letters.random_range('a'..='z')))
    };
    let notes = Vec::from_iter((0..count).map(|_| [(); 10].map(|()| draw_word()).join(" ")));
    let first_id = fleet.random.random_range(1..1_000_000) * 1_000;
    let create_task = |(id, note): (u64, String)| json!({"op": "create", "board": board, "item": id.to_string(), "fields": {"note": note}});
    fleet.commit(device, (first_id..).zip(notes).map(create_task).collect());
}

/// The archive has trained its lexicon on the vocabulary 1, and device 2 has downloaded all of it on a local link.
fn create_network() -> Network {
    let mut fleet = Fleet::new(&["*", "CD", "ACD", "A"]);
    fleet.tuning.min_lexicon_session_bytes = 16 << 10;
    fleet.tuning.lexicon = TrainingLimits { min_token_count: 1_000, part_word_count: 100 };
    (0..fleet.replicas.len()).for_each(|device| fleet.restart(device));
    ['C', 'D'].into_iter().for_each(|board| write_notes(&mut fleet, (AUTHOR, board), 1, 600));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(2, ARCHIVE, false);
    let mut network = Network::new(fleet, ARCHIVE);
    network.relay = false;
    network
}

/// The bytes of a meeting of `device` on an uplink, with the lexicons that both sides have stored.
fn meet_archive(network: &mut Network, device: usize) -> usize {
    network.hubs.fill_with(Hub::default);
    let byte_count = network.meet_archive(device);
    assert_eq!(network.fleet.hash_board(device, 'A'), network.fleet.hash_board(ARCHIVE, 'A'));
    byte_count
}

/// The bytes of the meeting in which `device` uploads new notes of the vocabulary `seed`.
fn measure_upload(network: &mut Network, device: usize, seed: u64) -> usize {
    meet_archive(network, device);
    write_notes(&mut network.fleet, (device, 'A'), seed, NOTE_COUNT);
    meet_archive(network, device)
}

#[test]
fn a_stored_lexicon_shortens_uploads_and_downloads() {
    let mut network = create_network();
    let [with_lexicon, without] = [2, 3].map(|device| measure_upload(&mut network, device, 1));
    assert!(with_lexicon < MAX_BYTES_WITH_LEXICON, "the upload takes {with_lexicon} B");
    assert!(without > MIN_BYTES_WITHOUT_LEXICON, "the upload takes {without} B");
    let byte_count = meet_archive(&mut network, 2);
    assert!(byte_count < MAX_BYTES_WITH_LEXICON, "the download takes {byte_count} B");
}

#[test]
fn a_short_meeting_on_an_uplink_brings_no_part_and_a_long_one_brings_them() {
    let mut network = create_network();
    let byte_count = meet_archive(&mut network, 3);
    assert!(byte_count < 1_000, "the meeting takes {byte_count} B");
    assert!(measure_upload(&mut network, 3, 1) > MIN_BYTES_WITHOUT_LEXICON);
    write_notes(&mut network.fleet, (2, 'A'), 1, 900);
    meet_archive(&mut network, 2);
    assert!(measure_upload(&mut network, 3, 1) < MAX_BYTES_WITH_LEXICON);
}

#[test]
fn an_archive_that_has_lost_the_lexicon_gets_the_upload_and_takes_the_lexicon_back() {
    let mut network = create_network();
    let mut store = network.fleet.replicas[ARCHIVE].store().clone();
    store.clear_table(Table::Baselines).and_then(|()| store.commit()).unwrap();
    network.fleet.replicas[ARCHIVE] = network.fleet.open_replica(ARCHIVE, true, store);
    write_notes(&mut network.fleet, (2, 'A'), 1, NOTE_COUNT);
    meet_archive(&mut network, 2);
    assert_eq!(network.hubs[ARCHIVE].get_path_count(ProtocolPath::LexiconTrained), 0);
    assert!(measure_upload(&mut network, 2, 1) < MAX_BYTES_WITH_LEXICON);
}

#[test]
fn a_tablet_uses_the_previous_lexicon_until_it_has_the_next() {
    let mut network = create_network();
    let fleet = &mut network.fleet;
    fleet.run_meeting(3, 2, false);
    fleet.pass_time(fleet.tuning.serve.lexicon_interval_s);
    ['C', 'D'].into_iter().for_each(|board| write_notes(fleet, (AUTHOR, board), 2, 900));
    fleet.run_meeting(AUTHOR, ARCHIVE, false);
    fleet.run_meeting(2, ARCHIVE, false);
    assert!(measure_upload(&mut network, 3, 1) < MAX_BYTES_WITH_LEXICON);
    assert!(measure_upload(&mut network, 3, 2) > MIN_BYTES_WITHOUT_LEXICON);
    network.fleet.run_meeting(3, 2, false);
    assert!(measure_upload(&mut network, 3, 2) < MAX_BYTES_WITH_LEXICON);
}
