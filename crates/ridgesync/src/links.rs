//! The bytes of each link and day, and the daily quota of the uplinks. See `docs/guide/fleet-status.md`.
//!
//! Each UTC day is one JSON file in `links/` of the data directory. One that is damaged counts as empty. The latest day, on
//! which the quota depends, has a second copy.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use utoipa::ToSchema;

use crate::files::{create_private_directory, replace_file};
use crate::identity::has_bad_sector;

/// The days that are kept.
pub const MAX_LINK_DAY_COUNT: u64 = 400;

const DAY_S: u64 = 86_400;
const DIRECTORY_NAME: &str = "links";
/// Beside that directory: the index and the links of the day that was saved last.
const COPY_FILE_NAME: &str = "links-today";

/// The TCP payload bytes of the sessions with one peer on one kind of link, TLS included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkUsage {
    /// The name in the peer's certificate.
    pub peer_name: String,
    /// Whether the link is metered or slow, like a satellite link. Otherwise it is a local network.
    pub is_uplink: bool,
    /// To the peer.
    pub bytes_sent: u64,
    /// From the peer.
    pub bytes_received: u64,
}

/// The links that were used on one day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkDay {
    /// Midnight UTC, in Unix seconds.
    pub start_s: u64,
    /// Uplinks first, then ascending by peer name.
    pub links: Vec<LinkUsage>,
}

/// Counts the bytes of a node's sessions.
pub(crate) struct LinkLog {
    directory: PathBuf,
    /// The bytes per day, in both directions, after which uplinks carry no relay data.
    pub quota_bytes: Option<u64>,
    today: Mutex<Today>,
    /// Held during a write. It is taken with `today` locked, so an older count never replaces a newer one.
    file_lock: Mutex<()>,
    /// Signals counts that are not saved.
    pub changes: Notify,
}

#[derive(Default)]
struct Today {
    /// Days since 1970.
    index: u64,
    /// Whether `ended` includes the day's file. Until then, the file is not replaced.
    is_loaded: bool,
    /// The sessions that have ended, with one element per link.
    ended: Vec<LinkUsage>,
    /// By session id: the session's counts at the start of the day, and at present. Its link is measured while it
    /// runs, and the latest result applies to all of its bytes.
    open: BTreeMap<u64, ((u64, u64), LinkUsage)>,
}

impl LinkLog {
    pub fn new(data_directory: &Path, quota_bytes: Option<u64>) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME);
        Self {
            directory,
            quota_bytes,
            today: Mutex::default(),
            file_lock: Mutex::default(),
            changes: Notify::new(),
        }
    }

    /// Sets the counts of the session `id` since it began.
    pub fn record_session(&self, id: u64, usage: LinkUsage, has_ended: bool, now_s: u64) {
        let mut today = self.lock_day(now_s);
        let start = today.open.get(&id).map_or((0, 0), |(start, _)| *start);
        today.open.insert(id, (start, usage));
        if has_ended && let Some(session) = today.open.remove(&id) {
            add_usage(&mut today.ended, subtract_start(&session));
        }
        self.changes.notify_one();
    }

    /// Whether the uplinks have used up today's quota.
    pub fn is_over_quota(&self, now_s: u64) -> bool {
        self.quota_bytes.is_some_and(|quota_bytes| {
            count_bytes(self.lock_day(now_s).list_links().iter().filter(|link| link.is_uplink)) >= quota_bytes
        })
    }

    /// The days with traffic among the last `day_count`, the latest first.
    pub fn list_days(&self, day_count: u64, now_s: u64) -> io::Result<Vec<LinkDay>> {
        let mut today = self.lock_day(now_s);
        self.load_day(&mut today)?;
        let last_index = today.index;
        let mut days = vec![LinkDay { start_s: last_index * DAY_S, links: today.list_links() }];
        drop(today);
        for index in (1..day_count).map_while(|age| last_index.checked_sub(age)) {
            days.push(LinkDay { start_s: index * DAY_S, links: self.read_day(index)? });
        }
        days.retain(|day| !day.links.is_empty());
        Ok(days)
    }

    /// Writes the counts of the day on which they last changed. Sessions do not wait for the disk sync.
    pub fn save(&self) {
        let mut today = self.today.lock();
        if self.load_day(&mut today).is_err() {
            return;
        }
        let (index, links, file_lock) = (today.index, today.list_links(), self.file_lock.lock());
        drop(today);
        self.write_day(index, &links, file_lock);
    }

    /// If the day has changed, this first saves the previous one and loads the new one, which a corrected clock can
    /// have used before.
    fn lock_day(&self, now_s: u64) -> MutexGuard<'_, Today> {
        let (mut today, index) = (self.today.lock(), now_s / DAY_S);
        if today.index != index {
            if self.load_day(&mut today).is_ok() {
                self.write_day(today.index, &today.list_links(), self.file_lock.lock());
            }
            (today.index, today.is_loaded, today.ended) = (index, false, Vec::new());
            today
                .open
                .values_mut()
                .for_each(|(start, usage)| *start = (usage.bytes_sent, usage.bytes_received));
        }
        // The next call repeats a failed read.
        let _ = self.load_day(&mut today);
        today
    }

    fn load_day(&self, today: &mut Today) -> io::Result<()> {
        if !today.is_loaded {
            self.read_day(today.index)?.into_iter().for_each(|usage| add_usage(&mut today.ended, usage));
            today.is_loaded = true;
        }
        Ok(())
    }

    /// Counts only grow, so the copy with more bytes is the later or the undamaged one.
    fn read_day(&self, index: u64) -> io::Result<Vec<LinkUsage>> {
        let links: Vec<LinkUsage> = self.read_file(&self.directory.join(index.to_string()))?;
        let (copy_index, copy): (u64, Vec<LinkUsage>) =
            self.read_file(&self.directory.with_file_name(COPY_FILE_NAME))?;
        Ok(if copy_index == index && count_bytes(&copy) > count_bytes(&links) { copy } else { links })
    }

    /// A file that is missing, damaged or on a bad sector gives the default value.
    fn read_file<T: Default + DeserializeOwned>(&self, path: &Path) -> io::Result<T> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
            Err(_) if self.directory.parent().is_some_and(|parent| has_bad_sector(path, parent)) => {
                Ok(T::default())
            }
            content => Ok(serde_json::from_slice(&content?).unwrap_or_default()),
        }
    }

    fn write_day(&self, index: u64, links: &[LinkUsage], _file_lock: MutexGuard<'_, ()>) {
        let write_file = || -> io::Result<()> {
            create_private_directory(&self.directory)?;
            replace_file(&self.directory.join(index.to_string()), &serde_json::to_vec(links)?)?;
            // Counting files instead of comparing dates keeps the record when the clock is wrong.
            let names = fs::read_dir(&self.directory)?.flatten().map(|file| file.file_name());
            let mut indexes: Vec<u64> = names.filter_map(|name| name.to_str()?.parse().ok()).collect();
            indexes.sort_unstable();
            let mut expired = indexes.iter().rev().skip(MAX_LINK_DAY_COUNT as usize);
            expired.try_for_each(|index| fs::remove_file(self.directory.join(index.to_string())))?;
            replace_file(
                &self.directory.with_file_name(COPY_FILE_NAME),
                &serde_json::to_vec(&(index, links))?,
            )
        };
        if !links.is_empty()
            && let Err(error) = write_file()
        {
            tracing::warn!(%error, directory = %self.directory.display(), "cannot save the bytes per link");
        }
    }
}

