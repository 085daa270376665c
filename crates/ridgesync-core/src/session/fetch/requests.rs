//! The requests for what this device's own boards need. They are functions of the state and of the round so far.

use super::needs::{
    ACTIVE, CREW_BOARDS, CUSTODY, GAPS, MAX_REPLICATED_COUNT, MAX_REQUEST_COUNT, OWN_ENTRIES, RequestContext,
    SNAPSHOTS,
};
use super::neighborhood::request_neighborhood;
use crate::session::channel::Inputs;
use crate::session::deltas::DeltaRequest;
use crate::session::hub::LinkState;
use crate::session::sets::encode_heads;
use crate::session::snapshot_hashes::list_staged_hashes;
use crate::session::wire::{
    ActiveBoards, CatchUp, Entries, Purpose, Request, Snapshots, Stream, TransferSets,
};
use crate::state::{HistoryNeed, Piece, State};
use crate::{BoardSet, DotSet};

/// After this many state transfers were overtaken before their end, a tablet asks for steps, which keep what arrives.
const MAX_LOST_TRANSFER_COUNT: u32 = 2;

/// A long catch-up waits for an upload of up to this many entries that another archive has confirmed and not passed on. Without
/// them it could be no state transfer, and would take three times the bytes.
const MAX_REPEATED_UPLOAD_COUNT: u64 = 16_384;

/// The next request on the urgent `stream`, if the peer has anything to add to it.
pub fn create_urgent_request(stream: Stream, context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, .. }, peer, round, .. } = *context;
    let keep_if_new = |request: &Request| {
        round.count_requests(stream) < MAX_REQUEST_COUNT && round.get_request(stream) != Some(request)
    };
    if state.role().is_archive() {
        let inventory = peer.inventory.as_ref().filter(|_| stream == CUSTODY)?;
        let mut missing = inventory.stored.intersection(&peer.visible).difference(state.whole());
        if missing.count_dots() > get_max_custody_count(context) {
            missing = missing.difference(&inventory.archived);
        }
        // A response on the peer's boards waits only for an open request, and the next round starts one poll too late for that.
        let has_news = round.news_count != peer.news_count;
        return request_entries(missing, u64::MAX)
            .filter(|request| round.is_due(stream) || (has_news && keep_if_new(request)));
    }
    let has_snapshots = context.has_active_response() && !context.is_open(SNAPSHOTS);
    match stream {
        ACTIVE if round.is_check_due || is_active_request_due(context) => {
            Some(request_active_boards(context, state.active()))
        }
        ACTIVE => find_lagging_boards(context).map(|boards| request_active_boards(context, &boards)),
        CUSTODY if has_snapshots && state.needs_rebase() => {
            let added = state.snapshot_needs().find_rebase_cut().difference(state.visible());
            request_entries(added.difference(state.archived()).difference(state.whole()), u64::MAX)
                .filter(keep_if_new)
        }
        // Only damage removes a visible entry that no archive has.
        CUSTODY if round.is_due(stream) => {
            let lost = state.visible().difference(state.archived()).difference(state.whole());
            request_entries(lost.intersection(&peer.inventory.as_ref()?.stored), u64::MAX)
        }
        GAPS if has_snapshots => {
            request_gaps(context).or_else(|| request_unlisted_entries(context)).filter(|request| {
                // Another session can bring snapshots for as long as the round lasts.
                let asked = BoardSet::union_all(round.gap_scopes.iter().cloned());
                keep_if_new(request)
                    || matches!(request, Request::CatchUp(request) if !request.scope.is_subset(&asked))
            })
        }
        // A gateway takes snapshots from tablets as relay data.
        SNAPSHOTS if !state.role().is_gateway() || context.inputs.config.is_peer_archive => {
            request_own_boards(context)
        }
        CREW_BOARDS if context.has_active_response() && !state.role().is_gateway() => {
            let cuts = context.crew.iter().map(|member| member.peer_visible.clone());
            let floor = cuts.reduce(|left, right| left.intersection(&right))?.intersection(state.archived());
            let need = HistoryNeed { boards: collect_boards(context.crew), floor: DotSet::new() };
            request_neighborhood(stream, &[need], &floor, context)
        }
        OWN_ENTRIES if round.is_due(stream) && context.has_active_response() => {
            let own = state.select_lasting_dots(&peer.inventory.as_ref()?.stored);
            request_entries(own.difference(state.whole()), u64::MAX)
        }
        _ => None,
    }
}

