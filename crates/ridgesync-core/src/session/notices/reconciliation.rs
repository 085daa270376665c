//! Finds the notices that the peer lacks, by comparing ever smaller ranges of their keys.
//!
//! The sides take turns, each with the notices that it had at its `Hello`. A turn has a limited length, and describes the lowest
//! open ranges. So the bytes before the first missing notice grow only with the logarithm of the number of notices.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::session::wire::notices::{Fingerprint, KeyRange, NoticeRanges, RangeStatement};
use crate::types::serialization::{compute_hash, serialize};
use crate::{Notice, SignedNotice};

/// A key is a priority class, followed by this many bits of a hash.
const HASH_BIT_COUNT: u8 = 60;
const CLASS_COUNT: u64 = 5;

/// For a repeated request, this many of those are a hash of a writer. So the notices of one restore have a range of their own,
/// which a peer with those of other restores compares in one step.
const WRITER_BIT_COUNT: u8 = 8;

/// A range is split into two to the power of this many buckets.
const BUCKET_BIT_COUNT: u8 = 4;
const BUCKET_COUNT: usize = 1 << BUCKET_BIT_COUNT;

/// A turn describes no further range above the first length. That doubles up to the second once notices are on their way.
const TURN_LENGTHS: (usize, usize) = (512, 32 << 10);

/// What this side sends in one turn.
pub(super) struct Turn {
    pub answer: Option<NoticeRanges>,
    /// Ascending by key.
    pub due: Vec<SignedNotice>,
    /// Whether the peer has now been sent all that it lacks.
    pub is_last: bool,
}

pub(super) struct Reconciliation {
    /// Ascending by key.
    notices: Vec<(u64, SignedNotice)>,
    /// The ranges that differ and that this side has yet to describe, by their start.
    differing_ranges: BTreeMap<u64, KeyRange>,
    /// The indices of the `notices` that the peer lacks, and that wait for a lower range.
    due_indices: BTreeSet<usize>,
    max_turn_length: usize,
    max_listed_count: usize,
}

impl Reconciliation {
    pub fn new<'a>(notices: impl Iterator<Item = &'a SignedNotice>, max_listed_count: usize) -> Self {
        let mut notices = Vec::from_iter(notices.map(|signed| (compute_key(&signed.notice), signed.clone())));
        notices.sort_by_key(|(key, _)| *key);
        Self {
            notices,
            differing_ranges: BTreeMap::new(),
            due_indices: BTreeSet::new(),
            max_turn_length: TURN_LENGTHS.0,
            max_listed_count,
        }
    }

    /// The first turn.
    pub fn describe_all(&self) -> NoticeRanges {
        let classes = (0..CLASS_COUNT).map(|prefix| KeyRange { prefix, shift: HASH_BIT_COUNT });
        let statements = classes.map(|range| (range, self.describe_range(range))).collect();
        NoticeRanges { statements, ..NoticeRanges::default() }
    }

    /// Answers the peer's valid turn. `has_progressed` is true once either side has sent notices.
    pub fn answer_ranges(&mut self, peer_ranges: NoticeRanges, has_progressed: bool) -> Turn {
        let mut answer = NoticeRanges::default();
        for key in &peer_ranges.missing_keys {
            self.due_indices.extend(self.find_indices(KeyRange { prefix: *key, shift: 0 }));
        }
        for (range, statement) in &peer_ranges.statements {
            match statement {
                RangeStatement::Buckets(fingerprints) => self.compare_buckets(*range, fingerprints),
                RangeStatement::Keys(keys) => answer.missing_keys.extend(self.compare_keys(*range, keys)),
            }
        }
        if has_progressed {
            self.max_turn_length = TURN_LENGTHS.1.min(2 * self.max_turn_length);
        }
        let own_open_key = self.differing_ranges.keys().next().copied();
        let mut length = 0;
        while length < self.max_turn_length
            && let Some((_, range)) = self.differing_ranges.pop_first()
        {
            let statement = (range, self.describe_range(range));
            length += serialize(&statement).len();
            answer.statements.push(statement);
        }
        answer.postponed_key = self.differing_ranges.keys().next().copied();
        // A revocation in an open range would arrive behind the notices with higher keys.
        let open_key = own_open_key.into_iter().chain(peer_ranges.postponed_key).min();
        let settled_count = self.notices.partition_point(|(key, _)| open_key.is_none_or(|open| *key < open));
        let waiting = self.due_indices.split_off(&settled_count);
        let due = std::mem::replace(&mut self.due_indices, waiting);
        Turn {
            answer: (peer_ranges.needs_answer() || answer.needs_answer()).then_some(answer),
            due: due.into_iter().map(|index| self.notices[index].1.clone()).collect(),
            is_last: open_key.is_none(),
        }
    }

    fn compare_buckets(&mut self, range: KeyRange, peer_fingerprints: &[Fingerprint]) {
        for (bucket, peer_fingerprint) in range.list_buckets().zip(peer_fingerprints) {
            if peer_fingerprint.0 == 0 {
                self.due_indices.extend(self.find_indices(bucket));
            } else if *peer_fingerprint != self.compute_fingerprint(bucket) {
                self.differing_ranges.insert(bucket.prefix << bucket.shift, bucket);
            }
        }
    }

    /// Returns those of `peer_keys` that this side lacks.
    fn compare_keys(&mut self, range: KeyRange, peer_keys: &[u64]) -> BTreeSet<u64> {
        let mut missing = BTreeSet::from_iter(peer_keys.iter().copied());
        for index in self.find_indices(range) {
            if !missing.remove(&self.notices[index].0) {
                self.due_indices.insert(index);
            }
        }
        missing
    }

    fn describe_range(&self, range: KeyRange) -> RangeStatement {
        if range.shift == 0 || self.find_indices(range).len() <= self.max_listed_count {
            RangeStatement::Keys(self.list_keys(range).collect())
        } else {
            RangeStatement::Buckets(
                range.list_buckets().map(|bucket| self.compute_fingerprint(bucket)).collect(),
            )
        }
    }

    fn compute_fingerprint(&self, range: KeyRange) -> Fingerprint {
        self.list_keys(range).fold((0, 0), |(count, sum), key| (count + 1, key.wrapping_add(sum)))
    }

    fn list_keys(&self, range: KeyRange) -> impl Iterator<Item = u64> {
        self.notices[self.find_indices(range)].iter().map(|(key, _)| *key)
    }

    fn find_indices(&self, KeyRange { prefix, shift }: KeyRange) -> Range<usize> {
        self.notices.partition_point(|(key, _)| key >> shift < prefix)
            ..self.notices.partition_point(|(key, _)| key >> shift <= prefix)
    }
}

