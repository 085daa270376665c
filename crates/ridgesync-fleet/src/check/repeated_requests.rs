//! Requests that a restored device has committed several times. A board may show any of the copies that its device has, but at
//! least one, and in the end exactly one. The values of their items must only end equal on all devices.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;

use super::authorship::SentOperation;
use super::entries::Entries;

/// The entries of each request that has several.
pub(super) struct RepeatedRequests(Vec<Vec<u32>>);

/// What the void copies can remove from the counter checksum of one board.
pub(super) struct VoidChecksums {
    pub allowed: BTreeSet<u32>,
    /// The member of `allowed` with which each request counts once.
    pub expected: u32,
}

impl RepeatedRequests {
    pub fn new(entries: &Entries) -> Self {
        let mut requests = BTreeMap::<_, Vec<u32>>::new();
        for (entry, own) in (0..).zip(&entries.details) {
            // Each scripted operation belongs to one request.
            if let Some(sent) = own.operations.first() {
                requests.entry(std::ptr::from_ref(sent.operation)).or_default().push(entry);
            }
        }
        Self(requests.into_values().filter(|copies| copies.len() > 1).collect())
    }

    pub fn list_operations<'a>(
        &self,
        entries: &Entries<'a>,
    ) -> impl Iterator<Item = &'a SentOperation<'a>> + Clone {
        self.0.iter().flat_map(|copies| &entries.get_detail(copies[0]).operations)
    }

    /// The checksums for `board` on a device that has the entries `shown`.
    pub fn compute_void_checksums(
        &self,
        entries: &Entries,
        board: usize,
        shown: &FixedBitSet,
    ) -> VoidChecksums {
        let mut checksums = VoidChecksums { allowed: BTreeSet::from([0]), expected: 0 };
        for copies in &self.0 {
            let effect = entries.get(copies[0]).effects.iter().find(|(other, _)| *other as usize == board);
            let shown_count = copies.iter().filter(|&&entry| shown[entry as usize]).count() as u32;
            let Some(&(_, change)) = effect.filter(|_| shown_count > 1) else { continue };
            let add_copies = |sum: u32, void_count: u32| sum.wrapping_add(change.wrapping_mul(void_count));
            let sums = checksums
                .allowed
                .iter()
                .flat_map(|&sum| (0..shown_count).map(move |count| add_copies(sum, count)));
            checksums = VoidChecksums {
                allowed: sums.collect(),
                expected: add_copies(checksums.expected, shown_count - 1),
            };
        }
        checksums
    }
}
