//! One crew's transactions, joins and leaves.

use rand::Rng;

use super::content::{COUNTER_NAME, Content};
use super::layout::{CrewBoards, Layout};
use super::random::{
    Random, Stream, create_random, draw_activity, draw_daytime_times, draw_element, draw_times,
    draw_zipf_index,
};
use super::{GenerateOptions, HOUR_S};
use crate::scenario::{Action, Counters, Event, EventKind, ItemSelector, Operation};

/// The share of its crew's boards, home boards aside, that a tablet stores.
const STORED_SHARE: f64 = 0.95;
/// The share of a crew's transactions that its lead writes.
const LEAD_SHARE: f64 = 0.6;
/// How many operations a transaction has beyond its first two.
const EXTRA_OPERATION_COUNTS: &[usize] = &[0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 3, 4];
/// Other tasks' ids sort between each of these and its form with a suffix.
const DUPLICATE_IDS: &[&str] = &["t", "t", "t1"];

/// The boards of one tablet at time 0.
pub(super) type ReplicaSet = (usize, Vec<usize>);

/// The initial replica sets and the events of `crew`.
pub(super) fn generate_crew_writes(layout: &Layout, crew: usize) -> (Vec<ReplicaSet>, Vec<Event>) {
    let options = layout.options;
    let mut writer = CrewWriter {
        options,
        layout,
        crew,
        assigned_crew: crew,
        random: create_random(options.seed, Stream::Writes, crew),
        replica_sets: layout.get_crew_tablets(crew).map(|tablet| (tablet, Vec::new())).collect(),
        busy_count: 0,
        home_count: 0,
        created_count: 0,
        deleted_items: Vec::new(),
        events: Vec::new(),
    };
    writer.assign_boards(&mut create_random(options.seed, Stream::CrewBoards, crew));
    let initial_sets = writer.replica_sets.clone();
    for (at, activity) in writer.draw_timeline() {
        match activity {
            Activity::Transaction => writer.add_transaction(at),
            Activity::ReplicaChange => writer.add_replica_change(at),
            Activity::Reassignment => writer.add_reassignment(at),
        }
    }
    (initial_sets, writer.events)
}

#[derive(Clone, Copy)]
enum Activity {
    Transaction,
    ReplicaChange,
    Reassignment,
}

struct CrewWriter<'a> {
    options: &'a GenerateOptions,
    layout: &'a Layout<'a>,
    crew: usize,
    /// The crew whose boards this one works with: itself, until it is reassigned.
    assigned_crew: usize,
    random: Random,
    /// Each tablet's boards, the most written first.
    replica_sets: Vec<ReplicaSet>,
    /// As in [`CrewBoards`], and the same for each tablet.
    busy_count: usize,
    home_count: usize,
    created_count: usize,
    /// The board and the initial index of the items that the crew has deleted by id.
    deleted_items: Vec<(usize, usize)>,
    events: Vec<Event>,
}

