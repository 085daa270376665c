//! The identifier of an alert.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::items::select_repeated_part;
use crate::types::ids::{ParseIdError, serialize_as_text};
use crate::types::serialization::compute_hash;
use crate::{BoardSet, DeviceId};

/// The sender of an alert, and 48 bits that are random or the hash of its request. So a restored disk reuses no id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct AlertId {
    sender: DeviceId,
    nonce: [u8; 6],
}

impl AlertId {
    /// Combines `sender` and the low 48 bits of `nonce`.
    pub(crate) fn new(sender: DeviceId, nonce: u64) -> Self {
        let [_, _, nonce @ ..] = nonce.to_be_bytes();
        Self { sender, nonce }
    }

    /// A retry on a restored disk gets the first id, also if the first alert has not returned yet.
    pub(crate) fn from_request(sender: DeviceId, request_id: &str, boards: &BoardSet, text: &str) -> Self {
        Self::new(sender, compute_hash(&(request_id, boards, select_repeated_part(text.as_bytes()))))
    }

    /// The device that has sent the alert.
    pub fn sender(self) -> DeviceId {
        self.sender
    }

    pub(crate) fn get_nonce(self) -> u64 {
        self.nonce.iter().fold(0, |nonce, byte| nonce << 8 | u64::from(*byte))
    }
}

impl fmt::Display for AlertId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:06x}{:012x}", self.sender.0, self.get_nonce())
    }
}

impl FromStr for AlertId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let is_well_formed = text.len() == 18 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_well_formed);
        let number =
            number.ok_or_else(|| ParseIdError::new(text, "valid alert id", "18 hexadecimal digits"))?;
        Ok(Self::new(DeviceId((number >> 48) as u32), number as u64))
    }
}

serialize_as_text!(AlertId);
