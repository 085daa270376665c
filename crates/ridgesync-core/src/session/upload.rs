//! The stream `UPLOAD`: entries that a tablet sends an archive before that has answered, which saves a round trip.

use super::channel::{Channel, Inputs, Peer};
use super::config::SessionError;
use super::deltas::DeltaRequest;
use super::frames::{EntryReader, EntryWriter, LARGE_VALUE_LENGTH};
use super::notices::count_entries_before_notices;
use super::source::Source;
use super::streams::UPLOAD;
use super::wire::Response;
use crate::codec::References;
use crate::store::peer_cache::CacheKey;
use crate::store::{StoreError, StoreReader};
use crate::{Dot, DotSet, Entry, ProtocolPath, Stamp};

/// The most entries of an upload. The archive asks for more.
const MAX_UPLOAD_COUNT: u64 = 32_768;

/// The most bytes of bodies in an upload, which stay in memory until they are sent. The archive asks for more.
const MAX_UPLOAD_LENGTH: usize = 16 << 20;

/// On an uplink, all unarchived entries of the request's cut go ahead if their bodies have at most this many bytes.
/// The archive has most of a longer upload from other tablets, so asking for the rest is faster, although that takes
/// a round trip. The limit does not apply if the tablets that are present have written them all.
const MAX_SPECULATIVE_UPLOAD_LENGTH: usize = 96 << 10;

/// After a meeting that ended before its catch-up, entries with this many bytes of bodies go ahead, without slot hashes.
/// The archive may have discarded the last upload or stored it already, and would do so in every meeting that is too
/// short for the inventory that follows.
const MAX_REPEATED_UPLOAD_LENGTH: usize = 2 << 10;

pub struct UploadSource {
    /// The entries that have not been encoded, in stamp order.
    entries: Vec<Entry>,
    writer: EntryWriter,
    header: Option<Response>,
}

impl UploadSource {
    /// Selects the entries of the cut `from` that the archive probably lacks.
    pub fn new(
        from: &DotSet,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) -> Result<Self, StoreError> {
        let Inputs { state, store, config, .. } = *inputs;
        let (unarchived, unforwarded) =
            (from.difference(state.archived()), state.custody().collect_unforwarded());
        // A response that was interrupted has followed an upload.
        let is_resumed = state.transfers().staged().is_some()
            || DeltaRequest::is_interrupted(inputs)
            || !state.find_covered(state.active()).difference(state.whole()).is_subset(from);
        let (unarchived, mut headers) =
            (unarchived.filter_devices(|device| device != config.peer), Vec::new());
        let is_repeated = has_unconfirmed_upload(inputs);
        if channel.link.is_uplink() && !is_resumed && !is_repeated {
            headers = list_whole_headers(&unarchived.union(&unforwarded), store)?;
        }
        let is_long =
            headers.iter().map(|(_, _, length)| length).sum::<usize>() > MAX_SPECULATIVE_UPLOAD_LENGTH;
        if headers.is_empty() || (is_long && !is_crew_isolated(inputs)) {
            headers = list_whole_headers(&unforwarded, store)?;
        }
        let max_length = if is_repeated { MAX_REPEATED_UPLOAD_LENGTH } else { MAX_UPLOAD_LENGTH };
        let mut total_length = 0;
        let is_early = |(_, _, length): &(Stamp, Dot, usize)| {
            total_length += length;
            total_length <= max_length && *length <= LARGE_VALUE_LENGTH
        };
        let dots = headers.into_iter().take_while(is_early).map(|(_, dot, _)| dot).collect();
        let mut entries = Vec::new();
        store.scan_dots(&dots, &mut |entry| entries.extend(entry.is_whole().then(|| entry.to_entry())))?;
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.dot));
        if peer.hello.is_none() {
            entries.truncate(count_entries_before_notices(&entries, state));
        }
        let is_first = !is_repeated && !entries.is_empty();
        channel.deliveries.extend(is_first.then(|| CacheKey::UnconfirmedUpload.store_value(&true)));
        // The archive then shows the causal past of the entries, and so has the slots that they change.
        let has_slot_hashes = is_first
            && !channel.has_base_mismatch
            && unarchived.is_subset(&entries.iter().map(|entry| entry.dot).collect());
        let references =
            if has_slot_hashes { References::SlotHashes(state.boards().clone()) } else { References::None };
        let header = has_slot_hashes.then_some(Response::SlotHashes);
        Ok(Self { entries, writer: EntryWriter::new(references), header })
    }

    pub fn collect_dots(&self) -> DotSet {
        self.entries.iter().map(|entry| entry.dot).collect()
    }
}

