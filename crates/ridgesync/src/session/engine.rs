//! The calls into the protocol, which can take 100 ms or more and so run on the compute pool.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgesync_core::{
    Context, Delivery, DeviceId, DeviceNames, PendingWork, Progress, Session, SessionConfig, SessionError,
    UnansweredProbe, Work,
};

use super::transport::Output;
use super::{SessionHandle, SessionHost};
use crate::changes::PublishedState;
use crate::{SessionKind, SyncOptions};

/// A call that has sent this much gives its thread to another session, and looks at its input.
const MAX_CALL_OUTPUT_LENGTH: usize = 256 << 10;

/// On an uplink, frames are made just in time, so that a more urgent one never
/// waits behind them. On other links the next frames are made while the last are written.
const UPLINK_BACKLOG_LIMIT: usize = 1 << 10;
const LOCAL_LINK_BACKLOG_LIMIT: usize = 2 * MAX_CALL_OUTPUT_LENGTH;

/// A protocol session with the queue that it sends to.
pub(super) struct Engine {
    host: Arc<SessionHost>,
    config: SessionConfig,
    has_attachments: bool,
    output: Output,
    /// Created by the first call. The driver's future has many copies of the engine, and each call moves it.
    session: Option<Box<Session>>,
    /// The start of the last call, postponed by the time for which the session has been idle since.
    work_start: Instant,
}

/// What one call did.
pub(super) struct CallOutcome {
    /// Must be durable before the session is polled again, also if `result` is an error.
    pub deliveries: Vec<Delivery>,
    /// Whether the call has made any.
    pub has_delivered: bool,
    /// Whether the session has nothing more to send.
    pub result: Result<bool, SessionError>,
    pub has_urgent_frames: bool,
    /// What the session waits to be allowed.
    pub postponed_work: Option<PendingWork>,
    pub progress: Progress,
    pub unanswered_probe: Option<UnansweredProbe>,
    /// The monotonic time of the next call, unless something else causes one earlier.
    pub deadline_ms: u64,
}

impl Engine {
    pub(super) fn new(host: Arc<SessionHost>, handle: &SessionHandle, output: Output, relay: bool) -> Self {
        let SyncOptions { names, live, metered, local, courier, .. } = handle.options;
        let config = SessionConfig {
            relay,
            is_courier: courier || host.is_courier,
            names,
            is_metered: metered,
            is_local: local,
            is_live: live,
            round_trip_ms: handle.round_trip.as_millis() as u64,
            dial_ms: handle.dial_duration.as_millis() as u64,
            ..SessionConfig::new(
                handle.peer.device,
                handle.peer.is_archive,
                handle.kind != SessionKind::Accepted,
            )
        };
        Self {
            host,
            config,
            has_attachments: handle.options.attachments,
            output,
            session: None,
            work_start: Instant::now(),
        }
    }

    /// The session makes no more frames while this many bytes wait for the kernel.
    pub(super) fn get_backlog_limit(&self) -> usize {
        get_backlog_limit(self.session.as_ref().is_none_or(|session| session.progress().is_uplink))
    }

    /// See [`Session::get_requested_work`].
    pub(super) fn get_requested_work(&self) -> Option<PendingWork> {
        self.session.as_ref()?.get_requested_work()
    }

    /// Records that the session has waited for its link, or for news, for `duration`.
    pub(super) fn record_idle_time(&mut self, duration: Duration) {
        self.work_start += duration;
    }

    /// See [`Session::serve_only`].
    pub(super) fn serve_only(&mut self) {
        self.session.iter_mut().for_each(|session| session.serve_only());
    }

    /// See [`Session::postpone_input`].
    pub(super) fn postpone_input(&mut self, bytes: &[u8]) -> bool {
        self.session.as_mut().is_some_and(|session| session.postpone_input(bytes, self.host.clock.now()))
    }

