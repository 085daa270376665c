//! The directory of attachments: one file for each, named by its id, and the open requests.

use std::ffi::OsString;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use ridgesync_core::items::BlobHash;
use ridgesync_core::store::StoreError;
use ridgesync_core::{AttachmentId, AttachmentOffer, AttachmentRequest, AttachmentStore};

use super::confirmations::Confirmations;
use super::format::{
    AttachmentFile, AttachmentReader, Damage, Flags, HEADER_LENGTH, compute_id, compute_size,
    generate_addition_id, is_valid_length, read_header,
};
use super::index::{Download, Entry, Index, Progress};
use super::spool::Spool;
use super::{AttachmentError, AttachmentState, AttachmentStatus, AttachmentUsage, DEFAULT_BUDGET_BYTES};
use crate::clock::Clock;
use crate::files::{create_private_directory, measure_file_system, replace_file, sync_parent_directory};
use crate::storage::is_space_error;
use crate::{Error, NodeConfig, Result};

pub(crate) const DIRECTORY_NAME: &str = "attachments";
const REQUESTS_FILE_NAME: &str = "requests";
const PARTIAL_EXTENSION: &str = "part";
pub(super) const TEMPORARY_EXTENSION: &str = "new";

/// Attachments leave this much of the disk to the log, or a twentieth of it if that is less.
const MAX_RESERVED_BYTES: u64 = 256 << 20;
const RESERVE_DIVISOR: u64 = 20;

/// The attachments of one device. Every call may block on the disk.
pub(crate) struct Attachments {
    pub(super) directory: PathBuf,
    pub(super) is_archive: bool,
    /// Whether the relay budget is above 0.
    is_relaying: bool,
    budget_bytes: Option<u64>,
    pub(super) clock: Arc<Clock>,
    pub(super) index: Mutex<Index>,
    pub(super) version: AtomicU64,
    /// Has the sessions polled again.
    wake_sessions: Box<dyn Fn() + Send + Sync>,
    /// Takes a number of bytes from an archive's log mirror.
    release_space: Box<dyn Fn(u64) + Send + Sync>,
}

impl Attachments {
    /// Reads the header of each file. The directory exists only once there has been an attachment or a request.
    pub(crate) fn load(
        config: &NodeConfig,
        is_archive: bool,
        clock: Arc<Clock>,
        wake_sessions: impl Fn() + Send + Sync + 'static,
        release_space: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let directory = config.data_directory.join(DIRECTORY_NAME);
        let mut index = Index::new(is_archive);
        let requests = fs::read(directory.join(REQUESTS_FILE_NAME)).unwrap_or_default();
        index.requests = postcard::from_bytes(&requests).unwrap_or_default();
        index.confirmations = Confirmations::load(&directory);
        for path in fs::read_dir(&directory).into_iter().flatten().flatten().map(|file| file.path()) {
            match load_entry(&path, is_archive) {
                Ok(Some((id, entry))) if index.find_offer(id).is_none() => index.insert_entry(id, entry),
                // A temporary file, or a part that is of no use.
                Ok(_) if path.extension().is_some() => _ = fs::remove_file(&path),
                Ok(_) => {}
                Err(error) => tracing::error!("cannot read {}: {error}", path.display()),
            }
        }
        let budget_bytes = config.attachment_budget_bytes.or((!is_archive).then_some(DEFAULT_BUDGET_BYTES));
        let (index, version) = (index.into(), AtomicU64::new(0));
        Self {
            directory,
            is_archive,
            is_relaying: config.relay_budget_bytes > 0,
            budget_bytes,
            clock,
            index,
            version,
            wake_sessions: Box::new(wake_sessions),
            release_space: Box::new(release_space),
        }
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
        if index.insert_request(AttachmentRequest { id, hop_count: 0 }, self.clock.now().wall_s) {
            self.publish_requests(&index);
        }
        Ok(None)
    }

    pub(crate) fn get_status(&self, hash: BlobHash) -> AttachmentStatus {
        let (id, index) = (compute_id(hash), self.index.lock());
        let is_requested = index.requests.get(&id).is_some_and(|request| request.hop_count == 0);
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
        let lacks_room = offered_length.is_some_and(|length| !self.has_room(&index, length));
        drop(index);
        let stored_length = progress.map(|progress| progress.lock().stored_length).or(length);
        AttachmentStatus {
            state,
            size: length.or(offered_length).map(compute_size),
            lacks_room,
            received_bytes: stored_length.map_or(0, compute_size),
        }
    }

    pub(crate) fn get_usage(&self) -> AttachmentUsage {
        let index = self.index.lock();
        let count_unarchived =
            |is_own| index.list_unarchived().filter(|(_, entry)| entry.flags.is_own == is_own).count() as u64;
        AttachmentUsage {
            used_bytes: index.used_bytes(),
            budget_bytes: self.budget_bytes,
            unarchived_count: count_unarchived(true),
            undelivered_count: count_unarchived(false),
            requested_count: index.requests.values().filter(|request| request.hop_count == 0).count() as u64,
        }
    }

