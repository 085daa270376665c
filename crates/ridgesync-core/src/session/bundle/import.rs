//! Turns a bundle into deliveries for one device.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::custody::{CustodyImport, ReplyTarget};
use super::export::{BundleContents, collect_needed_boards};
use super::format::{Header, MAX_BUNDLE_LENGTH, Record, SnapshotHeader, decode_set};
use crate::alerts::{AlertBatch, AlertDelivery, RecordKey};
use crate::codec::decode_bulk_piece;
use crate::items::stamp_bounds::{BoundedCut, StampBounds};
use crate::session::codec::{EntryCodec, WireCodec};
use crate::session::frames::check_whole;
use crate::session::names::decode_labels;
use crate::session::sets::decode_heads;
use crate::state::{ForeignWrites, Piece, SnapshotCut, StagingOptions, State};
use crate::varint::Reader;
use crate::{BoardId, BoardSet, Cut, DecodeError, Delivery, DeviceId, Dot, DotSet, Entry, Time, View};

/// A decoded bundle, and what it adds to one view.
#[derive(Debug)]
pub struct BundleImport {
    /// The device that has written it. The host must check that against the authenticated sender.
    pub source: DeviceId,
    /// Whether that is an archive. The host must check this too.
    pub is_archive: bool,
    /// The source's wall clock at the export, in Unix seconds.
    pub exported_at_s: u64,
    /// The source's active and joining boards, and those whose snapshots it carries for other devices.
    pub needed_boards: BoardSet,
    /// Makes an export a reply to this bundle.
    pub reply_target: ReplyTarget,
    /// All that it has.
    pub contents: BundleContents,
    /// What the replica must ingest, in order. The host must drop the notices whose signature is invalid.
    pub deliveries: Vec<Delivery>,
    /// The view for which it was decoded.
    view: View,
    new_dots: DotSet,
    new_alert_count: u64,
    /// Whether it has alert records or notices that the view lacks.
    has_new_records: bool,
    /// The cut and the boards of the snapshots, and the heads of those on the device's own boards.
    snapshot_cut: Cut,
    boards: BoardSet,
    heads: Vec<(BoardId, DotSet)>,
}

/// What an import has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BundleOutcome {
    /// Whether the device had all of the bundle that it can use.
    pub is_redundant: bool,
    /// The entries that the device lacked, and now stores.
    pub stored_count: u64,
    /// The entries on other boards that exceed the relay budget.
    pub refused_count: u64,
    /// The alerts that the device lacked.
    pub new_alert_count: u64,
    /// The boards that lacked a part of their snapshot in the bundle, and now show all of it.
    pub updated_boards: BoardSet,
    /// The boards that still lack a part of it.
    pub unapplied_boards: BoardSet,
    /// The active boards whose absence from the bundle is the cause of that. Otherwise the bundle is too old for this device.
    pub missing_boards: BoardSet,
}

impl BundleImport {
    /// Decodes and validates all of `bytes`, for the device with `view`.
    pub fn decode(bytes: &[u8], view: &View, now: Time) -> Result<Self, DecodeError> {
        DecodeError::check_limit("the length of a bundle", bytes.len(), MAX_BUNDLE_LENGTH)?;
        let (state, mut reader) = (&*view.0, Reader::new(bytes));
        let Record::Header(header) = Record::read(&mut reader)? else {
            return Err(DecodeError::Malformed("a bundle does not start with its header"));
        };
        let archived = decode_set(&header.archived, &DotSet::new())?;
        let mut snapshots =
            header.snapshots.as_ref().map(|header| Snapshots::new(header, &archived, state)).transpose()?;
        let is_unknown = |signed: &crate::SignedNotice| !state.notices().all().contains_key(&signed.notice);
        let target = header.reply_target.as_deref().map(ReplyTarget::decode).transpose()?;
        let answered = target.filter(|target| target.device == state.device());
        let CustodyImport { deliveries, requested_dots, reply_target } =
            CustodyImport::decode(&header, answered.as_ref(), state)?;
        let mut import = Self {
            source: header.source,
            is_archive: header.is_archive,
            exported_at_s: header.time_s,
            needed_boards: decode_set(&header.needed_boards, &BoardSet::default())?,
            reply_target,
            contents: BundleContents::default(),
            deliveries: vec![Delivery::Notices(header.notices.clone())],
            view: view.clone(),
            new_dots: DotSet::new(),
            new_alert_count: 0,
            has_new_records: header.notices.iter().any(is_unknown),
            snapshot_cut: Cut::new(),
            boards: BoardSet::default(),
            heads: Vec::new(),
        };
        let (mut entries, mut plain_length) = (Vec::new(), 0);
        loop {
            match (Record::read(&mut reader)?, &mut snapshots) {
                (Record::Alerts(bytes), _) => import.add_alerts(AlertBatch::decode(bytes)?),
                (Record::Labels(bytes), _) => {
                    let mut labels = decode_labels(bytes)?;
                    // In a session the source would first have got this device's write-offs.
                    if !knows_write_offs(&header, state) {
                        labels.iter_mut().for_each(|(_, label)| label.remove_unproven_parts());
                    }
                    let named = labels.iter().map(|(board, _)| *board).collect();
                    let shared = state.directory().unshared_boards().intersection(&named);
                    import.deliveries.push(Delivery::Labels(labels));
                    if header.source != state.device() && !shared.is_empty() {
                        import.deliveries.push(Delivery::PeerNames(shared));
                    }
                }
                (Record::Entries(bytes), _) => {
                    let batch = check_whole(WireCodec.decode_bulk(bytes)?)?;
                    plain_length += batch.iter().map(|entry| entry.body.len()).sum::<usize>();
                    entries.extend(batch);
                }
                (Record::Slots(bytes), Some(snapshots)) => plain_length += snapshots.add_slots(bytes)?,
                (Record::End, _) if reader.is_empty() => break,
                _ => return Err(DecodeError::Malformed("a bundle has an unexpected record")),
            }
            DecodeError::check_limit("the decoded length of a bundle", plain_length, MAX_BUNDLE_LENGTH)?;
        }
        import.add_archived_cut(&header, archived, now)?;
        import.deliveries.extend(deliveries);
        let used = snapshots.as_ref().filter(|snapshots| !snapshots.pieces.is_empty());
        import.add_entries(entries, &requested_dots, used.map(|snapshots| &snapshots.snapshot_cut.cut));
        snapshots.into_iter().for_each(|snapshots| import.add_snapshots(snapshots, answered.is_some()));
        Ok(import)
    }

