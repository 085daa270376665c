//! An archive's view of the fleet: each device's last contact, and who shows a transaction.

use serde::{Deserialize, Serialize};

use crate::arrivals::{find_arrival, load_row};
use crate::peer_cache::CacheKey;
use crate::serialization::compute_hash;
use crate::state::{Age, Profile, Report};
use crate::store::{StoreError, StoreReader};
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

/// The devices that have reported storing a board of a transaction. Each list is ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holders {
    /// Those that are known to show it.
    pub shown: Vec<DeviceId>,
    /// The others, which may show it or not.
    pub unconfirmed: Vec<DeviceId>,
}

impl View {
    /// The name in the last report of `device` that has reached this one.
    pub fn get_device_name(&self, device: DeviceId) -> Option<&str> {
        Some(&self.0.reports.get(&device)?.profile.as_ref()?.name)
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
        let age = Age { archive: self.0.device, time_s: contact_s, entry_count: self.0.visible.count_dots() };
        let profile_hash = compute_hash(&profile) as u32;
        Delivery::Report(
            Report { device, contact_s, path: Vec::new(), age: Some(age), profile_hash },
            Some(profile),
        )
    }

    /// The devices that this one has met or has a report of, ascending.
    pub fn list_contacts(&self) -> Vec<DeviceContact> {
        let state = &self.0;
        let reported = state.reports.values().map(|stored| {
            let (report, profile) =
                (&stored.report, stored.profile.as_ref().filter(|_| stored.has_profile()));
            DeviceContact {
                device: report.device,
                release: profile.map(|profile| profile.release.clone()),
                last_contact_s: report.contact_s,
                path: report.path.clone(),
                current_as_of_s: report.age.and_then(Age::get_shown_time_s),
                board_count: profile.map(|profile| profile.board_count),
            }
        });
        let mut contacts: std::collections::BTreeMap<_, _> =
            reported.map(|contact| (contact.device, contact)).collect();
        for (&device, &(met_s, _)) in &state.meetings {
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

    /// The holders of `transaction` on an archive, or `None` if it does not show that transaction.
    ///
    /// A holder is known to show it if it is the author, or if its boards have everything that this archive had after
    /// the transaction's arrival.
    pub fn list_holders(
        &self,
        store: &dyn StoreReader,
        transaction: Dot,
    ) -> Result<Option<Holders>, StoreError> {
        self.list_board_holders(store, transaction, None)
    }

    /// Like [`View::list_holders`]. With `board`, it lists only the holders of that board of the transaction.
    pub fn list_board_holders(
        &self,
        store: &dyn StoreReader,
        transaction: Dot,
        board: Option<BoardId>,
    ) -> Result<Option<Holders>, StoreError> {
        if self.0.applied_write_offs.contains(transaction)
            && let reissue = self.0.compute_reissued_dots().get_dot(transaction)
            && self.0.visible.contains(reissue)
        {
            return self.list_board_holders(store, reissue, board);
        }
        let transaction = self.0.find_counted_copy(transaction);
        let is_selected = |other: &BoardId| board.is_none_or(|board| board == *other);
        let (state, mut touched) = (&self.0, None::<BoardSet>);
        if state.visible.contains(transaction) {
            let dots = [transaction].into_iter().collect();
            store.scan_dots(&dots, &mut |entry| {
                touched = Some(entry.slices().map(|(board, _)| board).filter(is_selected).collect())
            })?;
        }
        let Some(touched) = touched else { return Ok(None) };
        let (arrival, mut holders) = (find_arrival(store, transaction)?, Holders::default());
        for (&device, stored) in state.reports.iter().filter(|(device, _)| !self.is_revoked(**device)) {
            let boards: BoardSet = load_row(store, CacheKey::ReportedBoards(device))?;
            // The row is damaged, so the device may store any board until its next report.
            if stored.profile.as_ref().is_some_and(|profile| profile.board_count != boards.len() as u64) {
                holders.unconfirmed.push(device);
                continue;
            }
            if boards.intersection(&touched).is_empty() {
                continue;
            }
            let age = stored.report.age.filter(|age| age.archive == state.device && stored.has_profile());
            let is_shown = device == transaction.writer.device()
                || arrival.zip(age).is_some_and(|(arrival, age)| arrival.precedes(age));
            if is_shown { &mut holders.shown } else { &mut holders.unconfirmed }.push(device);
        }
        Ok(Some(holders))
    }
}
