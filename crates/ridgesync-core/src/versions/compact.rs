//! The body of a delta in the compact format: a kind, the tombstones as a plain delta, the modelled slots, and a checksum.

use xxhash_rust::xxh3::xxh3_64;

use super::plain::decode_plain_delta;
use super::{BoardChanges, DeltaContext, DeltaError, encode_plain_delta};
use crate::DecodeError;
use crate::codec::ColumnBits;
use crate::codec::delta::{
    BASE_MISMATCH, DeltaModels, DeltaPlan, decode_compact_delta, encode_compact_delta,
};
use crate::items::{BoardMap, BoardState};
use crate::varint::{Reader, write_prefixed};

/// The first byte of a body. After [`PLAIN`] follows a plain delta.
const MODELLED: u8 = 0;
const PLAIN: u8 = 1;

/// Encodes `plan` and `tombstones`, or returns `None` if they exceed a limit of the models.
pub(super) fn encode_modelled(
    plan: &DeltaPlan<'_>,
    tombstones: &[BoardChanges],
    models: DeltaModels<'_>,
    bits: Option<&mut ColumnBits>,
) -> Option<Vec<u8>> {
    let mut bytes = vec![MODELLED];
    write_prefixed(
        &mut bytes,
        &if tombstones.is_empty() { Vec::new() } else { encode_plain_delta(tombstones) },
    );
    bytes.extend(encode_compact_delta(plan, models, bits).ok()?);
    bytes.extend(compute_body_checksum(&bytes, models));
    Some(bytes)
}

/// Encodes `changes` without the models.
pub(super) fn encode_unmodelled(changes: &[BoardChanges]) -> Vec<u8> {
    [vec![PLAIN], encode_plain_delta(changes)].concat()
}

/// Reverses [`encode_modelled`] and [`encode_unmodelled`].
pub(super) fn decode_body(
    (context, models): (&DeltaContext<'_>, DeltaModels<'_>),
    bytes: &[u8],
    base: &BoardMap,
    max_length: usize,
) -> Result<Vec<BoardChanges>, DeltaError> {
    if let [PLAIN, plain @ ..] = bytes {
        return Ok(decode_plain_delta(plain, max_length)?.0);
    }
    let body =
        bytes.split_last_chunk().filter(|(body, checksum)| compute_body_checksum(body, models) == **checksum);
    let Some(([MODELLED, body @ ..], _)) = body else {
        return Err(DecodeError::Malformed(
            "a compact delta is damaged, or has another scope, cut or lexicon",
        )
        .into());
    };
    let mut reader = Reader::new(body);
    let (tombstones, length) = match reader.read_prefixed()? {
        [] => Default::default(),
        plain => decode_plain_delta(plain, max_length)?,
    };
    let select_base =
        |board| base.get(board).filter(|_| context.has_base(*board)).cloned().unwrap_or_default();
    let base: Vec<BoardState> = context.boards.iter().map(select_base).collect();
    // The checksum has shown that the bytes are the sender's, so a base that misleads the models is the likely cause of an error.
    let has_base = base.iter().any(|state| state.slot_count() > 0);
    let all_slots =
        decode_compact_delta(reader.remaining, models, &base, max_length - length).map_err(|error| {
            if has_base || error == BASE_MISMATCH { DeltaError::BaseMismatch } else { error.into() }
        })?;
    let (mut all_changes, mut tombstones) = (Vec::new(), tombstones.into_iter().peekable());
    for (&board, mut slots) in context.boards.iter().zip(all_slots) {
        slots.sort_unstable_by(|left, right| left.key().cmp(&right.key()));
        let removed = tombstones.next_if(|changes| changes.board == board && changes.slots.is_empty());
        let changes = BoardChanges {
            board,
            slots,
            removed: removed.map(|changes| changes.removed).unwrap_or_default(),
        };
        all_changes.extend((!changes.is_empty()).then_some(changes));
    }
    match tombstones.next() {
        None => Ok(all_changes),
        Some(changes) => Err(DecodeError::for_value(
            "the board of a tombstone",
            changes.board,
            "the next one of the scope",
        )
        .into()),
    }
}

/// It also covers `models`, since other ones would decode `body` to other slots.
pub(super) fn compute_body_checksum(body: &[u8], models: DeltaModels<'_>) -> [u8; 4] {
    let lexicon = models.lexicon.filter(|lexicon| !lexicon.parts().is_empty());
    let lexicon = lexicon.map_or([0; 2], |lexicon| [lexicon.id(), lexicon.parts().len() as u64]);
    let parts = [xxh3_64(body), models.cut.compute_hash() as u64].into_iter().chain(lexicon);
    let parts = parts.chain(models.boards.iter().map(|board| board.0));
    (xxh3_64(&Vec::from_iter(parts.flat_map(u64::to_le_bytes))) as u32).to_le_bytes()
}
