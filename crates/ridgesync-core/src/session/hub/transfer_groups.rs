//! The requests of a device's sessions that wait for a planner, grouped by what they ask for.

use std::sync::{Arc, Mutex, MutexGuard, TryLockError, Weak};

use crate::codec::Lexicon;
use crate::session::wire::{Frame, Transfer};
use crate::{BoardSet, DotSet};

/// All members of a group have at least this share of the boards that any has. The others cost each of them bytes.
const MIN_COMMON_SHARE: f64 = 2.0 / 3.0;

/// The groups that are not being planned yet.
#[derive(Debug, Default)]
pub struct TransferGroups(Vec<OpenGroup>);

#[derive(Debug)]
struct OpenGroup {
    group: Weak<TransferGroup>,
    base_hash: u128,
    /// The boards of any member, and those of all.
    scopes: [BoardSet; 2],
    /// The parts that all members have.
    lexicon: Option<Lexicon>,
}

/// Each member holds one reference.
#[derive(Debug)]
pub struct TransferGroup {
    /// A cut that each member shows.
    pub base: DotSet,
    /// When the first member began to wait.
    pub start_ms: u64,
    /// Each member whose own entries are not applied yet holds one reference.
    pub uploads: Arc<()>,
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

impl TransferGroups {
    /// Joins a group with the same `base`, whose hash is `base_hash`, and about the same `scope`, or starts one.
    pub fn join_group(
        &mut self,
        (base, base_hash): (DotSet, u128),
        (scope, lexicon): (&BoardSet, Option<Lexicon>),
        now_ms: u64,
    ) -> Arc<TransferGroup> {
        self.0.retain(|open| open.group.strong_count() > 0);
        for open in self.0.iter_mut().filter(|open| open.base_hash == base_hash) {
            let common = open.scopes[1].intersection(scope);
            let has_share = |boards: &BoardSet| common.len() as f64 >= MIN_COMMON_SHARE * boards.len() as f64;
            if has_share(scope)
                && let any = open.scopes[0].union(scope)
                && has_share(&any)
                && let Some(group) = open.group.upgrade()
            {
                open.scopes = [any, common];
                let lexicons = open.lexicon.take().zip(lexicon).filter(|(own, other)| own.id() == other.id());
                open.lexicon = lexicons.map(|(own, other)| own.truncate_parts(other.parts().len()));
                return group;
            }
        }
        let group = Arc::new(TransferGroup {
            base,
            start_ms: now_ms,
            uploads: Arc::default(),
            result: Mutex::default(),
        });
        self.0.push(OpenGroup {
            group: Arc::downgrade(&group),
            base_hash,
            scopes: [scope.clone(), scope.clone()],
            lexicon,
        });
        group
    }

    /// Returns the boards of any member and those of all, with their common lexicon, unless `group` is closed already. Later requests form another
    /// group, since they must get what has arrived by then.
    pub fn close_group(&mut self, group: &Arc<TransferGroup>) -> Option<([BoardSet; 2], Option<Lexicon>)> {
        let index = self.0.iter().position(|open| open.group.as_ptr() == Arc::as_ptr(group))?;
        let OpenGroup { scopes, lexicon, .. } = self.0.swap_remove(index);
        Some((scopes, lexicon))
    }
}

impl TransferGroup {
    /// `None` while another member plans the transfer. If that fails, the result stays empty.
    pub fn try_lock_result(&self) -> Option<MutexGuard<'_, Option<Option<Arc<EncodedTransfer>>>>> {
        match self.result.try_lock() {
            Ok(result) => Some(result),
            Err(TryLockError::Poisoned(error)) => Some(error.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}
