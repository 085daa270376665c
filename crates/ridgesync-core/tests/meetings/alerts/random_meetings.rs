//! Random sends, joins, closings, restores and cut meetings, in two of three executions with room for few alerts. After each complete
//! meeting, each side lists all that the other has listed on its boards, unless the limit explains the eviction of one.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::{AlertCursor, AlertId, AlertInfo, BoardId, BoardStatus, SessionConfig};

use crate::links::Network;
use crate::seeds::run_seeds;

const REPLICA_SETS: [&str; 7] = ["*", "*", "AB", "BC", "CD", "D", ""];

/// What the test knows of one disk.
#[derive(Clone, Default)]
struct Model {
    /// The boards that a client has joined and not left. A closing does not remove one.
    boards: BTreeSet<BoardId>,
    /// The alerts that it may have evicted although it listed them.
    excused: BTreeSet<AlertId>,
    cursor: AlertCursor,
    /// What a follower of `cursor` has.
    followed: BTreeMap<AlertId, AlertInfo>,
}

struct Execution {
    network: Network,
    random: ChaCha8Rng,
    models: Vec<Model>,
    /// The boards of each alert.
    sent: BTreeMap<AlertId, Vec<BoardId>>,
    /// Each acknowledgement that a device has written, also on a disk that was replaced.
    acks: BTreeSet<(usize, AlertId)>,
    case: String,
}

#[test]
fn a_complete_meeting_leaves_no_listed_record_behind() {
    run_seeds(run_execution);
}

fn run_execution(seed: u64) {
    let (mut network, random) = (Network::for_alerts(&REPLICA_SETS), ChaCha8Rng::seed_from_u64(seed));
    let fleet = &mut network.fleet;
    fleet.limit_alerts([4_096, 48, 80][seed as usize % 3]);
    let create_model = |boards: &str| Model {
        boards: boards.chars().filter_map(|name| fleet.boards.get(&name).copied()).collect(),
        ..Model::default()
    };
    let models = Vec::from(REPLICA_SETS.map(create_model));
    let mut backups =
        Vec::from_iter(fleet.replicas.iter().map(|replica| replica.store().clone()).zip(models.clone()));
    let mut execution = Execution {
        network,
        random,
        models,
        sent: BTreeMap::new(),
        acks: BTreeSet::new(),
        case: String::new(),
    };
    for step in 0..120 {
        execution.case = format!("seed {seed}, step {step}");
        let Execution { network: Network { fleet, .. }, random, models, sent, acks, .. } = &mut execution;
        let (device, name) = (random.random_range(0..REPLICA_SETS.len()), random.random_range('A'..='D'));
        let (board, is_archive) = (name.to_string(), REPLICA_SETS[device] == "*");
        match random.random_range(0..16) {
            0..=2 => {
                let Ok(id) = fleet.try_send_alert(device, &board, "text", None) else { continue };
                let ids = fleet.send_many_alerts(device, &board, *[0, 0, 30].choose(random).unwrap());
                sent.extend(ids.into_iter().chain([id]).map(|id| (id, vec![fleet.boards[&name]])));
            }
            3 | 4 => {
                for alert in fleet.list_alerts(device).iter().filter(|_| random.random_bool(0.5)) {
                    // An acknowledgement can make room by evicting another alert.
                    if fleet.find_alert(device, alert.id).is_some() {
                        fleet.acknowledge_alert(device, alert.id);
                        acks.insert((device, alert.id));
                    }
                }
            }
            5 if !is_archive => {
                fleet.change_replica_set(device, &board, "");
                models[device].boards.insert(fleet.boards[&name]);
            }
            6 if !is_archive => {
                fleet.change_replica_set(device, "", &board);
                models[device].boards.remove(&fleet.boards[&name]);
            }
            7 => match random.random_range(0..5) {
                0 => backups[device] = (fleet.replicas[device].store().clone(), models[device].clone()),
                1 => {
                    fleet.replicas[device] =
                        fleet.open_replica(device, is_archive, backups[device].0.clone());
                    models[device] = backups[device].1.clone();
                }
                2 => fleet.run_clocks(2 * 86_400),
                3 => _ = fleet.close_board(device, name),
                _ => fleet.restart(device),
            },
            _ => {
                let peer = (device + random.random_range(1..REPLICA_SETS.len())) % REPLICA_SETS.len();
                execution.run_meeting([device, peer]);
            }
        }
        execution.update_model(device);
    }
}

