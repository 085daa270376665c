//! Remembers how far this device has followed the peer's log, and tells the peer its scopes.

use serde::{Deserialize, Serialize};

use super::left_boards::load_left_boards;
use super::{is_scarce, send_message};
use crate::alerts::LogPosition;
use crate::session::channel::{Channel, Inputs};
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::Message;
use crate::session::wire::alerts::{
    AlertMessage, AlertPositions, Checkpoint, ScopeStatement, StatedScope, Tier,
};
use crate::state::State;
use crate::store::peer_cache::CacheKey;
use crate::view::ViewId;
use crate::{BoardSet, Scope};

/// The value of [`CacheKey::AlertProgress`]. Losing it costs only bytes.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// This device's log when it had all that the rest states.
    own_end: LogPosition,
    run: [u8; 4],
    express: u32,
    tiers: [TierProgress; 2],
    /// The evictions from this device's log that the own tier accounts for.
    eviction_count: u32,
    /// Whether the peer is an archive that has lost data, and has not confirmed this device's carried tier since. On
    /// an archive: whether the peer has sent a record that this device had lost, and has yet to learn of that.
    is_refill_due: bool,
    /// If the peer is an archive, it has checked the withheld alerts up to this position of this device's log.
    verified_position: u32,
    /// Names the last `LeftBoards` that the peer has received.
    left_boards_hash: u64,
}

/// This device has the tier's records on `boards` up to `position` of the peer's log.
#[derive(Default, Serialize, Deserialize)]
struct TierProgress {
    /// `None` while the peer has withheld nothing.
    boards: Option<BoardSet>,
    position: u32,
    /// The same for the boards from before the scope grew, until `position` has caught up.
    earlier: Option<(BoardSet, u32)>,
}

/// What the peer has been told about one tier.
#[derive(Default)]
struct Statement {
    /// `Some(None)` is a pause.
    scope: Option<Option<Scope>>,
    is_requested: bool,
    restart_count: u32,
    /// Whether the response to the last restart is incomplete.
    is_awaited: bool,
    /// The view, the pause and the link's scarcity from which the scope was last computed.
    checked: Option<(ViewId, bool, bool)>,
}

pub(super) struct Receiver {
    progress: Progress,
    has_unsaved_progress: bool,
    statements: [Statement; 2],
    unconfirmed_count: u32,
}

impl Receiver {
    pub fn load(inputs: &Inputs<'_>) -> Self {
        let progress = CacheKey::AlertProgress(inputs.config.peer).load_value(inputs.store);
        // A recovery can combine the cached values with an older state.
        let progress =
            progress.filter(|progress: &Progress| inputs.state.alerts().has_prefix(progress.own_end));
        Self {
            progress: progress.unwrap_or_default(),
            has_unsaved_progress: false,
            statements: Default::default(),
            unconfirmed_count: 0,
        }
    }

    pub fn get_positions(&self) -> Option<AlertPositions> {
        let Progress { run, express, ref tiers, .. } = self.progress;
        let positions = AlertPositions { run, express, tiers: tiers.each_ref().map(|tier| tier.position) };
        Some(positions).filter(|positions| *positions != AlertPositions::default())
    }

    pub fn is_settled(&self) -> bool {
        self.statements.iter().all(|statement| !statement.is_awaited)
    }

    pub fn is_refill_due(&self) -> bool {
        self.progress.is_refill_due
    }

    pub fn set_refill_due(&mut self, is_due: bool) {
        self.has_unsaved_progress |= std::mem::replace(&mut self.progress.is_refill_due, is_due) != is_due;
    }

    pub fn get_verified_position(&self) -> u32 {
        self.progress.verified_position
    }

    pub fn set_verified_position(&mut self, position: u32) {
        self.has_unsaved_progress |=
            std::mem::replace(&mut self.progress.verified_position, position) != position;
    }

    pub fn get_left_boards_hash(&self) -> u64 {
        self.progress.left_boards_hash
    }

    pub fn set_left_boards_hash(&mut self, hash: u64) {
        (self.progress.left_boards_hash, self.has_unsaved_progress) = (hash, true);
    }

    pub fn count_batch(&mut self) {
        self.unconfirmed_count += 1;
    }

    pub fn receive_checkpoint(&mut self, Checkpoint { positions, restarts }: Checkpoint) {
        self.progress.run = positions.run;
        if restarts[Tier::Own as usize].0 == self.statements[Tier::Own as usize].restart_count {
            self.progress.express = positions.express;
        }
        for (index, (restart_count, is_complete)) in restarts.into_iter().enumerate() {
            let (tier, statement) = (&mut self.progress.tiers[index], &mut self.statements[index]);
            if restart_count == statement.restart_count {
                tier.position = positions.tiers[index];
                tier.earlier.take_if(|(_, position)| *position <= tier.position);
                statement.is_awaited &= !is_complete;
            }
        }
        self.has_unsaved_progress = true;
    }

    pub fn receive_scope_request(&mut self, tier: Tier) {
        let statement = &mut self.statements[tier as usize];
        // It can have crossed a statement.
        statement.is_requested |= statement.scope.is_none();
    }

    pub fn forget_positions(&mut self) {
        (self.progress.run, self.progress.express) = Default::default();
        self.progress.tiers.iter_mut().for_each(|tier| (tier.position, tier.earlier) = (0, None));
        self.has_unsaved_progress = true;
    }

    pub fn repeat_scopes(&mut self) {
        self.statements.iter_mut().for_each(|statement| statement.is_requested |= statement.scope.is_some());
    }