/// Up to this many entries that the peer shows and this archive lacks, the request on `CUSTODY` includes the archived ones.
fn get_max_custody_count(context: &RequestContext<'_>) -> u64 {
    let RequestContext { inputs, peer, link, .. } = *context;
    if inputs.config.is_peer_archive {
        return if link.is_uplink() { 0 } else { MAX_REPLICATED_COUNT };
    }
    let is_long =
        inputs.state.archived().difference(&peer.visible).count_dots() >= inputs.get_tuning().min_long_span;
    if is_long { MAX_REPEATED_UPLOAD_COUNT } else { 0 }
}

pub fn collect_boards<'a>(members: impl IntoIterator<Item = &'a LinkState>) -> BoardSet {
    members.into_iter().fold(BoardSet::default(), |boards, member| boards.union(&member.peer_active))
}

pub fn request_entries(dots: DotSet, byte_limit: u64) -> Option<Request> {
    let is_useful = !dots.is_empty() && byte_limit > 0;
    let entries = Entries { dots: dots.into(), is_exclusion: false, byte_limit, backlog_limit: u32::MAX };
    is_useful.then_some(Request::Entries(entries))
}

fn is_active_request_due(context: &RequestContext<'_>) -> bool {
    let RequestContext { inputs: Inputs { state, .. }, round, .. } = *context;
    let required = state.snapshot_needs().find_required_dots();
    let Some(Request::CatchUp(CatchUp { purpose: Purpose::Active(last), scope, .. })) =
        round.get_request(ACTIVE)
    else {
        // The request also tells the peer which boards to announce.
        let stored = context.peer.inventory.as_ref().map(|_| &context.peer.known_dots);
        return context.announced_scope != Some(state.active())
            || !required.is_empty()
            || stored.is_none_or(|stored| !stored.is_subset(&state.visible().union(state.whole())));
    };
    let lacks_heads = !required.is_subset(&last.required) && !context.is_open(SNAPSHOTS);
    // The peer announces only the boards of the last request.
    let was_partial = round.count_requests(ACTIVE) == 2 && !state.active().is_subset(scope);
    // A board that has become active from a snapshot of an earlier meeting can be behind the peer.
    let has_older_board = || {
        !context.is_open(SNAPSHOTS)
            && !state.active().difference(scope).is_subset(&round.snapshot_boards)
            && !context.peer.visible.is_subset(&state.visible().union(state.whole()))
    };
    round.is_due(ACTIVE)
        || was_partial
        || ((lacks_heads || has_older_board()) && round.count_requests(ACTIVE) < MAX_REQUEST_COUNT)
}

/// The active boards on which the first response has left this device behind the peer, unless those are all. A peer sends
/// only what it covers on the whole scope, and it may not have heard of the others.
fn find_lagging_boards(context: &RequestContext<'_>) -> Option<BoardSet> {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    if round.count_requests(ACTIVE) != 1 || config.is_peer_archive || state.role().is_gateway() {
        return None;
    }
    let inventory = peer.inventory.as_ref()?;
    let missing = inventory.visible.intersection(&inventory.archived).difference(state.visible());
    let boards =
        state.log().coverage().find_uncovered_boards(state.active(), &missing.difference(state.whole()));
    (1..state.active().len()).contains(&boards.len()).then_some(boards)
}

