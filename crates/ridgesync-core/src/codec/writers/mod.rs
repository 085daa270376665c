//! Dots: the authors of entries, their sequence numbers, and dependencies.

use foldhash::HashMap;

use super::columns::Column;
use super::counts::{DenseCounts, SparseCounts, UNIT};
use super::mixer::{Guess, Mixer};
use super::numbers::{BitModel, NumberModel, SignedModel, get_half_octave, get_width};
use super::range_coder::Coder;
use crate::{DecodeError, Dot, DotSet, WriterId};

/// A writer that is new to the stream is coded as a block of `from`, and an index in the block.
const BLOCK_LENGTH: usize = 32;
/// Writers this close in `from` to a known writer are likelier to appear.
const NEIGHBOR_DISTANCE: usize = 3;
const RATE_DECAY: f32 = 0.995;
const GAP_CLASS_COUNT: usize = 18;

/// The index of a writer in the order of first appearance.
pub type WriterIndex = u32;

/// The writers of a stream.
#[derive(Default)]
pub struct WriterModel {
    from: DotSet,
    writers: Vec<Writer>,
    indices: HashMap<WriterId, WriterIndex>,
    roles: [Role; 2],
    newcomers: NewcomerModel,
    previous_author: Option<WriterIndex>,
    /// The entries so far. It serves as a clock that slows down when the fleet does.
    entry_count: u64,
    /// The last cut that the stream stated, and the value of `entry_count` at that point.
    last_cut: (DotSet, u64),
    /// Over the writers' first entries: the sums of the skipped sequence numbers, and of the clock times the
    /// sequence number in `from`. Their ratio is how long `from` took, on this clock.
    first_gap_sums: (f32, f32),
    gaps: [[SignedModel; GAP_CLASS_COUNT]; 2],
    dependency_counts: [NumberModel; 2],
    dependency_offsets: [SignedModel; 3],
    /// The size of all writers' dependency counts.
    cell_count: usize,
}

#[derive(Default)]
struct Writer {
    id: WriterId,
    /// The sequence number in `from`.
    initial_sequence: u32,
    /// The latest sequence number from an entry or a cut, and the value of `entry_count` then.
    sequence: u32,
    clock: u64,
    /// The last sequence number that a dependency named.
    dependency_sequence: u32,
    /// Decaying sums of its entries in the stream, of those that the stream skipped, and of the clock.
    delivered_sum: f32,
    skipped_sum: f32,
    elapsed_sum: f32,
    dependencies: SparseCounts,
}

impl Writer {
    /// Records that `sequence` was reached at `clock`, through `skipped_count` entries that the stream lacks.
    #[inline]
    fn advance(&mut self, sequence: u32, clock: u64, skipped_count: f32) {
        self.delivered_sum *= RATE_DECAY;
        self.skipped_sum = self.skipped_sum * RATE_DECAY + skipped_count;
        self.elapsed_sum = self.elapsed_sum * RATE_DECAY + (clock - self.clock) as f32;
        (self.sequence, self.clock) = (sequence, clock);
    }

    fn advance_to_cut(&mut self, (cut, clock): &(DotSet, u64)) {
        let sequence = cut.get_prefix_length(self.id).max(self.sequence);
        self.advance(sequence, *clock, (sequence - self.sequence) as f32);
    }
}

/// How writers occur as authors, or in dependencies.
#[derive(Default)]
struct Role {
    is_new: [BitModel; 2],
    frequencies: DenseCounts,
    mixer: Mixer<1, 1>,
    repeat_count: usize,
}

impl WriterModel {
    /// Starts a stream to a receiver that has `from`.
    pub fn new(from: DotSet) -> Self {
        Self { from, ..Self::default() }
    }

    /// Codes the dot of the next entry. Also returns its writer's index, and whether that is the previous one.
    #[inline]
    pub fn code_dot<C: Coder>(
        &mut self,
        coder: &mut C,
        dot: Dot,
    ) -> Result<(Dot, WriterIndex, bool), DecodeError> {
        coder.set_column(Column::Writers);
        let index = self.code_writer(coder, dot.writer, None)?;
        let is_same_writer = self.previous_author.replace(index) == Some(index);
        let repeat_count = &mut self.roles[0].repeat_count;
        *repeat_count = if is_same_writer { (*repeat_count + 1).min(8) } else { *repeat_count / 2 };
        coder.set_column(Column::Sequences);
        Ok((self.code_sequence(coder, index, dot.sequence), index, is_same_writer))
    }

