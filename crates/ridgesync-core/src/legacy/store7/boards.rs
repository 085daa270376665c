//! Visibility, the replica set, replacements, scheduled repairs and the directory.

use super::*;

#[derive(Deserialize)]
pub struct Visibility<const FORMAT: u32> {
    pub cut: Cut,
    pub dependencies: DotSet,
    pub own_dependencies: Option<DotSet>,
    pub cut_before_lowering: Cut,
    pub recovered_transactions: DotSet,
    pub detached: DetachedCommits,
    pub unlisted_transactions: UnlistedTransactions,
    pub foreign_written_boards: Added<BoardSet, FORMAT>,
}

#[derive(Deserialize)]
pub struct DetachedCommits {
    pub dots: DotSet,
    pub boards: BoardSet,
}

#[derive(Deserialize)]
pub struct UnlistedTransactions {
    pub gaps: Vec<UnlistedGap>,
}

#[derive(Deserialize)]
pub struct UnlistedGap {
    pub boards: BoardSet,
    pub base: Cut,
    pub dots: DotSet,
}

#[derive(Deserialize)]
pub struct Relabeling<const FORMAT: u32> {
    pub targets: BTreeMap<(Vec<u8>, Birth), (Birth, Stamp)>,
    pub ambiguous_ids: Added<BTreeSet<Vec<u8>>, FORMAT>,
}

#[derive(Deserialize)]
pub enum VisibilityEvent<const FORMAT: u32> {
    Committed(Dot),
    CommittedDetached(Dot),
    Advanced(DotSet),
    Installed { boards: Vec<(BoardId, BoardSource)>, added: DotSet },
    BoardsCreated(BoardSet),
    BoardsRestored(BoardSet),
    SlotsRelabeled(BTreeMap<BoardId, Relabeling<FORMAT>>),
    CutLowered(Cut),
    LostEntriesExcluded(Cut),
    DependenciesAdded(DotSet),
    HeadsReplaced(Dot),
    HeadsAdded(DotSet),
    TransactionsRecovered(DotSet),
    TransactionsUnlisted(UnlistedGap),
    TransactionsListed(DotSet),
    ReplayedWithGaps,
    CommittedRange(DotRange),
    ForeignWritesRecovered(BoardSet),
    AdditionsSubtracted(Vec<(Dot, Dot)>),
}

#[derive(Deserialize)]
pub struct ReplicaSet<const FORMAT: u32> {
    pub active: BoardSet,
    pub joining: BoardSet,
    pub hidden: BoardSet,
    pub closings: Vec<(BoardId, Closing<FORMAT>)>,
}

#[derive(Deserialize)]
pub struct Closing<const FORMAT: u32> {
    pub rule: KeepRule,
    pub is_leaving: bool,
    pub has_edits_after_close: bool,
    pub leave: Added<Option<AutomaticLeave>, FORMAT>,
}

#[derive(Deserialize)]
pub enum KeepRule {
    IfFirstShownClosed,
    UntilReopened(Stamp),
    Always,
    Never,
    WhileFollowed,
    JoinedAt(u64),
}

#[derive(Deserialize)]
pub struct AutomaticLeave {
    pub end_clock_s: u64,
    pub was_hidden: bool,
}

#[derive(Deserialize)]
pub enum ReplicaSetEvent<const FORMAT: u32> {
    Changed { join: BoardSet, leave: BoardSet },
    BoardsHidden(BoardSet),
    GatewayBoardsChanged { join: BoardSet, leave: BoardSet },
    ClosingChanged(BoardId, Closing<FORMAT>),
}

#[derive(Deserialize)]
pub struct Replacements<const FORMAT: u32> {
    pub boards: [BoardSet; 3],
    pub written_off: DotSet,
    pub min_cut: Cut,
    pub staged: Vec<(BoardId, Defect)>,
    pub retained: Vec<(BoardId, Defect)>,
    pub void_copies: VoidCopies,
    pub awaited_translations: Added<DotSet, FORMAT>,
}

#[derive(Deserialize)]
pub struct VoidCopies {
    pub excluded: DotSet,
    pub void_dots: DotSet,
}

#[derive(Deserialize)]
pub enum Defect {
    Unverified,
    ProvisionalIds,
    VoidEntry,
}

#[derive(Deserialize)]
pub enum BoardSource {
    Staged,
    Retained,
    Shown,
    Log,
}

#[derive(Deserialize)]
pub enum ReplacementEvent {
    FoundStale(Cut),
    DefectFound(Defect, BoardSet),
    DefectStaged(Defect, BoardSet),
    TranslationsAwaited(DotSet),
}

#[derive(Deserialize)]
pub struct RepairSchedule {
    pub deadlines: OrdMap<(BoardId, String), u64>,
    pub move_check_scope: Option<MoveCheckScope>,
}

#[derive(Deserialize)]
pub enum MoveCheckScope {
    UndecidedTasks,
    AllTasks,
}

#[derive(Deserialize)]
pub enum RepairEvent {
    Scheduled(Vec<((BoardId, String), Option<u64>)>),
    MoveCheckScheduled(Option<MoveCheckScope>),
}

#[derive(Deserialize)]
pub struct Directory {
    pub names: OrdMap<BoardId, Arc<str>>,
    pub boards: BoardSet,
    pub unshared_boards: BoardSet,
    pub labels: Labels,
}

#[derive(Deserialize)]
pub struct Labels {
    pub updates: Vec<(BoardId, Vec<LabelUpdate>)>,
    pub unconfirmed: [BoardSet; 2],
    pub incomplete: BoardSet,
}

#[derive(Deserialize)]
pub struct Label {
    pub first_name: Option<(NameOrigin, Arc<str>)>,
    pub updates: Vec<LabelUpdate>,
}

#[derive(Deserialize)]
pub enum NameOrigin {
    Unknown,
    Cached,
    Confirmed,
    CompleteArchive,
}

#[derive(Deserialize)]
pub struct LabelUpdate {
    pub stamp: Stamp,
    pub value: LabelValue,
    pub dot: Option<Dot>,
}

#[derive(Deserialize)]
pub enum LabelValue {
    Name(Arc<str>),
    Closed(bool),
}

#[derive(Deserialize)]
pub enum DirectoryEvent {
    BoardsNamed(Vec<(BoardId, String)>),
    BoardsLabeled(Vec<(BoardId, Label)>),
    NamesShared(BoardSet),
}
