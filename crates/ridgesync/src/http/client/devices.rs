//! The client of what is known of one device.

use ridgesync_core::BoardId;

use super::{Client, Result};
use crate::http::types::DeviceBoards;

impl Client {
    /// `GET /v1/devices/DEVICE/boards`, where `device` is a name or an index.
    pub fn list_device_boards(&self, device: &str) -> Result<Vec<BoardId>> {
        let device = percent_encoding::utf8_percent_encode(device, percent_encoding::NON_ALPHANUMERIC);
        Ok(self.get_json::<DeviceBoards>(&format!("/v1/devices/{device}/boards"))?.boards)
    }
}
