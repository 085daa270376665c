//! Stamps: the times of entries, and the versions of what they write (journal/clocks.md).

mod long_tails;

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::long_tails::{decode_long_tail, encode_long_tail, is_long_tail};
use crate::Dot;
use crate::types::serialization::compute_hash;

/// A later wall clock counts as this, which leaves room for the stamps that follow.
const MAX_WALL_S: u64 = 1 << 38;

/// The most elements after the first. A clock that keeps stepping back would otherwise lengthen a stamp with each write.
const MAX_TAIL_LENGTH: usize = 32;

/// The width of the field that holds the binary logarithm of a distance in seconds.
const LOGARITHM_BITS: u32 = 6;

/// A list of hybrid logical times, each a Unix second and a counter. The seconds descend, and lists compare
/// lexicographically.
///
/// An entry's stamp has one element, and exceeds the stamp of every entry that it causally follows. Concurrent entries
/// can have equal stamps. A write has further elements only if it must exceed a stamp that is ahead of its author's
/// clock: see [`Stamp::follow_at`].
///
/// The stamp of a task's version also has the [dot](Stamp::dot) of its transaction. Comparisons, hashes and serde ignore that,
/// and a stamp that derives from another has none. Only slices and slots store it.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    /// The first element: its second in the high 40 bits, and its counter in the low 24.
    head: u64,
    /// The further elements in an order-preserving prefix code, from the highest bit on. The unused bits are 0.
    /// Elements that do not fit have the form of [`encode_long_tail`].
    tail: (u64, u64),
    /// The sequence number 0 stands for none.
    dot: Dot,
}

impl PartialEq for Stamp {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        (self.head, self.tail) == (other.head, other.tail)
    }
}

impl Eq for Stamp {}

impl Ord for Stamp {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.head.cmp(&other.head).then_with(|| match self.tail == other.tail {
            true => Ordering::Equal,
            false => self.compare_tails(*other),
        })
    }
}

impl PartialOrd for Stamp {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Stamp {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.head, self.tail).hash(state);
    }
}

const NO_DOT: Dot = Dot { writer: crate::WriterId(0), sequence: 0 };

/// An element of a [`Stamp`] after the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TailElement {
    /// The seconds by which it precedes the element before it. At least 1.
    pub distance_s: u64,
    pub counter: u64,
}

impl Stamp {
    /// The width of a counter.
    pub const COUNTER_BITS: u32 = 24;

    /// The least stamp, which no write has.
    pub const ZERO: Self = Self::from_bits(0);

    /// The greatest stamp with one element, which no write reaches.
    pub const MAX: Self = Self::from_bits(u64::MAX);

    /// Combines the low 40 bits of `seconds` and the low 24 of `counter`.
    #[inline]
    pub const fn new(seconds: u64, counter: u64) -> Self {
        Self::from_bits(seconds << Self::COUNTER_BITS | counter & ((1 << Self::COUNTER_BITS) - 1))
    }

    /// The first stamp of the second `seconds`, saturating.
    #[inline]
    pub fn from_seconds(seconds: u64) -> Self {
        Self::new(seconds.min(Self::MAX.seconds()), 0)
    }

    /// The stamp whose only element has its second in the high 40 of `bits`, and its counter in the low 24.
    #[inline]
    pub const fn from_bits(bits: u64) -> Self {
        Self { head: bits, tail: (0, 0), dot: NO_DOT }
    }

    /// The transaction that wrote the version with this stamp. Releases before 0.7 did not record it.
    #[inline]
    pub fn dot(self) -> Option<Dot> {
        (self.dot.sequence != 0).then_some(self.dot)
    }

    /// The same time with `dot`. [`Stamp::ZERO`] takes none.
    #[inline]
    pub fn with_dot(self, dot: Option<Dot>) -> Self {
        Self { dot: dot.filter(|dot| dot.sequence != 0 && self.head != 0).unwrap_or(NO_DOT), ..self }
    }

    /// The time and the dot, for a comparison that tells transactions with equal times apart.
    #[inline]
    pub(crate) fn to_version(self) -> (Self, Option<Dot>) {
        (self, self.dot())
    }

    /// Whether both have the same time and the same dot.
    #[inline]
    pub(crate) fn is_same_version(&self, other: &Self) -> bool {
        self == other && self.dot == other.dot
    }

    /// The later stamp, or of equal ones that with the greater dot.
    #[inline]
    pub(crate) fn max_version(self, other: Self) -> Self {
        if other.to_version() > self.to_version() { other } else { self }
    }

    /// The first element, as [`Stamp::from_bits`] takes it.
    #[inline]
    pub const fn to_bits(self) -> u64 {
        self.head
    }

