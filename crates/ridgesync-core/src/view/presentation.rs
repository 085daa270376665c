//! Lets a host show its clients other values than the engine stores, and withhold boards from them.
//!
//! A presentation is no part of the state, so nothing that is stored or sent can depend on it.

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

    /// Whether nothing of a board has arrived yet that tells its access group, although it may have one.
    fn is_group_unknown(&self, board: StoredBoard<'_>) -> bool;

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

    /// `board` without any presentation.
    pub fn get_stored_board(&self, board: BoardId) -> StoredBoard<'_> {
        let first_name = self.0.directory().names().get(&board).map(AsRef::as_ref);
        StoredBoard { id: board, first_name, slots: self.0.get_board(board).ok() }
    }

    /// The restriction of `board` under this view's presentation.
    pub fn find_restriction(&self, board: BoardId) -> Option<Restriction> {
        self.1.as_ref()?.find_restriction(self.get_stored_board(board))
    }

    /// Fails if this view's presentation refuses clients `board`. An active board counts as joining while its group is unknown.
    pub fn check_access(&self, board: BoardId) -> Result<(), ReplicaError> {
        match self.find_restriction(board) {
            Some(Restriction { access_group, is_forbidden: true }) => {
                Err(ReplicaError::BoardForbidden { board: Some(board), access_group })
            }
            _ if self.is_group_unknown(board) && self.0.get_board(board).is_ok() => {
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

    fn is_group_unknown(&self, board: BoardId) -> bool {
        self.1
            .as_ref()
            .is_some_and(|presentation| presentation.is_group_unknown(self.get_stored_board(board)))
    }

    /// Replaces `values`, which are stored on `board`, by what clients see.
    pub fn present_values<'a>(&self, board: BoardId, values: impl IntoIterator<Item = &'a mut Value>) {
        let Some(presentation) = self.1.as_ref().filter(|_| self.find_restriction(board).is_some()) else {
            return;
        };
        for value in values {
            *value = presentation.present_value(value.clone()).unwrap_or_else(|| "\u{fffd}".into());
        }
    }

    /// What clients see of a name or an alert's text.
    pub(super) fn present_text(&self, text: &str) -> Option<String> {
        let Some(presentation) = &self.1 else { return Some(text.to_owned()) };
        if let Value::Text(text) = presentation.present_value(text.into())? { Some(text) } else { None }
    }
}
