//! Renaming and closing boards, and reviewing their conflicts.

use ridgesync_core::items::{BoardUpdate, ConflictId};
use ridgesync_core::{BoardId, Dot};

use super::Node;
use crate::Result;
use crate::conflicts::{self, ConflictList, ConflictsQuery};

impl Node {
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
        let write = self.writer().write_once(request_id.clone(), move |context| {
            let update = BoardUpdate { name: name.as_deref(), closed };
            context.replica.update_board(board, update, request_id.as_deref(), context.now)
        });
        write.await
    }

    /// Lists the conflicts that no user has accepted.
    pub async fn list_conflicts(&self, query: ConflictsQuery) -> Result<ConflictList> {
        query.board.map(|board| self.view().get_board(board).map(drop)).transpose()?;
        let (index, now_s) = (self.0.history_index.clone(), self.host().clock.now().wall_s);
        let read = self.read_store(move |published| {
            conflicts::list_conflicts(&published.view, &published.reader, &index, &query, now_s)
        });
        let mut list = read.await?;
        for cause in list.conflicts.iter_mut().filter_map(|conflict| conflict.cause.as_mut()) {
            cause.device_name = self.get_peer_name(cause.device);
        }
        Ok(list)
    }

    /// Commits a transaction that removes the conflicts `ids` from the list of each device that it reaches.
    pub async fn accept_conflicts(&self, ids: Vec<ConflictId>, request_id: Option<String>) -> Result<Dot> {
        self.writer()
            .write_once(request_id.clone(), move |context| {
                context.replica.accept_conflicts(&ids, request_id.as_deref(), context.now)
            })
            .await
    }
}
