//! Tests of `ridgesync_core::items` through its public interface.

mod blob_references;
mod board_diffs;
mod conflicts;
mod expiry;
mod formats;
mod namesake_model;
mod namesakes;
mod network;
mod path_compression;
mod released_rules;
mod repair_model;
mod transactions;
mod translation;
mod upgrades;
