//! Passes on the [`StampBounds`] of the archived entries, which a device may only ever get trimmed.
//!
//! They precede each message that names archived entries, so they also hold after an interrupted response.

use super::channel::{Channel, Inputs, Peer};
use super::hub::Registration;
use super::wire::Message;
use crate::items::stamp_bounds::{BoundedCut, BoundsChange, MAX_ROW_COUNT, StampBounds};
use crate::state::{ArchiveTime, State};
use crate::store::StoreReader;
use crate::{Delivery, DotSet, Stamp};

/// Rows cannot resume. Until a side is synced it sends this many, and one more for each `BYTES_PER_ROW` of the session.
const MIN_ROW_LIMIT: usize = 128;
const BYTES_PER_ROW: u64 = 128;

/// The most rows that an archive adds because they are ahead of its peer's clock only. Either clock may be the wrong one.
const MAX_DISPUTED_ROW_COUNT: usize = 128;

/// The bounds that each side has told the other.
#[derive(Default)]
pub(super) struct BoundsExchange {
    sent: Option<StatedBounds>,
    received: Option<StatedBounds>,
    /// The union of the archived cuts in the peer's messages.
    named_cut: DotSet,
    /// The visible cut in the last inventory of a peer that is an archive.
    repaired_cut: Option<DotSet>,
    /// The row limit under which `sent` has left rows out.
    exceeded_row_limit: Option<usize>,
    is_unlimited: bool,
}

#[derive(Clone, PartialEq)]
struct StatedBounds {
    bounds: StampBounds,
    /// The entries that they hold for, unless those are all that the sender names as archived.
    cut: Option<DotSet>,
}

impl BoundsExchange {
    /// Whether the peer lacks rows.
    pub fn has_unsent_rows(&self) -> bool {
        self.exceeded_row_limit.is_some()
    }
}

impl Channel {
    /// Sends what must precede archived cuts and their ages: this side's clock if it was set, and its bounds if they have
    /// changed. An archive gets bounds only if `peer` shows that it lacks their entries.
    pub fn send_time_context(&mut self, inputs: &Inputs<'_>, peer: Option<&Peer>) {
        if self.clocks.has_jumped(inputs.now) {
            self.clocks.record_sent(inputs.now);
            self.send(Message::ClockSet { time_s: inputs.now.wall_s });
        }
        let lacks_entries = || {
            let inventory = peer.and_then(|peer| peer.inventory.as_ref());
            inventory.is_some_and(|inventory| {
                !inputs.state.remote().archived_bounds().cut.is_subset(&inventory.visible)
            })
        };
        if !inputs.config.is_peer_archive || self.bounds.sent.is_some() || lacks_entries() {
            self.send_bounds(inputs);
        }
    }

    /// Sends further rows as the session's other bytes allow, or all from now on if `is_finished`.
    pub fn send_remaining_rows(&mut self, is_finished: bool, inputs: &Inputs<'_>) {
        self.bounds.is_unlimited |= is_finished;
        if self.bounds.exceeded_row_limit.is_some_and(|limit| limit < self.compute_row_limit()) {
            self.send_bounds(inputs);
        }
    }

    /// Reads the bounds or the archived cut in `message`. Returns what the replica gains from that.
    pub fn observe_bounds(&mut self, message: &Message, inputs: &Inputs<'_>) -> Option<Delivery> {
        // An archive names the entries that this device has called archived, also those that it lacks.
        if let Message::Inventory(inventory) = message
            && inputs.config.is_peer_archive
            && !inputs.state.remote().archived_bounds().cut.is_subset(&inventory.visible)
        {
            self.send_bounds(inputs);
        }
        let BoundsExchange { received, named_cut, repaired_cut, .. } = &mut self.bounds;
        let mut apply_change = |change, cut| {
            let mut bounds = received.take().map(|stated| stated.bounds).unwrap_or_default();
            bounds.apply_change(change);
            *received = Some(StatedBounds { bounds, cut });
        };
        match message {
            Message::StampFloor { offset_s, counter } => {
                let floor = Stamp::new(
                    self.clocks.get_received_s().wrapping_add_signed(*offset_s),
                    (*counter).into(),
                );
                apply_change(BoundsChange { floor, ..BoundsChange::default() }, None);
            }
            Message::StampBounds { change, cut } => apply_change(change.clone(), cut.as_deref().cloned()),
            Message::Inventory(inventory) => {
                *named_cut = named_cut.union(&inventory.archived);
                *repaired_cut = inputs.config.is_peer_archive.then(|| DotSet::clone(&inventory.visible));
            }
            _ => return None,
        }
        // The view may precede an earlier delivery of this session, which further rows improve.
        self.build_bounds_delivery(matches!(message, Message::StampBounds { .. }), inputs)
    }

