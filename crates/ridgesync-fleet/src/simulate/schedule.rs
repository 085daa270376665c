//! Divides a scenario into tasks, and runs them on several threads in dependency order.
//!
//! A task is one connected component of devices over an interval in which its contacts do not change.
//! It depends only on the previous task of each of its devices.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Condvar, Mutex};

use super::contact::Contact;
use super::lock;
use super::time::Micros;

/// Devices that contacts connect, directly or through a common channel.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Component {
    pub devices: Vec<usize>,
    pub contacts: Vec<usize>,
}

/// The events of `component` from `start` to just before `end`.
#[derive(Debug)]
pub struct Task {
    pub component: Component,
    pub start: Micros,
    pub end: Micros,
    /// The indexes of the tasks that depend on this one.
    pub successors: Vec<usize>,
    /// The calls of [`Scheduler::release_task`] that the task also waits for.
    pub awaited_release_count: usize,
}

impl Task {
    /// The indexes of the task's forks, which follow the `device_count` devices of the scenario.
    pub fn list_forks(&self, device_count: usize) -> impl Iterator<Item = usize> {
        self.component.devices.iter().filter_map(move |device| device.checked_sub(device_count))
    }
}

/// Splits `whole` into its connected components. Its contacts name only its devices.
pub fn split_component(whole: &Component, contacts: &[Contact]) -> Vec<Component> {
    fn find_root(parents: &mut [usize], mut node: usize) -> usize {
        while parents[node] != node {
            parents[node] = parents[parents[node]];
            node = parents[node];
        }
        node
    }
    let nodes: foldhash::HashMap<usize, usize> = whole.devices.iter().copied().zip(0..).collect();
    let mut parents: Vec<usize> = (0..nodes.len()).collect();
    let mut node_by_channel = foldhash::HashMap::default();
    for contact in whole.contacts.iter().map(|&index| &contacts[index]) {
        let anchor = *node_by_channel.entry(contact.channel).or_insert(nodes[&contact.devices[0]]);
        for device in &contact.devices {
            let root = find_root(&mut parents, nodes[device]);
            parents[root] = find_root(&mut parents, anchor);
        }
    }
    let mut components = BTreeMap::<usize, Component>::new();
    for (node, &device) in whole.devices.iter().enumerate() {
        components.entry(find_root(&mut parents, node)).or_default().devices.push(device);
    }
    for &index in &whole.contacts {
        let root = find_root(&mut parents, nodes[&contacts[index].devices[0]]);
        components.entry(root).or_default().contacts.push(index);
    }
    components.into_values().collect()
}

/// The tasks that play `contacts` among `device_count` devices until `end`, in order of their start.
pub fn plan_tasks(contacts: &[Contact], device_count: usize, end: Micros) -> Vec<Task> {
    let create_task =
        |start, component| Task { component, start, end, successors: Vec::new(), awaited_release_count: 0 };
    let mut tasks: Vec<Task> = (0..device_count)
        .map(|device| create_task(0, Component { devices: vec![device], contacts: Vec::new() }))
        .collect();
    let mut task_by_device: Vec<usize> = (0..device_count).collect();
    let mut task_by_channel = foldhash::HashMap::default();
    let mut changes = BTreeMap::<Micros, Vec<usize>>::new();
    for (index, contact) in contacts.iter().enumerate() {
        changes.entry(contact.interval.start).or_default().push(index);
        changes.entry(contact.interval.end).or_default().push(index);
    }
    for (time, changed) in changes {
        let mut finished = BTreeSet::new();
        for contact in changed.iter().map(|&index| &contacts[index]) {
            finished.extend(contact.devices.iter().map(|&device| task_by_device[device]));
            finished.extend(task_by_channel.get(&contact.channel));
        }
        let mut whole = Component { devices: Vec::new(), contacts: changed };
        for &index in &finished {
            tasks[index].end = time;
            whole.devices.extend(&tasks[index].component.devices);
            whole.contacts.extend(&tasks[index].component.contacts);
        }
        whole.contacts.retain(|&index| contacts[index].interval.end > time);
        for component in split_component(&whole, contacts) {
            let index = tasks.len();
            for &device in &component.devices {
                let previous = std::mem::replace(&mut task_by_device[device], index);
                if tasks[previous].successors.last() != Some(&index) {
                    tasks[previous].successors.push(index);
                }
            }
            task_by_channel
                .extend(component.contacts.iter().map(|&contact| (contacts[contact].channel, index)));
            tasks.push(create_task(time, component));
        }
    }
    tasks
}

