//! `fleet prepare-catch-up` and `fleet benchmark` on a small generated fleet.

use std::path::Path;
use std::process::{Command, Output};

fn run_fleet_command(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ridgesync"));
    command.current_dir(directory).arg("fleet").args(arguments.split(' ')).output().unwrap()
}

#[track_caller]
fn read_stdout(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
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
        "one archive loses power",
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
