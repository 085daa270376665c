//! The present record for each record in a board mirror of format 6 or 7.

use super::{convert_box, convert_items, store7};
use crate::state::Piece;
use crate::state::board_mirror::{Flags, Record, Summary};
use crate::store::{StoreError, describe_damage};

/// `bytes` follow the prefix of the record. The mirror's decoder converts the ids of snapshot cuts.
pub(in crate::legacy) fn convert_board_mirror_record<const FORMAT: u32>(
    bytes: &[u8],
) -> Result<Record<'_>, StoreError> {
    use store7::BoardMirrorRecord::*;

    let stored: store7::BoardMirrorRecord<'_, FORMAT> =
        postcard::from_bytes(bytes).map_err(describe_damage)?;
    Ok(match stored {
        End(summary) => Record::End(convert_box(summary)),
        Dots(index, ranges) => Record::Dots(index, ranges),
        LoweredDots(dots) => Record::LoweredDots(dots),
        Heads(board, heads) => Record::Heads(board, heads),
        Slot(board, bytes) => Record::Slot(board, bytes),
        SnapshotCut(id, parts) => Record::SnapshotCut(id, Box::new((parts.0.into(), parts.1))),
        Retained(board, piece) => {
            Record::Retained(board, piece.map(|piece| Piece::try_from(*piece)).transpose()?.map(Box::new))
        }
        Name(board, name) => Record::Name(board, name),
        UnconfirmedNames(boards) => Record::UnconfirmedNames(boards),
        LabelUpdates(board, updates) => Record::LabelUpdates(board, convert_items(updates)),
        Closing(board, closing) => Record::Closing(board, closing.into()),
        Notice(signed) => Record::Notice(signed),
        Flags(flags) => Record::Flags(convert_box(flags)),
        Left(board, piece) => Record::Left(board, Box::new((*piece).try_into()?)),
        Slots(board, bytes) => Record::Slots(board, bytes),
        Bounds(parts) => Record::Bounds(Box::new((parts.0.into(), parts.1))),
    })
}

impl From<store7::Summary> for Summary {
    fn from(stored: store7::Summary) -> Self {
        let store7::Summary { saved_format, device, dependencies, unforwarded, counters, content_hash } =
            stored;
        Self { saved_format, device, dependencies, unforwarded, counters: counters.into(), content_hash }
    }
}

impl<const FORMAT: u32> From<store7::Flags<FORMAT>> for Flags {
    fn from(stored: store7::Flags<FORMAT>) -> Self {
        let store7::Flags { write_offs, board_sets, replacements, detached } = stored;
        Self { write_offs, board_sets, replacements: replacements.into(), detached: detached.into() }
    }
}
