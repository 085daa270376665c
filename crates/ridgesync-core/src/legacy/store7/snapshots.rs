//! Snapshots, base snapshots and state transfers.

use super::*;

#[derive(Deserialize)]
pub struct Snapshots<const FORMAT: u32> {
    pub cuts: Vec<(u64, SnapshotCut)>,
    pub staged: Vec<(BoardId, Vec<Piece>)>,
    pub retained: Vec<(BoardId, Piece)>,
    pub rejected_dots: Added<Option<DotSet>, FORMAT>,
}

/// Its id is the XXH3 of the hash of `cut`, followed by the stored form with an empty `cut`.
#[derive(Serialize, Deserialize)]
pub struct SnapshotCut {
    pub cut: Cut,
    pub stamp: Stamp,
    pub write_offs: DotSet,
    pub dependencies: DotSet,
}

#[derive(Deserialize)]
pub struct Piece {
    pub cut_id: u64,
    pub heads: DotSet,
    pub start: String,
    pub end: Option<String>,
    pub slots: Bytes,
}

#[derive(Deserialize)]
pub enum SnapshotEvent {
    CutLearned(SnapshotCut),
    PieceStaged(BoardId, Piece),
    Dropped { staged: BoardSet, retained: BoardSet },
    BasesRetained(SnapshotCut, Vec<(BoardId, Piece)>),
    Rejected(DotSet),
}

#[derive(Deserialize)]
pub struct Transfers {
    pub staged: Option<StateTransfer>,
    pub lost_count: u32,
}

#[derive(Deserialize)]
pub struct StateTransfer {
    pub base: DotSet,
    pub archived: DotSet,
    pub cut: DotSet,
    pub scope: BoardSet,
    pub summary: HeadSummary,
    pub write_off_digest: u32,
    pub archive_time: Option<ArchiveTime>,
    pub entry_count: u64,
    pub difference: Vec<(BoardId, Bytes)>,
    pub next: Option<SlotPosition>,
}

#[derive(Deserialize)]
pub enum TransferEvent {
    Started(Box<StateTransfer>),
    Extended(Vec<(BoardId, Bytes)>, Option<SlotPosition>),
    Applied,
    Dropped,
}

#[derive(Deserialize)]
pub struct SlotPosition {
    pub board: BoardId,
    pub item: Vec<u8>,
}

/// A base snapshot of format 6, as its difference from the stored board.
#[derive(Deserialize)]
pub struct BasePiece6 {
    /// It has only the slots that the board lacks or has changed.
    pub piece: Piece,
    /// The indexes of the board's slots that the snapshot does not have, ascending.
    pub changed_indexes: Vec<usize>,
}

/// A base snapshot of format 7, as its difference from the stored board.
#[derive(Deserialize)]
pub struct BasePiece7 {
    pub cut_id: u64,
    pub heads: DotSet,
    pub slots: Vec<(SlotKey, Option<serde_bytes::ByteBuf>)>,
}

type SlotKey = (Box<[u8]>, Birth);
