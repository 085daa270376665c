//! Backups, and enrollment with a key that stays on the device.

use std::path::Path;

use ridgesync_core::{BoardId, DeviceId};

use crate::node::Node;
use crate::types::RidgesyncError;

/// Creates a private key in the empty `data_directory`, and returns the text for `approve_enrollment`.
#[uniffi::export]
pub fn request_enrollment(data_directory: &str, name: &str) -> Result<String, RidgesyncError> {
    Ok(ridgesync::request_enrollment(Path::new(data_directory), name)?)
}

/// Enrolls the tablet that made `request`, with the fleet's or a delegate's directory, and returns the text for
/// `complete_enrollment`. The tablet will join `boards`.
#[uniffi::export(default(boards = []))]
pub fn approve_enrollment(
    fleet_directory: &str,
    request: &str,
    boards: Vec<BoardId>,
) -> Result<String, RidgesyncError> {
    Ok(ridgesync::approve_enrollment(Path::new(fleet_directory), request, false, &boards)?.approval)
}

/// Stores `approval` in the `data_directory` of its request, and returns the device's index.
#[uniffi::export]
pub fn complete_enrollment(data_directory: &str, approval: &str) -> Result<u32, RidgesyncError> {
    Ok(ridgesync::complete_enrollment(Path::new(data_directory), approval)?.device.0)
}

/// Returns the device's certificate as text for `ridgesync enrollment register`.
#[uniffi::export]
pub fn export_certificate(data_directory: &str) -> Result<String, RidgesyncError> {
    Ok(ridgesync::export_certificate(Path::new(data_directory))?)
}

#[uniffi::export]
impl Node {
    /// Writes a verified copy of the data directory, with the device's key, to the empty `output_directory`. Returns its bytes.
    pub fn create_backup(&self, output_directory: &str) -> Result<u64, RidgesyncError> {
        Ok(ridgesync::create_backup(self.node.data_directory(), Path::new(output_directory), |_, _| ())?
            .total_bytes)
    }

    /// Lists the active boards of the device with the index `device`, or returns null if it has reported none here.
    pub fn list_device_boards(&self, device: u32) -> Result<Option<Vec<BoardId>>, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.list_device_boards(DeviceId(device)))?)
    }
}
