//! The cores on which a process may run. Restricting them needs Linux.

use std::io;
use std::process::Command;

/// The indexes of the cores that this process may use.
#[cfg(target_os = "linux")]
pub(crate) fn list_allowed_cores() -> io::Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Restricts the process of `command` to `cores` before it starts, so that it sizes its thread pools for them.
#[cfg(target_os = "linux")]
pub(super) fn restrict_cores(command: &mut Command, cores: &[usize]) -> io::Result<()> {
    use std::os::unix::process::CommandExt;
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || Ok(rustix::thread::sched_setaffinity(None, &set)?)) };
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn list_allowed_cores() -> io::Result<Vec<usize>> {
    Ok((0..std::thread::available_parallelism()?.get()).collect())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn restrict_cores(_command: &mut Command, cores: &[usize]) -> io::Result<()> {
    Err(io::Error::other(format!("restricting a process to cores {cores:?} needs Linux")))
}
