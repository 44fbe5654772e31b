//! Guesses whether an undeclared column of a plain book, with `require_totals = false`, has a further borrower.
//!
//! No guess is complete. A deployed book declares every column instead, and none of this applies to it.

use std::{borrow::Cow, sync::LazyLock};

use bulwark_types::borrower_id::{BorrowerKey, canonicalize_spelling};
use regex::Regex;

use super::{
    header::{Header, Preamble, normalize_name},
    records::Field,
    row_count::is_control_label,
};
use crate::Book;

/// A column whose name has one of these must be declared, since it may name a further debtor.
const CO_BORROWER_TERMS: [&str; 10] = [
    "borrowerid",
    "borrower2",
    "coborrower",
    "secondborrower",
    "secondaryborrower",
    "coapplicant",
    "codebtor",
    "cosigner",
    "guarantor",
    "joint",
];
const UNDECLARED_COLUMN_CAUSE: &str = "the column may name a further borrower; add its name to co_borrower_columns if that borrower owes the row's amounts, or else to ignored_columns";
/// Years, house numbers and postal codes have up to this many digits.
const MAX_COMMON_DIGIT_COUNT: usize = 5;

static WORD: LazyLock<Regex> = LazyLock::new(|| build_word_pattern(r"\w+([\p{Dash}.'’]\w+)*"));
static WORD_WITHOUT_DASHES: LazyLock<Regex> =
    LazyLock::new(|| build_word_pattern(r"\w+([.'’]\w+)*"));
/// Splits a word before its first and after its last part with a digit, as in `JOINT-200000001`, and at
/// letters without case, whose scripts may have no spaces. A decimal, an IBAN and a UUID stay whole.
static WORD_WITHOUT_AFFIXES: LazyLock<Regex> = LazyLock::new(|| {
    let (letters, connector) = (r"\p{LC}+", r"[\p{Dash}.'’_]");
    let part = r"\p{LC}*\d[\d\p{LC}]*";
    build_word_pattern(&format!(
        "{part}({connector}({letters}{connector})*{part})*|{letters}"
    ))
});

struct FoundId<'a> {
    key: BorrowerKey,
    canonical: Cow<'a, str>,
}

