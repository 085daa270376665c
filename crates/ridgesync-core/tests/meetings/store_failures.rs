//! Fails each call of a tablet's store in turn. The roll-back must leave nothing of the staged state behind.

use std::cell::Cell;

use ridgesync_core::local::{apply_deliveries, run_meeting};
use ridgesync_core::store::{Store, StoreError, StoreReader, Table};
use ridgesync_core::{
    Context, Delivery, DeviceId, Dot, DotRange, Entry, EntryRef, Hub, MemoryStore, Replica, ReplicaConfig,
    Session, SessionConfig, SessionError, View,
};
use serde_json::json;

use crate::fleet::Fleet;

const TABLET: usize = 0;
const MOVER: usize = 2;
const TASK_COUNT: usize = 3;

pub struct FailingStore {
    store: MemoryStore,
    /// The number of calls before the one that fails. `None` once it has failed.
    remaining_call_count: Cell<Option<usize>>,
    /// The entries that scans have visited.
    pub scanned_count: Cell<usize>,
}

impl FailingStore {
    /// No call fails yet.
    pub fn new(store: MemoryStore) -> Self {
        Self { store, remaining_call_count: Cell::new(None), scanned_count: Cell::new(0) }
    }

    fn count_call(&self) -> Result<(), StoreError> {
        let count = self.remaining_call_count.get();
        self.remaining_call_count.set(count.and_then(|count| count.checked_sub(1)));
        if count == Some(0) { Err(StoreError::Unreadable("injected".into())) } else { Ok(()) }
    }
}

impl StoreReader for FailingStore {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        self.count_call()?;
        self.store.scan_entries(ranges, &mut |entry| {
            self.scanned_count.update(|count| count + 1);
            visit(entry);
        })
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.count_call().and_then(|()| self.store.get_value(table, key))
    }

    fn get_removal_count(&self) -> u64 {
        self.store.get_removal_count()
    }
}

impl Store for FailingStore {
    fn put_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.put_entries(entries))
    }

    fn remove_entries(&mut self, ranges: &[DotRange]) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.remove_entries(ranges))
    }

    fn put_value(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.put_value(table, key, value))
    }

    fn scan_table(&self, table: Table, visit: &mut dyn FnMut(&[u8], &[u8])) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.scan_table(table, visit))
    }

    fn clear_table(&mut self, table: Table) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.clear_table(table))
    }

    fn commit(&mut self) -> Result<(), StoreError> {
        self.count_call().and_then(|()| self.store.commit())
    }

    fn roll_back(&mut self) {
        self.store.roll_back();
    }
}

/// The tablet shows the tasks on Y. `MOVER` has moved them to Z later, with a draw, in the returned transaction.
fn create_conflict() -> (Fleet, Dot) {
    let mut fleet = Fleet::new(&["XYZ", "XYZ", "XYZ"]);
    let [x, y, z] = ['X', 'Y', 'Z'].map(|name| fleet.boards[&name]);
    let list_ids = || (0..TASK_COUNT).map(|index| format!("task-{index}"));
    fleet.commit(1, list_ids().map(|item| json!({"op": "create", "board": x, "item": item})).collect());
    fleet.meet_all();
    let build_moves =
        |to| list_ids().map(move |item| json!({"op": "move", "board": x, "item": item, "to": to}));
    fleet.commit(1, build_moves(y).collect());
    fleet.run_meeting(TABLET, 1, true);
    fleet.pass_time(10);
    let draw = json!({"op": "add", "board": x, "item": "supply", "counter": "count", "delta": 5});
    let dot = fleet.commit(MOVER, build_moves(z).chain([draw]).collect());
    (fleet, dot)
}

