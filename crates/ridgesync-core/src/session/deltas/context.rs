//! What both sides derive from the identity of a delta.

use crate::codec::Lexicon;
use crate::session::channel::Channel;
use crate::session::wire::deltas::{DeltaEncoding, DeltaStart};
use crate::versions::{DeltaContext, DeltaFormat, DeltaMode};
use crate::{BoardId, BoardSet, DotSet};

/// The values that a [`DeltaContext`] borrows.
pub struct OwnedContext {
    boards: Vec<BoardId>,
    boards_without_base: Vec<BoardId>,
    mode: DeltaMode,
    is_compact: bool,
    lexicon: Option<Lexicon>,
}

impl OwnedContext {
    /// `None` if this side of the session lacks the lexicon of `encoding`.
    pub fn new(
        start: &DeltaStart,
        encoding: DeltaEncoding,
        scope: &BoardSet,
        channel: &Channel,
    ) -> Option<Self> {
        let lexicon = match encoding {
            DeltaEncoding::Compact(Some((id, part_count))) => {
                let own =
                    channel.lexicons.find_own(id).filter(|own| own.parts().len() >= part_count.into())?;
                Some(own.truncate_parts(part_count.into()))
            }
            _ => None,
        };
        let (mode, boards_without_base) = match start {
            DeltaStart::Base(_, boards) => (DeltaMode::Base, boards.intersection(scope).iter().collect()),
            DeltaStart::NoBase(_) => (DeltaMode::NoBase, Vec::new()),
            DeltaStart::Join => (DeltaMode::Join, Vec::new()),
        };
        let is_compact = encoding != DeltaEncoding::Plain;
        Some(Self { boards: scope.iter().collect(), boards_without_base, mode, is_compact, lexicon })
    }

    /// `cut` is that of the last epoch.
    pub fn to_context<'a>(&'a self, cut: &'a DotSet) -> DeltaContext<'a> {
        let format = match self.is_compact {
            true => DeltaFormat::Compact { cut, lexicon: self.lexicon.as_ref(), compresses_paths: true },
            false => DeltaFormat::Plain,
        };
        let Self { boards, boards_without_base, mode, .. } = self;
        DeltaContext { boards, mode: *mode, boards_without_base, format }
    }
}
