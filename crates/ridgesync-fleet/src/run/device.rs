//! One scenario device: its process, its clock, its events and its faults.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use ridgesync::Enrollment;
use ridgesync::http::client::Client;
use ridgesync_core::{DeviceId, Notice};

use super::clock::read_unix_time_s;
use super::fleet::Fleet;
use super::observer::Observer;
use super::plan::Step;
use super::signals::Stage;
use super::usage::DeviceUsage;
use super::work_directory::{copy_directory, remove_directory};
use super::{NodeCommand, NodeProcess};
use crate::history::{CatchUp, Disk, Recorder, Traffic};
use crate::scenario::{EventKind, Fault};

/// Devices that enroll anew draw their ids from the upper half of the range, which no scenario reaches.
const FIRST_REPLACEMENT_ID: u32 = DeviceId::MAX.0 / 2 + 1;

struct RunningNode<'a> {
    process: NodeProcess,
    observer: Observer<'a>,
    is_paused: bool,
    clock_offset_s: i64,
}

pub(super) struct Device<'a> {
    fleet: &'a Fleet,
    index: usize,
    pub recorder: Recorder,
    pub usage: DeviceUsage,
    node: Option<RunningNode<'a>>,
    /// The scenario time of the latest step.
    now: f64,
    clock_skew_s: f64,
    /// What the next start finds on disk. `None` until the first.
    next_disk: Option<Disk>,
    is_destroyed: bool,
    has_failed: bool,
    replica_set: BTreeSet<usize>,
    backup_replica_set: BTreeSet<usize>,
}

/// If `result` is an error: reports it, stops the node for good and cancels its sessions, so no peer waits.
pub(super) fn abandon_on_error(device: &Mutex<Device>, result: Result<()>) {
    let Err(error) = result else { return };
    let mut device = device.lock();
    let fleet = device.fleet;
    if fleet.failures.check_abort().is_err() || std::mem::replace(&mut device.has_failed, true) {
        return;
    }
    let log_tail = device.node.as_ref().map(|node| node.process.read_log_tail()).unwrap_or_default();
    fleet.failures.report(anyhow!(
        "device {:?} at {:.0} s: {error:#}\n{log_tail}",
        device.usage.name,
        device.now
    ));
    for &(_, step) in &fleet.plan.steps[device.index] {
        if let Step::Session(session) = step {
            fleet.signals.raise((session, Stage::Cancelled));
        }
    }
    device.kill_node();
}

impl<'a> Device<'a> {
    /// A device that is not running yet, and stores `boards`.
    pub fn new(fleet: &'a Fleet, index: usize, boards: &[usize]) -> Self {
        let declaration = &fleet.scenario.devices[index];
        Self {
            fleet,
            index,
            recorder: Recorder::new(fleet.catalog.clone(), index),
            usage: DeviceUsage {
                name: declaration.name.clone(),
                is_archive: declaration.archive,
                ..Default::default()
            },
            node: None,
            now: 0.0,
            clock_skew_s: 0.0,
            next_disk: None,
            is_destroyed: false,
            has_failed: false,
            replica_set: boards.iter().copied().collect(),
            backup_replica_set: BTreeSet::new(),
        }
    }

    /// The client of the node, unless it is down or paused.
    pub fn find_client(&mut self) -> Option<Client> {
        self.node.as_ref().filter(|node| !node.is_paused).map(|node| node.observer.client.clone())
    }

    /// Moves the device and its node's clock forward to the scenario time `at`.
    pub fn advance_time(&mut self, at: f64) -> Result<()> {
        self.now = self.now.max(at);
        let clock_offset_s = self.compute_clock_offset();
        if let Some(node) =
            self.node.as_mut().filter(|node| !node.is_paused && node.clock_offset_s != clock_offset_s)
        {
            node.observer.client.set_clock_offset(clock_offset_s)?;
            node.clock_offset_s = clock_offset_s;
        }
        Ok(())
    }

