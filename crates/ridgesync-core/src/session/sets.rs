//! Sends each set as a difference from one that both sides already have.
//!
//! Each direction of a session has a few registers, which both sides update in message order. They start
//! from a *baseline* that both stored in an earlier session, so a session's cost follows what differs.

use serde::{Deserialize, Serialize};

use super::wire::{CatchUp, Request, deserialize};
use crate::codec::{StreamContext, decode_dot_set, encode_dot_set};
use crate::state::{compute_hash, serialize};
use crate::store::{StoreReader, Table};
use crate::{BoardSet, DecodeError, Delivery, DeviceId, DotSet};

/// Sets with at most this many ranges are coded without a search for the nearest register.
const SMALL_RANGE_COUNT: usize = 1;

/// The most cuts that one session offers.
const MAX_OFFER_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Register {
    // The first four make up a baseline.
    Cut,
    Unarchived,
    Directory,
    OwnScope,
    Archived,
    Dependencies,
    Boards,
    From,
    Required,
    Dots,
}

const REGISTER_COUNT: usize = Register::Dots as usize + 1;
const BASELINE_REGISTER_COUNT: usize = Register::OwnScope as usize + 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CodedSet {
    /// A register, or `REGISTER_COUNT` for the empty set.
    reference: u8,
    difference: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Registers([DotSet; REGISTER_COUNT]);

impl Registers {
    pub fn from_baseline(baseline: &Baseline) -> Self {
        Self(std::array::from_fn(|index| baseline.0.get(index).cloned().unwrap_or_default()))
    }

    /// The registers that outlast the session, with `cut` as the cut.
    pub fn create_baseline(&self, cut: &DotSet) -> Baseline {
        Baseline(std::array::from_fn(|index| {
            if index == Register::Cut as usize { cut } else { &self.0[index] }.clone()
        }))
    }

    pub fn set(&mut self, register: Register, set: &DotSet) {
        self.0[register as usize] = set.clone();
    }

    pub fn encode(&mut self, register: Register, set: &DotSet) -> CodedSet {
        let (mut reference, mut least_distance) =
            (REGISTER_COUNT, estimate_distance(set, &DotSet::new(), usize::MAX));
        for index in [register as usize].into_iter().chain(0..REGISTER_COUNT) {
            if least_distance == 0 || (set.ranges().len() <= SMALL_RANGE_COUNT && index != register as usize)
            {
                break;
            }
            let distance = estimate_distance(set, &self.0[index], least_distance);
            if distance < least_distance {
                (reference, least_distance) = (index, distance);
            }
        }
        let difference = encode_dot_set(set, self.0.get(reference).unwrap_or(&DotSet::new()));
        self.set(register, set);
        CodedSet { reference: reference as u8, difference }
    }

    pub fn decode(&mut self, register: Register, coded: &CodedSet) -> Result<DotSet, DecodeError> {
        let set = decode_dot_set(
            &coded.difference,
            self.0.get(usize::from(coded.reference)).unwrap_or(&DotSet::new()),
        )?;
        self.set(register, &set);
        Ok(set)
    }
}

/// Roughly the bits that coding `set` against `reference` takes. Stops counting at `limit`.
fn estimate_distance(set: &DotSet, reference: &DotSet, limit: usize) -> usize {
    const NEW_WRITER_BITS: usize = 48;
    const REMOVED_WRITER_BITS: usize = 2;
    if set == reference {
        return 0;
    }
    let (mut others, mut distance) = (reference.ranges().iter().peekable(), 1);
    for range in set.ranges() {
        while others.next_if(|other| other.writer < range.writer).is_some() {
            distance += REMOVED_WRITER_BITS;
        }
        distance += others.next_if(|other| other.writer == range.writer).map_or(NEW_WRITER_BITS, |other| {
            let count_bits =
                |left: u32, right: u32| 2 * (u32::BITS - left.abs_diff(right).leading_zeros()) as usize;
            count_bits(range.first, other.first) + count_bits(range.last, other.last)
        });
        if distance >= limit {
            break;
        }
    }
    distance + others.len() * REMOVED_WRITER_BITS
}

impl<Set> Request<Set> {
    /// Converts each set in wire order, naming the register that it is stored in.
    pub fn map_sets<Output, Error>(
        &self,
        mut convert: impl FnMut(Register, &Set) -> Result<Output, Error>,
    ) -> Result<Request<Output>, Error> {
        Ok(match self {
            Self::CatchUp(request) => Request::CatchUp(CatchUp {
                purpose: request.purpose,
                scope: match request.purpose {
                    super::wire::Purpose::Own => convert(Register::OwnScope, &request.scope)?,
                    _ => convert(Register::Boards, &request.scope)?,
                },
                local_peer_scope: convert(Register::Required, &request.local_peer_scope)?,
                from: convert(Register::From, &request.from)?,
                have: convert(Register::Dots, &request.have)?,
                lead_counts: request.lead_counts.clone(),
                required: convert(Register::Required, &request.required)?,
                dependencies: convert(Register::Dependencies, &request.dependencies)?,
                allows_dictionary: request.allows_dictionary,
                min_coalesced_count: request.min_coalesced_count,
            }),
            Self::Snapshots { boards, active, from, resume_ids, limit } => Request::Snapshots {
                boards: convert(Register::Boards, boards)?,
                active: convert(Register::Boards, active)?,
                from: convert(Register::From, from)?,
                resume_ids: resume_ids.clone(),
                limit: *limit,
            },
            Self::Entries { dots, is_exclusion, limit } => Request::Entries {
                dots: convert(Register::Dots, dots)?,
                is_exclusion: *is_exclusion,
                limit: *limit,
            },
            &Self::Resume { id, frame_count } => Request::Resume { id, frame_count },
            Self::Names { boards, is_exclusion } => {
                Request::Names { boards: convert(Register::Boards, boards)?, is_exclusion: *is_exclusion }
            }
        })
    }
}

/// The first registers of one direction, as both sides stored them.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(super) struct Baseline([DotSet; BASELINE_REGISTER_COUNT]);

impl Baseline {
    /// The writers and boards that the sender's whole entries are likely to name.
    pub fn create_context(&self) -> StreamContext {
        let scope = BoardSet::from_dots(self.0[Register::OwnScope as usize].clone()).unwrap_or_default();
        StreamContext { from: self.0[Register::Cut as usize].clone(), boards: scope.iter().collect() }
    }

    pub fn compute_id(&self) -> u32 {
        compute_hash(self) as u32
    }
}

/// Cuts that an archive has sent to other tablets on the peer's link. A peer that has caught up through one of
/// those names the cut by its hash, instead of listing its difference from an old baseline.
#[derive(Debug, Default)]
pub(super) struct Offers {
    sent: Vec<(u64, DotSet)>,
    received: Vec<u64>,
}

impl Offers {
    /// Returns the hash to send, unless `cut` or too many others have been offered.
    pub fn offer_cut(&mut self, cut: DotSet) -> Option<u64> {
        let hash = compute_hash(&cut);
        let is_new = self.sent.len() < MAX_OFFER_COUNT && self.get_cut(hash).is_err();
        self.sent.extend(is_new.then_some((hash, cut)));
        is_new.then_some(hash)
    }

    pub fn get_cut(&self, hash: u64) -> Result<&DotSet, DecodeError> {
        let offer = self.sent.iter().find(|(offered, _)| *offered == hash);
        offer.map(|(_, cut)| cut).ok_or(DecodeError("the adopted cut was not offered"))
    }

    pub fn receive(&mut self, hash: u64) {
        self.received.extend((self.received.len() < MAX_OFFER_COUNT).then_some(hash));
    }

    /// The hash of `cut`, if the peer has offered it.
    pub fn find_hash(&self, cut: &DotSet) -> Option<u64> {
        (!self.received.is_empty()).then(|| compute_hash(cut)).filter(|hash| self.received.contains(hash))
    }
}

/// The direction whose registers a stored baseline starts.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) enum Direction {
    Outgoing,
    Incoming,
}

