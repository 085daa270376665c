//! Searches, filters and sorts the items of a board. These types are also the HTTP API's JSON.

use std::borrow::Cow;
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, HashMap};

use ridgesync_core::items::{Item, ItemKind, ItemTags, PendingTask, Slot, SlotData, Value, ValueRef};
use ridgesync_core::{BoardId, View};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::schemas;
use crate::text::{Accents, Search, fold_text};
use crate::{Error, Result};

/// The most items in one [`ItemPage`].
pub const MAX_PAGE_SIZE: usize = 10_000;
const DEFAULT_PAGE_SIZE: usize = 100;
/// The hexadecimal digits of an id from `generateId` in the console.
const GENERATED_ID_LENGTH: usize = 24;

/// The most fields that [`summarize_fields`] returns, and the most values of each.
pub const MAX_SUMMARY_LENGTH: usize = 100;
/// A longer text is a description, not a category, so [`summarize_fields`] omits it.
const MAX_SUMMARIZED_TEXT_LENGTH: usize = 256;

/// Selects one page of a board's items.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct ItemsQuery {
    /// The `next` of the previous page. With `sort`, use `offset` instead.
    pub after: Option<String>,
    /// How many matching items to skip.
    pub offset: Option<usize>,
    /// The page size, from 1 to 10,000. Defaults to 100.
    pub limit: Option<usize>,
    /// Selects the items whose id, field values and counts contain each of these words, ignoring case and accents.
    pub search: Option<String>,
    /// With `true`, an id of 24 hexadecimal digits, as the console generates, matches only a `search` that equals it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub skip_generated_ids: bool,
    /// Selects tasks or supplies.
    #[param(inline, value_type = Option<schemas::ItemKind>)]
    pub kind: Option<ItemKind>,
    /// Selects the items that have these field values or counts, given as a JSON object. `null` matches an absent field.
    #[serde(with = "json_text", skip_serializing_if = "BTreeMap::is_empty")]
    #[param(value_type = Option<String>)]
    pub filter: BTreeMap<String, Option<Value>>,
    /// Orders by this counter or field: booleans, numbers, then text. Items that lack it come last.
    pub sort: Option<String>,
    /// Reverses the order of the `sort` values, or without `sort` that of the ids.
    pub descending: bool,
    /// Adds `total_count` to the response, which takes a scan of the whole board.
    pub include_count: bool,
    /// Adds `tags` to the response.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub include_tags: bool,
}

/// One page of a board's items. Each page is a snapshot of its own.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ItemPage {
    /// In the order of `sort`, then ascending by id.
    pub items: Vec<IdentifiedItem>,
    /// On the first page, by id, the tasks that are withheld from `items` until a value arrives. `search` and
    /// `filter` apply to their known values. Absent if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, schemas::PendingTask>)]
    pub pending: BTreeMap<String, PendingTask>,
    /// With `include_tags`: the tags of `items` and `pending`, by id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, schemas::ItemTags>)]
    pub tags: BTreeMap<String, ItemTags>,
    /// The id of this page's last item, or `null` on the last page.
    pub next: Option<String>,
    /// With `include_count`: the matching items, from `after` on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub total_count: Option<usize>,
    /// The position of this page in the change stream.
    pub cursor: String,
}

/// An item with its id.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdentifiedItem {
    /// The id that the creator chose.
    pub id: String,
    /// The fields and counters.
    #[serde(flatten)]
    #[schema(value_type = schemas::Item)]
    pub item: Item,
}

/// How the items of a board use one field or counter name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FieldSummary {
    /// The name.
    pub name: String,
    /// Whether it names a counter. A counter lists no values.
    pub is_counter: bool,
    /// The items that have it.
    pub item_count: usize,
    /// Its values, the most frequent first. Texts above 256 bytes are omitted.
    #[schema(value_type = Vec<schemas::Value>)]
    pub values: Vec<Value>,
}

