//! Reads boards for the history. Devices that show the same items share one digest.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use ridgesync_core::BoardId;
use ridgesync_core::items::BoardState;

use super::lock;
use crate::history::{BoardContent, Catalog};

pub struct BoardReader {
    catalog: Arc<Catalog>,
    /// For each board index, the last digest with the engine's hash of its items.
    latest: Mutex<HashMap<usize, (u64, BoardContent)>>,
}

impl BoardReader {
    pub fn new(catalog: Arc<Catalog>) -> Self {
        Self { catalog, latest: Mutex::default() }
    }

    /// Digests the items that `state` shows on the board with `index` and `id`.
    pub fn read_board(&self, index: usize, id: BoardId, state: &BoardState) -> BoardContent {
        let content_hash = state.content_hash();
        if let Some((_, content)) = lock(&self.latest).get(&index).filter(|(hash, _)| *hash == content_hash) {
            return content.clone();
        }
        let items = state.items(id).map(|(item_id, item)| (item_id, item.fields, item.counters));
        let content = self.catalog.digest_board(index, items);
        lock(&self.latest).insert(index, (content_hash, content.clone()));
        content
    }
}
