//! An item in the middle of a transaction, and the limits on its size.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::limits::{MAX_COUNTER_COUNT, MAX_FIELD_COUNT, MAX_ITEM_LENGTH, MAX_NAME_LENGTH, MAX_VALUE_LENGTH};
use super::merge::find_or_insert;
use super::value::to_str;
use super::{Amount, Content, Effect, Field, ItemKind, OperationError, Slot, StampedField, ValueRef};
use crate::{BoardId, Stamp};

/// An item after some operations of a transaction.
pub(super) struct Draft<'a> {
    /// The boards that showed it before the transaction. Empty if the transaction created it.
    pub origins: SmallVec<[BoardId; 1]>,
    id: &'a str,
    stamp: Stamp,
    /// The fields that the transaction wrote have `stamp`.
    content: Content<'a>,
    counters: BTreeMap<&'a [u8], DraftCounter>,
    initial_size: Size,
}

#[derive(Clone, Copy, Default)]
struct DraftCounter {
    before: i128,
    /// `None` if the transaction has not named the counter.
    delta: Option<i128>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    field_count: usize,
    counter_count: usize,
    length: usize,
}

impl<'a> Draft<'a> {
    pub fn new(id: &'a str, stamp: Stamp) -> Self {
        let (origins, content, counters, initial_size) = Default::default();
        Self { origins, id, stamp, content, counters, initial_size }
    }

    pub fn from_slot(id: &'a str, stamp: Stamp, board: BoardId, slot: &'a Slot) -> Self {
        let data = slot.parse();
        let mut draft = Self { content: data.content, ..Self::new(id, stamp) };
        draft.origins.push(board);
        for counter in data.counters {
            draft.counters.insert(counter.name, DraftCounter { before: counter.exact_value(), delta: None });
        }
        draft.initial_size = draft.measure_size();
        draft
    }

    pub fn kind(&self) -> ItemKind {
        if self.counters.is_empty() { ItemKind::Task } else { ItemKind::Supply }
    }

    pub fn set_field(&mut self, name: &'a str, value: ValueRef<'a>) -> Result<(), OperationError> {
        let id = self.id;
        check_limit(name.len(), MAX_NAME_LENGTH, || format!("item {id:?}: field name length"))?;
        match value {
            ValueRef::Text(text) => {
                check_limit(text.len(), MAX_VALUE_LENGTH, || format!("item {id:?}: field {name:?} length"))?;
            }
            ValueRef::Float(bits) if !f64::from_bits(bits).is_finite() => {
                let number = f64::from_bits(bits);
                let message = format!("item {id:?}: field {name:?} is {number}: expected a finite number");
                return Err(OperationError::InvalidRequest(message));
            }
            _ => {}
        }
        let field = StampedField { name: name.as_bytes(), stamp: self.stamp, value };
        *find_or_insert(&mut self.content.fields, field).0 = field;
        Ok(())
    }

    /// Refuses an addition that leaves the count outside 64 bits, unless it moves the count towards them.
    pub fn add_to_counter(&mut self, name: &'a str, delta: i64) -> Result<(), OperationError> {
        let id = self.id;
        check_limit(name.len(), MAX_NAME_LENGTH, || format!("item {id:?}: counter name length"))?;
        let counter = self.counters.entry(name.as_bytes()).or_default();
        let total_delta = counter.delta.get_or_insert(0);
        *total_delta += i128::from(delta);
        let value = counter.before.saturating_add(*total_delta);
        if value.signum() == delta.signum().into() {
            narrow_count(value, || format!("item {id:?}: counter {name:?} value"))?;
        }
        Ok(())
    }

    /// Absorbs the copy of the same task that a move's destination shows. Returns false if it is a supply,
    /// or if the transaction created either copy.
    pub fn merge_duplicate(&mut self, duplicate: Self) -> bool {
        if duplicate.kind() == ItemKind::Supply || duplicate.origins.is_empty() || self.origins.is_empty() {
            return false;
        }
        let Content { incarnation, created, fields } = duplicate.content;
        self.content.merge(incarnation, created, fields);
        self.origins.extend(duplicate.origins);
        self.initial_size = self.measure_size();
        true
    }

