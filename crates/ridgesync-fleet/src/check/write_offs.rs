//! Write-offs. A written-off transaction may take effect or not, but all devices must end equal.

use foldhash::HashSet;
use ridgesync_core::Dot;

use super::authorship::Authorship;
use super::causality::Causality;
use super::entries::{Entries, Frontier};
use super::entry_set::EntrySet;

/// Moves the operations of written-off transactions to `written_off_operations`. The entries remain in
/// happens-before, like repairs.
pub(super) fn withdraw_operations(authorships: &mut [Authorship]) {
    let dots: HashSet<Dot> = list_write_offs(authorships).map(|(_, dot)| dot).collect();
    for Authorship { entries, written_off_operations, .. } in authorships {
        for own in entries.iter_mut().filter(|own| dots.contains(&own.dot)) {
            written_off_operations.append(&mut own.operations);
        }
    }
}

/// The time of the first write-off, and the causal past of all written-off entries.
pub(super) fn collect_past(
    authorships: &[Authorship],
    entries: &Entries,
    causality: &Causality,
) -> Option<(f64, Frontier)> {
    let since = list_write_offs(authorships).map(|(at, _)| at).reduce(f64::min)?;
    let mut past = entries.create_empty_frontier();
    for entry in list_write_offs(authorships).filter_map(|(_, dot)| entries.find(dot)) {
        causality.extend_closure(entries, &mut past, entry, |_| {});
    }
    Some((since, past))
}

/// All entries that any archive has written off.
pub(super) fn collect_entries(authorships: &[Authorship], entries: &Entries) -> EntrySet {
    list_write_offs(authorships)
        .filter_map(|(_, dot)| entries.find(dot))
        .map(|entry| entry..entry + 1)
        .collect()
}

fn list_write_offs<'a>(authorships: &'a [Authorship]) -> impl Iterator<Item = (f64, Dot)> + 'a {
    authorships.iter().flat_map(|authorship| authorship.write_offs.iter().copied())
}
