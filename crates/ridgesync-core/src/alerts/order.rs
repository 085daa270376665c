//! The order in which a device lists alerts. See `docs/internals/alerts.md`.
//!
//! An alert has a *tick*: its `sent_at_s`, and a counter within that second. If its sender has listed greater ticks, it also has
//! *bounds*: those ticks, each for the boards that they come from. Its *rank* on a device is the greatest bound for a board of that
//! device, and then its own tick. Ranks compare lexicographically, so alerts with one bound are in the order of their own times.

use std::collections::BTreeMap;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Content;
use crate::{BoardId, BoardSet, DecodeError, Scope};

/// The most bounds of each kind. The least ones merge, so that a fast clock's bound keeps its own boards.
const MAX_BOUND_COUNT: usize = 6;

/// The most ticks in a bound. Each further one takes another clock that is behind all of the others.
const MAX_TICK_COUNT: usize = 8;

/// A bound with more ranges of boards applies to the alert's boards instead.
const MAX_RANGE_COUNT: usize = 1_024;

/// Precedes an [`Order`] that is not the default. Release 0.6.0 has stored an offset in seconds in its place.
const ORDER_MARKER: u64 = u64::MAX;

/// Unix seconds, and a counter.
type Tick = (u64, u32);

/// What an alert must follow, besides the alerts with a lesser `sent_at_s`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Order {
    pub(super) counter: u32,
    bounds: Vec<Bound>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Bound {
    /// The bound applies on a device that lists one of these. The empty set stands for the alert's boards.
    boards: BoardSet,
    /// Whether it comes through alerts of which each shares a board with the next.
    is_shared: bool,
    /// Descending. The seconds count from the alert's `sent_at_s`.
    ticks: Vec<Tick>,
}

/// Selects the bounds that apply on one device.
pub(crate) struct RankScope {
    listed: Scope,
    /// For each board, the greatest first tick of a bound without `is_shared` that does not apply. Lesser ones must not apply
    /// either: a follower keeps only the greatest bound of a board, and would otherwise precede an alert with a lesser one.
    cutoffs: BTreeMap<BoardId, Tick>,
}

impl RankScope {
    /// Applies every bound on a board of `listed`.
    pub fn new(listed: Scope) -> Self {
        Self { listed, cutoffs: BTreeMap::new() }
    }

    /// Sets a cutoff at each of the `postdated` alerts whose tick, as a bound without `is_shared`, would rank one of the
    /// `trusted` alerts after a later one that does not follow that date. Each of `trusted` has its age in seconds.
    pub fn exclude_conflicting_dates(&mut self, postdated: &[&Content], trusted: &[(&Content, u32)]) {
        // For each date, the least tick and the greatest age of the alerts that follow it.
        let mut followers = BTreeMap::<Tick, (Tick, u32)>::new();
        for &(content, age_s) in trusted {
            let bounds = content.order.bounds.iter().filter(|bound| !bound.is_shared);
            for date in bounds.filter_map(|bound| content.list_ticks(bound).next()) {
                let earliest = followers.entry(date).or_insert((content.get_tick(), age_s));
                *earliest = (earliest.0.min(content.get_tick()), earliest.1.max(age_s));
            }
        }
        let mut dates = Vec::from_iter(postdated.iter().filter_map(|content| {
            Some((content.get_tick(), *followers.get(&content.get_tick())?, &content.boards))
        }));
        if dates.is_empty() {
            return;
        }
        dates.sort_unstable_by_key(|(date, ..)| *date);
        let mut ranks = Vec::from_iter(
            trusted
                .iter()
                .map(|(content, age_s)| (content.compute_rank(self)[0], content.get_tick(), *age_s)),
        );
        ranks.sort_unstable();
        let mut ranks = ranks.into_iter().peekable();
        let (mut greatest_tick, mut least_age_s) = (Tick::default(), u32::MAX);
        for (date, (follower_tick, follower_age_s), boards) in dates {
            while let Some((_, tick, age_s)) = ranks.next_if(|(first_tick, ..)| *first_tick < date) {
                (greatest_tick, least_age_s) = (greatest_tick.max(tick), least_age_s.min(age_s));
            }
            // A follower with a slow clock also has a lesser tick than earlier alerts, but it has a lesser age too.
            if greatest_tick > follower_tick && least_age_s <= follower_age_s {
                self.cutoffs.extend(boards.iter().map(|board| (board, date)));
            }
        }
    }
}

impl Order {
    /// The order of an alert on `boards` that follows each of `listed`.
    pub fn follow_alerts(listed: &[&Content], sent_at_s: u64, boards: &BoardSet) -> Self {
        let ticks = listed.iter().flat_map(|content| {
            let bounds = content.order.bounds.iter();
            bounds.flat_map(|bound| content.list_ticks(bound)).chain([content.get_tick()])
        });
        let counters = ticks.filter(|(time_s, _)| *time_s == sent_at_s).map(|(_, counter)| counter);
        let counter = counters.max().map_or(0, |counter| counter.saturating_add(1));

        let mut candidates = Vec::new();
        for content in listed.iter().filter(|content| content.sent_at_s > sent_at_s || content.has_bounds()) {
            let has_common_board = !content.boards.intersection(boards).is_empty();
            let own = Bound { boards: BoardSet::default(), is_shared: true, ticks: Vec::new() };
            for bound in content.order.bounds.iter().chain([&own]) {
                let ticks = content.list_ticks(bound).chain([content.get_tick()]);
                let ticks = ticks.take_while(|(time_s, _)| *time_s > sent_at_s);
                let ticks = Vec::from_iter(ticks.map(|(time_s, counter)| (time_s - sent_at_s, counter)));
                if !ticks.is_empty() {
                    let boards = content.get_bound_boards(bound).clone();
                    candidates.push(Bound { boards, is_shared: bound.is_shared && has_common_board, ticks });
                }
            }
        }
        Self { counter, bounds: reduce_bounds(candidates, boards) }
    }

