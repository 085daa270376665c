//! The dot of an operation, and those of the versions that it copies.

use smallvec::SmallVec;

use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::writers::{DotModel, VersionContext, WriterModel};
use crate::items::SliceOperation;
use crate::{DecodeError, Dot, Stamp, WriterId};

/// The dot of an operation is that of its entry or none, unless the entry is a reissue.
#[derive(Default)]
pub struct OperationDotModel {
    is_expected: BitModel,
    has_dot: BitModel,
    is_entry_dot: BitModel,
}

impl OperationDotModel {
    /// Codes `dot`. `is_task_write` tells that it is expected to be `entry_dot`.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        dot: Option<Dot>,
        entry_dot: Dot,
        is_task_write: bool,
    ) -> Option<Dot> {
        coder.set_column(Column::VersionReferences);
        let expected = is_task_write.then_some(entry_dot);
        if self.is_expected.code(coder, dot == expected) {
            return expected;
        }
        self.has_dot.code(coder, dot.is_some()).then(|| {
            let dot = dot.unwrap_or_default();
            if self.is_entry_dot.code(coder, dot == entry_dot) {
                return entry_dot;
            }
            Dot::new(
                WriterId(coder.code_raw_bits(dot.writer.0, 64)),
                coder.code_raw_bits(dot.sequence.into(), 32) as u32,
            )
        })
    }
}

/// The stamps other than 0 that `source` lists. A decoder has no source.
#[inline]
pub fn collect_versions(source: Option<&SliceOperation<'_>>) -> SmallVec<[Stamp; 16]> {
    let has_versions = |source: &&SliceOperation<'_>| {
        source.effect.content().is_some() || source.facts.is_some_and(|facts| facts.ended_move != Stamp::ZERO)
    };
    let Some(mut source) = source.filter(has_versions).cloned() else { return SmallVec::new() };
    source.list_versions_mut().map(|stamp| *stamp).filter(|stamp| *stamp != Stamp::ZERO).collect()
}

/// Gives the versions of `operation`, whose times are coded, the dots of `sources`. Those are the result of
/// [`collect_versions`] on an encoder.
#[inline]
pub fn code_versions<C: Coder>(
    coder: &mut C,
    (operation, sources): (&mut SliceOperation<'_>, &[Stamp]),
    context: VersionContext,
    (dots, writers): (&mut DotModel, &mut WriterModel),
) -> Result<(), DecodeError> {
    for (index, stamp) in operation.list_versions_mut().filter(|stamp| **stamp != Stamp::ZERO).enumerate() {
        let source = sources.get(index).copied().unwrap_or_default();
        dots.code(coder, (stamp, source.dot()), context, writers)?;
    }
    Ok(())
}
