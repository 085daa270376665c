//! The node's history queries, and the task that keeps an archive's index current.

use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{BoardId, DeviceId, Dot, View};

use super::{Network, Node};
use crate::history::{
    self, DeviceChanges, DeviceChangesQuery, HistoryChange, HistoryIndex, ItemHistory, ItemHistoryQuery,
    QueryReader,
};
use crate::restricted::present_changes;
use crate::{Error, Result};

/// A query scans the entries of at most this long, about 100 in a fleet of 4,000 tablets.
const INDEX_INTERVAL: Duration = Duration::from_secs(30);

impl Node {
    /// Reads who changed the item `query.id` of `board`, also on the other boards that it has been on, and also if it
    /// is deleted. An archive has all changes; a tablet has those on its boards that its log still holds.
    pub async fn read_item_history(&self, board: BoardId, query: ItemHistoryQuery) -> Result<ItemHistory> {
        let (limit, index) = (query.get_limit()?, self.0.history_index.clone());
        let read = self.run_query(Some(board), move |view, reader| {
            let mut history = history::read_item_history(view, reader, &index, board, &query, limit)?;
            present_changes(view, &mut history.changes);
            Ok(history)
        });
        let mut history = read.await?;
        self.add_device_names(&mut history.changes);
        Ok(history)
    }

    /// The transaction that last changed what `board` shows of `item`, and its time in Unix seconds. Returns `None`
    /// if this device's log may lack that transaction.
    pub async fn find_last_change(&self, board: BoardId, item: String) -> Result<Option<(Dot, u64)>> {
        Ok(self.find_last_change_with_view(board, item).await?.1)
    }

    /// Like [`Node::find_last_change`], and also returns the view that the answer is true of.
    pub(crate) async fn find_last_change_with_view(
        &self,
        board: BoardId,
        item: String,
    ) -> Result<(View, Option<(Dot, u64)>)> {
        let (index, now_s) = (self.0.history_index.clone(), self.host().clock.now().wall_s);
        let (publisher, access) = (self.writer().publisher.clone(), self.0.access.clone());
        let read = self.run_query(None, move |view, reader| {
            let list_later = |transaction| publisher.list_transactions_from(board, transaction);
            Ok((
                access.present_view(view.clone()),
                history::find_last_change(view, reader, &index, (board, &item), now_s, list_later)?,
            ))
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
        let read = self.run_query(None, move |view, reader| {
            let mut page = history::read_device_changes(view, reader, device, &query, limit)?;
            present_changes(view, &mut page.changes);
            Ok(page)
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

    /// Runs `query` on a view in which `board` is active, and whose slots are sealed as the log is. Dropping the future or a shutdown ends it at its next read.
    pub(super) async fn run_query<T: Send + 'static>(
        &self,
        board: Option<BoardId>,
        query: impl Fn(&View, &(dyn StoreReader + Sync)) -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> Result<T> {
        let cancellation = self.0.network.shutdown.child_token();
        let _guard = cancellation.clone().drop_guard();
        let access = self.0.access.clone();
        let read = self.read_store(move |published| {
            let view = &access.filter_view(published.view.clone());
            if let Some(Err(error)) = board.map(|board| view.get_board(board)) {
                return Ok(Err(error.into()));
            }
            let result =
                query(view, &QueryReader { view, reader: &published.reader, cancellation: &cancellation });
            // A cancellation must not be reported as an error of the store.
            if cancellation.is_cancelled() { Ok(Err(Error::ShutDown)) } else { result.map(Ok) }
        });
        read.await?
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
                // After a panic, queries scan the log until a later view is indexed.
                Ok(Ok(false)) | Err(_) => indexed_cursor = cursor,
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot index the history; queries scan the log meanwhile");
                    writer.report_read_error(&error, generation);
                }
            }
        } else {
            drop(published);
        }
        tokio::time::sleep(INDEX_INTERVAL).await;
    }
}
