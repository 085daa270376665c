//! Checks of JSON text that a parser cannot make, because it has already rounded, overwritten or allocated.

use std::collections::BTreeSet;

use crate::{Error, Result};

/// A decimal number with at most this many digits, and no exponent, survives a conversion to `f64` and back.
const EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// Refuses JSON `text` that has a number which would be read back as another: an integer beyond 64 bits, or a
/// fraction beyond the precision or range of an `f64`. Malformed text is left to the parser.
pub fn check_exact_numbers(text: &[u8]) -> Result<()> {
    let mut member_name: &[u8] = b"";
    for token in split_tokens(text) {
        match token {
            Token::Name(name) => member_name = name,
            Token::Number(number) => {
                if let Some(stored) = find_rounded_value(number) {
                    return Err(Error::InvalidArgument(format!(
                        "{:.300}: the number {number:.100} would be stored as {stored:e}; send it as a string, or as that double",
                        String::from_utf8_lossy(member_name)
                    )));
                }
            }
            Token::ObjectStart | Token::ObjectEnd | Token::OtherValue => {}
        }
    }
    Ok(())
}

/// Refuses JSON `text` in which one object has a key twice, since a map keeps only one of the values. Malformed text is left
/// to the parser.
pub fn check_unique_keys(text: &[u8]) -> Result<()> {
    let mut open_objects = Vec::new();
    for token in split_tokens(text) {
        match token {
            Token::ObjectStart => open_objects.push(BTreeSet::new()),
            Token::ObjectEnd => drop(open_objects.pop()),
            Token::Name(name) => {
                if let Some((keys, key)) =
                    open_objects.last_mut().zip(serde_json::from_slice::<String>(name).ok())
                    && let Some(key) = keys.replace(key)
                {
                    let key = format!("{key:?}");
                    return Err(Error::InvalidArgument(format!(
                        "the key {key:.300} occurs twice in one object"
                    )));
                }
            }
            Token::Number(_) | Token::OtherValue => {}
        }
    }
    Ok(())
}

/// The number of values in JSON `text`, at any depth.
pub(crate) fn count_values(text: &[u8]) -> usize {
    split_tokens(text).filter(|token| !matches!(token, Token::Name(_) | Token::ObjectEnd)).count()
}

enum Token<'a> {
    /// The name of an object's member, with its quotes.
    Name(&'a [u8]),
    Number(&'a str),
    ObjectStart,
    ObjectEnd,
    /// A string, a literal, or the start of an array.
    OtherValue,
}

fn split_tokens(mut text: &[u8]) -> impl Iterator<Item = Token<'_>> {
    std::iter::from_fn(move || {
        text = &text[text.iter().position(|byte| !b",:] \t\r\n".contains(byte))?..];
        let length = match text[0] {
            b'"' => measure_string(text),
            b'[' | b'{' | b'}' => 1,
            _ => text.iter().position(|byte| b",:]} \t\r\n\"[{".contains(byte)).unwrap_or(text.len()),
        };
        let token;
        (token, text) = text.split_at(length);
        Some(match token[0] {
            b'"' if text.trim_ascii_start().starts_with(b":") => Token::Name(token),
            b'-' | b'0'..=b'9' => str::from_utf8(token).map_or(Token::OtherValue, Token::Number),
            b'{' => Token::ObjectStart,
            b'}' => Token::ObjectEnd,
            _ => Token::OtherValue,
        })
    })
}

/// The length of the string at the start of `text`, with its quotes.
fn measure_string(text: &[u8]) -> usize {
    let mut index = 1;
    while let Some(&byte) = text.get(index) {
        index += if byte == b'\\' { 2 } else { 1 };
        if byte == b'"' {
            return index;
        }
    }
    text.len()
}

