//! Numbers as people and spreadsheets write them.

use std::borrow::Cow;

use ridgesync::core::items::Value;
use ridgesync::text::fold_name;

/// Spreadsheets and JavaScript keep this many digits, so a longer integer is taken as an identifier.
pub const MAX_EXACT_DIGITS: usize = 15;
/// With a plus sign, this many digits are a telephone number.
const MIN_TELEPHONE_DIGITS: usize = 7;

/// The character between a number's integer part and its fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

/// How a number's text relates to its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spelling {
    /// The text is [`format_number`] of the value.
    Exact,
    /// `40.00`
    PaddedInteger,
    /// `1.10`
    TrailingZero,
    /// `.5`, or a spreadsheet's `1.25E+03`.
    Reformatted,
    /// `007`, more digits than 64 bits hold, or a possible code such as `12E-4`.
    LostDigits,
}

/// Rewrites `text` in Rust's number syntax, or returns `None` if it is not a number with this decimal mark.
///
/// Accepts thousands separators and an exponent with a sign. `4E12` has no sign, and is taken as a code.
pub fn normalize_number(text: &str, mark: DecimalMark) -> Option<String> {
    let (decimal_mark, group_mark) = match mark {
        DecimalMark::Point => ('.', ','),
        DecimalMark::Comma => (',', '.'),
    };
    let text = &*fold_width(text);
    let sign = if text.starts_with(['-', '−']) { "-" } else { "" };
    let unsigned = text.strip_prefix(['-', '−', '+']).unwrap_or(text);
    if !unsigned.starts_with(|character: char| character.is_ascii_digit() || character == decimal_mark) {
        return None;
    }
    let (mantissa, exponent) = unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
    if !exponent.is_empty() && !exponent[1..].strip_prefix(['+', '-']).is_some_and(is_digits) {
        return None;
    }
    let (integer, fraction) =
        mantissa.split_once(decimal_mark).map_or((mantissa, None), |(a, b)| (a, Some(b)));
    let mut groups = integer.split([group_mark, ' ', '\'', '’']);
    let first_group = groups.next()?;
    if !(is_digits(first_group) || integer.is_empty()) || fraction.is_some_and(|digits| !is_digits(digits)) {
        return None;
    }
    let mut number = [sign, first_group].concat();
    for group in groups {
        if first_group.len() > 3 || first_group.starts_with('0') || group.len() != 3 || !is_digits(group) {
            return None;
        }
        number.push_str(group);
    }
    if let Some(fraction) = fraction {
        number.extend([".", fraction]);
    }
    Some(number + exponent)
}

/// Whether `text` is a number with either decimal mark.
pub fn is_number(text: &str) -> bool {
    [DecimalMark::Point, DecimalMark::Comma].iter().any(|&mark| normalize_number(text, mark).is_some())
}

/// Converts the result of [`normalize_number`]: a fraction or an exponent gives a float.
///
/// Returns `None` if the number is out of range.
pub fn parse_number(number: &str) -> Option<Value> {
    if number.contains(['.', 'e', 'E']) {
        number.parse().ok().filter(|float: &f64| float.is_finite()).map(Value::Float)
    } else {
        number.parse().map(Value::Int).or_else(|_| number.parse().map(Value::UInt)).ok()
    }
}

/// Formats a number or a boolean without an exponent. A float always has a fraction.
pub fn format_number(value: &Value) -> String {
    match value {
        Value::Float(float) if float.fract() == 0.0 => format!("{float:.1}"),
        Value::Float(float) => float.to_string(),
        other => serde_json::json!(other).to_string(),
    }
}

/// Classifies the result of [`normalize_number`].
pub fn classify_spelling(number: &str) -> Spelling {
    /// The most significant digits that tell two floats apart.
    const MAX_FLOAT_DIGITS: usize = 17;
    fn split_digits(number: &str) -> (&str, &str) {
        let unsigned = number.trim_start_matches('-');
        unsigned.split_once('.').unwrap_or((unsigned, ""))
    }
    let Some(value) = parse_number(number) else { return Spelling::LostDigits };
    if let Some((mantissa, exponent)) = number.split_once(['e', 'E']) {
        let (integer, fraction) = split_digits(mantissa);
        let is_underflow = value == Value::Float(0.0) && integer != "0";
        let is_scientific =
            integer.len() == 1 && fraction.len() < MAX_FLOAT_DIGITS && exponent.len() >= "+00".len();
        return if is_scientific && !is_underflow { Spelling::Reformatted } else { Spelling::LostDigits };
    }
    let formatted = format_number(&value);
    if formatted == number {
        return Spelling::Exact;
    }
    let ((integer, fraction), (kept_integer, kept_fraction)) =
        (split_digits(number), split_digits(&formatted));
    let significant_fraction = fraction.trim_end_matches('0');
    if !integer.is_empty() && integer != kept_integer
        || significant_fraction != kept_fraction.trim_end_matches('0')
    {
        Spelling::LostDigits
    } else if significant_fraction == fraction {
        Spelling::Reformatted
    } else if significant_fraction.is_empty() {
        Spelling::PaddedInteger
    } else {
        Spelling::TrailingZero
    }
}