    /// Codes the dependencies of an entry of `author`, and leaves them in `dependencies`.
    pub fn code_dependencies<C: Coder>(
        &mut self,
        coder: &mut C,
        author: WriterIndex,
        dependencies: &mut Vec<Dot>,
        max_count: usize,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Dependencies);
        let has_history = self.writers[author as usize].dependencies.total() > 0;
        let count = self.dependency_counts[usize::from(has_history)].code_count(coder, dependencies.len());
        if count > max_count {
            return Err(DecodeError("the dependencies of an entry exceed MAX_MODELLED_LENGTH"));
        }
        dependencies.resize(count, Dot::default());
        for dependency in dependencies {
            coder.check_input()?;
            let cell_count = self.writers[author as usize].dependencies.cells().len();
            let index = self.code_writer(coder, dependency.writer, Some(author))?;
            self.cell_count +=
                self.writers[author as usize].dependencies.cells().len().saturating_sub(cell_count);
            let writer = &mut self.writers[index as usize];
            let context = if writer.dependency_sequence > writer.sequence {
                2
            } else {
                usize::from(writer.delivered_sum > 0.0)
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

    /// The expected number of entries of `id` since its last one in the stream, if it has had one.
    pub fn predict_growth(&self, id: WriterId) -> Option<f32> {
        self.indices.get(&id).map(|&index| self.predict_gap(&self.writers[index as usize]))
    }

    /// Records that every writer had reached `cut` after the entries so far.
    pub fn record_cut(&mut self, cut: &DotSet) {
        if self.entry_count > 0 {
            self.last_cut = (cut.clone(), self.entry_count);
            self.writers.iter_mut().for_each(|writer| writer.advance_to_cut(&self.last_cut));
        }
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.writers.len() * 200 + self.cell_count * 12
    }

    /// Codes an author, or a writer that `dependent` depends on.
    #[inline]
    fn code_writer<C: Coder>(
        &mut self,
        coder: &mut C,
        id: WriterId,
        dependent: Option<WriterIndex>,
    ) -> Result<WriterIndex, DecodeError> {
        let known = if C::IS_ENCODER { self.indices.get(&id).copied() } else { None };
        let role = &mut self.roles[usize::from(dependent.is_some())];
        let count = self.writers.len() as u32;
        let mut no_context = SparseCounts::default();
        let context =
            dependent.map_or(&mut no_context, |index| &mut self.writers[index as usize].dependencies);
        if count > 0 && !role.is_new[usize::from(role.repeat_count > 1)].code_drifting(coder, known.is_none())
        {
            let guess = self.previous_author.filter(|_| dependent.is_none());
            let guess = guess.map(|symbol| Guess { symbol, class: role.repeat_count });
            return Ok(role.mixer.code(
                coder,
                (known.unwrap_or(0), count),
                [&mut role.frequencies],
                [context],
                guess,
            ));
        }
        role.frequencies.add(count, UNIT * 3 / 4);
        context.observe(count);
        let (id, sequence) = self.newcomers.code(coder, id, &self.from)?;
        let mut writer = Writer { id, initial_sequence: sequence, sequence, ..Writer::default() };
        writer.advance_to_cut(&self.last_cut);
        self.writers.push(writer);
        self.indices.insert(id, count);
        Ok(count)
    }

    /// The entries that a writer commits outside the scope arrive at a steady rate, which its history in the
    /// stream and its sequence number in `from` both indicate.
    #[inline]
    fn predict_gap(&self, writer: &Writer) -> f32 {
        let skipped_share = (writer.skipped_sum + 1.0) / (writer.skipped_sum + writer.delivered_sum + 1.0);
        // The less of a writer the stream skips, the less `from` says about how much.
        let from_duration = (self.first_gap_sums.1 + 1.0) / (self.first_gap_sums.0 + 1e-3);
        let count =
            writer.skipped_sum + skipped_share * skipped_share * (writer.initial_sequence as f32 + 1.0);
        let rate = count / (writer.elapsed_sum + skipped_share * from_duration + 1e-3);
        rate * (self.entry_count - writer.clock) as f32
    }

    #[inline]
    fn code_sequence<C: Coder>(&mut self, coder: &mut C, index: WriterIndex, sequence: u32) -> Dot {
        self.entry_count += 1;
        let mean = self.predict_gap(&self.writers[index as usize]);
        let writer = &mut self.writers[index as usize];
        let is_first = writer.elapsed_sum == 0.0;
        let class = get_half_octave((mean * 16.0) as u32, GAP_CLASS_COUNT - 1);
        let base = if class < GAP_CLASS_COUNT - 2 { 0 } else { mean as u32 };
        let model = &mut self.gaps[usize::from(is_first && base > 0)][class];
        let gap = i64::from(sequence) - i64::from(writer.sequence) - 1;
        let gap = if base == 0 { model.code(coder, gap) } else { model.code_near(coder, gap, base) };
        let skipped_count = gap.clamp(0, 1 << 24) as f32;
        if is_first {
            let exposure = self.entry_count as f32 * (writer.sequence as f32 + 1.0);
            let (skipped_sum, exposure_sum) = self.first_gap_sums;
            self.first_gap_sums = (skipped_sum * 0.98 + skipped_count, exposure_sum * 0.98 + exposure);
        }
        writer.advance(
            writer.sequence.wrapping_add(gap as u32).wrapping_add(1),
            self.entry_count,
            skipped_count,
        );
        writer.delivered_sum += 1.0;
        Dot::new(writer.id, writer.sequence)
    }
}

/// Writers on their first appearance.
#[derive(Default)]
struct NewcomerModel {
    is_in_from: BitModel,
    is_next: BitModel,
    /// Whether each range of `from` has been named.
    is_named: Vec<bool>,
    next_index: usize,
    blocks: DenseCounts,
    mixer: Mixer<1, 0>,
    previous_device: u64,
    devices: SignedModel,
}

impl NewcomerModel {
    /// Codes `id`, and also returns its highest sequence number in `from`.
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        id: WriterId,
        from: &DotSet,
    ) -> Result<(WriterId, u32), DecodeError> {
        let ranges = from.ranges();
        let end = ranges.partition_point(|range| range.writer <= id);
        let index = end.checked_sub(1).filter(|&index| ranges[index].writer == id);
        if ranges.is_empty() || !self.is_in_from.code(coder, index.is_some()) {
            self.previous_device = self.devices.code_relative(coder, id.0 >> 32, self.previous_device);
            return Ok((WriterId(self.previous_device << 32 | coder.code_raw_bits(id.0, 32)), 0));
        }
        self.is_named.resize(ranges.len(), false);
        let mut index = index.unwrap_or(0);
        if self.next_index < ranges.len() && self.is_next.code(coder, index == self.next_index) {
            index = self.next_index;
        } else {
            let symbol = ((index / BLOCK_LENGTH) as u32, ranges.len().div_ceil(BLOCK_LENGTH) as u32);
            let guess =
                Some(Guess { symbol: (self.next_index.saturating_sub(1) / BLOCK_LENGTH) as u32, class: 0 });
            let start = self.mixer.code(coder, symbol, [&mut self.blocks], [], guess) as usize * BLOCK_LENGTH;
            let mut weights = [0; BLOCK_LENGTH];
            for (candidate, weight) in (start..ranges.len()).zip(&mut weights) {
                let neighbors = candidate.saturating_sub(NEIGHBOR_DISTANCE)
                    ..ranges.len().min(candidate + NEIGHBOR_DISTANCE + 1);
                let has_neighbor = self.is_named[neighbors].contains(&true);
                let activity = get_width(ranges[candidate].last.into(), 16).pow(2) as u32 + 2;
                *weight = u32::from(!self.is_named[candidate]) * activity * if has_neighbor { 3 } else { 1 };
            }
            index = start + code_weighted(coder, index.wrapping_sub(start), &weights)?;
        }
        (self.is_named[index], self.next_index) = (true, index + 1);
        Ok((ranges[index].writer, ranges[index].last))
    }
}

/// Codes `index` with a probability in proportion to its weight.
fn code_weighted<C: Coder>(coder: &mut C, index: usize, weights: &[u32]) -> Result<usize, DecodeError> {
    let part = coder.divide_interval(weights.iter().sum::<u32>().max(1));
    let mut start = 0;
    for (candidate, &weight) in weights.iter().enumerate() {
        if if C::IS_ENCODER { candidate == index } else { part < start + weight } {
            coder.select_parts(start, weight);
            return Ok(candidate);
        }
        start += weight;
    }
    Err(DecodeError("a new writer is in a block that has none"))
}
