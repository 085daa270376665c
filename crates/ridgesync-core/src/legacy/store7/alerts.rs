//! The log of alerts.

use super::*;

#[derive(Deserialize)]
pub struct AlertLog<const FORMAT: u32> {
    pub threads: Vec<(u32, Thread<FORMAT>)>,
    pub last_positions: OrdMap<AlertId, u32>,
    pub record_count: usize,
    pub names: OrdMap<DeviceId, Arc<str>>,
    pub tombstones: OrdMap<AlertId, u64>,
    pub evicted_threads: Added<OrdMap<AlertId, BoardSet>, FORMAT>,
    pub evicted_acks: Added<OrdMap<AlertId, u64>, FORMAT>,
    pub eviction_count: Added<u32, FORMAT>,
    pub evicted_boards: Added<OrdMap<BoardId, u32>, FORMAT>,
    pub runs: Vec<LogPosition>,
    pub clock_s: u64,
    pub burst_restored_s: u64,
}

#[derive(Deserialize)]
pub struct Thread<const FORMAT: u32> {
    pub id: AlertId,
    pub content: Option<Arc<Content>>,
    pub origin_s: i64,
    pub records: Vec<AlertRecord>,
    pub is_postdated: Added<bool, FORMAT>,
}

#[derive(Deserialize)]
pub struct AlertRecord {
    pub position: u32,
    pub acknowledger: Option<DeviceId>,
    pub archive: Option<DeviceId>,
}

#[derive(Deserialize)]
pub struct LogPosition {
    pub run: [u8; 4],
    pub position: u32,
}

#[derive(Deserialize)]
pub struct AlertEvent {
    pub run: [u8; 4],
    pub clock_s: u64,
    pub change: AlertChange,
}

#[derive(Deserialize)]
pub enum AlertChange {
    None,
    Merged(AlertBatch),
    Sent(AlertBatch),
    Removed(Vec<(AlertId, bool)>),
    ScopeExtended { renumbered: Vec<AlertId>, readmitted: Vec<AlertId> },
    Postdated(Vec<AlertId>),
}
