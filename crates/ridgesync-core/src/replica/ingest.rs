//! Stores what sessions deliver. Showing it is the job of `advance`.

use std::collections::BTreeMap;

use super::{Frontier, Replica};
use crate::state::{
    ArchiveTime, CustodyEvent, DirectoryEvent, FreshnessEvent, JoinRequest, LogEvent, NoticeEvent,
    RelayEvent, RemoteEvent, ReplacementEvent, RetentionEvent, TransferEvent,
};
use crate::store::{Store, StoreError, Table};
use crate::{BoardId, Cut, Delivery, DotSet, Entry, EntryRef, SignedNotice, Time};

impl<S: Store> Replica<S> {
    /// Stages `delivery`. Call [`Replica::advance`] afterwards.
    pub fn ingest(&mut self, delivery: Delivery, now: Time) -> Result<(), StoreError> {
        self.wall_s = now.wall_s;
        self.run_staged(|replica| replica.ingest_delivery(delivery, now))
    }

    fn ingest_delivery(&mut self, delivery: Delivery, now: Time) -> Result<(), StoreError> {
        if self.state.freshness().has_future_archive_time(now.wall_s) {
            self.record(FreshnessEvent::FutureTimesRemoved { wall_s: now.wall_s })?;
        }
        self.learn_archive_clock(&delivery, now.wall_s)?;
        let (state, wall_s) = (&self.state, now.wall_s);
        match delivery {
            Delivery::Entries(entries) => {
                let is_news = |entry: &Entry| {
                    !state.whole().contains(entry.dot)
                        && state.replica_set().active_filter().is_touched_by(entry.as_ref())
                };
                if self.downloads.delays_steps(now) && entries.iter().any(is_news) {
                    self.downloads.release_steps();
                }
                let admitted = self.admit_entries(entries)?;
                self.store_entries(admitted)
            }
            Delivery::NeededEntries(entries) => self.store_entries(entries),
            Delivery::Recovered(entries) => self.recover_entries(entries),
            Delivery::Coverage { scope, mut dots, removal_count } => {
                if removal_count != self.store.get_removal_count() {
                    dots = dots.difference(state.log().removed());
                }
                if dots.is_subset(state.whole()) {
                    Ok(())
                } else {
                    self.record(LogEvent::Covered(scope, dots))
                }
            }
            Delivery::Cut(mut known) => {
                // The heads can include this device's own dependencies, whose stamps the peer did not read.
                known
                    .summary
                    .iter_mut()
                    .for_each(|summary| summary.stamp = summary.stamp.max(state.counters().latest_stamp()));
                self.record(RemoteEvent::CutLearned(known))
            }
            Delivery::TransferStarted(_) if state.role().is_archive() => Ok(()),
            Delivery::TransferStarted(mut transfer) => {
                transfer.archive_time =
                    transfer.archive_time.map(|archive_time| limit_archive_time(archive_time, wall_s));
                self.record(TransferEvent::Started(transfer))
            }
            Delivery::TransferPiece { transfer_id, start, piece } => {
                self.stage_transfer_piece(transfer_id, &start, piece)
            }
            Delivery::ArchiveTime(archive_time, cut)
                if !state.accepts_archive_time(limit_archive_time(archive_time, wall_s), &cut) =>
            {
                Ok(())
            }
            Delivery::ArchiveTime(archive_time, cut) => {
                self.record(FreshnessEvent::ArchiveTimeLearned(limit_archive_time(archive_time, wall_s), cut))
            }
            Delivery::StampBounds(stated) => self.learn_bounds(&stated),
            Delivery::KnownDots(dots) => self.record(RemoteEvent::DotsLearned(dots)),
            Delivery::Archived(cut) => self.learn_archived(&cut),
            Delivery::Pinned(dots) => self.pin_entries(&dots.difference(state.archived())),
            Delivery::CopiesAssigned(dots) => self.pin_entries(&dots),
            Delivery::CopyHolder(device, _) if state.notices().is_revoked(device) => Ok(()),
            Delivery::CopyHolder(device, dots) => self.record(CustodyEvent::CopiesAssigned(device, dots)),
            Delivery::PeerNames(boards) => self.record(DirectoryEvent::NamesShared(boards)),
            Delivery::SharedBoards(boards) => {
                self.state.mark_shared(&boards);
                Ok(())
            }
            Delivery::PeerStores(dots) => self.learn_forwarded(&dots),
            Delivery::StoredUpstream(dots) => self.record(CustodyEvent::StoredUpstream(dots)),
            Delivery::Snapshots(origin, pieces, options) => self.stage_snapshots(origin, pieces, options),
            Delivery::Stale(cut)
                if cut.is_subset(&state.replacements().get_min_cut().union(state.visible())) =>
            {
                Ok(())
            }
            Delivery::Stale(cut) => self.record(ReplacementEvent::FoundStale(Cut::find_within(cut))),
            Delivery::ForeignWrites(writes) => match writes.difference(state.remote().foreign_writes()) {
                added if added.dots.is_empty() || state.role().is_archive() => Ok(()),
                added => self.record(RemoteEvent::ForeignWritesLearned(added)),
            },
            Delivery::SnapshotRejected(entry_count) => {
                self.state.record_rejected_snapshot(entry_count);
                Ok(())
            }
            Delivery::Expired(cut) => self.record(RetentionEvent::ExpiryLearned(Cut::find_within(cut))),
            Delivery::Download(peer, download) => {
                self.downloads.record_download(peer, download, now);
                Ok(())
            }
            Delivery::JoinServed => {
                self.downloads.release_joins();
                Ok(())
            }
            Delivery::Names(names) => self.learn_names(names),
            Delivery::Labels(labels) => self.learn_labels(labels),
            Delivery::Notices(notices) => {
                let is_new = |signed: &SignedNotice| {
                    signed.notice.is_valid() && !state.notices().all().contains_key(&signed.notice)
                };
                let (orders, reports): (Vec<_>, Vec<_>) =
                    notices.into_iter().filter(is_new).partition(|signed| signed.notice.is_order());
                orders.into_iter().try_for_each(|signed| self.learn_order(signed))?;
                self.learn_duplicates(reports.into_iter().map(|signed| signed.notice).collect())
            }
            Delivery::Neighbors(boards) if state.relay().neighborhood().is_known(&boards) => Ok(()),
            Delivery::Neighbors(boards) => {
                let boards = boards.map(|boards| {
                    state.relay().neighborhood().restrict_boards(&boards, state.directory().boards())
                });
                self.record(RelayEvent::NeighborsLearned(boards, wall_s))
            }
            Delivery::ArchiveHopCount(hop_count) => {
                self.record(FreshnessEvent::ArchiveHopCountLearned(hop_count))
            }
            Delivery::JoinRequest(request) => self.learn_request(request, wall_s),
            Delivery::RefillRequest(_, _) if state.role().is_archive() => Ok(()),
            Delivery::RefillRequest(archive, request) => {
                self.record(RelayEvent::RefillRequested(archive, request))?;
                self.recount_undelivered_bytes()
            }
            Delivery::Met { peer, is_archive } => {
                // The archive has not been able to replace every board, so the gateway joins each on its own.
                if is_archive && self.state.is_stale_gateway() {
                    self.drop_gateway_boards()?;
                }
                self.publish_refill_request(wall_s)?;
                self.publish_lost_entries(now)?;
                self.join_unserved_boards(now)?;
                self.record(FreshnessEvent::Met { peer, is_archive, wall_s })
            }
            Delivery::Report(report, profile) => self.learn_report(report, profile, wall_s),
            Delivery::ReportConfirmed { report, is_archive, has_profile } => {
                self.confirm_report(&report, is_archive, has_profile)
            }
            Delivery::Alerts(delivery) => self.ingest_alerts(delivery, now),
            Delivery::Cache(key, value) => self.store.put_value(Table::Baselines, &key, value.as_deref()),
            Delivery::Damaged(range) => {
                self.damaged.push(range);
                self.forget_damaged_entries()
            }
        }
    }

