//! The location keys of a slot.

use smallvec::SmallVec;

use super::context::{CHANGE_CLASS_COUNT, CLASS_COUNT, SharedState, SlotContext};
use super::items::{ItemHistory, ItemTable, KnownLocation, OpenArrival};
use super::references::ReferencedKeyModel;
use super::stamps::{Bounds, StampRole};
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::{BitModel, UnaryModel};
use crate::codec::entropy::range_coder::Coder;
use crate::codec::limits::check_count;
use crate::codec::models::boards::{BoardIndex, BoardRole, Member};
use crate::items::Location;
use crate::{DecodeError, Stamp};

/// The results of [`classify_link`].
pub const LINK_COUNT: usize = 7;

/// An item keeps this many location keys of its earlier slots, each of which costs a flag in a later one.
const MAX_KNOWN_LOCATION_COUNT: usize = 4;

/// The models of location keys.
#[derive(Default)]
pub struct LocationModel {
    /// By whether the slot has a create stamp.
    key_counts: [[[[UnaryModel<3>; CHANGE_CLASS_COUNT]; 2]; LINK_COUNT]; CLASS_COUNT],
    /// For losing keys, and for winners without and with a create stamp.
    keys: [[KeyModel; LINK_COUNT]; 3],
    /// Whether the items that have arrived on the current board have stayed.
    retention: BitModel,
    /// By whether the key wins, whether it names its own board, and whether an earlier key has had a flag.
    flags: [[[[BitModel; 2]; 2]; 2]; 2],
    is_retracted: BitModel,
    /// Like `keys`, then by whether the key names its own board, and whether it has a flag.
    repetitions: [[[RepetitionModel; 2]; 2]; 3],
    /// The boards of the scope that the keys of the last slot name, with their stamps.
    pub destinations: SmallVec<[(BoardIndex, Stamp); 2]>,
}

#[derive(Default)]
struct KeyModel {
    /// By whether the item was created on the board.
    is_own: [[BitModel; BitModel::CLASS_COUNT]; 2],
    /// Whether an own key has the stamp of the expected arrival, and else that of the create.
    is_known_arrival: [BitModel; 2],
    is_delete: BitModel,
    /// These three are by whether the receiver shows the item on the board.
    is_open_arrival: [BitModel; 2],
    is_exact: [BitModel; 2],
    is_latest: [BitModel; 2],
}

/// Whether a key is one that an earlier slot or a reference has had. A repair writes the same keys on several boards, and a task that
/// returns to a board leaves the key of that move on both.
#[derive(Default)]
struct RepetitionModel {
    /// By whether an earlier candidate has been rejected, then by the candidate's `has_flag` and `is_own`.
    is_equal: [[[BitModel; 2]; 2]; 2],
    references: ReferencedKeyModel,
}

/// How the earlier slots of `item` relate to `slot`. Below [`LINK_COUNT`].
#[inline]
pub fn classify_link(slot: &SlotContext<'_>, item: &ItemHistory) -> usize {
    match (slot.arrival != Stamp::ZERO, item.open_arrival, item.key_stamps) {
        (true, None, _) => 0,
        (true, Some(_), _) => 1,
        (false, Some(arrival), _) => 2 + usize::from(arrival.is_exact),
        (false, None, Some(_)) => 4,
        (false, None, None) => 5 + usize::from(item.base.is_some()),
    }
}

impl LocationModel {
    /// Starts a board.
    pub fn start_board(&mut self) {
        self.retention = BitModel::default();
    }

