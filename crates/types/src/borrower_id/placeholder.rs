//! Detects texts that no longer name their borrower, who would appear to have no debt.

use super::BorrowerIdError;

/// What programs, databases and spreadsheets write for a missing value, in any case.
const MISSING_VALUES: [&str; 9] = [
    "null",
    "(null)",
    "<null>",
    "[null]",
    "<na>",
    "n/a",
    "undefined",
    "none",
    "[object object]",
];
/// These are compared with their case, since they can also be IDs.
const CASED_MISSING_VALUES: [&str; 6] = ["\\N", "NaN", "nan", "NaT", "NA", "nil"];

pub(super) fn check_placeholder(text: &str) -> Result<(), BorrowerIdError> {
    // Excel translates its error values, as `#N/A` to `#NV`. LibreOffice also writes `Err:502`.
    let is_spreadsheet_error = text.starts_with("Err:")
        || (text.starts_with('#')
            && (text.ends_with('!') || !text.contains(|c: char| c.is_ascii_digit())));
    let is_python_bytes = text.starts_with("b'") && text.ends_with('\'');
    if text.as_bytes().contains(&b'?') || is_python_bytes || is_double_encoded(text) {
        Err(BorrowerIdError::Encoding)
    } else if is_spreadsheet_error
        || (MISSING_VALUES.iter()).any(|value| value.eq_ignore_ascii_case(text))
        || CASED_MISSING_VALUES.contains(&text)
        || !text.contains(char::is_alphanumeric)
    {
        Err(BorrowerIdError::Placeholder)
    } else {
        Ok(())
    }
}

/// Returns whether `text` is the last digits of an ID behind a mask, as in `XXX-XX-0006`.
pub(super) fn is_masked(text: &str) -> bool {
    let rest = text.trim_start_matches(['X', 'x', '*', '•', '-', ' ']);
    text.len() - rest.len() > 4 && rest.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` is UTF-8 that was read as Windows-1252, such as `Ã¼` for `ü`.
fn is_double_encoded(text: &str) -> bool {
    !text.is_ascii() && text.contains(['Ã', 'Â', 'Ä', 'Å', 'Ð', 'Ñ', 'â', 'ï']) && {
        let (bytes, _, has_unmappable) = encoding_rs::WINDOWS_1252.encode(text);
        !has_unmappable && str::from_utf8(&bytes).is_ok()
    }
}
