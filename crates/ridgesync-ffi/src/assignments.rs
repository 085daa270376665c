//! The boards that dispatch gives a crew, and following them.

use ridgesync::{Assignment, AssignmentList, FollowRequest};
use ridgesync_core::{AssignmentChange, BoardId};

use crate::node::Node;
use crate::types::{RidgesyncError, TransactionId};

/// The set of boards that the followers of `board` store.
#[uniffi::remote(Record)]
pub struct Assignment {
    pub board: BoardId,
    pub name: Option<String>,
    pub boards: Vec<BoardId>,
    pub is_followed: bool,
}

/// The followed assignments and those of the active boards. `error` says why the followed ones are not applied.
#[uniffi::remote(Record)]
pub struct AssignmentList {
    pub assignments: Vec<Assignment>,
    pub error: Option<String>,
}

#[uniffi::export]
impl Node {
    /// Commits a transaction that adds boards to the assignment of the active `board`, and removes others.
    #[uniffi::method(default(add = [], remove = [], request_id = None))]
    pub fn change_assignment(
        &self,
        board: BoardId,
        add: Vec<BoardId>,
        remove: Vec<BoardId>,
        request_id: Option<String>,
    ) -> Result<TransactionId, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.change_assignment(
            board,
            AssignmentChange::Update { add, remove },
            request_id,
        ))?)
    }

    /// Starts and ends joining and leaving boards with the assignments of boards. With `leave`, the tablet also leaves the
    /// boards `unfollow` and those that they assign. Works offline, and is durable on return.
    #[uniffi::method(default(follow = [], unfollow = [], leave = false))]
    pub fn follow_assignments(
        &self,
        follow: Vec<BoardId>,
        unfollow: Vec<BoardId>,
        leave: bool,
    ) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.follow_assignments(FollowRequest { follow, unfollow, leave }))?)
    }

    /// Lists the assignments, or only that of `board`.
    #[uniffi::method(default(board = None))]
    pub fn list_assignments(&self, board: Option<BoardId>) -> AssignmentList {
        self.node.list_assignments(board)
    }
}
