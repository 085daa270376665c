//! The latest sets of one kind that each side has sent. A new set is coded against the nearest of them.
//!
//! Id 0 is the empty set. The sender's set number `n` has the id `2n + 1`, and the receiver's `2n + 2`.

use super::coding::{Encoding, WireSet};
use crate::session::config::SessionError;
use crate::session::wire::SetCode;

/// The sets that each direction keeps between two messages.
const SET_COUNT: usize = 4;

/// The nearest set is searched among this many whose sizes are closest, and the largest. Each of the closest can lack
/// days of writers that the largest has.
const CANDIDATE_COUNT: usize = 3;

#[derive(Debug, Default)]
pub struct SetTable<Set> {
    sent: Direction<Set>,
    received: Direction<Set>,
    /// The sets that have left `sent`, each with the stream offset from which the peer knows that. Messages that it
    /// wrote before can still name them.
    retired: Vec<(u64, Row<Set>)>,
}

#[derive(Debug, Default)]
struct Direction<Set> {
    rows: Vec<Row<Set>>,
    next_number: u32,
}

#[derive(Clone, Debug)]
struct Row<Set> {
    number: u32,
    set: Set,
    size: u64,
}

impl<Set: WireSet> Direction<Set> {
    fn push(&mut self, set: Set) -> u32 {
        let number = self.next_number;
        self.next_number = (number + 1) % (u32::MAX / 4);
        self.rows.push(Row { number, size: set.count_members(), set });
        number
    }

    /// Removes the oldest rows beyond `SET_COUNT`. The largest stays, so that small sets never displace every cut.
    fn trim(&mut self) -> Vec<Row<Set>> {
        let mut removed = Vec::new();
        while self.rows.len() > SET_COUNT {
            let is_first_largest = self.rows[1..].iter().all(|row| row.size < self.rows[0].size);
            removed.push(self.rows.remove(usize::from(is_first_largest)));
        }
        removed
    }
}

impl<Set: WireSet> SetTable<Set> {
    /// Both directions start with `sets`.
    pub fn new(sets: &[&Set]) -> Self {
        let mut table = Self::default();
        for &set in sets {
            table.sent.push(set.clone());
            table.received.push(set.clone());
        }
        table
    }

    /// The id of `set` in a message of this side, if a table has it.
    pub fn find_id(&self, set: &Set) -> Option<u32> {
        let size = set.count_members();
        let mut equal = self.list_rows().filter(|(_, row)| row.size == size && row.set == *set);
        if size == 0 { Some(0) } else { equal.next().map(|(id, _)| id) }
    }

    /// The id and the value of the set against which `set` is coded in the fewest bytes.
    pub fn find_nearest(&self, set: &Set) -> (u32, Set) {
        let size = set.count_members();
        let mut rows: Vec<_> = self.list_rows().collect();
        rows.sort_by_key(|(_, row)| row.size.abs_diff(size));
        rows.dedup_by(|(_, left), (_, right)| left.size == right.size && left.set == right.set);
        let largest = rows.iter().skip(CANDIDATE_COUNT).max_by_key(|(_, row)| row.size);
        let candidates =
            rows.iter().take(CANDIDATE_COUNT).chain(largest).map(|(id, row)| (*id, row.set.clone()));
        let (mut nearest, mut min_cost) = ((0, Set::default()), usize::MAX);
        for candidate in candidates.chain([nearest.clone()]) {
            let cost = set.estimate_cost(&candidate.1, min_cost);
            if cost < min_cost {
                (nearest, min_cost) = (candidate, cost);
            }
        }
        nearest
    }

    /// Adds a set that this side has sent, and returns its id.
    pub fn push_sent(&mut self, set: Set) -> u32 {
        2 * self.sent.push(set) + 1
    }

    /// Adds a set of the peer, and returns it. `parts` joins its reference.
    pub fn push_received(&mut self, code: &SetCode, parts: &Set) -> Result<&mut Set, SessionError> {
        let reference = self.get_set(code.reference_id)?.join(parts);
        // No message has this many sets.
        if self.received.rows.len() >= 8 * SET_COUNT {
            return Err(SessionError::Unexpected { message: "a set", circumstance: "with the table full" });
        }
        self.received.push(Set::decode(&code.difference, &reference, Encoding::Compact)?);
        Ok(&mut self.received.rows.last_mut().expect("a row was just added").set)
    }

    /// The set that `id` names in a message of the peer.
    pub fn get_set(&self, id: u32) -> Result<Set, SessionError> {
        let Some(number) = id.checked_sub(1).map(|index| index / 2) else { return Ok(Set::default()) };
        let row = if id % 2 == 1 {
            self.received.rows.iter().find(|row| row.number == number)
        } else {
            self.sent
                .rows
                .iter()
                .chain(self.retired.iter().map(|(_, row)| row))
                .find(|row| row.number == number)
        };
        row.map(|row| row.set.clone()).ok_or(SessionError::UnknownSet(id))
    }

    /// Follows each message of this side, which ends at the stream offset `end_offset`.
    pub fn trim_sent(&mut self, end_offset: u64) {
        self.retired.extend(self.sent.trim().into_iter().map(|row| (end_offset, row)));
    }

    /// Follows each message of the peer. Returns how many sets the peer must keep until an acknowledgement.
    pub fn trim_received(&mut self) -> usize {
        self.received.trim().len()
    }

    pub fn record_ack(&mut self, acked_bytes: u64) {
        self.retired.retain(|(end_offset, _)| acked_bytes < *end_offset);
    }

    /// Every set, to be replaced by an equal one.
    pub fn list_sets_mut(&mut self) -> impl Iterator<Item = &mut Set> {
        let retired = self.retired.iter_mut().map(|(_, row)| row);
        self.sent.rows.iter_mut().chain(&mut self.received.rows).chain(retired).map(|row| &mut row.set)
    }

    /// The rows with their ids in a message of this side, the latest first.
    fn list_rows(&self) -> impl Iterator<Item = (u32, &Row<Set>)> {
        let sent = self.sent.rows.iter().rev().map(|row| (2 * row.number + 1, row));
        sent.chain(self.received.rows.iter().rev().map(|row| (2 * row.number + 2, row)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, Dot, DotSet, WriterId};

    /// A cut of one device with `run_count` runs of one entry each.
    fn create_cut(run_count: u32) -> DotSet {
        DotSet::from_prefixes((0..run_count).map(|run| Dot::new(WriterId::new(DeviceId(1), run), 1)))
    }

    #[test]
    fn a_set_is_coded_against_its_superset_if_the_sets_of_closer_sizes_lack_writers() {
        let mut table = SetTable::new(&[&create_cut(1_000)]);
        (100..103).for_each(|run_count| _ = table.push_sent(create_cut(run_count)));
        assert_eq!(table.find_nearest(&create_cut(400)).1, create_cut(1_000));
    }
}
