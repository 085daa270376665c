//! The directory of attachments: one file for each, named by its id, and the open requests.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use ridgesync_core::items::{BlobHash, BoardMap};
use ridgesync_core::store::StoreError;
use ridgesync_core::{AttachmentId, AttachmentOffer, AttachmentRequest, AttachmentStore, DeviceId};

use super::directory::load_index;
use super::format::{
    AttachmentFile, AttachmentReader, Damage, Flags, HEADER_LENGTH, compute_id, compute_size,
    generate_addition_id, is_valid_length,
};
use super::generations::Generations;
use super::index::{Download, Entry, Index, Progress};
use super::inventory::Custody;
use super::references::ViewSource;
use super::spool::Spool;
use super::{AttachmentError, AttachmentState, AttachmentStatus, AttachmentUsage, DEFAULT_BUDGET_BYTES};
use crate::clock::Clock;
use crate::files::{create_private_directory, replace_file, sync_parent_directory};
use crate::storage::is_space_error;
use crate::{DeviceInfo, Error, NodeConfig, Result};

pub(crate) const DIRECTORY_NAME: &str = "attachments";
pub(super) const REQUESTS_FILE_NAME: &str = "requests";
pub(super) const PARTIAL_EXTENSION: &str = "part";
pub(super) const TEMPORARY_EXTENSION: &str = "new";

/// The attachments of one device. Every call may block on the disk.
pub(crate) struct Attachments {
    pub(super) directory: PathBuf,
    pub(super) device: DeviceId,
    pub(super) is_archive: bool,
    /// Whether the relay budget is above 0.
    is_relaying: bool,
    pub(super) budget_bytes: Option<u64>,
    pub(super) clock: Arc<Clock>,
    /// This lock and the next are taken before `index`.
    pub(super) generations: Mutex<Generations>,
    /// The boards whose references the index has.
    pub(super) scanned_boards: Mutex<Option<BoardMap>>,
    pub(super) view_source: OnceLock<ViewSource>,
    pub(super) index: Mutex<Index>,
    unsent_count: Arc<AtomicUsize>,
    pub(super) version: AtomicU64,
    /// Has the sessions polled again.
    wake_sessions: Box<dyn Fn() + Send + Sync>,
    /// Takes a number of bytes from an archive's log mirror.
    pub(super) release_space: Box<dyn Fn(u64) + Send + Sync>,
}

impl Attachments {
    /// Reads the header of each file. The directory exists only once there has been an attachment or a request.
    pub(crate) fn load(
        config: &NodeConfig,
        info: &DeviceInfo,
        clock: Arc<Clock>,
        wake_sessions: impl Fn() + Send + Sync + 'static,
        release_space: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let directory = config.data_directory.join(DIRECTORY_NAME);
        let (is_archive, index) = (info.is_archive, load_index(&config.data_directory, info.is_archive));
        let budget_bytes = config.attachment_budget_bytes.or((!is_archive).then_some(DEFAULT_BUDGET_BYTES));
        Self {
            directory,
            is_archive,
            is_relaying: config.relay_budget_bytes > 0,
            budget_bytes,
            clock,
            device: info.device,
            generations: Generations::load(&config.data_directory).into(),
            scanned_boards: Mutex::default(),
            view_source: OnceLock::new(),
            unsent_count: index.unsent_count.clone(),
            index: index.into(),
            version: AtomicU64::new(0),
            wake_sessions: Box::new(wake_sessions),
            release_space: Box::new(release_space),
        }
    }

    /// Precedes the first session. `lineage` changes when the data directory is restored.
    pub(crate) fn start(&self, lineage: u64, view_source: ViewSource) {
        assert!(self.view_source.set(view_source).is_ok(), "a node starts its attachments once");
        if self.is_archive {
            let lost_count = self.index.lock().missing.len();
            self.generations.lock().start_run(self.device, lineage, lost_count, self.clock.now().wall_s);
        }
    }

