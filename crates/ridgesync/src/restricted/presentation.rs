//! Views for clients: restricted boards are decrypted, or absent without their grant. One with a value whose key has not
//! arrived is withheld, as if it were joining.
//!
//! The decrypted boards are copies in memory, which follow the stored ones slot by slot. So queries need no knowledge of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use ridgesync_core::items::{BoardMap, BoardState, Operation, Slot, Value, ValueRef};
use ridgesync_core::{
    AlertCursor, AlertInfo, BoardId, DeviceId, Presentation, ReplicaError, ReplicaStatus, Restriction,
    StoredBoard, View,
};

use super::BoardAccess;
use super::cipher::{GroupCipher, GroupId};
use super::keyring::{BoardKind, Keyring};
use crate::history::HistoryChange;

/// What a follower of alerts has read, and with which keys.
#[derive(Default)]
pub(crate) struct AlertPosition {
    cursor: AlertCursor,
    keyring: Arc<Keyring>,
}

/// The active boards of the last view that was presented.
#[derive(Default)]
pub(super) struct BoardCache {
    keyring: Arc<Keyring>,
    stored: BoardMap,
    /// `stored` without the forbidden boards.
    permitted: BoardMap,
    /// `permitted` with the decrypted copies.
    presented: BoardMap,
    decrypted_ids: BTreeSet<BoardId>,
    /// A name can arrive without a change of its board.
    unnamed_ids: BTreeSet<BoardId>,
    /// The boards with a value whose key this device lacks in spite of its grant.
    keyless_ids: BTreeSet<BoardId>,
}

#[derive(Debug)]
struct ClientPresentation {
    keyring: Arc<Keyring>,
    boards: BoardMap,
    decrypted: BoardMap,
    keyless_ids: BTreeSet<BoardId>,
}

impl BoardAccess {
    /// `view` as clients may see it.
    pub(crate) fn present_view(&self, view: View) -> View {
        self.build_view(view, |cache| &cache.presented)
    }

    /// Like [`BoardAccess::present_view`], but the slots stay sealed, so that they match the log.
    pub(crate) fn filter_view(&self, view: View) -> View {
        self.build_view(view, |cache| &cache.permitted)
    }

    /// Like [`BoardAccess::present_view`], but without any board, so that an alert never waits for their decryption.
    pub(crate) fn present_text_only(&self, view: View) -> View {
        let keyring = self.get_keyring(view.get_statements());
        present_text_with(view, keyring)
    }

    /// The alerts that are new or may have changed since `position`, which it advances. An alert can arrive before its key,
    /// and is new when that does. It is removed when its key is.
    pub(crate) fn list_changed_alerts(&self, view: View, position: &mut AlertPosition) -> Vec<AlertInfo> {
        let keyring = self.get_keyring(view.get_statements());
        let earlier_keyring = std::mem::replace(&mut position.keyring, keyring.clone());
        let presented = present_text_with(view.clone(), keyring);
        let changed = presented.list_changed_alerts(&mut position.cursor);
        if earlier_keyring.has_same_keys(&position.keyring) {
            return changed;
        }
        let changed_ids = BTreeSet::from_iter(changed.iter().map(|alert| alert.id));
        let (earlier, mut listed) = (present_text_with(view, earlier_keyring), presented.list_alerts());
        listed.retain(|alert| changed_ids.contains(&alert.id) || earlier.is_alert_hidden(alert.id));
        let hidden = earlier.list_alerts().into_iter().filter(|alert| presented.is_alert_hidden(alert.id));
        let hidden = hidden.map(|alert| AlertInfo { is_removed: true, ..alert });
        changed.into_iter().filter(|alert| alert.is_removed).chain(hidden).chain(listed).collect()
    }

    /// Makes `status`, which is that of the stored `view`, count the active boards as the list of boards has them.
    pub(crate) fn present_status(&self, view: &View, mut status: ReplicaStatus) -> ReplicaStatus {
        let presented = self.present_text_only(view.clone());
        for error in view.boards().keys().filter_map(|&board| presented.check_access(board).err()) {
            status.active_board_count -= 1;
            if let ReplicaError::BoardJoining(board) = error {
                status.joining_board_count += 1;
                status.joining_boards.push(board);
            }
        }
        status.joining_boards.sort_unstable();
        status
    }

