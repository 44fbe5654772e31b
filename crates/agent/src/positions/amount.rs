//! Parses an amount of cents.

use bulwark_protocol::MAX_AMOUNT_CENTS;

const GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// A text is not an amount. The message never repeats the text, since it is logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("the amount is empty; write 0 for no debt")]
    Empty,
    #[error("the amount is negative")]
    Negative,
    #[error("the amount exceeds the maximum of {MAX_AMOUNT_CENTS} cents")]
    TooLarge,
    #[error(
        "the amount is ambiguous: its {0:?} can be a decimal separator; write integer cents as digits only"
    )]
    Ambiguous(char),
    #[error("the amount is not an integer number of cents; write digits only")]
    NotAnInteger,
}

/// An amount, and the separator between its groups of three digits.
pub struct ParsedAmount {
    pub cents: u64,
    pub grouping: Grouping,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Grouping {
    /// No separator, or one that is never a decimal separator.
    Unambiguous,
    /// A single comma or period, as in `1,234`.
    Single(char),
    /// A comma or period that repeats, as in `1,234,567`, and so is no decimal separator.
    Repeated(char),
}

/// Parses digits without any separator.
pub fn parse_digits(text: &str) -> Result<u64, AmountError> {
    match text.as_bytes() {
        [] => Err(AmountError::Empty),
        [b'-' | b'(', b'0'..=b'9', ..] => Err(AmountError::Negative),
        digits if digits.iter().all(u8::is_ascii_digit) => (text.parse().ok())
            .filter(|&cents| cents <= MAX_AMOUNT_CENTS)
            .ok_or(AmountError::TooLarge),
        _ => Err(match text.chars().rfind(|&c| c == ',' || c == '.') {
            Some(separator) => AmountError::Ambiguous(separator),
            None => AmountError::NotAnInteger,
        }),
    }
}

/// Parses digits that a spreadsheet may have grouped by thousands.
pub fn parse_grouped_digits(text: &str) -> Result<ParsedAmount, AmountError> {
    let separator = (text.chars().find(|c| GROUP_SEPARATORS.contains(c)))
        .filter(|&separator| is_grouped_by_thousands(text, separator));
    let Some(separator) = separator else {
        return Ok(ParsedAmount {
            cents: parse_digits(text)?,
            grouping: Grouping::Unambiguous,
        });
    };
    Ok(ParsedAmount {
        cents: parse_digits(&text.replace(separator, ""))?,
        grouping: match (separator, text.matches(separator).count()) {
            (',' | '.', 1) => Grouping::Single(separator),
            (',' | '.', _) => Grouping::Repeated(separator),
            _ => Grouping::Unambiguous,
        },
    })
}

fn is_grouped_by_thousands(text: &str, separator: char) -> bool {
    let mut groups = text.split(separator);
    let is_leading_group = |group: &str| (1..=3).contains(&group.len()) && !group.starts_with('0');
    groups.next().is_some_and(is_leading_group) && groups.all(|group| group.len() == 3)
}
