//! Tests of the scenario format and of item picks.

use ridgesync_core::{BoardId, items};

use super::*;

const DECLARATIONS: &str = r#"{"type":"scenario","name":"two-camps","duration_s":10000}
{"type":"link","name":"wifi","bytes_per_s":2500000,"rtt_ms":5}
{"type":"device","name":"hq","archive":true}
{"type":"device","name":"a","relay_budget_bytes":0}
{"type":"board","name":"x","holders":["a"],"items":[{"id":"t1","fields":{"n":1.5}},{"id":"s1","counters":{"count":40}}]}
{"type":"board","name":"y","holders":[]}
"#;

const EVENTS: &str = r#"{"type":"transaction","at":1,"device":"a","ops":[{"op":"move","board":"x","pick":5,"to":"y"},{"op":"set","board":"x","pick":5,"fields":{"n":null}},{"op":"add","board":"x","item":"s1","counter":"count","delta":-2},{"op":"create","board":"y","item":"t2"},{"op":"delete","board":"y","pick":0}]}
{"type":"meeting","at":900,"duration_s":120,"link":"wifi","devices":["a","hq"]}

{"type":"outage","at":4000,"duration_s":3600,"link":"wifi"}
{"type":"join","at":5000,"device":"a","board":"y"}
{"type":"leave","at":9000,"device":"a","board":"x"}
{"type":"fault","at":9500,"device":"a","kind":"kill","duration_s":600}
{"type":"fault","at":9500,"device":"a","kind":"clock_skew","offset_s":-60}
"#;

fn parse_events(events: &str) -> anyhow::Result<Scenario> {
    Scenario::parse(format!("{DECLARATIONS}{events}").as_bytes())
}

#[test]
fn files_round_trip_with_and_without_compression() {
    let scenario = parse_events(EVENTS).unwrap();
    assert_eq!(scenario.events[3].kind, EventKind::Join { device: 1, board: 1 });
    assert_eq!(scenario.list_initial_boards(), [vec![0, 1], vec![0]]);
    let directory = tempfile::tempdir().unwrap();
    for name in ["scenario.jsonl", "scenario.jsonl.zst"] {
        let path = directory.path().join(name);
        scenario.write(&path).unwrap();
        assert_eq!(Scenario::read(&path).unwrap(), scenario);
    }
}

#[test]
fn errors_name_the_line_and_the_value() {
    let cases = [
        (r#"{"type":"join","at":1,"device":"b","board":"x"}"#, r#"device "b" is not declared"#),
        (r#"{"type":"join","at":10001,"device":"a","board":"x"}"#, "at 10001 exceeds"),
        (r#"{"type":"join","at":1,"device":"a","bored":"x"}"#, "unknown field `bored`"),
        (r#"{"type":"device","name":"a"}"#, r#"device "a" is declared twice"#),
        (r#"{"type":"board","name":"z","items":[{"id":"t1"}]}"#, r#"item "t1" is declared twice"#),
        (r#"{"type":"fault","at":1,"device":"a","kind":"restore"}"#, "no earlier backup"),
        (r#"{"type":"outage","at":1,"duration_s":-3,"link":"wifi"}"#, "duration_s -3 is negative"),
        (r#"{"type":"outage","at":1,"duration_s":1e300,"link":"wifi"}"#, "duration_s 1e300 exceeds"),
        (r#"{"type":"transaction","at":1,"device":"a","ops":[{"op":"delete","board":"x"}]}"#, "ops[0]"),
        (r#"{"type":"join""#, "EOF"),
    ];
    for (line, expected) in cases {
        let message = format!("{:#}", parse_events(line).unwrap_err());
        assert!(message.starts_with("line 7: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn picks_wrap_around_skip_named_tasks_and_drop_operations() {
    let scenario = parse_events(EVENTS).unwrap();
    let EventKind::Transaction { operations, .. } = &scenario.events[0].kind else {
        panic!("no transaction")
    };
    let resolved = resolve_picks(operations, |board| if board == 0 { vec!["a", "b", "c"] } else { vec![] });
    assert_eq!(resolved.iter().map(|operation| &operation.item).collect::<Vec<_>>(), ["c", "a", "s1", "t2"]);
    let expected = items::Operation::Move { board: BoardId(0), item: "c".into(), to: BoardId(1) };
    assert_eq!(resolved[0].to_core(&[BoardId(0), BoardId(1)]), expected);
}