/// Runs tasks in dependency order, the earliest ready one first.
pub struct Scheduler<'a> {
    tasks: &'a [Task],
    queue: Mutex<TaskQueue>,
    changed: Condvar,
}

struct TaskQueue {
    ready: BinaryHeap<Reverse<usize>>,
    predecessor_counts: Vec<usize>,
    /// Set to 0 when a task panics, which stops the other workers.
    unfinished_count: usize,
}

impl<'a> Scheduler<'a> {
    pub fn new(tasks: &'a [Task]) -> Self {
        let mut predecessor_counts: Vec<usize> =
            tasks.iter().map(|task| task.awaited_release_count).collect();
        tasks.iter().flat_map(|task| &task.successors).for_each(|&index| predecessor_counts[index] += 1);
        let ready = (0..tasks.len()).filter(|&index| predecessor_counts[index] == 0).map(Reverse).collect();
        let queue = Mutex::new(TaskQueue { ready, predecessor_counts, unfinished_count: tasks.len() });
        Self { tasks, queue, changed: Condvar::new() }
    }

    /// Calls `run` for each task on `thread_count` threads.
    pub fn run_tasks(&self, thread_count: usize, run: impl Fn(&Task) + Sync) {
        let run_worker = || {
            while let Some(task) = self.take_task() {
                if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run(task))) {
                    self.count_finished(usize::MAX);
                    resume_unwind(panic);
                }
                task.successors.iter().for_each(|&index| self.release_task(index));
                self.count_finished(1);
            }
        };
        std::thread::scope(|scope| {
            for _ in 1..thread_count {
                scope.spawn(run_worker);
            }
            run_worker();
        });
    }

    /// Satisfies one dependency of the task with `index`.
    pub fn release_task(&self, index: usize) {
        let mut queue = lock(&self.queue);
        queue.predecessor_counts[index] -= 1;
        if queue.predecessor_counts[index] == 0 {
            queue.ready.push(Reverse(index));
            self.changed.notify_one();
        }
    }

    fn take_task(&self) -> Option<&'a Task> {
        let is_idle = |queue: &mut TaskQueue| queue.ready.is_empty() && queue.unfinished_count > 0;
        let mut queue = self.changed.wait_while(lock(&self.queue), is_idle).ok()?;
        queue.ready.pop().filter(|_| queue.unfinished_count > 0).map(|Reverse(index)| &self.tasks[index])
    }

    fn count_finished(&self, task_count: usize) {
        let mut queue = lock(&self.queue);
        queue.unfinished_count = queue.unfinished_count.saturating_sub(task_count);
        if queue.unfinished_count == 0 {
            self.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_device_runs_in_time_order_and_together_with_the_users_of_its_channel() {
        let create_contact = |interval, channel, devices: [usize; 2]| Contact {
            interval,
            link: 0,
            latency: 1,
            channel,
            devices: devices.into(),
        };
        let contacts = [
            create_contact(10..30, 0, [0, 1]),
            create_contact(20..40, 0, [2, 3]),
            create_contact(25..50, 1, [4, 5]),
        ];
        let log = Mutex::new(Vec::new());
        Scheduler::new(&plan_tasks(&contacts, 6, 99)).run_tasks(4, |task| {
            if task.component.devices.contains(&2) {
                lock(&log).push((task.end, task.component.devices.len()));
            }
        });
        assert_eq!(*lock(&log), [(20, 1), (30, 4), (40, 2), (99, 1)]);
    }
}
