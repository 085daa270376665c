//! Fetches the names of the devices that may have made a lost move (journal/bugs/answers.md#lost-move-has-no-title).
//!
//! A slot does not record the author of a move. So a device keeps the latest unnamed authors of moves on its boards, and asks
//! for their names once one of those boards has a lost move. A peer that lacks a name asks its own peers for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::channel::{Channel, Inputs, Peer};
use super::wire::Message;
use crate::items::{Conflict, Effect, parse_slice};
use crate::peer_cache::CacheKey;
use crate::state::State;
use crate::view::ViewId;
use crate::{Delivery, DeviceId, Entry};

/// The most devices in each list of [`UnnamedDevices`].
const MAX_DEVICE_COUNT: usize = 128;

/// The longest name, in bytes.
const MAX_NAME_LENGTH: usize = 256;

/// A complete live session looks for lost moves at most this often.
const CHECK_INTERVAL_MS: u64 = 10_000;

/// The device names that a host knows.
pub trait DeviceNames: Send + Sync {
    /// The name of `device`, if it is known.
    fn get_name(&self, device: DeviceId) -> Option<String>;
    /// Records the `name` of `device`, which had none.
    fn record_name(&self, device: DeviceId, name: &str);
}

/// Each list is in the order of insertion.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct UnnamedDevices {
    movers: Vec<DeviceId>,
    /// Those that peers have asked for.
    requested: Vec<DeviceId>,
}

#[derive(Default)]
pub(super) struct MoverNames {
    /// Without them, this device neither asks for a name nor gives one.
    pub names: Option<Arc<dyn DeviceNames>>,
    /// The value of [`CacheKey::UnnamedDevices`] as of this session's last change, until the store has it.
    unsaved: Option<UnnamedDevices>,
    asked: BTreeSet<DeviceId>,
    is_awaiting: bool,
    peer_request: Option<Vec<DeviceId>>,
    checked_view: Option<ViewId>,
    next_check_ms: u64,
}

impl MoverNames {
    /// Whether the meeting may end.
    pub fn is_settled(&self) -> bool {
        !self.is_awaiting
    }

    /// Records the authors of the moves in the deliveries from `first_index` on.
    pub fn observe_deliveries(&mut self, first_index: usize, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Some(names) = self.names.as_ref().filter(|_| !inputs.state.is_archive) else { return };
        let mut movers = Vec::new();
        for delivery in &channel.deliveries[first_index..] {
            if let Delivery::Entries(entries) | Delivery::NeededEntries(entries) = delivery {
                let moves = entries.iter().filter(|entry| has_move(entry, inputs.state));
                movers.extend(moves.map(|entry| entry.dot.writer.device()));
            }
        }
        movers.retain(|&device| names.get_name(device).is_none());
        if !movers.is_empty() {
            self.update_devices(inputs, channel, |devices| append_devices(&mut devices.movers, movers));
        }
    }

    pub fn receive_request(&mut self, mut devices: Vec<DeviceId>) {
        devices.truncate(2 * MAX_DEVICE_COUNT);
        self.peer_request = Some(devices);
    }

    /// A name never replaces a known one, which may be from a certificate.
    pub fn receive_names(
        &mut self,
        received: &[(DeviceId, String)],
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let Some(names) = self.names.as_ref().filter(|_| std::mem::take(&mut self.is_awaiting)) else {
            return;
        };
        for (device, name) in received {
            if self.asked.contains(device)
                && name.len() <= MAX_NAME_LENGTH
                && names.get_name(*device).is_none()
            {
                names.record_name(*device, name);
            }
        }
        if inputs.config.is_peer_archive {
            self.update_devices(inputs, channel, |devices| devices.requested.clear());
        }
    }

    /// Answers the peer's request. Once this side `has_finished` its download, it makes its own.
    pub fn poll_names(
        &mut self,
        has_finished: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        if let Some(requested) = self.peer_request.take() {
            let known = requested.iter().filter_map(|&device| Some((device, self.get_name(device)?)));
            channel.send(Message::DeviceNames(known.collect()));
            self.update_devices(inputs, channel, |devices| append_devices(&mut devices.requested, requested));
        }
        let now_ms = inputs.now.monotonic_ms;
        if !has_finished
            || self.is_awaiting
            || self.names.is_none()
            || peer.hello.is_none()
            || self.checked_view.as_ref().is_some_and(|view| view.is_same(inputs.view))
            || (channel.lifecycle.is_complete() && (!inputs.config.is_live || now_ms < self.next_check_ms))
        {
            return;
        }
        (self.checked_view, self.next_check_ms) =
            (Some(ViewId::new(inputs.view)), now_ms + CHECK_INTERVAL_MS);
        let UnnamedDevices { mut movers, mut requested } = self.load_devices(inputs);
        movers.retain(|device| !self.asked.contains(device) && self.get_name(*device).is_none());
        if !movers.is_empty() && has_lost_move(inputs.state) {
            requested.append(&mut movers);
        }
        requested.retain(|&device| self.get_name(device).is_none() && self.asked.insert(device));
        if !requested.is_empty() {
            self.is_awaiting = true;
            channel.send(Message::DeviceNameRequest(requested));
        }
    }

    fn get_name(&self, device: DeviceId) -> Option<String> {
        self.names.as_ref()?.get_name(device)
    }

    fn load_devices(&mut self, inputs: &Inputs<'_>) -> UnnamedDevices {
        let stored = CacheKey::UnnamedDevices.load_value(inputs.store).unwrap_or_default();
        self.unsaved.take_if(|unsaved| *unsaved == stored);
        self.unsaved.clone().unwrap_or(stored)
    }

    /// An archive keeps no list, since reports bring it every name.
    fn update_devices(
        &mut self,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
        update: impl FnOnce(&mut UnnamedDevices),
    ) {
        if inputs.state.is_archive {
            return;
        }
        let previous = self.load_devices(inputs);
        let mut devices = previous.clone();
        update(&mut devices);
        // A named mover stays, since a kill can lose its name.
        devices.requested.retain(|&device| self.get_name(device).is_none());
        for list in [&mut devices.movers, &mut devices.requested] {
            list.drain(..list.len().saturating_sub(MAX_DEVICE_COUNT));
        }
        if devices != previous {
            channel.deliveries.push(CacheKey::UnnamedDevices.store_value(&devices));
            self.unsaved = Some(devices);
        }
    }
}

fn append_devices(list: &mut Vec<DeviceId>, added: Vec<DeviceId>) {
    let mut listed = BTreeSet::from_iter(list.iter().copied());
    list.extend(added.into_iter().filter(|&device| listed.insert(device)));
}

/// Whether `entry` moves a task to or from an active board. A move in the transaction of its create arrives as that create.
fn has_move(entry: &Entry, state: &State) -> bool {
    entry.as_ref().slices().filter(|(board, _)| state.active.contains(*board)).any(|(board, slice)| {
        parse_slice(slice).any(|operation| match operation.effect {
            Effect::MoveIn { .. } | Effect::MoveOut { .. } => true,
            Effect::Create { .. } => operation.birth.board().is_some_and(|source| source != board),
            _ => false,
        })
    })
}

fn has_lost_move(state: &State) -> bool {
    let mut conflicts = state.boards.iter().flat_map(|(board, slots)| slots.list_conflicts(*board));
    conflicts.any(|conflict| matches!(conflict, Conflict::SupersededMove { .. }))
}
