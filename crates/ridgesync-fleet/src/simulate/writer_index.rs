//! Which entries of one writer a store holds, and in which variant. It takes at most about a byte for each.

use std::ops::RangeInclusive;

use super::shared_log::{ORIGINAL, Variant};

const ABSENT: u8 = u8::MAX;

/// The code of all variants from this number on.
const ESCAPE: u8 = u8::MAX - 1;

#[derive(Clone, Default)]
pub struct WriterIndex {
    /// The sequence numbers from 1 to this one are stored as originals.
    prefix_length: u32,
    /// For each later sequence number: its variant, `ABSENT` or `ESCAPE`.
    codes: Box<[u8]>,
    /// The sequence number and the variant of each `ESCAPE`. A later row replaces an earlier one.
    escaped: Box<[(u32, Variant)]>,
}

impl WriterIndex {
    /// The stored entries among `sequences`, ascending.
    #[inline]
    pub fn list_variants(&self, sequences: RangeInclusive<u32>) -> impl Iterator<Item = (u32, Variant)> {
        let end = (*sequences.end()).min(self.prefix_length + self.codes.len() as u32) + 1;
        (*sequences.start()..end).filter_map(|sequence| {
            let code_index = sequence.checked_sub(self.prefix_length + 1);
            match code_index.map_or(ORIGINAL as u8, |index| self.codes[index as usize]) {
                ABSENT => None,
                ESCAPE => self.escaped.iter().copied().rfind(|(escaped, _)| *escaped == sequence),
                code => Some((sequence, code.into())),
            }
        })
    }

    /// A copy in which each sequence number of `changes`, which ascend, has that variant or is absent.
    pub fn apply_changes(&self, changes: &[(u32, Option<Variant>)]) -> Self {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else {
            return self.clone();
        };
        let prefix_length = self.prefix_length.min(first - 1);
        let code_count = ((self.prefix_length + self.codes.len() as u32).max(*last) - prefix_length) as usize;
        let (mut codes, mut escaped) = (Vec::with_capacity(code_count), self.escaped.to_vec());
        codes.resize((self.prefix_length - prefix_length) as usize, ORIGINAL as u8);
        codes.extend_from_slice(&self.codes);
        codes.resize(code_count, ABSENT);
        for &(sequence, variant) in changes {
            let code = variant.map_or(ABSENT, |variant| variant.min(ESCAPE.into()) as u8);
            codes[(sequence - prefix_length - 1) as usize] = code;
            escaped.extend(variant.filter(|_| code == ESCAPE).map(|variant| (sequence, variant)));
        }
        let original_count = codes.iter().take_while(|&&code| code == ORIGINAL as u8).count();
        codes.drain(..original_count);
        Self {
            prefix_length: prefix_length + original_count as u32,
            codes: codes.into(),
            escaped: escaped.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_index_matches_a_map(
            batches in vec(btree_map(1..12u32, prop::option::of(prop_oneof![Just(ORIGINAL), 250..260u32]), 0..8), 0..12),
        ) {
            let (mut index, mut model) = (WriterIndex::default(), BTreeMap::new());
            for batch in batches {
                index = index.apply_changes(&Vec::from_iter(batch.clone()));
                model.extend(batch);
                let expected = model.range(2..=10).filter_map(|(sequence, variant)| Some((*sequence, (*variant)?)));
                prop_assert!(index.list_variants(2..=10).eq(expected));
            }
        }
    }
}