impl Source for UploadSource {
    fn produce_responses(
        &mut self,
        _: &dyn StoreReader,
        channel: &mut Channel,
    ) -> Result<Vec<Response>, StoreError> {
        let (entry_count, frame) = self.writer.encode_frame(&self.entries, true, channel);
        self.entries.drain(..entry_count);
        let end = self.entries.is_empty().then_some(Response::End { has_more: false });
        Ok([self.header.take(), Some(Response::Entries(frame)), end].into_iter().flatten().collect())
    }
}

#[derive(Default)]
pub struct UploadReceiver {
    reader: EntryReader,
    has_slot_hashes: bool,
    /// Whether the remaining frames are skipped, since a slot hash could not be resolved.
    is_skipping: bool,
}

impl UploadReceiver {
    /// Returns false for the frame from which on the upload is discarded. The caller then asks for its entries.
    pub fn receive_response(
        &mut self,
        response: Response,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<bool, SessionError> {
        match response {
            Response::SlotHashes => {
                self.reader = EntryReader::new(References::SlotHashes(inputs.state.boards().clone()));
                self.has_slot_hashes = true;
            }
            Response::Entries(_) if self.is_skipping => {}
            Response::Entries(frame) => match self.reader.decode_frame(&frame, channel) {
                Err(_) if self.has_slot_hashes => {
                    inputs.hub.count_path(ProtocolPath::DictionaryFailed);
                    self.is_skipping = true;
                    return Ok(false);
                }
                entries => channel.deliver_entries(entries?, false),
            },
            Response::End { .. } => *self = Self::default(),
            _ => return Err(SessionError::UnexpectedResponse(UPLOAD.0)),
        }
        Ok(true)
    }
}

/// Allows a long upload again. The caller has uploaded all that an archive has asked for, and is current with it.
pub fn confirm_upload(inputs: &Inputs<'_>, channel: &mut Channel) {
    channel
        .deliveries
        .extend(has_unconfirmed_upload(inputs).then(|| CacheKey::UnconfirmedUpload.remove_value()));
}

/// The stamp, the dot and the body's length of each whole entry of `dots`, in stamp order. Empty above [`MAX_UPLOAD_COUNT`].
fn list_whole_headers(
    dots: &DotSet,
    store: &dyn StoreReader,
) -> Result<Vec<(Stamp, Dot, usize)>, StoreError> {
    let mut headers = Vec::new();
    if dots.count_dots() <= MAX_UPLOAD_COUNT {
        store.scan_dots(dots, &mut |entry| {
            headers.extend(entry.is_whole().then_some((entry.stamp, entry.dot, entry.body.len())))
        })?;
    }
    headers.sort_unstable();
    Ok(headers)
}

/// Whether this tablet and its local peers have written all unarchived entries that it stores. The crew has then met no
/// other, which could have carried its entries to an archive. A gateway's local peers are several crews, whose entries
/// must not wait for each other in stamp order.
fn is_crew_isolated(Inputs { state, config, hub, now, .. }: &Inputs<'_>) -> bool {
    let members = hub.lock_scheduler().collect_crew(now.monotonic_ms).members;
    let is_foreign = |device| {
        device != state.device()
            && device != config.peer
            && members.iter().all(|member| member.peer != device)
    };
    !state.role().is_gateway()
        && !members.is_empty()
        && state.whole().difference(state.archived()).filter_devices(is_foreign).is_empty()
}

fn has_unconfirmed_upload(inputs: &Inputs<'_>) -> bool {
    CacheKey::UnconfirmedUpload.load_value(inputs.store) == Some(true)
}
