//! The order of the list, under bursts and wrong clocks.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_core::{AlertId, AlertInfo};

use super::{ARCHIVE, CREW, SENDER};
use crate::fleet::Fleet;
use crate::seeds::run_seeds;

const DAY_S: i64 = 86_400;
const LOOKOUT: usize = 3;

impl Fleet {
    /// Sends an alert with a clock that is `lead_s` ahead, and lets a second pass.
    fn send_alert_with_lead(&mut self, device: usize, boards: &str, text: &str, lead_s: i64) -> AlertId {
        let wall_s = self.now.wall_s;
        self.now.wall_s = wall_s.saturating_add_signed(lead_s);
        let id = self.send_alert(device, boards, text);
        self.now.wall_s = wall_s + 1;
        id
    }
}

#[test]
fn a_burst_precedes_the_alerts_of_the_next_second() {
    let mut fleet = Fleet::new(&["*", "AB", "A"]);
    let mut ids =
        Vec::from_iter((0..300).map(|index| fleet.send_alert(SENDER, ["A", "B"][index % 2], "burst")));
    fleet.pass_time(1);
    ids.push(fleet.send_alert(CREW, "A", "Evacuate"));
    fleet.meet_all();
    assert_eq!(Vec::from_iter(fleet.list_alerts(ARCHIVE).iter().map(|alert| alert.id)), ids);
}

#[test]
fn a_fast_clock_reorders_no_alert_of_another_board() {
    for boards in ["A", "AB"] {
        let mut fleet = Fleet::new(&["*", "AB", "A", "A", "B"]);
        fleet.send_alert_with_lead(4, "B", "fast", DAY_S);
        fleet.meet_all();
        fleet.send_alert_with_lead(SENDER, boards, "1", 0);
        fleet.send_alert_with_lead(SENDER, "A", "2", 0);
        fleet.send_alert_with_lead(LOOKOUT, "A", "3", 0);
        fleet.meet_all();
        assert_eq!(fleet.list_alert_texts(CREW), ["1", "2", "3"], "boards {boards}");
        let expected = if boards == "A" { ["1", "2", "3", "fast"] } else { ["3", "fast", "1", "2"] };
        assert_eq!(fleet.list_alert_texts(ARCHIVE), expected);
    }
}

#[test]
fn a_slow_clock_follows_the_alerts_of_other_boards() {
    let mut fleet = Fleet::new(&["*", "AB", "AB"]);
    fleet.send_alert_with_lead(ARCHIVE, "B", "1", 0);
    fleet.meet_all();
    fleet.send_alert_with_lead(SENDER, "A", "2", -DAY_S);
    fleet.send_alert_with_lead(ARCHIVE, "B", "3", 0);
    fleet.meet_all();
    (0..3).for_each(|device| assert_eq!(fleet.list_alert_texts(device), ["1", "2", "3"]));
}

#[test]
fn a_correction_on_another_board_follows_its_alert_after_a_fast_clock() {
    // The fast alert's date has passed or is ahead, and the correction's clock is slow or right.
    for (delay_s, lead_s) in [(7 * DAY_S, -3_600), (600, -3_600), (600, 0)] {
        let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
        fleet.send_alert_with_lead(LOOKOUT, "A", "fast", DAY_S);
        fleet.meet_all();
        fleet.pass_time(delay_s.unsigned_abs());
        fleet.send_alert_with_lead(SENDER, "A", "order", 0);
        fleet.meet_all();
        fleet.send_alert_with_lead(CREW, "B", "correction", lead_s);
        fleet.meet_all();
        for device in [ARCHIVE, SENDER, CREW, LOOKOUT] {
            let texts = fleet.list_alert_texts(device);
            assert_eq!(texts, ["fast", "order", "correction"], "delay_s {delay_s}, lead_s {lead_s}");
        }
    }
}

