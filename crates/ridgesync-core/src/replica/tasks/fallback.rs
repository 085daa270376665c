//! Opens, renews and closes this tablet's request for a bundle, and stores the requests and bytes of other devices.
//! See `docs/internals/fallback.md`.

use std::sync::Arc;

use crate::delivery::Download;
use crate::replica::staging::Staging;
use crate::state::{
    Blockage, FallbackEvent, FallbackNeed, FallbackNews, FallbackRequest, FallbackVersion, FallbackWait,
    FlowPart, MAX_FALLBACK_LENGTH, MAX_LAG_S, RelayEvent, RoundStart, State,
};
use crate::store::{Store, StoreError};
use crate::{BoardSet, DeviceId, DotRange, DotSet, Time};

/// The most ranges of dots in each list of a request, and the most excluded sources.
const MAX_LIST_LENGTH: usize = 16;

/// The staged snapshots have made progress once their bytes have grown by one part in this many.
const PROGRESS_DIVISOR: u64 = 16;

/// Counts the rounds in which a tablet stays blocked.
#[derive(Debug, Default)]
pub struct FallbackTrigger {
    /// The start of the present round, while the state has no wait.
    round_start: Option<RoundStart>,
}

impl FallbackTrigger {
    pub fn run_step(&mut self, staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
        limit_foreign_requests(staging, now.wall_s)?;
        review_own_request(staging, now.wall_s)?;
        let state = &staging.state;
        let wait = state.relay().fallback().wait().as_ref();
        if wait.is_some_and(|wait| select_remaining(&wait.blockage, state).is_empty()) {
            return record_event(staging, FallbackEvent::WaitSet(None));
        }
        let previous = wait.map(|wait| wait.round_start).or(self.round_start);
        let news_s = state.freshness().get_latest_news_s().unwrap_or(0);
        let round_start = RoundStart { wall_s: now.wall_s, news_s };
        if !state.role().is_tablet()
            || staging.downloads.is_open(Download::Other, now)
            || previous.is_some_and(|previous| !has_round_ended(previous, round_start, state))
        {
            return Ok(());
        }
        self.round_start = Some(round_start);
        count_round(staging, round_start)
    }
}

pub fn ingest_fallback_news(
    staging: &mut Staging<impl Store>,
    news: FallbackNews,
    wall_s: u64,
) -> Result<(), StoreError> {
    let (state, fallback) = (&staging.state, staging.state.relay().fallback());
    let own = get_own_request(state);
    match news {
        // A restored or emptied device continues above the version that it has lost.
        FallbackNews::Request(requester, lost) if requester == state.device() => {
            if lost.version <= own.version {
                return Ok(());
            }
            begin_attempt(staging, FallbackRequest { version: lost.version, ..own }, wall_s)
        }
        FallbackNews::Request(requester, request) if fallback.accepts_request(requester, &request) => {
            record_event(staging, FallbackEvent::RequestSet(requester, Some(request)))
        }
        FallbackNews::Part(part) => select_new_bytes(part, state)
            .map_or(Ok(()), |part| record_event(staging, FallbackEvent::PartStored(part, wall_s))),
        FallbackNews::Imported(attempt, added) if attempt == own.version.attempt => {
            let has_rebased = fallback.has_rebased() == Some(true)
                || (!added.is_empty() && added.is_subset(state.visible()));
            record_event(staging, FallbackEvent::Imported { has_rebased })
        }
        FallbackNews::Request(..) | FallbackNews::Imported(..) => Ok(()),
    }
}

/// The bytes of `part` that continue the flow for its requester and have room, if there are any.
fn select_new_bytes(mut part: FlowPart, state: &State) -> Option<FlowPart> {
    let fallback = state.relay().fallback();
    let request = fallback.requests().get(&part.requester)?;
    let (bundle, end) = fallback.get_position(part.requester).unwrap_or((part.bundle, 0));
    let is_expected = request.need.is_some()
        && (part.attempt, part.bundle) == (request.version.attempt, bundle)
        && bundle.length <= MAX_FALLBACK_LENGTH;
    let max_end = match bundle.source == state.device() {
        true => bundle.length,
        false => bundle.length.min(state.budget().get_max_flow_end(part.requester)),
    };
    part.bytes.truncate(max_end.saturating_sub(part.offset) as usize);
    let known_length = end.checked_sub(part.offset)? as usize;
    (is_expected && known_length < part.bytes.len()).then(|| FlowPart {
        offset: end,
        bytes: part.bytes.split_off(known_length),
        ..part
    })
}

