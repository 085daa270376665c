//! The class of a session's link, its window, and the timers that detect a silent peer.

mod liveness;
mod meter;
mod probe;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use self::liveness::Liveness;
use self::meter::MIN_LOCAL_BYTES_PER_S;
pub use self::meter::RateMeter;
use self::probe::Probe;
use self::window::{Sample, Window};
use super::config::SessionConfig;
use crate::tuning::LinkDurations;

/// A receiver acknowledges after this many bytes, which is less than the smallest window, and at the end of a response.
pub const ACK_INTERVAL_BYTES: u64 = 3 << 10;

/// The same during an urgent response on a link whose class is known. A sender whose window needs more asks for them.
const URGENT_ACK_INTERVAL_BYTES: u64 = 32 << 10;

/// The same on a local link, where the peer would measure the wait for an acknowledgement as a low rate. It is a few
/// times the length of an `Ack`, so that acknowledgements do not answer each other for ever.
const LOCAL_ACK_INTERVAL_BYTES: u64 = 64;

/// Shorter writes are not timed, since the peer's CPU time would outweigh their time on the link.
const MIN_TIMED_LENGTH: u64 = 1 << 10;

/// The bytes that the round trip of a TLS handshake carries, at least.
const HANDSHAKE_LENGTH: u64 = 700;

/// A round trip this short proves a high rate, and a longer one proves nothing.
const MAX_FAST_HANDSHAKE_MS: u64 = HANDSHAKE_LENGTH * 1_000 / MIN_LOCAL_BYTES_PER_S;

/// Most responses end before their link is measured, and until then get the compact encoding. That yields about 1 MB/s on
/// a core, so among this many links it is slower than any local link.
const MIN_CAMP_LINK_COUNT: usize = 8;

/// From this window on, a local link is limited by CPU time rather than by bytes.
const MIN_BULK_WINDOW_BYTES: u64 = 64 << 10;
const MAX_BULK_FRAME_LENGTH: usize = 512 << 10;

/// The class that an operator has given a link. Of two, the greater holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeclaredClass {
    #[default]
    None,
    Local,
    Metered,
}

impl From<&SessionConfig> for DeclaredClass {
    fn from(config: &SessionConfig) -> Self {
        match (config.is_metered, config.is_local) {
            (true, _) => Self::Metered,
            (false, true) => Self::Local,
            (false, false) => Self::None,
        }
    }
}

#[derive(Debug)]
pub struct Link {
    durations: LinkDurations,
    /// When the session began.
    pub start_ms: u64,
    declared: DeclaredClass,
    /// Whether the link is an uplink by the latest measurement of either side.
    measured: Option<bool>,
    /// The class until then: a link between a tablet and an archive is an uplink, and any other is local.
    presumed: bool,
    /// Whether the handshake had the round trip of a satellite link.
    has_long_handshake: bool,
    /// The number of this device's links that count as local.
    pub local_link_count: usize,
    meter: RateMeter,
    /// What earlier sessions with the peer have measured, if each had too little data.
    pub earlier_meter: RateMeter,
    probe: Probe,
    pub liveness: Liveness,
    /// Working time of either side that has delayed the timed writes, and is not yet subtracted from their time.
    working_ms: u64,
    /// The sum of all that was added to `working_ms`.
    total_working_ms: u64,
    /// Whether working time was most of the delay of the last acknowledged write.
    is_limited_by_work: bool,
    /// This side's working time since its last acknowledgement.
    unreported_working_ms: u32,
    window: Window,
    min_round_trip_ms: u64,
    /// The timed writes that are not acknowledged.
    in_flight: VecDeque<TimedWrite>,
    pub sent_bytes: u64,
    pub acked_bytes: u64,
    last_ack_ms: u64,
    pub received_bytes: u64,
    reported_bytes: u64,
    /// Whether the next write has an acknowledgement, whatever the number of bytes since the last.
    pub is_ack_due: bool,
    last_received_ms: u64,
    last_sent_ms: u64,
    /// Since when a request in either direction has been open without interruption.
    busy_since_ms: Option<u64>,
}