    /// Keeps the new whole entries that touch the replica set or fit in the relay budget.
    fn admit_entries(&mut self, mut entries: Vec<Entry>) -> Result<Vec<Entry>, StoreError> {
        entries.retain(|entry| {
            entry.as_ref().is_whole() && !self.state.notices().precedes_write_off(entry.as_ref())
        });
        let total_bytes: u64 = entries.iter().map(|entry| entry.as_ref().count_stored_bytes()).sum();
        if total_bytes <= self.state.budget().count_free_relay_bytes() {
            return Ok(entries);
        }
        entries.retain(|entry| !self.state.whole().contains(entry.dot));
        self.state.remove_oversized_entries(&mut entries);
        let foreign_bytes =
            entries.iter().map(|entry| self.state.budget().count_foreign_bytes(entry.as_ref())).sum();
        if foreign_bytes > self.state.budget().count_free_relay_bytes() {
            self.free_relay_budget(foreign_bytes)?;
            let (state, dots) = (&self.state, entries.iter().map(|entry| entry.dot).collect::<DotSet>());
            let refill = state.relay().neighborhood().collect_refill_dots(state.device());
            let delivered = state.archived().difference(&refill).union(state.custody().upstream_dots());
            let is_displacing =
                foreign_bytes > state.budget().count_free_relay_bytes() && !dots.is_subset(&delivered);
            if is_displacing {
                self.forget_relay_data(&state.budget().collect_displaceable_dots())?;
                // Entries that no archive has go first, and displace those of a refill.
                let stored = delivered.union(&refill);
                entries.sort_by_key(|entry| (delivered.contains(entry.dot), refill.contains(entry.dot)));
                let new = entries.iter().take_while(|entry| !stored.contains(entry.dot));
                self.evict_refill_entries(
                    new.map(|entry| self.state.budget().count_foreign_bytes(entry.as_ref())).sum(),
                )?;
            }
            let (state, mut relay_bytes) = (&self.state, self.state.budget().count_relay_bytes());
            let mut undelivered_bytes = 0;
            entries.retain(|entry| {
                let (byte_count, is_delivered) =
                    (state.budget().count_foreign_bytes(entry.as_ref()), delivered.contains(entry.dot));
                // Cached boards and snapshots give way to an entry that an archive lacks.
                let displaced_bytes = if is_delivered { 0 } else { state.relay().cached_bytes() };
                relay_bytes += byte_count;
                let fits = relay_bytes - displaced_bytes <= self.config.relay_budget_bytes;
                undelivered_bytes += if fits && !is_delivered { byte_count } else { 0 };
                fits || byte_count == 0
            });
            if is_displacing {
                self.measure_undelivered_bytes()?;
                self.state
                    .record_undelivered_bytes(self.state.relay().undelivered_bytes() + undelivered_bytes);
            }
        }
        Ok(entries)
    }