impl KeyRange {
    fn list_buckets(self) -> impl Iterator<Item = Self> {
        let (first_prefix, shift) = (self.prefix << BUCKET_BIT_COUNT, self.shift - BUCKET_BIT_COUNT);
        (0..BUCKET_COUNT as u64).map(move |index| Self { prefix: first_prefix + index, shift })
    }
}

impl NoticeRanges {
    pub(super) fn is_valid(&self) -> bool {
        self.statements.iter().all(|(KeyRange { prefix, shift }, statement)| {
            *shift <= HASH_BIT_COUNT
                && shift % BUCKET_BIT_COUNT == 0
                && prefix >> (HASH_BIT_COUNT - shift) < CLASS_COUNT
                && match statement {
                    RangeStatement::Buckets(fingerprints) => *shift > 0 && fingerprints.len() == BUCKET_COUNT,
                    RangeStatement::Keys(_) => true,
                }
        })
    }

    fn needs_answer(&self) -> bool {
        !self.statements.is_empty() || self.postponed_key.is_some()
    }
}

/// Notices travel in the order of their keys. A proof precedes the copies whose rank it decides.
pub(super) fn compute_key(notice: &Notice) -> u64 {
    let class: u64 = match notice {
        _ if notice.get_revoked_devices().is_some() => 0,
        Notice::Statement(content) if content.first() != Some(&0) => 2,
        Notice::WriteOff { .. } | Notice::Statement(_) | Notice::UnsignedStatement(_) => 1,
        Notice::ProvenRetry { .. } | Notice::ReplacedLineage(..) => 3,
        _ => 4,
    };
    let hash = match notice.list_copy_dots().and_then(|dots| dots.last().copied()) {
        Some(dot) => {
            compute_hash(&dot.writer) & !(u64::MAX >> WRITER_BIT_COUNT)
                | compute_hash(notice) >> WRITER_BIT_COUNT
        }
        None => compute_hash(notice),
    };
    class << HASH_BIT_COUNT | hash >> (u64::BITS - u32::from(HASH_BIT_COUNT))
}
