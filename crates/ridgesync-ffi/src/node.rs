//! Blocking wrappers of the node and its change stream.

use std::sync::Arc;

use ridgesync::conflicts::ConflictsQuery;
use ridgesync::history::{HistoryChange, HistoryCursor, ItemHistory, ItemHistoryQuery};
use ridgesync::links::LinkDay;
use ridgesync::{NodeConfig, SyncOptions, SyncReport};
use ridgesync_core::items::{Conflict, Operation};
use ridgesync_core::{BoardId, BoardInfo, Cursor, Precondition, RequestOutcome, TransactionState};
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, Notify};

use crate::cancellation::{Cancellation, wait_for_cancellation};
use crate::query::{FoundItems, ItemLocation, ItemQuery};
use crate::records::SyncProgress;
use crate::types::{Change, Item, NodeOptions, RidgesyncError, Snapshot, Status, TransactionId};

/// A running device. It shuts down when it and all its subscriptions are released.
#[derive(uniffi::Object)]
pub struct Node {
    pub(crate) node: ridgesync::Node,
    pub(crate) runtime: Runtime,
    sync_cancellation: Notify,
}

#[uniffi::export]
impl Node {
    /// Opens and locks the data directory, and starts listening for peers.
    #[uniffi::constructor]
    pub fn new(options: NodeOptions) -> Result<Self, RidgesyncError> {
        let mut config = NodeConfig::new(options.data_directory);
        if let Some(address) = options.listen_address {
            config.listen_address = address.parse().map_err(|_| {
                RidgesyncError::new("invalid_request", format!("listen_address {address:?} is not IP:PORT"))
            })?;
        }
        config.is_discovery_enabled = options.is_discovery_enabled;
        config.min_coalesced_count = config.min_coalesced_count.filter(|_| options.is_coalescing_enabled);
        config.relay_budget_bytes = options.relay_budget_bytes.unwrap_or(config.relay_budget_bytes);
        config.attachment_budget_bytes = options.attachment_budget_bytes;
        config.is_courier = options.is_courier;
        config.uplink_quota_bytes = options.uplink_quota_bytes;
        let runtime = ridgesync::build_runtime().map_err(|error| RidgesyncError::new("internal", error))?;
        Ok(Self {
            node: runtime.block_on(ridgesync::Node::start(config))?,
            runtime,
            sync_cancellation: Notify::new(),
        })
    }

