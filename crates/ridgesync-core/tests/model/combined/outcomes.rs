//! The outcome that docs/reference/guarantees.md and docs/reference/items.md promise once all is delivered.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync_core::items::{Conflict, Item, Value};
use ridgesync_core::{BoardId, View};

use super::clients::{IMPORTED_FIELD, read_identity, read_items};
use super::fleet::{FIRST_NAME, Fleet};
use super::history::{History, LEDGER, Register, Write};
use crate::oracle::Transactions;

/// With more sets of commits that may count for an item, its values are not checked.
const MAX_ALTERNATIVE_COUNT: usize = 4_096;

/// A write, and the index of its commit.
type IndexedWrite<'a> = (usize, &'a Write);

/// What the devices show of one item.
#[derive(Debug, Default)]
struct Outcome {
    placement: Option<(BoardId, Item)>,
    /// The destinations of its superseded moves, if those are checked.
    lost_moves: Option<BTreeSet<BoardId>>,
}

/// The writes to one item or board, for one choice of the commits that count.
struct ItemHistory<'a> {
    history: &'a History,
    writes: &'a [IndexedWrite<'a>],
    counted: Transactions,
}

impl ItemHistory<'_> {
    fn list_counted(&self, register: &Register) -> Vec<IndexedWrite<'_>> {
        let is_selected =
            |(commit, write): &IndexedWrite| write.register == *register && self.counted.contains(commit);
        self.writes.iter().copied().filter(is_selected).collect()
    }

    fn is_concurrent(&self, left: usize, right: usize) -> bool {
        left != right && !self.history.commits[left.max(right)].past.contains(&left.min(right))
    }

    fn has_moved(&self) -> bool {
        self.writes.iter().any(|(_, write)| is_move(write))
    }

    /// Whether the promises require the commit `winner` to beat `loser` in `register`.
    fn must_beat(&self, winner: usize, loser: usize, register: &Register) -> bool {
        let (history, commits) = (self.history, &self.history.commits);
        let (winning, losing) = (&commits[winner], &commits[loser]);
        if history.is_import(winner) || history.is_import(loser) {
            return !history.is_import(winner);
        }
        if winning.past.contains(&loser) && history.written_off.is_empty() {
            return true;
        }
        // A write counts as made just after each write to its item that it follows.
        let is_overwritten_by_both = |(commit, write): &IndexedWrite| {
            let is_ahead = losing.possible_past.contains(commit) && commits[*commit].clock_s > losing.clock_s;
            let is_related = write.register == *register || write.is_create || self.has_moved();
            let is_followed =
                write.register == *register && self.counted.contains(commit) && winning.past.contains(commit);
            !is_ahead
                || !(is_related || *register == Register::Location)
                || commits[*commit].clock_s < winning.clock_s
                || is_followed && history.written_off.is_empty() && !history.is_import(*commit)
        };
        !(losing.possible_past.contains(&winner) || history.has_fast_archive && self.has_moved())
            && winning.clock_s > losing.clock_s.max(losing.true_time_s)
            && self.writes.iter().all(is_overwritten_by_both)
    }

    /// The values of the counted writes to `register` that no other must beat.
    fn list_winners(&self, register: &Register) -> Vec<Option<Value>> {
        let writes = self.list_counted(register);
        let can_win =
            |loser: usize| writes.iter().all(|(winner, _)| !self.must_beat(*winner, loser, register));
        writes.iter().filter(|(commit, _)| can_win(*commit)).map(|(_, write)| write.value.clone()).collect()
    }

    fn list_creates(&self) -> Vec<usize> {
        let locations = self.list_counted(&Register::Location);
        locations.iter().filter(|(_, write)| write.is_create).map(|(commit, _)| *commit).collect()
    }

    fn check_location(&self, board: Option<BoardId>) -> Result<(), String> {
        let (shown, winners) =
            (board.map(|board| board.to_string().into()), self.list_winners(&Register::Location));
        let mut counted = self.writes.iter().filter(|(commit, _)| self.counted.contains(commit));
        let is_allowed = if winners.is_empty() {
            // The edits of an item whose create does not count bring it back.
            board.is_some() == counted.next().is_some()
        } else {
            // So does an edit that follows the delete, which a move that does not count had beaten.
            let mut deletes = self.list_counted(&Register::Location);
            deletes.retain(|(_, write)| write.value.is_none());
            let follows_delete = |(commit, _): &IndexedWrite| {
                deletes.iter().any(|(delete, _)| self.history.commits[*commit].possible_past.contains(delete))
            };
            let has_uncounted = self.writes.iter().any(|(commit, _)| !self.counted.contains(commit));
            winners.contains(&shown)
                || winners.contains(&None) && has_uncounted && counted.any(follows_delete)
        };
        is_allowed.then_some(()).ok_or_else(|| format!("location: expected one of {winners:?}"))
    }

    fn check_field(&self, name: &str, shown: Option<&Value>) -> Result<(), String> {
        let (register, commits) = (Register::Field(name.to_owned()), &self.history.commits);
        let mut allowed = self.list_winners(&register);
        let (imports, creates): (Vec<_>, Vec<_>) =
            self.list_creates().into_iter().partition(|commit| self.history.is_import(*commit));
        if allowed.is_empty() || name == IMPORTED_FIELD && !creates.is_empty() {
            allowed.push(None);
        }
        let hides_imports =
            |create: &usize| imports.iter().all(|import| commits[*create].clock_s < commits[*import].clock_s);
        if name == IMPORTED_FIELD && creates.iter().any(hides_imports) {
            allowed = vec![None];
        }
        allowed
            .contains(&shown.cloned())
            .then_some(())
            .ok_or_else(|| format!("field: expected {name} in {allowed:?}"))
    }

    fn check_count(&self, shown: Option<i64>) -> Result<(), String> {
        let to_integer =
            |value: &Option<Value>| if let Some(Value::Int(integer)) = value { *integer } else { 0 };
        let sum: i64 =
            self.list_counted(&Register::Addition).iter().map(|(_, write)| to_integer(&write.value)).sum();
        let mut allowed = Vec::from_iter(
            self.list_winners(&Register::InitialCount).iter().map(|value| to_integer(value) + sum),
        );
        allowed.extend(allowed.is_empty().then_some(sum));
        allowed
            .contains(&shown.unwrap_or(0))
            .then_some(())
            .ok_or_else(|| format!("count: expected one of {allowed:?}"))
    }

    fn check_lost_moves(&self, listed: &BTreeSet<BoardId>, board: Option<BoardId>) -> Result<(), String> {
        let (locations, commits) = (self.list_counted(&Register::Location), &self.history.commits);
        let leads_to = |write: &Write, board: &BoardId| write.value == Some(board.to_string().into());
        let moves = || locations.iter().filter(|(_, write)| is_move(write));
        for destination in listed {
            let has_rival = |commit: usize| {
                self.writes.iter().any(|(other, write)| {
                    write.register == Register::Location && self.is_concurrent(commit, *other)
                })
            };
            // A write that was made while the move was written off is concurrent with its reissue.
            let is_overtaken = |commit: usize| {
                let later = locations.iter().filter(|(other, _)| *other > commit);
                let mut requests =
                    later.map(|(other, _)| &self.history.requests[commits[*other].request]).peekable();
                self.history.is_written_off(commit)
                    && requests.peek().is_some()
                    && requests.all(|request| !request.boards.contains(destination))
            };
            // A move or a delete has followed it through a move that is written off, and could have been concurrent.
            let lacks_departure = |commit: usize| {
                let mut lost = self.writes.iter().filter(|(other, write)| {
                    is_move(write) && self.history.is_written_off(*other) && !self.counted.contains(other)
                });
                lost.any(|(lost, _)| {
                    commits[*lost].past.contains(&commit)
                        && locations.iter().any(|(later, _)| commits[*later].past.contains(lost))
                })
            };
            if !moves().any(|(commit, write)| {
                leads_to(write, destination)
                    && (has_rival(*commit) || is_overtaken(*commit) || lacks_departure(*commit))
            }) {
                return Err(format!("listed move: no move to {destination} has a concurrent move or delete"));
            }
        }
        let is_last = |commit: usize| {
            let copies = &self.history.requests[commits[commit].request].copies;
            locations
                .iter()
                .all(|(other, _)| copies.iter().all(|copy| !commits[*other].possible_past.contains(copy)))
        };
        for (commit, write) in moves().filter(|_| self.list_creates().len() == 1) {
            // The conflict closes when the task leaves the winner's board.
            let mut rivals = locations.iter().filter(|(other, _)| self.is_concurrent(*commit, *other));
            let is_open = is_last(*commit) && rivals.all(|(rival, _)| is_last(*rival));
            let is_unique = moves().filter(|(_, other)| other.value == write.value).count() == 1;
            if is_open && is_unique && !listed.iter().chain(&board).any(|board| leads_to(write, board)) {
                return Err(format!("unlisted move: request {} has lost", commits[*commit].request));
            }
        }
        Ok(())
    }

    fn check_item(&self, outcome: &Outcome) -> Result<(), String> {
        let board = outcome.placement.as_ref().map(|(board, _)| *board);
        self.check_location(board)?;
        if let Some((_, item)) = &outcome.placement {
            ["a", "b", IMPORTED_FIELD]
                .into_iter()
                .try_for_each(|name| self.check_field(name, item.fields.get(name)))?;
            self.check_count(item.counters.get("count").copied())?;
        }
        outcome.lost_moves.as_ref().map_or(Ok(()), |listed| self.check_lost_moves(listed, board))
    }
}

