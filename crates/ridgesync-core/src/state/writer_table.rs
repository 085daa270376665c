//! Keeps the sets of the state on one writer table, which grows with the cuts.

use super::State;
use crate::DotSet;
use crate::dot_set::TableExtension;
use crate::store::{StoreError, describe_damage};

impl State {
    /// The finished writers of the latest cuts, once there are enough of them to replace the table.
    pub fn find_table_extension(&self) -> Option<TableExtension> {
        let latest_known = self.known_cuts.last().map(|known| &known.cut);
        let cuts = latest_known.into_iter().chain([&self.archived, &self.visible]).map(|cut| &**cut);
        cuts.chain([&self.known_dots]).find_map(|dots| self.volatile.writer_table.find_extension(dots))
    }

    /// Replaces the table, and converts the sets so that the old one is freed.
    pub fn extend_writer_table(&mut self, extension: TableExtension) -> Result<(), StoreError> {
        let table =
            self.volatile.writer_table.extend(std::slice::from_ref(&extension)).map_err(describe_damage)?;
        self.visit_sets(|set| set.use_table(&table));
        self.volatile.writer_table = table;
        self.volatile.unsaved_table_extensions.push_back(extension);
        Ok(())
    }

    /// Visits the sets that can have a range for each writer. A set that is left out here stays correct, but keeps
    /// an old table alive.
    pub fn visit_sets(&mut self, mut visit: impl FnMut(&mut DotSet)) {
        [
            &mut self.visible,
            &mut self.archived,
            self.replacements.get_min_cut_mut(),
            &mut self.expired,
            &mut self.relay_floor,
            &mut self.archive_expired,
            &mut self.added.cut_before_lowering,
            &mut self.added.lag_cut,
            &mut self.added.trimmed_cut,
            &mut self.volatile.walked_cut,
        ]
        .into_iter()
        .chain(self.retention_checkpoints.iter_mut().map(|(_, cut)| cut))
        .for_each(|cut| cut.replace_by_equal(&mut visit));
        [&mut self.whole, &mut self.pinned_dots, &mut self.known_dots, &mut self.volatile.removed]
            .into_iter()
            .chain(self.ages.iter_mut().map(|(_, cut)| cut))
            .chain([&mut self.added.foreign_writes.dots, &mut self.added.archived_bounds.cut])
            .chain(self.coverage.list_sets_mut())
            .for_each(&mut visit);
        for known in &mut self.known_cuts {
            known.cut.replace_by_equal(&mut visit);
            known.summary.iter_mut().for_each(|summary| visit(&mut summary.dominated));
        }
        for (id, mut origin) in self.snapshots.origins.clone() {
            origin.cut.replace_by_equal(&mut visit);
            self.snapshots.origins.insert(id, origin);
        }
    }
}