    /// Adds `entries` to the log. A whole entry replaces a trimmed one, and trimmed ones are merged.
    pub(super) fn store_entries(&mut self, mut entries: Vec<Entry>) -> Result<(), StoreError> {
        self.replace_written_off(&mut entries);
        entries.sort_unstable_by_key(|entry| (entry.dot, !entry.as_ref().is_whole()));
        entries.dedup_by(|later, earlier| {
            let is_duplicate = later.dot == earlier.dot;
            if is_duplicate {
                merge_slices(earlier, later.as_ref());
            }
            is_duplicate
        });
        let state = &self.state;
        let dots = entries.iter().map(|entry| entry.dot).collect::<DotSet>();
        let new_dots = dots.difference(state.whole());
        if new_dots != dots {
            entries.retain(|entry| new_dots.contains(entry.dot));
        }
        if entries.is_empty() {
            return Ok(());
        }
        let (mut replaced_bytes, mut has_changed_slice) = (0, false);
        self.store.scan_dots(&state.log().coverage().select_dots(&new_dots), &mut |stored| {
            if let Ok(index) = entries.binary_search_by_key(&stored.dot, |entry| entry.dot) {
                replaced_bytes += state.budget().count_foreign_bytes(stored);
                merge_slices(&mut entries[index], stored);
                has_changed_slice |= !has_slices(entries[index].as_ref(), stored);
            }
        })?;
        let added_bytes: u64 =
            entries.iter().map(|entry| state.budget().count_foreign_bytes(entry.as_ref())).sum();
        self.store.put_entries(&entries)?;
        self.index_requests(&entries)?;
        self.learn_board_updates(&entries)?;
        self.state.extend_backlog(&entries);
        self.state.record_stored_bytes(&new_dots, added_bytes, replaced_bytes);
        let whole: DotSet =
            entries.iter().filter(|entry| entry.as_ref().is_whole()).map(|entry| entry.dot).collect();
        if !whole.is_empty() {
            self.record(LogEvent::Stored(whole))?;
        }
        // Only one of the two copies was translated. The journal and a prepared step refer to the former slices.
        if has_changed_slice {
            self.frontier = Frontier::default();
            self.write_save_point()?;
        }
        self.find_duplicates(&entries)
    }

