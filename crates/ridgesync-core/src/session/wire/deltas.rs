//! The messages of epoch deltas. Their bytes travel as [`Response::Slots`](super::Response::Slots).

use serde::{Deserialize, Serialize};

use super::{SetRef, SetVisitor};
use crate::epochs::EpochId;
use crate::state::ArchiveTime;
use crate::{BoardSet, DotSet, Stamp};

/// Lets an archive answer the next request with a delta. That is one on the active boards, or one for snapshots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeltaOffer {
    pub base: Option<OfferedBase>,
    /// The part that the requester has staged.
    pub resumption: Option<DeltaRange>,
}

/// The requester can build its boards at each epoch between its base and its cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferedBase {
    /// The number of entries in the cut of the base.
    pub dot_count: u64,
    /// The boards of the request that the base lacks.
    pub missing_boards: BoardSet,
}

/// All that determines the bytes of a delta, besides its scope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeltaIdentity {
    pub start: DeltaStart,
    pub to_epoch: EpochId,
    pub encoding: DeltaEncoding,
    pub length: u64,
    #[serde(with = "postcard::fixint::le")]
    pub hash: u64,
}

/// The mode of a delta, and its first epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeltaStart {
    /// With the boards that have no base.
    Base(EpochId, BoardSet),
    NoBase(EpochId),
    Join,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeltaEncoding {
    Plain,
    /// With the id of the lexicon and the number of its parts.
    Compact(Option<(u64, u8)>),
}

/// The bytes of a delta from `offset` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeltaRange {
    pub identity: DeltaIdentity,
    pub scope: SetRef<BoardSet>,
    pub offset: u64,
}

/// Opens a delta. Whole entries precede its bytes. After those of a join, `BoardHeads` describe its boards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeltaHeader {
    pub range: DeltaRange,
    /// The cut of the last epoch, its heads, its greatest stamp, and the entries that its versions exclude.
    pub epoch_cut: SetRef<DotSet>,
    #[serde(with = "serde_bytes")]
    pub heads: Vec<u8>,
    pub stamp: Stamp,
    pub exclusions: SetRef<DotSet>,
    pub effect: DeltaEffect,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DeltaEffect {
    CatchUp {
        /// The cut of the epoch, that of the request, and the entries that accompany the delta.
        cut: SetRef<DotSet>,
        /// In the mode base, the cut of the first epoch.
        base_cut: Option<SetRef<DotSet>>,
        /// `cut` has all that an archive had then.
        archive_time: Option<ArchiveTime>,
        /// At most the number of entries that the delta stands for.
        entry_count: u64,
    },
    /// The requested boards of the scope. Snapshots of the request's other boards can follow.
    Join(SetRef<BoardSet>),
}

impl DeltaOffer {
    pub(super) fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        self.resumption.iter_mut().for_each(|range| visitor.visit_boards(&mut range.scope));
    }
}

impl DeltaHeader {
    pub(super) fn visit_sets(&mut self, visitor: &mut impl SetVisitor) {
        visitor.visit_boards(&mut self.range.scope);
        visitor.visit_cut(&mut self.epoch_cut);
        match &mut self.effect {
            DeltaEffect::CatchUp { cut, base_cut, .. } => {
                std::iter::once(cut).chain(base_cut).for_each(|cut| visitor.visit_cut(cut))
            }
            DeltaEffect::Join(boards) => visitor.visit_boards(boards),
        }
        visitor.visit_dots(&mut self.exclusions);
    }
}
