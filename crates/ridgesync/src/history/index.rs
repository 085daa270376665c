//! An archive's index from items to the entries that changed them.
//!
//! It is derived from the log after entries are stored, so it costs ingestion nothing. A query scans the entries that no
//! segment covers, so a missing, old or damaged index costs only time. An entry can only become empty, by a
//! write-off, so a segment stays right through a restore or a rebuild of the store.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use ridgesync_core::store::{StoreError, StoreReader};
use ridgesync_core::{Dot, DotRange, DotSet, Replica, View};

use super::posting::push_postings;
use super::segment::Segment;
use crate::files::create_private_directory;
use crate::{DiskStore, Result};

const INDEX_DIRECTORY_NAME: &str = "history-index";
const SEGMENT_EXTENSION: &str = "segment";

/// Building a segment takes 48 bytes of memory for each posting.
const MAX_POSTING_COUNT: usize = 1 << 20;

/// The entries that one scan of the log reads.
const SCAN_DOT_COUNT: u32 = 4096;

pub(crate) struct HistoryIndex {
    directory: PathBuf,
    pub(super) max_posting_count: usize,
    /// `None` until the first use.
    contents: Mutex<Option<IndexContents>>,
}

#[derive(Clone, Default)]
pub(super) struct IndexContents {
    pub segments: Vec<Arc<Segment>>,
    /// The entries that `segments` cover.
    pub dots: Arc<DotSet>,
}

/// Indexes the history of a stopped archive, which a running one does in the background.
pub fn update_history_index(replica: &Replica<DiskStore>) -> Result<()> {
    let (index, view) = (HistoryIndex::new(&replica.store().directory_lock().path), replica.view());
    while view.is_archive() && index.add_segment(&view, &replica.store().reader())? {}
    Ok(())
}

impl HistoryIndex {
    pub(crate) fn new(data_directory: &Path) -> Self {
        let directory = data_directory.join(INDEX_DIRECTORY_NAME);
        Self { directory, max_posting_count: MAX_POSTING_COUNT, contents: Mutex::new(None) }
    }

    pub(super) fn get_contents(&self) -> IndexContents {
        self.lock_contents().clone()
    }

    /// Indexes some of the entries of `view` that no segment covers. Returns whether more may remain.
    ///
    /// The new segment also replaces those that are not much larger, so the number of segments that are not
    /// full is logarithmic.
    pub(crate) fn add_segment(&self, view: &View, reader: &dyn StoreReader) -> Result<bool, StoreError> {
        {
            // Read from the segments, the set has a range for each writer of the season.
            let mut contents = self.lock_contents();
            contents.dots = Arc::new(contents.dots.share_table(view.visible_cut()));
        }
        let contents = self.get_contents();
        let mut dots = view.visible_cut().difference(&contents.dots).intersection(view.whole_dots());
        if dots.is_empty() {
            return Ok(false);
        }
        let count_dots =
            |segment: &Segment| segment.list_ranges().map(|range| u64::from(range.count_dots())).sum();
        let mut merged: Vec<_> = contents.segments.into_iter().filter(|segment| !segment.is_full()).collect();
        merged.sort_by_cached_key(|segment| -> u64 { count_dots(segment) });
        merged.retain(|segment| {
            let is_merged = count_dots(segment) <= 2 * dots.count_dots();
            if is_merged {
                dots = dots.union(&segment.list_ranges().collect());
            }
            is_merged
        });
        let Some(segment) = self.build_segment(&dots, reader)? else { return Ok(false) };
        let is_full = segment.is_full();
        self.replace_segments(&merged, Some(segment));
        Ok(is_full)
    }

    /// Removes the segments `removed`, and adds `added`.
    pub(super) fn replace_segments(&self, removed: &[Arc<Segment>], added: Option<Segment>) {
        let mut contents = self.lock_contents();
        let mut segments = std::mem::take(&mut contents.segments);
        for segment in
            segments.extract_if(.., |segment| removed.iter().any(|other| Arc::ptr_eq(segment, other)))
        {
            let _ = fs::remove_file(&segment.path);
        }
        // Segments that a crash left behind can overlap others. Their entries then count as not indexed, which is safe.
        let removed_dots = removed.iter().flat_map(|segment| segment.list_ranges()).collect();
        let added_dots = added.iter().flat_map(Segment::list_ranges).collect();
        segments.extend(added.map(Arc::new));
        *contents = IndexContents {
            segments,
            dots: Arc::new(contents.dots.difference(&removed_dots).union(&added_dots)),
        };
    }

    /// Indexes the first of `dots`, as many as fit. Returns `None` if the log has none of them.
    fn build_segment(&self, dots: &DotSet, reader: &dyn StoreReader) -> Result<Option<Segment>, StoreError> {
        let (mut postings, mut indexed) = (Vec::new(), Vec::<DotRange>::new());
        for ranges in dots.split_ranges(Dot::default(), SCAN_DOT_COUNT) {
            reader.scan_entries(&ranges, &mut |entry| {
                if postings.len() < self.max_posting_count && entry.is_whole() {
                    push_postings(entry, |_| true, |_| true, &mut postings);
                    match indexed.last_mut() {
                        Some(range) if Dot::new(range.writer, range.last + 1) == entry.dot => range.last += 1,
                        _ => indexed.push(entry.dot.into()),
                    }
                }
            })?;
            if postings.len() >= self.max_posting_count {
                break;
            }
        }
        if indexed.is_empty() {
            return Ok(None);
        }
        let path = self.directory.join(format!("{:016x}.{SEGMENT_EXTENSION}", rand::random::<u64>()));
        let is_full = postings.len() >= self.max_posting_count;
        let segment = create_private_directory(&self.directory)
            .and_then(|()| Segment::write(path, &indexed.into_iter().collect(), postings, is_full));
        segment
            .map(Some)
            .map_err(|error| StoreError::Io(format!("cannot write to {}: {error}", self.directory.display())))
    }

    fn lock_contents(&self) -> MappedMutexGuard<'_, IndexContents> {
        MutexGuard::map(self.contents.lock(), |contents| contents.get_or_insert_with(|| self.load_contents()))
    }

    /// Removes the files that are not readable segments.
    fn load_contents(&self) -> IndexContents {
        let mut segments = Vec::new();
        for path in fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
            let is_segment = path.extension().is_some_and(|extension| extension == SEGMENT_EXTENSION);
            match is_segment.then(|| Segment::open(&path)) {
                Some(Ok(segment)) => segments.push(Arc::new(segment)),
                _ => drop(fs::remove_file(path)),
            }
        }
        let dots = Arc::new(segments.iter().flat_map(|segment| segment.list_ranges()).collect());
        IndexContents { segments, dots }
    }
}
