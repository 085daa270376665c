//! The task of one session: decides when to call the protocol, and when the session is over.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ridgesync_core::store::StoreError;
use ridgesync_core::{Delivery, Download, PendingWork, Progress, SessionError, SignedNotice, Work};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::engine::{CallOutcome, Engine};
use super::redial::{ConnectionSource, RedialRequest, Silence, SilenceDialer};
use super::slow_input::SlowInputMonitor;
use super::transport::{CONNECTION_CLOSED, Input, Output, build_transport};
use super::work_queue::Permit;
use super::{SessionHandle, SessionHost};
use crate::changes::PublishedState;
use crate::net::Connection;
use crate::supervisor::catch_panic;
use crate::{Error, SessionKind, SyncOptions};

/// How long a complete meeting may take to write its last frames.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);

/// Two missed keep-alives. A local network has no satellite stalls, and a neighbor that has walked away
/// must be replaced soon to keep the camp connected.
const NEIGHBOR_SILENCE_TIMEOUT: Duration = Duration::from_secs(25);

/// Each flush concerns every session, and each session causes flushes. So a session that has just reacted
/// to one waits this long for each other session before it reacts again, which bounds such calls at about
/// 500 a second on the whole node. The first write after a pause is still sent at once.
const UPDATE_INTERVAL_PER_SESSION: Duration = Duration::from_millis(2);

/// How often a session that waits for a planner or the writer sends a keep-alive. The peer would take a longer silence for
/// a failed link, and ask another archive, whose queue is as long.
const QUEUED_POLL_INTERVAL: Duration = Duration::from_millis(1_500);

/// From this much waiting input on, decoding overlaps with writing. Only a fast link piles it up.
const MIN_OVERLAP_LENGTH: usize = 64 << 10;

/// A session that waits for the writer decodes this many more bytes at most.
const MAX_QUEUED_UPLOAD_LENGTH: u64 = 64 << 10;

/// After this long, the overlap pauses so that the session can send more than acknowledgements.
const MAX_OVERLAP_DURATION: Duration = Duration::from_millis(200);

/// Postponed input is processed after this much silence: more than a frame takes on a 20 kB/s link.
const MAX_BATCH_GAP: Duration = Duration::from_millis(400);

const PANIC_REASON: &str = "the session panicked";

type Connections = (Connection, mpsc::Receiver<(Connection, RedialRequest)>);

/// Unregisters the session also after a panic, since its dialer waits for that.
pub(super) async fn run_session(
    host: Arc<SessionHost>,
    connections: Connections,
    handle: Arc<SessionHandle>,
) {
    let (peer, address) = (&handle.peer.name, connections.0.address);
    tracing::debug!(peer, %address, kind = ?handle.kind, "session started");
    let _session_guard = host.work_queue.register_session();
    let (end_reason, connection) = catch_panic(drive_session(&host, connections, &handle)).await.unzip();
    let end_reason = end_reason.unwrap_or_else(|| PANIC_REASON.to_owned());
    if end_reason == crate::net::OWN_REVOCATION_REASON {
        host.own_revocation.record_refusal();
    }
    end_interrupted_response(&host, &handle).await;
    tracing::debug!(peer, %address, end_reason, bytes = handle.get_byte_count(), "session ended");
    host.record_usage(&handle, true);
    host.registry.unregister(&handle, end_reason);
    // Not tracked: neither the meeting's report nor a shutdown waits for the peer to close.
    if let Some(connection) = connection {
        tokio::spawn(connection.close_gracefully());
    }
}

/// Returns why the session has ended, and its last connection.
async fn drive_session(
    host: &Arc<SessionHost>,
    (mut connection, redials): Connections,
    handle: &SessionHandle,
) -> (String, Connection) {
    #[cfg(test)]
    crate::supervisor::faults::pass_fault_point("session");
    let (peer, address) = (&handle.peer.name, connection.address);
    let silence = watch::Sender::new(None);
    let source = connection.redialer.take().map_or(ConnectionSource::Listener(redials, 0), |redialer| {
        let dialer =
            SilenceDialer::new(redialer, silence.subscribe(), handle.counts.clone(), host.clock.clone());
        ConnectionSource::Dialer(Box::new(dialer))
    });
    let (input, output, mut pump) = build_transport(connection, source);
    let end_reason = tokio::select! {
        result = Driver::new(host, handle, (input, output), silence).run() => result.unwrap_or_else(|error| {
            tracing::warn!(peer, %address, error, "session failed");
            error
        }),
        () = handle.cancellation.cancelled() => "this device ended the session".to_owned(),
        never = pump.run(handle) => match never {},
    };
    (end_reason, pump.into_connection())
}

