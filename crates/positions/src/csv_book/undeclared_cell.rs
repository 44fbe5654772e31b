//! Finds the ID of a further borrower in a cell of an undeclared column.

use std::sync::LazyLock;

use bulwark_types::borrower_id::IdKey;
use regex::Regex;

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

/// Matches a date, a time of day, both, or else the pattern `word`.
fn build_word_pattern(word: &str) -> Regex {
    let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
    let time = r"[0-2]?[0-9](:[0-5][0-9]){1,2}(\.[0-9]+)?Z?";
    let slashed_date = "[0-9]{1,2}/[0-9]{1,2}/[0-9]{4}|[0-9]{4}/[0-9]{1,2}/[0-9]{1,2}";
    let pattern = format!(r"(({date}T)?{time}|{slashed_date})(?-u:\b)|{word}");
    Regex::new(&pattern).expect("the pattern is valid")
}

/// Returns whether `id` is a short number or has no digit, so that any text can contain it by chance.
fn is_common_word(id: &IdKey) -> bool {
    let digit_count = id.canonical.bytes().filter(u8::is_ascii_digit).count();
    digit_count == 0
        || (digit_count <= MAX_COMMON_DIGIT_COUNT && !id.canonical.contains(char::is_alphabetic))
}

/// Returns whether `cell` has another ID than `borrower`, which its row spells as `id_text`. Within
/// other text, an ID that is a common word counts only if `cell` also has the ID of `borrower`.
pub fn has_further_borrower<'a>(
    cell: &'a str,
    borrower: &IdKey,
    id_text: &str,
    parse_id: impl Fn(&'a str) -> Option<IdKey<'a>>,
) -> bool {
    let is_further = |id: &IdKey| id.canonical != borrower.canonical;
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
    parse_id: impl Fn(&'a str) -> Option<IdKey<'a>>,
) -> Vec<IdKey<'a>> {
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
