//! A fault at each file call of a node that starts, commits, syncs and stops. `call_faults.c` lists the faults.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::http::client::{Client, ClientError};
use ridgesync_fleet::run::{NodeCommand, NodeProcess};
use tempfile::TempDir;

use crate::support::{EXECUTABLE, Fleet, expect_success};

/// Transaction `index` adds `1 << index` on both boards, so each count names the transactions that it has.
const UNSENT_INDEX: u32 = 0;
const PEER_INDEX: u32 = 1;
const WORKLOAD_INDEXES: [u32; 3] = [2, 3, 4];
const ALL_TRANSACTIONS: i64 = 0b11111;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Error,
    Full,
    Kill,
}

/// When the database is deleted, relative to the run that has the fault.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DatabaseLoss {
    Never,
    Before,
    After,
}

/// The stopped data directories `node` and `peer`, each with a transaction that the other lacks.
struct Template {
    root: PathBuf,
    boards: [BoardId; 2],
    _fleet: Fleet,
}

/// The transactions that the node has acknowledged, and those that it has refused without an effect.
#[derive(Default)]
struct Outcomes {
    acknowledged: i64,
    refused: i64,
}

impl Template {
    fn create(is_archive: bool) -> Self {
        let (fleet, options) = (Fleet::new(), |is_archive| if is_archive { &["--archive"][..] } else { &[] });
        let node = fleet.start_device("node", options(is_archive));
        let peer = fleet.start_device("peer", options(!is_archive));
        let [node_client, peer_client] = [&node, &peer].map(|device| connect_client(&device.process));
        let (archive, tablet) = if is_archive { (&node, &peer) } else { (&peer, &node) };
        let boards =
            ["first", "second"].map(|name| connect_client(&archive.process).create_board(name).unwrap());
        let counters = BTreeMap::from([("count".into(), 0)]);
        let create = |board| Operation::Create {
            board,
            item: "hose".into(),
            fields: BTreeMap::new(),
            counters: counters.clone(),
        };
        connect_client(&archive.process).commit(&boards.map(create), None).unwrap();
        tablet.join_boards(archive, &["first", "second"]);
        let template = Self { root: node.data_directory.parent().unwrap().to_owned(), boards, _fleet: fleet };
        template.commit_transaction(&node_client, UNSENT_INDEX).unwrap();
        template.commit_transaction(&peer_client, PEER_INDEX).unwrap();
        [node, peer].into_iter().for_each(|device| device.process.stop().unwrap());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/call_faults.c");
        expect_success(
            Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(template.root.join("faults.so")),
        );
        template
    }

    fn commit_transaction(&self, client: &Client, index: u32) -> Result<(), ClientError> {
        let add =
            |board| Operation::Add { board, item: "hose".into(), counter: "count".into(), delta: 1 << index };
        client.commit(&self.boards.map(add), Some(&format!("request-{index}"))).map(drop)
    }

    fn read_transactions(&self, client: &Client) -> Result<i64> {
        let read_count = |board| anyhow::Ok(client.get_item(board, "hose")?.item.counters["count"]);
        let counts = (read_count(self.boards[0])?, read_count(self.boards[1])?);
        ensure!(counts.0 == counts.1, "the boards have the transactions {:#b} and {:#b}", counts.0, counts.1);
        Ok(counts.0)
    }

    /// Any step may fail.
    fn run_workload(&self, command: &NodeCommand, peer_address: &str, loss: DatabaseLoss) -> Outcomes {
        let mut outcomes = Outcomes { acknowledged: 1 << UNSENT_INDEX, refused: 0 };
        let Ok(process) = command.start() else { return outcomes };
        let client = connect_client(&process);
        for index in WORKLOAD_INDEXES {
            match self.commit_transaction(&client, index) {
                Ok(()) => outcomes.acknowledged |= 1 << index,
                Err(error) if error.code().is_some_and(|code| code != "outcome_unknown") => {
                    outcomes.refused |= 1 << index
                }
                Err(_) => {}
            }
            if index == WORKLOAD_INDEXES[0] {
                let _ = client.sync(peer_address, true);
            } else if index == WORKLOAD_INDEXES[1] {
                let _ = client.compact();
            }
        }
        if loss == DatabaseLoss::After {
            process.kill()
        } else {
            drop(process.stop())
        }
        outcomes
    }

