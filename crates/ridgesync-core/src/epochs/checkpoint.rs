//! The sealed boards at the oldest epoch that has not expired, from which a start seals the later ones again.
//!
//! It is one zstd frame with a checksum, of length-prefixed values: a [`Header`], and then each board.

use std::io::{self, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::application::compute_digest_change;
use super::sealed::{Frontier, Summary};
use super::{Chain, EpochId, SealedEpochs};
use crate::BoardId;
use crate::items::{BoardMap, BoardState};
use crate::types::serialization::serialize;
use crate::versions::EpochNumber;

/// A release with another format computes the boards from the log.
const FORMAT_VERSION: u32 = 1;

const COMPRESSION_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    epoch: (EpochNumber, EpochId),
    frontier: Frontier,
    summary: Summary,
    board_count: usize,
}

/// What a host stores, so that a start reads only the log of the retention period. Losing it costs only time.
#[derive(Debug)]
pub struct Checkpoint(pub(super) SealedEpochs);

impl Checkpoint {
    /// Writes the bytes that [`Sealer::load_checkpoint`](super::Sealer::load_checkpoint) reads. It holds one board at a time.
    pub fn write(&self, output: impl Write) -> io::Result<()> {
        let (epoch, versions) = (self.0.get_first(), self.0.get_versions());
        let boards = Vec::from_iter(self.0.get_boards().keys().copied());
        let mut encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        let header = Header {
            format_version: FORMAT_VERSION,
            epoch: (epoch.number(), epoch.id()),
            frontier: self.0.compute_frontier(epoch),
            summary: epoch.summary.clone(),
            board_count: boards.len(),
        };
        write_value(&mut encoder, &header)?;
        for board in boards {
            let bytes = versions.build_board(board, epoch.number()).to_bytes();
            write_value(&mut encoder, &(board, serde_bytes::Bytes::new(&bytes)))?;
        }
        encoder.finish()?.flush()
    }
}

/// The epochs of `chain` up to that of the checkpoint in `input`. Fails unless the id in `chain` proves its boards.
pub(super) fn read_checkpoint(input: impl Read, mut chain: Chain) -> io::Result<SealedEpochs> {
    let mut decoder = zstd::Decoder::new(input)?;
    let Header { format_version, epoch: (number, id), frontier, summary, board_count } =
        read_value(&mut decoder)?;
    if format_version != FORMAT_VERSION {
        return Err(describe_invalid(format!(
            "format_version is {format_version}, expected {FORMAT_VERSION}"
        )));
    }
    let parent = number.checked_sub(1).and_then(|number| chain.get_id(number));
    let Some(parent) = parent.filter(|_| chain.contains((number, id))) else {
        return Err(describe_invalid(format!("its epoch {number} is not among the stored records")));
    };
    let (mut boards, mut slot_digest) = (BoardMap::new(), 0u128);
    for _ in 0..board_count {
        let (board, bytes): (BoardId, serde_bytes::ByteBuf) = read_value(&mut decoder)?;
        let slots = BoardState::from_bytes(&bytes).map_err(describe_invalid)?;
        slot_digest = slot_digest.wrapping_add(compute_digest_change(board, &BoardState::default(), &slots));
        boards.insert(board, slots);
    }
    // Reading to the end verifies the checksum.
    io::copy(&mut decoder, &mut io::sink())?;
    let summary = Summary { slot_digest, ..summary };
    if summary.compute_id(parent, &frontier.cut) != id {
        return Err(describe_invalid(format!("its boards are not those of epoch {number}")));
    }
    chain.truncate_after(number);
    Ok(SealedEpochs::from_root(chain, frontier, summary, boards))
}

fn write_value(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = serialize(value);
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(&bytes)
}

fn read_value<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    input.read_exact(&mut length)?;
    input.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(describe_invalid)
}

fn describe_invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