/// Asks for `scope`, which is all active boards or some.
fn request_active_boards(context: &RequestContext<'_>, scope: &BoardSet) -> Request {
    let Inputs { state, hub, .. } = context.inputs;
    // Without boards nothing is covered in particular, and `find_covered` would name every known cut.
    let covered = if scope.is_empty() { DotSet::new() } else { state.find_covered(scope) };
    let is_whole_scope = scope == state.active();
    // The inventory already names the unarchived entries.
    let covered = covered.difference(&state.whole().difference(state.archived()));
    let resumption = state.transfers().staged().filter(|_| is_whole_scope).and_then(|transfer| {
        let sets = TransferSets {
            base: transfer.base.clone().into(),
            archived: transfer.archived.clone().into(),
            cut: transfer.cut.clone().into(),
            scope: transfer.scope.clone().into(),
        };
        Some((sets, transfer.next.clone()?))
    });
    let (crew_scope, from) =
        select_crew(context, &covered).unwrap_or((BoardSet::default(), state.visible().to_dots()));
    // A state transfer would not give a gateway the history that it serves, nor a tablet that which its crew needs.
    let needs_steps =
        |member: &LinkState| member.needs_steps && !member.peer_active.intersection(scope).is_empty();
    let allows_transfer = is_whole_scope
        && !hub
            .lock_scheduler()
            .collect_crew(context.inputs.now.monotonic_ms)
            .members
            .iter()
            .any(needs_steps)
        && !state.role().is_gateway()
        && state.accepts_differences()
        && !DeltaRequest::needs_steps(&context.inputs)
        && state.transfers().lost_count() < MAX_LOST_TRANSFER_COUNT;
    let purpose = ActiveBoards {
        is_gateway: state.role().is_gateway(),
        crew_scope: crew_scope.into(),
        required: state.snapshot_needs().find_required_dots().into(),
        dependencies: encode_heads(state.visibility().dependencies(), &from),
        write_off_digest: state.compute_exclusion_digest(&from),
        allows_dictionary: is_whole_scope
            && !hub.lock_scheduler().is_dictionary_suspect
            && state.accepts_differences(),
        min_transfer_count: state.settings().min_coalesced_count.filter(|_| allows_transfer),
        resumption,
    };
    Request::CatchUp(CatchUp {
        scope: scope.clone().into(),
        covered: from.union(&covered).into(),
        from: from.into(),
        purpose: Purpose::Active(Box::new(purpose)),
    })
}

/// The boards of the crew that join the first request to an archive, and a cut that includes the crew's. One response
/// sends a move between two members' boards by reference. It may at most double in scope.
fn select_crew(context: &RequestContext<'_>, covered: &DotSet) -> Option<(BoardSet, DotSet)> {
    let Inputs { state, config, .. } = context.inputs;
    let is_level = |member: &&LinkState| {
        let (own, other) = (state.visible(), &member.peer_visible);
        own.difference(other)
            .union(&other.intersection(state.archived()).difference(own))
            .is_subset(state.whole())
            && !member.peer_active.is_subset(state.active())
    };
    let members: Vec<&LinkState> = context.crew.iter().filter(is_level).collect();
    let boards = collect_boards(members.iter().copied()).difference(state.active());
    let is_joined = config.is_peer_archive
        && context.announced_scope.is_none()
        && !state.role().is_gateway()
        && (1..=state.active().len()).contains(&boards.len())
        && covered.difference(state.visible()).is_subset(&state.find_covered(&boards));
    // The entries that only a member shows go to the archive first, so that the response does not repeat them.
    let cuts = members
        .iter()
        .map(|member| &member.peer_visible)
        .filter(|cut| cut.difference(state.visible()).is_subset(state.whole()));
    is_joined.then(|| (boards, cuts.fold(state.visible().to_dots(), |union, cut| union.union(cut))))
}

/// Asks for the snapshots that this device needs for its own boards.
pub fn request_own_boards(context: &RequestContext<'_>) -> Option<Request> {
    request_needed_snapshots(context).or_else(|| request_other_snapshots(context))
}

/// Asks for the needed snapshots that are not staged.
fn request_needed_snapshots(context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, .. }, round, .. } = *context;
    // The response on the active boards may make their snapshots unnecessary.
    let needed = if context.has_active_response() {
        state.snapshot_needs().list_needed_snapshots()
    } else {
        state.joining().clone()
    };
    let boards = needed.difference(&round.snapshot_boards).difference(context.deferred_boards);
    request_own_snapshots(context, boards.difference(state.snapshots().get_complete_boards()))
}

