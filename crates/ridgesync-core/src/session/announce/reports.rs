//! Sends this device's report, and carries other devices' reports towards archives (journal/decisions/device-reports.md).
//!
//! A device reports to each peer that relays, once its own boards are current. It passes other devices' reports only
//! to a *collector*: an archive, a gateway, or a relay without boards.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::session::channel::{Channel, Inputs, Peer};
use crate::session::config::SessionError;
use crate::session::sets::{Encoding, WireSet};
use crate::session::wire::{self, Message};
use crate::state::{ArchiveTime, MAX_PATH_LENGTH, Profile, Report, State};
use crate::store::peer_cache::CacheKey;
use crate::types::serialization::compute_hash;
use crate::view::ViewId;
use crate::{BoardSet, DecodeError, Delivery, DeviceId, Statements, Time};

/// On an uplink, other devices' reports take these bytes or this fraction of the bytes received, whichever is more. A
/// gateway's take twice the sum, since its link is the only path of its tablets.
const MIN_UPLINK_BYTES: u64 = 512;
const UPLINK_SHARE_DIVISOR: u64 = 64;

/// The longest name or release in a profile, in bytes.
const MAX_TEXT_LENGTH: usize = 256;

/// A smaller difference between the peer's clock and the local one can be the delay of the link.
const MIN_CLOCK_OFFSET_S: u64 = 60;

#[derive(Default)]
pub struct ReportExchange {
    /// Without a name, this device sends no report of its own.
    pub device_name: Option<Arc<str>>,
    pub compute_grant_hash: Option<fn(&Statements, DeviceId) -> u32>,
    /// Whether received reports are not stored. They are confirmed as lacking their profiles, so the peer keeps them.
    pub is_discarding: bool,
    checked_view: Option<ViewId>,
    next_round_ms: u64,
    /// The last report of each device that has been sent.
    sent: BTreeMap<DeviceId, Report>,
    /// The reports that the peer has not confirmed, oldest first.
    unconfirmed: Vec<Report>,
    relayed_bytes: u64,
    /// When other devices' reports were first due.
    relay_start_ms: Option<u64>,
    /// The device and the profile hash of each report that has arrived since the last poll.
    received: Vec<(DeviceId, u32)>,
    /// The peer's wall time in its latest own report, and the local monotonic time of that report's arrival.
    peer_time: Option<Time>,
}

impl ReportExchange {
    /// Whether the meeting may end. On a slow link it does not wait a round trip for the own report alone.
    pub fn is_settled(&self, inputs: &Inputs<'_>) -> bool {
        let is_near = inputs.config.round_trip_ms <= inputs.get_tuning().announce.max_awaited_round_trip_ms;
        self.unconfirmed.iter().all(|report| report.device == inputs.state.device() && !is_near)
    }

    /// Confirms the reports that have been stored, and sends those that are due. `has_finished` says that this side
    /// has received all that it asked for.
    pub fn poll_reports(
        &mut self,
        has_finished: bool,
        inputs: &Inputs<'_>,
        peer: &Peer,
        channel: &mut Channel,
    ) {
        let Inputs { state, config, now, .. } = *inputs;
        if !self.received.is_empty() {
            let lacks_profile =
                |(device, hash): &(DeviceId, u32)| {
                    self.is_discarding
                        || state.freshness().reports().get(device).is_some_and(|stored| {
                            stored.report.profile_hash == *hash && !stored.has_profile()
                        })
                };
            let (count, received) = (self.received.len() as u32, self.received.drain(..));
            let without_profile = received.filter(lacks_profile).map(|(device, _)| device).collect();
            channel.send(Message::ReportsStored { count, without_profile });
        }
        let is_unchanged = self.checked_view.as_ref().is_some_and(|view| view.is_same(inputs.view));
        if state.role().is_archive()
            || !peer.is_relaying()
            || !has_finished
            || is_unchanged
            || (!config.is_live && self.checked_view.is_some())
            || channel.wait_until(self.next_round_ms, now)
        {
            return;
        }
        let is_collector = config.is_peer_archive || peer.is_gateway || peer.active.is_empty();
        self.checked_view = Some(ViewId::new(inputs.view));
        let durations = &inputs.get_tuning().announce;
        self.next_round_ms = now.monotonic_ms
            + if is_collector {
                durations.collector_interval_ms
            } else {
                durations.idle_report_interval_s * 1000
            };
        self.send_own_report(inputs, channel);
        if is_collector {
            self.send_carried_reports(inputs, channel);
        }
    }

