//! Access groups, and the statements that define them.

use std::sync::Arc;
use std::time::Duration;

use ridgesync_core::{BoardId, SignedNotice};

use super::{Network, Node};
use crate::restricted::{self, BoardAccess, WriteGuard};
use crate::{AccessGroup, Result};

/// The decrypted boards keep the stored ones of their last view in memory for about this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

impl Node {
    /// Like [`Node::create_board_once`]. With `access_group`, only the devices with its grant can read and write the board.
    pub async fn create_board_in_group(
        &self,
        name: impl Into<String>,
        access_group: Option<String>,
        request_id: Option<String>,
    ) -> Result<BoardId> {
        let (name, access) = (name.into(), self.0.access.clone());
        let write = self.writer().write_once(request_id.clone(), move |mut context| {
            let name = WriteGuard::new(&access, context.replica, request_id.as_deref())?
                .seal_first_name(&name, access_group.as_deref())?;
            let board = context.replica.create_board_once(&name, request_id.as_deref())?;
            context.schedule_advance();
            Ok(board)
        });
        write.await
    }

    /// The access groups that this device knows of, ascending by name.
    pub fn list_access_groups(&self) -> Vec<AccessGroup> {
        restricted::list_access_groups(self.get_stored_view().get_statements().iter(), self.info().device)
    }

    /// The signed grants and withdrawals that have reached this device, for [`grant_access`](crate::grant_access).
    pub fn list_statements(&self) -> Vec<SignedNotice> {
        self.get_stored_view()
            .get_statements()
            .iter()
            .filter(|signed| signed.notice.is_order())
            .cloned()
            .collect()
    }
}

/// Moves the decrypted boards on while no client reads.
pub(super) async fn refresh_decrypted_boards(network: Arc<Network>, access: Arc<BoardAccess>) {
    let mut states = network.host.writer.publisher.watch_states();
    while states.changed().await.is_ok() {
        let view = states.borrow_and_update().view.clone();
        if restricted::needs_board_cache(&view) {
            let access = access.clone();
            let _ = network.host.tasks.spawn_blocking(move || drop(access.present_view(view))).await;
        } else {
            drop(view);
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}
