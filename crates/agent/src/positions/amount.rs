//! Parses an amount of cents.

const GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// A text is not an amount. The message never repeats the text, since it is logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("the amount is empty; write 0 for no debt")]
    Empty,
    #[error(
        "the amount exceeds the maximum of {} cents",
        bulwark_protocol::MAX_AMOUNT_CENTS
    )]
    TooLarge,
    #[error("the amount has decimals, so its unit is ambiguous; write integer cents")]
    Decimal,
    #[error(
        "the amount is ambiguous: its {0:?} can be a decimal separator; write integer cents as digits only"
    )]
    Ambiguous(char),
    #[error("the amount is not an integer number of cents; write digits only")]
    NotAnInteger,
}

/// An amount, and the separator between its groups of three digits.
#[derive(Clone, Copy)]
pub struct ParsedAmount {
    pub cents: i64,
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

/// Parses digits with an optional sign. The result can exceed the maximum of a position.
fn parse_cents(text: &str) -> Result<i64, AmountError> {
    let (sign, digits) = split_sign(text);
    match digits.rsplit_once([',', '.']) {
        _ if text.is_empty() => Err(AmountError::Empty),
        None if is_digits(digits) => {
            (digits.parse().map(|cents: i64| sign * cents)).map_err(|_| AmountError::TooLarge)
        }
        Some((_, fraction)) if fraction.len() <= 2 && is_digits(fraction) => {
            Err(AmountError::Decimal)
        }
        _ => Err(AmountError::NotAnInteger),
    }
}

/// Parses a CSV cell, whose digits a spreadsheet may have grouped by thousands.
pub fn parse_cell(cell: &[u8]) -> Result<ParsedAmount, AmountError> {
    let build_ungrouped = |cents| ParsedAmount {
        cents,
        grouping: Grouping::Unambiguous,
    };
    // Almost every cell is a few digits, and 18 of them cannot overflow.
    let append_digit = |cents: i64, byte: &u8| {
        (byte.is_ascii_digit()).then(|| cents * 10 + i64::from(byte - b'0'))
    };
    if (1..=18).contains(&cell.len())
        && let Some(cents) = cell.iter().try_fold(0, append_digit)
    {
        return Ok(build_ungrouped(cents));
    }
    let text = (str::from_utf8(cell).map_err(|_| AmountError::NotAnInteger)?).trim();
    let (_, digits) = split_sign(text);
    let separator = (digits.chars().find(|c| GROUP_SEPARATORS.contains(c)))
        .filter(|&separator| is_grouped_by_thousands(digits, separator));
    let Some(separator) = separator else {
        return parse_cents(text).map(build_ungrouped);
    };
    Ok(ParsedAmount {
        cents: parse_cents(&text.replace(separator, ""))?,
        grouping: match (separator, text.matches(separator).count()) {
            (',' | '.', 1) => Grouping::Single(separator),
            (',' | '.', _) => Grouping::Repeated(separator),
            _ => Grouping::Unambiguous,
        },
    })
}

/// Returns the sign as 1 or -1, and the rest. Accounting formats write -5 as `(5)` or `5-`.
fn split_sign(text: &str) -> (i64, &str) {
    let negated = (text.strip_prefix(['-', '\u{2212}']))
        .or_else(|| text.strip_suffix('-'))
        .or_else(|| text.strip_prefix('(')?.strip_suffix(')'));
    match negated {
        Some(digits) => (-1, digits),
        None => (1, text.strip_prefix('+').unwrap_or(text)),
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_grouped_by_thousands(text: &str, separator: char) -> bool {
    let mut groups = text.split(separator);
    let is_leading_group = |group: &str| (1..=3).contains(&group.len()) && !group.starts_with('0');
    groups.next().is_some_and(is_leading_group) && groups.all(|group| group.len() == 3)
}
