//! The sets that one direction of a session has sent last. Each new set is coded against the nearest of them.

use serde::{Deserialize, Serialize};

use super::Baseline;
use crate::codec::{decode_dot_set, encode_dot_set};
use crate::session::wire::{CatchUp, Purpose, Request};
use crate::{DecodeError, DotSet};

/// Sets with at most this many ranges are coded without a search for the nearest register.
const SMALL_RANGE_COUNT: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Register {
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
    /// The last cut of the last response to `CatchUp`, in either direction.
    Reached,
}

const REGISTER_COUNT: usize = Register::Reached as usize + 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CodedSet {
    /// A register, or `REGISTER_COUNT` for the empty set.
    reference: u8,
    difference: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub struct Registers([DotSet; REGISTER_COUNT]);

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

    pub fn get(&self, register: Register) -> &DotSet {
        &self.0[register as usize]
    }

    pub fn set(&mut self, register: Register, set: &DotSet) {
        self.0[register as usize] = set.clone();
    }

    pub fn encode(&mut self, register: Register, set: &DotSet) -> CodedSet {
        let reference = self.find_nearest(register, set);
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

    /// The `reference` of a [`CodedSet`] for `set`. Of equally near registers, `register` comes first.
    fn find_nearest(&self, register: Register, set: &DotSet) -> usize {
        let other_count = if set.count_ranges() <= SMALL_RANGE_COUNT { 0 } else { REGISTER_COUNT };
        let candidates = [register as usize].into_iter().chain(0..other_count);
        if let Some(index) = candidates.clone().find(|&index| !set.is_empty() && self.0[index] == *set) {
            return index;
        }
        let mut nearest = (REGISTER_COUNT, estimate_distance(set, &DotSet::new(), usize::MAX));
        for index in candidates {
            let candidate = (index, estimate_distance(set, &self.0[index], nearest.1));
            nearest = std::cmp::min_by_key(nearest, candidate, |(_, distance)| *distance);
        }
        nearest.0
    }
}

/// Roughly the bits that coding `set` against `reference` takes. Stops counting at `limit`.
fn estimate_distance(set: &DotSet, reference: &DotSet, limit: usize) -> usize {
    const NEW_WRITER_BITS: usize = 48;
    const REMOVED_WRITER_BITS: usize = 2;
    let (mut others, mut distance) = (reference.ranges().peekable(), 0);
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
    distance + others.count() * REMOVED_WRITER_BITS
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
                    Purpose::Own => convert(Register::OwnScope, &request.scope)?,
                    _ => convert(Register::Boards, &request.scope)?,
                },
                local_peer_scope: convert(Register::Required, &request.local_peer_scope)?,
                from: convert(Register::From, &request.from)?,
                have: convert(Register::Dots, &request.have)?,
                lead_counts: request.lead_counts.clone(),
                required: convert(Register::Required, &request.required)?,
                dependencies: convert(Register::Dependencies, &request.dependencies)?,
                allows_dictionary: request.allows_dictionary,
                write_off_digest: request.write_off_digest,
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
