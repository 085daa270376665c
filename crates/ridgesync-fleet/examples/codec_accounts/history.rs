//! The part of a scenario's history that the measurements need, cached in a file.

use std::path::Path;

use anyhow::{Context, Result};
use ridgesync_core::codec::{decode_bulk, encode_bulk};
use ridgesync_core::items::{BoardMap, BoardState};
use ridgesync_core::{BoardId, DeviceId, DotSet, Entry};
use ridgesync_fleet::prepare::{ConnectedFleet, InitialBoards};
use ridgesync_fleet::scenario::Scenario;
use serde::{Deserialize, Serialize};

const START_WALL_S: u64 = 1_800_000_000;

/// A fleet that is always connected, between two hours.
pub struct History {
    /// The cut at the first hour.
    pub from: DotSet,
    /// The whole entries after it, ascending by stamp and dot.
    pub entries: Vec<Entry>,
    pub tablets: Vec<Tablet>,
}

pub struct Tablet {
    pub name: String,
    pub device: DeviceId,
    /// Its boards at the first hour.
    pub boards: BoardMap,
}

#[derive(Serialize, Deserialize)]
struct Cache {
    from: DotSet,
    batches: Vec<Vec<u8>>,
    tablets: Vec<CachedTablet>,
}

#[derive(Serialize, Deserialize)]
struct CachedTablet {
    name: String,
    device: DeviceId,
    boards: Vec<(BoardId, Vec<u8>)>,
}

impl History {
    /// Reads `cache_path` if it exists. Otherwise plays the scenario and writes it.
    pub fn load(
        scenario_path: &Path,
        cache_path: Option<&Path>,
        tablets: &[String],
        hours: [f64; 2],
    ) -> Result<Self> {
        let cache = match cache_path.filter(|path| path.exists()) {
            Some(path) => postcard::from_bytes(&std::fs::read(path)?)?,
            None => {
                let cache = play_scenario(&Scenario::read(scenario_path)?, tablets, hours)?;
                cache_path
                    .map(|path| anyhow::Ok(std::fs::write(path, postcard::to_stdvec(&cache)?)?))
                    .transpose()?;
                cache
            }
        };
        let mut history = Self { from: cache.from, entries: Vec::new(), tablets: Vec::new() };
        for batch in &cache.batches {
            history.entries.extend(decode_bulk(batch)?);
        }
        for CachedTablet { name, device, boards } in cache.tablets {
            let boards = boards.iter().map(|(id, bytes)| Ok((*id, BoardState::from_bytes(bytes)?)));
            history.tablets.push(Tablet { name, device, boards: boards.collect::<Result<_>>()? });
        }
        Ok(history)
    }
}

fn play_scenario(scenario: &Scenario, tablets: &[String], [from_hour, to_hour]: [f64; 2]) -> Result<Cache> {
    let initial = InitialBoards::new(scenario, START_WALL_S)?;
    let mut fleet = ConnectedFleet::new(scenario, &initial);
    let earlier = fleet.commit_until(&scenario.events, from_hour * 3600.0, &[]);
    let from = DotSet::from_prefixes(initial.entries.iter().chain(&earlier).map(|entry| entry.dot));
    let replica_sets = scenario.list_initial_boards();
    let cache_tablet = |name: &String| {
        let device =
            scenario.find_device(name).with_context(|| format!("--tablet {name} is not in the scenario"))?;
        let ids = replica_sets[device].iter().map(|&index| initial.board_ids[index]);
        let boards = ids.map(|id| (id, fleet.boards[&id].to_bytes())).collect();
        Ok(CachedTablet { name: name.clone(), device: DeviceId(device as u32), boards })
    };
    let tablets = tablets.iter().map(cache_tablet).collect::<Result<_>>()?;
    let mut entries = fleet.commit_until(&scenario.events, to_hour * 3600.0, &[]);
    entries.sort_by_key(|entry| (entry.stamp, entry.dot));
    Ok(Cache { from, batches: entries.chunks(10_000).map(encode_bulk).collect(), tablets })
}
