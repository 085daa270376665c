//! Draws the actions of an execution. Each is valid in any state, so any of them can be removed.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

pub const MAX_OPERATION_COUNT: usize = 3;
pub const DAY_S: u64 = 86_400;
const CLOCK_OFFSETS_S: [i64; 9] = [0, 0, 0, -500, 500, 86_400, -2_000_000, 31_536_000, -1_799_999_000];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trigger {
    /// Tablets are restored from backups, and their apps repeat requests.
    Retries,
    Clocks,
    /// Archives are restored, tablets destroyed, and missing transactions written off.
    WriteOffs,
    /// Boards are renamed, closed and reopened.
    Labels,
    Imports,
    ReusedIds,
    /// The lists of superseded moves are checked.
    LostMoves,
    /// State transfers, snapshots, small budgets and small thresholds.
    Transfers,
}

impl Trigger {
    pub fn from_name(name: &str) -> Self {
        use Trigger::*;
        let triggers = [Retries, Clocks, WriteOffs, Labels, Imports, ReusedIds, LostMoves, Transfers];
        let trigger = triggers.into_iter().find(|trigger| format!("{trigger:?}") == name);
        trigger.unwrap_or_else(|| panic!("RIDGESYNC_TRIGGERS has {name:?}: expected one of {triggers:?}"))
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub enum Verb {
    CreateTask,
    CreateSupply,
    Set,
    Unset,
    Add,
    Move,
    Delete,
}

/// An operation whose indexes select, modulo their number, among the boards and items that its device shows.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Choice {
    pub verb: Verb,
    pub board_index: usize,
    pub item_index: usize,
    /// Selects the field or the destination.
    pub target_index: usize,
    pub reuses_id: bool,
}

#[derive(Clone, Debug, Serialize)]
pub enum Action {
    Commit(Vec<Choice>),
    Import(Choice),
    UpdateBoard {
        board: usize,
        closed: Option<bool>,
    },
    /// Repeats one of the requests that the device had sent before its last restore.
    Retry {
        request_index: usize,
    },
    Meet {
        peer: usize,
        relay: bool,
        is_metered: bool,
        byte_limit: Option<usize>,
        is_live: bool,
    },
    Disconnect,
    ToggleBoard(usize),
    Restart,
    Compact,
    Wait {
        duration_s: u64,
    },
    SetClock {
        offset_s: i64,
    },
    Configure {
        relay_budget_bytes: u64,
        retention_s: u64,
    },
    EnableTransfers,
    LowerThresholds,
    BackUp,
    Restore,
    Destroy,
    WriteOff {
        range_index: usize,
    },
    /// Exports the boards whose bits are set.
    ExportBundle {
        board_mask: u32,
    },
    /// Imports the bundle that this many exports have followed, modulo their number.
    ImportBundle {
        age: usize,
    },
}

#[derive(Clone)]
pub struct Plan {
    pub seed: u64,
    pub triggers: Vec<Trigger>,
    /// The first devices are the archives.
    pub archive_count: usize,
    pub board_count: usize,
    /// The indexes of the boards that each tablet stores at first.
    pub replica_sets: Vec<Vec<usize>>,
    /// The time between two actions.
    pub interval_ms: u64,
    pub actions: Vec<(usize, Action)>,
}

impl Plan {
    pub fn draw(seed: u64, triggers: &[Trigger]) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let triggers = triggers.iter().copied().filter(|_| random.random_bool(0.7)).collect();
        let (board_count, tablet_count) = (random.random_range(2..5), random.random_range(2..5));
        let draw_replica_set = |_| (0..board_count).filter(|_| random.random_bool(0.75)).collect();
        let mut plan = Self {
            seed,
            triggers,
            board_count,
            replica_sets: (0..tablet_count).map(draw_replica_set).collect(),
            archive_count: *[0, 1, 1, 1, 1, 2].choose(random).unwrap(),
            interval_ms: *[100, 2_000, 2_000, 60_000].choose(random).unwrap(),
            actions: Vec::new(),
        };
        if plan.triggers.contains(&Trigger::Transfers) {
            plan.draw_settings(random);
        }
        for _ in 0..random.random_range(20..120) {
            plan.draw_action(random);
        }
        plan
    }