impl CrewWriter<'_> {
    fn assign_boards(&mut self, random: &mut Random) {
        let CrewBoards { boards, busy_count, home_count } =
            self.layout.draw_crew_boards(random, self.assigned_crew);
        (self.busy_count, self.home_count) = (busy_count, home_count);
        for (index, (_, stored)) in self.replica_sets.iter_mut().enumerate() {
            *stored = boards[..home_count].to_vec();
            stored.extend(
                boards[home_count..].iter().filter(|_| index == 0 || random.random_bool(STORED_SHARE)),
            );
        }
    }

    fn draw_timeline(&mut self) -> Vec<(f64, Activity)> {
        let (options, random) = (self.options, &mut self.random);
        let duration_s = options.active_duration_s();
        let rate = options.transactions_per_day * self.replica_sets.len() as f64 * draw_activity(random);
        let arrivals = [
            (draw_daytime_times(random, rate, duration_s), Activity::Transaction),
            (draw_times(random, options.replica_changes_per_day, duration_s), Activity::ReplicaChange),
            (draw_times(random, options.reassignments_per_day, duration_s), Activity::Reassignment),
        ];
        let mut timeline: Vec<_> =
            arrivals.iter().flat_map(|(times, activity)| times.iter().map(|&at| (at, *activity))).collect();
        if self.layout.get_incident(self.crew) > 0 {
            timeline.retain(|&(at, _)| at >= options.full_traffic_hour * HOUR_S);
        }
        timeline.sort_by(|left, right| left.0.total_cmp(&right.0));
        timeline
    }

    fn add_replica_change(&mut self, at: f64) {
        let layout = self.layout;
        let lead_boards = &self.replica_sets[0].1;
        let is_join = lead_boards.len() <= self.home_count || self.random.random_bool(0.5);
        let board = if is_join {
            let mut candidates = (0..20).map(|_| layout.draw_board(&mut self.random, self.assigned_crew));
            candidates.find(|board| !lead_boards.contains(board) && !layout.hot_boards().contains(board))
        } else {
            Some(draw_element(&mut self.random, &lead_boards[self.home_count..]))
        };
        let Some(board) = board else { return };
        for (device, boards) in
            self.replica_sets.iter_mut().filter(|(_, boards)| boards.contains(&board) != is_join)
        {
            let kind = if is_join {
                boards.push(board);
                EventKind::Join { device: *device, board }
            } else {
                boards.retain(|&other| other != board);
                EventKind::Leave { device: *device, board }
            };
            self.events.push(Event { at, kind });
        }
    }

    fn add_reassignment(&mut self, at: f64) {
        let previous_sets = self.replica_sets.clone();
        self.assigned_crew = self.random.random_range(0..self.layout.crew_count());
        let mut random = create_random(self.random.random(), Stream::CrewBoards, self.assigned_crew);
        self.assign_boards(&mut random);
        for (&(device, ref previous), (_, current)) in previous_sets.iter().zip(&self.replica_sets) {
            let left = previous.iter().filter(|board| !current.contains(board));
            let joined = current.iter().filter(|board| !previous.contains(board));
            self.events.extend(left.map(|&board| Event { at, kind: EventKind::Leave { device, board } }));
            self.events.extend(joined.map(|&board| Event { at, kind: EventKind::Join { device, board } }));
        }
    }

    fn add_transaction(&mut self, at: f64) {
        let member_count = self.replica_sets.len();
        let is_lead = member_count == 1 || self.random.random_bool(LEAD_SHARE);
        let member = if is_lead { 0 } else { 1 + draw_zipf_index(&mut self.random, member_count - 1, 0.8) };
        let [Some(source), Some(destination), Some(supply)] = [(); 3].map(|()| self.draw_board(member))
        else {
            return;
        };
        let choice: f64 = self.random.random();
        let mut operations = if self.random.random_bool(self.options.delete_share) {
            vec![self.draw_deletion_or_recreation(source), self.draw_add(supply)]
        } else if choice >= 1.0 - self.options.duplicate_id_share {
            let item = ItemSelector::Id(draw_element(&mut self.random, DUPLICATE_IDS).into());
            let fields = Content(self.options).draw_long_task_fields(&mut self.random);
            let action = Action::Create { fields, counters: Counters::default() };
            vec![Operation { board: source, item, action }, self.draw_add(supply)]
        } else if choice < 0.6 && source != destination {
            vec![self.draw_pick(source, Action::Move { to: destination }), self.draw_add(supply)]
        } else if choice < 0.7 {
            vec![self.draw_create(source, (self.replica_sets[member].0, at)), self.draw_add(supply)]
        } else {
            vec![self.draw_set(source), self.draw_set(destination)]
        };
        for _ in 0..draw_element(&mut self.random, EXTRA_OPERATION_COUNTS) {
            operations.push(if self.random.random() { self.draw_add(supply) } else { self.draw_set(source) });
        }
        operations.shrink_to_fit();
        let device = self.replica_sets[member].0;
        self.events.push(Event { at, kind: EventKind::Transaction { device, operations } });
    }

    /// A board for the tablet with index `member` in the crew to write to, unless it stores none.
    fn draw_board(&mut self, member: usize) -> Option<usize> {
        let (boards, hot_boards) = (&self.replica_sets[member].1, self.layout.hot_boards());
        if !hot_boards.is_empty() && (boards.is_empty() || self.random.random_bool(self.options.hot_share)) {
            return Some(self.random.random_range(hot_boards));
        }
        let (busy_boards, other_boards) = boards.split_at(self.busy_count);
        let is_busy = !busy_boards.is_empty()
            && (other_boards.is_empty() || self.random.random_bool(self.options.busy_write_share));
        let (boards, exponent) = if is_busy { (busy_boards, 0.5) } else { (other_boards, 1.0) };
        (!boards.is_empty()).then(|| boards[draw_zipf_index(&mut self.random, boards.len(), exponent)])
    }

    fn draw_pick(&mut self, board: usize, action: Action) -> Operation {
        let pick = draw_zipf_index(&mut self.random, Content(self.options).tasks_per_board(), 0.6);
        Operation { board, item: ItemSelector::Pick(pick as u64), action }
    }

    fn draw_set(&mut self, board: usize) -> Operation {
        let fields = Content(self.options).draw_edit(&mut self.random);
        self.draw_pick(board, Action::Set { fields })
    }

    fn draw_add(&mut self, board: usize) -> Operation {
        let (content, random) = (Content(self.options), &mut self.random);
        let index = content.tasks_per_board() + draw_zipf_index(random, content.supplies_per_board(), 1.0);
        let delta =
            if random.random_bool(0.1) { random.random_range(10..=60) } else { -random.random_range(1..=8) };
        let item = ItemSelector::Id(content.format_initial_id(board, index));
        Operation { board, item, action: Action::Add { counter: COUNTER_NAME.into(), delta } }
    }

    fn draw_create(&mut self, board: usize, author: (usize, f64)) -> Operation {
        let content = Content(self.options);
        let id = content.format_created_id(self.created_count * self.layout.crew_count() + self.crew, author);
        self.created_count += 1;
        let fields = content.draw_task_fields(&mut self.random);
        Operation {
            board,
            item: ItemSelector::Id(id),
            action: Action::Create { fields, counters: Counters::default() },
        }
    }

    /// Deletes a picked task, deletes an initial item by id, or creates such an item anew on its board.
    fn draw_deletion_or_recreation(&mut self, board: usize) -> Operation {
        let content = Content(self.options);
        if let Some((board, index)) = self.deleted_items.pop_if(|_| self.random.random_bool(0.7)) {
            let item = content.draw_item(&mut self.random, board, index);
            let action = Action::Create { fields: item.fields, counters: item.counters };
            return Operation { board, item: ItemSelector::Id(item.id), action };
        }
        if self.random.random() {
            return self.draw_pick(board, Action::Delete);
        }
        let index = self.random.random_range(0..self.options.items_per_board);
        self.deleted_items.push((board, index));
        Operation {
            board,
            item: ItemSelector::Id(content.format_initial_id(board, index)),
            action: Action::Delete,
        }
    }
}
