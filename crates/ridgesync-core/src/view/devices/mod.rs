//! An archive's view of the fleet: each device's last contact, and who shows a transaction.

mod task_locations;

use serde::{Deserialize, Serialize};

use self::task_locations::{find_carrying_entries, locate_tasks};
use crate::state::arrivals::{Arrival, Runs, find_arrival, load_row};
use crate::state::{ArchiveTime, Profile, Report};
use crate::store::peer_cache::CacheKey;
use crate::store::{StoreError, StoreReader};
use crate::types::serialization::compute_hash;
use crate::{BoardId, BoardSet, Delivery, DeviceId, Dot, View};

/// What is known of another device. `None` means unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceContact {
    /// The device.
    pub device: DeviceId,
    /// The release that it runs.
    pub release: Option<String>,
    /// When it last met this device or a relay, in Unix seconds.
    pub last_contact_s: u64,
    /// The relays through which that is known, from the device outward.
    pub path: Vec<DeviceId>,
    /// The Unix time up to which its boards had everything that an archive had.
    pub current_as_of_s: Option<u64>,
    /// Its active boards.
    pub board_count: Option<u64>,
}

/// The devices that have reported storing a board of a transaction, or one that has its task now. Each list is ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holders {
    /// Those that are known to show it.
    pub shown: Vec<DeviceId>,
    /// The others, which may show it or not.
    pub unconfirmed: Vec<DeviceId>,
    /// The id of each of its tasks that is not deleted, and the board that has it now.
    pub tasks: Vec<(String, BoardId)>,
}

impl View {
    /// The name in the last report of `device` that has reached this one.
    pub fn get_device_name(&self, device: DeviceId) -> Option<&str> {
        Some(&self.0.freshness().reports().get(&device)?.profile.as_ref()?.name)
    }

    /// The active boards in the last profile of `device` that has reached this one.
    pub fn list_reported_boards(
        &self,
        store: &dyn StoreReader,
        device: DeviceId,
    ) -> Result<Option<Vec<BoardId>>, StoreError> {
        let profile = self.0.freshness().reports().get(&device).and_then(|stored| stored.profile.as_ref());
        let boards: BoardSet = load_row(store, CacheKey::ReportedBoards(device))?;
        // A damaged row reads as empty.
        Ok(profile
            .filter(|profile| profile.board_count == boards.len() as u64)
            .map(|_| boards.iter().collect()))
    }

    /// For preparing a fleet without its meetings: the report of a `device` that stores `boards`, and has all that this
    /// device shows at `contact_s`.
    pub fn create_report(
        &self,
        device: DeviceId,
        name: String,
        boards: BoardSet,
        contact_s: u64,
    ) -> Delivery {
        let profile = Profile { name, release: env!("CARGO_PKG_VERSION").to_owned(), boards };
        let archive_time = ArchiveTime {
            archive: self.0.device(),
            run: self.0.settings().run,
            time_s: contact_s,
            entry_count: self.0.visible().count_dots(),
            disconnected_s: 0,
        };
        let profile_hash = compute_hash(&profile) as u32;
        Delivery::Report(
            Report {
                device,
                contact_s,
                path: Vec::new(),
                archive_time: Some(archive_time),
                profile_hash,
                last_commit: None,
                grant_hash: 0,
            },
            Some(profile),
        )
    }

    /// The devices that this one has met or has a report of, ascending.
    pub fn list_contacts(&self) -> Vec<DeviceContact> {
        let state = &self.0;
        let reported = state.freshness().reports().values().map(|stored| {
            let (report, profile) =
                (&stored.report, stored.profile.as_ref().filter(|_| stored.has_profile()));
            DeviceContact {
                device: report.device,
                release: profile.map(|profile| profile.release.clone()),
                last_contact_s: report.contact_s,
                path: report.path.clone(),
                current_as_of_s: report.archive_time.and_then(ArchiveTime::get_shown_time_s),
                board_count: profile.map(|profile| profile.board_count),
            }
        });
        let mut contacts: std::collections::BTreeMap<_, _> =
            reported.map(|contact| (contact.device, contact)).collect();
        for (&device, &(met_s, _)) in state.freshness().meetings() {
            let unknown = DeviceContact {
                device,
                release: None,
                last_contact_s: met_s,
                path: Vec::new(),
                current_as_of_s: None,
                board_count: None,
            };
            let contact = contacts.entry(device).or_insert(unknown);
            if met_s > contact.last_contact_s {
                (contact.last_contact_s, contact.path) = (met_s, Vec::new());
            }
        }
        contacts.into_values().collect()
    }

