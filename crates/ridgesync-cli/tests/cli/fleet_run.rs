//! The demo and `fleet run`, on real processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tempfile::TempDir;

use crate::support::{create_command, expect_failure, expect_success};

/// The writer's move reaches the reader only through the courier. The reader joins board x afterwards.
const RELAY_SCENARIO: &str = r#"{"type":"scenario","name":"relay","duration_s":100}
{"type":"link","name":"wifi","bytes_per_s":2500000,"rtt_ms":5}
{"type":"link","name":"satellite","bytes_per_s":20000,"rtt_ms":700,"shared":true}
{"type":"device","name":"hq","archive":true}
{"type":"device","name":"writer"}
{"type":"device","name":"courier"}
{"type":"device","name":"reader"}
{"type":"board","name":"x","holders":["writer"],"items":[{"id":"t1"},{"id":"s1","counters":{"count":4}}]}
{"type":"board","name":"y","holders":["writer","reader"],"items":[]}
{"type":"transaction","at":0,"device":"writer","ops":[{"op":"move","board":"x","pick":0,"to":"y"}]}
{"type":"meeting","at":10,"duration_s":10,"link":"wifi","devices":["courier","writer"]}
{"type":"meeting","at":30,"duration_s":10,"link":"wifi","devices":["courier","reader"]}
{"type":"join","at":50,"device":"reader","board":"x"}
{"type":"meeting","at":60,"duration_s":30,"link":"satellite","devices":["reader","hq"]}
"#;

/// Plays a scenario that ends before all devices have met the archive.
const UNSETTLED_RUN: &str = "fleet run scenario.jsonl --report report.json --allow-skipped-checks";

/// Returns a directory that holds `scenario.jsonl` and an empty `tmp`.
fn create_directory(scenario: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("scenario.jsonl"), scenario).unwrap();
    fs::create_dir(directory.path().join("tmp")).unwrap();
    directory
}

fn parse_command(directory: &Path, line: &str) -> Command {
    let mut command = create_command(directory, &line.split_whitespace().collect::<Vec<_>>());
    command.env("TMPDIR", directory.join("tmp"));
    command
}

fn count_temporary_files(directory: &Path) -> usize {
    fs::read_dir(directory.join("tmp")).unwrap().count()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap()
}

/// Reads `report.json`, and asserts that every promise held.
#[track_caller]
fn read_passing_report(directory: &Path) -> Value {
    let report = read_report(directory);
    assert_eq!(
        (&report["violation_count"], &report["undelivered_count"]),
        (&0.into(), &0.into()),
        "{report}"
    );
    report
}

#[test]
fn demo_checks_five_promises_and_cleans_up() {
    let directory = create_directory("");
    let output = expect_success(&mut parse_command(directory.path(), "demo"));
    assert_eq!(output.matches("   ok  ").count(), 5, "{output}");
    assert_eq!(count_temporary_files(directory.path()), 0);
}

#[test]
fn run_reports_a_relay_a_catch_up_and_a_join_and_cleans_up() {
    let directory = create_directory(RELAY_SCENARIO);
    expect_success(&mut parse_command(directory.path(), UNSETTLED_RUN));
    let report = read_passing_report(directory.path());
    assert_eq!(report["delay_s"], report["lower_bound_delay_s"]);
    assert_eq!(report["catch_up_s"]["count"], 1);
    assert_eq!(report["join_s"]["p50"].as_f64().map(f64::round), Some(10.0));
    assert!(report["bytes_by_link"]["satellite"].as_u64().unwrap() > 0);
    assert_eq!(count_temporary_files(directory.path()), 0);
}

