//! The responses that sessions are in the middle of, which repairs and joins wait for.

use std::collections::BTreeMap;

use crate::delivery::Download;
use crate::{DeviceId, DotSet, RepairDemand, Time};

#[derive(Debug, Default)]
pub struct Downloads {
    /// For each peer, its open response and the monotonic time until which more of that is expected.
    open: BTreeMap<DeviceId, (Download, u64)>,
    /// For each other archive, the entries of its open response, which become visible together.
    withheld: BTreeMap<DeviceId, DotSet>,
    /// On an archive, whether the open responses have caused a repair. Their rest probably has more conflicts, and then their repairs.
    has_caused_repair: bool,
    /// Whether a response has ended, and the visible cut has not caught up since. Its steps wait for no other response.
    has_ended_response: bool,
    /// Whether a peer has served a join, and `Replica::advance` has not run out of work since.
    has_served_join: bool,
    /// On an archive, includes the repairs that it has stored in this run and does not show.
    received_repairs: DotSet,
    /// The demands that wait for the open responses: the last for each set of peer boards.
    repair_demands: Vec<RepairDemand>,
}

impl Downloads {
    pub fn record_download(&mut self, peer: DeviceId, download: Download, timeout_ms: u64, now: Time) {
        self.open.retain(|other, (_, deadline_ms)| *other != peer && now.monotonic_ms < *deadline_ms);
        self.has_caused_repair &= download != Download::Idle;
        self.has_ended_response |= download == Download::Idle;
        if download != Download::Idle {
            self.open.insert(peer, (download, now.monotonic_ms + timeout_ms));
        } else {
            self.withheld.remove(&peer);
        }
    }

    /// Keeps `dots` out of the visible cut while the response of `peer` is open.
    pub fn withhold_entries(&mut self, peer: DeviceId, dots: DotSet) {
        self.withheld.insert(peer, dots);
    }

    /// The members of `dots` that may become visible.
    pub fn select_released(&self, dots: &DotSet, now: Time) -> DotSet {
        let is_open =
            |peer| self.open.get(peer).is_some_and(|(_, deadline_ms)| now.monotonic_ms < *deadline_ms);
        let withheld = self.withheld.iter().filter(|(peer, _)| is_open(peer));
        withheld.fold(dots.clone(), |released, (_, withheld)| released.difference(withheld))
    }

    /// Notes that an archive's boards needed a repair at once.
    pub fn record_archive_repair(&mut self) {
        self.has_caused_repair = !self.open.is_empty();
    }

    /// Whether an archive's visible cut waits until any peer's response ends. Each step before that would repeat repairs that
    /// are still to arrive (journal/decisions/move-rules.md).
    pub fn awaits_archive_repairs(&self, now: Time) -> bool {
        self.has_caused_repair && !self.has_ended_response && self.is_open(Download::Other, now)
    }

    /// Notes that the visible cut has every step that it can have.
    pub fn record_catch_up(&mut self) {
        self.has_ended_response = false;
    }

    /// Adds `dots` to the received repairs, and removes those that are `visible`.
    pub fn record_received_repairs(&mut self, dots: &DotSet, visible: &DotSet) {
        self.received_repairs = self.received_repairs.union(dots).difference(visible);
    }

    /// Whether a received repair is not `visible`.
    pub fn has_waiting_repairs(&self, visible: &DotSet) -> bool {
        !self.received_repairs.is_subset(visible)
    }

    /// Ends that wait, since an entry on the active boards has arrived outside the responses that it is for.
    pub fn release_steps(&mut self) {
        self.has_caused_repair = false;
    }

    pub fn record_repair_demand(&mut self, demand: RepairDemand) {
        self.repair_demands.retain(|other| other.peer_boards != demand.peer_boards);
        self.repair_demands.push(demand);
    }

    pub fn take_repair_demands(&mut self) -> Vec<RepairDemand> {
        std::mem::take(&mut self.repair_demands)
    }

    /// Lets joins go ahead of the open responses, while `has_served_join` is set and until those deliver more.
    pub fn release_joins(&mut self) {
        self.has_served_join = true;
        self.open.values_mut().for_each(|(download, _)| *download = Download::Other);
    }

    /// Notes that `Replica::advance` has run out of work.
    pub fn record_idle_step(&mut self) {
        self.has_served_join = false;
    }

    pub fn has_served_join(&self) -> bool {
        self.has_served_join
    }

    /// The monotonic time after `now` at which an open response times out.
    pub fn find_deadline_ms(&self, now: Time) -> Option<u64> {
        let deadlines_ms = self.open.values().map(|(_, deadline_ms)| *deadline_ms);
        deadlines_ms.filter(|deadline_ms| now.monotonic_ms < *deadline_ms).min()
    }

    /// Whether a response that is at least as urgent as `download` is still arriving.
    pub fn is_open(&self, download: Download, now: Time) -> bool {
        self.open.values().any(|(open, deadline_ms)| *open >= download && now.monotonic_ms < *deadline_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::apply_deliveries;
    use crate::state::{Piece, SnapshotCut, StagingOptions};
    use crate::{BoardId, Delivery, MemoryStore, Replica, ReplicaConfig};

    #[test]
    fn a_served_join_is_activated_although_a_catch_up_delivers_more_first() {
        let (board, now) = (BoardId::new(DeviceId(2), 1), Time::default());
        let mut replica =
            Replica::open(ReplicaConfig::new(DeviceId(1), false, 1), MemoryStore::new()).unwrap();
        replica.change_replica_set(&[board], &[]).unwrap();
        let piece = Piece { cut_id: SnapshotCut::default().compute_id(), ..Piece::default() };
        let snapshot =
            Delivery::Snapshots(SnapshotCut::default(), vec![(board, piece)], StagingOptions::default());
        let catch_up = Delivery::Download(DeviceId(0), Download::ActiveBoards);
        apply_deliveries(&mut replica, vec![catch_up.clone(), snapshot], now).unwrap();
        assert!(!replica.staging.state.active().contains(board));
        apply_deliveries(&mut replica, vec![Delivery::JoinServed, catch_up], now).unwrap();
        assert!(replica.staging.state.active().contains(board));
    }
}
