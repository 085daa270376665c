//! Runs the `ridgesync` binary against real node processes on loopback.

mod alert;
mod assignments;
mod attachment;
mod bundle;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod call_faults;
mod daily_work;
mod find;
mod fleet_run;
mod headquarters;
mod history;
mod import;
mod node;
mod operations;
mod peer;
mod query_faults;
mod restricted_boards;
mod round_trip;
mod support;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod system_faults;
