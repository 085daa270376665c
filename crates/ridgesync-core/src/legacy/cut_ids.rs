//! The id of a snapshot's cut is a hash of its stored form, so it changes with the format.

use foldhash::HashMap;
use imbl::OrdMap;

use crate::state::SnapshotCut;
use crate::store::{StoreError, describe_damage};

/// The present id for the stored id of each snapshot cut.
pub(super) struct SnapshotCutIds {
    ids: HashMap<u64, u64>,
    compute_stored_id: fn(&SnapshotCut) -> u64,
}

impl SnapshotCutIds {
    pub fn new(compute_stored_id: fn(&SnapshotCut) -> u64) -> Self {
        Self { ids: HashMap::default(), compute_stored_id }
    }

    /// Adds the converted `snapshot_cut` of a save point to `cuts`.
    pub fn insert_snapshot_cut(
        &mut self,
        stored_id: u64,
        snapshot_cut: SnapshotCut,
        cuts: &mut OrdMap<u64, SnapshotCut>,
    ) {
        self.ids.insert(stored_id, snapshot_cut.compute_id());
        cuts.insert(snapshot_cut.compute_id(), snapshot_cut);
    }

    /// `cuts` has the snapshot cut, which replaying a leave can have created without an event. One stored id can then have
    /// two present ids, of which either can have been dropped. Fails if the replay gave that snapshot cut a later stamp.
    pub fn convert_id(&mut self, stored_id: u64, cuts: &OrdMap<u64, SnapshotCut>) -> Result<u64, StoreError> {
        if !self.ids.get(&stored_id).is_some_and(|id| cuts.contains_key(id)) {
            let snapshot_cuts = cuts.iter();
            self.ids = snapshot_cuts
                .map(|(id, snapshot_cut)| ((self.compute_stored_id)(snapshot_cut), *id))
                .collect();
        }
        let id = self.ids.get(&stored_id).copied();
        id.ok_or_else(|| describe_damage(format!("a snapshot has the unknown cut_id {stored_id}")))
    }
}