    /// The stamp with only the first element.
    #[inline]
    pub const fn to_first_element(self) -> Self {
        Self::from_bits(self.head)
    }

    /// A hash of all elements, equal on every device. With one element, it is [`Stamp::to_bits`].
    #[inline]
    pub(crate) fn compute_hash(self) -> u64 {
        if self.has_tail() { compute_hash(&self) } else { self.head }
    }

    /// The Unix second of the first element.
    #[inline]
    pub const fn seconds(self) -> u64 {
        self.head >> Self::COUNTER_BITS
    }

    /// The counter of the first element.
    #[inline]
    pub const fn counter(self) -> u32 {
        (self.head & ((1 << Self::COUNTER_BITS) - 1)) as u32
    }

    /// The Unix second of the last element. For a write, that is what its author's clock read.
    pub fn wall_s(self) -> u64 {
        self.seconds() - self.list_tail().map(|element| element.distance_s).sum::<u64>()
    }

    /// The stamp of a write at `wall_s` that must exceed this one: the elements that are ahead of `wall_s`, and then
    /// the next free counter of that second. So wall times order all writes that follow the same future stamps.
    pub fn follow_at(self, wall_s: u64) -> Self {
        let wall_s = wall_s.min(MAX_WALL_S);
        let Some(kept) = self.list_prefixes().take_while(|prefix| prefix.wall_s() >= wall_s).last() else {
            return Self::from_seconds(wall_s);
        };
        let (prefix, element) = match (kept.wall_s() - wall_s, kept.split_last()) {
            (0, (_, None)) => return kept.successor(),
            (0, (prefix, Some(last))) => (prefix, TailElement { counter: last.counter + 1, ..last }),
            (distance_s, _) => (kept, TailElement { distance_s, counter: 0 }),
        };
        // In a full stamp, the last element that is ahead makes room, and the counter before it rises.
        prefix.append(element).unwrap_or_else(|| prefix.split_last().0.successor().follow_at(wall_s))
    }

    /// This stamp with the next counter in its last element. If that has no room, the element before it counts instead.
    ///
    /// The stamps that [`Stamp::follow_at`] makes by appending to this one lie between the two.
    #[inline]
    pub fn successor(self) -> Self {
        match self.split_last() {
            (_, None) => Self::from_bits(self.head.saturating_add(1)),
            (prefix, Some(last)) => prefix
                .append(TailElement { counter: last.counter + 1, ..last })
                .unwrap_or_else(|| prefix.successor()),
        }
    }

    /// This stamp with the previous counter in its last element, or without a further element whose counter is 0.
    pub fn predecessor(self) -> Self {
        match self.split_last() {
            (_, None) => Self::from_bits(self.head.saturating_sub(1)),
            (prefix, Some(last)) => (last.counter.checked_sub(1))
                .and_then(|counter| prefix.append(TailElement { counter, ..last }))
                .unwrap_or(prefix),
        }
    }

    /// The first element in hexadecimal, and `-DISTANCE.COUNTER` for each further one.
    pub(crate) fn to_text(self) -> String {
        let tail = self.list_tail().map(|element| format!("-{}.{}", element.distance_s, element.counter));
        format!("{:x}{}", self.to_bits(), String::from_iter(tail))
    }

    /// Reverses [`Stamp::to_text`].
    pub(crate) fn from_text(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let first = Self::from_bits(u64::from_str_radix(parts.next()?, 16).ok()?);
        parts.try_fold(first, |stamp, part| {
            let (distance_s, counter) = part.split_once('.')?;
            stamp.append(TailElement { distance_s: distance_s.parse().ok()?, counter: counter.parse().ok()? })
        })
    }

    /// Whether it has more than one element.
    #[inline]
    pub(crate) fn has_tail(self) -> bool {
        self.tail.0 != 0
    }

    /// The elements after the first.
    pub(crate) fn list_tail(self) -> impl Iterator<Item = TailElement> {
        let long = is_long_tail(self.tail).then(|| decode_long_tail(self.tail));
        let mut bits = if long.is_some() { 0 } else { self.get_tail_bits() };
        let coded = std::iter::from_fn(move || {
            let element = (bits != 0).then(|| TailElement::decode(bits))?;
            bits <<= element.encode().1;
            Some(element)
        });
        coded.chain(long.into_iter().flat_map(|(prefix, last)| prefix.iter().copied().chain([last])))
    }

