//! `fleet prepare-catch-up` and `fleet benchmark` on a small generated fleet.

use std::path::Path;
use std::process::{Command, Output};

const SHIFT_CHANGE: &str = "benchmark shift-change --workload uneven --gateways=false --tablets 40 --items-per-board 10 \
     --hours 72 --restarts-per-day 1.5 --no-relay --archive-cores 0 --prepared-dir prepared";
/// Less would mean that the link's bytes are not counted.
const MIN_SHIFT_CHANGE_BYTES: f64 = 20_000.0;
const MAX_ALONE_BYTES: f64 = 130_000.0;
const MAX_BURST_BYTES: f64 = 450_000.0;
const MAX_FAULT_BYTES: f64 = 650_000.0;

fn run_fleet_command(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ridgesync"));
    command.current_dir(directory).arg("fleet").args(arguments.split(' ')).output().unwrap()
}

#[track_caller]
fn read_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The cell of the row `label` and the column `column_name` in the only table of `stdout`.
#[track_caller]
fn get_figure(stdout: &str, label: &str, column_name: &str) -> f64 {
    let rows = stdout.lines().filter(|line| line.starts_with('|'));
    let rows = Vec::from_iter(rows.map(|line| Vec::from_iter(line.split('|').map(str::trim))));
    let column = rows[0].iter().position(|name| *name == column_name).unwrap();
    rows.iter().find(|row| row[1] == label).expect(stdout)[column].parse().unwrap()
}

#[track_caller]
fn assert_worst_bytes(stdout: &str, label: &str, limit: f64) {
    let bytes = get_figure(stdout, label, "worst");
    assert!((MIN_SHIFT_CHANGE_BYTES..limit).contains(&bytes), "{label}: {bytes} B, limit {limit}\n{stdout}");
}

/// A tablet alone takes the same bytes in every run, within 0.1%. In a burst they depend on the order of the uploads, so
/// those limits are about twice the most that was measured (journal/decisions/shift-change-benchmark.md).
#[test]
fn a_shift_change_stays_within_its_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let run_shift_change = |options: &str| {
        let arguments = format!("{SHIFT_CHANGE} --link-bytes-per-s 100000 {options}");
        read_stdout(run_fleet_command(directory.path(), &arguments))
    };
    let burst = run_shift_change("--sessions 8 --running-archives 2 --fault kill --no-bound");
    assert_worst_bytes(&burst, "bytes until settled", MAX_BURST_BYTES);
    assert_worst_bytes(&burst, "kill: bytes until settled", MAX_FAULT_BYTES);
    let alone = run_shift_change("--sessions 1");
    assert_worst_bytes(&alone, "bytes until settled", MAX_ALONE_BYTES);
    let ratio = get_figure(&alone, "bytes until current", "worst")
        / get_figure(&alone, "bytes until current", "its bound");
    assert!((0.5..1.25).contains(&ratio), "{alone}");
}

#[test]
#[ignore = "needs user namespaces"]
fn a_crew_catches_up_over_a_lossy_packet_link_that_stalls() {
    let directory = tempfile::tempdir().unwrap();
    let link = "--link-bytes-per-s 100000 --round-trip-ms 200 --loss-percent 2 --fault stall=1";
    let arguments = format!("{SHIFT_CHANGE} --sessions 2 --crew-size 2 --no-bound {link}");
    let stdout = read_stdout(run_fleet_command(directory.path(), &arguments));
    assert_worst_bytes(&stdout, "stall=1: bytes until settled", MAX_FAULT_BYTES);
    let [stream_bytes, packet_bytes] =
        ["bytes until current", "the same in packets"].map(|label| get_figure(&stdout, label, "worst"));
    assert!(packet_bytes > 1.03 * stream_bytes, "{stdout}");
}