    /// The replica has stored the batches when the session is polled, unless its disk is full.
    pub fn confirm_batches(&mut self, channel: &mut Channel) {
        if channel.lifecycle.is_serving_only() {
            return;
        }
        if let batch_count @ 1.. = std::mem::take(&mut self.unconfirmed_count) {
            send_message(AlertMessage::Stored(batch_count), channel);
        }
    }

    pub fn save_progress(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        if !channel.lifecycle.is_serving_only() && std::mem::take(&mut self.has_unsaved_progress) {
            self.progress.own_end = inputs.state.alerts().get_end();
            channel.deliveries.push(CacheKey::AlertProgress(inputs.config.peer).store_value(&self.progress));
        }
    }

    /// States the scope of `tier` if the peer has asked for it or is about to, and whenever the stated one changes.
    /// `has_sets` says that the set tables have started.
    pub fn poll_scope(
        &mut self,
        tier: Tier,
        (is_paused, has_sets): (bool, bool),
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let (state, has_positions) = (inputs.state, self.get_positions().is_some());
        self.progress.exclude_evicted_boards(state);
        let (progress, statement) =
            (&mut self.progress.tiers[tier as usize], &mut self.statements[tier as usize]);
        let (is_requested, is_scarce) =
            (std::mem::take(&mut statement.is_requested), is_scarce(inputs, channel));
        let uses_alerts = has_positions || statement.scope.is_some() || !state.alerts().is_empty();
        let is_checked = statement.checked.as_ref().is_some_and(|(view, was_paused, was_scarce)| {
            view.is_same(inputs.view) && (*was_paused, *was_scarce) == (is_paused, is_scarce)
        });
        if state.role().is_archive() || !(is_requested || uses_alerts && !is_checked) {
            return;
        }
        statement.checked = has_sets.then(|| (ViewId::new(inputs.view), is_paused, is_scarce));
        let scope = (!is_paused).then(|| match tier {
            Tier::Own => state.get_own_alert_scope(),
            Tier::Carried if is_scarce && !inputs.config.is_courier => Scope::Only(
                state.relay().neighborhood().collect_all_boards().union(&load_left_boards(inputs)),
            ),
            Tier::Carried => Scope::Except(BoardSet::default()),
        });
        let has_grown = scope.as_ref().is_some_and(|scope| !progress.covers_scope(scope));
        let is_due = match (&statement.scope, &scope) {
            (Some(stated), _) => *stated != scope || has_grown,
            (None, None) => false,
            (None, Some(_)) if !has_sets => has_grown && inputs.config.is_dialer,
            // It takes a few bytes, and saves a round trip. The boards of a neighborhood take more.
            (None, Some(Scope::Only(_))) if tier == Tier::Own => true,
            (None, Some(Scope::Only(_))) => has_grown,
            (None, Some(Scope::Except(_))) => true,
        };
        if !is_due && !is_requested {
            return;
        }
        scope.iter().for_each(|scope| progress.set_scope(scope));
        statement.restart_count += u32::from(has_grown);
        if has_grown && tier == Tier::Own {
            self.progress.express = 0;
        }
        statement.is_awaited = scope.is_some() && (statement.is_awaited || has_grown);
        let reference = progress.boards.clone().unwrap_or_default();
        let earlier = progress.earlier.as_ref().filter(|_| scope.is_some());
        channel.send(Message::AlertScope(ScopeStatement {
            tier,
            scope: match &scope {
                None => StatedScope::Paused,
                Some(Scope::Only(boards)) if has_sets => StatedScope::Boards(boards.clone().into()),
                Some(Scope::Only(boards)) => {
                    StatedScope::Encoded(boards.encode(&BoardSet::default(), Encoding::Compact))
                }
                Some(Scope::Except(_)) => StatedScope::All,
            },
            restart_count: statement.restart_count,
            earlier: earlier
                .map(|(boards, position)| (*position, boards.encode(&reference, Encoding::Compact))),
        }));
        statement.scope = Some(scope);
    }
}

impl Progress {
    /// Makes the own tier restart for a board whose alerts this device has relayed and evicted, if it joins that board.
    fn exclude_evicted_boards(&mut self, state: &State) {
        let log = state.alerts();
        if log.count_evictions() == self.eviction_count {
            return;
        }
        let evicted_boards = log.collect_evicted_boards(self.eviction_count);
        self.eviction_count = log.count_evictions();
        let (Scope::Only(own_boards), tier) =
            (state.get_own_alert_scope(), &mut self.tiers[Tier::Own as usize])
        else {
            return;
        };
        tier.boards = Some(tier.boards.take().unwrap_or(own_boards).difference(&evicted_boards));
        tier.earlier.iter_mut().for_each(|(boards, _)| *boards = boards.difference(&evicted_boards));
    }
}

impl TierProgress {
    fn covers_scope(&self, scope: &Scope) -> bool {
        self.boards
            .as_ref()
            .is_none_or(|known| matches!(scope, Scope::Only(boards) if boards.is_subset(known)))
    }

    fn set_scope(&mut self, scope: &Scope) {
        if !self.covers_scope(scope) {
            let latest = self.boards.take().map(|boards| (boards, std::mem::take(&mut self.position)));
            self.earlier = self.earlier.take().or(latest).filter(|(_, position)| *position > 0);
        }
        self.earlier.iter_mut().for_each(|(boards, _)| *boards = scope.select(boards));
        self.boards = if let Scope::Only(boards) = scope { Some(boards.clone()) } else { None };
    }
}
