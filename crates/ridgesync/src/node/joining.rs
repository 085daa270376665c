//! Joins boards by name, on a device that may not have heard of them yet.

use ridgesync_core::{BoardId, BoardStatus, View};

use super::Node;
use super::dialer::JoinStep;
use crate::text::fold_name;
use crate::{Error, Result, SyncOptions, SyncReport};

/// The sessions of one call of [`Node::sync_and_join`].
struct JoinSessions<'a> {
    node: &'a Node,
    address: &'a str,
    options: SyncOptions,
    reports: Vec<SyncReport>,
}

impl Node {
    /// Joins the boards with the names or ids `references`, and meets the device at `address` to download them.
    ///
    /// If a name is unknown here, or turns out to be a board's earlier name, this takes two sessions, and the report counts
    /// both. If the peer is not reached, or a name matches no board or several, no board is joined.
    pub async fn sync_and_join(
        &self,
        address: &str,
        references: &[String],
        options: SyncOptions,
    ) -> Result<SyncReport> {
        let mut sessions = JoinSessions { node: self, address, options, reports: Vec::new() };
        sessions.join_boards(references).await?;
        let last = sessions.reports.pop().expect("join_boards runs a session unless it fails");
        Ok(sessions.reports.iter().fold(last, SyncReport::add_earlier_session))
    }
}

impl JoinSessions<'_> {
    /// Ends at the first session that is not complete.
    async fn join_boards(&mut self, references: &[String]) -> Result<()> {
        let node = self.node;
        if resolve_boards(&node.view(), references, &[]).is_err() {
            let options =
                SyncOptions { relay: false, names: true, attachments: false, live: false, ..self.options };
            if !self.run_session(options, JoinStep::default()).await? {
                return Ok(());
            }
        }
        let boards = resolve_boards(&node.view(), references, &[])?;
        let is_id = |(board, reference): (&BoardId, &String)| reference.parse().ok() == Some(*board);
        if !self.reports.is_empty() || boards.iter().zip(references).all(is_id) {
            return self.run_session(self.options, JoinStep { boards, cancellation: None }).await.map(drop);
        }

        // The session that downloads the boards also brings the peer's names, which can refute this device's.
        let is_absent = |board: &BoardId| node.view().get_board_info(*board).state == BoardStatus::Absent;
        let mut added_boards = Vec::from_iter(boards.iter().copied().filter(is_absent));
        let cancellation = node.0.network.shutdown.child_token();
        let step = JoinStep { boards: boards.clone(), cancellation: Some(cancellation.clone()) };
        let is_complete = self.run_session(SyncOptions { names: true, ..self.options }, step).await?;
        let result = resolve_boards(&node.view(), references, &boards);
        if result.as_ref().is_ok_and(|present| *present == boards) {
            return Ok(());
        }
        // A live session stays only if it is the last one, and the call succeeds.
        cancellation.cancel();
        added_boards.retain(|board| !result.as_ref().is_ok_and(|present| present.contains(board)));
        if !added_boards.is_empty() {
            node.change_replica_set(Vec::new(), added_boards).await?;
        }
        if is_complete {
            self.run_session(self.options, JoinStep { boards: result?, cancellation: None }).await?;
        }
        Ok(())
    }

    /// Returns whether the session is complete.
    async fn run_session(&mut self, options: SyncOptions, step: JoinStep) -> Result<bool> {
        let report = self.node.run_meeting(self.address, options, step, None).await?;
        Ok(self.reports.push_mut(report).complete)
    }
}

/// The board of each of `references`, by the latest names in `view`. A reference that matches none is an id, gets the element
/// of `defaults` with its index, or is the name that a shown board has until its rename arrives.
fn resolve_boards(view: &View, references: &[String], defaults: &[BoardId]) -> Result<Vec<BoardId>> {
    let boards = if references.is_empty() { Vec::new() } else { view.list_boards() };
    let keys = Vec::from_iter(boards.iter().map(|board| {
        (
            board.id,
            [view.get_latest_board_name(board.id), board.name.clone()]
                .map(|name| name.as_deref().map(fold_name)),
        )
    }));
    let resolve_board = |(index, reference): (usize, &String)| {
        let key = Some(fold_name(reference));
        let [latest, shown] = [0, 1].map(|kind| {
            Vec::from_iter(keys.iter().filter(|(_, names)| names[kind] == key).map(|(board, _)| *board))
        });
        let problem = match (&latest[..], reference.parse().ok().or(defaults.get(index).copied()), &shown[..])
        {
            (&[board], ..) | (&[], Some(board), _) | (&[], None, &[board]) => return Ok(board),
            ([], None, []) => "neither this device nor the peer knows a board with that name".to_owned(),
            ([], None, several) | (several, ..) => {
                let ids: Vec<_> = several.iter().map(BoardId::to_string).collect();
                format!("several boards have that name, so give one of the ids {}", ids.join(", "))
            }
        };
        Err(Error::InvalidArgument(format!("join[{index}] is {reference:?}: {problem}")))
    };
    references.iter().enumerate().map(resolve_board).collect()
}

impl SyncReport {
    pub(super) fn add_earlier_session(mut self, earlier: &Self) -> Self {
        self.bytes_sent += earlier.bytes_sent;
        self.bytes_received += earlier.bytes_received;
        self.entries_sent += earlier.entries_sent;
        self.entries_received += earlier.entries_received;
        self.operation_bytes_sent += earlier.operation_bytes_sent;
        self.duration_ms += earlier.duration_ms;
        self.current_after_ms = self.current_after_ms.map(|duration_ms| duration_ms + earlier.duration_ms);
        self.current_after_bytes = self
            .current_after_bytes
            .map(|byte_count| byte_count + earlier.bytes_sent + earlier.bytes_received);
        self
    }
}
