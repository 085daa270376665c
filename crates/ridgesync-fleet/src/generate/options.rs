//! The parameters of the generator.

use anyhow::{Result, ensure};
use clap::{Args, FromArgMatches, ValueEnum};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::random::{Random, Stream, create_random, draw_element};

/// A named set of defaults for the other options.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// Equal incidents, evenly used boards, short ids and notes from a small vocabulary.
    Reference,
    /// --free-text
    Text,
    /// --free-text --uuid-ids --locality 0.3
    Open,
    /// --free-text --tablets 1000 --hot-boards 10 --hot-share 0.3 --delete-share 0.02
    Hot,
    /// --free-text --uuid-ids --gateways --incident-skew 1 --busy-board-share 0.01
    Uneven,
}

/// What to generate. The default is a fleet of 4,000 tablets.
#[derive(Clone, Debug, Args)]
pub struct GenerateOptions {
    /// Sets the defaults of the other options.
    #[arg(long, value_enum, default_value = "reference")]
    pub workload: Workload,
    /// The same seed and options give the same scenario.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Hours with writes and faults. A fault-free phase follows, in which all devices meet headquarters.
    #[arg(long, default_value_t = 96.0)]
    pub hours: f64,
    /// The number of tablets, from 2 to 100,000. On average, 40 crews share an incident and its satellite link.
    #[arg(long, default_value_t = 4000, default_value_if("workload", "hot", "1000"))]
    pub tablets: usize,
    /// The size of the nth largest incident is proportional to 1 / n^SKEW. From 0 to 4.
    #[arg(long, value_name = "SKEW", default_value_t = 0.0, default_value_if("workload", "uneven", "1"))]
    pub incident_skew: f64,
    /// Tablets in a crew.
    #[arg(long, default_value_t = 5)]
    pub tablets_per_crew: usize,
    /// The number of boards [default: 5 for each tablet].
    #[arg(long)]
    pub boards: Option<usize>,
    /// The mean number of boards on a tablet [default: 400, or 40% of the boards if that is fewer].
    #[arg(long)]
    pub boards_per_tablet: Option<usize>,
    /// Items on a board at the start, at least 2. A quarter are supplies.
    #[arg(long, default_value_t = 100)]
    pub items_per_board: usize,
    /// Mean transactions of a tablet in a day.
    #[arg(long, default_value_t = 75.0)]
    pub transactions_per_day: f64,
    /// Before this hour only the first incident writes, which gives its boards a long history at little cost.
    #[arg(long, value_name = "HOUR", default_value_t = 0.0)]
    pub full_traffic_hour: f64,
    /// Mean joins and leaves of a crew in a day.
    #[arg(long, default_value_t = 2.5)]
    pub replica_changes_per_day: f64,
    /// How often in a day a crew leaves all its boards and joins those of another incident.
    #[arg(long, default_value_t = 0.0)]
    pub reassignments_per_day: f64,
    /// The number of archives, at most 2. With none, headquarters is a relay without boards.
    #[arg(long, default_value_t = 1)]
    pub archives: usize,
    /// Give each camp a gateway without boards, which alone uses the satellite link.
    #[arg(long, default_value_if("workload", "uneven", "true"))]
    #[arg(num_args = 0..=1, require_equals = true, default_value_t = false, default_missing_value = "true")]
    #[arg(action = clap::ArgAction::Set)]
    pub gateways: bool,
    /// Devices without boards that travel between crews and headquarters.
    #[arg(long, default_value_t = 0)]
    pub couriers: usize,
    /// The share of a crew's boards that belong to its incident, from 0 to 1.
    #[arg(long, default_value_t = 0.95, default_value_if("workload", "open", "0.3"))]
    pub locality: f64,
    /// Boards that every tablet stores, and that take --hot-share of the writes.
    #[arg(long, default_value_t = 0, default_value_if("workload", "hot", "10"))]
    pub hot_boards: usize,
    /// The share of the writes that goes to the hot boards, from 0 to 1.
    #[arg(long, default_value_t = 0.05, default_value_if("workload", "hot", "0.3"))]
    pub hot_share: f64,
    /// The share of each incident's boards that nine in ten of its crews store, and that take --busy-write-share of
    /// their writes. From 0 to 1.
    #[arg(long, default_value_t = 0.0, default_value_if("workload", "uneven", "0.01"))]
    pub busy_board_share: f64,
    /// The share of the writes that goes to the busy boards, from 0 to 1.
    #[arg(long, default_value_t = 0.3)]
    pub busy_write_share: f64,
    /// Use UUIDs as item ids.
    #[arg(long, default_value_ifs(["open", "uneven"].map(|workload| ("workload", workload, "true"))))]
    pub uuid_ids: bool,
    /// Use the ids that nodes generate as item ids, in place of UUIDs or numbers.
    #[arg(long)]
    pub generated_ids: bool,
    /// Write more and longer notes, and draw notes and titles from a vocabulary of 200,000 words.
    #[arg(long)]
    #[arg(default_value_ifs(["text", "open", "hot", "uneven"].map(|workload| ("workload", workload, "true"))))]
    pub free_text: bool,
    /// The share of transactions that delete an item or create a deleted one anew, from 0 to 1.
    #[arg(long, default_value_t = 0.0, default_value_if("workload", "hot", "0.02"))]
    pub delete_share: f64,
    /// The share of transactions that create a long task with one of a few ids, which are prefixes of the other tasks' ids.
    /// From 0 to 1.
    #[arg(long, default_value_t = 0.0)]
    pub duplicate_id_share: f64,
    /// Multiplies the rate of Wi-Fi meetings and camp passes.
    #[arg(long, default_value_t = 1.0)]
    pub meeting_rate: f64,
    /// The mean satellite window of a camp pass, in seconds.
    #[arg(long, default_value_t = 240.0)]
    pub window_s: f64,
    /// The rate of each Wi-Fi meeting.
    #[arg(long, value_name = "BYTES", default_value_t = 2_500_000.0)]
    pub wifi_bytes_per_s: f64,
    /// The rate of each satellite link.
    #[arg(long, value_name = "BYTES", default_value_t = 20_000.0)]
    pub satellite_bytes_per_s: f64,
    /// The relay budget of every tablet [default: the engine's].
    #[arg(long)]
    pub relay_budget_bytes: Option<u64>,
    /// The length of one outage of all satellite links, in the middle of --hours.
    #[arg(long, default_value_t = 0.0)]
    pub satellite_outage_hours: f64,
    /// How often in an hour each satellite link fails for 5 to 70 seconds.
    #[arg(long, default_value_t = 0.0)]
    pub stalls_per_hour: f64,
    /// Mean faults of a device in a day, of all seven kinds.
    #[arg(long, default_value_t = 0.0)]
    pub faults_per_day: f64,
    /// Let the first archive be restored and wiped too, which can destroy the last copy of an entry.
    #[arg(long)]
    pub archive_data_loss: bool,
    /// In the final phase, let one tablet of every five crews carry their data to headquarters and back.
    ///
    /// Headquarters then sends the fleet's history to a twenty-fifth of the tablets, which lets `fleet run`
    /// finish with thousands. It is off because a small fleet ends sooner without. See journal/decisions/fleet-runs.md.
    #[arg(long)]
    pub final_relays: bool,
    /// In the final phase, let tablets reach headquarters over an uplink of 125,000 B/s instead of Wi-Fi.
    ///
    /// They then download only their neighbors' history. With thousands of tablets, that still takes `fleet run`
    /// an hour or more. See journal/decisions/fleet-runs-0.6.md.
    #[arg(long, conflicts_with_all = ["final_relays", "relays_only"])]
    pub final_uplinks: bool,
    /// In the final phase, let gateways and couriers visit the archives first, and let no visitor download relay data.
    ///
    /// Use it for thousands of tablets, which otherwise each download much of the fleet's history. It is off because
    /// such an ending tests no relaying. See journal/decisions/whole-fleet-0.7.md.
    #[arg(long, conflicts_with_all = ["final_relays", "final_uplinks", "relays_only", "idle_days"])]
    pub final_no_relay: bool,
    /// Let no tablet ever meet headquarters, not even in the final phase. It needs --gateways or --couriers. With both,
    /// every second crew meets only couriers, and they meet only the gateways.
    #[arg(long, conflicts_with = "final_relays")]
    pub relays_only: bool,
    /// With --relays-only: how often the relays travel to headquarters and back in the final phase. With
    /// --final-relays or --final-no-relay: how often each device meets an archive.
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub final_rounds: usize,
    /// Repeat the final phase after this many days without writes or meetings.
    #[arg(long, value_name = "DAYS", default_value_t = 0.0, conflicts_with_all = ["final_relays", "relays_only"])]
    pub idle_days: f64,
    /// The relay budget of every gateway and courier [default: the engine's].
    #[arg(long, value_name = "BYTES")]
    pub gateway_budget_bytes: Option<u64>,
    /// Replace every gateway and courier by a new device at this hour.
    #[arg(long, value_name = "HOUR")]
    pub new_gateway_hour: Option<f64>,
    /// Let the first archive lose its disk at this hour. If it is the only one, it keeps the boards of hour 0, which
    /// have no author to refill them.
    #[arg(long, value_name = "HOUR")]
    pub archive_loss_hour: Option<f64>,
    /// With --archive-loss-hour and --relays-only: destroy the last crew's lead at that hour too. After three final
    /// rounds the archive writes off what it still lacks, and --final-rounds more follow.
    #[arg(long, requires_all = ["archive_loss_hour", "relays_only"])]
    pub write_offs: bool,
}

