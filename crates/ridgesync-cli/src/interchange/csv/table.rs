//! Finds the header of a file, and with it the separator and the columns.

use anyhow::{Context, Result, bail, ensure};
use ridgesync::text::fold_name;

use super::column::Column;
use super::header::{ColumnType, parse_header};
use super::number::is_number;
use super::options::CsvOptions;
use super::records::{Record, Records, TooManyCells, split_line};
use crate::fields::DEFAULT_COUNTER;
use crate::output::shorten_value;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must be among this many first lines.
const MAX_HEADER_LINE: usize = 50;
/// A longer header cell is not tried as the name of the item column.
const MAX_ITEM_HEADER_LENGTH: usize = 1024;
/// The keys of a report's settings whose value is a column name, as [`parse_header`] returns them.
const SETTING_KEYS: [&str; 7] =
    ["sort_by", "sorted_by", "order_by", "group_by", "grouped_by", "filter_by", "filtered_by"];

/// A header and the records below it.
pub struct Table<'a> {
    pub header: Record<'a>,
    pub separator: u8,
    pub columns: Vec<Column>,
    /// The number of columns up to the last that has a name.
    pub named_length: usize,
    /// The records after the header.
    pub records: Records<'a>,
}

/// Finds the first line that has an item column under one of the separators, and is no title or setting. Fails if a later
/// line can start the table as well. Also returns a row within the table that names an item column.
pub fn find_table<'a>(text: &'a str, options: &CsvOptions) -> Result<(Table<'a>, Option<Record<'a>>)> {
    let lines = options.header_line.map_or(1..=MAX_HEADER_LINE, |line| line.get()..=line.get());
    let (mut rest, mut follows_blank_line) = (text, false);
    let (mut candidate, mut header_like_row, mut limit_error) = (None::<Table>, None, None);
    for line in 1..=*lines.end() {
        // A line that is prepended to a file leaves the byte order mark before the header.
        rest = rest.trim_start_matches('\u{feff}');
        for separator in SEPARATORS.into_iter().filter(|_| lines.contains(&line)) {
            let table = match Table::read_header(rest, line, separator, options) {
                Ok(Some(table)) => table,
                Ok(None) => continue,
                Err(error) => {
                    // Any other error may come from a title, or from a separator that is not the file's.
                    limit_error = limit_error.or(error.downcast::<TooManyCells>().ok());
                    continue;
                }
            };
            match &candidate {
                Some(first) if !first.is_preamble_of(&table) => {
                    if first.may_be_preamble_of(&table) {
                        ensure!(
                            !follows_blank_line && first.has_row_like(&table),
                            "the header can be line {}, {:?}, or line {line}, {:?}. Pass --header-line {0} or \
                             --header-line {line}",
                            first.header.line,
                            first.format_record(&first.header),
                            table.format_record(&table.header),
                        );
                        header_like_row.get_or_insert(table.header);
                    }
                }
                _ if table.count_roles() > 1 && !table.starts_with_field() => return Ok((table, None)),
                _ => (candidate, header_like_row) = (Some(table), None),
            }
        }
        let line_text;
        (line_text, rest) = split_line(rest);
        follows_blank_line = line_text
            .bytes()
            .all(|byte| byte.is_ascii_whitespace() || byte == b'"' || SEPARATORS.contains(&byte));
        if rest.is_empty() {
            break;
        }
    }
    let item_column = options.item_column.as_deref().unwrap_or("item");
    let limit_error = limit_error.map(|error| format!("{error}, and ")).unwrap_or_default();
    if let (None, Some(line)) = (&candidate, options.header_line) {
        bail!("{limit_error}--header-line {line} has no column named {item_column:?}");
    }
    candidate.map(|table| (table, header_like_row)).with_context(|| {
        format!(
            "{limit_error}no header with a column named {item_column:?} is in the first {MAX_HEADER_LINE} lines; the \
             file starts with {:?}. Give each row an id in such a column, or name the column of ids with --item-column",
            shorten_value(split_line(text.trim_start()).0),
        )
    })
}

fn create_column(header_cell: &str, options: &CsvOptions) -> Column {
    let (name, mut column_type) = parse_header(header_cell);
    for (option, role) in
        [(&options.item_column, ColumnType::Item), (&options.board_column, ColumnType::Board)]
    {
        match option {
            Some(option) if is_named(option, name.as_deref()) => column_type = role,
            Some(_) if column_type == role => column_type = ColumnType::Inferred,
            _ => {}
        }
    }
    if options.count_column.as_ref().is_some_and(|option| is_named(option, name.as_deref())) {
        return Column::new(Some(DEFAULT_COUNTER.to_owned()), ColumnType::Counter);
    }
    Column::new(name, column_type)
}

/// Whether the value of a command-line option refers to the column `name`.
fn is_named(option: &str, name: Option<&str>) -> bool {
    parse_header(option).0.zip(name).is_some_and(|(option, name)| fold_name(&option) == fold_name(name))
}

/// The trimmed cells of `record`. A byte order mark before the first has kept its quotes from being removed.
fn list_header_cells<'a>(record: &'a Record) -> impl Iterator<Item = &'a str> {
    record.cells.iter().enumerate().map(|(index, cell)| match cell.strip_prefix('\u{feff}') {
        Some(name) if index == 0 => name.trim_matches(['\u{feff}', '"']).trim(),
        _ => cell.trim(),
    })
}

