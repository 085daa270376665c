//! How much of the past a view's log holds.

use crate::{DotSet, View};

impl View {
    /// Whether this device stores every board and never drops history.
    pub fn is_archive(&self) -> bool {
        self.0.is_archive
    }

    /// The entries that the log holds whole.
    pub fn whole_dots(&self) -> &DotSet {
        &self.0.whole
    }
}
