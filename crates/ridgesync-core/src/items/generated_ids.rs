//! Item ids that a node generates: `i`, the Unix time in seconds, the device, and a serial number of four digits.
//! Once a second's serial numbers are used up, an extension of ten digits follows the last one.
//!
//! They sort by age, and a catch-up codes one in about a third of the bits of a UUID (journal/decisions/generated-ids.md).

use crate::DeviceId;

const SERIAL_COUNT: u64 = 10_000;
/// The digits of the time, of a device below 10,000 and of the serial number. A device has at most eight.
const DIGIT_COUNTS: std::ops::RangeInclusive<usize> = 18..=22;
const EXTENSION_DIGIT_COUNT: usize = 10;
/// An extension starts at random below this, which leaves it 9 billion values.
const EXTENSION_START_COUNT: u64 = 1_000_000_000;
/// A later clock counts as this time, so the time has ten digits and no two devices have a common id.
const MAX_WALL_S: u64 = 9_000_000_000;

/// Generates the ids of one run of a device.
#[derive(Debug)]
pub struct ItemIdGenerator {
    device: DeviceId,
    last_id: Option<IdParts>,
}

#[derive(Clone, Copy, Debug)]
struct IdParts {
    time_s: u64,
    serial: u64,
    extension: Option<u64>,
}

impl ItemIdGenerator {
    /// Starts a run of `device`.
    pub fn new(device: DeviceId) -> Self {
        Self { device, last_id: None }
    }

    /// An id above the earlier ones of this run. `random_bits` make it unlikely that another run of the device repeats it
    /// when its clock shows `wall_s` too. No id has a time that the clock has not shown, since a later run would use that.
    pub fn generate_id(&mut self, wall_s: u64, random_bits: u64) -> String {
        let time_s = wall_s.min(MAX_WALL_S);
        let id = match self.last_id.filter(|last| last.time_s >= time_s) {
            None => IdParts { time_s, serial: random_bits % SERIAL_COUNT, extension: None },
            Some(last) if last.serial + 1 < SERIAL_COUNT => IdParts { serial: last.serial + 1, ..last },
            Some(last) => {
                let extension = last.extension.map_or(random_bits % EXTENSION_START_COUNT, |value| value + 1);
                IdParts { extension: Some(extension), ..last }
            }
        };
        self.last_id = Some(id);
        let extension =
            id.extension.map(|value| format!("{value:0EXTENSION_DIGIT_COUNT$}")).unwrap_or_default();
        format!("i{:010}{:04}{:04}{extension}", id.time_s, self.device.0, id.serial)
    }
}

/// Whether `id` has the form of a generated id.
pub fn is_generated_id(id: &[u8]) -> bool {
    id.strip_prefix(b"i").is_some_and(|digits| {
        let counts = [digits.len(), digits.len().saturating_sub(EXTENSION_DIGIT_COUNT)];
        counts.iter().any(|count| DIGIT_COUNTS.contains(count)) && digits.iter().all(u8::is_ascii_digit)
    })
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

    #[test]
    fn ids_use_no_second_that_the_clock_has_not_shown() {
        let mut generator = ItemIdGenerator::new(DeviceId(42));
        for wall_s in [1_800_000_000, 1_799_999_000] {
            assert!((0..30_000).all(|_| generator.generate_id(wall_s, 7).starts_with("i18000000000042")));
        }
        assert_eq!(generator.generate_id(1_800_000_001, 7), "i180000000100420007");
    }
}
