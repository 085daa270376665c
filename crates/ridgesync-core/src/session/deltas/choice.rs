//! Chooses the epochs, the mode and the scope of an archive's delta. It reads no entry.

use imbl::OrdMap;

use super::context::OwnedContext;
use crate::epochs::{Epoch, EpochId, SealedEpochs};
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::frames::choose_bulk_length;
use crate::session::wire::deltas::{DeltaEncoding, DeltaOffer, DeltaRange, DeltaStart};
use crate::session::wire::{CatchUp, Purpose, Request, Snapshots};
use crate::state::SnapshotCut;
use crate::{BoardId, BoardSet, Cut, DotSet};

/// The delta that answers a request.
pub struct Choice {
    pub epochs: SealedEpochs,
    pub start: DeltaStart,
    /// The first epoch and its cut, unless it is a join.
    pub from: Option<(EpochId, Cut)>,
    pub to: EpochId,
    pub to_cut: SnapshotCut,
    pub scope: BoardSet,
    pub encoding: DeltaEncoding,
    /// The part that the requester has staged, if this is that delta.
    pub resumed: Option<DeltaRange>,
}

impl Choice {
    /// The first epoch, which for a join is the last, and the last.
    pub fn get_epochs(&self) -> [&Epoch; 2] {
        [self.from.as_ref().map_or(self.to, |(id, _)| *id), self.to]
            .map(|id| self.epochs.find_by_id(id).expect("the epochs were chosen from these"))
    }
}

/// What each choice for one request reads.
#[derive(Clone, Copy)]
pub struct Chooser<'a> {
    pub request: &'a Request,
    pub offer: &'a DeltaOffer,
    pub epochs: &'a SealedEpochs,
    pub inputs: &'a Inputs<'a>,
    pub channel: &'a Channel,
}

