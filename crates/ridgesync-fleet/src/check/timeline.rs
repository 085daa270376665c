//! Each device's records in order, merged from any number of segments.

use anyhow::{Context, Result, ensure};

use crate::history::{Record, RecordKind, Segment};
use crate::scenario::{EventKind, Scenario};

/// The history of one device. Records are decoded anew for each pass, which keeps memory small.
pub(super) struct Timeline<'a> {
    pub device: usize,
    segments: Vec<&'a Segment>,
}

impl<'a> Timeline<'a> {
    /// One timeline for each device of `scenario`.
    pub fn group_segments(scenario: &Scenario, segments: &'a [Segment]) -> Result<Vec<Self>> {
        let mut timelines: Vec<Self> =
            (0..scenario.devices.len()).map(|device| Self { device, segments: Vec::new() }).collect();
        for segment in segments {
            let timeline = timelines.get_mut(segment.device);
            timeline
                .with_context(|| format!("device index {} is out of range", segment.device))?
                .segments
                .push(segment);
        }
        for (timeline, device) in timelines.iter_mut().zip(&scenario.devices) {
            ensure!(
                !timeline.segments.is_empty(),
                "device {:?} has no history: is a shard missing?",
                device.name
            );
            timeline.segments.sort_by_key(|segment| segment.start_ms);
        }
        Ok(timelines)
    }

    /// The records, each checked against `scenario`. Stop at the first error.
    pub fn validate_records(&self, scenario: &Scenario) -> impl Iterator<Item = Result<Record>> {
        let records = self.segments.iter().flat_map(|segment| segment.records());
        records.map(|record| {
            record.and_then(|record| self.validate_indexes(scenario, &record.kind).map(|()| record))
        })
    }

    /// The records. Call it only after [`Timeline::validate_records`] has passed them all.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let records = self.segments.iter().flat_map(|segment| segment.records());
        records.map(|record| record.expect("the first pass has validated every record"))
    }

    fn validate_indexes(&self, scenario: &Scenario, kind: &RecordKind) -> Result<()> {
        let check_index = |name: &str, index: usize, count: usize| {
            ensure!(index < count, "{name} index {index} is not below {count}");
            Ok(())
        };
        let check_board = |board: &usize| check_index("board", *board, scenario.boards.len());
        match kind {
            RecordKind::Change { replaced_boards, removed_boards } => {
                replaced_boards.iter().chain(removed_boards).try_for_each(check_board)
            }
            RecordKind::Commit(commit) => {
                let kind = scenario.events.get(commit.event).map(|event| &event.kind);
                let is_own =
                    matches!(kind, Some(EventKind::Transaction { device, .. }) if *device == self.device);
                ensure!(is_own, "event {} is not a transaction of this device", commit.event);
                Ok(())
            }
            RecordKind::Join { board } | RecordKind::Leave { board } | RecordKind::Pending { board, .. } => {
                check_board(board)
            }
            RecordKind::Restart { active_boards: boards, .. } | RecordKind::EntriesDropped { boards } => {
                boards.iter().try_for_each(check_board)
            }
            RecordKind::Read { boards, .. } => boards.iter().try_for_each(|read| check_board(&read.board)),
            RecordKind::Traffic(traffic) => check_index("link", traffic.link, scenario.links.len()),
            RecordKind::CatchUp(catch_up) => check_index("link", catch_up.link, scenario.links.len()),
            RecordKind::Backup
            | RecordKind::Retention { .. }
            | RecordKind::WriteOff
            | RecordKind::EntriesDamaged
            | RecordKind::DamageRemoved
            | RecordKind::Identity(_)
            | RecordKind::Downtime { .. }
            | RecordKind::HeldBack { .. } => Ok(()),
        }
    }
}
