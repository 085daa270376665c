//! The file with a second copy of a tablet's boards, its visible cut, and the other devices' unarchived entries in that cut.
//! A rebuild at a start continues from it.
//!
//! Each flush appends an update. It takes its space before the database commits, and gets its last record afterwards. Received
//! data is refused if its update does not fit. Any other failure leaves an older state, from which the mirror's entries lead on.
//! The file is synced before a commit that follows received data is acknowledged, and before the mirror omits an entry.

mod records;

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{DeviceId, DotSet, Entry, EntryRef, Replica, View};

use self::records::{Layout, Update, decode_entries, decode_view};
use crate::DiskStore;
use crate::files::{is_file_at, open_private_file, replace_file_with};
use crate::storage::store::{convert_io_error, read_intact_content};

pub(super) const FILE_NAME: &str = "board-mirror";

/// The file is written anew once its updates exceed the first one by this many bytes.
const MIN_REWRITE_LENGTH: u64 = 1 << 20;

/// Without space for two files, the file is deleted before it is written anew, if that frees this many bytes.
const MIN_OBSOLETE_LENGTH: u64 = 256 << 10;

const BUFFER_LENGTH: usize = 64 << 10;

pub(super) struct BoardMirror {
    path: PathBuf,
    /// `None` until the file is known to hold a state of this run.
    content: Option<Content>,
    /// See [`BoardMirror::take_due_rewrite`].
    is_rewrite_due: bool,
    /// At the last [`BoardMirror::release_space`]: the file's length in units of `MIN_OBSOLETE_LENGTH`, and the numbers of
    /// boards and of entries to keep.
    checked_sizes: Option<[u64; 3]>,
    /// The offset from which all updates were appended on a full disk, and have no received data.
    full_disk_offset: Option<u64>,
    /// Whether such updates have been removed or have not fit, so that only received data causes an update.
    is_saving_space: bool,
    /// Whether an update with received data has failed, although the database shows that data.
    has_failed_update: bool,
    /// Whether a sync has failed. The pages then count as clean, so only a new file is durable.
    has_failed_sync: bool,
}

struct Content {
    file: File,
    view: View,
    /// The file has these entries. Others in it are no longer needed.
    dots: DotSet,
    length: u64,
    first_update_length: u64,
    /// Whether received data has been appended since the last sync.
    needs_sync: bool,
}

impl Content {
    fn is_too_long(&self) -> bool {
        self.length > 2 * self.first_update_length + MIN_REWRITE_LENGTH
    }
}

/// An update that is in the file, with zeros in place of its last record.
pub(super) struct PreparedUpdate {
    view: View,
    dots: DotSet,
    last_record: Vec<u8>,
    last_record_offset: u64,
    has_received_data: bool,
    is_disk_full: bool,
}

/// The state in the board mirror of `data_directory`, up to its first damaged record.
pub(super) fn read_board_mirror(data_directory: &Path, device: DeviceId) -> Result<Option<View>, StoreError> {
    Ok(decode_view(&read_intact_content(&data_directory.join(FILE_NAME))?, device))
}

/// The entries in the board mirror of `data_directory`, as far as it is readable. Their authors keep them too.
pub(super) fn read_mirrored_entries(data_directory: &Path) -> Vec<Entry> {
    let bytes = read_intact_content(&data_directory.join(FILE_NAME)).unwrap_or_default();
    decode_entries(&bytes).map(EntryRef::to_entry).collect()
}

impl BoardMirror {
    /// If the file does not end with the replica's view, it is written anew, or on a full disk continued from its last state.
    pub(super) fn open(replica: &Replica<DiskStore>) -> Self {
        let mut mirror = Self {
            path: replica.store().directory_lock().path.join(FILE_NAME),
            content: None,
            is_rewrite_due: false,
            checked_sizes: None,
            full_disk_offset: None,
            is_saving_space: false,
            has_failed_update: false,
            has_failed_sync: false,
        };
        mirror.content = mirror.open_current_content(&replica.view());
        if !replica.store().is_full() {
            mirror.is_rewrite_due = mirror.maintain_file(replica).is_err();
        } else if mirror.content.is_none() {
            (mirror.content, mirror.is_saving_space) = (mirror.open_earlier_content(replica), true);
        }
        mirror
    }