    fn learn_archived(&mut self, cut: &DotSet) -> Result<(), StoreError> {
        let added = cut.difference(self.state.archived());
        if added.is_empty() {
            return Ok(());
        }
        if self.state.counters().custody_bytes() > 0 {
            let released_bytes = self.sum_foreign_bytes(&added.intersection(self.state.visible()))?;
            self.state.release_custody_bytes(released_bytes);
        }
        self.record(CustodyEvent::Archived(added.clone()))?;
        self.cover_private_boards(&added)?;
        self.recount_undelivered_bytes()?;
        self.learn_forwarded(cut)
    }

    fn learn_forwarded(&mut self, stored: &DotSet) -> Result<(), StoreError> {
        self.state
            .custody()
            .find_forwarded(stored)
            .map_or(Ok(()), |dot| self.record(CustodyEvent::Forwarded(dot)))
    }

    fn learn_order(&mut self, signed: SignedNotice) -> Result<(), StoreError> {
        self.record(NoticeEvent::Learned(signed))?;
        self.apply_write_offs().map(drop)
    }

    fn learn_request(&mut self, mut request: JoinRequest, wall_s: u64) -> Result<(), StoreError> {
        let boards = self
            .state
            .relay()
            .neighborhood()
            .restrict_boards(&request.boards, self.state.directory().boards());
        // An empty set would close the request.
        if !boards.is_empty() {
            (request.snapshot_boards, request.boards) =
                (request.snapshot_boards.intersection(&boards), boards);
        }
        // A device with an emptied disk or a corrected clock can issue a lower version than that of its last request.
        if let Some((known, _)) = self.state.relay().neighborhood().requests.get(&request.device)
            && request.is_from_requester()
            && (&known.boards, &known.snapshot_boards) != (&request.boards, &request.snapshot_boards)
        {
            request.version = request.version.max(known.version.successor());
        }
        request.count_hop(wall_s);
        if request.device == self.state.device()
            || !self.state.relay().neighborhood().accepts_request(&request)
        {
            return Ok(());
        }
        self.record(RelayEvent::JoinRequested { request, wall_s })
    }
}

/// A time from a clock that is ahead would make the boards look fresh for as long as its error.
fn limit_archive_time(archive_time: ArchiveTime, wall_s: u64) -> ArchiveTime {
    ArchiveTime { time_s: archive_time.time_s.min(wall_s), ..archive_time }
}

/// Whether `entry` has each slice of `other`, byte for byte. Both list them ascending by board.
fn has_slices(entry: EntryRef<'_>, other: EntryRef<'_>) -> bool {
    let mut slices = entry.slices();
    other.slices().all(|slice| slices.any(|own| own == slice))
}

/// Adds to `entry`, unless it is whole, the slices that only `other` has.
fn merge_slices(entry: &mut Entry, other: EntryRef<'_>) {
    if !entry.as_ref().is_whole() {
        let slices: BTreeMap<BoardId, &[u8]> = other.slices().chain(entry.as_ref().slices()).collect();
        // A release before 0.6 has trimmed entries without their tags.
        let tagged =
            if other.list_tags().next().is_some() && !other.is_whole() { other } else { entry.as_ref() };
        *entry = tagged.with_slices(slices);
    }
}
