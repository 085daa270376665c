//! The bytes that a whole fleet's alerts add to one tablet's catch-up of 48 hours. `--nocapture` prints them.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::alerts::{AlertBatch, AlertDelivery, Content};
use crate::local::{apply_deliveries, exchange_bytes};
use crate::types::request_identity::RequestIdentity;
use crate::{
    AlertId, BoardId, Context, Delivery, DeviceId, Hub, MemoryStore, Replica, ReplicaConfig, Session,
    SessionConfig, Time,
};

const NOW: Time = Time { wall_s: 1_800_000_000, monotonic_ms: 0 };
const BOARDS_PER_TABLET: u64 = 400;
const HOLDERS_PER_BOARD: u32 = 80;
const TEXTS: [&str; 4] = [
    "Evacuate to the safety zone at drop point {} now. The fire has crossed the ridge road.",
    "Wind shift expected at {}:00, gusts to 35 mph from the northeast. Review escape routes.",
    "Medical emergency near hose lay {}. Keep the road clear for the ambulance.",
    "Air tanker drop on segment {} in ten minutes. Clear the line.",
];

struct Fleet {
    archive: Replica<MemoryStore>,
    tablet: Replica<MemoryStore>,
    tablet_count: u32,
    random: ChaCha8Rng,
}

impl Fleet {
    /// The tablet has the first boards. The archive lacks them, so that a meeting has only alerts.
    fn new(tablet_count: u32, neighborhood_board_count: u64) -> Self {
        let open =
            |id: u32| Replica::open(ReplicaConfig::new(DeviceId(id), id == 0, id.into()), MemoryStore::new());
        let (archive, mut tablet) = (open(0).unwrap(), open(1).unwrap());
        tablet.change_replica_set(&Vec::from_iter((0..BOARDS_PER_TABLET).map(BoardId)), &[]).unwrap();
        let (source, demand) =
            crate::state::DeviceDemand::for_group((0..neighborhood_board_count).map(BoardId).collect(), 1);
        apply_deliveries(&mut tablet, vec![Delivery::Demand(source, demand)], NOW).unwrap();
        Self { archive, tablet, tablet_count, random: ChaCha8Rng::seed_from_u64(1) }
    }

    /// Gives the archive alerts on one to three boards, evenly spread, which all of their holders have acknowledged.
    fn add_alerts(&mut self, alert_count: usize) {
        let (random, board_count) = (&mut self.random, 5 * u64::from(self.tablet_count));
        let mut batches = Vec::new();
        for index in 0..alert_count as u64 {
            let first = index * board_count / alert_count as u64;
            let boards = (first..=first + random.random_range(0..3)).map(BoardId).collect();
            // Neighboring boards have the same holders, in crews of 20.
            let mut crews = ChaCha8Rng::seed_from_u64(first / 50);
            let crews = (0..HOLDERS_PER_BOARD / 20).map(|_| crews.random_range(1..self.tablet_count / 20));
            let holders = Vec::from_iter(crews.flat_map(|crew| 20 * crew..20 * crew + 20).map(DeviceId));
            let (id, number) =
                (AlertId::new(holders[0], random.random()), random.random_range(1..24).to_string());
            let text = TEXTS.choose(random).unwrap().replace("{}", &number).into();
            let content = Content {
                sent_at_s: NOW.wall_s,
                order: Default::default(),
                request: Some(RequestIdentity::new(&random.random::<u64>().to_string())),
                boards,
                text,
            };
            let format_name = |device: DeviceId| format!("crew-{}-tablet-{}", device.0 / 20, device.0 % 20);
            batches.push(AlertBatch::from_alert(id, content, &format_name(holders[0])));
            batches
                .extend(holders.iter().map(|&device| AlertBatch::from_ack(id, device, &format_name(device))));
        }
        batches.shuffle(random);
        let deliveries = batches.into_iter().map(|batch| Delivery::Alerts(AlertDelivery(batch)));
        apply_deliveries(&mut self.archive, deliveries.collect(), NOW).unwrap();
    }

    /// The bytes of a meeting on an uplink.
    fn run_meeting(&mut self, relay: bool) -> usize {
        let open = |replica: &Replica<MemoryStore>, peer: u32| {
            let config = SessionConfig::new(DeviceId(peer), peer == 0, peer == 0);
            let config = SessionConfig { relay, is_live: false, is_metered: true, ..config };
            Session::new(
                config,
                &Hub::default(),
                &Context { view: &replica.view(), store: replica.store(), now: NOW },
            )
        };
        let (mut dialing, mut listening) = (open(&self.tablet, 0), open(&self.archive, 1));
        let (mut to_dialer, mut byte_count) = (Vec::new(), 0);
        while !dialing.progress().is_complete {
            let to_listener = exchange_bytes(&mut self.tablet, &mut dialing, &to_dialer, NOW).unwrap();
            to_dialer = exchange_bytes(&mut self.archive, &mut listening, &to_listener, NOW).unwrap();
            assert!(
                dialing.progress().is_complete || to_listener.len() + to_dialer.len() > 0,
                "the meeting has stalled"
            );
            byte_count += to_listener.len() + to_dialer.len();
        }
        byte_count
    }
}

#[test]
fn a_tablet_pays_for_the_alerts_of_its_boards_and_its_neighborhood_only() {
    for (tablet_count, alert_count) in [(4_000, 200), (40_000, 2_000)] {
        for (relay, neighborhood_board_count, max_byte_count) in
            [(false, 0, 5_000), (true, 0, 6_000), (true, 2_000, 16_000)]
        {
            let mut fleet = Fleet::new(tablet_count, neighborhood_board_count);
            (0..2).for_each(|_| _ = fleet.run_meeting(relay));
            let plain_count = fleet.run_meeting(relay);
            fleet.add_alerts(alert_count);
            let [byte_count, idle_count] = [(); 2].map(|()| fleet.run_meeting(relay) - plain_count);
            let listed_count = fleet.tablet.view().list_alerts().len();
            println!(
                "{tablet_count} tablets, {alert_count} alerts, {listed_count} listed, relay {relay}, \
                 {neighborhood_board_count} neighborhood boards: {byte_count} B, and then {idle_count} B"
            );
            assert!(listed_count > 0 && byte_count <= max_byte_count && idle_count <= 32);
        }
    }
}
