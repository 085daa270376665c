//! The distinct new stamps of a delta, ascending. Their times are dense, so each takes only a few bits.

use super::plan::NONE;
use super::stamps::{StampRole, StampUse};
use crate::codec::entropy::numbers::{BitModel, NumberModel, UnaryModel, get_half_octave};
use crate::codec::entropy::range_coder::Coder;
use crate::types::stamp::TailElement;
use crate::{DecodeError, Dot, Stamp, WriterId};

const PACE_CLASS_COUNT: usize = 24;

/// All of a use that its row depends on, unless its stamp has a tail. Reading the use after the sort would miss the CPU's cache.
struct SortKey {
    bits: u64,
    has_tail: bool,
    is_counter: bool,
    writer: u64,
    sequence: u32,
    /// That of the use.
    index: u32,
}

/// The distinct stamps of `uses`, ascending by time and dot, and for each use the index of its own.
///
/// A counter has no dots, so its stamp takes the row of a version with the same time if there is one.
pub fn build_table(uses: &[StampUse]) -> (Vec<Stamp>, Vec<u32>) {
    let create_key = |(index, StampUse { stamp, role, .. }): (u32, &StampUse)| {
        let Dot { writer, sequence } = stamp.dot().unwrap_or_default();
        let (has_tail, is_counter) = (stamp.has_tail(), *role == StampRole::Counter);
        SortKey { bits: stamp.to_bits(), has_tail, is_counter, writer: writer.0, sequence, index }
    };
    let get_stamp = |key: &SortKey| match key.has_tail {
        true => uses[key.index as usize].stamp,
        false => Stamp::from_bits(key.bits).with_dot(Some(Dot::new(WriterId(key.writer), key.sequence))),
    };
    let mut keys = Vec::from_iter((0..).zip(uses).map(create_key));
    keys.sort_unstable_by_key(|key| key.bits);
    let (mut stamps, mut rows) = (Vec::<Stamp>::with_capacity(uses.len()), vec![NONE; uses.len()]);
    for run in keys.chunk_by_mut(|left, right| left.bits == right.bits) {
        match run.iter().any(|key| key.has_tail) {
            true => {
                run.sort_unstable_by_key(|key| (get_stamp(key), key.is_counter, key.writer, key.sequence))
            }
            false => run.sort_unstable_by_key(|key| (key.is_counter, key.writer, key.sequence)),
        }
        for key in &*run {
            let stamp = get_stamp(key);
            let is_shared = |last: &Stamp| last.is_same_version(&stamp) || (key.is_counter && *last == stamp);
            if !stamps.last().is_some_and(is_shared) {
                stamps.push(stamp);
            }
            rows[key.index as usize] = stamps.len() as u32 - 1;
        }
    }
    (stamps, rows)
}

/// Codes the times of `stamps`, which are ascending and at most `max_count`. A decoder appends them.
pub fn code_times<C: Coder>(
    coder: &mut C,
    stamps: &mut Vec<Stamp>,
    max_count: usize,
) -> Result<(), DecodeError> {
    let count = NumberModel::default().code_count(coder, stamps.len());
    DecodeError::check_limit("the number of distinct stamps", count, max_count)?;
    let (mut gaps, mut counters) = <([UnaryModel<3>; PACE_CLASS_COUNT], [UnaryModel<4>; 4])>::default();
    let (mut has_tail, mut tails) = <([BitModel; 2], [NumberModel; 3])>::default();
    // A moving average of the gaps in seconds, times 256.
    let (mut previous, mut pace) = (Stamp::ZERO, 0u32);
    for index in 0..count {
        coder.check_input()?;
        let source = stamps.get(index).copied().unwrap_or_default();
        let model = &mut gaps[get_half_octave(pace / 16, PACE_CLASS_COUNT - 1)];
        let gap = model.code(coder, source.seconds().wrapping_sub(previous.seconds()));
        pace = pace - pace / 32 + gap.min(u64::from(pace / 32) + 8) as u32 * 8;
        pace = pace.min(1 << 24);
        let base = if gap == 0 { u64::from(previous.counter()) } else { 0 };
        let model = &mut counters[usize::from(gap == 0) * 2 + usize::from(previous.counter() > 0)];
        let counter = base.wrapping_add(model.code(coder, u64::from(source.counter()).wrapping_sub(base)));
        let mut stamp = Stamp::new(previous.seconds().wrapping_add(gap), counter);
        if has_tail[usize::from(previous.has_tail())].code(coder, source.has_tail()) {
            let mut elements = source.list_tail();
            for _ in 0..tails[0].code(coder, source.list_tail().count() as u64) {
                let TailElement { distance_s, counter } = elements.next().unwrap_or_default();
                let element = TailElement {
                    distance_s: tails[1].code(coder, distance_s),
                    counter: tails[2].code(coder, counter),
                };
                stamp = stamp
                    .append(element)
                    .ok_or(DecodeError::Malformed("an element of a stamp is out of range"))?;
            }
        }
        stamps.extend((!C::IS_ENCODER).then_some(stamp));
        previous = stamp;
    }
    Ok(())
}
