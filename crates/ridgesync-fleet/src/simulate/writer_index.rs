//! Which entries of one writer a store holds, and in which form. It takes at most a byte for a shared one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use ridgesync_core::{Entry, EntryRef};

use super::shared_log::WriterLog;

// A lower code is the mask of a trimmed entry.
const ORIGINAL: u8 = u8::MAX - 2;
const PRIVATE: u8 = u8::MAX - 1;
const ABSENT: u8 = u8::MAX;

/// How a store holds an entry.
#[derive(Clone, Debug, PartialEq)]
pub enum StoredEntry {
    Original,
    /// The original, trimmed to the slices whose index is a set bit.
    Trimmed(u64),
    Literal(Arc<Entry>),
}

impl StoredEntry {
    /// The smallest form of `entry`, whose dot has `original`. It overwrites `buffer`.
    pub fn new(entry: EntryRef<'_>, original: EntryRef<'_>, buffer: &mut Vec<u8>) -> Self {
        if entry == original {
            return Self::Original;
        }
        let mut kept_boards = entry.slices().map(|(board, _)| board).peekable();
        let slices = original.slices().zip(0..u64::BITS);
        let bits =
            slices.map(|((board, _), index)| u64::from(kept_boards.next_if_eq(&board).is_some()) << index);
        let trimmed = Self::Trimmed(bits.sum());
        if trimmed.read_entry(original, buffer) == entry {
            trimmed
        } else {
            Self::Literal(Arc::new(entry.to_entry()))
        }
    }

    /// The entry, whose dot has `original`. Its body can be in `buffer`.
    #[inline]
    pub fn read_entry<'a>(&'a self, original: EntryRef<'a>, buffer: &'a mut Vec<u8>) -> EntryRef<'a> {
        match self {
            Self::Original => original,
            Self::Trimmed(mask) => {
                let mut bits = (0..u64::BITS).map(|index| mask >> index & 1 == 1);
                original.trim_into(buffer, |_| bits.next().unwrap_or(false))
            }
            Self::Literal(entry) => Entry::as_ref(entry),
        }
    }
}

#[derive(Clone)]
pub struct WriterIndex {
    pub log: Arc<WriterLog>,
    /// The sequence numbers from 1 to this one are stored as originals.
    prefix_length: u32,
    /// For each later sequence number: a mask, `ORIGINAL`, `PRIVATE` or `ABSENT`.
    codes: Box<[u8]>,
    /// The entries with the code `PRIVATE`, if there are any.
    private: Option<Box<OrdMap<u32, StoredEntry>>>,
}

impl WriterIndex {
    pub fn new(log: Arc<WriterLog>) -> Self {
        Self { log, prefix_length: 0, codes: Box::default(), private: None }
    }

    /// The stored entries among `sequences`, ascending.
    #[inline]
    pub fn list_entries(&self, sequences: RangeInclusive<u32>) -> impl Iterator<Item = (u32, StoredEntry)> {
        let end = (*sequences.end()).min(self.prefix_length + self.codes.len() as u32) + 1;
        (*sequences.start()..end).filter_map(|sequence| {
            let code_index = sequence.checked_sub(self.prefix_length + 1);
            match code_index.map_or(ORIGINAL, |index| self.codes[index as usize]) {
                ABSENT => None,
                PRIVATE => Some((sequence, self.private.as_ref()?[&sequence].clone())),
                ORIGINAL => Some((sequence, StoredEntry::Original)),
                mask => Some((sequence, StoredEntry::Trimmed(mask.into()))),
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
                Some(StoredEntry::Original) => ORIGINAL,
                Some(StoredEntry::Trimmed(mask)) if *mask < ORIGINAL.into() => *mask as u8,
                Some(entry) => {
                    private.get_or_insert_default().insert(*sequence, entry.clone());
                    PRIVATE
                }
            };
        }
        let original_count = codes.iter().take_while(|&&code| code == ORIGINAL).count();
        codes.drain(..original_count);
        private.take_if(|entries| entries.is_empty());
        Self {
            log: self.log.clone(),
            prefix_length: prefix_length + original_count as u32,
            codes: codes.into(),
            private,
        }
    }
}
