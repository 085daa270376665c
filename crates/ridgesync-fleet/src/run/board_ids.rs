//! The boards of a scenario, as the engine names them.

use std::collections::HashMap;

use anyhow::{Context, Result};
use ridgesync_core::BoardId;

/// Maps between the scenario's board indexes and the engine's ids.
pub(super) struct BoardIds {
    pub ids: Vec<BoardId>,
    indexes: HashMap<BoardId, usize>,
}

impl BoardIds {
    pub fn new(ids: Vec<BoardId>) -> Self {
        Self { indexes: ids.iter().copied().zip(0..).collect(), ids }
    }

    pub fn list_ids(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<BoardId> {
        indexes.into_iter().map(|index| self.ids[index]).collect()
    }

    pub fn get_index(&self, id: &BoardId) -> Result<usize> {
        self.indexes.get(id).copied().with_context(|| format!("board {id} is not in the scenario"))
    }

    pub fn list_indexes<'a>(&self, ids: impl IntoIterator<Item = &'a BoardId>) -> Result<Vec<usize>> {
        ids.into_iter().map(|id| self.get_index(id)).collect()
    }
}
