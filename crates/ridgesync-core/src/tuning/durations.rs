//! The protocol's timeouts, intervals and delays, by the part that uses them.
//!
//! Each line has the default and then the range, if any, from which the simulator draws. Any combination of values
//! from those ranges must keep the promises. These durations stay constants of their modules:
//!
//! - Those of stamps and codecs, which are part of the formats.
//! - Those that the events of `state` read, since a replay of the journal must give the same state.
//! - The tolerances for wrong clocks and the limits of alerts, which devices must agree on.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64_with_seed;

macro_rules! define_durations {
    ($(#[$doc:meta])* $group:ident { $($(#[$field_doc:meta])* $field:ident = $default:expr $(, $range:expr)?;)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub struct $group {
            $($(#[$field_doc])* pub $field: u64,)*
        }

        impl $group {
            /// The values outside tests.
            pub const DEFAULT: Self = Self { $($field: $default,)* };

            pub(super) fn draw_durations(mut self, seed: u64) -> Self {
                $($(self.$field = draw_duration(stringify!($field), $default, $range, seed);)?)*
                self
            }
        }

        impl Default for $group {
            fn default() -> Self {
                Self::DEFAULT
            }
        }
    };
}

define_durations! {
    /// Keep-alives, flow control and the measurement of a link's class.
    LinkDurations {
        /// The keep-alive interval while a request is open or the link is local.
        keep_alive_interval_ms = 10_000, 2_000..=10_000;
        /// That of an idle uplink. Hosts rely on the default as its upper bound.
        idle_keep_alive_interval_ms = 40_000, 10_000..=40_000;
        /// The shortest keep-alive interval, while a response is postponed.
        postponed_ack_interval_ms = 1_000, 200..=1_000;
        /// A session ends when a keep-alive is this late. A satellite stall can last 70 s.
        silence_margin_ms = 90_000;
        /// The peer's CPU time for the first write after a pause, which is not counted as time on the link.
        processing_allowance_ms = 25, 5..=100;
        /// The longest round trip of a camp's Wi-Fi. The handshake alone takes longer on a link of 20 kB/s.
        max_camp_round_trip_ms = 30, 10..=60;
        /// A measurement ends after this much time in which the link was busy, or after the bytes of a local link in
        /// it.
        measurement_ms = 1_500, 500..=5_000;
        /// A measurement leaves out its first wait of this length, so that one pause of the peer does not decide.
        min_pause_ms = 1_000, 250..=4_000;
        /// From this round trip on, the unfinished measurements of consecutive sessions add up. On a shorter one, a slow
        /// disk is their likelier cause.
        min_satellite_round_trip_ms = 500;
        /// A shorter unfinished measurement can be one disk sync of the peer, so it does not count in later sessions.
        min_measurement_part_ms = 200, 100..=1_000;
        /// Relay data may wait in queues for this long, or for half a round trip if that is longer.
        target_queue_delay_ms = 300, 50..=2_000;
        /// Urgent responses may wait this long, or for a round trip. With one more frame, it is what a new edit waits
        /// behind them.
        urgent_queue_delay_ms = 1_500, 300..=5_000;
        /// A first catch-up that is alone may wait this long, or for three round trips, which spans the repair of a
        /// lost packet. With one more frame, it is what an alert waits behind it.
        catch_up_queue_delay_ms = 2_500, 500..=8_000;
        /// A delivery rate counts for this long, which spans the recovery from a lost packet.
        rate_lifetime_ms = 10_000, 2_000..=40_000;
        /// Data that arrives slowly for this long lowers the first urgent window.
        min_receiving_ms = 10_000, 2_000..=40_000;
        /// A longer gap between two reads is a pause of the peer.
        max_receiving_gap_ms = 3_000, 1_000..=10_000;
        /// A handshake that took longer has waited for a lost packet or for the peer.
        max_counted_round_trip_ms = 1_500, 500..=5_000;
        /// An uplink with the round trip of a local link is remembered for this long. Load can have caused its
        /// measurement.
        doubtful_class_lifetime_s = 3_600, 60..=86_400;
        /// An idle uplink that is not declared is measured again after this long, and then at growing intervals.
        first_probe_interval_ms = 10_000, 1_000..=60_000;
        /// An uplink is probed once an answer or a keep-alive is this late. A busy peer sends one every 1.5 s.
        silence_probe_delay_ms = 2_000, 1_600..=8_000;
        /// The dialer opens another connection once that probe has had no answer for this long and a round trip.
        probe_margin_ms = 700;
        /// If TCP segments have arrived since the probe, it waits for this long after the last.
        segment_silence_ms = 4_000;
        /// While no new connection is established, a further one starts at this interval. The kernel's own retries of a
        /// SYN grow further apart.
        redial_connect_interval_ms = 2_500;
        /// The least time between the starts of two attempts, if the first has failed.
        redial_retry_interval_ms = 10_000;
        /// A session replaces a silent one this long and two round trips after its own link has answered. If both links
        /// have stalled, that is the time that the other needs to redial.
        takeover_delay_ms = 2_000, 500..=8_000;
    }
}

define_durations! {
    /// The timers of a session as a whole.
    MeetingDurations {
        /// The groups of the live tablets of a gateway publish a repair this far apart.
        repair_stagger_interval_ms = 500, 10..=1_000;
        /// A tablet leaves a repair that a peer needs to another connected holder for this long.
        repair_delegation_timeout_ms = 3_000, 100..=10_000;
        /// A live session renews its baseline this often.
        baseline_interval_ms = 600_000, 5_000..=3_600_000;
        /// A live session records that the peer was met at most this often.
        record_interval_s = 600, 10..=3_600;
        /// A session that only serves ends after this long without a request. A peer that also only serves, or that
        /// waits for this side's `Synced`, never sends its own.
        serving_idle_timeout_ms = 5_000, 2_000..=20_000;
        /// The same on an uplink, which can stall, and with an archive, which can queue the session.
        uplink_serving_idle_timeout_ms = 60_000, 30_000..=120_000;
        /// A complete live session looks for lost moves at most this often.
        lost_move_check_interval_ms = 10_000, 1_000..=60_000;
    }
}

define_durations! {
    /// The turns that a tablet's sessions take to download.
    TurnDurations {
        /// A session with an open request loses its turn after this long and two round trips without a byte, which is
        /// more than the retransmission of a lost packet takes.
        stall_ms = 4_000, 2_000..=16_000;
        /// A first catch-up that one archive has not started after this long is also requested from another.
        queue_timeout_ms = 4_000, 1_000..=16_000;
        /// A waiting session keeps its position for this long after its last poll, or after the turn became free.
        waiter_lifetime_ms = 500, 100..=2_000;
        /// A local peer that has been silent for this long has left. It exceeds the keep-alive interval.
        departure_ms = 15_000, 12_000..=60_000;
        /// The claim of a finished session stays this long, for tablets that dial a little later. It offers no relay
        /// data.
        finished_claim_lifetime_ms = 60_000, 5_000..=300_000;
        /// A session that may have lost its turn to another checks this often.
        check_interval_ms = 1_000, 100..=4_000;
    }
}

define_durations! {
    /// How long a requester waits for other sources.
    FetchDurations {
        /// A tablet leads after this long although a local peer has not confirmed its claim, or still has data for it.
        claim_timeout_ms = 500, 50..=3_000;
        /// A follower asks for itself after this long although the leader still has data for it.
        forwarding_timeout_ms = 15_000, 2_000..=45_000;
        /// A leader's second uplink asks after this long although a local peer lacks the download of the first.
        crew_level_timeout_ms = 3_000, 300..=15_000;
        /// A leader whose uplink has been silent for this long tells its followers, who then probe their own.
        stalled_claim_ms = 11_000, 11_000..=45_000;
        /// After this much silence, its crew mates no longer leave the relay data to it.
        leader_silence_ms = 15_000, 12_000..=45_000;
        /// A live session replaces a blocked snapshot again after this long, and after four times as long each time.
        min_refresh_interval_ms = 10_000, 1_000..=30_000;
        /// The limit of that interval, which must not be below the first.
        max_refresh_interval_ms = 300_000, 30_000..=600_000;
        /// For a tablet that waits for history, a live session counts as the next meeting after this long.
        history_timeout_ms = 60_000, 5_000..=300_000;
        /// A tablet asks for snapshots once it has been below the relay floor of its live paths for this long.
        relay_floor_timeout_ms = 10_000, 1_000..=60_000;
        /// An uplink session asks for the snapshots that it has left to local peers after this long, unless a download
        /// from one of those is progressing.
        local_snapshot_timeout_ms = 3_000, 300..=15_000;
        /// A live session asks for the history of a marked board at most this often.
        history_retry_ms = 60_000, 5_000..=300_000;
    }
}

define_durations! {
    /// How long a sender postpones and orders responses.
    ServeDurations {
        /// Notices of other boards wait this long after the peer's inventory for a request on its active boards.
        catch_up_request_timeout_ms = 2_000, 0..=10_000;
        /// A response of relay data that waits for memory checks this often.
        memory_check_interval_ms = 1_500, 100..=5_000;
        /// A response that has held its entries for this long waits for its link, so no other waits for its memory.
        max_encoding_ms = 10_000, 0..=20_000;
        /// A request that waits for another session's encoding checks this often.
        shared_transfer_interval_ms = 300, 50..=2_000;
        /// A request waits this long for an epoch with its upload. It then gets a delta to an earlier one, or steps.
        epoch_timeout_ms = 10_000, 0..=10_000;
        /// No request overtakes one that has waited this much longer.
        max_head_start_ms = 60_000, 0..=60_000;
        /// A group that shares a transfer waits this long after the first upload of a member for those of the others.
        max_upload_wait_ms = 20_000, 0..=60_000;
        /// A share of the repairs that has had no receipt for this long is handed to another tablet.
        repair_claim_lifetime_ms = 15_000, 1_000..=60_000;
        /// The same for a share that requests wait for.
        share_timeout_ms = 4_000, 1_000..=15_000;
        /// Tablets get shares of the repairs once a connected archive has not stored them for this long.
        replication_timeout_ms = 3_000, 0..=10_000;
        /// An archive whose entries have grown at all trains a lexicon again after this long.
        lexicon_interval_s = 14 * 86_400, 3_600..=28 * 86_400;
        /// A device that has not reported for this long has left the fleet, or changed its boards.
        report_lifetime_s = 6 * 86_400, 86_400..=14 * 86_400;
        /// Requests for about the same boards share one state transfer, which is longer than each one's own, once one
        /// has waited this long for a planner. With 0, a single request takes that path too.
        min_shared_wait_ms = 1_000;
        /// The longest time for which a short response on the active boards waits for a bulk transfer.
        max_urgent_delay_ms = 1_500;
    }
}

define_durations! {
    /// How often a session sends what no request asks for.
    AnnounceDurations {
        /// The least time between two inventories on a local link, for news on the peer's boards.
        local_urgent_interval_ms = 500, 50..=2_000;
        /// The same for any other news.
        local_relay_interval_ms = 5_000, 500..=15_000;
        /// How long a device waits for an offered entry to arrive from its source.
        offer_timeout_ms = 200, 0..=2_000;
        /// The least time between two inventories on an uplink, for news on the peer's boards.
        uplink_urgent_interval_ms = 5_000, 500..=15_000;
        /// The same for relay data.
        uplink_relay_interval_ms = 30_000, 3_000..=60_000;
        /// The same for the least urgent news. An archive sends an inventory at least this often, which renews the
        /// archive time of the peer's boards.
        background_interval_ms = 159_000, 15_000..=159_000;
        /// The least time between two rounds of reports to a collector.
        collector_interval_ms = 2_000, 200..=10_000;
        /// The same to any other peer, and for a report whose archive time has no new entries.
        idle_report_interval_s = 600, 30..=3_600;
        /// A live session on an uplink gets further bytes for carried reports this often.
        report_budget_interval_ms = 30_000, 5_000..=120_000;
        /// Up to this round trip, a meeting also waits until the peer has stored this device's own report.
        max_awaited_round_trip_ms = 50, 0..=1_000;
        /// An archive offers second copies to a further device once an open session has not confirmed them for this long.
        offer_timeout_s = 3_600, 60..=4 * 3_600;
        /// A live session makes a further offer of second copies this often.
        live_offer_interval_s = 600, 60..=4 * 3_600;
        /// An entry is offered to a second holder once a relay has met the first this long after the archive last did.
        remote_holder_interval_s = 86_400, 3_600..=3 * 86_400;
        /// A complete session sends the foreign writes at most this often.
        foreign_writes_interval_ms = 60_000, 1_000..=300_000;
        /// Unless it has changed, a demand is forwarded to a peer at most this often.
        demand_interval_s = 86_400, 60..=86_400;
        /// An archive searches its reports for a live gateway at most this often.
        completion_interval_s = 60, 1..=3_600;
        /// An archive repeats an open refill request this often.
        refill_interval_ms = 60_000, 5_000..=300_000;
    }
}

define_durations! {
    /// The exchange and the clock of alerts.
    AlertDurations {
        /// A live session renews the budget for alerts of unknown use this often, and sends a checkpoint that follows
        /// no records.
        renewal_interval_ms = 600_000, 10_000..=1_200_000;
        /// Until a link is measured, a longer round trip makes it count as scarce.
        max_local_round_trip_ms = 200, 20..=400;
        /// Maintenance stores the log's clock this often, so a restart loses at most this much of each age.
        clock_interval_s = 600, 60..=600;
    }
}

define_durations! {
    /// The delays and lifetimes of the replica's tasks.
    ReplicaDurations {
        /// A tablet with many open tasks publishes their repairs after this time, or up to twice that.
        bulk_publication_delay_s = 60, 1..=600;
        /// A response that has delivered nothing for this long counts as interrupted.
        download_timeout_ms = 30_000, 3_000..=120_000;
        /// A holder that is neither an archive nor an author of a conflict waits at least this long with its repair.
        min_repair_delay_s = 48 * 3_600, 600..=72 * 3_600;
        /// It adds a random part of this, so that the holders of a board do not all write the same repair. It is
        /// positive.
        repair_delay_spread_s = 24 * 3_600, 1..=48 * 3_600;
        /// A tablet expects an epoch to include the entries that an archive has had for this long.
        base_lag_s = 1_800, 0..=7_200;
        /// An open join request is renewed this often, so that relays keep it.
        join_renewal_s = 86_400, 600..=86_400;
        /// A round of a blocked tablet's wait ends with an archive time that is this much later.
        min_fallback_round_s = 300, 10..=3_600;
        /// It also ends after this long, if the tablet has had a meeting.
        max_fallback_round_s = 86_400, 3_600..=2 * 86_400;
        /// A refill request ends if it is not renewed for this long, which is far more than a courier's round trip.
        refill_request_lifetime_s = 14 * 86_400, 7 * 86_400..=28 * 86_400;
        /// An archive replaces a holder that it has not met for this long. That device may have been restored or
        /// retired.
        holder_timeout_s = 14 * 86_400, 86_400..=28 * 86_400;
        /// A peer's cached values are kept this long after the last meeting.
        cache_lifetime_s = 14 * 86_400, 3_600..=28 * 86_400;
        /// An applied transfer is kept this long after it was made, for the tablets of the crew that come a little
        /// later.
        applied_transfer_lifetime_s = 600, 10..=3_600;
        /// After a full disk has prevented the translation of an earlier release's entries, the next attempt waits
        /// until the disk has more space, and at most this long.
        translation_retry_s = 600;
    }
}

define_durations! {
    /// When an archive writes epochs.
    EpochDurations {
        /// The least time between two epochs, unless one request waits alone.
        min_interval_ms = 1_000, 50..=2_000;
        /// An epoch follows after this long, also if no request waits.
        idle_interval_s = 900, 5..=3_600;
        /// An archive waits this long for the epoch of another, and then writes its own.
        leader_timeout_ms = 5_000, 200..=8_000;
        /// The sealer pauses this long after a failed read.
        retry_interval_ms = 5_000, 500..=10_000;
    }
}

/// The default, either end of `range`, or any value in it. The draw depends on `name`, so a new duration changes no other.
fn draw_duration(name: &str, default: u64, range: RangeInclusive<u64>, seed: u64) -> u64 {
    debug_assert!(range.contains(&default), "the default {default} of {name} is outside {range:?}");
    let ((min, max), bits) = (range.into_inner(), xxh3_64_with_seed(name.as_bytes(), seed));
    [default, min, max, min + (bits >> 2) % (max - min + 1)][(bits & 3) as usize]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::Tuning;

    #[test]
    fn draws_cover_a_range_and_keep_the_other_values() {
        let mut timeouts_ms = BTreeSet::new();
        for seed in 0..64 {
            let base = Tuning::from_seed(seed);
            let drawn = base.with_random_durations(seed);
            assert_eq!(drawn.max_push_count, base.max_push_count);
            assert_eq!(drawn.serve.min_shared_wait_ms, base.serve.min_shared_wait_ms);
            assert!(drawn.link.keep_alive_interval_ms < drawn.turns.departure_ms);
            assert!(drawn.fetch.min_refresh_interval_ms <= drawn.fetch.max_refresh_interval_ms);
            timeouts_ms.insert(drawn.fetch.claim_timeout_ms);
        }
        assert_eq!((timeouts_ms.first(), timeouts_ms.last()), (Some(&50), Some(&3_000)));
        assert!(timeouts_ms.contains(&500) && timeouts_ms.len() > 3, "{timeouts_ms:?}");
    }
}
