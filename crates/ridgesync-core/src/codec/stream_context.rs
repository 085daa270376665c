//! The starting point of an entry stream.

use crate::{BoardId, DotSet};

/// What both sides know before the first frame.
#[derive(Clone, Debug, Default)]
pub struct StreamContext {
    /// The receiver's cut.
    pub from: DotSet,
    /// The scope, ascending. It may be empty.
    pub boards: Vec<BoardId>,
}
