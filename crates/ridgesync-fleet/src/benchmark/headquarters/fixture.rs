//! A running archive that knows its whole fleet, and the requests to it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use ridgesync::http::ApiServer;
use ridgesync::http::client::Client;
use ridgesync::http::types::{ConflictKind, ConflictsQuery};
use ridgesync::links::LinkUsage;
use ridgesync::{Node, NodeConfig};
use ridgesync_core::items::Operation;
use ridgesync_core::{BoardId, DeviceId, View};
use tokio::runtime::Runtime;

use super::interfaces::{create_conflicts_query, create_device_query};
use super::{LINK_DAY_COUNT, Request};
use crate::benchmark::device_reports::store_reports;
use crate::benchmark::testbed::Testbed;
use crate::prepare::ARCHIVE_NAME;

/// The requests of each kind, and the new tablets, for one interface.
const SAMPLE_COUNT: usize = 10;
const NEW_TABLET_COUNT: usize = 3;
const DAY_S: u64 = 86_400;

/// A node within this process.
pub(super) struct Host {
    pub runtime: Runtime,
    pub node: Node,
    pub client: Client,
    server: ApiServer,
}

impl Host {
    fn start(data_directory: PathBuf) -> Result<Self> {
        let mut config = NodeConfig::new(data_directory);
        (config.listen_address, config.is_discovery_enabled) = ("127.0.0.1:0".parse()?, false);
        let runtime = ridgesync::build_runtime()?;
        let node = runtime.block_on(Node::start(config))?;
        let server = runtime.block_on(ApiServer::start(node.clone(), "127.0.0.1:0".parse()?))?;
        Ok(Self { client: Client::from_data_directory(node.data_directory())?, runtime, node, server })
    }

    pub fn stop(self) -> Result<()> {
        self.runtime.block_on(self.server.stop());
        Ok(self.runtime.block_on(self.node.shutdown())?)
    }
}

pub(super) struct Fixture<'a> {
    testbed: &'a Testbed,
    pub archive: Host,
    /// The archive's size.
    pub description: String,
    /// The devices with the most transactions, whose queries read the most.
    busiest_devices: Vec<DeviceId>,
    /// 48 hours before the last transaction of the busiest device.
    since_s: u64,
    /// The boards that no request has closed or joined, ascending.
    unused_boards: Vec<BoardId>,
    next_device: DeviceId,
    random: ChaCha8Rng,
}

impl<'a> Fixture<'a> {
    pub fn start(testbed: &'a Testbed) -> Result<Self> {
        let (directory, random) = (testbed.copy_data_directory(ARCHIVE_NAME)?, ChaCha8Rng::seed_from_u64(1));
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let mut replica = ridgesync::open_replica(&directory)?;
        let view = replica.view();
        let (devices, boards) = (list_busiest_devices(&view), Vec::from_iter(view.boards().keys().copied()));
        store_reports(&mut replica, devices.iter().copied(), &boards)?;
        let description = format!(
            "an archive with {} devices, {} boards and {} transactions, {} of them by the busiest device",
            devices.len(),
            boards.len(),
            view.visible_cut().count_dots(),
            view.visible_cut().select_device(devices[0]).count_dots()
        );
        ridgesync::history::update_history_index(&replica)?;
        drop((view, replica));
        write_link_days(&directory, &devices, now_s)?;

        let archive = Host::start(directory)?;
        let listed_count = archive.node.list_device_statuses()?.len();
        ensure!(
            listed_count >= devices.len(),
            "{listed_count} devices are listed, expected {}",
            devices.len()
        );
        let day_count = archive.client.list_link_days(LINK_DAY_COUNT)?.len() as u64;
        ensure!(day_count + 1 >= LINK_DAY_COUNT, "{day_count} days are listed, expected {LINK_DAY_COUNT}");
        let since_s = find_last_change_s(&archive, devices[0])?.saturating_sub(2 * DAY_S);
        let next_device = DeviceId(devices.iter().map(|device| device.0).max().unwrap_or(0) + 100);
        let busiest_devices = devices[..SAMPLE_COUNT.min(devices.len())].to_vec();
        let unused_boards = boards;
        Ok(Self {
            testbed,
            archive,
            description,
            busiest_devices,
            since_s,
            unused_boards,
            next_device,
            random,
        })
    }

    /// New requests of each kind. The items are drawn from recent edits, so often edited ones are the likeliest.
    pub fn create_requests(&mut self) -> Result<Vec<Request>> {
        let (mut requests, since_s) = (Vec::new(), self.since_s);
        let first_index = self
            .unused_boards
            .len()
            .checked_sub(SAMPLE_COUNT + 1)
            .context("the scenario has too few boards")?;
        let changed_boards = self.unused_boards.split_off(first_index + 1);
        for (device, changed_board) in self.busiest_devices.clone().into_iter().zip(changed_boards) {
            let Host { runtime, node, .. } = &self.archive;
            let changes =
                runtime.block_on(node.read_device_changes(device, create_device_query(since_s)))?.changes;
            let view = node.view();
            let is_shown = |(board, item): &(BoardId, &str)| {
                self.unused_boards.binary_search(board).is_ok()
                    && view.get_board(*board).is_ok_and(|state| state.get_item(*board, item).is_some())
            };
            let items = changes.iter().flat_map(|change| &change.ops).map(Operation::target).filter(is_shown);
            let Some(&(board, item)) = Vec::from_iter(items).choose(&mut self.random) else { continue };
            let item = item.to_owned();
            let last_change = runtime.block_on(node.find_last_change(board, item.clone()))?;
            let (transaction, _) =
                last_change.with_context(|| format!("item {item:?} has no last change"))?;
            requests.extend([
                Request::ListDevices,
                Request::ListHolders { transaction, board, item: item.clone() },
                Request::ReadItemHistory { board, item },
                Request::ReadDeviceChanges { device, since_s },
                Request::ListLinks,
                Request::RenameBoard { board: changed_board, name: format!("Renamed {changed_board}") },
                Request::CloseBoard { board: changed_board },
                Request::ListConflicts,
                self.overdraw_supply(requests.len())?,
                Request::FindItems { board },
            ]);
        }
        Ok(requests)
    }

