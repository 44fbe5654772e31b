//! Finds an amount that an unquoted comma has split. In a row that also omits a cell, the cell count does not show it.
//!
//! Invariant: two unquoted cells are refused if they also read as one whole amount, such as `480,000` or `4800,50`.
//! The exception is 10 to 99 in a column that also has longer or shorter integers, as numbered rows have.

use std::collections::BTreeSet;

use anyhow::bail;
use bulwark_positions::RecordReader;

/// As in `EUR`.
const MAX_CURRENCY_LETTER_COUNT: usize = 3;

/// How a cell continues the amount in the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Continuation {
    DigitGroupOrFraction,
    /// A fraction from 10 to 99, without a currency.
    FractionOrInteger,
}

#[derive(Default)]
pub struct SplitAmounts {
    /// The line number, and the name and the index of the first cell's column.
    pairs: Vec<(u64, String, usize, Continuation)>,
    /// The indexes of the columns whose next cell is, in some row, an integer that does not have two digits.
    indexes_before_integers: BTreeSet<usize>,
}

impl SplitAmounts {
    /// `reader` has a comma-separated row with a cell for each of `columns`.
    pub fn add_row(&mut self, line_number: u64, columns: &[String], reader: &RecordReader) {
        let pairs = columns.windows(2).zip(reader.fields.windows(2));
        for (index, (names, fields)) in pairs.enumerate() {
            let [head, tail] = [0, 1].map(|side| fields[side].decode_text());
            let is_amount = [0, 1].map(|side| names[side].ends_with("_cents"));
            if !is_amount[1] && tail.len() != 2 && tail.parse::<u128>().is_ok() {
                self.indexes_before_integers.insert(index);
            }
            // Leading zeros mark an ID, unless the cell is an amount.
            let head = match is_amount[0] {
                true => head.trim_start_matches(['+', '0']),
                false => &head,
            };
            if is_amount.contains(&true)
                && fields.iter().all(|field| !field.is_quoted)
                && let Some(continuation) = parse_continuation(head, &tail)
            {
                (self.pairs).push((line_number, names[0].clone(), index, continuation));
            }
        }
    }

    /// Needs all rows of the file.
    pub fn check_rows(&self) -> anyhow::Result<()> {
        for (line_number, name, index, continuation) in &self.pairs {
            if *continuation == Continuation::DigitGroupOrFraction
                || !self.indexes_before_integers.contains(index)
            {
                bail!(
                    "line {line_number}: {name} and the next cell also read as one amount; remove its separators, or quote one of the two cells"
                );
            }
        }
        Ok(())
    }
}

/// Returns `None` unless `head`, a comma and `tail` are one number, with an optional currency after it.
fn parse_continuation(head: &str, tail: &str) -> Option<Continuation> {
    let is_digit = |character: char| character.is_ascii_digit();
    if head.is_empty() || head.starts_with('0') || !head.chars().all(is_digit) {
        return None;
    }
    let suffix = tail.trim_start_matches(is_digit);
    let currency =
        (suffix.strip_prefix('.')).map_or(suffix, |rest| rest.trim_start_matches(is_digit));
    let has_space = suffix.starts_with(char::is_whitespace);
    // Two digits can follow any amount, so other letters, as in `47abfcde` or `12-A`, mark a reference.
    let max_letter_count = if has_space || tail.starts_with("00") {
        MAX_CURRENCY_LETTER_COUNT
    } else {
        0
    };
    match tail.len() - suffix.len() {
        3 if head.len() <= 3 && (has_space || !currency.contains(is_digit)) => {
            Some(Continuation::DigitGroupOrFraction)
        }
        2 if suffix.contains(is_digit)
            || suffix.matches(char::is_alphabetic).count() > max_letter_count =>
        {
            None
        }
        // Indian groups have two digits, as in `4,80,000`.
        2 if suffix.is_empty() && head.len() > 2 && !tail.starts_with('0') => {
            Some(Continuation::FractionOrInteger)
        }
        2 => Some(Continuation::DigitGroupOrFraction),
        _ => None,
    }
}
