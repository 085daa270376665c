//! The checker passes a correct engine, fails each broken one, and measures a known schedule exactly.

mod delivery;
mod model_engine;
mod round_trips;
mod script;
mod scripted;

use rayon::prelude::*;

use self::model_engine::{Defect, check_scenario};
use crate::generate::{GenerateOptions, TinyKind, generate_scenario, generate_tiny_scenario};
use crate::report::{Promise, Report};

/// Each defect that violates a promise, with a part of the message.
const VIOLATIONS: [(Defect, Promise, &str); 15] = [
    (Defect::DropsLastOperation, Promise::Atomic, "disagree about"),
    (Defect::SyncsOnlySharedBoards, Promise::Causal, "without its predecessor"),
    (Defect::LosesWriteOnRestart, Promise::Saved, "the restarted device lacks"),
    (Defect::AppliesInArrivalOrder, Promise::Convergent, "with the same transactions"),
    (Defect::AddsTwice, Promise::Convergent, "not the sums"),
    (Defect::KeepsDuplicates, Promise::Convergent, "ends on the boards"),
    (Defect::ShowsDuplicatesUntilEnd, Promise::Atomic, "is on the boards [\""),
    (Defect::RevertsEditsUntilEnd, Promise::Atomic, "is none of"),
    (Defect::HidesConflictsUntilEnd, Promise::Atomic, "is on the boards []"),
    (Defect::WithholdsConflictsUntilEnd, Promise::Atomic, "it is pending"),
    (Defect::ReplacesMovedTask, Promise::Convergent, "expected 2..="),
    (Defect::RefusesWhileJoining, Promise::Available, "on active boards with board_joining"),
    (Defect::AcceptsAnyBoard, Promise::Available, "outside its replica set"),
    (Defect::JoinsWithStaleSnapshot, Promise::Join, "a snapshot lacks"),
    (Defect::NeverActivates, Promise::Join, "is joining since"),
];

fn check_seeds(defect: Defect, seed_count: u64) -> Vec<Report> {
    (0..seed_count)
        .into_par_iter()
        .map(|seed| check_scenario(&generate_tiny_scenario(seed, TinyKind::Direct), defect))
        .collect()
}

#[test]
fn a_correct_engine_passes() {
    let reports = check_seeds(Defect::None, 200);
    for (seed, report) in reports.iter().enumerate() {
        assert!(report.ensure_success().is_ok(), "seed {seed}:\n{report}");
        assert_eq!(report.lower_bound_delay_s.count, report.delay_s.count, "seed {seed}");
        assert!(report.lower_bound_delay_s.mean <= report.delay_s.mean, "seed {seed}:\n{report}");
    }
    let is_fully_checked = |report: &&Report| {
        report.ending.is_task_placement_checked
            && report.ending.settled_device_count == report.ending.live_device_count
    };
    let fully_checked_count = reports.iter().filter(is_fully_checked).count();
    assert!(fully_checked_count >= 170, "fully_checked_count {fully_checked_count}");
}

#[test]
fn a_correct_engine_passes_without_meetings_between_tablets_and_archives() {
    let check_seed = |seed| {
        let options =
            GenerateOptions { transactions_per_day: 1.0, ..GenerateOptions::draw_tiny_relayed(seed) };
        let report = check_scenario(&generate_scenario(&options).unwrap(), Defect::None);
        assert!(report.ensure_success().is_ok(), "seed {seed}:\n{report}");
    };
    (0..100).into_par_iter().for_each(check_seed);
}

#[test]
fn tablets_equal_the_archive_only_after_the_final_rounds() {
    for (round_count, expected) in [(0, false), (4, true)] {
        let arguments = format!(
            "--tablets 8 --tablets-per-crew 2 --boards 6 --items-per-board 4 --hours 48 --transactions-per-day 5 \
             --relays-only --gateways --final-rounds {round_count}"
        );
        let scenario = generate_scenario(&GenerateOptions::parse(&arguments).unwrap()).unwrap();
        let ending = check_scenario(&scenario, Defect::None).ending;
        assert_eq!(ending.converged_device_count == ending.live_device_count, expected, "{ending:?}");
    }
}

#[test]
fn with_enough_final_rounds_the_relays_excuse_no_transaction() {
    for relays in
        ["--gateways", "--couriers 2", "--gateways --couriers 1", "--gateways --new-gateway-hour 400"]
    {
        let arguments = format!(
            "--tablets 8 --tablets-per-crew 2 --boards 6 --items-per-board 4 --hours 480 --transactions-per-day 0.5 \
             --meeting-rate 0.05 --replica-changes-per-day 0 --relays-only --final-rounds 2 {relays}"
        );
        let scenario = generate_scenario(&GenerateOptions::parse(&arguments).unwrap()).unwrap();
        let ending = check_scenario(&scenario, Defect::NeverDownloads).ending;
        assert!(ending.undelivered_count > 100 && ending.unreachable_count == 0, "{relays}: {ending:?}");
    }
}

#[test]
fn each_defect_violates_its_promise() {
    for (defect, promise, text) in VIOLATIONS {
        let reports = check_seeds(defect, 30);
        let mut violations = reports.iter().flat_map(|report| &report.violations);
        assert!(
            violations.any(|violation| violation.promise == promise && violation.message.contains(text)),
            "{defect:?}"
        );
    }
}

#[test]
fn an_engine_that_does_not_deliver_fails() {
    let reports = check_seeds(Defect::NeverDownloads, 10);
    let report =
        reports.iter().find(|report| report.ending.undelivered_count > 0).expect("an undelivered pair");
    assert!(report.ensure_success().is_err());
}

#[test]
#[ignore = "takes minutes; prints how often each defect is caught"]
fn measure_detection_rates() {
    for defect in [Defect::None, Defect::NeverDownloads].into_iter().chain(VIOLATIONS.map(|case| case.0)) {
        let seed_count = if defect == Defect::None { 10_000 } else { 500 };
        let reports = check_seeds(defect, seed_count);
        let failures: Vec<_> = reports
            .iter()
            .filter_map(|report| Some((&report.scenario, report.ensure_success().err()?)))
            .collect();
        println!("{defect:?}: {} of {seed_count} seeds fail", failures.len());
        assert_eq!(failures.is_empty(), defect == Defect::None, "{defect:?}: {:?}", failures.first());
    }
}
