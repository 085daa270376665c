//! The dependencies of whole entries.
//!
//! After many concurrent writes, the next entry of each author names nearly the same dots. So a long list is coded as its
//! difference from the previous long list of the stream.

use super::{DEPENDENCY, WriterIndex, WriterModel};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, NumberModel};
use crate::codec::entropy::range_coder::Coder;
use crate::{DecodeError, Dot};

/// The fewest dots of a long list.
const MIN_LONG_COUNT: usize = 8;

/// The latest long list of dependencies.
#[derive(Default)]
pub(super) struct LongList {
    dots: Vec<Dot>,
    is_base: BitModel,
    removed_counts: NumberModel,
    /// The kept dots before each removed one.
    kept_counts: NumberModel,
}

impl LongList {
    pub fn count_dots(&self) -> usize {
        self.dots.len()
    }

    /// Codes which of its dots `dependencies` has, and returns those. Returns none unless `dependencies` ascends, and they are
    /// most of both lists.
    fn code_kept_dots<C: Coder>(
        &mut self,
        coder: &mut C,
        dependencies: &[Dot],
    ) -> Result<Vec<Dot>, DecodeError> {
        let is_removed =
            |index: &usize| C::IS_ENCODER && dependencies.binary_search(&self.dots[*index]).is_err();
        let removed = Vec::from_iter((0..self.dots.len()).filter(is_removed));
        let is_ascending = |dots: &[Dot]| dots.is_sorted_by(|left, right| left < right);
        let is_base = is_ascending(dependencies)
            && is_ascending(&self.dots)
            && 2 * (self.dots.len() - removed.len()) > self.dots.len().max(dependencies.len());
        if self.dots.is_empty() || !self.is_base.code(coder, is_base) {
            return Ok(Vec::new());
        }
        let (mut kept, mut start) = (Vec::new(), 0);
        for position in 0..self.removed_counts.code_count(coder, removed.len()) {
            let kept_count = removed.get(position).map_or(0, |index| index - start);
            let end = start.saturating_add(self.kept_counts.code_count(coder, kept_count));
            if end >= self.dots.len() {
                return Err(DecodeError::Malformed("a removed dependency is outside the previous list"));
            }
            kept.extend_from_slice(&self.dots[start..end]);
            start = end + 1;
        }
        kept.extend_from_slice(&self.dots[start..]);
        Ok(kept)
    }
}

impl WriterModel {
    /// Codes the dependencies of an entry of `author`, and leaves them in `dependencies`.
    pub fn code_dependencies<C: Coder>(
        &mut self,
        coder: &mut C,
        author: WriterIndex,
        dependencies: &mut Vec<Dot>,
        max_count: usize,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Dependencies);
        let has_history = self.devices[author as usize].dependencies.total() > 0;
        let count = self.dependency_counts[usize::from(has_history)].code_count(coder, dependencies.len());
        DecodeError::check_limit("the dependency count of an entry", count, max_count)?;
        if count < MIN_LONG_COUNT {
            dependencies.resize(count, Dot::default());
            return self.code_each_dependency(coder, author, dependencies);
        }
        let kept = self.long_list.code_kept_dots(coder, dependencies)?;
        DecodeError::check_limit("the count of an entry's repeated dependencies", kept.len(), count)?;
        dependencies.retain(|dot| kept.binary_search(dot).is_err());
        dependencies.resize(count - kept.len(), Dot::default());
        self.code_each_dependency(coder, author, dependencies)?;
        if !kept.is_empty() {
            dependencies.extend(kept);
            dependencies.sort();
        }
        self.long_list.dots.clone_from(dependencies);
        Ok(())
    }

    fn code_each_dependency<C: Coder>(
        &mut self,
        coder: &mut C,
        author: WriterIndex,
        dependencies: &mut [Dot],
    ) -> Result<(), DecodeError> {
        for dependency in dependencies {
            coder.check_input()?;
            let mut counts = std::mem::take(&mut self.devices[author as usize].dependencies);
            let cell_count = counts.cells().len();
            let index = self.code_device(
                coder,
                dependency.writer.device(),
                (DEPENDENCY, false),
                (&mut counts, None),
            )?;
            self.cell_count += counts.cells().len().saturating_sub(cell_count);
            self.devices[author as usize].dependencies = counts;
            let run_index = self.code_run(coder, index, dependency.writer, DEPENDENCY)?;
            let device = &mut self.devices[index as usize];
            let writer = &mut device.runs[run_index];
            let context = if writer.dependency_sequence > writer.sequence {
                2
            } else {
                usize::from(device.delivered_sum > 0.0)
            };
            let base = writer.sequence.max(writer.dependency_sequence);
            let sequence = self.dependency_offsets[context].code_relative(
                coder,
                dependency.sequence.into(),
                base.into(),
            );
            writer.dependency_sequence = sequence as u32;
            *dependency = Dot::new(writer.id, sequence as u32);
        }
        Ok(())
    }
}
