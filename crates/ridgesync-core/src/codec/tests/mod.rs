//! Round trips and malformed input for the public encoders and decoders.

mod history;
mod malformed;
mod snapshots;
mod stateless;
mod streams;
