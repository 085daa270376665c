//! Restores a replica whose store has lost commits or has been replaced.
//!
//! The host calls [`Replica::begin_recovery`] or [`Replica::open_from_view`], ingests each entry that it can still read as
//! [`Delivery::Recovered`], and calls [`Replica::finish_recovery`] before any other write.

use std::collections::BTreeSet;

use super::alerts::recover_alerts;
use super::log::{append_entry, finish_removal, replace_written_off, store_entries};
use super::lost_past::record_lost_past;
use super::reports::recover_contacts;
use super::returned_entries::read_returned_dots;
use super::staging::Staging;
use super::staging::author::Author;
use super::tasks::closed_boards::update_closing;
use super::tasks::gateway::drop_gateway_boards;
use super::tasks::joins::select_held_back_boards;
use super::{Replica, ReplicaConfig};
use crate::causality::Walker;
use crate::items::slice_item_ids;
use crate::state::{CustodyEvent, DirectoryEvent, RecoveryState, ReplicaSetEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Delivery, Dot, DotSet, Entry, ReplicaError, Stamp, Time, View};

impl<S: Store> Replica<S> {
    /// A replica on the empty `store` that has the state and the boards of `view`, and an empty log.
    pub fn open_from_view(config: ReplicaConfig, store: S, view: &View) -> Result<Self, StoreError> {
        let mut state = view.0.move_to_empty_store(config.to_settings(), &store);
        state.complete_writer_table()?;
        state.find_open_tasks();
        Ok(Self::from_state(store, state, Author::new(config.seed, config.lineage, config.lineage_evidence)))
    }

    /// Stages the parts of `copy` that decide how entries are stored: notices, pinned dots and joined boards
    /// with their closings. An archive also gets its meetings and reports.
    pub fn begin_recovery(&mut self, copy: &RecoveryState, now: Time) -> Result<(), StoreError> {
        self.ingest(Delivery::Notices(copy.notices.values().cloned().collect()), now)?;
        self.run_staged(|staging, _| {
            recover_alerts(staging, &copy.alerts, now)?;
            staging.record(CustodyEvent::Pinned(
                copy.pinned_dots.difference(staging.state.custody().pinned_dots()),
            ))?;
            let state = staging.state.collect_recovery_state();
            let join = copy.members.union(&copy.hidden.difference(&state.hidden)).difference(&state.members);
            if staging.state.role().is_archive() {
                return recover_contacts(staging, copy);
            }
            staging.record(VisibilityEvent::ForeignWritesRecovered(copy.foreign_written_boards.clone()))?;
            if !join.is_empty() {
                drop_gateway_boards(staging)?;
                staging.record(ReplicaSetEvent::Changed { join, leave: BoardSet::default() })?;
            }
            restore_closings(staging, copy, &copy.members.union(&copy.hidden))
        })
    }

    /// Stages the boards of `copy`, if the recovery began with one, and shows all that the log allows.
    pub fn finish_recovery(&mut self, copy: Option<&RecoveryState>, now: Time) -> Result<(), StoreError> {
        let Some(copy) = copy else {
            return self.run_staged(|staging, _| {
                exclude_lost_relay_data(staging).and_then(|_| finish_removal(staging))
            });
        };
        self.run_staged(|staging, _| restore_created_boards(staging, copy))?;
        while self.advance(now)? {}
        self.run_staged(|staging, _| {
            // An archive would show any other named board as empty, although it has only lost its entries.
            restore_names(staging, copy, &copy.directory.intersection(staging.state.active()))?;
            record_lost_past(staging, copy)?;
            let state = staging.state.collect_recovery_state();
            let hidden = copy.hidden.intersection(&state.members);
            if !hidden.is_empty() {
                staging.record(ReplicaSetEvent::BoardsHidden(hidden))?;
            }
            let leave = copy.retained.union(&copy.absent).intersection(&state.members.union(&state.hidden));
            staging.record(ReplicaSetEvent::Changed { join: BoardSet::default(), leave })?;
            let closed = BoardSet::from_iter(copy.closings.keys().copied());
            restore_closings(staging, copy, &closed.difference(&copy.members).difference(&copy.hidden))
        })
    }

