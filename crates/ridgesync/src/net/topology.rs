//! Which of the discovered devices to dial, so that a camp stays connected with few sessions.
//!
//! Devices sit on a ring by the hash of their index. Each dials its successor, which connects the camp,
//! and the first devices a fixed fraction of the ring ahead, which keeps paths short. A device that
//! arrives or leaves changes only a few other devices' choices.

use std::collections::BTreeSet;

use ridgesync_core::DeviceId;
use xxhash_rust::xxh3::xxh3_64;

/// No distance, then 1/64, 1/16 and 1/4 of the ring.
const RING_DISTANCES: [u64; 4] = [0, 1 << 58, 1 << 60, 1 << 62];

/// Picks at most four of `candidates` for `own_device` to dial.
pub(crate) fn select_neighbors(own_device: DeviceId, candidates: &[DeviceId]) -> BTreeSet<DeviceId> {
    let get_position = |device: DeviceId| xxh3_64(&device.0.to_le_bytes());
    let select_successor = |distance: u64| {
        let target = get_position(own_device).wrapping_add(distance);
        let others = candidates.iter().copied().filter(|&device| device != own_device);
        others.min_by_key(|&device| get_position(device).wrapping_sub(target))
    };
    RING_DISTANCES.into_iter().filter_map(select_successor).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::index::sample;

    use super::*;

    #[test]
    fn camps_are_connected_by_few_sessions_and_short_paths() {
        for (seed, device_count) in (0..).zip([2, 3, 5, 8, 30, 200, 200, 200, 200, 200]) {
            let indexes = sample(&mut StdRng::seed_from_u64(seed), 4000, device_count);
            let devices: Vec<_> = indexes.iter().map(|index| DeviceId(index as u32)).collect();
            let mut sessions: BTreeMap<DeviceId, BTreeSet<DeviceId>> = BTreeMap::new();
            for &device in &devices {
                for neighbor in select_neighbors(device, &devices) {
                    sessions.entry(device).or_default().insert(neighbor);
                    sessions.entry(neighbor).or_default().insert(device);
                }
            }
            assert!(sessions.values().all(|peers| peers.len() <= 32), "seed {seed}");
            for &origin in &devices {
                let mut reached = BTreeSet::from([origin]);
                for _hop in 0..8 {
                    reached.extend(reached.clone().iter().flat_map(|device| &sessions[device]));
                }
                assert_eq!(reached.len(), device_count, "seed {seed}");
            }
        }
    }
}
