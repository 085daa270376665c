//! The notices that every response but the first must follow.

use crate::SignedNotice;

#[derive(Default)]
pub struct PostponedNotices {
    /// Ascending by key.
    pub notices: Vec<SignedNotice>,
    pub has_planned_catch_up: bool,
    /// When the peer's inventory arrived without a request on its active boards.
    pub inventory_ms: Option<u64>,
}

impl PostponedNotices {
    pub fn is_empty(&self) -> bool {
        self.notices.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &SignedNotice> {
        self.notices.iter()
    }
}