    /// This stamp with a further `element`. `None` if that is out of range, or if the tail has `MAX_TAIL_LENGTH` elements.
    /// In the 128 bits, an element takes 23 at a distance of a day and 37 at 40 years, and 2 more for each bit of its counter.
    pub(crate) fn append(self, element: TailElement) -> Option<Self> {
        if !(1..=self.wall_s()).contains(&element.distance_s) || element.counter >> Self::COUNTER_BITS != 0 {
            return None;
        }
        let (code, width) = element.encode();
        let used_width: u32 = self.list_tail().map(|element| element.encode().1).sum();
        let tail = match u128::BITS.checked_sub(used_width + width) {
            Some(free_width) => {
                let bits = self.get_tail_bits() | code << free_width;
                ((bits >> 64) as u64, bits as u64)
            }
            None => {
                let prefix = Vec::from_iter(self.list_tail());
                (prefix.len() < MAX_TAIL_LENGTH).then(|| encode_long_tail(&prefix, element))?
            }
        };
        Some(Self { tail, ..self.to_first_element() })
    }

    #[cold]
    fn compare_tails(self, other: Self) -> Ordering {
        if !is_long_tail(self.tail) && !is_long_tail(other.tail) {
            return self.tail.cmp(&other.tail);
        }
        let get_order = |element: TailElement| (std::cmp::Reverse(element.distance_s), element.counter);
        self.list_tail().map(get_order).cmp(other.list_tail().map(get_order))
    }

    fn get_tail_bits(self) -> u128 {
        u128::from(self.tail.0) << 64 | u128::from(self.tail.1)
    }

    /// The stamps with the first element, the first two, and so on.
    fn list_prefixes(self) -> impl Iterator<Item = Self> {
        let mut tail = self.list_tail();
        std::iter::successors(Some(Self::from_bits(self.head)), move |prefix| prefix.append(tail.next()?))
    }

    /// The stamp without the last element of its tail, and that element.
    fn split_last(self) -> (Self, Option<TailElement>) {
        let last = self.list_prefixes().zip(self.list_tail()).last();
        last.map_or((self, None), |(prefix, element)| (prefix, Some(element)))
    }
}

impl TailElement {
    /// The code and its width. The distance is its logarithm and its other bits, inverted, so that a later second is
    /// greater and no code starts with 6 zeros. The counter follows in an Elias gamma code.
    fn encode(self) -> (u128, u32) {
        let (distance_bits, counter_bits) = (self.distance_s.ilog2(), (self.counter + 1).ilog2());
        let fields = [
            (!u64::from(distance_bits), LOGARITHM_BITS),
            (!self.distance_s, distance_bits),
            (!1, counter_bits + 1),
            (self.counter + 1, counter_bits),
        ];
        fields.into_iter().fold((0, 0), |(code, total_width), (value, width)| {
            (code << width | u128::from(value & ((1 << width) - 1)), total_width + width)
        })
    }

    /// The element whose code is in the highest of `bits`.
    fn decode(bits: u128) -> Self {
        let read_number = |bits: u128, width: u32| ((bits >> 1 | 1 << 127) >> (127 - width)) as u64;
        let distance_bits = (!bits >> (u128::BITS - LOGARITHM_BITS)) as u32;
        let counter_code = bits << (LOGARITHM_BITS + distance_bits);
        let counter_bits = counter_code.leading_ones();
        Self {
            distance_s: read_number(!bits << LOGARITHM_BITS, distance_bits),
            counter: read_number(counter_code << (counter_bits + 1), counter_bits) - 1,
        }
    }
}

impl fmt::Debug for Stamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.seconds(), self.counter())?;
        self.list_tail()
            .try_for_each(|element| write!(formatter, "/-{}.{}", element.distance_s, element.counter))?;
        self.dot().map_or(Ok(()), |dot| write!(formatter, "@{dot}"))
    }
}

/// In the serialized form, the bit above the first element says that the tail follows. A stamp without one has the bytes
/// of a `u64`, as in earlier releases. JSON has only the stamps of entries, as integers.
const HAS_TAIL: u128 = 1 << 64;

impl Serialize for Stamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.serialize_u64(self.to_bits());
        }
        match self.has_tail() {
            true => {
                (u128::from(self.head) | HAS_TAIL, Vec::from_iter(self.list_tail())).serialize(serializer)
            }
            false => (u128::from(self.head),).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Stamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return u64::deserialize(deserializer).map(Self::from_bits);
        }
        deserializer.deserialize_tuple(2, StampVisitor)
    }
}

struct StampVisitor;

