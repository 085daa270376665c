//! Reads and validates a scenario.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::line::{Line, check_time};
use super::{Board, Event, EventKind, Fault, Item, Scenario, Text};

/// Lines are parsed in parallel, in batches of about this many bytes.
const BATCH_LENGTH: usize = 8 << 20;
/// Bounds the memory that one line takes. The longest lines declare a board with all its items.
const MAX_LINE_LENGTH: usize = 128 << 20;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

impl Scenario {
    /// Reads JSON Lines, plain or compressed with zstd. An error names the file and the line.
    pub fn read(path: &Path) -> Result<Self> {
        let read_file = || {
            let mut input = BufReader::with_capacity(1 << 20, File::open(path)?);
            if input.fill_buf()?.starts_with(&ZSTD_MAGIC) {
                Self::parse(BufReader::with_capacity(1 << 20, zstd::Decoder::with_buffer(input)?))
            } else {
                Self::parse(input)
            }
        };
        read_file().with_context(|| format!("cannot read scenario {}", path.display()))
    }

    /// Parses uncompressed JSON Lines. Blank lines and a byte order mark are ignored.
    pub fn parse(mut input: impl BufRead) -> Result<Self> {
        let mut builder = Builder::default();
        let mut lines = std::iter::from_fn(|| read_line(&mut input).transpose()).zip(1usize..).peekable();
        while lines.peek().is_some() {
            let (mut batch, mut batch_length) = (Vec::new(), 0);
            while let Some((text, number)) = lines.next_if(|_| batch_length < BATCH_LENGTH) {
                let text = text.with_context(|| format!("line {number}"))?;
                // A blank line takes memory in the batch too.
                batch_length += text.len() + size_of::<Line>();
                batch.push((text, number));
            }
            let parsed: Vec<_> = batch.par_iter().map(|(text, number)| (parse_line(text), number)).collect();
            for (line, number) in parsed {
                if let Some(line) = line {
                    line.and_then(|line| builder.add_line(line)).with_context(|| format!("line {number}"))?;
                }
            }
        }
        ensure!(builder.has_header, "the scenario is empty");
        Ok(builder.scenario)
    }
}

/// Returns the next line with its line end, or `None` at the end of `input`.
fn read_line(input: &mut impl BufRead) -> Result<Option<String>> {
    let mut bytes = Vec::new();
    input.take(MAX_LINE_LENGTH as u64 + 1).read_until(b'\n', &mut bytes)?;
    ensure!(bytes.len() <= MAX_LINE_LENGTH, "the line's length exceeds the limit of {MAX_LINE_LENGTH} bytes");
    Ok(Some(String::from_utf8(bytes)?).filter(|text| !text.is_empty()))
}

fn parse_line(text: &str) -> Option<Result<Line>> {
    let text = text.trim_start_matches('\u{feff}').trim();
    let describe = |error: serde_json::Error| anyhow!(error.to_string().replace(" at line 1 ", " at "));
    (!text.is_empty()).then(|| serde_json::from_str(text).map_err(describe))
}

/// The indexes of the links, devices or boards declared so far.
#[derive(Default)]
struct Names(HashMap<Text, usize>);

impl Names {
    fn declare(&mut self, kind: &str, name: &str) -> Result<()> {
        let index = self.0.len();
        ensure!(self.0.insert(name.into(), index).is_none(), "{kind} {name:?} is declared twice");
        Ok(())
    }

    fn find(&self, kind: &str, name: &str) -> Result<usize> {
        self.0.get(name).copied().with_context(|| format!("{kind} {name:?} is not declared"))
    }
}

#[derive(Default)]
struct Builder {
    scenario: Scenario,
    has_header: bool,
    links: Names,
    devices: Names,
    boards: Names,
    item_id_hashes: HashSet<u128>,
    devices_with_backup: HashSet<usize>,
}

