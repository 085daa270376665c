//! Decides how far the visible cut can grow, and which snapshots can be shown.

use std::cell::LazyCell;

use super::Replica;
use super::unchecked_copies::find_unchecked_copies;
use crate::causality::Walker;
use crate::delivery::Download;
use crate::state::{JoinRequest, KnownCut, LoadedStep, RelayEvent, SnapshotEvent, State, VisibilityEvent};
use crate::store::{Store, StoreError};
use crate::{BoardSet, Cut, Dot, DotSet, Time};

/// The most entries that one call walks, so that a local commit does not wait long.
const WALK_LIMIT: u64 = 8_192;

/// An open join request is renewed this often, so that relays keep it.
const REQUEST_RENEWAL_S: u64 = 86_400;

/// What is known about the entries above the visible cut. It is reset when the active boards change or
/// the log loses entries.
#[derive(Debug, Default)]
pub(super) struct Frontier {
    /// A cut that could become visible. Its entries outside the visible cut are unarchived relay data.
    reachable: Cut,
    walker: Walker,
    /// The entries that wait for an archive, as of the last walk.
    unchecked: DotSet,
    /// The step count at which every known cut was within `reachable`.
    settled_step_count: Option<u64>,
    /// Dots that are not covered on the active boards: one of each known cut that could not be joined.
    blocking_dots: Vec<Dot>,
    /// The entries up to a known cut, while they are prepared over several calls.
    loaded_step: Option<Box<LoadedStep>>,
}

impl Frontier {
    /// The first known cut that adds to the cut `from`, and only entries that the active boards can show.
    fn find_joinable_cut<'a>(&mut self, state: &'a State, from: &Cut) -> Option<&'a Cut> {
        let step_count = state.remote().step_count();
        let new_count = self.settled_step_count.map_or(usize::MAX, |settled| (step_count - settled) as usize);
        self.blocking_dots.retain(|&dot| {
            !(from.contains(dot)
                || state.whole().contains(dot)
                || state.log().coverage().covers_dot(state.active(), dot))
        });
        let joinable = LazyCell::new(|| {
            state.find_joinable_dots(from, &state.find_covered(state.active())).difference(&self.unchecked)
        });
        let mut is_settled = true;
        for KnownCut { cut, .. } in
            &state.remote().cuts()[state.remote().cuts().len().saturating_sub(new_count)..]
        {
            if state.role().is_archive() || self.blocking_dots.iter().any(|&dot| cut.contains(dot)) {
                is_settled = false;
            } else if !cut.is_subset(from) {
                let Some(dot) = cut.difference(&joinable).last_dots().next() else { return Some(cut) };
                self.blocking_dots.push(dot);
                is_settled = false;
            }
        }
        if is_settled {
            self.settled_step_count = Some(step_count);
        }
        None
    }
}

impl<S: Store> Replica<S> {
    /// Does one bounded unit of applying, activating or repairing. Returns whether there may be more.
    pub fn advance(&mut self, now: Time) -> Result<bool, StoreError> {
        self.wall_s = now.wall_s;
        self.run_staged(|replica| {
            replica.state.record_wall_time(now.wall_s);
            let has_worked = replica.apply_write_offs()?
                || replica.advance_transfer()?
                || replica.replace_boards()?
                // No view has a defective board that the log can replace.
                || (replica.install_snapshots(now)? && replica.replace_boards().map(|_| true)?)
                || replica.extend_unless_repairs_may_arrive(now)?
                || replica.list_earlier_transactions()?
                || replica.repair_slots(now)?
                || replica.repair_orphans(now)?
                || replica.check_released_moves(now)?
                || replica.leave_kept_boards()?
                || replica.leave_closed_boards(now)?
                || replica.expire_backlog(now)?
                || replica.index_released_entries()?;
            if !has_worked {
                replica.downloads.has_served_join = false;
                replica.publish_join_request(now)?;
                replica.measure_cached_boards();
                replica.drop_unneeded_snapshots(now.wall_s)?;
            }
            Ok(has_worked || replica.update_gateway_boards(now)?)
        })
    }

