//! The demo's live query across boards.

use anyhow::{Context, Result, ensure};
use ridgesync::http::query_types::{QueryRequest, QueryRow};
use ridgesync::query::{Condition, Operator};
use serde_json::json;

use super::{Demo, TASK_ID};
use crate::run::LinkConditions;

impl Demo {
    pub(super) fn follow_query(&self) -> Result<()> {
        println!(
            "\n5. Headquarters follows the finished tasks of all boards, while the dispatcher moves one back."
        );
        let conditions = vec![Condition::new("status", Operator::Eq, "done")];
        let (result, mut events) =
            self.headquarters.client.follow_query(&QueryRequest { conditions, ..QueryRequest::default() })?;
        let print_rows = |label: &str, rows: &[QueryRow]| {
            rows.iter()
                .for_each(|row| println!("   {label:<13} {} on {}", row.item, self.board_names[&row.board]));
        };
        print_rows("first result:", &result.rows);
        self.dispatcher.commit_json(
            json!([{"op": "move", "board": self.division_b, "item": TASK_ID, "to": self.division_a}]),
        )?;
        self.dispatcher.sync_with(&self.headquarters, LinkConditions::default())?;
        let event = events.next().context("the live query has ended")??;
        print_rows("changed row:", &event.changed);
        let move_row =
            |row| QueryRow { board: self.division_a, previous_board: Some(self.division_b), ..row };
        let is_one_change = event.added.is_empty()
            && event.removed.is_empty()
            && event.changed == result.rows.into_iter().map(move_row).collect::<Vec<_>>();
        ensure!(is_one_change, "the live query's event is {event:?}, expected one changed row");
        println!("   The move is one event, so the task is never missing or listed twice.");
        Ok(())
    }
}