/// Asks again where a staged snapshot is still blocked: its holder may have been lost with its entries.
fn request_other_snapshots(context: &RequestContext<'_>) -> Option<Request> {
    let RequestContext { inputs: Inputs { state, .. }, peer, .. } = *context;
    if [ACTIVE, CUSTODY, GAPS].into_iter().any(|stream| context.is_open(stream)) {
        return None;
    }
    // A complete set of older snapshots is of more use than some newer ones.
    let ahead = state.snapshot_needs().find_snapshots_ahead(&peer.visible);
    let has_boards = context.inputs.config.is_peer_archive || ahead.is_subset(&peer.active);
    if has_boards
        && !ahead.is_subset(context.refreshed_boards)
        && let Some(Request::Snapshots(request)) = request_own_snapshots(context, ahead)
    {
        return Some(Request::Snapshots(Snapshots { replaces_newer: true, ..request }));
    }
    // A peer that shows the missing heads, and could not serve them, has only later ones.
    let is_ahead =
        |piece: &Piece| !piece.heads.is_subset(state.visible()) && piece.heads.is_subset(&peer.visible);
    let is_replaceable = |board: &_| {
        state.active().contains(*board) || !state.snapshots().staged()[board].iter().any(is_ahead)
    };
    let blocked: BoardSet =
        state.snapshot_needs().find_blocked_snapshots().iter().filter(is_replaceable).collect();
    // The stream `CUSTODY` has asked for the entries that these lack.
    let boards = blocked.union(&state.snapshot_needs().find_boards_without_custody());
    let postponed = context.refreshed_boards.difference(&find_outdated_at_peer(context));
    let boards = boards.difference(context.deferred_boards);
    request_own_snapshots(context, boards.difference(&postponed))
        .or_else(|| request_later_snapshots(context, boards.difference(&context.round.snapshot_boards)))
        .or_else(|| {
            // A relay that has brought the older snapshots may have the other boards at their cut.
            let boards =
                (!context.link.is_uplink()).then(|| state.snapshot_needs().find_unmatched_snapshots())?;
            request_own_snapshots(context, boards.difference(context.refreshed_boards))
        })
}

/// Asks a relay for those snapshots of `boards` that add to the staged ones. It may have got them since the last request.
fn request_later_snapshots(context: &RequestContext<'_>, boards: BoardSet) -> Option<Request> {
    let Inputs { state, config, .. } = context.inputs;
    let request = request_own_snapshots(context, boards.clone()).filter(|_| !config.is_peer_archive)?;
    let Request::Snapshots(request) = request else { return None };
    let held_cut = state
        .snapshots()
        .list_staged_cuts(&boards)
        .fold(request.held_cut.set.clone(), |union, cut| union.union(cut));
    Some(Request::Snapshots(Snapshots { held_boards: boards.into(), held_cut: held_cut.into(), ..request }))
}

/// The needed boards that the peer shows at a later cut than their staged snapshots, unless this round has asked for them
/// or the peer is behind any of those snapshots. Their replacement does not wait for the session's next refresh.
fn find_outdated_at_peer(context: &RequestContext<'_>) -> BoardSet {
    let RequestContext { inputs: Inputs { state, config, .. }, peer, round, .. } = *context;
    let (needed, offered) =
        (state.snapshot_needs().list_needed_snapshots(), peer.visible.intersection(state.archived()));
    if !state
        .snapshots()
        .list_staged_cuts(&needed)
        .all(|cut| cut.intersection(state.archived()).is_subset(&offered))
    {
        return BoardSet::default();
    }
    let shown = if config.is_peer_archive { needed } else { needed.intersection(&peer.active) };
    let groups = state.snapshots().group_by_cut(&shown).filter(|(cut, _)| !offered.is_subset(cut));
    BoardSet::union_all(groups.map(|(_, boards)| boards)).difference(&round.snapshot_boards)
}

fn request_own_snapshots(context: &RequestContext<'_>, boards: BoardSet) -> Option<Request> {
    let state = context.inputs.state;
    if boards.is_empty() {
        return None;
    }
    // A gateway asks first for the boards that a device waits for, and for their gaps.
    let requested = boards.intersection(&state.relay().neighborhood().collect_requested_boards());
    // An uplink's window can be short, and a stale tablet shows no joined board before its rebase.
    let rebased = requested.difference(&state.relay().neighborhood().collect_joining_boards());
    let requested = if context.link.is_uplink() && !rebased.is_empty() { rebased } else { requested };
    let is_awaited = !requested.is_empty() || context.is_open(GAPS);
    let boards = if state.role().is_gateway() && is_awaited { requested } else { boards };
    // After a write-off a snapshot at the same cut differs from the board.
    let held_cut =
        if state.replacements().shows_written_off() { DotSet::new() } else { state.visible().to_dots() };
    let byte_limit = if state.role().is_gateway() {
        state.budget().count_claimable_snapshot_bytes(&boards, &context.peer.visible)
    } else {
        u64::MAX
    };
    request_snapshots(state, &boards, (boards.intersection(state.active()), held_cut), byte_limit)
}