/// The index of a column, and why it refuses the book.
type ColumnFault = (usize, &'static str);

/// Checks that the name of no undeclared column suggests a further borrower.
pub fn check_names(preamble: &Preamble) -> Result<(), ColumnFault> {
    let mut columns = (preamble.header.undeclared_indexes.iter()).zip(&preamble.undeclared_names);
    let has_term = |name: String| CO_BORROWER_TERMS.iter().any(|term| name.contains(term));
    match columns.find(|(_, name)| has_term(normalize_name(name))) {
        Some((&index, _)) => Err((index, UNDECLARED_COLUMN_CAUSE)),
        None => Ok(()),
    }
}

/// Checks that the undeclared cells of the row of `id_text` in `book` name no further borrower, and do not
/// mark it as a row of totals. Without schemes, only the book's own IDs show that a cell has an ID.
pub fn check_cells(
    book: &Book,
    header: &Header,
    fields: &[Field],
    id_text: &str,
) -> Result<(), ColumnFault> {
    let schemes = &book.get_rules().id_schemes;
    let borrower = schemes.parse_cell(id_text).unwrap_or_default();
    for &index in &header.undeclared_indexes {
        let Some(cell) = fields.get(index).map(|field| field.decode_text()) else {
            break;
        };
        if is_control_label(&cell) {
            let cause = "the cell is a label of totals, but the row has an ID; leave the ID of totals empty, or add the column's name to ignored_columns";
            return Err((index, cause));
        }
        let parse_id = |text| {
            let is_borrower = |&key: &_| schemes.is_declared() || book.has_borrower(key);
            Some(FoundId {
                key: schemes.parse_cell(text).ok().filter(is_borrower)?,
                canonical: canonicalize_spelling(text).ok()?,
            })
        };
        if has_further_borrower(&cell, borrower, id_text, parse_id) {
            return Err((index, UNDECLARED_COLUMN_CAUSE));
        }
    }
    Ok(())
}

/// Matches a date, a time of day, both, or else the pattern `word`.
fn build_word_pattern(word: &str) -> Regex {
    let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
    let time = r"[0-2]?[0-9](:[0-5][0-9]){1,2}(\.[0-9]+)?Z?";
    let slashed_date = "[0-9]{1,2}/[0-9]{1,2}/[0-9]{4}|[0-9]{4}/[0-9]{1,2}/[0-9]{1,2}";
    let pattern = format!(r"(({date}T)?{time}|{slashed_date})(?-u:\b)|{word}");
    Regex::new(&pattern).expect("the pattern is valid")
}

/// Returns whether `id` is a short number or has no digit, so that any text can contain it by chance.
fn is_common_word(id: &FoundId) -> bool {
    let digit_count = id.canonical.bytes().filter(u8::is_ascii_digit).count();
    digit_count == 0
        || (digit_count <= MAX_COMMON_DIGIT_COUNT && !id.canonical.contains(char::is_alphabetic))
}

/// Returns whether `cell` has another ID than `borrower`, which its row spells as `id_text`. Within
/// other text, an ID that is a common word counts only if `cell` also has the ID of `borrower`.
fn has_further_borrower<'a>(
    cell: &'a str,
    borrower: BorrowerKey,
    id_text: &str,
    parse_id: impl Fn(&'a str) -> Option<FoundId<'a>>,
) -> bool {
    let is_further = |id: &FoundId| id.key != borrower;
    if (cell.split([';', '|'])).any(|part| parse_id(part.trim()).is_some_and(|id| is_further(&id)))
    {
        return true;
    }
    let can_have_affix = |c: char| !c.is_ascii() || matches!(c, '-' | '.' | '\'' | '_');
    if cell.contains(can_have_affix)
        && cell.contains(char::is_alphabetic)
        && cell.contains(char::is_numeric)
    {
        // A loan number often has the row's ID, or other punctuation than an ID.
        let parse_attached_id = |text: &'a str| {
            let is_id_character = |c: char| c.is_alphanumeric() || id_text.contains(c);
            let is_loan_number = text != id_text && text.contains(id_text);
            (text.chars().all(is_id_character) && !is_loan_number).then(|| parse_id(text))?
        };
        let ids = find_ids(cell, id_text, &WORD_WITHOUT_AFFIXES, parse_attached_id);
        if ids.iter().any(|id| is_further(id) && !is_common_word(id)) {
            return true;
        }
    }
    if cell.chars().all(char::is_alphanumeric) {
        return false;
    }
    let ids = find_ids(cell, id_text, &WORD, &parse_id);
    let has_own_id = !ids.iter().all(is_further);
    if (ids.iter()).any(|id| is_further(id) && (has_own_id || !is_common_word(id))) {
        return true;
    }
    if cell.is_ascii() && !cell.contains('-') {
        return false;
    }
    // A dash can also join two IDs. A hyphen more often precedes a short suffix, as in `12-3`.
    let ids = find_ids(cell, id_text, &WORD_WITHOUT_DASHES, &parse_id);
    !ids.iter().all(is_further)
        && (ids.iter()).any(|id| is_further(id) && !(is_common_word(id) && cell.contains('-')))
}

/// Returns the IDs in `cell` that consist of at most as many matches of `word` as `id_text` does.
fn find_ids<'a>(
    cell: &'a str,
    id_text: &str,
    word: &Regex,
    parse_id: impl Fn(&'a str) -> Option<FoundId<'a>>,
) -> Vec<FoundId<'a>> {
    // An ID such as `A123456(7)` extends beyond its words.
    let is_punctuation = |c: char| !c.is_alphanumeric();
    let prefix = id_text.strip_suffix(id_text.trim_start_matches(is_punctuation));
    let suffix = id_text.strip_prefix(id_text.trim_end_matches(is_punctuation));
    let parse_range = |start: usize, end: usize| {
        let outer_start = (prefix.filter(|prefix| cell[..start].ends_with(prefix)))
            .map_or(start, |prefix| start - prefix.len());
        let outer_end = (suffix.filter(|suffix| cell[end..].starts_with(suffix)))
            .map_or(end, |suffix| end + suffix.len());
        let is_extended = (outer_start, outer_end) != (start, end);
        (is_extended.then(|| parse_id(&cell[outer_start..outer_end])))
            .flatten()
            .or_else(|| parse_id(&cell[start..end]))
    };
    let words = Vec::from_iter(word.find_iter(cell));
    let id_word_count = word.find_iter(id_text).count();
    let (mut remaining, mut ids) = (&words[..], Vec::new());
    while let Some(first) = remaining.first() {
        let longest = (remaining.iter().take(id_word_count).enumerate().rev())
            .find_map(|(index, last)| Some((index, parse_range(first.start(), last.end())?)));
        let (last_index, id) = longest.unzip();
        ids.extend(id);
        remaining = &remaining[last_index.unwrap_or(0) + 1..];
    }
    ids
}
