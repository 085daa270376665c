//! What sessions need from the host that stores attachments.

use crate::DeviceId;
use crate::session::wire::attachments::{
    ArchiveGeneration, AttachmentId, AttachmentOffer, AttachmentRequest,
};

/// Which of its attachments a device offers unasked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfferScope {
    /// Those that were added here and are not archived.
    Own,
    /// All that are not archived.
    Unarchived,
    /// All.
    All,
}

/// The session that downloads an attachment. Only one does at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Downloader {
    /// Greater for a later session.
    pub session_id: u64,
    /// The sender.
    pub peer: DeviceId,
    /// The class of its link.
    pub is_uplink: bool,
}

/// The answer to [`AttachmentStore::begin_download`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The download starts at this offset.
    Started(u32),
    /// Another session has it for now.
    Busy,
    /// Neither it nor a longer one of the same rank fits.
    NoRoom,
    /// It is complete, or the offer is invalid.
    Refused,
}

/// The attachments of one device, outside its replica. All sessions share it, and calls may block on the disk. The host polls
/// its sessions again when the version changes.
pub trait AttachmentStore: Send + Sync {
    /// Changes with the offers, the requests and the generations.
    fn get_version(&self) -> u64;

    /// Whether this device has an attachment or a request, or has ever exchanged generations.
    fn is_in_use(&self) -> bool;

    /// The latest known generation of each archive.
    fn list_generations(&self) -> Vec<ArchiveGeneration>;

    /// If one of `generations` is new, a tablet keeps and offers each copy until that is confirmed again.
    fn merge_generations(&self, generations: &[ArchiveGeneration]);

    /// Whether `id` is kept from peers that do not request it, since no field refers to it.
    fn is_withheld(&self, id: AttachmentId) -> bool;

    /// The complete attachments in `scope` that are not withheld.
    fn list_offers(&self, scope: OfferScope) -> Vec<AttachmentOffer>;

    /// The attachment `id`, if it is complete.
    fn find_offer(&self, id: AttachmentId) -> Option<AttachmentOffer>;

    /// Ends an archive's requests for the references that its boards no longer show.
    fn refresh_requests(&self);

    /// This device's requests, and those that it carries.
    fn list_requests(&self) -> Vec<AttachmentRequest>;

    /// The hop count of the open request for `id`, if there is one.
    fn find_request(&self, id: AttachmentId) -> Option<u8>;

    /// Carries those of `requests` whose attachments it lacks. Their hop counts include this device.
    fn carry_requests(&self, requests: Vec<AttachmentRequest>);

    /// How many more requests it can carry without dropping one.
    fn count_free_requests(&self) -> usize;

    /// Whether the requested attachment `id` has been offered, and does not fit.
    fn lacks_room(&self, id: AttachmentId) -> bool;

    /// Records that a crew mate cannot download the requested attachments `ids`.
    fn record_declines(&self, ids: Vec<AttachmentId>);

    /// Whether `id` was among those.
    fn is_declined(&self, id: AttachmentId) -> bool;

    /// Records that a peer lacks these attachments. None stays withheld, and none that an archive lacks stays archived.
    fn record_demand(&self, requests: &[AttachmentRequest], is_from_archive: bool);

    /// Records that a peer stores `offer`. A tablet's copy becomes archived only if it has the same `addition_id`.
    fn record_holder(&self, offer: AttachmentOffer);

    /// Whether this device knows that an archive has confirmed the `addition_id` of `offer`, although its copy may have another.
    fn is_addition_confirmed(&self, offer: AttachmentOffer) -> bool;

    /// Reads all of `id`, and returns whether it is complete and intact. A damaged attachment becomes incomplete.
    fn verify_attachment(&self, id: AttachmentId) -> bool;

    /// Makes room for `offer`, and assigns it to `downloader`.
    fn begin_download(&self, offer: AttachmentOffer, downloader: Downloader) -> Admission;

    /// Stores `bytes` at `offset`. The last ones make the attachment durable and complete. Returns false, and ends the download, if
    /// the session no longer has it, a chunk is damaged or the write fails.
    fn append_bytes(&self, id: AttachmentId, session_id: u64, offset: u32, bytes: &[u8]) -> bool;

    /// Ends the download, if the session has it. The bytes so far stay.
    fn end_download(&self, id: AttachmentId, session_id: u64);

    /// Between 1 and `max_length` verified bytes at `offset` of a complete attachment.
    fn read_bytes(&self, id: AttachmentId, offset: u32, max_length: usize) -> Option<Vec<u8>>;
}