    /// Ends the request for the attachment, and removes what this device has of it.
    pub(crate) fn remove_attachment(&self, hash: BlobHash, is_forced: bool) -> Result<()> {
        let (id, mut index) = (compute_id(hash), self.index.lock());
        let is_kept = |entry: &Entry| entry.download.is_none() && (entry.is_pinned() || self.is_archive);
        if index.get_entry(id).is_some_and(is_kept) && !is_forced {
            return Err(AttachmentError::OnlyCopy.into());
        }
        self.remove_files(&mut index, vec![id]);
        if index.requests.remove(&id).is_some() {
            self.publish_requests(&index);
        }
        Ok(())
    }

    /// Completes the files that the disk reads again, expires carried requests, and evicts what exceeds the budget or leaves the log
    /// no room.
    pub(crate) fn maintain(&self) {
        let downloads = self.index.lock().list_downloads();
        downloads.into_iter().for_each(|id| self.verify_download(id));
        let mut index = self.index.lock();
        if index.expire_requests(self.clock.now().wall_s) {
            self.publish_requests(&index);
        }
        if index.used_bytes() > 0 {
            let budget_bytes = self.budget_bytes.unwrap_or(u64::MAX);
            let excess_bytes =
                index.used_bytes().saturating_sub(budget_bytes).max(self.count_missing_disk_bytes(0));
            let select = |excess_bytes| index.select_evictions(excess_bytes, 0, true, budget_bytes);
            let evicted = select(excess_bytes)
                .or_else(|kept_bytes| select(index.used_bytes() - kept_bytes))
                .unwrap_or_default();
            self.remove_files(&mut index, evicted);
        }
    }

