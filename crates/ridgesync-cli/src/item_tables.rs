//! Items and pending tasks as text.

use std::collections::{BTreeMap, BTreeSet};

use ridgesync::http::types::{PendingTask, Value};

use crate::directory::Directory;
use crate::fields::format_value;
use crate::output::{format_list, format_table};

type Fields = BTreeMap<String, Value>;
type Counters = BTreeMap<String, i64>;

/// The columns `headings`, and one per counter and field that any of `items` has, with `title` and `name` first among the fields.
pub fn format_items<const N: usize>(
    headings: [&str; N],
    items: &[([String; N], &Fields, &Counters)],
) -> String {
    let counter_names: BTreeSet<_> = items.iter().flat_map(|(_, _, counters)| counters.keys()).collect();
    let field_names: BTreeSet<_> = items.iter().flat_map(|(_, fields, _)| fields.keys()).collect();
    let mut field_names = Vec::from_iter(field_names);
    field_names.sort_by_key(|name| !matches!(name.as_str(), "title" | "name"));
    let names = counter_names.iter().chain(&field_names).map(|name| name.as_str());
    let header: Vec<_> = headings.into_iter().chain(names).map(str::to_owned).collect();
    let rows = items.iter().map(|(cells, fields, counters)| {
        let counts = counter_names.iter().map(|&name| counters.get(name).map(i64::to_string));
        let values = field_names.iter().map(|&name| fields.get(name).map(format_value));
        cells.iter().cloned().chain(counts.chain(values).map(Option::unwrap_or_default)).collect()
    });
    format_table([header].into_iter().chain(rows))
}

/// A table of `tasks` with their known fields, unless there are none.
pub fn format_pending_tasks(directory: &Directory, tasks: &BTreeMap<String, PendingTask>) -> Option<String> {
    let rows = tasks.iter().map(|(id, task)| {
        let sources: Vec<_> = task.waiting_for.iter().map(|&board| directory.get_name(board)).collect();
        let missing = if task.missing_fields.is_empty() {
            "its board".to_owned()
        } else {
            task.missing_fields.join(", ")
        };
        let source = if sources.is_empty() { "an archive".to_owned() } else { sources.join(", ") };
        [id.clone(), missing, source, format_values(&task.fields, &task.counters)]
    });
    (!tasks.is_empty()).then(|| format_list(["PENDING TASK", "WAITS FOR", "FROM", "KNOWN FIELDS"], rows, ""))
}

/// `NAME=VALUE` for each counter and field. Control characters are not escaped.
pub fn format_values(fields: &Fields, counters: &Counters) -> String {
    let counts = counters.iter().map(|(name, count)| format!("{name}={count}"));
    let values = fields.iter().map(|(name, value)| format!("{name}={}", format_value(value)));
    counts.chain(values).collect::<Vec<_>>().join(", ")
}
