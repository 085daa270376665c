//! Dates as people and spreadsheets write them.

use std::ops::RangeInclusive;

use jiff::civil::Date;

/// A number outside this range is part of a code, or a year of two digits.
const YEARS: RangeInclusive<i16> = 1900..=2199;
/// Longer text is not tried as a date.
const MAX_LENGTH: usize = 48;
const UNAMBIGUOUS_FORMATS: [&str; 6] =
    ["%Y/%m/%d", "%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%b %d, %Y", "%B %d, %Y"];

/// The order of a numeric date's day and month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2027
    DayFirst,
    /// 1/31/2027
    MonthFirst,
}

/// Rewrites `text` as `YYYY-MM-DD`, or returns `None` if it is not a date in this order.
///
/// A time of day after the date is kept as it is.
pub fn normalize_date(text: &str, order: DateOrder) -> Option<String> {
    if has_iso_date(text) {
        return Some(text.to_owned());
    }
    // Most cells fail this test, which is much faster than `strptime`.
    let parts = || text.split(|character: char| !character.is_ascii_alphanumeric());
    let is_year = |part: &str| part.parse().is_ok_and(|year| YEARS.contains(&year));
    if text.len() > MAX_LENGTH || parts().nth(2).is_none() || !parts().any(is_year) {
        return None;
    }
    let time_offset = text.find(':').map_or(Some(text.len()), |colon| text[..colon].rfind([' ', 'T']))?;
    let (date_text, time) = text.split_at(time_offset);
    let numeric_formats = match order {
        DateOrder::DayFirst => ["%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y"],
        DateOrder::MonthFirst => ["%m/%d/%Y", "%m.%d.%Y", "%m-%d-%Y"],
    };
    let mut formats = UNAMBIGUOUS_FORMATS.into_iter().chain(numeric_formats);
    let date = formats.find_map(|format| {
        Date::strptime(format, date_text).ok().filter(|date| YEARS.contains(&date.year()))
    })?;
    Some(format!("{date}{time}"))
}

/// Whether an import may store `text` in another spelling.
pub fn is_respelled_date(text: &str) -> bool {
    [DateOrder::DayFirst, DateOrder::MonthFirst]
        .into_iter()
        .any(|order| normalize_date(text, order).is_some_and(|date| date != text))
}

/// Whether `text` starts with the digits and hyphens of `YYYY-MM-DD`. `2027-1-5` may be a code.
fn has_iso_date(text: &str) -> bool {
    let pattern = b"0000-00-00";
    let is_match =
        |(byte, &expected): (u8, &u8)| byte == expected || expected == b'0' && byte.is_ascii_digit();
    text.len() >= pattern.len() && text.bytes().zip(pattern).all(is_match)
}
