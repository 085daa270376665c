//! The sets that two devices store at the end of a catch-up, and from which their next session starts.

use serde::Serialize;

use super::Register;
use crate::codec::{StreamContext, decode_dot_set, encode_dot_set};
use crate::peer_cache::{CacheKey, Direction};
use crate::state::compute_hash;
use crate::store::StoreReader;
use crate::{BoardSet, Delivery, DeviceId, DotSet};

const BASELINE_REGISTER_COUNT: usize = Register::OwnScope as usize + 1;

/// A hash of a [`Baseline`].
pub type BaselineId = [u8; 8];

/// The first registers of one direction, as both sides stored them.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Baseline(pub(super) [DotSet; BASELINE_REGISTER_COUNT]);

impl Baseline {
    /// The writers and boards that the sender's whole entries are likely to name.
    pub fn create_context(&self) -> StreamContext {
        let scope = BoardSet::from_dots(self.0[Register::OwnScope as usize].clone()).unwrap_or_default();
        StreamContext { from: self.0[Register::Cut as usize].clone(), boards: scope.iter().collect() }
    }

    pub fn compute_id(&self) -> BaselineId {
        compute_hash(self).to_le_bytes()
    }
}

/// The stored baselines, newest first, each decoded on demand. An unreadable one costs only bytes.
pub fn load_baselines(
    store: &dyn StoreReader,
    direction: Direction,
    peer: DeviceId,
) -> impl Iterator<Item = Baseline> {
    let stored: Vec<[Vec<u8>; BASELINE_REGISTER_COUNT]> =
        CacheKey::Baselines(direction, peer).load_value(store).unwrap_or_default();
    stored.into_iter().scan(Baseline::default(), |baseline, differences| {
        for (set, difference) in baseline.0.iter_mut().zip(differences) {
            *set = decode_dot_set(&difference, set).ok()?;
        }
        Some(baseline.clone())
    })
}

/// The delivery that stores `baselines`, each as a difference from the one before.
pub fn store_baselines(direction: Direction, peer: DeviceId, baselines: &[Baseline]) -> Delivery {
    let empty = Baseline::default();
    let encode = |(baseline, previous): (&Baseline, &Baseline)| -> [Vec<u8>; BASELINE_REGISTER_COUNT] {
        std::array::from_fn(|index| encode_dot_set(&baseline.0[index], &previous.0[index]))
    };
    let differences: Vec<_> =
        baselines.iter().zip([&empty].into_iter().chain(baselines)).map(encode).collect();
    CacheKey::Baselines(direction, peer).store_value(&differences)
}
