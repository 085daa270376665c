//! A *lexicon*: the words of a fleet's text with their frequencies, which the text model otherwise learns in each stream.
//!
//! It is divided into *parts*, the most frequent words first, and any number of leading parts is usable. Its *manifest*
//! has the hash of each part, and its id is the hash of the manifest. So equal ids imply equal words.

mod model;
mod parts;
mod short_words;
mod training;

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(super) use self::model::LexiconModel;
use self::model::WordTable;
pub use self::parts::{decode_lexicon_part, encode_lexicon_part};
pub use self::training::{TrainingLimits, train_lexicon};
use super::entropy::range_coder::Coder;
use crate::DecodeError;
use crate::types::serialization::serialize;

/// The most parts of a lexicon.
const MAX_PART_COUNT: usize = 64;

/// What identifies a lexicon.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LexiconManifest {
    /// One more than that of the lexicon which it replaces.
    pub generation: u32,
    part_hashes: Vec<u64>,
}

/// The leading parts of a lexicon. Clones share them.
#[derive(Clone)]
pub struct Lexicon {
    contents: Arc<Contents>,
    /// At most the number of parts in `contents`.
    part_count: usize,
}

struct Contents {
    id: u64,
    manifest: LexiconManifest,
    parts: Vec<Bytes>,
    /// It takes about 25 bytes for each word, so it exists only while a stream uses it.
    table: Mutex<Weak<WordTable>>,
}

/// Keeps the table of a lexicon's words in memory, which takes longer to build than a delta takes to assemble.
pub(crate) struct RetainedTable(
    #[expect(dead_code, reason = "only the reference count matters")] Arc<WordTable>,
);

impl Lexicon {
    /// The lexicon of `manifest` with those of `parts` that precede the first invalid one.
    pub fn new(mut manifest: LexiconManifest, parts: impl IntoIterator<Item = Bytes>) -> Self {
        manifest.part_hashes.truncate(MAX_PART_COUNT);
        let parts = manifest.part_hashes.iter().zip(parts).take_while(|(hash, part)| xxh3_64(part) == **hash);
        let parts: Vec<Bytes> = parts.map(|(_, part)| part).collect();
        let (id, part_count) = (xxh3_64(&serialize(&manifest)), parts.len());
        Self { contents: Arc::new(Contents { id, manifest, parts, table: Mutex::default() }), part_count }
    }

    /// The complete lexicon of `parts`.
    pub(super) fn from_parts(generation: u32, parts: Vec<Bytes>) -> Self {
        let part_hashes = parts.iter().map(|part| xxh3_64(part)).collect();
        Self::new(LexiconManifest { generation, part_hashes }, parts)
    }

    /// The hash of its manifest.
    pub fn id(&self) -> u64 {
        self.contents.id
    }

    /// Its manifest.
    pub fn manifest(&self) -> &LexiconManifest {
        &self.contents.manifest
    }

    /// The parts that it has, in their stored form.
    pub fn parts(&self) -> &[Bytes] {
        &self.contents.parts[..self.part_count]
    }

    /// Whether it has every part of its manifest.
    pub fn is_complete(&self) -> bool {
        self.part_count == self.contents.manifest.part_hashes.len()
    }

    /// The same lexicon with at most `part_count` parts.
    pub fn truncate_parts(&self, part_count: usize) -> Self {
        Self { contents: self.contents.clone(), part_count: part_count.min(self.part_count) }
    }

    /// The same lexicon with `part`, unless that is not its next one.
    pub fn append_part(&self, part: Bytes) -> Option<Self> {
        let longer = Self::new(self.manifest().clone(), self.parts().iter().cloned().chain([part]));
        (longer.part_count > self.part_count).then_some(longer)
    }

    pub(crate) fn retain_table(&self) -> RetainedTable {
        RetainedTable(self.load_table())
    }

    fn load_table(&self) -> Arc<WordTable> {
        let mut shared = self.contents.table.lock().unwrap_or_else(PoisonError::into_inner);
        shared.upgrade().unwrap_or_else(|| {
            let table = Arc::new(WordTable::new(&self.contents.parts));
            *shared = Arc::downgrade(&table);
            table
        })
    }
}

impl fmt::Debug for Lexicon {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Lexicon({:016x}, {} parts)", self.id(), self.part_count)
    }
}

/// Codes which lexicon a stream uses. An encoder takes the first of `lexicons`, and a decoder the one with that id.
pub(super) fn code_lexicon<C: Coder>(
    coder: &mut C,
    lexicons: &[Lexicon],
) -> Result<Option<Lexicon>, DecodeError> {
    let source = lexicons.first();
    let part_count = source.map_or(0, |lexicon| lexicon.part_count);
    if coder.code_uniform((part_count > 0).into(), 2) == 0 {
        return Ok(None);
    }
    let part_count = coder.code_index(part_count.wrapping_sub(1), MAX_PART_COUNT)? + 1;
    let id = coder.code_raw_bits(source.map_or(0, Lexicon::id), 64);
    let found = lexicons.iter().find(|lexicon| lexicon.id() == id && lexicon.part_count >= part_count);
    let found =
        found.ok_or(DecodeError::Malformed("a stream uses parts of a lexicon that the receiver lacks"))?;
    Ok(Some(found.truncate_parts(part_count)))
}
