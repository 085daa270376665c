//! Writes the result of a query, or an update, in chunks and straight from the stored form of its rows.

use std::collections::VecDeque;

use ridgesync_core::{BoardId, Cursor};

use super::item_json::{write_json, write_key, write_text, write_values};
use super::query_types::PendingRow;
use crate::query::{QueryResult, QueryUpdate, Row};

/// A chunk ends after the first row that takes it beyond this length. Writing one takes about 0.2 ms.
const CHUNK_LENGTH: usize = 128 << 10;

/// Rows, each with its previous version if it is `changed`.
type Rows = Box<dyn Iterator<Item = (Row, Option<Row>)> + Send>;

/// Returns `result` as the response of `POST /v1/query` has it.
pub fn format_query_result(result: QueryResult, include_tags: bool) -> String {
    let chunks: Vec<_> = JsonChunks::from_result(result, include_tags).collect();
    String::from_utf8(chunks.concat()).expect("JSON is UTF-8")
}

/// The chunks of a `QueryResponse` or a `QueryEvent`.
pub(super) struct JsonChunks {
    /// The start of the next chunk.
    output: Vec<u8>,
    /// The lists that are not completely written, each with its key until that is written.
    lists: VecDeque<(Option<&'static str>, Rows)>,
    has_row: bool,
    /// What follows the lists. `None` after the last chunk.
    ending: Option<Vec<u8>>,
    include_tags: bool,
}

impl JsonChunks {
    pub fn from_result(result: QueryResult, include_tags: bool) -> Self {
        let lists = [("rows", Some(list_rows(result.rows))), ("pending", Some(list_rows(result.pending)))];
        let boards = [Some(result.joining_boards), Some(result.absent_boards)];
        Self::new(lists, boards, (result.total_count, result.cursor), include_tags)
    }

    pub fn from_update(update: QueryUpdate, include_tags: bool) -> Self {
        let changed = update.changed.into_iter().map(|changed| (changed.row, Some(changed.previous)));
        let lists = [
            ("added", Some(list_rows(update.added))),
            ("changed", Some(Box::new(changed))),
            ("removed", Some(list_rows(update.removed))),
            ("pending", update.pending.map(list_rows)),
        ];
        let boards = [update.joining_boards, update.absent_boards];
        Self::new(lists, boards, (update.total_count, update.cursor), include_tags)
    }

    /// Makes the object the data of a server-sent event.
    pub fn into_event(mut self) -> Self {
        self.output.splice(..0, *b"data: ");
        self.ending.iter_mut().for_each(|ending| ending.extend_from_slice(b"\n\n"));
        self
    }

    pub fn is_finished(&self) -> bool {
        self.ending.is_none()
    }

    fn new(
        lists: impl IntoIterator<Item = (&'static str, Option<Rows>)>,
        boards: [Option<Vec<BoardId>>; 2],
        (total_count, cursor): (usize, Cursor),
        include_tags: bool,
    ) -> Self {
        let mut ending = Vec::with_capacity(128);
        for (key, boards) in ["joining_boards", "absent_boards"].into_iter().zip(boards) {
            if let Some(boards) = boards {
                write_key(&mut ending, key.as_bytes());
                write_json(&mut ending, &boards);
            }
        }
        ending.extend_from_slice(format!(r#","total_count":{total_count},"cursor":"{cursor}"}}"#).as_bytes());
        let lists = lists.into_iter().filter_map(|(key, rows)| Some((Some(key), rows?))).collect();
        let mut output = Vec::with_capacity(1024);
        output.push(b'{');
        Self { output, lists, has_row: false, ending: Some(ending), include_tags }
    }
}

impl Iterator for JsonChunks {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let mut output = std::mem::take(&mut self.output);
        while let Some((key, rows)) = self.lists.front_mut() {
            if let Some(key) = key.take() {
                write_key(&mut output, key.as_bytes());
                output.push(b'[');
                self.has_row = false;
            }
            for (row, previous) in rows {
                if std::mem::replace(&mut self.has_row, true) {
                    output.push(b',');
                }
                write_row(&mut output, &row, previous.as_ref(), self.include_tags);
                if output.len() >= CHUNK_LENGTH {
                    self.output.reserve(CHUNK_LENGTH + 4096);
                    return Some(output);
                }
            }
            output.push(b']');
            self.lists.pop_front();
        }
        output.append(&mut self.ending.take()?);
        Some(output)
    }
}

fn list_rows(rows: Vec<Row>) -> Rows {
    Box::new(rows.into_iter().map(|row| (row, None)))
}

/// Appends a `QueryRow`, or a `PendingRow`.
fn write_row(output: &mut Vec<u8>, row: &Row, previous: Option<&Row>, include_tags: bool) {
    if row.slot().is_pending() {
        return write_json(output, &PendingRow::new(row, include_tags));
    }
    write_hexadecimal(output, br#"{"key":"#, row.key().0);
    write_hexadecimal(output, br#","board":"#, row.board().0);
    output.extend_from_slice(br#","item":"#);
    write_text(output, row.item_id().as_bytes());
    output.push(b',');
    write_values(output, row.slot());
    if include_tags {
        write_key(output, b"tags");
        write_json(output, &row.compute_tags());
    }
    if let Some(previous) = previous.filter(|previous| previous.board() != row.board()) {
        write_hexadecimal(output, br#","previous_board":"#, previous.board().0);
    }
    if let Some(previous) = previous.filter(|previous| previous.item_id() != row.item_id()) {
        write_key(output, b"previous_item");
        write_text(output, previous.item_id().as_bytes());
    }
    output.push(b'}');
}

/// Appends `prefix`, and `value` as a string of 16 digits.
fn write_hexadecimal(output: &mut Vec<u8>, prefix: &[u8], value: u64) {
    let mut text = [b'"'; 18];
    hex::encode_to_slice(value.to_be_bytes(), &mut text[1..17]).expect("8 bytes have 16 digits");
    output.extend_from_slice(prefix);
    output.extend_from_slice(&text);
}
