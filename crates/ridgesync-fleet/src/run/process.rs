//! A handle on one `ridgesync node` child process.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};
use serde::Deserialize;

const LOG_TAIL_LINE_COUNT: usize = 10;

/// How to start a node. Discovery is always off, and the API listens on a free loopback port.
#[derive(Clone, Debug)]
pub struct NodeCommand {
    /// The `ridgesync` binary.
    pub executable: PathBuf,
    /// An enrolled data directory.
    pub data_directory: PathBuf,
    /// The peer address; by default a free loopback port.
    pub listen_address: SocketAddr,
    /// The file to which the node's stderr is appended; by default `data_directory` + `.log`.
    pub log_path: PathBuf,
    /// Further arguments of `ridgesync node`.
    pub arguments: Vec<String>,
    /// Further environment variables.
    pub environment: Vec<(String, OsString)>,
    /// The indexes of the cores on which the node may run; by default all. It needs Linux.
    pub cores: Option<Vec<usize>>,
    /// How long the node may take to print its ready line, or to stop cleanly.
    pub timeout: Duration,
}

impl NodeCommand {
    /// A command with the defaults.
    pub fn new(executable: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        let data_directory = data_directory.into();
        Self {
            executable: executable.into(),
            log_path: data_directory.with_added_extension("log"),
            data_directory,
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            arguments: Vec::new(),
            environment: Vec::new(),
            cores: None,
            timeout: Duration::from_secs(300),
        }
    }

    /// Starts the node and waits for its ready line.
    pub fn start(&self) -> Result<NodeProcess> {
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open log_path {}", self.log_path.display()))?;
        let mut command = Command::new(&self.executable);
        command.args(["node", "--no-discovery", "--api", "127.0.0.1:0", "--listen"]);
        command.arg(self.listen_address.to_string()).arg("--data-dir").arg(&self.data_directory);
        command.args(&self.arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        // The user's own settings, such as peers to dial, must not reach a node of a test fleet.
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().starts_with("RIDGESYNC_") && name != "RIDGESYNC_LOG" {
                command.env_remove(name);
            }
        }
        command.envs(self.environment.iter().cloned());
        if let Some(cores) = &self.cores {
            super::cores::restrict_cores(&mut command, cores)?;
        }
        let child = spawn_dependent_child(command)
            .with_context(|| format!("cannot start executable {}", self.executable.display()))?;
        let mut child = ChildGuard(child);
        let addresses = read_ready_line(&mut child.0, self.timeout).with_context(|| {
            let log_tail = read_log_tail(&self.log_path);
            format!(
                "the node on {} did not start; its log ends with:\n{log_tail}",
                self.data_directory.display()
            )
        })?;
        Ok(NodeProcess { child, addresses, command: self.clone() })
    }
}

/// What a process has used since it started. All zero on systems without `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ResourceUsage {
    /// The resident set now.
    pub memory_bytes: u64,
    /// The largest resident set.
    pub peak_memory_bytes: u64,
    /// User and system time of all threads.
    pub cpu_time: Duration,
}

/// A running node. It is killed when this handle is dropped and, on Linux, when this process dies.
#[derive(Debug)]
pub struct NodeProcess {
    child: ChildGuard,
    addresses: ReadyLine,
    command: NodeCommand,
}

impl NodeProcess {
    /// Where the node accepts peers.
    pub fn listen_address(&self) -> SocketAddr {
        self.addresses.listen
    }

    /// Where the node serves the HTTP API.
    pub fn api_address(&self) -> SocketAddr {
        self.addresses.api
    }

    /// The command that started the node, and can start it again.
    pub fn command(&self) -> &NodeCommand {
        &self.command
    }

    /// The operating system's process id.
    pub fn id(&self) -> u32 {
        self.child.0.id()
    }

