//! Makes a tablet's replica set follow the assignments of some boards. See `docs/guide/assignments.md`.
//!
//! An assignment is ordinary data of its board, so it reaches only that board's holders, and in causal order. Which ones a
//! tablet follows is local, and in a file of its own.

mod file;
mod plan;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use ridgesync_core::{BoardId, BoardSet, ReplicaError, View};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use utoipa::ToSchema;

use self::file::{Followed, read_followed, write_followed};
use self::plan::{Plan, can_join, list_boards};
use crate::restricted::BoardAccess;
use crate::session::SessionHost;
use crate::{Error, Result};

/// The most assignments that one tablet follows.
pub const MAX_FOLLOWED_COUNT: usize = 64;

/// Keeps a burst of commits from paying for a check each.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The set of boards that the followers of one board store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Assignment {
    /// The board that has it.
    #[schema(value_type = String)]
    pub board: BoardId,
    /// That board's name, once it has arrived.
    pub name: Option<String>,
    /// Ascending. While `board` is not active, they are those that were last applied.
    #[schema(value_type = Vec<String>)]
    pub boards: Vec<BoardId>,
    /// Whether this tablet joins and leaves boards with it.
    pub is_followed: bool,
}

/// The assignments on a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssignmentList {
    /// The followed ones, and those of active boards that are not empty, ascending by board.
    pub assignments: Vec<Assignment>,
    /// Why the followed ones could not be loaded or applied.
    pub error: Option<String>,
}

/// Starts and ends following assignments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FollowRequest {
    /// Joins these boards, and then those that they assign.
    #[schema(value_type = Vec<String>)]
    pub follow: Vec<BoardId>,
    /// Ends following these.
    #[schema(value_type = Vec<String>)]
    pub unfollow: Vec<BoardId>,
    /// Also leaves the boards `unfollow` and those that they assign, unless another followed assignment has them.
    pub leave: bool,
}

/// Applies the assignments that one node follows.
pub(crate) struct AssignmentFollower {
    host: Arc<SessionHost>,
    access: Arc<BoardAccess>,
    data_directory: PathBuf,
    shutdown: CancellationToken,
    runtime: Handle,
    /// The content of the file.
    followed: Mutex<Arc<Followed>>,
    /// Only a [`FollowRequest`] clears it.
    load_error: Mutex<Option<String>>,
    apply_error: Mutex<Option<String>>,
    /// Held during each change of the file and the replica set.
    change_lock: tokio::sync::Mutex<()>,
    /// Signals a [`FollowRequest`].
    wakeup: Notify,
    join_count: AtomicU64,
}

impl AssignmentFollower {
    pub(crate) fn load(
        host: Arc<SessionHost>,
        access: Arc<BoardAccess>,
        data_directory: &Path,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        let followed = read_followed(data_directory)
            .inspect_err(|error| tracing::error!(%error, "no assignment is followed; follow them again"));
        Arc::new(Self {
            host,
            access,
            data_directory: data_directory.to_owned(),
            shutdown,
            runtime: Handle::current(),
            load_error: Mutex::new(followed.as_ref().err().map(Error::to_string)),
            followed: Mutex::new(followed.unwrap_or_default().into()),
            apply_error: Mutex::default(),
            change_lock: Default::default(),
            wakeup: Notify::new(),
            join_count: AtomicU64::new(0),
        })
    }

