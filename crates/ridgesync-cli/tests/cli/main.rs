//! Runs the `ridgesync` binary against real node processes on loopback.

mod daily_work;
mod fleet_run;
mod import;
mod node;
mod round_trip;
mod support;
