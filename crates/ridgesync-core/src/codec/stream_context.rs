//! The starting point of an entry stream.

use super::lexicon::Lexicon;
use crate::items::BoardMap;
use crate::{BoardId, DotSet, Entry};

/// What both sides know before the first frame.
#[derive(Clone, Debug, Default)]
pub struct StreamContext {
    /// The receiver's cut.
    pub from: DotSet,
    /// The scope, ascending. It may be empty.
    pub boards: Vec<BoardId>,
    /// Both sides must pass the same variant.
    pub references: References,
    /// An encoder uses the first. A decoder needs at least the same parts of it, at any index.
    pub lexicons: Vec<Lexicon>,
}

/// Data of the receiver that a stream without a dictionary refers to. If the receiver lacks it, a frame fails.
#[derive(Clone, Debug, Default)]
pub enum References {
    /// The stream stands by itself.
    #[default]
    None,
    /// This side's boards. The receiver's show the causal past of the stream, and possibly more. So they have a slot for
    /// each item that an entry changes, which a short hash can name.
    SlotHashes(BoardMap),
    /// Entries that both sides have, in the same order, whose tasks the stream repairs.
    Entries(Vec<Entry>),
}
