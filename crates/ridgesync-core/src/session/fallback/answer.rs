//! The two ends of a flow: a source writes the bundle for a request, and the requester imports it.

use xxhash_rust::xxh3::xxh3_64;

use crate::session::bundle::{BundleImport, export_answer};
use crate::session::channel::Inputs;
use crate::state::{BundleId, FallbackDelivery, FallbackNeed, FallbackNews, FlowPart, MAX_FALLBACK_LENGTH};
use crate::{BoardSet, Delivery, DeviceId, DotSet};

/// What a bundle for one request has.
pub struct AnswerPlan {
    boards: BoardSet,
    dots: DotSet,
}

/// What this device would answer, if that ends a part of the blockage.
pub fn plan_answer(need: &FallbackNeed, inputs: &Inputs<'_>) -> Option<AnswerPlan> {
    let (state, blockage) = (inputs.state, &need.blockage);
    if need.excluded.contains(&state.device()) || inputs.view.is_revoked(state.device()) {
        return None;
    }
    let mut boards = BoardSet::default();
    if state.visible().count_dots() >= need.min_entry_count {
        boards = inputs.view.select_exportable_boards(&blockage.joining);
        let is_ahead = || {
            need.missing.iter().any(|range| state.visible().contains(range.first_dot()))
                || state.budget().count_archived_dots(state.visible()) > need.shown_count
        };
        if (blockage.is_stale || !boards.is_empty())
            && need.active.is_subset(state.active())
            && is_ahead()
            && inputs.view.select_exportable_boards(&need.active) == need.active
        {
            boards = boards.union(&need.active);
        } else if blockage.is_stale {
            // Later snapshots of the joining boards alone do not fit, and would keep the other sources from answering.
            boards = BoardSet::default();
        }
    }
    let mut dots = DotSet::from_iter(blockage.dependencies.iter().copied()).intersection(state.whole());
    if !boards.is_empty() {
        dots.insert_all(&state.visible().difference(state.archived()));
    }
    (!boards.is_empty() || !dots.is_empty()).then_some(AnswerPlan { boards, dots })
}

/// The delivery that stores the bundle of `plan`, unless the log cannot be read or the bundle has no room.
pub fn write_answer(
    plan: &AnswerPlan,
    (requester, attempt): (DeviceId, u64),
    inputs: &Inputs<'_>,
) -> Option<Delivery> {
    let source = inputs.state.device();
    let used_bytes = inputs.state.relay().fallback().count_flow_bytes(source, true);
    let max_length = u64::from(MAX_FALLBACK_LENGTH).checked_sub(used_bytes)?;
    let bytes = export_answer(&plan.boards, &plan.dots, inputs).ok()?;
    let bundle = BundleId { source, length: bytes.len() as u32, hash: xxh3_64(&bytes) };
    (bytes.len() as u64 <= max_length && inputs.state.has_disk_room(bytes.len() as u64))
        .then(|| deliver_news(FallbackNews::Part(FlowPart { requester, attempt, bundle, offset: 0, bytes })))
}

/// The deliveries of the bundle for this device, if that is complete and not imported. A damaged one counts as one that does not fit.
pub fn import_answer(inputs: &Inputs<'_>) -> Vec<Delivery> {
    let (state, fallback) = (inputs.state, inputs.state.relay().fallback());
    let complete = fallback.flows().get(&state.device()).filter(|flow| flow.get_end() == flow.bundle.length);
    let Some(flow) = complete.filter(|_| fallback.has_rebased().is_none()) else { return Vec::new() };
    let (bytes, source) = (flow.read_bytes(0, usize::MAX), flow.bundle.source);
    let is_valid = xxh3_64(&bytes) == flow.bundle.hash && !inputs.view.is_revoked(source);
    let import = is_valid.then(|| BundleImport::decode(&bytes, inputs.view, inputs.now).ok()).flatten();
    let mut deliveries =
        import.filter(|import| import.source == source).map_or(Vec::new(), |import| import.deliveries);
    let mut added = DotSet::new();
    for delivery in &mut deliveries {
        match delivery {
            // The entries that follow these are in the log, and not in the bundle.
            Delivery::Entries(entries) => *delivery = Delivery::NeededEntries(std::mem::take(entries)),
            Delivery::BundleSnapshots { snapshot_cut, .. } => {
                added = snapshot_cut.cut.difference(state.visible())
            }
            _ => {}
        }
    }
    let attempt = fallback.requests()[&state.device()].version.attempt;
    deliveries.push(deliver_news(FallbackNews::Imported(attempt, added)));
    deliveries
}

pub fn deliver_news(news: FallbackNews) -> Delivery {
    Delivery::Fallback(FallbackDelivery(news))
}
