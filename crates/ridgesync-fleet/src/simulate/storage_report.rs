//! The daily table of what each device stores.

use std::fmt::Write;

use super::host::Host;
use super::time::to_seconds;

/// The first line of the table.
pub const HEADER: &str =
    "day,device,entry_count,entry_bytes,table_bytes,board_bytes,slot_count,relay_bytes,custody_bytes\n";

/// Appends a row for `host` after a save point. `table_bytes` includes `board_bytes`.
pub fn append_row(rows: &mut String, host: &mut Host) {
    host.write_and_record(|replica, _| replica.save());
    let (view, store) = (host.replica.view(), host.replica.store());
    let Ok(status) = view.get_status(store) else { return };
    let usage = store.measure_usage();
    let board_bytes: usize = view.boards().values().map(|board| board.to_bytes().len()).sum();
    let slot_count: usize = view.boards().values().map(|board| board.slots().count()).sum();
    let name = host.environment.scenario.devices[host.index].name.replace('"', "\"\"");
    let _ = writeln!(
        rows,
        "{},\"{name}\",{},{},{},{board_bytes},{slot_count},{},{}",
        (to_seconds(host.now) / 86_400.0) as u64,
        usage.entry_count,
        usage.entry_bytes,
        usage.table_bytes,
        status.relay_bytes,
        status.custody_bytes,
    );
}
