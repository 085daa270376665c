//! What a device is in the fleet.

use serde::{Deserialize, Serialize};

/// An archive stays one. A tablet is a gateway while it has only cached boards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Stores the boards that its clients have joined or created.
    #[default]
    Tablet,
    /// Keeps its active boards only for the tablets that it meets.
    Gateway,
    /// Stores every board and never drops history.
    Archive,
}

impl Role {
    pub fn is_tablet(self) -> bool {
        self == Self::Tablet
    }

    pub fn is_gateway(self) -> bool {
        self == Self::Gateway
    }

    pub fn is_archive(self) -> bool {
        self == Self::Archive
    }
}
