//! UniFFI bindings of the ridgesync node, for Kotlin, Swift and Python. See `docs/reference/bindings.md`.
//!
//! Every call blocks its thread and may be made from any thread. Each [`Node`] owns its async runtime.

mod access_groups;
mod alerts;
mod assignments;
mod attachments;
mod bundles;
mod cancellation;
mod live_query;
mod logging;
mod node;
mod operations;
mod peers;
mod query;
mod records;
mod types;

use std::path::Path;

pub use access_groups::AccessGroup;
pub use alerts::AlertSubscription;
pub use attachments::Blob;
pub use cancellation::Cancellation;
pub use live_query::*;
pub use logging::{LogLevel, LogRecord, Logger, set_logger};
pub use node::{Node, Subscription};
pub use operations::{approve_enrollment, complete_enrollment, export_certificate, request_enrollment};
pub use query::*;
pub use records::*;
pub use types::*;

uniffi::setup_scaffolding!("ridgesync");

/// Creates a fleet: its certificate authority and device register.
#[uniffi::export]
pub fn init_fleet(fleet_directory: &str) -> Result<(), RidgesyncError> {
    Ok(ridgesync::init_fleet(Path::new(fleet_directory))?)
}

/// Creates a device's identity in an empty data directory, and returns its index in the register.
#[uniffi::export(default(is_archive = false))]
pub fn enroll_device(
    fleet_directory: &str,
    data_directory: &str,
    name: &str,
    is_archive: bool,
) -> Result<u32, RidgesyncError> {
    Ok(ridgesync::enroll_device(Path::new(fleet_directory), Path::new(data_directory), name, is_archive)?.0)
}
