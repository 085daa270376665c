//! The arguments and the results of [`Node::find_items`](crate::Node::find_items) and
//! [`Node::locate_item`](crate::Node::locate_item).

use std::collections::HashMap;

use ridgesync::query::{ItemPage, ItemsQuery};
use ridgesync_core::BoardId;
use ridgesync_core::items::{ItemKind, ItemTags, PendingTask, Value};

use crate::types::Item;

/// Whether an item has counters.
#[uniffi::remote(Enum)]
pub enum ItemKind {
    Task,
    Supply,
}

/// Opaque texts for `if_match`. `identity` names an item, and `version` also changes with each value and count.
#[uniffi::remote(Record)]
pub struct ItemTags {
    pub identity: String,
    pub version: String,
}

/// Where an item is now, and its values.
#[derive(uniffi::Record)]
pub struct ItemLocation {
    /// The active board that shows it or lists it as pending.
    pub board: BoardId,
    /// Its id on that board, which can have gained or lost a suffix.
    pub id: String,
    /// The fields and counters.
    pub item: Item,
    /// The fields of a pending task whose values have not arrived.
    pub missing_fields: Vec<String>,
    /// Its present tags.
    pub tags: ItemTags,
}

/// Selects and orders the items of a board.
#[derive(uniffi::Record)]
pub struct ItemQuery {
    /// Words that the id, the values and the counts must contain, in any letter case and with any accents.
    #[uniffi(default = None)]
    pub search: Option<String>,
    /// Selects tasks or supplies.
    #[uniffi(default = None)]
    pub kind: Option<ItemKind>,
    /// The field values that an item must have. A null value matches an absent field.
    #[uniffi(default)]
    pub filter: HashMap<String, Option<Value>>,
    /// The counter or field to order by. Items that lack it come last.
    #[uniffi(default = None)]
    pub sort: Option<String>,
    /// Whether the highest value comes first.
    #[uniffi(default = false)]
    pub descending: bool,
    /// How many matching items to skip.
    #[uniffi(default = 0)]
    pub offset: u32,
    /// The most items to return, from 1 to 10,000.
    #[uniffi(default = 100)]
    pub limit: u32,
    /// Adds `tags` to the result.
    #[uniffi(default = false)]
    pub include_tags: bool,
}

/// One page of matching items.
#[derive(uniffi::Record)]
pub struct FoundItems {
    /// In the order of `sort`, then ascending by id.
    pub items: Vec<FoundItem>,
    /// The matching items on all pages.
    pub total_count: u64,
    /// On the first page, by id, the pending tasks whose known values match. `total_count` does not include them.
    #[uniffi(default)]
    pub pending: HashMap<String, PendingTask>,
    /// With `include_tags`: the tags of `items` and `pending`, by id.
    #[uniffi(default)]
    pub tags: HashMap<String, ItemTags>,
}

/// An item with its id.
#[derive(uniffi::Record)]
pub struct FoundItem {
    /// The id that the creator chose.
    pub id: String,
    /// The fields and counters.
    pub item: Item,
}

impl From<ItemQuery> for ItemsQuery {
    fn from(query: ItemQuery) -> Self {
        let ItemQuery { search, kind, filter, sort, descending, offset, limit, include_tags } = query;
        let (offset, limit) = (Some(offset as usize), Some(limit as usize));
        let filter = filter.into_iter().collect();
        Self {
            offset,
            limit,
            search,
            kind,
            filter,
            sort,
            descending,
            include_tags,
            include_count: true,
            ..Self::default()
        }
    }
}

impl From<ItemPage> for FoundItems {
    fn from(page: ItemPage) -> Self {
        let items = page.items.into_iter().map(|found| FoundItem {
            id: found.id,
            item: Item { fields: found.item.fields, counters: found.item.counters },
        });
        Self {
            items: items.collect(),
            total_count: page.total_count.unwrap_or(0) as u64,
            pending: page.pending.into_iter().collect(),
            tags: page.tags.into_iter().collect(),
        }
    }
}

impl From<ridgesync::http::types::ItemLocation> for ItemLocation {
    fn from(location: ridgesync::http::types::ItemLocation) -> Self {
        let ridgesync::http::types::ItemLocation { board, id, item, missing_fields, tags } = location;
        Self { board, id, item: Item { fields: item.fields, counters: item.counters }, missing_fields, tags }
    }
}
