//! Checks the grants of a client's write, and seals its values.
//!
//! It runs on the writer thread, so a board that has just arrived cannot be mistaken for an ordinary one.

use std::borrow::Cow;
use std::sync::Arc;

use ridgesync_core::items::{BoardCipher, BoardState, ConflictId, Operation, Value, ValueRef};
use ridgesync_core::{BoardId, Precondition, Replica, ReplicaError, View};

use super::BoardAccess;
use super::cipher::{
    GroupCipher, GroupId, MAX_RESTRICTED_TEXT_LENGTH, MAX_RESTRICTED_VALUE_LENGTH, NonceSource, PREFIX,
};
use super::keyring::{BoardKind, Keyring};
use super::presentation::{decrypt_board, decrypt_slot};
use crate::DiskStore;

type Result<T> = std::result::Result<T, ReplicaError>;

/// The staged state before one write.
pub(crate) struct WriteGuard {
    /// `None` for a transaction on ordinary boards, and for a repeated request, which only returns its first result.
    state: Option<(View, Arc<Keyring>)>,
    is_repeated: bool,
    nonces: NonceSource,
}

/// Lets the closing of one restricted board compare values.
struct ClosingCipher {
    board: BoardId,
    group: GroupId,
    keyring: Arc<Keyring>,
    nonces: NonceSource,
}

impl ClosingCipher {
    fn get_cipher(&self) -> &GroupCipher {
        self.keyring.get_cipher(self.group).expect("the guard has checked the grant")
    }
}

impl BoardCipher for ClosingCipher {
    fn decrypt_board(&self, slots: &BoardState) -> BoardState {
        decrypt_board(self.get_cipher(), self.board, slots, None).expect("the guard has checked the keys")
    }

    fn seal_text(&self, text: &str) -> String {
        self.get_cipher().seal_value(ValueRef::Text(text.as_bytes()), &self.nonces, ["", "closed"])
    }
}

impl BoardAccess {
    /// Whether [`WriteGuard::seal_alert`] has made `stored` from `text`, for `request_id`. It also answers after a withdrawal.
    pub(crate) fn is_sealed_alert(&self, stored: &str, request_id: &str, text: &str) -> bool {
        NonceSource::new(&self.seed, Some(request_id)).has_sealed(
            stored,
            ["", "text"],
            ValueRef::Text(text.as_bytes()),
        )
    }
}

impl WriteGuard {
    pub(crate) fn new(
        access: &BoardAccess,
        replica: &mut Replica<DiskStore>,
        request_id: Option<&str>,
    ) -> Result<Self> {
        Self::for_request(access, replica, request_id, &[])
    }

    /// Like [`WriteGuard::new`], for a request that commits `operations` under `preconditions`.
    pub(crate) fn for_transaction(
        access: &BoardAccess,
        replica: &mut Replica<DiskStore>,
        request_id: Option<&str>,
        (operations, preconditions): (&[Operation], &[Precondition]),
    ) -> Result<Self> {
        let list_boards = |operation: &Operation| match *operation {
            Operation::Move { board, to, .. } => [board, to],
            _ => [operation.target().0; 2],
        };
        let checked_boards = preconditions.iter().map(|precondition| precondition.board);
        if operations.iter().flat_map(list_boards).chain(checked_boards).any(BoardId::has_restricted_marker) {
            return Self::for_request(access, replica, request_id, operations);
        }
        Ok(Self { state: None, is_repeated: false, nonces: NonceSource::new(&access.seed, None) })
    }

    fn for_request(
        access: &BoardAccess,
        replica: &mut Replica<DiskStore>,
        request_id: Option<&str>,
        operations: &[Operation],
    ) -> Result<Self> {
        let keyring = access.get_keyring(replica.get_staged_statements());
        let is_repeated =
            request_id.map(|id| replica.find_request_with(id, operations)).transpose()?.flatten().is_some();
        Ok(Self {
            state: (!is_repeated).then(|| (replica.create_staged_view(), keyring)),
            is_repeated,
            nonces: NonceSource::new(&access.seed, request_id),
        })
    }

    /// Fails if one of `boards` is known to be forbidden.
    pub(crate) fn check_join(&self, boards: &[BoardId]) -> Result<()> {
        boards.iter().try_for_each(|&board| match self.find_group(board) {
            Err(error @ ReplicaError::BoardForbidden { .. }) => Err(error),
            _ => Ok(()),
        })
    }

    /// Fails if one of `boards` may be forbidden.
    pub(crate) fn check_boards(&self, boards: &[BoardId]) -> Result<()> {
        boards.iter().try_for_each(|&board| self.find_group(board).map(drop))
    }

