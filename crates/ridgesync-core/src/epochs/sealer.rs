//! Decides which epochs an archive seals (journal/decisions/epochs.md).
//!
//! It follows the greatest chain that its store or a connected archive has, and otherwise extends its own. No promise depends on
//! these choices: two archives that write at once fork the chain, and the tablets on the losing branch download more bytes.

use std::io::{self, Read};
use std::sync::Arc;

use super::bounds::{choose_next_cut, expire_versions, truncate_to_valid};
use super::checkpoint::read_checkpoint;
use super::sealing::{Log, SealError};
use super::shared::SealerInbox;
use super::{Chain, Checkpoint, EpochId, SealedEpochs, SharedEpochs};
use crate::store::{StoreError, StoreReader};
use crate::versions::EpochNumber;
use crate::{Delivery, DeviceId, Time, View};

/// What one call of [`Sealer::run_step`] asks of its host.
#[derive(Debug, Default)]
pub struct SealerOutput {
    /// The host ingests these. If that fails, it calls [`Sealer::reload_records`].
    pub deliveries: Vec<Delivery>,
    /// The monotonic time of the next step, unless the view changes or the sealer is woken earlier.
    pub deadline_ms: Option<u64>,
    /// A read of the log that has failed. The sealer tries again later.
    pub error: Option<StoreError>,
}

/// A greater chain than the published one, and the part of it that has been sealed.
#[derive(Debug)]
struct Adoption {
    target: Chain,
    sealed: SealedEpochs,
    /// The monotonic time since which the published chain has been behind.
    start_ms: u64,
}

/// Seals an archive's epochs. It only reads the replica, so it runs beside the writer.
#[derive(Debug)]
pub struct Sealer {
    shared: Arc<SharedEpochs>,
    /// `None` until the stored chain has been sealed again as far as possible.
    published: Option<SealedEpochs>,
    /// Whether sessions get `published`. Until the sealer has first been idle it is old, and a request would wait for the rest.
    is_serving: bool,
    adoption: Option<Adoption>,
    /// The records in the store, once they have been read.
    stored: Option<Chain>,
    /// The monotonic time since which `stored` has been in doubt.
    reload_ms: Option<u64>,
    /// The epoch of the host's checkpoint.
    checkpoint_id: EpochId,
    /// The epochs that had another id here, and the number of notices then. A further notice can be what was missing.
    rejected: (Vec<(EpochNumber, EpochId)>, usize),
    /// The wall time at which the published chain last grew.
    advanced_s: u64,
    /// Monotonic times: the earliest for the next written epoch, and for the next read after a failed one.
    next_write_ms: u64,
    retry_ms: u64,
    /// The monotonic time since which an epoch has been due, and none has been published.
    due_since_ms: Option<u64>,
    /// The archives that have not written a due epoch in time, and their heads then. They count again once those have changed.
    silent_leaders: Vec<(DeviceId, (EpochNumber, EpochId))>,
}

/// The inputs and the output of one step.
struct Step<'a> {
    log: Log<'a>,
    now: Time,
    inbox: SealerInbox,
    output: SealerOutput,
}

impl Step<'_> {
    /// Returns whether `deadline_ms` is in the future, and then asks for a step at that time.
    fn wait_until(&mut self, deadline_ms: u64) -> bool {
        let is_waiting = self.now.monotonic_ms < deadline_ms;
        if is_waiting {
            self.output.deadline_ms =
                Some(self.output.deadline_ms.map_or(deadline_ms, |ms| ms.min(deadline_ms)));
        }
        is_waiting
    }
}

impl Sealer {
    pub(crate) fn new(shared: Arc<SharedEpochs>) -> Self {
        Self {
            shared,
            published: None,
            is_serving: false,
            adoption: None,
            stored: None,
            reload_ms: None,
            checkpoint_id: EpochId::default(),
            rejected: Default::default(),
            advanced_s: 0,
            next_write_ms: 0,
            retry_ms: 0,
            due_since_ms: None,
            silent_leaders: Vec::new(),
        }
    }

    /// Starts from the bytes of a [`Checkpoint`]. Call it before the first step. After an error, the sealer starts from epoch 0.
    pub fn load_checkpoint(&mut self, input: impl Read, store: &dyn StoreReader) -> io::Result<()> {
        let target = self.stored.insert(Chain::load(store)).clone();
        let result = read_checkpoint(input, target.clone());
        let sealed = result.as_ref().cloned().unwrap_or_default();
        self.checkpoint_id = sealed.get_first().id();
        self.adoption = Some(Adoption { target, sealed, start_ms: 0 });
        result.map(drop)
    }

