//! The entries that devices keep for good: which of them the source of a bundle has, and which devices have lost some.
//!
//! A bundle cannot fetch anything. So an import records [`RefillRequest`]s, and each later export answers the open ones.

use serde::{Deserialize, Serialize};

use super::format::{Header, decode_set, encode_set};
use crate::state::{RefillRequest, State};
use crate::{DecodeError, Delivery, DeviceId, DotSet};

/// The most entries without a second copy that an archive assigns to the source of one bundle.
const MAX_ASSIGNED_COUNT: usize = 4_096;

/// Its sets are results of [`encode_set`].
#[derive(Serialize, Deserialize)]
pub(super) struct CustodyHeader {
    /// The own and the pinned entries that a tablet or a gateway has whole.
    kept: Vec<u8>,
    /// The archived entries that the source must keep whole and lacks.
    lost: Vec<u8>,
    /// The device, `time_s` and `dots` of each refill request of another device.
    requests: Vec<(DeviceId, u64, Vec<u8>)>,
}

/// What a [`CustodyHeader`] adds to one device.
pub(super) struct CustodyImport {
    /// They follow the archived cut, and precede the entries.
    pub deliveries: Vec<Delivery>,
    /// The entries that this device takes even if it shows them: it or another device must keep them.
    pub requested_dots: DotSet,
}

impl CustodyHeader {
    pub fn new(state: &State) -> Self {
        let (kept, required) = match state.role().is_archive() {
            true => (DotSet::new(), state.archived().to_dots()),
            false => (state.select_lasting_dots(state.whole()), state.select_lasting_dots(state.archived())),
        };
        let encode_dots = |dots: &DotSet| encode_set(dots, &DotSet::new());
        let requests = state.relay().neighborhood().refill_requests.iter();
        Self {
            kept: encode_dots(&kept),
            lost: encode_dots(&required.difference(state.whole())),
            requests: requests
                .filter(|(device, _)| **device != state.device())
                .map(|(device, request)| (*device, request.time_s, encode_dots(&request.dots)))
                .collect(),
        }
    }
}

impl CustodyImport {
    pub fn decode(header: &Header, state: &State) -> Result<Self, DecodeError> {
        let decode_dots = |bytes: &[u8]| decode_set(bytes, &DotSet::new());
        let requested_dots = state.relay().neighborhood().collect_refill_dots(state.device());
        let mut import = Self { deliveries: Vec::new(), requested_dots };
        let (kept, mut lost) = (decode_dots(&header.custody.kept)?, decode_dots(&header.custody.lost)?);
        for (device, time_s, dots) in &header.custody.requests {
            let dots = decode_dots(dots)?;
            if !header.is_archive {
                import.add_request(*device, RefillRequest { time_s: *time_s, dots }, false, state);
            } else if *device == state.device() {
                let assigned = dots.select_device(header.source);
                import.requested_dots.insert_all(&assigned);
                import.deliveries.push(Delivery::CopiesAssigned(assigned));
            }
        }
        if !header.is_archive {
            // A restored source does not know yet what it has lost.
            let expected = state.archived().intersection(state.whole()).select_device(header.source);
            lost.insert_all(&expected.difference(&kept));
            if state.role().is_archive() {
                lost.insert_all(&import.confirm_copies(header.source, &kept, state));
            }
        }
        import.add_request(header.source, RefillRequest { time_s: header.time_s, dots: lost }, true, state);
        Ok(import)
    }

    fn add_request(&mut self, device: DeviceId, request: RefillRequest, is_direct: bool, state: &State) {
        let neighborhood = state.relay().neighborhood();
        if device != state.device() && neighborhood.accepts_refill_request(device, &request, is_direct) {
            self.requested_dots.insert_all(&request.dots);
            self.deliveries.push(Delivery::RefillRequest(device, request));
        }
    }

    /// Records the second copies of this archive's entries that `holder` has `kept`. Returns the further ones that it is to keep.
    fn confirm_copies(&mut self, holder: DeviceId, kept: &DotSet, state: &State) -> DotSet {
        let (holders, stored) = (state.custody().copy_holders(), state.select_own_dots(kept));
        let added = holders.select_assignable(holder, &stored);
        self.deliveries.extend((!added.is_empty()).then_some(Delivery::CopyHolder(holder, added)));
        self.deliveries.push(Delivery::PeerStores(stored));
        let own = state.select_own_dots(state.archived()).intersection(state.whole());
        let unassigned = holders.select_unassigned(&own).difference(kept);
        holders.get_dots(holder).difference(kept).union(&unassigned.iter().take(MAX_ASSIGNED_COUNT).collect())
    }
}