/// Calls `run` with a copy of the tablet for each index of a failing call, until it makes fewer calls than that.
fn sweep_failures(fleet: &Fleet, mut run: impl FnMut(&mut Replica<FailingStore>, usize)) {
    for call_index in 0.. {
        let store = fleet.replicas[TABLET].store().clone();
        let store = FailingStore::new(store);
        let mut tablet =
            Replica::open(ReplicaConfig::new(DeviceId(TABLET as u32), false, 100), store).unwrap();
        run(&mut tablet, call_index);
        let view = tablet.view();
        let get_item =
            |name, id: &str| view.get_board(fleet.boards[&name]).unwrap().get_item(fleet.boards[&name], id);
        let count_tasks =
            |name| (0..TASK_COUNT).filter_map(|index| get_item(name, &format!("task-{index}"))).count();
        assert_eq!(['X', 'Y', 'Z'].map(count_tasks), [0, 0, TASK_COUNT], "after call {call_index} failed");
        assert_eq!(get_item('X', "supply").unwrap().counters["count"], 5, "after call {call_index} failed");
        if tablet.store().remaining_call_count.get().is_some() {
            assert!(call_index > 3, "the sweep ended at call {call_index}");
            return;
        }
    }
}

#[test]
fn a_stored_step_that_is_applied_again_after_a_failure_gets_its_repair() {
    let (fleet, dot) = create_conflict();
    let mut entries = Vec::new();
    fleet.replicas[MOVER]
        .store()
        .scan_entries(&[dot.into()], &mut |entry| entries.push(entry.to_entry()))
        .unwrap();
    sweep_failures(&fleet, |tablet, call_index| {
        tablet.ingest(Delivery::Entries(entries.clone()), fleet.now).unwrap();
        tablet.flush().unwrap();
        tablet.store().remaining_call_count.set(Some(call_index));
        if apply_deliveries(tablet, Vec::new(), fleet.now).is_err() {
            apply_deliveries(tablet, Vec::new(), fleet.now).unwrap();
        }
    });
}

#[test]
fn a_meeting_that_is_repeated_after_a_failure_has_the_same_result() {
    let (fleet, _) = create_conflict();
    sweep_failures(&fleet, |tablet, call_index| {
        let mut mover = fleet.replicas[MOVER].fork(fleet.replicas[MOVER].store().clone(), 200);
        tablet.store().remaining_call_count.set(Some(call_index));
        if run_meeting(tablet, &mut mover, true, fleet.now).is_err() {
            run_meeting(tablet, &mut mover, true, fleet.now).unwrap();
        }
    });
}

#[test]
fn a_tablet_whose_flushes_fail_serves_the_name_of_its_new_board() {
    let mut fleet = Fleet::new(&["X", "X"]);
    let store = FailingStore::new(fleet.replicas[TABLET].store().clone());
    let mut tablet = Replica::open(ReplicaConfig::new(DeviceId(TABLET as u32), false, 100), store).unwrap();
    let board = tablet.create_board("new").unwrap();
    tablet.flush().unwrap();
    let (now, peer) = (fleet.now, &mut fleet.replicas[1]);
    let open_session = |peer_index: usize, view: &View, store: &dyn StoreReader| {
        let config = SessionConfig::new(DeviceId(peer_index as u32), false, peer_index == TABLET);
        Session::new(config, &Hub::default(), &Context { view, store, now })
    };
    let mut serving = open_session(1, &tablet.view(), tablet.store());
    let mut fetching = open_session(TABLET, &peer.view(), peer.store());
    serving.serve_only();
    let mut report_count = 0;
    for _ in 0..40 {
        let context = Context { view: &peer.view(), store: peer.store(), now };
        let request = fetching.poll_transmit(&context).unwrap().unwrap_or_default();
        let tablet_context = Context { view: &tablet.view(), store: tablet.store(), now };
        serving.receive(&request, &tablet_context).unwrap();
        let response = match serving.poll_transmit(&tablet_context) {
            Err(SessionError::Store(StoreError::Full)) => break,
            result => result.unwrap().unwrap_or_default(),
        };
        fetching.receive(&response, &context).unwrap();
        apply_deliveries(peer, fetching.take_deliveries(), now).unwrap();
        for delivery in serving.take_deliveries() {
            assert!(matches!(delivery, Delivery::SharedBoards(_)), "{delivery:?}");
            assert_eq!(peer.view().get_board_info(board).name, None);
            report_count += 1;
            tablet.ingest(delivery, now).unwrap();
            tablet.store().remaining_call_count.set(Some(0));
            tablet.flush().unwrap_err();
        }
    }
    assert!(report_count > 0);
    assert_eq!(peer.view().get_board_info(board).name.as_deref(), Some("new"));
}
