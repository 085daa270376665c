//! The command-line options that settle what a CSV file leaves open.

use std::num::NonZeroUsize;

use super::date::DateOrder;
use super::number::DecimalMark;
use super::tags::TagsAction;
use super::totals::TotalsAction;

/// How to read a CSV file.
#[derive(clap::Args)]
#[command(next_help_heading = "CSV options")]
pub struct CsvOptions {
    /// The column that holds the item ids, if it is not named `item`
    #[arg(long, value_name = "COLUMN")]
    pub(super) item_column: Option<String>,
    /// The column that holds the board names, if it is not named `board`
    #[arg(long, value_name = "COLUMN")]
    pub(super) board_column: Option<String>,
    /// The column that holds the count of supplies, if it is not named `count`
    #[arg(long, value_name = "COLUMN")]
    pub(super) count_column: Option<String>,
    /// The line of the header, from 1, for a file in which several lines can be the header
    #[arg(long, value_name = "LINE")]
    pub(super) header_line: Option<NonZeroUsize>,
    /// What to do with rows that look like totals, for a file in which they can also be items
    #[arg(long, value_name = "ACTION")]
    pub(super) totals: Option<TotalsAction>,
    /// What to do with a row of hashtags below the header, for a file in which it can also be an item
    #[arg(long, value_name = "ACTION")]
    pub(super) tags: Option<TagsAction>,
    /// The decimal mark, for a file whose numbers do not show it
    #[arg(long, value_name = "MARK")]
    pub(super) decimal_mark: Option<DecimalMark>,
    /// The order of day and month, for a file whose dates do not show it
    #[arg(long, value_name = "ORDER")]
    pub(super) date_order: Option<DateOrder>,
    /// Whether the file starts as every export does, with a byte order mark and the column `board`.
    #[arg(skip)]
    pub may_be_export: bool,
}