    /// Whether an attachment that was added here has not left. It does not block.
    pub(crate) fn has_unsent(&self) -> bool {
        self.unsent_count.load(Ordering::Relaxed) > 0
    }

    pub(crate) fn is_archive(&self) -> bool {
        self.is_archive
    }

    pub(crate) fn is_relaying(&self) -> bool {
        self.is_relaying
    }

    /// Returns a reader if the attachment is here and intact. Otherwise it is requested from peers.
    pub(crate) fn open_or_request(&self, hash: BlobHash) -> Result<Option<AttachmentReader>> {
        let id = compute_id(hash);
        self.verify_download(id);
        if let Some(file) = self.open_complete(id).map_err(self.describe_error())? {
            match AttachmentReader::open(file, hash) {
                Ok(reader) => {
                    self.update_flags(&mut self.index.lock(), id, |flags| flags.is_used = true);
                    return Ok(Some(reader));
                }
                Err(damage) => self.record_damage(id, damage),
            }
        }
        let mut index = self.index.lock();
        self.update_flags(&mut index, id, |flags| flags.is_used = true);
        self.insert_own_request(&mut index, id).map(|()| None)
    }

    pub(crate) fn get_status(&self, hash: BlobHash) -> AttachmentStatus {
        let id = compute_id(hash);
        self.catch_up_references();
        // This notices a missing file.
        let _ = self.open_complete(id);
        let index = self.index.lock();
        let is_requested = index.missing.contains_key(&id)
            || index.requests.get(&id).is_some_and(|request| request.hop_count == 0);
        let state =
            match index.get_entry(id).filter(|entry| entry.download.is_none()).map(|entry| entry.flags) {
                None if is_requested => AttachmentState::Requested,
                None => AttachmentState::Absent,
                Some(Flags { is_archived: true, .. }) => AttachmentState::Archived,
                Some(Flags { is_own: true, is_forwarded: false, .. }) => AttachmentState::Saved,
                Some(_) => AttachmentState::Forwarded,
            };
        let length = index.get_entry(id).map(|entry| entry.length);
        let progress = index.get_entry(id).and_then(|entry| Some(entry.download.as_ref()?.progress.clone()));
        let offered_length =
            index.requests.get(&id).and_then(|request| request.offered_length).filter(|_| length.is_none());
        let lacks_room = is_requested && self.lacks_room_for(&index, id);
        let is_withheld = index.get_entry(id).is_some_and(|entry| entry.flags.is_withheld);
        drop(index);
        let stored_length = progress.map(|progress| progress.lock().stored_length).or(length);
        AttachmentStatus {
            state,
            size: length.or(offered_length).map(compute_size),
            lacks_room,
            is_withheld,
            received_bytes: stored_length.map_or(0, compute_size),
        }
    }

    pub(crate) fn get_usage(&self) -> AttachmentUsage {
        self.catch_up_references();
        let index = self.index.lock();
        let count_unarchived = |is_own| {
            index
                .list_unarchived()
                .filter(|(_, entry)| entry.flags.is_own == is_own && !entry.flags.is_withheld)
                .count() as u64
        };
        AttachmentUsage {
            used_bytes: index.used_bytes(),
            budget_bytes: self.budget_bytes,
            unarchived_count: count_unarchived(true),
            undelivered_count: count_unarchived(false),
            requested_count: index.count_requests(true) as u64,
            missing_count: index.missing.len() as u64,
            withheld_count: index.list_withheld().count() as u64,
        }
    }

    /// Ends the request for the attachment, and removes what this device has of it.
    pub(crate) fn remove_attachment(&self, hash: BlobHash, is_forced: bool) -> Result<()> {
        if self.is_archive {
            self.update_references();
        }
        let (id, mut index) = (compute_id(hash), self.index.lock());
        let is_kept = |entry: &Entry| entry.download.is_none() && (entry.is_pinned() || self.is_archive);
        if index.get_entry(id).is_some_and(is_kept) && !is_forced {
            return Err(AttachmentError::OnlyCopy.into());
        }
        self.dismiss_attachment(&mut index, id);
        Ok(())
    }

