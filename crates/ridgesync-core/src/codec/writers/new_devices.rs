//! Devices on their first appearance in a stream.

use crate::codec::entropy::counts::DenseCounts;
use crate::codec::entropy::mixer::{Guess, Mixer};
use crate::codec::entropy::numbers::{BitModel, SignedModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, DeviceCounts, DeviceId, DotSet};

/// A device that is new to the stream is coded as a block of those in `from`, and an index in the block.
const BLOCK_LENGTH: usize = 32;

#[derive(Default)]
pub struct NewDeviceModel {
    is_in_from: BitModel,
    is_next: BitModel,
    /// [`DotSet::count_by_device`] of `from`, and whether each of those devices has been named.
    counts: Option<DeviceCounts>,
    is_named: Vec<bool>,
    next_index: usize,
    blocks: DenseCounts,
    mixer: Mixer<1, 0>,
    previous_device: u64,
    devices: SignedModel,
}

impl NewDeviceModel {
    /// Codes `id`, and also returns its entry count in `from`.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        id: DeviceId,
        from: &DotSet,
    ) -> Result<(DeviceId, u32), DecodeError> {
        let counts = self.counts.get_or_insert_with(|| from.count_by_device()).as_slice();
        let index = counts.binary_search_by_key(&id, |(device, _)| *device).ok();
        if counts.is_empty() || !self.is_in_from.code(coder, index.is_some()) {
            self.previous_device = self.devices.code_relative(coder, id.0.into(), self.previous_device);
            return Ok((DeviceId(self.previous_device as u32), 0));
        }
        self.is_named.resize(counts.len(), false);
        let mut index = index.unwrap_or(0);
        if self.next_index < counts.len() && self.is_next.code(coder, index == self.next_index) {
            index = self.next_index;
        } else {
            let symbol = ((index / BLOCK_LENGTH) as u32, counts.len().div_ceil(BLOCK_LENGTH) as u32);
            let guess =
                Some(Guess { symbol: (self.next_index.saturating_sub(1) / BLOCK_LENGTH) as u32, class: 0 });
            let start = self.mixer.code(coder, symbol, [&mut self.blocks], [], guess) as usize * BLOCK_LENGTH;
            let mut weights = [0; BLOCK_LENGTH];
            for (candidate, weight) in (start..counts.len()).zip(&mut weights) {
                let activity = get_width(counts[candidate].1, 16).pow(2) as u32 + 2;
                *weight = u32::from(!self.is_named[candidate]) * activity;
            }
            index = start + code_weighted(coder, index.wrapping_sub(start), &weights)?;
        }
        (self.is_named[index], self.next_index) = (true, index + 1);
        let (device, count) = counts[index];
        Ok((device, count.min(u32::MAX.into()) as u32))
    }
}

/// Codes `index` with a probability in proportion to its weight.
fn code_weighted<C: Coder>(coder: &mut C, index: usize, weights: &[u32]) -> Result<usize, DecodeError> {
    let part = coder.divide_interval(weights.iter().sum::<u32>().max(1));
    let mut start = 0;
    for (candidate, &weight) in weights.iter().enumerate() {
        let is_selected = if C::IS_ENCODER { candidate == index } else { part < start + weight };
        if is_selected {
            coder.select_parts(start, weight);
            return Ok(candidate);
        }
        start += weight;
    }
    Err(DecodeError::Malformed("a new device is in a block that has none"))
}
