//! The processes of one run: the archives, which can fail, and the tablets.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;

use super::super::testbed::{Device, POLL_INTERVAL, Testbed, connect_live_sessions, wait_until};
use super::options::ShiftChangeOptions;
use crate::prepare::{ARCHIVE_NAME, SECOND_ARCHIVE_NAME};
use crate::run::packet_link::TARGET_ADDRESS;
use crate::run::{NodeCommand, ResourceUsage, list_allowed_cores};

/// Behind proxies, archives listen on an address that no connection has as its source, so that a killed one's port stays free.
const PROXIED_ARCHIVE_ADDRESS: Ipv4Addr =
    if cfg!(target_os = "linux") { Ipv4Addr::new(127, 255, 0, 1) } else { Ipv4Addr::LOCALHOST };

pub(super) struct Fleet {
    pub archives: Vec<Archive>,
    pub tablets: Vec<Device>,
    pub archive_core_count: usize,
    pub tablet_core_count: usize,
}

/// An archive over all its restarts.
pub(super) struct Archive {
    /// It names the port of the first process.
    command: NodeCommand,
    /// `None` between a kill and the restart.
    device: Option<Device>,
    /// The CPU time and the peak of the processes that were killed.
    earlier_usage: ResourceUsage,
}

impl Fleet {
    /// Starts fresh copies of the archives and of `tablet_names`, and connects the archives and each crew.
    pub fn start(
        testbed: &Testbed,
        options: &ShiftChangeOptions,
        tablet_names: &[String],
        log_directory: Option<&Path>,
    ) -> Result<Self> {
        let allowed_cores = list_allowed_cores()?;
        let (archive_cores, tablet_cores) =
            divide_cores(&allowed_cores, options.archive_count.into(), options.archive_core_count);
        let create_command = |name: &str, cores: &[usize]| {
            let mut command = testbed.create_command(name)?;
            command.cores = (cores != allowed_cores).then(|| cores.to_vec());
            if let Some(directory) = log_directory {
                command.log_path = directory.join(format!("{name}.log"));
            }
            anyhow::Ok(command)
        };
        let address = if options.uses_packet_links() { TARGET_ADDRESS } else { PROXIED_ARCHIVE_ADDRESS };
        let mut archives: Vec<Archive> = Vec::new();
        for (name, cores) in [ARCHIVE_NAME, SECOND_ARCHIVE_NAME].into_iter().zip(&archive_cores) {
            let mut command =
                NodeCommand { listen_address: (address, 0).into(), ..create_command(name, cores)? };
            command.arguments.extend(archives.iter().map(|peer| format!("--peer={}", peer.address())));
            let device = Device::start_prepared(&command)?;
            command.listen_address = device.process.listen_address();
            archives.push(Archive { command, device: Some(device), earlier_usage: ResourceUsage::default() });
        }
        let start_tablet = |name: &String| Device::start_prepared(&create_command(name, tablet_cores)?);
        let tablets = tablet_names.par_iter().map(start_tablet).collect::<Result<Vec<_>>>()?;
        for archive in &archives[1..] {
            let client = &archive.get_device()?.client;
            wait_until(POLL_INTERVAL, || {
                Ok(client.list_sessions()?.iter().any(|session| session.is_complete))
            })?;
        }
        tablets.par_chunks(options.get_tablets_per_link()).try_for_each(connect_live_sessions)?;
        let (archive_core_count, tablet_core_count) = (archive_cores[0].len(), tablet_cores.len());
        Ok(Self { archives, tablets, archive_core_count, tablet_core_count })
    }

    /// Writes each archive's status, which counts the paths that the protocol took, to `directory`.
    pub fn write_status(&self, directory: &Path) -> Result<()> {
        for (archive, name) in self.archives.iter().zip([ARCHIVE_NAME, SECOND_ARCHIVE_NAME]) {
            let status = archive.get_device()?.client.get_status()?;
            fs::write(directory.join(format!("{name}.json")), serde_json::to_vec_pretty(&status)?)?;
        }
        Ok(())
    }
}

impl Archive {
    pub fn address(&self) -> SocketAddr {
        self.command.listen_address
    }

    pub fn get_device(&self) -> Result<&Device> {
        self.device.as_ref().context("the archive has been killed")
    }

    /// The CPU time of all its processes, and their highest peak.
    pub fn read_usage(&self) -> ResourceUsage {
        let usage = self.device.as_ref().map(|device| device.process.read_usage()).unwrap_or_default();
        ResourceUsage {
            cpu_time: usage.cpu_time + self.earlier_usage.cpu_time,
            peak_memory_bytes: usage.peak_memory_bytes.max(self.earlier_usage.peak_memory_bytes),
            ..usage
        }
    }

    pub fn kill(&mut self) {
        self.earlier_usage = self.read_usage();
        self.device = None;
    }

    /// Restarts a killed archive, and resumes a paused one.
    pub fn recover(&mut self) -> Result<()> {
        match &self.device {
            Some(device) => device.process.resume()?,
            None => self.device = Some(Device::start(&self.command)?),
        }
        Ok(())
    }
}

/// The cores of each archive, and those of the tablets. They overlap only if `allowed` has too few.
fn divide_cores(allowed: &[usize], archive_count: usize, core_count: usize) -> (Vec<Vec<usize>>, &[usize]) {
    if core_count == 0 || core_count >= allowed.len() {
        return (vec![allowed.to_vec(); archive_count], allowed);
    }
    let list_cores =
        |archive| allowed.iter().copied().cycle().skip(archive * core_count).take(core_count).collect();
    let remaining = allowed.get(archive_count * core_count..).filter(|cores| cores.len() >= core_count);
    ((0..archive_count).map(list_cores).collect(), remaining.unwrap_or(allowed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_share_cores_only_if_too_few_are_allowed() {
        let allowed = [0, 1, 2, 5, 6, 7];
        assert_eq!(divide_cores(&allowed, 2, 2), (vec![vec![0, 1], vec![2, 5]], &[6, 7][..]));
        assert_eq!(divide_cores(&allowed, 2, 4), (vec![vec![0, 1, 2, 5], vec![6, 7, 0, 1]], &allowed[..]));
        for core_count in [0, 8] {
            assert_eq!(divide_cores(&allowed, 1, core_count), (vec![allowed.to_vec()], &allowed[..]));
        }
    }
}