    /// Checks a restart after `fault` at the call `call_number`. Without a fault, at 0, returns the number of calls.
    fn check_fault(&self, loss: DatabaseLoss, fault: Fault, call_number: u64) -> Result<u64> {
        let directory = TempDir::new()?;
        expect_success(
            Command::new("cp").args(["-a", "node", "peer"]).arg(directory.path()).current_dir(&self.root),
        );
        let [node, peer] =
            ["node", "peer"].map(|name| NodeCommand::new(EXECUTABLE, directory.path().join(name)));
        let (peer, count_path) = (peer.start()?, directory.path().join("count"));
        fs::write(&count_path, "")?;
        let environment = vec![
            ("LD_PRELOAD".into(), self.root.join("faults.so").into()),
            ("FAULT_DIRECTORY".into(), node.data_directory.clone().into()),
            ("FAULT_COUNT_PATH".into(), count_path.clone().into()),
            ("FAULT_KIND".into(), format!("{fault:?}").into()),
            ("FAULT_CALL".into(), call_number.to_string().into()),
        ];
        let log_path = directory.path().join("faulty.log");
        let faulty = NodeCommand { environment, log_path: log_path.clone(), ..node.clone() };
        if loss == DatabaseLoss::Before {
            remove_database(&node.data_directory);
        }
        let outcomes = self.run_workload(&faulty, &peer.listen_address().to_string(), loss);
        if loss == DatabaseLoss::After {
            remove_database(&node.data_directory);
        }
        let log = fs::read_to_string(log_path)?;
        self.check_restart(&node, &peer, &outcomes)
            .with_context(|| format!("{loss:?}, {fault:?} at {call_number}:\n{log}"))?;
        Ok(fs::metadata(count_path)?.len())
    }

    fn check_restart(&self, command: &NodeCommand, peer: &NodeProcess, outcomes: &Outcomes) -> Result<()> {
        let node = command.start()?;
        let (client, Outcomes { acknowledged, refused }) = (connect_client(&node), outcomes);
        let shown = self.read_transactions(&client)?;
        ensure!(
            shown & acknowledged == *acknowledged && shown & refused == 0,
            "shown {shown:#b}, acknowledged {acknowledged:#b}, refused {refused:#b}"
        );
        for index in WORKLOAD_INDEXES.into_iter().chain([UNSENT_INDEX]) {
            self.commit_transaction(&client, index)?;
        }
        client.sync(&peer.listen_address().to_string(), true)?;
        let counts = (self.read_transactions(&client)?, self.read_transactions(&connect_client(peer))?);
        ensure!(
            counts == (ALL_TRANSACTIONS, ALL_TRANSACTIONS),
            "after the retries and a meeting the counts are {counts:?}"
        );
        Ok(())
    }
}

fn connect_client(process: &NodeProcess) -> Client {
    let token = ridgesync::read_api_token(&process.command().data_directory).unwrap();
    Client::new(&process.api_address().to_string(), &token)
}

fn remove_database(data_directory: &Path) {
    fs::remove_file(data_directory.join("store/store.db")).unwrap();
}

/// Checks `sample_count` calls for each role, loss and fault.
fn check_sampled_calls(sample_count: usize) {
    let (mut random, mut failures) = (StdRng::seed_from_u64(1), Vec::new());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap();
    for is_archive in [false, true] {
        let template = Template::create(is_archive);
        for loss in [DatabaseLoss::Never, DatabaseLoss::Before, DatabaseLoss::After] {
            let call_count = template.check_fault(loss, Fault::Error, 0).unwrap();
            assert!(call_count > 100, "the library has counted only {call_count} calls");
            println!("is_archive {is_archive}, loss {loss:?}: {call_count} calls");
            for fault in [Fault::Error, Fault::Full, Fault::Kill] {
                let numbers = (1..=call_count).choose_multiple(&mut random, sample_count);
                let find_error = |number| template.check_fault(loss, fault, number).err();
                let errors: Vec<_> =
                    pool.install(|| numbers.into_par_iter().filter_map(find_error).collect());
                failures.extend(errors.iter().map(|error| format!("is_archive {is_archive}, {error:#}")));
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n\n"));
}

#[test]
fn a_fault_at_a_sampled_file_call_loses_no_commit() {
    check_sampled_calls(8);
}

#[test]
#[ignore = "takes several minutes"]
fn a_fault_at_any_file_call_loses_no_commit() {
    check_sampled_calls(10_000);
}
