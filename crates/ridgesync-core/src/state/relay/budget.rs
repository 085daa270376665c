//! What counts against the relay budget, and how much of it each kind of relay data may take.
//!
//! In descending priority, the kinds are entries on their way to an archive, bundles for blocked tablets, boards and
//! snapshots for other devices, and archived history. A request for one kind is limited only by the kinds above it (journal/decisions/relay-budget.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::state::{FallbackRequest, State};
use crate::{BoardId, BoardSet, Cut, DeviceId, DotSet, EntryRef};

/// Snapshots are in memory, so a tablet carries at most this many bytes of them, whatever its relay budget.
const MAX_CARRIED_BYTES: u64 = 32 << 20;

/// The rules that share the relay budget. They only read the state.
#[derive(Clone, Copy)]
pub(crate) struct RelayBudget<'a> {
    state: &'a State,
}

impl State {
    pub fn budget(&self) -> RelayBudget<'_> {
        RelayBudget { state: self }
    }
}

impl RelayBudget<'_> {
    /// The members of `dots` that this device has neither committed nor pinned, and does not carry to an archive that has
    /// lost them.
    pub fn select_foreign_dots(&self, dots: &DotSet) -> DotSet {
        let kept = self.state.custody.pinned_dots().union(&self.collect_carried_refill_dots());
        dots.filter_devices(|device| device != self.state.device).difference(&kept)
    }

    /// The entries that an archive asks for and the log holds whole. A trimmed one is of no use to an archive.
    pub fn collect_carried_refill_dots(&self) -> DotSet {
        self.state
            .relay
            .neighborhood()
            .collect_refill_dots(self.state.device)
            .intersection(self.state.whole())
    }

    /// What `entry` adds to `foreign_bytes`.
    pub fn count_foreign_bytes(&self, entry: EntryRef<'_>) -> u64 {
        let is_foreign = !self.state.role.is_archive()
            && entry.dot.writer.device() != self.state.device
            && !self.state.custody.pinned_dots().contains(entry.dot)
            && !self.state.notices.applied_write_offs().contains(entry.dot)
            && (self.state.role.is_gateway()
                || !entry.slices().any(|(board, _)| {
                    self.state.replica_set.active_filter().contains(board)
                        || self.state.joining().contains(board)
                }));
        if is_foreign { entry.count_stored_bytes() } else { 0 }
    }

    /// The bytes that count against the relay budget.
    pub fn count_relay_bytes(&self) -> u64 {
        self.state.counters.foreign_bytes().saturating_sub(self.state.counters.custody_bytes())
            + self.count_displaceable_bytes()
    }

    /// The cached boards and the relayed flows, which give way to an entry that an archive lacks.
    pub fn count_displaceable_bytes(&self) -> u64 {
        self.state.relay.cached_bytes()
            + self.state.relay.fallback().count_flow_bytes(self.state.device, false)
    }

    /// The most bytes of one flow that this device relays. All open requests get the same.
    pub fn get_flow_share(&self) -> u32 {
        let requests = self.state.relay.fallback().requests().iter();
        let open =
            requests.filter(|(device, request)| **device != self.state.device && request.need.is_some());
        let max_bytes = if self.state.role.is_archive() { 0 } else { self.count_unreserved_bytes() };
        (max_bytes.min(MAX_CARRIED_BYTES) / open.count().max(1) as u64) as u32
    }

    /// The offset below which this device takes the bytes of a bundle for `requester`.
    pub fn get_max_flow_end(&self, requester: DeviceId) -> u32 {
        match self.state.relay.fallback().requests().get(&requester) {
            Some(request) if request.need.is_none() => 0,
            Some(_) if requester == self.state.device => u32::MAX,
            Some(request) => request.version.get_acked_length().saturating_add(self.get_flow_share()),
            None => 0,
        }
    }

    /// The room for the rest of each bundle that this device relays. A snapshot that took it would soon be displaced.
    fn count_reserved_flow_bytes(&self) -> u64 {
        let (fallback, device, share) =
            (self.state.relay.fallback(), self.state.device, self.get_flow_share());
        let count_bytes = |(&requester, request): (&DeviceId, &FallbackRequest)| {
            let (bundle, _) = fallback.get_position(requester)?;
            let length = bundle.length.saturating_sub(request.version.get_acked_length());
            (requester != device && bundle.source != device).then_some(u64::from(length.min(share)))
        };
        fallback.requests().iter().filter_map(count_bytes).sum()
    }

    /// The part of the budget that entries on their way to an archive neither use nor have in reserve.
    fn count_unreserved_bytes(&self) -> u64 {
        let excluded_bytes = self.get_relay_reserve_bytes().max(self.state.relay.undelivered_bytes());
        self.state.settings.relay_budget_bytes.saturating_sub(excluded_bytes)
    }

    /// The unused part of the relay budget.
    pub fn count_free_relay_bytes(&self) -> u64 {
        if self.state.role.is_archive() {
            u64::MAX
        } else {
            self.state.settings.relay_budget_bytes.saturating_sub(self.count_relay_bytes())
        }
    }

    /// The unarchived entries that the log holds and the boards do not show.
    pub fn collect_unarchived_relay_dots(&self) -> DotSet {
        self.state.whole().difference(self.state.visible()).difference(self.state.archived())
    }

    /// The cuts up to which history is evicted, roughly ascending. After the last retention checkpoint, each is the latest
    /// known cut that leaves half of the entries that the one before left, or else the next known cut. So what has just
    /// arrived can still be passed on. The cuts of the oldest and the latest carried snapshot are among them, since it is of
    /// no use without the history that follows it. The last is `evictable`.
    pub fn list_eviction_cuts(&self, evictable: Cut) -> Vec<Cut> {
        let mut cuts = vec![self.state.retention.relay_floor().meet(&evictable)];
        cuts.extend(self.state.retention.checkpoints().iter().map(|(_, cut)| cut.clone()));
        let start = cuts[0].join(&cuts[cuts.len() - 1]);
        // Known cuts are in the order of their arrival, in which the end of a catch-up can precede the steps to it.
        let history = evictable.difference(&start);
        let known = self.state.remote.cuts().iter().map(|known| &known.cut);
        let by_kept_count: BTreeMap<u64, &Cut> = known
            .map(|cut| (history.difference(cut).count_dots(), cut))
            .filter(|(count, _)| *count > 0)
            .collect();
        let mut previous_count = history.count_dots();
        while let Some((&kept_count, cut)) =
            (by_kept_count.range(previous_count.div_ceil(2)..previous_count).next())
                .or_else(|| by_kept_count.range(..previous_count).next_back())
        {
            previous_count = kept_count;
            cuts.push(cut.meet(&evictable));
        }
        let carried = self.collect_cached_boards();
        let list_carried_cuts =
            || self.state.snapshots.list_staged_cuts(&carried).map(|cut| cut.meet(&evictable));
        let count_dots = |cut: &Cut| cut.count_dots();
        for carried_cut in
            [list_carried_cuts().min_by_key(count_dots), list_carried_cuts().max_by_key(count_dots)]
                .into_iter()
                .flatten()
        {
            let index = cuts.iter().position(|cut| !cut.is_subset(&carried_cut)).unwrap_or(cuts.len());
            cuts.insert(index, carried_cut);
        }
        cuts.push(evictable);
        cuts
    }

    /// The bytes that the history of other tablets' boards may take. Older history is evicted for it.
    pub fn count_claimable_bytes(&self) -> u64 {
        let can_evict = self.state.retention.has_history_within(&self.state.find_evictable())
            || !self.state.archived().is_subset(self.state.visible());
        self.count_free_relay_bytes().max(if can_evict { self.get_relay_reserve_bytes() } else { 0 })
    }

    /// The relay data that gives way to entries that are not upstream: it may be waiting at an archive for those.
    pub fn collect_displaceable_dots(&self) -> DotSet {
        self.state.custody.upstream_dots().intersection(&self.collect_unarchived_relay_dots())
    }

    /// The most bytes of boards and snapshots for other devices. Archived relay data makes room for them.
    pub fn get_max_cached_bytes(&self) -> u64 {
        let max_bytes = self.count_unreserved_bytes().saturating_sub(self.count_reserved_flow_bytes());
        if self.state.role.is_gateway() { max_bytes } else { max_bytes.min(MAX_CARRIED_BYTES) }
    }

    /// The boards that this device keeps only for others, as active boards or as snapshots.
    pub fn collect_cached_boards(&self) -> BoardSet {
        let staged = self.state.snapshots.get_staged_boards();
        if self.state.role.is_gateway() {
            staged.union(self.state.active())
        } else {
            staged.difference(self.state.active()).difference(self.state.joining())
        }
    }

    /// The cached boards that exceed their limit: first those that no device waits for, then the oldest, then the largest.
    pub fn select_excess_boards(&self) -> BoardSet {
        let mut excess_bytes = self.state.relay.cached_bytes().saturating_sub(self.get_max_cached_bytes());
        if excess_bytes == 0 {
            return BoardSet::default();
        }
        let requested = self.state.relay.neighborhood().collect_awaited_boards();
        let entry_counts: BTreeMap<u64, u64> = self
            .state
            .snapshots
            .cuts()
            .iter()
            .map(|(id, snapshot_cut)| (*id, self.count_archived_dots(&snapshot_cut.cut)))
            .collect();
        let active_entry_count = if self.state.is_stale_gateway() {
            self.count_archived_dots(self.state.visible())
        } else {
            u64::MAX
        };
        let mut ranked: Vec<BoardId> = self.collect_cached_boards().iter().collect();
        ranked.sort_by_cached_key(|&board| {
            let staged = self.state.snapshots.staged().get(&board);
            let entry_count = staged.map_or(active_entry_count, |pieces| entry_counts[&pieces[0].cut_id]);
            (requested.contains(board), entry_count, Reverse(self.count_cached_bytes(board)))
        });
        let is_excess = |board: &BoardId| {
            let remaining_bytes = excess_bytes.saturating_sub(self.count_cached_bytes(*board));
            std::mem::replace(&mut excess_bytes, remaining_bytes) > 0
        };
        ranked.into_iter().take_while(is_excess).collect()
    }

    /// How recent a state at `cut` is. Unarchived entries do not count, since a stale holder adds its own to an old cut.
    pub fn count_archived_dots(&self, cut: &DotSet) -> u64 {
        cut.intersection(self.state.archived()).count_dots()
    }

    /// The memory of the cached `board`.
    fn count_cached_bytes(&self, board: BoardId) -> u64 {
        let pieces =
            self.state.snapshots.staged().get(&board).into_iter().flatten().map(|piece| &piece.slots);
        pieces.chain(self.state.boards().get(&board)).map(|slots| slots.count_bytes()).sum()
    }

    /// The bytes for snapshots of `boards` from a peer that shows `peer_visible`. Those that a device waits for displace
    /// the boards that none waits for, and outdated or rejected snapshots and a stale gateway's boards unless the peer is
    /// as far behind.
    pub fn count_claimable_snapshot_bytes(&self, boards: &BoardSet, peer_visible: &DotSet) -> u64 {
        let requested = self.state.relay.neighborhood().collect_awaited_boards();
        let mut kept = self.collect_cached_boards().difference(boards);
        if boards.is_subset(&requested) {
            kept = kept.intersection(&requested);
            if self.state.retention.find_recent_cut().is_subset(peer_visible) {
                kept = kept.difference(&self.state.snapshot_needs().find_outdated_snapshots(&kept));
            }
            if Some(self.count_archived_dots(peer_visible))
                > self.state.snapshot_needs().count_rejected_entries()
            {
                kept = kept.difference(&self.state.snapshot_needs().find_rejected_snapshots(&kept));
            }
            if self.state.is_stale_gateway() && self.state.replacements.get_min_cut().is_subset(peer_visible)
            {
                kept = kept
                    .difference(&self.state.active().difference(self.state.snapshots.get_staged_boards()));
            }
        }
        self.get_max_cached_bytes()
            .saturating_sub(kept.iter().map(|board| self.count_cached_bytes(board)).sum())
    }

    /// Archived entries outside the neighborhood leave this much of the budget to more urgent relay data.
    pub fn get_relay_reserve_bytes(&self) -> u64 {
        self.state.settings.relay_budget_bytes / 4
    }

    /// The part of the relay budget that the least urgent relay data may still take.
    pub fn count_spare_relay_bytes(&self) -> u64 {
        let max_disk_bytes = self.state.relay.max_disk_bytes;
        let disk_bytes =
            max_disk_bytes.map_or(u64::MAX, |max_bytes| max_bytes.saturating_sub(self.count_relay_bytes()));
        self.count_free_relay_bytes().saturating_sub(self.get_relay_reserve_bytes()).min(disk_bytes)
    }

    /// Whether the relay budget or the disk has no room for further history.
    pub fn lacks_room_for_history(&self) -> bool {
        !self.state.role.is_archive() && self.count_spare_relay_bytes() == 0
    }

    /// Whether the store exceeds the relay budget. That bounds the history of the active boards, which is no relay data.
    pub fn has_oversized_store(&self) -> bool {
        !self.state.role.is_archive() && self.state.relay.store_bytes > self.state.settings.relay_budget_bytes
    }
}