#[test]
fn a_slow_correction_follows_an_alert_whose_sender_lacked_the_fast_one() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
    fleet.send_alert_with_lead(LOOKOUT, "A", "fast", DAY_S);
    fleet.send_alert_with_lead(SENDER, "A", "order", 0);
    fleet.meet_all();
    fleet.now.monotonic_ms += 10_000;
    fleet.pass_time(10);
    fleet.send_alert_with_lead(CREW, "B", "correction", -3_600);
    fleet.meet_all();
    assert_eq!(fleet.list_alert_texts(ARCHIVE), ["order", "fast", "correction"]);
}

#[test]
fn a_conflicting_date_affects_no_alert_after_that_date() {
    let mut fleet = Fleet::new(&["*", "AB", "AB", "AB"]);
    fleet.send_alert_with_lead(LOOKOUT, "A", "fast", DAY_S);
    fleet.run_meeting(LOOKOUT, SENDER, true);
    fleet.send_alert_with_lead(SENDER, "B", "1", 0);
    fleet.send_alert_with_lead(CREW, "B", "2", 0);
    fleet.meet_all();
    fleet.pass_time(2 * DAY_S.unsigned_abs());
    fleet.send_alert_with_lead(SENDER, "A", "order", 0);
    fleet.meet_all();
    fleet.send_alert_with_lead(CREW, "B", "correction", -3_600);
    fleet.meet_all();
    assert_eq!(fleet.list_alert_texts(ARCHIVE), ["1", "2", "fast", "order", "correction"]);
}

#[test]
fn random_clocks_keep_the_promised_order() {
    run_seeds(run_execution);
}

/// Even seeds have no fast clock, so that each alert follows all that its sender has listed.
fn run_execution(seed: u64) {
    const REPLICA_SETS: [&str; 6] = ["*", "ABCDEFGH", "ABCD", "CDEF", "AH", "B"];
    let (mut fleet, mut random) = (Fleet::new(&REPLICA_SETS), ChaCha8Rng::seed_from_u64(seed));
    let error_rate = *[0.0, 0.05, 0.9].choose(&mut random).unwrap();
    let mut predecessors = BTreeMap::<AlertId, BTreeSet<AlertId>>::new();
    for _ in 0..60 {
        let device = random.random_range(1..REPLICA_SETS.len());
        if random.random_bool(0.4) {
            fleet.run_meeting(device, (device + random.random_range(1..6)) % REPLICA_SETS.len(), true);
            continue;
        }
        let own_boards = Vec::from_iter(REPLICA_SETS[device].chars());
        let board_count = *[1, 1, 1, 2, 8].choose(&mut random).unwrap();
        let boards = String::from_iter(own_boards.choose_multiple(&mut random, board_count));
        let max_lead_s = if seed.is_multiple_of(2) { 0 } else { DAY_S };
        let lead_s =
            if random.random_bool(error_rate) { random.random_range(-DAY_S..=max_lead_s) } else { 0 };
        let listed = fleet.list_alerts(device).iter().map(|alert| alert.id).collect();
        predecessors.insert(fleet.send_alert_with_lead(device, &boards, "text", lead_s), listed);
        fleet.now.wall_s -= random.random_range(0..2);
    }
    fleet.meet_all();
    let has_common_board =
        |left: &AlertInfo, right: &AlertInfo| left.boards.iter().any(|board| right.boards.contains(board));
    for device in 0..REPLICA_SETS.len() {
        let alerts = fleet.list_alerts(device);
        for (index, alert) in alerts.iter().enumerate() {
            for later in &alerts[index + 1..] {
                let must_follow = predecessors[&alert.id].contains(&later.id)
                    && (seed.is_multiple_of(2) || has_common_board(alert, later));
                assert!(!must_follow, "seed {seed}: device {device} lists {alert:?} before {later:?}");
                assert!(error_rate > 0.0 || alert.sent_at_s <= later.sent_at_s, "seed {seed}");
            }
        }
    }
}
