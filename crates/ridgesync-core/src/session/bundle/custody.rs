//! The entries that devices keep for good: which of them the source of a bundle has, and which devices have lost some.
//!
//! A bundle cannot fetch anything. So an import records [`RefillRequest`]s, and each later export answers the open ones. What a
//! source only seems to have lost is in the reply alone, since a bundle that a meeting has overtaken looks the same.

use serde::{Deserialize, Serialize};

use super::format::{Header, decode_set, encode_set};
use crate::state::{RefillRequest, State};
use crate::types::serialization::serialize;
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

/// The source of an imported bundle, and what only a reply to that bundle needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplyTarget {
    /// The device that the reply is for.
    pub device: DeviceId,
    /// The entries that `device` must keep, and that its bundle does not list as kept.
    pub(super) dots: DotSet,
}

impl ReplyTarget {
    /// The bytes for [`ReplyTarget::decode`].
    pub fn encode(&self) -> Vec<u8> {
        serialize(&(self.device, encode_set(&self.dots, &DotSet::new())))
    }

    /// Reads a result of [`ReplyTarget::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match postcard::take_from_bytes::<(DeviceId, &[u8])>(bytes) {
            Ok(((device, dots), [])) => Ok(Self { device, dots: decode_set(dots, &DotSet::new())? }),
            _ => Err(DecodeError::Malformed("the target of a reply does not follow the bundle format")),
        }
    }
}

/// What a [`CustodyHeader`] adds to one device.
pub(super) struct CustodyImport {
    /// They follow the archived cut, and precede the entries.
    pub deliveries: Vec<Delivery>,
    /// The entries that this device takes even if it shows them: it or another device must keep them.
    pub requested_dots: DotSet,
    pub reply_target: ReplyTarget,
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
    /// `answered` is the target of the bundle, if that is a reply to this device.
    pub fn decode(
        header: &Header,
        answered: Option<&ReplyTarget>,
        state: &State,
    ) -> Result<Self, DecodeError> {
        let decode_dots = |bytes: &[u8]| decode_set(bytes, &DotSet::new());
        let requested_dots = state.relay().neighborhood().collect_refill_dots(state.device());
        let reply_target = ReplyTarget { device: header.source, dots: DotSet::new() };
        let mut import = Self { deliveries: Vec::new(), requested_dots, reply_target };
        let mut own_request = answered.map(|target| target.dots.clone()).unwrap_or_default();
        let (kept, mut lost) = (decode_dots(&header.custody.kept)?, decode_dots(&header.custody.lost)?);
        for (device, time_s, dots) in &header.custody.requests {
            let dots = decode_dots(dots)?;
            if !header.is_archive {
                import.add_request(*device, RefillRequest { time_s: *time_s, dots }, false, state);
            } else if *device == state.device() {
                own_request.insert_all(&dots);
            }
        }
        let assigned = own_request.select_device(header.source);
        if header.is_archive && !assigned.is_empty() {
            import.requested_dots.insert_all(&assigned);
            import.deliveries.push(Delivery::CopiesAssigned(assigned));
        }
        if !header.is_archive {
            // A restored source does not know yet what it has lost.
            let expected = state.archived().intersection(state.whole()).select_device(header.source);
            import.reply_target.dots = expected.difference(&kept);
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
        self.reply_target.dots.insert_all(&holders.get_dots(holder).difference(kept));
        unassigned.iter().take(MAX_ASSIGNED_COUNT).collect()
    }
}
