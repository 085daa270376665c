//! Records on their way between two logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AlertId, AlertLog, Content, MAX_ALERT_BOARD_COUNT, MAX_ALERT_TEXT_LENGTH, Record, Thread};
use crate::types::request_identity::RequestIdentity;
use crate::types::serialization::serialize;
use crate::{DecodeError, DeviceId};

/// The longest device name, in bytes.
const MAX_NAME_LENGTH: usize = 256;

/// The longest encoded batch, before compression.
const MAX_BATCH_LENGTH: usize = 1 << 20;

/// A shorter batch is not worth the memory of a compressor.
const MIN_COMPRESSED_LENGTH: usize = 128;
const COMPRESSION_LEVEL: i32 = 3;

/// About the bytes of a thread's id and age, of an alert's other numbers, and of a range of its boards.
const THREAD_LENGTH: usize = 14;
const CONTENT_LENGTH: usize = 16;
const BOARD_RANGE_LENGTH: usize = 6;

/// A sender's clock counts as fast if it is this far ahead of the receiver's.
const MAX_CLOCK_LEAD_S: u64 = 60;

/// Identifies a record on every device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum RecordKey {
    Alert(AlertId, (u64, u64)),
    Ack(AlertId, DeviceId),
}

/// Some records of one thread, each with an archive that is known to store it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ThreadPart {
    pub id: AlertId,
    /// At least this much time has passed since the alert was sent.
    pub age_s: u32,
    pub alert: Option<(Arc<Content>, Option<DeviceId>)>,
    #[serde(with = "ack_groups")]
    pub acks: Vec<(DeviceId, Option<DeviceId>)>,
}

/// Records, and the names of their authors unless the receiver has those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AlertBatch {
    pub(super) threads: Vec<ThreadPart>,
    #[serde(with = "name_columns")]
    pub(super) names: BTreeMap<DeviceId, Arc<str>>,
}

impl AlertBatch {
    /// The new alert `id`.
    pub fn from_alert(id: AlertId, content: Content, sender_name: &str) -> Self {
        let thread = ThreadPart { id, age_s: 0, alert: Some((content.into(), None)), acks: Vec::new() };
        Self { threads: vec![thread], names: [(id.sender(), sender_name.into())].into() }
    }

    /// The acknowledgement of a stored alert.
    pub fn from_ack(id: AlertId, device: DeviceId, name: &str) -> Self {
        let thread = ThreadPart { id, age_s: 0, alert: None, acks: vec![(device, None)] };
        Self { threads: vec![thread], names: [(device, name.into())].into() }
    }

    pub fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    /// Each record, and whether it is archived.
    pub fn list_keys(&self) -> impl Iterator<Item = (RecordKey, bool)> + '_ {
        self.threads.iter().flat_map(|ThreadPart { id, alert, acks, .. }| {
            let alert = alert
                .iter()
                .map(|(content, archive)| (RecordKey::Alert(*id, content.get_version()), archive));
            let acks = acks.iter().map(|(device, archive)| (RecordKey::Ack(*id, *device), archive));
            alert.chain(acks).map(|(key, archive)| (key, archive.is_some()))
        })
    }

    /// The alerts of `sender` that have a request, each with its hash.
    pub fn list_requests(&self, sender: DeviceId) -> impl Iterator<Item = (AlertId, RequestIdentity)> + '_ {
        let sent = self.threads.iter().filter(move |part| part.id.sender() == sender);
        sent.filter_map(|part| Some((part.id, part.alert.as_ref()?.0.request?)))
    }

    /// The alerts whose `sent_at_s` is later than their age allows at `wall_s`.
    pub fn list_postdated(&self, wall_s: u64) -> Vec<AlertId> {
        let is_postdated = |part: &&ThreadPart| {
            let latest_s = wall_s.saturating_add(MAX_CLOCK_LEAD_S).saturating_sub(part.age_s.into());
            part.alert.as_ref().is_some_and(|(content, _)| content.sent_at_s > latest_s)
        };
        self.threads.iter().filter(is_postdated).map(|part| part.id).collect()
    }

    pub fn list_named_devices(&self) -> impl Iterator<Item = DeviceId> + '_ {
        self.names.keys().copied()
    }

    /// Whether any record names `archive` as storing it.
    pub fn names_archive(&self, archive: DeviceId) -> bool {
        self.threads.iter().any(|ThreadPart { alert, acks, .. }| {
            let mut marks = alert.iter().map(|(_, mark)| mark).chain(acks.iter().map(|(_, mark)| mark));
            marks.any(|mark| *mark == Some(archive))
        })
    }

    /// The same records, as stored by `archive`.
    pub fn mark_archived(mut self, archive: DeviceId) -> Self {
        for ThreadPart { alert, acks, .. } in &mut self.threads {
            let marks = alert.iter_mut().map(|(_, mark)| mark).chain(acks.iter_mut().map(|(_, mark)| mark));
            marks.for_each(|mark| *mark = Some(archive));
        }
        self
    }

    /// The first byte says whether the rest is under zstd.
    pub fn encode(&self) -> Vec<u8> {
        let plain = serialize(self);
        let compressed = (plain.len() >= MIN_COMPRESSED_LENGTH).then(|| {
            zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("compressing in memory cannot fail")
        });
        match compressed.filter(|compressed| compressed.len() < plain.len()) {
            Some(compressed) => [&[1], &compressed[..]].concat(),
            None => [&[0], &plain[..]].concat(),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let batch: Option<Self> = match bytes {
            [0, plain @ ..] if plain.len() <= MAX_BATCH_LENGTH => postcard::from_bytes(plain).ok(),
            [1, compressed @ ..] => (zstd::bulk::decompress(compressed, MAX_BATCH_LENGTH).ok())
                .and_then(|plain| postcard::from_bytes(&plain).ok()),
            _ => None,
        };
        let batch =
            batch.ok_or(DecodeError::Malformed("a batch of alerts does not follow the wire format"))?;
        for thread in &batch.threads {
            DecodeError::check_limit("an alert's sender", thread.id.sender().0, DeviceId::MAX.0)?;
            if let Some((content, _)) = &thread.alert {
                DecodeError::check_limit(
                    "an alert's text length",
                    content.text.len(),
                    MAX_ALERT_TEXT_LENGTH,
                )?;
                DecodeError::check_limit(
                    "an alert's board count",
                    content.boards.len(),
                    MAX_ALERT_BOARD_COUNT,
                )?;
                content.order.check_limits()?;
            }
        }
        let name_length = batch.names.values().map(|name| name.len()).max().unwrap_or(0);
        DecodeError::check_limit("a device name's length", name_length, MAX_NAME_LENGTH)?;
        Ok(batch)
    }
}

