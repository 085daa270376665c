//! For each device, which dots of the reference a set lacks, and how many it adds.
//!
//! The devices of the reference come first, in order: runs of unchanged or absent ones, and the change of each
//! other one. The devices that the reference lacks follow. Dots of the reference go as their ranks within their
//! device, so no writer is named.

use std::ops::Range;

use super::MAX_ADDED_RANGE_COUNT;
use crate::codec::entropy::numbers::{BitModel, NumberModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::types::range_list::split_while;
use crate::{DecodeError, DeviceId};

/// The number of contexts for the expected growth of a device.
const GROWTH_CLASS_COUNT: usize = 7;

/// How the dots of one device differ from the reference.
#[derive(Clone, Debug, Default)]
pub struct DeviceChange {
    pub device: DeviceId,
    /// The ranks of the reference's dots that the set lacks: ascending, and not adjacent.
    pub removed: Vec<Range<u64>>,
    pub added_count: u64,
}

impl DeviceChange {
    /// The change that appends to, or truncates, the `known_count` dots of the reference.
    pub fn from_counts(device: DeviceId, known_count: u64, count: u64) -> Self {
        let removed = Vec::from_iter((count < known_count).then_some(count..known_count));
        Self { device, removed, added_count: count.saturating_sub(known_count) }
    }

    /// The `count` of [`DeviceChange::from_counts`], if this is such a change.
    pub fn get_new_count(&self, known_count: u64) -> Option<u64> {
        match &self.removed[..] {
            [] => Some(known_count.saturating_add(self.added_count)),
            [ranks] if ranks.end == known_count && self.added_count == 0 => Some(ranks.start),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Action {
    #[default]
    Change,
    Keep,
    Drop,
}

#[derive(Default)]
pub struct CountModel {
    previous_action: Action,
    is_changed: [BitModel; 3],
    is_dropped: [BitModel; 3],
    run_lengths: [NumberModel; 2],
    is_growth: BitModel,
    /// Decaying sums over changed devices. Their ratio predicts growth from the reference's count.
    growth_sum: f32,
    count_sum: f32,
    growths: [SignedModel; GROWTH_CLASS_COUNT],
    ranks: RankModel,
    added_counts: [NumberModel; 2],
    new_device_count: NumberModel,
    device_gaps: NumberModel,
}

impl CountModel {
    /// Codes `changes`, ascending by device, against the dot counts of the `reference`. A decoder returns them.
    pub fn code_changes<C: Coder>(
        &mut self,
        coder: &mut C,
        changes: &[DeviceChange],
        mut reference: &[(DeviceId, u64)],
    ) -> Result<Vec<DeviceChange>, DecodeError> {
        let mut remaining = reference;
        let is_known = |change: &&DeviceChange| {
            split_while(&mut remaining, |(device, _)| *device < change.device);
            remaining.first().is_some_and(|(device, _)| *device == change.device)
        };
        let (known_changes, new_changes): (Vec<_>, Vec<_>) = changes.iter().partition(is_known);
        let (mut changes, mut decoded) = (&known_changes[..], Vec::new());
        // Where most devices have grown, a growth of 0 is shorter than a run of one unchanged device.
        let mut change_history = 0u32;
        while let Some(&(device, known_count)) = reference.first() {
            let (action, run_length) = find_run(changes, reference);
            let is_dense = change_history.count_ones() > 8 && run_length < 8;
            let is_changed = action == Action::Change || (action == Action::Keep && is_dense);
            change_history =
                change_history.unbounded_shl(if is_changed { 1 } else { run_length.min(32) as u32 })
                    | u32::from(action == Action::Change);
            let previous = self.previous_action as usize;
            if self.is_changed[previous].code(coder, is_changed) {
                self.previous_action = Action::Change;
                let unchanged = &DeviceChange { device, ..DeviceChange::default() };
                let change = if action == Action::Change { changes.split_off_first().copied() } else { None };
                let change = self.code_change(coder, change.unwrap_or(unchanged), known_count)?;
                if !C::IS_ENCODER {
                    decoded.push(change);
                }
                reference = &reference[1..];
                continue;
            }
            let is_dropped = self.is_dropped[previous].code(coder, action == Action::Drop);
            self.previous_action = if is_dropped { Action::Drop } else { Action::Keep };
            let run_length = self.run_lengths[usize::from(is_dropped)].code_count(coder, run_length - 1) + 1;
            DecodeError::check_limit("a run of devices", run_length, reference.len())?;
            let run;
            (run, reference) = reference.split_at(run_length);
            if is_dropped && C::IS_ENCODER {
                changes = &changes[run_length..];
            } else if is_dropped {
                decoded
                    .extend(run.iter().map(|&(device, count)| DeviceChange::from_counts(device, count, 0)));
            }
        }
        self.code_new_devices(coder, &new_changes, &mut decoded)?;
        decoded.sort_by_key(|change| change.device);
        Ok(decoded)
    }

    fn code_change<C: Coder>(
        &mut self,
        coder: &mut C,
        change: &DeviceChange,
        known_count: u64,
    ) -> Result<DeviceChange, DecodeError> {
        let new_count = change.get_new_count(known_count);
        if !self.is_growth.code(coder, new_count.is_some()) {
            let removed = self.ranks.code_ranks(coder, &change.removed, known_count)?;
            let added_count = self.added_counts[0].code(coder, change.added_count);
            return Ok(DeviceChange { device: change.device, removed, added_count });
        }
        let growth = new_count.unwrap_or(0).wrapping_sub(known_count) as i64;
        let count = known_count as f32 + 1.0;
        let mean = count * self.growth_sum / (self.count_sum + 1.0);
        let class = get_width((mean * 2.0) as u64, GROWTH_CLASS_COUNT - 1);
        let model = &mut self.growths[class];
        let growth = model.code_near(coder, growth, if mean < 4.0 { 0 } else { mean as u32 });

        self.growth_sum = self.growth_sum * 0.99 + growth.max(0) as f32;
        self.count_sum = self.count_sum * 0.99 + count;

        Ok(DeviceChange::from_counts(change.device, known_count, known_count.wrapping_add_signed(growth)))
    }

    fn code_new_devices<C: Coder>(
        &mut self,
        coder: &mut C,
        changes: &[&DeviceChange],
        decoded: &mut Vec<DeviceChange>,
    ) -> Result<(), DecodeError> {
        let device_count = self.new_device_count.code_count(coder, changes.len());
        DecodeError::check_limit("the number of new devices in a set", device_count, MAX_ADDED_RANGE_COUNT)?;
        let mut min_device = 0u64;
        for index in 0..device_count {
            coder.check_input()?;
            let (device, count) =
                changes.get(index).map_or((0, 0), |change| (change.device.0, change.added_count));
            let gap = self.device_gaps.code(coder, u64::from(device).wrapping_sub(min_device));
            let device = min_device.saturating_add(gap);
            DecodeError::check_limit("a device of a set", device, DeviceId::MAX.0.into())?;
            let count = self.added_counts[1].code(coder, count);
            if !C::IS_ENCODER {
                decoded.push(DeviceChange::from_counts(DeviceId(device as u32), 0, count));
            }
            min_device = device + 1;
        }
        Ok(())
    }
}

/// Intervals of ranks, from the highest down, since sets differ mostly in their latest members.
#[derive(Default)]
pub struct RankModel {
    interval_counts: NumberModel,
    /// Above the highest interval; after a long gap; after a short one.
    gaps: [NumberModel; 3],
    reaches_start: BitModel,
    lengths: NumberModel,
    decoded_count: usize,
}

impl RankModel {
    /// Codes `ranks`, which are ascending, not adjacent and below `end`. A decoder returns them.
    pub fn code_ranks<C: Coder>(
        &mut self,
        coder: &mut C,
        ranks: &[Range<u64>],
        mut end: u64,
    ) -> Result<Vec<Range<u64>>, DecodeError> {
        let count = self.interval_counts.code_count(coder, ranks.len());
        let (mut decoded, mut context) = (Vec::new(), 0);
        for index in (0..count).rev() {
            coder.check_input()?;
            let interval = ranks.get(index).cloned().unwrap_or_default();
            let min_gap = u64::from(context > 0);
            let gap = self.gaps[context].code(coder, end.wrapping_sub(interval.end).wrapping_sub(min_gap));
            let interval_end = end.saturating_sub(gap).saturating_sub(min_gap);
            let length = if index == 0 && self.reaches_start.code(coder, interval.start == 0) {
                interval_end
            } else {
                self.lengths.code(coder, (interval.end - interval.start).wrapping_sub(1)).wrapping_add(1)
            };
            if !(1..=interval_end).contains(&length) {
                return Err(DecodeError::for_value(
                    "the length of an interval of ranks",
                    length,
                    format_args!("1 to {interval_end}"),
                ));
            }
            DecodeError::check_limit(
                "the number of removed intervals",
                self.decoded_count + 1,
                MAX_ADDED_RANGE_COUNT,
            )?;
            (end, context) = (interval_end - length, 1 + usize::from(gap < 4));
            if !C::IS_ENCODER {
                decoded.push(end..interval_end);
                self.decoded_count += 1;
            }
        }
        decoded.reverse();
        Ok(decoded)
    }
}

/// What happens to the first device of `reference`, and to how many consecutive ones.
fn find_run(changes: &[&DeviceChange], reference: &[(DeviceId, u64)]) -> (Action, usize) {
    let Some(next) = changes.first() else { return (Action::Keep, reference.len()) };
    if next.device > reference[0].0 {
        return (Action::Keep, reference.partition_point(|(device, _)| *device < next.device));
    }
    let is_dropped = |(change, (device, count)): &(&&DeviceChange, &(DeviceId, u64))| {
        change.device == *device && change.get_new_count(*count) == Some(0)
    };
    match changes.iter().zip(reference).take_while(is_dropped).count() {
        0 => (Action::Change, 1),
        length => (Action::Drop, length),
    }
}