    /// Starts the node, or resumes it if it is paused.
    pub fn recover(&mut self) -> Result<()> {
        ensure!(!self.has_failed, "the device has failed");
        if let Some(node) = &mut self.node {
            node.is_paused = false;
            node.process.resume()?;
            return self.advance_time(self.now);
        }
        let (fleet, clock_offset_s) = (self.fleet, self.compute_clock_offset());
        let mut command =
            NodeCommand::new(&fleet.executable, fleet.directories.get_data_directory(self.index));
        command.listen_address = fleet.shards.get_listen_address(self.index);
        command.timeout = fleet.get_timeout();
        command.arguments.push(format!("--clock-offset-s={clock_offset_s}"));
        let relay_budget_bytes = fleet.scenario.devices[self.index].relay_budget_bytes;
        command.arguments.extend(relay_budget_bytes.map(|bytes| format!("--relay-budget={bytes}")));
        command.arguments.extend(fleet.arguments.uses_epochs.then(|| "--epochs".into()));
        let process = command.start()?;
        let client = Client::from_data_directory(&command.data_directory)?.with_timeout(command.timeout);
        let mut observer = Observer::new(fleet, client)?;
        if let Some(disk) = self.next_disk.replace(Disk::Kept) {
            if disk == Disk::Wiped && !self.usage.is_archive {
                observer
                    .client
                    .change_replica_set(&fleet.boards.list_ids(self.replica_set.iter().copied()), &[])?;
            }
            observer.record_restart(&mut self.recorder, self.now, disk)?;
            self.recorder
                .record_identity(self.now, ridgesync::read_device_info(&command.data_directory)?.device);
        }
        fleet.listen_ports[self.index].store(process.listen_address().port(), Ordering::SeqCst);
        self.node = Some(RunningNode { process, observer, is_paused: false, clock_offset_s });
        Ok(())
    }

    /// Prepares the next start for a disk that an earlier run left, or lost.
    pub fn adopt_disk(&mut self) -> Result<()> {
        self.next_disk = Some(Disk::Kept);
        if self.fleet.directories.get_data_directory(self.index).exists() {
            Ok(())
        } else {
            self.enroll_anew()
        }
    }

    /// Plays a transaction, join, leave or fault. While the device is down, only faults have an effect.
    pub fn play_event(&mut self, event_index: usize) -> Result<()> {
        let (fleet, now) = (self.fleet, self.now);
        match fleet.scenario.events[event_index].kind {
            EventKind::Transaction { ref operations, .. } => self.observe(|observer, recorder| {
                let save_history =
                    fleet.arguments.real_time.then_some(|recorder: &mut _| save_history(fleet, recorder));
                observer.commit_transaction(recorder, now, event_index, operations, save_history)
            }),
            EventKind::Join { board, .. } => self.change_replica_set(board, true),
            EventKind::Leave { board, .. } => self.change_replica_set(board, false),
            EventKind::Fault { fault, .. } if !self.is_destroyed => self.inject_fault(fault, event_index),
            _ => Ok(()),
        }
    }

    /// Records the node's changes. Returns whether there were any.
    pub fn record_changes(&mut self) -> Result<bool> {
        let now = self.now;
        self.observe(|observer, recorder| observer.record_changes(recorder, now))
    }

    /// Records what sessions on `link` have brought.
    pub fn record_session_effects(&mut self, link: usize) -> Result<()> {
        let now = self.now;
        self.observe(|observer, recorder| {
            observer.record_sample(recorder, now)?;
            observer.record_status(recorder, now, link)
        })
    }

    /// Records the bytes, in both directions, of sessions that this device dialed.
    pub fn record_link_bytes(&mut self, link: usize, bytes: u64) {
        self.recorder
            .record_traffic(self.now, Traffic { link, bytes, operation_bytes: 0, transaction_count: 0 });
    }

    /// Records how long a tablet took to become current.
    pub fn record_catch_up(&mut self, catch_up: CatchUp) {
        if !self.usage.is_archive {
            self.recorder.record_catch_up(self.now, catch_up);
        }
    }

    /// Appends what has been recorded to the history file.
    pub fn save_history(&mut self) -> Result<()> {
        save_history(self.fleet, &mut self.recorder)
    }

    /// Records the final state, and stops the node.
    pub fn finish(&mut self) -> Result<()> {
        let now = self.now;
        self.usage.disk_bytes = self.observe(|observer, recorder| {
            observer.record_final_read(recorder, now)?;
            Ok(observer.client.get_status()?.disk.total_bytes)
        })?;
        self.kill_node();
        Ok(())
    }

