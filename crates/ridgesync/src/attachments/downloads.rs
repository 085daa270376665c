//! The store's side of sessions: offers, requests, and downloads that resume at any byte.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use ridgesync_core::{
    Admission, ArchiveGeneration, AttachmentId, AttachmentOffer, AttachmentRequest, AttachmentStore,
    Downloader, OfferScope,
};

use super::format::{AttachmentFile, CHUNK_LENGTH, Damage, Flags, HEADER_LENGTH, is_valid_length};
use super::index::{Download, Entry, Index, Progress};
use super::store::{Attachments, open_file};
use crate::Result;
use crate::files::open_private_file;

/// Another session may take over a download that has had no bytes for this long.
const STALL_MS: u64 = 15_000;

/// A download is synced in parts of this length, so that no call waits long for the disk.
const SYNC_LENGTH: u32 = 4 << 20;

impl AttachmentStore for Attachments {
    fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    fn is_in_use(&self) -> bool {
        let has_generations = self.generations.lock().is_in_use;
        has_generations || {
            let index = self.index.lock();
            index.used_bytes() > 0 || !index.requests.is_empty() || !index.missing.is_empty()
        }
    }

    fn list_generations(&self) -> Vec<ArchiveGeneration> {
        self.generations.lock().list_saved()
    }

    fn merge_generations(&self, generations: &[ArchiveGeneration]) {
        self.learn_generations(generations);
    }

    fn is_withheld(&self, id: AttachmentId) -> bool {
        self.has_unsent() && self.index.lock().get_entry(id).is_some_and(|entry| entry.flags.is_withheld)
    }

    fn list_offers(&self, scope: OfferScope) -> Vec<AttachmentOffer> {
        let index = self.index.lock();
        if scope == OfferScope::All {
            return index.list_ids().filter_map(|id| index.find_offer(id)).collect();
        }
        let unarchived = index.list_unarchived().filter(|(_, entry)| {
            !entry.flags.is_withheld && (entry.flags.is_own || scope == OfferScope::Unarchived)
        });
        unarchived.filter_map(|(id, _)| index.find_offer(id)).collect()
    }

    fn find_offer(&self, id: AttachmentId) -> Option<AttachmentOffer> {
        self.index.lock().find_offer(id)
    }

    fn refresh_requests(&self) {
        if self.is_archive && !self.index.lock().missing.is_empty() {
            self.update_references();
        }
    }

    fn list_requests(&self) -> Vec<AttachmentRequest> {
        self.index.lock().list_stated_requests(self.clock.now().wall_s)
    }

    fn find_request(&self, id: AttachmentId) -> Option<u8> {
        self.index.lock().find_request(id, self.clock.now().wall_s).map(|request| request.hop_count)
    }

    fn count_free_requests(&self) -> usize {
        self.index.lock().count_free_requests()
    }

    fn lacks_room(&self, id: AttachmentId) -> bool {
        self.lacks_room_for(&self.index.lock(), id)
    }

    fn record_declines(&self, mut ids: Vec<AttachmentId>) {
        let mut index = self.index.lock();
        ids.retain(|id| index.requests.contains_key(id) && index.declined.insert(*id));
        if !ids.is_empty() {
            self.publish_change();
        }
    }

    fn is_declined(&self, id: AttachmentId) -> bool {
        self.index.lock().declined.contains(&id)
    }

    fn record_demand(&self, requests: &[AttachmentRequest], is_from_archive: bool) {
        let ids = Vec::from_iter(requests.iter().map(|request| request.id));
        self.release_withheld(&mut self.index.lock(), &ids);
        if is_from_archive && !self.is_archive {
            let addition_id = self.generate_renewal_id();
            // The confirmation of an unarchived copy may be on its way.
            let archived =
                ids.into_iter().filter(|id| self.find_offer(*id).is_some_and(|copy| copy.is_archived));
            archived.for_each(|id| self.renew_addition(id, addition_id));
        }
    }

    fn carry_requests(&self, requests: Vec<AttachmentRequest>) {
        let (mut index, wall_s) = (self.index.lock(), self.clock.now().wall_s);
        if requests.into_iter().filter(|request| index.insert_request(*request, wall_s)).count() > 0 {
            self.publish_requests(&mut index);
        }
    }

    fn record_holder(&self, offer @ AttachmentOffer { id, .. }: AttachmentOffer) {
        self.record_offered_length(offer);
        let mut index = self.index.lock();
        let Some(known) = index.get_entry(id).map(|entry| entry.flags) else { return };
        let mut merged = Flags { is_forwarded: true, is_withheld: false, ..known };
        if !self.is_archive {
            merged
                .merge_archival(offer.addition_id, offer.is_archived || index.confirmations.contains(offer));
        }
        if merged != known {
            self.update_flags(&mut index, id, |flags| *flags = merged);
        }
    }

