//! The updates of a second copy of what a tablet shows. `state::board_mirror` has their records.

use std::sync::Arc;

use super::View;
use crate::legacy::convert_board_mirror_record;
use crate::state::board_mirror::{decode_updates, is_update_end};
use crate::{DeviceId, DotSet};

impl View {
    /// Calls `emit` with each record of the update from `previous`, or from nothing. Equal states give no records.
    pub fn encode_board_update(&self, previous: Option<&View>, emit: &mut dyn FnMut(&[u8])) {
        self.0.encode_update(previous.map(|view| &view.0), emit);
    }

    /// Whether `record` is the last of an update.
    pub fn is_update_end(record: &[u8]) -> bool {
        is_update_end(record)
    }

    /// Whether `record` ends an update that leads to this view.
    pub fn ends_board_update(&self, record: &[u8]) -> bool {
        self.0.is_reached_by(record)
    }

    /// The other devices' unarchived entries in the visible cut. A tablet may have their last copy, and its commits follow them.
    pub fn find_mirrored_dots(&self) -> DotSet {
        let state = &self.0;
        if state.role().is_gateway() {
            return DotSet::new();
        }
        let unarchived = state.visible().difference(state.archived());
        unarchived.filter_devices(|device| device != state.device()).intersection(state.whole())
    }

    /// Whether this view shows anything that `earlier` and the device's whole own entries do not determine. After a restore,
    /// a peer can return an own entry trimmed, or only its effects.
    pub fn has_received_since(&self, earlier: &View) -> bool {
        let (state, added) = (&self.0, self.0.visible().difference(earlier.0.visible()));
        let activated = state.active().difference(earlier.0.active());
        !state.select_own_dots(&added).difference(state.whole()).is_subset(earlier.0.whole())
            || added != state.select_own_dots(&added)
            || activated.iter().any(|board| {
                board.creator() != state.device() || earlier.0.directory().boards().contains(board)
            })
    }

    /// The state of `device` after the last whole update of `records`, for
    /// [`Replica::open_from_view`](crate::Replica::open_from_view). `None` if there is none, or a record is malformed.
    pub fn decode_board_updates(device: DeviceId, records: &[&[u8]]) -> Option<View> {
        let state = decode_updates(records, convert_board_mirror_record)?;
        (state.device() == device).then(|| View(Arc::new(state), None))
    }
}
