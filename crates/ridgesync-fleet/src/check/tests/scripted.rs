//! Small scenarios and histories whose right verdict is known exactly.

use std::sync::Arc;

use ridgesync_core::DotSet;
use serde_json::{Value, json};

use super::model_engine::{Defect, check_scenario, record_scenario};
use super::script::{Script, build_meeting, build_scenario, build_write, get_dot};
use crate::check::{CheckArguments, check_files};
use crate::history::{Catalog, CatchUp, Disk, HistoryWriter, Traffic};
use crate::report::{Promise, ReportArguments};

#[test]
fn causality_is_followed_through_boards_that_the_reader_does_not_store() {
    let scenario = build_scenario(&[
        build_write(1, "a", &["x"]),
        build_write(2, "a", &["y"]),
        build_meeting(10, 10, "wifi", ["a", "b"]),
        build_write(30, "b", &["z"]),
        build_meeting(40, 10, "wifi", ["b", "c"]),
    ]);
    assert_eq!(check_scenario(&scenario, Defect::None).violation_count, 0);
    let violations = check_scenario(&scenario, Defect::SyncsOnlySharedBoards).violations;
    let expected = "Causal: c at 40 s: shows 100000000-1 (on z, by b at 30 s) without its predecessor 0-1 (on x, by a at 1 s)";
    assert_eq!(violations.iter().map(ToString::to_string).collect::<Vec<_>>(), [expected]);
}

#[test]
fn causality_is_followed_through_a_repair() {
    let mut script = Script::new(&[build_write(1, "a", &["x"]), build_write(30, "b", &["z"])]);
    script.commit(0);
    let repair = get_dot(0, 5);
    script.show(0, 2.0, &[repair]);
    script.show(1, 3.0, &[repair]);
    let later = script.commit(1);
    script.show(2, 40.0, &[later]);
    assert_eq!(script.list_violated_promises(), [Promise::Causal]);
}

#[test]
fn a_commit_that_a_killed_process_did_not_answer_precedes_the_restart() {
    let mut script =
        Script::new(&[build_write(1, "a", &["y"]), build_write(2, "c", &["z"]), build_write(3, "c", &["x"])]);
    let [_, on_x] = [1, 2].map(|event| script.commit(event));
    let unanswered = get_dot(0, 0);
    script.recorders[0].record_restart(5.0, Disk::Kept, &[0, 1], &DotSet::from_prefixes([unanswered, on_x]));
    script.commit(0);
    script.show(1, 9.0, &[unanswered]);
    assert_eq!(script.list_violated_promises(), []);
}

#[test]
fn a_restore_may_lose_what_the_backup_lacks_and_nothing_else() {
    for (kept_count, expected) in [(1, vec![]), (0, vec![Promise::Saved])] {
        let mut script = Script::new(&[build_write(1, "a", &["x"]), build_write(3, "a", &["x"])]);
        let saved = script.commit(0);
        script.recorders[0].record_backup(2.0);
        script.commit(1);
        let cut = DotSet::from_prefixes(std::iter::repeat_n(saved, kept_count));
        script.recorders[0].record_restart(4.0, Disk::Restored, &[0, 1], &cut);
        assert_eq!(script.list_violated_promises(), expected);
    }
}

#[test]
fn a_snapshot_must_not_show_half_of_a_transaction() {
    let mut script = Script::new(&[build_write(1, "a", &["x", "y"])]);
    let dot = script.commit(0);
    script.recorders[1].record_join(2.0, 0);
    script.recorders[1].record_change(3.0, &[], &[0], &[], &DotSet::from_prefixes([dot]));
    assert_eq!(script.list_violated_promises(), [Promise::Join]);
}

#[test]
fn the_lower_bound_follows_outages_downtime_and_overlapping_meetings() {
    let mut script = Script::new(&[
        build_write(10, "a", &["x"]),
        json!({"type": "outage", "at": 90, "duration_s": 20, "link": "<slow>"}),
        build_meeting(100, 200, "<slow>", ["a", "b"]),
        build_meeting(100, 200, "wifi", ["b", "c"]),
        build_write(150, "a", &["x"]),
        json!({"type": "fault", "at": 160, "device": "b", "kind": "kill", "duration_s": 30}),
        build_write(170, "a", &["x"]),
    ]);
    let dots = [0, 4, 6].map(|event| script.commit(event));
    script.show(2, 200.0, &dots);
    let report = script.check();
    let round = |seconds: f64| seconds.round() as u32;
    assert_eq!([1, 50, 100].map(|index| round(report.lower_bound_delay_percentiles_s[index])), [0, 20, 100]);
    assert_eq!([report.delay_s.p50, report.delay_s.mean].map(round), [50, 90]);
}

