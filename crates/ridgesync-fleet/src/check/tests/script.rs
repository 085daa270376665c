//! Small scenarios, and histories that a test writes by itself.

use std::sync::Arc;

use ridgesync_core::{DeviceId, Dot, DotSet, WriterId};
use serde_json::{Value, json};

use crate::check::check_history;
use crate::history::{Catalog, Outcome, Recorder};
use crate::report::{Promise, Report};
use crate::scenario::{EventKind, Scenario, resolve_picks};

/// Devices a, b and c store two each of the boards x, y and z. Each board has one supply of its own name.
pub fn build_scenario(events: &[Value]) -> Scenario {
    let declare_board = |name: &str, holders: [&str; 2]| json!({"type": "board", "name": name, "holders": holders, "items": [{"id": name, "counters": {"count": 9}}]});
    let declarations = [
        json!({"type": "scenario", "name": "<script>", "duration_s": 1000}),
        json!({"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5}),
        json!({"type": "link", "name": "<slow>", "bytes_per_s": 20_000, "rtt_ms": 700}),
        json!({"type": "device", "name": "a"}),
        json!({"type": "device", "name": "b"}),
        json!({"type": "device", "name": "c"}),
        declare_board("x", ["a", "c"]),
        declare_board("y", ["a", "b"]),
        declare_board("z", ["b", "c"]),
    ];
    let text: String = declarations.iter().chain(events).map(|line| format!("{line}\n")).collect();
    Scenario::parse(text.as_bytes()).unwrap()
}

pub fn build_write(at: u32, device: &str, boards: &[&str]) -> Value {
    let build_add =
        |board| json!({"op": "add", "board": board, "item": board, "counter": "count", "delta": -1});
    json!({"type": "transaction", "at": at, "device": device, "ops": boards.iter().map(build_add).collect::<Vec<_>>()})
}

pub fn build_meeting(at: u32, duration_s: u32, link: &str, devices: [&str; 2]) -> Value {
    json!({"type": "meeting", "at": at, "duration_s": duration_s, "link": link, "devices": devices})
}

/// The transaction of event `n` has the id `get_dot(device, n)`.
pub struct Script {
    pub scenario: Scenario,
    catalog: Arc<Catalog>,
    pub recorders: [Recorder; 3],
}

pub fn get_dot(device: u32, event: u32) -> Dot {
    Dot::new(WriterId::new(DeviceId(device), 0), event + 1)
}

impl Script {
    pub fn new(events: &[Value]) -> Self {
        let scenario = build_scenario(events);
        let catalog = Arc::new(Catalog::new(&scenario));
        Self { recorders: [0, 1, 2].map(|device| Recorder::new(catalog.clone(), device)), scenario, catalog }
    }

    pub fn commit(&mut self, index: usize) -> Dot {
        let event = &self.scenario.events[index];
        let EventKind::Transaction { device, operations } = &event.kind else {
            panic!("event {index} is no transaction")
        };
        let (dot, operations) =
            (get_dot(*device as u32, index as u32), resolve_picks(operations, |_| [""; 0]));
        self.recorders[*device].record_commit(event.at, index, &operations, Outcome::Accepted(dot));
        dot
    }

    pub fn show(&mut self, device: usize, at: f64, dots: &[Dot]) {
        self.recorders[device].record_change(at, dots, &[], &[], &DotSet::new());
    }

    pub fn check(mut self) -> Report {
        check_history(&self.scenario, &self.catalog, &self.recorders.each_mut().map(Recorder::take_segment))
            .unwrap()
    }

    /// The final reads have no boards, which violates only the promise of availability.
    pub fn count_undelivered(mut self) -> usize {
        self.recorders.iter_mut().for_each(|recorder| recorder.record_final_read(1000.0, &[]));
        let report = self.check();
        assert!(
            report.violations.iter().all(|violation| violation.promise == Promise::Available),
            "{report}"
        );
        report.ending.undelivered_count
    }

    pub fn list_violated_promises(self) -> Vec<Promise> {
        self.check().violations.iter().map(|violation| violation.promise).collect()
    }
}
