//! Board snapshots, in pieces by item id. The models persist across pieces and boards.

use foldhash::HashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::boards::{BoardModel, BoardRole};
use super::item_ids::ItemIdModel;
use super::limits::{
    ELEMENT_OVERHEAD, MAX_ELEMENT_COUNT, MAX_FRAME_CONTENT, MAX_MODEL_MEMORY, MAX_MODELLED_LENGTH,
    check_length,
};
use super::locations::LocationModel;
use super::numbers::{BitModel, NumberModel, SignedModel};
use super::payloads::{FieldStampModel, resolve_field};
use super::range_coder::{Coder, Decoder, Encoder};
use super::shapes::{Kind, SignatureModel, write_signature_key};
use super::slots::{KnownField, KnownFields};
use super::stamps::StoredStampModel;
use super::values::{AmountKind, NameSymbol, ValueModel};
use crate::items::{BoardState, Content, Counter, Slot, SlotData, Tallies, ValueRef};
use crate::{BoardId, DecodeError, DeviceId, Stamp};

/// Writes the pieces of one stream of snapshots.
#[derive(Default)]
pub struct SnapshotEncoder(Option<Box<SlotModel>>);

impl SnapshotEncoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Encodes the slots of `state` from the id `start`, in about `target_length` bytes. Also returns the
    /// first id that is not included.
    pub fn encode_piece(
        &mut self,
        board: BoardId,
        state: &BoardState,
        start: &str,
        target_length: usize,
    ) -> (Vec<u8>, Option<String>) {
        let (mut encoder, mut slots) = (Encoder::new(), state.slots_from(start));
        let result =
            self.0.get_or_insert_default().code_piece(&mut encoder, board, &mut slots, target_length);
        result.expect("code_slot keeps every modelled slot within the decoder's limits");
        (encoder.finish(), slots.next().map(|slot| slot.id().to_owned()))
    }
}

/// Reads the pieces of one stream of snapshots, in order.
#[derive(Default)]
pub struct SnapshotDecoder {
    model: Option<Box<SlotModel>>,
    has_failed: bool,
}

impl SnapshotDecoder {
    /// Starts a stream.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes and validates the next piece, which is of `board`. After an error, every later call fails.
    pub fn decode_piece(&mut self, board: BoardId, bytes: &[u8]) -> Result<BoardState, DecodeError> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(DecodeError("an earlier piece of the stream was malformed"));
        }
        let mut decoder = Decoder::new(bytes);
        let state = self.model.get_or_insert_default().code_piece(&mut decoder, board, &mut [].iter(), 0)?;
        decoder.finish()?;
        self.has_failed = false;
        Ok(state)
    }
}

#[derive(Default)]
struct SlotModel {
    has_slot: [BitModel; 2],
    is_raw: BitModel,
    ids: ItemIdModel,
    id: Vec<u8>,
    previous_id: Vec<u8>,
    values: ValueModel,
    signatures: SignatureModel,
    /// By the hash of their id, the items that have been on several boards: the create stamp and the fields.
    moved_items: HashMap<u64, (Stamp, KnownFields)>,
    moved_field_count: usize,
    is_same_content: BitModel,
    incarnations: StoredStampModel,
    /// By whether the id counts on from the previous one.
    created_stamps: [StoredStampModel; 2],
    /// The last two distinct create stamps, the latest first.
    recent_created: [Stamp; 2],
    /// The greatest stamp so far. Other stamps are coded as ages.
    latest: Stamp,
    field_stamps: FieldStampModel,
    boards: BoardModel,
    /// By whether the item is a supply, has edited fields, or is expected to have moved.
    locations: [LocationModel; 3],
    counter_stamps: [StoredStampModel; 2],
    sum_overflows: SignedModel,
    /// By the number of slices that the slot shows traces of.
    slice_counts: [[NumberModel; 4]; 2],
    balances: [SignedModel; 2],
    is_due: BitModel,
    buffer: Vec<u8>,
}