    /// Codes the keys `source`, which are descending, into the empty `keys`. A key that leads to the open arrival of
    /// `item` closes it.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (source, keys): (&[Location], &mut SmallVec<[Location; 2]>),
        (slot, item): (&SlotContext<'_>, &mut ItemHistory),
        state: &mut SharedState,
    ) -> Result<(), DecodeError> {
        coder.set_column(Column::Shapes);
        self.destinations.clear();
        let (link, has_created) = (classify_link(slot, item), usize::from(slot.created != Stamp::ZERO));
        let count = self.key_counts[slot.class][link][has_created][slot.change_class]
            .code(coder, source.len() as u64);
        if C::IS_ENCODER {
            keys.extend_from_slice(source);
        } else {
            (0..check_count(count.try_into().unwrap_or(usize::MAX))?)
                .for_each(|_| keys.push(Location::new(None, Stamp::ZERO)));
        }
        let (mut upper, mut has_flags) = (None, false);
        for key in keys.iter_mut() {
            coder.check_input()?;
            coder.set_column(Column::Shapes);
            let position = upper.map_or(1 + has_created, |_| 0);
            let link = classify_link(slot, item);
            let model = &mut self.keys[position][link];
            let is_own = &mut model.is_own[usize::from(slot.is_created_here())][self.retention.get_class()];
            let is_own = is_own.code(coder, key.board == Some(slot.board_id));
            if position == 2 {
                self.retention.update(is_own);
            }
            let [has_verdict, is_settled] =
                &mut self.flags[position.min(1)][usize::from(is_own)][usize::from(has_flags)];
            key.is_settled = is_settled.code(coder, key.is_settled);
            let has_verdict = has_verdict.code(coder, key.has_verdict());
            key.is_retracted = has_verdict && self.is_retracted.code(coder, key.is_retracted);
            key.is_superseded = has_verdict && !key.is_retracted;
            has_flags |= key.is_settled;
            let repetitions = &mut self.repetitions[position][usize::from(is_own)]
                [usize::from(key.is_settled || has_verdict)];
            if let Some(known) = repetitions.code(coder, (key, is_own), (slot, item, upper), &state.items) {
                (key.board, key.stamp) = (Some(known.board), known.stamp);
                item.open_arrival.take_if(|arrival| state.boards.get_id(arrival.board) == known.board);
                if slot.task.is_some() && !is_own {
                    state.stamps.observe_stamp(key.stamp);
                }
                if !is_own && let Ok(index) = state.boards.scope().binary_search(&known.board) {
                    self.destinations.push((index as BoardIndex, key.stamp));
                }
            } else if is_own {
                key.board = Some(slot.board_id);
                key.stamp = model.code_arrival(coder, key.stamp, (slot, item, upper), state)?;
            } else if let Some(board) = model.code_departure(coder, key, (slot, item, upper), state)? {
                self.destinations.push((board, key.stamp));
            }
            upper = Some(key.stamp);
        }
        record_locations(keys, (slot, item), &mut state.items);
        Ok(())
    }
}