impl<'de> Visitor<'de> for StampVisitor {
    type Value = Stamp;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the elements of a stamp")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Stamp, A::Error> {
        let head: u128 = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let tail: Vec<TailElement> = match head < HAS_TAIL {
            true => Vec::new(),
            false => parts.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?,
        };
        (tail.into_iter().try_fold(Stamp::from_bits(head as u64), Stamp::append))
            .ok_or_else(|| A::Error::custom("an element of a stamp is out of range"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::types::serialization::serialize;

    const NOW_S: u64 = 1_800_000_000;
    const DAY_S: u64 = 86_400;

    /// The rule of [`Stamp::follow_at`], on a list without a bound.
    fn follow_list(mut list: Vec<(u64, u64)>, &wall_s: &u64) -> Vec<(u64, u64)> {
        let counter = list.iter().find(|element| element.0 == wall_s).map_or(0, |element| element.1 + 1);
        list.retain(|element| element.0 > wall_s);
        list.push((wall_s, counter));
        list
    }

    fn follow_all(times_s: &[u64]) -> Stamp {
        times_s.iter().copied().fold(Stamp::ZERO, Stamp::follow_at)
    }

    /// Readings of clocks that are 40 years fast, 13 days fast, right, a minute slow, and reset to 1970.
    fn generate_times() -> impl Strategy<Value = Vec<u64>> {
        let times_s = vec![NOW_S + 14_600 * DAY_S, NOW_S + 13 * DAY_S, NOW_S + 1, NOW_S, NOW_S - 60, 5];
        prop::collection::vec(prop::sample::select(times_s), 1..10)
    }

    #[test]
    fn a_burst_loses_to_a_write_of_the_next_second() {
        for lead_s in [1, 30, DAY_S, 13 * DAY_S, 36_500 * DAY_S] {
            let future = Stamp::from_seconds(NOW_S + lead_s);
            let burst = (0..100_000).fold(future, |stamp, _| stamp.follow_at(NOW_S));
            assert!(burst < future.follow_at(NOW_S + 1), "{lead_s}");
        }
    }

    #[test]
    fn wall_times_order_the_writes_that_follow_a_full_stamp() {
        let full = follow_all(&Vec::from_iter((1..100).rev().map(|year| NOW_S + year * 365 * DAY_S)));
        assert!(full.follow_at(NOW_S).follow_at(NOW_S) < full.follow_at(NOW_S + 1));
    }

    proptest! {
        #[test]
        fn stamps_compare_like_lists(left in generate_times(), right in generate_times()) {
            let [left_list, right_list] = [&left, &right].map(|times_s| times_s.iter().fold(Vec::new(), follow_list));
            prop_assert_eq!(follow_all(&left).cmp(&follow_all(&right)), left_list.cmp(&right_list));
        }

        #[test]
        fn stamps_beyond_128_bits_compare_like_lists(
            leads_s in prop::collection::btree_set(1..40 * 365 * DAY_S, 3..MAX_TAIL_LENGTH - 1),
            later_leads_s in prop::array::uniform2(prop::collection::vec(0..10 * 365 * DAY_S, 0..3)),
        ) {
            let [left, right] = later_leads_s.map(|later_leads_s| {
                Vec::from_iter(leads_s.iter().rev().chain(&later_leads_s).map(|lead_s| NOW_S + lead_s))
            });
            let [left_list, right_list] = [&left, &right].map(|times_s| times_s.iter().fold(Vec::new(), follow_list));
            prop_assert_eq!(follow_all(&left).cmp(&follow_all(&right)), left_list.cmp(&right_list));
            prop_assert_eq!(follow_all(&left) == follow_all(&right), left_list == right_list);
        }

        #[test]
        fn a_write_exceeds_its_predecessor_and_keeps_its_time(
            steps in prop::collection::vec((any::<u32>(), 0..40), 0..60),
        ) {
            let (mut stamp, mut wall_s) = (Stamp::ZERO, MAX_WALL_S);
            for (step_s, shift) in steps {
                wall_s -= u64::from(step_s) >> shift;
                let next = stamp.follow_at(wall_s);
                prop_assert!(stamp < next && next < next.successor());
                prop_assert!(next.successor().predecessor() <= next);
                prop_assert_eq!(next.wall_s(), wall_s);
                prop_assert_eq!(postcard::from_bytes::<(Stamp, u8)>(&serialize(&(next, 7_u8))), Ok((next, 7)));
                prop_assert_eq!(Stamp::from_text(&next.to_text()), Some(next));
                stamp = next;
            }
        }

        #[test]
        fn a_stamp_of_one_element_has_its_released_bytes_and_order(left: u64, right: u64) {
            prop_assert_eq!(serialize(&Stamp::from_bits(left)), serialize(&left));
            prop_assert_eq!(Stamp::from_bits(left).cmp(&Stamp::from_bits(right)), left.cmp(&right));
        }
    }
}
