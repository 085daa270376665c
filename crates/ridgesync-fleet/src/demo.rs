//! `ridgesync demo`: a fixed scenario on five node processes, with a check of each promise.

mod alert;
mod live_query;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ridgesync::http::client::Client;
use ridgesync::http::types::{Operation, ReadRequest, TransactionState};
use ridgesync_core::{BoardId, Dot};
use serde_json::json;

use crate::run::{LinkConditions, NodeCommand, NodeProcess, Proxy, create_temporary_directory};

const TASK_ID: &str = "clear-road-4n12";
const SUPPLY_ID: &str = "hose";
const INITIAL_HOSE_COUNT: i64 = 40;
const DRAWN_HOSE_COUNT: i64 = 6;
const BACKLOG_TRANSACTION_COUNT: i64 = 200;
const SATELLITE_BYTES_PER_S: u64 = 20_000;
const SATELLITE_ROUND_TRIP: Duration = Duration::from_millis(700);

/// Plays the demo and prints it. The nodes are child processes of the current executable.
pub fn run_demo() -> Result<()> {
    let directory = create_temporary_directory()?;
    let mut demo = Demo::start(directory.path())?;
    let dot = demo.commit_move()?;
    demo.dispatcher = demo.dispatcher.kill_and_restart()?;
    let is_saved = demo.show_items(&demo.dispatcher)? == demo.get_expected("open", 0);
    report_promise("Saved", "it is still there after SIGKILL and a restart", is_saved)?;
    demo.relay_move(dot)?;
    demo.catch_up_by_satellite()?;
    demo.join_boards()?;
    demo.follow_query()?;
    demo.relay_alert()?;
    println!("\nAll five promises held. Stopping the devices and removing their data.");
    Ok(())
}

struct Device {
    name: &'static str,
    process: NodeProcess,
    client: Client,
}

impl Device {
    fn enroll(directory: &Path, name: &'static str, is_archive: bool) -> Result<Self> {
        ridgesync::enroll_device(&directory.join("fleet"), &directory.join(name), name, is_archive)?;
        Self::start(name, &NodeCommand::new(std::env::current_exe()?, directory.join(name)))
    }

    fn start(name: &'static str, command: &NodeCommand) -> Result<Self> {
        Ok(Self {
            name,
            process: command.start()?,
            client: Client::from_data_directory(&command.data_directory)?,
        })
    }

    fn kill_and_restart(self) -> Result<Self> {
        let command = self.process.command().clone();
        self.process.kill();
        Self::start(self.name, &command)
    }

    /// Plays one complete meeting, and returns its bytes.
    fn sync_with(&self, peer: &Self, conditions: LinkConditions) -> Result<u64> {
        let proxy = Proxy::start(peer.process.listen_address(), conditions)?;
        let report = self.client.sync(&proxy.address().to_string(), true)?;
        ensure!(
            report.complete,
            "the meeting of {} and {} is incomplete: {:?}",
            self.name,
            peer.name,
            report.error
        );
        Ok(proxy.byte_count())
    }

    fn commit_json(&self, operations: serde_json::Value) -> Result<Dot> {
        Ok(self.client.commit(&serde_json::from_value::<Vec<Operation>>(operations)?, None)?)
    }
}

/// What one atomic read shows of the story's two items.
#[derive(Debug, Default, PartialEq)]
struct Shown {
    task_boards: Vec<BoardId>,
    task_status: Option<String>,
    hose_count: Option<i64>,
}

struct Demo {
    headquarters: Device,
    dispatcher: Device,
    courier: Device,
    crew: Device,
    newcomer: Device,
    board_names: BTreeMap<BoardId, &'static str>,
    division_a: BoardId,
    division_b: BoardId,
    supplies: BoardId,
}

impl Demo {
    fn start(directory: &Path) -> Result<Self> {
        ridgesync::init_fleet(&directory.join("fleet"))?;
        let headquarters = Device::enroll(directory, "headquarters", true)?;
        let [dispatcher, courier, crew, newcomer] =
            ["dispatcher", "courier", "crew", "newcomer"].map(|name| Device::enroll(directory, name, false));
        let (dispatcher, courier, crew, newcomer) = (dispatcher?, courier?, crew?, newcomer?);
        let names = ["Division A", "Division B", "Supplies"];
        let [division_a, division_b, supplies] = names.map(|name| dispatcher.client.create_board(name));
        let (division_a, division_b, supplies) = (division_a?, division_b?, supplies?);
        dispatcher.commit_json(json!([
            {"op": "create", "board": division_a.to_string(), "item": TASK_ID, "fields": {"status": "open"}},
            {"op": "create", "board": supplies.to_string(), "item": SUPPLY_ID, "counters": {"count": INITIAL_HOSE_COUNT}},
        ]))?;
        dispatcher.sync_with(&headquarters, LinkConditions::default())?;
        crew.client.change_replica_set(&[division_b, supplies], &[])?;
        crew.sync_with(&headquarters, LinkConditions::default())?;
        let board_names = [division_a, division_b, supplies].into_iter().zip(names).collect();
        let demo = Self {
            headquarters,
            dispatcher,
            courier,
            crew,
            newcomer,
            board_names,
            division_a,
            division_b,
            supplies,
        };
        println!("Five devices are running as separate processes, and none is connected.");
        println!("   headquarters  is the archive, and stores every board");
        println!("   dispatcher    stores Division A, Division B and Supplies");
        println!("   crew          stores Division B and Supplies");
        println!("   courier       stores no board");
        println!("   newcomer      stores no board yet");
        Ok(demo)
    }

