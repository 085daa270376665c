//! The arguments and the result of [`Node::find_items`](crate::Node::find_items).

use std::collections::HashMap;

use ridgesync::query::{ItemPage, ItemsQuery};
use ridgesync_core::items::{ItemKind, PendingTask, Value};

use crate::types::Item;

/// Whether an item has counters.
#[uniffi::remote(Enum)]
pub enum ItemKind {
    Task,
    Supply,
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
        let ItemQuery { search, kind, filter, sort, descending, offset, limit } = query;
        let (offset, limit) = (Some(offset as usize), Some(limit as usize));
        let filter = filter.into_iter().collect();
        Self { offset, limit, search, kind, filter, sort, descending, include_count: true, ..Self::default() }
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
        }
    }
}