impl SlotModel {
    /// An encoder takes from `slots` exactly those that it codes.
    fn code_piece<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        board: BoardId,
        slots: &mut impl Iterator<Item = &'a Slot>,
        target_length: usize,
    ) -> Result<BoardState, DecodeError> {
        let (mut state, mut content_length) = (BoardState::default(), 0);
        while content_length < MAX_FRAME_CONTENT {
            coder.check_input()?;
            let source = if content_length == 0 || coder.get_bit_position() / 8 < target_length {
                slots.next()
            } else {
                None
            };
            if !self.has_slot[content_length.min(1)].code(coder, source.is_some()) {
                break;
            }
            if self.get_memory_usage() > MAX_MODEL_MEMORY * 2 {
                *self = Self::default();
            }
            let decoded = self.code_slot(coder, board, source)?;
            content_length +=
                source.or(decoded.as_ref()).map_or(0, |slot| slot.as_bytes().len()) + ELEMENT_OVERHEAD;
            decoded.map(|slot| state.push_slot(slot)).transpose()?;
        }
        Ok(state)
    }

    /// A decoder returns the slot.
    fn code_slot<C: Coder>(
        &mut self,
        coder: &mut C,
        board: BoardId,
        slot: Option<&Slot>,
    ) -> Result<Option<Slot>, DecodeError> {
        let source = slot.map(Slot::parse).unwrap_or_default();
        let is_raw = slot.is_some_and(|slot| {
            slot.as_bytes().len() > MAX_MODELLED_LENGTH
                || source.content.fields.len() + source.counters.len() + source.locations.len()
                    > MAX_ELEMENT_COUNT
                || source.validate().is_err()
                || source.to_slot(board, &mut self.buffer) != *slot
        });
        self.buffer.clear();
        if self.is_raw.code(coder, is_raw) {
            coder.code_raw_bytes(slot.map_or(&[], Slot::as_bytes), &mut self.buffer)?;
            return (!C::IS_ENCODER).then(|| Slot::from_bytes(&self.buffer)).transpose();
        }
        let is_successor = self.code_id(coder, source.id)?;
        let incarnation = self.incarnations.code(coder, source.content.incarnation, &[Stamp(0)], self.latest);
        let id_hash = xxh3_64(&self.id);
        let (created, fields, counter_names) = match self.moved_items.get(&id_hash) {
            Some((created, fields))
                if self.is_same_content.code(coder, {
                    let known_fields = fields.iter().map(|&field| resolve_field(field, &self.values));
                    *created == source.content.created
                        && source.counters.is_empty()
                        && known_fields.eq(source.content.fields.iter().copied())
                }) =>
            {
                (*created, fields.clone(), SmallVec::new())
            }
            _ => self.code_content(coder, &source, is_successor)?,
        };

        let mut edits: SmallVec<[Stamp; 8]> = fields.iter().map(|field| field.stamp).collect();
        let is_foreign = !is_successor || self.moved_items.contains_key(&id_hash);
        let model =
            &mut self.locations[if counter_names.is_empty() { 1 + usize::from(is_foreign) } else { 0 }];
        let locations =
            model.code(coder, &source.locations, (board, created, self.latest), |coder, id| {
                let group = self.boards.find_group(0, DeviceId(0));
                let board = self.boards.code(coder, id, group, BoardRole::Destination)?;
                Ok(self.boards.get_id(board))
            })?;
        edits.extend(locations.iter().map(|location| location.stamp));
        let mut counters: SmallVec<[Counter<'_>; 1]> = SmallVec::new();
        for (index, &name) in counter_names.iter().enumerate() {
            let counter = self.code_counter(
                coder,
                name,
                source.counters.get(index).copied().unwrap_or_default(),
                created,
            );
            edits.push(counter.changed);
            counters.push(counter);
        }
        edits.retain(|stamp| *stamp != created);
        edits.sort_unstable();
        edits.dedup();
        self.latest = self.latest.max(edits.last().copied().unwrap_or(created));

        let mut data = SlotData { id: &self.id, locations, ..SlotData::default() };
        let (is_shown, is_supply) = (data.is_shown(board), !counters.is_empty());
        let slice_counts = &mut self.slice_counts[usize::from(is_supply)][edits.len().min(3)];
        let mut code_balance = |coder: &mut C, index: usize, balance: i64, is_expected: bool| {
            self.balances[index].code_relative(coder, balance as u64, is_expected.into()) as i64
        };
        data.tallies = Tallies {
            slice_count: slice_counts.code(coder, source.tallies.slice_count.wrapping_sub(1)).wrapping_add(1),
            task_balance: code_balance(coder, 0, source.tallies.task_balance, is_shown && !is_supply),
            supply_balance: code_balance(coder, 1, source.tallies.supply_balance, is_shown && is_supply),
        };
        data.is_due = self.is_due.code(coder, source.is_due);
        if data.locations.iter().any(|location| location.board != Some(board) || location.stamp != created) {
            self.moved_field_count += fields.len();
            self.moved_items.insert(id_hash, (created, fields.clone()));
        }
        if C::IS_ENCODER {
            return Ok(None);
        }
        let fields = fields.iter().map(|&field| resolve_field(field, &self.values)).collect();
        data.content = Content { incarnation, created, fields };
        let counters = counters.into_iter().zip(counter_names);
        data.counters =
            counters.map(|(counter, name)| Counter { name: self.values.get_name(name), ..counter }).collect();
        data.validate()?;
        Ok(Some(data.to_slot(board, &mut self.buffer)))
    }

    /// Leaves the id in `self.id`. Returns whether it differs from the previous one only in its last 2 bytes.
    fn code_id<C: Coder>(&mut self, coder: &mut C, id: &[u8]) -> Result<bool, DecodeError> {
        std::mem::swap(&mut self.id, &mut self.previous_id);
        let previous = &self.previous_id[..];
        // Ids ascend, so the previous one predicts each byte until they differ.
        let hash_context = |prefix: &[u8], _| match previous.strip_prefix(prefix) {
            Some(rest) => (rest.len() as u32) << 8 | u32::from(rest.first().copied().unwrap_or(0)),
            None => 0,
        };
        self.ids.code(coder, id, &[previous], hash_context, &mut self.id)?;
        Ok(self.id.len() == previous.len()
            && self.id.starts_with(&previous[..previous.len().saturating_sub(2)]))
    }

    /// Returns the create stamp, the fields and the counter names.
    fn code_content<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SlotData<'_>,
        is_successor: bool,
    ) -> Result<(Stamp, KnownFields, SmallVec<[NameSymbol; 4]>), DecodeError> {
        let model = &mut self.created_stamps[usize::from(is_successor)];
        let created = model.code(coder, source.content.created, &self.recent_created, self.latest);
        if created != self.recent_created[0] {
            self.recent_created = [created, self.recent_created[0]];
        }
        let names = source.content.fields.iter().map(|field| field.name);
        write_signature_key(
            &mut self.buffer,
            Kind::Create,
            names,
            source.counters.iter().map(|counter| counter.name),
        );
        let signature = self.signatures.code(coder, &self.buffer, &mut self.values)?;
        let signature = self.signatures.get(signature);
        let (mut fields, mut length) = (KnownFields::new(), 0);
        for (index, &name) in signature.fields.iter().enumerate() {
            let source = source.content.fields.get(index);
            let value =
                self.values.code_value(coder, name, source.map_or(ValueRef::Null, |field| field.value))?;
            length += self.values.get_field_length(name, value);
            check_length(length)?;
            let field = KnownField { name, value, stamp: source.map_or(created, |field| field.stamp) };
            fields.push(KnownField {
                stamp: self.field_stamps.code(coder, field, &fields, created, self.latest),
                ..field
            });
        }
        Ok((created, fields, signature.counters.clone()))
    }

    /// Codes everything but the name.
    fn code_counter<C: Coder>(
        &mut self,
        coder: &mut C,
        name: NameSymbol,
        source: Counter<'_>,
        created: Stamp,
    ) -> Counter<'static> {
        let initial_stamp =
            self.counter_stamps[0].code(coder, source.initial_stamp, &[created, Stamp(0)], self.latest);
        let initial = self.values.code_amount(coder, name, AmountKind::Initial, source.initial);
        let changed = self.counter_stamps[1].code(coder, source.changed, &[initial_stamp], self.latest);
        let kind = if changed == initial_stamp { AmountKind::Delta } else { AmountKind::Sum };
        let low = self.values.code_amount(coder, name, kind, source.sum as i64);
        let high = self.sum_overflows.code(coder, (source.sum.wrapping_sub(low.into()) >> 64) as i64);
        Counter {
            name: &[],
            initial_stamp,
            initial,
            changed,
            sum: (i128::from(high) << 64).wrapping_add(low.into()),
        }
    }

    fn get_memory_usage(&self) -> usize {
        self.values.get_memory_usage()
            + self.ids.get_memory_usage()
            + self.signatures.get_memory_usage()
            + self.boards.get_memory_usage()
            + self.moved_items.len() * 160
            + self.moved_field_count * 16
    }
}
