//! What headquarters asks of an archive, through the library, HTTP, the CLI and the console.

mod fixture;
mod interfaces;

use std::path::Path;

use anyhow::{Context, Result};
use indexmap::IndexMap;
use ridgesync_core::items::ConflictId;
use ridgesync_core::{BoardId, DeviceId, Dot};
use serde::Serialize;

use super::table::{Table, compute_quantile};
use super::testbed::{Testbed, measure_latency};
use fixture::{Fixture, Host};

/// The days that a request for link costs covers, as in the console.
const LINK_DAY_COUNT: u64 = 14;
/// The field by which a board is filtered, its value, and the field by which it is sorted.
const SELECTION: (&str, &str, &str) = ("status", "working", "priority");

/// One use of a feature. The console's script reads it as JSON.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Request {
    ListDevices,
    /// `transaction` is among the latest changes of `item`, from which the console reaches it.
    ListHolders {
        transaction: Dot,
        board: BoardId,
        item: String,
    },
    ReadItemHistory {
        board: BoardId,
        item: String,
    },
    ReadDeviceChanges {
        device: DeviceId,
        since_s: u64,
    },
    ListLinks,
    RenameBoard {
        board: BoardId,
        name: String,
    },
    CloseBoard {
        board: BoardId,
    },
    ListConflicts,
    AcceptConflict {
        id: ConflictId,
        board: BoardId,
    },
    FindItems {
        board: BoardId,
    },
    /// The only request to a tablet, which is new.
    JoinBoard {
        address: String,
        name: String,
    },
}

impl Request {
    fn get_label(&self) -> &'static str {
        match self {
            Self::ListDevices => "fleet view",
            Self::ListHolders { .. } => "holders of a transaction",
            Self::ReadItemHistory { .. } => "history of an item",
            Self::ReadDeviceChanges { .. } => "edits of a device in 48 hours",
            Self::ListLinks => "link costs of 14 days",
            Self::RenameBoard { .. } => "rename a board",
            Self::CloseBoard { .. } => "close a board",
            Self::ListConflicts => "list conflicts",
            Self::AcceptConflict { .. } => "accept a conflict",
            Self::FindItems { .. } => "sort and filter a board",
            Self::JoinBoard { .. } => "a new tablet joins a board",
        }
    }
}

/// Without `console_directory`, the console's columns are empty.
pub(super) fn measure_headquarters(testbed: &Testbed, console_directory: Option<&Path>) -> Result<Table> {
    type Interface<'a> = Option<&'a dyn Fn(&Host, &[Request]) -> Result<Vec<f64>>>;
    let run_command =
        |host: &Host, request: &Request| interfaces::run_command(testbed.executable(), host, request);
    let time_console = console_directory.map(|directory| {
        move |host: &Host, requests: &[Request]| interfaces::time_console(directory, host, requests)
    });
    let columns: [(_, _, Interface<'_>); 4] = [
        (
            "library p50",
            "library max",
            Some(&|host, requests| time_each(host, requests, interfaces::call_library)),
        ),
        ("HTTP p50", "HTTP max", Some(&|host, requests| time_each(host, requests, interfaces::send_request))),
        ("CLI p50", "CLI max", Some(&|host, requests| time_each(host, requests, run_command))),
        ("console p50", "console max", time_console.as_ref().map(|time_console| time_console as _)),
    ];
    let mut fixture = Fixture::start(testbed)?;
    let mut rows: IndexMap<_, [Vec<f64>; 4]> = IndexMap::new();
    for (index, (_, _, time_requests)) in columns.iter().enumerate() {
        let Some(time_requests) = time_requests else { continue };
        let mut record_durations = |host: &Host, requests: &[Request]| {
            for (request, duration_ms) in requests.iter().zip(time_requests(host, requests)?) {
                rows.entry(request.get_label()).or_default()[index].push(duration_ms);
            }
            anyhow::Ok(())
        };
        let requests = fixture.create_requests()?;
        record_durations(&fixture.archive, &requests)?;
        fixture.check_effects(&requests)?;
        fixture.run_on_new_tablets(|tablet, request| record_durations(tablet, &[request]))?;
    }
    let mut table = Table::new(format!("Milliseconds, on {}", fixture.description));
    for (label, durations) in rows {
        let cells =
            columns.iter().zip(durations).flat_map(|(&(median_name, maximum_name, _), durations_ms)| {
                let median = compute_quantile(durations_ms.clone(), 0.5);
                [(median_name, median), (maximum_name, compute_quantile(durations_ms, 1.0))]
            });
        table.add_row(label, &Vec::from_iter(cells));
    }
    fixture.archive.stop()?;
    Ok(table)
}

fn time_each(
    host: &Host,
    requests: &[Request],
    perform: impl Fn(&Host, &Request) -> Result<()>,
) -> Result<Vec<f64>> {
    let time_request = |request: &Request| {
        measure_latency(|| perform(host, request))
            .with_context(|| format!("{:?} failed", request.get_label()))
    };
    requests.iter().map(time_request).collect()
}
