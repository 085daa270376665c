//! Runs a simulated archive's sealer, and checks each epoch that it publishes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use ridgesync_core::store::StoreReader;
use ridgesync_core::versions::{DeltaContext, DeltaFormat, DeltaMode};
use ridgesync_core::{Context, Delivery, EpochId, Hub, Sealer, Time, View};
use xxhash_rust::xxh3::xxh3_64;

use super::lock;
use super::time::{Micros, NEVER};

/// A larger fleet is not checked, since each check reads all boards.
const MAX_CHECKED_BOARD_COUNT: usize = 500;

/// Twice the longest idle interval, since a clock that is set back can repeat it, and a minute for the other timers.
const MAX_EPOCH_DELAY_MS: u64 = (2 * 3_600 + 60) * 1_000;

/// For each epoch that any archive has sealed, hashes of its cut and of its join; and for each pair of epochs, of their delta.
pub type EpochHashes = BTreeMap<(Option<EpochId>, EpochId), (u128, u64)>;

#[derive(Default)]
pub struct SealerHost {
    /// `None` until the process has started it.
    sealer: Option<Sealer>,
    is_woken: Arc<AtomicBool>,
    /// The view of the last step.
    view: Option<View>,
    deadline_ms: Option<u64>,
    /// The file, which also outlasts a restore or a wipe.
    checkpoint: Option<Vec<u8>>,
    checked_id: Option<EpochId>,
    /// The latest epoch, and the monotonic time since which it has lacked an archived entry while the process ran.
    outdated: Option<(EpochId, u64)>,
}

impl SealerHost {
    pub fn get_next_time(&self) -> Micros {
        self.deadline_ms.map_or(NEVER, |deadline_ms| deadline_ms * 1000)
    }

    /// Forgets all but the disk, as a killed process does.
    pub fn reset(&mut self) {
        *self = Self { checkpoint: self.checkpoint.take(), ..Self::default() };
    }

    /// Makes a later step deliver the records that a failed write has lost.
    pub fn reload_records(&mut self, now: Time) {
        self.sealer.iter_mut().for_each(|sealer| sealer.reload_records(now));
        self.deadline_ms = Some(now.monotonic_ms);
    }

    /// Does the work that is due, and returns its deliveries.
    pub fn run_steps(&mut self, hub: &Hub, &Context { view, store, now }: &Context<'_>) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        let has_same_view = self.view.replace(view.clone()).is_some_and(|last| last.is_same(view));
        let is_woken = self.is_woken.swap(false, Ordering::Relaxed);
        if has_same_view
            && !is_woken
            && self.deadline_ms.is_none_or(|deadline_ms| now.monotonic_ms < deadline_ms)
        {
            return deliveries;
        }
        // The process was paused.
        self.outdated.take_if(|_| self.deadline_ms.is_some_and(|deadline_ms| now.monotonic_ms > deadline_ms));
        let sealer = self.sealer.get_or_insert_with(|| {
            let is_woken = self.is_woken.clone();
            let mut sealer = hub.create_sealer(move || is_woken.store(true, Ordering::Relaxed));
            // A checkpoint from before a restore or a write-off is refused.
            self.checkpoint.iter().for_each(|bytes| _ = sealer.load_checkpoint(&bytes[..], store));
            sealer
        });
        self.deadline_ms = sealer.run_until_idle(view, store, now, &mut deliveries);
        if let Some(checkpoint) = sealer.take_checkpoint() {
            checkpoint.write(self.checkpoint.insert(Vec::new())).expect("writing to a vector cannot fail");
        }
        deliveries
    }

    /// Checks that a further epoch follows the archiving of an entry in time.
    pub fn check_progress(
        &mut self,
        hub: &Hub,
        &Context { view, now, .. }: &Context<'_>,
    ) -> Result<(), String> {
        let Some(sealed) = hub.get_sealed_epochs() else { return Ok(()) };
        let (latest, archived) = (sealed.get_latest(), view.visible_cut().intersection(view.archived_cut()));
        self.outdated.take_if(|(id, _)| *id != latest.id());
        if archived.is_subset(&sealed.compute_cut(latest)) {
            self.outdated = None;
        } else if now.monotonic_ms
            > self.outdated.get_or_insert((latest.id(), now.monotonic_ms)).1 + MAX_EPOCH_DELAY_MS
        {
            self.outdated = None;
            return Err(format!(
                "no epoch has followed epoch {} for {MAX_EPOCH_DELAY_MS} ms",
                latest.number()
            ));
        }
        Ok(())
    }

    /// Checks the epochs of `hub` against the last step's view, and against those of all archives in `hashes`.
    pub fn check_epochs(
        &mut self,
        hub: &Hub,
        store: &dyn StoreReader,
        hashes: &Mutex<EpochHashes>,
    ) -> Result<(), String> {
        let (Some(sealed), Some(view)) = (hub.get_sealed_epochs(), &self.view) else { return Ok(()) };
        let latest = sealed.get_latest();
        if self.checked_id.replace(latest.id()) == Some(latest.id())
            || view.boards().len() > MAX_CHECKED_BOARD_COUNT
        {
            return Ok(());
        }
        sealed.check_against_log(view, store)?;
        let boards = Vec::from_iter(sealed.get_boards().keys().copied());
        let parent = sealed.list_epochs().nth_back(1);
        for from in [None, Some(sealed.get_first()), parent] {
            let mode = if from.is_some() { DeltaMode::NoBase } else { DeltaMode::Join };
            let context =
                DeltaContext { boards: &boards, boards_without_base: &[], mode, format: DeltaFormat::Plain };
            let bytes = sealed.get_versions().assemble_delta(
                &context,
                from.unwrap_or(latest).number(),
                latest.number(),
            );
            let hash = (
                sealed.compute_cut(latest).compute_hash(),
                xxh3_64(&bytes.map_err(|error| error.to_string())?),
            );
            if *lock(hashes).entry((from.map(|from| from.id()), latest.id())).or_insert(hash) != hash {
                return Err(format!(
                    "epoch {} has another cut or {mode:?} delta than before",
                    latest.number()
                ));
            }
        }
        Ok(())
    }
}
