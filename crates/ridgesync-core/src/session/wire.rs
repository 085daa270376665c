//! The messages of a session. A frame is a LEB128 length and one message in postcard encoding, so the
//! order of variants and fields is the wire format.

use serde::{Deserialize, Serialize};

use super::forwarding::ForwardedStep;
use super::hub::Uplink;
use super::sets::{BaselineId, BucketHashes, CodedSet, CutSummary};
use crate::state::{JoinRequest, serialize};
use crate::varint::{Reader, write_prefixed, write_varint};
use crate::{BoardId, DecodeError, Dot, DotSet, SignedNotice, Stamp};

/// The version of the wire format. Hosts compare it before they start a session.
pub const PROTOCOL_VERSION: u32 = 4;

/// The longest frame: the longest entry with room for its envelope.
pub(super) const MAX_FRAME_LENGTH: usize = crate::entry::MAX_ENTRY_LENGTH + (1 << 20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Message {
    /// The first message of each side.
    Hello(Hello),
    /// The peer's baseline is not stored here. Its coded sets and pushes are ignored until it sends `Restart`.
    UnknownBaseline,
    /// The sender's sets start again from the baseline, unless that was unknown, and its request is void.
    Restart,
    /// The sender's register `Reached` now holds the last cut that it received.
    CutAdopted,
    /// The hash of the archived cut that the sender has sent to another tablet on the receiver's link.
    CutOffered(u64),
    /// The sender's register for the archived cut now holds the offered cut with this hash.
    OfferAdopted(u64),
    Notices(Vec<SignedNotice>),
    Inventory(CodedInventory),
    /// The boards of the tablets that are one and two meetings away from the sender.
    Neighbors([Vec<u8>; 2]),
    JoinRequests(Vec<JoinRequest>),
    Uplink(Option<Uplink>),
    /// Each side has at most one request outstanding. Its response ends with `End`.
    Request(Request<CodedSet>),
    Response(Response),
    /// New whole entries, outside any response, from the session's entry encoder.
    Push(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The sender has stored these entries of the receiver.
    Receipt(Vec<u8>),
    /// The number of bytes that the sender has received and processed. Also the keep-alive.
    Ack(u64),
    /// The sender has stored and applied all that it asked for.
    Synced,
    /// Ends the response to `Entries` early, unless it has ended already.
    Interrupt,
    ForwardedStep(Box<ForwardedStep>),
    /// The sender's register for the archived cut now holds this vector. Its reference is the cut register.
    CutSummary(CutSummary),
    /// The summary gave another vector here, with these hashes. The effect is that of `UnknownBaseline`.
    SummaryRejected(BucketHashes),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hello {
    /// Whether the sender accepts relay data.
    pub relay: bool,
    /// The sets that the sender's registers start with.
    pub baseline_id: Option<BaselineId>,
    pub notice_digest: u32,
    /// The hash of a long frame that the sender has in part, and the length of that part.
    pub partial_frame: Option<(u64, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CodedInventory {
    pub visible: CodedSet,
    pub archived: CodedSet,
    pub unarchived: CodedSet,
    pub directory: Option<CodedSet>,
    pub updates: Updates,
    /// Whether the sender has received steps since its last inventory.
    pub has_steps: bool,
}

/// Whether the receiver of an inventory should run its requests again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Updates {
    None,
    /// Only the archived cut has grown: it should if it still needs any archived entry.
    Archived,
    Any,
}

/// Why a scope is requested. The order is the priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// The active boards. Only this response has unarchived entries.
    Own,
    /// The gaps that keep snapshots from being shown.
    Joining,
    /// The boards of tablets that wait for this one. The sender may narrow the scope.
    LocalPeers,
    /// The boards of tablets met earlier. The sender may narrow the scope.
    Neighborhood,
}

/// A request, with its sets either coded or plain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Request<Set> {
    /// Asks for steps: the slices on `scope` from the cut `from` to the largest cut that the peer can vouch for.
    CatchUp(CatchUp<Set>),
    /// Asks for snapshots, each from its resume id or from the start. The requester shows those in `active`.
    Snapshots { boards: Set, active: Set, from: Set, resume_ids: Vec<(BoardId, String)>, limit: Limit },
    /// Asks for the whole entries that are in `dots`, or that are not.
    Entries { dots: Set, is_exclusion: bool, limit: Limit },
    /// Asks for the names of the boards that are in `boards`, or that are not.
    Names { boards: Set, is_exclusion: bool },
    /// Asks for the stored response `id` without `Begin` and the next `frame_count` frames.
    Resume { id: u64, frame_count: u32 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CatchUp<Set> {
    pub purpose: Purpose,
    pub scope: Set,
    /// Further boards, of the tablets that wait for the requester. Only an archive is asked for them.
    pub local_peer_scope: Set,
    pub from: Set,
    /// Includes `from`, and the dots whose slices on the scope the requester already has.
    pub have: Set,
    /// For each board of the scope, how many dots beyond `have` the requester covers. Missing ones are 0.
    pub lead_counts: Vec<u64>,
    /// Unarchived dots that the requester needs although they are not on the scope.
    pub required: Set,
    /// The requester's pending dependencies, to be reduced together with the delivered entries.
    pub dependencies: Set,
    pub allows_dictionary: bool,
    /// A dictionary requires that both sides have applied the same write-offs.
    pub write_off_digest: u32,
    /// Allows a response of at least this many entries to be coalesced.
    pub min_coalesced_count: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Limit {
    /// The response ends, with `has_more`, once it has about this many bytes.
    pub byte_count: u32,
    /// Whether the requester's own boards wait for it.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Response {
    /// Opens the response to `CatchUp`.
    Begin(Begin),
    /// Entries from the encoder of the open `CatchUp` response, or else from the session's.
    Entries(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Entries in the stateless bulk encoding.
    Bulk(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A part of the difference of a coalesced step, and its share of the entries that the difference stands for.
    Difference {
        bytes: Vec<u8>,
        entry_count: u32,
    },
    Step(Step),
    /// The sender no longer serves the history below this cut, coded against `from`.
    Stale(Vec<u8>),
    /// The cut of the following pieces, coded against the previous one, and its archived part.
    Origin {
        cut: Vec<u8>,
        archived: Vec<u8>,
        stamp: Stamp,
        write_offs: Vec<u8>,
    },
    /// The board of the following pieces. It is apart from them so that a long piece is the same every time.
    Board {
        board: BoardId,
        name: Option<String>,
        heads: Vec<u8>,
    },
    Piece {
        start: String,
        end: Option<String>,
        #[serde(with = "serde_bytes")]
        slots: Vec<u8>,
    },
    /// `(board, name)` pairs under zstd.
    Names(Vec<u8>),
    /// A part of a long serialized `Response`.
    Chunk {
        hash: u64,
        total_length: u32,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    End {
        has_more: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Begin {
    /// The cut at which the response starts, coded against `from`.
    pub base: Vec<u8>,
    /// The boards that are served, coded against the requested scope.
    pub scope: Vec<u8>,
    /// If present, the response lacks slices on these boards only.
    pub omitted: Option<Vec<u8>>,
    pub uses_dictionary: bool,
    /// Whether each step has a difference in place of its trimmed entries.
    pub is_coalesced: bool,
    pub entry_count: u64,
    /// This many entries come first and out of stamp order. They are whole, and imply no coverage.
    pub handed_over_count: u32,
    /// Set if the sender stores the response for `Resume`.
    pub resume_id: Option<u64>,
}

/// Every slice on the scope up to `cut` has been sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Step {
    pub cut: StepCut,
    /// The archived part of `cut`, coded against it.
    pub archived: Vec<u8>,
    /// The maximal dots of the response's entries so far and the request's dependencies, and their latest stamp.
    pub heads: Option<(Vec<u8>, Stamp)>,
    pub is_last: bool,
    /// Whether the sender has stored the cut and the requester's sets as the next session's baseline.
    pub is_baseline: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum StepCut {
    /// Coded against the previous cut joined with the entries since.
    Growth(Vec<u8>),
    /// Coded against a register. A response on other boards usually ends where the active boards did.
    Register(CodedSet),
}

/// Appends `message` to `output` as a frame.
pub(super) fn write_frame(output: &mut Vec<u8>, message: &Message) {
    write_prefixed(output, &serialize(message));
}

/// Splits the first frame off `input`, if it is complete.
pub(super) fn read_frame(input: &mut &[u8]) -> Result<Option<Message>, DecodeError> {
    let mut reader = Reader::new(input);
    if input.len() < 4 && input.iter().all(|byte| byte & 0x80 != 0) {
        return Ok(None);
    }
    let length = reader.read_varint()?;
    if length > MAX_FRAME_LENGTH as u64 {
        return Err(DecodeError("frame length exceeds MAX_FRAME_LENGTH"));
    }
    let Ok(bytes) = reader.read_bytes(length as usize) else { return Ok(None) };
    *input = reader.remaining;
    deserialize(bytes).map(Some)
}

pub(super) fn deserialize<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes).map_err(|_| DecodeError("message does not follow the wire format"))
}

/// Codes the vector `heads`, a subset of the vector `cut`, as index gaps and distances from the cut.
pub(super) fn encode_heads(heads: &DotSet, cut: &DotSet) -> Vec<u8> {
    let ranges = cut.list_ranges();
    let (mut output, mut remaining) = (Vec::new(), &ranges[..]);
    for head in heads.last_dots() {
        let gap = remaining.partition_point(|range| range.writer < head.writer);
        let range =
            remaining.get(gap).filter(|range| range.writer == head.writer && range.last >= head.sequence);
        write_varint(&mut output, gap as u64);
        write_varint(
            &mut output,
            (range.expect("heads are a subset of their cut").last - head.sequence).into(),
        );
        remaining = &remaining[gap + 1..];
    }
    output
}

pub(super) fn decode_heads(bytes: &[u8], cut: &DotSet) -> Result<DotSet, DecodeError> {
    let (mut reader, mut ranges, mut heads) = (Reader::new(bytes), cut.ranges(), Vec::new());
    while !reader.is_empty() {
        let (range, distance) = (ranges.nth(reader.read_varint_u32()? as usize), reader.read_varint_u32()?);
        let range =
            range.filter(|range| distance < range.last).ok_or(DecodeError("head is outside its cut"))?;
        heads.push(Dot::new(range.writer, range.last - distance));
    }
    Ok(DotSet::from_prefixes(heads))
}

/// Decodes a set that must be a version vector.
pub(super) fn decode_vector(bytes: &[u8], reference: &DotSet) -> Result<DotSet, DecodeError> {
    check_vector(crate::codec::decode_dot_set(bytes, reference)?)
}

pub(super) fn check_vector(set: DotSet) -> Result<DotSet, DecodeError> {
    if set.is_vector() { Ok(set) } else { Err(DecodeError("cut is not a version vector")) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::WriterId;

    proptest! {
        #[test]
        fn heads_round_trip(rows in prop::collection::vec((0..500u64, 1..900u32, 0..900u32, any::<bool>()), 0..80)) {
            let cut = DotSet::from_prefixes(rows.iter().map(|row| Dot::new(WriterId(row.0), row.1 + row.2)));
            let heads = DotSet::from_prefixes(rows.iter().filter(|row| row.3).map(|row| Dot::new(WriterId(row.0), row.1)));
            prop_assert_eq!(decode_heads(&encode_heads(&heads, &cut), &cut), Ok(heads));
        }

        #[test]
        fn a_frame_is_read_only_when_complete(bytes in prop::collection::vec(any::<u8>(), 0..400)) {
            let (message, mut frame) = (Message::Push(bytes), Vec::new());
            write_frame(&mut frame, &message);
            for length in 0..frame.len() {
                prop_assert_eq!(read_frame(&mut &frame[..length]), Ok(None));
            }
            prop_assert_eq!(read_frame(&mut &frame[..]), Ok(Some(message)));
        }
    }
}
