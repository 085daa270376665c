//! The start of a session: `Hello`, and the agreement on the first sets.

use super::channel::{Channel, Inputs, Peer};
use super::config::SessionError;
use super::sets::{Baseline, BaselineHint, Proposer, resolve_base};
use super::wire::alerts::AlertPositions;
use super::wire::{Base, BaselineSets, Hello, Message, Mismatch};
use crate::store::peer_cache::CacheKey;
use crate::{DotSet, ProtocolPath};

#[derive(Default)]
pub(super) struct Opening {
    /// Whether the set tables have started: on the dialer from its proposal on, and on the listener once it accepts.
    pub has_sets: bool,
    /// The `relay` of this side's `Hello`.
    pub has_offered_relay: bool,
    /// On the dialer, until the listener has shown that it accepts.
    proposer: Option<Proposer>,
    next_baseline_ms: u64,
    /// The cut of the last baseline, if that has only a part of the dialer's directory.
    partial_baseline_cut: Option<DotSet>,
    /// On the listener, the baseline of the accepted base, until the first renewal.
    proposed_baseline_id: Option<u32>,
    /// The round trip of an earlier session with the peer, if that was measured as an uplink.
    remembered_round_trip_ms: Option<u64>,
}

impl Opening {
    pub fn start(
        inputs: &Inputs<'_>,
        partial_frames: &[(u64, u32)],
        alert_positions: Option<AlertPositions>,
        notice_digest: u64,
        channel: &mut Channel,
    ) -> Self {
        let Inputs { state, config, now, .. } = *inputs;
        channel.clocks.record_sent(now);
        // It dates a response that leaves out later repairs.
        if state.role().is_archive() && channel.link.is_uplink() {
            inputs.hub.lock_recent_views().record_view(state, now);
        }
        channel.send(Message::Hello(Hello {
            relay: inputs.is_relaying(),
            is_courier: config.is_courier,
            declared_class: config.into(),
            notice_digest,
            partial_frame: partial_frames.first().copied(),
            time_s: now.wall_s,
            alert_positions,
        }));
        partial_frames
            .iter()
            .skip(1)
            .for_each(|&(hash, length)| channel.send(Message::PartialFrame { hash, length }));
        // The same peer at about the same round trip is probably behind the same link, which saves measuring it again.
        let remembered_ms: Option<u64> =
            config.is_dialer.then(|| load_uplink_round_trip_ms(inputs)).flatten();
        if remembered_ms.is_some_and(|round_trip_ms| {
            channel.link.is_uplink() && 2 * config.round_trip_ms >= round_trip_ms
        }) {
            channel.link.record_class(true);
            channel.send(Message::LinkMeasured { is_uplink: true });
        }
        Self {
            has_offered_relay: inputs.is_relaying(),
            remembered_round_trip_ms: remembered_ms,
            ..Self::default()
        }
    }

    pub fn receive_hello(hello: Hello, peer: &mut Peer, channel: &mut Channel) {
        channel.link.declare_class(hello.declared_class);
        peer.partial_frames.extend(hello.partial_frame);
        peer.hello = Some(hello);
    }

    /// Stores a new measurement of the link for the next session.
    pub fn remember_class(&mut self, is_uplink: bool, inputs: &Inputs<'_>, channel: &mut Channel) {
        if inputs.config.is_dialer && is_uplink != self.remembered_round_trip_ms.is_some() {
            let (key, round_trip_ms) =
                (CacheKey::UplinkRoundTrip(inputs.config.peer), channel.link.get_min_round_trip_ms());
            self.remembered_round_trip_ms = is_uplink.then_some(round_trip_ms);
            channel.deliveries.push(if is_uplink {
                key.store_value(&(round_trip_ms, inputs.now.wall_s))
            } else {
                key.remove_value()
            });
        }
    }

    /// On the dialer, sends `Base`. `leader_baseline` is that of a tablet whose download this device has got.
    pub fn propose_base(
        &mut self,
        leader_baseline: Option<BaselineHint>,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) {
        let Inputs { state, store, config, .. } = *inputs;
        let proposer = self.proposer.get_or_insert_with(|| {
            let own_baseline =
                || Some((state.device(), Baseline::load_all(store, config.peer).into_iter().next()?));
            // Without an archive, the peer probably knows most of the visible cut.
            let cut = if state.archived().is_empty() && !config.is_peer_archive {
                state.visible()
            } else {
                state.archived()
            };
            // With the parts that an interrupted session has brought, a long cut resumes where it ended.
            Proposer::new(state, cut.union(state.remote().dots()), leader_baseline.or_else(own_baseline))
        });
        let (base, sets) = proposer.propose_base();
        channel.send(Message::Base(base));
        channel.start_sets(sets, inputs.get_tuning());
        self.has_sets = true;
    }