    /// Fails if a forbidden board has one of the conflicts `ids`.
    pub(crate) fn check_conflicts(&self, ids: &[ConflictId]) -> Result<()> {
        let Some((view, _)) = &self.state else { return Ok(()) };
        for &board in view.boards().keys() {
            if let Err(error) = self.find_group(board)
                && view.list_open_conflicts(board..=board).any(|(id, ..)| ids.contains(&id))
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// The name to store for a new board of `access_group`.
    pub(crate) fn seal_first_name(&self, name: &str, access_group: Option<&str>) -> Result<String> {
        let group = access_group.filter(|_| !self.is_repeated).map(|access_group| {
            let cipher =
                self.state.as_ref().and_then(|(_, keyring)| keyring.get_cipher(GroupId::new(access_group)));
            cipher.ok_or_else(|| ReplicaError::BoardForbidden {
                board: None,
                access_group: access_group.to_owned(),
            })
        });
        seal_text("name", name, group.transpose()?, &self.nonces)
    }

    /// The name to store for `board`.
    pub(crate) fn seal_name(&self, board: BoardId, name: &str) -> Result<String> {
        seal_text("name", name, self.find_cipher(board)?, &self.nonces)
    }

    /// Releases the staged view, and returns the cipher of `board` if that is restricted.
    pub(crate) fn into_board_cipher(self, board: BoardId) -> Result<Option<Box<dyn BoardCipher>>> {
        let group = self.find_group(board)?.map(|(group, _)| group);
        let Some((group, (view, keyring))) = group.zip(self.state) else { return Ok(None) };
        let cipher = ClosingCipher { board, group, keyring, nonces: self.nonces };
        if view
            .get_board(board)
            .is_ok_and(|slots| decrypt_board(cipher.get_cipher(), board, slots, None).is_none())
        {
            return Err(ReplicaError::BoardJoining(board));
        }
        Ok(Some(Box::new(cipher)))
    }

    /// The stored form of the `name` that a client expects `board` to have. Fails if a restricted board has another.
    pub(crate) fn find_stored_name(&self, board: BoardId, name: &str) -> Result<String> {
        let stored = self.state.as_ref().and_then(|(view, _)| view.get_board_info(board).name);
        let Some(((_, cipher), stored)) = self.find_group(board)?.zip(stored) else {
            return Ok(name.to_owned());
        };
        if cipher.open_value(stored.as_bytes(), &mut Vec::new()) != Some(ValueRef::Text(name.as_bytes())) {
            return Err(ReplicaError::PreconditionFailed(format!(
                "board {board} has another name than if_name {name:.100?}"
            )));
        }
        Ok(stored)
    }

    /// The text to store for an alert to `boards`.
    pub(crate) fn seal_alert(&self, boards: &[BoardId], text: &str) -> Result<String> {
        let mut cipher = None;
        for &board in boards {
            cipher = self.find_cipher(board)?;
            self.check_same_group(boards[0], board, "send one alert to each")?;
        }
        seal_text("text", text, cipher, &self.nonces)
    }

    /// The operations to commit.
    pub(crate) fn seal_operations<'a>(&self, operations: &'a [Operation]) -> Result<Cow<'a, [Operation]>> {
        let mut sealed = Cow::Borrowed(operations);
        for (index, operation) in operations.iter().enumerate().take_while(|_| self.state.is_some()) {
            let cipher = match operation {
                Operation::Create { board, .. } | Operation::Set { board, .. } => self.find_cipher(*board)?,
                Operation::Move { board, to, .. } => {
                    self.find_cipher(*board).and(self.find_cipher(*to))?;
                    self.check_same_group(
                        *board,
                        *to,
                        "a task moves only between boards that the same devices can read",
                    )
                    .map(|()| None)?
                }
                Operation::Add { board, .. } | Operation::Delete { board, .. } => {
                    self.find_group(*board).map(|_| None)?
                }
            };
            let Some(cipher) = cipher else { continue };
            let seal = |(name, value): (&String, &mut Value)| {
                check_value(index, name, value)?;
                *value = cipher.seal_value(value.as_ref(), &self.nonces, [operation.target().1, name]).into();
                Ok::<_, ReplicaError>(())
            };
            match &mut sealed.to_mut()[index] {
                Operation::Create { fields, .. } => fields.iter_mut().try_for_each(seal)?,
                Operation::Set { fields, .. } => fields
                    .iter_mut()
                    .filter_map(|(name, value)| Some((name, value.as_mut()?)))
                    .try_for_each(seal)?,
                _ => {}
            }
        }
        Ok(sealed)
    }