    /// Writes the update to the replica's staged state, if one is due. Fails if that state shows received data, and the update
    /// does not fit or its entries cannot be read. Otherwise a later update includes a failed one.
    pub(super) fn prepare_update(
        &mut self,
        replica: &Replica<DiskStore>,
    ) -> Result<Option<PreparedUpdate>, StoreError> {
        let store = replica.store();
        if replica.view().is_archive() || !store.has_staged_writes() {
            return Ok(None);
        }
        let view = replica.create_staged_view();
        let is_required = || view.has_received_since(&replica.view());
        if self.content.is_none() && is_required() && self.maintain_file(replica) == Err(StoreError::Full) {
            self.content.as_ref().ok_or(StoreError::Full)?;
        }
        match self.write_update_start(view.clone(), store) {
            Err(error) if !matches!(error, StoreError::Io(_)) && is_required() => Err(error),
            result => {
                self.has_failed_update |= self.content.is_none() && is_required();
                Ok(result.unwrap_or_default())
            }
        }
    }

    /// Completes `update` if the database has committed its state, and removes it otherwise.
    pub(super) fn finish_update(&mut self, update: PreparedUpdate, is_committed: bool) {
        let Some(content) = &mut self.content else { return };
        if !is_committed {
            return self.remove_partial_update();
        }
        let result = content.file.seek(SeekFrom::Start(update.last_record_offset));
        if let Err(error) = result.and_then(|_| content.file.write_all(&update.last_record)) {
            self.has_failed_update |= update.has_received_data;
            return self.record_failure(convert_io_error(error));
        }
        let is_optional = update.is_disk_full && !update.has_received_data;
        self.full_disk_offset = self.full_disk_offset.or(Some(content.length)).filter(|_| is_optional);
        self.is_saving_space &= update.is_disk_full;
        content.needs_sync |= update.has_received_data;
        let was_too_long = content.is_too_long();
        content.length = update.last_record_offset + update.last_record.len() as u64;
        (content.view, content.dots) = (update.view, update.dots);
        self.is_rewrite_due |= content.is_too_long() && !was_too_long;
    }

    /// Makes the causal past of the latest commit durable, if need be in a new file. The mirror has the commit itself.
    pub(super) fn sync_received_data(&mut self, replica: &Replica<DiskStore>) -> Result<(), StoreError> {
        if self.content.as_ref().is_some_and(|content| content.needs_sync) {
            self.sync_file();
        }
        if self.has_failed_update
            && self.content.as_ref().is_some_and(|content| !replica.view().has_received_since(&content.view))
        {
            self.has_failed_update = false;
        }
        if self.has_failed_sync || self.has_failed_update { self.rewrite_file(replica) } else { Ok(()) }
    }

    /// Syncs the file, and returns the visible cut that it keeps also on a full disk. `None` if it has no such state.
    pub(super) fn sync_visible_cut(&mut self, store: &DiskStore) -> Option<DotSet> {
        self.sync_file();
        let content = self.content.as_ref().filter(|_| !self.has_failed_sync)?;
        let Some(offset) = self.full_disk_offset else {
            return Some(DotSet::clone(content.view.visible_cut()));
        };
        let bytes = read_intact_content(&self.path).ok()?;
        Some(DotSet::clone(decode_view(bytes.get(..offset as usize)?, store.device)?.visible_cut()))
    }

    fn sync_file(&mut self) {
        let Some(content) = &mut self.content else { return };
        content.needs_sync = false;
        if let Err(error) = content.file.sync_data() {
            tracing::warn!(%error, "cannot sync the board mirror; writing it anew");
            (self.has_failed_sync, self.is_rewrite_due) = (true, true);
        }
    }

    /// Returns true once after an update has failed, or has made the file too long.
    pub(super) fn take_due_rewrite(&mut self) -> bool {
        std::mem::take(&mut self.is_rewrite_due)
    }

    /// Writes the file anew if it does not hold the replica's view, has been removed, or has grown too long. If that fails,
    /// continues the file from its last state.
    pub(super) fn maintain_file(&mut self, replica: &Replica<DiskStore>) -> Result<(), StoreError> {
        if replica.view().is_archive() {
            return Ok(());
        }
        self.append_update(replica);
        self.content = self.content.take().or_else(|| self.open_current_content(&replica.view()));
        let is_usable = |content: &Content| {
            !self.has_failed_sync
                && !content.is_too_long()
                && is_file_at(&content.file, &self.path)
                && content.file.metadata().is_ok_and(|metadata| metadata.len() == content.length)
                && content.view.find_mirrored_dots().is_subset(&content.dots)
        };
        let result =
            if self.content.as_ref().is_some_and(is_usable) { Ok(()) } else { self.rewrite_file(replica) };
        if self.content.is_none() {
            self.content = self.open_earlier_content(replica);
            self.append_update(replica);
        }
        self.is_rewrite_due = false;
        result
    }

