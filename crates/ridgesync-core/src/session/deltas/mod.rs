//! Catch-ups and joins from an archive's epochs. See `docs/internals/deltas.md`.
//!
//! A delta is one form of the response on the streams `ACTIVE` and `SNAPSHOTS`, so `fetch` and `serve` schedule and cancel it as
//! any other. A tablet has a [`DeltaRequest`] for each such stream, and an archive a [`DeltaReply`].

mod choice;
mod context;
mod receiver;
mod reply;
mod request;
mod source;

pub(super) use self::receiver::{DeltaReceiver, DeltaStatus};
pub(super) use self::reply::{DeltaReply, PrecedingEntries};
pub(super) use self::request::DeltaRequest;
