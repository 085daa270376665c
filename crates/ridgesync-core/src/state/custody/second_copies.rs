//! Which device keeps the second copy of an archived entry: a tablet that of its own entries, and recorded holders
//! that of each entry of an archive.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{DeviceId, DotSet};

/// On an archive, the holders of its own entries. An entry can have two, since the archive cannot notice the restore of a
/// holder that meets only relays.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyHolders {
    /// No dot is in more than two sets.
    pub by_device: OrdMap<DeviceId, DotSet>,
    /// Their union.
    pub assigned: DotSet,
    /// The dots that are in two of them.
    pub assigned_twice: DotSet,
}

impl CopyHolders {
    pub fn get_dots(&self, holder: DeviceId) -> DotSet {
        self.by_device.get(&holder).cloned().unwrap_or_default()
    }

    pub fn list_holders(&self) -> Vec<DeviceId> {
        self.by_device.keys().copied().collect()
    }

    /// The members of `dots` that have no holder.
    pub fn select_unassigned(&self, dots: &DotSet) -> DotSet {
        dots.difference(&self.assigned)
    }

    /// The members of `dots` of which `device` can become the first or the second holder.
    pub fn select_assignable(&self, device: DeviceId, dots: &DotSet) -> DotSet {
        dots.difference(&self.assigned_twice).difference(&self.get_dots(device))
    }

    /// Makes `holder` a holder of those of `dots` that lack one.
    pub fn assign_dots(&mut self, holder: DeviceId, dots: &DotSet) {
        // The copy shares no writer table, of which each holder's set would keep another version alive.
        let added: DotSet = self.select_assignable(holder, dots).ranges().collect();
        self.assigned_twice = self.assigned_twice.union(&added.intersection(&self.assigned));
        self.assigned = self.assigned.union(&added);
        self.by_device.insert(holder, self.get_dots(holder).union(&added));
    }

    pub fn remove_holder(&mut self, holder: DeviceId) {
        if let Some(dots) = self.by_device.remove(&holder) {
            self.assigned = self.assigned.difference(&dots.difference(&self.assigned_twice));
            self.assigned_twice = self.assigned_twice.difference(&dots);
        }
    }
}

impl State {
    /// The members of `dots` that this tablet keeps whole for good.
    pub fn select_lasting_dots(&self, dots: &DotSet) -> DotSet {
        self.select_own_dots(dots).union(&self.custody.pinned_dots().intersection(dots))
    }
}
