//! The id of a snapshot's origin is a hash of its stored form, so it changes with the format.

use foldhash::HashMap;

use crate::state::{Origin, Snapshots};
use crate::store::{StoreError, describe_damage};

/// The present id for the stored id of each origin.
pub(super) struct OriginIds {
    ids: HashMap<u64, u64>,
    compute_stored_id: fn(&Origin) -> u64,
}

impl OriginIds {
    pub fn new(compute_stored_id: fn(&Origin) -> u64) -> Self {
        Self { ids: HashMap::default(), compute_stored_id }
    }

    /// Adds the converted `origin` of a save point to `snapshots`.
    pub fn insert_origin(&mut self, stored_id: u64, origin: Origin, snapshots: &mut Snapshots) {
        self.ids.insert(stored_id, origin.compute_id());
        snapshots.origins.insert(origin.compute_id(), origin);
    }

    /// `snapshots` has the origin, which replaying a leave can have created without an event. One stored id can then have
    /// two present ids, of which either can have been dropped. Fails if the replay gave that origin a later stamp.
    pub fn convert_id(&mut self, stored_id: u64, snapshots: &Snapshots) -> Result<u64, StoreError> {
        if !self.ids.get(&stored_id).is_some_and(|id| snapshots.origins.contains_key(id)) {
            let origins = snapshots.origins.iter();
            self.ids = origins.map(|(id, origin)| ((self.compute_stored_id)(origin), *id)).collect();
        }
        let id = self.ids.get(&stored_id).copied();
        id.ok_or_else(|| describe_damage(format!("a snapshot has the unknown origin_id {stored_id}")))
    }
}
