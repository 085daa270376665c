//! What the writer thread publishes: the latest durable state, and a bounded history of its changes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use parking_lot::Mutex;
use ridgesync_core::{BoardId, Change, Cursor, Dot, DotSet, View};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::DiskReader;
use crate::restricted::BoardAccess;

/// The memory for past changes, in bytes: about 15,000 local commits or 250,000 received transactions.
const MAX_HISTORY_LENGTH: usize = 4 << 20;

/// The changes after a cursor are no longer known. Read again, and subscribe with that view's cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cursor is unknown or too old; read the boards again and continue from that cursor")]
pub struct CursorExpired;

/// A durable state and the store that holds its entries.
#[derive(Clone)]
pub(crate) struct PublishedState {
    pub view: View,
    pub reader: DiskReader,
    /// Counts rebuilds of the store. A view can go back in time when this changes.
    pub generation: u64,
    pub is_disk_full: bool,
    pub checkpoint_error: Option<ridgesync_core::store::StoreError>,
}

/// Written by the writer thread, and read by everything else without waiting for it.
pub(crate) struct Publisher {
    published: watch::Sender<PublishedState>,
    /// [`View::get_alert_version`], for those that no other change concerns.
    alert_version: watch::Sender<u32>,
    history: Mutex<ChangeHistory>,
    /// On an archive, a thread that frees the replaced views. One can hold the earlier slots of thousands of boards.
    retired_views: Option<SyncSender<View>>,
}

struct ChangeHistory {
    /// In each, `cut` holds only the dots that the change added. A whole cut can take 200 kB.
    changes: VecDeque<Arc<Change>>,
    /// The cursor before the first of `changes`.
    first_cursor: Cursor,
    /// The number of changes before the first of `changes`.
    first_index: u64,
    latest_cut: DotSet,
    length: usize,
}

impl Publisher {
    pub(crate) fn new(published: PublishedState) -> Self {
        let retired_views = published.view.is_archive().then(|| {
            let (sender, receiver) = sync_channel(2);
            let thread = std::thread::Builder::new().name("ridgesync-free".to_owned());
            thread.spawn(|| receiver.into_iter().for_each(drop)).ok().map(|_| sender)
        });
        Self {
            retired_views: retired_views.flatten(),
            history: Mutex::new(ChangeHistory::new(&published.view, 0)),
            alert_version: watch::Sender::new(published.view.get_alert_version()),
            published: watch::Sender::new(published),
        }
    }

    pub(crate) fn get_state(&self) -> PublishedState {
        self.published.borrow().clone()
    }

    pub(crate) fn watch_states(&self) -> watch::Receiver<PublishedState> {
        self.published.subscribe()
    }

    pub(crate) fn watch_alert_version(&self) -> watch::Receiver<u32> {
        self.alert_version.subscribe()
    }

    /// Sets the state to `published` and appends the `changes` that led to it as one step, so that the cursor of any
    /// published view is in the history.
    pub(crate) fn publish(&self, published: PublishedState, changes: Vec<Change>) {
        let mut history = self.history.lock();
        if published.generation == self.published.borrow().generation {
            history.append(changes);
        } else {
            *history = ChangeHistory::new(&published.view, history.get_end_index() + 1);
        }
        let alert_version = published.view.get_alert_version();
        let previous = self.published.send_replace(published);
        self.alert_version
            .send_if_modified(|version| std::mem::replace(version, alert_version) != alert_version);
        drop(history);
        if let Some(retired_views) = &self.retired_views {
            // If that thread is behind, this one frees the view.
            let _ = retired_views.try_send(previous.view);
        }
    }

    /// The transactions of the changes of `board` from the one that showed `transaction` on, unless that change is
    /// too old or one of them lists no transactions for the board.
    pub(crate) fn list_transactions_from(&self, board: BoardId, transaction: Dot) -> Option<DotSet> {
        let (changes, mut transactions) = (self.history.lock().changes.clone(), Vec::<Dot>::new());
        let changes = changes.iter().rev().take_while(|change| !change.replaced_boards.contains(&board));
        for change in changes.filter(|change| change.boards.contains(&board)) {
            transactions.extend(&change.transactions);
            if change.transactions.contains(&transaction) {
                return Some(transactions.into_iter().collect());
            }
        }
        None
    }

