//! Scenarios, the process runner, the simulator, the history checker and reports.

pub mod command;
pub mod scenario;
pub mod run;