fn is_move(write: &Write) -> bool {
    write.register == Register::Location && !write.is_create && write.value.is_some()
}

/// The identity and the destination of each superseded move that `view` lists.
fn list_lost_moves(view: &View) -> BTreeSet<(String, BoardId)> {
    let describe_move = |(key, (_, board, conflict))| match conflict {
        Conflict::SupersededMove { to, .. } => {
            Some((view.get_board(board).ok()?.get_slot_by_key(key)?.compute_tags(board).identity, to))
        }
        _ => None,
    };
    view.list_keyed_conflicts(..).filter_map(describe_move).collect()
}

impl Fleet {
    pub fn check_outcome(&mut self, checks_lost_moves: bool) {
        if self.plan.archive_count == 0 {
            let is_held = |board: &BoardId| self.find_holder(*board).is_some();
            self.join_boards(0, &Vec::from_iter(self.boards.iter().copied().filter(|board| !is_held(board))));
        }
        self.deliver_all();
        self.check_convergence();
        let void_dots =
            self.list_devices().into_iter().map(|device| self.get_view(device).excluded_dots().clone());
        let void_dots = void_dots.reduce(|all, dots| all.union(&dots)).unwrap_or_default();
        self.history.redirect_writes(&void_dots);
        self.check_values(checks_lost_moves && self.plan.archive_count > 0);

        let joiner = self.add_device();
        self.trace_action(joiner, "JoinAll".into());
        self.join_boards(joiner, &self.boards.clone());
        self.deliver_all();
        self.check_convergence();
        if checks_lost_moves {
            let views = self.list_devices().into_iter().map(|device| (device, self.get_view(device)));
            for (device, view) in
                views.filter(|(_, view)| self.boards.iter().all(|board| view.get_board(*board).is_ok()))
            {
                let (listed, expected) = (list_lost_moves(&view), list_lost_moves(&self.get_view(joiner)));
                assert!(
                    listed == expected,
                    "equal conflicts: device {device} lists {listed:?}, and a joiner {expected:?}"
                );
            }
        }
    }