#[test]
fn another_executable_prepares_the_directories_that_it_runs_on() {
    let directory = tempfile::tempdir().unwrap();
    let script_path = directory.path().join("release.sh");
    let script =
        format!("#!/bin/sh\necho \"$1\" >> calls\nexec '{}' \"$@\"\n", env!("CARGO_BIN_EXE_ridgesync"));
    // Written by a child, since a concurrent fork that inherits the open file makes exec fail.
    let mut writer = Command::new("sh");
    writer
        .args(["-c", r#"printf %s "$0" > "$1" && chmod +x "$1""#, &script])
        .arg(script_path)
        .status()
        .unwrap();
    let fleet =
        "--tablets 10 --items-per-board 4 --hours 8 --from-hour 4 --to-hour 8 --restarts 2 --first-contact";
    let options = "--sessions 2 --reassignment-interval 2 --unshaped --executable ./release.sh";
    read_stdout(run_fleet_command(directory.path(), &format!("benchmark shift-change {fleet} {options}")));
    assert_eq!(std::fs::read_to_string(directory.path().join("calls")).unwrap(), "fleet\nnode\nnode\nnode\n");
}

#[test]
fn measurements_end_with_the_values_of_the_archive() {
    let directory = tempfile::tempdir().unwrap();
    let fleet = "--tablets 20 --items-per-board 8 --hours 12 --from-hour 4 --to-hour 12 --restarts 2";
    let measurements = "catch-up gateway join new-tablet wifi crew features headquarters device-reports archive-load failover --sessions 3 --reassignment-interval 3 \
         --crew-round-trip-ms 120 --tablet tablet-00000,tablet-00011";
    let arguments = format!("benchmark {measurements} {fleet} --unshaped --prepared-dir prepared");
    let stdout = read_stdout(run_fleet_command(directory.path(), &arguments));
    for label in [
        "tablet-00011",
        "JSON, zstd -19",
        "the cut and one board",
        "loopback",
        "five crew mates",
        "archive is killed",
        "from a gateway",
        "pause: bytes more",
        "leave them again",
        "edits of a device",
        "reports delivered",
    ] {
        assert!(stdout.contains(label), "{stdout}");
    }
    let output =
        run_fleet_command(directory.path(), "benchmark --no-relay --unshaped --prepared-dir prepared");
    assert!(read_stdout(output).contains("tablet-00011"));
}

#[test]
fn a_season_has_a_writer_for_every_run_and_tablets_that_ran_beyond_retention() {
    let directory = tempfile::tempdir().unwrap();
    let fleet =
        "--tablets 10 --items-per-board 4 --transactions-per-day 2 --replica-changes-per-day 0 --hours 288";
    let season =
        "--from-hour 240 --to-hour 288 --restarts-per-day 1.5 --running-days 9 --tablet tablet-00000";
    let arguments = format!("benchmark {fleet} {season} --unshaped --prepared-dir prepared");
    read_stdout(run_fleet_command(directory.path(), &arguments));
    let archive = ridgesync::open_replica(&directory.path().join("prepared/archive")).unwrap();
    // 18 runs of each of 9 tablets, 15 or 16 of the offline one, and the boards' author.
    let writer_count = archive.view().visible_cut().last_dots().count();
    assert!((178..=189).contains(&writer_count), "writer_count {writer_count}");
}

#[test]
fn archives_of_two_machines_are_equal_and_each_has_met_a_tablet() {
    let directory = tempfile::tempdir().unwrap();
    let generate = "generate --tablets 10 --items-per-board 5 --hours 72 --output fleet.jsonl";
    read_stdout(run_fleet_command(directory.path(), generate));
    let shared = "--first-contact --present-time 1800000000 --fleet-seed test --remote-tablet tablet-00000 tablet-00005";
    let cuts = [("first", "tablet-00000", ""), ("second", "tablet-00005", " --tablet tablet-00005")].map(
        |(name, expected_tablet, options)| {
            let arguments = format!("prepare-catch-up fleet.jsonl --output-dir {name} {shared}{options}");
            read_stdout(run_fleet_command(directory.path(), &arguments));
            assert!(directory.path().join(name).join(expected_tablet).exists(), "{name}");
            let archive = ridgesync::open_replica(&directory.path().join(name).join("archive")).unwrap();
            archive.view().visible_cut().clone()
        },
    );
    assert_eq!(cuts[0], cuts[1]);
}

#[test]
fn prepared_tablet_has_its_own_transactions_and_invalid_arguments_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = r#"{"type":"scenario","name":"small","duration_s":36000}
{"type":"device","name":"a"}
{"type":"device","name":"b"}
{"type":"board","name":"x","holders":["a","b"],"items":[{"id":"s","counters":{"count":0}}]}
"#;
    let events = [(0, "a", 1), (1, "b", 10), (2, "a", 100), (3, "b", 1000), (4, "b", 10_000)].map(|(hour, device, delta)| {
        let ops = [serde_json::json!({"op": "add", "board": "x", "item": "s", "counter": "count", "delta": delta})];
        serde_json::json!({"type": "transaction", "at": hour * 3600 + 1, "device": device, "ops": ops}).to_string()
    });
    std::fs::write(directory.path().join("small.jsonl"), scenario.to_owned() + &events.join("\n")).unwrap();
    let prepare = |options| {
        run_fleet_command(
            directory.path(),
            &format!("prepare-catch-up small.jsonl --output-dir out {options}"),
        )
    };
    read_stdout(prepare("--tablet a --from-hour 2 --to-hour 4"));
    for (name, expected) in [("a", 111), ("archive", 1011)] {
        let view = ridgesync::open_replica(&directory.path().join("out").join(name)).unwrap().view();
        let (&board, state) = view.boards().get_min().as_ref().map(|(board, state)| (board, state)).unwrap();
        assert_eq!(state.get_item(board, "s").unwrap().counters["count"], expected, "{name}");
    }
    for (options, expected) in [
        ("--tablet c", "--tablet \"c\" is not in the scenario"),
        ("--tablet a --from-hour 5 --to-hour 4", "--from-hour 5 exceeds --to-hour 4"),
        ("--tablet a", "--output-dir out is not empty"),
    ] {
        let output = prepare(options);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
    }
}
