//! Lets a host show its clients other values than the engine stores, and withhold boards from them.
//!
//! A presentation is no part of the state, so nothing that is stored or sent can depend on it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::mem::discriminant;
use std::sync::Arc;

use imbl::OrdMap;

use crate::items::{BoardMap, BoardState, Value};
use crate::state::State;
use crate::{BoardId, DeviceId, Notice, ReplicaError, SignedNotice, View};

/// What a [`View`] shows in place of its stored boards, names and alerts.
pub trait Presentation: Debug + Send + Sync {
    /// The active boards that clients may read.
    fn boards(&self) -> &BoardMap;

    /// The slots of a board that clients may read, with values in place of sealed ones.
    fn get_decrypted_board(&self, board: BoardId) -> Option<&BoardState>;

    /// The access group of a board, if it has one, and whether clients are refused it.
    fn find_restriction(&self, board: StoredBoard<'_>) -> Option<Restriction>;

    /// Whether clients must wait for a board: nothing tells its access group yet, or the key of one of its values has not arrived.
    fn is_withheld(&self, board: StoredBoard<'_>) -> bool;

    /// Whether `board` needs a grant that `device` is not known to have. Its report has `grant_hash`, from
    /// [`Session::with_grant_hash`](crate::Session::with_grant_hash).
    fn is_forbidden_on(&self, board: StoredBoard<'_>, device: DeviceId, grant_hash: u32) -> bool;

    /// What clients see of a name, an alert's text, or a value of a restricted board. `None` withholds it.
    fn present_value(&self, value: Value) -> Option<Value>;
}

/// A board as the engine has it.
#[derive(Clone, Copy, Debug)]
pub struct StoredBoard<'a> {
    /// Its id.
    pub id: BoardId,
    /// The name at its creation, if that has arrived.
    pub first_name: Option<&'a str>,
    /// Its slots, if it is active.
    pub slots: Option<&'a BoardState>,
}

/// See [`Presentation::find_restriction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restriction {
    /// The name of the group.
    pub access_group: String,
    /// Whether this device lacks its grant.
    pub is_forbidden: bool,
}

/// The notices of the kinds [`Notice::Statement`] and [`Notice::UnsignedStatement`] in one state. Cloning is O(1).
#[derive(Clone, Debug, Default)]
pub struct Statements(OrdMap<Notice, SignedNotice>);

impl Statements {
    pub(crate) fn new(state: &State) -> Self {
        Self(state.notices().all().clone())
    }

    /// The signed ones and then the others, each ascending by content.
    pub fn iter(&self) -> impl Iterator<Item = &SignedNotice> {
        [Notice::Statement, Notice::UnsignedStatement].into_iter().flat_map(|create_notice| {
            let lowest = create_notice(Arc::default());
            let kind = discriminant(&lowest);
            let later = self.0.range(lowest..).map(|(_, signed)| signed);
            later.take_while(move |signed| discriminant(&signed.notice) == kind)
        })
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// True only if both are equal. It takes constant time.
    pub fn is_same(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl View {
    /// The same state with `presentation`, or with none.
    pub fn with_presentation(&self, presentation: Option<Arc<dyn Presentation>>) -> Self {
        Self(self.0.clone(), presentation)
    }

    /// The authority's statements that have reached this device.
    pub fn get_statements(&self) -> Statements {
        Statements::new(&self.0)
    }

    /// Whether an active board [can be restricted](BoardId::has_restricted_marker).
    pub fn has_marked_boards(&self) -> bool {
        self.0.get_client_state().active().iter().any(BoardId::has_restricted_marker)
    }

    /// `board` without any presentation.
    pub fn get_stored_board(&self, board: BoardId) -> StoredBoard<'_> {
        let first_name = self.0.directory().names().get(&board).map(AsRef::as_ref);
        StoredBoard { id: board, first_name, slots: self.0.get_board(board).ok() }
    }

    /// The restriction of `board` under this view's presentation.
    pub fn find_restriction(&self, board: BoardId) -> Option<Restriction> {
        self.1
            .as_ref()
            .filter(|_| board.has_restricted_marker())?
            .find_restriction(self.get_stored_board(board))
    }

    /// Fails if this view's presentation refuses clients `board`. An active board counts as joining while it is [withheld](Presentation::is_withheld).
    pub fn check_access(&self, board: BoardId) -> Result<(), ReplicaError> {
        match self.find_restriction(board) {
            Some(Restriction { access_group, is_forbidden: true }) => {
                Err(ReplicaError::BoardForbidden { board: Some(board), access_group })
            }
            _ if self.is_withheld(board) && self.0.get_board(board).is_ok() => {
                Err(ReplicaError::BoardJoining(board))
            }
            _ => Ok(()),
        }
    }

    /// See [`Presentation::is_forbidden_on`].
    pub(super) fn is_forbidden_on(&self, board: BoardId, report: &crate::state::Report) -> bool {
        self.1.as_ref().is_some_and(|presentation| {
            presentation.is_forbidden_on(self.get_stored_board(board), report.device, report.grant_hash)
        })
    }

    fn is_withheld(&self, board: BoardId) -> bool {
        let presentation = self.1.as_ref().filter(|_| board.has_restricted_marker());
        presentation.is_some_and(|presentation| presentation.is_withheld(self.get_stored_board(board)))
    }

    /// What clients see of `value`, which is stored on `board`. It is `None` if this device cannot decrypt it.
    pub fn present_value(&self, board: BoardId, value: Value) -> Option<Value> {
        match self.1.as_ref().filter(|_| self.find_restriction(board).is_some()) {
            Some(presentation) => presentation.present_value(value),
            None => Some(value),
        }
    }

    /// Applies [`View::present_value`] to each of `fields`, and removes those without a result.
    pub fn present_fields(&self, board: BoardId, fields: &mut BTreeMap<String, Value>) {
        if self.find_restriction(board).is_some() {
            fields.retain(|_, value| {
                self.present_value(board, value.clone()).map(|shown| *value = shown).is_some()
            });
        }
    }

    /// What clients see of a name or an alert's text.
    pub(super) fn present_text(&self, text: &str) -> Option<String> {
        let Some(presentation) = &self.1 else { return Some(text.to_owned()) };
        if let Value::Text(text) = presentation.present_value(text.into())? { Some(text) } else { None }
    }
}