#[derive(Debug)]
struct TimedWrite {
    end_offset: u64,
    sent_ms: u64,
    unacked_bytes: u64,
    total_working_ms: u64,
}

impl Link {
    pub fn new(config: &SessionConfig, is_archive: bool, durations: LinkDurations, now_ms: u64) -> Self {
        let presumed = is_archive != config.is_peer_archive && config.round_trip_ms > MAX_FAST_HANDSHAKE_MS;
        let mut link = Self {
            durations,
            start_ms: now_ms,
            declared: DeclaredClass::None,
            measured: None,
            presumed,
            has_long_handshake: config.round_trip_ms >= durations.min_satellite_round_trip_ms,
            local_link_count: 0,
            meter: RateMeter::default(),
            earlier_meter: RateMeter::default(),
            probe: Probe::default(),
            liveness: Liveness::new(now_ms),
            working_ms: 0,
            total_working_ms: 0,
            is_limited_by_work: false,
            unreported_working_ms: 0,
            window: Window::new(presumed),
            min_round_trip_ms: config.round_trip_ms,
            in_flight: VecDeque::new(),
            sent_bytes: 0,
            acked_bytes: 0,
            last_ack_ms: now_ms,
            received_bytes: 0,
            reported_bytes: 0,
            is_ack_due: false,
            last_received_ms: now_ms,
            last_sent_ms: now_ms,
            busy_since_ms: Some(now_ms),
        };
        link.declare_class(config.into());
        link
    }

    /// Whether the link is treated as scarce and shared.
    pub fn is_uplink(&self) -> bool {
        self.get_known_class().unwrap_or(self.presumed)
    }

    /// Whether that is declared or measured. Only then is the fleet's archived history left out.
    pub fn is_known_uplink(&self) -> bool {
        self.get_known_class() == Some(true)
    }

    /// Whether the link is an uplink, if that is declared or measured.
    pub fn get_known_class(&self) -> Option<bool> {
        match self.declared {
            DeclaredClass::None => self.measured,
            declared => Some(declared == DeclaredClass::Metered),
        }
    }

    /// Whether the link is declared or measured as local, or is one of many with a short round trip, as on a camp's Wi-Fi.
    pub fn is_known_local(&self) -> bool {
        let is_in_camp = self.local_link_count >= MIN_CAMP_LINK_COUNT
            && self.min_round_trip_ms <= self.durations.max_camp_round_trip_ms;
        !self.is_uplink() && (self.get_known_class().is_some() || is_in_camp)
    }

    pub fn declare_class(&mut self, class: DeclaredClass) {
        if class > self.declared {
            self.declared = class;
            self.window = Window::new(self.is_uplink());
        }
    }

    /// Adopts a measurement, and returns whether it is news.
    pub fn record_class(&mut self, is_uplink: bool) -> bool {
        self.measured.replace(is_uplink) != Some(is_uplink)
    }

    /// What the next session with the peer can continue, if this link is only presumed to be an uplink, and has a satellite's
    /// round trip.
    pub fn find_partial_measurement(&self) -> Option<RateMeter> {
        let is_continued = self.presumed && self.has_long_handshake && self.get_known_class().is_none();
        is_continued.then(|| self.meter.sum_parts(self.earlier_meter, &self.durations))
    }

    pub fn get_min_round_trip_ms(&self) -> u64 {
        self.min_round_trip_ms
    }

    pub fn get_last_received_ms(&self) -> u64 {
        self.last_received_ms
    }

    pub fn count_unacked_bytes(&self) -> u64 {
        self.sent_bytes - self.acked_bytes
    }

    pub fn get_relay_window_bytes(&self) -> u64 {
        self.window.window_bytes
    }

    pub fn get_urgent_window_bytes(&self) -> u64 {
        self.window.get_urgent_window_bytes(self.is_uplink())
    }

    pub fn get_catch_up_window_bytes(&self) -> u64 {
        self.window.get_catch_up_window_bytes(self.is_uplink())
    }