    fn build_view(&self, view: View, select: fn(&BoardCache) -> &BoardMap) -> View {
        let (keyring, view) = (self.get_keyring(view.get_statements()), view.with_presentation(None));
        let mut presentation = ClientPresentation::new(keyring);
        if needs_board_cache(&view) {
            let mut cache = self.boards.lock();
            cache.update(&view, &presentation.keyring);
            presentation.boards = select(&cache).clone();
            presentation.decrypted = cache.presented.clone();
            presentation.keyless_ids = cache.keyless_ids.clone();
        } else {
            presentation.boards = view.boards().clone();
        }
        view.with_presentation(Some(Arc::new(presentation)))
    }
}

/// False if clients see the active boards of `view` as they are stored.
pub(crate) fn needs_board_cache(view: &View) -> bool {
    !view.get_statements().is_empty() || view.has_marked_boards()
}

fn present_text_with(view: View, keyring: Arc<Keyring>) -> View {
    view.with_presentation(Some(Arc::new(ClientPresentation::new(keyring))))
}

impl ClientPresentation {
    /// Without any board.
    fn new(keyring: Arc<Keyring>) -> Self {
        Self { keyring, boards: BoardMap::new(), decrypted: BoardMap::new(), keyless_ids: BTreeSet::new() }
    }
}

impl BoardCache {
    /// Takes time in proportion to the slots that differ from the last view, which may be a later one.
    fn update(&mut self, view: &View, keyring: &Arc<Keyring>) {
        if !self.keyring.has_same_keys(keyring) {
            *self = Self { keyring: keyring.clone(), ..Self::default() };
        }
        let earlier = std::mem::replace(&mut self.stored, view.boards().clone());
        let changed = earlier.diff(view.boards()).map(|item| match item {
            DiffItem::Add(board, _)
            | DiffItem::Update { new: (board, _), .. }
            | DiffItem::Remove(board, _) => *board,
        });
        let named =
            self.unnamed_ids.iter().filter(|&&board| view.get_stored_board(board).first_name.is_some());
        for board in BTreeSet::from_iter(changed.chain(named.copied())) {
            self.update_board(view, board, earlier.get(&board));
        }
    }

    fn update_board(&mut self, view: &View, board: BoardId, earlier: Option<&BoardState>) {
        let stored = view.get_stored_board(board);
        let was_decrypted = self.decrypted_ids.remove(&board);
        let copy = self.presented.remove(&board).filter(|_| was_decrypted);
        self.permitted.remove(&board);
        self.unnamed_ids.remove(&board);
        self.keyless_ids.remove(&board);
        let Some(slots) = view.boards().get(&board) else { return };
        self.unnamed_ids
            .extend((stored.first_name.is_none() && board.has_restricted_marker()).then_some(board));
        let presented = match BoardKind::new(stored) {
            BoardKind::Ordinary => slots.clone(),
            BoardKind::Unknown => return,
            BoardKind::Restricted(group) => {
                let Some(cipher) = self.keyring.get_cipher(group) else { return };
                let Some(copy) = decrypt_board(cipher, board, slots, earlier.zip(copy)) else {
                    self.keyless_ids.insert(board);
                    return;
                };
                self.decrypted_ids.insert(board);
                copy
            }
        };
        self.permitted.insert(board, slots.clone());
        self.presented.insert(board, presented);
    }
}

impl Presentation for ClientPresentation {
    fn boards(&self) -> &BoardMap {
        &self.boards
    }

    fn get_decrypted_board(&self, board: BoardId) -> Option<&BoardState> {
        self.decrypted.get(&board)
    }

