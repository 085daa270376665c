//! The log as a query reads it. The query ends once its caller has gone, or its node is stopping.

use ridgesync_core::store::{StoreError, StoreReader, Table};
use ridgesync_core::{Dot, DotRange, DotSet, EntryRef, View};
use tokio_util::sync::CancellationToken;

/// The dots that a scan covers between two checks of the token.
const CHECK_DOT_COUNT: u32 = 4096;

/// A reader that omits what the boards of `view` exclude, and whose scans fail once `cancellation` is cancelled.
pub(crate) struct QueryReader<'a> {
    pub view: &'a View,
    pub reader: &'a (dyn StoreReader + Sync),
    pub cancellation: &'a CancellationToken,
}

impl StoreReader for QueryReader<'_> {
    fn scan_entries(
        &self,
        ranges: &[DotRange],
        visit: &mut dyn FnMut(EntryRef<'_>),
    ) -> Result<(), StoreError> {
        let dots = DotSet::from_iter(ranges.iter().copied());
        dots.split_ranges(Dot::default(), CHECK_DOT_COUNT).try_for_each(|ranges| {
            if self.cancellation.is_cancelled() {
                return Err(StoreError::Io("the query is cancelled".to_owned()));
            }
            self.reader.scan_entries(&ranges, &mut |entry| match self.view.filter_entry(entry) {
                Some(filtered) => visit(filtered.as_ref()),
                None => visit(entry),
            })
        })
    }

    fn get_value(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.reader.get_value(table, key)
    }

    fn get_removal_count(&self) -> u64 {
        self.reader.get_removal_count()
    }
}
