//! Chooses the form of the response to `CatchUp`: steps, or a state transfer.

use std::sync::Arc;

use super::memory::SelectionMemory;
use super::plan::Plan;
use super::repair_wait::CutLimit;
use super::shared_transfer::{Membership, encode_transfer, send_transfer};
use super::steps::StepSource;
use super::transfer::{Receivers, TransferSource};
use super::truncation::find_truncated_cut;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::source::Source;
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

/// `None` while another session plans the transfer for the group of `member`, or `memory` postpones the plan.
pub fn plan_catch_up(
    inputs: Inputs<'_>,
    (request, limit, member): (&CatchUp, &CutLimit, Option<&Membership>),
    memory: &mut SelectionMemory,
    peer: &Peer,
    channel: &Channel,
) -> Result<Option<CatchUpReply>, SessionError> {
    let shared = match member.map(|member| (member, member.group.try_lock_result())) {
        Some((_, None)) => return Ok(None),
        Some((member, Some(result))) => Some((member, result)),
        None => None,
    };
    // Only a member that encodes the group's transfer keeps the lock.
    let encoded = shared.as_ref().and_then(|(_, result)| (**result).clone().flatten());
    let shared = shared.filter(|(member, result)| result.is_none() && member.is_sharing_due(&inputs));
    let mut plan = Plan::new(inputs, (request, limit), peer)?;
    if let Some(started) = encoded.map(|transfer| send_transfer(&plan, &transfer)).transpose()?.flatten() {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferShared, &inputs)));
    } else if let Some(started) = TransferSource::resume(&plan, memory, channel)? {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferResumed, &inputs)));
    } else if memory.is_postponed() {
        return Ok(None);
    } else if let Some(started) = TransferSource::forward(&plan, channel)? {
        return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferForwarded, &inputs)));
    }
    if let Some((member, mut result)) = shared {
        let encoded = encode_transfer(&mut plan, &member.group, memory, channel)?;
        if memory.is_postponed() {
            return Ok(None);
        }
        memory.release_reservation();
        let encoded = result.insert(encoded.map(Arc::new));
        if let Some(started) =
            encoded.as_ref().map(|transfer| send_transfer(&plan, transfer)).transpose()?.flatten()
        {
            return Ok(Some(create_reply(started, Vec::new(), ProtocolPath::TransferShared, &inputs)));
        }
        plan.leading_repairs = DotSet::new();
    }
    plan_own_reply(plan, memory, peer, channel)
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

/// A response that is read from the log for this requester alone, unless `memory` postpones it.
fn plan_own_reply<'a>(
    mut plan: Plan<'a>,
    memory: &mut SelectionMemory,
    peer: &'a Peer,
    channel: &Channel,
) -> Result<Option<CatchUpReply>, SessionError> {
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
        return plan_own_reply(plan, memory, peer, channel);
    }
    if let Some(cut) = find_truncated_cut(&plan, &selection, peer)? {
        opening.push(Response::Truncated(cut.clone().into()));
        (plan.target, plan.base) = (plan.target.union(&cut), cut);
        selection = plan.select_entries(archived, &skipped, false)?;
    }
    let may_transfer = min_count.is_some_and(|count| selection.headers.len() >= count as usize);
    let uses_boards =
        memory.load_selection(&plan, &mut selection, may_transfer)? && plan.has_applied_unchanged(&selection);
    if memory.is_postponed() {
        return Ok(None);
    } else if !uses_boards {
        selection.restrict_to_steps(&plan.collect_known());
        memory.load_selection(&plan, &mut selection, false)?;
    } else if may_transfer
        && let Some(started) = TransferSource::start(&plan, &mut selection, Receivers::Requester, channel)?
    {
        return Ok(Some(create_reply(started, opening, ProtocolPath::TransferStarted, &inputs)));
    }
    let (source, header) = StepSource::new(&plan, selection, uses_dictionary && uses_boards, peer, channel)?;
    opening.push(Response::Steps(header));
    Ok(Some(CatchUpReply { opening, source: Box::new(source), cut: plan.target }))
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