    /// Removes the file and the request of `id`. The references that an archive shows no longer make it request that.
    pub(super) fn dismiss_attachment(&self, index: &mut Index, id: AttachmentId) {
        let is_referenced = self.is_archive && index.references.contains_key(&id);
        self.remove_files(index, vec![id]);
        index.inventory.set_states(&[id], is_referenced.then_some(Custody::Dismissed));
        index.update_missing(id, None);
        if index.requests.remove(&id).is_some() {
            self.publish_requests(index);
        }
        self.publish_change();
    }

    /// Completes the files that the disk reads again, expires carried requests, and evicts what exceeds the budget or leaves the log
    /// no room.
    pub(crate) fn maintain(&self) {
        self.verify_suspects();
        let downloads = self.index.lock().list_downloads();
        downloads.into_iter().for_each(|id| self.verify_download(id));
        let mut index = self.index.lock();
        if index.expire_requests(self.clock.now().wall_s) || index.has_unsaved_requests {
            self.publish_requests(&mut index);
        }
        if !index.missing.is_empty() {
            index.rotate_missing();
            self.publish_change();
        }
        index.inventory.rewrite_if_needed();
        self.evict_excess(&mut index);
    }

    /// Makes `spool` a complete and durable attachment, in place of what this device had of it.
    pub(crate) fn store_spool(&self, spool: Spool) -> Result<()> {
        let Spool { ref path, id, length, mut flags } = spool;
        let file = open_file(path, id, length).map_err(self.describe_error())?;
        flags.is_archived |= self.is_archive;
        // Staging the same bytes again does not hold back an earlier addition.
        let can_withhold = |index: &Index| {
            !self.is_archive
                && !index.missing.contains_key(&id)
                && index.get_entry(id).is_none_or(|known| known.flags.is_withheld)
        };
        flags.is_withheld &= can_withhold(&self.index.lock());
        file.write_header(flags).and_then(|()| file.file.sync_all()).map_err(self.describe_error())?;
        let mut index = self.index.lock();
        flags.is_withheld &= can_withhold(&index);
        let known = index.remove_entry(id);
        let result =
            self.free_budget(&mut index, HEADER_LENGTH + u64::from(length), flags.is_used).or_else(|error| {
                // A repeated request needs no further room.
                known.as_ref().filter(|known| known.length == length).map(drop).ok_or(error)
            });
        let known_flags = known.as_ref().filter(|known| known.download.is_none()).map(|known| known.flags);
        known.into_iter().for_each(|known| index.insert_entry(id, known));
        result?;
        self.complete_file(&mut index, path, (id, length), flags).map_err(self.describe_error())?;
        if let Some(known) = known_flags {
            self.update_flags(&mut index, id, |flags| {
                flags.is_forwarded = known.is_forwarded || !known.is_own;
                flags.reference_count = known.reference_count;
                if !self.is_archive {
                    flags.merge_archival(known.addition_id, known.is_archived);
                }
            });
        }
        Ok(())
    }

    /// Gives the synced file at `path` its final name.
    pub(super) fn complete_file(
        &self,
        index: &mut Index,
        path: &Path,
        (id, length): (AttachmentId, u32),
        flags: Flags,
    ) -> io::Result<()> {
        let complete_path = self.get_path(id, true);
        fs::rename(path, &complete_path)?;
        sync_parent_directory(&complete_path)?;
        let _ = fs::remove_file(self.get_path(id, false));
        let was_requested = index.requests.contains_key(&id);
        index.insert_entry(id, Entry { length, flags, last_use_s: self.clock.now().wall_s, download: None });
        if flags.is_own || self.is_archive {
            index.inventory.set_states(&[id], Some(Custody::Kept));
        }
        if was_requested {
            self.publish_requests(index)
        } else {
            self.publish_change()
        }
        Ok(())
    }