    /// Checks the limits on one item. An item that concurrent writes took above one may stay there.
    pub fn check_size(&self) -> Result<(), OperationError> {
        let (size, initial) = (self.measure_size(), self.initial_size);
        for (value, initial_value, limit, parameter) in [
            (size.field_count, initial.field_count, MAX_FIELD_COUNT, "field count"),
            (size.counter_count, initial.counter_count, MAX_COUNTER_COUNT, "counter count"),
            (size.length, initial.length, MAX_ITEM_LENGTH, "total length of fields"),
        ] {
            if value > initial_value {
                check_limit(value, limit, || format!("item {:?}: {parameter}", self.id))?;
            }
        }
        Ok(())
    }

    pub fn to_create(&self) -> Effect<'a> {
        let fields = self.written_fields().filter(|field| field.value != ValueRef::Null).collect();
        // `add_to_counter` kept each count of a new item within 64 bits.
        let counters = self.deltas().map(|(name, value)| Amount { name, value: value as i64 }).collect();
        Effect::Create { fields, counters }
    }

    /// The incarnation and the effect, or `None` if nothing was written.
    pub fn to_update(&self) -> Result<Option<(Stamp, Effect<'a>)>, OperationError> {
        let fields: SmallVec<_> = self.written_fields().collect();
        let mut deltas = SmallVec::new();
        for (name, delta) in self.deltas() {
            let describe = || format!("item {:?}: sum of deltas on counter {:?}", self.id, to_str(name));
            deltas.push(Amount { name, value: narrow_count(delta, describe)? });
        }
        let is_empty = fields.is_empty() && deltas.is_empty();
        Ok((!is_empty).then_some((self.content.incarnation, Effect::Update { fields, deltas })))
    }

    /// The incarnation and the effect of a move to `board`, whose slot is `destination`.
    pub fn to_move_in(&self, board: BoardId, destination: Option<&'a Slot>) -> (Stamp, Effect<'a>) {
        let Content { mut incarnation, created, mut fields } = self.content.clone();
        if let Some(previous) = destination.map(Slot::parse)
            && let Some(location) = previous.location()
        {
            let has_left = location.board != Some(board);
            // The slot holds an earlier item with this id, which the task's creator could not see, or which
            // this transaction removed. Its values must not show.
            let is_earlier_item =
                if has_left { location.stamp < created } else { !self.origins.contains(&board) };
            let needs_incarnation = previous.content.incarnation > incarnation || !has_left;
            if !previous.counters.is_empty() || (is_earlier_item && needs_incarnation) {
                incarnation = self.stamp;
            } else if is_earlier_item && previous.content.incarnation == incarnation {
                // Unlike a new incarnation, tombstones keep the edits that are concurrent with this move.
                for field in previous.content.fields {
                    find_or_insert(
                        &mut fields,
                        StampedField { stamp: created, value: ValueRef::Null, ..field },
                    );
                }
            }
        }
        (incarnation, Effect::MoveIn { created, fields })
    }

    fn written_fields(&self) -> impl Iterator<Item = Field<'a>> {
        (self.content.fields.iter().filter(|field| field.stamp == self.stamp))
            .map(|field| Field { name: field.name, value: field.value })
    }

    fn deltas(&self) -> impl Iterator<Item = (&'a [u8], i128)> {
        self.counters.iter().filter_map(|(&name, counter)| Some((name, counter.delta?)))
    }

    fn measure_size(&self) -> Size {
        let mut size = Size { counter_count: self.counters.len(), ..Size::default() };
        for field in &self.content.fields {
            size.field_count += usize::from(field.value != ValueRef::Null);
            size.length +=
                field.name.len() + if let ValueRef::Text(text) = field.value { text.len() } else { 8 };
        }
        size
    }
}

/// Fails if `value` exceeds `limit`. `describe` names the parameter.
pub(super) fn check_limit(
    value: usize,
    limit: usize,
    describe: impl FnOnce() -> String,
) -> Result<(), OperationError> {
    if value <= limit {
        return Ok(());
    }
    Err(OperationError::LimitExceeded { parameter: describe(), value: value as i128, limit: limit as i128 })
}

fn narrow_count(value: i128, describe: impl FnOnce() -> String) -> Result<i64, OperationError> {
    let limit = if value < 0 { i64::MIN } else { i64::MAX }.into();
    i64::try_from(value).map_err(|_| OperationError::LimitExceeded { parameter: describe(), value, limit })
}
