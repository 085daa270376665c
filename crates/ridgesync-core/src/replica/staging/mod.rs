//! What has changed since the last flush. Every request, delivery and task works on this.

pub mod author;
pub mod downloads;
pub mod invalidations;
mod journal;
mod unlisted;

use std::sync::Arc;

use self::author::Author;
use self::downloads::Downloads;
use self::invalidations::Invalidations;
use self::unlisted::{find_unlisted_transactions, get_listed_state};
use super::duplicates::separate_released_requests;
use super::names::upgrade_labels;
use crate::state::{CommitHeads, Event, State, UpgradeEvent, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{Change, View};

/// The store and the state with the mutations since the last flush, and what the next flush needs of those.
#[derive(Debug)]
pub struct Staging<S> {
    pub store: S,
    /// A durable value changes only through [`Staging::record`].
    pub state: State,
    pub author: Author,
    pub downloads: Downloads,
    pub invalidations: Invalidations,
    /// The wall time of the latest commit, ingest or advance.
    pub wall_s: u64,
    /// What the last record of this run has added to the mirror.
    pub mirrored_heads: CommitHeads,
    flushed: View,
    /// The serialized events since the last flush or save point.
    journal_record: Vec<u8>,
    changes: Vec<Change>,
}

/// A staged state to which [`Staging::undo_events`] can return.
pub struct UndoPoint {
    state: State,
    record_length: usize,
    change_count: usize,
}

impl<S: Store> Staging<S> {
    /// `state` is the flushed state of `store`.
    pub fn new(store: S, mut state: State, author: Author) -> Self {
        state.prepare_view(&store, None);
        Self {
            store,
            author,
            downloads: Downloads::default(),
            invalidations: Invalidations::new(&state),
            wall_s: 0,
            mirrored_heads: CommitHeads::default(),
            flushed: View(Arc::new(state.clone()), None),
            state,
            journal_record: Vec::new(),
            changes: Vec::new(),
        }
    }

    pub fn view(&self) -> &View {
        &self.flushed
    }

    pub fn flushed(&self) -> &State {
        &self.flushed.0
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Makes the staged state the flushed one. Clients read `converted` in its place, if it is given.
    pub fn publish_state(&mut self, converted: Option<Arc<State>>) {
        self.state.prepare_view(&self.store, converted);
        self.flushed = View(self.state.create_immutable_copy(), None);
    }

    /// Returns to the last flush.
    pub fn roll_back(&mut self) {
        // The pattern has no `..`, so that a new field is either reset here or declared independent of the staged state.
        let Self {
            store,
            state,
            author,
            downloads,
            invalidations,
            wall_s: _,
            mirrored_heads,
            flushed: View(flushed, _),
            journal_record,
            changes,
        } = self;
        store.roll_back();
        author.roll_back(state, flushed);
        // A session waits until the boards that it has reported are shared, also if a full disk prevents every flush.
        let shared = flushed.directory().private_boards().difference(state.directory().private_boards());
        *state = State::clone(flushed);
        state.mark_shared(&shared);
        // The host can drop the end of a response with the failed work. One that continues reports itself again.
        *downloads = Downloads::default();
        *invalidations = Invalidations::new(state);
        *mirrored_heads = CommitHeads::default();
        journal_record.clear();
        changes.clear();
    }

    pub fn create_undo_point(&self) -> UndoPoint {
        UndoPoint {
            state: self.state.clone(),
            record_length: self.journal_record.len(),
            change_count: self.changes.len(),
        }
    }

    /// Discards the events since `point`. The store keeps its writes.
    pub fn undo_events(&mut self, point: UndoPoint) {
        self.state = point.state;
        self.journal_record.truncate(point.record_length);
        self.changes.truncate(point.change_count);
        self.invalidations.mark_frontier();
    }

    /// Stages the first events of this release in a store that an earlier one wrote.
    pub fn record_upgrade(&mut self) -> Result<(), StoreError> {
        if self.state.persistence().predates_format_5() {
            self.record(UpgradeEvent::ToFormat5)?;
        }
        let needs_labels = self.state.persistence().predates_format_6();
        if needs_labels {
            self.record(UpgradeEvent::ToFormat6)?;
        }
        let needs_requests = self.state.persistence().predates_format_7();
        if needs_requests {
            self.record(UpgradeEvent::ToFormat7)?;
        }
        if self.state.persistence().needs_upgrade() {
            self.record(UpgradeEvent::ToFormat8)?;
        }
        if needs_requests {
            separate_released_requests(self)?;
        }
        if needs_labels {
            upgrade_labels(self)?;
        }
        Ok(())
    }

    /// Applies `event` and stages it for the journal.
    pub fn record(&mut self, event: impl Into<Event>) -> Result<(), StoreError> {
        let event = event.into();
        if !matches!(event, Event::Upgrade(_)) {
            self.record_upgrade()?;
        }
        if self.store.is_persistent() {
            self.journal_record =
                self.state.persistence().append_event(&event, std::mem::take(&mut self.journal_record));
        }
        if let Event::Visibility(VisibilityEvent::Installed { boards, .. }) = &event {
            self.invalidations.record_installation(&self.state, boards);
        }
        let is_local = event.is_local_commit();
        let (was_hidden, listed) = (self.state.hidden().clone(), get_listed_state(&self.state));
        if let Some(change) = self.state.apply_event(event, &self.store)? {
            self.invalidations.record_change(&change, is_local);
            let Some(change) = change.hide_boards(&was_hidden, self.state.hidden()) else { return Ok(()) };
            let unlisted = listed.and_then(|before| find_unlisted_transactions(&self.state, before, &change));
            self.push_change(change);
            unlisted.map_or(Ok(()), |event| self.record(event))?;
        }
        Ok(())
    }

    /// Stages `change`, which has led to the present state, for clients.
    pub fn push_change(&mut self, mut change: Change) {
        change.cursor = self.state.advance_cursor(&change);
        change.cut = self.state.visible().to_dots();
        self.changes.push(change);
    }

    /// Whether this device writes repairs at all. A gateway's would make its tablets' edits follow all that it caches.
    pub fn writes_repairs(&self) -> bool {
        !self.state.role().is_gateway() && !self.author.is_passive()
    }
}
