use proptest::prelude::*;
use ridgesync_core::memory_store::MemoryStore;
use ridgesync_core::store::Store;
use ridgesync_core::{BoardId, DeviceId, Dot, DotSet, Entry, Stamp, WriterId};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use super::shared_log::SharedLog;
use super::store::SimulatedStore;
use super::*;
use crate::generate::{GenerateOptions, TinyKind, generate_scenario};

const DECLARATIONS: &str = r#"{"type":"scenario","name":"test","duration_s":2000}
{"type":"link","name":"satellite","bytes_per_s":20000,"rtt_ms":700,"shared":true}
{"type":"device","name":"a"}
{"type":"device","name":"b"}
{"type":"board","name":"x","holders":["a","b"],"items":[{"id":"s","counters":{"count":1}}]}
{"type":"transaction","at":1,"device":"a","ops":[{"op":"add","board":"x","item":"s","counter":"count","delta":1}]}"#;

/// The mean delay of one transaction at time 1 that `events` carry from one tablet to another.
fn measure_delay_s(events: &str) -> f64 {
    let scenario = Scenario::parse(format!("{DECLARATIONS}\n{events}").as_bytes()).unwrap();
    let report = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    report.ensure_success().unwrap();
    report.delay_s.mean
}

#[test]
fn a_transaction_arrives_after_the_handshake_and_one_request() {
    let delay_s = measure_delay_s(
        r#"{"type":"meeting","at":1,"duration_s":60,"link":"satellite","devices":["b","a"]}"#,
    );
    assert!((3.0 * 0.7..3.5 * 0.7).contains(&delay_s), "delay_s {delay_s}");
}

#[test]
fn a_long_response_keeps_the_link_busy() {
    let transactions: String =
        (0..5000).map(|index| format!("{}\n", build_creation(index, 2.0, "a"))).collect();
    let meeting = r#"{"type":"meeting","at":9,"duration_s":600,"link":"satellite","devices":["b","a"]}"#;
    let scenario = Scenario::parse(format!("{DECLARATIONS}\n{transactions}{meeting}").as_bytes()).unwrap();
    let report = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
    let (bytes, duration_s) = (report.catch_up_bytes.max, report.catch_up_s.max);
    assert!(bytes > 400_000.0, "bytes {bytes}");
    // Two round trips of handshake, one request, and one acknowledgement.
    assert!(duration_s - bytes / 20_000.0 < 4.5 * 0.7, "{bytes} B take {duration_s} s");
}

#[test]
fn a_meeting_resumes_after_an_outage_a_kill_and_a_pause() {
    let meeting = r#"{"type":"meeting","at":10,"duration_s":900,"link":"satellite","devices":["a","b"]}"#;
    for interruption in [
        r#"{"type":"outage","at":11,"duration_s":300,"link":"satellite"}"#,
        r#"{"type":"fault","at":11,"duration_s":300,"device":"a","kind":"kill"}"#,
        r#"{"type":"fault","at":11,"duration_s":300,"device":"b","kind":"kill"}"#,
        r#"{"type":"fault","at":11,"duration_s":300,"device":"b","kind":"pause"}"#,
    ] {
        let delay_s = measure_delay_s(&format!("{meeting}\n{interruption}"));
        assert!((310.0..316.0).contains(&delay_s), "delay_s {delay_s} after {interruption}");
    }
}

