//! Runs the `ridgesync` binary against real node processes on loopback.

mod alert;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod call_faults;
mod daily_work;
mod find;
mod fleet_run;
mod headquarters;
mod history;
mod import;
mod node;
mod peer;
mod query_faults;
mod round_trip;
mod support;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod system_faults;
