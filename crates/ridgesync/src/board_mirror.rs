//! The file with a second copy of a tablet's boards and visible cut, from which a rebuild at a start continues.
//!
//! Each flush appends an update. The file is synced before a commit that follows received data is acknowledged. A failed
//! write leaves an older state, and never fails the commit: the database has it.

use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use ridgesync_core::store::StoreError;
use ridgesync_core::varint::Reader;
use ridgesync_core::{DeviceId, View};

use crate::files::{is_file_at, open_private_file, replace_file_with};
use crate::store::{is_space_error, read_checksummed, read_intact_content, write_checksummed};

pub(crate) const FILE_NAME: &str = "board-mirror";

/// The file is written anew once its updates exceed the first one by this many bytes.
const MIN_REWRITE_LENGTH: u64 = 1 << 20;

/// Without space for two files, the file is deleted before it is written anew, if that frees this many bytes.
const MIN_OBSOLETE_LENGTH: u64 = 256 << 10;

/// The first record of each update without received data that is appended on a full disk. No record of a [`View`] equals it.
const FULL_DISK_MARKER: &[u8] = b"\xff";

pub(crate) struct BoardMirror {
    path: PathBuf,
    device: DeviceId,
    /// `None` until the file is known to hold a state of this run.
    content: Option<Content>,
    /// See [`BoardMirror::take_due_rewrite`].
    is_rewrite_due: bool,
    /// The file's length in units of `MIN_OBSOLETE_LENGTH`, and the number of boards, at the last [`BoardMirror::release_space`].
    checked_sizes: Option<(u64, usize)>,
    /// The offset from which all updates have the `FULL_DISK_MARKER`.
    full_disk_offset: Option<u64>,
    /// Whether such updates have been removed or have not fit, so that only received data causes an update.
    is_saving_space: bool,
}

struct Content {
    file: File,
    view: View,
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

/// The state in the board mirror of `data_directory`, up to its first damaged record.
pub(crate) fn read_board_mirror(data_directory: &Path, device: DeviceId) -> Result<Option<View>, StoreError> {
    let bytes = read_intact_content(&data_directory.join(FILE_NAME))?;
    let records =
        split_records(&bytes).map(|(record, _)| record).filter(|record| *record != FULL_DISK_MARKER);
    Ok(View::decode_board_updates(device, &Vec::from_iter(records)))
}

impl BoardMirror {
    /// If the file does not end with `view`, it is written anew, or on a full disk continued from its last state.
    pub(crate) fn open(data_directory: &Path, device: DeviceId, view: &View, is_disk_full: bool) -> Self {
        let mut mirror = Self {
            path: data_directory.join(FILE_NAME),
            device,
            content: None,
            is_rewrite_due: false,
            checked_sizes: None,
            full_disk_offset: None,
            is_saving_space: false,
        };
        mirror.content = mirror.open_content(view);
        if !is_disk_full {
            mirror.maintain_file(view);
        } else if mirror.content.is_none() {
            (mirror.content, mirror.is_saving_space) = (mirror.open_earlier_content(view), true);
        }
        mirror
    }

    /// Appends the update that leads to `view`. If it does not fit, a later update includes it.
    pub(crate) fn append_update(&mut self, view: &View, is_disk_full: bool) {
        self.full_disk_offset = self.full_disk_offset.filter(|_| is_disk_full);
        let Some(content) = &mut self.content else { return };
        // A rebuild repeats such an update from the mirror.
        let is_optional = is_disk_full && !view.has_received_since(&content.view);
        if is_optional && self.is_saving_space {
            return;
        }
        match write_update(&content.file, content.length, view, Some(&content.view), is_optional) {
            Ok(length) => {
                self.full_disk_offset =
                    self.full_disk_offset.or(Some(content.length)).filter(|_| is_optional);
                self.is_saving_space &= is_disk_full;
                content.needs_sync = content.needs_sync || view.has_received_since(&content.view);
                let was_too_long = content.is_too_long();
                (content.view, content.length) = (view.clone(), length);
                self.is_rewrite_due |= content.is_too_long() && !was_too_long;
            }
            Err(error) => {
                if content.file.set_len(content.length).is_ok() && is_space_error(&error) {
                    self.is_saving_space = true;
                } else {
                    self.record_failure(&error);
                }
            }
        }
    }

    /// Makes the causal past of the latest commit durable. The mirror has the commit itself.
    pub(crate) fn sync_received_data(&mut self) {
        let Some(content) = self.content.as_mut().filter(|content| content.needs_sync) else { return };
        content.needs_sync = false;
        if let Err(error) = content.file.sync_data() {
            self.record_failure(&error);
        }
    }

    /// Returns true once after an update has made the file too long.
    pub(crate) fn take_due_rewrite(&mut self) -> bool {
        std::mem::take(&mut self.is_rewrite_due)
    }

    /// Writes the file anew if it does not hold `view`, has been removed, or has grown too long. If that fails,
    /// continues the file from its last state.
    pub(crate) fn maintain_file(&mut self, view: &View) {
        if view.is_archive() {
            return;
        }
        self.append_update(view, false);
        self.content = self.content.take().or_else(|| self.open_content(view));
        let is_usable = |content: &Content| {
            !content.is_too_long()
                && is_file_at(&content.file, &self.path)
                && content.file.metadata().is_ok_and(|metadata| metadata.len() == content.length)
        };
        if !self.content.as_ref().is_some_and(is_usable)
            && let Err(error) = self.rewrite_file(view)
        {
            tracing::warn!(%error, "cannot replace the board mirror; each maintenance tries again");
            if self.content.is_none() {
                self.content = self.open_earlier_content(view);
                self.append_update(view, false);
            }
        }
    }

