//! Decides when a derived repair becomes an entry, other than before a commit or a leave.

use super::repair::ImmediateRepair;
use crate::items::OpenTask;
use crate::replica::staging::Staging;
use crate::state::RepairEvent;
use crate::store::{Store, StoreError};
use crate::tuning::ReplicaDurations;
use crate::{BoardSet, RepairDemand, Time};

/// The deadline of an archive or an author.
pub const IMMEDIATE_DEADLINE_S: u64 = 0;

/// The next commit publishes all open tasks, and a start derives them. That takes about 10 ms for this many.
const MAX_OPEN_TASK_COUNT: usize = 512;

/// About twice the bytes of a typical repair of one task.
const ESTIMATED_REPAIR_LENGTH: u64 = 1 << 10;

/// Publishes the derived repairs that any of `demands` selects. Returns whether there were any.
pub fn publish_on_demand(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    demands: &[RepairDemand],
) -> Result<bool, StoreError> {
    let is_selected = |task: &OpenTask, demand: &RepairDemand| {
        let can_derive = |boards: &BoardSet| task.list_boards().all(|board| boards.contains(board));
        !can_derive(&demand.peer_boards)
            && !demand.delegate_boards.iter().any(can_derive)
            && demand.scope.as_ref().is_none_or(|scope| task.list_boards().any(|board| scope.contains(board)))
    };
    Ok(!demands.is_empty()
        && repair
            .publish_repairs(staging, |_, task| demands.iter().any(|demand| is_selected(task, demand)))?)
}

/// Call it while no download is open. Publishes the repairs whose demand has waited for that. Returns whether there were any.
/// At their deadline it publishes all.
pub fn publish_due_repairs(
    staging: &mut Staging<impl Store>,
    repair: &mut ImmediateRepair,
    now: Time,
) -> Result<bool, StoreError> {
    schedule_publication(staging, now)?;
    let (state, mut demands) = (&staging.state, staging.downloads.take_repair_demands());
    let has_passed =
        |deadline_s| has_deadline_passed(deadline_s, None, &state.settings().tuning.replica, now.wall_s);
    let is_due = state.repairs().publication_deadline_s().is_some_and(has_passed);
    // A failure would also roll back each delivery that still fits.
    if is_due && state.has_disk_room(state.repairs().open_tasks().len() as u64 * ESTIMATED_REPAIR_LENGTH) {
        demands.push(RepairDemand::default());
    }
    publish_on_demand(staging, repair, &demands)
}

/// Gives a tablet's open tasks a holder's delay, since its slots can differ from those of every other holder. Above
/// `MAX_OPEN_TASK_COUNT` the delay is short, and random so that the first entry reaches the connected holders within theirs.
fn schedule_publication(staging: &mut Staging<impl Store>, now: Time) -> Result<(), StoreError> {
    let (repairs, delay_s) =
        (staging.state.repairs(), staging.state.settings().tuning.replica.bulk_publication_delay_s);
    let (task_count, deadline_s) = (repairs.open_tasks().len(), repairs.publication_deadline_s());
    let earliest_s = now.wall_s.saturating_add(delay_s);
    let deadline_s = match deadline_s {
        _ if task_count == 0 => return Ok(()),
        _ if task_count > MAX_OPEN_TASK_COUNT
            && deadline_s.is_none_or(|time_s| time_s > earliest_s.saturating_add(delay_s)) =>
        {
            earliest_s.saturating_add(staging.author.draw_random() % delay_s)
        }
        None => draw_deadline_s(staging, now),
        Some(_) => return Ok(()),
    };
    staging.record(RepairEvent::PublicationScheduled(deadline_s))
}

/// The deadline of a holder that is no author.
pub fn draw_deadline_s(staging: &mut Staging<impl Store>, now: Time) -> u64 {
    let durations = staging.state.settings().tuning.replica;
    let delay_s =
        durations.min_repair_delay_s + staging.author.draw_random() % durations.repair_delay_spread_s;
    now.wall_s.saturating_add(delay_s)
}

/// A meeting with an archive restarts a holder's delay. That archive repairs the same conflicts, so a slot that stays
/// due here is so only through the order of its slices, unless the archive is lost (journal/decisions/items-and-repair.md).
pub fn has_deadline_passed(
    deadline_s: u64,
    archive_met_s: Option<u64>,
    durations: &ReplicaDurations,
    wall_s: u64,
) -> bool {
    // A time that is further away than any delay was set before the wall clock jumped back.
    let is_pending = |time_s: u64| {
        (1..=durations.min_repair_delay_s + durations.repair_delay_spread_s)
            .contains(&time_s.saturating_sub(wall_s))
    };
    let restarted_s = archive_met_s.map(|met_s| {
        met_s.saturating_add(durations.min_repair_delay_s + deadline_s % durations.repair_delay_spread_s)
    });
    deadline_s == IMMEDIATE_DEADLINE_S || !(is_pending(deadline_s) || restarted_s.is_some_and(is_pending))
}
