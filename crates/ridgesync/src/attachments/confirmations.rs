//! The confirmed additions that copies no longer carry. A copy has one `addition_id`, so without these the authors of equal bytes
//! would replace each other's confirmation on a relay before it arrives.

use std::collections::VecDeque;
use std::fs;
use std::path::Path;

use ridgesync_core::{AttachmentId, AttachmentOffer};

use crate::files::replace_file;

const FILE_NAME: &str = "confirmations";

/// The oldest beyond this count is dropped, and its addition needs another confirmation.
const MAX_CONFIRMATION_COUNT: usize = 1_024;

/// Pairs of an attachment and an `addition_id`, the oldest first.
#[derive(Default)]
pub(super) struct Confirmations(VecDeque<(AttachmentId, u64)>);

impl Confirmations {
    /// Empty if the file in `directory` is missing or damaged.
    pub fn load(directory: &Path) -> Self {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        let intact = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum);
        Self(intact.and_then(|(content, _)| postcard::from_bytes(content).ok()).unwrap_or_default())
    }

    pub fn contains(&self, offer: AttachmentOffer) -> bool {
        self.0.contains(&(offer.id, offer.addition_id))
    }

    pub fn iter(&self) -> impl Iterator<Item = (AttachmentId, u64)> {
        self.0.iter().copied()
    }

    /// Adds a confirmation, and saves all in `directory`. On a full disk they last only for this run.
    pub fn insert(&mut self, id: AttachmentId, addition_id: u64, directory: &Path) {
        if self.0.contains(&(id, addition_id)) {
            return;
        }
        self.0.push_back((id, addition_id));
        if self.0.len() > MAX_CONFIRMATION_COUNT {
            self.0.pop_front();
        }
        self.save(directory);
    }

    pub fn clear(&mut self, directory: &Path) {
        if !std::mem::take(&mut self.0).is_empty() {
            self.save(directory);
        }
    }

    fn save(&self, directory: &Path) {
        let mut bytes = postcard::to_stdvec(&self.0).expect("a list has a known length");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let path = directory.join(FILE_NAME);
        if let Err(error) = replace_file(&path, &bytes) {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }
}