    /// Applies each view, for as long as the node runs. It sleeps while nothing is followed.
    pub(crate) async fn follow_views(self: Arc<Self>) {
        let mut states = self.host.writer.publisher.watch_states();
        loop {
            states.mark_unchanged();
            if self.apply_assignments().await.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            }
            let is_following = !self.followed.lock().is_empty();
            tokio::select! {
                Ok(()) = states.changed(), if is_following => tokio::time::sleep(CHECK_INTERVAL).await,
                () = self.wakeup.notified() => {}
            }
        }
    }

    /// Joins and leaves what the latest view requires.
    pub(crate) async fn apply_assignments(self: &Arc<Self>) -> Result<()> {
        if self.followed.lock().is_empty() && self.get_view().has_followed_boards(&BoardSet::default()) {
            return Ok(());
        }
        let result = self.run_change(FollowRequest::default()).await;
        let message =
            result.as_ref().err().filter(|error| !matches!(error, Error::ShutDown)).map(Error::to_string);
        if let (None, Some(error)) =
            (std::mem::replace(&mut *self.apply_error.lock(), message.clone()), message)
        {
            tracing::warn!(error, "cannot apply an assignment; trying again");
        }
        result
    }

    /// Once the file has the change, a failure to join is only listed, and retried.
    pub(crate) async fn change_followed(self: &Arc<Self>, request: FollowRequest) -> Result<()> {
        if let Some(board) = request.follow.iter().find(|board| request.unfollow.contains(board)) {
            return Err(Error::InvalidArgument(format!("board {board} is in both follow and unfollow")));
        }
        let view = self.get_view();
        if view.is_archive() && !request.follow.is_empty() {
            return Err(Error::InvalidArgument(
                "an archive stores every board, so it follows no assignment".into(),
            ));
        }
        for &board in &request.follow {
            let info = view.get_board_info(board);
            if info.is_forbidden {
                view.check_access(board)?;
            } else if info.closed {
                return Err(ReplicaError::BoardClosed(board).into());
            }
        }
        self.run_change(request).await
    }

    /// Fails if one of `boards` would be joined again at once.
    pub(crate) fn check_leave(&self, boards: &[BoardId]) -> Result<()> {
        if boards.is_empty() {
            return Ok(());
        }
        // The file can lag behind the view.
        let (applied, view) = (self.followed.lock().clone(), self.get_view());
        for (followed, assigned) in Plan::new(&view, &applied, &BTreeSet::new()).followed {
            let is_required = |board: &&BoardId| {
                (**board == followed || assigned.contains(board)) && can_join(&view, **board)
            };
            if let Some(board) = boards.iter().find(is_required) {
                return Err(Error::InvalidArgument(format!(
                    "leave names board {board}, which the followed assignment of board {followed} requires: unfollow that first"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn list_assignments(&self, selected: Option<BoardId>) -> AssignmentList {
        let (view, followed) = (self.get_view(), self.followed.lock().clone());
        let active = view.with_presentation(None).boards().clone();
        let boards = match selected {
            Some(board) => BTreeSet::from([board]),
            None => active.keys().chain(followed.keys()).copied().collect(),
        };
        let describe_assignment = |board| {
            let (applied, slots) = (followed.get(&board), view.get_board(board).ok());
            let shown = slots.map(|slots| Vec::from_iter(slots.list_assigned_boards().iter()));
            let boards = shown.or_else(|| Some(applied?.iter().copied().collect()))?;
            (applied.is_some() || !boards.is_empty()).then(|| Assignment {
                board,
                name: view.get_board_info(board).name,
                boards,
                is_followed: applied.is_some(),
            })
        };
        let error = self.load_error.lock().clone().or_else(|| self.apply_error.lock().clone());
        AssignmentList { assignments: boards.into_iter().filter_map(describe_assignment).collect(), error }
    }

    /// Grows whenever an assignment has made this node join boards.
    pub(crate) fn get_join_count(&self) -> u64 {
        self.join_count.load(Ordering::SeqCst)
    }

    /// It refuses forbidden boards, and decrypts no other.
    fn get_view(&self) -> View {
        self.access.present_text_only(self.host.writer.publisher.get_state().view)
    }

    /// Runs on a task of its own, so that a dropped caller cannot end it between the file and the replica set.
    async fn run_change(self: &Arc<Self>, request: FollowRequest) -> Result<()> {
        let follower = self.clone();
        let task =
            self.host.tasks.spawn_on(async move { follower.apply_request(request).await }, &self.runtime);
        task.await.map_err(|error| if error.is_panic() { Error::Panicked } else { Error::ShutDown })?
    }

    async fn apply_request(&self, FollowRequest { follow, unfollow, leave }: FollowRequest) -> Result<()> {
        let _guard = self.change_lock.lock().await;
        // A shutdown waits for this task before it unlocks the directory, unless the shutdown began first.
        if self.shutdown.is_cancelled() {
            return Err(Error::ShutDown);
        }
        let mut followed = Followed::clone(&self.followed.lock());
        let is_request = !(follow.is_empty() && unfollow.is_empty());
        follow.iter().for_each(|&board| _ = followed.entry(board).or_default());
        let ended = Followed::from_iter(unfollow.iter().filter_map(|board| followed.remove_entry(board)));
        if is_request && followed.len() > MAX_FOLLOWED_COUNT {
            let (parameter, value) = ("followed assignment count", followed.len());
            return Err(ReplicaError::LimitExceeded { parameter, value, limit: MAX_FOLLOWED_COUNT }.into());
        }
        let view = self.get_view();
        // An earlier request can have ended the following without a leave.
        let shown = Followed::from_iter(
            unfollow.iter().filter(|board| !view.is_archive() && !ended.contains_key(board)).filter_map(
                |&board| Some((board, view.get_board(board).ok()?.list_assigned_boards().iter().collect())),
            ),
        );
        let dropped = list_boards(&ended).chain(list_boards(&shown)).filter(|_| leave).collect();
        let plan = Plan::new(&view, &followed, &dropped);
        // The file lists a board before it is joined, and until it is left. So no crash makes the tablet keep one.
        let mut pending = followed;
        pending.extend(ended.into_iter().filter(|_| leave));
        for (board, assigned) in &plan.followed {
            pending.entry(*board).or_default().extend(assigned);
        }
        if is_request {
            self.save_followed(pending).await?;
            self.load_error.lock().take();
            self.wakeup.notify_one();
        } else {
            // On a full disk, the leaves must still free their space.
            let _ = self.save_followed(pending).await;
        }
        let result = self.apply_plan(plan, &dropped).await;
        if is_request && dropped.is_empty() { Ok(()) } else { result }
    }

    async fn apply_plan(
        &self,
        Plan { followed, join, leave, retained }: Plan,
        dropped: &BTreeSet<BoardId>,
    ) -> Result<()> {
        if !(join.is_empty() && leave.is_empty() && self.get_view().has_followed_boards(&retained)) {
            let has_joins = !join.is_empty();
            let (left_by_client, removed): (Vec<_>, Vec<_>) =
                leave.into_iter().partition(|board| dropped.contains(board));
            let write = self.host.writer.write(move |mut context| {
                context.replica.apply_assignment(&join, &removed, context.now)?;
                if !left_by_client.is_empty() {
                    context.replica.change_replica_set(&[], &left_by_client)?;
                }
                context.replica.set_followed_boards(&retained)?;
                context.schedule_advance();
                Ok(())
            });
            write.await?;
            self.join_count.fetch_add(has_joins.into(), Ordering::SeqCst);
        }
        self.save_followed(followed).await
    }

    /// Writes the file if `followed` differs from it.
    async fn save_followed(&self, followed: Followed) -> Result<()> {
        if **self.followed.lock() != followed {
            let (directory, followed) = (self.data_directory.clone(), Arc::new(followed));
            let content = followed.clone();
            tokio::task::spawn_blocking(move || write_followed(&directory, &content))
                .await
                .map_err(|_| Error::ShutDown)??;
            *self.followed.lock() = followed;
        }
        Ok(())
    }
}