/// `held` is the boards of which this device has a state, and a cut of that.
pub fn request_snapshots(
    state: &State,
    boards: &BoardSet,
    held: (BoardSet, DotSet),
    byte_limit: u64,
) -> Option<Request> {
    let get_resume_id = |board| Some((board, state.snapshots().get_resume_id(board)?.to_owned()));
    (!boards.is_empty() && byte_limit > 0).then(|| {
        let partial =
            state.snapshots().get_staged_boards().difference(state.snapshots().get_complete_boards());
        Request::Snapshots(Snapshots {
            boards: boards.clone().into(),
            held_cut: if held.0.is_empty() { DotSet::new() } else { held.1 }.into(),
            held_boards: held.0.into(),
            resume_ids: boards.intersection(&partial).iter().filter_map(get_resume_id).collect(),
            byte_limit,
            staged_hashes: list_staged_hashes(
                state,
                &boards.intersection(&state.snapshot_needs().list_needed_snapshots()),
            ),
            replaces_newer: false,
        })
    })
}

/// Asks for the slices that keep snapshots from being shown. The peer must cover the whole scope.
fn request_gaps(context: &RequestContext<'_>) -> Option<Request> {
    let (state, peer_visible) = (context.inputs.state, &context.peer.visible);
    let (blocked, complete) =
        (state.snapshot_needs().find_blocked_snapshots(), state.snapshots().get_complete_boards());
    let asked_scopes = &context.round.gap_scopes;
    // A peer may cover only the boards of a rebase or only the joining ones, so each kind is first asked for alone.
    let mut scopes = [state.active(), state.joining()].into_iter().map(|kind| blocked.intersection(kind));
    let mut boards =
        scopes.find(|scope| !scope.is_empty() && !asked_scopes.contains(scope)).unwrap_or(blocked);
    if boards.is_empty() {
        boards = state.snapshot_needs().find_unreplayable(
            &state.snapshot_needs().list_replacements().intersection(complete),
            state.visible(),
        );
    }
    let mut from =
        state.snapshots().list_staged_cuts(&boards).cloned().reduce(|left, right| left.meet(&right));
    if state.snapshot_needs().has_begun_rebase() && !state.replacements().shows_written_off() {
        // A board of which the peer has sent no snapshot can be its own. Blocked snapshots can wait for that rebase, so its
        // request displaces theirs once in each round.
        let unsent = state
            .snapshot_needs()
            .find_boards_to_replace(&state.snapshot_needs().find_rebase_cut())
            .difference(complete);
        let is_due =
            boards.is_empty() || !unsent.is_subset(&BoardSet::union_all(asked_scopes.iter().cloned()));
        if is_due && !unsent.is_empty() && unsent.is_subset(&context.round.snapshot_boards) {
            (boards, from) = (unsent, Some(state.visible().clone()));
        }
    }
    let from = from?;
    let covered = state.find_covered(&boards).union(&from);
    // A snapshot that waits only for its heads has no gap.
    let has_gap =
        state.needs_rebase() || !state.visible().is_subset(&covered) || !peer_visible.is_subset(&covered);
    let request =
        CatchUp { scope: boards.into(), from: from.into(), covered: covered.into(), purpose: Purpose::Gaps };
    has_gap.then_some(Request::CatchUp(request))
}

/// Asks for the entries of the oldest transactions whose ids the change stream has yet to list.
fn request_unlisted_entries(context: &RequestContext<'_>) -> Option<Request> {
    let state = context.inputs.state;
    let gap = (state.list_unlisted_gaps())
        .find(|gap| !gap.boards.is_empty() && !gap.dots.intersection(&context.peer.visible).is_empty())?;
    let covered = state.find_covered(&gap.boards).union(&gap.base);
    Some(Request::CatchUp(CatchUp {
        scope: gap.boards.into(),
        from: gap.base.into(),
        covered: covered.into(),
        purpose: Purpose::Gaps,
    }))
}
