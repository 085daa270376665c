//! Names a slot that the receiver has by the first bits of its key's hash, if that is shorter than its id.
//!
//! The sender does not know which further slots the receiver has. If one of them has the same bits, the frame fails.

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::entropy::numbers::{BitModel, NumberModel, get_width};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::models::id_patterns::extract_pattern;
use crate::codec::shared::dictionary::hash_key;
use crate::items::{BoardMap, ItemKey, Slot, is_generated_id, parse_slice};
use crate::{BoardId, DecodeError, EntryRef};

/// A hash has this many bits more than the board's number of slots. So at most one in 2^19 is ambiguous, which costs a
/// round trip and the rest of the stream.
const MARGIN_BITS: u32 = 19;
/// After this many hashes, the margin grows by a bit each time that their number doubles.
const MIN_DOUBLED_COUNT: u64 = 1 << 12;

/// Assumed for a board that the sender does not store.
const DEFAULT_SLOT_COUNT: usize = 1 << 12;

/// A shorter id takes no more bits than its hash.
const MIN_ID_LENGTH: usize = 6;

/// The hashes of one stream.
pub struct SlotHashModel {
    /// This side's boards.
    boards: BoardMap,
    /// Only a decoder fills it: the slots of each board that a hash has named, ascending by their hashes.
    slots: HashMap<BoardId, Vec<(u64, Slot)>>,
    /// Only an encoder fills it: the hashes of the ids' patterns so far. Numbered ids, except generated ones, are shorter than hashes.
    patterns: HashSet<u64>,
    /// Only an encoder fills it: the hashes of the keys in raw entries. The receiver may have those slots only from such an entry.
    raw_keys: HashSet<u64>,
    hash_count: u64,
    is_hashed: BitModel,
    count_widths: NumberModel,
}

impl SlotHashModel {
    pub fn new(boards: BoardMap) -> Self {
        let (slots, patterns, raw_keys, hash_count, is_hashed, count_widths) = Default::default();
        Self { boards, slots, patterns, raw_keys, hash_count, is_hashed, count_widths }
    }

    /// Records an `entry` that the encoder sends without a model, and whose slots therefore get no rank.
    pub fn record_raw_entry(&mut self, entry: EntryRef<'_>) {
        let operations = entry.slices().flat_map(|(_, slice)| parse_slice(slice));
        self.raw_keys.extend(operations.map(|operation| hash_key(operation.key())));
    }

    /// Codes and returns `key`, which the receiver has on `board` unless it `is_new`. Returns `None` if the caller must code it.
    pub fn code<'a, C: Coder>(
        &'a mut self,
        coder: &mut C,
        key: ItemKey<'a>,
        board: BoardId,
        is_new: bool,
    ) -> Result<Option<ItemKey<'a>>, DecodeError> {
        let is_hashed = C::IS_ENCODER
            && !is_new
            && (self.raw_keys.is_empty() || !self.raw_keys.contains(&hash_key(key)))
            && key.id.len() >= MIN_ID_LENGTH
            && (is_generated_id(key.id) || self.patterns.insert(xxh3_64(&extract_pattern(key.id))));
        if !self.is_hashed.code(coder, is_hashed) {
            return Ok(None);
        }
        let state = self.boards.get(&board);
        let slot_count = state.map_or(DEFAULT_SLOT_COUNT, |state| state.slot_count());
        let count_width = self.count_widths.code(coder, get_width(slot_count as u64, 32) as u64);
        DecodeError::check_limit("the width of a board's slot count", count_width, 32)?;
        self.hash_count += 1;
        let bit_count =
            (count_width as usize + get_width(self.hash_count / MIN_DOUBLED_COUNT, 8)) as u32 + MARGIN_BITS;
        let truncate = |hash: u64| hash >> (64 - bit_count);
        let bits = coder.code_raw_bits(truncate(hash_key(key)), bit_count);
        if C::IS_ENCODER {
            return Ok(Some(key));
        }
        let slots = self.slots.entry(board).or_insert_with(|| {
            let slots = state.into_iter().flat_map(|state| state.slots());
            let mut slots: Vec<_> = slots.map(|slot| (hash_key(slot.key()), slot.clone())).collect();
            slots.sort_unstable_by_key(|(hash, _)| *hash);
            slots
        });
        let start = slots.partition_point(|(hash, _)| truncate(*hash) < bits);
        let mut matches = slots[start..].iter().take_while(|(hash, _)| truncate(*hash) == bits);
        match (matches.next(), matches.next()) {
            (Some((_, slot)), None) => Ok(Some(slot.key())),
            _ => Err(DecodeError::Malformed("a hash matches no slot of its board, or several")),
        }
    }
}
