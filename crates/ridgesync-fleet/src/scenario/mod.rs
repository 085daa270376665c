//! Scenarios: scripted schedules of writes, meetings, outages and faults (docs/internals/tools.md).
//!
//! In memory, links, devices and boards go by their index in declaration order.

mod convert;
mod intervals;
mod line;
mod operation;
mod reader;
mod value;
mod writer;

use std::fmt;

use serde::{Deserialize, Serialize};

pub(crate) use self::intervals::subtract_intervals;
pub use convert::resolve_picks_on_boards;
pub use operation::{Action, ItemSelector, Operation, ResolvedOperation, resolve_picks};
pub use value::{Counters, Fields, Pairs, Scalar, Text};

/// A validated scenario: every index is in range, and events are in order of `at`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    /// The title of reports.
    pub name: String,
    /// No event starts later. A meeting, outage or fault may last beyond it.
    pub duration_s: f64,
    /// The links, by index.
    pub links: Vec<Link>,
    /// The devices, by index.
    pub devices: Vec<Device>,
    /// The boards, by index.
    pub boards: Vec<Board>,
    /// The events, by index.
    pub events: Vec<Event>,
}

/// A kind of connection between devices.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// Unique among links.
    pub name: String,
    /// The cap on both directions together. Positive.
    pub bytes_per_s: f64,
    /// The round-trip time.
    pub rtt_ms: f64,
    /// Whether simultaneous meetings divide `bytes_per_s`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shared: bool,
    /// Whether devices are told that the link is an uplink, whatever its rate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub metered: bool,
    /// Whether the dialer downloads only what its own boards need.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_relay: bool,
}

/// A tablet, gateway, courier or archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Device {
    /// Unique among devices.
    pub name: String,
    /// Whether the device stores every board.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub archive: bool,
    /// Whether the device downloads the fleet's archived history over uplinks too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub courier: bool,
    /// Replaces the engine's default relay budget.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay_budget_bytes: Option<u64>,
}

/// A board at time 0.
#[derive(Clone, Debug, PartialEq)]
pub struct Board {
    /// Unique among boards.
    pub name: String,
    /// The devices that store it, without repetition. Archives store it whether listed or not.
    pub holders: Vec<usize>,
    /// The items. Their ids are unique in the scenario.
    pub items: Vec<Item>,
}

/// An item at time 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Item {
    /// The item id.
    pub id: Text,
    /// The fields.
    #[serde(default, skip_serializing_if = "Pairs::is_empty")]
    pub fields: Fields,
    /// The counters. An item without any is a task.
    #[serde(default, skip_serializing_if = "Pairs::is_empty")]
    pub counters: Counters,
}

/// One scripted event.
#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// Seconds from the start.
    pub at: f64,
    /// What happens.
    pub kind: EventKind,
}

/// What happens in an [`Event`]. `device`, `board` and `link` are indexes.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum EventKind {
    /// `device` commits `operations`.
    Transaction { device: usize, operations: Vec<Operation> },
    /// Each of `devices` (at least two, without repetition) can reach each other one. The first dials.
    Meeting { duration_s: f64, link: usize, devices: Vec<usize> },
    /// `link` carries nothing.
    Outage { duration_s: f64, link: usize },
    /// `device` adds `board` to its replica set.
    Join { device: usize, board: usize },
    /// `device` removes `board` from its replica set.
    Leave { device: usize, board: usize },
    /// `device` suffers `fault`.
    Fault { device: usize, fault: Fault },
}

/// A fault of one device.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Fault {
    /// SIGKILL, and a restart after `duration_s`.
    Kill { duration_s: f64 },
    /// SIGSTOP for `duration_s`.
    Pause { duration_s: f64 },
    /// Copies the data directory.
    Backup,
    /// Kills, puts the last backup back and restarts. The scenario has an earlier backup of the device.
    Restore,
    /// Kills, enrolls anew with an empty disk and joins the same boards.
    Wipe,
    /// The device never returns.
    Destroy,
    /// Sets the wall clock to the true time plus `offset_s`.
    ClockSkew { offset_s: f64 },
    /// An archive writes off each entry that its status names as missing, until it names none.
    WriteOff,
}

impl Scenario {
    /// The boards that each device stores at time 0, ascending. An archive's list has every board.
    pub fn list_initial_boards(&self) -> Vec<Vec<usize>> {
        let mut boards_by_device = vec![Vec::new(); self.devices.len()];
        for (index, board) in self.boards.iter().enumerate() {
            board.holders.iter().for_each(|&holder| boards_by_device[holder].push(index));
        }
        for (boards, _) in boards_by_device.iter_mut().zip(&self.devices).filter(|(_, device)| device.archive)
        {
            *boards = (0..self.boards.len()).collect();
        }
        boards_by_device
    }

    /// The index of the device called `name`.
    pub fn find_device(&self, name: &str) -> Option<usize> {
        self.devices.iter().position(|device| device.name == name)
    }
}

/// A one-line summary.
impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_transaction = |event: &&Event| matches!(event.kind, EventKind::Transaction { .. });
        write!(
            formatter,
            "{}: {:.1} hours, {} devices, {} boards, {} items, {} events, of which {} are transactions",
            self.name,
            self.duration_s / 3600.0,
            self.devices.len(),
            self.boards.len(),
            self.boards.iter().map(|board| board.items.len()).sum::<usize>(),
            self.events.len(),
            self.events.iter().filter(is_transaction).count()
        )
    }
}

#[cfg(test)]
mod tests;
