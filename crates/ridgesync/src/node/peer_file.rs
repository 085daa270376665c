//! The file of the live peers that each start of the node adds.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use ridgesync_core::store::StoreError;
use serde::{Deserialize, Serialize};

use crate::redundant_file::{load_redundant_file, replace_redundant_file};
use crate::{PeerConfig, Result};

const FILE_NAME: &str = "saved-peers";

/// A file that could not be loaded gets this extension, instead of being overwritten.
const DAMAGED_EXTENSION: &str = "damaged";

/// The durable content of the file.
#[derive(Clone)]
pub(super) struct PeerFile {
    path: PathBuf,
    peers: Vec<PeerConfig>,
    load_error: Option<String>,
}

/// The file's JSON.
#[derive(Serialize, Deserialize)]
struct Content {
    peers: Vec<PeerConfig>,
    /// Of the JSON of `peers`.
    crc32: u32,
}

impl PeerFile {
    /// If the file and its copy are both damaged or unreadable, there are no peers, and a [`PeerFile::load_error`].
    pub(super) fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        match load_redundant_file(&path, parse_peers) {
            Ok(peers) => Self { path, peers, load_error: None },
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                Self { path, peers: Vec::new(), load_error: None }
            }
            Err(cause) => {
                let message = format!("cannot load {}: {cause}", path.display());
                tracing::warn!(error = message, "the saved peers are not dialed; save them again");
                Self { path, peers: Vec::new(), load_error: Some(message) }
            }
        }
    }

    /// Ascending by address.
    pub(super) fn peers(&self) -> &[PeerConfig] {
        &self.peers
    }

    pub(super) fn load_error(&self) -> Option<&str> {
        self.load_error.as_deref()
    }

    /// Replaces the file by one without `remove` and with `add`, and returns that.
    pub(super) fn write_change(&self, add: &[PeerConfig], remove: &[String]) -> Result<Self> {
        let kept = self.peers.iter().filter(|peer| !remove.contains(&peer.address));
        let by_address = BTreeMap::from_iter(kept.chain(add).map(|peer| (&peer.address, peer)));
        let peers = Vec::from_iter(by_address.into_values().cloned());
        let content = Content { crc32: compute_checksum(&peers), peers };
        let bytes = encode_json(&content);
        let result = replace_redundant_file(&self.path, &bytes, || {
            if self.load_error.is_none() {
                return Ok(());
            }
            match fs::rename(&self.path, self.path.with_added_extension(DAMAGED_EXTENSION)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                result => result,
            }
        });
        let Err(cause) = result else {
            return Ok(Self { path: self.path.clone(), peers: content.peers, load_error: None });
        };
        let message = format!("cannot write {}: {cause}", self.path.display());
        // The sync of the directory can fail after the rename.
        let is_replaced = content.peers != self.peers && fs::read(&self.path).is_ok_and(|read| read == bytes);
        Err(match cause.kind() {
            _ if is_replaced => StoreError::OutcomeUnknown(message),
            _ if crate::storage::is_space_error(&cause) => StoreError::Full,
            _ => StoreError::Io(message),
        }
        .into())
    }
}

fn parse_peers(bytes: &[u8]) -> io::Result<Vec<PeerConfig>> {
    let Content { peers, crc32 } = serde_json::from_slice(bytes)?;
    let actual = compute_checksum(&peers);
    if actual != crc32 {
        return Err(io::Error::other(format!("the CRC-32 of peers is {actual}, expected {crc32}")));
    }
    peers.iter().try_for_each(PeerConfig::validate).map_err(io::Error::other)?;
    Ok(peers)
}

fn compute_checksum(peers: &[PeerConfig]) -> u32 {
    crc32fast::hash(&encode_json(&peers))
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a peer has only string keys")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_flipped_bit_and_truncation_is_repaired_or_reported() {
        let directory = tempfile::tempdir().unwrap();
        let peers = [PeerConfig { metered: true, local: true, ..PeerConfig::new("archive:7420") }];
        PeerFile::load(directory.path()).write_change(&peers, &[]).unwrap();
        assert_eq!(PeerFile::load(directory.path()).peers(), peers);
        let path = directory.path().join(FILE_NAME);
        let copy_path = path.with_added_extension("copy");
        let intact = fs::read(&copy_path).unwrap();
        for bit_index in 0..intact.len() * 8 {
            let mut flipped = intact.clone();
            flipped[bit_index / 8] ^= 1 << (bit_index % 8);
            for damaged in [&flipped[..], &intact[..bit_index / 8]] {
                fs::write(&copy_path, &intact).and_then(|()| fs::write(&path, damaged)).unwrap();
                assert_eq!(PeerFile::load(directory.path()).peers(), peers, "bit_index {bit_index}");
                assert_eq!(fs::read(&path).unwrap(), intact);
                fs::write(&copy_path, damaged).and_then(|()| fs::write(&path, damaged)).unwrap();
                let file = PeerFile::load(directory.path());
                assert!(file.peers().is_empty() && file.load_error().is_some(), "bit_index {bit_index}");
            }
        }
    }

    /// The checksum covers the encoding of [`PeerConfig`], so a new field must be omitted while it has its default.
    #[test]
    fn a_file_of_release_0_6_loads() {
        let directory = tempfile::tempdir().unwrap();
        let peers = r#"[{"address":"archive:7420","relay":true,"metered":false,"courier":false}]"#;
        let content = format!(r#"{{"peers":{peers},"crc32":{}}}"#, crc32fast::hash(peers.as_bytes()));
        fs::write(directory.path().join(FILE_NAME), content).unwrap();
        assert_eq!(PeerFile::load(directory.path()).peers(), [PeerConfig::new("archive:7420")]);
    }
}