impl Default for GenerateOptions {
    fn default() -> Self {
        Self::parse("").expect("every option has a default")
    }
}

impl GenerateOptions {
    /// The options of the command line `arguments`, which is split at white space.
    pub fn parse(arguments: &str) -> Result<Self> {
        let command = Self::augment_args(clap::Command::new("generate").no_binary_name(true));
        Ok(Self::from_arg_matches(&command.try_get_matches_from(arguments.split_whitespace())?)?)
    }

    /// Random options for 3 to 8 devices and about 20 to 150 transactions, with every kind of variation.
    pub fn draw_tiny(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let hours = *[2.0, 12.0, 48.0, 240.0].choose(random).expect("the list is not empty");
        let tablets = random.random_range(2..=5);
        let per_day = 24.0 / hours;
        let boards = random.random_range(2..=6);
        Self {
            seed,
            hours,
            tablets,
            tablets_per_crew: random.random_range(1..=2),
            boards: Some(boards),
            boards_per_tablet: Some(random.random_range(1..=boards.min(4))),
            items_per_board: random.random_range(2..=12),
            transactions_per_day: random.random_range(20.0..150.0) * per_day / tablets as f64,
            replica_changes_per_day: random.random_range(0.0..4.0) * per_day,
            reassignments_per_day: if random.random_bool(0.2) { 0.5 * per_day } else { 0.0 },
            archives: [0, 1, 1, 2][random.random_range(0..4)],
            gateways: tablets < 5 && random.random_bool(0.2),
            couriers: usize::from(random.random_bool(0.3)),
            locality: random.random(),
            hot_boards: usize::from(random.random_bool(0.2)),
            hot_share: 0.3,
            uuid_ids: random.random_bool(0.3),
            free_text: random.random_bool(0.3),
            delete_share: if random.random_bool(0.5) { 0.15 } else { 0.0 },
            meeting_rate: random.random_range(1.0..5.0) * per_day,
            window_s: [4.0, 10.0, 60.0, 240.0][random.random_range(0..4)],
            relay_budget_bytes: [None, None, Some(0), Some(2000)][random.random_range(0..4)],
            satellite_outage_hours: if random.random_bool(0.2) { hours / 2.0 } else { 0.0 },
            faults_per_day: if random.random_bool(0.75) {
                random.random_range(0.0..3.0) * per_day
            } else {
                0.0
            },
            ..Self::default()
        }
    }