    /// Sends SIGSTOP, and waits until the process has stopped.
    pub fn pause(&self) -> io::Result<()> {
        self.send_signal(Signal::STOP)?;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.child.0)), options)?;
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> io::Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGKILL, and waits until the process has ended.
    pub fn kill(self) {}

    /// Sends SIGTERM, and fails unless the node exits with status 0 within the command's timeout.
    pub fn stop(mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.resume()?;
        let status = wait_for_exit(&mut self.child.0, self.command.timeout)?;
        ensure!(
            status.success(),
            "the node ended with {status}; its log ends with:\n{}",
            self.read_log_tail()
        );
        Ok(())
    }

    /// Reads the memory and CPU counters.
    pub fn read_usage(&self) -> ResourceUsage {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id())).unwrap_or_default();
        let parse_bytes = |key| {
            let line = status.lines().find_map(|line| line.strip_prefix(key));
            line.and_then(|line| line.trim_end_matches("kB").trim().parse::<u64>().ok()).unwrap_or(0) * 1024
        };
        ResourceUsage {
            memory_bytes: parse_bytes("VmRSS:"),
            peak_memory_bytes: parse_bytes("VmHWM:"),
            cpu_time: read_cpu_time(self.id()).unwrap_or_default(),
        }
    }

    /// The last lines of the node's stderr, for error messages.
    pub fn read_log_tail(&self) -> String {
        read_log_tail(&self.command.log_path)
    }

    /// The child is reaped only when the handle is consumed, so its id cannot name another process.
    fn send_signal(&self, signal: Signal) -> io::Result<()> {
        Ok(rustix::process::kill_process(Pid::from_child(&self.child.0), signal)?)
    }
}

#[derive(Debug, Deserialize)]
struct ReadyLine {
    listen: SocketAddr,
    api: SocketAddr,
}

#[derive(Debug)]
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Spawns `command` so that the kernel kills it when this process dies, even by SIGKILL.
fn spawn_dependent_child(mut command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    // The parent-death signal follows the spawning thread, so that thread must never end.
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<Request>();
        thread::spawn(move || {
            requests.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        sender
    });
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::process::CommandExt;
        let set_signal = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(set_signal) };
    }
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).map_err(io::Error::other)?;
    result.recv().map_err(io::Error::other)?
}

/// The CPU clock of a process. `/proc` has it only in steps of 10 ms, which is a seventh of a tablet's start.
#[cfg(target_os = "linux")]
pub(crate) fn read_cpu_time(process_id: u32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both calls only write to the variables that they are given.
    let is_read = unsafe {
        libc::clock_getcpuclockid(process_id as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_cpu_time(_process_id: u32) -> Option<Duration> {
    None
}

fn read_ready_line(child: &mut Child, timeout: Duration) -> Result<ReadyLine> {
    let stdout = child.stdout.take().expect("stdout is piped");
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(BufReader::new(stdout).lines().next()));
    let line =
        receiver.recv_timeout(timeout).map_err(|_| anyhow!("no ready line within timeout {timeout:?}"))?;
    let line = line.context("the process ended before its ready line")??;
    serde_json::from_str(&line).with_context(|| format!("ready line {line:?} is invalid"))
}

fn wait_for_exit(child: &mut Child, timeout: Duration) -> Result<ExitStatus> {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        ensure!(Instant::now() < deadline, "process {} did not exit within timeout {timeout:?}", child.id());
        thread::sleep(Duration::from_millis(5));
    }
}

fn read_log_tail(log_path: &Path) -> String {
    let log = String::from_utf8_lossy(&fs::read(log_path).unwrap_or_default()).into_owned();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// A command whose executable is the shell script `body`.
    fn create_script_command(directory: &Path, body: &str) -> NodeCommand {
        // Written by a child, since a concurrent fork that inherits the open file makes exec fail.
        let executable = directory.join("node.sh");
        let script = format!("#!/bin/sh\n{body}\n");
        let mut writer = Command::new("sh");
        writer.args(["-c", r#"printf %s "$0" > "$1""#, &script]).arg(&executable).status().unwrap();
        fs::set_permissions(&executable, fs::Permissions::from_mode(0o700)).unwrap();
        NodeCommand::new(executable, directory.join("data"))
    }

    #[test]
    fn process_outlives_the_starting_thread_and_ends_with_its_handle() {
        let directory = tempfile::tempdir().unwrap();
        let body = r#"echo '{"listen":"127.0.0.1:1","api":"127.0.0.1:2"}'; exec sleep 600"#;
        let command = create_script_command(directory.path(), body);
        let process = thread::spawn(move || command.start().unwrap()).join().unwrap();
        assert_eq!((process.listen_address().port(), process.api_address().port()), (1, 2));
        let status_path = format!("/proc/{}/status", process.id());
        process.pause().unwrap();
        assert!(fs::read_to_string(&status_path).unwrap().contains("T (stopped)"));
        assert!(process.read_usage().peak_memory_bytes > 0);
        process.kill();
        assert!(!Path::new(&status_path).exists());
    }

    #[test]
    fn failed_start_reports_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let error = create_script_command(directory.path(), "echo 'port is in use' >&2").start().unwrap_err();
        assert!(error.to_string().contains("port is in use"), "{error}");
    }
}
