//! The command line of `ridgesync fleet run`.

use std::path::PathBuf;

use crate::report::ReportArguments;

/// What to play, where and how.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The scenario: .jsonl or .jsonl.zst.
    pub scenario: PathBuf,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub report: ReportArguments,
    /// Play each event at its time, on links with their rate and delay, and keep sessions live.
    #[arg(long)]
    pub real_time: bool,
    /// Leave each link's rate and delay to the network. Meetings are still counted and cut.
    #[arg(long, requires = "real_time")]
    pub unshaped: bool,
    /// Let an archive overlap a session on a slow link or with a courier with others up to this many scenario seconds
    /// away, a gateway or courier its sessions with tablets, and a tablet the sessions of one meeting.
    ///
    /// A fleet of thousands then runs several times faster, and a delay can be wrong by this much. The
    /// default, 0, keeps the schedule's exact order. See journal/decisions/fleet-runs.md.
    #[arg(long, value_name = "SECONDS", default_value_t = 0, conflicts_with = "real_time")]
    pub reorder_window_s: u32,
    /// The most sessions that an archive, gateway or courier runs at once in compressed time.
    #[arg(long, value_name = "COUNT", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    pub archive_sessions: u16,
    /// Let archives seal epochs, and tablets catch up by their deltas.
    #[arg(long = "epochs")]
    pub uses_epochs: bool,
    /// Keep the data directories and logs here [default: a temporary directory, which is removed].
    #[arg(long = "work-dir", value_name = "DIR")]
    pub work_directory: Option<PathBuf>,
    /// Write the history into this directory, for `fleet check`.
    #[arg(long = "history-dir", value_name = "DIR")]
    pub history_directory: Option<PathBuf>,
    /// Write each device's peak memory, CPU time and disk use to this JSON Lines file.
    #[arg(long, value_name = "FILE")]
    pub usage: Option<PathBuf>,
    /// Write the times and bytes of each session that this shard dials to this JSON Lines file.
    #[arg(long, value_name = "FILE", conflicts_with = "real_time")]
    pub session_log: Option<PathBuf>,
    /// Continue without a node once it has not answered for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    pub timeout_s: u32,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub shard: ShardArguments,
}

/// Selects one machine's part of a run on many machines.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Many machines")]
pub struct ShardArguments {
    /// A file with one HOST:PORT per shard. A shard uses that port, and the next one for each of its devices.
    #[arg(long, value_name = "FILE", requires_all = ["shard_index", "start_time", "fleet_seed", "history_directory"])]
    #[arg(conflicts_with_all = ["report", "html"])]
    pub hosts: Option<PathBuf>,
    /// This machine's line in --hosts, from 0.
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    pub shard_index: Option<usize>,
    /// The Unix time of the scenario's time 0, the same for all shards.
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    pub start_time: Option<u32>,
    /// The secret from which every shard derives the fleet's keys. For test fleets only.
    #[arg(long, value_name = "TEXT", requires = "hosts")]
    pub fleet_seed: Option<String>,
    /// Continue without another shard once it has been unreachable for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    pub shard_timeout_s: u32,
    /// Continue a shard that was killed. Devices missing from --work-dir are enrolled anew, with empty disks.
    #[arg(long, requires_all = ["hosts", "real_time", "work_directory"])]
    pub resume: bool,
}
