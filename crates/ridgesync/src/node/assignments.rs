//! Changing assignments, and following them.

use ridgesync_core::{AssignmentChange, BoardId, Dot};

use super::Node;
use super::dialer::{self, JoinStep};
use crate::restricted::WriteGuard;
use crate::{AssignmentList, FollowRequest, Result, SessionStatus, SyncOptions, SyncReport};

impl Node {
    /// Commits a transaction that changes the boards which the followers of the active `board` store.
    pub async fn change_assignment(
        &self,
        board: BoardId,
        change: AssignmentChange,
        request_id: Option<String>,
    ) -> Result<Dot> {
        let access = self.0.access.clone();
        let write = self.writer().write_once(request_id.clone(), move |context| {
            WriteGuard::new(&access, context.replica, request_id.as_deref())?.check_boards(&[board])?;
            context.replica.change_assignment(board, &change, request_id.as_deref(), context.now)
        });
        write.await
    }

    /// Starts and ends following assignments. It works offline, and is durable on return.
    pub async fn follow_assignments(&self, request: FollowRequest) -> Result<()> {
        self.0.assignments.change_followed(request).await
    }

    /// The followed assignments and those of the active boards, or only that of `board`.
    pub fn list_assignments(&self, board: Option<BoardId>) -> AssignmentList {
        self.0.assignments.list_assignments(board)
    }

    /// Runs a session, and a second one if the first has brought an assignment whose boards are still joining.
    pub(super) async fn run_sessions(
        &self,
        address: &str,
        options: SyncOptions,
        join_step: JoinStep,
        mut on_progress: Option<&mut (dyn FnMut(SessionStatus) + Send)>,
    ) -> Result<SyncReport> {
        let (assignments, cancellation) = (&self.0.assignments, join_step.cancellation.clone());
        let join_count = assignments.get_join_count();
        let first = dialer::run_meeting(
            self,
            address,
            options,
            join_step,
            on_progress.as_mut().map(|call| &mut **call as _),
        )
        .await?;
        let _ = assignments.apply_assignments().await;
        let has_new_joins = assignments.get_join_count() > join_count
            && !self.get_stored_view().list_joining_boards().is_empty();
        if !has_new_joins
            || !first.complete
            || options.live
            || cancellation.is_some_and(|token| token.is_cancelled())
        {
            return Ok(first);
        }
        let second = dialer::run_meeting(self, address, options, JoinStep::default(), on_progress).await;
        Ok(match second {
            Ok(second) => second.add_earlier_session(&first),
            Err(_) => first,
        })
    }
}
