//! Each request through each interface.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use ridgesync::SyncOptions;
use ridgesync::history::{DeviceChangesQuery, ItemHistoryQuery};
use ridgesync::http::types::{ConflictsQuery, ItemsQuery, SyncRequest, UpdateBoardRequest};

use super::fixture::Host;
use super::{LINK_DAY_COUNT, Request, SELECTION};

pub(super) fn call_library(Host { runtime, node, .. }: &Host, request: &Request) -> Result<()> {
    runtime.block_on(async {
        match request {
            Request::ListDevices => drop(node.list_device_statuses()?),
            Request::ListHolders { transaction, .. } => drop(node.list_holders(*transaction).await?),
            Request::ReadItemHistory { board, item } => {
                node.read_item_history(*board, create_item_query(item)).await?;
            }
            Request::ReadDeviceChanges { device, since_s } => {
                node.read_device_changes(*device, create_device_query(*since_s)).await?;
            }
            Request::ListLinks => drop(node.list_link_days(LINK_DAY_COUNT).await?),
            Request::RenameBoard { board, name } => {
                node.update_board(*board, Some(name.clone()), None, None).await?;
            }
            Request::CloseBoard { board } => drop(node.update_board(*board, None, Some(true), None).await?),
            Request::ListConflicts => drop(node.list_conflicts(create_conflicts_query()).await?),
            Request::AcceptConflict { id, .. } => drop(node.accept_conflicts(vec![*id], None).await?),
            Request::FindItems { board } => {
                ridgesync::query::list_items(&node.view(), *board, &create_items_query())?;
            }
            Request::JoinBoard { address, name } => {
                let options = SyncOptions { relay: false, ..SyncOptions::default() };
                node.sync_and_join(address, std::slice::from_ref(name), options).await?;
            }
        }
        Ok(())
    })
}

pub(super) fn send_request(Host { client, .. }: &Host, request: &Request) -> Result<()> {
    let update_board = |board, name, closed| {
        client.update_board(board, &UpdateBoardRequest { name, closed, request_id: None })
    };
    match request {
        Request::ListDevices => drop(client.list_devices(None)?),
        Request::ListHolders { transaction, .. } => drop(client.list_holders(*transaction)?),
        Request::ReadItemHistory { board, item } => {
            client.read_item_history(*board, &create_item_query(item))?;
        }
        Request::ReadDeviceChanges { device, since_s } => {
            client.read_device_changes(&format!("device-{}", device.0), &create_device_query(*since_s))?;
        }
        Request::ListLinks => drop(client.list_link_days(LINK_DAY_COUNT)?),
        Request::RenameBoard { board, name } => drop(update_board(*board, Some(name.clone()), None)?),
        Request::CloseBoard { board } => drop(update_board(*board, None, Some(true))?),
        Request::ListConflicts => drop(client.find_conflicts(&create_conflicts_query())?),
        Request::AcceptConflict { id, .. } => drop(client.accept_conflicts(&[*id], None)?),
        Request::FindItems { board } => drop(client.list_items(*board, &create_items_query())?),
        Request::JoinBoard { address, name } => {
            let (address, join) = (address.clone(), vec![name.clone()]);
            client.sync_with_options(&SyncRequest {
                address,
                join,
                relay: Some(false),
                ..Default::default()
            })?;
        }
    }
    Ok(())
}

/// Names boards as an operator would, by their names.
pub(super) fn run_command(executable: &Path, host: &Host, request: &Request) -> Result<()> {
    let get_name =
        |board: &_| host.node.view().get_board_info(*board).name.unwrap_or_else(|| board.to_string());
    let (field, value, sort) = SELECTION;
    let arguments: &[&str] = match request {
        Request::ListDevices => &["contacts"],
        Request::ListHolders { transaction, .. } => &["holders", &transaction.to_string()],
        Request::ReadItemHistory { board, item } => &["history", "item", item, "--board", &get_name(board)],
        Request::ReadDeviceChanges { device, since_s } => {
            &["history", "device", &format!("device-{}", device.0), "--since", &since_s.to_string()]
        }
        Request::ListLinks => &["links", "--days", &LINK_DAY_COUNT.to_string()],
        Request::RenameBoard { board, name } => &["board", "rename", &get_name(board), name],
        Request::CloseBoard { board } => &["board", "close", &get_name(board)],
        Request::ListConflicts => &["conflicts"],
        Request::AcceptConflict { id, board } => {
            &["conflicts", &get_name(board), "--accept", &id.to_string()]
        }
        Request::FindItems { board } => {
            &["board", "find", &get_name(board), "--where", &format!("{field}={value}"), "--sort", sort]
        }
        Request::JoinBoard { address, name } => &["sync", address, "--no-relay", "--join", name],
    };
    let mut command = Command::new(executable);
    command.args(arguments).env("RIDGESYNC_DATA_DIR", host.node.data_directory());
    read_output(command.env_remove("RIDGESYNC_API").env_remove("RIDGESYNC_TOKEN")).map(drop)
}

/// Returns the milliseconds of each request, as `test/benchmark.js` in `console_directory` measures them.
pub(super) fn time_console(console_directory: &Path, host: &Host, requests: &[Request]) -> Result<Vec<f64>> {
    let path = host.node.data_directory().with_extension("json");
    let input =
        serde_json::json!({ "url": host.client.console_url(), "selection": SELECTION, "requests": requests });
    fs::write(&path, input.to_string())?;
    let output =
        read_output(Command::new("node").arg(console_directory.join("test/benchmark.js")).arg(path))?;
    Ok(serde_json::from_slice(&output)?)
}

fn read_output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot run {:?}", command.get_program()))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

fn create_item_query(item: &str) -> ItemHistoryQuery {
    ItemHistoryQuery { id: item.to_owned(), ..ItemHistoryQuery::default() }
}

pub(super) fn create_device_query(since_s: u64) -> DeviceChangesQuery {
    DeviceChangesQuery { since_s, ..DeviceChangesQuery::default() }
}

pub(super) fn create_conflicts_query() -> ConflictsQuery {
    ConflictsQuery { include_causes: true, ..ConflictsQuery::default() }
}

fn create_items_query() -> ItemsQuery {
    let (field, value, sort) = SELECTION;
    ItemsQuery {
        filter: [(field.to_owned(), Some(value.into()))].into(),
        sort: Some(sort.to_owned()),
        include_count: true,
        ..ItemsQuery::default()
    }
}