/// The `f64` that `number` is parsed to, if that is another number.
fn find_rounded_value(number: &str) -> Option<f64> {
    let is_short = number.len() <= EXACT_DIGIT_COUNT && !number.contains(['e', 'E']);
    if is_short || number.parse::<i64>().is_ok() || number.parse::<u64>().is_ok() {
        return None;
    }
    let value = number.parse::<f64>().ok().filter(|value| value.is_finite())?;
    let is_integer = !number.contains(['.', 'e', 'E']);
    if is_integer && format!("{value:.0}") != number {
        return Some(value);
    }
    let digits = list_significant_digits(number);
    if digits == list_significant_digits(&format!("{value:e}")) {
        return None;
    }
    // `printf("%.17g", 0.1)` gives 0.10000000000000001, which names the same `f64` as 0.1.
    let is_long_form = !is_integer
        && u16::try_from(digits.len()).is_ok_and(|digit_count| {
            let precision = usize::from(digit_count.saturating_sub(1)).min(1000);
            digits == list_significant_digits(&format!("{value:.precision$e}"))
        });
    (!is_long_form).then_some(value)
}

/// The digits of the mantissa of `number`, without leading and trailing zeros.
fn list_significant_digits(number: &str) -> String {
    let mantissa = number.split(['e', 'E']).next().unwrap_or_default();
    mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn is_accepted(number: &str) -> bool {
        check_exact_numbers(format!(r#"{{"fields":{{"iccid": {number}}}}}"#).as_bytes()).is_ok()
    }

    #[test]
    fn numbers_that_would_change_are_refused() {
        let numbers = "89014103211118510720 89014103211118510000 18446744073709551616 -9223372036854775809 9007199254740993.0 \
            0.12345678901234567890123 1e-400 1.2345e-323 9.007199254740993e15";
        for number in numbers.split_whitespace() {
            assert!(!is_accepted(number), "{number}");
        }
        let error = check_exact_numbers(br#"{"a\"":"1e-400","iccid":89014103211118510720}"#).unwrap_err();
        assert!(error.to_string().starts_with(r#""iccid": the number 89014103211118510720 "#), "{error}");
    }

    #[test]
    fn exact_numbers_are_accepted() {
        let numbers = "0 -0 0e5 1.10 18446744073709551615 -9223372036854775808 100000000000000000000 1E+22 \
            0.10000000000000001 0.30000000000000004 5e-324 1.7976931348623157e308 2.500000000000000000000";
        for number in numbers.split_whitespace() {
            assert!(is_accepted(number), "{number}");
        }
    }

    #[test]
    fn values_are_counted_without_names() {
        assert_eq!(count_values(br#"{"a" : [1, "x:\"", null], "b": {}}"#), 6);
    }

    #[test]
    fn a_key_is_unique_only_within_its_object() {
        assert!(check_unique_keys(br#"{"a":{"a":"a","b":"}"},"b":[{"a":1},{"a":2}]}"#).is_ok());
        for text in [r#"{"a":{"b":1},"a":2}"#, r#"[{"b":{"a":"}","\u0061":2}}]"#] {
            let error = check_unique_keys(text.as_bytes()).unwrap_err();
            assert_eq!(error.to_string(), r#"the key "a" occurs twice in one object"#);
        }
    }

    proptest! {
        #[test]
        fn each_printed_form_of_a_float_is_accepted(value in prop::num::f64::NORMAL | prop::num::f64::SUBNORMAL) {
            for number in [serde_json::json!(value).to_string(), format!("{value:e}"), format!("{value:.16e}")] {
                prop_assert!(is_accepted(&number), "{number}");
            }
            // Padded with zeros, a large double is another integer.
            let number = value.to_string();
            let is_other_integer = value.fract() == 0.0 && number != format!("{value:.0}");
            let is_64_bit = number.parse::<i64>().is_ok() || number.parse::<u64>().is_ok();
            prop_assert_eq!(is_accepted(&number), is_64_bit || !is_other_integer, "{}", number);
        }

        #[test]
        fn tokens_of_malformed_text_are_finite(text in r#"[\[\]{}:,"\\ 0-9eE.é-]{0,40}"#) {
            prop_assert!(count_values(text.as_bytes()) <= text.len());
            let _ = check_exact_numbers(text.as_bytes());
        }
    }
}