    /// Runs `action`, unless the node is down or paused.
    fn observe<T: Default>(
        &mut self,
        action: impl FnOnce(&mut Observer<'a>, &mut Recorder) -> Result<T>,
    ) -> Result<T> {
        let node = self.node.as_mut().filter(|node| !node.is_paused);
        node.map_or(Ok(T::default()), |node| action(&mut node.observer, &mut self.recorder))
    }

    fn compute_clock_offset(&self) -> i64 {
        let scenario_wall_s = self.fleet.start_wall_s as f64 + self.now;
        let lead_s = if self.fleet.arguments.real_time { 0.0 } else { scenario_wall_s - read_unix_time_s() };
        (lead_s + self.clock_skew_s).round() as i64
    }

    fn change_replica_set(&mut self, board: usize, is_join: bool) -> Result<()> {
        self.record_changes()?;
        let Some(client) = self.find_client().filter(|_| !self.usage.is_archive) else { return Ok(()) };
        let ids = [self.fleet.boards.ids[board]];
        let (join, leave) = if is_join { (&ids[..], &[][..]) } else { (&[][..], &ids[..]) };
        match client.change_replica_set(join, leave) {
            Err(error) if error.code() == Some("storage_full") => return Ok(()),
            result => result?,
        }
        if is_join {
            self.replica_set.insert(board);
            self.recorder.record_join(self.now, board);
        } else {
            self.replica_set.remove(&board);
            self.recorder.record_leave(self.now, board);
        }
        self.record_changes().map(drop)
    }

    /// Every fault that stops the node is followed by a `Recover` step, except `Destroy`.
    fn inject_fault(&mut self, fault: Fault, event_index: usize) -> Result<()> {
        self.record_changes()?;
        let data_directory = self.fleet.directories.get_data_directory(self.index);
        let backup_directory = self.fleet.directories.get_backup_directory(self.index);
        match fault {
            Fault::Kill { .. } => self.kill_node(),
            Fault::WriteOff => self.write_off_missing_entries()?,
            Fault::Pause { .. } => self.pause_node()?,
            Fault::Backup => {
                let was_running = self.find_client().is_some();
                self.recorder.record_backup(self.now);
                self.backup_replica_set = self.replica_set.clone();
                // The files of a stopped process are consistent with each other, as after a crash.
                self.pause_node()?;
                if self.is_backup_needed_after(event_index) {
                    copy_directory(&data_directory, &backup_directory)
                        .context("cannot copy the data directory")?;
                }
                if was_running {
                    self.recover()?;
                }
            }
            Fault::Restore => {
                self.kill_node();
                copy_directory(&backup_directory, &data_directory).context("cannot restore the backup")?;
                if !self.is_backup_needed_after(event_index) {
                    remove_directory(&backup_directory)?;
                }
                self.replica_set = self.backup_replica_set.clone();
                self.next_disk = Some(Disk::Restored);
            }
            Fault::Wipe => {
                self.kill_node();
                self.enroll_anew()?;
            }
            Fault::Destroy => {
                self.kill_node();
                self.is_destroyed = true;
                remove_directory(&data_directory)?;
            }
            Fault::ClockSkew { offset_s } => {
                self.clock_skew_s = offset_s;
                self.advance_time(self.now)?;
            }
        }
        Ok(())
    }

    /// Whether the device has a restore after the event with `event_index`, and before its next backup.
    fn is_backup_needed_after(&self, event_index: usize) -> bool {
        let find_fault = |&(_, step): &(f64, Step)| match step {
            Step::Event(index) if index > event_index => match self.fleet.scenario.events[index].kind {
                EventKind::Fault { fault: fault @ (Fault::Backup | Fault::Restore), .. } => Some(fault),
                _ => None,
            },
            _ => None,
        };
        self.fleet.plan.steps[self.index].iter().find_map(find_fault) == Some(Fault::Restore)
    }

    fn write_off_missing_entries(&mut self) -> Result<()> {
        let Some(client) = self.find_client().filter(|_| self.usage.is_archive) else { return Ok(()) };
        let mut written_off = BTreeSet::new();
        while let Some(missing) =
            client.get_status()?.replica.missing.iter().find(|missing| written_off.insert(missing.first))
        {
            let notice = Notice::WriteOff { range: self.recorder.record_write_off(self.now, missing) };
            client.submit_notice(&ridgesync::sign_notice(
                &self.fleet.directories.get_authority_directory(),
                notice,
            )?)?;
            self.record_changes()?;
        }
        Ok(())
    }

    /// Kills the node, if it runs, and adds what it has used to `usage`.
    pub fn kill_node(&mut self) {
        if let Some(node) = self.node.take() {
            self.usage.add_process(node.process.read_usage());
        }
    }

    fn pause_node(&mut self) -> Result<()> {
        if let Some(node) = self.node.as_mut().filter(|node| !node.is_paused) {
            node.process.pause()?;
            node.is_paused = true;
        }
        Ok(())
    }

    /// Shards share no register, so the new id is a hash of the device and the time.
    fn enroll_anew(&mut self) -> Result<()> {
        let data_directory = self.fleet.directories.get_data_directory(self.index);
        remove_directory(&data_directory)?;
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&self.now.to_le_bytes(), self.index as u64);
        let id = DeviceId(FIRST_REPLACEMENT_ID + hash as u32 % FIRST_REPLACEMENT_ID);
        let enrollment =
            Enrollment { data_directory, name: self.usage.name.clone(), is_archive: self.usage.is_archive };
        ridgesync::enroll_devices_with_ids(
            &self.fleet.directories.get_authority_directory(),
            &[(id, enrollment)],
        )?;
        self.next_disk = Some(Disk::Wiped);
        Ok(())
    }
}

fn save_history(fleet: &Fleet, recorder: &mut Recorder) -> Result<()> {
    fleet.history.lock().append(&[recorder.take_segment()]).context("cannot write the history")
}
