//! The shape of an entry: its slices, the kind of each operation, and the names that it writes.
//!
//! A fleet repeats a few hundred shapes, so a shape is one symbol. A new shape is coded as slice shapes, a
//! new slice shape as signatures, and a new signature as a kind and names. The encoder sorts slices and
//! operations by their shapes, so that the order of boards and items does not multiply the shapes.

use smallvec::SmallVec;

use super::values::{NameSymbol, ValueModel};
use crate::DecodeError;
use crate::codec::entropy::numbers::{BitModel, NumberModel, code_tree};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::entropy::vocabulary::{Interner, Vocabulary};
use crate::codec::limits::{MAX_ELEMENT_COUNT, MAX_PEAK_MEMORY, check_count, check_length};
use crate::items::{Counter, StampedField};
use crate::varint::{Reader, write_prefixed, write_varint};

/// Entries with more slices share a vocabulary.
const MAX_SLICE_CLASS: usize = 4;

/// What an operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// The source half of a move. It implies the destination half, if the entry has it.
    MoveOut,
    /// A create.
    Create,
    /// Sets and adds.
    Update,
    /// The delete of a task.
    DeleteTask,
    /// The delete of a supply.
    DeleteSupply,
    /// A move in whose source slice is not in the entry.
    MoveIn,
    /// A repair. It implies its copies on the boards of its location map.
    Repair,
    /// The delete of a supply, with the sets and adds of its transaction.
    UpdateAndDelete,
}

impl OperationKind {
    /// Every kind, by its number.
    pub const ALL: [Self; 8] = [
        Self::MoveOut,
        Self::Create,
        Self::Update,
        Self::DeleteTask,
        Self::DeleteSupply,
        Self::MoveIn,
        Self::Repair,
        Self::UpdateAndDelete,
    ];
}

/// The shape of one operation.
#[derive(Clone)]
pub struct Signature {
    /// What it does.
    pub kind: OperationKind,
    /// The fields of a create or an update.
    pub fields: SmallVec<[NameSymbol; 4]>,
    /// The counters of a create or an update.
    pub counters: SmallVec<[NameSymbol; 4]>,
}

/// Appends the key by which an encoder finds a signature. The key of a slice shape is its signatures' keys,
/// each with a length prefix, and the key of an entry shape is built likewise from its slices' keys.
#[inline]
pub fn write_signature_key<'a>(
    key: &mut Vec<u8>,
    kind: OperationKind,
    fields: impl ExactSizeIterator<Item = &'a [u8]>,
    counters: impl Iterator<Item = &'a [u8]>,
) {
    key.push(kind as u8);
    write_varint(key, fields.len() as u64);
    fields.chain(counters).for_each(|name| write_prefixed(key, name));
}

/// Symbols of one level, with their meanings.
struct Level<T> {
    /// Only an encoder fills it.
    keys: Interner,
    vocabulary: Vocabulary,
    meanings: Vec<T>,
}

impl<T> Default for Level<T> {
    fn default() -> Self {
        Self { keys: Interner::default(), vocabulary: Vocabulary::default(), meanings: Vec::new() }
    }
}

impl<T> Level<T> {
    /// Codes the symbol of `key`. If it is new, `code_meaning` codes its meaning.
    #[inline]
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        key: &[u8],
        code_meaning: impl FnOnce(&mut C) -> Result<T, DecodeError>,
    ) -> Result<u32, DecodeError> {
        let known = if C::IS_ENCODER { self.keys.find(key) } else { None };
        if let Some(symbol) = self.vocabulary.code(coder, known) {
            return Ok(symbol);
        }
        self.meanings.push(code_meaning(coder)?);
        if C::IS_ENCODER {
            self.keys.push(key);
        }
        Ok(self.meanings.len() as u32 - 1)
    }
}

/// The signatures of one use: operations, or the name lists of payloads or of slots.
#[derive(Default)]
pub struct SignatureModel {
    level: Level<Signature>,
    kinds: [BitModel; 8],
    name_counts: [NumberModel; 2],
    key: Vec<u8>,
    memory_usage: usize,
}