impl Execution {
    fn run_meeting(&mut self, devices: [usize; 2]) {
        let Self { network, random, .. } = self;
        let before = devices.map(|device| network.fleet.list_alerts(device));
        network.relay = random.random_bool(0.7);
        network.configure = |config| SessionConfig { is_live: false, ..config };
        let round_trip_ms = *[1, 700].choose(random).unwrap();
        network.connect(devices, round_trip_ms);
        network.links[0].latency_ms = round_trip_ms / 2;
        let max_byte_count = if random.random_bool(0.3) { random.random_range(0..6_000) } else { usize::MAX };
        let is_complete = |network: &Network| network.links[0].get_dialer_progress().is_complete;
        network
            .run_until(400, |network| is_complete(network) || network.links[0].byte_count >= max_byte_count);
        let is_complete = is_complete(network);
        network.links.clear();
        devices.into_iter().for_each(|device| self.update_model(device));
        for (alerts, [sender, receiver]) in
            before.iter().zip([devices, [devices[1], devices[0]]]).filter(|_| is_complete)
        {
            // The sender can have evicted one before its turn.
            let kept = &self.models[sender].followed;
            self.check_delivery(alerts.iter().filter(|alert| kept.contains_key(&alert.id)), receiver);
        }
    }

    /// Checks the follower of `device`, and excuses the alerts that its limit may have evicted.
    fn update_model(&mut self, device: usize) {
        let (fleet, model, case) = (&self.network.fleet, &mut self.models[device], &self.case);
        let (view, listed) = (fleet.replicas[device].view(), fleet.list_alerts(device));
        // After a restore or an eviction, the device's own acknowledgement can arrive after its alert.
        let is_unseen = |alert: &&AlertInfo| {
            let was_acknowledged = model.followed.get(&alert.id).is_some_and(|alert| alert.is_acknowledged);
            view.is_archive() || !(alert.is_own || was_acknowledged)
        };
        let unseen_count = listed.iter().filter(is_unseen).count();
        for alert in view.list_changed_alerts(&mut model.cursor) {
            match alert.is_removed {
                true => assert!(model.followed.remove(&alert.id).is_some(), "{case}"),
                false => drop(model.followed.insert(alert.id, alert)),
            }
        }
        assert!(
            model.followed == listed.iter().map(|alert| (alert.id, alert.clone())).collect(),
            "{case}: device {device}"
        );

        // An eviction leaves 15/16 of the limit. It takes an unacknowledged alert only if that many such alerts remain.
        let min_count = fleet.tuning.max_alert_count * 15 / 16 * if view.is_archive() { 16 } else { 1 };
        let has_no_room = unseen_count >= min_count;
        let unlisted_ack_count = view.count_unarchived_acknowledgements() as usize;
        for (id, boards) in self.sent.iter().filter(|_| listed.len() + unlisted_ack_count >= min_count) {
            let is_own = id.sender().0 as usize == device;
            let is_listed =
                view.is_archive() || is_own || boards.iter().any(|board| model.boards.contains(board));
            if is_listed && (has_no_room || is_own || self.acks.contains(&(device, *id))) {
                model.excused.insert(*id);
            }
        }
    }

    fn check_delivery<'a>(&self, alerts: impl Iterator<Item = &'a AlertInfo>, receiver: usize) {
        let (view, model, case) =
            (self.network.fleet.replicas[receiver].view(), &self.models[receiver], &self.case);
        for alert in alerts {
            let is_holder = alert.boards.iter().any(|board| {
                model.boards.contains(board) || view.get_board_info(*board).state != BoardStatus::Absent
            });
            if view.is_archive() || is_holder || alert.id.sender().0 as usize == receiver {
                let Some(copy) = model.followed.get(&alert.id) else {
                    assert!(model.excused.contains(&alert.id), "{case}: device {receiver} lacks {alert:?}");
                    continue;
                };
                let has_acks = alert.acknowledged_by.iter().all(|name| copy.acknowledged_by.contains(name));
                assert!(has_acks, "{case}: device {receiver} has {copy:?} of {alert:?}");
            }
        }
    }
}
