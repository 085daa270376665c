//! The union of all notices about copies, and which copies are void in a cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};

use super::{ItemWrite, Redirection, RequestCopy, list_correction_hashes};
use crate::entry::RequestHash;
use crate::items::{Birth, BoardState, ItemKey, Slot};
use crate::{BoardId, BoardSet, Dot, DotSet, Notice, Stamp};

/// Of the copies in a cut, the least counts. The order is total, so no set of notices makes all of them void.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_correction: bool,
    is_proven_retry: bool,
    wall_s: u64,
    stamp: Stamp,
    dot: Dot,
}

/// A write, with the dot and the stamp of its entry.
#[derive(Debug)]
pub(super) struct CopyWrite {
    pub dot: Dot,
    pub entry_stamp: Stamp,
    pub item: ItemWrite,
}

#[derive(Debug, Default)]
pub(crate) struct CopyIndex {
    /// The copies of each request of each notice, ascending.
    groups: Vec<Vec<Rank>>,
    /// Two devices can describe one copy differently, if only one of them knows the births of its tasks.
    descriptions: BTreeMap<Dot, BTreeSet<RequestCopy>>,
    writes_by_id: HashMap<Vec<u8>, Vec<CopyWrite>>,
    writes_without_id: Vec<CopyWrite>,
    correction_hashes: HashSet<u64>,
    /// The copies that create other items than some copy of their request.
    differing_creators: HashSet<Dot>,
    /// Each under its id. Boards apply a redirection if that is among their excluded dots.
    redirections: BTreeMap<Dot, Arc<Redirection>>,
    redirection_ids_by_item: HashMap<Vec<u8>, Vec<Dot>>,
    /// The dots that stand for reports of lost versions. They are void in every cut.
    lost_version_ids: DotSet,
    /// For each written-off dot, that of its reissue.
    reissues: HashMap<Dot, Dot>,
}