/// Starts the steps, repairs and joins that wait for the rest of a response. A complete meeting can also end within one:
/// that of a round which began before the peer's `Synced`.
async fn end_interrupted_response(host: &SessionHost, handle: &SessionHandle) {
    let deliveries = vec![Delivery::Download(handle.peer.device, Download::Idle)];
    // A failure ends every such wait.
    let _ = host.writer.ingest(deliveries, None).await;
}

fn list_notices(deliveries: &[Delivery]) -> Vec<SignedNotice> {
    let lists = deliveries.iter().filter_map(|delivery| match delivery {
        Delivery::Notices(notices) => Some(notices),
        _ => None,
    });
    lists.flatten().cloned().collect()
}

/// An `Err` holds the failure that ends the session.
struct Driver<'a> {
    host: &'a Arc<SessionHost>,
    handle: &'a SessionHandle,
    input: Input,
    output: Output,
    /// Tells the pump when to redial.
    silence: watch::Sender<Option<Silence>>,
    published_states: watch::Receiver<PublishedState>,
    hub_versions: watch::Receiver<u64>,
    alert_versions: watch::Receiver<u32>,
    /// The store that the session began on.
    generation: u64,
    /// Whether the session refuses relay data only because the disk was full when it began.
    is_relay_suspended: bool,
    /// Whether this is an archive that discards the peer's uploads, because its disk was full. Free space ends the session.
    is_discarding_uploads: bool,
    /// The permit for the next call, if the session has waited for one.
    permit: Option<Permit>,
    /// The earliest time at which a change of the view or the hub causes a call.
    next_update_time: Instant,
    /// When a call has last been able to send, and whether the next one leaves the input waiting for that.
    last_poll_time: Instant,
    skips_input: bool,
    /// The bytes of the stream, in both directions, when input was last taken.
    byte_count: u64,
    /// The bytes received when their count was last seen to grow, and that time.
    last_received: (u64, boot_time::Instant),
    slow_input: SlowInputMonitor,
}

impl<'a> Driver<'a> {
    fn new(
        host: &'a Arc<SessionHost>,
        handle: &'a SessionHandle,
        (input, output): (Input, Output),
        silence: watch::Sender<Option<Silence>>,
    ) -> Self {
        let published_states = host.writer.publisher.watch_states();
        let PublishedState { generation, is_disk_full, .. } = *published_states.borrow();
        Self {
            host,
            handle,
            input,
            output,
            silence,
            published_states,
            hub_versions: host.hub_version.subscribe(),
            alert_versions: host.writer.publisher.watch_alert_version(),
            generation,
            is_relay_suspended: is_disk_full && handle.options.relay,
            is_discarding_uploads: false,
            permit: None,
            next_update_time: Instant::now(),
            last_poll_time: Instant::now(),
            skips_input: false,
            byte_count: 0,
            last_received: (0, boot_time::Instant::now()),
            slow_input: SlowInputMonitor::new(),
        }
    }

