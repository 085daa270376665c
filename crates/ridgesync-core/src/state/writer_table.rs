//! Keeps the sets of the state on one writer table, which grows with the cuts.

use super::State;
use crate::DotSet;
use crate::dot_set::TableExtension;
use crate::store::{StoreError, describe_damage};

impl State {
    /// The finished writers of the latest cuts, once there are enough of them to replace the table.
    pub fn find_table_extension(&self) -> Option<TableExtension> {
        let latest_known = self.known_cuts.last().map(|known| &known.cut);
        let mut cuts = latest_known.into_iter().chain([&self.archived, &self.visible, &self.known_dots]);
        cuts.find_map(|cut| self.volatile.writer_table.find_extension(cut))
    }

    /// Replaces the table, and converts the sets so that the old one is freed.
    pub fn extend_writer_table(&mut self, extension: TableExtension) -> Result<(), StoreError> {
        let table =
            self.volatile.writer_table.extend(std::slice::from_ref(&extension)).map_err(describe_damage)?;
        self.visit_sets(|set| *set = set.convert_to(&table).into_owned());
        self.volatile.writer_table = table;
        self.volatile.unsaved_table_extensions.push_back(extension);
        Ok(())
    }

    /// Visits the sets that can have a range for each writer. A set that is left out here stays correct, but keeps
    /// an old table alive.
    pub fn visit_sets(&mut self, mut visit: impl FnMut(&mut DotSet)) {
        let Self { visible, archived, whole, adopted, stale_until, expired, relay_floor, volatile, .. } =
            self;
        [visible, archived, whole, adopted, stale_until, expired, relay_floor, &mut volatile.removed]
            .into_iter()
            .chain(self.milestones.iter_mut().map(|(_, cut)| cut))
            .chain(self.ages.iter_mut().map(|(_, cut)| cut))
            .chain([&mut self.known_dots])
            .chain(self.coverage.list_sets_mut())
            .for_each(&mut visit);
        for known in &mut self.known_cuts {
            visit(&mut known.cut);
            known.summary.iter_mut().for_each(|summary| visit(&mut summary.dominated));
        }
        for (id, mut origin) in self.snapshots.origins.clone() {
            visit(&mut origin.cut);
            self.snapshots.origins.insert(id, origin);
        }
    }
}