    /// Whether this is an archive whose log, with the staged changes, lacks a visible or an archived entry.
    pub fn is_incomplete_archive(&self) -> bool {
        let state = &self.staging.state;
        state.role().is_archive()
            && !(state.visible().is_subset(state.whole()) && state.archived().is_subset(state.whole()))
    }

    /// After [`Replica::finish_recovery`] on an archive that has lost no entry outside the `omitted` boards, stages the other
    /// boards of `copy` that have none.
    pub fn restore_empty_boards(
        &mut self,
        copy: &RecoveryState,
        omitted: &BoardSet,
    ) -> Result<(), StoreError> {
        self.run_staged(|staging, _| {
            let boards = copy.directory.difference(staging.state.active()).difference(omitted);
            restore_names(staging, copy, &boards)?;
            if boards.is_empty() { Ok(()) } else { staging.record(VisibilityEvent::BoardsCreated(boards)) }
        })
    }
}

/// No peer may have a board that this device created. It starts empty if no visible entry can touch it, and its
/// entries are then applied again. One that would hide an own transaction stays joining, since a commit would follow that.
fn restore_created_boards(staging: &mut Staging<impl Store>, copy: &RecoveryState) -> Result<(), StoreError> {
    let state = &staging.state;
    let created: BoardSet = copy.directory.iter().filter(|board| board.creator() == state.device()).collect();
    let untouched = if state.visible().is_empty() {
        created.clone()
    } else {
        copy.new_boards.difference(state.directory().boards())
    };
    let boards = untouched.intersection(&copy.collect_stored_boards()).difference(state.active());
    let boards = boards.difference(&select_held_back_boards(staging, &boards.intersection(&copy.members))?);
    restore_names(staging, copy, &created)?;
    if staging.state.role().is_archive() || boards.is_empty() {
        return Ok(());
    }
    drop_gateway_boards(staging)?;
    staging.record(VisibilityEvent::BoardsRestored(boards))
}

/// Gives `boards` the closings that `copy` has for them. Their slots can be older than those.
fn restore_closings(
    staging: &mut Staging<impl Store>,
    copy: &RecoveryState,
    boards: &BoardSet,
) -> Result<(), StoreError> {
    for (&board, &closing) in copy.closings.iter().filter(|(board, _)| boards.contains(**board)) {
        if staging.state.replica_set().closings().get_closing(board) != closing {
            staging.record(ReplicaSetEvent::ClosingChanged(board, closing))?;
            update_closing(staging, board, None)?;
        }
    }
    Ok(())
}

fn restore_names(
    staging: &mut Staging<impl Store>,
    copy: &RecoveryState,
    boards: &BoardSet,
) -> Result<(), StoreError> {
    let unnamed = boards.difference(staging.state.directory().boards());
    staging.record(DirectoryEvent::BoardsNamed(
        unnamed.iter().map(|board| (board, copy.names[&board].to_string())).collect(),
    ))
}