    /// Returns the reason of an orderly end.
    async fn run(mut self) -> Result<String, String> {
        let SyncOptions { relay, live, .. } = self.handle.options;
        let mut engine = Engine::new(
            self.host.clone(),
            self.handle,
            self.output.clone(),
            relay && !self.is_relay_suspended,
        );
        let mut completion = Completion::Incomplete;
        loop {
            let (outcome, has_delivered);
            (engine, outcome, has_delivered) = self.call_and_ingest(engine).await?;
            self.handle.set_progress(outcome.progress, self.byte_count);
            self.host.record_usage(self.handle, false);
            let is_drained = outcome.result.map_err(|error| self.report_error(&error))?;
            let postponed_work = outcome.postponed_work;
            let silence =
                outcome.unanswered_probe.map(|probe| Silence { probe, read_count: self.last_received.0 });
            self.silence.send_if_modified(|previous| std::mem::replace(previous, silence) != silence);

            if completion.update(
                outcome.progress.is_complete,
                is_drained && !has_delivered && postponed_work.is_none(),
            ) {
                let _ = timeout(COMPLETION_TIMEOUT, self.output.wait_for_backlog_below(1)).await;
                self.handle.mark_completed();
                if !live {
                    return Ok("the meeting is complete".into());
                }
            }
            // A call whose input has deliveries sends nothing, and more input can arrive during each flush.
            let has_skipped_input = self.skips_input;
            if has_skipped_input || !has_delivered {
                self.last_poll_time = Instant::now();
            }
            self.skips_input = !has_skipped_input && self.last_poll_time.elapsed() >= MAX_OVERLAP_DURATION;
            if has_delivered || has_skipped_input {
                continue;
            }
            if let Some(end_reason) = self.input.end_reason.take() {
                return if end_reason == CONNECTION_CLOSED { Ok(end_reason) } else { Err(end_reason) };
            }
            if self.is_relay_suspended && live && !self.published_states.borrow().is_disk_full {
                return Ok("the disk has space again, so a new session can download relay data".into());
            }
            if self.is_discarding_uploads && !self.published_states.borrow().is_disk_full {
                return Err(StoreError::Full.to_string());
            }
            let silence_deadline = self.check_silence(outcome.progress)?;
            let next_update_time = self.next_update_time;
            let is_archive = self.published_states.borrow().view.is_archive();
            let wait_for_update = async {
                tokio::select! {
                    _ = self.hub_versions.changed(), if is_drained => {}
                    _ = self.published_states.changed() => {}
                }
                if next_update_time > Instant::now() {
                    sleep_until(next_update_time).await;
                }
                // The other sessions of an archive can wait for what another archive stores.
                let session_count = if self.handle.peer.is_archive && is_archive {
                    1
                } else {
                    self.host.registry.count_sessions() as u32
                };
                self.next_update_time =
                    Instant::now() + UPDATE_INTERVAL_PER_SESSION * session_count.saturating_sub(1);
            };
            // A session announces nothing while it owes an urgent response.
            let follows_updates = postponed_work.is_none_or(|pending| pending.work == Work::RelayData);
            let (host, idle_start, backlog_limit) = (self.host, Instant::now(), engine.get_backlog_limit());
            let shared_engine = parking_lot::Mutex::new(&mut engine);
            let send_keep_alive = || shared_engine.lock().send_keep_alive();
            let can_be_redialed = self.handle.kind == SessionKind::Accepted && outcome.progress.is_uplink;
            let wait_for_permit = async {
                let permit = host.work_queue.acquire_permit(postponed_work, self.handle.id);
                // The peer waits for no announcement.
                if postponed_work.is_some_and(|pending| pending.work == Work::Announcement) {
                    return permit.await;
                }
                wait_with_keep_alives(send_keep_alive, permit).await
            };
            tokio::select! {
                () = self.input.wait_for_batch(MAX_BATCH_GAP, |bytes| shared_engine.lock().postpone_input(bytes)) => {}
                () = self.output.wait_for_backlog_below(backlog_limit), if !is_drained => {}
                () = sleep(self.host.clock.get_duration_until(outcome.deadline_ms)) => {}
                () = sleep_until(silence_deadline) => {}
                never = self.slow_input.answer_input(&self.handle.counts, send_keep_alive), if can_be_redialed => match never {},
                () = completion.wait_for_deadline() => {}
                () = wait_for_update, if follows_updates => {}
                _ = self.alert_versions.changed(), if !follows_updates => {}
                permit = wait_for_permit, if postponed_work.is_some() => self.permit = Some(permit),
            }
            engine.record_idle_time(idle_start.elapsed());
        }
    }

