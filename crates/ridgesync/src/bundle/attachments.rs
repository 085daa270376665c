//! The attachments in a bundle file: a manifest, and then the stored form of each that it offers.

use std::io::{self, Read, Write};

use ridgesync_core::{
    ArchiveGeneration, AttachmentId, AttachmentOffer, AttachmentRequest, AttachmentStore, DeviceId,
    OfferScope,
};
use serde::{Deserialize, Serialize};

use super::BundleFileError;
use super::file::{read_section, write_section};
use crate::attachments::{Attachments, Spool};
use crate::{DeviceInfo, Error, Result};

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
    /// The offers that were added on the writer and are not archived, ascending.
    own_ids: Vec<AttachmentId>,
    /// The device whose requests the archived offers answer.
    requester: Option<DeviceId>,
    /// On an archive, the addition that a tablet's archived copy takes if `requests` names it. A repeated import finds it confirmed.
    renewal_id: Option<u64>,
    /// They follow the other fields in the same section. A file of release 0.7 ends before them.
    #[serde(skip)]
    generations: Vec<ArchiveGeneration>,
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
    pub fn new(
        store: &Attachments,
        requested: &[String],
        requester: Option<DeviceId>,
        has_unarchived: bool,
    ) -> Result<Self> {
        // They are read first, so that no confirmation in the file is older.
        let generations = if store.is_in_use() { store.list_generations() } else { Vec::new() };
        store.refresh_requests();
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
        let mut own_ids = Vec::from_iter(store.list_offers(OfferScope::Own).iter().map(|offer| offer.id));
        own_ids.retain(|id| offers.binary_search_by_key(id, |offer| offer.id).is_ok());
        Ok(Self {
            generations,
            offers,
            archived: store.list_confirmed_additions(),
            requests: store.list_requests(),
            own_ids,
            requester,
            renewal_id: store.is_archive().then(|| store.generate_renewal_id()),
        })
    }

    fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        match postcard::take_from_bytes(bytes)? {
            (manifest, []) => Ok(manifest),
            (manifest, rest) => Ok(Self { generations: postcard::from_bytes(rest)?, ..manifest }),
        }
    }

    /// Carries the requests of `signer` as a session would, and returns the ids of those that a reply can answer.
    fn receive_requests(self, store: &Attachments, signer: &DeviceInfo) -> Vec<String> {
        let mut requests = self.requests;
        if store.is_archive() {
            requests.retain(|request| !request.is_for_archive());
        } else if signer.is_archive {
            requests.iter_mut().for_each(|request| *request = request.with_archive_hop_count());
        }
        store.record_demand(&requests, false);
        // A camp writes no reply to a reply, so its next export must have what the archive lacks.
        if let Some(renewal_id) = self.renewal_id.filter(|_| !store.is_archive()) {
            requests.iter().for_each(|request| store.renew_addition(request.id, renewal_id));
        }
        let carried =
            requests.iter().filter_map(|request| request.add_hop(store.is_archive(), store.is_relaying()));
        store.carry_requests(carried.collect());
        let answerable = requests.iter().filter(|request| store.find_offer(request.id).is_some());
        answerable.map(|request| hex::encode(request.id.0)).collect()
    }

    pub fn write_to(&self, store: &Attachments, output: &mut impl Write) -> io::Result<()> {
        write_section(
            output,
            &postcard::to_stdvec(&(self, &self.generations)).expect("every list has a known length"),
        )?;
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
    pub fn read(store: &Attachments, device: DeviceId, input: &mut impl Read) -> io::Result<Self> {
        let manifest = Manifest::decode(&read_section(input)?)
            .map_err(|_| BundleFileError::Refused("its list of attachments is malformed".into()))?;
        let (mut spools, mut taken_count) = (Vec::new(), 0);
        for &offer in &manifest.offers {
            // The reply lets the author drop its copy, so the file must replace a damaged one.
            if store.is_archive() && !offer.is_archived {
                store.verify_attachment(offer.id);
            }
            let is_taken = store.takes_offer(offer, manifest.requester == Some(device));
            taken_count += u64::from(is_taken);
            spools.extend(store.spool_offer(offer, is_taken, &mut *input)?);
        }
        Ok(Self { manifest, spools, taken_count })
    }

    /// Returns how many attachments are new, how many do not fit, whether one has become archived, and the ids of the requests
    /// of `signer` that `device` can answer.
    pub fn store_attachments(
        self,
        store: &Attachments,
        device: DeviceId,
        signer: &DeviceInfo,
    ) -> (u64, u64, bool, Vec<String>) {
        let Self { manifest, spools, taken_count } = self;
        store.merge_generations(&manifest.generations);
        let (is_own_file, mut stored_ids) = (signer.device == device, Vec::new());
        for mut spool in spools {
            let id = spool.id;
            if is_own_file && manifest.own_ids.binary_search(&id).is_ok() {
                spool.mark_as_own();
            }
            stored_ids.extend(store.store_spool(spool).ok().map(|()| id));
        }
        // A later one can have evicted an earlier one.
        let stored_count = stored_ids.iter().filter_map(|id| store.find_offer(*id)).count() as u64;
        let count_archived_copies = || {
            let copies = manifest
                .offers
                .iter()
                .chain(&manifest.archived)
                .filter_map(|offer| store.find_offer(offer.id));
            copies.filter(|copy| copy.is_archived).count()
        };
        let earlier_archived_count = count_archived_copies();
        for &offer in &manifest.offers {
            store.record_offered_length(offer);
            if store.is_archive() {
                store.confirm_addition(offer);
            } else if !is_own_file {
                store.record_holder(offer);
            }
        }
        manifest.archived.iter().for_each(|offer| store.record_holder(*offer));
        store.void_outdated_confirmations(&stored_ids, &manifest.generations);
        let has_confirmation = count_archived_copies() > earlier_archived_count;
        let answerable_ids = if is_own_file { Vec::new() } else { manifest.receive_requests(store, signer) };
        (stored_count, taken_count.saturating_sub(stored_count), has_confirmation, answerable_ids)
    }
}
