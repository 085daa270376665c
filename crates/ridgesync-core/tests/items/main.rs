//! Tests of `ridgesync_core::items` through its public interface.

mod conflicts;
mod expiry;
mod formats;
mod network;
mod released_rules;
mod repair_model;
mod transactions;
mod upgrades;