    /// Makes `spool` a complete and durable attachment, in place of what this device had of it.
    pub(crate) fn store_spool(&self, spool: Spool) -> Result<()> {
        let Spool { ref path, id, length, mut flags } = spool;
        let file = open_file(path, id, length).map_err(self.describe_error())?;
        flags.is_archived |= self.is_archive;
        file.write_header(flags).and_then(|()| file.file.sync_all()).map_err(self.describe_error())?;
        let mut index = self.index.lock();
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
        let offered =
            Flags { addition_id: offer.addition_id, is_archived: offer.is_archived, ..Flags::default() };
        let known = index.get_entry(offer.id).map_or(offered, |entry| entry.flags);
        let mut flags = Flags { is_used: is_used || known.is_used, is_forwarded: true, ..known };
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

    /// Makes an archived copy of `id` the unconfirmed addition `addition_id`, since an archive lacks it.
    pub(crate) fn renew_addition(&self, id: AttachmentId, addition_id: u64) {
        let Some(copy) = self.find_offer(id).filter(|copy| copy.is_archived) else { return };
        if !self.is_addition_confirmed(AttachmentOffer { addition_id, ..copy }) {
            self.update_flags(&mut self.index.lock(), id, |flags| {
                flags.merge_archival(addition_id, false);
                flags.is_forwarded = false;
            });
        }
    }

    /// Gives this device's own request for `offer` its length, which the status needs if no download starts.
    pub(crate) fn record_offered_length(&self, AttachmentOffer { id, length, .. }: AttachmentOffer) {
        let mut index = self.index.lock();
        if let Some(request) = index.requests.get_mut(&id)
            && request.hop_count == 0
            && is_valid_length(length)
            && request.offered_length.replace(length) != Some(length)
            && !self.has_room(&index, length)
        {
            self.publish_requests(&index);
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
                self.remove_files(&mut index, vec![id]);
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
        let is_needed = entry.flags.is_used || self.is_archive;
        index.insert_entry(id, entry);
        if is_needed {
            index.insert_request(AttachmentRequest { id, hop_count: 0 }, self.clock.now().wall_s);
        }
        self.publish_requests(&index);
    }

    /// Evicts until the budget has room for `needed_bytes`. `is_used` says that they are for this device's users.
    pub(super) fn free_budget(&self, index: &mut Index, needed_bytes: u64, is_used: bool) -> Result<()> {
        let Some(budget_bytes) = self.budget_bytes else { return Ok(()) };
        let excess_bytes = (index.used_bytes() + needed_bytes).saturating_sub(budget_bytes);
        (self.evict_bytes(index, excess_bytes, needed_bytes, is_used)).map_err(|kept_bytes| {
            AttachmentError::BudgetExceeded { needed_bytes, kept_bytes, budget_bytes }.into()
        })
    }

    /// The same for the disk.
    pub(super) fn free_disk_space(&self, index: &mut Index, needed_bytes: u64, is_used: bool) -> Result<()> {
        let mut excess_bytes = self.count_missing_disk_bytes(needed_bytes);
        if self.is_archive && excess_bytes > 0 {
            (self.release_space)(excess_bytes);
            excess_bytes = self.count_missing_disk_bytes(needed_bytes);
        }
        self.evict_bytes(index, excess_bytes, needed_bytes, is_used).map_err(|_| StoreError::Full.into())
    }

    /// Saves the requests, and tells the sessions. On a full disk they last only for this run.
    pub(super) fn publish_requests(&self, index: &Index) {
        let (path, bytes) = (self.directory.join(REQUESTS_FILE_NAME), postcard::to_stdvec(&index.requests));
        let bytes = bytes.expect("a map has a known length");
        if let Err(error) = self.create_directory().and_then(|()| replace_file(&path, &bytes)) {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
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

    /// Whether evictions can make room for a requested attachment whose stored form has `length`.
    fn has_room(&self, index: &Index, length: u32) -> bool {
        let (needed_bytes, budget_bytes) =
            (HEADER_LENGTH + u64::from(length), self.budget_bytes.unwrap_or(u64::MAX));
        let excess_bytes = (index.used_bytes() + needed_bytes).saturating_sub(budget_bytes);
        let excess_bytes = excess_bytes.max(self.count_missing_disk_bytes(needed_bytes));
        index.select_evictions(excess_bytes, needed_bytes, true, budget_bytes).is_ok()
    }

    fn count_missing_disk_bytes(&self, needed_bytes: u64) -> u64 {
        let space = self.directory.parent().and_then(measure_file_system);
        space.map_or(0, |(free_bytes, total_bytes)| {
            (needed_bytes + MAX_RESERVED_BYTES.min(total_bytes / RESERVE_DIVISOR)).saturating_sub(free_bytes)
        })
    }

    /// Fails with the bytes that must stay.
    fn evict_bytes(
        &self,
        index: &mut Index,
        excess_bytes: u64,
        needed_bytes: u64,
        is_used: bool,
    ) -> Result<(), u64> {
        let evicted = index.select_evictions(
            excess_bytes,
            needed_bytes,
            is_used,
            self.budget_bytes.unwrap_or(u64::MAX),
        )?;
        self.remove_files(index, evicted);
        Ok(())
    }

    fn remove_files(&self, index: &mut Index, ids: Vec<AttachmentId>) {
        for id in ids {
            if let Some(entry) = index.remove_entry(id) {
                let _ = fs::remove_file(self.get_path(id, entry.download.is_none()));
                self.publish_change();
            }
        }
    }
}

pub(super) fn open_file(path: &Path, id: AttachmentId, length: u32) -> io::Result<AttachmentFile> {
    Ok(AttachmentFile { file: OpenOptions::new().read(true).write(true).open(path)?, id, length })
}

/// `None` for a file that is no attachment.
fn load_entry(path: &Path, is_archive: bool) -> io::Result<Option<(AttachmentId, Entry)>> {
    let id = path.file_stem().and_then(|stem| hex::decode(stem.as_encoded_bytes()).ok()?.try_into().ok());
    let Some(id) = id.filter(|_| path.extension().is_none_or(|extension| extension == PARTIAL_EXTENSION))
    else {
        return Ok(None);
    };
    let (file, is_complete) = (File::open(path)?, path.extension().is_none());
    let metadata = file.metadata()?;
    let stored_length = metadata.len().saturating_sub(HEADER_LENGTH).try_into().unwrap_or(u32::MAX);
    // Without its flags, a complete attachment may be the only copy.
    let addition_id = generate_addition_id(0, None);
    let guess = (
        stored_length,
        Flags { is_own: true, is_used: true, is_forwarded: false, addition_id, is_archived: is_archive },
    );
    let Some((length, flags)) =
        read_header(&file).or((is_complete && is_valid_length(stored_length)).then_some(guess))
    else {
        return Ok(None);
    };
    let progress = Progress { stored_length: stored_length.min(length), ..Progress::default() };
    let download =
        (!is_complete).then(|| Download { progress: Arc::new(progress.into()), ..Download::default() });
    let last_use_s = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    Ok(Some((AttachmentId(id), Entry { length, flags, last_use_s, download })))
}

/// The name of the first complete attachment of `data_directory` that has a wrong checksum or length.
pub(crate) fn find_damaged_file(data_directory: &Path) -> io::Result<Option<OsString>> {
    let directory = data_directory.join(DIRECTORY_NAME);
    if !directory.exists() {
        return Ok(None);
    }
    for file in fs::read_dir(directory)? {
        let (path, name) = file.map(|file| (file.path(), file.file_name()))?;
        if let Some((id, Entry { length, download: None, .. })) = load_entry(&path, false)?
            && (AttachmentFile { file: File::open(&path)?, id, length }).verify_chunks(0..length)? < length
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}
