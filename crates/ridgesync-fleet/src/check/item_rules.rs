//! The rules for item values (docs/reference/items.md), implemented without the engine's item code.
//!
//! Clients do not see stamps, so any of several concurrent writes may win. One rule covers an item's
//! location and each of its fields: the value is that of a write that can have reached the board, and that
//! does not happen before a write that is known to have reached it. A write to a task with concurrent moves has
//! reached every board of a device as soon as it has reached one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;

use super::item_logs::{LoggedOperation, are_concurrent};
use crate::history::{ValueHash, hash_counter, hash_field};
use crate::scenario::{Action, Item, Pairs, Scalar};

/// One item's history.
pub(super) struct ItemModel<'a> {
    /// The board and the content at time 0.
    pub initial: Option<(usize, &'a Item)>,
    pub log: &'a [LoggedOperation<'a>],
    /// Whether the counters are left to the board's checksum.
    is_permanent_supply: bool,
    /// The result of [`is_log_sequential`].
    is_sequential: bool,
}

/// Which operations of a log have reached a board, by their index.
#[derive(Clone)]
pub(super) struct Reach {
    certain: FixedBitSet,
    possible: FixedBitSet,
    /// The deletes that are known to have lost against a move.
    lost_deletes: FixedBitSet,
    is_initial_location_certain: bool,
    /// Whether `possible` is just `certain` on all boards that the item was ever on.
    pub is_complete: bool,
    /// Whether a delete that can lose may have expired, so that only an archive's log has some values.
    pub has_expired_delete: bool,
}

/// A create, or the set-up.
struct Origin {
    /// The index of the create in the log.
    index: Option<usize>,
    board: usize,
    is_supply: bool,
}

/// A write by the operation with an index, or by the set-up.
type Write<Value> = (Option<usize>, Value);

impl<'a> ItemModel<'a> {
    pub fn new(
        initial: Option<(usize, &'a Item)>,
        log: &'a [LoggedOperation<'a>],
        is_permanent_supply: bool,
        is_sequential: bool,
    ) -> Self {
        Self { initial, log, is_permanent_supply, is_sequential }
    }

    /// Whether repairs can change what a board shows of the item.
    pub fn needs_repair(&self) -> bool {
        !self.is_sequential && self.log.iter().any(LoggedOperation::is_move)
    }

    /// Whether the id may name several items. Clients cannot tell which of them a concurrent operation was on.
    pub fn has_several_births(&self) -> bool {
        let mut origins = self.list_origins().map(|origin| (origin.board, origin.is_supply));
        let Some(first) = origins.next() else { return false };
        // Concurrent creates of one kind on one board merge, unless one follows a move or a delete.
        let has_left_board =
            self.log.iter().any(|logged| logged.get_location().is_some() && !logged.is_create());
        !self.is_sequential && origins.any(|origin| origin != first || has_left_board)
    }

    /// How many items with the id must exist, and how many can. A create that follows every delete is not undone.
    pub fn count_births(&self, reach: &Reach) -> RangeInclusive<usize> {
        let deletes = self.select_operations(|logged| logged.get_location() == Some(None));
        let is_lasting = |origin: &Origin| match origin.index {
            Some(index) => reach.certain.contains(index) && deletes.is_subset(&self.log[index].past),
            None => reach.is_initial_location_certain && deletes.is_clear(),
        };
        let lasting: Vec<Origin> = self.list_origins().filter(is_lasting).collect();
        let precedes = |earlier: &Origin, later: &Origin| {
            later.index.is_some_and(|index| {
                earlier.index.is_none_or(|earlier| self.log[index].past.contains(earlier))
            })
        };
        let are_distinct = |left: &Origin, right: &Origin| {
            (left.board, left.is_supply) != (right.board, right.is_supply) || precedes(left, right)
        };
        let has_pair = lasting.iter().any(|left| lasting.iter().any(|right| are_distinct(left, right)));
        usize::from(!lasting.is_empty()) + usize::from(has_pair)..=self.list_origins().count()
    }

    /// Whether an item with the id must be on `board`, which every operation names. The set-up's may be on another.
    pub fn has_lasting_birth_on(&self, board: usize, reach: &Reach) -> bool {
        let is_initial_location_certain = reach.is_initial_location_certain
            && self.initial.is_some_and(|(initial_board, _)| initial_board == board);
        *self.count_births(&Reach { is_initial_location_certain, ..reach.clone() }).start() > 0
    }

    /// Whether any operation, or the set-up, puts the item on `board`.
    pub fn was_ever_on(&self, board: usize) -> bool {
        self.initial.is_some_and(|(initial_board, _)| initial_board == board)
            || self.log.iter().any(|logged| logged.get_location() == Some(Some(board)))
    }