/// Adds those of `keys` that are moves to the known locations of `item`.
#[inline]
fn record_locations(
    keys: &[Location],
    (slot, item): (&SlotContext<'_>, &mut ItemHistory),
    items: &mut ItemTable,
) {
    for key @ &Location { board, stamp, is_settled, .. } in keys {
        let Some(board) = board.filter(|_| stamp != slot.created) else { continue };
        let locations = items.get_locations(&item.locations);
        if !locations.iter().any(|known| (known.board, known.stamp) == (board, stamp)) {
            let (has_flag, is_own) = (is_settled || key.has_verdict(), board == slot.board_id);
            item.locations.start += u32::from(locations.len() == MAX_KNOWN_LOCATION_COUNT);
            items.append_location(&mut item.locations, KnownLocation { board, stamp, has_flag, is_own });
        }
    }
}

impl RepetitionModel {
    /// Codes whether `key`, whose stamp is expected below `upper`, is a known location of `item`, and returns that. The
    /// arrivals that [`KeyModel`] predicts are not candidates.
    #[inline]
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (key, is_own): (&Location, bool),
        (slot, item, upper): (&SlotContext<'_>, &ItemHistory, Option<Stamp>),
        items: &ItemTable,
    ) -> Option<KnownLocation> {
        let is_candidate = |known: &KnownLocation| {
            (known.board == slot.board_id) == is_own
                && upper.is_none_or(|upper| known.stamp < upper)
                && known.stamp != slot.arrival
                && item.open_arrival.is_none_or(|arrival| !arrival.is_exact || arrival.stamp != known.stamp)
        };
        let (earlier, source) = (items.get_locations(&item.locations), (key.board, key.stamp));
        let candidates = earlier.iter().rev().filter(|known| is_candidate(known));
        let found = candidates.enumerate().find_map(|(index, &known)| {
            let model =
                &mut self.is_equal[index.min(1)][usize::from(known.has_flag)][usize::from(known.is_own)];
            model.code(coder, source == (Some(known.board), known.stamp)).then_some(known)
        });
        let is_new = |known: &KnownLocation| {
            is_candidate(known)
                && earlier.iter().all(|other| (other.board, other.stamp) != (known.board, known.stamp))
        };
        found.or_else(|| self.references.code(coder, source, (slot.task?, slot.board_id), is_new))
    }
}

impl KeyModel {
    /// Codes the stamp of a key that names the slot's own board. `upper` is that of the previous key.
    #[inline]
    fn code_arrival<C: Coder>(
        &mut self,
        coder: &mut C,
        stamp: Stamp,
        (slot, item, upper): (&SlotContext<'_>, &ItemHistory, Option<Stamp>),
        state: &mut SharedState,
    ) -> Result<Stamp, DecodeError> {
        let candidates = [slot.arrival, if slot.is_created_here() { slot.created } else { Stamp::ZERO }];
        for (candidate, model) in candidates.into_iter().zip(&mut self.is_known_arrival) {
            if candidate != Stamp::ZERO && model.code(coder, stamp == candidate) {
                return Ok(candidate);
            }
        }
        coder.set_column(Column::Stamps);
        let latest = item.key_stamps.filter(|_| upper.is_none()).map_or(Stamp::ZERO, |[_, latest]| latest);
        state.stamps.code(coder, stamp, StampRole::Arrival, Bounds { lower: latest.max(slot.created), upper })
    }

    /// Codes the board and the stamp of a `key` that names another board or none. Returns that board if it is in the scope.
    #[inline]
    fn code_departure<C: Coder>(
        &mut self,
        coder: &mut C,
        key: &mut Location,
        (slot, item, upper): (&SlotContext<'_>, &mut ItemHistory, Option<Stamp>),
        SharedState { boards, stamps, .. }: &mut SharedState,
    ) -> Result<Option<BoardIndex>, DecodeError> {
        coder.set_column(Column::Destinations);
        let is_shown = usize::from(slot.is_shown_in_base());
        let role = if upper.is_none() { StampRole::Departure } else { StampRole::LosingKey };
        let mut bounds = Bounds {
            lower: if upper.is_none() { slot.arrival.max(slot.created) } else { slot.created },
            upper,
        };
        let is_open_arrival = |arrival: &mut OpenArrival| {
            self.is_open_arrival[is_shown].code(coder, key.board == Some(boards.get_id(arrival.board)))
        };
        let mut destination = None;
        if let Some(OpenArrival { board, stamp, is_exact }) = item.open_arrival.take_if(is_open_arrival) {
            key.board = Some(boards.get_id(board));
            if is_exact && self.is_exact[is_shown].code(coder, key.stamp == stamp) {
                key.stamp = stamp;
                return Ok(None);
            }
            bounds.upper = Some(upper.unwrap_or(stamp).min(stamp));
        } else {
            if self.is_delete.code(coder, key.board.is_none()) {
                key.board = None;
            } else {
                let group = boards.find_group(Member::Board(slot.board));
                let board =
                    boards.code(coder, key.board.unwrap_or_default(), group, BoardRole::Destination)?;
                key.board = Some(boards.get_id(board));
                destination = Some(board).filter(|&board| (board as usize) < boards.scope().len());
            }
            coder.set_column(Column::Stamps);
            if let Some([earliest, latest]) = item.key_stamps.filter(|&[_, latest]| latest > slot.arrival)
                && upper.is_none()
            {
                if self.is_latest[is_shown].code(coder, key.stamp > latest) {
                    bounds.lower = latest;
                } else {
                    bounds.upper = Some(if slot.is_shown_in_base() && slot.created == Stamp::ZERO {
                        earliest
                    } else {
                        latest
                    });
                }
            }
        }
        coder.set_column(Column::Stamps);
        key.stamp = stamps.code(coder, key.stamp, role, bounds)?;
        Ok(destination)
    }
}
