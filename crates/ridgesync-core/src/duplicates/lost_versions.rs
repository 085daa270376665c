//! The report of [lost versions](crate::items::VersionSearch). Boards exclude them as they do the versions of a void copy.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ItemWrite, MAX_LISTED_ID_COUNT, RequestCopy, WriteKind, shorten_writes};
use crate::items::ItemKey;
use crate::types::serialization::compute_hash;
use crate::{BoardId, DeviceId, Dot, DotRange, DotSet, Stamp, WriterId};

/// Versions that moves or repairs have copied from written-off entries.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostVersions {
    /// Those of the reporting device. A device that lacks one can still show the original, so it ignores the report.
    write_offs: Vec<DotRange>,
    writes: Vec<ItemWrite>,
}

impl LostVersions {
    /// A report of more versions omits the ids of their tasks.
    pub(crate) const MAX_NAMED_COUNT: usize = MAX_LISTED_ID_COUNT;

    /// `find_versions` calls its argument with a board, the key of a task that has a slot there, and a lost stamp of that task.
    pub(crate) fn new(
        write_offs: &DotSet,
        find_versions: impl FnOnce(&mut dyn FnMut(BoardId, ItemKey<'_>, Stamp)),
    ) -> Self {
        let mut writes = BTreeSet::new();
        find_versions(&mut |board, ItemKey { id, birth }, stamp| {
            let board = birth.board().unwrap_or(board);
            writes.insert(ItemWrite { board, id: Some(id.to_vec()), birth, stamp, kind: WriteKind::Other });
        });
        let mut writes = Vec::from_iter(writes);
        shorten_writes(&mut writes);
        Self { write_offs: write_offs.ranges().collect(), writes }
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.write_offs.iter().all(|range| range.is_valid())
    }

    /// Whether it takes effect on a device with `write_offs`.
    pub(crate) fn is_effective(&self, write_offs: &DotSet) -> bool {
        DotSet::from_iter(self.write_offs.iter().copied()).is_subset(write_offs)
    }

    /// The void copy that stands for the written-off entries. No entry has its dot, which is equal for equal reports.
    pub(super) fn to_copy(&self) -> RequestCopy {
        let hash = compute_hash(self);
        RequestCopy {
            dot: Dot::new(WriterId::from_run(DeviceId::MAX, hash), 1),
            stamp: self.writes.iter().map(|write| write.stamp).min().unwrap_or_default(),
            writes: self.writes.clone(),
            ..RequestCopy::default()
        }
    }
}