    fn commit_move(&self) -> Result<Dot> {
        println!(
            "\n1. Offline, the dispatcher moves a task and draws {DRAWN_HOSE_COUNT} hoses, in one transaction."
        );
        self.show_items(&self.dispatcher)?;
        let (source, destination) = (self.division_a.to_string(), self.division_b.to_string());
        let dot = self.dispatcher.commit_json(json!([
            {"op": "move", "board": source, "item": TASK_ID, "to": destination},
            self.create_draw(DRAWN_HOSE_COUNT),
        ]))?;
        report_promise("Available", "the write succeeds without any connection", true)?;
        Ok(dot)
    }

    fn relay_move(&self, dot: Dot) -> Result<()> {
        println!("\n2. The courier meets the dispatcher, then the crew. It stores none of their boards.");
        self.show_items(&self.crew)?;
        self.courier.sync_with(&self.dispatcher, LinkConditions::default())?;
        let state = self.dispatcher.client.get_transaction_state(dot)?;
        ensure!(state == TransactionState::Forwarded, "the move is {state:?}, expected Forwarded");
        ensure!(self.show_items(&self.courier)? == Shown::default(), "the courier shows relay data");
        self.courier.sync_with(&self.crew, LinkConditions::default())?;
        let is_whole = self.show_items(&self.crew)? == self.get_expected("open", 0);
        report_promise("Atomic", "the crew sees the move and the draw together", is_whole)
    }

    fn catch_up_by_satellite(&self) -> Result<()> {
        println!(
            "\n3. The crew finishes the task while headquarters restocks {BACKLOG_TRANSACTION_COUNT} hoses, one by one."
        );
        let board = self.division_b.to_string();
        self.crew.commit_json(
            json!([{"op": "set", "board": board, "item": TASK_ID, "fields": {"status": "done"}}]),
        )?;
        for _ in 0..BACKLOG_TRANSACTION_COUNT {
            self.headquarters.commit_json(json!([self.create_draw(-1)]))?;
        }
        self.show_items(&self.headquarters)?;
        println!("   The crew passes a camp's satellite link: 20 KB/s, 700 ms round trip.");
        let start = Instant::now();
        let satellite = LinkConditions::shaped(SATELLITE_BYTES_PER_S, SATELLITE_ROUND_TRIP);
        let byte_count = self.crew.sync_with(&self.headquarters, satellite)?;
        println!(
            "   The meeting takes {:.1} s and {byte_count} bytes, TLS included.",
            start.elapsed().as_secs_f64()
        );
        let is_ordered =
            self.show_items(&self.headquarters)? == self.get_expected("done", BACKLOG_TRANSACTION_COUNT);
        report_promise("Causal", "the crew's edit arrives with the move that it follows", is_ordered)
    }

    fn join_boards(&self) -> Result<()> {
        println!(
            "\n4. The newcomer joins Division B and Supplies from the crew, and the dispatcher catches up."
        );
        self.newcomer.client.change_replica_set(&[self.division_b, self.supplies], &[])?;
        self.newcomer.sync_with(&self.crew, LinkConditions::default())?;
        self.dispatcher.sync_with(&self.newcomer, LinkConditions::default())?;
        let mut is_equal = true;
        for device in [&self.newcomer, &self.dispatcher, &self.crew, &self.headquarters] {
            is_equal &= self.show_items(device)? == self.get_expected("done", BACKLOG_TRANSACTION_COUNT);
        }
        report_promise("Convergent", "all four holders show the same values", is_equal)
    }

    fn create_draw(&self, count: i64) -> serde_json::Value {
        json!({"op": "add", "board": self.supplies.to_string(), "item": SUPPLY_ID, "counter": "count", "delta": -count})
    }

    fn get_expected(&self, task_status: &str, restocked_count: i64) -> Shown {
        let (task_status, hose_count) =
            (Some(task_status.to_owned()), Some(INITIAL_HOSE_COUNT - DRAWN_HOSE_COUNT + restocked_count));
        Shown { task_boards: vec![self.division_b], task_status, hose_count }
    }

    /// Reads, prints and returns what `device` shows.
    fn show_items(&self, device: &Device) -> Result<Shown> {
        let mut shown = Shown::default();
        for (id, board) in device.client.read(&ReadRequest::default())?.boards {
            if let Some(task) = board.items.get(TASK_ID) {
                shown.task_boards.push(id);
                shown.task_status = serde_json::from_value(json!(task.fields.get("status")))?;
            }
            shown.hose_count = shown
                .hose_count
                .or(board.items.get(SUPPLY_ID).and_then(|hose| hose.counters.get("count").copied()));
        }
        let board_name = shown
            .task_boards
            .first()
            .map(|id| self.board_names.get(id).context("unknown board"))
            .transpose()?;
        let task = board_name
            .zip(shown.task_status.as_ref())
            .map(|(board, status)| format!("task {status} on {board}"));
        let hoses = shown.hose_count.map_or("no supplies".to_owned(), |count| format!("{count} hoses"));
        println!("   {:<13} shows: {}, {hoses}", device.name, task.as_deref().unwrap_or("no task"));
        Ok(shown)
    }
}

fn report_promise(name: &str, evidence: &str, holds: bool) -> Result<()> {
    ensure!(holds, "the promise {name:?} is violated: expected that {evidence}");
    println!("   ok  {name}: {evidence}");
    Ok(())
}