/// Removes the expired requests and those of revoked devices, and trims each relayed flow to its share.
fn limit_foreign_requests(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let (state, fallback) = (&staging.state, staging.state.relay().fallback());
    if fallback.requests().is_empty() {
        return Ok(());
    }
    let share = state.budget().get_flow_share();
    let find_event = |(&requester, request): (&DeviceId, &FallbackRequest)| {
        if request.get_remaining_s(wall_s) == 0 || state.notices().is_revoked(requester) {
            return Some(FallbackEvent::RequestSet(requester, None));
        }
        let flow = fallback.flows().get(&requester)?;
        (flow.bundle.source != state.device() && flow.count_bytes() > share)
            .then_some(FallbackEvent::FlowTrimmed(requester, share))
    };
    let foreign = fallback.requests().iter().filter(|(requester, _)| **requester != state.device());
    Vec::from_iter(foreign.filter_map(find_event))
        .into_iter()
        .try_for_each(|event| record_event(staging, event))
}

/// Closes the open request after progress, and begins its next attempt after a failure.
fn review_own_request(staging: &mut Staging<impl Store>, wall_s: u64) -> Result<(), StoreError> {
    let (state, own) = (&staging.state, get_own_request(&staging.state));
    let Some(need) = own.need.clone() else { return Ok(()) };
    let (has_rebased, source) =
        (state.relay().fallback().has_rebased(), own.version.ack.map(|(bundle, _)| bundle.source));
    let remaining = select_remaining(&need.blockage, state);
    // A bundle on its way is still of use, unless its largest part is not.
    let is_awaited =
        has_rebased.is_none() && (remaining.is_stale || (source.is_some() && !need.blockage.is_stale));
    if remaining.is_empty() || has_rebased == Some(true) || (remaining != need.blockage && !is_awaited) {
        return begin_attempt(staging, FallbackRequest { need: None, ..own }, wall_s);
    }
    let has_timed_out = own.get_remaining_s(wall_s) == 0;
    // A new board does not end the attempt: the bundle can fit without it.
    if has_rebased.is_none() && !has_timed_out {
        return Ok(());
    }
    let has_other_boards = !state.active().is_subset(&need.active);
    let mut excluded = need.excluded.clone();
    match source {
        // The same source may also have the active boards that its bundle lacked.
        Some(_) if has_rebased.is_some() && has_other_boards => {}
        Some(source) => excluded.insert(0, source),
        None if has_timed_out => excluded.clear(),
        None => {}
    }
    excluded.truncate(MAX_LIST_LENGTH);
    let takes_active = source.is_some() || !need.active.is_empty();
    let need =
        FallbackNeed { excluded, ..describe_need(remaining, takes_active, own.version.attempt, state) };
    // The timeout grows until it exceeds any round trip.
    let lifetime_s = own.lifetime_s.saturating_mul(1 + u64::from(has_timed_out));
    begin_attempt(staging, FallbackRequest { need: Some(Arc::new(need)), lifetime_s, ..own }, wall_s)
}

/// A round ends with further news of an archive, or else after a time that is longer without meetings.
fn has_round_ended(previous: RoundStart, current: RoundStart, state: &State) -> bool {
    let (durations, age_s) = (state.settings().tuning.replica, previous.wall_s.abs_diff(current.wall_s));
    let is_recent =
        |(met_s, _): &(u64, bool)| met_s.abs_diff(current.wall_s) < durations.max_fallback_round_s;
    previous.news_s.abs_diff(current.news_s) >= durations.min_fallback_round_s
        || age_s >= MAX_LAG_S
        || (age_s >= durations.max_fallback_round_s && state.freshness().meetings().values().any(is_recent))
}