    pub fn receive_report(
        &mut self,
        message: wire::Report,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), DecodeError> {
        let wire::Report { mut report, profile } = message;
        if report.device == inputs.config.peer {
            self.peer_time = Some(Time { wall_s: report.contact_s, ..inputs.now });
        } else {
            report.path.push(inputs.config.peer);
            report.contact_s = self.convert_peer_time(report.contact_s, inputs.now);
        }
        let is_too_long =
            |profile: &wire::Profile| profile.name.len().max(profile.release.len()) > MAX_TEXT_LENGTH;
        if report.path.len() > MAX_PATH_LENGTH || profile.as_ref().is_some_and(is_too_long) {
            return Err(DecodeError::Malformed("a report's path, name or release is too long"));
        }
        let decode_profile = |wire::Profile { name, release, reference, boards }| {
            BoardSet::decode(&boards, &reference, Encoding::Compact).map(|boards| Profile {
                name,
                release,
                boards,
            })
        };
        let profile = profile.map(decode_profile).transpose()?;
        self.received.push((report.device, report.profile_hash));
        channel.deliveries.push(Delivery::Report(report, profile));
        Ok(())
    }

    /// Converts `time_s` from the peer's clock to the local one. A result in the future shows that the peer's clock was
    /// set back after `time_s`, so its present offset does not apply.
    fn convert_peer_time(&self, time_s: u64, now: Time) -> u64 {
        let Some(Time { wall_s, monotonic_ms }) = self.peer_time else { return time_s };
        let peer_wall_s = wall_s.saturating_add(now.monotonic_ms.saturating_sub(monotonic_ms) / 1000);
        let local_s = time_s.saturating_add(now.wall_s).saturating_sub(peer_wall_s);
        let has_offset = peer_wall_s.abs_diff(now.wall_s) >= MIN_CLOCK_OFFSET_S;
        if has_offset && !ArchiveTime::is_future_time(local_s, now.wall_s) { local_s } else { time_s }
    }

    /// A relay keeps a report that it has given to another relay, since that one may give it back.
    pub fn receive_confirmation(
        &mut self,
        count: u32,
        without_profile: &[DeviceId],
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let (state, is_archive) = (inputs.state, inputs.config.is_peer_archive);
        if count as usize > self.unconfirmed.len() {
            return Err(SessionError::Unexpected {
                message: "ReportsStored",
                circumstance: "for reports that were not sent",
            });
        }
        let is_final = is_archive || !select_shown_boards(state).is_empty();
        for report in self
            .unconfirmed
            .drain(..count as usize)
            .filter(|report| is_final && report.device != state.device())
        {
            let has_profile = !without_profile.contains(&report.device);
            if !has_profile {
                self.sent.remove(&report.device);
            }
            channel.deliveries.push(Delivery::ReportConfirmed { report, is_archive, has_profile });
        }
        Ok(())
    }

    fn send_own_report(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let (state, Some(name)) = (inputs.state, &self.device_name) else { return };
        let release = env!("CARGO_PKG_VERSION").to_owned();
        let profile = Profile { name: name.to_string(), release, boards: select_shown_boards(state) };
        let report = Report {
            device: state.device(),
            contact_s: inputs.now.wall_s,
            path: Vec::new(),
            archive_time: state.get_current_archive_time(),
            profile_hash: compute_hash(&profile) as u32,
            last_commit: state.find_uncovered_commit(),
            grant_hash: (self.compute_grant_hash)
                .map_or(0, |compute_hash| compute_hash(&inputs.view.get_statements(), state.device())),
        };
        if self.is_due(&report, inputs.get_tuning().announce.idle_report_interval_s) {
            let profile = Some(profile).filter(|_| !self.has_sent_profile(&report));
            self.send_report(report, profile, state, channel);
        }
    }

