//! The network namespace and its TUN devices. They need Linux and the program `ip`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};

use super::TARGET_ADDRESS;

const SETTINGS_DIRECTORY: &str = "/proc/sys/net/ipv4";

/// Keeps devices and routes out of the machine's own network.
static HAS_OWN_NAMESPACE: AtomicBool = AtomicBool::new(false);

/// Moves the process into a new network namespace that has no way out, and ends with its last process.
/// `settings` are `(name, value)` of its `net.ipv4` sysctls. Call it before the process starts a thread.
pub(crate) fn enter_network_namespace(settings: &[(String, String)]) -> Result<()> {
    unshare_network()
        .context("cannot create a network namespace; it needs Linux, and root or user namespaces")?;
    HAS_OWN_NAMESPACE.store(true, Ordering::SeqCst);
    for (name, value) in settings {
        fs::write(format!("{SETTINGS_DIRECTORY}/{name}"), value)
            .with_context(|| format!("cannot set net.ipv4.{name} to {value:?}"))?;
    }
    run_ip_commands(&format!("link set lo up\naddress add {TARGET_ADDRESS}/32 dev lo\n"))
}

/// The congestion control of sockets that select none.
pub(crate) fn read_congestion_control() -> io::Result<String> {
    Ok(fs::read_to_string(format!("{SETTINGS_DIRECTORY}/tcp_congestion_control"))?.trim().to_owned())
}

/// Creates the device `name`, which exists until the returned file is closed. Reads do not block.
pub(super) fn create_tun_device(name: &str) -> Result<File> {
    ensure!(HAS_OWN_NAMESPACE.load(Ordering::SeqCst), "packet links need a network namespace of their own");
    open_tun_device(name).with_context(|| format!("cannot create device {name} through /dev/net/tun"))
}

/// Runs each line of `commands` with `ip`.
pub(super) fn run_ip_commands(commands: &str) -> Result<()> {
    let child = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut child = child.context("cannot run the program `ip`")?;
    let written = child.stdin.take().expect("stdin is piped").write_all(commands.as_bytes());
    let status = child.wait()?;
    ensure!(status.success(), "`ip` ended with {status}");
    Ok(written?)
}

#[cfg(target_os = "linux")]
fn unshare_network() -> io::Result<()> {
    if fs::read_dir("/proc/self/task")?.count() > 1 {
        return Err(io::Error::other("the process has other threads, which would stay outside"));
    }
    let (user, group) = (rustix::process::geteuid(), rustix::process::getegid());
    let flags = libc::CLONE_NEWNET | if user.is_root() { 0 } else { libc::CLONE_NEWUSER };
    // SAFETY: the call takes no pointer, and these flags leave the descriptor table shared.
    if unsafe { libc::unshare(flags) } != 0 {
        return Err(io::Error::last_os_error());
    }
    if !user.is_root() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn open_tun_device(name: &str) -> io::Result<File> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;
    let file = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: `ifreq` is plain data, for which all zeros are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (character, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *character = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    match unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) } {
        0 => Ok(file),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn unshare_network() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn open_tun_device(_name: &str) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}
