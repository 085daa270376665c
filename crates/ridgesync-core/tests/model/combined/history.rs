//! What clients have written and read, and the promises that hold in every state.
//!
//! Each transaction adds 1 to a counter of its own in the item `LEDGER` of each board that it touches, and each import
//! creates a witness item. A board update has no witness, so the cut that the API reports stands for one.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{Operation, Value};
use ridgesync_core::{BoardId, Dot, DotSet, View};
use serde::Serialize;

use crate::oracle::Transactions;

pub const LEDGER: &str = "_ledger";

#[derive(Clone, Debug, Serialize)]
pub enum Body {
    Commit(Vec<Operation>),
    Import(Vec<Operation>),
    UpdateBoard { board: BoardId, name: Option<String>, closed: Option<bool> },
}

pub struct Request {
    pub device: usize,
    pub body: Body,
    pub boards: BTreeSet<BoardId>,
    /// The indexes of its commits. There are several if a restored device has repeated it.
    pub copies: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Register {
    Location,
    Field(String),
    InitialCount,
    Addition,
}

#[derive(Clone, Debug)]
pub struct Write {
    /// The `identity` tag that the author read for the item, or the id of an updated board.
    pub identity: String,
    pub register: Register,
    /// A location is the id of a board. `None` is a removed field or a delete.
    pub value: Option<Value>,
    pub is_create: bool,
}

pub struct Commit {
    pub request: usize,
    pub dot: Dot,
    pub writes: Vec<Write>,
    /// The commits that it causally follows.
    pub past: Transactions,
    /// Also those in its author's cut that no client has read, and those that may have been reissued.
    pub possible_past: Transactions,
    pub clock_s: u64,
    pub true_time_s: u64,
}

#[derive(Default)]
pub struct History {
    pub requests: Vec<Request>,
    pub commits: Vec<Commit>,
    /// The id with which each item was created, by identity.
    pub item_ids: BTreeMap<String, String>,
    pub written_off: DotSet,
    pub has_fast_archive: bool,
}

pub fn format_witness(request: usize) -> String {
    format!("_r{request}")
}

impl History {
    pub fn is_written_off(&self, commit: usize) -> bool {
        self.written_off.contains(self.commits[commit].dot)
    }

    pub fn is_import(&self, commit: usize) -> bool {
        matches!(self.requests[self.commits[commit].request].body, Body::Import(_))
    }

    /// Attributes each write to an item that one of the copies `void_dots` has created to the item of the copy that counts.
    pub fn redirect_writes(&mut self, void_dots: &DotSet) {
        let mut redirections = Vec::new();
        for (commit_index, commit) in self.commits.iter().enumerate() {
            for (index, write) in commit.writes.iter().enumerate() {
                let counted = self.find_counted_identity(commit, write, void_dots);
                redirections.extend(counted.map(|identity| (commit_index, index, identity.to_owned())));
            }
        }
        for (commit, index, identity) in redirections {
            self.commits[commit].writes[index].identity = identity;
        }
    }

    fn find_counted_identity(&self, commit: &Commit, write: &Write, void_dots: &DotSet) -> Option<&str> {
        let creates = |other: &Commit| {
            other.writes.iter().any(|other| other.is_create && other.identity == write.identity)
        };
        let is_void = |index: &usize| void_dots.contains(self.commits[*index].dot);
        let earlier =
            Vec::from_iter(commit.past.iter().copied().filter(|index| creates(&self.commits[*index])));
        let void = earlier.iter().copied().max().filter(|index| is_void(index) && !creates(commit))?;
        let copies = &self.requests[self.commits[void].request].copies;
        let counted = copies.iter().copied().find(|copy| !is_void(copy) && !self.is_written_off(*copy))?;
        let has_same_id =
            |other: &&Write| self.item_ids.get(&other.identity) == self.item_ids.get(&write.identity);
        let identity =
            &self.commits[counted].writes.iter().filter(has_same_id).find(|other| other.is_create)?.identity;
        let is_delete = |other: &Write| other.register == Register::Location && other.value.is_none();
        let deletes_counted = |index: &usize| {
            self.commits[*index].writes.iter().any(|other| is_delete(other) && other.identity == *identity)
        };
        let has_later_create =
            earlier.iter().any(|index| !is_void(index) && self.commits[*index].past.contains(&counted));
        let may_show_both = commit.past.contains(&counted) && !commit.past.iter().any(deletes_counted);
        (!(has_later_create || is_delete(write) && may_show_both)).then_some(identity)
    }

    /// How often `view` shows the request with `index`, if it has a witness on an active board.
    pub fn count_witnesses(&self, view: &View, index: usize) -> Option<i64> {
        let (request, witness) = (&self.requests[index], format_witness(index));
        let count_on_board = |&board: &BoardId| {
            let slots = view.get_board(board).ok()?;
            match request.body {
                Body::Commit(_) => {
                    Some(slots.get_item(board, LEDGER)?.counters.get(&witness).copied().unwrap_or(0))
                }
                Body::Import(_) => Some(slots.get_item(board, &witness).is_some().into()),
                Body::UpdateBoard { .. } => None,
            }
        };
        let counts: BTreeSet<i64> = request.boards.iter().filter_map(count_on_board).collect();
        assert!(counts.len() <= 1, "atomic: the boards of one view show request {index} {counts:?} times");
        counts.first().copied()
    }

    /// Checks `view` of `device`, and adds what it shows, with the causal past, to `observed`.
    pub fn check_view(&self, device: usize, view: &View, observed: &mut Transactions) {
        let is_in_cut = |copy: &usize| view.visible_cut().contains(self.commits[*copy].dot);
        let mut hidden_requests = Vec::new();
        for (index, request) in self.requests.iter().enumerate() {
            if request.boards.iter().all(|board| view.get_board(*board).is_err()) {
                continue;
            }
            let (written_off, mut shown): (Vec<usize>, Vec<usize>) =
                request.copies.iter().partition(|copy| self.is_written_off(**copy));
            shown.retain(is_in_cut);
            if let Some(count) = self.count_witnesses(view, index) {
                let expected = shown.len().min(1) as i64..=(shown.len() + written_off.len()) as i64;
                assert!(
                    expected.contains(&count),
                    "cut: device {device} shows request {index} {count} times, expected {expected:?}"
                );
                hidden_requests.extend((count == 0).then_some(index));
                if count == 1 && request.copies.len() == 1 {
                    observed.extend(written_off);
                }
            }
            for copy in shown {
                observed.insert(copy);
                observed.extend(&self.commits[copy].past);
            }
        }
        // The causal order through a written-off entry is lost, and that entry can be a repair.
        for index in hidden_requests.into_iter().filter(|_| self.written_off.is_empty()) {
            let is_observed = self.requests[index].copies.iter().any(|copy| observed.contains(copy));
            assert!(!is_observed, "causal: device {device} does not show request {index}");
        }
    }
}