    fn find_restriction(&self, board: StoredBoard<'_>) -> Option<Restriction> {
        let BoardKind::Restricted(group) = BoardKind::new(board) else { return None };
        let is_forbidden = self.keyring.get_cipher(group).is_none();
        Some(Restriction { access_group: self.keyring.get_name(group), is_forbidden })
    }

    fn is_withheld(&self, board: StoredBoard<'_>) -> bool {
        self.keyless_ids.contains(&board.id) || BoardKind::new(board) == BoardKind::Unknown
    }

    fn is_forbidden_on(&self, board: StoredBoard<'_>, device: DeviceId, grant_hash: u32) -> bool {
        let BoardKind::Restricted(group) = BoardKind::new(board) else { return false };
        !self.keyring.is_member(group, device) || self.keyring.compute_grant_hash(device) != grant_hash
    }

    fn present_value(&self, value: Value) -> Option<Value> {
        let Some((text, group)) = find_sealed_text(value.as_ref()) else { return Some(value) };
        self.keyring.get_cipher(group)?.open_value(text, &mut Vec::new())?.to_value()
    }
}

/// Decrypts the values in the operations of `changes`, which were read from `view`, and omits the fields whose value it cannot decrypt.
pub(crate) fn present_changes<'a>(view: &View, changes: impl IntoIterator<Item = &'a mut HistoryChange>) {
    for HistoryChange { ops, board_ops, other_ops, lost, .. } in changes {
        for operation in
            ops.iter_mut().chain(board_ops).chain(other_ops).chain(lost.iter_mut().map(|lost| &mut lost.op))
        {
            match operation {
                Operation::Create { board, fields, .. } => view.present_fields(*board, fields),
                Operation::Set { board, fields, .. } => fields.retain(|_, value| {
                    let Some(stored) = value.take() else { return true };
                    *value = view.present_value(*board, stored);
                    value.is_some()
                }),
                Operation::Add { .. } | Operation::Move { .. } | Operation::Delete { .. } => {}
            }
        }
    }
}

/// `slot` of `board` with its values in place of the sealed ones, or `None` if the key of one has not arrived. A value that
/// fails its authentication, which no client can write, reads as a removed field.
pub(super) fn decrypt_slot(cipher: &GroupCipher, board: BoardId, slot: &Slot) -> Option<Slot> {
    let mut buffers = Vec::new();
    let mut data = slot.parse();
    buffers.resize(data.content.fields.len(), Vec::new());
    for (field, buffer) in data.content.fields.iter_mut().zip(&mut buffers) {
        if let Some((text, _)) = find_sealed_text(field.value) {
            field.value = match cipher.open_value(text, buffer) {
                None if cipher.lacks_key(text) => return None,
                value => value.unwrap_or(ValueRef::Null),
            };
        }
    }
    let decrypted = data.to_slot(board, &mut Vec::with_capacity(slot.as_bytes().len()));
    Some(if slot.id().as_bytes() == slot.id_bytes() { decrypted } else { decrypted.with_suffix(true) })
}

/// Applies [`decrypt_slot`] to all `slots`. `earlier` is another state of the board, and its decrypted copy.
pub(super) fn decrypt_board(
    cipher: &GroupCipher,
    board: BoardId,
    slots: &BoardState,
    earlier: Option<(&BoardState, BoardState)>,
) -> Option<BoardState> {
    let update_copy = |(earlier, mut copy): (&BoardState, BoardState)| {
        for (_, slot) in earlier.diff(slots).filter(|(earlier, later)| earlier != later) {
            // Only an expiry or a replacement removes a slot.
            copy.overwrite_slot(decrypt_slot(cipher, board, slot?)?);
        }
        Some(copy)
    };
    earlier.and_then(update_copy).or_else(|| {
        let mut copy = BoardState::default();
        for slot in slots.slots() {
            copy.push_slot(decrypt_slot(cipher, board, slot)?).expect("the slots of a board ascend");
        }
        Some(copy)
    })
}

fn find_sealed_text(value: ValueRef<'_>) -> Option<(&[u8], GroupId)> {
    if let ValueRef::Text(text) = value { Some((text, GroupId::parse(text)?)) } else { None }
}
