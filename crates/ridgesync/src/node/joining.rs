//! Joins boards by name, on a device that may not have heard of them yet.

use ridgesync_core::{BoardId, BoardStatus, View};

use super::Node;
use super::dialer::JoinStep;
use crate::session::SharedBoardNames;
use crate::text::fold_name;
use crate::{Error, Result, SyncOptions, SyncReport};

/// Boards with the [`fold_name`] of their names.
struct BoardKeys(Vec<(BoardId, String)>);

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
    /// If a name is unknown here, or turns out to be a board's earlier name or another board's too, further sessions
    /// download the peer's names, and the report counts them all. If the peer is not reached, or a name matches no
    /// board or several, no board is joined.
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
        if references.is_empty() {
            return self.run_session(self.options, JoinStep::default()).await.map(drop);
        }
        // Only the name of a board that is known and not shown can be outdated after a session.
        let knows_other_boards = node
            .view()
            .list_boards()
            .iter()
            .any(|board| board.name.is_some() && board.state != BoardStatus::Active);
        let Some((boards, has_peer_names)) = self.resolve_references(references).await? else {
            return Ok(());
        };
        let view = node.view();
        let is_absent = |board: &BoardId| view.get_board_info(*board).state == BoardStatus::Absent;
        let mut added_boards = Vec::from_iter(boards.iter().copied().filter(is_absent));
        drop(view);
        let cancellation = node.0.network.shutdown.child_token();
        let is_name = |&(board, reference): &(&BoardId, &String)| reference.parse().ok() != Some(*board);
        let named_boards = Vec::from_iter(boards.iter().zip(references).filter(is_name));
        let renames = SharedBoardNames { has_only_renames: true, ..Default::default() };
        let needs_renames = knows_other_boards && !named_boards.is_empty() && !has_peer_names;
        let is_complete = self
            .run_session(
                SyncOptions { names: self.options.names || !named_boards.is_empty(), ..self.options },
                JoinStep {
                    boards: boards.clone(),
                    board_names: needs_renames.then(|| renames.clone()),
                    cancellation: Some(cancellation.clone()),
                },
            )
            .await?;

        if named_boards.is_empty() || has_peer_names {
            return Ok(());
        }
        // The session has brought the present names of `boards`, those of the boards that were unknown here, and the
        // peer's renames of the others.
        let keys = BoardKeys::from_view(&node.view());
        let renames = Vec::from_iter(
            (renames.names.lock().iter())
                .filter(|(board, _)| node.view().get_board(*board).is_err())
                .map(|(board, name)| (*board, fold_name(name))),
        );
        let is_doubtful = |&(board, reference): &(&BoardId, &String)| {
            let key = fold_name(reference);
            keys.0.iter().chain(&renames).any(|(other, other_key)| (other == board) != (*other_key == key))
        };
        let doubtful_boards =
            Vec::from_iter(named_boards.into_iter().filter(is_doubtful).map(|(board, _)| *board));
        // A known board can have taken the name from one that is closed, or that the peer could not send.
        let may_be_replaced = |board: &BoardId| {
            let info = node.view().get_board_info(*board);
            info.closed || info.state != BoardStatus::Active
        };
        let needs_all_names = is_complete && knows_other_boards && boards.iter().any(may_be_replaced);
        if doubtful_boards.is_empty() && !needs_all_names {
            return Ok(());
        }
        let download_keys = async {
            let has_names = is_complete && self.download_names(None).await?;
            if has_names { self.read_peer_keys().await } else { Ok(None) }
        };
        let mut peer_keys = download_keys.await;
        // Unless a snapshot has refuted this device's names, they stand if the peer has departed, and either side can have
        // the later ones.
        if doubtful_boards.is_empty() {
            peer_keys = Ok(peer_keys.ok().flatten().map(|peer_keys| peer_keys.merge_keys(keys)));
        }
        let result =
            peer_keys.and_then(|keys| keys.map(|keys| keys.resolve_boards(references, &boards)).transpose());
        // A live session stays only if this is the last one, and the call succeeds.
        if !result.as_ref().is_ok_and(|present| present.as_ref().is_none_or(|present| *present == boards)) {
            cancellation.cancel();
        }
        added_boards.retain(|board| match &result {
            Ok(Some(present_boards)) => !present_boards.contains(board),
            Ok(None) => doubtful_boards.contains(board),
            Err(_) => true,
        });
        if !added_boards.is_empty() {
            node.change_replica_set(Vec::new(), added_boards).await?;
        }
        match result?.filter(|present| *present != boards) {
            Some(boards) => {
                self.run_session(self.options, JoinStep { boards, ..JoinStep::default() }).await.map(drop)
            }
            None => Ok(()),
        }
    }

    /// Resolves `references` with the fewest names from the peer. Also returns whether it has used all of them, or
    /// `None` if a session is not complete.
    async fn resolve_references(&mut self, references: &[String]) -> Result<Option<(Vec<BoardId>, bool)>> {
        if let Ok(boards) = BoardKeys::from_view(&self.node.view()).resolve_boards(references, &[]) {
            return Ok(Some((boards, false)));
        }
        if !self.download_names(None).await? {
            return Ok(None);
        }
        if let Ok(boards) = BoardKeys::from_view(&self.node.view()).resolve_boards(references, &[]) {
            return Ok(Some((boards, false)));
        }
        self.read_peer_keys().await?.map(|keys| Ok((keys.resolve_boards(references, &[])?, true))).transpose()
    }

    /// The known boards, under the peer's names unless they are active here. Those names are not stored, since they
    /// have no stamps and may be the older ones. Returns `None` if the session is not complete.
    async fn read_peer_keys(&mut self) -> Result<Option<BoardKeys>> {
        let names = SharedBoardNames::default();
        let is_complete = self.download_names(Some(names.clone())).await?;
        let view = self.node.view();
        let mut keys = BoardKeys::from_view(&view);
        for (board, name) in names.names.lock().iter().filter(|(board, _)| view.get_board(*board).is_err()) {
            if let Ok(index) = keys.0.binary_search_by_key(board, |(board, _)| *board) {
                keys.0[index].1 = fold_name(name);
            }
        }
        Ok(is_complete.then_some(keys))
    }

    /// Downloads the names of unknown boards, or into `board_names` those of known ones.
    async fn download_names(&mut self, board_names: Option<SharedBoardNames>) -> Result<bool> {
        let options = SyncOptions { relay: false, names: true, live: false, ..self.options };
        self.run_session(options, JoinStep { board_names, ..JoinStep::default() }).await
    }

    /// Returns whether the session is complete.
    async fn run_session(&mut self, options: SyncOptions, step: JoinStep) -> Result<bool> {
        let report = self.node.run_meeting(self.address, options, step, None).await?;
        Ok(self.reports.push_mut(report).complete)
    }
}