    /// The flags with which `offer` is stored.
    pub(super) fn describe_download(&self, index: &Index, offer: AttachmentOffer) -> Flags {
        let is_used = index.requests.get(&offer.id).is_some_and(|request| request.hop_count == 0);
        let is_own = !self.is_archive && index.missing.contains_key(&offer.id);
        let offered = Flags {
            is_own,
            is_used: is_own,
            addition_id: offer.addition_id,
            is_archived: offer.is_archived,
            ..Flags::default()
        };
        let known = index.get_entry(offer.id).map_or(offered, |entry| entry.flags);
        let mut flags =
            Flags { is_used: is_used || known.is_used, is_forwarded: true, is_withheld: false, ..known };
        flags.merge_archival(offer.addition_id, offer.is_archived);
        Flags { is_archived: flags.is_archived || self.is_archive, ..flags }
    }

    /// Makes this archive's next bundles confirm the addition of `offer`, unless its copy is incomplete. The caller has verified that.
    pub(crate) fn confirm_addition(&self, offer: AttachmentOffer) {
        let mut index = self.index.lock();
        if !offer.is_archived && index.find_offer(offer.id).is_some() {
            self.update_flags(&mut index, offer.id, |flags| flags.addition_id = offer.addition_id);
        }
    }

    pub(crate) fn generate_renewal_id(&self) -> u64 {
        generate_addition_id(self.clock.now().wall_s, None)
    }

    /// Makes a copy of `id` that is or was archived the unconfirmed addition `addition_id`, since an archive lacks it.
    pub(crate) fn renew_addition(&self, id: AttachmentId, addition_id: u64) {
        let Some(copy) = self.find_offer(id) else { return };
        if self.is_addition_confirmed(AttachmentOffer { addition_id, ..copy }) {
            return;
        }
        let mut index = self.index.lock();
        if index.get_entry(id).is_some_and(|entry| entry.flags.is_archived || entry.flags.is_retained) {
            self.update_flags(&mut index, id, |flags| {
                *flags = Flags {
                    addition_id,
                    is_archived: false,
                    is_forwarded: false,
                    is_retained: true,
                    ..*flags
                }
            });
        }
    }

    /// Gives the request for `offer` its length, which tells why no download starts.
    pub(crate) fn record_offered_length(&self, AttachmentOffer { id, length, .. }: AttachmentOffer) {
        let mut index = self.index.lock();
        if let Some(request) = index.requests.get_mut(&id)
            && is_valid_length(length)
            && request.offered_length.replace(length) != Some(length)
            && self.lacks_room_for(&index, id)
        {
            self.publish_requests(&mut index);
        }
    }

    /// An archived offer for each addition of a complete attachment that is known to be confirmed.
    pub(crate) fn list_confirmed_additions(&self) -> Vec<AttachmentOffer> {
        let index = self.index.lock();
        let earlier = index.confirmations.iter().filter_map(|(id, addition_id)| {
            Some(AttachmentOffer { addition_id, is_archived: true, ..index.find_offer(id)? })
        });
        let copies = index.list_ids().filter_map(|id| index.find_offer(id));
        copies.filter(|copy| copy.is_archived).chain(earlier).collect()
    }

    /// Counts as a use of the attachment if it is used here. The header is not synced, since earlier flags still keep an own addition.
    pub(super) fn update_flags(&self, index: &mut Index, id: AttachmentId, update: impl FnOnce(&mut Flags)) {
        let Some(mut entry) = index.remove_entry(id) else { return };
        let (previous, path) = (entry.flags, self.get_path(id, entry.download.is_none()));
        update(&mut entry.flags);
        entry.last_use_s = self.clock.now().wall_s;
        let (flags, length) = (entry.flags, entry.length);
        index.insert_entry(id, entry);
        if previous.is_archived && flags.addition_id != previous.addition_id {
            index.confirmations.insert(id, previous.addition_id, &self.directory);
        }
        if flags != previous {
            let _ = open_file(&path, id, length).and_then(|file| file.write_header(flags));
            self.publish_change();
        }
    }

