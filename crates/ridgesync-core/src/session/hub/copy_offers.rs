//! The second copies that an archive has offered, and that no device has confirmed yet.

use std::collections::BTreeMap;

use crate::{DeviceId, DotSet};

#[derive(Debug, Default)]
pub struct CopyOffers(BTreeMap<DeviceId, Offer>);

#[derive(Debug)]
struct Offer {
    dots: DotSet,
    /// The open session that has made it, and the wall time at which it did.
    claim: Option<(u64, u64)>,
}

impl CopyOffers {
    /// The members of `candidates` to offer `device` next. Its unconfirmed offer comes first, so that a partial download
    /// resumes. Otherwise they are those that no open session has offered within `timeout_s`.
    pub fn select_available(
        &self,
        device: DeviceId,
        candidates: &DotSet,
        timeout_s: u64,
        wall_s: u64,
    ) -> DotSet {
        let unconfirmed = self.0.get(&device).map(|offer| offer.dots.intersection(candidates));
        unconfirmed.filter(|dots| !dots.is_empty()).unwrap_or_else(|| {
            let is_claimed =
                |offer: &&Offer| offer.claim.is_some_and(|(_, start_s)| start_s.abs_diff(wall_s) < timeout_s);
            let claimed = self.0.values().filter(is_claimed).flat_map(|offer| offer.dots.ranges());
            candidates.difference(&claimed.collect())
        })
    }

    /// Replaces the offer to `device`.
    pub fn record_offer(&mut self, device: DeviceId, dots: DotSet, session_id: u64, wall_s: u64) {
        self.0.insert(device, Offer { dots, claim: Some((session_id, wall_s)) });
    }

    pub fn remove_session(&mut self, session_id: u64) {
        for offer in self.0.values_mut() {
            offer.claim.take_if(|(id, _)| *id == session_id);
        }
    }
}
