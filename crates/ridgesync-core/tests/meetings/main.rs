//! Directed cases of the protocol, played as complete meetings in memory.

mod budgets;
mod clocks;
mod coalescing;
mod field_cases;
mod fleet;
mod gateways;
mod links;
mod long_steps;
mod malformed;
mod names;
mod relaying;
mod repairs;
mod restores;
mod satellite;
mod scoped;
mod season;
mod uplinks;
mod uploads;
mod vectors;
mod write_offs;
