//! Virtual time.

/// Virtual time, in microseconds from the start of the scenario.
pub type Micros = u64;

/// One second of virtual time.
pub const SECOND: Micros = 1_000_000;

/// The time of an event that never happens.
pub const NEVER: Micros = Micros::MAX;

/// A crowd handles its events at this interval. It gives each core work when an archive serves a whole fleet on Wi-Fi.
pub const BATCH_INTERVAL: Micros = 50_000;

/// Converts scenario seconds to virtual time.
pub fn to_micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

/// Converts virtual time to scenario seconds.
pub fn to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}
