//! Finds the ID of a further borrower in a cell of an undeclared column.

use std::sync::LazyLock;

use bulwark_protocol::borrower_id::IdKey;
use regex::Regex;

/// Years, house numbers and postal codes have up to this many digits.
const MAX_COMMON_DIGIT_COUNT: usize = 5;

/// A time of day, a date, or alphanumeric characters with inner dashes, points and apostrophes.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x) [0-2]?[0-9] (:[0-5][0-9]){1,2} (\.[0-9]+)? (?-u:\b)
        | ([0-9]{1,2}/[0-9]{1,2}/[0-9]{4} | [0-9]{4}/[0-9]{1,2}/[0-9]{1,2}) (?-u:\b)
        | \w+ ([\p{Dash}.'’] \w+)*";
    Regex::new(pattern).expect("the pattern is valid")
});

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
    if cell.chars().all(char::is_alphanumeric) {
        return false;
    }
    let words = Vec::from_iter(WORD.find_iter(cell));
    let id_word_count = WORD.find_iter(id_text).count();
    let (mut remaining, mut ids) = (&words[..], Vec::new());
    while let Some(first) = remaining.first() {
        let longest = (remaining.iter().take(id_word_count).enumerate().rev())
            .find_map(|(index, last)| Some((index, parse_id(&cell[first.start()..last.end()])?)));
        let (last_index, id) = longest.unzip();
        ids.extend(id);
        remaining = &remaining[last_index.unwrap_or(0) + 1..];
    }
    let has_own_id = !ids.iter().all(is_further);
    (ids.iter()).any(|id| is_further(id) && (has_own_id || !is_common_word(id)))
}
