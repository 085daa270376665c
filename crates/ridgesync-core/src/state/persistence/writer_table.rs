//! Keeps the sets of the state on one writer table, which grows with the cuts.

use crate::DotSet;
use crate::dot_set::{TableExtension, WriterTable};
use crate::state::State;
use crate::store::{StoreError, describe_damage};

impl State {
    /// The finished writers of the latest cuts, once there are enough of them to replace the table.
    pub fn find_table_extension(&self) -> Option<TableExtension> {
        let latest_known = self.remote.cuts().last().map(|known| &known.cut);
        let cuts = latest_known.into_iter().chain([self.archived(), self.visible()]).map(|cut| &**cut);
        cuts.chain([self.remote.dots()]).find_map(|dots| self.persistence.writer_table().find_extension(dots))
    }

    /// Extends the table without events, in a state whose first save point is still to be written.
    pub fn complete_writer_table(&mut self) -> Result<(), StoreError> {
        while let Some(extension) = self.find_table_extension() {
            self.extend_writer_table(extension)?;
        }
        Ok(())
    }

    /// Takes `table`, which has `extensions` and which the sets of a converted save point already use.
    pub fn adopt_writer_table(&mut self, table: WriterTable, extensions: Vec<TableExtension>) {
        self.persistence.table.writers = table;
        self.persistence.table.unsaved_extensions = extensions.into();
    }

    /// Replaces the table, and converts the sets so that the old one is freed.
    pub(super) fn extend_writer_table(&mut self, extension: TableExtension) -> Result<(), StoreError> {
        let table = self
            .persistence
            .writer_table()
            .extend(std::slice::from_ref(&extension))
            .map_err(describe_damage)?;
        self.visit_sets(&mut |set| set.use_table(&table));
        self.persistence.table.writers = table;
        self.persistence.table.unsaved_extensions.push_back(extension);
        Ok(())
    }

    /// Visits the sets that can have a range for each writer. `visit` may only replace a set by an equal one. A set that is
    /// left out here stays correct, but keeps an old table alive.
    pub(in crate::state) fn visit_sets(&mut self, visit: &mut impl FnMut(&mut DotSet)) {
        self.visibility.visit_sets(visit);
        self.custody.visit_sets(visit);
        self.replacements.visit_sets(visit);
        self.retention.visit_sets(visit);
        self.log.visit_sets(visit);
        self.freshness.visit_sets(visit);
        self.remote.visit_sets(visit);
        self.snapshots.visit_sets(visit);
    }
}