#[test]
fn measurements_reach_the_report_and_the_page_escapes_names() {
    let mut script = Script::new(&[]);
    for (recorder, count) in script.recorders.iter_mut().zip([7, 3, 0]) {
        recorder.record_traffic(
            1.0,
            Traffic { link: 1, bytes: 1000, operation_bytes: 600, transaction_count: 100 },
        );
        recorder.record_catch_up(1.0, CatchUp { link: 1, duration_s: 2.0, bytes: 2, is_complete: count > 0 });
        recorder.record_catch_up(1.0, CatchUp { link: 0, duration_s: 0.1, bytes: 1, is_complete: true });
        recorder.record_pending(100.0, 0, ["x"].into_iter());
        recorder.record_pending(400.0, 0, ["x"].into_iter().take(usize::from(count == 0)));
        recorder.record_held_back(6.0, count, Some(count / 2));
        recorder.record_held_back(11.0, 0, Some(0));
    }
    let report = script.check();
    let fields = serde_json::to_value(&report).unwrap();
    assert_eq!(fields["undelivered_count"], 0);
    assert_eq!(fields["bytes_by_link"], json!({"wifi": 0, "<slow>": 3000}));
    assert_eq!(fields["slow_link_bytes_per_day"], 259_200.0);
    assert_eq!(fields["metadata_bytes_per_transaction"], 4.0);
    assert_eq!(
        (report.catch_up_s.count, report.catch_up_s.p99, report.incomplete_catch_up_count),
        (2, 2.0, 1)
    );
    assert_eq!((report.max_held_back_count, &report.held_back_over_time[..4]), (7, &[0, 7, 7, 0][..]));
    assert!(report.to_string().contains("at most 7, on a at 6.00 s"), "{report}");
    assert_eq!(
        (report.pending_s.count, report.pending_s.p50.round(), report.pending_s.max.round()),
        (3, 300.0, 900.0)
    );
    let page = report.to_html();
    assert!(page.contains("&lt;slow&gt;") && !page.contains("<slow>") && !page.contains("<script>"));
}

#[test]
fn the_command_merges_shards_and_names_a_missing_one() {
    let scenario = build_scenario(&[build_write(1, "a", &["y"]), build_meeting(10, 10, "wifi", ["a", "b"])]);
    let (catalog, directory) = (Arc::new(Catalog::new(&scenario)), tempfile::tempdir().unwrap());
    let [scenario_path, report_path] =
        ["scenario.jsonl", "report.json"].map(|name| directory.path().join(name));
    scenario.write(&scenario_path).unwrap();
    let output =
        ReportArguments { report: Some(report_path.clone()), html: None, allow_skipped_checks: true };
    let arguments =
        CheckArguments { scenario: scenario_path, histories: vec![directory.path().into()], output };
    let segments = record_scenario(&scenario, &catalog, Defect::None);
    let write_shard =
        |name: &str, shard| HistoryWriter::create(&directory.path().join(name), &catalog)?.append(shard);

    write_shard("0.history", &segments[..2]).unwrap();
    assert!(check_files(&arguments).unwrap_err().to_string().starts_with(r#"device "c" has no history"#));
    write_shard("1.history", &segments[2..]).unwrap();
    check_files(&arguments).unwrap();
    let report: Value = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
    assert_eq!((&report["violation_count"], &report["delay_s"]["count"]), (&json!(0), &json!(1)));
}

#[test]
fn a_resumed_recorder_ends_the_pending_items_of_the_earlier_one() {
    let mut script = Script::new(&[]);
    let recorder = &mut script.recorders[0];
    recorder.record_pending(100.0, 0, ["x"].into_iter());
    recorder.forget_pending_items([0]);
    recorder.record_pending(400.0, 0, std::iter::empty());
    assert_eq!(script.check().pending_s.max.round(), 300.0);
}