    /// The probe of an idle uplink that is not declared.
    pub fn get_probe(&mut self) -> Option<&mut Probe> {
        let is_doubtful = self.declared == DeclaredClass::None && self.is_uplink();
        (is_doubtful && self.busy_since_ms.is_none()).then_some(&mut self.probe)
    }

    /// The length of a bulk frame, or `None` if the link is slow enough to be worth the compact encoding.
    ///
    /// A busy device also narrows the window, and the compact encoding would make it busier.
    pub fn get_bulk_frame_length(&self) -> Option<usize> {
        let window_bytes = self.window.window_bytes;
        (!self.is_uplink() && (window_bytes >= MIN_BULK_WINDOW_BYTES || self.is_limited_by_work))
            .then(|| (window_bytes.max(MIN_BULK_WINDOW_BYTES) as usize / 4).min(MAX_BULK_FRAME_LENGTH))
    }

    /// Working time counts only on a local link. On an uplink, an overloaded archive would otherwise measure a high rate.
    pub fn record_work(&mut self, working_ms: u32) {
        self.record_peer_work(working_ms);
        if !self.is_uplink() {
            self.unreported_working_ms = self.unreported_working_ms.saturating_add(working_ms);
        }
    }

    pub fn record_peer_work(&mut self, working_ms: u32) {
        if !self.is_uplink() {
            self.working_ms += u64::from(working_ms);
            self.total_working_ms += u64::from(working_ms);
        }
    }

    pub fn take_unreported_work(&mut self) -> u32 {
        std::mem::take(&mut self.unreported_working_ms)
    }

    pub fn record_received(&mut self, length: usize, now_ms: u64) {
        self.window.record_received(
            length as u64,
            now_ms.saturating_sub(self.last_received_ms),
            &self.durations,
        );
        self.received_bytes += length as u64;
        self.last_received_ms = now_ms;
        self.liveness.record_arrival(now_ms);
    }

    /// The byte count to acknowledge, if an acknowledgement is due. `is_urgent` says that an urgent response is open.
    pub fn take_ack(&mut self, is_urgent: bool) -> Option<u64> {
        let is_known = self.get_known_class().is_some();
        let interval_bytes = if !self.is_uplink() {
            LOCAL_ACK_INTERVAL_BYTES
        } else if is_urgent && is_known {
            URGENT_ACK_INTERVAL_BYTES
        } else {
            ACK_INTERVAL_BYTES
        };
        let is_due = std::mem::take(&mut self.is_ack_due)
            || self.received_bytes - self.reported_bytes >= interval_bytes;
        is_due.then(|| {
            self.reported_bytes = self.received_bytes;
            self.received_bytes
        })
    }

    /// Makes an acknowledgement due after a short silence, while this side postpones a response. The peer would
    /// otherwise take the link for stalled, and ask another device for the same data.
    pub fn report_postponement(&mut self, now_ms: u64) {
        self.is_ack_due |=
            self.is_uplink() && now_ms >= self.last_sent_ms + self.durations.postponed_ack_interval_ms;
    }

    /// Makes an acknowledgement due if the peer has timed any of the bytes since the last.
    pub fn end_response(&mut self) {
        self.is_ack_due |= self.received_bytes - self.reported_bytes >= MIN_TIMED_LENGTH;
    }

    /// `is_timed` says that the peer acknowledges the write promptly.
    pub fn record_write(&mut self, length: usize, is_timed: bool, now_ms: u64) {
        self.sent_bytes += length as u64;
        self.last_sent_ms = now_ms;
        if is_timed && length as u64 >= MIN_TIMED_LENGTH {
            if self.in_flight.is_empty() {
                self.working_ms = 0;
            }
            let unacked_bytes = self.sent_bytes - self.acked_bytes;
            self.in_flight.push_back(TimedWrite {
                end_offset: self.sent_bytes,
                sent_ms: now_ms,
                unacked_bytes,
                total_working_ms: self.total_working_ms,
            });
        }
    }

