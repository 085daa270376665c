//! Executions without faults or relay data, in which crew mates join a board together and meet while they wait.
//!
//! The head of an open join is visible on a device whose dependencies do not follow it.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::execution::Execution;

const CREW_SIZE: usize = 2;
/// The first tablet of a crew is usually behind the second, so its snapshot does not end a join at once.
const ARCHIVE_MEETING_PROBABILITIES: [f64; CREW_SIZE] = [0.2, 0.8];

pub fn run_execution(seed: u64) {
    let mut execution = Execution::new(seed);
    let (archives, tablets): (Vec<usize>, Vec<usize>) = execution
        .list_devices()
        .into_iter()
        .partition(|&device| execution.network.devices[device].config.is_archive);
    let Some(&archive) = archives.first() else { return };
    let boards = execution.boards.clone();
    // Each crew keeps one board, and at times that of another crew.
    let mut crews: Vec<_> =
        tablets.chunks(CREW_SIZE).map(<[_]>::to_vec).zip(boards.iter().copied().cycle()).collect();
    for _ in 0..execution.random.random_range(5..15) {
        crews.shuffle(&mut execution.random);
        for (crew, own_board) in crews.iter_mut().rev() {
            crew.shuffle(&mut execution.random);
            let left_boards: Vec<_> = boards.iter().copied().filter(|board| board != own_board).collect();
            for (index, &tablet) in crew.iter().enumerate() {
                execution.change_replica_set(tablet, &[*own_board], &left_boards);
                if execution.random.random_bool(0.7) {
                    execution.commit(tablet, 1);
                    execution.network.ingest_and_advance(tablet, Vec::new());
                }
                if execution.random.random_bool(ARCHIVE_MEETING_PROBABILITIES[index]) {
                    execution.meet_without_relay(tablet, archive);
                }
            }
        }
        let ((crew, _), (holders, board)) = (&crews[0], &crews[1]);
        for &joiner in crew {
            execution.change_replica_set(joiner, &[*board], &[]);
            execution.meet_without_relay(joiner, holders[0]);
        }
        crew[1..].iter().for_each(|&mate| execution.meet_without_relay(crew[0], mate));
        if execution.random.random_bool(0.5) {
            tablets.repeat(2).into_iter().for_each(|tablet| execution.meet_without_relay(tablet, archive));
        }
    }
    execution.check_delivery();
}

impl Execution {
    fn meet_without_relay(&mut self, dialer: usize, listener: usize) {
        self.network.connect([dialer, listener], [false; 2], 2);
        self.network.complete_last_connection();
        self.network.connections.clear();
    }
}
