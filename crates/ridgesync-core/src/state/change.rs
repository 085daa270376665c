//! The atomic steps of what a device shows.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BoardId, BoardSet, DecodeError, Dot, DotSet};

/// One atomic step of the visible state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// Names the state after the step.
    pub cursor: Cursor,
    /// The transactions that became visible, in a causal order.
    pub transactions: Vec<Dot>,
    /// Without coalescing: transactions that snapshots made visible in an earlier step, and whose entries have now arrived.
    pub earlier_transactions: Vec<Dot>,
    /// The active boards that those transactions touch, or whose name has arrived.
    pub boards: Vec<BoardId>,
    /// The boards that were created, activated, or changed by a snapshot or a state transfer. They show all of `cut`.
    pub replaced_boards: Vec<BoardId>,
    /// The boards that were left.
    pub removed_boards: Vec<BoardId>,
    /// The visible cut after the step.
    pub cut: DotSet,
}

/// Names one visible state of one device. It survives restarts, and differs after a restore from a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The number of changes so far.
    pub change_count: u64,
    /// A hash chain over those changes.
    pub digest: u32,
}

impl Change {
    /// The part that clients see, if any. `was_hidden` and `is_hidden` are the hidden boards before and after the change.
    pub(crate) fn hide_boards(mut self, was_hidden: &BoardSet, is_hidden: &BoardSet) -> Option<Self> {
        let count_boards =
            |change: &Self| change.boards.len() + change.replaced_boards.len() + change.removed_boards.len();
        let board_count = count_boards(&self);
        self.boards.retain(|&board| !is_hidden.contains(board));
        self.replaced_boards.retain(|&board| !is_hidden.contains(board));
        self.removed_boards.retain(|&board| !was_hidden.contains(board));
        (board_count == 0 || count_boards(&self) > 0).then_some(self)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.change_count, self.digest)
    }
}

impl FromStr for Cursor {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse_cursor = || {
            let (change_count, digest) = text.split_once('-')?;
            Some(Self {
                change_count: change_count.parse().ok()?,
                digest: u32::from_str_radix(digest, 16).ok()?,
            })
        };
        parse_cursor().ok_or_else(|| {
            DecodeError::for_value(
                "the cursor",
                format_args!("{text:?}"),
                "one from a read or a change event",
            )
        })
    }
}
