//! Queries across boards, and the delay of their updates.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use ridgesync::http::client::Client;
use ridgesync::http::query_types::QueryRequest;
use ridgesync::query::{Condition, Operator, Query, find_rows};
use ridgesync_core::items::Operation;

use super::{Fixture, Timings};

const FIND_ONE: &str = "query all boards for one item";
const FIND_FIRST: &str = "query all boards for the first 200 items by title";
const FIND_ALL: &str = "query all boards for every item, unparsed";
const UPDATE_ONE: &str = "commit, until a live query of all boards has its update";
const UPDATE_MANY: &str = "commit, until 1,000 live queries of one board have theirs";

const FOLLOWER_COUNT: usize = 1000;
/// One of the fixture's tasks.
const TASK_ID: &str = "benchmark-7";
const TASK_TITLE: &str = "Cut line at marker 7";

pub(super) fn time_library(fixture: &Fixture, timings: &mut Timings) -> Result<()> {
    let Fixture { runtime, node, .. } = fixture;
    for (label, request) in build_requests() {
        let query = Query::from(request);
        timings.run_repeatedly(label, || Ok(find_rows(&node.view(), &query)?))?;
    }
    time_followers(fixture, timings, |request| {
        let (_, mut live_query) = runtime.block_on(node.follow_query(request.clone().into()))?;
        Ok(move || Ok(runtime.block_on(live_query.next_update())?.changed.len()))
    })
}

pub(super) fn time_http(fixture: &Fixture, timings: &mut Timings, client: &Client) -> Result<()> {
    for (label, request) in build_requests() {
        timings.run_repeatedly(label, || Ok(client.find_rows_json(&request)?))?;
    }
    // This process has both ends of each follower's connection.
    ridgesync::raise_descriptor_limit();
    time_followers(fixture, timings, |request| {
        let (_, mut events) = client.follow_query(request)?;
        Ok(move || Ok(events.next().context("the event stream has ended")??.changed.len()))
    })
}

pub(super) fn time_cli(
    fixture: &Fixture,
    timings: &mut Timings,
    run_command: impl Fn(&[&str]) -> Result<()>,
) -> Result<()> {
    let find_one = ["find", "--json", "--where", &format!("title={TASK_TITLE}")];
    timings.run_repeatedly(FIND_ONE, || run_command(&find_one))?;
    timings.run_repeatedly(FIND_FIRST, || {
        run_command(&["find", "--json", "--sort", "title", "--limit", "200"])
    })?;
    timings.run_repeatedly(FIND_ALL, || run_command(&["find", "--json"]))?;

    let mut command = Command::new(fixture.testbed.executable());
    command.args(find_one).args(["--watch", "--data-dir"]).arg(fixture.node.data_directory());
    let mut watcher = ChildGuard(command.stdout(Stdio::piped()).spawn()?);
    let mut lines = BufReader::new(watcher.0.stdout.take().context("stdout is not piped")?).lines();
    let mut read_update = || {
        let event: serde_json::Value =
            serde_json::from_str(&lines.next().context("find --watch has ended")??)?;
        Ok(event["changed"].as_array().map_or(0, Vec::len))
    };
    read_update()?;
    time_updates(fixture, timings, UPDATE_ONE, &mut [read_update])
}

fn build_requests() -> [(&'static str, QueryRequest); 3] {
    let conditions = vec![Condition::new("title", Operator::Eq, TASK_TITLE)];
    [
        (FIND_ONE, QueryRequest { conditions, ..QueryRequest::default() }),
        (
            FIND_FIRST,
            QueryRequest { sort: Some("title".into()), limit: Some(200), ..QueryRequest::default() },
        ),
        (FIND_ALL, QueryRequest::default()),
    ]
}

/// `follow_query` returns a function that waits for the next update, and returns its number of changed rows.
fn time_followers<Follower: FnMut() -> Result<usize>>(
    fixture: &Fixture,
    timings: &mut Timings,
    follow_query: impl Fn(&QueryRequest) -> Result<Follower>,
) -> Result<()> {
    let [(_, request), ..] = build_requests();
    time_updates(fixture, timings, UPDATE_ONE, &mut [follow_query(&request)?])?;
    let request = QueryRequest { boards: Some(vec![fixture.task_board]), ..request };
    let mut followers = (0..FOLLOWER_COUNT).map(|_| follow_query(&request)).collect::<Result<Vec<_>>>()?;
    time_updates(fixture, timings, UPDATE_MANY, &mut followers)
}

fn time_updates(
    fixture: &Fixture,
    timings: &mut Timings,
    label: &'static str,
    followers: &mut [impl FnMut() -> Result<usize>],
) -> Result<()> {
    timings.run_repeatedly(label, || {
        // The cursor differs from every earlier value.
        let fields = [("cursor".to_owned(), Some(fixture.node.view().cursor().to_string().into()))].into();
        let edit = Operation::Set { board: fixture.task_board, item: TASK_ID.into(), fields };
        fixture.runtime.block_on(fixture.node.commit(vec![edit], None))?;
        followers.iter_mut().try_for_each(|read_update| {
            let changed_count = read_update()?;
            ensure!(changed_count == 1, "an update has {changed_count} changed rows, expected 1");
            Ok(())
        })
    })
}

/// Kills the process when dropped.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
