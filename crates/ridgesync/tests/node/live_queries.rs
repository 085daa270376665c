//! Live queries through the embedding API: merged steps, limits and cancellation.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use rand::prelude::*;
use ridgesync::core::BoardId;
use ridgesync::core::items::Operation;
use ridgesync::query::{
    Condition, LiveQuery, MAX_LIVE_QUERY_COUNT, Operator, Query, QueryResult, Row, RowKey, find_rows,
};
use ridgesync::{Error, Node};

use crate::support::{Fleet, commit_increments, create_board};

/// A client's copy of the result of `query`.
struct Replay {
    query: Query,
    live_query: LiveQuery,
    rows: BTreeMap<RowKey, Row>,
    total_count: usize,
}

impl Replay {
    async fn start(node: &Node, query: Query) -> Self {
        let (result, live_query) = node.follow_query(query.clone()).await.unwrap();
        assert_eq!(result, find_rows(&node.view(), &query).unwrap());
        Self { query, live_query, rows: index_rows(&result), total_count: result.total_count }
    }

    /// Asserts that at most one update leads to the result in the latest view.
    async fn catch_up(&mut self, node: &Node) {
        let result = find_rows(&node.view(), &self.query).unwrap();
        let expected = (index_rows(&result), result.total_count);
        if expected == (self.rows.clone(), self.total_count) {
            return;
        }
        // Each call is cancelled unless it completes at once.
        let update = loop {
            match self.live_query.next_update().now_or_never() {
                Some(update) => break update.unwrap(),
                None => tokio::time::sleep(std::time::Duration::from_millis(1)).await,
            }
        };
        for row in update.removed {
            assert_eq!(self.rows.remove(&row.key()), Some(row));
        }
        for changed in update.changed {
            assert_ne!(changed.previous, changed.row);
            assert_eq!(self.rows.insert(changed.row.key(), changed.row), Some(changed.previous));
        }
        for row in update.added {
            assert_eq!(self.rows.insert(row.key(), row), None);
        }
        self.total_count = update.total_count;
        assert_eq!(update.cursor, result.cursor);
        assert!(expected == (self.rows.clone(), self.total_count), "{:?}", self.query);
    }
}

fn index_rows(result: &QueryResult) -> BTreeMap<RowKey, Row> {
    result.rows.iter().map(|row| (row.key(), row.clone())).collect()
}

