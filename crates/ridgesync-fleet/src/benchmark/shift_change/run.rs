//! One run: all tablets add the archives as live peers at once, and are observed until the fleet has settled.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ridgesync::PeerConfig;
use serde::Serialize;

use super::super::table::compute_quantile;
use super::super::testbed::{Device, POLL_INTERVAL, Testbed, join_thread};
use super::faults::FaultInjector;
use super::fleet::{Archive, Fleet};
use super::links::{Link, Traffic, find_max_lateness};
use super::options::ShiftChangeOptions;
use super::values::{CurrentCheck, wait_until_settled};
use crate::run::ResourceUsage;

/// The tablets' sessions are read at most this often in all, which takes about one core.
const MAX_POLLS_PER_S: u32 = 5000;
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The moment at which a tablet reached a state, with the traffic of its link until then.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Milestone {
    pub time_s: f64,
    #[serde(flatten)]
    pub traffic: Traffic,
}

#[derive(Debug, Serialize)]
pub(super) struct TabletRecord {
    pub name: String,
    /// A session with an archive is current, and no board is joining.
    pub current: Milestone,
    /// Such a session is complete too, so a meeting would have ended.
    pub complete: Milestone,
}

pub(super) struct RunRecord {
    pub tablets: Vec<TabletRecord>,
    /// By link, until all devices showed the same values.
    pub settled_traffic: Vec<Traffic>,
    pub settled_s: f64,
    pub fault_s: Option<f64>,
    /// By archive: before the start, and when every tablet was complete.
    pub archive_usage: Vec<[ResourceUsage; 2]>,
    /// Of all tablets, over the same time.
    pub tablet_cpu_time: Duration,
    pub max_link_lateness: Option<Duration>,
}

impl RunRecord {
    /// Each link's traffic until the last of its tablets had reached the milestone that `select` returns.
    pub fn list_link_traffic(&self, select: fn(&TabletRecord) -> Milestone) -> Vec<Traffic> {
        let crews = self.tablets.chunks(self.tablets.len().div_ceil(self.settled_traffic.len()));
        crews
            .flat_map(|crew| {
                crew.iter().map(|tablet| select(tablet).traffic).max_by_key(Traffic::count_bytes)
            })
            .collect()
    }
}

/// What the threads of the tablets share.
struct Observation<'a> {
    testbed: &'a Testbed,
    current_check: CurrentCheck,
    poll_interval: Duration,
    tablet_count: usize,
    /// The seconds of the tablets that are current so far.
    current_times_s: Mutex<Vec<f64>>,
    /// Set once all threads exist.
    start: OnceLock<Instant>,
    is_aborted: AtomicBool,
}

