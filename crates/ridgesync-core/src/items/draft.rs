//! An item in the middle of a transaction, and the limits on its size.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use smallvec::{SmallVec, smallvec};

use super::expiry::FINAL_DELETE_FIELD;
use super::limits::{MAX_COUNTER_COUNT, MAX_FIELD_COUNT, MAX_ITEM_LENGTH, MAX_NAME_LENGTH, MAX_VALUE_LENGTH};
use super::merge::find_or_insert;
use super::reserved_names::{
    DEPARTURE_FIELD, Target, format_counter_marker, is_operation_marker, is_version_marker,
};
use super::value::to_str;
use super::write_stamps::WriteStamps;
use super::{
    AbsentField, Address, Amount, Birth, Content, Effect, Field, Item, ItemKind, Location, OperationError,
    Slot, StampedField, ValueRef,
};
use crate::{BoardId, Stamp};

/// An item after some operations of a transaction.
pub(super) struct Draft<'a> {
    /// The id as the operations name it.
    id: &'a str,
    stamp: Stamp,
    pub incarnation: Stamp,
    /// The fields that the transaction wrote have `stamp`.
    content: Content<'a>,
    counters: BTreeMap<&'a [u8], DraftCounter>,
    /// A supply whose create is written off can have no counters.
    has_supply_birth: bool,
    initial_size: Size,
}