    pub(crate) fn subscribe(
        self: &Arc<Self>,
        after: Option<Cursor>,
        access: Arc<BoardAccess>,
        shutdown: CancellationToken,
    ) -> Result<Subscription, CursorExpired> {
        let history = self.history.lock();
        let offset = match after {
            None => history.changes.len(),
            Some(cursor) if cursor == history.first_cursor => 0,
            Some(cursor) => {
                history.changes.iter().rposition(|change| change.cursor == cursor).ok_or(CursorExpired)? + 1
            }
        };
        Ok(Subscription {
            publisher: self.clone(),
            access,
            published_states: self.watch_states(),
            shutdown,
            next_index: history.first_index + offset as u64,
            previous_cut: None,
        })
    }
}

impl ChangeHistory {
    fn new(view: &View, first_index: u64) -> Self {
        let (first_cursor, latest_cut) = (view.cursor(), view.visible_cut().clone());
        Self { changes: VecDeque::new(), first_cursor, first_index, latest_cut, length: 0 }
    }

    fn get_end_index(&self) -> u64 {
        self.first_index + self.changes.len() as u64
    }

    /// Evicts before it appends, so that even the largest batch reaches a subscriber that is waiting.
    fn append(&mut self, changes: Vec<Change>) {
        while self.length > MAX_HISTORY_LENGTH && !changes.is_empty() {
            let oldest = self.changes.pop_front().expect("length is the sum over changes");
            self.length -= measure_change(&oldest);
            self.first_cursor = oldest.cursor;
            self.first_index += 1;
        }
        for mut change in changes {
            // A difference of two cuts would keep their writer table alive.
            let added_dots = change.cut.difference(&self.latest_cut).ranges().collect();
            self.latest_cut = std::mem::replace(&mut change.cut, added_dots);
            self.length += measure_change(&change);
            self.changes.push_back(Arc::new(change));
        }
    }
}

fn measure_change(change: &Change) -> usize {
    size_of::<Change>()
        + size_of_val(&*change.transactions)
        + size_of_val(&*change.earlier_transactions)
        + size_of_val(&*change.boards)
        + size_of_val(&*change.replaced_boards)
        + size_of_val(&*change.removed_boards)
        + change.cut.get_memory_usage()
}

/// A position in the sequence of atomic steps of the visible state. It buffers nothing, so a subscriber
/// that stops reading costs no memory and delays nobody.
pub struct Subscription {
    publisher: Arc<Publisher>,
    access: Arc<BoardAccess>,
    published_states: watch::Receiver<PublishedState>,
    shutdown: CancellationToken,
    next_index: u64,
    /// The cut of the last change returned, while later changes are waiting.
    previous_cut: Option<DotSet>,
}

impl Subscription {
    /// Waits for the next change, which [`Node::view`](crate::Node::view) then includes. Returns `None`
    /// after shutdown. Cancel-safe.
    pub async fn next_change(&mut self) -> Result<Option<Arc<Change>>, CursorExpired> {
        loop {
            if let Some(change) = self.try_next_change()? {
                return Ok(Some(change));
            }
            if self.shutdown.run_until_cancelled(self.published_states.changed()).await.is_none() {
                return Ok(None);
            }
        }
    }

    /// Returns the next change, or `None` if there is none yet.
    pub fn try_next_change(&mut self) -> Result<Option<Arc<Change>>, CursorExpired> {
        let history = self.publisher.history.lock();
        let offset = self.next_index.checked_sub(history.first_index).ok_or(CursorExpired)?;
        let Some(change) = history.changes.get(offset as usize).cloned() else { return Ok(None) };
        let later_changes = history.changes.range(offset as usize + 1..);
        let is_latest = later_changes.len() == 0;
        let cut = match self.previous_cut.take().filter(|_| !is_latest) {
            Some(previous_cut) => previous_cut.union(&change.cut),
            None => {
                history.latest_cut.difference(&later_changes.flat_map(|later| later.cut.ranges()).collect())
            }
        };
        drop(history);
        self.next_index += 1;
        self.previous_cut = (!is_latest).then(|| cut.clone());
        let mut change = Change { cut, ..Change::clone(&change) };
        self.remove_refused_boards(&mut change);
        Ok(Some(Arc::new(change)))
    }

    /// Removes the boards that clients are refused now. Each gain or loss of a board has a change of its own.
    fn remove_refused_boards(&self, change: &mut Change) {
        if change.boards.iter().chain(&change.replaced_boards).any(|board| board.has_restricted_marker()) {
            let view = self.access.present_text_only(self.publisher.get_state().view);
            for boards in [&mut change.boards, &mut change.replaced_boards] {
                boards.retain(|&board| view.check_access(board).is_ok());
            }
        }
    }
}
