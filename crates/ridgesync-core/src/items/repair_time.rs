//! The wall time of a repair whose stamp is in the future.

use super::{SliceOperation, WriteTime, parse_slice};
use crate::{BoardId, Stamp};

/// Gives each operation of `slices` the wall time `wall_s`, if their entry's `stamp` is ahead of it.
pub fn add_wall_time(slices: &mut [(BoardId, Vec<u8>)], stamp: Stamp, wall_s: u64) {
    for (_, slice) in slices.iter_mut().filter(|_| stamp.seconds() > wall_s) {
        let (mut output, time) = (Vec::with_capacity(2 * slice.len()), Some(WriteTime { wall_s, stamp }));
        parse_slice(slice).for_each(|operation| SliceOperation { time, ..operation }.write(&mut output));
        *slice = output;
    }
}