    /// The reach on `board` of a device that has applied the operations for whose index `is_applied` holds.
    /// `is_complete` says that it stores every board that they and the creates name.
    pub fn compute_reach(
        &self,
        board: usize,
        is_applied: impl Fn(usize) -> bool,
        is_complete: bool,
    ) -> Reach {
        let is_joined = self.needs_repair() && !self.has_several_births();
        let is_reached = |&index: &usize| {
            is_applied(index) && (is_joined || self.log[index].operation.boards().any(|named| named == board))
        };
        let mut certain: FixedBitSet = (0..self.log.len()).filter(is_reached).collect();
        if self.is_sequential {
            // A move carries the effects of all earlier operations.
            certain.clone().ones().for_each(|index| certain.union_with(&self.log[index].past));
        }
        let is_complete = is_complete && is_joined;
        let possible = if self.needs_repair() && !is_complete {
            self.select_operations(|_| true)
        } else {
            certain.clone()
        };
        let is_initial_location_certain =
            self.initial.is_some_and(|(initial_board, _)| initial_board == board || is_complete);
        Reach {
            certain,
            possible,
            lost_deletes: FixedBitSet::new(),
            is_initial_location_certain,
            is_complete,
            has_expired_delete: false,
        }
    }

    /// The reach on every board once the `surviving` entries and all their repairs have spread. `is_lost` holds for
    /// the index of each delete after which a read still showed the item.
    pub fn compute_final_reach(&self, surviving: &FixedBitSet, is_lost: impl Fn(usize) -> bool) -> Reach {
        let certain = self.select_operations(|logged| surviving.contains(logged.entry as usize));
        // With another create, the read may have shown another item. Without the winning move, the delete wins.
        let is_loss_final = self.list_origins().count() == 1 && certain.count_ones(..) == self.log.len();
        Reach {
            lost_deletes: (0..self.log.len()).filter(|&index| is_loss_final && is_lost(index)).collect(),
            possible: certain.clone(),
            certain,
            is_initial_location_certain: self.initial.is_some(),
            is_complete: true,
            has_expired_delete: false,
        }
    }

    /// A concurrent move or create that beats a delete whose entry `is_expired` leaves the task pending, until an archive
    /// has restored the values that it lacks.
    pub fn add_expired_deletes(&self, mut reach: Reach, is_expired: impl Fn(u32) -> bool) -> Reach {
        let is_contested = |delete: usize| {
            reach.possible.ones().any(|other| {
                (self.log[other].is_move() || self.log[other].is_create())
                    && are_concurrent(self.log, delete, other)
            })
        };
        reach.has_expired_delete = reach.possible.ones().any(|index| {
            self.log[index].get_location() == Some(None)
                && is_expired(self.log[index].entry)
                && is_contested(index)
        });
        reach
    }

    /// The boards that the item may be on, with `None` if it may be deleted or not there yet.
    pub fn list_locations(&self, reach: &Reach) -> Vec<Option<usize>> {
        let logged =
            reach.possible.ones().filter_map(|index| Some((Some(index), self.log[index].get_location()?)));
        let writes: Vec<_> =
            self.initial.map(|(board, _)| (None, Some(board))).into_iter().chain(logged).collect();
        let (mut locations, has_certain_write) = self.list_candidates(&writes, &reach.certain);
        let is_overwritten = |delete: usize| {
            reach
                .certain
                .ones()
                .any(|index| self.log[index].is_move() && self.log[index].past.contains(delete))
        };
        let mut deletes =
            writes.iter().filter(|(_, location)| location.is_none()).filter_map(|(index, _)| *index);
        if deletes.all(|index| reach.lost_deletes.contains(index) || is_overwritten(index)) {
            locations.retain(Option::is_some);
        }
        if !has_certain_write && !reach.is_initial_location_certain {
            locations.push(None);
        }
        locations
    }

    /// Explains why the item cannot have the fields and counters that `actual` digests.
    pub fn check_values(&self, mut reach: Reach, actual: &[ValueHash]) -> Result<(), String> {
        let creates = self.select_operations(LoggedOperation::is_create);
        let (origin_count, has_several_births) = (self.list_origins().count(), self.has_several_births());
        let mut initial = self.initial.map(|(_, item)| item);
        if has_several_births {
            reach.certain.clear();
        } else if origin_count == 1 {
            reach.certain.union_with(&creates);
            reach.possible.union_with(&creates);
        } else if self.is_sequential {
            for create in creates.intersection(&reach.certain.clone()) {
                reach.possible.difference_with(&self.log[create].past);
                initial = None;
            }
        }

        let mut expected = Vec::new();
        for (name, writes) in
            self.list_writes(initial.map(|item| &item.fields), &reach, LoggedOperation::get_fields)
        {
            let (mut values, has_certain_write) = self.list_candidates(&writes, &reach.certain);
            if has_several_births || !(has_certain_write || writes[0].0.is_none()) {
                values.push(&Scalar::Null);
            }
            let hash_value = |value: &&Scalar| (**value != Scalar::Null).then(|| hash_field(name, value));
            check_register(actual, values.iter().map(hash_value), &mut expected)
                .map_err(|()| format!("field {name:?} is none of {}", serde_json::json!(values)))?;
        }
        let counts = self.list_counts(initial, &reach);
        if has_several_births && !counts.is_empty() {
            return Ok(());
        }
        for (name, values) in counts {
            let hash_value = |&value: &i64| (value != 0).then(|| hash_counter(name, value));
            check_register(actual, values.iter().map(hash_value), &mut expected)
                .map_err(|()| format!("counter {name:?} is none of {values:?}"))?;
        }
        if actual.iter().all(|hash| expected.contains(hash)) {
            return Ok(());
        }
        Err("it has a value that is overwritten, or that no shown transaction wrote".to_owned())
    }

