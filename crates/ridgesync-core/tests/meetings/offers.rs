//! In a crew, an entry is pushed only by the tablet that is its source.

use crate::fleet::Fleet;
use crate::links::Network;

/// `tablet_count` tablets with one board, and a live session for each of `pairs`.
fn connect_tablets(tablet_count: usize, pairs: impl IntoIterator<Item = [usize; 2]>) -> Network {
    let mut network = Network::new(Fleet::new(&vec!["X"; tablet_count]), 0);
    network.relay = true;
    pairs.into_iter().for_each(|pair| network.connect(pair, 5));
    network.run_for(2_000);
    network
}

/// The milliseconds until all tablets show the next write of tablet 0.
fn measure_delay_ms(network: &mut Network) -> u64 {
    network.fleet.add(0, "X");
    let (start_ms, expected) = (network.fleet.now.monotonic_ms, network.fleet.get_count(0, 'X'));
    let tablet_count = network.fleet.replicas.len();
    network.run_until(50_000, |network| {
        (0..tablet_count).all(|tablet| network.fleet.get_count(tablet, 'X') == expected)
    });
    network.fleet.now.monotonic_ms - start_ms
}

fn count_received_entries(network: &Network) -> u64 {
    let sides =
        network.links.iter().flat_map(|link| [link.get_dialer_progress(), link.get_listener_progress()]);
    sides.map(|progress| progress.entries_received).sum()
}

#[test]
fn each_mate_receives_an_edit_once_and_as_soon_as_a_single_peer() {
    let mut crew =
        connect_tablets(5, (0..5).flat_map(|listener| (0..listener).map(move |dialer| [dialer, listener])));
    let mut pair = connect_tablets(2, [[0, 1]]);
    for _ in 0..10 {
        assert!(measure_delay_ms(&mut crew) <= measure_delay_ms(&mut pair));
        crew.run_for(1_000);
    }
    assert_eq!(count_received_entries(&crew), 10 * 4);
}

#[test]
fn a_chain_forwards_an_edit_without_waiting_for_an_offer() {
    let mut chain = connect_tablets(4, [[0, 1], [1, 2], [2, 3]]);
    let delay_ms = measure_delay_ms(&mut chain);
    assert!(delay_ms <= 3 * measure_delay_ms(&mut connect_tablets(2, [[0, 1]])), "delay_ms {delay_ms}");
}

#[test]
fn a_mate_pushes_an_offered_edit_that_a_silent_link_has_not_brought() {
    let mut crew = connect_tablets(3, [[0, 1], [1, 2], [0, 2]]);
    crew.links[2].is_stalled = true;
    for _ in 0..3 {
        let delay_ms = measure_delay_ms(&mut crew);
        assert!(delay_ms <= 400, "delay_ms {delay_ms}");
    }
}