impl Chooser<'_> {
    /// The delta that the requester has staged, if this archive has its epochs and most of it is still needed.
    pub fn choose_resumption(&self) -> Option<Choice> {
        let range = self.offer.resumption.as_ref()?;
        let (identity, scope) = (&range.identity, &range.scope);
        OwnedContext::new(&identity.start, identity.encoding, scope, self.channel)?;
        let to = self.epochs.find_by_id(identity.to_epoch)?;
        let to_cut = self.describe_epoch(to)?;
        let (requested, from) = match (self.request, &identity.start) {
            (Request::CatchUp(request), DeltaStart::Base(id, _) | DeltaStart::NoBase(id)) => {
                let from = self.epochs.find_by_id(*id).filter(|from| from.number() < to.number())?;
                let from_cut = self.epochs.compute_cut(from);
                if !from_cut.is_subset(&request.from) || to_cut.cut.is_subset(&request.covered) {
                    return None;
                }
                (&request.scope, Some((from.id(), from_cut)))
            }
            (Request::Snapshots(request), DeltaStart::Join) if adds_entries(request, &to_cut.cut) => {
                (&request.boards, None)
            }
            _ => return None,
        };
        let needed_count = scope.intersection(requested).len();
        let is_needed = 2 * needed_count >= scope.len() || range.offset == identity.length;
        (is_needed && needed_count > 0).then(|| Choice {
            epochs: self.epochs.clone(),
            start: identity.start.clone(),
            from,
            to: to.id(),
            to_cut,
            scope: scope.set.clone(),
            encoding: identity.encoding,
            resumed: Some(range.clone()),
        })
    }

    /// Whether the request is long enough for a delta, if the next epoch had all that this archive has.
    pub fn is_worth_waiting(&self, peer: &Peer) -> bool {
        let (state, latest) = (self.inputs.state, self.epochs.get_latest());
        match self.request {
            Request::CatchUp(request) => {
                // A tablet that relays on a local link takes the history, which it can pass on.
                let saves_bytes = self.channel.link.is_uplink() || !peer.is_relaying();
                let sealed_count = self.epochs.compute_cut(latest).count_dots();
                let unsealed_count = state.archived().count_dots().saturating_sub(sealed_count);
                let min_count = self.get_min_entry_count(request).filter(|_| saves_bytes);
                min_count.is_some_and(|min_count| {
                    state.archived().difference(&request.covered).count_dots() >= min_count
                        && self.epochs.find_latest_within(&request.from).is_some_and(|from| {
                            self.epochs.count_entries(&request.scope, from, latest, min_count)
                                + unsealed_count
                                >= min_count
                        })
                })
            }
            Request::Snapshots(request) => self.is_long_join(&request.boards),
            _ => false,
        }
    }

    /// The delta to the latest epoch, unless steps or snapshots are better. `due_heads` are the heads of the boards when
    /// the request began to wait.
    pub fn choose_latest(&self, due_heads: &OrdMap<BoardId, DotSet>) -> Option<Choice> {
        let to = self.epochs.get_latest();
        let to_cut = self.describe_epoch(to)?;
        let (start, from, scope) = match self.request {
            Request::CatchUp(request) => {
                let from = self.epochs.find_latest_within(&request.from)?;
                let from_cut = self.epochs.compute_cut(from);
                let (min_count, missing_count) = (
                    self.get_min_entry_count(request)?,
                    to_cut.cut.difference(&request.covered).count_dots(),
                );
                // The delta repeats what the requester has beyond its first epoch.
                if missing_count
                    < min_count.max((to_cut.cut.count_dots() - from_cut.count_dots()).div_ceil(2))
                    || self.epochs.count_entries(&request.scope, from, to, min_count) < min_count
                {
                    return None;
                }
                let start =
                    match self.offer.base.as_ref().filter(|base| base.dot_count <= from_cut.count_dots()) {
                        Some(base) if self.is_compact() => {
                            DeltaStart::Base(from.id(), base.missing_boards.clone())
                        }
                        _ => DeltaStart::NoBase(from.id()),
                    };
                (start, Some((from.id(), from_cut)), request.scope.set.clone())
            }
            Request::Snapshots(request) if adds_entries(request, &to_cut.cut) => {
                let is_sealed =
                    |board: &BoardId| due_heads.get(board).is_some_and(|heads| heads.is_subset(&to_cut.cut));
                let scope = self.select_exact_boards(&request.boards).iter().filter(is_sealed).collect();
                (DeltaStart::Join, None, Some(scope).filter(|scope| self.is_long_join(scope))?)
            }
            _ => return None,
        };
        let lexicon = self.channel.lexicons.find_common().filter(|lexicon| !lexicon.parts().is_empty());
        let encoding = match self.is_compact() {
            true => {
                DeltaEncoding::Compact(lexicon.map(|lexicon| (lexicon.id(), lexicon.parts().len() as u8)))
            }
            false => DeltaEncoding::Plain,
        };
        let (epochs, to) = (self.epochs.clone(), to.id());
        Some(Choice { epochs, start, from, to, to_cut, scope, encoding, resumed: None })
    }

    /// `epoch` as the cut of snapshots, if this archive shows it with the same exclusions.
    fn describe_epoch(&self, epoch: &Epoch) -> Option<SnapshotCut> {
        let (state, cut) = (self.inputs.state, self.epochs.compute_cut(epoch));
        let (stamp, write_offs, dependencies) =
            (epoch.max_stamp(), epoch.exclusions().to_dots(), self.epochs.compute_heads(epoch));
        Some(SnapshotCut { cut, stamp, write_offs, dependencies })
            .filter(|epoch| epoch.cut.is_subset(&state.visible().meet(state.archived())))
            .filter(|epoch| state.has_exclusions_of(epoch))
    }

    /// The least number of entries for which the requester takes a delta, if this archive's boards fit its own.
    fn get_min_entry_count(&self, request: &CatchUp) -> Option<u64> {
        let (Purpose::Active(active), state) = (&request.purpose, self.inputs.state) else { return None };
        let is_exact = state.has_exact_boards(&request.scope)
            && active.write_off_digest == state.compute_exclusion_digest(&request.from);
        active.min_transfer_count.filter(|_| is_exact).map(|count| count.max(1).into())
    }

    /// Those of `boards` whose snapshots would have no mark.
    fn select_exact_boards(&self, boards: &BoardSet) -> BoardSet {
        let state = self.inputs.state;
        let unmarked = boards.intersection(state.active()).difference(&state.collect_defective_boards());
        unmarked.difference(&state.select_unshareable_boards(boards))
    }

    fn is_long_join(&self, boards: &BoardSet) -> bool {
        let state = self.inputs.state;
        let length = self
            .select_exact_boards(boards)
            .iter()
            .map(|board| state.boards()[&board].count_bytes())
            .sum::<u64>();
        length >= self.inputs.get_tuning().min_join_delta_length.max(1)
    }

    fn is_compact(&self) -> bool {
        choose_bulk_length(self.channel, !self.channel.link.is_known_local()).is_none()
    }
}

/// Whether snapshots at `cut` are of use for the boards that the requester has a state of.
fn adds_entries(request: &Snapshots, cut: &DotSet) -> bool {
    request.held_cut.is_empty() || !cut.is_subset(&request.held_cut)
}