pub(super) fn run_shift_change(
    testbed: &Testbed,
    options: &ShiftChangeOptions,
    fleet: &mut Fleet,
    mut injector: Option<FaultInjector>,
) -> Result<RunRecord> {
    let tablets_per_link = options.get_tablets_per_link();
    let archive_addresses = Vec::from_iter(fleet.archives.iter().map(Archive::address));
    let links =
        Link::create_all(testbed, options, fleet.tablets.len() / tablets_per_link, &archive_addresses)?;
    let observation = Observation {
        testbed,
        current_check: CurrentCheck::new(fleet)?,
        poll_interval: POLL_INTERVAL.max(Duration::from_secs(fleet.tablets.len() as u64) / MAX_POLLS_PER_S),
        tablet_count: fleet.tablets.len(),
        current_times_s: Mutex::default(),
        start: OnceLock::new(),
        is_aborted: AtomicBool::new(false),
    };
    let Fleet { archives, tablets, .. } = fleet;
    let sum_tablet_cpu_time =
        || tablets.iter().map(|tablet| tablet.process.read_usage().cpu_time).sum::<Duration>();
    let (initial_usage, initial_cpu_time) =
        (Vec::from_iter(archives.iter().map(Archive::read_usage)), sum_tablet_cpu_time());
    let timeout = Duration::from_secs(options.timeout_s.into());
    let records = thread::scope(|scope| {
        let observers = Vec::from_iter(tablets.iter().enumerate().map(|(index, tablet)| {
            let (observation, link) = (&observation, &links[index / tablets_per_link]);
            scope.spawn(move || {
                let record = observation.observe_tablet(index, tablet, link);
                observation.is_aborted.fetch_or(record.is_err(), Ordering::SeqCst);
                record.with_context(|| format!("tablet {} failed", tablet.get_name()))
            })
        }));
        let start = *observation.start.get_or_init(Instant::now);
        let mut supervise_run = || {
            let mut next_progress = PROGRESS_INTERVAL;
            loop {
                let open_count = observers.iter().filter(|observer| !observer.is_finished()).count();
                injector.as_mut().map_or(Ok(()), |injector| injector.poll(archives, &links))?;
                if open_count == 0 {
                    return Ok(());
                }
                ensure!(
                    start.elapsed() < timeout,
                    "{open_count} tablets are incomplete after --timeout-s {}",
                    options.timeout_s
                );
                if start.elapsed() >= next_progress {
                    let bytes: u64 = links.iter().map(|link| link.sum_traffic().count_bytes()).sum();
                    let current_count = observation.current_times_s.lock().len();
                    let counts = format!("{current_count} tablets current, {open_count} incomplete");
                    eprintln!("[{:5} s] {counts}, {bytes} B", next_progress.as_secs());
                    next_progress += PROGRESS_INTERVAL;
                }
                thread::sleep(FAULT_POLL_INTERVAL);
            }
        };
        let supervised = supervise_run();
        observation.is_aborted.store(true, Ordering::SeqCst);
        let records = observers.into_iter().map(join_thread).collect::<Result<Vec<_>>>();
        supervised.and(records)
    })?;
    let start = *observation.start.wait();
    let archive_usage = initial_usage
        .into_iter()
        .zip(&*archives)
        .map(|(usage, archive)| [usage, archive.read_usage()])
        .collect();
    let tablet_cpu_time = sum_tablet_cpu_time().saturating_sub(initial_cpu_time);
    let max_link_lateness = find_max_lateness(&links);
    let fault_time = injector.map(|injector| injector.finish(archives)).transpose()?;
    wait_until_settled(fleet, start + timeout)?;
    Ok(RunRecord {
        tablets: records.into_iter().flatten().collect(),
        settled_traffic: links.iter().map(Link::sum_traffic).collect(),
        settled_s: start.elapsed().as_secs_f64(),
        fault_s: fault_time.map(|time| (time - start).as_secs_f64()),
        archive_usage,
        tablet_cpu_time,
        max_link_lateness,
    })
}

impl Observation<'_> {
    /// Prints the times once every tablet is current, since the rest of a run can take longer than they did.
    fn record_current(&self, time_s: f64) {
        let mut times_s = self.current_times_s.lock();
        times_s.push(time_s);
        if times_s.len() == self.tablet_count {
            let [p50, p99, worst] =
                [0.5, 0.99, 1.0].map(|quantile| compute_quantile(times_s.clone(), quantile));
            eprintln!("All tablets are current: p50 {p50:.1} s, p99 {p99:.1} s, worst {worst:.1} s");
        }
    }

    /// Dials the archives at the start, and returns once `tablet` is complete. `None` if the run is aborted.
    fn observe_tablet(&self, index: usize, tablet: &Device, link: &Link) -> Result<Option<TabletRecord>> {
        let peers = Vec::from_iter(link.list_addresses().iter().map(|address| PeerConfig {
            relay: self.testbed.relay,
            metered: self.testbed.is_unshaped(),
            ..PeerConfig::new(address.to_string())
        }));
        let mut is_joining = tablet.client.get_status()?.replica.joining_board_count > 0;
        let (start, mut current) = (*self.start.wait(), None);
        tablet.client.change_peers(&peers, &[])?;
        while !self.is_aborted.load(Ordering::SeqCst) {
            thread::sleep(self.poll_interval);
            let mut sessions = tablet.client.list_sessions()?;
            sessions.retain(|session| session.is_peer_archive && session.is_current);
            if sessions.is_empty() {
                continue;
            }
            is_joining = is_joining && tablet.client.get_status()?.replica.joining_board_count > 0;
            if is_joining {
                continue;
            }
            let now = Milestone { time_s: start.elapsed().as_secs_f64(), traffic: link.sum_traffic() };
            if current.is_none() {
                self.current_check.check_tablet(index, tablet)?;
                self.record_current(now.time_s);
            }
            let current = *current.get_or_insert(now);
            if sessions.iter().any(|session| session.is_complete) {
                return Ok(Some(TabletRecord { name: tablet.get_name(), current, complete: now }));
            }
        }
        Ok(None)
    }
}
