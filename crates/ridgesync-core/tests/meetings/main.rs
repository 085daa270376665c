//! Directed cases of the protocol, played as complete meetings in memory.

mod acceptances;
mod board_mirrors;
mod budgets;
mod clocks;
mod coalescing;
mod field_cases;
mod fleet;
mod gateway_caches;
mod gateways;
mod imports;
mod links;
mod long_steps;
mod malformed;
mod names;
mod random_chains;
mod rebases;
mod recoveries;
mod refills;
mod relaying;
mod repairs;
mod repeated_requests;
mod reports;
mod restores;
mod satellite;
mod scoped;
mod season;
#[path = "../support/seeds.rs"]
mod seeds;
mod short_windows;
mod snapshots;
mod stale_crews;
mod store_failures;
mod uplinks;
mod uploads;
mod vectors;
mod write_offs;
