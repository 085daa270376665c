//! The embeddable ridgesync node: storage, TLS sessions, discovery and the HTTP API.
//!
//! An operator creates a fleet with [`init_fleet`] and each device with [`enroll_device`]. An application
//! then runs the device with [`Node::start`]. `examples/embedding.rs` is a complete program.

#![deny(unsafe_code)]

mod assignments;
pub mod attachments;
pub mod bundle;
mod changes;
mod clock;
mod config;
pub mod conflicts;
pub mod epochs;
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
mod redundant_file;
mod restricted;
mod schemas;
mod session;
mod status;
mod storage;
mod supervisor;
mod system_random;
pub mod text;
mod writer;

pub use assignments::{Assignment, AssignmentList, FollowRequest, MAX_FOLLOWED_COUNT};
pub use changes::{CursorExpired, Subscription};
pub use config::{DEFAULT_PORT, NodeConfig, PeerConfig, SyncOptions, build_runtime};
pub use error::{Error, Result};
pub use identity::{
    ApprovedEnrollment, DelegateRecord, DeviceInfo, DeviceRecord, DeviceSignature, Enrollment,
    MAX_DELEGATED_COUNT, MAX_DEVICE_NAME_LENGTH, approve_enrollment, check_fleet, complete_enrollment,
    create_delegate, enroll_device, enroll_devices, enroll_devices_with_ids, export_certificate, init_fleet,
    init_fleet_with_seed, issue_notice, list_delegates, list_devices, read_api_token, read_device_info,
    register_certificates, request_enrollment, sign_notice,
};
pub use json::{check_exact_numbers, check_unique_keys};
pub use net::raise_descriptor_limit;
pub use node::{ActivityWatcher, AlertSubscription, Node};
pub use restricted::{
    AccessGroup, MAX_GROUP_MEMBER_COUNT, MAX_RESTRICTED_TEXT_LENGTH, MAX_RESTRICTED_VALUE_LENGTH,
    SignedStatement, create_sealed_placeholder, grant_access, withdraw_access, withdraw_revoked_devices,
};
pub use ridgesync_core as core;
pub use status::{
    DeviceStatus, DiskUsage, NodeStatus, PeerFailure, SessionKind, SessionStatus, SyncReport, TaskLocation,
    Totals, TransactionHolders, WaitingCounts,
};
pub use storage::{
    BackupReport, DiskReader, DiskStore, STORE_FORMAT_VERSION, create_backup, open_replica,
    open_replica_with, update_log_mirror,
};