    /// Random options for 3 to 11 devices of which no tablet meets an archive, over 10 or 20 days. Relays run out of
    /// budget or are replaced, and the archive loses its disk.
    pub fn draw_tiny_relayed(seed: u64) -> Self {
        let tiny = Self::draw_tiny(seed);
        let random = &mut create_random(seed, Stream::Options, 0);
        let hours = draw_element(random, &[240.0, 480.0]);
        let (per_day, previous_per_day) = (24.0 / hours, 24.0 / tiny.hours);
        let (gateways, couriers) =
            draw_element(random, &[(true, 0), (true, 0), (false, 1), (false, 2), (true, 1)]);
        // A budget can hold the boards and still evict only if their history is several times larger.
        let has_budget = random.random_bool(0.25);
        let transaction_count = if has_budget { 1200.0 } else { random.random_range(20.0..200.0) };
        let mut draw_hour =
            |probability| random.random_bool(probability).then(|| hours * random.random_range(0.3..1.0));
        let (new_gateway_hour, archive_loss_hour) = (draw_hour(0.3), draw_hour(0.3));
        Self {
            hours,
            gateways,
            couriers,
            new_gateway_hour,
            archive_loss_hour,
            relays_only: true,
            tablets_per_crew: random.random_range(1..=3),
            archives: draw_element(random, &[1, 1, 1, 2]),
            transactions_per_day: transaction_count * per_day / tiny.tablets as f64,
            replica_changes_per_day: tiny.replica_changes_per_day / previous_per_day * per_day,
            reassignments_per_day: tiny.reassignments_per_day / previous_per_day * per_day,
            faults_per_day: if random.random() {
                tiny.faults_per_day / previous_per_day * per_day
            } else {
                0.0
            },
            meeting_rate: random.random_range(1.0..12.0) * per_day,
            satellite_outage_hours: tiny.satellite_outage_hours / tiny.hours * hours,
            window_s: draw_element(random, &[10.0, 60.0, 240.0, 240.0]),
            free_text: tiny.free_text && !has_budget,
            uuid_ids: tiny.uuid_ids && !has_budget,
            gateway_budget_bytes: has_budget.then_some(120_000),
            write_offs: archive_loss_hour.is_some() && tiny.tablets > 2 && random.random(),
            final_rounds: draw_element(random, &[0, 1, 2, 4, 4, 4]),
            ..tiny
        }
    }

