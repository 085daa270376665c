//! The requests of a device's sessions that wait for a planner, grouped by what they ask for.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, TryLockError, Weak};

use super::{RecentView, lock};
use crate::codec::Lexicon;
use crate::session::wire::{Frame, Transfer};
use crate::{BoardSet, DotSet};

/// All members of a group have at least this share of the boards that any has. The others cost each of them bytes.
const MIN_COMMON_SHARE: f64 = 2.0 / 3.0;

/// The groups that are not being planned yet.
#[derive(Debug, Default)]
pub struct TransferGroups {
    open: Vec<(Weak<TransferGroup>, GroupRequest)>,
    /// Each member of any group holds one reference.
    members: Arc<()>,
}

/// What one or all members of a group ask for.
#[derive(Clone, Debug)]
struct GroupRequest {
    /// An archived cut that each shows.
    base: DotSet,
    /// The entries that each could subtract although they are archived.
    own_dots: DotSet,
    /// The boards of any member, and those of all.
    scopes: [BoardSet; 2],
    /// The parts that all members have.
    lexicon: Option<Lexicon>,
}

/// Each member holds one reference.
#[derive(Debug)]
pub struct TransferGroup {
    /// When the first member began to wait.
    pub start_ms: u64,
    /// Each member whose own entries are not applied yet holds one reference.
    pub uploads: Arc<()>,
    /// When the first member's entries were applied.
    pub first_upload_ms: OnceLock<u64>,
    /// The latest view that any member needs to become current.
    due_view: Mutex<Option<Arc<RecentView>>>,
    /// The result of [`TransferGroups::close_group`].
    closed: OnceLock<GroupRequest>,
    /// `Some(None)` if a member has found that the response is no state transfer.
    result: Mutex<Option<Option<Arc<EncodedTransfer>>>>,
}

/// A complete state transfer from the base of a group.
#[derive(Debug)]
pub struct EncodedTransfer {
    pub header: Transfer,
    pub frames: Vec<Frame>,
    pub has_more: bool,
    pub write_off_digest: u32,
}

impl GroupRequest {
    /// The request that answers both, if they have about the same boards, and bases that differ only in their own entries.
    fn merge(&self, other: &Self) -> Option<Self> {
        let common = self.scopes[1].intersection(&other.scopes[1]);
        let has_share = |boards: &BoardSet| common.len() as f64 >= MIN_COMMON_SHARE * boards.len() as f64;
        let any =
            has_share(&other.scopes[0]).then(|| self.scopes[0].union(&other.scopes[0])).filter(has_share)?;
        let base = self.base.intersection(&other.base);
        let can_subtract = |request: &Self| request.base.difference(&base).is_subset(&request.own_dots);
        let lexicons = self.lexicon.as_ref().zip(other.lexicon.as_ref());
        let lexicons = lexicons.filter(|(own, other)| own.id() == other.id());
        (can_subtract(self) && can_subtract(other)).then(|| Self {
            base,
            own_dots: self.own_dots.intersection(&other.own_dots),
            scopes: [any, common],
            lexicon: lexicons.map(|(own, other)| own.truncate_parts(other.parts().len())),
        })
    }
}

impl TransferGroups {
    /// Joins a group whose transfer can also answer a request with these parts of a [`GroupRequest`], or starts one. The
    /// references of the second result count the members of all groups.
    pub fn join_group(
        &mut self,
        (base, own_dots): (DotSet, DotSet),
        (scope, lexicon): (&BoardSet, Option<Lexicon>),
        now_ms: u64,
    ) -> (Arc<TransferGroup>, Arc<()>) {
        let request = GroupRequest { base, own_dots, scopes: [scope.clone(), scope.clone()], lexicon };
        self.open.retain(|(group, _)| group.strong_count() > 0);
        for (group, group_request) in &mut self.open {
            if let Some(merged) = group_request.merge(&request)
                && let Some(group) = group.upgrade()
            {
                *group_request = merged;
                return (group, self.members.clone());
            }
        }
        let (uploads, first_upload_ms, due_view, closed, result) = Default::default();
        let group =
            Arc::new(TransferGroup { start_ms: now_ms, uploads, first_upload_ms, due_view, closed, result });
        self.open.push((Arc::downgrade(&group), request));
        (group, self.members.clone())
    }

    /// Returns the base, the scopes and the lexicon of its [`GroupRequest`]. Later requests form another group, since they
    /// must get what has arrived by then.
    pub fn close_group(&mut self, group: &Arc<TransferGroup>) -> (DotSet, [BoardSet; 2], Option<Lexicon>) {
        let remove_group = || {
            let index = self.open.iter().position(|(open, _)| open.as_ptr() == Arc::as_ptr(group));
            self.open.swap_remove(index.expect("a group is open until it is closed")).1
        };
        let GroupRequest { base, scopes, lexicon, .. } = group.closed.get_or_init(remove_group).clone();
        (base, scopes, lexicon)
    }
}

impl TransferGroup {
    /// Returns the later of `view` and the views of earlier calls.
    pub fn advance_due_view(&self, view: Arc<RecentView>) -> Arc<RecentView> {
        let mut due_view = lock(&self.due_view);
        due_view.take_if(|due_view| due_view.visible.is_subset(&view.visible));
        due_view.get_or_insert(view).clone()
    }

    pub fn is_closed(&self) -> bool {
        self.closed.get().is_some()
    }

    /// `None` while another member plans the transfer. If that fails, the result stays empty.
    pub fn try_lock_result(&self) -> Option<MutexGuard<'_, Option<Option<Arc<EncodedTransfer>>>>> {
        match self.result.try_lock() {
            Ok(result) => Some(result),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