    /// Checks the `preconditions` on restricted boards, and returns the others.
    pub(crate) fn check_preconditions<'a>(
        &self,
        replica: &mut Replica<DiskStore>,
        preconditions: &'a [Precondition],
    ) -> Result<Cow<'a, [Precondition]>> {
        if self.state.is_none() {
            return Ok(preconditions.into());
        }
        let mut others = Vec::new();
        for precondition in preconditions {
            match self.read_item(replica, precondition.board, &precondition.item)? {
                Some(slots) => precondition.check_board(&slots)?,
                None => others.push(precondition.clone()),
            }
        }
        Ok(others.into())
    }

    /// Checks the `tags` of the `operations` on restricted boards, and replaces each by its item's identity.
    pub(crate) fn check_tags(
        &self,
        replica: &mut Replica<DiskStore>,
        operations: &[Operation],
        mut tags: Vec<String>,
    ) -> Result<Vec<String>> {
        for ((board, item), tag) in operations.iter().map(Operation::target).zip(&mut tags) {
            if let Some(slots) = self.read_item(replica, board, item)? {
                *tag = slots.check_tag(board, item, tag)?.identity;
            }
        }
        Ok(tags)
    }

    /// The slots of `board` with that of `item` decrypted, if it is restricted.
    fn read_item(
        &self,
        replica: &mut Replica<DiskStore>,
        board: BoardId,
        item: &str,
    ) -> Result<Option<BoardState>> {
        let Some((_, cipher)) = self.find_group(board)? else { return Ok(None) };
        let mut slots = replica.read_staged_board(board)?;
        if let Some(slot) = slots.get_slot(item.as_bytes()).map(|slot| decrypt_slot(cipher, board, slot)) {
            slots.overwrite_slot(slot.ok_or(ReplicaError::BoardJoining(board))?);
        }
        Ok(Some(slots))
    }

    /// Fails if `board` is forbidden, or may be since its group is unknown.
    fn find_group(&self, board: BoardId) -> Result<Option<(GroupId, &GroupCipher)>> {
        let Some((view, keyring)) = &self.state else { return Ok(None) };
        let group = match BoardKind::new(view.get_stored_board(board)) {
            BoardKind::Ordinary => return Ok(None),
            BoardKind::Restricted(group) => group,
            BoardKind::Unknown => {
                return Err(view.get_board(board).err().unwrap_or(ReplicaError::BoardJoining(board)));
            }
        };
        let cipher = keyring.get_cipher(group).ok_or_else(|| ReplicaError::BoardForbidden {
            board: Some(board),
            access_group: keyring.get_name(group),
        })?;
        Ok(Some((group, cipher)))
    }

    fn find_cipher(&self, board: BoardId) -> Result<Option<&GroupCipher>> {
        Ok(self.find_group(board)?.map(|(_, cipher)| cipher))
    }

    fn check_same_group(&self, first: BoardId, second: BoardId, advice: &str) -> Result<()> {
        let Some((_, keyring)) = &self.state else { return Ok(()) };
        let find_id = |board| Ok::<_, ReplicaError>(self.find_group(board)?.map(|(group, _)| group));
        let groups = [find_id(first)?, find_id(second)?];
        if groups[0] == groups[1] {
            return Ok(());
        }
        let [first_group, second_group] = groups.map(|group| {
            group.map_or("no access group".to_owned(), |group| {
                format!("access group {:?}", keyring.get_name(group))
            })
        });
        Err(ReplicaError::InvalidRequest(format!(
            "board {first} has {first_group}, and board {second} has {second_group}: {advice}"
        )))
    }
}

/// Seals a name or an alert's text if it has a `cipher`.
fn seal_text(
    parameter: &str,
    text: &str,
    cipher: Option<&GroupCipher>,
    nonces: &NonceSource,
) -> Result<String> {
    let refuse = |reason| Err(ReplicaError::InvalidRequest(format!("{parameter} {reason}")));
    match cipher {
        None if text.starts_with(PREFIX) => refuse(format!("starts with {PREFIX:?}, which is reserved")),
        None => Ok(text.to_owned()),
        Some(_) if text.trim().is_empty() => {
            refuse(format!("is {text:.100?}: expected text that is not blank"))
        }
        Some(cipher) => {
            check_length("text length for a restricted board", text, MAX_RESTRICTED_TEXT_LENGTH)?;
            Ok(cipher.seal_value(ValueRef::Text(text.as_bytes()), nonces, ["", parameter]))
        }
    }
}

/// The engine cannot check a sealed value, so this does.
fn check_value(index: usize, name: &str, value: &Value) -> Result<()> {
    match value {
        Value::Text(text) => {
            check_length("value length on a restricted board", text, MAX_RESTRICTED_VALUE_LENGTH)?
        }
        Value::Float(number) if !number.is_finite() => {
            let message = format!("ops[{index}].fields.{name} is {number}: expected a finite number");
            return Err(ReplicaError::InvalidRequest(message));
        }
        _ => {}
    }
    Ok(())
}

fn check_length(parameter: &'static str, text: &str, limit: usize) -> Result<()> {
    if text.len() > limit {
        Err(ReplicaError::LimitExceeded { parameter, value: text.len(), limit })
    } else {
        Ok(())
    }
}
