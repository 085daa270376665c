//! One entry of a stream: its header, its shape, its boards, then its operations.

mod absent_fields;
mod dots;
mod known_tasks;
mod layout;
mod operations;
mod payloads;
mod repair_keys;
mod repairs;
mod slot_hashes;
mod targets;
mod versions;
mod write_times;

use smallvec::SmallVec;

use self::known_tasks::KnownTasks;
pub use self::layout::SourceEntry;
use self::operations::OperationModel;
use self::slot_hashes::SlotHashModel;
use self::targets::TargetModel;
use crate::codec::columns::Column;
use crate::codec::entropy::numbers::BitModel;
use crate::codec::entropy::range_coder::Coder;
use crate::codec::lexicon::Lexicon;
use crate::codec::limits::MAX_MODELLED_LENGTH;
use crate::codec::models::boards::{BoardIndex, BoardRole, GroupIndex, Member};
use crate::codec::models::shapes::ShapeModel;
use crate::codec::models::stamps::EntryStampModel;
use crate::codec::models::values::ValueModel;
use crate::codec::shared::SharedModels;
use crate::codec::shared::dictionary::Dictionary;
use crate::codec::stream_context::{References, StreamContext};
use crate::codec::writers::WriterModel;
use crate::entry::RequestHash;
use crate::types::request_identity::RequestIdentity;
use crate::{BoardId, DecodeError, Dot, EntryRef, Stamp};

/// The entry that an operation belongs to.
#[derive(Clone, Copy)]
pub struct EntryContext<'a, 'source> {
    /// On an encoder, the entry.
    pub source: &'a SourceEntry<'source>,
    /// The boards of the slices that the shape lists.
    pub boards: &'a [BoardIndex],
    /// The entry's dot.
    pub dot: Dot,
    /// Its stamp, or the one that the operation writes.
    pub stamp: Stamp,
    /// The author's group.
    pub group: GroupIndex,
    is_whole: bool,
}

impl EntryContext<'_, '_> {
    /// Whether a slice on `board` would have been kept.
    #[inline]
    pub fn may_have_slice(&self, board: BoardIndex, shared: &SharedModels) -> bool {
        self.is_whole || (board as usize) < shared.boards.scope().len()
    }
}

/// All models of an entry stream.
#[derive(Default)]
pub struct EntryModel {
    /// The boards, slots and values.
    pub shared: SharedModels,
    stamps: EntryStampModel,
    shapes: ShapeModel,
    targets: TargetModel,
    operations: OperationModel,
    /// The bits spent on dots, stamps and dependencies since the caller last took them.
    pub header_bit_count: usize,
    is_raw: BitModel,
    is_whole: [BitModel; 2],
    was_whole: bool,
    has_request_hash: BitModel,
    has_request_extension: BitModel,
    header_dots: Vec<Dot>,
}

impl EntryModel {
    /// Starts a stream.
    pub fn new(context: &StreamContext, dictionary: Option<Dictionary>) -> Box<Self> {
        let mut shared = SharedModels::new(&context.boards, dictionary);
        shared.writers = WriterModel::new(context.from.clone());
        Box::new(Self { shared, ..Self::default() })
    }

    /// Gives the models `references` and `lexicon`, before the first entry.
    pub fn load_references(&mut self, references: References, lexicon: Option<Lexicon>) {
        self.shared.values = ValueModel::new(lexicon);
        match references {
            References::None => {}
            References::SlotHashes(boards) => self.targets.hashes = Some(SlotHashModel::new(boards)),
            // Both sides stop at the same error.
            References::Entries(entries) => {
                self.operations.known_tasks = KnownTasks::load(&entries, &mut self.shared).unwrap_or_default()
            }
        }
    }

