//! Fetches the names of the devices that may have made a lost move (journal/decisions/recorded-facts.md).
//!
//! A slot does not record the author of a move. So a device keeps the unnamed authors of the moves that it receives, and asks
//! for their names once it has a lost move, on its boards or in the entries that it relays. A peer that lacks a name asks its own
//! peers for it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::channel::{Channel, Inputs, Peer};
use super::wire::Message;
use crate::items::{Conflict, Effect, parse_slice};
use crate::state::State;
use crate::store::peer_cache::CacheKey;
use crate::view::ViewId;
use crate::{Delivery, DeviceId, Entry};

/// The most movers on the active boards, and the most devices that peers have asked for, in [`UnnamedDevices`].
const MAX_DEVICE_COUNT: usize = 128;

/// The most movers on other boards.
const MAX_RELAYED_MOVER_COUNT: usize = 4_096;

/// The most devices in one request.
const MAX_REQUEST_LENGTH: usize = 2 * MAX_DEVICE_COUNT + MAX_RELAYED_MOVER_COUNT;

/// The longest name, in bytes.
const MAX_NAME_LENGTH: usize = 256;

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
    /// The authors of moves on other boards than the active ones.
    relayed_movers: Vec<DeviceId>,
    /// Whether a repair with a lost move has arrived on such a board since an archive last answered.
    has_relayed_mark: bool,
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
        let Some(names) = self.names.as_ref().filter(|_| !inputs.state.role().is_archive()) else { return };
        let mut found = UnnamedDevices::default();
        for delivery in &channel.deliveries[first_index..] {
            if let Delivery::Entries(entries) | Delivery::NeededEntries(entries) = delivery {
                entries.iter().for_each(|entry| found.observe_entry(entry, inputs.state));
            }
        }
        for list in [&mut found.movers, &mut found.relayed_movers] {
            let mut listed = BTreeSet::new();
            list.retain(|&device| listed.insert(device) && names.get_name(device).is_none());
        }
        if found != UnnamedDevices::default() {
            self.update_devices(inputs, channel, |devices| {
                append_devices(&mut devices.movers, found.movers);
                append_devices(&mut devices.relayed_movers, found.relayed_movers);
                devices.has_relayed_mark |= found.has_relayed_mark;
            });
        }
    }

    pub fn receive_request(&mut self, mut devices: Vec<DeviceId>) {
        devices.truncate(MAX_REQUEST_LENGTH);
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
            self.update_devices(inputs, channel, |devices| {
                devices.requested.clear();
                devices.has_relayed_mark &= !inputs.is_relaying();
            });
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
        (self.checked_view, self.next_check_ms) = (
            Some(ViewId::new(inputs.view)),
            now_ms + inputs.get_tuning().meeting.lost_move_check_interval_ms,
        );
        let UnnamedDevices { mut movers, mut requested, relayed_movers, has_relayed_mark } =
            self.load_devices(inputs);
        if has_relayed_mark && inputs.is_relaying() {
            requested.splice(..0, relayed_movers);
        }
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
        if inputs.state.role().is_archive() {
            return;
        }
        let previous = self.load_devices(inputs);
        let mut devices = previous.clone();
        update(&mut devices);
        // A named mover stays, since a kill can lose its name.
        devices.requested.retain(|&device| self.get_name(device).is_none());
        devices
            .relayed_movers
            .retain(|&device| self.asked.contains(&device) || self.get_name(device).is_none());
        for (list, max_count) in [
            (&mut devices.movers, MAX_DEVICE_COUNT),
            (&mut devices.requested, MAX_DEVICE_COUNT),
            (&mut devices.relayed_movers, MAX_RELAYED_MOVER_COUNT),
        ] {
            list.drain(..list.len().saturating_sub(max_count));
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

impl UnnamedDevices {
    /// Adds the author of `entry` if it has a move, named or not, and records its marks.
    fn observe_entry(&mut self, entry: &Entry, state: &State) {
        for (board, slice) in entry.as_ref().slices() {
            let is_shown = || state.active().contains(board) && !state.hidden().contains(board);
            for operation in parse_slice(slice) {
                if let Effect::Repair { locations, .. } = &operation.effect {
                    self.has_relayed_mark |= locations.iter().any(|key| key.is_superseded) && !is_shown();
                } else if operation.is_move_to(board) || matches!(operation.effect, Effect::MoveOut { .. }) {
                    if is_shown() { &mut self.movers } else { &mut self.relayed_movers }
                        .push(entry.dot.writer.device());
                }
            }
        }
    }
}

fn has_lost_move(state: &State) -> bool {
    let mut conflicts = state.boards().iter().flat_map(|(board, slots)| slots.list_conflicts(*board));
    conflicts.any(|conflict| matches!(conflict, Conflict::SupersededMove { .. }))
}
