//! Joins boards by name, on a device that may not have heard of them yet.

use ridgesync_core::{BoardId, BoardInfo};

use super::Node;
use crate::text::fold_name;
use crate::{Error, Result, SyncOptions, SyncReport};

impl Node {
    /// Joins the boards with the names or ids `references`, and meets the device at `address` to download them.
    ///
    /// If a name is unknown here, a session that downloads the peer's board names comes first, and the report
    /// counts both. If a name then matches no board or several, no board is joined.
    pub async fn sync_and_join(
        &self,
        address: &str,
        references: &[String],
        options: SyncOptions,
    ) -> Result<SyncReport> {
        let mut lookup = None;
        if self.resolve_boards(references).is_err() {
            let options = SyncOptions { relay: false, names: true, live: false, ..options };
            let report = self.sync_without_progress(address, options).await?;
            if !report.complete {
                return Ok(report);
            }
            lookup = Some(report);
        }
        if !references.is_empty() {
            self.change_replica_set(self.resolve_boards(references)?, Vec::new()).await?;
        }
        let report = self.sync_without_progress(address, options).await?;
        Ok(lookup.iter().fold(report, SyncReport::add_earlier_session))
    }

    fn resolve_boards(&self, references: &[String]) -> Result<Vec<BoardId>> {
        let boards = if references.is_empty() { Vec::new() } else { self.view().list_boards() };
        let keys: Vec<_> = boards.iter().map(|board| board.name.as_deref().map(fold_name)).collect();
        let resolve_board = |(index, reference): (usize, &String)| {
            let key = Some(fold_name(reference));
            let matches: Vec<&BoardInfo> = boards
                .iter()
                .zip(&keys)
                .filter(|(_, other)| **other == key)
                .map(|(board, _)| board)
                .collect();
            let problem = match (matches.as_slice(), reference.parse()) {
                (&[board], _) => return Ok(board.id),
                ([], Ok(id)) => return Ok(id),
                ([], Err(_)) => "neither this device nor the peer knows a board with that name".to_owned(),
                (several, _) => {
                    let ids: Vec<_> = several.iter().map(|board| board.id.to_string()).collect();
                    format!("several boards have that name, so give one of the ids {}", ids.join(", "))
                }
            };
            Err(Error::InvalidArgument(format!("join[{index}] is {reference:?}: {problem}")))
        };
        references.iter().enumerate().map(resolve_board).collect()
    }
}

impl SyncReport {
    fn add_earlier_session(mut self, earlier: &Self) -> Self {
        self.bytes_sent += earlier.bytes_sent;
        self.bytes_received += earlier.bytes_received;
        self.entries_sent += earlier.entries_sent;
        self.entries_received += earlier.entries_received;
        self.operation_bytes_sent += earlier.operation_bytes_sent;
        self.duration_ms += earlier.duration_ms;
        self.current_after_ms = self.current_after_ms.map(|duration_ms| duration_ms + earlier.duration_ms);
        self.current_after_bytes = self
            .current_after_bytes
            .map(|byte_count| byte_count + earlier.bytes_sent + earlier.bytes_received);
        self
    }
}
