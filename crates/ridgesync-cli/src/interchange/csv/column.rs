//! Infers the type of a column from its cells, and converts the cells to values.

use anyhow::{Context, Result, anyhow, bail};
use ridgesync::core::items::Value;

use super::cell::{Cell, parse_boolean};
use super::date::{DateOrder, normalize_date};
use super::decimal_marks::{DECIMAL_MARKS, MarkChoice, MarkEvidence};
use super::header::ColumnType;
use super::number::{
    DecimalMark, Spelling, classify_spelling, convert_whole_float, is_identifier, is_rounded_identifier,
    may_be_rounded_identifier, normalize_number, parse_number,
};
use crate::output::shorten_value;

const DATE_ORDERS: [DateOrder; 2] = [DateOrder::DayFirst, DateOrder::MonthFirst];

/// A column of a file that is being read.
pub struct Column {
    /// `None` if the header cell is blank.
    pub name: Option<String>,
    /// The type in the header.
    pub declared_type: ColumnType,
    cell_count: usize,
    boolean_count: usize,
    has_identifier: bool,
    number_count: usize,
    marks: MarkEvidence,
    /// For each of [`DECIMAL_MARKS`].
    digits: [Digits; 2],
    dates: Readings,
    decimal_mark: MarkChoice,
    date_order: Option<DateOrder>,
    /// Whether the cells are numbers that would lose digits, which makes the column text.
    keeps_digits: bool,
}

/// What a column's cells show about the choice between the two conventions of [`DATE_ORDERS`].
#[derive(Clone, Copy, Default)]
struct Readings {
    /// The cells that either convention can read.
    count: usize,
    /// For each convention, whether a cell can be read only under it.
    is_needed: [bool; 2],
    /// Whether a cell has a different value under each.
    is_ambiguous: bool,
}

/// Whether a column's numbers have digits that their values do not.
#[derive(Default)]
struct Digits {
    has_lost_digits: bool,
    has_trailing_zero: bool,
    has_padded_integer: bool,
    fraction_length: Option<usize>,
    has_unequal_fractions: bool,
}

impl Column {
    pub fn new(name: Option<String>, declared_type: ColumnType) -> Self {
        Self {
            name,
            declared_type,
            cell_count: 0,
            boolean_count: 0,
            has_identifier: false,
            number_count: 0,
            marks: MarkEvidence::default(),
            digits: Default::default(),
            dates: Readings::default(),
            decimal_mark: MarkChoice::Unknown,
            date_order: None,
            keeps_digits: false,
        }
    }

    /// Counts `cell` towards the column's type, decimal mark and date order.
    pub fn observe_cell(&mut self, cell: &Cell) {
        match cell {
            Cell::Empty => return,
            Cell::Literal(_) => self.has_identifier = true,
            Cell::Plain(text) => {
                let numbers = DECIMAL_MARKS.map(|mark| normalize_number(text, mark));
                self.number_count += usize::from(numbers.iter().any(Option::is_some));
                self.marks.observe_cell(text, &numbers);
                for (digits, number) in self.digits.iter_mut().zip(&numbers) {
                    number.iter().for_each(|number| digits.observe_number(number));
                }
                let dates = DATE_ORDERS.map(|order| normalize_date(text, order));
                self.dates.observe_readings(&dates);
                self.boolean_count += usize::from(parse_boolean(text).is_some());
                self.has_identifier |= is_identifier(text);
            }
        }
        self.cell_count += 1;
    }

    /// The declared type, or else the type of at least half of the cells. One identifier makes all of them text.
    pub fn resolved_type(&self) -> ColumnType {
        match self.declared_type {
            ColumnType::Inferred if self.has_identifier || self.keeps_digits => ColumnType::Text,
            ColumnType::Inferred if self.is_majority(self.number_count) => ColumnType::Number,
            ColumnType::Inferred if self.is_majority(self.boolean_count) => ColumnType::Boolean,
            ColumnType::Inferred => ColumnType::Text,
            declared_type => declared_type,
        }
    }