    /// Feeds `input` to the session, and if `may_transmit`, sends frames until there are deliveries or
    /// the queue is full and nothing is left to encode ahead. Otherwise it only acknowledges the input, which is empty if only a part of a TLS record
    /// has arrived. It comes with the monotonic time of its last byte.
    pub(super) fn call_session(
        &mut self,
        input: Option<(&[u8], u64)>,
        published: &PublishedState,
        (may_transmit, allowed_work): (bool, Option<Work>),
    ) -> CallOutcome {
        let context = Context { view: &published.view, store: &published.reader, now: self.host.clock.now() };
        let mut session = self.take_session(&context);
        let working_ms = std::mem::replace(&mut self.work_start, Instant::now()).elapsed().as_millis();
        session.record_work(working_ms.try_into().unwrap_or(u32::MAX));
        let is_over_quota = session.progress().is_uplink && self.host.links.is_over_quota(context.now.wall_s);
        session.set_relay(self.config.relay && !is_over_quota);
        session.set_allowed_work(allowed_work);
        let mut result = input.map_or(Ok(false), |(bytes, arrival_ms)| {
            session.receive(bytes, &context)?;
            session.backdate_input(arrival_ms);
            Ok(false)
        });
        self.output.record_ack(session.get_acked_offset());
        let mut deliveries = session.take_deliveries();
        let mut output_length = 0;
        while may_transmit
            && deliveries.iter().all(Delivery::is_advisory)
            && let Ok(is_drained) = result
        {
            let context = Context { now: self.host.clock.now(), ..context };
            let has_room = output_length < MAX_CALL_OUTPUT_LENGTH
                && self.output.get_backlog() < get_backlog_limit(session.progress().is_uplink);
            let mut is_finished = false;
            // Advisory deliveries wait for the end of this call, and the link must not.
            result = if has_room && !is_drained && (deliveries.is_empty() || session.is_serving_urgent()) {
                session.poll_transmit(&context).map(|frame| {
                    let Some(frame) = frame else { return true };
                    output_length += frame.len();
                    self.output.send_frame(frame);
                    false
                })
            } else {
                session.encode_ahead(&context).map(|has_encoded| {
                    is_finished = !has_encoded;
                    is_drained
                })
            };
            deliveries.append(&mut session.take_deliveries());
            if is_finished {
                break;
            }
        }
        let mut deadline_ms = session.next_deadline_ms();
        // A peer that has stopped reading keeps the output queue full, and then no poll occurs.
        if may_transmit && result == Ok(false) {
            match session.check_timeouts(&context) {
                Ok(timeout_ms) => deadline_ms = timeout_ms,
                Err(error) => result = Err(error),
            }
        }
        if !may_transmit
            && result.is_ok()
            && let Some(frame) = session.poll_keep_alive(context.now)
        {
            self.output.send_frame(frame);
        }
        for delivery in &mut deliveries {
            if let Delivery::Notices(notices) = delivery {
                notices.retain(|notice| self.host.trust.is_authentic(notice));
            }
        }
        self.host.publish_hub_version();
        let session = self.session.insert(session);
        CallOutcome {
            has_delivered: !deliveries.is_empty(),
            deliveries,
            result,
            has_urgent_frames: session.has_urgent_frames(),
            postponed_work: session.get_postponed_work(),
            progress: session.progress(),
            unanswered_probe: session.get_unanswered_probe(),
            deadline_ms,
        }
    }

    /// Keeps the peer from timing out while the next call waits for a planner or the writer.
    pub(super) fn send_keep_alive(&mut self) {
        let published = self.host.writer.publisher.get_state();
        let context = Context { view: &published.view, store: &published.reader, now: self.host.clock.now() };
        let session = self.take_session(&context);
        if let Some(frame) = self.session.insert(session).poll_keep_alive(context.now) {
            self.output.send_frame(frame);
        }
    }

    fn take_session(&mut self, context: &Context<'_>) -> Box<Session> {
        let create_session = || {
            Session::new(self.config, &self.host.hub, context)
                .with_codec(self.host.codec.clone())
                .with_device_name(&self.host.device_name)
                .with_grant_hash(crate::restricted::compute_grant_hash)
                .with_device_names(self.host.clone())
                .with_attachments(self.host.attachments.clone(), self.has_attachments)
        };
        self.session.take().unwrap_or_else(|| Box::new(create_session()))
    }
}

impl DeviceNames for SessionHost {
    fn get_name(&self, device: DeviceId) -> Option<String> {
        self.writer.get_peer_name(device).or_else(|| {
            let view = &self.writer.publisher.get_state().view;
            let own_name = (device == self.device).then_some(self.device_name.as_str());
            own_name.or_else(|| view.get_device_name(device)).map(str::to_owned)
        })
    }

    fn record_name(&self, device: DeviceId, name: &str) {
        self.writer.record_peer_name(device, name);
    }
}

fn get_backlog_limit(is_uplink: bool) -> usize {
    if is_uplink { UPLINK_BACKLOG_LIMIT } else { LOCAL_LINK_BACKLOG_LIMIT }
}

impl Drop for Engine {
    /// Other sessions may take over what this one had claimed.
    fn drop(&mut self) {
        self.session = None;
        self.host.publish_hub_version();
    }
}