    /// Delivers the peer's bounds on the archived cuts among the deliveries from `first_index` on. The responses do not show
    /// those cuts: a step without entries repeats its whole cut in their place.
    pub fn deliver_bounds(&mut self, first_index: usize, inputs: &Inputs<'_>) {
        let mut has_grown = false;
        for delivery in self.deliveries.iter().skip(first_index) {
            if let Delivery::Archived(cut) = delivery {
                has_grown |= self.bounds.named_cut.insert_all(cut);
            }
        }
        if has_grown {
            self.deliveries.extend(self.build_bounds_delivery(false, inputs));
        }
    }

    fn build_bounds_delivery(&self, is_forced: bool, inputs: &Inputs<'_>) -> Option<Delivery> {
        let StatedBounds { mut bounds, cut } = self.bounds.received.clone()?;
        let cut = cut.unwrap_or_else(|| self.bounds.named_cut.clone());
        bounds.set_repaired(bounds.is_repaired() || self.bounds.repaired_cut.as_ref() == Some(&cut));
        let stated = BoundedCut { cut, bounds };
        (is_forced || inputs.state.remote().archived_bounds().is_improved_by(&stated))
            .then_some(Delivery::StampBounds(stated))
    }

    fn compute_row_limit(&self) -> usize {
        let earned_count = ((self.link.sent_bytes / BYTES_PER_ROW) as usize).next_power_of_two();
        if self.bounds.is_unlimited {
            MAX_ROW_COUNT
        } else {
            earned_count.clamp(MIN_ROW_LIMIT, MAX_ROW_COUNT)
        }
    }

    fn send_bounds(&mut self, inputs: &Inputs<'_>) {
        let Inputs { state, now, .. } = *inputs;
        let earlier_s = self.clocks.estimate_peer_s(now).min(now.wall_s);
        let BoundedCut { cut, mut bounds } = collect_bounds(state, inputs.store, inputs.hub, earlier_s);
        if cut.is_empty() {
            return;
        }
        let limit = self.compute_row_limit();
        // Without room for each future date, the tasks that have not moved give way. Only a later move needs their bounds.
        let omits_unmoved = state.role().is_archive()
            && (bounds.count_rows_after(now.wall_s) > limit || bounds.floor().seconds() > now.wall_s)
            && cut.is_subset(state.visible());
        if omits_unmoved {
            let mut moved = inputs.hub.lock_visible_bounds().compute_moved_bounds(state, inputs.store);
            moved.fold_bounds_up_to(earlier_s);
            moved.add_unmoved_tasks(&bounds);
            bounds = moved;
        }
        // A tablet keeps each row, since only an archive's clock has shown that the floor is in the past.
        let disputed_count = bounds.count_rows_after(earlier_s) - bounds.count_rows_after(now.wall_s);
        if state.role().is_archive() && disputed_count > MAX_DISPUTED_ROW_COUNT {
            bounds.fold_bounds_up_to(now.wall_s);
        }
        self.bounds.exceeded_row_limit =
            ((bounds.shrink_rows(limit) || omits_unmoved) && limit < MAX_ROW_COUNT).then_some(limit);
        // A repaired cut costs bytes, and matters only if the floor would date every moved task.
        bounds.set_repaired(
            bounds.is_repaired() && ArchiveTime::is_future_time(bounds.floor().seconds(), earlier_s),
        );
        let released = state.remote().archived_bounds().bounds.released();
        bounds.set_released(if released.seconds() > earlier_s { released } else { Stamp::ZERO });
        let needs_cut = bounds.is_repaired() || !state.archived().is_subset(&cut);
        let stated = StatedBounds { bounds, cut: needs_cut.then_some(cut) };
        let previous = self.bounds.sent.replace(stated.clone());
        if previous.as_ref() == Some(&stated) {
            return;
        }
        let change = previous.map(|sent| sent.bounds).unwrap_or_default().compute_change(&stated.bounds);
        let (floor, sent_s) = (change.floor, self.clocks.get_sent_s());
        let has_only_floor =
            change.rows.is_empty() && [change.released, change.unmoved_floor] == [Stamp::ZERO; 2];
        self.send(match has_only_floor && !floor.has_tail() && stated.cut.is_none() {
            true => Message::StampFloor {
                offset_s: floor.seconds().wrapping_sub(sent_s) as i64,
                counter: floor.counter(),
            },
            false => Message::StampBounds { change, cut: stated.cut.map(Into::into) },
        });
    }
}

/// The bounds that this device knows. An archive needs those of its peers only for the archived entries that it lacks.
pub(super) fn collect_bounds(
    state: &State,
    store: &dyn StoreReader,
    hub: &Registration,
    wall_s: u64,
) -> BoundedCut {
    let learned = state.remote().archived_bounds();
    if !state.role().is_archive() {
        return learned.clone();
    }
    let mut bounds = hub.lock_visible_bounds().compute_bounds(state, store, wall_s);
    bounds.fold_bounds_up_to(wall_s);
    bounds.set_repaired(true);
    let own = BoundedCut { cut: state.visible().to_dots(), bounds };
    if learned.cut.is_subset(&own.cut) { own } else { learned.union(&own) }
}