/// Reads the stored baselines, newest first. Unreadable ones count as absent, which costs only bytes.
pub(super) fn load_baselines(store: &dyn StoreReader, direction: Direction, peer: DeviceId) -> Vec<Baseline> {
    let bytes =
        store.get_value(Table::Baselines, &serialize(&(direction, peer))).ok().flatten().unwrap_or_default();
    let mut baselines: Vec<Baseline> = Vec::new();
    for differences in deserialize::<Vec<[Vec<u8>; BASELINE_REGISTER_COUNT]>>(&bytes).unwrap_or_default() {
        let mut baseline = baselines.last().cloned().unwrap_or_default();
        for (set, difference) in baseline.0.iter_mut().zip(differences) {
            *set = decode_dot_set(&difference, set).unwrap_or_default();
        }
        baselines.push(baseline);
    }
    baselines
}

/// The delivery that stores `baselines`, each as a difference from the one before.
pub(super) fn store_baselines(direction: Direction, peer: DeviceId, baselines: &[Baseline]) -> Delivery {
    let empty = Baseline::default();
    let encode = |(baseline, previous): (&Baseline, &Baseline)| -> [Vec<u8>; BASELINE_REGISTER_COUNT] {
        std::array::from_fn(|index| encode_dot_set(&baseline.0[index], &previous.0[index]))
    };
    let differences: Vec<_> =
        baselines.iter().zip([&empty].into_iter().chain(baselines)).map(encode).collect();
    Delivery::Cache(serialize(&(direction, peer)), Some(serialize(&differences)))
}
