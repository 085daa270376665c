//! The queries and their results. These types are also the HTTP API's JSON.

use std::fmt;
use std::str::FromStr;

use ridgesync_core::items::Operation;
use ridgesync_core::{DeviceId, Dot, Stamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::schemas;
use crate::{Error, Result};

/// The changes in one page, unless `limit` is given.
pub const DEFAULT_CHANGE_COUNT: usize = 1000;

/// The largest `limit`.
pub const MAX_CHANGE_COUNT: usize = 10_000;

/// The most elements of [`HistoryChange::other_ops`].
pub const MAX_OTHER_OPERATION_COUNT: usize = 20;

/// Selects a page of the history of an item.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ItemHistoryQuery {
    /// The item's id.
    pub id: String,
    /// The most changes to return: 1,000 by default, and at most 10,000.
    pub limit: Option<usize>,
    /// The `previous` of a later page. Without it, the page has the latest changes.
    #[param(value_type = Option<String>)]
    pub before: Option<HistoryCursor>,
    /// Whether to search for lost values without a bound, which can take minutes in a large fleet.
    #[serde(default)]
    pub exact: bool,
}

/// Selects a page of the transactions of a device.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeviceChangesQuery {
    /// The earliest `changed_at_s` to return, in Unix seconds.
    #[serde(default)]
    pub since_s: u64,
    /// The most changes to return: 1,000 by default, and at most 10,000.
    pub limit: Option<usize>,
    /// The `next` of an earlier page.
    #[param(value_type = Option<String>)]
    pub after: Option<HistoryCursor>,
}

/// A page of the history of an item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ItemHistory {
    /// Oldest first. No change precedes one that its author had seen.
    pub changes: Vec<HistoryChange>,
    /// The `before` of the page with older changes, if there are any.
    #[schema(value_type = Option<String>)]
    pub previous: Option<HistoryCursor>,
    /// Whether this device is an archive that shows, and has in its log, every transaction that it knows of.
    pub is_complete: bool,
}

/// A page of the transactions of a device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeviceChanges {
    /// Oldest first.
    pub changes: Vec<HistoryChange>,
    /// The `after` of the page with later changes, if there are any.
    #[schema(value_type = Option<String>)]
    pub next: Option<HistoryCursor>,
    /// Whether this device is an archive that shows, and has in its log, every transaction that it knows of.
    pub is_complete: bool,
}

/// One transaction. Its operations are its net effect, so two additions to one counter appear as their sum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistoryChange {
    /// The transaction's id.
    #[schema(value_type = String)]
    pub transaction: Dot,
    /// Orders the transactions. It is opaque, and can exceed 2^53.
    #[schema(value_type = u64)]
    pub stamp: Stamp,
    /// The index of the device that wrote it.
    #[schema(value_type = u32)]
    pub device: DeviceId,
    /// The name of that device, if it is known here.
    pub device_name: Option<String>,
    /// When it was written, in Unix seconds.
    pub changed_at_s: u64,
    /// The operations on the item. Among a device's changes, those on all items.
    #[schema(value_type = Vec<schemas::Operation>)]
    pub ops: Vec<Operation>,
    /// Among a device's changes, each `set` of a board's own properties, whose `item` is empty: `name`, `closed`, or
    /// `accepted` and a conflict's id. Absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<schemas::Operation>)]
    pub board_ops: Vec<Operation>,
    /// The first 20 operations on other items.
    #[schema(value_type = Vec<schemas::Operation>)]
    pub other_ops: Vec<Operation>,
    /// The number of operations on other items.
    pub other_op_count: usize,
    /// The parts of `ops` that a concurrent transaction overrode. Only an item's history lists them.
    pub lost: Vec<LostOperation>,
    /// Whether `lost` may lack an element, because the search reached its bound or a gap in the log.
    pub is_loss_undetermined: bool,
}

/// A write that lost to one whose author had not seen it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostOperation {
    /// A `set` of one field, a `create` of one counter, a `move` or a `delete`.
    #[schema(value_type = schemas::Operation)]
    pub op: Operation,
    /// The transaction that overrode it.
    #[schema(value_type = String)]
    pub winner: Dot,
}

/// A position between two pages. Its text is opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HistoryCursor {
    pub(super) stamp: Stamp,
    pub(super) dot: Dot,
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}.{}", self.stamp.to_bits(), self.dot)
    }
}

impl FromStr for HistoryCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_cursor = || {
            let (stamp, dot) = text.split_once('.')?;
            Some(Self {
                stamp: Stamp::from_bits(u64::from_str_radix(stamp, 16).ok()?),
                dot: dot.parse().ok()?,
            })
        };
        parse_cursor().ok_or_else(|| {
            Error::InvalidArgument(format!("{text:.100?} is not the cursor of a page of history"))
        })
    }
}

impl From<HistoryCursor> for String {
    fn from(cursor: HistoryCursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for HistoryCursor {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl ItemHistoryQuery {
    pub(crate) fn get_limit(&self) -> Result<usize> {
        check_limit(self.limit)
    }
}

impl DeviceChangesQuery {
    pub(crate) fn get_limit(&self) -> Result<usize> {
        check_limit(self.limit)
    }
}

fn check_limit(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_CHANGE_COUNT) {
        limit @ 1..=MAX_CHANGE_COUNT => Ok(limit),
        limit => {
            Err(Error::InvalidArgument(format!("limit {limit} is not between 1 and {MAX_CHANGE_COUNT}")))
        }
    }
}