    /// On a full disk, frees the space of the updates that later ones have replaced, and of the entries that are archived.
    pub(super) fn release_space(&mut self, replica: &Replica<DiskStore>) -> Result<(), StoreError> {
        let (view, length) = (replica.view(), self.read_file_length() / MIN_OBSOLETE_LENGTH);
        let sizes = [length, view.boards().len() as u64, view.find_mirrored_dots().count_dots()];
        // Beside a store in memory, the file is the only durable copy.
        let is_due = !replica.store().is_in_memory() && self.checked_sizes.replace(sizes) != Some(sizes);
        if is_due && self.has_obsolete_updates(replica) { self.rewrite_file(replica) } else { Ok(()) }
    }

    /// Frees the space of the updates from `full_disk_offset` on. No more of that kind follow while the disk is full.
    pub(super) fn remove_full_disk_updates(&mut self, replica: &Replica<DiskStore>) {
        let Some(offset) = self.full_disk_offset.take() else { return };
        self.content = None;
        if let Err(error) = open_private_file(&self.path).and_then(|file| file.set_len(offset)) {
            tracing::warn!(%error, offset, "cannot truncate the board mirror");
        }
        (self.content, self.is_saving_space) = (self.open_earlier_content(replica), true);
    }

    pub(super) fn is_saving_space(&self) -> bool {
        self.is_saving_space
    }

    /// Ends what [`BoardMirror::remove_full_disk_updates`] has begun, if the updates fit.
    pub(super) fn append_omitted_updates(&mut self, replica: &Replica<DiskStore>) {
        self.is_saving_space = false;
        self.append_update(replica);
    }

    /// Appends the update to the replica's view, if it can.
    pub(super) fn append_update(&mut self, replica: &Replica<DiskStore>) {
        if let Ok(Some(update)) = self.write_update_start(replica.view(), replica.store()) {
            self.finish_update(update, true);
        }
    }

    fn write_update_start(
        &mut self,
        view: View,
        store: &DiskStore,
    ) -> Result<Option<PreparedUpdate>, StoreError> {
        let is_disk_full = store.is_full();
        self.full_disk_offset = self.full_disk_offset.filter(|_| is_disk_full);
        let Some(content) = &mut self.content else { return Ok(None) };
        let has_received_data = view.has_received_since(&content.view);
        // A rebuild repeats such an update from the mirror.
        let is_optional = is_disk_full && !has_received_data;
        if is_optional && self.is_saving_space {
            return Ok(None);
        }
        let dots = view.find_mirrored_dots();
        let update = Update {
            view: &view,
            previous: Some(&content.view),
            dots: &dots.difference(&content.dots),
            store,
            has_full_disk_marker: is_optional,
        };
        match write_with_placeholder(&content.file, content.length, &update) {
            Ok((_, last_record)) if last_record.is_empty() => {
                // The earlier view would keep evicted slots in memory.
                content.view = view;
                Ok(None)
            }
            Ok((last_record_offset, last_record)) => Ok(Some(PreparedUpdate {
                view,
                dots,
                last_record,
                last_record_offset,
                has_received_data,
                is_disk_full,
            })),
            Err(error) => {
                self.remove_partial_update();
                self.is_saving_space |= error == StoreError::Full;
                if matches!(error, StoreError::Io(_)) {
                    self.record_failure(error.clone());
                }
                Err(error)
            }
        }
    }

    fn remove_partial_update(&mut self) {
        if let Some(Err(error)) = self.content.as_ref().map(|content| content.file.set_len(content.length)) {
            self.record_failure(convert_io_error(error));
        }
    }