/// Returns the page of `board` that `query` selects.
pub fn list_items(view: &View, board: BoardId, query: &ItemsQuery) -> Result<ItemPage> {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(Error::InvalidArgument(format!("limit {limit} is not between 1 and {MAX_PAGE_SIZE}")));
    }
    if let (Some(after), Some(sort)) = (&query.after, &query.sort) {
        let message = format!("after {after:?} continues the order of ids: with sort {sort:?}, use offset");
        return Err(Error::InvalidArgument(message));
    }
    if let (Some(after), true) = (&query.after, query.descending) {
        let message = format!("after {after:?} continues the ascending order: with descending, use offset");
        return Err(Error::InvalidArgument(message));
    }
    let (state, offset) = (view.get_board(board)?, query.offset.unwrap_or(0));
    let mut search = Search::new(query.search.as_deref().unwrap_or_default());
    let mut is_selected = |slot: &Slot, missing_fields: &[String]| {
        passes_filter(slot, missing_fields, &query.filter)
            && is_found(slot, missing_fields, query, &mut search)
    };
    let needs_all = query.sort.is_some() || query.descending || query.include_count;
    let has_pending = query.after.is_none() && offset == 0;
    let pending: BTreeMap<_, _> = (state.pending_tasks().take_while(|_| has_pending))
        .filter(|(_, task)| {
            query.kind.is_none_or(|kind| (kind == ItemKind::Task) == task.counters.is_empty())
        })
        .filter(|(id, task)| {
            state.get_slot(id.as_bytes()).is_some_and(|slot| is_selected(slot, &task.missing_fields))
        })
        .map(|(id, task)| (id.to_owned(), task))
        .collect();
    let mut matches: Vec<&Slot> = (state.slots_after(query.after.as_deref().unwrap_or_default()))
        .filter(|slot| is_shown_as(slot, query.kind) && is_selected(slot, &[]))
        .take(if needs_all { usize::MAX } else { offset.saturating_add(limit + 1) })
        .collect();
    match &query.sort {
        Some(name) => sort_slots(&mut matches, name, query.descending),
        None if query.descending => matches.reverse(),
        None => {}
    }
    let items: Vec<_> = (matches.iter().skip(offset).take(limit))
        .filter_map(|slot| {
            Some(IdentifiedItem { id: slot.id().to_owned(), item: state.get_item(board, slot.id())? })
        })
        .collect();
    let tags = (items.iter().map(|item| &item.id).chain(pending.keys()).take_while(|_| query.include_tags))
        .filter_map(|id| Some((id.clone(), state.get_slot(id.as_bytes())?.compute_tags(board))))
        .collect();
    Ok(ItemPage {
        tags,
        next: (matches.len() > offset.saturating_add(limit))
            .then(|| state.format_cursor(matches[offset + limit - 1])),
        items,
        pending,
        total_count: query.include_count.then_some(matches.len()),
        cursor: view.cursor().to_string(),
    })
}

/// Lists the fields and counters that the items of `board` use, the most frequent first.
pub fn summarize_fields(view: &View, board: BoardId, kind: Option<ItemKind>) -> Result<Vec<FieldSummary>> {
    // By name and whether it is a counter's: the item count, and the count of each value.
    let mut usages: BTreeMap<_, (usize, HashMap<_, usize>)> = BTreeMap::new();
    for data in view.get_board(board)?.slots().filter(|slot| is_shown_as(slot, kind)).map(Slot::parse_shown) {
        for (name, value) in list_fields(&data) {
            let (item_count, value_counts) = usages.entry((name, false)).or_default();
            *item_count += 1;
            if !matches!(value, ValueRef::Text(text) if text.len() > MAX_SUMMARIZED_TEXT_LENGTH) {
                *value_counts.entry(value).or_default() += 1;
            }
        }
        data.counters.iter().for_each(|counter| usages.entry((counter.name, true)).or_default().0 += 1);
    }
    let mut usages = Vec::from_iter(usages);
    usages.sort_by_key(|(_, (item_count, _))| Reverse(*item_count));
    let summaries = usages.into_iter().map(|((name, is_counter), (item_count, value_counts))| {
        let mut values = Vec::from_iter(value_counts);
        values.sort_unstable_by_key(|&(value, count)| (Reverse(count), value));
        let values = values.into_iter().take(MAX_SUMMARY_LENGTH).filter_map(|(value, _)| value.to_value());
        let name = String::from_utf8_lossy(name).into_owned();
        FieldSummary { name, is_counter, item_count, values: values.collect() }
    });
    Ok(summaries.take(MAX_SUMMARY_LENGTH).collect())
}

fn is_shown_as(slot: &Slot, kind: Option<ItemKind>) -> bool {
    slot.shown_kind().is_some_and(|shown| kind.is_none_or(|expected| expected == shown))
}

/// The fields that are not removed.
fn list_fields<'a>(data: &SlotData<'a>) -> impl Iterator<Item = (&'a [u8], ValueRef<'a>)> {
    let fields = data.content.fields.iter().map(|field| (field.name, field.value));
    fields.filter(|(_, value)| *value != ValueRef::Null)
}

fn find_field<'a>(data: &SlotData<'a>, name: &str) -> ValueRef<'a> {
    list_fields(data).find(|field| field.0 == name.as_bytes()).map_or(ValueRef::Null, |(_, value)| value)
}