    pub(super) fn extend_visible_cut(&mut self) -> Result<bool, StoreError> {
        let state = &self.state;
        let unchecked = find_unchecked_copies(state, &self.store)?;
        if unchecked != self.frontier.unchecked {
            self.frontier = Frontier { unchecked, ..Frontier::default() };
        }
        if self.frontier.loaded_step.as_mut().is_some_and(|step| step.prepare_boards(state)) {
            return Ok(true);
        }
        let mut loaded_step = self.frontier.loaded_step.take();
        let previous = self.frontier.reachable.join(state.visible());
        let known_cut = self.frontier.find_joinable_cut(state, &previous);
        let reachable = match known_cut {
            Some(cut) => previous.join(cut),
            None => self.frontier.walker.walk(
                &self.store,
                &previous,
                &state.whole().difference(&self.frontier.unchecked),
                WALK_LIMIT,
            )?,
        };
        let added = match state.role().is_archive() {
            true => reachable.clone(),
            false => {
                // The entries of `previous` that are not visible have no slice on the active boards.
                let (unchecked, mut touching) = (reachable.difference(&previous), Vec::new());
                self.store.scan_dots(&unchecked.difference(state.archived()), &mut |entry| {
                    touching.extend(
                        state.replica_set().active_filter().is_touched_by(entry).then_some(entry.dot),
                    );
                })?;
                // The next commit must follow the own entries that a recovery or a peer has returned, on any board.
                let own = state.select_own_dots(&reachable).difference(state.visible());
                let required = state
                    .snapshot_needs()
                    .find_required_dots()
                    .union(&DotSet::from_prefixes(touching))
                    .union(&own);
                state.select_needed_cut(&self.store, state.visible(), &reachable, &required)?
            }
        }
        .difference(state.visible());
        self.births.translate_late_entries(state, &mut self.store, &added)?;
        if known_cut.is_some() && loaded_step.is_none() {
            let step = loaded_step.insert(Box::new(state.read_step(&added, &self.store)?));
            if step.prepare_boards(state) {
                self.frontier.loaded_step = loaded_step;
                return Ok(true);
            }
        }
        let has_worked = reachable != previous || !added.is_empty();
        self.state.record_walk(reachable.clone());
        self.frontier.reachable = reachable;
        if !added.is_empty() {
            self.record(VisibilityEvent::Advanced(added, loaded_step))?;
        }
        Ok(has_worked)
    }

    /// Activates joining boards at the visible cut.
    fn install_snapshots(&mut self, now: Time) -> Result<bool, StoreError> {
        let state = &self.state;
        if state.role().is_archive() {
            let unseen = state.directory().boards().difference(state.active());
            return if unseen.is_empty() {
                Ok(false)
            } else {
                self.record(VisibilityEvent::BoardsCreated(unseen)).map(|()| true)
            };
        }
        if self.join_at_lower_cut()? || self.join_created_boards()? {
            return Ok(true);
        }
        let state = &self.state;
        let joinable =
            state.joining().difference(&state.replacements().select_withheld_boards(state.joining()));
        if joinable.is_empty() {
            return Ok(false);
        }
        let boards = state.snapshot_needs().choose_snapshots(&joinable, state.visible());
        // The steps that have been requested do not cover these boards, so an activation would hold them all back. Without
        // any, the rest of a response can still bring a snapshot that needs no later cut.
        let awaited = if boards.is_empty() { Download::Other } else { Download::ActiveBoards };
        let is_released = self.downloads.has_served_join && !boards.is_empty();
        if (self.downloads.is_open(awaited, now) && !is_released)
            || self
                .frontier
                .find_joinable_cut(state, &self.frontier.reachable.join(state.visible()))
                .is_some()
        {
            Ok(false)
        } else if boards.is_empty() {
            self.learn_snapshot_cut()
        } else {
            self.record(VisibilityEvent::Installed { boards, added: DotSet::new() }).map(|()| true)
        }
    }

