//! Chooses the form of the response to `CatchUp`: steps, or a state transfer.

use std::sync::Arc;

use super::memory::{CountedSource, limit_target, reserve_selection};
use super::plan::Plan;
use super::repair_wait::CutLimit;
use super::shared_transfer::{awaits_uploads, encode_transfer, is_sharing_due, send_transfer};
use super::source::Source;
use super::steps::StepSource;
use super::transfer::{Receivers, TransferSource};
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::hub::TransferGroup;
use crate::session::wire::{CatchUp, Response, Transfer};
use crate::{DotSet, ProtocolPath};

/// A state transfer repeats what the requester has above its cut, which may be one in this many entries.
const MAX_REPEATED_DIVISOR: u64 = 16;

pub struct CatchUpReply {
    /// The responses that precede those of `source`.
    pub opening: Vec<Response>,
    pub source: Box<dyn Source>,
    /// The cut that the response reaches.
    pub cut: DotSet,
}

/// `None` while the transfer of `group` waits for uploads, or another session plans it.
pub fn plan_catch_up(
    inputs: Inputs<'_>,
    (request, limit, group): (&CatchUp, &CutLimit, Option<&Arc<TransferGroup>>),
    peer: &Peer,
    channel: &Channel,
) -> Result<Option<CatchUpReply>, SessionError> {
    let shared = match group.map(|group| (group, group.try_lock_result())) {
        Some((_, None)) => return Ok(None),
        Some((group, Some(result))) => Some((group, result)),
        None => None,
    };
    // Only a member that encodes the group's transfer keeps the lock.
    let encoded = shared.as_ref().and_then(|(_, result)| (**result).clone().flatten());
    let shared = shared.filter(|(group, result)| result.is_none() && is_sharing_due(&inputs, group));
    if shared.as_ref().is_some_and(|(group, _)| awaits_uploads(&inputs, group)) {
        return Ok(None);
    }
    let mut plan = Plan::new(inputs, (request, limit), peer)?;
    if let Some(started) = encoded.map(|transfer| send_transfer(&plan, &transfer)).transpose()?.flatten() {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferShared, &inputs)));
    } else if let Some(started) = TransferSource::resume(&plan, channel)? {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferResumed, &inputs)));
    } else if let Some(started) = TransferSource::forward(&plan, channel)? {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferForwarded, &inputs)));
    }
    if let Some((group, mut result)) = shared {
        let encoded = result.insert(encode_transfer(&mut plan, group, channel)?.map(Arc::new));
        if let Some(started) =
            encoded.as_ref().map(|transfer| send_transfer(&plan, transfer)).transpose()?.flatten()
        {
            return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferShared, &inputs)));
        }
        plan.leading_repairs = DotSet::new();
    }
    plan_own_reply(plan, peer, channel).map(Some)
}

fn create_reply(
    (source, header): (TransferSource, Transfer),
    mut opening: Vec<Response>,
    path: ProtocolPath,
    inputs: &Inputs<'_>,
) -> CatchUpReply {
    inputs.hub.count_path(path);
    let cut = header.sets.cut.set.clone();
    opening.push(Response::Transfer(header));
    CatchUpReply { opening, source: Box::new(source), cut }
}

/// A response that is read from the log for this requester alone.
fn plan_own_reply<'a>(
    mut plan: Plan<'a>,
    peer: &'a Peer,
    channel: &Channel,
) -> Result<CatchUpReply, SessionError> {
    let inputs = plan.inputs;
    plan.choose_target(channel.link.is_uplink())?;
    let mut opening = Vec::from_iter(plan.lost_cut.take().map(|cut| Response::Stale(cut.into())));
    let (has_boards, archived) = (plan.has_boards(), inputs.state.archived());
    let min_count = get_min_transfer_count(&plan, peer, channel).filter(|_| has_boards);
    // A transfer is valid only on top of its base, so it includes what the requester has covered above that.
    let skipped = if min_count.is_some() {
        inputs.state.notices().applied_write_offs().clone()
    } else {
        plan.collect_known()
    };
    let uses_dictionary = has_boards && plan.active.is_some_and(|active| active.allows_dictionary);
    let mut selection = plan.select_entries(archived, &skipped, uses_dictionary || min_count.is_some())?;
    if plan.are_snapshots_shorter(&selection, min_count.is_some()) {
        let mut plan = Plan::new(inputs, (plan.request, plan.limit), peer)?;
        plan.omit_aged_history();
        return plan_own_reply(plan, peer, channel);
    }
    let is_limited = limit_target(&mut plan, &selection);
    // A dictionary would need the entries above a limited target too.
    let uses_boards = !is_limited && plan.has_applied_unchanged(&selection);
    if !uses_boards {
        drop(selection);
        selection = plan.select_entries(archived, &plan.collect_known(), false)?;
    }
    let reservation = reserve_selection(&plan, &selection);
    let mut reply = if uses_boards
        && min_count.is_some_and(|count| selection.entries.len() >= count as usize)
        && let Some(started) = TransferSource::start(&plan, &mut selection, Receivers::Requester, channel)?
    {
        create_reply(started, opening, ProtocolPath::TransferStarted, &inputs)
    } else {
        let (source, header) = StepSource::new(&plan, selection, uses_dictionary && uses_boards, channel)?;
        opening.push(Response::Steps(header));
        CatchUpReply { opening, source: Box::new(source), cut: plan.target }
    };
    reply.source = Box::new(CountedSource::new(reply.source, reservation, is_limited));
    Ok(reply)
}

/// The least number of entries for a state transfer, if the request and the link allow one. It saves bytes, and costs
/// the requester the ids of the transactions and the history that it could relay.
fn get_min_transfer_count(plan: &Plan<'_>, peer: &Peer, channel: &Channel) -> Option<u32> {
    let (state, link) = (plan.inputs.state, &channel.link);
    // Most sessions of a gateway are local, but it cannot tell before it has measured one.
    let saves_bytes = link.is_uplink()
        || (state.role().is_archive() && !peer.is_relaying())
        || (state.role().is_gateway() && !(peer.is_relaying() && link.is_known_local()));
    let (added, repeated) =
        (plan.target.difference(&plan.base), plan.request.covered.difference(&plan.request.from));
    let count = plan.active?.min_transfer_count?.max(1);
    (saves_bytes
        && added.count_dots() >= count.into()
        && repeated.count_dots() <= added.count_dots() / MAX_REPEATED_DIVISOR)
        .then_some(count)
}