    /// Runs a call and makes its deliveries durable. Also returns whether there were any.
    ///
    /// While they are written, input that has piled up is already decoded. That equals one `receive` of
    /// all the bytes, since the session is not polled in between.
    async fn call_and_ingest(&mut self, engine: Engine) -> Result<(Engine, CallOutcome, bool), String> {
        let (host, generation) = (self.host, self.generation);
        let is_disk_full = AtomicBool::new(false);
        let ingest = async |outcome: &mut CallOutcome| {
            let deliveries = std::mem::take(&mut outcome.deliveries);
            let notices = list_notices(&deliveries);
            // The others rely on the deliveries that were not stored.
            if is_disk_full.load(Ordering::Relaxed) {
                host.writer.ingest_notices(notices).await;
                return Ok(());
            }
            let can_serve = !deliveries.iter().any(|delivery| matches!(delivery, Delivery::Damaged(_)));
            // An upload starts with a cached value, and must go on although the disk is full.
            let is_optional = deliveries.iter().all(|delivery| matches!(delivery, Delivery::Cache(..)));
            let result = host.writer.ingest(deliveries, Some(generation)).await;
            if result.is_err() {
                host.writer.ingest_notices(notices).await;
            }
            match result {
                Err(Error::Store(StoreError::Full)) if !is_optional && can_serve => {
                    is_disk_full.store(true, Ordering::Relaxed);
                    Ok(())
                }
                Err(error) if !is_optional => Err(error.to_string()),
                _ => Ok(()),
            }
        };
        let (mut engine, mut outcome) = self.call_session(engine, true).await?;
        let has_delivered = outcome.has_delivered;
        let mut upload_permit = None;
        let has_entries =
            |delivery: &Delivery| matches!(delivery, Delivery::Entries(_) | Delivery::NeededEntries(_));
        if outcome.deliveries.iter().any(has_entries) && !self.handle.peer.is_archive {
            let permit;
            (engine, permit) = self.wait_for_upload_permit(engine, &mut outcome).await?;
            upload_permit = Some(permit);
        }
        // A busy writer takes seconds, and the link would be idle meanwhile.
        if outcome.has_urgent_frames && has_delivered && outcome.deliveries.iter().all(Delivery::is_advisory)
        {
            host.writer.schedule_ingest(std::mem::take(&mut outcome.deliveries), Some(generation));
        }
        let overlap_deadline = Instant::now() + MAX_OVERLAP_DURATION;
        while !outcome.deliveries.is_empty() {
            if outcome.result.is_ok()
                && self.input.count_bytes() >= MIN_OVERLAP_LENGTH
                && Instant::now() < overlap_deadline
            {
                let byte_count = self.byte_count;
                let (ingested, next) = tokio::join!(ingest(&mut outcome), self.call_session(engine, false));
                ingested?;
                self.handle.set_progress(outcome.progress, byte_count);
                (engine, outcome) = next?;
            } else {
                wait_with_keep_alives(|| engine.send_keep_alive(), ingest(&mut outcome)).await?;
            }
        }
        drop(upload_permit);
        if is_disk_full.into_inner() {
            self.stop_storing(&mut engine, &mut outcome);
        }
        Ok((engine, outcome, has_delivered))
    }

    /// Waits until the writer has room for the deliveries of `outcome`. Meanwhile it adds those of further input, whose
    /// request decides the position in the queue.
    async fn wait_for_upload_permit(
        &mut self,
        mut engine: Engine,
        outcome: &mut CallOutcome,
    ) -> Result<(Engine, Permit), String> {
        let (host, start_count) = (self.host, self.byte_count);
        let arrival = PendingWork { work: Work::CatchUp, start_ms: host.clock.now().monotonic_ms as i64 };
        loop {
            let work = engine.get_requested_work().unwrap_or(arrival);
            let permit = host.upload_queue.acquire_permit(Some(work), self.handle.id);
            let takes_input = outcome.result.is_ok()
                && self.input.end_reason.is_none()
                && self.byte_count - start_count < MAX_QUEUED_UPLOAD_LENGTH;
            tokio::select! {
                biased;
                permit = wait_with_keep_alives(|| engine.send_keep_alive(), permit) => return Ok((engine, permit)),
                () = self.input.wait_for_bytes(), if takes_input => {}
            }
            let mut deliveries = std::mem::take(&mut outcome.deliveries);
            (engine, *outcome) = self.call_session(engine, false).await?;
            deliveries.append(&mut outcome.deliveries);
            outcome.deliveries = deliveries;
        }
    }

