//! The lexicons that a device has. They are cached values, so losing them costs only bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Delivery;
use crate::codec::{Lexicon, LexiconManifest};
use crate::store::StoreReader;
use crate::store::peer_cache::CacheKey;

/// When an archive has last read its boards for a lexicon, whether or not that has replaced the current one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LastTraining {
    pub entry_count: u64,
    pub wall_s: u64,
}

/// The copy in memory of the stored lexicons.
#[derive(Debug, Default)]
pub struct LexiconCache {
    is_loaded: bool,
    /// The current one first.
    lexicons: Vec<Lexicon>,
    last_training: LastTraining,
}

impl LexiconCache {
    /// Reads `store`, unless an earlier call has.
    pub fn load_once(&mut self, store: &dyn StoreReader) {
        if std::mem::replace(&mut self.is_loaded, true) {
            return;
        }
        let manifests: Vec<LexiconManifest>;
        (manifests, self.last_training) = CacheKey::Lexicons.load_value(store).unwrap_or_default();
        let load_lexicon = |manifest| {
            let empty = Lexicon::new(manifest, []);
            let load_part =
                |index| CacheKey::LexiconPart(empty.id(), index).load_value::<serde_bytes::ByteBuf>(store);
            Lexicon::new(
                empty.manifest().clone(),
                (0..).map_while(load_part).map(|part| Bytes::from(part.into_vec())),
            )
        };
        self.lexicons = manifests.into_iter().map(load_lexicon).collect();
    }

    /// The current lexicon, and then the earlier ones.
    pub fn lexicons(&self) -> &[Lexicon] {
        &self.lexicons
    }

    pub fn last_training(&self) -> LastTraining {
        self.last_training
    }

    /// Records a `training` that starts.
    pub fn record_training(&mut self, training: LastTraining, deliveries: &mut Vec<Delivery>) {
        self.last_training = training;
        self.store_list(deliveries);
    }

    /// Makes `lexicon` the current one, unless that is as good. At most `max_count` lexicons remain.
    pub fn insert_lexicon(&mut self, lexicon: Lexicon, max_count: usize, deliveries: &mut Vec<Delivery>) {
        let get_rank =
            |lexicon: &Lexicon| (lexicon.manifest().generation, lexicon.id(), lexicon.parts().len());
        if self.lexicons.first().is_some_and(|current| get_rank(current) >= get_rank(&lexicon)) {
            return;
        }
        let shorter = self.lexicons.extract_if(.., |other| other.id() == lexicon.id()).next();
        let new_parts =
            (0..).zip(lexicon.parts()).skip(shorter.as_ref().map_or(0, |shorter| shorter.parts().len()));
        for (index, part) in new_parts {
            deliveries
                .push(CacheKey::LexiconPart(lexicon.id(), index).store_value(&serde_bytes::Bytes::new(part)));
        }
        self.lexicons.insert(0, lexicon);
        for removed in self.lexicons.drain(max_count.min(self.lexicons.len())..) {
            let keys =
                (0..).zip(removed.parts()).map(|(index, _)| CacheKey::LexiconPart(removed.id(), index));
            deliveries.extend(keys.map(CacheKey::remove_value));
        }
        self.store_list(deliveries);
    }

    fn store_list(&self, deliveries: &mut Vec<Delivery>) {
        let manifests: Vec<_> = self.lexicons.iter().map(Lexicon::manifest).collect();
        deliveries.push(CacheKey::Lexicons.store_value(&(manifests, self.last_training)));
    }
}
