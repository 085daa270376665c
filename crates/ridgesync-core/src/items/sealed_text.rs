//! Text that a host has encrypted. The engine treats it as any other, except when it compares two commits of a request,
//! or a board with its closing.

use super::BoardState;

/// Starts each sealed text.
pub const SEALED_PREFIX: &str = "\0s:";

/// The bytes after the prefix that are equal in each retry of a request. The rest can differ, since the key can.
pub const SEALED_IDENTITY_LENGTH: usize = 24;

/// The keys of a board whose values are sealed.
pub trait BoardCipher {
    /// `slots` with their values in place of the sealed ones.
    fn decrypt_board(&self, slots: &BoardState) -> BoardState;

    /// Seals `text` for a property of the board.
    fn seal_text(&self, text: &str) -> String;
}

/// The part of `text` that a retry repeats.
pub(crate) fn select_repeated_part(text: &[u8]) -> &[u8] {
    let identity = text.get(..SEALED_PREFIX.len() + SEALED_IDENTITY_LENGTH);
    identity.filter(|identity| identity.starts_with(SEALED_PREFIX.as_bytes())).unwrap_or(text)
}

/// The distinct sealed texts of `left` and `right`, descending and separated by commas. A register borrows its value, so the
/// result is interned for the life of the process.
pub(super) fn join_sealed_texts(left: &[u8], right: &[u8]) -> Option<&'static [u8]> {
    use std::collections::BTreeSet;
    static TEXTS: std::sync::Mutex<BTreeSet<&'static [u8]>> = std::sync::Mutex::new(BTreeSet::new());
    if left == right || ![left, right].iter().all(|text| text.starts_with(SEALED_PREFIX.as_bytes())) {
        return None;
    }
    let parts = BTreeSet::from_iter([left, right].into_iter().flat_map(|text| text.split(|&byte| byte == b',')));
    let (joined, mut texts) = (Vec::from_iter(parts.into_iter().rev()).join(&b','), TEXTS.lock().ok()?);
    let interned = texts.get(&joined[..]).copied().unwrap_or_else(|| joined.leak());
    texts.insert(interned);
    Some(interned)
}
