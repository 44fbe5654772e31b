//! Maps every spelling of an ID to one text.
//!
//! Query budgets and audit logs store hashes of the result, so a change here is a change of a stored
//! format. A plain lowercase ID such as `b-123` is its own canonical form.

use std::borrow::Cow;

use icu_casemap::CaseMapper;
use icu_normalizer::ComposingNormalizer;
use icu_properties::{
    CodePointMapData, CodePointSetData,
    props::{Dash, DefaultIgnorableCodePoint, GeneralCategory, QuotationMark},
};

use super::{BorrowerIdError, MAX_BORROWER_ID_LENGTH};

/// From this many digits on, punctuation in a number only groups digits, as in `123-45-6789`.
/// In a shorter one it can separate fields, as in `1-23` and `12-3`.
const MIN_PUNCTUATED_DIGIT_COUNT: usize = 8;
const UUID_DIGIT_COUNT: usize = 32;
const UUID_HYPHEN_OFFSETS: [usize; 4] = [8, 13, 18, 23];

/// Returns the form in which free-form IDs are compared.
pub fn canonicalize_spelling(text: &str) -> Result<Cow<'_, str>, BorrowerIdError> {
    let canonical = canonicalize_id(text)?;
    // Db2 exports a decimal without a fraction as `+0001002.`.
    if let Some(number) = canonical.strip_suffix('.')
        && let digits = number.strip_prefix('+').unwrap_or(number)
        && is_digits(digits)
    {
        return Ok(trim_leading_zeros(digits).to_owned().into());
    }
    Ok(remove_grouping(&canonical).map_or(canonical, Cow::Owned))
}

/// Removes the thousands separators of a number before its check character, as in `15.480.014-K`.
pub(super) fn remove_grouping(text: &str) -> Option<String> {
    let (number, check) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let number = number.strip_suffix('-').unwrap_or(number);
    let is_grouped = matches!(number.bytes().nth_back(3), Some(b'.' | b',' | b'\''))
        && is_grouped_by_thousands(number)
        && check.bytes().all(|byte| byte.is_ascii_alphanumeric());
    is_grouped.then(|| text.replace(['.', ',', '\''], ""))
}

/// Returns the form of `text` that audit logs record.
pub fn canonicalize_id(text: &str) -> Result<Cow<'_, str>, BorrowerIdError> {
    if text.len() > MAX_BORROWER_ID_LENGTH && text.chars().count() > MAX_BORROWER_ID_LENGTH {
        return Err(BorrowerIdError::Length);
    }
    // A book has millions of IDs, and almost all take one of the first two branches.
    let has_only = |is_allowed: fn(u8) -> bool| (text.bytes()).fold(true, |a, b| a & is_allowed(b));
    let folded = if has_only(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-')) {
        Cow::Borrowed(text)
    } else if has_only(|byte| byte.is_ascii_alphanumeric() | (byte == b'-')) {
        Cow::Owned(text.to_ascii_lowercase())
    } else {
        Cow::Owned(fold_text(text)?)
    };
    if folded.is_empty() {
        return Err(BorrowerIdError::Length);
    }
    Ok(match folded {
        Cow::Borrowed(text) => canonicalize_number(text).unwrap_or(folded),
        Cow::Owned(text) => {
            let number = canonicalize_number(&text).map(Cow::into_owned);
            Cow::Owned(number.unwrap_or(text))
        }
    })
}

/// Returns whether `character` has no glyph, so that a book's ID is the same without it.
pub fn is_invisible(character: char) -> bool {
    !character.is_ascii()
        && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Removes invisible characters and enclosing quotes, and applies NFKC. Keeps the letter case.
pub(super) fn clean_text(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return Cow::Borrowed(trim_quotes(text));
    }
    let mut visible = text.to_owned();
    visible.retain(|character| !is_invisible(character));
    let normalized = ComposingNormalizer::new_nfkc().normalize(&visible);
    let mut text = String::with_capacity(normalized.len());
    text.extend(normalized.chars().map(map_to_ascii));
    Cow::Owned(trim_quotes(&text).to_owned())
}

/// Removes what keeps a spreadsheet from reading an ID as a number, as in `="007"` and `'007`.
fn trim_quotes(text: &str) -> &str {
    let is_enclosing = |c: char| c.is_whitespace() || matches!(c, '"' | '\'' | '{' | '}');
    let text = text.trim_start_matches(|c| matches!(c, '=' | '`') || is_enclosing(c));
    text.trim_end_matches(is_enclosing)
}

