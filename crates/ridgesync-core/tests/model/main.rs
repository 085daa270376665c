//! Random executions of a small fleet, checked in every state against true happens-before.

mod board_mirrors;
mod bundles;
mod clocks;
mod combined;
mod crews;
mod epochs;
mod execution;
mod heads;
mod network;
mod oracle;
#[path = "../support/seeds.rs"]
mod seeds;
mod write_offs;

use seeds::run_seeds;

#[test]
fn random_executions_keep_every_promise() {
    run_seeds(execution::run_execution);
}

#[test]
fn random_joins_of_crews_keep_every_promise() {
    run_seeds(crews::run_execution);
}

#[test]
fn random_executions_with_write_offs_converge() {
    run_seeds(write_offs::run_execution);
}

#[test]
fn random_executions_with_rebuilds_from_the_board_mirror_keep_every_promise() {
    run_seeds(board_mirrors::run_execution);
}

#[test]
fn a_false_date_passes_only_to_the_register_that_has_it() {
    run_seeds(clocks::run_execution);
}

#[test]
fn false_dates_of_many_tasks_do_not_pass_to_others_in_interrupted_meetings() {
    run_seeds(clocks::run_execution_with_bulk_writes);
}

#[test]
fn random_executions_with_combined_triggers_keep_every_promise() {
    run_seeds(combined::run_execution);
}

#[test]
fn any_bundle_on_any_device_keeps_every_promise() {
    run_seeds(bundles::run_execution);
}

#[test]
fn random_executions_with_bundles_and_write_offs_converge() {
    run_seeds(bundles::run_execution_with_write_offs);
}

#[test]
fn random_executions_with_bundles_and_combined_triggers_keep_every_promise() {
    run_seeds(combined::run_execution_with_bundles);
}

#[test]
fn archives_agree_on_epochs_that_equal_their_entries() {
    run_seeds(|seed| epochs::run_with_epochs(epochs::run_execution, seed));
}

#[test]
fn random_executions_with_epochs_and_write_offs_converge() {
    run_seeds(|seed| epochs::run_with_epochs(write_offs::run_execution, seed));
}

#[test]
fn random_executions_with_epochs_and_combined_triggers_keep_every_promise() {
    run_seeds(|seed| epochs::run_with_epochs(combined::run_execution, seed));
}
