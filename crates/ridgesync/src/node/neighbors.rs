//! Keeps sessions with a few of the devices that discovery finds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ridgesync_core::DeviceId;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Network;
use crate::net::{Discovery, DiscoveryEvent, select_neighbors};
use crate::supervisor::catch_panic;
use crate::{SessionKind, SyncOptions};

/// Records are not authenticated, so their number is bounded.
const MAX_CANDIDATE_COUNT: usize = 4096;

/// Lets a burst of announcements arrive before neighbors are chosen.
const SETTLE_DELAY: Duration = Duration::from_millis(250);

/// The time for connecting and the handshake on a local network.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// A device whose dial fails is passed over for this long, doubled at each further failure.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);

struct Candidate {
    addresses: Vec<SocketAddr>,
    retry_time: Instant,
    retry_delay: Duration,
}

struct Neighbors {
    network: Arc<Network>,
    own_device: DeviceId,
    candidates: BTreeMap<DeviceId, Candidate>,
    /// The devices with a task in `dials`. Taking the guard ends the task.
    dialed: BTreeMap<DeviceId, Option<DropGuard>>,
    /// Each returns its device, and whether a meeting completed or the dial was cancelled.
    dials: JoinSet<(DeviceId, bool)>,
}

pub(super) async fn connect_neighbors(network: Arc<Network>, mut discovery: Discovery, own_device: DeviceId) {
    let mut session_changes = network.host.registry.watch_sessions();
    let mut network_changes = network.changes.subscribe();
    let mut neighbors = Neighbors {
        network,
        own_device,
        candidates: BTreeMap::new(),
        dialed: BTreeMap::new(),
        dials: JoinSet::new(),
    };
    let mut update_time: Option<Instant> = None;
    loop {
        let delay = update_time.map(|time| time.saturating_duration_since(Instant::now()));
        tokio::select! {
            event = discovery.wait_for_event() => neighbors.record_event(event),
            Some(Ok((device, has_succeeded))) = neighbors.dials.join_next() => {
                neighbors.record_dial_end(device, has_succeeded);
            }
            _ = session_changes.changed() => {}
            _ = network_changes.changed() => {
                discovery.restart_daemon();
                neighbors.remove_unconnected_candidates();
            }
            () = sleep(delay.unwrap_or_default()), if delay.is_some() => {
                update_time = neighbors.update_dials();
                continue;
            }
        }
        update_time = update_time.into_iter().chain([Instant::now() + SETTLE_DELAY]).min();
    }
}

impl Neighbors {
    fn record_event(&mut self, event: DiscoveryEvent) {
        match event {
            DiscoveryEvent::Found(device, addresses) => {
                let known = self.candidates.get(&device);
                let is_new = known.is_none_or(|candidate| candidate.addresses != addresses);
                if is_new && (known.is_some() || self.candidates.len() < MAX_CANDIDATE_COUNT) {
                    let candidate =
                        Candidate { addresses, retry_time: Instant::now(), retry_delay: MIN_RETRY_DELAY };
                    self.candidates.insert(device, candidate);
                }
            }
            DiscoveryEvent::Lost(device) => drop(self.candidates.remove(&device)),
        }
    }

    /// A new daemon does not report the loss of the former network's devices, and reports the present ones again.
    fn remove_unconnected_candidates(&mut self) {
        let sessions = self.network.host.registry.list_sessions();
        let open = sessions.iter().filter(|session| !session.cancellation.is_cancelled());
        let connected = BTreeSet::from_iter(open.map(|session| session.peer.device));
        self.candidates.retain(|device, _| connected.contains(device));
    }

    fn record_dial_end(&mut self, device: DeviceId, has_succeeded: bool) {
        self.dialed.remove(&device);
        let Some(candidate) = self.candidates.get_mut(&device) else { return };
        if has_succeeded {
            candidate.retry_delay = MIN_RETRY_DELAY;
        } else {
            candidate.retry_time = Instant::now() + candidate.retry_delay;
            candidate.retry_delay = MAX_RETRY_DELAY.min(candidate.retry_delay * 2);
        }
    }

    /// Dials the chosen neighbors and ends the other dials. Returns when a device is next due a retry.
    fn update_dials(&mut self) -> Option<Instant> {
        let (now, sessions) = (Instant::now(), self.network.host.registry.list_sessions());
        let view = self.network.host.writer.publisher.get_state().view;
        // A device that has failed is dialed on trial, beside its replacement, so that the ring stays
        // closed while the trial times out.
        let is_healthy = |device: DeviceId, candidate: &Candidate| {
            candidate.retry_delay == MIN_RETRY_DELAY
                || sessions.iter().any(|session| session.peer.device == device)
        };
        let select = |predicate: &dyn Fn(DeviceId, &Candidate) -> bool| {
            let candidates =
                self.candidates.iter().filter(|&(&device, candidate)| predicate(device, candidate));
            let devices = candidates.map(|(&device, _)| device).filter(|&device| !view.is_revoked(device));
            select_neighbors(self.own_device, &devices.collect::<Vec<_>>())
        };
        let mut chosen = select(&is_healthy);
        chosen.extend(select(&|device, candidate| {
            is_healthy(device, candidate) || candidate.retry_time <= now
        }));
        // A session that the peer opened serves as well. If both dialed, the lower index keeps its own.
        for session in sessions.iter().filter(|session| session.kind != SessionKind::Discovered) {
            let device = session.peer.device;
            if device < self.own_device || !self.dialed.contains_key(&device) {
                chosen.remove(&device);
            }
        }
        self.dialed
            .iter_mut()
            .filter(|(device, _)| !chosen.contains(device))
            .for_each(|(_, guard)| *guard = None);
        for device in chosen {
            self.dialed.entry(device).or_insert_with(|| {
                let (network, addresses) = (self.network.clone(), self.candidates[&device].addresses.clone());
                let cancellation = network.shutdown.child_token();
                let guard = cancellation.clone().drop_guard();
                self.dials.spawn(async move {
                    let dial = catch_panic(dial_neighbor(&network, device, addresses, &cancellation));
                    (
                        device,
                        cancellation
                            .run_until_cancelled(dial)
                            .await
                            .is_none_or(|result| result == Some(true)),
                    )
                });
                Some(guard)
            });
        }
        self.candidates.values().map(|candidate| candidate.retry_time).filter(|&time| time > now).min()
    }
}

/// Runs a live session with `device`, and returns whether its meeting completed.
async fn dial_neighbor(
    network: &Network,
    device: DeviceId,
    addresses: Vec<SocketAddr>,
    cancellation: &CancellationToken,
) -> bool {
    for address in addresses {
        let (start, address) = (Instant::now(), address.to_string());
        match tokio::time::timeout(CONNECT_TIMEOUT, network.endpoint.connect(&address, CONNECT_TIMEOUT)).await
        {
            Ok(Ok(connection)) if connection.peer.device == device => {
                let (options, cancellation) =
                    (SyncOptions { live: true, ..SyncOptions::default() }, cancellation.child_token());
                let session = network.host.spawn_session(
                    connection,
                    SessionKind::Discovered,
                    options,
                    start,
                    cancellation,
                );
                session.wait_for_end().await;
                return session.build_report().complete;
            }
            _ => tracing::debug!(address, device = device.0, "cannot connect to a discovered device"),
        }
    }
    false
}