/// Plays `events` after two archives have got 3,000 transactions of about 100 bytes each on board x, by 100 s. The
/// tablet b lacks them, and so do the couriers c and d, which have no boards.
fn simulate_backlog(events: &[serde_json::Value]) -> Report {
    let (declarations, _) = DECLARATIONS.rsplit_once('\n').unwrap();
    let devices = [
        json!({"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5}),
        json!({"type": "device", "name": "east", "archive": true}),
        json!({"type": "device", "name": "west", "archive": true}),
        json!({"type": "device", "name": "c", "courier": true}),
        json!({"type": "device", "name": "d", "courier": true}),
    ];
    let lines = devices
        .into_iter()
        .chain((0..3000).map(|index| build_creation(index, 2.0, "a")))
        .chain([build_meeting(10, "wifi", &["a", "east", "west"])])
        .chain(events.iter().cloned());
    let text = lines.fold(declarations.to_owned(), |text, line| format!("{text}\n{line}"));
    let report =
        simulate_scenario(&Scenario::parse(text.as_bytes()).unwrap(), &SimulationOptions::default()).unwrap();
    report.ensure_success().unwrap();
    report
}

/// Tablet a uploads 1 MB, joins a board of 1 MB and carries an edit of c, while the archive writes to a's board.
#[test]
fn an_upload_a_join_a_carried_edit_and_new_edits_share_one_link() {
    let (declarations, _) = DECLARATIONS.rsplit_once('\n').unwrap();
    let supply = json!([{"id": "r", "counters": {"count": 1}}]);
    let build_addition = |at: u32, device: &str, board: &str| {
        let item = if board == "x" { "s" } else { "r" };
        let operation = json!({"op": "add", "board": board, "item": item, "counter": "count", "delta": 1});
        json!({"type": "transaction", "at": at, "device": device, "ops": [operation]})
    };
    let mut lines = vec![
        json!({"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5}),
        json!({"type": "device", "name": "east", "archive": true}),
        json!({"type": "device", "name": "c"}),
        json!({"type": "board", "name": "y", "holders": ["c"], "items": supply}),
    ];
    lines.extend((0..10_000).map(|index| {
        let mut line = build_creation(index, 2.0, "c");
        line["ops"][0]["board"] = "y".into();
        line
    }));
    lines.extend([
        build_meeting(10, "wifi", &["c", "east"]),
        build_addition(700, "c", "y"),
        build_meeting(701, "wifi", &["a", "c"]),
    ]);
    lines.extend((10_000..20_000).map(|index| build_creation(index, 1_350.0, "a")));
    lines.push(json!({"type": "join", "at": 1_360, "device": "a", "board": "y"}));
    lines.push(json!({"type": "meeting", "at": 1_400, "duration_s": 80, "link": "satellite", "devices": ["a", "east"]}));
    lines.extend((1_410..1_440).map(|at| build_addition(at, "east", "x")));
    let text = lines.iter().fold(declarations.to_owned(), |text, line| text + "\n" + &line.to_string());
    let report =
        simulate_scenario(&Scenario::parse(text.as_bytes()).unwrap(), &SimulationOptions::default()).unwrap();
    assert!(report.catch_up_s.max < 6.0, "catch_up_s {}", report.catch_up_s.max);
}

/// A transaction that creates a task on board x, with 96 incompressible bytes.
fn build_creation(index: u32, at: f64, device: &str) -> serde_json::Value {
    let words = (0..12u32).map(|word| xxh3_64([index, word].map(u32::to_le_bytes).as_flattened()));
    let fields = json!({"text": words.map(|word| format!("{word:x}")).collect::<String>()});
    let operation = json!({"op": "create", "board": "x", "item": format!("t{index}"), "fields": fields});
    json!({"type": "transaction", "at": at, "device": device, "ops": [operation]})
}

fn build_meeting(at: u32, link: &str, devices: &[&str]) -> serde_json::Value {
    json!({"type": "meeting", "at": at, "duration_s": 200, "link": link, "devices": devices})
}

#[test]
fn a_courier_with_two_archives_downloads_the_backlog_and_each_live_edit_once() {
    let [single_bytes, double_bytes] = [&["east"][..], &["east", "west"]].map(|archives| {
        let mut events = vec![build_meeting(300, "wifi", &["a", "east", "west"])];
        events.extend(archives.iter().map(|archive| build_meeting(300, "satellite", &["c", archive])));
        events
            .extend((0..300).map(|index| build_creation(3000 + index, 350.0 + f64::from(index) / 4.0, "a")));
        events.push(build_meeting(600, "wifi", &["c", "b"]));
        let report = simulate_backlog(&events);
        assert_eq!(report.ending.unreachable_count, 0, "the courier must bring b every transaction");
        report.bytes_by_link["satellite"]
    });
    assert!(single_bytes > 3300 * 96, "single_bytes {single_bytes}");
    assert!(double_bytes < single_bytes + 10_000, "{double_bytes} B against {single_bytes} B");
}

#[test]
fn a_catch_up_beside_two_couriers_has_at_least_its_share_of_the_link() {
    let catch_up = build_meeting(305, "satellite", &["b", "east"]);
    let alone = simulate_backlog(std::slice::from_ref(&catch_up));
    let [first, second] = ["c", "d"].map(|courier| build_meeting(300, "satellite", &[courier, "east"]));
    let shared = simulate_backlog(&[first, second, catch_up]);
    let relayed_bytes = shared.bytes_by_link["satellite"] - alone.bytes_by_link["satellite"];
    assert!(relayed_bytes > 2 * 3000 * 96, "relayed_bytes {relayed_bytes}");
    let (alone_s, shared_s) = (alone.catch_up_s.max, shared.catch_up_s.max);
    assert!(shared_s < 3.0 * alone_s, "{shared_s} s against {alone_s} s alone");
}

#[test]
fn a_relay_of_another_crew_serves_a_stranger_that_has_reported_half_of_its_boards() {
    // Boards x and y are the stranger's, and the relay stores x. Only the stranger's report names y to the archive.
    let count_deliveries = |has_neighbor: bool, stranger_boards: &[&str], no_device_reports: bool| {
        let devices = ["relay", "neighbor", "stranger"].map(|name| json!({"type": "device", "name": name}));
        let boards =
            [("x", "relay"), ("y", "author"), ("z", "author"), ("n", "neighbor")].map(|(name, holder)| {
                let holders: Vec<_> = [holder]
                    .into_iter()
                    .chain(stranger_boards.contains(&name).then_some("stranger"))
                    .collect();
                json!({"type": "board", "name": name, "holders": holders})
            });
        let lines = [
            json!({"type": "scenario", "name": "test", "duration_s": 2000}),
            json!({"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5}),
            json!({"type": "link", "name": "satellite", "bytes_per_s": 20_000, "rtt_ms": 700, "metered": true}),
            json!({"type": "device", "name": "hq", "archive": true}),
            json!({"type": "device", "name": "author"}),
        ];
        let events = [
            build_meeting(0, "satellite", &["stranger", "hq"]),
            json!({"type": "transaction", "at": 250, "device": "author", "ops": [{"op": "create", "board": "y", "item": "t"}]}),
            build_meeting(300, "satellite", &["author", "hq"]),
            build_meeting(600, "wifi", &["relay", "neighbor"]),
            build_meeting(900, "satellite", &["relay", "hq"]),
            build_meeting(1200, "wifi", &["relay", "stranger"]),
        ];
        let events = events
            .into_iter()
            .enumerate()
            .filter(|(index, _)| has_neighbor || *index != 3)
            .map(|(_, event)| event);
        let text: String = lines
            .into_iter()
            .chain(devices)
            .chain(boards)
            .chain(events)
            .map(|line| format!("{line}\n"))
            .collect();
        let options = SimulationOptions { no_device_reports, ..SimulationOptions::default() };
        let report = simulate_scenario(&Scenario::parse(text.as_bytes()).unwrap(), &options).unwrap();
        report.ensure_success().unwrap();
        // The archive is the first holder that gets the transaction.
        report.delay_s.count - 1
    };
    assert_eq!(count_deliveries(true, &["x", "y"], false), 1);
    assert_eq!(count_deliveries(true, &["x", "y"], true), 0, "without reports");
    assert_eq!(count_deliveries(true, &["x", "y", "z"], false), 0, "with a third of the stranger's boards");
    assert_eq!(count_deliveries(false, &["x", "y"], false), 0, "without another crew");
}

fn generate_small_fleet(faults_per_day: f64) -> Scenario {
    let options = GenerateOptions {
        tablets: 40,
        hours: 12.0,
        items_per_board: 8,
        boards_per_tablet: Some(20),
        faults_per_day,
        ..GenerateOptions::default()
    };
    generate_scenario(&options).unwrap()
}

fn enable_shortcuts() -> SimulationOptions {
    SimulationOptions { reorder_window_s: Some(1_800), sample_interval: Some(16), ..Default::default() }
}

#[test]
fn the_history_does_not_depend_on_the_thread_count() {
    for (faults_per_day, options) in [(0.5, SimulationOptions::default()), (0.0, enable_shortcuts())] {
        let scenario = generate_small_fleet(faults_per_day);
        let record_history = |thread_count, seed| {
            let thread_count = NonZero::new(thread_count).unwrap();
            let options = SimulationOptions { thread_count, seed, ..options.clone() };
            record_simulation(&scenario, &options, false).unwrap().segments
        };
        let expected = record_history(1, 1);
        assert!(record_history(4, 1) == expected, "4 threads change the history");
        assert!(record_history(4, 2) != expected, "another seed gives the same history");
    }
}

#[test]
fn the_shortcuts_keep_the_promises_and_change_the_figures_little() {
    let scenario = generate_small_fleet(0.0);
    let sampling = SimulationOptions { reorder_window_s: None, ..enable_shortcuts() };
    let [exact, sampled, forked] =
        [SimulationOptions::default(), sampling, enable_shortcuts()].map(|options| {
            let report = simulate_scenario(&scenario, &options).unwrap();
            report.ensure_success().unwrap();
            report
        });
    let delay_ratio = forked.delay_s.mean / exact.delay_s.mean;
    assert!((0.99..1.01).contains(&delay_ratio), "delay_ratio {delay_ratio}");
    for (link, &bytes) in &exact.bytes_by_link {
        let byte_ratio = sampled.bytes_by_link[link] as f64 / bytes as f64;
        assert!((0.95..1.05).contains(&byte_ratio), "byte_ratio {byte_ratio} on link {link}");
    }
}

#[test]
fn sampling_delivers_a_step_whose_only_entry_is_too_large_for_a_modelled_frame() {
    let fields = json!({"text": "x".repeat(30_000)});
    let declarations = DECLARATIONS.replace(
        r#""ops":["#,
        &format!(r#""ops":[{{"op":"create","board":"x","item":"t","fields":{fields}}},"#),
    );
    let meeting = r#"{"type":"meeting","at":2,"duration_s":60,"link":"satellite","devices":["b","a"]}"#;
    let scenario = Scenario::parse(format!("{declarations}\n{meeting}").as_bytes()).unwrap();
    let report = simulate_scenario(&scenario, &enable_shortcuts()).unwrap();
    assert_eq!(report.delay_s.count, 1);
}

#[test]
fn first_uploads_reach_the_archive_at_once_and_later_ones_after_the_reorder_window() {
    let measure_delay_s = |upload_at: f64, reorder_window_s| {
        let meetings = [(upload_at, "a"), (300.0, "b"), (1000.0, "b")].map(|(at, tablet)| {
            format!(r#"{{"type":"meeting","at":{at},"duration_s":90,"link":"satellite","devices":["{tablet}","hq"]}}"#)
        });
        let (declarations, transaction) = DECLARATIONS.rsplit_once('\n').unwrap();
        let mut events = meetings.to_vec();
        events.insert(usize::from(upload_at < 50.0), transaction.replace(r#""at":1"#, r#""at":50"#));
        let archive = r#"{"type":"device","name":"hq","archive":true}"#;
        let scenario =
            Scenario::parse([declarations, archive, &events.join("\n")].join("\n").as_bytes()).unwrap();
        let options = SimulationOptions { reorder_window_s: Some(reorder_window_s), ..Default::default() };
        let report = simulate_scenario(&scenario, &options).unwrap();
        report.ensure_success().unwrap();
        (report.delay_s.max / 10.0).floor() * 10.0
    };
    assert_eq!(measure_delay_s(60.0, 500), 250.0);
    assert_eq!(measure_delay_s(10.0, 100), 250.0);
    assert_eq!(measure_delay_s(10.0, 500), 950.0);
}

#[test]
fn a_share_of_the_campaign_passes() {
    // Seed 11946 once left a stale tablet waiting for entries that were lost. In seed 20900, a full disk
    // once dropped the last copy of an entry on a joining board.
    for seed in (0..40).chain([11946, 20900]) {
        campaign::check_seed(seed, TinyKind::Direct, 0)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_share_of_the_campaign_with_retries_passes() {
    for seed in 0..40 {
        campaign::check_seed(seed, TinyKind::Direct, 5)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_retry_of_a_lost_tablet_counts_once_although_no_archive_is_reachable() {
    let (seed, kind) = (530_024, TinyKind::Direct);
    let options =
        SimulationOptions { retry_count: 5, alert_interval: 8, ..campaign::draw_options(seed, kind) };
    campaign::check_options(kind, &options).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
}

#[test]
fn a_share_of_the_campaign_with_alerts_passes() {
    let check_seed = |seed: u64| {
        let kind = [TinyKind::Direct, TinyKind::RelaysOnly, TinyKind::Seasons][seed as usize % 3];
        let options = SimulationOptions { alert_interval: 8, ..campaign::draw_options(seed, kind) };
        campaign::check_options(kind, &options)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
            .2
            .relayed_count
    };
    assert!((0..24).into_par_iter().map(check_seed).sum::<usize>() > 0, "no record has passed a relay");
}

#[test]
fn a_share_of_the_campaign_with_epochs_passes() {
    // In seed 35, a full disk once made the sealer deliver its records without a pause.
    (0..40).into_par_iter().for_each(|seed: u64| {
        let kind = if seed.is_multiple_of(4) { TinyKind::Seasons } else { TinyKind::Direct };
        let options =
            SimulationOptions { uses_epochs: true, retry_count: 2, ..campaign::draw_options(seed, kind) };
        campaign::check_options(kind, &options).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}

#[test]
fn a_share_of_the_campaign_with_idle_days_passes() {
    for seed in 0..20 {
        campaign::check_seed(seed, TinyKind::Seasons, 0)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_pending_copy_passes_if_its_task_has_moved_to_a_board_that_is_not_stored() {
    campaign::check_seed(500_133, TinyKind::Backlogs, 0).unwrap();
}

#[test]
fn a_rebuilt_tablet_does_not_show_the_empty_snapshots_of_a_rebuilt_archive() {
    campaign::check_seed(500_089, TinyKind::RelaysOnly, 0).unwrap();
}

#[test]
fn the_second_archive_keeps_the_set_up_entry_if_the_first_is_wiped() {
    for seed in [500_006, 501_077] {
        campaign::check_seed(seed, TinyKind::RelaysOnly, 0)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn a_pushed_entry_whose_causal_past_the_budget_refused_shows_in_the_same_meeting() {
    let (report, _) = campaign::check_seed(214, TinyKind::Direct, 0).unwrap();
    report.ensure_no_late_delivery().unwrap();
}

#[test]
fn a_share_of_the_campaign_without_direct_meetings_passes() {
    let path_counts: Vec<PathCounts> = (0..24)
        .into_par_iter()
        .map(|seed| {
            campaign::check_seed(seed, TinyKind::RelaysOnly, 0)
                .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
                .1
        })
        .collect();
    for path in [ProtocolPath::FoundStale, ProtocolPath::SnapshotsCarried, ProtocolPath::RefillCarried] {
        assert!(
            path_counts.iter().any(|counts| counts[path as usize] > 0),
            "no seed takes path {}",
            path.label()
        );
    }
}

/// Variant 0 is the author's entry, 1 to 15 are trimmed forms of it, and 16 is another whole entry.
fn create_entry(dot: Dot, variant: u8) -> Entry {
    let operations = [dot.sequence as u8, u8::from(variant == 16)];
    let whole = Entry::new(
        dot,
        Stamp::from_bits(7),
        Some(&[]),
        [0, 1, 2, 3].map(|board| (BoardId(board), &operations[..])),
    );
    if variant.is_multiple_of(16) { whole } else { whole.as_ref().trim(|board| variant >> board.0 & 1 == 1) }
}

fn apply_store_operation(store: &mut dyn Store, (kind, variant, dots): &(u8, u8, DotSet)) -> Vec<Entry> {
    let mut scanned = Vec::new();
    match kind {
        0 | 1 => store
            .put_entries(&dots.iter().map(|dot| create_entry(dot, *variant)).collect::<Vec<_>>())
            .unwrap(),
        2 => store.remove_entries(&dots.list_ranges()).unwrap(),
        3 => store.commit().unwrap(),
        4 => store.roll_back(),
        _ => store.scan_dots(dots, &mut |entry| scanned.push(entry.to_entry())).unwrap(),
    }
    scanned
}

fn generate_dots() -> impl Strategy<Value = DotSet> {
    let dot = (0..2u32, 1..9u32)
        .prop_map(|(device, sequence)| Dot::new(WriterId::new(DeviceId(device), 0), sequence));
    prop::collection::vec(dot, 0..20).prop_map(DotSet::from_iter)
}

proptest! {
    #[test]
    fn the_simulated_store_matches_the_memory_store(
        operations in prop::collection::vec((0..8u8, 0..17u8, generate_dots()), 0..200),
    ) {
        let shared_log = Arc::new(SharedLog::default());
        for sequence in 1..9 {
            let dot = Dot::new(WriterId::new(DeviceId(1), 0), sequence);
            shared_log.get_writer(dot.writer).intern_entry(create_entry(dot, 0).as_ref());
        }
        let (mut actual, mut expected) = (SimulatedStore::new(shared_log, true), MemoryStore::default());
        for operation in &operations {
            prop_assert_eq!(apply_store_operation(&mut actual, operation), apply_store_operation(&mut expected, operation));
        }
    }
}

/// Tasks pass through three boards, which each keep the stamps of their fields. The courier's budget holds the boards only
/// in the second run, and the archive has no other way to the tablet b.
#[test]
fn a_round_trip_is_due_only_through_a_relay_that_has_room_for_the_boards() {
    let count_unreachable = |budget_bytes: u64| {
        let mut lines = vec![
            json!({"type": "scenario", "name": "test", "duration_s": 9000}),
            json!({"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5}),
            json!({"type": "device", "name": "east", "archive": true}),
            json!({"type": "device", "name": "a"}),
            json!({"type": "device", "name": "b"}),
            json!({"type": "device", "name": "c", "relay_budget_bytes": budget_bytes}),
        ];
        lines.extend(
            ["x", "y", "z"]
                .map(|name| json!({"type": "board", "name": name, "holders": ["a", "b"], "items": []})),
        );
        let build_write =
            |at: u32, operation| json!({"type": "transaction", "at": at, "device": "a", "ops": [operation]});
        lines.extend((0..100).map(|index| build_creation(index, 1.0, "a")));
        for (at, board, to) in [(2, "x", "y"), (3, "y", "z")] {
            lines.extend(
                (0..100).map(|_| build_write(at, json!({"op": "move", "board": board, "pick": 0, "to": to}))),
            );
        }
        let meetings = [["a", "east"], ["c", "east"], ["b", "c"], ["c", "east"], ["b", "c"]];
        lines.extend(
            (0..).zip(meetings).map(|(index, devices)| build_meeting(10 + 1000 * index, "wifi", &devices)),
        );
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        let options = SimulationOptions { retention_s: 60, ..SimulationOptions::default() };
        let ending = simulate_scenario(&Scenario::parse(text.as_bytes()).unwrap(), &options).unwrap().ending;
        assert_eq!(ending.undelivered_count, 0, "budget_bytes {budget_bytes}");
        ending.unreachable_count
    };
    assert_eq!([50_000, 70_000].map(count_unreachable), [300, 0]);
}
