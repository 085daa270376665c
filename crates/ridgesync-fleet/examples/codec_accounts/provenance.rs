//! What a dot in each version would add to a state transfer, and how many arrivals a tablet cannot check by itself.

use std::collections::{HashMap, HashSet};

use ridgesync_core::items::{BoardMap, Effect, parse_slice};
use ridgesync_core::{BoardId, Dot, Entry, Stamp};

use crate::table::Table;

/// `entries` lead from one of `boards` to the other.
pub fn measure_dots(boards: [&BoardMap; 2], entries: &[Entry], table: &mut Table) {
    let [earlier, later] = boards.map(collect_stamps);
    let new_stamps: HashSet<_> = later.difference(&earlier).collect();
    // An adaptive code of the writer given the board, and an Elias gamma code of the distance from its previous sequence number.
    let (mut by_board, mut overall) = (HashMap::<BoardId, Vec<_>>::new(), Vec::new());
    let (mut previous, mut coded) = (HashMap::new(), HashSet::new());
    let (mut writer_bits, mut sequence_bits) = (0.0, 0.0);
    for entry in entries.iter().filter(|entry| new_stamps.contains(&entry.stamp)) {
        let Dot { writer, sequence } = entry.dot;
        let Some((board, _)) = entry.as_ref().slices().next() else { continue };
        let local = by_board.entry(board).or_default();
        let count_equal = |writers: &[_]| writers.iter().filter(|other| **other == writer).count() as f64;
        let prior = (count_equal(&overall) + 0.01) / (overall.len() as f64 + 40.0);
        writer_bits -= ((count_equal(local) + 8.0 * prior) / (local.len() as f64 + 8.0)).log2();
        local.push(writer);
        overall.push(writer);
        let distance = sequence.abs_diff(previous.insert(writer, sequence).unwrap_or(0)).max(1);
        sequence_bits += f64::from(2 * distance.ilog2() + 1);
        coded.insert(entry.stamp);
    }
    table.add_cell("dots: entries with a version, count", overall.len() as f64);
    table.add_cell("dots: writers", writer_bits / 8.0);
    table.add_cell("dots: sequences", sequence_bits / 8.0);
    table.add_cell("dots: stamps from other boards, count", (new_stamps.len() - coded.len()) as f64);
    let (mut arrival_count, mut foreign_count) = (0.0, 0.0);
    for entry in entries {
        let operations = Vec::from_iter(entry.as_ref().slices().flat_map(|(_, slice)| parse_slice(slice)));
        for arrival in operations.iter().filter(|other| matches!(other.effect, Effect::MoveIn { .. })) {
            arrival_count += 1.0;
            let has_source =
                operations.iter().any(|other| other.is_departure() && other.key() == arrival.key());
            foreign_count += f64::from(u8::from(!has_source));
        }
    }
    table.add_cell("arrivals, count", arrival_count);
    table.add_cell("arrivals from other boards, count", foreign_count);
}

fn collect_stamps(boards: &BoardMap) -> HashSet<Stamp> {
    let mut stamps = HashSet::new();
    for slot in boards.values().flat_map(|state| state.slots()).map(|slot| slot.parse()) {
        stamps.extend(slot.content.registers(BoardId::default()).map(|field| field.stamp));
        stamps.extend(slot.locations.iter().map(|key| key.stamp));
    }
    stamps
}
