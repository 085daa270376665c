//! Turns choices into requests, sends them, and records what they write.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{BoardUpdate, Item, Operation, Value};
use ridgesync_core::{BoardId, ReplicaError, View};
use serde_json::json;

use super::actions::{Choice, Verb};
use super::fleet::Fleet;
use super::history::{Body, Commit, LEDGER, Register, Request, Write, format_witness};

pub const REUSED_IDS: [&str; 3] = ["x", "y", "z"];
/// Only imports write this field.
pub const IMPORTED_FIELD: &str = "imported";

pub fn select_element<T: Clone>(elements: &[T], index: usize) -> Option<T> {
    elements.get(index.checked_rem(elements.len())?).cloned()
}

pub fn read_identity(view: &View, board: BoardId, id: &str) -> String {
    view.get_board(board).unwrap().get_slot(id.as_bytes()).unwrap().compute_tags(board).identity
}

/// The items and pending tasks of `board`, without the witnesses.
pub fn read_items(view: &View, board: BoardId) -> BTreeMap<String, Item> {
    let slots = view.get_board(board).unwrap();
    let pending =
        slots.pending_tasks().map(|(id, task)| (id, Item { fields: task.fields, ..Item::default() }));
    let items = slots.items(board).chain(pending).filter(|(id, _)| !id.starts_with('_'));
    items.map(|(id, item)| (id.to_owned(), Item { changed: Default::default(), ..item })).collect()
}

fn build_operation(
    view: &View,
    boards: &[BoardId],
    choice: Choice,
    value: usize,
) -> Option<serde_json::Value> {
    let board = select_element(boards, choice.board_index)?;
    let mut items = read_items(view, board);
    items.retain(|_, item| match choice.verb {
        Verb::Add => !item.counters.is_empty(),
        Verb::Move => item.counters.is_empty(),
        _ => true,
    });
    let item = match choice.verb {
        Verb::CreateTask | Verb::CreateSupply if choice.reuses_id => {
            select_element(&REUSED_IDS, choice.item_index)?.to_owned()
        }
        Verb::CreateTask | Verb::CreateSupply => format!("item-{value}"),
        _ => select_element(&Vec::from_iter(items.into_keys()), choice.item_index)?,
    };
    let field = select_element(&["a", "a", "b"], choice.target_index)?;
    let destinations: Vec<_> = boards.iter().filter(|other| **other != board).collect();
    let mut operation = match choice.verb {
        Verb::CreateTask => json!({"op": "create", "fields": {"a": value}}),
        Verb::CreateSupply => {
            json!({"op": "create", "fields": {"a": value}, "counters": {"count": value * 10_000}})
        }
        Verb::Set => json!({"op": "set", "fields": {field: value}}),
        Verb::Unset => json!({"op": "set", "fields": {field: null}}),
        Verb::Add => json!({"op": "add", "counter": "count", "delta": value}),
        Verb::Move => json!({"op": "move", "to": select_element(&destinations, choice.target_index)?}),
        Verb::Delete => json!({"op": "delete"}),
    };
    (operation["board"], operation["item"]) = (json!(board), json!(item));
    Some(operation)
}

/// The writes of `body`, whose commit has changed the view `before` into `after`.
fn list_writes(
    body: &Body,
    before: &View,
    after: &View,
    item_ids: &mut BTreeMap<String, String>,
) -> Vec<Write> {
    let mut writes = Vec::new();
    let operations = match body {
        Body::Commit(operations) | Body::Import(operations) => operations,
        Body::UpdateBoard { board, name, closed } => {
            let register = Register::Field(if name.is_some() { "name" } else { "closed" }.to_owned());
            let value = name.clone().map(Value::from).or(closed.map(Value::Bool));
            return vec![Write { identity: board.to_string(), register, value, is_create: false }];
        }
    };
    for operation in operations {
        let (Operation::Create { board, item, .. }
        | Operation::Set { board, item, .. }
        | Operation::Add { board, item, .. }
        | Operation::Move { board, item, .. }
        | Operation::Delete { board, item }) = operation;
        if item.starts_with('_') {
            continue;
        }
        let is_create = matches!(operation, Operation::Create { .. });
        let identity = read_identity(if is_create { after } else { before }, *board, item);
        item_ids.entry(identity.clone()).or_insert_with(|| item.clone());
        let mut add_write =
            |register, value| writes.push(Write { identity: identity.clone(), register, value, is_create });
        match operation.clone() {
            Operation::Create { fields, counters, .. } => {
                add_write(Register::Location, Some(board.to_string().into()));
                fields.into_iter().for_each(|(name, value)| add_write(Register::Field(name), Some(value)));
                counters
                    .into_values()
                    .for_each(|count| add_write(Register::InitialCount, Some(Value::Int(count))));
            }
            Operation::Set { fields, .. } => {
                fields.into_iter().for_each(|(name, value)| add_write(Register::Field(name), value))
            }
            Operation::Add { delta, .. } => add_write(Register::Addition, Some(Value::Int(delta))),
            Operation::Move { to, .. } => add_write(Register::Location, Some(to.to_string().into())),
            Operation::Delete { .. } => add_write(Register::Location, None),
        }
    }
    writes
}

