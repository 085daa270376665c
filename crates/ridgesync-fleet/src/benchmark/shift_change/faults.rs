//! Injects a fault once a run has reached a share of the bytes of the run without it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::fleet::Archive;
use super::links::{Link, Traffic};
use super::options::Fault;

/// An archive fails once the links have carried this share of all bytes until current.
const ARCHIVE_FAULT_SHARE: f64 = 1.0 / 3.0;
/// A link fails once it has carried a random share in this range of its own bytes until current.
const LINK_FAULT_SHARES: std::ops::Range<f64> = 0.1..0.7;
/// The default for the only archive. One of two stays paused or killed until every tablet has caught up.
const DEFAULT_PAUSE_DURATION: Duration = Duration::from_secs(10);

pub(super) struct FaultInjector {
    fault: Fault,
    /// The bytes after which each link fails, until it has. A fault of an archive has one, for the sum of all links.
    thresholds: Vec<Option<u64>>,
    /// The index of the archive that is down, and the time of its recovery.
    outage: Option<(usize, Option<Instant>)>,
    /// When the fault first happened.
    first_time: Option<Instant>,
}

impl FaultInjector {
    /// `baseline` is each link's traffic until current in the run without a fault.
    pub fn new(fault: Fault, baseline: &[Traffic], seed: u64) -> Self {
        let byte_counts = baseline.iter().map(|traffic| traffic.count_bytes() as f64);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let thresholds = match fault {
            Fault::Kill(_) | Fault::Pause(_) => {
                vec![Some((byte_counts.sum::<f64>() * ARCHIVE_FAULT_SHARE) as u64)]
            }
            Fault::Stall(_) | Fault::NewAddress => byte_counts
                .map(|bytes| Some((bytes * random.random_range(LINK_FAULT_SHARES)) as u64))
                .collect(),
        };
        Self { fault, thresholds, outage: None, first_time: None }
    }

    /// Starts and ends what is due.
    pub fn poll(&mut self, archives: &mut [Archive], links: &[Link]) -> Result<()> {
        match self.fault {
            Fault::Kill(duration) | Fault::Pause(duration) => {
                self.poll_archives(archives, links, duration)?
            }
            Fault::Stall(_) | Fault::NewAddress => self.poll_links(links),
        }
        Ok(())
    }

    /// Recovers an archive that is still down, and returns when the fault first happened.
    pub fn finish(self, archives: &mut [Archive]) -> Result<Instant> {
        if let Some((index, _)) = self.outage {
            archives[index].recover()?;
        }
        self.first_time
            .with_context(|| format!("the run ended before it had the bytes for fault {}", self.fault))
    }

    fn poll_archives(
        &mut self,
        archives: &mut [Archive],
        links: &[Link],
        duration: Option<Duration>,
    ) -> Result<()> {
        if let Some(threshold) = self.thresholds[0] {
            let mut byte_counts = vec![0; archives.len()];
            for (index, traffic) in links.iter().flat_map(|link| link.list_traffic().into_iter().enumerate())
            {
                byte_counts[index] += traffic.count_bytes();
            }
            if byte_counts.iter().sum::<u64>() >= threshold {
                let index = (0..archives.len()).max_by_key(|&index| byte_counts[index]).unwrap_or(0);
                let default_duration = if matches!(self.fault, Fault::Kill(_)) {
                    archives[index].kill();
                    Duration::ZERO
                } else {
                    archives[index].get_device()?.process.pause()?;
                    DEFAULT_PAUSE_DURATION
                };
                let (duration, now) =
                    (duration.or((archives.len() == 1).then_some(default_duration)), Instant::now());
                self.outage = Some((index, duration.map(|duration| now + duration)));
                (self.thresholds[0], self.first_time) = (None, Some(now));
            }
        }
        match self.outage.take_if(|(_, end)| end.is_some_and(|end| end <= Instant::now())) {
            Some((index, _)) => archives[index].recover(),
            None => Ok(()),
        }
    }

    fn poll_links(&mut self, links: &[Link]) {
        for (link, threshold) in links.iter().zip(&mut self.thresholds) {
            if threshold.take_if(|bytes| link.sum_traffic().count_bytes() >= *bytes).is_some() {
                let link = link.as_packet_link().expect("a fault of the links selects packet links");
                match self.fault {
                    Fault::Stall(duration) => link.stall(duration),
                    _ => link.change_address(),
                }
                self.first_time.get_or_insert_with(Instant::now);
            }
        }
    }
}