    /// Keeps this device's join request equal to the snapshots that it needs.
    fn publish_join_request(&mut self, now: Time) -> Result<(), StoreError> {
        let state = &self.state;
        let published = state.relay().neighborhood().requests.get(&state.device());
        // A gateway passes on the requests of its tablets.
        let (mut boards, mut snapshot_boards) = (BoardSet::default(), BoardSet::default());
        if !state.role().is_gateway() && !state.role().is_archive() {
            (boards, snapshot_boards) = (
                state.snapshot_needs().list_needed_snapshots(),
                state.snapshot_needs().find_lacking_snapshots(),
            );
            let defective = state.snapshot_needs().select_relayed_replacements();
            (boards, snapshot_boards) = (boards.union(&defective), snapshot_boards.union(&defective));
            if state.freshness().lag().needs_history {
                boards = boards.union(state.active());
            }
        }
        let is_published = published.map_or(boards.is_empty(), |(request, wall_s)| {
            // Each piece of a running download would shorten the request again.
            let is_shrinking = boards.is_subset(&request.boards)
                && snapshot_boards.is_subset(&request.snapshot_boards)
                && self.downloads.is_open(Download::Other, now);
            (is_shrinking || (&request.boards, &request.snapshot_boards) == (&boards, &snapshot_boards))
                && (boards.is_empty() || wall_s.abs_diff(now.wall_s) < REQUEST_RENEWAL_S)
        });
        if is_published {
            return Ok(());
        }
        let request = JoinRequest {
            device: state.device(),
            // A request is no write, so a wrong wall clock must not advance the logical clock through it.
            version: state
                .relay()
                .join_request_version()
                .max(state.counters().latest_stamp())
                .follow_at(now.wall_s),
            boards,
            hop_count: 0,
            snapshot_boards,
        };
        self.record(RelayEvent::JoinRequested { request, wall_s: now.wall_s })
    }

    /// Drops staged snapshots that nobody is known to need or that exceed the budget, and retained ones that an archive covers.
    fn drop_unneeded_snapshots(&mut self, wall_s: u64) -> Result<(), StoreError> {
        let (state, snapshots) = (&self.state, self.state.snapshots());
        if snapshots.cuts().is_empty() {
            return Ok(());
        }
        let carried = state
            .relay()
            .neighborhood()
            .collect_requested_boards()
            .union(&state.snapshot_needs().collect_fallback_boards(state.device()));
        let carried = carried.difference(state.active()).difference(&state.budget().select_excess_boards());
        let staged = snapshots
            .get_staged_boards()
            .difference(&carried)
            .difference(&state.snapshot_needs().list_needed_snapshots());
        let staged = staged.difference(&state.snapshot_needs().list_replacements());
        // The heads of an empty board are in every cut, though no archive may know of the board.
        let is_archived = |heads: &DotSet| !heads.is_empty() && heads.is_subset(state.archived());
        // An archive creates an empty board from its name, which has had a retention period to spread.
        let is_aged = |cut: &Cut| {
            Some(state.find_aged_cut(wall_s)).is_some_and(|aged| !aged.is_empty() && cut.is_subset(&aged))
        };
        let retained: BoardSet = snapshots
            .retained()
            .iter()
            .filter(|(_, piece)| {
                is_archived(&piece.heads) || (piece.heads.is_empty() && is_aged(snapshots.get_cut(piece)))
            })
            .map(|(board, _)| *board)
            .collect();
        let retained = retained.difference(state.joining());
        if staged.is_empty() && retained.is_empty() {
            Ok(())
        } else {
            self.measured_update_count = None;
            self.record(SnapshotEvent::Dropped { staged, retained })?;
            self.measure_cached_boards();
            Ok(())
        }
    }
}
