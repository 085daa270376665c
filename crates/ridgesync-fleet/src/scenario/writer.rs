//! Writes a scenario as JSON Lines.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;

use super::line::{FaultLine, Line, OperationLine};
use super::{Board, Event, EventKind, Scenario, Text};

/// Lines are formatted in parallel, in batches of this many.
const BATCH_LINE_COUNT: usize = 4096;

impl Scenario {
    /// Writes the scenario to `path`, compressed if the name ends in `.zst`.
    pub fn write(&self, path: &Path) -> Result<()> {
        let write_file = || {
            let file = File::create(path)?;
            if path.extension().is_none_or(|extension| extension != "zst") {
                return self.write_lines(file);
            }
            let mut encoder = zstd::Encoder::new(file, 3)?;
            encoder.include_checksum(true)?;
            self.write_lines(&mut encoder)?;
            encoder.finish().map(drop)
        };
        write_file().with_context(|| format!("cannot write scenario {}", path.display()))
    }

    /// Writes uncompressed JSON Lines.
    pub fn write_lines(&self, output: impl Write) -> io::Result<()> {
        let output = &mut BufWriter::with_capacity(1 << 20, output);
        write_batches(output, &[self], |_| Line::Scenario {
            name: self.name.clone(),
            duration_s: self.duration_s,
        })?;
        write_batches(output, &self.links, |link| Line::Link(link.clone()))?;
        write_batches(output, &self.devices, |device| Line::Device(device.clone()))?;
        write_batches(output, &self.boards, |board| self.format_board(board))?;
        write_batches(output, &self.events, |event| self.format_event(event))?;
        output.flush()
    }

    fn format_board(&self, board: &Board) -> Line {
        let holders = board.holders.iter().map(|&device| self.devices[device].name.as_str().into()).collect();
        Line::Board { name: board.name.clone(), holders, items: board.items.clone() }
    }

    fn format_event(&self, event: &Event) -> Line {
        let at = event.at;
        let get_device = |index: usize| Text::new(&self.devices[index].name);
        let get_board = |index: usize| Text::new(&self.boards[index].name);
        let get_link = |index: usize| Text::new(&self.links[index].name);
        match event.kind {
            EventKind::Transaction { device, ref operations } => {
                let ops =
                    operations.iter().map(|operation| OperationLine::new(operation, get_board)).collect();
                Line::Transaction { at, device: get_device(device), ops }
            }
            EventKind::Meeting { duration_s, link, ref devices } => {
                let devices = devices.iter().copied().map(get_device).collect();
                Line::Meeting { at, duration_s, link: get_link(link), devices }
            }
            EventKind::Outage { duration_s, link } => Line::Outage { at, duration_s, link: get_link(link) },
            EventKind::Join { device, board } => {
                Line::Join { at, device: get_device(device), board: get_board(board) }
            }
            EventKind::Leave { device, board } => {
                Line::Leave { at, device: get_device(device), board: get_board(board) }
            }
            EventKind::Fault { device, fault } => Line::Fault(FaultLine::new(at, get_device(device), fault)),
        }
    }
}

fn write_batches<Element: Sync>(
    output: &mut impl Write,
    elements: &[Element],
    format_line: impl Fn(&Element) -> Line + Sync,
) -> io::Result<()> {
    for batch in elements.chunks(BATCH_LINE_COUNT) {
        let lines: Vec<_> =
            batch.par_iter().map(|element| serde_json::to_string(&format_line(element))).collect();
        lines.into_iter().try_for_each(|line| writeln!(output, "{}", line?))?;
    }
    Ok(())
}
