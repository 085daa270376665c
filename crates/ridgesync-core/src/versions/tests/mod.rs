//! The store against the boards at each epoch, and the round trips of deltas.

mod arbitrary_slots;
mod chain;
mod malformed;
mod round_trips;
mod store;
mod texts;
