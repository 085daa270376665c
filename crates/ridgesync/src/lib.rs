//! The embeddable ridgesync node: storage, TLS sessions, discovery and the HTTP API.
//!
//! An operator creates a fleet with [`init_fleet`] and each device with [`enroll_device`]. An application
//! then runs the device with [`Node::start`]. `examples/embedding.rs` is a complete program.

#![forbid(unsafe_code)]

mod changes;
mod clock;
mod config;
pub mod conflicts;
mod error;
mod files;
pub mod history;
pub mod http;
mod identity;
mod json;
mod lineage;
pub mod links;
mod net;
mod node;
pub mod query;
mod schemas;
mod session;
mod status;
mod storage;
pub mod text;
mod writer;

pub use changes::{CursorExpired, Subscription};
pub use config::{DEFAULT_PORT, NodeConfig, PeerConfig, SyncOptions, build_runtime};
pub use error::{Error, Result};
pub use identity::{
    DeviceInfo, DeviceRecord, Enrollment, MAX_DEVICE_NAME_LENGTH, enroll_device, enroll_devices,
    enroll_devices_with_ids, init_fleet, init_fleet_with_seed, issue_notice, list_devices, read_api_token,
    read_device_info, sign_notice,
};
pub use json::{check_exact_numbers, check_unique_keys};
pub use net::raise_descriptor_limit;
pub use node::{AlertSubscription, Node};
pub use ridgesync_core as core;
pub use status::{
    DeviceStatus, DiskUsage, NodeStatus, PeerFailure, SessionKind, SessionStatus, SyncReport, TaskLocation,
    Totals, TransactionHolders, WaitingCounts,
};
pub use storage::{DiskReader, DiskStore, STORE_FORMAT_VERSION, open_replica, open_replica_with};