    /// The checkpoint that should replace the host's, once after each expiry.
    pub fn take_checkpoint(&mut self) -> Option<Checkpoint> {
        let sealed = self.published.as_ref().filter(|sealed| sealed.get_first().number() > 0)?;
        let id = sealed.get_first().id();
        // A checkpoint is useless until the store has the record of its epoch.
        self.reload_ms.is_none().then_some(())?;
        (std::mem::replace(&mut self.checkpoint_id, id) != id).then(|| Checkpoint(sealed.clone()))
    }

    /// Makes a later step deliver the records that the store lacks, after a failed ingest or a recovery of the store.
    pub fn reload_records(&mut self, now: Time) {
        self.reload_ms.get_or_insert(now.monotonic_ms);
    }

    /// Writes at most one epoch, or seals a few of another chain. `view` must not be older than in the previous call.
    pub fn run_step(&mut self, view: &View, store: &dyn StoreReader, now: Time) -> SealerOutput {
        self.run_step_with(view, store, now, false)
    }

    /// Runs steps while they have work, for a host without threads. Returns the deadline of the last.
    pub fn run_until_idle(
        &mut self,
        view: &View,
        store: &dyn StoreReader,
        now: Time,
        deliveries: &mut Vec<Delivery>,
    ) -> Option<u64> {
        loop {
            let output = self.run_step(view, store, now);
            deliveries.extend(output.deliveries);
            if let Some(StoreError::DamagedEntries(range)) = output.error {
                deliveries.push(Delivery::Damaged(range));
            }
            if output.deadline_ms != Some(now.monotonic_ms) {
                return output.deadline_ms;
            }
        }
    }

    /// Seals all that is archived, whatever the timers and the other archives say. It is for tools that prepare archives, and tests.
    pub fn seal_archived_cut(
        &mut self,
        view: &View,
        store: &dyn StoreReader,
        now: Time,
    ) -> Result<Vec<Delivery>, StoreError> {
        let mut deliveries = Vec::new();
        loop {
            let output = self.run_step_with(view, store, now, true);
            output.error.map_or(Ok(()), Err)?;
            deliveries.extend(output.deliveries);
            if output.deadline_ms != Some(now.monotonic_ms) {
                return Ok(deliveries);
            }
        }
    }

    fn run_step_with(
        &mut self,
        view: &View,
        store: &dyn StoreReader,
        now: Time,
        is_forced: bool,
    ) -> SealerOutput {
        let log = Log { state: &view.0, store };
        let mut step = Step { log, now, inbox: self.shared.get_inbox(), output: SealerOutput::default() };
        if !view.is_archive() || step.wait_until(self.retry_ms) {
            return step.output;
        }
        let retry_interval_ms = log.state.settings().tuning.epochs.retry_interval_ms;
        if self.reload_ms.take_if(|reload_ms| !step.wait_until(*reload_ms + retry_interval_ms)).is_some() {
            self.stored = None;
        }
        let stored = self.stored.get_or_insert_with(|| Chain::load(store)).clone();
        if self.published.is_none() && self.adoption.is_none() {
            self.adoption =
                Some(Adoption { target: stored.clone(), sealed: Default::default(), start_ms: 0 });
        }
        self.remove_invalid_epochs(&step);
        self.choose_target(&step);
        let has_progress = self.follow_target(&mut step) || self.write_due_epoch(&mut step, is_forced);
        if has_progress && step.output.error.is_none() {
            step.output.deadline_ms = Some(now.monotonic_ms);
        }
        if !has_progress && !self.is_serving && self.published.is_some() {
            self.is_serving = true;
            self.publish_epochs();
        }
        self.publish_flags(&mut step);
        if let Some(chain) =
            self.published.as_ref().map(SealedEpochs::get_chain).filter(|_| self.reload_ms.is_none())
        {
            step.output.deliveries = chain.list_store_changes(&stored);
            self.stored = Some(chain.clone());
        }
        step.output
    }