    /// The values that each counter may have: a winning create's, plus every addition.
    fn list_counts(&self, initial: Option<&'a Item>, reach: &Reach) -> BTreeMap<&'a str, Vec<i64>> {
        if self.is_permanent_supply {
            return BTreeMap::new();
        }
        let starts =
            self.list_writes(initial.map(|item| &item.counters), reach, LoggedOperation::get_counters);
        let mut sums: BTreeMap<&str, i128> = starts.keys().map(|&name| (name, 0)).collect();
        for index in reach.possible.ones() {
            if let Action::Add { counter, delta } = &self.log[index].operation.action {
                *sums.entry(counter).or_default() += i128::from(*delta);
            }
        }
        let list_values = |(name, sum): (&'a str, i128)| {
            let candidates =
                starts.get(name).map_or(vec![&0], |writes| self.list_candidates(writes, &reach.certain).0);
            let saturate =
                |start: &i64| (sum + i128::from(*start)).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            (name, candidates.into_iter().map(saturate).collect())
        };
        sums.into_iter().map(list_values).collect()
    }

    /// The possible writes to each name. That of the set-up comes first.
    fn list_writes<Value>(
        &self,
        initial: Option<&'a Pairs<Value>>,
        reach: &Reach,
        get_pairs: fn(&LoggedOperation<'a>) -> Option<&'a Pairs<Value>>,
    ) -> BTreeMap<&'a str, Vec<Write<&'a Value>>> {
        let logged =
            reach.possible.ones().filter_map(|index| Some((Some(index), get_pairs(&self.log[index])?)));
        let mut writes: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for (index, pairs) in initial.map(|pairs| (None, pairs)).into_iter().chain(logged) {
            pairs.iter().for_each(|(name, value)| writes.entry(name).or_default().push((index, value)));
        }
        writes
    }

    /// The values of the `writes` that no `certain` one overwrites, and whether any write is certain.
    fn list_candidates<Value: Copy>(
        &self,
        writes: &[Write<Value>],
        certain: &FixedBitSet,
    ) -> (Vec<Value>, bool) {
        let (mut overwritten, mut has_certain_write) = (FixedBitSet::new(), false);
        for index in writes.iter().filter_map(|(index, _)| *index).filter(|&index| certain.contains(index)) {
            overwritten.union_with(&self.log[index].past);
            has_certain_write = true;
        }
        let is_candidate =
            |index: Option<usize>| index.map_or(!has_certain_write, |index| !overwritten.contains(index));
        (
            writes.iter().filter(|(index, _)| is_candidate(*index)).map(|(_, value)| *value).collect(),
            has_certain_write,
        )
    }

    fn list_origins(&self) -> impl Iterator<Item = Origin> {
        let initial = self.initial.map(|(board, item)| Origin {
            index: None,
            board,
            is_supply: !item.counters.is_empty(),
        });
        let creates = self.log.iter().enumerate().filter_map(|(index, logged)| {
            let is_supply = !logged.get_counters()?.is_empty();
            Some(Origin { index: Some(index), board: logged.operation.board, is_supply })
        });
        initial.into_iter().chain(creates)
    }

    fn select_operations(&self, predicate: impl Fn(&LoggedOperation<'a>) -> bool) -> FixedBitSet {
        (0..self.log.len()).filter(|&index| predicate(&self.log[index])).collect()
    }
}

/// Whether the operations are totally ordered, and only an absent item is created. It takes quadratic time.
pub(super) fn is_log_sequential(log: &[LoggedOperation], is_initial: bool) -> bool {
    let is_ordered = (0..log.len()).all(|right| (0..right).all(|left| !are_concurrent(log, left, right)));
    let is_absent_before = |create: &LoggedOperation| {
        let locations = create.past.ones().filter(|&index| log[index].get_location().is_some());
        let last = locations.max_by_key(|&index| log[index].past.count_ones(..));
        last.map_or(!is_initial, |index| log[index].get_location() == Some(None))
    };

    is_ordered && log.iter().filter(|logged| logged.is_create()).all(is_absent_before)
}

/// Fails unless `actual` has one of the `candidates`, of which `None` is absence. Adds them to `expected`.
fn check_register(
    actual: &[ValueHash],
    candidates: impl Iterator<Item = Option<u64>>,
    expected: &mut Vec<ValueHash>,
) -> Result<(), ()> {
    let candidates: Vec<Option<ValueHash>> =
        candidates.map(|hash| hash.map(|hash| hash as ValueHash)).collect();
    expected.extend(candidates.iter().flatten());
    if candidates.iter().any(|hash| hash.is_none_or(|hash| actual.contains(&hash))) {
        Ok(())
    } else {
        Err(())
    }
}
