//! Recognizes a line that states the number of rows.

use super::{id_cell::is_totals_label, records::Field};
use crate::amount::parse_cell;

/// These are compared with their case, since a loan can be for a trailer.
const TRAILER_IDS: [&str; 2] = ["TRL", "TRAILER"];
/// These mark a trailer even if its number is in the ID column of a complete record.
const TRAILER_LABELS: [&str; 4] = ["trl", "trailer", "eof", "count"];
/// The other words before the number. They can also be a column's values, such as the boolean `t`.
const OTHER_LABELS: [&str; 2] = ["t", "total"];
const ROW_WORDS: [&str; 4] = ["row", "rows", "record", "records"];
const CLIENT_WORDS: [&str; 2] = ["affected", "selected"];

#[derive(Clone, Copy, PartialEq)]
pub struct RowCount {
    pub count: usize,
    /// Whether the line has the form of a database client's, such as `(2 rows affected)`.
    pub is_from_client: bool,
}

fn is_listed(word: &str, lists: &[&[&str]]) -> bool {
    (lists.iter().copied().flatten()).any(|known| known.eq_ignore_ascii_case(word))
}

/// Returns whether a cell marks its record as control totals or a trailer.
pub fn is_control_label(cell: &str) -> bool {
    is_totals_label(cell) || TRAILER_IDS.contains(&cell)
}

/// Parses a trailer that a query or a data frame writes as a row: one of its IDs is the label, and its
/// only number is the count. A cell without a digit is a client's spelling of NULL.
pub fn parse_trailer_row<'a>(
    id_fields: &[&'a Field<'a>],
    amount_fields: impl Iterator<Item = &'a Field<'a>>,
) -> Option<RowCount> {
    let has_label = (id_fields.iter()).any(|field| TRAILER_IDS.contains(&&*field.decode_text()));
    let mut numbers = (id_fields.iter().copied().chain(amount_fields))
        .filter(|field| field.bytes.iter().any(u8::is_ascii_digit));
    match (numbers.next(), numbers.next()) {
        (Some(field), None) if has_label => Some(RowCount {
            count: parse_cell(field.bytes, true).ok()?.cents.try_into().ok()?,
            is_from_client: false,
        }),
        _ => None,
    }
}

/// Parses a line that states a row count and nothing else. `id_cell` is the text in its ID column,
/// if the line can be a borrower's row or the start of one.
pub fn parse_row_count(line: &str, id_cell: Option<&str>) -> Option<RowCount> {
    let line = line.to_ascii_lowercase().replace("(s)", "");
    let words = line.split([' ', '(', ')', ':', '.', ',', ';', '|']);
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let known_words = [
        &TRAILER_LABELS[..],
        &OTHER_LABELS,
        &ROW_WORDS,
        &CLIENT_WORDS,
    ];
    let mut others = words.iter().filter(|word| !is_listed(word, &known_words));
    let (Some(&number), None) = (others.next(), others.next()) else {
        return None;
    };
    let has_word = |list: &[&str]| words.iter().any(|word| is_listed(word, &[list]));
    let is_from_client = words[0] == number;
    let is_row_count = if id_cell == Some(number) {
        !is_from_client && has_word(&TRAILER_LABELS)
    } else if is_from_client {
        has_word(&ROW_WORDS)
    } else {
        words.iter().any(|&word| word != number && word != "total")
    };
    is_row_count.then_some(RowCount {
        count: number.parse().ok()?,
        is_from_client,
    })
}