    /// Returns whether the link is an uplink, if this acknowledgement changes the measured class.
    pub fn record_ack(&mut self, acked_bytes: u64, now_ms: u64) -> Option<bool> {
        let acked_bytes = acked_bytes.clamp(self.acked_bytes, self.sent_bytes);
        let new_bytes = acked_bytes - std::mem::replace(&mut self.acked_bytes, acked_bytes);
        // Without a measurement, a probe only repeats the test of the handshake.
        let max_round_trip_ms = if self.measured.is_some() {
            self.durations.max_camp_round_trip_ms
        } else {
            MAX_FAST_HANDSHAKE_MS
        };
        if self.probe.record_ack(acked_bytes, max_round_trip_ms, now_ms) && self.record_class(false) {
            (self.meter, self.in_flight, self.window) =
                (RateMeter::default(), VecDeque::new(), Window::new(false));
            return Some(false);
        }
        let first_sent_ms = self.in_flight.front()?.sent_ms;
        let acked_count = self.in_flight.partition_point(|write| write.end_offset <= acked_bytes);
        let last_write = self.in_flight.drain(..acked_count).next_back();
        if let Some(write) = last_write {
            let delay_ms = now_ms.saturating_sub(write.sent_ms);
            self.min_round_trip_ms = self.min_round_trip_ms.min(delay_ms);
            self.is_limited_by_work = 2 * (self.total_working_ms - write.total_working_ms) > delay_ms;
            let sample = Sample {
                unacked_bytes: write.unacked_bytes,
                acked_bytes: new_bytes,
                delay_ms,
                min_round_trip_ms: self.min_round_trip_ms,
            };
            self.window.record_sample(&sample, self.is_uplink(), &self.durations, now_ms);
        }
        let earliest_ack_ms = first_sent_ms + self.min_round_trip_ms + self.durations.processing_allowance_ms;
        let busy_ms =
            now_ms.saturating_sub(std::mem::replace(&mut self.last_ack_ms, now_ms).max(earliest_ack_ms));
        let working_ms = self.working_ms.min(busy_ms);
        self.working_ms -= working_ms;
        self.meter
            .record_ack(new_bytes, busy_ms - working_ms, &self.durations)
            .or_else(|| self.find_partial_measurement()?.has_enough_samples(&self.durations).then_some(true))
            .filter(|is_uplink| self.record_class(*is_uplink))
    }

    /// Records whether a request is open in either direction, or the first round is not complete.
    pub fn set_busy(&mut self, is_busy: bool, now_ms: u64) {
        self.busy_since_ms = is_busy.then(|| self.busy_since_ms.unwrap_or(now_ms));
    }

    /// The time at which the session times out, and the length of the silence then.
    pub fn get_timeout_ms(&self) -> (u64, u64) {
        let silence_ms = self.get_keep_alive_interval_ms() + self.durations.silence_margin_ms;
        let start_ms =
            self.busy_since_ms.filter(|_| self.is_uplink()).unwrap_or(0).max(self.last_received_ms);
        // A request that starts late in a silence does not extend it.
        let max_silence_ms = self.durations.idle_keep_alive_interval_ms + self.durations.silence_margin_ms;
        (start_ms + silence_ms, silence_ms).min((self.last_received_ms + max_silence_ms, max_silence_ms))
    }

    /// The time at which the silence of an uplink needs a probe, unless it has had one.
    pub fn get_silence_probe_ms(&self) -> Option<u64> {
        let intervals_ms = (self.get_counted_round_trip_ms(), self.get_keep_alive_interval_ms());
        self.liveness.get_probe_due_ms(intervals_ms, &self.durations).filter(|_| self.is_uplink())
    }

    /// The least round trip, for timers.
    pub fn get_counted_round_trip_ms(&self) -> u64 {
        self.min_round_trip_ms.min(self.durations.max_counted_round_trip_ms)
    }

    pub fn get_keep_alive_ms(&self) -> u64 {
        self.last_sent_ms + self.get_keep_alive_interval_ms()
    }

    fn get_keep_alive_interval_ms(&self) -> u64 {
        if self.is_uplink() && self.busy_since_ms.is_none() {
            self.durations.idle_keep_alive_interval_ms
        } else {
            self.durations.keep_alive_interval_ms
        }
    }
}
