//! Infers the type of a column from its cells, and converts the cells to values.

use anyhow::{Context, Result, bail};
use ridgesync::core::items::Value;

use super::cell::{Cell, parse_boolean};
use super::header::ColumnType;
use super::number::{
    DecimalMark, convert_whole_float, is_identifier, is_rounded_identifier, normalize_number, parse_number,
};

/// A column of a file that is being read.
pub struct Column {
    pub name: String,
    /// The type in the header.
    pub declared_type: ColumnType,
    decimal_mark: Option<DecimalMark>,
    cell_count: usize,
    number_count: usize,
    boolean_count: usize,
    has_identifier: bool,
    /// Whether a cell is a number only with a decimal point.
    needs_point: bool,
    /// Whether a cell is a number only with a decimal comma.
    needs_comma: bool,
}

impl Column {
    pub fn new(name: String, declared_type: ColumnType) -> Self {
        Self {
            name,
            declared_type,
            decimal_mark: None,
            cell_count: 0,
            number_count: 0,
            boolean_count: 0,
            has_identifier: false,
            needs_point: false,
            needs_comma: false,
        }
    }

    /// Counts `cell` towards the column's type and decimal mark.
    pub fn observe_cell(&mut self, cell: &Cell) {
        match cell {
            Cell::Empty => return,
            Cell::Literal(_) => self.has_identifier = true,
            Cell::Plain(text) => {
                let fits_point = normalize_number(text, DecimalMark::Point).is_some();
                let fits_comma = normalize_number(text, DecimalMark::Comma).is_some();
                self.needs_point |= fits_point && !fits_comma;
                self.needs_comma |= fits_comma && !fits_point;
                self.number_count += usize::from(fits_point || fits_comma);
                self.boolean_count += usize::from(parse_boolean(text).is_some());
                self.has_identifier |= is_identifier(text);
            }
        }
        self.cell_count += 1;
    }

    /// The declared type, or else the type of at least half of the cells. One identifier makes all of them text.
    pub fn resolved_type(&self) -> ColumnType {
        let is_majority = |count: usize| !self.has_identifier && count > 0 && count * 2 >= self.cell_count;
        match self.declared_type {
            ColumnType::Inferred if is_majority(self.number_count) => ColumnType::Number,
            ColumnType::Inferred if is_majority(self.boolean_count) => ColumnType::Boolean,
            ColumnType::Inferred => ColumnType::Text,
            declared_type => declared_type,
        }
    }

    /// Gives each column the decimal mark that `option`, its own cells or the other numeric columns imply.
    pub fn resolve_decimal_marks(columns: &mut [Self], option: Option<DecimalMark>) {
        let choose_mark = |needs_point, needs_comma, default| match (needs_point, needs_comma) {
            (true, false) => Some(DecimalMark::Point),
            (false, true) => Some(DecimalMark::Comma),
            (true, true) => None,
            (false, false) => default,
        };
        let is_numeric =
            |column: &&Self| matches!(column.resolved_type(), ColumnType::Number | ColumnType::Counter);
        let numeric_columns = || columns.iter().filter(is_numeric);
        let needs_point = numeric_columns().any(|column| column.needs_point);
        let file_mark = choose_mark(needs_point, numeric_columns().any(|column| column.needs_comma), None);
        for column in columns {
            column.decimal_mark = option.or(choose_mark(column.needs_point, column.needs_comma, file_mark));
        }
    }

    /// Converts `cell`. A cell that does not fit an inferred type stays text; for a declared type it is an error.
    pub fn convert_cell(&self, cell: &Cell, separator: u8) -> Result<Option<Value>> {
        let Some(text) = cell.text() else { return Ok(None) };
        let value = match self.resolved_type() {
            ColumnType::Number | ColumnType::Counter => self.convert_number(text, separator)?,
            ColumnType::Boolean => parse_boolean(text).map(Value::Bool),
            _ => None,
        };
        let value = match (self.declared_type, value) {
            (ColumnType::Number | ColumnType::Boolean, Some(value)) => value,
            (ColumnType::Number, None) => bail!("{text:?} is not a number. Correct it, or leave the cell empty"),
            (ColumnType::Boolean, None) => bail!("{text:?} is not a boolean. Write true or false"),
            (ColumnType::Counter, value) => value
                .map(convert_whole_float)
                .filter(|value| matches!(value, Value::Int(_)))
                .with_context(|| {
                    format!("{text:?} is not a whole number of at most 64 bits. Correct it, or leave the cell empty")
                })?,
            (_, value) => value.map_or_else(|| Value::Text(text.to_owned()), convert_whole_float),
        };
        Ok(Some(value))
    }

    fn convert_number(&self, text: &str, separator: u8) -> Result<Option<Value>> {
        let name = &self.name;
        if self.declared_type == ColumnType::Inferred && is_rounded_identifier(text) {
            bail!(
                "{text:?} may be a long id that a spreadsheet has rounded. Format the column as text and enter the \
                 digits again, or rename the column to \"{name}:number\""
            );
        }
        let read_number = |mark| normalize_number(text, mark).and_then(|number| parse_number(&number));
        if let Some(mark) = self.decimal_mark {
            return Ok(read_number(mark));
        }
        // A comma-separated file has decimal points, unless a cell has a comma that can be a decimal mark.
        let is_point_default =
            separator == b',' && (!text.contains(',') || self.declared_type == ColumnType::Counter);
        match (read_number(DecimalMark::Point), read_number(DecimalMark::Comma)) {
            (Some(with_point), Some(with_comma)) if with_point != with_comma && !is_point_default => bail!(
                "{text:?} is {} with a decimal point and {} with a decimal comma. Pass --decimal-mark point or \
                 --decimal-mark comma, or rename the column to \"{name}:text\"",
                serde_json::json!(with_point),
                serde_json::json!(with_comma),
            ),
            (with_point, with_comma) => Ok(with_point.or(with_comma)),
        }
    }
}
