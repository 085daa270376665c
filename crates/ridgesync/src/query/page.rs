//! Searches, filters and sorts the items of a board. These types are also the HTTP API's JSON.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use ridgesync_core::items::{BlobReference, Item, ItemKind, ItemTags, PendingTask, Slot, Value, ValueRef};
use ridgesync_core::{BoardId, View};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::condition::{Operator, Predicate, check_finite};
use super::id_order::{PagePosition, order_by_id};
use super::selector::Selector;
use super::values::{SortKey, list_fields};
use crate::{Error, Result, schemas};

/// The most items in one [`ItemPage`].
pub const MAX_PAGE_SIZE: usize = 10_000;
const DEFAULT_PAGE_SIZE: usize = 100;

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
    /// With `true`, a number or a boolean in `filter` also selects text that shows it, such as `"12"` for `12`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub coerce_text: bool,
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
    /// The `after` of the next page, or `null` on the last page.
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
    check_page_size(limit)?;
    if let (Some(after), Some(sort)) = (&query.after, &query.sort) {
        let message = format!("after {after:?} continues the order of ids: with sort {sort:?}, use offset");
        return Err(Error::InvalidArgument(message));
    }
    if let (Some(after), true) = (&query.after, query.descending) {
        let message = format!("after {after:?} continues the ascending order: with descending, use offset");
        return Err(Error::InvalidArgument(message));
    }
    for (name, value) in &query.filter {
        check_finite(value).map_err(|reason| Error::InvalidArgument(format!("filter {name:?} {reason}")))?;
    }
    let (state, offset) = (view.get_board(board)?, query.offset.unwrap_or(0));
    let predicates = query.filter.iter().map(|(name, value)| {
        Predicate::new(name, Operator::Eq, std::slice::from_ref(value), query.coerce_text)
    });
    let mut selector =
        Selector::new(query.kind, predicates.collect(), query.search.as_deref(), query.skip_generated_ids);
    let needs_all = query.sort.is_some() || query.descending || query.include_count;
    let has_pending = query.after.is_none() && offset == 0;
    let pending: BTreeMap<_, _> = (state.pending_slots().take_while(|_| has_pending))
        .filter(|slot| selector.selects_pending(slot))
        .map(|slot| (slot.id().to_owned(), slot.parse_shown().to_pending_task()))
        .collect();
    let start = PagePosition::parse(state, query.after.as_deref().unwrap_or_default());
    let slots = start.list_slots(state);
    let mut matches: Vec<&Slot> = order_by_id(slots.filter(|slot| selector.selects_shown(slot)))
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
            .then(|| start.format_next(state, matches[offset + limit - 1])),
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
            if !matches!(value, ValueRef::Text(text) if text.len() > MAX_SUMMARIZED_TEXT_LENGTH)
                && BlobReference::from_value(value).is_none()
            {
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

pub(super) fn check_page_size(limit: usize) -> Result<()> {
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(Error::InvalidArgument(format!("limit {limit} is not between 1 and {MAX_PAGE_SIZE}")));
    }
    Ok(())
}

fn is_shown_as(slot: &Slot, kind: Option<ItemKind>) -> bool {
    slot.shown_kind().is_some_and(|shown| kind.is_none_or(|expected| expected == shown))
}

/// The sort is stable, so equal values stay ascending by id.
fn sort_slots(slots: &mut Vec<&Slot>, name: &str, is_descending: bool) {
    let mut keyed: Vec<_> =
        slots.drain(..).map(|slot| (SortKey::new(slot, name, is_descending), slot)).collect();
    keyed.sort_by(|(left, _), (right, _)| left.compare(right));
    slots.extend(keyed.into_iter().map(|(_, slot)| slot));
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
