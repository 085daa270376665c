//! The durable fields that store format 5 adds to those of format 4.

use serde::{Deserialize, Serialize};

use super::State;

/// The version of the schema and of every stored encoding.
pub const STORE_FORMAT_VERSION: u32 = 5;

/// It follows the other fields of [`State`] in a save point. A store of an earlier format has the default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddedState {
    /// [`STORE_FORMAT_VERSION`], or 0 until the first flush of a store that an earlier release wrote.
    pub saved_format: u32,
    /// The wall time from which the lifetime of each device's open refill request counts.
    pub refill_arrivals_s: imbl::OrdMap<crate::DeviceId, u64>,
}

impl State {
    /// Whether an earlier release wrote this state, which [`Event::StoreUpgraded`](super::Event) ends.
    pub fn needs_upgrade(&self) -> bool {
        self.added.saved_format < STORE_FORMAT_VERSION
    }
}
