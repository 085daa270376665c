//! Item ids that a node generates: `i`, the Unix time in seconds, the device, and a serial number of four digits.
//!
//! They sort by age, and a catch-up codes one in about a third of the bits of a UUID (journal/decisions/generated-ids.md).

use crate::DeviceId;

const SERIAL_COUNT: u64 = 10_000;
/// The digits of the time, of a device below 10,000 and of the serial number. A device has at most eight.
const DIGIT_COUNTS: std::ops::RangeInclusive<usize> = 18..=22;
/// A later clock counts as this time, so the time has ten digits and no two devices have a common id.
const MAX_WALL_S: u64 = 9_000_000_000;

/// Generates the ids of one run of a device.
#[derive(Debug)]
pub struct ItemIdGenerator {
    device: DeviceId,
    /// The time of the last id times `SERIAL_COUNT`, plus its serial number.
    last_number: u64,
}

impl ItemIdGenerator {
    /// Starts a run of `device`.
    pub fn new(device: DeviceId) -> Self {
        Self { device, last_number: 0 }
    }

    /// An id above the earlier ones of this run. `random_bits` make it unlikely that another run of the device repeats it
    /// when its clock shows `wall_s` too.
    pub fn generate_id(&mut self, wall_s: u64, random_bits: u64) -> String {
        let (wall_s, last_s) = (wall_s.min(MAX_WALL_S), self.last_number / SERIAL_COUNT);
        self.last_number = if wall_s > last_s {
            wall_s * SERIAL_COUNT + random_bits % SERIAL_COUNT
        } else {
            self.last_number + 1
        };
        let (time_s, serial) = (self.last_number / SERIAL_COUNT, self.last_number % SERIAL_COUNT);
        format!("i{time_s:010}{:04}{serial:04}", self.device.0)
    }
}

/// Whether `id` has the form of a generated id.
pub fn is_generated_id(id: &[u8]) -> bool {
    id.strip_prefix(b"i")
        .is_some_and(|digits| DIGIT_COUNTS.contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ids_ascend_whatever_the_clock_shows_and_differ_between_devices() {
        let times_s = [0, 0, 1_800_000_000, 1_700_000_000, 1_800_000_001, u64::MAX, 5];
        let (mut all_ids, mut count) = (BTreeSet::new(), 0);
        for device in [0, 1, 10, 9_999, 10_000, DeviceId::MAX.0] {
            let mut generator = ItemIdGenerator::new(DeviceId(device));
            let times_s = times_s.into_iter().flat_map(|wall_s| std::iter::repeat_n(wall_s, 12_000));
            let ids = Vec::from_iter(times_s.map(|wall_s| generator.generate_id(wall_s, 9_999)));
            assert!(
                ids.is_sorted() && ids.iter().all(|id| is_generated_id(id.as_bytes())),
                "device {device}"
            );
            count += ids.len();
            all_ids.extend(ids);
        }
        assert_eq!(all_ids.len(), count);
    }
}