fn build_create(board: BoardId, item: String, priority: i64) -> Operation {
    Operation::Create {
        board,
        item,
        fields: [("priority".into(), priority.into())].into(),
        counters: [].into(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_update_covers_any_number_of_random_transactions() {
    let fleet = Fleet::new();
    let (node, mut random) = (fleet.start("tablet").await, StdRng::seed_from_u64(1));
    let boards = [create_board(&node).await, create_board(&node).await, create_board(&node).await];
    let creates =
        (0..4000).map(|index| build_create(boards[index % 3], format!("task-{index}"), index as i64 % 100));
    node.commit(creates.collect(), None).await.unwrap();
    let by_priority = Query { sort: Some("priority".into()), ..Query::default() };
    let mut replays = Vec::new();
    for query in [
        Query::default(),
        Query { limit: Some(30), ..Query::default() },
        Query { limit: Some(1), ..by_priority.clone() },
        Query { limit: Some(50), descending: true, boards: Some(boards[..2].into()), ..by_priority.clone() },
        Query {
            limit: Some(60),
            conditions: vec![Condition::any_of("priority", [3, 4])],
            ..by_priority.clone()
        },
        Query { conditions: vec![Condition::new("priority", Operator::Lt, 50)], ..Query::default() },
    ] {
        replays.push(Replay::start(&node, query).await);
    }

    for round in 0..60 {
        // Changing the first 1,500 rows exhausts the spare rows of a query with a limit.
        let (mut rows, row_count) =
            (find_rows(&node.view(), &by_priority).unwrap().rows, [1, 5, 1500][round % 3]);
        rows.retain(|row| row.item_id() != "supply");
        if round % 2 == 0 {
            rows.shuffle(&mut random);
        }
        let build_operations = |(index, row): (usize, &Row)| {
            let (board, item) = (row.board(), row.item_id().to_owned());
            let (to, priority) = (boards[random.random_range(0..3)], random.random_range(0..100));
            match random.random_range(0..4) {
                0 => vec![Operation::Move { board, item, to }],
                1 => vec![
                    Operation::Delete { board, item },
                    build_create(to, format!("{index}-{round}"), priority),
                ],
                _ => vec![Operation::Set {
                    board,
                    item,
                    fields: [("priority".into(), Some(priority.into()))].into(),
                }],
            }
        };
        let operations = rows.iter().take(row_count).enumerate().flat_map(build_operations).collect();
        node.commit(operations, None).await.unwrap();
        for replay in replays.iter_mut().filter(|_| random.random_bool(0.6) || round == 59) {
            replay.catch_up(&node).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_returns_unchanged_causes_no_update() {
    let fleet = Fleet::new();
    let node = fleet.start("tablet").await;
    let (first, second) = (create_board(&node).await, create_board(&node).await);
    node.commit(vec![build_create(first, "line".into(), 1)], None).await.unwrap();
    let mut replay = Replay::start(&node, Query::default()).await;
    for (board, to) in [(first, second), (second, first)] {
        node.commit(vec![Operation::Move { board, item: "line".into(), to }], None).await.unwrap();
    }
    assert!(replay.live_query.next_update().now_or_never().is_none());
    commit_increments(&node, first, 100, 10).await;
    replay.catch_up(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_waiting_reader_is_woken_by_its_own_change_among_those_of_others() {
    let fleet = Fleet::new();
    let node = fleet.start("tablet").await;
    let (board, mut tasks) = (create_board(&node).await, tokio::task::JoinSet::new());
    for index in 0..16 {
        let query =
            Query { conditions: vec![Condition::new("priority", Operator::Eq, index)], ..Query::default() };
        let (node, item) = (node.clone(), format!("task-{index}"));
        let (_, mut live_query) = node.follow_query(query).await.unwrap();
        tasks.spawn(async move {
            for round in 0..60 {
                let (operation, expected_counts) = match round % 2 {
                    0 => (build_create(board, item.clone(), index), (1, 0)),
                    _ => (Operation::Delete { board, item: item.clone() }, (0, 1)),
                };
                // Only a wakeup polls the reader again, since the commit is a task of its own.
                let node = node.clone();
                tokio::spawn(async move { node.commit(vec![operation], None).await.unwrap() });
                let update = live_query.next_update().await.unwrap();
                assert_eq!((update.added.len(), update.removed.len()), expected_counts);
            }
        });
    }
    // The timeout only keeps a failing test from hanging.
    tokio::time::timeout(std::time::Duration::from_secs(300), tasks.join_all()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_number_of_live_queries_is_bounded_and_shutdown_ends_them() {
    let fleet = Fleet::new();
    let node = fleet.start("tablet").await;
    let (board, mut replays) = (create_board(&node).await, Vec::new());
    for _ in 0..MAX_LIVE_QUERY_COUNT {
        replays.push(Replay::start(&node, Query::default()).await);
    }
    let error = node.follow_query(Query::default()).await.err().unwrap();
    assert_eq!(
        (error.code(), &*error.to_string()),
        ("limit_exceeded", "live query count 4097 exceeds the limit 4096")
    );
    replays.pop();
    replays.push(Replay::start(&node, Query::default()).await);
    commit_increments(&node, board, 1, 10).await;
    for replay in &mut replays {
        replay.catch_up(&node).await;
    }

    node.shutdown().await.unwrap();
    assert!(matches!(replays[0].live_query.next_update().await, Err(Error::ShutDown)));
    assert!(matches!(node.follow_query(Query::default()).await, Err(Error::ShutDown)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_on_several_threads_has_the_order_and_the_limit_of_the_query() {
    let fleet = Fleet::new();
    let node = fleet.start("tablet").await;
    let mut items = Vec::new();
    for board_index in 0..7 {
        let board = create_board(&node).await;
        let describe_item = |index: i64| (board, format!("task-{index}"), (index * 7919 + board_index) % 500);
        let board_items = Vec::from_iter((0..3_000 + 300 * board_index).map(describe_item));
        let creates = board_items.iter().map(|(_, id, priority)| build_create(board, id.clone(), *priority));
        node.commit(creates.collect(), None).await.unwrap();
        items.extend(board_items.into_iter().filter(|(_, _, priority)| *priority < 400));
    }
    let conditions = vec![Condition::new("priority", Operator::Lt, 400)];
    for (sort, descending) in [(None, false), (Some("priority"), false), (Some("priority"), true)] {
        let sign = if descending { -1 } else { i64::from(sort.is_some()) };
        items.sort_by_key(|(board, id, priority)| (sign * priority, *board, id.clone()));
        for limit in [None, Some(1), Some(10_000)] {
            let (conditions, sort) = (conditions.clone(), sort.map(str::to_owned));
            let query = Query { conditions, sort, descending, limit, ..Query::default() };
            let result = find_rows(&node.view(), &query).unwrap();
            let expected = items.iter().map(|(board, id, _)| (*board, id.as_str()));
            let actual = result.rows.iter().map(|row| (row.board(), row.item_id()));
            assert!(actual.eq(expected.take(limit.unwrap_or(usize::MAX))), "{query:?}");
            assert_eq!(result.total_count, items.len());
        }
    }
}
