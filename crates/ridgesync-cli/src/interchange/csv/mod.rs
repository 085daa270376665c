//! Boards as CSV: one row per item, one column per field or counter.

mod cell;
mod column;
mod date;
mod decimal_marks;
mod formula;
mod header;
mod number;
mod options;
mod read;
mod records;
mod rules;
mod table;
mod tags;
mod total_labels;
mod totals;
mod write;

pub use header::parse_header;
pub use number::convert_whole_float;
pub use options::CsvOptions;
pub use read::read_csv;
pub use records::split_line;
pub use write::write_csv;