/// Starts or continues the wait, and opens a request at its end.
fn count_round(staging: &mut Staging<impl Store>, round_start: RoundStart) -> Result<(), StoreError> {
    let (state, own) = (&staging.state, get_own_request(&staging.state));
    let past = state.read_required_past(&staging.store).map(|past| past.collect_dots());
    // Sessions report damaged entries, which must not fail each step until then.
    let past = past.or_else(|error| match error {
        StoreError::DamagedEntries(_) => Ok(DotSet::new()),
        _ => Err(error),
    })?;
    let dependencies = sample_ranges(&select_unarchived_gaps(&past, state), own.version.attempt);
    let blockage =
        Blockage { is_stale: state.needs_rebase(), joining: state.joining().clone(), dependencies };
    let earlier = state.relay().fallback().wait().as_ref();
    let awaited = match (earlier, &own.need) {
        (Some(wait), _) => select_remaining(&wait.blockage, state),
        (None, Some(need)) => subtract_blockage(&blockage, &need.blockage),
        (None, None) => blockage.clone(),
    };
    if awaited.is_empty() {
        return Ok(());
    }
    let stale_boards = match awaited.is_stale {
        true => earlier.map_or(state.active(), |wait| &wait.stale_boards).clone(),
        false => BoardSet::default(),
    };
    let staged_bytes = state.snapshots().count_staged_bytes(&awaited.joining.union(&stale_boards));
    let has_stalled = |wait: &&FallbackWait| {
        wait.blockage == awaited && staged_bytes <= wait.staged_bytes + wait.staged_bytes / PROGRESS_DIVISOR
    };
    let wait = match earlier.filter(has_stalled) {
        Some(wait) => {
            FallbackWait { round_start, round_count: wait.round_count.saturating_add(1), ..wait.clone() }
        }
        None => FallbackWait { blockage: awaited, round_start, round_count: 0, staged_bytes, stale_boards },
    };
    if wait.round_count < state.settings().tuning.max_stalled_round_count || own.version.ack.is_some() {
        return record_event(staging, FallbackEvent::WaitSet(Some(wait)));
    }
    let need = Some(Arc::new(describe_need(blockage, false, own.version.attempt, state)));
    record_event(staging, FallbackEvent::WaitSet(None))?;
    begin_attempt(staging, FallbackRequest { need, lifetime_s: MAX_LAG_S, ..own }, round_start.wall_s)
}

/// A stale tablet always `takes_active`. `seed` chooses among the missing entries.
fn describe_need(blockage: Blockage, takes_active: bool, seed: u64, state: &State) -> FallbackNeed {
    let replayed = if blockage.is_stale { state.active() } else { &blockage.joining };
    let unreplayable = match replayed.is_empty() || state.has_shown_nothing() {
        true => DotSet::new(),
        false => state.visible().difference(&state.find_covered(replayed)),
    };
    // After a write-off a snapshot at the same cut differs from the board.
    let shown_count = match state.replacements().shows_written_off() {
        true => 0,
        false => state.budget().count_archived_dots(state.visible()),
    };
    let missing = sample_ranges(&state.archived().difference(state.visible()), seed);
    FallbackNeed {
        active: if blockage.is_stale || takes_active { state.active().clone() } else { BoardSet::default() },
        shown_count,
        missing: missing.into_iter().map(|range| DotRange { last: range.first, ..range }).collect(),
        min_entry_count: unreplayable.count_dots(),
        excluded: Vec::new(),
        blockage,
    }
}

/// The part of `blockage` that still holds.
fn select_remaining(blockage: &Blockage, state: &State) -> Blockage {
    let dependencies = blockage.dependencies.iter().copied().collect();
    Blockage {
        is_stale: blockage.is_stale && state.needs_rebase(),
        joining: blockage.joining.intersection(state.joining()),
        dependencies: select_unarchived_gaps(&dependencies, state).ranges().collect(),
    }
}

fn subtract_blockage(blockage: &Blockage, named: &Blockage) -> Blockage {
    let [dots, named_dots] =
        [blockage, named].map(|blockage| DotSet::from_iter(blockage.dependencies.iter().copied()));
    Blockage {
        is_stale: blockage.is_stale && !named.is_stale,
        joining: blockage.joining.difference(&named.joining),
        dependencies: dots.difference(&named_dots).ranges().collect(),
    }
}

fn select_unarchived_gaps(dots: &DotSet, state: &State) -> DotSet {
    dots.difference(state.whole()).difference(state.visible()).difference(state.archived())
}

/// At most [`MAX_LIST_LENGTH`] evenly spaced ranges of `dots`, from one that `seed` chooses.
fn sample_ranges(dots: &DotSet, seed: u64) -> Vec<DotRange> {
    let step = dots.count_ranges().div_ceil(MAX_LIST_LENGTH).max(1);
    dots.ranges().skip((seed % step as u64) as usize).step_by(step).collect()
}

fn get_own_request(state: &State) -> FallbackRequest {
    state.relay().fallback().requests().get(&state.device()).cloned().unwrap_or_default()
}

/// Makes `request` this device's own, with the attempt after its version.
fn begin_attempt(
    staging: &mut Staging<impl Store>,
    request: FallbackRequest,
    wall_s: u64,
) -> Result<(), StoreError> {
    // The wall time keeps a restored device from reusing a number.
    let version =
        FallbackVersion { attempt: request.version.attempt.saturating_add(1).max(wall_s), ack: None };
    let lifetime_s = request.lifetime_s.max(MAX_LAG_S);
    let request = FallbackRequest { version, updated_s: wall_s, lifetime_s, ..request };
    record_event(staging, FallbackEvent::RequestSet(staging.state.device(), Some(request)))
}

fn record_event(staging: &mut Staging<impl Store>, event: FallbackEvent) -> Result<(), StoreError> {
    staging.record(RelayEvent::Fallback(event))
}
