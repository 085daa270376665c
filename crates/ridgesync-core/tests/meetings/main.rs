//! Directed cases of the protocol, played as complete meetings in memory.

mod fleet;
mod scoped;
mod season;
