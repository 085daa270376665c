//! Runs the `ridgesync` binary against real node processes on loopback.

mod daily_work;
mod import;
mod node;
mod round_trip;
mod support;