    fn is_addition_confirmed(&self, offer: AttachmentOffer) -> bool {
        let index = self.index.lock();
        index
            .find_offer(offer.id)
            .is_some_and(|copy| copy.is_archived && copy.addition_id == offer.addition_id)
            || index.confirmations.contains(offer)
    }

    fn verify_attachment(&self, id: AttachmentId) -> bool {
        self.open_complete(id).ok().flatten().is_some_and(|file| {
            (0..file.length)
                .step_by(CHUNK_LENGTH as usize)
                .all(|start| self.read_intact_chunk(&file, start).is_some())
        })
    }

    fn begin_download(&self, offer: AttachmentOffer, downloader: Downloader) -> Admission {
        self.verify_download(offer.id);
        let (mut index, now_ms) = (self.index.lock(), self.clock.now().monotonic_ms);
        if !is_valid_length(offer.length) {
            return Admission::Refused;
        } else if index.get_entry(offer.id).is_none() && self.create_download(&mut index, offer).is_none() {
            return Admission::NoRoom;
        }
        let has_length = index.get_entry(offer.id).is_some_and(|entry| entry.length == offer.length);
        let Some(download) = index.get_download(offer.id).filter(|_| has_length) else {
            return Admission::Refused;
        };
        // A peer that dials again has lost its earlier link.
        let is_overtaken = |(holder, last_ms): (Downloader, u64)| {
            now_ms >= last_ms + STALL_MS
                || (holder.is_uplink && !downloader.is_uplink)
                || (holder.peer == downloader.peer
                    && holder.is_uplink == downloader.is_uplink
                    && holder.session_id < downloader.session_id)
        };
        if !download.claim.is_none_or(is_overtaken) {
            download.is_contended = true;
            return Admission::Busy;
        }
        download.claim = Some((downloader, now_ms));
        let progress = download.progress.clone();
        drop(index);
        match progress.lock().stored_length {
            stored_length if stored_length < offer.length => Admission::Started(stored_length),
            _ => {
                self.end_download(offer.id, downloader.session_id);
                Admission::Refused
            }
        }
    }

    fn append_bytes(&self, id: AttachmentId, session_id: u64, offset: u32, bytes: &[u8]) -> bool {
        let mut index = self.index.lock();
        let length = index.get_entry(id).map_or(0, |entry| entry.length);
        let Some(Download { progress, claim: Some((holder, last_ms)), .. }) = index.get_download(id) else {
            return false;
        };
        if holder.session_id != session_id {
            return false;
        }
        *last_ms = self.clock.now().monotonic_ms;
        let progress = progress.clone();
        drop(index);
        let result = self.write_download((id, length), &progress, Some((offset, bytes)));
        if !result.as_ref().is_ok_and(|is_intact| *is_intact) {
            result.inspect_err(|error| tracing::warn!("cannot store an attachment: {error}")).ok();
            self.end_download(id, session_id);
            return false;
        }
        true
    }

    fn end_download(&self, id: AttachmentId, session_id: u64) {
        if let Some(download) = self.index.lock().get_download(id)
            && download.claim.take_if(|(holder, _)| holder.session_id == session_id).is_some()
            && std::mem::take(&mut download.is_contended)
        {
            self.publish_change();
        }
    }

    fn read_bytes(&self, id: AttachmentId, offset: u32, max_length: usize) -> Option<Vec<u8>> {
        let read_chunks = || -> io::Result<Vec<u8>> {
            let (Some(file), mut bytes) = (self.open_complete(id)?, Vec::new()) else {
                return Ok(Vec::new());
            };
            while let next = offset + bytes.len() as u32
                && next < file.length
                && bytes.len() < max_length
            {
                let start = file.find_chunk(next).start;
                let Some(chunk) = self.read_intact_chunk(&file, start) else { break };
                let rest = &chunk[(next - start) as usize..];
                bytes.extend_from_slice(&rest[..rest.len().min(max_length - bytes.len())]);
            }
            Ok(bytes)
        };
        let bytes =
            read_chunks().inspect_err(|error| tracing::error!("cannot read an attachment: {error}")).ok();
        bytes.filter(|bytes| !bytes.is_empty())
    }
}

impl Attachments {
    /// Records the damage if the chunk at `start` of the complete `file` has any.
    fn read_intact_chunk(&self, file: &AttachmentFile, start: u32) -> Option<Vec<u8>> {
        Damage::check_chunk(start, file.read_chunk(start))
            .map_err(|damage| self.record_damage(file.id, damage))
            .ok()
    }

