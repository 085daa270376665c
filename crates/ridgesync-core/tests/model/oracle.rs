//! True happens-before, computed only from what clients wrote and saw.
//!
//! Each transaction creates a witness item on every board that it touches, adds 1 to that board's
//! supply, and sets a field of the supply to its own index. It also creates an item whose id is a prefix of the
//! witnesses' ids, unless its author shows one. Concurrent ones of different kinds get a suffix.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{Operation, Value};
use ridgesync_core::{BoardId, View};
use serde_json::json;

pub type Transactions = BTreeSet<usize>;

#[derive(Default)]
pub struct Oracle {
    /// The boards and the causal past of each transaction.
    transactions: Vec<(Vec<BoardId>, Transactions)>,
    /// The commit time of each transaction, in seconds, or `None` if its author's clock was wrong.
    times_s: Vec<Option<u64>>,
    /// Set for executions with write-offs, in which only the counts are checked in every state.
    pub is_order_lost: bool,
}

impl Oracle {
    pub fn create_operations(&self, view: &View, boards: &[BoardId], payload: &str) -> Vec<Operation> {
        let index = self.transactions.len();
        let (witness_id, prefix_id) = (format!("w{index:03}"), format!("w{:02}", index / 10));
        let counters = if index.is_multiple_of(2) { json!({}) } else { json!({"count": 0}) };
        let lacks_prefix = |board: &&BoardId| view.boards()[*board].get_slot(prefix_id.as_bytes()).is_none();
        let prefixes = boards.iter().filter(lacks_prefix).map(|board| {
            json!({"op": "create", "board": board, "item": prefix_id, "fields": {"payload": payload}, "counters": counters})
        });
        let operations = boards.iter().flat_map(|board| {
            [
                json!({"op": "create", "board": board, "item": witness_id, "fields": {"payload": payload}}),
                json!({"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1}),
                json!({"op": "set", "board": board, "item": "supply", "fields": {"last": index}}),
            ]
        });
        serde_json::from_value(operations.chain(prefixes).collect()).unwrap()
    }

    /// Records the transaction of the last `create_operations`, whose author had observed `past`.
    pub fn record_commit(&mut self, boards: &[BoardId], past: &Transactions, time_s: Option<u64>) -> usize {
        self.times_s.push(time_s);
        self.transactions.push((boards.to_vec(), past.clone()));
        self.transactions.len() - 1
    }

    /// Checks `view`, and adds what it shows, with the causal past, to `observed`.
    pub fn check_view(&self, view: &View, observed: &mut Transactions, label: &str) {
        let shown = read_witnesses(view);
        if self.is_order_lost {
            observed.extend(shown.values().flatten());
            for (board, witnesses) in &shown {
                let count =
                    view.boards()[board].get_item(*board, "supply").map(|supply| supply.counters["count"]);
                assert!(
                    count.is_none_or(|count| count == witnesses.len() as i64),
                    "{label}: count on {board}"
                );
            }
            return;
        }
        for &index in shown.values().flatten() {
            if observed.insert(index) {
                observed.extend(&self.transactions[index].1);
            }
        }
        for (board, witnesses) in &shown {
            // One equality states atomicity, causal order, monotonic reads and the join guarantee.
            assert_eq!(
                *witnesses,
                self.select_on_board(observed, *board),
                "{label}: transactions on {board}"
            );
            let Some(supply) = view.boards()[board].get_item(*board, "supply") else {
                assert!(witnesses.is_empty(), "{label}: {board} has no supply");
                continue;
            };
            assert_eq!(supply.counters["count"], witnesses.len() as i64, "{label}: count on {board}");
            if let Some(Value::Int(last)) = supply.fields.get("last") {
                let successor =
                    witnesses.iter().find(|index| self.transactions[**index].1.contains(&(*last as usize)));
                assert_eq!(
                    successor, None,
                    "{label}: transaction {last} wins against a successor on {board}"
                );
                self.check_time_order(*last as usize, witnesses, label);
            }
        }
    }

    /// No transaction of `witnesses` is later than `winner`, unless that one is or follows a write of the same field by a
    /// wrong clock.
    fn check_time_order(&self, winner: usize, witnesses: &Transactions, label: &str) {
        let mut overwritten = self.transactions[winner].1.intersection(witnesses);
        if self.times_s[winner].is_some() && overwritten.all(|index| self.times_s[*index].is_some()) {
            let later = witnesses.iter().find(|index| self.times_s[**index] > self.times_s[winner]);
            assert_eq!(later, None, "{label}: transaction {winner} wins against a later one");
        }
    }

    pub fn select_on_board(&self, transactions: &Transactions, board: BoardId) -> Transactions {
        transactions.iter().copied().filter(|index| self.transactions[*index].0.contains(&board)).collect()
    }
}

pub fn read_witnesses(view: &View) -> BTreeMap<BoardId, Transactions> {
    let boards = view.boards().iter();
    boards
        .map(|(board, slots)| {
            (
                *board,
                slots.task_ids().filter_map(|id| id[1..].parse().ok().filter(|_| id.len() == 4)).collect(),
            )
        })
        .collect()
}