    /// Codes `entry`, and returns its dot and stamp. A decoder appends the body to `output`. `source` is scratch
    /// space.
    pub fn code<'a, C: Coder>(
        &mut self,
        coder: &mut C,
        entry: EntryRef<'a>,
        source: &mut SourceEntry<'a>,
        output: &mut Vec<u8>,
    ) -> Result<(Dot, Stamp), DecodeError> {
        let start_position = coder.get_bit_position();
        let (dot, writer, is_same_writer) = self.shared.writers.code_dot(coder, entry.dot)?;
        coder.set_column(Column::Stamps);
        let stamp = self.stamps.code(coder, entry.stamp, is_same_writer);
        coder.set_column(Column::Framing);
        if self.is_raw.code(coder, C::IS_ENCODER && !source.parse(entry)) {
            if let Some(hashes) = self.targets.hashes.as_mut().filter(|_| C::IS_ENCODER) {
                hashes.record_raw_entry(entry);
            }
            coder.code_raw_bytes(entry.body, output)?;
            return Ok((dot, stamp));
        }
        let is_whole = self.is_whole[usize::from(self.was_whole)].code(coder, entry.is_whole());
        self.was_whole = is_whole;
        self.header_dots.clear();
        if is_whole {
            self.header_dots.extend(entry.dependencies());
            self.shared.writers.code_dependencies(
                coder,
                writer,
                &mut self.header_dots,
                MAX_MODELLED_LENGTH / 8,
            )?;
        }
        let identity = entry.get_request_identity();
        if self.has_request_hash.code(coder, identity.is_some()) {
            let RequestIdentity { hash, extension } = identity.unwrap_or(RequestHash(0).into());
            let hash = RequestHash(coder.code_raw_bits(hash.0, RequestHash::BIT_COUNT));
            let extension = (self.has_request_extension.code(coder, extension.is_some()))
                .then(|| coder.code_raw_bits(extension.unwrap_or(0), RequestIdentity::EXTENSION_BIT_COUNT));
            self.header_dots.splice(..0, RequestIdentity { hash, extension }.list_tags());
        }
        coder.set_column(Column::Stamps);
        let time = source.operations.first().and_then(|source| source.operation.time);
        self.operations.write_times.code_wall_time(coder, time.map(|time| time.wall_s), stamp);
        self.header_bit_count += coder.get_bit_position().saturating_sub(start_position);
        let group = self.shared.boards.find_group(Member::Writer(writer));
        self.code_slices(coder, source, (group, dot, stamp, is_whole))?;
        if !C::IS_ENCODER {
            self.operations.builder.write_body(is_whole, &self.header_dots, output);
        }
        Ok((dot, stamp))
    }

    /// Replaces the models of values, and those of slots, if their estimated size exceeds `max_memory`. Returns
    /// false if the models of writers and boards exceed it. Both sides compute the same estimates.
    #[inline]
    pub fn limit_memory(&mut self, max_memory: usize) -> bool {
        let SharedModels { values, slots, .. } = &mut self.shared;
        let value_memory = values.get_memory_usage()
            + slots.get_field_memory_usage()
            + self.shapes.get_memory_usage()
            + self.operations.get_memory_usage();
        if value_memory > max_memory {
            *values = ValueModel::new(values.get_lexicon());
            (self.shapes, self.operations) = Default::default();
            slots.clear_fields();
        }
        if self.shared.get_slot_memory_usage() + self.targets.get_memory_usage() > max_memory {
            self.shared.clear_slots();
            let hashes = self.targets.hashes.take();
            (self.targets, self.operations) = Default::default();
            self.targets.hashes = hashes;
        }
        self.shared.boards.get_memory_usage() + self.shared.writers.get_memory_usage() <= max_memory
    }

    #[inline]
    fn code_slices<C: Coder>(
        &mut self,
        coder: &mut C,
        source: &SourceEntry<'_>,
        (group, dot, stamp, is_whole): (GroupIndex, Dot, Stamp, bool),
    ) -> Result<(), DecodeError> {
        let shared = &mut self.shared;
        coder.set_column(Column::Shapes);
        let history = (is_whole, shared.boards.get_width_history(group));
        let shape =
            self.shapes.code(coder, (&source.key, source.slices.len()), history, &mut shared.values)?;

        coder.set_column(Column::Boards);
        let role = if is_whole { BoardRole::WholeSlice } else { BoardRole::TrimmedSlice };
        let mut boards: SmallVec<[BoardIndex; 4]> = SmallVec::new();
        for index in 0..shape.len() {
            coder.check_input()?;
            let id = source.slices.get(index).map_or(BoardId(0), |slice| slice.board);
            boards.push(shared.boards.code(coder, id, group, role)?);
        }

        let context = EntryContext { source, boards: &boards, dot, stamp, group, is_whole };
        for (index, (&slice, &board)) in shape.iter().zip(&boards).enumerate() {
            shared.open_board::<C>(board);
            let signatures = self.shapes.get_slice(slice);
            if !C::IS_ENCODER && signatures.is_empty() {
                self.operations.builder.add_board(shared.boards.get_id(board));
            }
            let mut order =
                source.slices.get(index).map_or(&[][..], |slice| &source.order[slice.operations.clone()]);
            for run in signatures.chunk_by(|a, b| a == b) {
                let signature = self.shapes.signatures.get(run[0]);
                let sources = (order.split_off(..run.len()).unwrap_or_default(), run.len());
                for target in self.targets.code(coder, (board, signature), sources, &context, shared)? {
                    coder.check_input()?;
                    self.operations.code(coder, (target, signature), &context, shared)?;
                }
            }
        }
        if !is_whole {
            shared.boards.record_stamp(group, stamp.with_dot(Some(dot)));
        }
        Ok(())
    }
}
