//! The thresholds that choose between the protocol's paths, and its durations.

mod durations;

pub use self::durations::{
    AlertDurations, AnnounceDurations, EpochDurations, FetchDurations, LinkDurations, MeetingDurations,
    ReplicaDurations, ServeDurations, TurnDurations,
};
use crate::codec::TrainingLimits;

/// The defaults suit a fleet of thousands. No promise depends on the thresholds, so randomized tests draw small ones, which
/// let a small fleet reach every [`ProtocolPath`](crate::ProtocolPath).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// A response that spans this many archived entries is long: it can take seconds on an uplink.
    pub min_long_span: u64,
    /// An archive reads at most this many entries for a response that starts before the retention period. A requester that
    /// is further behind takes snapshots.
    pub max_aged_span: u64,
    /// The bytes of the first step of a response.
    pub first_step_length: usize,
    /// A state transfer must save about this many bits for each entry that it stands for.
    pub min_transfer_gain_bits: u8,
    /// A state transfer stands for at most this many bytes of entries.
    pub max_transfer_length: usize,
    /// Boards whose slots have at least this many bytes are joined by a delta, which waits for an epoch.
    pub min_join_delta_length: u64,
    /// Steps name the boards that they omit up to this count, so that the receiver covers all others.
    pub max_omitted_board_count: usize,
    /// Up to this count, the heads of a catch-up are entries that the requester shows or already follows. Above it, they
    /// can be the sender's own dependencies.
    pub max_exact_head_count: usize,
    /// Up to this many new entries are pushed. More are announced, and the peer asks for those that it lacks.
    pub max_push_count: usize,
    /// A dialer names its cut by counts if its baseline lacks this many writers.
    pub min_summary_writer_count: usize,
    /// A set that adds more ranges than this to its reference travels in parts, which the receiver stores.
    pub max_set_range_count: usize,
    /// A device asks for no relay data that would make it hold back more archived entries. It drops them all if they
    /// exceed this by half.
    pub max_backlog_count: u32,
    /// One tablet's upload causes fewer repair entries than this. An archive divides more among its sessions.
    pub max_undivided_repair_count: usize,
    /// From this many waiting requests for state transfers on, crew mates share theirs although none has waited for the CPU yet.
    pub min_sharing_request_count: usize,
    /// While the planned responses of relay data of all sessions hold this much memory, no further one is planned. The other
    /// responses hold as many bytes of entries together.
    pub max_planned_bytes: usize,
    /// A response with more bytes of entries reads them in batches, and so uses neither a dictionary nor a state transfer.
    pub max_loaded_length: usize,
    /// Up to this many notices are sent without finding out which of them the peer lacks.
    pub max_unsummarized_notice_count: usize,
    /// An archive considers training a lexicon once a session has sent this many bytes. On an uplink, a tablet downloads
    /// its parts once it has received half as many.
    pub min_lexicon_session_bytes: u64,
    /// The least text for a lexicon, and the size of its parts.
    pub lexicon: TrainingLimits,
    /// The most alerts that a tablet stores. Its limit for acknowledgements, and an archive's limits, are multiples of it.
    pub max_alert_count: usize,
    /// A blocked tablet asks for a bundle after this many rounds without progress.
    pub max_stalled_round_count: u8,
    /// Whether archives seal epochs, and tablets catch up by their deltas. With 32 tablets, that took an archive half of the CPU time of state
    /// transfers, and 2.3 GB in place of 1.8. It is off until deltas have beaten transfers at full size and have withstood an independent test on real nodes
    /// (journal/decisions/deltas.md). Until then, turn it on only to test or to measure, and on all devices.
    pub uses_epochs: bool,
    /// The sealer holds the slices of about this many entries at a time. It scans the entries of a longer epoch repeatedly.
    pub max_sealed_batch_count: u64,
    /// Above this much memory for the replaced versions of slots, the oldest epochs expire before the end of the retention period.
    pub max_version_bytes: u64,
    /// The archived entries and snapshots that a tablet stores for other devices in a day, in stored bytes. In a fleet
    /// that archives less, a tablet carries everything. In a larger one it carries the most urgent demands.
    pub daily_relay_bytes: u64,
    /// Keep-alives, flow control and the measurement of a link's class.
    pub link: LinkDurations,
    /// The timers of a session as a whole.
    pub meeting: MeetingDurations,
    /// The turns that a tablet's sessions take to download.
    pub turns: TurnDurations,
    /// How long a requester waits for other sources.
    pub fetch: FetchDurations,
    /// How long a sender postpones and orders responses.
    pub serve: ServeDurations,
    /// How often a session sends what no request asks for.
    pub announce: AnnounceDurations,
    /// The exchange and the clock of alerts.
    pub alerts: AlertDurations,
    /// The delays and lifetimes of the replica's tasks.
    pub replica: ReplicaDurations,
    /// When an archive writes epochs.
    pub epochs: EpochDurations,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            min_long_span: 2_048,
            max_aged_span: 10_000_000,
            first_step_length: 8 << 10,
            min_transfer_gain_bits: 8,
            max_transfer_length: 128 << 20,
            min_join_delta_length: 256 << 10,
            max_omitted_board_count: 256,
            max_exact_head_count: 128,
            max_push_count: 64,
            min_summary_writer_count: 512,
            max_set_range_count: 16_384,
            max_backlog_count: 3_000,
            max_undivided_repair_count: 48,
            min_sharing_request_count: 64,
            max_planned_bytes: 512 << 20,
            max_loaded_length: 256 << 20,
            max_unsummarized_notice_count: 16,
            min_lexicon_session_bytes: 32 << 10,
            lexicon: TrainingLimits::default(),
            max_alert_count: 4_096,
            max_stalled_round_count: 3,
            uses_epochs: false,
            max_sealed_batch_count: 500_000,
            max_version_bytes: 768 << 20,
            daily_relay_bytes: 16 << 20,
            link: LinkDurations::DEFAULT,
            meeting: MeetingDurations::DEFAULT,
            turns: TurnDurations::DEFAULT,
            fetch: FetchDurations::DEFAULT,
            serve: ServeDurations::DEFAULT,
            announce: AnnounceDurations::DEFAULT,
            alerts: AlertDurations::DEFAULT,
            replica: ReplicaDurations::DEFAULT,
            epochs: EpochDurations::DEFAULT,
        }
    }
}

