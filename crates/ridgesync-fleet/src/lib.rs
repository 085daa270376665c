//! Scenarios, the process runner, the simulator, the history checker and reports.

pub mod benchmark;
pub mod check;
pub mod command;
pub mod demo;
pub mod generate;
pub mod history;
pub mod prepare;
mod progress;
pub mod report;
pub mod run;
pub mod scenario;
pub mod simulate;
