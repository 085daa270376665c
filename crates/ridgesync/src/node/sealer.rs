//! Runs an archive's sealer beside the writer and the sessions.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::Sealer;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::Network;
use crate::epochs::{Cancellable, CheckpointFile};

/// A new view causes a step at most this often.
const MIN_VIEW_INTERVAL: Duration = Duration::from_millis(10);

/// The longest wait between two steps. A jump of the wall clock makes an epoch due, without any event.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(60);

/// Takes the sealer from the sessions, so call it before the first one starts. The returned task runs it.
pub(super) fn create_sealer_task(network: Arc<Network>, data_directory: PathBuf) -> impl Future<Output = ()> {
    let wakeups = Arc::new(Notify::new());
    let notifier = wakeups.clone();
    let sealer = network.host.hub.create_sealer(move || notifier.notify_one());
    async move {
        let file = CheckpointFile::new(&data_directory, network.shutdown.clone());
        if run_sealer(&network, sealer, &wakeups, file).await.is_none() {
            network.host.hub.create_sealer(|| ());
            tracing::error!("the sealer has panicked; this archive serves no deltas until it restarts");
        }
    }
}

/// Returns only after a panic of `sealer`.
async fn run_sealer(
    network: &Arc<Network>,
    mut sealer: Sealer,
    wakeups: &Notify,
    file: CheckpointFile,
) -> Option<()> {
    let (host, mut states) = (&network.host, network.host.writer.publisher.watch_states());
    let (reader, source) = (states.borrow().reader.clone(), file.clone());
    let load_checkpoint = move || {
        if let Err(error) = source.load(&mut sealer, &reader) {
            tracing::warn!(%error, path = %source.path.display(), "cannot use the checkpoint; sealing the whole log");
        }
        sealer
    };
    sealer = host.tasks.spawn_blocking(load_checkpoint).await.ok()?;
    let mut last_generation = states.borrow().generation;
    let mut checkpoint_task: Option<JoinHandle<()>> = None;
    loop {
        let (published, now) = (states.borrow_and_update().clone(), host.clock.now());
        let (generation, is_disk_full) = (published.generation, published.is_disk_full);

        if std::mem::replace(&mut last_generation, generation) != generation {
            sealer.reload_records(now);
        }
        let shutdown = network.shutdown.clone();
        let run_step = move || {
            let output = sealer.run_step(&published.view, &Cancellable(&published.reader, &shutdown), now);
            (sealer, output)
        };
        let output;
        (sealer, output) = host.tasks.spawn_blocking(run_step).await.ok()?;
        host.publish_hub_version();
        if let Some(error) = output.error.filter(|_| !network.shutdown.is_cancelled()) {
            tracing::warn!(%error, "cannot seal an epoch");
            host.writer.report_read_error(&error, generation);
        }
        if !output.deliveries.is_empty()
            && host.writer.ingest(output.deliveries, Some(generation)).await.is_err()
        {
            sealer.reload_records(now);
            continue;
        }

        let may_write = !is_disk_full && checkpoint_task.as_ref().is_none_or(JoinHandle::is_finished);
        if let Some(checkpoint) = may_write.then(|| sealer.take_checkpoint()).flatten() {
            let file = file.clone();
            checkpoint_task = Some(host.tasks.spawn_blocking(move || {
                if let Err(error) = file.write(&checkpoint) {
                    tracing::warn!(%error, path = %file.path.display(), "cannot write the checkpoint");
                }
            }));
        }
        let now_ms = host.clock.now().monotonic_ms;

        let delay = output
            .deadline_ms
            .map_or(MAX_STEP_INTERVAL, |ms| Duration::from_millis(ms.saturating_sub(now_ms)));
        if !delay.is_zero() {
            tokio::select! {
                () = sleep(delay.min(MAX_STEP_INTERVAL)) => {}
                () = wakeups.notified() => {}
                Ok(()) = async { sleep(MIN_VIEW_INTERVAL).await; states.changed().await } => {}
            }
        }
    }
}
