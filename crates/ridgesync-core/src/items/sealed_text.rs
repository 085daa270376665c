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
