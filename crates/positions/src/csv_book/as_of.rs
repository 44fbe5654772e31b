//! Reads the time up to which a file has every booking.

use bulwark_types::time::Timestamp;

use super::records::Field;

pub const AS_OF_COLUMN: &str = "as_of";

#[derive(Debug, Clone, Copy, thiserror::Error)]
pub enum AsOfError {
    #[error(
        "as_of must be a date and a time with a UTC offset, such as 2027-01-09T02:00:00Z or 2027-01-09 03:00:00+01:00"
    )]
    Unreadable,
    #[error("no line break follows as_of, so its UTC offset may be truncated; add a line break")]
    Truncated,
    #[error(
        "as_of differs from that of another row; a book has one as_of, so add a column of that name with other times to ignored_columns"
    )]
    Inconsistent,
}

/// Parses RFC 3339, and what database clients print for a timestamp with a time zone.
pub fn parse_as_of(text: &str) -> Result<Timestamp, AsOfError> {
    let text = (text.replace(" +", "+").replace(" -", "-")).replace(" UTC", "Z");
    let time = text.parse::<jiff::Timestamp>().ok();
    (time.and_then(|time| time.as_millisecond().try_into().ok()))
        .map(Timestamp)
        .ok_or(AsOfError::Unreadable)
}

/// Parses a record with the cell `as_of` and at most one cell with digits, or returns `None` for any other.
/// A cell without a digit is a client's spelling of NULL.
pub fn parse_as_of_line(
    fields: &[Field],
    is_terminated: bool,
) -> Option<Result<Timestamp, AsOfError>> {
    let is_label = |field: &Field| {
        let text = field.decode_text();
        ["as_of", "as of", "asof"]
            .iter()
            .any(|label| label.eq_ignore_ascii_case(text.trim_end_matches(':')))
    };
    let mut values = (fields.iter()).filter(|field| field.bytes.iter().any(u8::is_ascii_digit));
    let value = values.next();
    if values.next().is_some() || !fields.iter().any(is_label) {
        return None;
    }
    let text = value.map(|field| field.decode_text()).unwrap_or_default();
    Some(parse_as_of(&text).and_then(|as_of| match text.as_bytes() {
        [.., b'+' | b'-', _, _] if !is_terminated => Err(AsOfError::Truncated),
        _ => Ok(as_of),
    }))
}