    fn find_holder(&self, board: BoardId) -> Option<View> {
        self.list_devices()
            .into_iter()
            .map(|device| self.get_view(device))
            .find(|view| view.get_board(board).is_ok())
    }

    fn check_convergence(&self) {
        for device in self.list_devices() {
            let (view, status) = (self.get_view(device), self.get_status(device));
            assert!(status.joining_boards.is_empty(), "open join: device {device} has {status:?}");
            assert!(!status.needs_snapshots, "stale: device {device} has {status:?}");
            let is_blocked = status.held_back_count > 0 && self.plan.archive_count > 0;
            assert!(!is_blocked, "held back: device {device} has {status:?}");
            for &board in self.boards.iter().filter(|board| view.get_board(**board).is_ok()) {
                let pending: Vec<_> = view.get_board(board).unwrap().pending_tasks().collect();
                assert!(pending.is_empty(), "pending: device {device} has {pending:?} on {board}");
                let [shown, expected] = [&view, &self.find_holder(board).unwrap()].map(|view| {
                    let (info, ledger) =
                        (view.get_board_info(board), view.get_board(board).unwrap().get_item(board, LEDGER));
                    (read_items(view, board), info.name, info.closed, ledger.map(|ledger| ledger.counters))
                });
                assert!(
                    shown == expected,
                    "convergent: device {device} shows {shown:?} on {board}, expected {expected:?}"
                );
            }
        }
    }