/// Maps the dashes, quotation marks and decimal digits of all scripts to ASCII.
fn map_to_ascii(character: char) -> char {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |&code: &u32| categories.get32(code) == GeneralCategory::DecimalNumber;
    if character.is_ascii() || character.is_alphabetic() {
        character
    } else if CodePointSetData::new::<Dash>().contains(character) {
        '-'
    } else if CodePointSetData::new::<QuotationMark>().contains(character) {
        '\''
    } else if is_digit(&character.into()) {
        // Unicode encodes decimal digits in contiguous runs from 0 to 9.
        let value = (0..character.into()).rev().take_while(is_digit).count() % 10;
        char::from(b'0' + value as u8)
    } else {
        character
    }
}

fn fold_text(text: &str) -> Result<String, BorrowerIdError> {
    let text = clean_text(text);
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err(BorrowerIdError::Encoding);
    }
    if text.contains(char::is_control) {
        return Err(BorrowerIdError::ControlCharacter);
    }
    let mut folded = String::with_capacity(text.len());
    for character in text.chars().filter(|character| !character.is_whitespace()) {
        match character {
            '"' => folded.push('\''),
            _ if character.is_ascii() => folded.push(character.to_ascii_lowercase()),
            _ => folded += &CaseMapper::new().fold_string(character.encode_utf8(&mut [0; 4])),
        }
    }
    if !folded.is_ascii()
        && let Cow::Owned(normalized) = ComposingNormalizer::new_nfkc().normalize(&folded)
    {
        folded = normalized;
    }
    if !folded.starts_with(|c: char| c.is_ascii_digit()) {
        return Ok(folded);
    }
    // Without a sign or a fraction, as in `12e3`, the text can be a hexadecimal ID.
    let number = (folded.split_once("e+")).or(folded
        .split_once('e')
        .filter(|(mantissa, _)| !is_digits(mantissa)));
    match number {
        Some((mantissa, exponent))
            if is_digits(exponent) && is_digits(&mantissa.replacen(['.', ','], "", 1)) =>
        {
            Err(BorrowerIdError::ScientificNotation)
        }
        _ => Ok(folded),
    }
}

pub(super) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn trim_leading_zeros(digits: &str) -> &str {
    let zero_count = digits.len() - digits.trim_start_matches('0').len();
    &digits[zero_count.min(digits.len() - 1)..]
}

/// Returns the standard form of 32 hexadecimal digits with any hyphens, all of which PostgreSQL reads
/// as one UUID. Returns `None` for other text, and for a UUID in that form.
fn canonicalize_uuid(text: &str) -> Option<String> {
    let is_standard = text.len() == UUID_DIGIT_COUNT + UUID_HYPHEN_OFFSETS.len()
        && (UUID_HYPHEN_OFFSETS.iter()).all(|&offset| text.as_bytes()[offset] == b'-');
    if is_standard || text.len() < UUID_DIGIT_COUNT {
        return None;
    }
    let mut digits = text.replace('-', "");
    if digits.len() != UUID_DIGIT_COUNT || !digits.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return None;
    }
    for offset in UUID_HYPHEN_OFFSETS {
        digits.insert(offset, '-');
    }
    Some(digits)
}

/// Returns the canonical form of a decimal number or of a UUID in another form, otherwise `None`.
fn canonicalize_number(text: &str) -> Option<Cow<'_, str>> {
    if is_digits(text) {
        return Some(trim_leading_zeros(text).into());
    }
    if !(text.bytes()).all(|byte| byte.is_ascii_digit() || byte.is_ascii_punctuation()) {
        return canonicalize_uuid(text).map(Cow::Owned);
    }
    let integer = remove_zero_fraction(text.strip_prefix('+').unwrap_or(text));
    let mut digits = integer.to_owned();
    digits.retain(|character| character.is_ascii_digit());
    let is_number = digits.len() >= MIN_PUNCTUATED_DIGIT_COUNT
        || is_digits(integer)
        || is_grouped_by_thousands(integer);
    is_number.then(|| trim_leading_zeros(&digits).to_owned().into())
}

fn remove_zero_fraction(text: &str) -> &str {
    match text.rsplit_once(['.', ',']) {
        None => text,
        _ if is_grouped_by_thousands(text) => text,
        Some((integer, fraction)) if is_digits(fraction) && trim_leading_zeros(fraction) == "0" => {
            let is_integer = is_digits(integer) || is_grouped_by_thousands(integer);
            if is_integer { integer } else { text }
        }
        _ => text,
    }
}

/// Also accepts the Indian grouping, as in `12,34,567`.
pub(super) fn is_grouped_by_thousands(text: &str) -> bool {
    let is_group = |group: &str, length| group.len() == length && is_digits(group);
    [(',', 3), ('.', 3), ('\'', 3), (',', 2)]
        .into_iter()
        .any(|(separator, length)| {
            let mut groups = text.split(separator);
            (groups.next()).is_some_and(|first| first.len() <= length && is_digits(first))
                && groups.next_back().is_some_and(|last| is_group(last, 3))
                && groups.all(|group| is_group(group, length))
        })
}
