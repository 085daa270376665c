//! Measures whether a link's rate is far below Wi-Fi's, from the acknowledgements of the data that it carries anyway.

/// A twentieth of the rate of Wi-Fi between two tablets, and six times that of a camp's satellite link.
pub const MIN_LOCAL_BYTES_PER_S: u64 = 128 << 10;

/// A measurement ends after this much time in which the link was busy, or after the bytes of a local link in it.
const MEASUREMENT_MS: u64 = 1_500;

/// A link is slow only after this many acknowledgements.
const MIN_ACK_COUNT: u32 = 4;

/// A measurement leaves out its first wait of this length, so that one pause of the peer does not decide.
const MIN_PAUSE_MS: u64 = 1_000;

#[derive(Debug, Default)]
pub struct RateMeter {
    byte_count: u64,
    busy_ms: u64,
    ack_count: u32,
    has_paused: bool,
}

impl RateMeter {
    /// Adds `byte_count` bytes that took `busy_ms` beyond the round trip. If that ends a measurement, returns whether
    /// the link is an uplink.
    pub fn record_ack(&mut self, byte_count: u64, busy_ms: u64) -> Option<bool> {
        if busy_ms < MIN_PAUSE_MS || std::mem::replace(&mut self.has_paused, true) {
            self.byte_count += byte_count;
            self.busy_ms += busy_ms;
        }
        self.ack_count += 1;
        let is_local = self.byte_count * 1_000 >= MIN_LOCAL_BYTES_PER_S * self.busy_ms.max(MEASUREMENT_MS);
        let has_ended = is_local || (self.busy_ms >= MEASUREMENT_MS && self.ack_count >= MIN_ACK_COUNT);
        has_ended.then(|| {
            *self = Self::default();
            !is_local
        })
    }
}