    /// Ends sessions and subscriptions, and releases the data directory.
    pub fn shutdown(&self) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.shutdown())?)
    }

    /// Returns the `IP:PORT` on which peers connect.
    pub fn get_listen_address(&self) -> String {
        self.node.listen_address().to_string()
    }

    /// Creates a board, which is active at once. A repeated `request_id` returns the first board. With `access_group`,
    /// only the devices with its grant can read and write the board.
    #[uniffi::method(default(request_id = None, access_group = None))]
    pub fn create_board(
        &self,
        name: String,
        request_id: Option<String>,
        access_group: Option<String>,
    ) -> Result<BoardId, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.create_board_in_group(name, access_group, request_id))?)
    }

    /// Commits a transaction that renames, closes or reopens an active board. A closed board refuses operations,
    /// and a tablet leaves it once an archive has its entries.
    #[uniffi::method(default(name = None, closed = None, request_id = None))]
    pub fn update_board(
        &self,
        board: BoardId,
        name: Option<String>,
        closed: Option<bool>,
        request_id: Option<String>,
    ) -> Result<TransactionId, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.update_board(board, name, closed, request_id))?)
    }

    /// Lists every board that this device knows of.
    pub fn list_boards(&self) -> Vec<BoardInfo> {
        self.node.list_boards()
    }

    /// Joins and leaves boards. Works offline, and is durable on return. `keep_closed` is whether a tablet keeps the joined
    /// boards while they are closed. By default it keeps those that it lists as closed at the join, or that arrive closed.
    #[uniffi::method(default(join = [], leave = [], keep_closed = None))]
    pub fn change_replica_set(
        &self,
        join: Vec<BoardId>,
        leave: Vec<BoardId>,
        keep_closed: Option<bool>,
    ) -> Result<(), RidgesyncError> {
        Ok(self.runtime.block_on(self.node.change_replica_set_with(join, leave, keep_closed))?)
    }

    /// Commits a transaction, and returns after it is synced to disk. A repeated `request_id` returns the
    /// first result and writes nothing. Unless all `preconditions` hold, it fails with `precondition_failed`.
    /// So it does unless each operation's item has the element of `if_match` with the same index as one of its tags.
    #[uniffi::method(default(request_id = None, preconditions = [], if_match = []))]
    pub fn commit(
        &self,
        operations: Vec<Operation>,
        request_id: Option<String>,
        preconditions: Vec<Precondition>,
        if_match: Vec<String>,
    ) -> Result<TransactionId, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.commit_if_match(
            operations,
            preconditions,
            if_match,
            request_id,
        ))?)
    }

    /// Returns an id for a new item. No other device generates it, and it syncs in far fewer bytes than a UUID.
    pub fn generate_item_id(&self) -> String {
        self.node.generate_item_id()
    }

    /// Returns what became of the write with `request_id`, for example after the app was killed. If it has not
    /// taken effect, it never will.
    pub fn resolve_request(&self, request_id: String) -> Result<RequestOutcome, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.resolve_request(request_id))?)
    }

    /// Returns how far a transaction has spread, or null if this device did not write it.
    pub fn get_transaction_state(
        &self,
        id: TransactionId,
    ) -> Result<Option<TransactionState>, RidgesyncError> {
        Ok(self.node.view().get_transaction_state(id))
    }

    /// Reads one atomic snapshot of `boards`, by default of all active ones.
    #[uniffi::method(default(boards = None))]
    pub fn read(&self, boards: Option<Vec<BoardId>>) -> Result<Snapshot, RidgesyncError> {
        let view = self.node.view();
        let read_board = |board| {
            let items = view.get_board(board)?.items(board);
            let items = items
                .map(|(id, item)| (id.to_owned(), Item { fields: item.fields, counters: item.counters }));
            Ok((board, items.collect()))
        };
        let boards = boards.unwrap_or_else(|| view.boards().keys().copied().collect());
        let pending = (boards.iter().filter_map(|board| view.boards().get_key_value(board)))
            .map(|(&board, state)| {
                (board, state.pending_tasks().map(|(id, task)| (id.to_owned(), task)).collect())
            })
            .collect();
        let boards = boards.into_iter().map(read_board).collect::<Result<_, RidgesyncError>>()?;
        Ok(Snapshot { boards, cursor: view.cursor(), pending })
    }

    /// Returns the items of `board` that `query` selects, in its order, and how many match.
    pub fn find_items(&self, board: BoardId, query: ItemQuery) -> Result<FoundItems, RidgesyncError> {
        Ok(ridgesync::query::list_items(&self.node.view(), board, &query.into())?.into())
    }

    /// Finds the item with the tag `identity`, which `board` has shown as `item`, after a move or a change of its suffix.
    /// Fails with `item_not_found` if no active board has it.
    pub fn locate_item(
        &self,
        board: BoardId,
        item: &str,
        identity: &str,
    ) -> Result<ItemLocation, RidgesyncError> {
        Ok(ridgesync::query::locate_item(&self.node.view(), board, item, identity)?.into())
    }

    /// Lists the open conflicts of `board`.
    pub fn list_conflicts(&self, board: BoardId) -> Result<Vec<Conflict>, RidgesyncError> {
        Ok(self.node.view().list_conflicts(board)?)
    }

    /// Returns who made a superseded move, when, and what it drew. It is null for another kind of conflict, and if
    /// this device's log lacks the transaction.
    pub fn find_conflict_cause(
        &self,
        board: BoardId,
        conflict: Conflict,
    ) -> Result<Option<HistoryChange>, RidgesyncError> {
        let query = ConflictsQuery { board: Some(board), include_causes: true, ..ConflictsQuery::default() };
        let (id, list) =
            (conflict.compute_id(board), self.runtime.block_on(self.node.list_conflicts(query))?);
        Ok(list.conflicts.into_iter().find(|listed| listed.id == id).and_then(|listed| listed.cause))
    }

    /// Reads the latest `limit` changes of `item`, or those before the `previous` of a later page. A tablet has the
    /// changes that its log still holds. `exact` removes the bound on the search for lost values.
    #[uniffi::method(default(limit = 100, before = None, exact = false))]
    pub fn read_item_history(
        &self,
        board: BoardId,
        item: String,
        limit: u32,
        before: Option<HistoryCursor>,
        exact: bool,
    ) -> Result<ItemHistory, RidgesyncError> {
        let query = ItemHistoryQuery { id: item, limit: Some(limit as usize), before, exact };
        Ok(self.runtime.block_on(self.node.read_item_history(board, query))?)
    }

    /// Commits a transaction that removes `conflicts`, which `list_conflicts` returned for `board`, from the list of
    /// each device that it reaches.
    #[uniffi::method(default(request_id = None))]
    pub fn accept_conflicts(
        &self,
        board: BoardId,
        conflicts: Vec<Conflict>,
        request_id: Option<String>,
    ) -> Result<TransactionId, RidgesyncError> {
        let ids = conflicts.iter().map(|conflict| conflict.compute_id(board)).collect();
        Ok(self.runtime.block_on(self.node.accept_conflicts(ids, request_id))?)
    }

    /// Subscribes to the changes after a snapshot's or a change's cursor, by default from now.
    #[uniffi::method(default(after = None))]
    pub fn subscribe(self: Arc<Self>, after: Option<Cursor>) -> Result<Subscription, RidgesyncError> {
        Ok(Subscription { subscription: Mutex::new(self.node.subscribe(after)?), node: self })
    }

    /// Runs one meeting with the peer at `address` (`HOST:PORT`). Without `relay`, it downloads only what
    /// this device's own boards need, and with `names` the other boards' names. It also joins and downloads the
    /// boards with the names or ids `join`, which this device need not have heard of. `keep_closed` is as in
    /// `change_replica_set`.
    #[uniffi::method(default(relay = true, join = [], names = false, metered = false, keep_closed = None, cancellation = None))]
    #[expect(clippy::too_many_arguments, reason = "callers name them, and all but one have defaults")]
    pub fn sync(
        &self,
        address: &str,
        relay: bool,
        join: Vec<String>,
        names: bool,
        metered: bool,
        keep_closed: Option<bool>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<SyncReport, RidgesyncError> {
        let options = SyncOptions { relay, names, metered, keep_closed, ..SyncOptions::default() };
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                () = wait_for_cancellation(cancellation) => {}
                () = self.sync_cancellation.notified() => {}
                report = self.node.sync_and_join(address, &join, options) => return Ok(report?),
            }
            Err(RidgesyncError::new("cancelled", format!("the sync with address {address:?} was cancelled")))
        })
    }

    /// Returns the progress of each running `sync` that has reached its peer.
    pub fn list_syncs(&self) -> Vec<SyncProgress> {
        self.node.list_sessions().into_iter().filter_map(SyncProgress::from_session).collect()
    }

    /// Makes each running `sync` fail with `cancelled`. What has arrived stays saved.
    pub fn cancel_syncs(&self) {
        self.sync_cancellation.notify_waiters();
    }

    /// Returns the bytes of each link on the last `day_count` UTC days, the latest first.
    #[uniffi::method(default(day_count = 7))]
    pub fn list_link_days(&self, day_count: u64) -> Result<Vec<LinkDay>, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.list_link_days(day_count))?)
    }

    /// Returns the delivery state of this device's edits, and the rest of the status as JSON.
    pub fn get_status(&self) -> Result<Status, RidgesyncError> {
        Ok(self.runtime.block_on(self.node.get_status())?.into())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // Acknowledged data is already on disk, so a failure here only slows the next start.
        self.shutdown().ok();
    }
}

/// The change stream of a node.
#[derive(uniffi::Object)]
pub struct Subscription {
    subscription: Mutex<ridgesync::Subscription>,
    node: Arc<Node>,
}

#[uniffi::export]
impl Subscription {
    /// Waits for the next change, and returns null after `timeout_ms`. Fails with `shutting_down` after the
    /// node has shut down, and with `cursor_expired` if the caller has fallen too far behind.
    #[uniffi::method(default(cancellation = None))]
    pub fn wait_for_change(
        &self,
        timeout_ms: u64,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<Change>, RidgesyncError> {
        let receive_change = async {
            Ok(self.subscription.lock().await.next_change().await?.ok_or(ridgesync::Error::ShutDown)?)
        };
        let change = self.node.wait_for_event(receive_change, timeout_ms, cancellation)?;
        Ok(change.map(Arc::unwrap_or_clone).map(|change| Change {
            cursor: change.cursor,
            transactions: change.transactions,
            earlier_transactions: change.earlier_transactions,
            boards: change.boards,
            replaced_boards: change.replaced_boards,
            removed_boards: change.removed_boards,
        }))
    }
}
