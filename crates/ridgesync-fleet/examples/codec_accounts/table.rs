//! The printed result: one column for each tablet, and their mean.

use std::fmt;
use std::time::Instant;

use ridgesync_core::codec::ColumnBits;

#[derive(Default)]
pub struct Table {
    columns: Vec<String>,
    /// In the order of insertion.
    rows: Vec<(String, Vec<f64>)>,
}

impl Table {
    pub fn start_column(&mut self, name: &str) {
        self.columns.push(name.to_owned());
    }

    /// Sets the figure of `row` in the current column.
    pub fn add_cell(&mut self, row: impl Into<String>, value: f64) {
        let row = row.into();
        let index = self.rows.iter().position(|(name, _)| *name == row).unwrap_or_else(|| {
            self.rows.push((row, Vec::new()));
            self.rows.len() - 1
        });
        self.rows[index].1.resize(self.columns.len() - 1, 0.0);
        self.rows[index].1.push(value);
    }

    /// Adds the row `name` with the sum of `bits` in bytes, and a row for each codec column.
    pub fn add_accounts(&mut self, name: &str, length: usize, bits: &ColumnBits) {
        self.add_cell(name, length as f64);
        bits.iter().for_each(|(column, bits)| self.add_cell(format!("  {name}: {column:?}"), bits / 8.0));
    }

    /// Runs `action`, and adds its milliseconds as `row`.
    pub fn add_time<T>(&mut self, row: &str, action: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = action();
        self.add_cell(format!("  ms to {row}"), start.elapsed().as_secs_f64() * 1e3);
        result
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:36}", "bytes, unless stated")?;
        self.columns
            .iter()
            .map(String::as_str)
            .chain(["mean"])
            .try_for_each(|name| write!(formatter, "{name:>9}"))?;
        for (name, values) in &self.rows {
            write!(formatter, "\n{name:36}")?;
            let mean = values.iter().sum::<f64>() / self.columns.len() as f64;
            let cells = (0..self.columns.len()).map(|index| values.get(index).copied().unwrap_or(0.0));
            for value in cells.chain([mean]) {
                write!(formatter, "{value:9.0$}", if value < 50.0 { 2 } else { 0 })?;
            }
        }
        Ok(())
    }
}
