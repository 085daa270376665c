//! All simulated devices, and the tasks that they play.

use std::sync::Mutex;

use ridgesync_core::DotSet;

use super::device::Device;
use super::environment::Environment;
use super::lock;
use super::schedule::{Scheduler, Task};
use super::time::SECOND;

/// A fork returns the archive's host after this long, even if uploads are missing.
const UPLOAD_TIMEOUT: u64 = 30 * SECOND;

/// The devices, with what they share.
pub struct World<'a> {
    pub environment: &'a Environment<'a>,
    /// Those of the scenario, then the forks.
    pub devices: Vec<Mutex<Device<'a>>>,
    pub scheduler: &'a Scheduler<'a>,
    /// For each fork that borrows its archive's host, the task that needs the host next.
    pub waiting_tasks: Vec<Option<usize>>,
}

impl World<'_> {
    /// Plays `task`. Its devices must have played their earlier tasks.
    pub fn run_task(&self, task: &Task) {
        let Environment { contacts, forks, scenario, .. } = self.environment;
        let visit_members = |is_selected: &dyn Fn(usize) -> bool, visit: &dyn Fn(&mut Device, usize)| {
            for &contact in task.component.contacts.iter().filter(|&&contact| is_selected(contact)) {
                contacts[contact]
                    .devices
                    .iter()
                    .for_each(|&device| visit(&mut lock(&self.devices[device]), contact));
            }
        };
        let mut fork_indexes: Vec<usize> = task.list_forks(scenario.devices.len()).collect();
        if let Some(&index) = fork_indexes.first().filter(|&&index| forks[index].is_last_task(task)) {
            return self.merge_fork(index);
        }
        fork_indexes.retain(|&index| forks[index].is_first_task(task));
        fork_indexes.sort_by_key(|&index| self.waiting_tasks[index]);
        fork_indexes.iter().for_each(|&index| self.start_fork(index));
        visit_members(&|index| contacts[index].interval.start == task.start, &|device, index| {
            device.open_contact(index)
        });
        self.run_component(&task.component, task.end);
        fork_indexes.iter().for_each(|&index| self.detach_fork(scenario.devices.len() + index));
        visit_members(&|index| contacts[index].interval.end == task.end, &|device, index| {
            device.cut_contact(index)
        });
        let ended = task
            .component
            .contacts
            .iter()
            .map(|&index| &contacts[index])
            .filter(|contact| contact.interval.end == task.end);
        ended.for_each(|contact| self.share_memory(&contact.devices));
    }

    /// Makes `devices`, which have just met, use the memory of one of them, preferably of an archive.
    fn share_memory(&self, devices: &[usize]) {
        let Some(&source) = devices.iter().min_by_key(|&&index| (!self.environment.is_archive(index), index))
        else {
            return;
        };
        let view = lock(&self.devices[source]).host.replica.view();
        for &index in devices.iter().filter(|&&index| index != source) {
            lock(&self.devices[index]).host.replica.share_memory(&view);
        }
    }

    /// Returns the archive's host, if the device with `device_index`, a fork, still has it.
    pub fn detach_fork(&self, device_index: usize) {
        let mut device = lock(&self.devices[device_index]);
        if device.awaited_uploads.take().is_some() {
            let index = device_index - self.environment.scenario.devices.len();
            let fork = device.host.create_fork(device_index);
            let archive = &self.devices[self.environment.forks[index].archive];
            lock(archive).host = std::mem::replace(&mut device.host, fork);
            self.waiting_tasks[index].into_iter().for_each(|task| self.scheduler.release_task(task));
        }
    }

    fn start_fork(&self, index: usize) {
        let (fork, device_index) =
            (&self.environment.forks[index], self.environment.scenario.devices.len() + index);
        let add_visible = |cut: DotSet, &peer: &usize| {
            cut.union(lock(&self.devices[peer]).host.replica.view().visible_cut())
        };
        let uploads = fork.first_peers.iter().fold(DotSet::new(), add_visible);
        {
            let (mut device, mut archive) =
                (lock(&self.devices[device_index]), lock(&self.devices[fork.archive]));
            archive.run_until(0, fork.interval.start, false);
            std::mem::swap(&mut device.host, &mut archive.host);
            device.host.now = fork.interval.start;
            device.awaited_uploads = Some((uploads, fork.interval.start + UPLOAD_TIMEOUT));
        }
        if self.waiting_tasks[index].is_none() {
            self.detach_fork(device_index);
        }
    }

    fn merge_fork(&self, index: usize) {
        let Environment { forks, scenario, end, .. } = self.environment;
        let log = lock(&self.devices[scenario.devices.len() + index]).host.finish_fork();
        let (mut archive, now) = (lock(&self.devices[forks[index].archive]), forks[index].merge_at.min(*end));
        archive.run_until(0, now, false);
        archive.host.now = now;
        archive.host.merge_fork(log);
    }
}