impl Today {
    fn list_links(&self) -> Vec<LinkUsage> {
        let mut links = self.ended.clone();
        self.open.values().for_each(|session| add_usage(&mut links, subtract_start(session)));
        links
    }
}

fn count_bytes<'a>(links: impl IntoIterator<Item = &'a LinkUsage>) -> u64 {
    links.into_iter().flat_map(|link| [link.bytes_sent, link.bytes_received]).fold(0, u64::saturating_add)
}

fn subtract_start(((sent, received), usage): &((u64, u64), LinkUsage)) -> LinkUsage {
    LinkUsage {
        bytes_sent: usage.bytes_sent - sent,
        bytes_received: usage.bytes_received - received,
        ..usage.clone()
    }
}

/// Keeps `links` in the order of [`LinkDay::links`].
fn add_usage(links: &mut Vec<LinkUsage>, usage: LinkUsage) {
    let key = (!usage.is_uplink, &usage.peer_name);
    match links.binary_search_by(|link| (!link.is_uplink, &link.peer_name).cmp(&key)) {
        Ok(index) => {
            links[index].bytes_sent += usage.bytes_sent;
            links[index].bytes_received += usage.bytes_received;
        }
        Err(index) => links.insert(index, usage),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(is_uplink: bool, byte_count: u64) -> LinkUsage {
        LinkUsage {
            peer_name: "hq".into(),
            is_uplink,
            bytes_sent: byte_count,
            bytes_received: 2 * byte_count,
        }
    }

    #[test]
    fn a_session_is_divided_at_midnight_and_follows_its_measured_link() {
        let directory = tempfile::tempdir().unwrap();
        let (log, now_s) = (LinkLog::new(directory.path(), Some(300)), 20_000 * DAY_S);
        log.record_session(1, create_usage(true, 10), false, now_s);
        log.record_session(1, create_usage(false, 500), true, now_s);
        log.record_session(2, create_usage(true, 99), false, now_s);
        assert!(!log.is_over_quota(now_s));
        log.record_session(2, create_usage(true, 100), false, now_s);
        assert!(log.is_over_quota(now_s));
        log.record_session(2, create_usage(true, 130), true, now_s + DAY_S);
        assert!(!log.is_over_quota(now_s + DAY_S));
        log.save();
        let expected = [
            LinkDay { start_s: now_s + DAY_S, links: vec![create_usage(true, 30)] },
            LinkDay { start_s: now_s, links: vec![create_usage(true, 100), create_usage(false, 500)] },
        ];
        assert_eq!(LinkLog::new(directory.path(), None).list_days(7, now_s + DAY_S).unwrap(), expected);
    }
}
