//! Listing, renaming and closing boards, and reviewing their conflicts.

use ridgesync_core::items::{BoardUpdate, ConflictId};
use ridgesync_core::{ArchiveTime, BoardId, BoardInfo, BoardStatus, Dot, View};

use super::Node;
use crate::conflicts::{self, ConflictList, ConflictsQuery};
use crate::restricted::{WriteGuard, present_changes};
use crate::{Error, Result};

impl Node {
    /// Every board that this device knows of. Unlike [`View::list_boards`], it also gives the age of an archive's boards.
    pub fn list_boards(&self) -> Vec<BoardInfo> {
        let view = self.view();
        let mut boards = view.list_boards();
        self.apply_clock_to_ages(&view, &mut boards);
        boards
    }

    /// Makes the active ones of `boards` current as of now, if `view` is of an archive that lacks nothing. Hides ages
    /// that are ahead of the clock.
    pub(crate) fn apply_clock_to_ages(&self, view: &View, boards: &mut [BoardInfo]) {
        boards
            .iter_mut()
            .for_each(|board| board.current_as_of_s = self.hide_future_time(board.current_as_of_s));
        if view.is_archive() && !view.lacks_archived_entries() {
            let now_s = self.get_wall_s();
            let active = boards.iter_mut().filter(|board| board.state == BoardStatus::Active);
            active.for_each(|board| board.current_as_of_s = Some(now_s));
        }
    }

    /// `None` if `time_s` is ahead of this device's clock. One of two clocks is then wrong, and the age is unknown.
    pub(super) fn hide_future_time(&self, time_s: Option<u64>) -> Option<u64> {
        time_s.filter(|&time_s| !ArchiveTime::is_future_time(time_s, self.get_wall_s()))
    }

    /// Commits a transaction that gives the active `board` the `name`, and closes or reopens it.
    ///
    /// A closed board refuses operations. Archives keep it, and each tablet leaves it once an archive has all of
    /// the entries that the tablet shows on it.
    pub async fn update_board(
        &self,
        board: BoardId,
        name: Option<String>,
        closed: Option<bool>,
        request_id: Option<String>,
    ) -> Result<Dot> {
        self.update_board_if(board, (name, closed), (None, None), request_id).await
    }

    /// Like [`Node::update_board`], but fails with `precondition_failed` unless the board has the expected properties.
    pub(crate) async fn update_board_if(
        &self,
        board: BoardId,
        (name, closed): (Option<String>, Option<bool>),
        (expected_name, expected_closed): (Option<String>, Option<bool>),
        request_id: Option<String>,
    ) -> Result<Dot> {
        if name.is_none() && closed.is_none() {
            return Err(Error::InvalidArgument("name and closed are absent: expected at least one".into()));
        }
        let access = self.0.access.clone();
        let write = self.writer().write_once(request_id.clone(), move |context| {
            let guard = WriteGuard::new(&access, context.replica, request_id.as_deref())?;
            guard.check_boards(&[board])?;
            let name = name.as_ref().map(|name| guard.seal_name(board, name)).transpose()?;
            let expected_name =
                expected_name.as_ref().map(|name| guard.find_stored_name(board, name)).transpose()?;
            let cipher = guard.into_board_cipher(board)?;
            let expected = BoardUpdate { name: expected_name.as_deref(), closed: expected_closed };
            context.replica.check_board_properties(board, expected, request_id.as_deref())?;
            let update = BoardUpdate { name: name.as_deref(), closed };
            context.replica.update_board_with(
                board,
                update,
                cipher.as_deref(),
                request_id.as_deref(),
                context.now,
            )
        });
        write.await
    }

    /// Lists the conflicts that no user has accepted.
    pub async fn list_conflicts(&self, query: ConflictsQuery) -> Result<ConflictList> {
        let (index, now_s) = (self.0.history_index.clone(), self.host().clock.now().wall_s);
        let read = self.run_query(query.board, move |view, reader| {
            let mut list = conflicts::list_conflicts(view, reader, &index, &query, now_s)?;
            for conflict in &mut list.conflicts {
                present_changes(view, &mut conflict.cause);
            }
            Ok(list)
        });
        let mut list = read.await?;
        for cause in list.conflicts.iter_mut().filter_map(|conflict| conflict.cause.as_mut()) {
            cause.device_name = self.get_peer_name(cause.device);
        }
        Ok(list)
    }

    /// Commits a transaction that removes the conflicts `ids` from the list of each device that it reaches.
    pub async fn accept_conflicts(&self, ids: Vec<ConflictId>, request_id: Option<String>) -> Result<Dot> {
        let access = self.0.access.clone();
        self.writer()
            .write_once(request_id.clone(), move |context| {
                WriteGuard::new(&access, context.replica, request_id.as_deref())?.check_conflicts(&ids)?;
                context.replica.accept_conflicts(&ids, request_id.as_deref(), context.now)
            })
            .await
    }
}
