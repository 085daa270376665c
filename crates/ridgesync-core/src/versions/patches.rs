//! A *patch* turns the bytes of a slot into those of its previous version, which has its key and most of its stamps and values.
//!
//! It is a list of runs: literal bytes with a length prefix, then the length of a copy and, unless that is 0, its offset.

use crate::varint::{Reader, write_prefixed, write_varint};

/// A copy starts with this many equal bytes. Fewer would not pay for its run.
const MIN_COPY_LENGTH: usize = size_of::<u32>();

/// Appends the patch that turns `source` into `target`.
pub(super) fn write_patch(source: &[u8], target: &[u8], output: &mut Vec<u8>) {
    let table_bits = (source.len() * 2).next_power_of_two().ilog2().clamp(8, 20);
    let compute_bucket = |bytes: &[u8]| {
        let word = u32::from_le_bytes(*bytes.first_chunk::<MIN_COPY_LENGTH>()?);
        Some((word.wrapping_mul(0x9e37_79b9) >> (u32::BITS - table_bits)) as usize)
    };
    let mut offsets = vec![0u32; 1 << table_bits];
    for offset in (0..source.len()).rev() {
        compute_bucket(&source[offset..]).into_iter().for_each(|bucket| offsets[bucket] = offset as u32);
    }
    // `aligned` is where `source` continues if the literal bytes have replaced as many.
    let (mut literal_start, mut position, mut aligned) = (0, 0, 0);
    while let Some(bucket) = compute_bucket(&target[position..]) {
        let measure_copy = |offset: usize| {
            let pairs = source.get(offset..).unwrap_or_default().iter().zip(&target[position..]);
            (pairs.take_while(|(left, right)| left == right).count(), offset)
        };
        let (length, offset) = measure_copy(aligned).max(measure_copy(offsets[bucket] as usize));
        if length < MIN_COPY_LENGTH {
            (position, aligned) = (position + 1, aligned + 1);
            continue;
        }
        write_prefixed(output, &target[literal_start..position]);
        write_varint(output, length as u64);
        write_varint(output, offset as u64);
        (literal_start, position, aligned) = (position + length, position + length, offset + length);
    }
    write_prefixed(output, &target[literal_start..]);
    write_varint(output, 0);
}

/// Replaces the contents of `target` by the result of the patch that `bytes` start with.
#[inline]
pub(super) fn apply_patch(source: &[u8], bytes: &[u8], target: &mut Vec<u8>) {
    target.clear();
    visit_runs(bytes, |literal, copy| {
        target.extend_from_slice(literal);
        target.extend_from_slice(&source[copy]);
    });
}

/// The patch that `bytes` start with.
pub(super) fn select_patch(bytes: &[u8]) -> &[u8] {
    &bytes[..visit_runs(bytes, |_, _| {})]
}

/// Calls `visit` with each run of the patch that `bytes` start with. Returns the length of that patch.
#[inline]
fn visit_runs(bytes: &[u8], mut visit: impl FnMut(&[u8], std::ops::Range<usize>)) -> usize {
    const IS_VALID: &str = "write_patch has written the patch";
    let mut reader = Reader::new(bytes);
    loop {
        let (literal, length) =
            (reader.read_prefixed().expect(IS_VALID), reader.read_varint().expect(IS_VALID) as usize);
        let offset = if length == 0 { 0 } else { reader.read_varint().expect(IS_VALID) as usize };
        visit(literal, offset..offset + length);
        if length == 0 {
            return bytes.len() - reader.remaining.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_patch_gives_its_target_and_repeats_no_long_part_of_its_source(
            source in prop::collection::vec(any::<u8>(), 0..2000),
            inserted in prop::collection::vec(any::<u8>(), 0..50),
            bounds: [prop::sample::Index; 2],
        ) {
            let [end, start] = bounds.map(|bound| bound.index(source.len() + 1));
            let (target, mut patch, mut result) = ([&source[..end], &inserted, &source[start..]].concat(), Vec::new(), vec![7]);
            write_patch(&source, &target, &mut patch);
            let followed = [&patch[..], &inserted].concat();
            apply_patch(&source, &followed, &mut result);
            prop_assert_eq!((result, select_patch(&followed)), (target, &patch[..]));
            prop_assert!(patch.len() <= inserted.len() + 40, "the patch has {} bytes", patch.len());
        }
    }
}
