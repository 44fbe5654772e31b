//! Detects ID cells that no longer name their borrower, who would appear to have no debt.

use std::borrow::Cow;

use bulwark_protocol::borrower_id::{BorrowerIdFormat, canonicalize_id};

/// What databases, data frames and spreadsheets write for a missing value.
const MISSING_VALUES: [&str; 7] = [
    "null",
    "(null)",
    "<null>",
    "[null]",
    "<na>",
    "n/a",
    "undefined",
];
/// These are compared with their case, since they can also be IDs.
const CASED_MISSING_VALUES: [&str; 7] = ["\\N", "None", "NaN", "nan", "NaT", "NA", "nil"];
const TOTALS_LABELS: [&str; 3] = ["total", "totals", "grand total"];
/// These are compared with their case, since they can also be IDs.
const CAPITALIZED_TOTALS_LABELS: [&str; 8] = [
    "Sum",
    "SUM",
    "Summe",
    "Gesamt",
    "Gesamtergebnis",
    "Somme",
    "Totale",
    "Totaal",
];
/// A spreadsheet keeps this many digits of a number, and replaces the others with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

pub fn is_totals_label(text: &str) -> bool {
    let label = text.trim_end_matches(':');
    TOTALS_LABELS
        .iter()
        .any(|other| other.eq_ignore_ascii_case(label))
        || CAPITALIZED_TOTALS_LABELS.contains(&label)
}

fn is_placeholder(text: &str) -> bool {
    // Excel translates its error values, as `#N/A` to `#NV`. LibreOffice also writes `Err:502`.
    let is_spreadsheet_error = text.starts_with("Err:")
        || (text.starts_with('#')
            && (text.ends_with('!') || !text.contains(|c: char| c.is_ascii_digit())));
    is_spreadsheet_error
        || (MISSING_VALUES.iter()).any(|value| value.eq_ignore_ascii_case(text))
        || CASED_MISSING_VALUES.contains(&text)
        || !text.contains(char::is_alphanumeric)
}

/// Returns the canonical form of the ID in a cell.
pub fn parse_id_cell<'a>(
    text: &'a str,
    format: Option<&BorrowerIdFormat>,
) -> Result<Cow<'a, str>, String> {
    if is_placeholder(text) {
        return Err("the ID is a placeholder for a missing value".into());
    }
    if text.as_bytes().contains(&b'?') || is_double_encoded(text) {
        return Err("the ID was damaged by a change of encoding; export it as UTF-8".into());
    }
    let canonical = canonicalize_id(text).map_err(|error| error.to_string())?;
    if let Some(format) = format {
        (format.check_id(text, &canonical)).map_err(|error| error.to_string())?;
    }
    Ok(canonical)
}

/// Returns whether `text` is UTF-8 that was read as Windows-1252, such as `Ã¼` for `ü`.
fn is_double_encoded(text: &str) -> bool {
    !text.is_ascii() && text.contains(['Ã', 'Â', 'Ä', 'Å', 'Ð', 'Ñ', 'â', 'ï']) && {
        let (bytes, _, has_unmappable) = encoding_rs::WINDOWS_1252.encode(text);
        !has_unmappable && str::from_utf8(&bytes).is_ok()
    }
}

/// Returns whether a number ends in the zeros of a spreadsheet's rounding, or `None` if `canonical`
/// is not a number that a spreadsheet would round.
pub fn is_rounded_number(canonical: &str) -> Option<bool> {
    let digits = canonical.as_bytes();
    (digits.len() > SPREADSHEET_DIGIT_COUNT && digits.iter().all(u8::is_ascii_digit)).then(|| {
        digits[SPREADSHEET_DIGIT_COUNT..]
            .iter()
            .all(|&digit| digit == b'0')
    })
}