impl Builder {
    fn add_line(&mut self, line: Line) -> Result<()> {
        let is_header = matches!(line, Line::Scenario { .. });
        ensure!(is_header != self.has_header, "the first line, and no other, must have type \"scenario\"");
        let is_declaration = matches!(line, Line::Link(_) | Line::Device(_) | Line::Board { .. });
        ensure!(!is_declaration || self.scenario.events.is_empty(), "a declaration follows an event");
        match line {
            Line::Scenario { name, duration_s } => {
                self.has_header = true;
                self.scenario.name = name;
                self.scenario.duration_s = check_time("duration_s", duration_s)?;
            }
            Line::Link(link) => {
                ensure!(link.bytes_per_s > 0.0, "bytes_per_s {} is not positive", link.bytes_per_s);
                check_time("rtt_ms", link.rtt_ms)?;
                self.links.declare("link", &link.name)?;
                self.scenario.links.push(link);
            }
            Line::Device(device) => {
                self.devices.declare("device", &device.name)?;
                self.scenario.devices.push(device);
            }
            Line::Board { name, holders, items } => self.add_board(name, &holders, items)?,
            Line::Transaction { at, device, ops } => {
                ensure!(!ops.is_empty(), "ops is empty");
                let mut operations = Vec::with_capacity(ops.len());
                for (index, line) in ops.into_iter().enumerate() {
                    let operation = line.resolve(|name| self.boards.find("board", name));
                    operations.push(operation.with_context(|| format!("ops[{index}]"))?);
                }
                self.add_event(
                    at,
                    EventKind::Transaction { device: self.find_device(&device)?, operations },
                )?;
            }
            Line::Meeting { at, duration_s, link, devices } => {
                ensure!(devices.len() >= 2, "devices has {} names, expected at least 2", devices.len());
                let duration_s = check_time("duration_s", duration_s)?;
                let (link, devices) = (self.links.find("link", &link)?, self.find_devices(&devices)?);
                self.add_event(at, EventKind::Meeting { duration_s, link, devices })?;
            }
            Line::Outage { at, duration_s, link } => {
                let duration_s = check_time("duration_s", duration_s)?;
                self.add_event(at, EventKind::Outage { duration_s, link: self.links.find("link", &link)? })?;
            }
            Line::Join { at, device, board } => {
                let (device, board) = (self.find_device(&device)?, self.boards.find("board", &board)?);
                self.add_event(at, EventKind::Join { device, board })?;
            }
            Line::Leave { at, device, board } => {
                let (device, board) = (self.find_device(&device)?, self.boards.find("board", &board)?);
                self.add_event(at, EventKind::Leave { device, board })?;
            }
            Line::Fault(line) => {
                let (device, fault) = (self.find_device(&line.device)?, line.resolve()?);
                if fault == Fault::Backup {
                    self.devices_with_backup.insert(device);
                }
                if fault == Fault::Restore && !self.devices_with_backup.contains(&device) {
                    bail!("restore of device {:?} has no earlier backup", line.device);
                }
                self.add_event(line.at, EventKind::Fault { device, fault })?;
            }
        }
        Ok(())
    }

    fn add_board(&mut self, name: String, holders: &[Text], items: Vec<Item>) -> Result<()> {
        self.boards.declare("board", &name)?;
        for item in &items {
            let hash = xxhash_rust::xxh3::xxh3_128(item.id.as_bytes());
            ensure!(self.item_id_hashes.insert(hash), "item {:?} is declared twice", item.id);
        }
        self.scenario.boards.push(Board { name, holders: self.find_devices(holders)?, items });
        Ok(())
    }

    fn add_event(&mut self, at: f64, kind: EventKind) -> Result<()> {
        check_time("at", at)?;
        let previous_at = self.scenario.events.last().map_or(0.0, |event| event.at);
        ensure!(at >= previous_at, "at {at} is before the previous event's {previous_at}");
        let duration_s = self.scenario.duration_s;
        ensure!(at <= duration_s, "at {at} exceeds the scenario's duration_s {duration_s}");
        self.scenario.events.push(Event { at, kind });
        Ok(())
    }

    fn find_device(&self, name: &str) -> Result<usize> {
        self.devices.find("device", name)
    }

    fn find_devices(&self, names: &[Text]) -> Result<Vec<usize>> {
        let mut seen = HashSet::default();
        let find_once = |name: &Text| {
            let device = self.find_device(name)?;
            ensure!(seen.insert(device), "device {name:?} is listed twice");
            Ok(device)
        };
        names.iter().map(find_once).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_line_is_refused() {
        let input = BufReader::new(b"\n\n".chain(std::io::repeat(b'x')));
        let message = format!("{:#}", Scenario::parse(input).map(drop).unwrap_err());
        assert_eq!(message, "line 3: the line's length exceeds the limit of 134217728 bytes");
    }
}
