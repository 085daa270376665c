//! The stored types of formats 6 and 7, in postcard. Never change a field, a variant or their order.
//!
//! `FORMAT` is 6 or 7. Format 6 lacks each [`Added`] field and the last variants of some enums, and has other [`BoundRows`].
//! The types that are imported from `crate` are shared with the present format, and `legacy::tests` pins their bytes. Copy
//! one here before a change ends that.

#![allow(dead_code, reason = "a field that the conversion drops must still be decoded")]

mod alerts;
mod board_mirror;
mod boards;
mod freshness;
mod log;
mod relay;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

pub use self::alerts::*;
pub use self::board_mirror::*;
pub use self::boards::*;
pub use self::freshness::*;
pub use self::log::*;
pub use self::relay::*;
pub use self::snapshots::*;
use crate::alerts::{AlertBatch, Content};
use crate::dot_set::TableExtension;
use crate::items::Birth;
use crate::items::bound_rows::{Row, TaskHash};
use crate::state::ArchiveTime;
use crate::{
    AlertId, BoardId, BoardSet, Cursor, Cut, DeviceId, Dot, DotRange, DotSet, Notice, Scope, SignedNotice,
    Stamp,
};

#[derive(Deserialize)]
pub struct State<const FORMAT: u32> {
    pub device: DeviceId,
    pub role: Role,
    pub counters: Counters,
    pub log: LogIndex,
    pub remote: RemoteIndex<FORMAT>,
    pub visibility: Visibility<FORMAT>,
    pub replica_set: ReplicaSet<FORMAT>,
    pub custody: Custody,
    pub snapshots: Snapshots<FORMAT>,
    pub transfers: Transfers,
    pub replacements: Replacements<FORMAT>,
    pub repairs: RepairSchedule,
    pub notices: Notices,
    pub retention: Retention,
    pub relay: Relay<FORMAT>,
    pub directory: Directory,
    pub freshness: Freshness<FORMAT>,
    pub persistence: Persistence,
    pub alerts: AlertLog<FORMAT>,
}

#[derive(Deserialize)]
pub enum Role {
    Tablet,
    Gateway,
    Archive,
}

#[derive(Deserialize)]
pub struct Counters {
    pub latest_stamp: Stamp,
    pub cursor: Cursor,
    pub foreign_bytes: u64,
    pub custody_bytes: u64,
    pub repair_count: u64,
}

#[derive(Deserialize)]
pub struct Persistence {
    pub saved_format: u32,
}

#[derive(Deserialize)]
pub enum PersistenceEvent {
    BoardsSaved(BoardSet),
    TableExtended(TableExtension),
}

#[derive(Deserialize)]
pub enum UpgradeEvent {
    ToFormat5,
    ToFormat6,
    ToFormat7,
}

#[derive(Deserialize)]
pub enum Event<const FORMAT: u32> {
    Log(LogEvent),
    Remote(RemoteEvent<FORMAT>),
    Visibility(VisibilityEvent<FORMAT>),
    ReplicaSet(ReplicaSetEvent<FORMAT>),
    Custody(CustodyEvent),
    Snapshot(SnapshotEvent),
    Transfer(TransferEvent),
    Replacement(ReplacementEvent),
    Repair(RepairEvent),
    Notice(NoticeEvent),
    Retention(RetentionEvent),
    Relay(RelayEvent<FORMAT>),
    Directory(DirectoryEvent),
    Freshness(FreshnessEvent<FORMAT>),
    Persistence(PersistenceEvent),
    Upgrade(UpgradeEvent),
    Alert(AlertEvent),
}

/// A value of `Table::Boards`.
#[derive(Deserialize)]
pub struct SavedBoard {
    pub heads: DotSet,
    pub slots: Bytes,
}

/// A field that format 7 has added. Format 6 has no bytes for it, and means the default.
pub struct Added<T, const FORMAT: u32>(pub T);

impl<'de, T: Deserialize<'de> + Default, const FORMAT: u32> Deserialize<'de> for Added<T, FORMAT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if FORMAT >= 7 { T::deserialize(deserializer).map(Self) } else { Ok(Self(T::default())) }
    }
}
