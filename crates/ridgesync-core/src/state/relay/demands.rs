//! The boards that other tablets store, one demand for each tablet (journal/decisions/relay-demands.md).
//!
//! A relay can bring a tablet up to date only if it carries all of that tablet's boards, so demands are kept apart.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::types::serialization::compute_hash;
use crate::{BoardSet, DeviceId};

/// A demand reaches the relays within this many meetings, and one more for each day that it has been unmet.
pub(crate) const MAX_DEMAND_RANK: i16 = 3;

/// No demand travels further, so relays cannot keep learning that of a destroyed device from each other.
const MAX_DISTANCE: u8 = 16;

/// The most demands that a device keeps of the tablets that it has met, and of others.
const MAX_DIRECT_COUNT: usize = 4_096;
const MAX_FORWARDED_COUNT: usize = 256;

/// The most ranges of boards in all demands together, which bounds their memory.
const MAX_RANGE_COUNT: usize = 2 << 20;

/// A copy with equal content is stored only if it is this much later than the known one.
const MIN_RENEWAL_S: u64 = 3_600;

/// Whose boards a demand names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DemandSource {
    Device(DeviceId),
    /// Several devices at this distance: those that an archive has named, or the neighbors in a store of format 7 or
    /// earlier. It is not forwarded.
    Group(u8),
}

/// What one tablet needs from relays.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeviceDemand {
    /// Its active boards.
    pub(crate) boards: BoardSet,
    /// The number of archived entries that it shows. It needs no history below a cut with as many.
    pub(crate) position: u64,
    /// The number of meetings over which the demand has arrived.
    pub(crate) distance: u8,
    /// For how long it has known of archived entries that it cannot show.
    pub(crate) unmet_days: u8,
    /// When it stated this, by the holder's wall clock.
    pub(crate) stated_s: u64,
    /// Whether the end of the present period removes the demand.
    pub(crate) is_expiring: bool,
}

impl DeviceDemand {
    /// The demand of a [`DemandSource::Group`].
    pub(crate) fn for_group(boards: BoardSet, distance: u8) -> (DemandSource, Self) {
        (DemandSource::Group(distance), Self { boards, distance, ..Self::default() })
    }

    /// The lowest rank is served first.
    pub(crate) fn get_rank(&self) -> i16 {
        i16::from(self.distance) - i16::from(self.unmet_days)
    }

