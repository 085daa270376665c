//! Chooses the form of the response to `CatchUp`: steps, or a state transfer.

use super::plan::Plan;
use super::source::Source;
use super::steps::StepSource;
use super::transfer::TransferSource;
use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::wire::{CatchUp, Response};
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

pub fn plan_catch_up(
    inputs: Inputs<'_>,
    request: &CatchUp,
    peer: &Peer,
    channel: &Channel,
) -> Result<CatchUpReply, SessionError> {
    let mut plan = Plan::new(inputs, request, peer)?;
    let stored = match TransferSource::resume(&plan, channel)? {
        Some(resumed) => Some((resumed, ProtocolPath::TransferResumed)),
        None => TransferSource::forward(&plan, channel)?.map(|kept| (kept, ProtocolPath::TransferForwarded)),
    };
    if let Some(((source, header), path)) = stored {
        inputs.hub.count_path(path);
        return Ok(CatchUpReply {
            cut: header.sets.cut.set.clone(),
            opening: vec![Response::Transfer(header)],
            source,
        });
    }
    plan.choose_target(channel.link.is_uplink())?;
    let mut opening = Vec::from_iter(plan.lost_cut.take().map(|cut| Response::Stale(cut.into())));
    let (has_boards, archived) = (plan.has_boards(), &inputs.state.archived);
    let min_count = get_min_transfer_count(&plan, peer, channel).filter(|_| has_boards);
    // A transfer is valid only on top of its base, so it includes what the requester has covered above that.
    let skipped =
        if min_count.is_some() { inputs.state.applied_write_offs.clone() } else { plan.collect_known() };
    let uses_dictionary = has_boards && plan.active.is_some_and(|active| active.allows_dictionary);
    let mut selection = plan.select_entries(archived, &skipped, uses_dictionary || min_count.is_some())?;
    if min_count.is_some_and(|count| selection.entries.len() >= count as usize)
        && let Some((source, header)) = TransferSource::start(&plan, &mut selection, channel)?
    {
        inputs.hub.count_path(ProtocolPath::TransferStarted);
        let cut = header.sets.cut.set.clone();
        opening.push(Response::Transfer(header));
        return Ok(CatchUpReply { opening, source, cut });
    }
    let (source, header) = StepSource::new(&plan, selection, uses_dictionary, channel)?;
    opening.push(Response::Steps(header));
    Ok(CatchUpReply { opening, source: Box::new(source), cut: plan.target })
}

/// The least number of entries for a state transfer, if the request and the link allow one. It saves bytes, and costs
/// the requester the ids of the transactions and the history that it could relay.
fn get_min_transfer_count(plan: &Plan<'_>, peer: &Peer, channel: &Channel) -> Option<u32> {
    let (state, link) = (plan.inputs.state, &channel.link);
    // Most sessions of a gateway are local, but it cannot tell before it has measured one.
    let saves_bytes = link.is_uplink()
        || (state.is_archive && !peer.is_relaying())
        || (state.is_gateway() && !(peer.is_relaying() && link.is_known_local()));
    let (added, repeated) =
        (plan.target.difference(&plan.base), plan.request.covered.difference(&plan.request.from));
    let count = plan.active?.min_transfer_count?.max(1);
    (saves_bytes
        && added.count_dots() >= count.into()
        && repeated.count_dots() <= added.count_dots() / MAX_REPEATED_DIVISOR)
        .then_some(count)
}