impl<'a> Table<'a> {
    /// Reads the first record of `text`, which is on `line`, as a header if it names an item column.
    fn read_header(text: &'a str, line: usize, separator: u8, options: &CsvOptions) -> Result<Option<Self>> {
        let mut records = Records::new(text, line, separator);
        let header = records.read_record()?;
        let is_item_column = |cell: &str| {
            (1..=MAX_ITEM_HEADER_LENGTH).contains(&cell.len())
                && create_column(cell, options).declared_type == ColumnType::Item
        };
        if !header.cells.iter().any(|cell| is_item_column(cell)) {
            return Ok(None);
        }
        let columns: Vec<_> = header.cells.iter().map(|cell| create_column(cell, options)).collect();
        let named_length =
            columns.iter().rposition(|column| column.name.is_some()).map_or(0, |index| index + 1);
        Ok(Some(Self { header, separator, columns, named_length, records }))
    }

    fn list_named_columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(|column| column.name.is_some())
    }

    fn count_names(&self) -> usize {
        self.list_named_columns().count()
    }

    /// Whether the header's first name has no role or type, as the key in `Sorted by,Item` has none.
    fn starts_with_field(&self) -> bool {
        self.list_named_columns().next().is_some_and(|column| column.declared_type == ColumnType::Inferred)
    }

    /// The number of columns whose name gives a role or a type.
    fn count_roles(&self) -> usize {
        self.list_named_columns().filter(|column| column.declared_type != ColumnType::Inferred).count()
    }

    fn is_first_row(&self, line: usize) -> bool {
        self.records.clone().next().and_then(Result::ok).is_some_and(|record| record.line == line)
    }

    /// Whether `later` starts on a later line with another header of several names, and has rows. Names that are numbers,
    /// such as years, must follow the item column.
    fn may_be_preamble_of(&self, later: &Table) -> bool {
        later.header.line > self.header.line
            && later.count_names() > 1
            && !self.is_repeated_header(&later.header)
            && !(later.starts_with_field() && list_header_cells(&later.header).any(is_number))
            && later.records.clone().next().is_some()
    }

    /// Whether the header of `later` is among this table's rows, after the first, and has their form. A name in
    /// parentheses is the value of a pivot table's filter, so a header with one has no certain rows.
    fn has_row_like(&self, later: &Table) -> bool {
        !self.is_first_row(later.header.line)
            && !list_header_cells(&self.header).any(|cell| cell.starts_with('(') && cell.ends_with(')'))
            && later.separator == self.separator
            && later.named_length <= self.named_length
            && later.count_roles() == 1
    }

    /// Whether this header is a title or a setting above the header of `later`.
    fn is_preamble_of(&self, later: &Table) -> bool {
        let names = Vec::from_iter(self.columns.iter().filter_map(|column| column.name.as_deref()));
        let [key, _] = names[..] else {
            // A title can be the word "Item", so a header with more names takes precedence.
            return names.len() == 1 && later.count_names() > 1;
        };
        let is_setting = |key: &str| key.ends_with(':') || SETTING_KEYS.contains(&key);
        if is_setting(key) {
            // Any other record with a second cell may be an item.
            let records = self.records.clone().map_while(Result::ok);
            let has_item = records.take_while(|record| record.line < later.header.line).any(|record| {
                let mut cells = list_header_cells(&record).filter(|cell| !cell.is_empty());
                let is_key = |cell: &str| {
                    cell.contains(':') || parse_header(cell).0.as_deref().is_some_and(is_setting)
                };
                !cells.next().is_some_and(is_key) && cells.next().is_some()
            });
            let may_be_column = key.ends_with(':')
                && (later.count_names() <= names.len()
                    || later.columns.iter().any(|column| column.name.as_deref() == Some(key)));
            return later.header.line > self.header.line
                && !self.is_repeated_header(&later.header)
                && !(has_item && may_be_column);
        }
        // Any other key may be a field's name, so a record between the two lines may be an item.
        self.may_be_preamble_of(later)
            && self.separator == later.separator
            && self.is_first_row(later.header.line)
            && (later.count_roles() > 1 || later.count_names() > names.len() && self.starts_with_field())
    }

    /// Concatenated files repeat the header, with its byte order mark.
    pub fn is_repeated_header(&self, record: &Record) -> bool {
        list_header_cells(record).eq(list_header_cells(&self.header))
    }

    /// Whether `record` has the header's names of the item and board columns. A single name must be in its own column.
    pub fn is_other_header(&self, record: &Record, are_equal: fn(&str, &str) -> bool) -> bool {
        let list_cells = || list_header_cells(record);
        let list_names = || {
            let columns = self.columns.iter().zip(&self.header.cells).enumerate();
            columns
                .filter(|(_, (column, _))| {
                    matches!(column.declared_type, ColumnType::Board | ColumnType::Item)
                })
                .map(|(index, (_, name))| (index, name.trim()))
        };
        list_names().all(|(index, name)| list_cells().nth(index).is_some_and(|cell| are_equal(cell, name)))
            || (list_names().count() > 1
                && list_names().all(|(_, name)| list_cells().any(|cell| are_equal(cell, name))))
    }

    pub fn format_record(&self, record: &Record) -> String {
        shorten_value(&record.cells.join(&char::from(self.separator).to_string())).into_owned()
    }
}