    /// The copies of the request with `index` of which one counts. `None` stands for no copy.
    fn list_alternatives(&self, index: usize) -> Vec<Option<usize>> {
        let (history, request) = (&self.history, &self.history.requests[index]);
        let holders: Vec<View> =
            request.boards.iter().map(|board| self.find_holder(*board).unwrap()).collect();
        let counts: BTreeSet<_> = holders.iter().map(|view| history.count_witnesses(view, index)).collect();
        assert!(counts.len() == 1, "whole: the boards of request {index} show it {counts:?} times");
        let count = *counts.first().unwrap();
        assert!(count <= Some(1), "once: request {index} counts {count:?} times");
        let is_saved = |copy: &usize| {
            self.list_devices().into_iter().any(|device| {
                let is_in_cut = self.get_view(device).visible_cut().contains(history.commits[*copy].dot);
                self.disks[device].own_commits.contains(copy) || is_in_cut && !history.is_written_off(*copy)
            })
        };
        let mut copies = request.copies.clone();
        let is_required = copies.iter().any(is_saved);
        copies.retain(|copy| holders[0].visible_cut().contains(history.commits[*copy].dot));
        if count == Some(0) || copies.is_empty() {
            assert!(!is_required, "saved: request {index} is lost");
            return vec![None];
        }
        let is_ordered = |pair: &[usize]| history.commits[pair[0]].clock_s < history.commits[pair[1]].clock_s;
        if is_saved(&copies[0]) && copies.windows(2).all(is_ordered) {
            copies.truncate(1);
        }
        copies.into_iter().map(Some).chain((count.is_none() && !is_required).then_some(None)).collect()
    }

    /// Panics unless `check` accepts the writes to `identity` for some choice of the commits that count.
    fn check_writes(&self, identity: &str, shown: &str, check: impl Fn(&ItemHistory) -> Result<(), String>) {
        let history = &self.history;
        let commits = history.commits.iter().enumerate();
        let all_writes =
            commits.flat_map(|(index, commit)| commit.writes.iter().map(move |write| (index, write)));
        let writes = &Vec::from_iter(all_writes.filter(|(_, write)| write.identity == identity));
        let mut choices = vec![Transactions::new()];
        for request in BTreeSet::from_iter(writes.iter().map(|(commit, _)| history.commits[*commit].request))
        {
            let extend_choices =
                |copy| choices.iter().map(move |choice| choice.iter().copied().chain(copy).collect());
            choices = self.list_alternatives(request).into_iter().flat_map(extend_choices).collect();
            if choices.len() > MAX_ALTERNATIVE_COUNT {
                return;
            }
        }
        let errors: Option<Vec<String>> = choices
            .into_iter()
            .map(|counted| check(&ItemHistory { history, writes, counted }).err())
            .collect();
        if let Some(errors) = errors {
            panic!("{}, but {shown}", errors[0]);
        }
    }

    fn check_values(&self, checks_lost_moves: bool) {
        (0..self.history.requests.len()).for_each(|request| _ = self.list_alternatives(request));
        let mut placements = BTreeMap::new();
        for &board in &self.boards {
            let view = self.find_holder(board).unwrap();
            for (id, item) in read_items(&view, board) {
                let other = placements.insert(read_identity(&view, board, &id), (board, item));
                assert!(other.is_none(), "one board: {id} is on {board} and on {other:?}");
            }
            self.check_label(board, &view);
        }
        let lost_moves = list_lost_moves(&self.get_view(0));
        for (identity, id) in &self.history.item_ids {
            let destinations =
                lost_moves.iter().filter(|(other, _)| other == identity).map(|(_, board)| *board);
            let lost_moves = checks_lost_moves.then(|| destinations.collect());
            let outcome = Outcome { placement: placements.remove(identity), lost_moves };
            self.check_writes(identity, &format!("{id} has {outcome:?}"), |item| item.check_item(&outcome));
        }
        assert!(placements.is_empty(), "unknown item: no client has created {placements:?}");
    }

    /// A device that does not store `board` can have an earlier name than `holder`, but no later one.
    fn check_label(&self, board: BoardId, holder: &View) {
        let info = holder.get_board_info(board);
        let name = info.name.clone().filter(|name| name != FIRST_NAME).map(Value::from);
        assert!(info.name.is_some(), "name: {board} has none");
        self.check_writes(&board.to_string(), &format!("the board is {info:?}"), |label| {
            label.check_field("name", name.as_ref())?;
            let result = label.check_field("closed", Some(&Value::Bool(info.closed)));
            result
                .or_else(|error| if info.closed { Err(error) } else { label.check_field("closed", None) })?;
            let renames = label.list_counted(&Register::Field("name".into()));
            for device in self.list_devices() {
                let listed =
                    self.get_view(device).get_board_info(board).name.filter(|name| name != FIRST_NAME);
                if listed.is_some()
                    && renames.iter().all(|(_, write)| write.value != listed.clone().map(Value::from))
                {
                    return Err(format!(
                        "listed name: device {device} lists {listed:?}, which does not count"
                    ));
                }
            }
            Ok(())
        });
    }
}
