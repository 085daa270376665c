//! Where a chain's versions begin and end: the next cut, expiry, and the epochs that a write-off invalidates.

use super::sealing::find_void_dots;
use super::{Epoch, SealedEpochs};
use crate::Cut;
use crate::state::State;

/// Versions expire in this many parts of the retention period, since each expiry reads them all and needs a checkpoint.
const EXPIRY_PART_COUNT: u64 = 8;

/// Removes the epochs that `state` contradicts, and returns whether there were any.
pub(super) fn truncate_to_valid(sealed: &mut SealedEpochs, state: &State) -> bool {
    match sealed.find_latest_valid(state) {
        Some(number) if number == sealed.get_latest().number() => return false,
        Some(number) => sealed.truncate_after(number),
        None => *sealed = SealedEpochs::default(),
    }
    true
}

/// The cut and the time of the epoch that follows `sealed`, unless it would change nothing.
///
/// After a long time without epochs, the retention checkpoints come first. A tablet then finds an epoch near its own cut.
pub(super) fn choose_next_cut(sealed: &SealedEpochs, state: &State, wall_s: u64) -> Option<(Cut, u64)> {
    let (latest_cut, archived) = (&sealed.get_frontier().cut, state.find_evictable());
    let is_unsealed = |(date_s, cut): &&(u64, Cut)| {
        *date_s < wall_s
            && latest_cut.is_subset(cut)
            && cut != latest_cut
            && cut.is_subset(&archived)
            && *cut != archived
    };
    if let Some((date_s, cut)) = state.retention().checkpoints().iter().find(is_unsealed) {
        return Some((cut.clone(), *date_s));
    }
    let has_changed = !archived.is_subset(latest_cut)
        || find_void_dots(state, latest_cut) != sealed.get_latest().exclusions().void_dots;
    has_changed.then(|| (archived.join(latest_cut), wall_s))
}

/// Drops the versions of the epochs before the retention period, and the oldest others while they exceed their memory.
pub(super) fn expire_versions(sealed: &mut SealedEpochs, state: &State, wall_s: u64) {
    let settings = state.settings();
    // A start seals old epochs, and expires their versions as it did the first time.
    let now_s = wall_s.min(sealed.get_latest().wall_s());
    let is_older = |epoch: &Epoch, age_s: u64| epoch.wall_s().abs_diff(now_s) > age_s;
    let first = sealed.get_first();
    let (mut number, part_s) = (first.number(), settings.retention_s / EXPIRY_PART_COUNT);
    if is_older(first, settings.retention_s.saturating_add(part_s)) {
        let aged = sealed.list_epochs().take_while(|epoch| is_older(epoch, settings.retention_s));
        number = aged.filter(|epoch| epoch.has_full_frontier()).last().map_or(number, Epoch::number);
    }
    if number > first.number() {
        sealed.expire_before(number);
    }
    while sealed.count_history_bytes() > settings.tuning.max_version_bytes {
        let (first, last) = (sealed.get_first().number(), sealed.get_latest().number());
        let mut later = sealed.list_epochs().skip(1 + ((last - first) / EXPIRY_PART_COUNT) as usize);
        let Some(number) = later.find(|epoch| epoch.has_full_frontier()).map(Epoch::number) else { break };
        drop(later);
        sealed.expire_before(number);
    }
}
