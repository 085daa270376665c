//! The records of the board mirror, after their prefix `0x80 | FORMAT`.

use super::*;

#[derive(Deserialize)]
pub enum BoardMirrorRecord<'a, const FORMAT: u32> {
    End(Box<Summary>),
    Dots(usize, Vec<DotRange>),
    LoweredDots(DotSet),
    Heads(BoardId, Option<DotSet>),
    Slot(BoardId, &'a [u8]),
    SnapshotCut(u64, Box<(SnapshotCut, [DotSet; 2])>),
    Retained(BoardId, Option<Box<Piece>>),
    Name(BoardId, Option<Arc<str>>),
    UnconfirmedNames([BoardSet; 2]),
    LabelUpdates(BoardId, Vec<LabelUpdate>),
    Closing(BoardId, Closing<FORMAT>),
    Notice(SignedNotice),
    Flags(Box<Flags<FORMAT>>),
    Left(BoardId, Box<Piece>),
    Slots(BoardId, &'a [u8]),
    Bounds(Box<(BoundsChange<FORMAT>, [DotSet; 2])>),
}

#[derive(Deserialize)]
pub struct Summary {
    pub saved_format: u32,
    pub device: DeviceId,
    pub dependencies: DotSet,
    pub unforwarded: Vec<DotRange>,
    pub counters: Counters,
    pub content_hash: u64,
}

#[derive(Deserialize)]
pub struct Flags<const FORMAT: u32> {
    pub write_offs: [DotSet; 2],
    pub board_sets: [BoardSet; 2],
    pub replacements: Replacements<FORMAT>,
    pub detached: DetachedCommits,
}