    /// Random options for 6 to 8 devices and 2,000 to 3,000 transactions in 6 hours. The satellite links are slow and stall
    /// about once a minute, so that responses are interrupted and continue in the same meeting.
    pub fn draw_tiny_backlogs(seed: u64) -> Self {
        let tiny = Self::draw_tiny(seed);
        let random = &mut create_random(seed, Stream::Options, 1);
        let (hours, tablets) = (6.0, 5);
        let (per_day, rate_factor) = (24.0 / hours, tiny.hours / hours);
        Self {
            hours,
            archives: tiny.archives.max(1),
            tablets,
            tablets_per_crew: draw_element(random, &[1, 1, 2]),
            gateways: false,
            boards: Some(6),
            boards_per_tablet: Some(random.random_range(3..=5)),
            items_per_board: 40,
            free_text: true,
            transactions_per_day: random.random_range(2000.0..3000.0) * per_day / tablets as f64,
            replica_changes_per_day: tiny.replica_changes_per_day * rate_factor,
            reassignments_per_day: tiny.reassignments_per_day * rate_factor,
            faults_per_day: tiny.faults_per_day * rate_factor,
            meeting_rate: random.random_range(1.0..2.0) * per_day,
            window_s: 1_200.0,
            satellite_bytes_per_s: draw_element(random, &[500.0, 1_000.0]),
            satellite_outage_hours: 0.0,
            stalls_per_hour: 90.0,
            ..tiny
        }
    }

    /// Random options like those of [`Self::draw_tiny`], with many deletes, duplicate ids and joins, and with idle days that
    /// outlast the retention period.
    pub fn draw_tiny_seasons(seed: u64) -> Self {
        let tiny = Self::draw_tiny(seed);
        let random = &mut create_random(seed, Stream::Options, 2);
        Self {
            boards: Some(4),
            boards_per_tablet: Some(3),
            transactions_per_day: 2.0 * tiny.transactions_per_day,
            archives: tiny.archives.max(1),
            items_per_board: draw_element(random, &[4, 8, 24]),
            replica_changes_per_day: 3.0 * tiny.replica_changes_per_day,
            uuid_ids: false,
            delete_share: 0.15,
            duplicate_id_share: 0.1,
            idle_days: draw_element(random, &[8.0, 400.0]),
            ..tiny
        }
    }

    /// The options of [`Self::draw_tiny_relayed`] with the content of [`Self::draw_tiny_seasons`]. Each device has several
    /// faults, such as restores and wrong clocks, and the archive loses its disk and writes off what is missing.
    pub fn draw_tiny_combined(seed: u64) -> Self {
        let (relayed, seasons) = (Self::draw_tiny_relayed(seed), Self::draw_tiny_seasons(seed));
        let random = &mut create_random(seed, Stream::Options, 3);
        Self {
            boards: seasons.boards,
            boards_per_tablet: seasons.boards_per_tablet,
            uuid_ids: seasons.uuid_ids,
            delete_share: seasons.delete_share,
            duplicate_id_share: seasons.duplicate_id_share,
            idle_days: seasons.idle_days,
            faults_per_day: random.random_range(2.0..8.0) * 24.0 / relayed.hours,
            archive_loss_hour: Some(relayed.hours * random.random_range(0.3..1.0)),
            write_offs: relayed.tablets > 2,
            ..relayed
        }
    }

