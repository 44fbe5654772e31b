//! Reads a text that matches no template because a spreadsheet, a database or a person has changed it.
//!
//! Invariant: the text is accepted only if all its readings are one borrower. So no digit is ever added:
//! a number that lacks leading zeros can as well be the short form of any ID that has its digits.

use std::borrow::Cow;

use super::{
    BorrowerIdError,
    canonical::{canonicalize_id, clean_text, is_digits, is_grouped_by_thousands, remove_grouping},
    matcher::{IdText, Matcher},
    placeholder::check_placeholder,
};

const DIGIT_GROUP_SEPARATORS: [char; 8] = [' ', '-', '.', ',', '\'', '/', '(', ')'];

/// Replaces `key_text` with that of the one borrower whom `text` can name.
pub(super) fn read_id(
    matcher: &Matcher,
    text: &str,
    key_text: &mut IdText,
) -> Result<(), BorrowerIdError> {
    let is_decided = |result: &Result<_, _>| *result != Err(BorrowerIdError::NoTemplate);
    let result = matcher.match_text(text, key_text);
    if is_decided(&result) {
        return result;
    }
    canonicalize_id(text)?;
    check_placeholder(text)?;
    let text = clean_text(text);
    let mut result = matcher.match_text(&text, key_text);
    if is_decided(&result) {
        return result;
    }
    let mut other_key_text = IdText::new();
    for reading in list_readings(matcher, &text) {
        match matcher.match_text(&reading, &mut other_key_text) {
            Ok(()) if result.is_err() => (*key_text, result) = (other_key_text, Ok(())),
            Ok(()) if *key_text != other_key_text => return Err(BorrowerIdError::TwoReadings),
            Err(error) if !is_decided(&result) => result = Err(error),
            _ => {}
        }
    }
    result
}

/// Lists the texts from which `text` can have been made.
fn list_readings(matcher: &Matcher, text: &str) -> Vec<String> {
    // Parts that are IDs themselves are a list, as in `1001/1002`, or an ID with a suffix.
    let is_id = |part: &str| matcher.match_text(part, &mut IdText::new()).is_ok();
    let is_list = text.contains([',', ' ']) && text.split([',', ' ']).all(is_id);
    let mut readings = Vec::new();
    let mut add_number = |digits: &str| {
        let significant = digits.trim_start_matches('0');
        let lengths = (matcher.number_lengths.iter())
            .filter(|length| (significant.len()..=digits.len()).contains(length));
        match is_id(digits) || matcher.number_lengths.is_empty() {
            true => readings.push(digits.to_owned()),
            false => readings.extend(lengths.map(|length| format!("{significant:0>length$}"))),
        }
    };
    let numbers = list_integers(text);
    for digits in numbers.iter().filter(|_| !is_list) {
        add_number(digits);
    }
    if !numbers.is_empty() || can_be_other_number(text) {
        // The leading zeros of a formatted number are those of its format, so they select no scheme.
        for digits in numbers.iter().filter(|digits| !is_list && is_id(digits)) {
            let significant = digits.trim_start_matches('0');
            let lengths = (significant.len()..digits.len())
                .chain(matcher.zero_dependent_lengths.iter().copied());
            readings.extend(lengths.map(|length| format!("{significant:0>length$}")));
        }
        return readings;
    }
    let is_number =
        (text.split(DIGIT_GROUP_SEPARATORS)).all(|part| part.is_empty() || is_digits(part));
    let separators: &[char] = if is_number {
        &DIGIT_GROUP_SEPARATORS
    } else {
        &[' ']
    };
    let joined = text.replace(separators, "");
    // An error of the joined text is more precise than the absence of a reading.
    if !is_id(&joined) || !has_inner_id(text, separators, is_id) {
        readings.push(joined);
    }
    readings.extend(remove_grouping(text));
    readings
}

/// Returns whether some, but not all, consecutive parts of `text` are an ID, with their `separators` or without.
fn has_inner_id(text: &str, separators: &[char], is_id: impl Fn(&str) -> bool) -> bool {
    let offsets = || text.match_indices(separators).map(|(offset, _)| offset);
    let starts = offsets().map(|offset| offset + 1).chain([0]);
    let length = text.replace(separators, "").len();
    itertools::iproduct!(starts, Vec::from_iter(offsets().chain([text.len()])))
        .filter_map(|(start, end)| text.get(start..end))
        .any(|parts| {
            let joined = parts.replace(separators, "");
            joined.len() < length && (is_id(parts) || is_id(&joined))
        })
}

/// Returns whether `text` can be a negative number or have a fraction, so that its digits are not an ID.
fn can_be_other_number(text: &str) -> bool {
    let has_fraction = text
        .rsplit_once(['.', ','])
        .is_some_and(|(integer, fraction)| {
            is_digits(fraction) && (is_digits(integer) || matches!(fraction, "0" | "00"))
        });
    has_fraction || text.starts_with('-') || text.ends_with('-')
}

/// Lists the digits of each integer that `text` can denote, with a plus sign, thousands separators or
/// a zero fraction. `12.000` has two.
fn list_integers(text: &str) -> Vec<Cow<'_, str>> {
    if is_digits(text) {
        return vec![text.into()];
    }
    let number = text.strip_prefix('+').unwrap_or(text).replace(' ', "'");
    let integer_part = ['.', ','].into_iter().find_map(|point| {
        let (integer, fraction) = number.split_once(point)?;
        fraction
            .bytes()
            .all(|digit| digit == b'0')
            .then_some(integer)
    });
    (integer_part.into_iter().chain([&*number]))
        .filter(|integer| is_digits(integer) || is_grouped_by_thousands(integer))
        .map(|integer| integer.replace(['.', ',', '\''], "").into())
        .collect()
}