fn find_count(data: &SlotData<'_>, name: &str) -> Option<ValueRef<'static>> {
    let counter = data.counters.iter().find(|counter| counter.name == name.as_bytes());
    counter.map(|counter| ValueRef::Int(counter.value()))
}

/// `2` matches `2.0` and `open` matches `Open`, but `Hùng` does not match `Hưng`. Each of `missing_fields` may match.
fn passes_filter(slot: &Slot, missing_fields: &[String], filter: &BTreeMap<String, Option<Value>>) -> bool {
    filter.iter().filter(|(name, _)| !missing_fields.contains(name)).all(|(name, expected)| {
        let expected_key =
            SortKey::new(expected.as_ref().map_or(ValueRef::Null, Value::as_ref), Accents::Keep);
        let data = slot.parse_shown();
        let count = find_count(&data, name);
        let field = Some(find_field(&data, name)).filter(|value| *value != ValueRef::Null || count.is_none());
        field.into_iter().chain(count).any(|value| {
            SortKey::new(value, Accents::Keep) == expected_key
                || expected.as_ref().is_some_and(|expected| expected.is_padded_form_of(value))
        })
    })
}

/// Applies `search` to the id, the counts and the field values of `slot`, except the outdated ones of `missing_fields`.
fn is_found(slot: &Slot, missing_fields: &[String], query: &ItemsQuery, search: &mut Search) -> bool {
    if search.is_empty() {
        return true;
    }
    let data = slot.parse_shown();
    let is_id_skipped = query.skip_generated_ids
        && data.id.len() == GENERATED_ID_LENGTH
        && data.id.iter().all(u8::is_ascii_hexdigit)
        && query.search.as_deref().map(str::trim) != Some(slot.id());
    let id = (!is_id_skipped).then(|| Cow::Borrowed(slot.id()));
    let fields =
        list_fields(&data).filter(|(name, _)| missing_fields.iter().all(|other| other.as_bytes() != *name));
    let values = fields.map(|(_, value)| match value {
        ValueRef::Text(text) => String::from_utf8_lossy(text),
        other => serde_json::json!(other.to_value()).to_string().into(),
    });
    let counts = data.counters.iter().map(|counter| counter.value().to_string().into());
    search.is_match(id.into_iter().chain(values).chain(counts))
}

/// The sort is stable, so equal values stay ascending by id.
fn sort_slots(slots: &mut Vec<&Slot>, name: &str, is_descending: bool) {
    let compute_key = |slot: &Slot| {
        let data = slot.parse_shown();
        match SortKey::new(
            find_count(&data, name).unwrap_or_else(|| find_field(&data, name)),
            Accents::Ignore,
        )? {
            SortKey::Text(text) => Some(SortKey::Text(build_natural_key(&text))),
            key => Some(key),
        }
    };
    let mut keyed: Vec<_> = slots.drain(..).map(|slot| (compute_key(slot), slot)).collect();
    keyed.sort_by(|(left, _), (right, _)| match (left, right) {
        (Some(left), Some(right)) => {
            let order = left.partial_cmp(right).unwrap_or(Ordering::Equal);
            if is_descending { order.reverse() } else { order }
        }
        _ => left.is_none().cmp(&right.is_none()),
    });
    slots.extend(keyed.into_iter().map(|(_, slot)| slot));
}

/// Puts its length before each run of digits in `text`, so that `crew 9` sorts before `crew 13`.
fn build_natural_key(text: &str) -> String {
    let (mut key, mut rest) = (String::with_capacity(text.len() + 2), text);
    while let Some(start) = rest.find(|character: char| character.is_ascii_digit()) {
        let end = start + rest[start..].bytes().take_while(u8::is_ascii_digit).count();
        let digits = rest[start..end].trim_start_matches('0');
        key.push_str(&rest[..start]);
        key.extend(['0', u8::try_from(digits.len()).unwrap_or(u8::MAX).into()]);
        key.push_str(digits);
        rest = &rest[end..];
    }
    key + rest
}

#[derive(PartialEq, PartialOrd)]
enum SortKey {
    Bool(bool),
    /// The integer part tells apart the 64-bit integers that round to one `f64`.
    Number(f64, i128),
    Text(String),
}

impl SortKey {
    fn new(value: ValueRef<'_>, accents: Accents) -> Option<Self> {
        Some(match value {
            ValueRef::Null => return None,
            ValueRef::Bool(value) => Self::Bool(value),
            ValueRef::Int(value) => Self::Number(value as f64, value.into()),
            ValueRef::UInt(value) => Self::Number(value as f64, value.into()),
            ValueRef::Float(bits) => Self::Number(f64::from_bits(bits), f64::from_bits(bits) as i128),
            ValueRef::Text(text) => Self::Text(fold_text(&String::from_utf8_lossy(text), accents)),
        })
    }
}

/// Serializes a value as JSON inside a string, since a query string has no nested objects.
mod json_text {
    use serde::de::DeserializeOwned;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text = String::deserialize(deserializer)?;
        crate::check_exact_numbers(text.as_bytes())
            .and_then(|()| crate::check_unique_keys(text.as_bytes()))
            .map_err(de::Error::custom)?;
        serde_json::from_str(&text).map_err(|error| de::Error::custom(format!("{text:?}: {error}")))
    }
}
