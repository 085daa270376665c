//! Scenarios, the process runner, the simulator, the history checker and reports.

pub mod command;
pub mod generate;
pub mod prepare;
pub mod history;
pub mod run;
pub mod scenario;