    /// `None` unless the attachment is complete.
    pub(super) fn open_complete(&self, id: AttachmentId) -> io::Result<Option<AttachmentFile>> {
        let mut index = self.index.lock();
        let Some(AttachmentOffer { length, .. }) = index.find_offer(id) else { return Ok(None) };
        match File::open(self.get_path(id, true)) {
            Ok(file) => Ok(Some(AttachmentFile { file, id, length })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                tracing::error!("attachment {} is missing", self.get_path(id, true).display());
                index.remove_entry(id);
                index.update_missing(id, Some(self.clock.now().wall_s));
                self.publish_change();
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Turns a complete attachment into a download from `start` on. Its later bytes stay until others overwrite them.
    pub(super) fn record_damage(&self, id: AttachmentId, Damage { start, is_read_error }: Damage) {
        let (mut index, path) = (self.index.lock(), self.get_path(id, true));
        if index.find_offer(id).is_none() || fs::rename(&path, self.get_path(id, false)).is_err() {
            return;
        }
        tracing::error!(
            "attachment {} is damaged at byte {start}, and must come from a peer again",
            path.display()
        );
        let mut entry = index.remove_entry(id).expect("it has an offer");
        let progress =
            Progress { stored_length: start, verified_length: start, has_read_error: is_read_error };
        entry.download = Some(Download { progress: Arc::new(progress.into()), ..Download::default() });
        entry.flags.is_retained = false;
        let is_used = entry.flags.is_used;
        index.insert_entry(id, entry);
        index.update_missing(id, Some(self.clock.now().wall_s));
        if is_used && !index.missing.contains_key(&id) {
            index.insert_request(AttachmentRequest { id, hop_count: 0 }, self.clock.now().wall_s);
        }
        self.publish_requests(&mut index);
    }

    /// Saves the requests, and tells the sessions. After a failure, each maintenance tries again.
    pub(super) fn publish_requests(&self, index: &mut Index) {
        let (path, bytes) = (self.directory.join(REQUESTS_FILE_NAME), postcard::to_stdvec(&index.requests));
        let bytes = bytes.expect("a map has a known length");
        let result = self.create_directory().and_then(|()| replace_file(&path, &bytes));
        index.has_unsaved_requests =
            result.inspect_err(|error| tracing::warn!("cannot write {}: {error}", path.display())).is_err();
        self.publish_change();
    }

    pub(super) fn publish_change(&self) {
        self.version.fetch_add(1, Ordering::Release);
        (self.wake_sessions)();
    }

    pub(super) fn create_directory(&self) -> io::Result<()> {
        match self.directory.is_dir() {
            true => Ok(()),
            false => create_private_directory(&self.directory)
                .and_then(|()| sync_parent_directory(&self.directory)),
        }
    }

    pub(super) fn get_path(&self, id: AttachmentId, is_complete: bool) -> PathBuf {
        self.directory.join(hex::encode(id.0)).with_extension(if is_complete {
            ""
        } else {
            PARTIAL_EXTENSION
        })
    }

    /// Returns a `map_err` argument.
    pub(super) fn describe_error(&self) -> impl Fn(io::Error) -> Error {
        |error| match is_space_error(&error) {
            true => StoreError::Full.into(),
            false => StoreError::Io(format!("{}: {error}", self.directory.display())).into(),
        }
    }

    /// The inventory changes first, so that no crash makes a removed file count as lost.
    pub(super) fn remove_files(&self, index: &mut Index, ids: Vec<AttachmentId>) {
        // An archive evicts only downloads, and still needs their attachments.
        if !self.is_archive {
            index.inventory.set_states(&ids, None);
        }
        for id in ids {
            if let Some(entry) = index.remove_entry(id) {
                let _ = fs::remove_file(self.get_path(id, entry.download.is_none()));
                index.update_missing(id, None);
                self.publish_change();
            }
        }
    }
}

pub(super) fn open_file(path: &Path, id: AttachmentId, length: u32) -> io::Result<AttachmentFile> {
    Ok(AttachmentFile { file: OpenOptions::new().read(true).write(true).open(path)?, id, length })
}
