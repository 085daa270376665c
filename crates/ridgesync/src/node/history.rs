//! The node's history queries, and the task that keeps an archive's index current.

use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::{BoardId, DeviceId, Dot};

use super::{Network, Node};
use crate::Result;
use crate::history::{
    self, DeviceChanges, DeviceChangesQuery, HistoryChange, HistoryIndex, ItemHistory, ItemHistoryQuery,
};

/// A query scans the entries of at most this long, about 100 in a fleet of 4,000 tablets.
const INDEX_INTERVAL: Duration = Duration::from_secs(30);

impl Node {
    /// Reads who changed the item `query.id` of `board`, also on the other boards that it has been on, and also if it
    /// is deleted. An archive has all changes; a tablet has those on its boards that its log still holds.
    pub async fn read_item_history(&self, board: BoardId, query: ItemHistoryQuery) -> Result<ItemHistory> {
        let (limit, index) = (query.get_limit()?, self.0.history_index.clone());
        self.view().get_board(board)?;
        let read = self.read_store(move |published| {
            history::read_item_history(&published.view, &published.reader, &index, board, &query, limit)
        });
        let mut history = read.await?;
        self.add_device_names(&mut history.changes);
        Ok(history)
    }

    /// The transaction that last changed what `board` shows of `item`, and its time in Unix seconds. Returns `None`
    /// if this device's log may lack that transaction.
    pub async fn find_last_change(&self, board: BoardId, item: String) -> Result<Option<(Dot, u64)>> {
        let (index, now_s) = (self.0.history_index.clone(), self.host().clock.now().wall_s);
        let read = self.read_store(move |published| {
            history::find_last_change(&published.view, &published.reader, &index, (board, &item), now_s)
        });
        read.await
    }

    /// Reads the transactions that `device` wrote from `query.since_s` on, as far as this device shows them.
    pub async fn read_device_changes(
        &self,
        device: DeviceId,
        query: DeviceChangesQuery,
    ) -> Result<DeviceChanges> {
        let limit = query.get_limit()?;
        let read = self.read_store(move |published| {
            history::read_device_changes(&published.view, &published.reader, device, &query, limit)
        });
        let mut page = read.await?;
        self.add_device_names(&mut page.changes);
        Ok(page)
    }

    /// The devices called `name` that this device knows, ascending.
    pub fn find_devices(&self, name: &str) -> Vec<DeviceId> {
        let (mut names, view) = (self.writer().list_peer_names(), self.view());
        for device in view.list_contacts().into_iter().map(|contact| contact.device) {
            names.extend(view.get_device_name(device).map(|name| (device, name.to_owned())));
        }
        names.insert(self.0.info.device, self.0.info.name.clone());
        names.into_iter().filter(|(_, other)| other == name).map(|(device, _)| device).collect()
    }

    fn add_device_names(&self, changes: &mut [HistoryChange]) {
        changes.iter_mut().for_each(|change| change.device_name = self.get_peer_name(change.device));
    }
}

pub(super) async fn keep_index_current(network: Arc<Network>, index: Arc<HistoryIndex>) {
    let writer = &network.host.writer;
    let mut indexed_cursor = None;
    loop {
        let published = writer.publisher.get_state();
        let (cursor, generation) = (Some(published.view.cursor()), published.generation);
        if cursor != indexed_cursor && !published.is_disk_full {
            let index = index.clone();
            let add_segment = move || index.add_segment(&published.view, &published.reader);
            match network.host.tasks.spawn_blocking(add_segment).await {
                Ok(Ok(true)) => continue,
                Ok(Ok(false)) => indexed_cursor = cursor,
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot index the history; queries scan the log meanwhile");
                    writer.report_read_error(&error, generation);
                }
                Err(_) => return,
            }
        } else {
            drop(published);
        }
        tokio::time::sleep(INDEX_INTERVAL).await;
    }
}
