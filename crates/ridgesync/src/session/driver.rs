//! The task of one session: decides when to step the protocol, and when the session is over.

use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::SessionError;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::engine::{Engine, Step};
use super::transport::{Input, Output, build_transport};
use super::{SessionHandle, SessionHost};
use crate::changes::Snapshot;
use crate::net::{Connection, close_stream};

/// How long a complete meeting may take to write its last frames.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn run_session(host: Arc<SessionHost>, connection: Connection, handle: Arc<SessionHandle>) {
    let Connection { mut reader, mut writer, .. } = connection;
    let (peer, address) = (&handle.peer.name, handle.address);
    tracing::debug!(peer, %address, kind = ?handle.kind, "session started");
    let (input, output, pump) = build_transport(&mut reader, &mut writer, host.silence_timeout);
    let end_reason = tokio::select! {
        end_reason = drive_session(&host, &handle, input, output) => end_reason,
        () = handle.cancellation.cancelled() => "this device ended the session".to_owned(),
        never = pump => match never {},
    };
    tracing::debug!(peer, %address, end_reason, bytes = handle.get_byte_count(), "session ended");
    host.registry.unregister(&handle, end_reason);
    // Not tracked: neither the meeting's report nor a shutdown waits for the peer to close.
    tokio::spawn(close_stream(reader, writer));
}

/// Returns why the session ended.
async fn drive_session(
    host: &Arc<SessionHost>,
    handle: &SessionHandle,
    mut input: Input,
    output: Output,
) -> String {
    let mut snapshots = host.writer.publisher.watch_snapshots();
    let mut hub_versions = host.hub_version.subscribe();
    let Snapshot { generation, is_disk_full, .. } = *snapshots.borrow();
    let mut engine = Engine::new(host.clone(), handle, output.clone(), handle.options.relay && !is_disk_full);
    let mut completion = Completion::Incomplete;
    let (mut entries_sent, mut is_streaming) = (0, false);
    let mut byte_count = 0;
    loop {
        let planning_permit = match is_streaming {
            true => None,
            false => host.planning_permits.clone().acquire_owned().await.ok(),
        };
        let permits = (planning_permit, host.compute_permits.clone().acquire_owned().await.ok());
        hub_versions.mark_unchanged();
        let snapshot = snapshots.borrow_and_update().clone();
        if snapshot.view.is_revoked(handle.peer.device) {
            return "the peer is revoked".into();
        }
        if snapshot.generation != generation {
            return "this device's store was damaged and has been rebuilt".into();
        }
        if is_disk_full && !snapshot.is_disk_full && handle.options.live {
            return "this device's disk has space again, so the next session can download relay data".into();
        }
        let bytes = input.take_bytes();
        if !bytes.is_empty() {
            byte_count = handle.get_byte_count();
        }
        let task = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            (engine.run_step(&bytes, &snapshot), engine)
        });
        let Ok((Step { deliveries, result, progress, deadline_ms }, returned_engine)) = task.await else {
            return "the session panicked".into();
        };
        engine = returned_engine;

        let has_delivered = !deliveries.is_empty();
        if has_delivered && let Err(error) = host.writer.ingest(deliveries, Some(generation)).await {
            return error.to_string();
        }
        let has_sent_entries = std::mem::replace(&mut entries_sent, progress.entries_sent) < entries_sent;
        let is_complete = progress.is_complete;
        handle.set_progress(progress, byte_count);
        let is_drained = match result {
            Ok(is_drained) => is_drained,
            Err(error) => return report_error(host, handle, &error, generation),
        };
        is_streaming = !is_drained && (is_streaming || has_sent_entries);

        if completion.update(is_complete, is_drained && !has_delivered) {
            let _ = timeout(COMPLETION_TIMEOUT, output.wait_for_backlog_below(1)).await;
            handle.mark_completed();
            if !handle.options.live {
                return "the meeting is complete".into();
            }
        }
        if has_delivered {
            continue;
        }
        if let Some(end_reason) = input.end_reason.take() {
            return end_reason;
        }
        tokio::select! {
            () = input.wait_for_bytes() => {}
            () = output.wait_for_backlog_below(engine.backlog_limit), if !is_drained => {}
            () = sleep(host.clock.get_duration_until(deadline_ms)), if is_drained => {}
            () = completion.wait_for_deadline() => {}
            _ = hub_versions.changed(), if is_drained => {}
            _ = snapshots.changed() => {}
        }
    }
}

fn report_error(host: &SessionHost, handle: &SessionHandle, error: &SessionError, generation: u64) -> String {
    if let SessionError::Store(error) = error {
        host.writer.report_read_error(error, generation);
    }
    tracing::warn!(peer = handle.peer.name, %error, "session failed");
    error.to_string()
}

/// A meeting is reported complete once the frames that tell the peer so have been made. Later writes can
/// keep the session busy for ever, so that wait has a deadline.
enum Completion {
    Incomplete,
    Draining { deadline: Instant },
    Reported,
}

impl Completion {
    /// Returns true once, when the meeting is to be reported complete.
    fn update(&mut self, is_complete: bool, is_drained: bool) -> bool {
        if is_complete && matches!(self, Self::Incomplete) {
            *self = Self::Draining { deadline: Instant::now() + COMPLETION_TIMEOUT };
        }
        let is_due = matches!(*self, Self::Draining { deadline } if is_drained || deadline <= Instant::now());
        if is_due {
            *self = Self::Reported;
        }
        is_due
    }

    async fn wait_for_deadline(&self) {
        match *self {
            Self::Draining { deadline } => sleep_until(deadline).await,
            _ => std::future::pending().await,
        }
    }
}