    /// Removes the epochs with an entry that has been written off since, or that a recovery has removed from the visible cut.
    fn remove_invalid_epochs(&mut self, step: &Step<'_>) {
        let state = step.log.state;
        if let Some(Adoption { sealed, .. }) = &mut self.adoption {
            truncate_to_valid(sealed, state);
        }
        let Some(mut sealed) = self.published.clone() else { return };
        let target = sealed.get_chain().clone();
        if truncate_to_valid(&mut sealed, state) {
            // If the last valid epoch has expired, the records lead to it again.
            self.adoption = Some(Adoption { target, sealed, start_ms: step.now.monotonic_ms });
            (self.published, self.is_serving) = (None, false);
            self.publish_epochs();
        }
    }

    /// Turns to the greatest chain of a peer, if that exceeds the published one and the present target.
    fn choose_target(&mut self, step: &Step<'_>) {
        let notice_count = step.log.state.notices().all().len();
        if self.rejected.1 != notice_count {
            self.rejected = (Vec::new(), notice_count);
        }
        // A start completes the stored chain first, so that a peer's chain which cannot be sealed yet does not discard it.
        let Some(published) = &self.published else { return };
        let chains = step
            .inbox
            .peers
            .values()
            .map(|(_, status)| &status.chain)
            .filter(|chain| !self.is_rejected(chain));
        let own_head =
            self.adoption.as_ref().map_or(published.get_chain(), |adoption| &adoption.target).get_head();
        let Some(target) =
            chains.max_by_key(|chain| chain.get_head()).filter(|chain| chain.get_head() > own_head)
        else {
            return;
        };
        let start_ms = self.adoption.as_ref().map_or(step.now.monotonic_ms, |adoption| adoption.start_ms);
        let starts = self.adoption.iter().map(|adoption| &adoption.sealed).chain([published]);
        let starts = starts.map(|sealed| (sealed.get_chain().find_fork(target), sealed));
        let (fork, sealed) = starts.max_by_key(|(fork, _)| *fork).expect("published is among the starts");
        let mut sealed = sealed.clone();
        sealed.truncate_after(fork);
        self.adoption = Some(Adoption { target: target.clone(), sealed, start_ms });
    }

    /// Seals the next epochs of the target, and publishes the result once it exceeds the published chain. Returns whether anything changed.
    fn follow_target(&mut self, step: &mut Step<'_>) -> bool {
        let Some(mut adoption) = self.adoption.take() else { return false };
        let Adoption { target, sealed, start_ms } = &mut adoption;
        let number = sealed.get_latest().number() + 1;
        let result =
            target.get_record(number).map(|record| (record.id, sealed.follow_chain(target, step.log)));
        let is_sealed = matches!(result, Some((_, Ok(()))));
        match result {
            Some((_, Ok(()))) => expire_versions(sealed, step.log.state, step.now.wall_s),
            Some((id, Err(SealError::Mismatch))) => self.rejected.0.push((number, id)),
            Some((_, Err(SealError::Store(error)))) => {
                self.adoption = Some(adoption);
                self.postpone_reads(error, step);
                return true;
            }
            Some((_, Err(SealError::Unavailable))) | None => {}
        }
        let is_starting = self.published.is_none();
        let is_greater =
            |published: &SealedEpochs| sealed.get_chain().get_head() > published.get_chain().get_head();
        if self.published.as_ref().map_or(!is_sealed, is_greater) {
            *start_ms = step.now.monotonic_ms;
            let advanced_s = if is_starting { sealed.get_latest().wall_s() } else { step.now.wall_s };
            self.publish_sealed(sealed.clone(), advanced_s);
        }
        // A peer that has the target also has its entries and notices, which are on their way.
        let is_awaited = !is_starting
            && number <= target.get_last_number()
            && !self.is_rejected(target)
            && step.inbox.peers.values().any(|(_, status)| status.chain.contains(target.get_head()));
        self.adoption = (is_sealed || is_awaited).then_some(adoption);
        is_sealed || self.adoption.is_none()
    }