    /// Compares `view`, which has the ingested and applied deliveries, with the one before.
    pub fn describe_outcome(&self, view: &View) -> BundleOutcome {
        let (before, after) = (&*self.view.0, &*view.0);
        // A gateway joins a board again that it has just left or evicted.
        let joining = before.joining().difference(after.hidden());
        let list_lacking_boards = |state: &State| -> BoardSet {
            let lacks_entries = |(board, heads): &&(BoardId, DotSet)| {
                (joining.contains(*board) && state.joining().contains(*board))
                    || !heads.is_subset(state.visible())
            };
            self.heads.iter().filter(lacks_entries).map(|(board, _)| *board).collect()
        };
        let (lacking, unapplied_boards) = (list_lacking_boards(before), list_lacking_boards(after));
        let cut = after.visible().join(&self.snapshot_cut);
        let stored_count = self.new_dots.intersection(after.whole()).count_dots();
        BundleOutcome {
            is_redundant: self.new_dots.is_empty()
                && lacking.is_empty()
                && !self.has_new_records
                && after.archived() == before.archived()
                && after.directory().boards() == before.directory().boards(),
            stored_count,
            refused_count: self.new_dots.count_dots() - stored_count,
            new_alert_count: self.new_alert_count,
            updated_boards: lacking.difference(&unapplied_boards),
            missing_boards: match unapplied_boards.is_empty() {
                true => BoardSet::default(),
                false => after.snapshot_needs().find_boards_to_replace(&cut).difference(&self.boards),
            },
            unapplied_boards,
        }
    }

    fn add_alerts(&mut self, batch: AlertBatch) {
        let log = self.view.0.alerts();
        let is_alert = |(key, _): &(RecordKey, bool)| matches!(key, RecordKey::Alert(..));
        let is_new_alert = |(key, _): &(RecordKey, bool)| matches!(key, RecordKey::Alert(id, _) if log.get_thread(*id).is_none_or(|thread| thread.content().is_none()));
        let news = log.select_news(batch.clone());
        self.contents.alert_count += batch.list_keys().filter(is_alert).count() as u64;
        self.new_alert_count += news.list_keys().filter(is_new_alert).count() as u64;
        self.has_new_records |= !news.is_empty();
        self.deliveries.push(Delivery::Alerts(AlertDelivery(batch)));
    }

    /// Adds what an inventory says.
    fn add_archived_cut(&mut self, header: &Header, archived: DotSet, now: Time) -> Result<(), DecodeError> {
        let (mut bounds, cut) = (StampBounds::default(), decode_set(&header.bounds.1, &archived)?);
        bounds.apply_change(header.bounds.0.clone());
        self.deliveries.push(Delivery::Archived(archived.clone()));
        self.deliveries
            .extend((!cut.is_empty()).then_some(Delivery::StampBounds(BoundedCut { cut, bounds })));
        self.deliveries
            .extend(header.is_archive.then_some(Delivery::ArchiveBundle(header.source, header.time_s)));
        if let Some(mut archive_time) = header.archive_time {
            archive_time.check_relayed_time(now.wall_s, header.time_s);
            self.deliveries.push(Delivery::ArchiveTime(archive_time, archived));
        }
        Ok(())
    }

