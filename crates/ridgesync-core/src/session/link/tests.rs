use super::*;
use crate::DeviceId;

const FRAME_LENGTH: u64 = 4_000;

fn create_link(is_peer_archive: bool, round_trip_ms: u64) -> Link {
    Link::new(
        &SessionConfig { round_trip_ms, ..SessionConfig::new(DeviceId(1), is_peer_archive, true) },
        false,
        LinkDurations::DEFAULT,
        0,
    )
}

/// Keeps the window full for 300 frames. With `has_loss`, every twelfth frame is retransmitted once. Returns the rate
/// achieved, in bytes per second.
fn send_frames(
    link: &mut Link,
    now_ms: &mut u64,
    (bytes_per_s, round_trip_ms): (u64, u64),
    has_loss: bool,
) -> u64 {
    let (start_ms, frame_count) = (*now_ms, 300);
    let (mut acks, mut busy_until_ms) = (VecDeque::new(), 0);
    for index in 1..=frame_count {
        link.record_write(FRAME_LENGTH as usize, true, *now_ms);
        busy_until_ms = busy_until_ms.max(*now_ms) + FRAME_LENGTH * 1_000 / bytes_per_s;
        let delay_ms = if has_loss && index % 12 == 0 { 2 * round_trip_ms } else { round_trip_ms };
        acks.push_back((link.sent_bytes, busy_until_ms + delay_ms));
        while (link.count_unacked_bytes() >= link.get_relay_window_bytes() || index == frame_count)
            && let Some((offset, arrival_ms)) = acks.pop_front()
        {
            *now_ms = arrival_ms.max(*now_ms);
            link.record_ack(offset, *now_ms);
        }
    }
    frame_count * FRAME_LENGTH * 1_000 / (*now_ms - start_ms)
}

#[test]
fn an_uplink_stays_busy_with_and_without_loss() {
    for (has_loss, min_rate) in [(false, 19_500), (true, 16_000)] {
        let rate = send_frames(&mut create_link(true, 700), &mut 0, (20_000, 700), has_loss);
        assert!(rate >= min_rate, "rate {rate} with has_loss {has_loss}");
    }
}

#[test]
fn the_window_shrinks_with_the_rate() {
    let (mut link, mut now_ms) = (create_link(true, 700), 0);
    for bytes_per_s in [100_000, 20_000] {
        send_frames(&mut link, &mut now_ms, (bytes_per_s, 700), false);
        let window_ms = link.window.window_bytes * 1_000 / bytes_per_s;
        assert!((700..=1_050).contains(&window_ms), "window_ms {window_ms} at bytes_per_s {bytes_per_s}");
    }
}

#[test]
fn the_class_follows_the_rate_whatever_the_round_trip_and_the_peer() {
    for (is_peer_archive, round_trip_ms) in [(true, 2), (true, 40), (true, 700), (false, 2), (false, 700)] {
        let (mut link, mut now_ms) = (create_link(is_peer_archive, round_trip_ms), 0);
        for (bytes_per_s, expected) in [(20_000, true), (2_000_000, false), (20_000, true)] {
            send_frames(&mut link, &mut now_ms, (bytes_per_s, round_trip_ms), false);
            assert_eq!(link.measured, Some(expected), "{bytes_per_s} B/s at {round_trip_ms} ms");
        }
    }
}

#[test]
fn one_pause_of_the_peer_does_not_make_a_local_link_an_uplink() {
    let mut link = create_link(false, 2);
    link.record_write(60_000, true, 0);
    assert_eq!((link.record_ack(60_000, 5_000), link.is_uplink()), (None, false));
}

#[test]
fn the_working_time_of_either_side_does_not_make_a_local_link_an_uplink() {
    // Each frame is acknowledged after 200 ms, which is 20,000 B/s.
    for (presumes_uplink, working_ms, peer_working_ms, expected) in
        [(false, 0, 190, false), (false, 100, 90, false), (false, 20, 20, true), (true, 100, 90, true)]
    {
        let mut link = create_link(presumes_uplink, 20);
        for index in 0..100 {
            link.record_write(FRAME_LENGTH as usize, true, index * 200);
            link.record_work(working_ms);
            link.record_peer_work(peer_working_ms);
            link.record_ack(link.sent_bytes, (index + 1) * 200);
            assert_ne!(link.measured, Some(!expected), "working for {working_ms} + {peer_working_ms} ms");
        }
        assert_eq!(link.measured, Some(expected), "working for {working_ms} + {peer_working_ms} ms");
    }
}