/// Turns a whole float into an integer, since spreadsheets write 40 as `40.00` or `4.0E+01`.
pub fn convert_whole_float(value: Value) -> Value {
    match value {
        Value::Float(float) if float.fract() == 0.0 && float.abs() < 10f64.powi(MAX_EXACT_DIGITS as i32) => {
            Value::Int(float as i64)
        }
        other => other,
    }
}

/// Whether `text` is digits that a number would not preserve: a leading zero, a long id, a telephone number
/// (`+15551234567`, `555 123 456`) or an IP address.
pub fn is_identifier(text: &str) -> bool {
    let text = fold_width(text);
    let digits = text.strip_prefix('+').unwrap_or(&text);
    if !digits.split([' ', '.']).all(is_digits) {
        return false;
    }
    let groups: Vec<_> = digits.split([' ', '.']).collect();
    let has_one_separator_kind = !(digits.contains(' ') && digits.contains('.'));
    match groups.as_slice() {
        [first, ..] if first.len() > 1 && first.starts_with('0') => true,
        [only] => {
            only.len() > MAX_EXACT_DIGITS || text.starts_with('+') && only.len() >= MIN_TELEPHONE_DIGITS
        }
        [first, _, _] => has_one_separator_kind && first.len() == 3,
        [_, _, _, _] => has_one_separator_kind,
        _ => false,
    }
}

/// Whether `text` may be a long id that a program has rounded, such as `1E+17` or `1.23457e+17`.
pub fn may_be_rounded_identifier(text: &str) -> bool {
    // Spreadsheets switch to this notation at 12 digits.
    text.split_once("E+").or_else(|| text.split_once("e+")).is_some_and(|(mantissa, exponent)| {
        let is_mantissa = match mantissa.split_once(['.', ',']) {
            Some((integer, fraction)) => is_digits(integer) && is_digits(fraction),
            None => mantissa.len() == 1 && is_digits(mantissa),
        };
        is_mantissa && is_digits(exponent) && exponent.parse().is_ok_and(|exponent: u32| exponent >= 11)
    })
}

/// Whether `text` looks like a long id that a spreadsheet has rounded, such as `1.23457E+17`.
pub fn is_rounded_identifier(text: &str) -> bool {
    may_be_rounded_identifier(text) && text.contains('E') && text.contains(['.', ','])
}

/// Other letters before a number are text, such as `ENG 51`.
const CURRENCY_CODES: [&str; 12] =
    ["AUD", "CAD", "CHF", "DKK", "EUR", "GBP", "JPY", "MXN", "NOK", "NZD", "SEK", "USD"];

/// Whether `text` is a number or a duration, with or without a currency or a unit: `($1,200)`, `CHF 5`, `3:30 h`.
pub fn is_amount(text: &str) -> bool {
    let text = fold_width(text);
    let is_digit = |character: char| character.is_ascii_digit();
    let Some((start, last)) = text.find(is_digit).zip(text.rfind(is_digit)) else { return false };
    let (prefix, number, unit) = (text[..start].trim(), &text[start..=last], &text[last + 1..]);
    (CURRENCY_CODES.contains(&prefix) || prefix.ends_with('$') || !prefix.contains(char::is_alphabetic))
        && (is_number(number) || number.split(':').all(is_digits))
        && unit.split_whitespace().count() <= 1
}

/// Replaces full-width digits and signs with their ASCII forms.
fn fold_width(text: &str) -> Cow<'_, str> {
    if !text.is_ascii() && text.contains(|character| ('０'..='９').contains(&character)) {
        fold_name(text).into()
    } else {
        text.into()
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
