//! Tables, JSON and progress bars.

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::Result;
use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use ridgesync::core::ArchiveTime;
use serde::Serialize;
use tabwriter::TabWriter;

/// The reader of standard output has gone, which ends the command without an error.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct ClosedPipe;

/// The output format of a command.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON instead of text
    #[arg(long = "json", global = true, env = "RIDGESYNC_JSON", value_parser = clap::builder::FalseyValueParser::new())]
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else the result of `format_text`.
    pub fn print(self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<()> {
        print_line(&if self.is_json { serde_json::to_string(value)? } else { format_text() })
    }
}

/// Prints `text` and a line end. The caller has escaped any text from users.
pub fn print_line(text: &str) -> Result<()> {
    write_stdout(|output| writeln!(output, "{text}"))
}

/// Runs `write` on buffered standard output, and flushes it.
pub fn write_stdout(write: impl FnOnce(&mut BufWriter<io::StdoutLock>) -> io::Result<()>) -> Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    write(&mut output).and_then(|()| output.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedPipe.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    })
}

/// Prints a warning to standard error.
pub fn print_warning(message: &str) {
    let _ = writeln!(io::stderr(), "warning: {}", escape_controls(message));
}

/// Prints a line to standard error, for a command whose standard output is data.
pub fn print_note(message: &str) {
    let _ = writeln!(io::stderr(), "{}", escape_controls(message));
}

/// Shortens a value from the input for use in a message.
pub fn shorten_value(text: &str) -> Cow<'_, str> {
    elide_middle(text, 120)
}

/// Formats `error` and its causes on one line. A cause from a library or the node may quote a whole input, and is
/// shortened.
pub fn format_error(error: &anyhow::Error) -> String {
    let causes: Vec<_> =
        error.chain().map(|cause| elide_middle(&cause.to_string(), 1600).into_owned()).collect();
    escape_controls(&causes.join(": "))
}

/// Keeps about `max_length` bytes from both ends of `text`.
fn elide_middle(text: &str, max_length: usize) -> Cow<'_, str> {
    if text.len() <= max_length {
        return text.into();
    }
    let start = text.floor_char_boundary(max_length / 2);
    let end = text.ceil_char_boundary(text.len() - max_length / 2);
    format!("{}...({} bytes)...{}", &text[..start], end - start, &text[end..]).into()
}

/// Replaces the characters that could move a terminal's cursor or reorder its text with escape sequences.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Aligns `rows` in columns, with their control characters escaped. There is no final line end.
pub fn format_table<R>(rows: impl IntoIterator<Item = R>) -> String
where
    R: IntoIterator<Item: AsRef<str>>,
{
    let mut writer = TabWriter::new(Vec::new());
    for row in rows {
        let cells: Vec<_> = row.into_iter().map(|cell| escape_controls(cell.as_ref())).collect();
        writeln!(writer, "{}", cells.join("\t")).expect("writing to a Vec succeeds");
    }
    let table = writer.into_inner().expect("writing to a Vec succeeds");
    String::from_utf8_lossy(&table).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}

/// Formats `rows` below `header`, or returns `empty_text` if there are none.
pub fn format_list<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
    empty_text: &str,
) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    if rows.len() == 1 { empty_text.to_owned() } else { format_table(rows) }
}

/// Formats `count` and `noun`, in the plural unless `count` is 1.
pub fn format_count(count: impl ToString, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Formats Unix seconds in UTC.
pub fn format_time(time_s: u64) -> String {
    match i64::try_from(time_s).ok().and_then(|time_s| jiff::Timestamp::from_second(time_s).ok()) {
        Some(time) => time.strftime("%F %T UTC").to_string(),
        None => format!("Unix time {time_s}"),
    }
}

/// Says how long before `now_s` the Unix time `time_s` was.
pub fn format_age(now_s: u64, time_s: u64) -> String {
    match now_s.saturating_sub(time_s) {
        0 if ArchiveTime::is_future_time(time_s, now_s) => "at an unknown time".to_owned(),
        0 => "just now".to_owned(),
        age_s => format!("{} ago", HumanDuration(Duration::from_secs(age_s))),
    }
}

/// Creates a bar on standard error, which is drawn only on a terminal and erased when dropped.
pub fn create_progress_bar(message: &'static str, length: Option<u64>) -> ProgressBar {
    let bar = ProgressBar::no_length().with_finish(ProgressFinish::AndClear);
    set_progress_length(&bar, length);
    bar.with_message(message)
}

/// Sets the bar's length. With `None`, it is drawn as a spinner.
pub fn set_progress_length(bar: &ProgressBar, length: Option<u64>) {
    let template = match length {
        Some(_) => "{elapsed:>3} {bar:24} {percent:>3}% {wide_msg}",
        None => "{elapsed:>3} {spinner} {wide_msg}",
    };
    bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    bar.set_length(length.unwrap_or_default());
}

/// Names a device's role.
pub fn format_role(is_archive: bool) -> &'static str {
    if is_archive { "archive" } else { "tablet" }
}
