//! The number of dots of each device.

use serde::{Deserialize, Serialize};

use crate::DeviceId;

/// The result of [`DotSet::count_by_device`](super::DotSet::count_by_device). Unless a restored disk or a clone has
/// forked a device's history, it identifies a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceCounts(Vec<(DeviceId, u64)>);

impl DeviceCounts {
    /// Each device that has dots, ascending, with their number.
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, u64)> + '_ {
        self.0.iter().copied()
    }

    /// The number of dots of `device`.
    pub fn get_count(&self, device: DeviceId) -> u64 {
        self.0.binary_search_by_key(&device, |(device, _)| *device).map_or(0, |index| self.0[index].1)
    }

    pub(crate) fn as_slice(&self) -> &[(DeviceId, u64)] {
        &self.0
    }
}

/// Accepts devices in any order. Of several counts for one device, the first applies.
impl FromIterator<(DeviceId, u64)> for DeviceCounts {
    fn from_iter<Counts: IntoIterator<Item = (DeviceId, u64)>>(counts: Counts) -> Self {
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(device, _)| *device);
        counts.dedup_by_key(|(device, _)| *device);
        counts.retain(|(_, count)| *count > 0);
        Self(counts)
    }
}