impl CopyIndex {
    /// `reissues` has each written-off dot with that of its reissue.
    pub fn new<'a>(notices: impl Iterator<Item = &'a Notice> + Clone, reissues: HashMap<Dot, Dot>) -> Self {
        let mut index = Self { reissues, ..Self::default() };
        let get_retry =
            |notice: &Notice| if let Notice::ProvenRetry { dot } = notice { Some(*dot) } else { None };
        let retries =
            BTreeSet::from_iter(notices.clone().filter_map(get_retry).map(|dot| index.find_current_dot(dot)));
        let extensions = BTreeMap::from_iter(notices.clone().filter_map(|notice| match notice {
            Notice::RequestExtension { dot, extension } => Some((index.find_current_dot(*dot), *extension)),
            _ => None,
        }));
        for copies in notices.clone().filter_map(Notice::get_copies) {
            let mut ranks = Vec::new();
            let mut originals =
                copies.iter().filter(|copy| !copy.is_correction).map(|copy| copy.creation_hash);
            let has_differing_creates =
                originals.next().is_some_and(|first| originals.any(|hash| hash != first));
            for copy @ &RequestCopy { is_correction, wall_s, stamp, .. } in copies {
                let dot = index.find_current_dot(copy.dot);
                ranks.push(Rank {
                    is_correction,
                    is_proven_retry: retries.contains(&dot),
                    wall_s,
                    stamp,
                    dot,
                });
                // Boards can still exclude the written-off dot.
                [copy.dot, dot].into_iter().for_each(|dot| index.insert_description(dot, copy));
                index.differing_creators.extend(has_differing_creates.then_some(dot));
            }
            index.correction_hashes.extend(list_correction_hashes(copies).map(|hash| hash.0));
            ranks.sort();
            // A copy whose id is lost stays with the first request.
            let first = ranks.iter().find_map(|rank| extensions.get(&rank.dot));
            let mut requests = BTreeMap::<_, Vec<Rank>>::new();
            for rank in ranks {
                requests.entry(extensions.get(&rank.dot).or(first)).or_default().push(rank);
            }
            index.groups.extend(requests.into_values());
        }
        let mut confirmations = Vec::new();
        for notice in notices {
            match notice {
                Notice::Redirection(redirection) if redirection.is_confirmation() => {
                    confirmations.push(redirection)
                }
                Notice::Redirection(redirection) => index.insert_redirection(redirection),
                Notice::LostVersions(versions) => {
                    let copy = versions.to_copy();
                    index.insert_description(copy.dot, &copy);
                    index.lost_version_ids.insert_all(&DotSet::from_iter([copy.dot]));
                }
                _ => {}
            }
        }
        // Boards need a confirmation only where it overrides a redirection.
        confirmations.retain(|confirmation| {
            let ids = confirmation.writes.iter().filter_map(|write| write.id.as_deref());
            ids.flat_map(|id| index.list_redirections(id)).any(|(_, other, _)| {
                (other.dot, &other.writes) == (confirmation.dot, &confirmation.writes)
                    && other.get_rank() < confirmation.get_rank()
            })
        });
        confirmations.into_iter().for_each(|confirmation| index.insert_redirection(confirmation));
        index
    }

    /// The operations are void on their own items. If their entry becomes void, it has also written those that count.
    fn insert_redirection(&mut self, redirection: &Arc<Redirection>) {
        let (id, applied) = (redirection.compute_id(), redirection.describe_operations(true));
        self.insert_description(id, &redirection.describe_operations(false));
        if self.contains(redirection.dot) {
            self.insert_description(redirection.dot, &applied);
        }
        self.descriptions.entry(id).or_default().insert(applied);
        for item in BTreeSet::from_iter(redirection.writes.iter().filter_map(|write| write.id.clone())) {
            self.redirection_ids_by_item.entry(item).or_default().push(id);
        }
        self.redirections.insert(id, redirection.clone());
    }

    fn insert_description(&mut self, dot: Dot, copy: &RequestCopy) {
        if !self.descriptions.entry(dot).or_default().insert(copy.clone()) {
            return;
        }
        for write in &copy.writes {
            let writes = match &write.id {
                Some(id) => self.writes_by_id.entry(id.clone()).or_default(),
                None => &mut self.writes_without_id,
            };
            writes.push(CopyWrite { dot, entry_stamp: copy.stamp, item: write.clone() });
        }
    }

    /// `dot`, and if that is written off its reissue, which can be written off in turn.
    pub(super) fn list_reissues(&self, dot: Dot) -> impl Iterator<Item = Dot> {
        std::iter::successors(Some(dot), |dot| self.reissues.get(dot).copied())
    }

    fn find_current_dot(&self, dot: Dot) -> Dot {
        self.list_reissues(dot).last().unwrap_or(dot)
    }

    /// Whether `write` has written `version`. A version without a dot, and a report of lost versions, have only their stamps.
    pub(super) fn has_written(&self, write: &CopyWrite, version: Stamp) -> bool {
        let is_same_entry = |dot: Dot| {
            let source = self.redirections.get(&write.dot).map_or(write.dot, |redirection| redirection.dot);
            self.lost_version_ids.contains(source)
                || self.find_current_dot(source) == self.find_current_dot(dot)
        };
        write.item.stamp == version && version.dot().is_none_or(is_same_entry)
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.redirections.is_empty() && self.lost_version_ids.is_empty()
    }

    pub fn contains(&self, dot: Dot) -> bool {
        self.descriptions.contains_key(&dot)
    }

    /// Whether `dot` is a copy that only adds to counters, and release 0.5 has corrected no copy of its request.
    pub fn has_only_additions(&self, dot: Dot) -> bool {
        let mut groups =
            self.groups.iter().filter(|ranks| ranks.iter().any(|rank| rank.dot == dot)).peekable();
        groups.peek().is_some()
            && groups.flatten().all(|rank| !rank.is_correction)
            && self
                .descriptions
                .get(&dot)
                .is_some_and(|copies| copies.iter().all(|copy| copy.writes.is_empty()))
    }

    /// Whether a redirection names an item with `id`.
    pub fn has_redirection(&self, id: &[u8]) -> bool {
        self.redirection_ids_by_item.contains_key(id)
    }

    pub fn may_be_correction(&self, hash: RequestHash) -> bool {
        self.correction_hashes.contains(&hash.0)
    }

    pub fn may_create_other_items(&self, dot: Dot) -> bool {
        self.differing_creators.contains(&dot)
    }

    /// A description of the copy `dot`, with births if any has them.
    pub fn find_description(&self, dot: Dot) -> Option<&RequestCopy> {
        self.descriptions
            .get(&dot)?
            .iter()
            .max_by_key(|copy| copy.list_creates().filter(|write| write.birth != Birth::Unknown).count())
    }

    /// The members of `dots` that boards at `cut` can exclude: [`CopyIndex::select_entries`], and the ids of lost versions.
    pub fn select_in_cut(&self, dots: &DotSet, cut: &DotSet) -> DotSet {
        self.select_entries(dots, cut).union(&dots.intersection(&self.lost_version_ids))
    }

    /// The members of `dots` that are in `cut`, or are the id of a redirection whose entry is.
    pub fn select_entries(&self, dots: &DotSet, cut: &DotSet) -> DotSet {
        let redirections =
            self.redirections.iter().filter(|(id, other)| dots.contains(**id) && cut.contains(other.dot));
        dots.intersection(cut).union(&redirections.map(|(id, _)| *id).collect())
    }

    /// `dots` without the redirections whose void copy is not among them.
    pub fn remove_early_redirections(&self, dots: DotSet) -> DotSet {
        let early = self
            .redirections
            .iter()
            .filter(|(_, other)| other.get_copies().is_some_and(|[void_dot, _]| !dots.contains(void_dot)));
        dots.difference(&early.map(|(id, _)| *id).collect())
    }

    pub(super) fn is_redirection(&self, dot: Dot) -> bool {
        self.redirections.contains_key(&dot)
    }

    /// The redirections that name an item with `id`, each with its own id and a write of that item.
    pub(super) fn list_redirections(
        &self,
        id: &[u8],
    ) -> impl Iterator<Item = (Dot, &Redirection, &ItemWrite)> {
        self.redirection_ids_by_item.get(id).into_iter().flatten().flat_map(move |dot| {
            let redirection = &*self.redirections[dot];
            let writes = redirection.writes.iter().filter(move |write| write.id.as_deref() == Some(id));
            writes.map(move |write| (*dot, redirection, write))
        })
    }

    /// The other births under which the log has operations that may apply to the item of `key`.
    pub fn list_redirected_births(&self, key: ItemKey<'_>) -> impl Iterator<Item = Birth> {
        let redirections = self.list_redirections(key.id);
        redirections
            .filter(move |(_, other, _)| other.target.birth == key.birth)
            .map(|(.., write)| write.birth)
    }

    /// The void copies among the dots for which `is_in_cut` holds, and the ids of the redirections that then apply and of all lost versions.
    pub fn find_void_dots(&self, is_in_cut: impl Fn(Dot) -> bool) -> DotSet {
        let mut void_dots = Vec::new();
        for ranks in &self.groups {
            let mut present = ranks.iter().filter(|rank| is_in_cut(rank.dot));
            if present.next().is_some_and(|least| !least.is_correction) {
                void_dots.extend(present.map(|rank| rank.dot));
            }
        }
        let void_dots = DotSet::from_iter(void_dots);
        let applied = self.redirections.iter().filter(|(_, redirection)| {
            is_in_cut(redirection.dot)
                && redirection.get_copies().is_none_or(|[void_dot, counted_dot]| {
                    void_dots.contains(void_dot) && is_in_cut(counted_dot) && !void_dots.contains(counted_dot)
                })
        });
        void_dots.union(&applied.map(|(id, _)| *id).collect()).union(&self.lost_version_ids)
    }

    /// The copies that make `dot` void, the least first.
    pub fn list_lower_copies(&self, dot: Dot) -> impl Iterator<Item = Dot> + use<> {
        let lower = self
            .groups
            .iter()
            .filter_map(|ranks| Some(&ranks[..ranks.iter().position(|rank| rank.dot == dot)?]));
        let ranks = BTreeSet::from_iter(lower.flatten().copied().filter(|rank| !rank.is_correction));
        let counted = self.redirections.get(&dot).and_then(|redirection| Some(redirection.get_copies()?[1]));
        ranks.into_iter().map(|rank| rank.dot).chain(counted)
    }

    /// The boards on which the copies `dots` have slices.
    pub fn list_boards(&self, dots: &DotSet) -> impl Iterator<Item = BoardId> {
        self.list_copies(dots).flat_map(|copy| copy.boards.iter().copied())
    }

    /// Whether `slots` of `board` can depend on the exclusion of any of `dots`.
    pub fn affects_board(&self, dots: &DotSet, board: BoardId, slots: &BoardState) -> bool {
        self.list_boards(dots).any(|other| other == board)
            || self.has_written_slot(&dots.difference(&self.lost_version_ids), (board, slots), |_, _| true)
            || self.has_written_slot(
                &dots.intersection(&self.lost_version_ids),
                (board, slots),
                |slot, stamp| slot.parse().list_versions().any(|version| version >= stamp),
            )
    }

    /// Whether `board` has a version that only its stamp distinguishes from one that the copies `dots` write.
    pub fn has_version_without_dot(&self, dots: &DotSet, board: (BoardId, &BoardState)) -> bool {
        self.has_written_slot(dots, board, |slot, stamp| {
            slot.parse().list_versions().any(|version| version >= stamp && version.dot().is_none())
        })
    }

    /// Whether `predicate` holds for any of `slots` whose item one of `dots` writes, and the stamp of that write.
    pub fn has_written_slot(
        &self,
        dots: &DotSet,
        (board, slots): (BoardId, &BoardState),
        predicate: impl Fn(&Slot, Stamp) -> bool,
    ) -> bool {
        self.list_copies(dots).flat_map(|copy| &copy.writes).any(|write| {
            let is_match =
                |slot: &Slot| write.may_name_item(board, slot.key()) && predicate(slot, write.stamp);
            match &write.id {
                Some(id) => slots.slots_with_id(id).any(is_match),
                None => slots.slots().any(is_match),
            }
        })
    }

    /// The writes that may name the item of `key` on `board`.
    pub(super) fn list_writes(&self, board: BoardId, key: ItemKey<'_>) -> impl Iterator<Item = &CopyWrite> {
        self.list_writes_with_id(board, key).chain(self.list_writes_without_id(board, key))
    }

    pub(super) fn list_writes_with_id(
        &self,
        board: BoardId,
        key: ItemKey<'_>,
    ) -> impl Iterator<Item = &CopyWrite> {
        self.writes_by_id
            .get(key.id)
            .into_iter()
            .flatten()
            .filter(move |write| write.item.may_name_item(board, key))
    }

    pub(super) fn list_writes_without_id(
        &self,
        board: BoardId,
        key: ItemKey<'_>,
    ) -> impl Iterator<Item = &CopyWrite> {
        self.writes_without_id.iter().filter(move |write| write.item.may_name_item(board, key))
    }

    /// The copies and redirections that have a slice on one of `boards`.
    pub(super) fn list_dots_on_boards(&self, boards: &BoardSet) -> impl Iterator<Item = Dot> {
        let has_slice = |copy: &RequestCopy| copy.boards.iter().any(|board| boards.contains(*board));
        self.descriptions.iter().filter(move |(_, copies)| copies.iter().any(has_slice)).map(|(dot, _)| *dot)
    }

    /// Adds to `dots` the copies that cause their redirections, and all other copies of their requests.
    pub(super) fn add_related_dots(&self, dots: &mut HashSet<Dot>) {
        let redirections = self.redirections.iter().filter(|(id, _)| dots.contains(id));
        let causes =
            Vec::from_iter(redirections.filter_map(|(_, redirection)| redirection.get_copies()).flatten());
        dots.extend(causes);
        let mut previous_count = 0;
        while std::mem::replace(&mut previous_count, dots.len()) != dots.len() {
            for ranks in &self.groups {
                if ranks.iter().any(|rank| dots.contains(&rank.dot)) {
                    dots.extend(ranks.iter().map(|rank| rank.dot));
                }
            }
            let originals = self.reissues.iter().filter(|(_, reissue)| dots.contains(reissue));
            dots.extend(Vec::from_iter(originals.map(|(dot, _)| *dot)));
        }
    }

    fn list_copies(&self, dots: &DotSet) -> impl Iterator<Item = &RequestCopy> {
        dots.iter().filter_map(|dot| self.descriptions.get(&dot)).flatten()
    }
}