impl BoardKeys {
    fn from_view(view: &View) -> Self {
        Self(
            view.list_boards()
                .into_iter()
                .filter_map(|board| Some((board.id, fold_name(&board.name?))))
                .collect(),
        )
    }

    /// A board then matches its name in either set.
    fn merge_keys(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self.0.sort_unstable();
        self.0.dedup();
        self
    }

    /// A reference that matches no board gets the element of `defaults` with its index.
    fn resolve_boards(&self, references: &[String], defaults: &[BoardId]) -> Result<Vec<BoardId>> {
        let resolve_board = |(index, reference): (usize, &String)| {
            let key = fold_name(reference);
            let matches =
                Vec::from_iter(self.0.iter().filter(|(_, other)| *other == key).map(|(board, _)| *board));
            let problem = match (matches.as_slice(), reference.parse().ok().or(defaults.get(index).copied()))
            {
                (&[board], _) | (&[], Some(board)) => return Ok(board),
                ([], None) => "neither this device nor the peer knows a board with that name".to_owned(),
                (several, _) => {
                    let ids: Vec<_> = several.iter().map(BoardId::to_string).collect();
                    format!("several boards have that name, so give one of the ids {}", ids.join(", "))
                }
            };
            Err(Error::InvalidArgument(format!("join[{index}] is {reference:?}: {problem}")))
        };
        references.iter().enumerate().map(resolve_board).collect()
    }
}

impl SyncReport {
    fn add_earlier_session(mut self, earlier: &Self) -> Self {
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