    /// Writes an epoch if one is due, and no other archive is about to. Returns whether it has tried.
    fn write_due_epoch(&mut self, step: &mut Step<'_>, is_forced: bool) -> bool {
        let (Log { state, .. }, now) = (step.log, step.now);
        let Some(mut sealed) = self.published.clone() else { return false };
        let next = choose_next_cut(&sealed, state, now.wall_s);
        let Some((cut, wall_s)) = next.filter(|_| is_forced || self.is_epoch_due(sealed.get_chain(), step))
        else {
            self.due_since_ms = None;
            return false;
        };
        let is_alone = step.inbox.is_requested && step.inbox.is_alone;
        if !is_forced
            && (self.awaits_peer(sealed.get_chain(), step)
                || (!is_alone && step.wait_until(self.next_write_ms)))
        {
            return false;
        }
        let next_write_ms = now.monotonic_ms + state.settings().tuning.epochs.min_interval_ms;
        match sealed.write_epoch(cut, wall_s, step.log) {
            Ok(()) => expire_versions(&mut sealed, state, now.wall_s),
            Err(SealError::Store(error)) => {
                self.postpone_reads(error, step);
                return true;
            }
            // The archived cut can lack the placeholder of an own entry until another device stores that.
            Err(SealError::Unavailable | SealError::Mismatch) => {
                self.next_write_ms = next_write_ms;
                step.wait_until(next_write_ms);
                return false;
            }
        }
        self.adoption.take_if(|adoption| adoption.target.get_head() <= sealed.get_chain().get_head());
        if wall_s == now.wall_s {
            self.next_write_ms = next_write_ms;
            self.publish_sealed(sealed, wall_s);
        } else {
            // The epoch of the present cut is still due.
            self.publish_sealed(sealed, 0);
        }
        true
    }

    /// Whether a request waits, here or at an archive that leaves the writing to this one, or the idle interval has passed.
    fn is_epoch_due(&self, chain: &Chain, step: &mut Step<'_>) -> bool {
        let (state, now) = (step.log.state, step.now);
        let is_needed_by_peer = step.inbox.peers.values().any(|(peer, status)| {
            *peer > state.device() && status.needs_epoch && status.chain.get_head() == chain.get_head()
        });
        let idle_s = now.wall_s.abs_diff(self.advanced_s);
        let remaining_s = state.settings().tuning.epochs.idle_interval_s.saturating_sub(idle_s);
        step.inbox.is_requested
            || is_needed_by_peer
            || !step.wait_until(now.monotonic_ms + 1_000 * remaining_s)
    }

    /// Whether the due epoch should come from a greater chain, or from an archive with a lower device id.
    fn awaits_peer(&mut self, chain: &Chain, step: &mut Step<'_>) -> bool {
        let (state, now_ms) = (step.log.state, step.now.monotonic_ms);
        let timeout_ms = state.settings().tuning.epochs.leader_timeout_ms;
        let due_since_ms = *self.due_since_ms.get_or_insert(now_ms);
        // An archive that is being refilled would write a long branch that loses.
        let is_refilling = || !state.archived().is_subset(state.visible());
        if self
            .adoption
            .as_ref()
            .is_some_and(|adoption| step.wait_until(adoption.start_ms + timeout_ms) || is_refilling())
        {
            return true;
        }
        let candidates =
            step.inbox.peers.values().filter(|(peer, status)| *peer < state.device() && status.is_ready);
        let heads = candidates.map(|(peer, status)| (*peer, status.chain.get_head()));
        let leaders = Vec::from_iter(heads.filter(|(_, head)| chain.contains(*head)));
        if leaders.iter().any(|leader| !self.silent_leaders.contains(leader))
            && step.wait_until(due_since_ms + timeout_ms)
        {
            return true;
        }
        self.silent_leaders = leaders;
        false
    }

    fn publish_sealed(&mut self, sealed: SealedEpochs, advanced_s: u64) {
        (self.published, self.advanced_s, self.due_since_ms) = (Some(sealed), advanced_s, None);
        self.publish_epochs();
    }

    fn publish_epochs(&self) {
        let chain = self.published.as_ref().map(|sealed| sealed.get_chain().clone()).unwrap_or_default();
        self.shared.publish_epochs(chain, self.published.clone().filter(|_| self.is_serving));
    }

    fn publish_flags(&self, step: &mut Step<'_>) {
        let timeout_ms = step.log.state.settings().tuning.epochs.leader_timeout_ms;
        let is_ready = self.published.is_some()
            && self.adoption.as_ref().is_none_or(|adoption| step.wait_until(adoption.start_ms + timeout_ms));
        self.shared.publish_flags(is_ready, self.due_since_ms.is_some());
    }

    fn postpone_reads(&mut self, error: StoreError, step: &mut Step<'_>) {
        self.retry_ms = step.now.monotonic_ms + step.log.state.settings().tuning.epochs.retry_interval_ms;
        step.wait_until(self.retry_ms);
        step.output.error = Some(error);
    }

    fn is_rejected(&self, chain: &Chain) -> bool {
        self.rejected.0.iter().any(|epoch| chain.contains(*epoch))
    }
}