    /// `snapshot_cut` is that of the snapshots, if the device needs any.
    fn add_entries(&mut self, mut entries: Vec<Entry>, requested_dots: &DotSet, snapshot_cut: Option<&Cut>) {
        let state = &*self.view.0;
        self.contents.transaction_count = entries.len() as u64;
        // A tablet has no use for the history that it shows, and may have dropped it for its expired values.
        let shown = if state.role().is_archive() { Cut::new() } else { state.find_evictable() };
        let known =
            shown.difference(&state.select_lasting_dots(&shown).union(requested_dots)).union(state.whole());
        if self.is_archive && !state.role().is_archive() {
            let dots: DotSet = entries.iter().map(|entry| entry.dot).collect();
            self.deliveries.push(Delivery::Pinned(dots.select_device(self.source)));
        }
        entries.retain(|entry| !known.contains(entry.dot));
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        self.new_dots = entries.iter().map(|entry| entry.dot).collect();
        let mut needed = select_needed_dots(&entries, state);
        snapshot_cut.into_iter().for_each(|cut| needed = needed.union(cut));
        let (needed, relayed) = entries.into_iter().partition(|entry| needed.contains(entry.dot));
        self.deliveries.extend([Delivery::NeededEntries(needed), Delivery::Entries(relayed)]);
    }

    fn add_snapshots(&mut self, snapshots: Snapshots, is_reply: bool) {
        let Snapshots { snapshot_cut, boards, pieces, options, foreign_writes } = snapshots;
        (self.contents.board_count, self.boards) = (boards.len() as u64, boards);
        self.snapshot_cut = snapshot_cut.cut.clone();
        let (active, joining) = (self.view.0.active(), self.view.0.joining());
        let own = pieces.iter().filter(|(board, _)| active.contains(**board) || joining.contains(**board));
        self.heads = own.map(|(board, piece)| (*board, piece.heads.clone())).collect();
        if !pieces.is_empty() {
            self.deliveries.push(Delivery::ForeignWrites(foreign_writes));
            self.deliveries.push(Delivery::BundleSnapshots {
                snapshot_cut,
                pieces: pieces.into_iter().collect(),
                options,
                is_reply,
            });
        }
    }
}

/// The snapshots of a bundle while it is decoded.
struct Snapshots {
    snapshot_cut: SnapshotCut,
    boards: BoardSet,
    /// Those that the device needs. An archive gets its boards only from entries.
    pieces: BTreeMap<BoardId, Piece>,
    options: StagingOptions,
    foreign_writes: ForeignWrites,
}

impl Snapshots {
    fn new(header: &SnapshotHeader, archived: &DotSet, state: &State) -> Result<Self, DecodeError> {
        let cut = decode_set(&header.cut, archived)?;
        let snapshot_cut = SnapshotCut {
            dependencies: decode_heads(&header.dependencies, &cut)?,
            cut: cut.try_into()?,
            stamp: header.stamp,
            write_offs: decode_set(&header.write_offs, &DotSet::new())?,
        };
        let (cut_id, mut pieces) = (snapshot_cut.compute_id(), BTreeMap::new());
        let needed = collect_needed_boards(state);
        for (board, heads) in &header.heads {
            if needed.contains(*board) && !state.role().is_archive() {
                let heads = decode_heads(heads, &snapshot_cut.cut)?;
                pieces.insert(*board, Piece { cut_id, heads, ..Piece::default() });
            }
        }
        let options =
            StagingOptions { defect: None, replaces_newer: true, is_from_holder: header.is_from_holder };
        Ok(Self {
            snapshot_cut,
            boards: header.heads.iter().map(|(board, _)| *board).collect(),
            pieces,
            options,
            foreign_writes: ForeignWrites {
                dots: decode_set(&header.foreign_writes.0, archived)?,
                boards: decode_set(&header.foreign_writes.1, &BoardSet::default())?,
            },
        })
    }

    /// Returns the length of the slots.
    fn add_slots(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        let difference = decode_bulk_piece(bytes)?.difference;
        for (board, slots) in &difference {
            self.pieces
                .get_mut(board)
                .into_iter()
                .for_each(|piece| piece.slots.apply_difference(*board, slots));
        }
        Ok(difference.iter().map(|(_, slots)| slots.len()).sum())
    }
}

/// Whether the source had every write-off that has reached the device with `state`.
fn knows_write_offs(header: &Header, state: &State) -> bool {
    let get_range = |signed: &crate::SignedNotice| match signed.notice {
        crate::Notice::WriteOff { range } => Some(range),
        _ => None,
    };
    state.notices().applied_write_offs().is_subset(&header.notices.iter().filter_map(get_range).collect())
}

/// The causal past of those `entries` that are on the device's boards or are its own. It is outside the relay budget.
/// `entries` are in stamp order.
fn select_needed_dots(entries: &[Entry], state: &State) -> DotSet {
    let (boards, mut last_sequences) = (state.active().union(state.joining()), HashMap::default());
    for entry in entries.iter().rev().map(Entry::as_ref) {
        let is_needed = state.role().is_archive()
            || last_sequences.get(&entry.dot.writer).is_some_and(|&last| last >= entry.dot.sequence)
            || entry.dot.writer.device() == state.device()
            || entry.slices().any(|(board, _)| boards.contains(board));
        for dot in entry.dependencies().chain([entry.dot]).filter(|_| is_needed) {
            let last = last_sequences.entry(dot.writer).or_insert(dot.sequence);
            *last = dot.sequence.max(*last);
        }
    }
    DotSet::from_prefixes(last_sequences.into_iter().map(|(writer, sequence)| Dot::new(writer, sequence)))
}
