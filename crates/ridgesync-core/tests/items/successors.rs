//! A task of release 0.3 gets a successor only if another item has had its id.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use ridgesync_core::BoardId;
use ridgesync_core::items::Birth;

use crate::network::*;

/// Device 0 creates the task on `X` under release 0.3, and all devices then upgrade.
fn create_upgraded_network(replica_sets: &[impl AsRef<[BoardId]>]) -> Network {
    let mut network = Network::new(replica_sets);
    network.devices.iter_mut().for_each(|device| device.is_released = true);
    network.commit(0, &[create_task(X, "t", &[("a", 1)])]);
    network.deliver_all();
    (0..replica_sets.len()).for_each(|device| network.upgrade(device));
    network
}

fn has_successor(network: &Network, device: usize) -> bool {
    let mut slots = network.devices[device].boards.values().flat_map(|state| state.slots());
    slots.any(|slot| slot.key().birth != Birth::Unknown)
}

#[test]
fn random_moves_of_the_only_task_with_an_id_make_no_successor() {
    let boards: Vec<BoardId> = (1..=6).map(BoardId).collect();
    let has_false_successor = |seed: &u64| {
        let mut rng = ChaCha8Rng::seed_from_u64(*seed);
        let mut replica_sets = vec![boards.clone()];
        replica_sets.extend((0..4).map(|_| boards.choose_multiple(&mut rng, 4).copied().collect::<Vec<_>>()));
        let mut network = create_upgraded_network(&replica_sets);
        network.make_archive(0);
        (0..rng.random_range(20..120)).any(|step| {
            let device = rng.random_range(0..replica_sets.len());
            let located = network.devices[device]
                .boards
                .iter()
                .filter(|(_, state)| state.slots().any(|slot| slot.is_located()))
                .map(|(&board, _)| board)
                .choose(&mut rng);
            network.devices.iter_mut().for_each(|device| device.time_s += 1);
            let to = *replica_sets[device].choose(&mut rng).unwrap();
            match (located, rng.random_range(0..10)) {
                (Some(board), 0..3) => _ = network.try_commit(device, &[move_task(board, "t", to)]),
                (Some(board), 3) => _ = network.try_commit(device, &[set_field(board, "t", "a", Some(step))]),
                (_, 4) => network.repair(device),
                (_, 5) => network.deliver_coalesced(device.max(1), 0, network.log.len(), 4),
                _ => network.deliver(device, rng.random_range(0..network.log.len())),
            }
            has_successor(&network, device)
        })
    };
    assert_eq!(Vec::from_iter((0..3_000).filter(has_false_successor)), Vec::<u64>::new());
}