    /// Fails unless the writes among `requests` have taken effect.
    pub fn check_effects(&self, requests: &[Request]) -> Result<()> {
        let (view, client) = (self.archive.node.view(), &self.archive.client);
        let conflicts = client.find_conflicts(&create_conflicts_query())?.conflicts;
        for request in requests {
            let has_effect = match request {
                Request::RenameBoard { board, name } => {
                    view.get_board_info(*board).name.as_ref() == Some(name)
                }
                Request::CloseBoard { board } => view.get_board_info(*board).closed,
                Request::AcceptConflict { id, .. } => conflicts.iter().all(|conflict| conflict.id != *id),
                _ => true,
            };
            ensure!(has_effect, "{:?} had no effect", request.get_label());
        }
        Ok(())
    }

    /// Calls `perform` with each of several new tablets, and its request to join a board.
    pub fn run_on_new_tablets(
        &mut self,
        mut perform: impl FnMut(&Host, Request) -> Result<()>,
    ) -> Result<()> {
        for _ in 0..NEW_TABLET_COUNT {
            let tablet = Host::start(self.testbed.enroll_tablet(self.next_device)?)?;
            self.next_device.0 += 1;
            let board = self.unused_boards.pop().context("the scenario has too few boards")?;
            let name = self.archive.node.view().get_board_info(board).name.context("a board has no name")?;
            perform(
                &tablet,
                Request::JoinBoard { address: self.archive.node.listen_address().to_string(), name },
            )?;
            tablet.node.view().get_board(board)?;
            tablet.stop()?;
        }
        Ok(())
    }

    /// Returns the request that accepts the conflict. It is on the first board, so the console's first page has it.
    fn overdraw_supply(&self, index: usize) -> Result<Request> {
        let (client, board) = (&self.archive.client, self.unused_boards[0]);
        let item = format!("0-{}-{index:04}", self.next_device.0);
        let counters = [("count".to_owned(), -1)].into();
        client
            .commit(&[Operation::Create { board, item: item.clone(), fields: [].into(), counters }], None)?;
        let conflicts =
            client.find_conflicts(&ConflictsQuery { board: Some(board), ..Default::default() })?.conflicts;
        let conflict = (conflicts.into_iter()).find(|conflict| {
            conflict.item == item && matches!(conflict.kind, ConflictKind::NegativeCount { .. })
        });
        Ok(Request::AcceptConflict { id: conflict.context("the supply is not overdrawn")?.id, board })
    }
}

/// The authors of the visible transactions, descending by their number.
fn list_busiest_devices(view: &View) -> Vec<DeviceId> {
    let mut counts: BTreeMap<DeviceId, u64> = BTreeMap::new();
    for range in view.visible_cut().ranges() {
        *counts.entry(range.writer.device()).or_default() += u64::from(range.count_dots());
    }
    let mut devices = Vec::from_iter(counts.keys().copied());
    devices.sort_by_key(|device| Reverse(counts[device]));
    devices
}

fn find_last_change_s(archive: &Host, device: DeviceId) -> Result<u64> {
    let (mut query, mut last_s) = (create_device_query(0), 0);
    loop {
        query.limit = Some(ridgesync::history::MAX_CHANGE_COUNT);
        let page = archive.runtime.block_on(archive.node.read_device_changes(device, query.clone()))?;
        last_s = page.changes.last().map_or(last_s, |change| change.changed_at_s);
        let Some(next) = page.next else { return Ok(last_s) };
        query.after = Some(next);
    }
}

/// Writes the record of an archive that each of `devices` has met on each day.
fn write_link_days(data_directory: &Path, devices: &[DeviceId], now_s: u64) -> Result<()> {
    let create_usage = |device: &DeviceId| LinkUsage {
        peer_name: format!("device-{}", device.0),
        is_uplink: true,
        bytes_sent: 100_000 + u64::from(device.0),
        bytes_received: 10_000,
    };
    let mut links: Vec<_> = devices.iter().map(create_usage).collect();
    links.sort_by(|left, right| left.peer_name.cmp(&right.peer_name));
    let (directory, content) = (data_directory.join("links"), serde_json::to_vec(&links)?);
    fs::create_dir_all(&directory)?;
    (0..LINK_DAY_COUNT)
        .try_for_each(|age| Ok(fs::write(directory.join((now_s / DAY_S - age).to_string()), &content)?))
}
