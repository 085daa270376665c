//! Decides whether an item matches, for a page of one board and for a query across boards.

use std::borrow::Cow;

use ridgesync_core::items::{BlobReference, ItemKind, Slot, ValueRef, is_generated_id};

use super::condition::Predicate;
use super::values::{decode_text, list_counts, list_fields};
use crate::text::Search;

/// The hexadecimal digits of an id from `generateId` in the console.
const GENERATED_ID_LENGTH: usize = 24;

/// The magnitudes that JavaScript prints without an exponent.
const CONSOLE_DECIMAL_RANGE: std::ops::Range<f64> = 1e-6..1e21;

/// What an item must be and have.
#[derive(Clone, Debug)]
pub(super) struct Selector {
    kind: Option<ItemKind>,
    predicates: Vec<Predicate>,
    search: Search,
    /// If generated ids are skipped, the one that is still searched.
    searched_generated_id: Option<String>,
}

impl Selector {
    pub fn new(
        kind: Option<ItemKind>,
        predicates: Vec<Predicate>,
        search: Option<&str>,
        skip_generated_ids: bool,
    ) -> Self {
        let search = search.unwrap_or_default();
        let searched_generated_id = skip_generated_ids.then(|| search.trim().to_owned());
        Self { kind, predicates, search: Search::new(search), searched_generated_id }
    }

    /// Whether the board shows the item of `slot`, and that matches.
    pub fn selects_shown(&mut self, slot: &Slot) -> bool {
        slot.shown_kind().is_some_and(|kind| self.has_kind(kind)) && self.matches_values(slot, &[])
    }

    /// Whether `slot` is pending, and may match once its missing fields have arrived. Only known values are searched.
    pub fn selects_pending(&mut self, slot: &Slot) -> bool {
        slot.is_pending() && {
            let task = slot.parse_shown().to_pending_task();
            self.has_kind(if task.counters.is_empty() { ItemKind::Task } else { ItemKind::Supply })
                && self.matches_values(slot, &task.missing_fields)
        }
    }

    fn has_kind(&self, kind: ItemKind) -> bool {
        self.kind.is_none_or(|expected| expected == kind)
    }

    fn matches_values(&mut self, slot: &Slot, missing_fields: &[String]) -> bool {
        let may_hold = |predicate: &Predicate| {
            missing_fields.iter().any(|name| name == predicate.field()) || predicate.is_satisfied_by(slot)
        };
        self.predicates.iter().all(may_hold)
            && (self.search.is_empty() || self.is_found(slot, missing_fields))
    }

    /// Searches the id, the counts and the field values, except the outdated ones of `missing_fields`. For an attachment it
    /// searches the file's name, or without one the field's.
    fn is_found(&mut self, slot: &Slot, missing_fields: &[String]) -> bool {
        let data = &slot.parse_shown();
        let is_id_skipped = self.searched_generated_id.as_ref().is_some_and(|searched| {
            let is_console_id =
                data.id.len() == GENERATED_ID_LENGTH && data.id.iter().all(u8::is_ascii_hexdigit);
            (is_console_id || is_generated_id(data.id)) && searched != slot.id()
        });
        let id = (!is_id_skipped).then(|| Cow::Borrowed(slot.id()));
        let fields = list_fields(data)
            .filter(|(name, _)| missing_fields.iter().all(|other| other.as_bytes() != *name));
        let values = fields.map(|(name, value)| match value {
            ValueRef::Text(text) => match BlobReference::from_value(value) {
                Some(reference) => reference.name().map_or(decode_text(name).into(), Cow::Owned),
                None => decode_text(text).into(),
            },
            ValueRef::Int(integer) => integer.to_string().into(),
            // The command line shows 1e-6, and the console 0.000001.
            ValueRef::Float(bits) if CONSOLE_DECIMAL_RANGE.contains(&f64::from_bits(bits).abs()) => {
                let float = f64::from_bits(bits);
                format!("{} {float}", serde_json::json!(float)).into()
            }
            other => serde_json::json!(other.to_value()).to_string().into(),
        });
        let counts = list_counts(data).map(|(_, count)| count.to_string().into());
        self.search.is_match(id.into_iter().chain(values).chain(counts))
    }
}
