//! An archive's view of the fleet.

use ridgesync_core::{BoardId, DeviceId, Dot};

use super::Node;
use crate::{DeviceStatus, Error, Result, TaskLocation, TransactionHolders};

impl Node {
    /// On an archive, the devices that it has met or that relays have told it of, ascending by index.
    pub fn list_device_statuses(&self) -> Result<Vec<DeviceStatus>> {
        self.check_archive()?;
        let view = self.view();
        let statuses = view.list_contacts().into_iter().map(|contact| DeviceStatus {
            device: contact.device,
            name: self.describe_device(contact.device),
            is_revoked: view.is_revoked(contact.device),
            release: contact.release,
            last_contact_s: self.hide_future_time(Some(contact.last_contact_s)).unwrap_or(0),
            path: contact.path.into_iter().map(|relay| self.describe_device(relay)).collect(),
            current_as_of_s: self.hide_future_time(contact.current_as_of_s),
            board_count: contact.board_count,
        });
        Ok(statuses.collect())
    }

    /// The active boards of `device`, or `None` if it is another one and no report with them has arrived.
    pub async fn list_device_boards(&self, device: DeviceId) -> Result<Option<Vec<BoardId>>> {
        if device == self.0.info.device {
            return Ok(Some(self.view().boards().keys().copied().collect()));
        }
        self.read_store(move |published| published.view.list_reported_boards(&published.reader, device)).await
    }

    /// On an archive, the devices that store a board of `transaction`, or `None` if it does not show that transaction.
    pub async fn list_holders(&self, transaction: Dot) -> Result<Option<TransactionHolders>> {
        self.list_board_holders(transaction, None).await
    }

    /// Like [`Node::list_holders`]. With `board`, it lists only the holders of that board of the transaction.
    pub(crate) async fn list_board_holders(
        &self,
        transaction: Dot,
        board: Option<BoardId>,
    ) -> Result<Option<TransactionHolders>> {
        self.check_archive()?;
        let access = self.0.access.clone();
        let read = self.read_store(move |published| {
            let view = access.present_text_only(published.view.clone());
            view.list_board_holders(&published.reader, transaction, board)
        });
        let sort_by_name = |devices: Vec<DeviceId>| -> (Vec<_>, Vec<_>) {
            let mut named =
                Vec::from_iter(devices.into_iter().map(|device| (self.describe_device(device), device)));
            named.sort_unstable();
            named.into_iter().unzip()
        };
        let is_complete = {
            let view = self.view();
            view.list_met_archives().next().is_none() && !view.lacks_archived_entries()
        };
        let Some(holders) = read.await? else { return Ok(None) };
        let (shown, shown_devices) = sort_by_name(holders.shown);
        let (unconfirmed, unconfirmed_devices) = sort_by_name(holders.unconfirmed);
        Ok(Some(TransactionHolders {
            shown,
            unconfirmed,
            shown_devices,
            unconfirmed_devices,
            tasks: holders.tasks.into_iter().map(|(item, board)| TaskLocation { item, board }).collect(),
            is_complete,
        }))
    }

    /// See [`NodeStatus::archive_disconnected_since_s`](crate::NodeStatus::archive_disconnected_since_s).
    pub(super) fn find_archive_disconnection_s(&self) -> Option<u64> {
        self.host().hub.find_archive_disconnection_s(&self.view(), self.host().clock.now())
    }

    fn describe_device(&self, device: DeviceId) -> String {
        self.get_peer_name(device).unwrap_or_else(|| format!("#{}", device.0))
    }

    fn check_archive(&self) -> Result<()> {
        let message =
            || format!("device {:?} is not an archive: only archives know the fleet", self.0.info.name);
        if self.0.info.is_archive { Ok(()) } else { Err(Error::InvalidArgument(message())) }
    }
}