    /// Verifies what an earlier run has downloaded of `id`, and completes it if that is all.
    pub(super) fn verify_download(&self, id: AttachmentId) {
        let index = self.index.lock();
        let download = index
            .get_entry(id)
            .and_then(|entry| Some((entry.length, entry.download.as_ref()?.progress.clone())));
        drop(index);
        if let Some((length, progress)) = download
            && let Err(error) = self.write_download((id, length), &progress, None)
        {
            tracing::warn!("cannot read a part of an attachment: {error}");
            *progress.lock() = Progress { has_read_error: true, ..Progress::default() };
        }
    }

    /// `None` if there is no room.
    fn create_download(&self, index: &mut Index, offer: AttachmentOffer) -> Option<()> {
        let (AttachmentOffer { id, length, .. }, flags) = (offer, self.describe_download(index, offer));
        let needed_bytes = HEADER_LENGTH + u64::from(length);
        let mut create_file = || -> Result<()> {
            self.free_budget(index, needed_bytes, flags.is_used)?;
            self.free_disk_space(index, needed_bytes, flags.is_used)?;
            let file = self.create_directory().and_then(|()| open_private_file(&self.get_path(id, false)));
            let file = AttachmentFile { file: file.map_err(self.describe_error())?, id, length };
            file.allocate_space()
                .and_then(|()| file.write_header(flags))
                .inspect_err(|_| drop(std::fs::remove_file(self.get_path(id, false))))
                .map_err(self.describe_error())
        };
        let (result, is_needed) = (create_file(), flags.is_used || self.is_archive);
        let is_reported = !is_needed || std::mem::replace(&mut index.lacks_room, result.is_err());
        let report_error = |error| match is_reported {
            true => tracing::debug!("cannot store an offered attachment: {error}"),
            false => tracing::warn!("cannot download an attachment: {error}"),
        };
        result.map_err(report_error).ok()?;
        index.insert_entry(
            id,
            Entry { length, flags, last_use_s: self.clock.now().wall_s, download: Some(Download::default()) },
        );
        Some(())
    }

    /// Appends the bytes of `part` at its offset, verifies each chunk that is then whole, and completes the attachment after the last.
    /// Returns false if the offset is not the next one, or a chunk is damaged.
    fn write_download(
        &self,
        (id, length): (AttachmentId, u32),
        shared: &Arc<Mutex<Progress>>,
        part: Option<(u32, &[u8])>,
    ) -> io::Result<bool> {
        let (mut progress, path) = (shared.lock(), self.get_path(id, false));
        let file = match open_file(&path, id, length) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                drop(progress);
                let mut index = self.index.lock();
                if is_same_download(&mut index, id, shared) {
                    index.remove_entry(id);
                }
                return Ok(false);
            }
            result => result?,
        };
        if let Some((offset, bytes)) = part {
            if offset != progress.stored_length || bytes.len() > (length - offset) as usize {
                return Ok(false);
            }
            file.write_bytes(offset, bytes)?;
            progress.stored_length += bytes.len() as u32;
            if progress.stored_length / SYNC_LENGTH > offset / SYNC_LENGTH {
                file.file.sync_data().inspect_err(|_| *progress = Progress::default())?;
            }
        } else if progress.has_read_error
            && file.verify_chunks(progress.verified_length..length).is_ok_and(|end| end == length)
        {
            (progress.stored_length, progress.verified_length) = (length, length);
        }
        progress.verified_length = file.verify_chunks(progress.verified_length..progress.stored_length)?;
        if progress.verified_length < length {
            let is_intact = progress.stored_length < file.find_chunk(progress.verified_length).end;
            progress.stored_length =
                if is_intact { progress.stored_length } else { progress.verified_length };
            return Ok(is_intact);
        }
        // After a failed sync, the page cache can have bytes that the disk lacks.
        file.file.sync_all().inspect_err(|_| *progress = Progress::default())?;
        drop(progress);
        let mut index = self.index.lock();
        if is_same_download(&mut index, id, shared) {
            let flags = index.get_entry(id).expect("it has a download").flags;
            self.complete_file(&mut index, &path, (id, length), flags)?;
        }
        Ok(index.find_offer(id).is_some())
    }
}

/// Whether the download with `progress` has been neither completed nor evicted.
fn is_same_download(index: &mut Index, id: AttachmentId, progress: &Arc<Mutex<Progress>>) -> bool {
    index.get_download(id).is_some_and(|download| Arc::ptr_eq(&download.progress, progress))
}