#[derive(Clone, Copy, Default)]
struct DraftCounter {
    before: i128,
    /// The value in the transaction's create, if that named the counter.
    initial: Option<i64>,
    /// `None` if the transaction has not added to the counter.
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
        let (incarnation, content, counters, initial_size) = Default::default();
        Self { id, stamp, incarnation, content, counters, has_supply_birth: false, initial_size }
    }

    pub fn from_slot(id: &'a str, stamp: Stamp, slot: &'a Slot) -> Self {
        let mut data = slot.parse();
        data.remove_merge_mark();
        // A move is later than the minimum version of the location.
        data.content.absent.retain(|absent| Target::parse(absent.name) != Some(Target::Location));
        let counters: SmallVec<[_; 1]> =
            data.counters.iter().filter_map(|counter| data.find_shown_counter(counter)).collect();
        let mut draft = Self { incarnation: data.incarnation, content: data.content, ..Self::new(id, stamp) };
        for counter in counters {
            draft.counters.insert(
                counter.name,
                DraftCounter { before: counter.exact_value(), ..DraftCounter::default() },
            );
        }
        draft.has_supply_birth = matches!(data.birth, Birth::Supply { .. });
        draft.initial_size = draft.measure_size();
        draft
    }

    pub fn kind(&self) -> ItemKind {
        if self.counters.is_empty() && !self.has_supply_birth { ItemKind::Task } else { ItemKind::Supply }
    }

    pub fn set_field(&mut self, name: &'a str, value: ValueRef<'a>) -> Result<(), OperationError> {
        let id = self.id;
        check_limit(name.len(), MAX_NAME_LENGTH, || format!("item {id:?}: field name length"))?;
        if name.as_bytes() == FINAL_DELETE_FIELD
            || is_version_marker(name.as_bytes())
            || is_operation_marker(name.as_bytes())
        {
            return Err(OperationError::InvalidRequest(format!(
                "item {id:?}: field name {name:?} is reserved"
            )));
        }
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
        self.write_field(name.as_bytes(), value);
        Ok(())
    }

    fn write_field(&mut self, name: &'a [u8], value: ValueRef<'a>) {
        let field = StampedField::new(name, self.stamp, value);
        self.content.absent.retain(|absent| {
            absent.name != field.name && Target::parse(absent.name) != Some(Target::Field(field.name))
        });
        *find_or_insert(&mut self.content.fields, field).0 = field;
    }

    pub fn write_departure_marker(&mut self) {
        self.write_field(DEPARTURE_FIELD, ValueRef::Null);
    }

    pub fn create_counter(&mut self, name: &'a str, value: i64) -> Result<(), OperationError> {
        *self.open_counter(name)? = DraftCounter { before: value.into(), initial: Some(value), delta: None };
        Ok(())
    }

    /// Refuses an addition that leaves the count outside 64 bits, unless it moves the count towards them. One that
    /// begins the counter also writes the tombstone `marker`.
    pub fn add_to_counter(
        &mut self,
        name: &'a str,
        delta: i64,
        marker: &'a OnceCell<Vec<u8>>,
    ) -> Result<(), OperationError> {
        if !self.counters.contains_key(name.as_bytes()) {
            let marker = marker.get_or_init(|| format_counter_marker(name.as_bytes()));
            self.write_field(marker, ValueRef::Null);
        }
        let id = self.id;
        let counter = self.open_counter(name)?;
        let total_delta = counter.delta.get_or_insert(0);
        *total_delta += i128::from(delta);
        let value = counter.before.saturating_add(*total_delta);
        if value.signum() == delta.signum().into() {
            narrow_count(value, || format!("item {id:?}: counter {name:?} value"))?;
        }
        Ok(())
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

    pub fn to_create(&self) -> Result<Effect<'a>, OperationError> {
        let fields = self.list_created_fields();
        let initial = self
            .counters
            .iter()
            .filter_map(|(&name, counter)| Some(Amount { name, value: counter.initial? }));
        Ok(Effect::Create {
            fields: fields.map(|field| Field { name: field.name, value: field.value }).collect(),
            counters: initial.collect(),
            deltas: self.collect_deltas()?,
        })
    }

    /// The effect, or `None` if nothing was written.
    pub fn to_update(&self) -> Result<Option<Effect<'a>>, OperationError> {
        let written = self.content.fields.iter().filter(|field| field.stamp == self.stamp);
        let fields: SmallVec<_> =
            written.map(|field| Field { name: field.name, value: field.value }).collect();
        let deltas = self.collect_deltas()?;
        Ok((!fields.is_empty() || !deltas.is_empty()).then_some(Effect::Update { fields, deltas }))
    }

    /// The delete that writes `stamps`. It keeps the transaction's writes, since a later move or create can win.
    pub fn to_delete(&self, stamps: &WriteStamps<'_>) -> Result<Effect<'a>, OperationError> {
        if self.kind() == ItemKind::Supply {
            return Ok(match self.to_update()? {
                Some(Effect::Update { fields, deltas }) => Effect::Delete { is_supply: true, fields, deltas },
                _ => Effect::new_delete(true),
            });
        }
        let written = self.content.fields.iter().filter(|field| field.stamp == self.stamp);
        let fields: SmallVec<_> = written
            .map(|field| StampedField::new(field.name, stamps.get_field_stamp(field.name), field.value))
            .collect();
        if fields.is_empty() {
            return Ok(Effect::new_delete(false));
        }
        let content = Content { created: self.content.created, fields, ..Content::default() };
        Ok(Effect::Repair { content, locations: smallvec![Location::new(None, stamps.stamp)] })
    }

    /// The source half of the move to `board` of a new task, whose create writes `stamps` there.
    pub fn to_first_departure(&self, board: BoardId, stamps: &WriteStamps<'_>) -> Effect<'a> {
        let address = Address { stamp: Stamp::ZERO, board };
        let absent = (self.list_created_fields())
            .map(|field| AbsentField { name: field.name, stamp: stamps.get_field_stamp(field.name), address })
            .collect();
        Effect::MoveOut { to: board, content: Content { absent, ..Content::default() } }
    }

    /// The names of the fields that the transaction has written, ascending.
    pub fn list_written_fields(&self) -> impl Iterator<Item = &'a [u8]> {
        self.content.fields.iter().filter(|field| field.stamp == self.stamp).map(|field| field.name)
    }

    pub fn has_additions(&self) -> bool {
        self.counters.values().any(|counter| counter.delta.is_some())
    }

    /// Whether the transaction has added to the counter `name`.
    pub fn adds_to(&self, name: &[u8]) -> bool {
        self.counters.get(name).is_some_and(|counter| counter.delta.is_some())
    }

    /// The source half and the destination half of a move to `board` that writes `stamps`. Absent fields keep their
    /// addresses.
    pub fn to_move(&self, board: BoardId, stamps: &WriteStamps<'_>) -> [Effect<'a>; 2] {
        let (mut content, address) = (self.content.clone(), Address { stamp: stamps.stamp, board });
        for field in &mut content.fields {
            field.arrival = stamps.stamp;
            if field.stamp == self.stamp {
                field.stamp = stamps.get_field_stamp(field.name);
            }
        }
        let absent =
            content.fields.iter().map(|field| AbsentField { name: field.name, stamp: field.stamp, address });
        let departure = Content { absent: absent.collect(), ..Content::default() };
        [Effect::MoveOut { to: board, content: departure }, Effect::MoveIn { content }]
    }

    fn list_created_fields(&self) -> impl Iterator<Item = &StampedField<'a>> {
        self.content
            .fields
            .iter()
            .filter(|field| field.value != ValueRef::Null || is_operation_marker(field.name))
    }

    fn open_counter(&mut self, name: &'a str) -> Result<&mut DraftCounter, OperationError> {
        check_limit(name.len(), MAX_NAME_LENGTH, || format!("item {:?}: counter name length", self.id))?;
        Ok(self.counters.entry(name.as_bytes()).or_default())
    }

    fn collect_deltas(&self) -> Result<SmallVec<[Amount<'a>; 2]>, OperationError> {
        let deltas = self.counters.iter().filter_map(|(&name, counter)| Some((name, counter.delta?)));
        let narrow_delta = |(name, delta)| {
            let describe = || format!("item {:?}: sum of deltas on counter {:?}", self.id, to_str(name));
            Ok(Amount { name, value: narrow_count(delta, describe)? })
        };
        deltas.map(narrow_delta).collect()
    }

    fn measure_size(&self) -> Size {
        Size::new(self.content.fields.iter().map(|field| (field.name, field.value)), self.counters.len())
    }
}

impl Size {
    fn new<'a>(fields: impl Iterator<Item = (&'a [u8], ValueRef<'a>)>, counter_count: usize) -> Self {
        let mut size = Self { counter_count, ..Self::default() };
        for (name, value) in fields {
            size.field_count += usize::from(value != ValueRef::Null);
            size.length += name.len()
                + match value {
                    ValueRef::Null => 0,
                    ValueRef::Text(text) => text.len(),
                    _ => 8,
                };
        }
        size
    }
}

impl Item {
    /// Whether a create of this item would exceed a limit on one item.
    pub fn is_oversized(&self) -> bool {
        let fields = self.fields.iter().map(|(name, value)| (name.as_bytes(), value.as_ref()));
        let Size { field_count, counter_count, length } = Size::new(fields, self.counters.len());
        field_count > MAX_FIELD_COUNT || counter_count > MAX_COUNTER_COUNT || length > MAX_ITEM_LENGTH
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