    /// The other archives that this device has met and that are not revoked, each with the time of the last meeting.
    pub fn list_met_archives(&self) -> impl Iterator<Item = (DeviceId, u64)> {
        let archives = self
            .0
            .freshness()
            .meetings()
            .iter()
            .filter(|(device, (_, is_archive))| *is_archive && !self.is_revoked(**device));
        archives.map(|(&device, &(met_s, _))| (device, met_s))
    }

    /// The holders of `transaction` on an archive, or `None` if it does not show that transaction.
    ///
    /// A holder is known to show it if its boards have everything that this archive had after the transaction's arrival.
    /// The author can also have reported showing it. Where a task has moved since, they must
    /// also have what brought it and its values there.
    pub fn list_holders(
        &self,
        store: &dyn StoreReader,
        transaction: Dot,
    ) -> Result<Option<Holders>, StoreError> {
        self.list_board_holders(store, transaction, None)
    }

    /// Like [`View::list_holders`]. With `board`, it lists only the holders of that board, and of its tasks.
    pub fn list_board_holders(
        &self,
        store: &dyn StoreReader,
        transaction: Dot,
        board: Option<BoardId>,
    ) -> Result<Option<Holders>, StoreError> {
        if self.0.notices().applied_write_offs().contains(transaction)
            && let reissue = self.0.notices().compute_reissued_dots().get_dot(transaction)
            && self.0.visible().contains(reissue)
        {
            return self.list_board_holders(store, reissue, board);
        }
        let transaction = self.0.find_counted_copy(transaction);
        let is_selected = |other: &BoardId| board.is_none_or(|board| board == *other);
        let (state, mut entry) = (&self.0, None);
        if state.visible().contains(transaction) {
            store.scan_dots(&[transaction].into_iter().collect(), &mut |stored| {
                entry = Some(stored.to_entry())
            })?;
        }
        let Some(entry) = entry else { return Ok(None) };
        let mut tasks = locate_tasks(state, entry.as_ref());
        tasks.retain(|task| is_selected(&task.written_board) || is_selected(&task.board));
        let written_boards = entry.as_ref().slices().map(|(board, _)| board).filter(is_selected);
        let touched: BoardSet = written_boards.chain(tasks.iter().map(|task| task.board)).collect();
        // What a holder of each board needs besides the transaction. `None` confirms nobody.
        let unrepaired = tasks.iter().filter(|task| task.has_moved && task.awaits_repair);
        let mut required_arrivals = Vec::from_iter(unrepaired.map(|task| (task.board, None)));
        for (board, dot) in find_carrying_entries(state, store, transaction, &tasks)? {
            required_arrivals.push((board, find_arrival(store, dot)?));
        }
        let (arrival, mut holders) = (find_arrival(store, transaction)?, Holders::default());
        let runs = Runs::load(store, state.settings().run)?;
        for (&device, stored) in
            state.freshness().reports().iter().filter(|(device, _)| !self.is_revoked(**device))
        {
            let boards: BoardSet = load_row(store, CacheKey::ReportedBoards(device))?;
            // The row is damaged, so the device may store any board until its next report.
            if stored.profile.as_ref().is_some_and(|profile| profile.board_count != boards.len() as u64) {
                holders.unconfirmed.push(device);
                continue;
            }
            let held = boards.intersection(&touched);
            if held.is_empty() {
                continue;
            } else if held.iter().all(|board| self.is_forbidden_on(board, &stored.report)) {
                holders.unconfirmed.push(device);
                continue;
            }
            let archive_time = stored
                .report
                .archive_time
                .filter(|archive_time| archive_time.archive == state.device() && stored.has_profile());
            let entry_count = archive_time.map_or(0, |time| runs.count_common_entries(time));
            let has_entry =
                |arrival: Option<Arrival>| arrival.is_some_and(|arrival| arrival.entry_count <= entry_count);
            let mut required = required_arrivals.iter().filter(|(board, _)| boards.contains(*board));
            // Only an archive time proves the moves of others.
            let is_shown_by_author = stored.report.has_own_entry(transaction)
                && !tasks.iter().any(|task| task.has_moved && boards.contains(task.board));
            let is_shown = is_shown_by_author
                || (has_entry(arrival) && required.all(|&(_, arrival)| has_entry(arrival)));
            if is_shown { &mut holders.shown } else { &mut holders.unconfirmed }.push(device);
        }
        holders.tasks = tasks.iter().map(|task| (task.slot.id().to_owned(), task.board)).collect();
        Ok(Some(holders))
    }
}