    pub fn insert_bundle_actions(mut self) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(!self.seed);
        for _ in 0..self.actions.len() / 3 {
            let action = match random.random_bool(0.4) {
                true => Action::ExportBundle {
                    board_mask: *[0, u32::MAX, random.random()].choose(random).unwrap(),
                },
                false => {
                    Action::ImportBundle { age: *[0, random.random_range(0..60)].choose(random).unwrap() }
                }
            };
            let (index, device) =
                (random.random_range(0..=self.actions.len()), random.random_range(0..self.count_devices()));
            self.actions.insert(index, (device, action));
        }
        self
    }

    pub fn count_devices(&self) -> usize {
        self.archive_count + self.replica_sets.len()
    }

    fn draw_settings(&mut self, random: &mut ChaCha8Rng) {
        self.actions.extend(random.random_bool(0.5).then_some((0, Action::LowerThresholds)));
        for device in 0..self.count_devices() {
            self.actions.extend(random.random_bool(0.6).then_some((device, Action::EnableTransfers)));
            let relay_budget_bytes = *[0, 2_000, 1 << 28].choose(random).unwrap();
            let retention_s = *[600, DAY_S, 7 * DAY_S].choose(random).unwrap();
            self.actions.push((device, Action::Configure { relay_budget_bytes, retention_s }));
        }
    }

    fn draw_choice(&self, random: &mut ChaCha8Rng, verbs: &[Verb]) -> Choice {
        let [board_index, item_index, target_index] = [(); 3].map(|()| random.random_range(0..60));
        let reuses_id = self.triggers.contains(&Trigger::ReusedIds) && random.random_bool(0.8);
        Choice { verb: *verbs.choose(random).unwrap(), board_index, item_index, target_index, reuses_id }
    }

    fn draw_action(&mut self, random: &mut ChaCha8Rng) {
        use Verb::*;
        let [mut device, peer] = [(); 2].map(|()| random.random_range(0..self.count_devices()));
        let tablet = random.random_range(self.archive_count..self.count_devices());
        let (board, index) = (random.random_range(0..self.board_count), random.random_range(0..60));
        let has_trigger = |trigger| self.triggers.contains(&trigger);
        let has_write_offs = has_trigger(Trigger::WriteOffs) && self.archive_count > 0;
        let has_restores = has_write_offs || has_trigger(Trigger::Retries);
        let roll = random.random_range(0..120);
        if roll % 8 != 0 && roll < 70 || (88..106).contains(&roll) {
            device = tablet;
        }
        let action = match roll {
            0..36 => {
                let verbs =
                    [CreateTask, CreateSupply, Set, Set, Set, Set, Unset, Add, Move, Move, Move, Delete];
                let count = *[1, 1, 2, MAX_OPERATION_COUNT].choose(random).unwrap();
                Action::Commit((0..count).map(|_| self.draw_choice(random, &verbs)).collect())
            }
            36..70 => Action::Meet {
                peer,
                relay: random.random(),
                is_metered: random.random_bool(0.3),
                byte_limit: random.random_bool(0.15).then(|| random.random_range(100..1_500)),
                is_live: random.random_bool(0.05),
            },
            70..72 => Action::Disconnect,
            72..76 => Action::ToggleBoard(board),
            76..78 => Action::Restart,
            78..80 => Action::Wait { duration_s: *[700, DAY_S, 8 * DAY_S].choose(random).unwrap() },
            80..83 if has_trigger(Trigger::Transfers) => Action::Compact,
            83..88 if has_trigger(Trigger::Clocks) => {
                Action::SetClock { offset_s: *CLOCK_OFFSETS_S.choose(random).unwrap() }
            }
            88..93 if has_restores => Action::BackUp,
            93..98 if has_trigger(Trigger::Retries) => {
                self.actions.push((device, Action::Restore));
                let indexes = (0..random.random_range(0..5)).rev();
                return self
                    .actions
                    .extend(indexes.map(|request_index| (device, Action::Retry { request_index })));
            }
            98..103 if has_trigger(Trigger::Retries) => Action::Retry { request_index: index },
            103..105 if has_restores => Action::Restore,
            105 if has_write_offs && device != self.archive_count => Action::Destroy,
            106..110 if has_write_offs => return self.draw_archive_loss(random, tablet),
            110..114 if has_trigger(Trigger::Labels) => Action::UpdateBoard { board, closed: None },
            114..116 if has_trigger(Trigger::Labels) => {
                Action::UpdateBoard { board, closed: Some(random.random()) }
            }
            116..120 if has_trigger(Trigger::Imports) => {
                Action::Import(self.draw_choice(random, &[CreateTask, CreateSupply]))
            }
            _ => return,
        };
        self.actions.push((device, action));
    }

    /// An archive forgets the uploads of `author`, after another tablet has downloaded its boards' part of them.
    fn draw_archive_loss(&mut self, random: &mut ChaCha8Rng, author: usize) {
        let peer = random.random_range(0..self.archive_count);
        let reader = random.random_range(self.archive_count..self.count_devices());
        let meeting = Action::Meet { peer, relay: false, is_metered: true, byte_limit: None, is_live: false };
        self.actions.extend([(peer, Action::BackUp), (author, meeting.clone()), (reader, meeting.clone())]);
        self.actions.push((peer, Action::Restore));
        self.actions.extend(random.random_bool(0.5).then_some((author, Action::Restore)));
        (0..random.random_range(0..8)).for_each(|_| self.draw_action(random));
        self.actions.push((reader, meeting));
        for _ in 0..random.random_range(0..4) {
            self.actions.push((peer, Action::WriteOff { range_index: random.random_range(0..60) }));
        }
    }
}