    fn read_file_length(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |metadata| metadata.len())
    }

    fn has_obsolete_updates(&self, replica: &Replica<DiskStore>) -> bool {
        self.read_file_length().checked_sub(MIN_OBSOLETE_LENGTH).is_some_and(|max_length| {
            write_first_update(io::sink(), &replica.view(), replica.store())
                .is_ok_and(|length| length <= max_length)
        })
    }

    /// The file's content, if it ends with `view`.
    fn open_current_content(&mut self, view: &View) -> Option<Content> {
        let layout = File::open(&self.path).and_then(Layout::read).ok()?;
        let is_current =
            layout.length == self.read_file_length() && view.ends_board_update(&layout.last_record);
        is_current.then(|| self.open_content(layout, view.clone()))?
    }

    /// The file's content up to its last whole update, if the cuts of that state are within those of the replica's view.
    fn open_earlier_content(&mut self, replica: &Replica<DiskStore>) -> Option<Content> {
        let (bytes, view) = (read_intact_content(&self.path).ok()?, replica.view());
        let earlier = decode_view(&bytes, replica.store().device)?;
        let is_earlier = earlier.visible_cut().is_subset(view.visible_cut())
            && earlier.archived_cut().is_subset(view.archived_cut());
        is_earlier.then(|| self.open_content(Layout::read(&bytes[..]).ok()?, earlier))?
    }

    /// Truncates the file after the last whole update of its `layout`, which leads to `view`.
    fn open_content(&mut self, layout: Layout, view: View) -> Option<Content> {
        let Layout { length, first_update_length, dots, full_disk_offset, .. } = layout;
        let file = open_private_file(&self.path).ok()?;
        if length < file.metadata().ok()?.len() {
            file.set_len(length).ok()?;
        }
        self.full_disk_offset = full_disk_offset;
        let dots = dots.into_iter().collect();
        Some(Content { file, view, dots, length, first_update_length, needs_sync: true })
    }

    fn rewrite_file(&mut self, replica: &Replica<DiskStore>) -> Result<(), StoreError> {
        let view = replica.view();
        let write = |file: &File| {
            let writer = BufWriter::with_capacity(BUFFER_LENGTH, file);
            write_first_update(writer, &view, replica.store()).map_err(io::Error::other)
        };
        let replace_file = |path: &Path| {
            replace_file_with(path, write).map_err(|error| error.downcast().unwrap_or_else(convert_io_error))
        };
        let length = match replace_file(&self.path) {
            Err(StoreError::Full) if self.has_obsolete_updates(replica) => {
                (self.content, self.full_disk_offset) = (None, None);
                fs::remove_file(&self.path).map_err(convert_io_error)?;
                replace_file(&self.path)?
            }
            result => result?,
        };
        (self.content, self.full_disk_offset) = (None, None);
        (self.has_failed_update, self.has_failed_sync) = (false, false);
        let (file, dots) =
            (open_private_file(&self.path).map_err(convert_io_error)?, view.find_mirrored_dots());
        self.content =
            Some(Content { file, view, dots, length, first_update_length: length, needs_sync: false });
        Ok(())
    }

    fn record_failure(&mut self, error: StoreError) {
        tracing::warn!(%error, "cannot append to the board mirror; writing it anew");
        self.has_failed_update |= self.content.as_ref().is_some_and(|content| content.needs_sync);
        (self.content, self.is_rewrite_due) = (None, true);
    }
}

/// Writes `update` at `offset`, with zeros in place of its last record. Returns the offset and the bytes of that record.
fn write_with_placeholder(
    mut file: &File,
    offset: u64,
    update: &Update<'_>,
) -> Result<(u64, Vec<u8>), StoreError> {
    file.seek(SeekFrom::Start(offset)).map_err(convert_io_error)?;
    let mut writer = BufWriter::with_capacity(BUFFER_LENGTH, file);
    let (length, last_record) = update.write_start(&mut writer)?;
    writer.write_all(&vec![0; last_record.len()]).and_then(|()| writer.flush()).map_err(convert_io_error)?;
    Ok((offset + length, last_record))
}

/// Writes the update from nothing to `view`, and returns its length.
fn write_first_update(
    mut writer: impl Write,
    view: &View,
    store: &dyn StoreReader,
) -> Result<u64, StoreError> {
    let update =
        Update { view, previous: None, dots: &view.find_mirrored_dots(), store, has_full_disk_marker: false };
    let (length, last_record) = update.write_start(&mut writer)?;
    writer.write_all(&last_record).and_then(|()| writer.flush()).map_err(convert_io_error)?;
    Ok(length + last_record.len() as u64)
}