    /// About the encoded length.
    pub fn estimate_length(&self) -> usize {
        let measure_bound = |bound: &Bound| 3 + 6 * bound.boards.ranges().len() + 4 * bound.ticks.len();
        if *self == Self::default() { 0 } else { 12 + self.bounds.iter().map(measure_bound).sum::<usize>() }
    }

    pub fn check_limits(&self) -> Result<(), DecodeError> {
        DecodeError::check_limit("an alert's bound count", self.bounds.len(), 2 * MAX_BOUND_COUNT)?;
        self.bounds.iter().try_for_each(|bound| {
            DecodeError::check_limit("a bound's tick count", bound.ticks.len(), MAX_TICK_COUNT)?;
            DecodeError::check_limit("a bound's range count", bound.boards.ranges().len(), MAX_RANGE_COUNT)
        })
    }
}

/// Keeps the greatest of `candidates` for each board, within the limits. No bound gets lower or loses a board.
fn reduce_bounds(mut candidates: Vec<Bound>, alert_boards: &BoardSet) -> Vec<Bound> {
    candidates.sort_by(|left, right| (&right.ticks, right.is_shared).cmp(&(&left.ticks, left.is_shared)));
    // Both are indexed by `is_shared`.
    let (mut kinds, mut covered): ([Vec<Bound>; 2], [BoardSet; 2]) = Default::default();
    for mut bound in candidates {
        let kind = usize::from(bound.is_shared);
        bound.boards = bound.boards.difference(&covered[kind]);
        if bound.boards.is_empty() {
            continue;
        }
        covered[..=kind].iter_mut().for_each(|boards| *boards = boards.union(&bound.boards));
        let is_full = kinds[kind].len() == MAX_BOUND_COUNT;
        match kinds[kind].last_mut().filter(|last| is_full || last.ticks == bound.ticks) {
            Some(last) => last.boards = last.boards.union(&bound.boards),
            None => kinds[kind].push(bound),
        }
    }
    let mut bounds = kinds.concat();
    for Bound { boards, ticks, .. } in &mut bounds {
        if boards == alert_boards || boards.ranges().len() > MAX_RANGE_COUNT {
            *boards = BoardSet::default();
        }
        if ticks.len() > MAX_TICK_COUNT {
            ticks.truncate(MAX_TICK_COUNT);
            ticks[MAX_TICK_COUNT - 1].1 = ticks[MAX_TICK_COUNT - 1].1.saturating_add(1);
        }
    }
    bounds
}

impl Content {
    pub fn get_tick(&self) -> Tick {
        (self.sent_at_s, self.order.counter)
    }

    pub fn has_bounds(&self) -> bool {
        !self.order.bounds.is_empty()
    }

    /// A device with `scope` lists alerts by ascending rank.
    pub fn compute_rank(&self, scope: &RankScope) -> Vec<Tick> {
        let is_applied = |bound: &&Bound| {
            let date = self.list_ticks(bound).next();
            let boards = scope.listed.select(self.get_bound_boards(bound));
            boards.iter().any(|board| bound.is_shared || date > scope.cutoffs.get(&board).copied())
        };
        let greatest = self.order.bounds.iter().filter(is_applied).max_by_key(|bound| &bound.ticks);
        greatest.into_iter().flat_map(|bound| self.list_ticks(bound)).chain([self.get_tick()]).collect()
    }

    fn get_bound_boards<'a>(&'a self, bound: &'a Bound) -> &'a BoardSet {
        if bound.boards.is_empty() { &self.boards } else { &bound.boards }
    }

    fn list_ticks<'a>(&'a self, bound: &'a Bound) -> impl Iterator<Item = Tick> + 'a {
        bound.ticks.iter().map(|&(offset_s, counter)| (self.sent_at_s.saturating_add(offset_s), counter))
    }
}

impl Serialize for Order {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self == Self::default() {
            true => 0u64.serialize(serializer),
            false => (ORDER_MARKER, (self.counter, &self.bounds)).serialize(serializer),
        }
    }
}

/// Mirrors do not record their format, so the first number tells the forms apart.
impl<'de> Deserialize<'de> for Order {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct OrderVisitor;

        impl<'de> Visitor<'de> for OrderVisitor {
            type Value = Order;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str("an offset in seconds, or ORDER_MARKER and an order")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Order, A::Error> {
                let (counter, bounds) = match parts
                    .next_element()?
                    .ok_or_else(|| Error::invalid_length(0, &self))?
                {
                    0 => Default::default(),
                    ORDER_MARKER => parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?,
                    offset_s => {
                        let bound = Bound {
                            boards: BoardSet::default(),
                            is_shared: true,
                            ticks: vec![(offset_s, 0)],
                        };
                        (offset_s.try_into().unwrap_or(u32::MAX), vec![bound])
                    }
                };
                Ok(Order { counter, bounds })
            }
        }

        deserializer.deserialize_tuple(2, OrderVisitor)
    }
}