impl Fleet {
    /// Commits those of `choices` that fit the device's view, at most one for each id.
    pub fn commit_choices(&mut self, device: usize, choices: &[Choice], is_import: bool) {
        let (view, index) = (self.get_view(device), self.history.requests.len());
        let is_writable =
            |board: &BoardId| view.get_board(*board).is_ok() && !view.get_board_info(*board).closed;
        let boards: Vec<_> = self.boards.iter().copied().filter(is_writable).collect();
        let mut ids = BTreeSet::new();
        let mut operations: Vec<_> =
            choices.iter().filter_map(|choice| build_operation(&view, &boards, *choice, index)).collect();
        operations.retain(|operation| {
            ids.insert(operation["item"].as_str().unwrap().split('~').next().map(str::to_owned))
        });
        if is_import {
            operations.iter_mut().for_each(|operation| operation["fields"][IMPORTED_FIELD] = json!(index));
        }
        if !operations.is_empty() {
            self.commit_operations(device, operations.into(), is_import);
        }
    }

    pub fn commit_operations(&mut self, device: usize, operations: serde_json::Value, is_import: bool) {
        let mut operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
        let boards: BTreeSet<BoardId> = operations.iter().flat_map(Operation::boards).collect();
        let witness = format_witness(self.history.requests.len());
        let witnesses = boards.iter().map(|board| match is_import {
            true => json!({"op": "create", "board": board, "item": witness}),
            false => json!({"op": "add", "board": board, "item": LEDGER, "counter": witness, "delta": 1}),
        });
        operations.extend(witnesses.map(|operation| serde_json::from_value(operation).unwrap()));
        let body = if is_import { Body::Import(operations) } else { Body::Commit(operations) };
        self.send_new_request(Request { device, body, boards, copies: Vec::new() });
    }

    pub fn update_board(&mut self, device: usize, board: BoardId, closed: Option<bool>) {
        let name = closed.is_none().then(|| format!("name-{}", self.history.requests.len()));
        let body = Body::UpdateBoard { board, name, closed };
        self.send_new_request(Request { device, body, boards: [board].into(), copies: Vec::new() });
    }

    fn send_new_request(&mut self, request: Request) {
        self.history.requests.push(request);
        self.send_request(self.history.requests.len() - 1);
        self.history.requests.pop_if(|request| request.copies.is_empty());
    }

    pub fn send_request(&mut self, request: usize) {
        let (device, body) =
            (self.history.requests[request].device, self.history.requests[request].body.clone());
        let (before, now, request_id) =
            (self.get_view(device), self.network.get_time(device), request.to_string());
        let replica = &mut self.network.devices[device].replica;
        let result = match &body {
            Body::Commit(operations) => replica.commit(operations, Some(&request_id), now),
            Body::Import(creates) => replica.commit_import(creates, now),
            Body::UpdateBoard { board, name, closed } => {
                let update = BoardUpdate { name: name.as_deref(), closed: *closed };
                replica.update_board(*board, update, Some(&request_id), now)
            }
        };
        assert!(!matches!(result, Err(ReplicaError::Store(_))), "available: {result:?}");
        let Ok(dot) = result else { return };
        replica.flush().unwrap();
        self.trace_action(device, json!({"request": request, "id": dot, "body": body}));
        let (after, history) = (self.get_view(device), &mut self.history);
        if history.requests[request].copies.iter().all(|copy| history.commits[*copy].dot != dot)
            && !before.visible_cut().contains(dot)
            && after.visible_cut().contains(dot)
        {
            let (index, author) = (history.commits.len(), &mut self.network.devices[device]);
            let is_possible = |earlier: &usize| {
                before.visible_cut().contains(history.commits[*earlier].dot)
                    || history.is_written_off(*earlier)
            };
            let mut possible_past: BTreeSet<_> = (0..index).filter(is_possible).collect();
            possible_past.extend(&author.observed);
            for earlier in possible_past.clone() {
                possible_past.extend(&history.commits[earlier].possible_past);
            }
            history.commits.push(Commit {
                request,
                dot,
                writes: list_writes(&body, &before, &after, &mut history.item_ids),
                past: author.observed.clone(),
                possible_past,
                clock_s: now.wall_s,
                true_time_s: now.wall_s.saturating_add_signed(-author.clock_offset_s),
            });
            history.requests[request].copies.push(index);
            author.observed.insert(index);
            self.disks[device].own_commits.insert(index);
        }
        self.history.check_view(device, &after, &mut self.network.devices[device].observed);
    }
}
