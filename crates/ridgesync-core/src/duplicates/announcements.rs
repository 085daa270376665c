//! Release 0.3 kept each `request_id` only in its device's own table, which a restore takes back. So an upgraded device
//! commits *announcements*: entries without slices, whose tags give the request hashes of its transactions from then.
//!
//! The tags are [`MARKER`], a writer id, and a sequence number. Each further one has a request hash in its low bits, and above
//! those the distance of its entry's sequence number from the one before.

use crate::entry::RequestHash;
use crate::{Dot, EntryRef, WriterId};

/// Neither a request hash nor an exemption.
const MARKER: u64 = 1 << 62;

/// An announcement takes about 9 kB.
const MAX_REQUEST_COUNT: usize = 1_024;

const MAX_DISTANCE: u32 = (1 << (u64::BITS - RequestHash::BIT_COUNT)) - 1;

/// The tags of the announcements of `requests`, which are ascending by dot.
pub(crate) fn build_announcements(requests: &[(Dot, RequestHash)]) -> Vec<Vec<Dot>> {
    let runs = requests.chunk_by(|(left, _), (right, _)| {
        left.writer == right.writer && right.sequence - left.sequence <= MAX_DISTANCE
    });
    let build_tags = |requests: &[(Dot, RequestHash)]| {
        let (first, mut previous) = (requests[0].0, requests[0].0.sequence);
        let hashes = requests.iter().map(|(dot, hash)| {
            let distance = dot.sequence - std::mem::replace(&mut previous, dot.sequence);
            u64::from(distance) << RequestHash::BIT_COUNT | hash.0
        });
        let values = [MARKER, first.writer.0, first.sequence.into()].into_iter().chain(hashes);
        values.map(|value| Dot::new(WriterId(value), 0)).collect()
    };
    runs.flat_map(|run| run.chunks(MAX_REQUEST_COUNT)).map(build_tags).collect()
}

/// The transactions of its own device that `entry` announces, each with its request hash.
pub(crate) fn list_announced_requests(entry: EntryRef<'_>) -> Vec<(Dot, RequestHash)> {
    let mut values = entry.list_tags().map(|tag| tag.writer.0);
    let (Some(MARKER), Some(writer), Some(first)) = (values.next(), values.next(), values.next()) else {
        return Vec::new();
    };
    let mut dot = Dot::new(WriterId(writer), first as u32);
    let requests = values.map(|value| {
        dot.sequence = dot.sequence.saturating_add((value >> RequestHash::BIT_COUNT) as u32);
        (dot, RequestHash(value & ((1 << RequestHash::BIT_COUNT) - 1)))
    });
    requests.filter(|(dot, _)| dot.is_valid() && dot.writer.device() == entry.dot.writer.device()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, Entry, Stamp};

    #[test]
    fn announcements_list_the_requests_of_any_writers_and_distances() {
        let writers = [1, 2].map(|nonce| WriterId::create_successor(DeviceId(7), None, nonce));
        let sequences = || (1..3_000).chain([3_000 + MAX_DISTANCE - 1, 1 << 20]);
        let dots = writers.iter().flat_map(|writer| sequences().map(|sequence| Dot::new(*writer, sequence)));
        let mut requests = Vec::from_iter(dots.map(|dot| (dot, RequestHash::new(&dot.to_string()))));
        requests.sort_by_key(|(dot, _)| *dot);
        let listed = build_announcements(&requests).into_iter().flat_map(|tags| {
            let entry = Entry::new(Dot::new(writers[0], 1), Stamp::ZERO, Some(&tags), []);
            assert_eq!(entry.as_ref().request_hash(), None);
            list_announced_requests(entry.as_ref())
        });
        assert_eq!(Vec::from_iter(listed), requests);
    }
}