    /// On a full disk, frees the space of the updates that later ones have replaced.
    pub(crate) fn release_space(&mut self, view: &View) {
        let sizes = Some((self.read_file_length() / MIN_OBSOLETE_LENGTH, view.boards().len()));
        if std::mem::replace(&mut self.checked_sizes, sizes) != sizes
            && self.has_obsolete_updates(view)
            && let Err(error) = self.rewrite_file(view)
        {
            tracing::warn!(%error, "cannot shorten the board mirror");
        }
    }

    /// Frees the space of the updates from `full_disk_offset` on. No more of that kind follow while the disk is full.
    pub(crate) fn remove_full_disk_updates(&mut self, view: &View) {
        let Some(offset) = self.full_disk_offset.take() else { return };
        self.content = None;
        if let Err(error) = open_private_file(&self.path).and_then(|file| file.set_len(offset)) {
            tracing::warn!(%error, offset, "cannot truncate the board mirror");
        }
        (self.content, self.is_saving_space) = (self.open_earlier_content(view), true);
    }

    fn read_file_length(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |metadata| metadata.len())
    }

    fn has_obsolete_updates(&self, view: &View) -> bool {
        self.read_file_length().checked_sub(MIN_OBSOLETE_LENGTH).is_some_and(|max_length| {
            write_records(io::sink(), view, None, false).is_ok_and(|length| length <= max_length)
        })
    }

    fn open_content(&mut self, view: &View) -> Option<Content> {
        self.open_content_with(view, |record| view.ends_board_update(record))
    }

    /// The file's content as that of `view`, if `is_end` accepts its last record.
    fn open_content_with(&mut self, view: &View, is_end: impl Fn(&[u8]) -> bool) -> Option<Content> {
        let bytes = read_intact_content(&self.path).ok()?;
        self.full_disk_offset = find_full_disk_offset(&bytes);
        let (_, length) = split_records(&bytes)
            .last()
            .filter(|(record, length)| *length == bytes.len() as u64 && is_end(record))?;
        let (_, first_update_length) =
            split_records(&bytes).find(|(record, _)| View::is_update_end(record))?;
        let file = open_private_file(&self.path).ok()?;
        Some(Content { file, view: view.clone(), length, first_update_length, needs_sync: true })
    }

    /// The file's content, if it ends with a state whose cuts are within those of `view`.
    fn open_earlier_content(&mut self, view: &View) -> Option<Content> {
        let earlier = read_board_mirror(self.path.parent()?, self.device).ok()??;
        let is_earlier = earlier.visible_cut().is_subset(view.visible_cut())
            && earlier.archived_cut().is_subset(view.archived_cut());
        self.open_content_with(&earlier, View::is_update_end).filter(|_| is_earlier)
    }

    fn rewrite_file(&mut self, view: &View) -> io::Result<()> {
        let replace_file =
            |path: &Path| replace_file_with(path, |file| write_update(file, 0, view, None, false));
        let length = match replace_file(&self.path) {
            Err(error) if is_space_error(&error) && self.has_obsolete_updates(view) => {
                (self.content, self.full_disk_offset) = (None, None);
                fs::remove_file(&self.path)?;
                replace_file(&self.path)?
            }
            result => result?,
        };
        (self.content, self.full_disk_offset) = (None, None);
        let file = open_private_file(&self.path)?;
        self.content = Some(Content {
            file,
            view: view.clone(),
            length,
            first_update_length: length,
            needs_sync: false,
        });
        Ok(())
    }

    fn record_failure(&mut self, error: &io::Error) {
        tracing::warn!(%error, "cannot append to the board mirror; the next maintenance writes it anew");
        self.content = None;
    }
}

/// Writes the update from `previous` to `view` at `offset`, and returns the offset of its end.
fn write_update(
    mut file: &File,
    offset: u64,
    view: &View,
    previous: Option<&View>,
    is_disk_full: bool,
) -> io::Result<u64> {
    file.seek(SeekFrom::Start(offset))?;
    Ok(offset + write_records(BufWriter::with_capacity(64 << 10, file), view, previous, is_disk_full)?)
}

/// Writes the records of that update, and returns their length.
fn write_records(
    mut writer: impl Write,
    view: &View,
    previous: Option<&View>,
    is_disk_full: bool,
) -> io::Result<u64> {
    let (mut length, mut buffer, mut result) = (0, Vec::new(), Ok(()));
    view.encode_board_update(previous, &mut |record| {
        if result.is_ok() {
            buffer.clear();
            if is_disk_full && length == 0 {
                write_checksummed(&mut buffer, FULL_DISK_MARKER);
            }
            write_checksummed(&mut buffer, record);
            length += buffer.len() as u64;
            result = writer.write_all(&buffer);
        }
    });
    result.and_then(|()| writer.flush()).map(|()| length)
}

/// The offset from which every whole update in `bytes` has the `FULL_DISK_MARKER`, if the last one has it.
fn find_full_disk_offset(bytes: &[u8]) -> Option<u64> {
    let (mut offset, mut update_offset, mut is_marked) = (None, 0, false);
    for (record, end_offset) in split_records(bytes) {
        is_marked |= record == FULL_DISK_MARKER;
        if View::is_update_end(record) {
            offset = is_marked.then_some(offset.unwrap_or(update_offset));
            (update_offset, is_marked) = (end_offset, false);
        }
    }
    offset
}

/// The records before the first damaged one, each with the offset of its end. Zeros would decode as empty records.
fn split_records(bytes: &[u8]) -> impl Iterator<Item = (&[u8], u64)> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || {
        let record = read_checksummed(&mut reader).ok().filter(|record| !record.is_empty())?;
        Some((record, (bytes.len() - reader.remaining.len()) as u64))
    })
}
