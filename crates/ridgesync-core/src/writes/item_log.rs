//! What a log has of one item that a retry has written.

use std::collections::{BTreeMap, BTreeSet};

use super::{WriteTarget, WrittenValue};
use crate::items::{Birth, Effect, SliceOperation};
use crate::serialization::serialize;
use crate::{BoardId, Dot, EntryRef, Stamp};

/// A version that an entry writes, carries or lists.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LoggedVersion {
    pub stamp: Stamp,
    /// The dot and the stamp of the entry, if that writes the version.
    pub entry: Option<(Dot, Stamp)>,
    /// `None` for an absent field.
    pub value: Option<WrittenValue>,
    board: BoardId,
}

#[derive(Debug, Default)]
pub(super) struct ItemLog {
    /// The versions of the location (`None`) and of the fields that retries have written.
    pub versions: BTreeMap<Option<Vec<u8>>, BTreeSet<LoggedVersion>>,
    create_count: usize,
    has_moved: bool,
    has_incarnation: bool,
}

impl ItemLog {
    /// Adds `operation`, from the slice on `board` of `entry`.
    pub fn add_operation(&mut self, entry: EntryRef<'_>, board: BoardId, operation: &SliceOperation<'_>) {
        self.create_count += usize::from(matches!(operation.effect, Effect::Create { .. }));
        self.has_moved |= matches!(operation.effect, Effect::MoveIn { .. } | Effect::MoveOut { .. });
        self.has_incarnation |= operation.incarnation != Stamp(0);
        let written_stamp = operation.get_stamp(entry.stamp);
        let fields = operation.list_registers(board, written_stamp).map(|register| {
            let value = register.value.map(|value| WrittenValue::Field(serialize(&value)));
            (Some(register.name.to_vec()), register.stamp, value)
        });
        let locations = (operation.list_locations(board, written_stamp).into_iter())
            .map(|key| (None, key.stamp, Some(WrittenValue::Location(key.board))));
        for (field, stamp, value) in fields.chain(locations) {
            let entry = (stamp == written_stamp && value.is_some() && !operation.is_departure(board))
                .then_some((entry.dot, entry.stamp));
            if let Some(versions) = self.versions.get_mut(&field) {
                versions.insert(LoggedVersion { stamp, entry, value, board });
            }
        }
    }

    /// Whether [`ItemLog::list_versions`] has exactly the versions of `target`. Without a birth, that needs an id that
    /// was created once, or whose items have stayed on their boards.
    pub fn identifies_item(&self, target: &WriteTarget) -> bool {
        target.birth != Birth::Unknown
            || (!self.has_incarnation && (self.create_count == 1 || !self.has_moved))
    }

    /// The versions of `target`, ascending by stamp.
    pub fn list_versions(
        &self,
        target: &WriteTarget,
    ) -> impl DoubleEndedIterator<Item = &LoggedVersion> + use<'_> {
        let board = target.board.filter(|_| !self.has_moved);
        self.versions[&target.field].iter().filter(move |version| board.is_none_or(|id| id == version.board))
    }
}

impl LoggedVersion {
    /// `target` as the slice with this version names it.
    pub fn qualify_target(&self, target: &WriteTarget) -> WriteTarget {
        WriteTarget::new(self.board, target.get_key(), target.field.as_deref())
    }
}
