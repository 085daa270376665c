//! What the devices of a run used.

use std::path::Path;

use anyhow::{Context, Result};
use indicatif::DecimalBytes;
use serde::Serialize;

use super::ResourceUsage;

/// One device, over all its restarts.
#[derive(Debug, Default, Serialize)]
pub(super) struct DeviceUsage {
    pub name: String,
    pub is_archive: bool,
    pub peak_memory_bytes: u64,
    pub cpu_s: f64,
    /// At the end of the run.
    pub disk_bytes: u64,
}

impl DeviceUsage {
    /// Adds a process that is about to end.
    pub fn add_process(&mut self, usage: ResourceUsage) {
        self.peak_memory_bytes = self.peak_memory_bytes.max(usage.peak_memory_bytes);
        self.cpu_s += usage.cpu_time.as_secs_f64();
    }
}

/// Prints one line for tablets and one for archives, and writes all of `devices` to `path`.
pub(super) fn publish_usage(devices: &[DeviceUsage], path: Option<&Path>) -> Result<()> {
    for (kind, is_archive) in [("Tablets", false), ("Archives", true)] {
        let group: Vec<_> = devices.iter().filter(|device| device.is_archive == is_archive).collect();
        let format_bytes = |get_bytes: fn(&DeviceUsage) -> u64| {
            let mut values: Vec<_> = group.iter().map(|device| get_bytes(device)).collect();
            values.sort_unstable();
            Some(format!(
                "median {}, max {}",
                DecimalBytes(*values.get(values.len() / 2)?),
                DecimalBytes(*values.last()?)
            ))
        };
        let memory = format_bytes(|device| device.peak_memory_bytes);
        if let Some((memory, disk)) = memory.zip(format_bytes(|device| device.disk_bytes)) {
            let cpu_s: f64 = group.iter().map(|device| device.cpu_s).sum();
            eprintln!("{kind} ({}): peak memory {memory}; disk {disk}; CPU {cpu_s:.0} s in all", group.len());
        }
    }
    let Some(path) = path else { return Ok(()) };
    let lines =
        devices.iter().map(|device| Ok(serde_json::to_string(device)? + "\n")).collect::<Result<String>>()?;
    std::fs::write(path, lines).with_context(|| format!("cannot write --usage {}", path.display()))
}
