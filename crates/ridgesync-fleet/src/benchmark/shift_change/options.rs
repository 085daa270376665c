//! The options of `shift-change`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use super::super::testbed::SATELLITE_BYTES_PER_S;

const MAX_FAULT_DURATION_S: u64 = 3600;

/// The fleet, the links and the faults of a shift change.
#[derive(Clone, Debug, clap::Args)]
pub struct ShiftChangeOptions {
    /// This many consecutive tablets return together. They share one link, and have live Wi-Fi sessions with each other.
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=50))]
    pub crew_size: u16,
    /// Give each tablet of a crew a link of its own, and no Wi-Fi session.
    #[arg(long = "own-links")]
    pub has_own_links: bool,
    /// Every tablet dials this many archives, which have a live session with each other.
    #[arg(long = "running-archives", value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=2))]
    pub archive_count: u8,
    /// The cores of each archive. The tablets get the others, if as many remain. 0 restricts no process.
    #[arg(long = "archive-cores", value_name = "COUNT", default_value_t = 8)]
    pub archive_core_count: usize,
    /// The rate of each link: for both directions together, or on packet links for each.
    #[arg(long, value_name = "BYTES", default_value_t = SATELLITE_BYTES_PER_S)]
    #[arg(value_parser = clap::value_parser!(u64).range(100..))]
    pub link_bytes_per_s: u64,
    /// The links take these round trips in turn.
    #[arg(long = "round-trip-ms", value_name = "MS", value_delimiter = ',', default_value = "700")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=10_000))]
    pub round_trips_ms: Vec<u64>,
    /// Run the kernel's TCP over emulated packet links, instead of through a proxy. A loss or a link fault implies it.
    #[arg(long = "packet-links", conflicts_with = "unshaped")]
    pub has_packet_links: bool,
    /// The share of the packets that is lost in each direction.
    #[arg(long, value_name = "PERCENT", value_parser = parse_loss_percent, conflicts_with = "unshaped")]
    pub loss_percent: Option<f64>,
    /// The congestion control with which connections on packet links start, such as cubic [default: the kernel's].
    #[arg(long, value_name = "NAME", value_parser = parse_kernel_name, conflicts_with = "unshaped")]
    pub congestion_control: Option<String>,
    /// Set a sysctl of net.ipv4 in the namespace of the packet links, such as tcp_fastopen=3.
    #[arg(long = "tcp-setting", value_name = "NAME=VALUE", value_parser = parse_setting, conflicts_with = "unshaped")]
    pub tcp_settings: Vec<(String, String)>,
    /// For each fault, repeat the run with it and compare: kill[=SECONDS] or pause[=SECONDS] of an archive, and
    /// stall=SECONDS or new-address of every link.
    #[arg(long = "fault", value_name = "FAULT", value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Decides the lost packets and the times of the link faults.
    #[arg(long, value_name = "SEED", default_value_t = 1)]
    pub link_seed: u64,
    /// Skip the meetings that measure the bound of the bytes.
    #[arg(long = "no-bound")]
    pub skips_bound: bool,
    /// The longest that one run may take until all tablets show the archives' values.
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    pub timeout_s: u32,
    /// Keep each run's logs, the archives' status and each tablet's figures here.
    #[arg(long = "log-dir", value_name = "DIR")]
    pub log_directory: Option<PathBuf>,
}

impl ShiftChangeOptions {
    /// Whether any option needs the kernel's TCP over packet links.
    pub fn uses_packet_links(&self) -> bool {
        self.has_packet_links
            || self.loss_percent.is_some()
            || self.congestion_control.is_some()
            || !self.tcp_settings.is_empty()
            || self.faults.iter().any(|fault| matches!(fault, Fault::Stall(_) | Fault::NewAddress))
    }

    /// The options of `failover`: two archives, of which one is paused.
    pub fn to_failover(&self) -> Self {
        Self { archive_count: 2, faults: vec![Fault::Pause(None)], ..self.clone() }
    }

    pub(super) fn get_tablets_per_link(&self) -> usize {
        if self.has_own_links { 1 } else { self.crew_size.into() }
    }

    pub(super) fn get_round_trip(&self, link_index: usize) -> Duration {
        Duration::from_millis(self.round_trips_ms[link_index % self.round_trips_ms.len()])
    }

    pub(super) fn get_loss_probability(&self) -> f64 {
        self.loss_percent.unwrap_or(0.0) / 100.0
    }
}

/// What happens in the middle of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The busiest archive gets SIGKILL, and starts again after this time.
    Kill(Option<Duration>),
    /// The busiest archive gets SIGSTOP for this time. Its connections stay open and silent.
    Pause(Option<Duration>),
    /// Each link loses all packets for this time.
    Stall(Duration),
    /// Each link gets another address, which silences its open connections.
    NewAddress,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, duration) = match text.split_once('=') {
            None => (text, None),
            Some((name, seconds)) => {
                let duration_s =
                    seconds.parse().ok().filter(|&duration_s| duration_s <= MAX_FAULT_DURATION_S);
                let error =
                    || format!("duration {seconds:?} is not an integer from 0 to {MAX_FAULT_DURATION_S}");
                (name, Some(Duration::from_secs(duration_s.ok_or_else(error)?)))
            }
        };
        match (name, duration) {
            ("kill", _) => Ok(Self::Kill(duration)),
            ("pause", _) => Ok(Self::Pause(duration)),
            ("stall", Some(duration)) => Ok(Self::Stall(duration)),
            ("new-address", None) => Ok(Self::NewAddress),
            _ => Err("expected kill[=SECONDS], pause[=SECONDS], stall=SECONDS or new-address".into()),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, duration) = match *self {
            Self::Kill(duration) => ("kill", duration),
            Self::Pause(duration) => ("pause", duration),
            Self::Stall(duration) => ("stall", Some(duration)),
            Self::NewAddress => ("new-address", None),
        };
        formatter.write_str(name)?;
        duration.map_or(Ok(()), |duration| write!(formatter, "={}", duration.as_secs()))
    }
}

fn parse_loss_percent(text: &str) -> Result<f64, String> {
    let percent = text.parse().ok().filter(|percent| (0.0..=50.0).contains(percent));
    percent.ok_or_else(|| "expected a number from 0 to 50".into())
}

fn parse_kernel_name(text: &str) -> Result<String, String> {
    match !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        true => Ok(text.into()),
        false => Err(format!("name {text:?} must consist of letters, digits and underscores")),
    }
}

fn parse_setting(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((parse_kernel_name(name)?, value.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_print_as_they_are_parsed() {
        for text in ["kill", "kill=5", "pause", "pause=20", "stall=70", "new-address"] {
            assert_eq!(text.parse::<Fault>().unwrap().to_string(), text);
        }
        for text in ["", "stall", "stall=-1", "kill=3601", "new-address=1"] {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