impl SignatureModel {
    /// Codes the signature with `key`, and returns its symbol.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        key: &[u8],
        values: &mut ValueModel,
    ) -> Result<u32, DecodeError> {
        self.level.code(coder, key, |coder| {
            let mut reader = Reader::new(key);
            let kind = code_tree(coder, &mut self.kinds, reader.read_byte().unwrap_or(0).into(), 3);
            let kind = *OperationKind::ALL
                .get(kind as usize)
                .ok_or(DecodeError::Malformed("an operation has an unknown kind"))?;
            let mut signature = Signature { kind, fields: SmallVec::new(), counters: SmallVec::new() };
            self.memory_usage += 100;
            if !matches!(kind, OperationKind::Create | OperationKind::Update | OperationKind::UpdateAndDelete)
            {
                return Ok(signature);
            }
            let field_count = reader.read_varint().unwrap_or(0) as usize;
            let counts = [field_count, split_key(reader.remaining).count() - field_count];
            let mut names = split_key(reader.remaining);
            for (index, list) in [&mut signature.fields, &mut signature.counters].into_iter().enumerate() {
                let mut length = 0;
                for _ in 0..check_count(self.name_counts[index].code_count(coder, counts[index]))? {
                    coder.check_input()?;
                    let name = values.code_name(coder, names.next().unwrap_or_default())?;
                    length += values.get_name(name).len();
                    check_length(length)?;
                    DecodeError::check_limit(
                        "the memory of the names and values",
                        self.memory_usage + values.get_table_memory_usage(),
                        MAX_PEAK_MEMORY,
                    )?;
                    list.push(name);
                }
                self.memory_usage += length + list.len() * 5;
            }
            Ok(signature)
        })
    }

    /// Codes the names of `fields` and `counters`.
    #[inline]
    pub fn code_names<C: Coder>(
        &mut self,
        coder: &mut C,
        fields: &[StampedField<'_>],
        counters: &[Counter<'_>],
        values: &mut ValueModel,
    ) -> Result<&Signature, DecodeError> {
        let (fields, counters) =
            (fields.iter().map(|field| field.name), counters.iter().map(|counter| counter.name));
        self.code_name_lists(coder, fields, counters, values)
    }

    /// Codes the names `fields` and `counters`.
    #[inline]
    pub fn code_name_lists<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        fields: impl ExactSizeIterator<Item = &'a [u8]>,
        counters: impl Iterator<Item = &'a [u8]>,
        values: &mut ValueModel,
    ) -> Result<&Signature, DecodeError> {
        let mut key = std::mem::take(&mut self.key);
        if C::IS_ENCODER {
            key.clear();
            write_signature_key(&mut key, OperationKind::Update, fields, counters);
        }
        let symbol = self.code(coder, &key, values)?;
        self.key = key;
        Ok(self.get(symbol))
    }

    /// The meaning of `symbol`.
    #[inline]
    pub fn get(&self, symbol: u32) -> &Signature {
        &self.level.meanings[symbol as usize]
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage
    }
}

type Symbols = SmallVec<[u32; 4]>;

/// The shapes of entries.
#[derive(Default)]
pub struct ShapeModel {
    /// The signatures that slice shapes consist of.
    pub signatures: SignatureModel,
    slices: Level<Symbols>,
    /// By slice count.
    entries: [Level<Symbols>; MAX_SLICE_CLASS + 1],
    slice_classes: [[BitModel; MAX_SLICE_CLASS]; BitModel::CLASS_COUNT * 2],
    element_counts: [NumberModel; 2],
    memory_usage: usize,
}

impl ShapeModel {
    /// Codes the shape with `key` and `slice_count`, and returns its slice shapes. `is_wide` is the author's
    /// history of entries with more than one slice.
    #[inline]
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (key, slice_count): (&[u8], usize),
        (is_whole, is_wide): (bool, &mut BitModel),
        values: &mut ValueModel,
    ) -> Result<Symbols, DecodeError> {
        let models = &mut self.slice_classes[is_wide.get_class() * 2 + usize::from(is_whole)];
        let mut classes = [1, 2, 3, 0].into_iter().zip(models);
        let class =
            classes.find_map(|(class, model)| model.code(coder, slice_count == class).then_some(class));
        let class = class.unwrap_or(MAX_SLICE_CLASS);
        is_wide.update(class > 1);
        let [slice_counts, operation_counts] = &mut self.element_counts;
        let symbol = self.entries[class].code(coder, key, |coder| {
            let count =
                if class < MAX_SLICE_CLASS { class } else { slice_counts.code_count(coder, slice_count) };
            let mut operation_count = 0;
            let shape = code_list(coder, key, count, |coder, key| {
                let slice = self.slices.code(coder, key, |coder| {
                    let count = operation_counts.code_count(coder, split_key(key).count());
                    self.memory_usage += 100 + count.min(MAX_ELEMENT_COUNT) * 24;
                    code_list(coder, key, count, |coder, key| self.signatures.code(coder, key, values))
                })?;
                operation_count = check_count(operation_count + self.slices.meanings[slice as usize].len())?;
                Ok(slice)
            })?;
            self.memory_usage += 100 + (shape.len() + operation_count) * 24;
            Ok(shape)
        })?;
        Ok(Symbols::from_slice(&self.entries[class].meanings[symbol as usize]))
    }

    /// The signatures of the slice shape `symbol`.
    #[inline]
    pub fn get_slice(&self, symbol: u32) -> &[u32] {
        &self.slices.meanings[symbol as usize]
    }

    /// An estimate of the bytes allocated.
    pub fn get_memory_usage(&self) -> usize {
        self.memory_usage + self.signatures.get_memory_usage()
    }
}

/// Codes the `count` elements of `key`.
fn code_list<C: Coder>(
    coder: &mut C,
    key: &[u8],
    count: usize,
    mut code_element: impl FnMut(&mut C, &[u8]) -> Result<u32, DecodeError>,
) -> Result<Symbols, DecodeError> {
    let mut keys = split_key(key);
    let code_next =
        |_| coder.check_input().and_then(|()| code_element(coder, keys.next().unwrap_or_default()));
    (0..check_count(count)?).map(code_next).collect()
}

fn split_key(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader::new(key);
    std::iter::from_fn(move || reader.read_prefixed().ok())
}