    /// Gives each column the decimal mark and date order that the options, its cells or the other columns imply.
    pub fn resolve_conventions(
        columns: &mut [Self],
        decimal_mark: Option<DecimalMark>,
        date_order: Option<DateOrder>,
        separator: u8,
    ) {
        let is_numeric =
            |column: &&Self| matches!(column.resolved_type(), ColumnType::Number | ColumnType::Counter);
        let file_marks = columns
            .iter()
            .filter(is_numeric)
            .fold(MarkEvidence::default(), |marks, column| marks.merge(column.marks));
        let file_dates =
            Readings::combine(columns.iter().filter(|column| column.has_dates()).map(|column| column.dates));
        for column in columns {
            column.decimal_mark =
                decimal_mark.map_or(column.marks.choose_mark(file_marks, separator), MarkChoice::Declared);
            column.date_order = date_order.or(column.dates.choose_convention(file_dates, DATE_ORDERS));
            let [with_point, with_comma] = column.digits.each_ref().map(Digits::are_significant);
            column.keeps_digits = column.declared_type == ColumnType::Inferred
                && column.resolved_type() == ColumnType::Number
                && match column.decimal_mark.get_mark() {
                    Some(DecimalMark::Point) => with_point,
                    Some(DecimalMark::Comma) => with_comma,
                    None if column.marks.needs_both_marks() => with_point || with_comma,
                    None => with_point && (with_comma || separator == b','),
                };
        }
    }