/// Collects records of one log.
pub(crate) struct BatchBuilder<'a> {
    log: &'a AlertLog,
    /// Whether the receiver has the name of a device.
    is_named: &'a dyn Fn(DeviceId) -> bool,
    threads: BTreeMap<AlertId, ThreadPart>,
    names: BTreeMap<DeviceId, Arc<str>>,
    length: usize,
}

impl<'a> BatchBuilder<'a> {
    pub fn new(log: &'a AlertLog, is_named: &'a dyn Fn(DeviceId) -> bool) -> Self {
        Self { log, is_named, threads: BTreeMap::new(), names: BTreeMap::new(), length: 0 }
    }

    /// About the encoded length, before compression.
    pub fn estimate_length(&self) -> usize {
        self.length
    }

    /// Returns about how many bytes it adds.
    pub fn push_record(&mut self, thread: &Thread, record: Record) -> usize {
        let (id, start_length) = (thread.id(), self.length);
        let part = self.threads.entry(id).or_insert_with(|| {
            self.length += THREAD_LENGTH;
            ThreadPart { id, age_s: self.log.get_age_s(thread), alert: None, acks: Vec::new() }
        });
        if let Some(device) = record.acknowledger {
            part.acks.push((device, record.archive));
            self.length += 1;
        } else if let Some(content) = thread.content() {
            part.alert = Some((content.clone(), record.archive));
            self.length += CONTENT_LENGTH
                + content.order.estimate_length()
                + content.text.len()
                + BOARD_RANGE_LENGTH * content.boards.ranges().len();
        }
        let author = record.acknowledger.unwrap_or(id.sender());
        if let Some(name) = self.log.get_name(author).filter(|_| !(self.is_named)(author))
            && self.names.insert(author, name.clone()).is_none()
        {
            self.length += name.len() + 2;
        }
        self.length - start_length
    }

    pub fn finish(self) -> AlertBatch {
        AlertBatch { threads: self.threads.into_values().collect(), names: self.names }
    }
}

/// The distance of each of the ascending `devices` from the one before it.
fn encode_gaps(devices: impl IntoIterator<Item = DeviceId>) -> Vec<u32> {
    let mut previous = 0;
    devices.into_iter().map(|device| device.0 - std::mem::replace(&mut previous, device.0)).collect()
}

fn decode_gaps(gaps: Vec<u32>) -> impl Iterator<Item = DeviceId> {
    gaps.into_iter().scan(0u32, |previous, gap| {
        *previous = previous.wrapping_add(gap) & DeviceId::MAX.0;
        Some(DeviceId(*previous))
    })
}

/// For each archive, the gaps between its devices: about a byte per acknowledgement.
mod ack_groups {
    use serde::{Deserializer, Serializer};

    use super::*;

    type Ack = (DeviceId, Option<DeviceId>);

    pub fn serialize<S: Serializer>(acks: &[Ack], serializer: S) -> Result<S::Ok, S::Error> {
        let mut acks = acks.to_vec();
        acks.sort_unstable_by_key(|&(device, archive)| (archive, device));
        let encode_group = |group: &[Ack]| (group[0].1, encode_gaps(group.iter().map(|(device, _)| *device)));
        Vec::from_iter(acks.chunk_by(|left, right| left.1 == right.1).map(encode_group)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Ack>, D::Error> {
        let decode_group = |(archive, gaps)| decode_gaps(gaps).map(move |device| (device, archive));
        Ok(Vec::deserialize(deserializer)?.into_iter().flat_map(decode_group).collect())
    }
}

/// The gaps between the devices, and then their names, which compress well together.
mod name_columns {
    use serde::{Deserializer, Serializer};

    use super::*;

    type Names = BTreeMap<DeviceId, Arc<str>>;

    pub fn serialize<S: Serializer>(names: &Names, serializer: S) -> Result<S::Ok, S::Error> {
        (encode_gaps(names.keys().copied()), Vec::from_iter(names.values())).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Names, D::Error> {
        let (gaps, names): (Vec<u32>, Vec<Arc<str>>) = Deserialize::deserialize(deserializer)?;
        Ok(decode_gaps(gaps).zip(names).collect())
    }
}