impl Tuning {
    /// Each threshold is its default or a small value, as the bits of `seed` say.
    pub fn from_seed(seed: u64) -> Self {
        let default = Self::default();
        let bits = xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes());
        let choose = |index: u32, values: [usize; 3]| {
            [values[0], values[1], values[1], values[2]][(bits >> (2 * index) & 3) as usize]
        };
        Self {
            min_long_span: choose(0, [1, 8, default.min_long_span as usize]) as u64,
            max_aged_span: choose(27, [0, default.max_aged_span as usize, 16]) as u64,
            first_step_length: choose(1, [1, 256, default.first_step_length]),
            min_transfer_gain_bits: choose(2, [2, 0, default.min_transfer_gain_bits.into()]) as u8,
            max_transfer_length: choose(3, [512, default.max_transfer_length, 4_096]),
            min_join_delta_length: choose(22, [512, 1, default.min_join_delta_length as usize]) as u64,
            max_omitted_board_count: choose(4, [0, 4, default.max_omitted_board_count]),
            max_exact_head_count: choose(16, [2, 0, default.max_exact_head_count]),
            max_push_count: choose(5, [0, default.max_push_count, 2]),
            min_summary_writer_count: choose(6, [3, 0, default.min_summary_writer_count]),
            max_set_range_count: choose(7, [1, 4, default.max_set_range_count]),
            max_backlog_count: choose(8, [2, default.max_backlog_count as usize, 16]) as u32,
            max_undivided_repair_count: choose(9, [0, 1, default.max_undivided_repair_count]),
            max_loaded_length: choose(12, [1_024, default.max_loaded_length, default.max_loaded_length]),
            max_unsummarized_notice_count: choose(11, [1, 0, default.max_unsummarized_notice_count]),
            min_lexicon_session_bytes: choose(31, [default.min_lexicon_session_bytes as usize, 0, 512])
                as u64,
            max_stalled_round_count: choose(25, [0, default.max_stalled_round_count.into(), 1]) as u8,
            max_sealed_batch_count: choose(28, [4, default.max_sealed_batch_count as usize, 32]) as u64,
            max_version_bytes: choose(29, [512, default.max_version_bytes as usize, 8_192]) as u64,
            daily_relay_bytes: choose(18, [default.daily_relay_bytes as usize, 512, 8_192]) as u64,
            lexicon: TrainingLimits {
                min_token_count: 0,
                part_word_count: choose(30, [16, default.lexicon.part_word_count, 128]),
            },
            serve: ServeDurations {
                min_shared_wait_ms: choose(10, [0, default.serve.min_shared_wait_ms as usize, 0]) as u64,
                epoch_timeout_ms: choose(23, [0, default.serve.epoch_timeout_ms as usize, 100]) as u64,
                max_urgent_delay_ms: choose(20, [0, default.serve.max_urgent_delay_ms as usize, 100]) as u64,
                ..default.serve
            },
            // A small `max_planned_bytes` would let one slow link use up another's meeting, which delivery checks do not allow for.
            ..default
        }
    }

    /// Replaces each duration that has a range by a value of that range, as `seed` says.
    pub fn with_random_durations(self, seed: u64) -> Self {
        Self {
            link: self.link.draw_durations(seed),
            meeting: self.meeting.draw_durations(seed),
            turns: self.turns.draw_durations(seed),
            fetch: self.fetch.draw_durations(seed),
            serve: self.serve.draw_durations(seed),
            announce: self.announce.draw_durations(seed),
            alerts: self.alerts.draw_durations(seed),
            replica: self.replica.draw_durations(seed),
            epochs: self.epochs.draw_durations(seed),
            ..self
        }
    }
}
