//! The counts by which a sender knows which slots a receiver has.

/// Sums over the slices that a slot has applied. They do not depend on the order, so subtracting later
/// slices gives exactly the tallies that any device had at an earlier cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tallies {
    /// The slices that named the item, except for mere additions, which a sender may sum. It is 0 if the slot does not exist.
    pub slice_count: u64,
    /// Task creates and moves in, minus moves out and task deletes. Without conflicts, 1 for a shown task.
    pub task_balance: i64,
    /// Supply creates minus supply deletes. Without conflicts, 1 for a shown supply.
    pub supply_balance: i64,
}

impl Tallies {
    /// Adds the sums over other slices.
    #[inline]
    pub(super) fn merge(&mut self, other: Self) {
        self.slice_count = self.slice_count.wrapping_add(other.slice_count);
        self.task_balance = self.task_balance.wrapping_add(other.task_balance);
        self.supply_balance = self.supply_balance.wrapping_add(other.supply_balance);
    }

    /// The tallies that cancel these.
    pub(crate) fn negate(self) -> Self {
        Self {
            slice_count: self.slice_count.wrapping_neg(),
            task_balance: self.task_balance.wrapping_neg(),
            supply_balance: self.supply_balance.wrapping_neg(),
        }
    }
}