#[test]
fn occasional_short_writes_do_not_make_a_local_link_an_uplink() {
    let (mut sender, mut receiver) = (create_link(false, 2), create_link(false, 2));
    for now_ms in (0..60_000).step_by(2_000) {
        sender.record_write(1_200, true, now_ms);
        receiver.record_received(1_200, now_ms + 1);
        if let Some(byte_count) = receiver.take_ack(false) {
            sender.record_ack(byte_count, now_ms + 2);
        }
    }
    assert!(!sender.is_uplink());
}

#[test]
fn a_window_that_working_time_has_narrowed_keeps_bulk_frames() {
    // Each frame is acknowledged after 400 ms, which exceeds the window's target delay.
    for (working_ms, expected) in [(350, Some(16 << 10)), (50, None)] {
        let mut link = create_link(false, 2);
        for index in 0..3 {
            link.record_write(20_000, true, index * 400);
            link.record_peer_work(working_ms);
            link.record_ack(link.sent_bytes, (index + 1) * 400);
        }
        assert!(!link.is_uplink() && link.window.window_bytes < MIN_BULK_WINDOW_BYTES);
        assert_eq!(link.get_bulk_frame_length(), expected, "working_ms {working_ms}");
    }
}

#[test]
fn only_many_links_with_a_short_round_trip_are_local_without_a_measurement() {
    for (local_link_count, round_trip_ms, expected) in [(4, 2, false), (40, 10, true), (40, 35, false)] {
        let mut link = Link { local_link_count, ..create_link(false, round_trip_ms) };
        assert_eq!(link.is_known_local(), expected, "{local_link_count} links at {round_trip_ms} ms");
        link.record_class(true);
        assert!(!link.is_known_local());
    }
}

#[test]
fn one_pause_among_prompt_acknowledgements_does_not_make_a_local_link_an_uplink() {
    for (delays_ms, expected) in
        [([8_000, 2, 2, 2, 2], false), ([2, 2, 2, 2, 8_000], false), ([2_000; 5], true)]
    {
        let (mut link, mut now_ms) = (create_link(false, 2), 0);
        for delay_ms in delays_ms {
            link.record_write(3_000, true, now_ms);
            now_ms += delay_ms;
            link.record_ack(link.sent_bytes, now_ms);
        }
        assert_eq!(link.is_uplink(), expected, "delays_ms {delays_ms:?}");
    }
}

#[test]
fn a_declared_class_overrides_the_measurement_and_metered_overrides_local() {
    let mut link = create_link(true, 700);
    link.declare_class(DeclaredClass::Local);
    assert!(link.is_known_local());
    send_frames(&mut link, &mut 0, (20_000, 700), false);
    assert!(!link.is_uplink() && !link.is_known_uplink());
    [DeclaredClass::Metered, DeclaredClass::Local].into_iter().for_each(|class| link.declare_class(class));
    assert!(link.is_known_uplink());
}

#[test]
fn only_consecutive_slow_sessions_with_a_long_round_trip_add_up_to_an_uplink() {
    // Each session has a round trip, and the time that each of its three frames takes beyond that.
    let (slow, fast) = ((700, 200), (700, 2));
    for (sessions, expected) in [
        (vec![slow; 3], true),
        ([slow, slow, fast].repeat(10), false),
        ([slow, slow, (40, 200)].repeat(10), false),
        (vec![(700, 60); 30], false),
        (vec![(400, 200); 30], false),
    ] {
        let mut earlier_meter = RateMeter::default();
        let is_uplink = sessions.iter().any(|&(round_trip_ms, frame_ms)| {
            let mut link = Link { earlier_meter, ..create_link(true, round_trip_ms) };
            (0..3).for_each(|_| link.record_write(FRAME_LENGTH as usize, true, 0));
            for index in 1..=3 {
                link.record_ack(index * FRAME_LENGTH, round_trip_ms + index * frame_ms);
            }
            earlier_meter = link.find_partial_measurement().unwrap_or_default();
            link.is_known_uplink()
        });
        assert_eq!(is_uplink, expected, "sessions {sessions:?}");
    }
}