    async fn call_session(
        &mut self,
        mut engine: Engine,
        may_transmit: bool,
    ) -> Result<(Engine, CallOutcome), String> {
        let next_permit = self.host.work_queue.acquire_permit(None, self.handle.id);
        let permit = match self.permit.take() {
            Some(permit) => permit,
            None if may_transmit => wait_with_keep_alives(|| engine.send_keep_alive(), next_permit).await,
            None => next_permit.await,
        };
        self.hub_versions.mark_unchanged();
        self.alert_versions.mark_unchanged();
        let published = self.published_states.borrow_and_update().clone();
        let peer = self.handle.peer.device;
        if published.view.is_revoked(peer) || self.host.writer.unsaved_revocations.contains(peer) {
            return Err("the peer is revoked".into());
        }
        if published.generation != self.generation {
            return Err("this device's store was damaged and has been rebuilt".into());
        }
        let bytes = if may_transmit && self.skips_input { Vec::new() } else { self.input.take_bytes() };
        if !bytes.is_empty() {
            self.byte_count = self.handle.get_byte_count();
        }
        let received_count = self.handle.counts.get_read_count();
        let has_received = received_count > self.last_received.0 || !bytes.is_empty();
        if has_received {
            self.last_received = (received_count, boot_time::Instant::now());
        }
        let silence_ms = self.handle.counts.measure_silence().as_millis() as u64;
        let arrival_ms = self.host.clock.now().monotonic_ms.saturating_sub(silence_ms);
        let task = self.host.compute_pool.run(move || {
            let input = has_received.then_some((&bytes[..], arrival_ms));
            let outcome = engine.call_session(input, &published, (may_transmit, permit.allowed_work));
            drop(permit);
            (engine, outcome)
        });
        let (mut engine, mut outcome) = task.await.ok_or(PANIC_REASON)?;
        self.ingest_alerts(&mut engine, &mut outcome).await?;
        Ok((engine, outcome))
    }

    /// Stores the alerts of `outcome` by themselves, so that they neither queue behind uploads nor fail with entries that do
    /// not fit on the disk.
    async fn ingest_alerts(&mut self, engine: &mut Engine, outcome: &mut CallOutcome) -> Result<(), String> {
        let alerts = Vec::from_iter(
            outcome.deliveries.extract_if(.., |delivery| matches!(delivery, Delivery::Alerts(_))),
        );
        if alerts.is_empty() {
            return Ok(());
        }
        // The first failure on a full disk makes the writer free some space.
        for _ in 0..2 {
            let ingest = self.host.writer.ingest(alerts.clone(), Some(self.generation));
            match wait_with_keep_alives(|| engine.send_keep_alive(), ingest).await {
                Err(Error::Store(StoreError::Full)) => {}
                result => return result.map_err(|error| error.to_string()),
            }
        }
        self.stop_storing(engine, outcome);
        Ok(())
    }

    /// Lets the session only serve, after a delivery that did not fit on the disk.
    fn stop_storing(&mut self, engine: &mut Engine, outcome: &mut CallOutcome) {
        engine.serve_only();
        self.is_discarding_uploads = self.published_states.borrow().view.is_archive();
        outcome.progress.is_complete = false;
    }

    /// Fails if nothing has arrived for the node's silence timeout. Returns when to check again.
    fn check_silence(&self, progress: Progress) -> Result<Instant, String> {
        let silence_timeout = match self.handle.kind {
            // An idle uplink has fewer keep-alives, so only the protocol can time it out.
            _ if progress.is_uplink && progress.is_complete => {
                return Ok(Instant::now() + self.host.silence_timeout);
            }
            SessionKind::Discovered if !progress.is_uplink => {
                self.host.silence_timeout.min(NEIGHBOR_SILENCE_TIMEOUT)
            }
            _ => self.host.silence_timeout,
        };
        let (received_count, received_at) = self.last_received;
        if received_at.elapsed() >= silence_timeout && self.handle.counts.get_read_count() == received_count {
            return Err(format!("nothing arrived for {silence_timeout:?}"));
        }
        Ok(Instant::now() + silence_timeout.saturating_sub(received_at.elapsed()))
    }

    fn report_error(&self, error: &SessionError) -> String {
        if let SessionError::Store(error) = error {
            self.host.writer.report_read_error(error, self.generation);
        }
        error.to_string()
    }
}

/// Awaits `future`, and keeps the peer from taking the wait for a failed link.
async fn wait_with_keep_alives<T>(mut send_keep_alive: impl FnMut(), future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        match timeout(QUEUED_POLL_INTERVAL, &mut future).await {
            Ok(output) => return output,
            Err(_) => send_keep_alive(),
        }
    }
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
