//! Which entries of one writer a store holds, and in which form. It takes at most a byte for a shared one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use ridgesync_core::{Dot, Entry, EntryRef};

use super::shared_log::{ORIGINAL, Variant, WriterLog};

const ABSENT: u8 = u8::MAX;
const PRIVATE: u8 = u8::MAX - 1;

/// How a store holds an entry.
#[derive(Clone, Debug, PartialEq)]
pub enum StoredEntry {
    Shared(Variant),
    /// The original, trimmed to the slices whose index is a set bit.
    Trimmed(u64),
    Literal(Arc<Entry>),
}

impl StoredEntry {
    /// The smallest form of `entry` outside the shared log, which has `original`.
    pub fn create_private(entry: &Entry, original: EntryRef<'_>) -> Self {
        let mut kept_boards = entry.as_ref().slices().map(|(board, _)| board).peekable();
        let slices = original.slices().zip(0..u64::BITS);
        let mask = slices
            .map(|((board, _), index)| u64::from(kept_boards.next_if_eq(&board).is_some()) << index)
            .sum();
        match trim_entry(original, mask, &mut Vec::with_capacity(entry.body.len())) == entry.as_ref() {
            true => Self::Trimmed(mask),
            false => Self::Literal(Arc::new(entry.as_ref().to_entry())),
        }
    }

    /// The entry, which has `dot`. Its body can be in `buffer`.
    #[inline]
    pub fn read_entry<'a>(&'a self, dot: Dot, log: &'a WriterLog, buffer: &'a mut Vec<u8>) -> EntryRef<'a> {
        match self {
            Self::Shared(variant) => log.get_entry(dot, *variant),
            Self::Trimmed(mask) => trim_entry(log.get_entry(dot, ORIGINAL), *mask, buffer),
            Self::Literal(entry) => Entry::as_ref(entry),
        }
    }
}

#[derive(Clone, Default)]
pub struct WriterIndex {
    /// The sequence numbers from 1 to this one are stored as originals.
    prefix_length: u32,
    /// For each later sequence number: its variant, `ABSENT` or `PRIVATE`.
    codes: Box<[u8]>,
    /// The entries with the code `PRIVATE`, if there are any.
    private: Option<Box<OrdMap<u32, StoredEntry>>>,
}

impl WriterIndex {
    /// The stored entries among `sequences`, ascending.
    #[inline]
    pub fn list_entries(&self, sequences: RangeInclusive<u32>) -> impl Iterator<Item = (u32, StoredEntry)> {
        let end = (*sequences.end()).min(self.prefix_length + self.codes.len() as u32) + 1;
        (*sequences.start()..end).filter_map(|sequence| {
            let code_index = sequence.checked_sub(self.prefix_length + 1);
            match code_index.map_or(ORIGINAL, |index| self.codes[index as usize]) {
                ABSENT => None,
                PRIVATE => Some((sequence, self.private.as_ref()?[&sequence].clone())),
                variant => Some((sequence, StoredEntry::Shared(variant))),
            }
        })
    }

    /// A copy in which each sequence number of `changes`, which ascend, has that entry or none.
    pub fn apply_changes(&self, changes: &[(u32, Option<StoredEntry>)]) -> Self {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else {
            return self.clone();
        };
        let prefix_length = self.prefix_length.min(first - 1);
        let code_count = ((self.prefix_length + self.codes.len() as u32).max(*last) - prefix_length) as usize;
        let (mut codes, mut private) = (Vec::with_capacity(code_count), self.private.clone());
        codes.resize((self.prefix_length - prefix_length) as usize, ORIGINAL);
        codes.extend_from_slice(&self.codes);
        codes.resize(code_count, ABSENT);
        for (sequence, entry) in changes {
            let code = &mut codes[(sequence - prefix_length - 1) as usize];
            if *code == PRIVATE {
                private.get_or_insert_default().remove(sequence);
            }
            *code = match entry {
                None => ABSENT,
                Some(StoredEntry::Shared(variant)) => *variant,
                Some(entry) => {
                    private.get_or_insert_default().insert(*sequence, entry.clone());
                    PRIVATE
                }
            };
        }
        let original_count = codes.iter().take_while(|&&code| code == ORIGINAL).count();
        codes.drain(..original_count);
        private.take_if(|entries| entries.is_empty());
        Self { prefix_length: prefix_length + original_count as u32, codes: codes.into(), private }
    }
}

fn trim_entry<'a>(entry: EntryRef<'_>, mask: u64, buffer: &'a mut Vec<u8>) -> EntryRef<'a> {
    let mut bits = (0..u64::BITS).map(|index| mask >> index & 1 == 1);
    entry.trim_into(buffer, |_| bits.next().unwrap_or(false))
}