    /// Converts `cell`. A cell that does not fit an inferred type stays text; for a declared type it is an error.
    ///
    /// Calls `warn` if the value is spelled differently from the cell, or is text against expectation.
    pub fn convert_cell(&self, cell: &Cell, separator: u8, warn: impl FnOnce(&str)) -> Result<Option<Value>> {
        let Some(text) = cell.text() else { return Ok(None) };
        let (value, warning) = match self.resolved_type() {
            ColumnType::Number | ColumnType::Counter => self.convert_number(text, separator)?,
            ColumnType::Blob => (serde_json::from_str(text).ok().map(Value::Blob), None),
            ColumnType::Boolean => (parse_boolean(text).map(Value::Bool), None),
            _ => {
                let (text, warning) = self.convert_text(cell, text)?;
                (Some(Value::Text(text)), warning)
            }
        };
        let describe_cell = |problem| format!("{:?} is not {problem}", shorten_value(text));
        let (value, warning) = match (self.declared_type, value) {
            (ColumnType::Counter, value) => {
                let count = value.map(convert_whole_float).filter(|value| matches!(value, Value::Int(_)));
                let problem = "a whole number of at most 64 bits. Correct it, or leave the cell empty";
                (count.with_context(|| describe_cell(problem))?, warning)
            }
            (_, Some(value)) => (value, warning),
            (ColumnType::Number, None) => {
                bail!(describe_cell("a number. Correct it, or leave the cell empty"))
            }
            (ColumnType::Blob, None) => {
                bail!(describe_cell(r#"an attachment. Write {"blob":HASH,"size":N}"#))
            }
            (ColumnType::Boolean, None) => bail!(describe_cell("a boolean. Write true or false")),
            (_, None) => (Value::Text(text.to_owned()), Some("is not of its type and is stored as text")),
        };
        if self.declared_type == ColumnType::Inferred
            && matches!(cell, Cell::Plain(_))
            && may_be_rounded_identifier(text)
        {
            warn(
                "may be a long id that a program has rounded. Enter the digits again as text, or add `:number` or \
                 `:text` to the column's name",
            );
        } else if let Some(warning) = warning {
            warn(warning);
        }
        Ok(Some(value))
    }

    fn is_majority(&self, count: usize) -> bool {
        count > 0 && count * 2 >= self.cell_count
    }

    fn has_dates(&self) -> bool {
        self.declared_type == ColumnType::Inferred && self.is_majority(self.dates.count)
    }

    fn convert_text(&self, cell: &Cell, text: &str) -> Result<(String, Option<&'static str>)> {
        if matches!(cell, Cell::Plain(_)) {
            self.check_not_rounded(text)?;
        }
        if self.keeps_digits {
            let is_changed = |mark| {
                normalize_number(text, mark)
                    .is_some_and(|number| classify_spelling(&number) != Spelling::Exact)
            };
            let warning = "would lose digits as a number, so the column is stored as text. For numbers, add \
                           `:number` to the column's name";
            return Ok((text.to_owned(), DECIMAL_MARKS.into_iter().any(is_changed).then_some(warning)));
        }
        if !self.has_dates() || matches!(cell, Cell::Literal(_)) {
            return Ok((text.to_owned(), None));
        }
        let date = match self.date_order {
            Some(order) => normalize_date(text, order),
            None if self.dates.is_ambiguous => {
                let warning = "is stored as typed, because the dates do not show whether the day or the month is \
                               first. To store YYYY-MM-DD, pass --date-order day-first or --date-order month-first";
                return Ok((text.to_owned(), Some(warning)));
            }
            None => DATE_ORDERS.into_iter().find_map(|order| normalize_date(text, order)),
        };
        let warning =
            "is a date and is stored as YYYY-MM-DD. To keep it as typed, add `:text` to the column's name";
        Ok(date
            .filter(|date| date != text)
            .map_or_else(|| (text.to_owned(), None), |date| (date, Some(warning))))
    }

    fn convert_number(&self, text: &str, separator: u8) -> Result<(Option<Value>, Option<&'static str>)> {
        self.check_not_rounded(text)?;
        let reading =
            self.decimal_mark.read_number(text, separator, self.declared_type == ColumnType::Counter);
        let (number, mark_warning) = reading.map_err(|[with_point, with_comma]| {
            let [text, with_point, with_comma] = [text, &with_point, &with_comma].map(shorten_value);
            anyhow!(
                "{text:?} is {with_point} with a decimal point and {with_comma} with a decimal comma. Pass \
                 --decimal-mark point or --decimal-mark comma, or add `:text` to the column's name"
            )
        })?;
        let Some(number) = number else { return Ok((None, None)) };
        let value = parse_number(&number);
        let (value, warning) = match (self.declared_type, classify_spelling(&number)) {
            (ColumnType::Inferred, Spelling::Exact) if !text.starts_with('+') => (value, None),
            (ColumnType::Inferred, _) => {
                let warning = "is stored as a number, without its format. To keep it as typed, add `:text` to the \
                               column's name";
                (value.map(convert_whole_float), Some(warning))
            }
            (_, Spelling::LostDigits) => (value, Some("has digits that its number does not keep")),
            _ => (value, None),
        };
        Ok((value, mark_warning.or(warning)))
    }

    fn check_not_rounded(&self, text: &str) -> Result<()> {
        if self.declared_type == ColumnType::Inferred && is_rounded_identifier(text) {
            bail!(
                "{:?} may be a long id that a spreadsheet has rounded. Format the column as text and enter the \
                 digits again, or add `:text` or `:number` to the column's name",
                shorten_value(text)
            );
        }
        Ok(())
    }
}

impl Readings {
    fn observe_readings(&mut self, [first, second]: &[Option<String>; 2]) {
        self.count += usize::from(first.is_some() || second.is_some());
        self.is_needed[0] |= first.is_some() && second.is_none();
        self.is_needed[1] |= second.is_some() && first.is_none();
        self.is_ambiguous |= first.is_some() && second.is_some() && first != second;
    }

    /// Returns readings that need each convention that one of `columns` needs.
    fn combine(columns: impl Iterator<Item = Self>) -> Self {
        let is_needed = columns.fold([false; 2], |[first, second], column| {
            [first || column.is_needed[0], second || column.is_needed[1]]
        });
        Self { is_needed, ..Self::default() }
    }

    /// The only convention that these cells need or, if they need none, that the cells of `file` need.
    fn choose_convention<T>(self, file: Self, [first, second]: [T; 2]) -> Option<T> {
        match if self.is_needed == [false; 2] { file.is_needed } else { self.is_needed } {
            [true, false] => Some(first),
            [false, true] => Some(second),
            _ => None,
        }
    }
}

impl Digits {
    fn observe_number(&mut self, number: &str) {
        let spelling = classify_spelling(number);
        self.has_lost_digits |= spelling == Spelling::LostDigits;
        self.has_trailing_zero |= spelling == Spelling::TrailingZero;
        self.has_padded_integer |= spelling == Spelling::PaddedInteger;
        let length = number.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        self.has_unequal_fractions |= *self.fraction_length.get_or_insert(length) != length;
    }

    /// `1.10` may be a version or an outline number, unless the column has a fixed format such as `1.10`, `3.00`.
    fn are_significant(&self) -> bool {
        let has_fixed_format = self.has_padded_integer && !self.has_unequal_fractions;
        self.has_lost_digits || self.has_trailing_zero && !has_fixed_format
    }
}
