//! The Yrs update that the author of each slice would produce.
//!
//! A Yrs document has one fixed client id, and a document for each writer of a board takes memory and time that are
//! quadratic in the fleet. So this module writes the updates, in encoding 1, and one document applies them all.

use std::collections::HashMap;

use anyhow::Result;
use ridgesync::core::items::{Amount, Effect, Value, ValueRef, parse_slice};
use yrs::block::{BLOCK_ITEM_ANY_REF_NUMBER, BLOCK_ITEM_TYPE_REF_NUMBER, HAS_ORIGIN, HAS_PARENT_SUB};
use yrs::encoding::write::Write;
use yrs::types::TYPE_REFS_MAP;
use yrs::updates::encoder::{Encode, Encoder, EncoderV1};
use yrs::{Any, ClientID, ID, IdSet};

/// The name of the root map. Each item in it is a nested map of its fields and counts.
pub const ROOT_NAME: &str = "i";

/// A nested map, or `None` for the root, and a key in it.
type MapKey<'a> = (Option<ID>, &'a str);

/// Writes the updates of one board, each of which follows all earlier ones.
#[derive(Default)]
pub struct UpdateWriter<'a> {
    clocks: HashMap<u32, u32>,
    /// The last block of each key, and whether it has not been deleted.
    last_blocks: HashMap<MapKey<'a>, (ID, bool)>,
    counts: HashMap<MapKey<'a>, f64>,
    /// The encoded blocks and the deletions of the current update.
    blocks: Vec<Vec<u8>>,
    deleted: IdSet,
}

impl<'a> UpdateWriter<'a> {
    /// The update for `slice`, which `device` wrote.
    pub fn write_update(&mut self, device: u32, slice: &'a [u8]) -> Result<Vec<u8>> {
        let first_clock = self.clocks.get(&device).copied().unwrap_or(0);
        for operation in parse_slice(slice) {
            self.write_operation(device, (None, str::from_utf8(operation.item)?), &operation.effect)?;
        }
        let mut encoder = EncoderV1::new();
        encoder.write_var(self.blocks.len().min(1));
        if !self.blocks.is_empty() {
            encoder.write_var(self.blocks.len());
            encoder.write_client(ClientID::new(device.into()));
            encoder.write_var(first_clock);
            self.blocks.drain(..).for_each(|block| encoder.write_all(&block));
        }
        std::mem::take(&mut self.deleted).encode(&mut encoder);
        Ok(encoder.to_vec())
    }

    fn write_operation(&mut self, device: u32, item_key: MapKey<'a>, effect: &Effect<'a>) -> Result<()> {
        let (fields, amounts): (Vec<(&[u8], ValueRef<'_>)>, &[Amount<'_>]) = match effect {
            Effect::Create { fields, counters: amounts, .. } | Effect::Update { fields, deltas: amounts } => {
                (fields.iter().map(|field| (field.name, field.value)).collect(), amounts)
            }
            Effect::MoveIn { content } => {
                (content.fields.iter().map(|field| (field.name, field.value)).collect(), &[])
            }
            Effect::MoveOut { .. } | Effect::Delete { .. } => {
                self.remove_key(item_key);
                return Ok(());
            }
            Effect::Repair { .. } => return Ok(()),
        };
        let item = match (effect, self.last_blocks.get(&item_key)) {
            (Effect::Update { .. }, Some(&(item, true))) => item,
            _ => self.insert_key(device, item_key, None),
        };
        for (name, value) in fields {
            let key = (Some(item), str::from_utf8(name)?);
            match value.to_value() {
                Some(value) => _ = self.insert_key(device, key, Some(convert_value(value))),
                None => self.remove_key(key),
            }
        }
        let deltas = if let Effect::Create { deltas, .. } = effect { &deltas[..] } else { &[] };
        for amount in amounts.iter().chain(deltas) {
            let key = (Some(item), str::from_utf8(amount.name)?);
            let count = self.counts.get(&key).unwrap_or(&0.0) + amount.value as f64;
            self.counts.insert(key, count);
            self.insert_key(device, key, Some(count.into()));
        }
        Ok(())
    }

    /// Sets `key` to `value`, or without one to a new map. Returns the id of the block.
    fn insert_key(&mut self, device: u32, key @ (parent, name): MapKey<'a>, value: Option<Any>) -> ID {
        self.remove_key(key);
        let clock = self.clocks.entry(device).or_default();
        let id = ID::new(ClientID::new(device.into()), *clock);
        *clock += 1;
        let mut encoder = EncoderV1::new();
        let kind = if value.is_some() { BLOCK_ITEM_ANY_REF_NUMBER } else { BLOCK_ITEM_TYPE_REF_NUMBER };
        if let Some((origin, _)) = self.last_blocks.insert(key, (id, true)) {
            encoder.write_info(kind | HAS_PARENT_SUB | HAS_ORIGIN);
            encoder.write_left_id(&origin);
        } else {
            encoder.write_info(kind | HAS_PARENT_SUB);
            encoder.write_parent_info(parent.is_none());
            match parent {
                Some(parent) => encoder.write_left_id(&parent),
                None => encoder.write_string(ROOT_NAME),
            }
            encoder.write_string(name);
        }
        if let Some(value) = value {
            encoder.write_len(1);
            encoder.write_any(&value);
        } else {
            encoder.write_type_ref(TYPE_REFS_MAP);
        }
        self.blocks.push(encoder.to_vec());
        id
    }

    fn remove_key(&mut self, key: MapKey<'a>) {
        if let Some((id, is_present @ true)) = self.last_blocks.get_mut(&key) {
            *is_present = false;
            self.deleted.insert(*id, 1);
        }
    }
}

/// Yrs writes a whole `f64` as a varint, and an `i64` as 8 bytes.
pub fn convert_value(value: Value) -> Any {
    match value {
        Value::Bool(flag) => flag.into(),
        Value::Int(number) => (number as f64).into(),
        Value::UInt(number) => (number as f64).into(),
        Value::Float(number) => number.into(),
        Value::Text(text) => text.into(),
        Value::Blob(reference) => reference.to_string().into(),
    }
}