pub fn recover_entries(staging: &mut Staging<impl Store>, mut entries: Vec<Entry>) -> Result<(), StoreError> {
    // The mirror of release 0.4 has placeholders and reissues, but not their write-offs.
    entries.retain(|entry| !staging.state.notices().precedes_write_off(entry.as_ref()));
    replace_written_off(&staging.state, &mut entries);
    let state = &staging.state;
    let (known, counted) = (
        state.visible().union(state.whole()),
        state.archived().union(&state.custody().collect_unforwarded()),
    );
    let own = entries
        .iter()
        .filter(|entry| entry.dot.writer.device() == state.device() && !known.contains(entry.dot));
    let commit_order: BTreeSet<(Stamp, Dot)> = own
        .clone()
        .filter(|entry| !counted.contains(entry.dot))
        .map(|entry| (entry.stamp, entry.dot))
        .collect();
    let has_client_write =
        |entry: &&Entry| entry.as_ref().slices().any(|(_, slice)| slice_item_ids(slice).next().is_some());
    let mut transactions: DotSet = own.filter(has_client_write).map(|entry| entry.dot).collect();
    if !transactions.is_empty() {
        transactions = transactions.difference(&read_returned_dots(staging)?);
    }
    store_entries(staging, entries)?;
    staging.record(VisibilityEvent::TransactionsRecovered(transactions))?;
    let Some(&(latest_stamp, _)) = commit_order.last() else { return Ok(()) };
    // A later write must win against these, also while their causal past is missing.
    staging.state.observe_stamp(latest_stamp);
    staging.record(CustodyEvent::Recovered(commit_order.into_iter().map(|(_, dot)| dot).collect()))
}

/// Lowers the visible cut below the unarchived entries that the log has lost, unless the next commit must follow one. It
/// follows all that the boards show, so they stay the same. Returns whether it has, which the caller must save with
/// [`finish_removal`].
fn exclude_lost_relay_data(staging: &mut Staging<impl Store>) -> Result<bool, StoreError> {
    let state = &staging.state;
    // The dependencies of a written-off entry are unknown, and the heads of an unverified board can omit an entry.
    let has_unknown_past = !(state.active().is_empty() || state.has_exact_boards(state.active()));
    if has_unknown_past || !state.role().is_tablet() {
        return Ok(false);
    }
    let (archived, stored) =
        (state.visible().meet(state.archived()), state.visible().intersection(state.whole()));
    let cut = Walker::default().walk(&staging.store, &archived, &stored, u64::MAX)?;
    if cut == *state.visible()
        || !state
            .visibility()
            .board_heads()
            .values()
            .chain([state.visibility().dependencies()])
            .all(|heads| heads.is_subset(&cut))
    {
        return Ok(false);
    }
    staging.record(VisibilityEvent::LostEntriesExcluded(cut))?;
    staging.invalidations.mark_frontier();
    Ok(true)
}

/// Commits an empty entry that depends on the unarchived entries which this tablet shows and its log has lost, unless a
/// stored entry does. It tells an archive that they are missing. They block every join and rebase here until they return or
/// are written off.
pub fn publish_lost_entries(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    let state = &staging.state;
    let unarchived = state.visible().difference(state.archived());
    let lost = unarchived.difference(state.whole());
    if lost.is_empty() || state.role().is_archive() || staging.author.is_passive() {
        return Ok(());
    }
    let mut followed = Vec::new();
    staging.store.scan_dots(&unarchived.intersection(state.whole()), &mut |entry| {
        followed.extend(entry.dependencies().chain([entry.dot]).filter(|dot| unarchived.contains(*dot)))
    })?;
    if lost.is_subset(&DotSet::from_prefixes(followed)) {
        return Ok(());
    }
    drop_gateway_boards(staging)?;
    if exclude_lost_relay_data(staging)? {
        return finish_removal(staging);
    }
    staging.record(VisibilityEvent::DependenciesAdded(DotSet::from_prefixes(lost.last_dots())))?;
    let stamp = staging.state.issue_stamp(now.wall_s);
    append_entry(staging, stamp, None, &[]).map(drop)
}

/// On an archive, refuses a client's write while it would not follow every transaction that a recovery has restored. A
/// tablet makes a detached commit instead, since it may not meet anyone for days, on the boards that [lack nothing](super::lost_past).
pub fn check_own_past(state: &State) -> Result<(), ReplicaError> {
    let waiting = state.visibility().recovered_transactions().difference(state.visible());
    waiting
        .iter()
        .next()
        .filter(|_| state.role().is_archive())
        .map_or(Ok(()), |dot| Err(ReplicaError::OwnPastMissing(dot)))
}