    /// Equal for the demands of crew mates.
    pub(crate) fn compute_boards_hash(&self) -> u64 {
        compute_hash(&self.boards)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demands {
    /// Each demand with the hash of its boards.
    by_source: OrdMap<DemandSource, (u64, DeviceDemand)>,
    /// Shared by the clones of the state, and reset when `by_source` changes.
    #[serde(skip)]
    summary: Arc<OnceLock<Summary>>,
    #[serde(skip)]
    change_count: u64,
}

/// One demand for all sources with equal boards. It has their lowest position and distance, and their longest wait.
#[derive(Debug)]
pub(crate) struct MergedDemand {
    pub source: DemandSource,
    pub boards_hash: u64,
    pub demand: DeviceDemand,
}

#[derive(Debug)]
struct Summary {
    /// Ascending by rank, and then the latest first.
    merged: Vec<MergedDemand>,
    direct_boards: BoardSet,
    all_boards: BoardSet,
}

impl Demands {
    getters! { change_count: u64, }

    /// Converts the boards that format 7 and earlier ones stored by distance, for the present period and the previous one.
    pub fn from_released([current, previous]: [[BoardSet; 3]; 2]) -> Self {
        let mut demands = Self::default();
        [current, previous].iter().for_each(|boards| demands.extend_groups(boards));
        demands
    }

    /// Adds the boards at index `n` to the group at distance `n + 1`.
    pub fn extend_groups(&mut self, boards: &[BoardSet; 3]) {
        for (distance, added) in (1..).zip(boards).filter(|(_, added)| !added.is_empty()) {
            let known = self.get_demand(DemandSource::Group(distance));
            let boards = known.map_or(added.clone(), |known| known.boards.union(added));
            let (source, demand) = DeviceDemand::for_group(boards, distance);
            self.insert_demand(source, demand);
        }
    }

    pub fn get_demand(&self, source: DemandSource) -> Option<&DeviceDemand> {
        self.by_source.get(&source).map(|(_, demand)| demand)
    }

    /// The distinct demands, the most urgent first.
    pub fn list_merged(&self) -> &[MergedDemand] {
        &self.get_summary().merged
    }

    /// The boards of the tablets that this device has met.
    pub fn get_direct_boards(&self) -> &BoardSet {
        &self.get_summary().direct_boards
    }

    pub fn get_all_boards(&self) -> &BoardSet {
        &self.get_summary().all_boards
    }

    /// An upper bound of the length of `get_all_boards` that needs no union.
    pub fn sum_board_counts(&self) -> usize {
        self.by_source.values().map(|(_, demand)| demand.boards.len()).sum()
    }

    /// What to store for `source` now that `new` has arrived at `wall_s`, unless that is no news.
    pub fn merge_demand(&self, source: DemandSource, new: DeviceDemand, wall_s: u64) -> Option<DeviceDemand> {
        if new.distance > MAX_DISTANCE {
            return None;
        }
        let Some(known) = self.get_demand(source) else { return (!new.boards.is_empty()).then_some(new) };
        let is_later = new.distance == 1 || new.stated_s >= known.stated_s || known.stated_s > wall_s;
        let content = if is_later { &new } else { known };
        // A tablet that has replaced most of its boards has been reassigned, and is no longer as near as it was.
        let has_moved = is_later && 2 * new.boards.intersection(&known.boards).len() < known.boards.len();
        let path = if new.distance <= known.distance || has_moved { &new } else { known };
        let merged =
            DeviceDemand { distance: path.distance, is_expiring: path.is_expiring, ..content.clone() };
        let is_equal = merged.stated_s.abs_diff(known.stated_s) < MIN_RENEWAL_S
            && DeviceDemand { stated_s: known.stated_s, ..merged.clone() } == *known;
        (!is_equal).then_some(merged)
    }

    /// Replaces the demand of `source`. One without boards removes it.
    pub fn insert_demand(&mut self, source: DemandSource, demand: DeviceDemand) {
        if demand.boards.is_empty() {
            self.by_source.remove(&source);
        } else {
            self.by_source.insert(source, (demand.compute_boards_hash(), demand));
        }
        while let Some(excess) = self.find_excess_source() {
            self.by_source.remove(&excess);
        }
        self.reset_summary();
    }

    /// Removes the demands that have not been renewed in the period that ends.
    pub fn end_period(&mut self) {
        self.update_demands(|demand| {
            (!demand.is_expiring).then(|| DeviceDemand { is_expiring: true, ..demand.clone() })
        });
    }

    pub fn renew_all(&mut self) {
        self.update_demands(|demand| Some(DeviceDemand { is_expiring: false, ..demand.clone() }));
    }

    pub fn clear(&mut self) {
        self.by_source.clear();
        self.reset_summary();
    }

    /// `update` returns equal boards, or `None` to remove the demand.
    fn update_demands(&mut self, update: impl Fn(&DeviceDemand) -> Option<DeviceDemand>) {
        let demands = self.by_source.iter();
        self.by_source = demands
            .filter_map(|(source, (hash, demand))| Some((*source, (*hash, update(demand)?))))
            .collect();
        self.reset_summary();
    }

    /// The least urgent demand of those that exceed a limit.
    fn find_excess_source(&self) -> Option<DemandSource> {
        let (mut counts, mut range_count) = ([0; 2], 0);
        for (_, demand) in self.by_source.values() {
            counts[usize::from(demand.distance > 1)] += 1;
            range_count += demand.boards.ranges().len();
        }
        let is_full = [counts[0] > MAX_DIRECT_COUNT, counts[1] > MAX_FORWARDED_COUNT];
        let candidates = self.by_source.iter().filter(|(source, (_, demand))| {
            range_count > MAX_RANGE_COUNT
                || (is_full[usize::from(demand.distance > 1)] && matches!(source, DemandSource::Device(_)))
        });
        candidates.max_by_key(|(_, (_, demand))| get_order_key(demand)).map(|(source, _)| *source)
    }

    fn reset_summary(&mut self) {
        self.summary = Arc::default();
        self.change_count += 1;
    }

    fn get_summary(&self) -> &Summary {
        self.summary.get_or_init(|| {
            let mut by_hash = BTreeMap::<u64, MergedDemand>::new();
            for (&source, &(boards_hash, ref demand)) in &self.by_source {
                let first = MergedDemand { source, boards_hash, demand: demand.clone() };
                let merged = &mut by_hash.entry(boards_hash).or_insert(first).demand;
                merged.position = merged.position.min(demand.position);
                merged.distance = merged.distance.min(demand.distance);
                merged.unmet_days = merged.unmet_days.max(demand.unmet_days);
            }
            let mut merged = Vec::from_iter(by_hash.into_values());
            merged.sort_by_key(|merged| get_order_key(&merged.demand));
            let collect_boards = |is_direct: bool| {
                let demands = merged.iter().filter(|merged| (merged.demand.distance == 1) == is_direct);
                BoardSet::union_all(demands.map(|merged| merged.demand.boards.clone()))
            };
            let direct_boards = collect_boards(true);
            Summary { all_boards: collect_boards(false).union(&direct_boards), direct_boards, merged }
        })
    }
}

fn get_order_key(demand: &DeviceDemand) -> impl Ord + use<> {
    (demand.get_rank(), std::cmp::Reverse(demand.stated_s))
}
