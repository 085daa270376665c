//! The JSON form of a scenario's lines, in which links, devices and boards go by name.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{Action, Counters, Device, Fault, Fields, Item, ItemSelector, Link, Operation, Text};

/// The largest time, duration or offset. In seconds it is 100 years, the limit of a node's clock offset.
const MAX_TIME: f64 = 36_525.0 * 86_400.0;

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Line {
    Scenario {
        name: String,
        duration_s: f64,
    },
    Link(Link),
    Device(Device),
    Board {
        name: String,
        #[serde(default)]
        holders: Vec<Text>,
        #[serde(default)]
        items: Vec<Item>,
    },
    Transaction {
        at: f64,
        device: Text,
        ops: Vec<OperationLine>,
    },
    Meeting {
        at: f64,
        duration_s: f64,
        link: Text,
        devices: Vec<Text>,
    },
    Outage {
        at: f64,
        duration_s: f64,
        link: Text,
    },
    Join {
        at: f64,
        device: Text,
        board: Text,
    },
    Leave {
        at: f64,
        device: Text,
        board: Text,
    },
    Fault(FaultLine),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OperationKind {
    Create,
    Set,
    Add,
    Move,
    #[default]
    Delete,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OperationLine {
    op: OperationKind,
    board: Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    item: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pick: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    to: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fields: Option<Fields>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counters: Option<Counters>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counter: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delta: Option<i64>,
}

impl OperationLine {
    pub fn new(operation: &Operation, get_board_name: impl Fn(usize) -> Text) -> Self {
        let mut line = Self { board: get_board_name(operation.board), ..Self::default() };
        match &operation.item {
            ItemSelector::Id(id) => line.item = Some(id.clone()),
            ItemSelector::Pick(pick) => line.pick = Some(*pick),
        }
        match operation.action.clone() {
            Action::Create { fields, counters } => {
                let counters = (!counters.is_empty()).then_some(counters);
                Self { op: OperationKind::Create, fields: Some(fields), counters, ..line }
            }
            Action::Set { fields } => Self { op: OperationKind::Set, fields: Some(fields), ..line },
            Action::Add { counter, delta } => {
                Self { op: OperationKind::Add, counter: Some(counter), delta: Some(delta), ..line }
            }
            Action::Move { to } => Self { op: OperationKind::Move, to: Some(get_board_name(to)), ..line },
            Action::Delete => Self { op: OperationKind::Delete, ..line },
        }
    }

    pub fn resolve(mut self, find_board: impl Fn(&str) -> Result<usize>) -> Result<Operation> {
        let action = match self.op {
            OperationKind::Create => Action::Create {
                fields: self.fields.take().unwrap_or_default(),
                counters: self.counters.take().unwrap_or_default(),
            },
            OperationKind::Set => Action::Set { fields: self.fields.take().context("set needs fields")? },
            OperationKind::Add => Action::Add {
                counter: self.counter.take().context("add needs counter")?,
                delta: self.delta.take().context("add needs delta")?,
            },
            OperationKind::Move => {
                Action::Move { to: find_board(&self.to.take().context("move needs to")?)? }
            }
            OperationKind::Delete => Action::Delete,
        };
        let remaining = [
            ("to", self.to.is_some()),
            ("fields", self.fields.is_some()),
            ("counters", self.counters.is_some()),
            ("counter", self.counter.is_some()),
            ("delta", self.delta.is_some()),
        ];
        if let Some((name, _)) = remaining.iter().find(|(_, is_present)| *is_present) {
            bail!("{name} is not a parameter of {}", format!("{:?}", self.op).to_lowercase());
        }
        let item = match (self.item, self.pick) {
            (Some(id), None) => ItemSelector::Id(id),
            (None, Some(pick)) => ItemSelector::Pick(pick),
            _ => bail!("an operation needs exactly one of item and pick"),
        };
        Ok(Operation { board: find_board(&self.board)?, item, action })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FaultKind {
    Kill,
    Pause,
    Backup,
    Restore,
    Wipe,
    Destroy,
    ClockSkew,
    WriteOff,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FaultLine {
    pub at: f64,
    pub device: Text,
    kind: FaultKind,
    #[serde(skip_serializing_if = "Option::is_none")]
    duration_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    offset_s: Option<f64>,
}

impl FaultLine {
    pub fn new(at: f64, device: Text, fault: Fault) -> Self {
        let (kind, duration_s, offset_s) = match fault {
            Fault::Kill { duration_s } => (FaultKind::Kill, Some(duration_s), None),
            Fault::Pause { duration_s } => (FaultKind::Pause, Some(duration_s), None),
            Fault::Backup => (FaultKind::Backup, None, None),
            Fault::Restore => (FaultKind::Restore, None, None),
            Fault::Wipe => (FaultKind::Wipe, None, None),
            Fault::WriteOff => (FaultKind::WriteOff, None, None),
            Fault::Destroy => (FaultKind::Destroy, None, None),
            Fault::ClockSkew { offset_s } => (FaultKind::ClockSkew, None, Some(offset_s)),
        };
        Self { at, device, kind, duration_s, offset_s }
    }

    pub fn resolve(&self) -> Result<Fault> {
        let duration_s = check_time("duration_s", self.duration_s.unwrap_or(0.0))?;
        Ok(match self.kind {
            FaultKind::Kill => Fault::Kill { duration_s },
            FaultKind::Pause => Fault::Pause { duration_s },
            FaultKind::Backup => Fault::Backup,
            FaultKind::Restore => Fault::Restore,
            FaultKind::Wipe => Fault::Wipe,
            FaultKind::WriteOff => Fault::WriteOff,
            FaultKind::Destroy => Fault::Destroy,
            FaultKind::ClockSkew => {
                let offset_s = self.offset_s.context("clock_skew needs offset_s")?;
                check_time("the magnitude of offset_s", offset_s.abs())?;
                Fault::ClockSkew { offset_s }
            }
        })
    }
}

pub(super) fn check_time(parameter: &str, value: f64) -> Result<f64> {
    ensure!(value >= 0.0, "{parameter} {value} is negative");
    ensure!(value <= MAX_TIME, "{parameter} {value:?} exceeds the limit {MAX_TIME}");
    Ok(value)
}
