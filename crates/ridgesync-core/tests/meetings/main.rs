//! Directed cases of the protocol, played as complete meetings in memory.

mod coalescing;
mod field_cases;
mod fleet;
mod malformed;
mod relaying;
mod scoped;
mod season;