    pub fn receive_base(
        &mut self,
        base: &Base,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        if inputs.config.is_dialer || self.has_sets {
            return Err(SessionError::Unexpected {
                message: "Base",
                circumstance: "from the listener, or after an accepted one",
            });
        }
        match resolve_base(base, inputs.state, inputs.store)? {
            Ok(sets) => {
                channel.start_sets(sets, inputs.get_tuning());
                self.has_sets = true;
                self.proposed_baseline_id = base.baseline.map(|(_, id)| id);
            }
            Err(mismatch) => {
                inputs.hub.count_path(if mismatch.is_some() {
                    ProtocolPath::BaseMismatch
                } else {
                    ProtocolPath::BaselineUnknown
                });
                channel.send(Message::BaseRejected(mismatch));
            }
        }
        Ok(())
    }

    /// Afterwards the dialer must start again, with a new proposal.
    pub fn receive_rejection(
        &mut self,
        mismatch: Option<&Mismatch>,
        inputs: &Inputs<'_>,
        channel: &mut Channel,
    ) -> Result<(), SessionError> {
        let proposer = self.proposer.as_mut().filter(|_| std::mem::take(&mut self.has_sets));
        let owner = proposer.as_ref().and_then(|proposer| proposer.get_baseline_owner());
        if mismatch.is_none() && owner == Some(inputs.state.device()) {
            channel.deliveries.push(CacheKey::Baselines(inputs.config.peer).remove_value());
        }
        match proposer.map(|proposer| proposer.record_rejection(mismatch)).transpose()? {
            Some(true) => Ok(()),
            _ => Err(SessionError::Unexpected {
                message: "BaseRejected",
                circumstance: "without a base to reject",
            }),
        }
    }

    /// The listener has sent a message that needs the base.
    pub fn confirm_base(&mut self) {
        self.proposer = None;
    }

    /// On the listener, stores the cut of a response on the dialer's active boards as a baseline, if one is due.
    pub fn renew_baseline(&mut self, cut: DotSet, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        if inputs.config.is_dialer || inputs.now.monotonic_ms < self.next_baseline_ms {
            return;
        }
        self.next_baseline_ms = inputs.now.monotonic_ms + inputs.get_tuning().meeting.baseline_interval_ms;
        self.store_baseline(cut, inputs, peer, channel);
    }

    /// Adds the rest of the dialer's directory to the last baseline, once it has arrived.
    pub fn complete_baseline(&mut self, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        if let Some(cut) = self.partial_baseline_cut.take_if(|_| !peer.has_partial_directory()) {
            self.store_baseline(cut, inputs, peer, channel);
        }
    }

    fn store_baseline(&mut self, cut: DotSet, inputs: &Inputs<'_>, peer: &Peer, channel: &mut Channel) {
        self.partial_baseline_cut = peer.has_partial_directory().then(|| cut.clone());
        let directory =
            peer.inventory.as_ref().and_then(|inventory| inventory.directory.clone()).unwrap_or_default();
        let sets = BaselineSets { cut: cut.into(), scope: peer.active.clone().into(), directory };
        let proposed_id = self.proposed_baseline_id.take();
        channel.deliveries.extend(Baseline::from(&sets).store(inputs.store, inputs.config.peer, proposed_id));
        channel.send(Message::Baseline(sets));
    }
}

/// The round trip of an earlier session with the peer that was measured as an uplink, while that counts.
fn load_uplink_round_trip_ms(inputs: &Inputs<'_>) -> Option<u64> {
    let key = CacheKey::UplinkRoundTrip(inputs.config.peer);
    // The values of store format 5 end before the time.
    let is_recent = |(_, wall_s): (u64, u64)| {
        wall_s.abs_diff(inputs.now.wall_s) < inputs.get_tuning().link.doubtful_class_lifetime_s
    };
    key.load_value(inputs.store).filter(|round_trip_ms| {
        *round_trip_ms > inputs.get_tuning().link.max_camp_round_trip_ms
            || key.load_value(inputs.store).is_some_and(is_recent)
    })
}
