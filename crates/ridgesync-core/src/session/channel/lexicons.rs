//! Chooses the lexicon of a session's encoders and decoders.

use crate::codec::Lexicon;
use crate::session::wire::lexicons::Offer;

/// The lexicons that the streams of one session can use.
#[derive(Default)]
pub struct SessionLexicons {
    /// The current one first.
    pub own: Vec<Lexicon>,
    pub peer_offer: Option<Offer>,
}

impl SessionLexicons {
    /// The parts that both sides have of the lexicon that the peer has offered.
    pub fn find_common(&self) -> Option<Lexicon> {
        let offer = self.peer_offer?;
        Some(self.find_own(offer.id)?.truncate_parts(offer.part_count.into()))
    }

    /// For an upload, which may fail: this device's own if the archive has made no offer yet, or has just replaced it.
    pub fn guess_common(&self) -> Option<Lexicon> {
        let is_probable = |own: &&Lexicon| {
            self.peer_offer
                .is_none_or(|offer| offer.generation.checked_sub(1) == Some(own.manifest().generation))
        };
        self.find_common().or_else(|| self.own.first().filter(is_probable).cloned())
    }

    /// Those that the peer's encoders may use.
    pub fn list_own(&self) -> Vec<Lexicon> {
        self.own.clone()
    }

    pub fn find_own(&self, id: u64) -> Option<&Lexicon> {
        self.own.iter().find(|lexicon| lexicon.id() == id)
    }
}
