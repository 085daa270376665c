//! Tables of measured figures.

use std::fmt;

/// Labelled rows of numbers. It prints as a Markdown table.
#[derive(Clone, Debug)]
pub struct Table {
    title: String,
    column_names: Vec<&'static str>,
    rows: Vec<(String, Vec<f64>)>,
    notes: Vec<String>,
}

impl Table {
    /// A table without rows.
    pub fn new(title: impl Into<String>) -> Self {
        Self { title: title.into(), column_names: Vec::new(), rows: Vec::new(), notes: Vec::new() }
    }

    /// Appends a row of `(column name, value)`. All rows have the same columns.
    pub fn add_row(&mut self, label: &str, cells: &[(&'static str, f64)]) {
        self.column_names = cells.iter().map(|(name, _)| *name).collect();
        self.rows.push((label.to_owned(), cells.iter().map(|(_, value)| *value).collect()));
    }

    /// Appends a line below the rows.
    pub fn add_note(&mut self, note: String) {
        self.notes.push(note);
    }

    /// Appends a row with five quantiles of `values`.
    pub fn add_quantile_row(&mut self, label: &str, values: Vec<f64>) {
        let quantiles = [("minimum", 0.0), ("p1", 0.01), ("p50", 0.5), ("p99", 0.99), ("maximum", 1.0)];
        self.add_row(
            label,
            &quantiles.map(|(name, quantile)| (name, compute_quantile(values.clone(), quantile))),
        );
    }

    /// The value in the row `label` and the column `column_name`.
    pub fn get_value(&self, label: &str, column_name: &str) -> Option<f64> {
        let column = self.column_names.iter().position(|name| *name == column_name)?;
        self.rows.iter().find(|(row_label, _)| row_label == label).map(|(_, values)| values[column])
    }

    /// Appends each column's median and maximum.
    pub fn with_summary(mut self) -> Self {
        let summary = [("median", 0.5), ("maximum", 1.0)].map(|(label, quantile)| {
            let get_column = |column: usize| self.rows.iter().map(|(_, values)| values[column]).collect();
            let values =
                (0..self.column_names.len()).map(|column| compute_quantile(get_column(column), quantile));
            (label.to_owned(), values.collect())
        });
        self.rows.extend(summary);
        self
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let label_width = self.rows.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
        let widths: Vec<usize> = self.column_names.iter().map(|name| name.len().max(8)).collect();
        let format_line = |label: &str, cells: Vec<String>| {
            let cells = cells.iter().zip(&widths).map(|(cell, width)| format!(" {cell:>width$} |"));
            format!("| {label:label_width$} |{}", cells.collect::<String>())
        };
        writeln!(formatter, "{}\n", self.title)?;
        writeln!(
            formatter,
            "{}",
            format_line("", self.column_names.iter().map(|&name| name.into()).collect())
        )?;
        let rules = widths.iter().map(|width| "-".repeat(width - 1) + ":").collect();
        writeln!(formatter, "{}", format_line(&"-".repeat(label_width), rules))?;
        for (label, values) in &self.rows {
            writeln!(formatter, "{}", format_line(label, values.iter().map(format_number).collect()))?;
        }
        if !self.notes.is_empty() {
            writeln!(formatter)?;
        }
        self.notes.iter().try_for_each(|note| writeln!(formatter, "- {note}"))
    }
}

/// Interpolates between the two nearest of `values`. An empty list gives NaN.
pub(super) fn compute_quantile(mut values: Vec<f64>, quantile: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    let Some(last_index) = values.len().checked_sub(1) else { return f64::NAN };
    let position = last_index as f64 * quantile;
    let (lower, upper) = (values[position.floor() as usize], values[position.ceil() as usize]);
    lower + (upper - lower) * position.fract()
}

fn format_number(value: &f64) -> String {
    if value.is_nan() {
        return String::new();
    }
    let precision = match value.abs() {
        magnitude if magnitude >= 100.0 || magnitude.fract() == 0.0 => 0,
        magnitude if magnitude >= 1.0 => 2,
        _ => 3,
    };
    format!("{value:.precision$}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_prints_rows_with_their_median_and_maximum() {
        let mut table = Table::new("Title");
        table.add_row("a", &[("bytes", 1000.0), ("s", 0.25)]);
        table.add_row("b", &[("bytes", 3000.0), ("s", 2.25)]);
        let expected = "Title\n
|         |    bytes |        s |
| ------- | -------: | -------: |
| a       |     1000 |    0.250 |
| b       |     3000 |     2.25 |
| median  |     2000 |     1.25 |
| maximum |     3000 |     2.25 |\n";
        assert_eq!(table.with_summary().to_string(), expected);
    }
}