    /// The devices that the peer has heard of least recently go first, so that a limit on bytes starves none.
    fn send_carried_reports(&mut self, inputs: &Inputs<'_>, channel: &mut Channel) {
        let Inputs { state, store, config, now, .. } = *inputs;
        let mut carried: Vec<_> = (state.freshness().reports().values())
            .filter(|stored| !stored.is_delivered && stored.report.path.len() < MAX_PATH_LENGTH)
            .filter(|stored| {
                stored.report.device != config.peer && !stored.report.path.contains(&config.peer)
            })
            .filter(|stored| self.is_due(&stored.report, inputs.get_tuning().announce.idle_report_interval_s))
            .collect();
        carried.sort_by_key(|stored| {
            let sent_contact_s = self.sent.get(&stored.report.device).map(|sent| sent.contact_s);
            (sent_contact_s, stored.archived_profile_hash.is_some(), stored.report.contact_s)
        });
        let duration_ms = now.monotonic_ms - *self.relay_start_ms.get_or_insert(now.monotonic_ms);
        let min_bytes =
            MIN_UPLINK_BYTES * (1 + duration_ms / inputs.get_tuning().announce.report_budget_interval_ms);
        let share = channel.link.received_bytes / UPLINK_SHARE_DIVISOR;
        let max_bytes =
            if state.role().is_gateway() { 2 * (min_bytes + share) } else { min_bytes.max(share) };
        // A report's length is known only once it is sent, so the previous one's stands for it.
        let mut report_bytes = 0;
        for stored in carried {
            if channel.link.is_uplink() && self.relayed_bytes + report_bytes >= max_bytes {
                self.checked_view.take_if(|_| config.is_live);
                break;
            }
            let report = &stored.report;
            let is_known = self.has_sent_profile(report)
                || (config.is_peer_archive && stored.archived_profile_hash == Some(report.profile_hash));
            let profile =
                stored.profile.as_ref().filter(|_| !is_known && stored.has_profile()).and_then(|summary| {
                    let boards = CacheKey::ReportedBoards(report.device).load_value(store)?;
                    Some(Profile { name: summary.name.clone(), release: summary.release.clone(), boards })
                });
            let output_length = channel.output.len();
            self.send_report(report.clone(), profile, state, channel);
            report_bytes = (channel.output.len() - output_length) as u64;
            self.relayed_bytes += report_bytes;
        }
    }

    fn is_due(&self, report: &Report, idle_interval_s: u64) -> bool {
        self.sent.get(&report.device).is_none_or(|sent| {
            (sent.profile_hash, sent.get_version().1) != (report.profile_hash, report.get_version().1)
                || sent.grant_hash != report.grant_hash
                || sent.contact_s.abs_diff(report.contact_s) >= idle_interval_s
        })
    }

    fn has_sent_profile(&self, report: &Report) -> bool {
        self.sent.get(&report.device).is_some_and(|sent| sent.profile_hash == report.profile_hash)
    }

    /// The boards are coded against this device's, which the set table has. They do not enter the table themselves,
    /// where they would displace the sets of later requests.
    fn send_report(
        &mut self,
        report: Report,
        profile: Option<Profile>,
        state: &State,
        channel: &mut Channel,
    ) {
        let profile = profile.map(|Profile { name, release, boards }| {
            let references = [BoardSet::default(), state.active().clone()].into_iter();
            let reference = references
                .min_by_key(|reference| boards.estimate_cost(reference, usize::MAX))
                .unwrap_or_default();
            wire::Profile {
                name,
                release,
                boards: boards.encode(&reference, Encoding::Compact),
                reference: reference.into(),
            }
        });
        self.sent.insert(report.device, report.clone());
        self.unconfirmed.push(report.clone());
        channel.send(Message::Report(wire::Report { report, profile }));
    }
}

fn select_shown_boards(state: &State) -> BoardSet {
    state.active().difference(state.hidden())
}
