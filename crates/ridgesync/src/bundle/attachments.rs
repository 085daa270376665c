//! The attachments in a bundle file: a manifest, and then the stored form of each that it offers.

use std::io::{self, Read, Write};

use ridgesync_core::{AttachmentId, AttachmentOffer, AttachmentRequest, AttachmentStore, OfferScope};
use serde::{Deserialize, Serialize};

use super::BundleFileError;
use super::file::{read_section, write_section};
use crate::attachments::{Attachments, Spool};
use crate::{Error, Result};

/// The bytes that are read from an attachment at a time.
const PART_LENGTH: usize = 1 << 20;

/// What a session would state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Their bytes follow.
    pub offers: Vec<AttachmentOffer>,
    /// The additions that the writer knows to be archived, of the attachments that it has.
    archived: Vec<AttachmentOffer>,
    requests: Vec<AttachmentRequest>,
}

/// The attachments of a file whose signature has not been verified yet.
pub(crate) struct PendingAttachments {
    pub manifest: Manifest,
    spools: Vec<Spool>,
    /// Those that this device takes, with or without room for them.
    taken_count: u64,
}

impl Manifest {
    /// Offers those of `requested` that are here, and with `has_unarchived` all that no archive is known to have.
    pub fn new(store: &Attachments, requested: &[String], has_unarchived: bool) -> Result<Self> {
        let mut offers = if has_unarchived { store.list_offers(OfferScope::Unarchived) } else { Vec::new() };
        for text in requested {
            let id = hex::decode(text).ok().and_then(|bytes| bytes.try_into().ok()).map(AttachmentId);
            let describe_error = || {
                Error::InvalidArgument(format!(
                    "attachments has {text:?}: expected an element of reply_attachments"
                ))
            };
            offers.extend(store.find_offer(id.ok_or_else(describe_error)?));
        }
        offers.sort_unstable_by_key(|offer| offer.id);
        offers.dedup();
        Ok(Self {
            offers,
            archived: store.list_confirmed_additions(),
            requests: store.list_requests().into_iter().filter(|request| !request.is_for_archive()).collect(),
        })
    }

    pub fn write_to(&self, store: &Attachments, output: &mut impl Write) -> io::Result<()> {
        write_section(output, &postcard::to_stdvec(self).expect("every list has a known length"))?;
        for offer in &self.offers {
            let mut offset = 0;
            while offset < offer.length {
                let bytes = store.read_bytes(offer.id, offset, PART_LENGTH);
                let bytes = bytes.ok_or_else(|| {
                    io::Error::other("an attachment is damaged or was evicted: export again")
                })?;
                output.write_all(&bytes)?;
                offset += bytes.len() as u32;
            }
        }
        Ok(())
    }
}

impl PendingAttachments {
    pub fn read(store: &Attachments, input: &mut impl Read) -> io::Result<Self> {
        let manifest: Manifest = postcard::from_bytes(&read_section(input)?)
            .map_err(|_| BundleFileError::Refused("its list of attachments is malformed".into()))?;
        let (mut spools, mut taken_count) = (Vec::new(), 0);
        for &offer in &manifest.offers {
            // The reply lets the author drop its copy, so the file must replace a damaged one.
            if store.is_archive() && !offer.is_archived {
                store.verify_attachment(offer.id);
            }
            taken_count += u64::from(store.takes_offer(offer));
            spools.extend(store.spool_offer(offer, &mut *input)?);
        }
        Ok(Self { manifest, spools, taken_count })
    }

    /// Returns how many attachments are new, how many do not fit, and the ids of the writer's requests that this device can answer.
    pub fn store_attachments(self, store: &Attachments) -> (u64, u64, Vec<String>) {
        let stored_count =
            self.spools.into_iter().filter_map(|spool| store.store_spool(spool).ok()).count() as u64;
        for offer in self.manifest.offers {
            match store.is_archive() {
                true => store.confirm_addition(offer),
                false => store.record_holder(offer),
            }
        }
        self.manifest.archived.into_iter().for_each(|offer| store.record_holder(offer));
        let answerable =
            self.manifest.requests.iter().filter(|request| store.find_offer(request.id).is_some());
        (
            stored_count,
            self.taken_count.saturating_sub(stored_count),
            answerable.map(|request| hex::encode(request.id.0)).collect(),
        )
    }
}