#[test]
fn run_fails_if_a_device_is_not_settled_or_task_placement_is_not_checked() {
    let without_archive = RELAY_SCENARIO.replace(r#","archive":true"#, "");
    for (scenario, expected) in [
        (RELAY_SCENARIO, "live_device_count is 4, expected 4; is_task_placement_checked is true"),
        (&without_archive, "is_task_placement_checked is false"),
    ] {
        let directory = create_directory(scenario);
        for command in ["run", "simulate"] {
            let line = format!("fleet {command} scenario.jsonl --report report.json");
            let error = expect_failure(&mut parse_command(directory.path(), &line));
            assert!(error.contains("checks were skipped") && error.contains(expected), "{error}");
            read_passing_report(directory.path());
        }
    }
}

#[test]
fn meeting_carries_no_more_than_its_duration_and_rate_allow() {
    let directory =
        create_directory(&RELAY_SCENARIO.replace(r#""bytes_per_s":20000"#, r#""bytes_per_s":10"#));
    expect_success(&mut parse_command(directory.path(), UNSETTLED_RUN));
    let byte_count = read_passing_report(directory.path())["bytes_by_link"]["satellite"].as_u64().unwrap();
    assert!((250..=300).contains(&byte_count), "{byte_count}");
}

#[test]
fn promises_hold_under_every_fault_kind() {
    let directory = create_directory("");
    let options = "--tablets 8 --hours 24 --items-per-board 8 --boards 12 --archives 2 --faults-per-day 8";
    expect_success(&mut parse_command(
        directory.path(),
        &format!("fleet generate {options} -o scenario.jsonl"),
    ));
    let scenario = fs::read_to_string(directory.path().join("scenario.jsonl")).unwrap();
    for kind in ["kill", "pause", "backup", "restore", "wipe", "destroy", "clock_skew"] {
        assert!(scenario.contains(&format!(r#""kind":"{kind}""#)), "the scenario has no {kind}");
    }
    expect_success(&mut parse_command(directory.path(), "fleet run scenario.jsonl --report report.json"));
    assert!(read_passing_report(directory.path())["delay_s"]["count"].as_u64().unwrap() > 100);
}

#[test]
fn relayed_ending_settles_every_device() {
    let directory = create_directory("");
    let options =
        "--tablets 12 --tablets-per-crew 2 --hours 12 --items-per-board 8 --archives 2 --final-relays";
    expect_success(&mut parse_command(
        directory.path(),
        &format!("fleet generate {options} -o scenario.jsonl"),
    ));
    expect_success(&mut parse_command(directory.path(), "fleet run scenario.jsonl --report report.json"));
    let report = read_passing_report(directory.path());
    assert_eq!([&report["settled_device_count"], &report["unreachable_count"]], [14, 0]);
}

#[test]
fn relayed_ending_settles_every_survivor_of_faults_with_overlapping_sessions() {
    let directory = create_directory("");
    let options = "--tablets 8 --tablets-per-crew 2 --hours 24 --items-per-board 8 --boards 12 --archives 2 \
                   --couriers 1 --faults-per-day 8 --final-relays";
    expect_success(&mut parse_command(
        directory.path(),
        &format!("fleet generate {options} -o scenario.jsonl"),
    ));
    let line =
        "fleet run scenario.jsonl --reorder-window-s 600 --session-log sessions.jsonl --report report.json";
    expect_success(&mut parse_command(directory.path(), line));
    let report = read_passing_report(directory.path());
    assert!(report["live_device_count"].as_u64().unwrap() < 11, "{report}");
    assert_eq!(report["settled_device_count"], report["live_device_count"]);

    let sessions = fs::read_to_string(directory.path().join("sessions.jsonl")).unwrap();
    let parse_bytes = |line: &str| serde_json::from_str::<Value>(line).unwrap()["bytes"].as_u64().unwrap();
    let link_bytes =
        report["bytes_by_link"].as_object().unwrap().values().map(|bytes| bytes.as_u64().unwrap());
    assert_eq!(sessions.lines().map(parse_bytes).sum::<u64>(), link_bytes.sum::<u64>());
}

#[test]
fn ending_without_relay_data_settles_every_device() {
    let directory = create_directory("");
    let options = "--tablets 8 --hours 24 --items-per-board 8 --archives 2 --gateways --faults-per-day 2 --final-no-relay";
    let line = format!("fleet generate {options} -o scenario.jsonl");
    expect_success(&mut parse_command(directory.path(), &line));
    for command in ["run", "simulate"] {
        let line = format!("fleet {command} scenario.jsonl --report report.json");
        expect_success(&mut parse_command(directory.path(), &line));
        assert!(read_passing_report(directory.path())["bytes_by_link"]["final-wifi"].as_u64().unwrap() > 0);
    }
}

#[test]
fn link_without_relay_data_leaves_a_courier_empty() {
    let directory =
        create_directory(&RELAY_SCENARIO.replace(r#""rtt_ms":5}"#, r#""rtt_ms":5,"no_relay":true}"#));
    for command in ["run", "simulate"] {
        let line = format!("fleet {command} scenario.jsonl --report report.json --allow-skipped-checks");
        expect_success(&mut parse_command(directory.path(), &line));
        assert_eq!(read_passing_report(directory.path())["delay_s"]["count"], 0);
    }
}

#[test]
fn real_time_run_delivers_a_write_over_a_live_session() {
    let declarations = RELAY_SCENARIO.lines().take(9).collect::<Vec<_>>().join("\n").replace(":100}", ":8}");
    let directory = create_directory(&format!(
        r#"{declarations}
        {{"type":"meeting","at":0,"duration_s":8,"link":"wifi","devices":["reader","writer"]}}
        {{"type":"transaction","at":1,"device":"writer","ops":[{{"op":"move","board":"x","pick":0,"to":"y"}}]}}"#
    ));
    expect_success(&mut parse_command(
        directory.path(),
        "fleet run scenario.jsonl --real-time --report report.json --allow-skipped-checks",
    ));
    assert_eq!(read_passing_report(directory.path())["delay_s"]["count"], 1);
}

/// Writes `hosts` for three shards, and returns the command line of a shard without its index.
#[cfg(target_os = "linux")]
fn prepare_shards(directory: &Path, first_port: u16) -> String {
    // Shards need fixed ports, so this process uses a loopback address of its own.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [0, 100, 200].map(|offset| format!("127.200.{high}.{low}:{}\n", first_port + offset));
    fs::write(directory.join("hosts"), hosts.concat()).unwrap();
    let start_time = UNIX_EPOCH.elapsed().unwrap().as_secs();
    format!(
        "fleet run scenario.jsonl --hosts hosts --start-time {start_time} --fleet-seed test --history-dir histories"
    )
}

#[test]
#[cfg(target_os = "linux")]
fn shards_give_the_same_delays_as_one_machine() {
    let directory = create_directory(RELAY_SCENARIO);
    let directory = directory.path();
    let line = prepare_shards(directory, 9_000);
    thread::scope(|scope| {
        for index in 0..3 {
            let line = format!("{line} --shard-index {index} --timeout-s 120");
            scope.spawn(move || expect_success(&mut parse_command(directory, &line)));
        }
    });
    expect_success(&mut parse_command(
        directory,
        "fleet check scenario.jsonl histories --report report.json --allow-skipped-checks",
    ));
    let sharded = read_passing_report(directory);
    expect_success(&mut parse_command(directory, UNSETTLED_RUN));
    assert_eq!(sharded["delay_s"], read_passing_report(directory)["delay_s"]);
    assert_eq!(sharded["delay_s"]["count"], 2);
}

#[test]
#[cfg(target_os = "linux")]
fn shard_reports_lost_shards_and_plays_its_other_meetings() {
    let late_meeting =
        r#"{"type":"meeting","at":70,"duration_s":10,"link":"satellite","devices":["courier","writer"]}"#;
    let directory = create_directory(&format!("{RELAY_SCENARIO}{late_meeting}"));
    let directory = directory.path();
    let line = prepare_shards(directory, 10_000);
    // One after the other, so each finds the others absent: as a dialer, as an acceptor, or as both.
    for index in 0..3 {
        let line = format!("{line} --shard-index {index} --shard-timeout-s 0");
        let error = expect_failure(&mut parse_command(directory, &line));
        assert!(error.contains("skipping all sessions with the shard at"), "{error}");
    }
    expect_failure(&mut parse_command(
        directory,
        "fleet check scenario.jsonl histories --report report.json",
    ));
    let report = read_report(directory);
    assert_eq!(report["live_device_count"], 4);
    assert_eq!(report["catch_up_s"]["count"], 1);
    assert_eq!(report["undelivered_count"], 2);
}

#[test]
fn run_refuses_a_work_directory_that_has_files() {
    let directory = create_directory(RELAY_SCENARIO);
    let error = expect_failure(&mut parse_command(directory.path(), "fleet run scenario.jsonl --work-dir ."));
    assert!(error.contains("--work-dir . is not empty"), "{error}");
}

#[test]
fn sigterm_ends_a_run_with_its_history_and_without_temporary_files() {
    let directory = create_directory(&RELAY_SCENARIO.replace(":100}", ":100000}"));
    let directory = directory.path();
    let mut command =
        parse_command(directory, "fleet run scenario.jsonl --real-time --history-dir histories");
    let mut runner = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(runner.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("Set up")));
    expect_success(Command::new("sh").args(["-c", &format!("kill {}", runner.id())]));
    assert!(lines.any(|line| line.contains("the run was interrupted")));
    assert_eq!(runner.wait().unwrap().code(), Some(1));
    assert_eq!(count_temporary_files(directory), 0);
    let line = "fleet check scenario.jsonl histories";
    let error = expect_failure(&mut parse_command(directory, line));
    assert!(error.contains("live_device_count is 0, expected 4"), "{error}");
    expect_success(&mut parse_command(directory, &format!("{line} --allow-skipped-checks")));
}