    pub(super) fn board_count(&self) -> usize {
        self.boards.unwrap_or(self.tablets * 5)
    }

    pub(super) fn mean_boards_per_tablet(&self) -> usize {
        self.boards_per_tablet.unwrap_or((self.board_count() * 2 / 5).clamp(1, 400))
    }

    /// The length of the phase with writes and faults.
    pub(super) fn active_duration_s(&self) -> f64 {
        self.hours * super::HOUR_S
    }

    pub(super) fn validate(&self) -> Result<()> {
        check_range("tablets", self.tablets as f64, 2.0, 100_000.0)?;
        ensure!(!self.final_relays || self.archives > 0, "--final-relays needs --archives 1 or 2");
        ensure!(!self.final_no_relay || self.archives > 0, "--final-no-relay needs --archives 1 or 2");
        ensure!(
            !self.relays_only || self.gateways || self.couriers > 0,
            "--relays-only needs --gateways or --couriers"
        );
        ensure!(!self.relays_only || self.archives > 0, "--relays-only needs --archives 1 or 2");
        ensure!(
            self.archive_loss_hour.is_none() || self.archives > 0,
            "--archive-loss-hour needs --archives 1 or 2"
        );
        let board_count = self.board_count() as f64;
        let ranges = [
            ("hours", self.hours, 0.01, 100_000.0),
            ("tablets-per-crew", self.tablets_per_crew as f64, 1.0, 100.0),
            ("boards", board_count, 1.0, 1e6),
            ("boards-per-tablet", self.mean_boards_per_tablet() as f64, 1.0, board_count),
            ("items-per-board", self.items_per_board as f64, 2.0, 1e6),
            ("transactions-per-day", self.transactions_per_day, 0.0, 1e6),
            ("replica-changes-per-day", self.replica_changes_per_day, 0.0, 1e4),
            ("reassignments-per-day", self.reassignments_per_day, 0.0, 1e3),
            ("archives", self.archives as f64, 0.0, 2.0),
            ("couriers", self.couriers as f64, 0.0, 1e4),
            ("locality", self.locality, 0.0, 1.0),
            ("hot-boards", self.hot_boards as f64, 0.0, board_count),
            ("hot-share", self.hot_share, 0.0, 1.0),
            ("incident-skew", self.incident_skew, 0.0, 4.0),
            ("busy-board-share", self.busy_board_share, 0.0, 1.0),
            ("busy-write-share", self.busy_write_share, 0.0, 1.0),
            ("delete-share", self.delete_share, 0.0, 1.0),
            ("duplicate-id-share", self.duplicate_id_share, 0.0, 1.0),
            ("idle-days", self.idle_days, 0.0, 1_000.0),
            ("meeting-rate", self.meeting_rate, 0.001, 1e4),
            ("wifi-bytes-per-s", self.wifi_bytes_per_s, 100.0, 1e10),
            ("satellite-bytes-per-s", self.satellite_bytes_per_s, 100.0, 1e9),
            ("window-s", self.window_s, 0.1, 1e5),
            ("satellite-outage-hours", self.satellite_outage_hours, 0.0, self.hours),
            ("full-traffic-hour", self.full_traffic_hour, 0.0, self.hours),
            ("stalls-per-hour", self.stalls_per_hour, 0.0, 3600.0),
            ("final-rounds", self.final_rounds as f64, 0.0, 100.0),
            ("new-gateway-hour", self.new_gateway_hour.unwrap_or(0.0), 0.0, self.hours),
            ("archive-loss-hour", self.archive_loss_hour.unwrap_or(0.0), 0.0, self.hours),
            ("faults-per-day", self.faults_per_day, 0.0, 1e4),
        ];
        ranges.into_iter().try_for_each(|(name, value, low, high)| check_range(name, value, low, high))
    }
}

fn check_range(name: &str, value: f64, low: f64, high: f64) -> Result<()> {
    ensure!((low..=high).contains(&value), "--{name} {value} is outside the range {low} to {high}");
    Ok(())
}
