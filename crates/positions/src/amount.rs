//! Parses an amount of cents.

const GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// A text is not an amount. The message never repeats the text, since it is logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error("the amount is empty; write 0 for no debt")]
    Empty,
    #[error(
        "the amount exceeds the maximum of {} cents",
        bulwark_types::MAX_AMOUNT_CENTS
    )]
    TooLarge,
    #[error("the amount has decimals, so its unit is ambiguous; write integer cents")]
    Decimal,
    #[error(
        "the amount has zero decimals, so its unit is ambiguous; if it is cents, set allow_zero_decimals"
    )]
    ZeroDecimals,
    #[error(
        "the amount is ambiguous: its {0:?} can be a decimal separator; write integer cents as digits only"
    )]
    Ambiguous(char),
    #[error("the amount is not an integer number of cents; write digits only")]
    NotAnInteger,
}

/// For each bit of a set of assumptions, the error of an amount if its book does not support it.
pub const ASSUMPTION_ERRORS: [AmountError; 3] = [
    AmountError::Ambiguous(','),
    AmountError::Ambiguous('.'),
    AmountError::ZeroDecimals,
];
/// The assumption that `1200.0` is an integer that a data frame holds as a float.
pub const FLOAT_ASSUMPTION: u8 = 1 << 2;

#[derive(Clone, Copy, Default)]
pub struct ParsedAmount {
    pub cents: i64,
    /// What other amounts must show, such as that the comma of `1,234` groups digits.
    pub assumptions: u8,
    /// The assumptions that this amount supports, as `1,234,567` does.
    pub evidence: u8,
}

/// Parses digits with an optional sign. The result can exceed the maximum of a position.
fn parse_cents(text: &str) -> Result<i64, AmountError> {
    let (sign, digits) = split_sign(text);
    match digits.rsplit_once([',', '.']) {
        _ if text.is_empty() => Err(AmountError::Empty),
        None if is_digits(digits) => {
            (digits.parse().map(|cents: i64| sign * cents)).map_err(|_| AmountError::TooLarge)
        }
        Some((_, fraction)) if is_digits(fraction) => Err(AmountError::Decimal),
        _ => Err(AmountError::NotAnInteger),
    }
}

/// Parses a CSV cell, whose digits a spreadsheet may have grouped by thousands.
#[inline]
pub fn parse_cell(cell: &[u8], allow_zero_decimals: bool) -> Result<ParsedAmount, AmountError> {
    // Almost every cell is a few digits, and 18 of them cannot overflow.
    let append_digit = |cents: i64, byte: &u8| {
        (byte.is_ascii_digit()).then(|| cents * 10 + i64::from(byte - b'0'))
    };
    if (1..=18).contains(&cell.len())
        && let Some(cents) = cell.iter().try_fold(0, append_digit)
    {
        return Ok(ParsedAmount {
            cents,
            ..ParsedAmount::default()
        });
    }
    let text = (str::from_utf8(cell).map_err(|_| AmountError::NotAnInteger)?).trim();
    // Db2 ends a decimal that has no fraction with a point.
    let text = (text.strip_suffix('.'))
        .filter(|integer| is_digits(split_sign(integer).1))
        .unwrap_or(text);
    // Three zeros are a group of digits.
    let zero_decimals = text.rfind([',', '.']).filter(|&index| {
        matches!(&text[index + 1..], "0" | "00" | "0000")
            && !text[..index].contains(&text[index..=index])
    });
    let Some(index) = zero_decimals else {
        return parse_grouped_cents(text);
    };
    let assumptions = match text.len() - index - 1 {
        _ if allow_zero_decimals => 0,
        1 => FLOAT_ASSUMPTION,
        _ => return Err(AmountError::ZeroDecimals),
    };
    parse_grouped_cents(&text[..index]).map(|amount| ParsedAmount {
        assumptions,
        ..amount
    })
}

fn parse_grouped_cents(text: &str) -> Result<ParsedAmount, AmountError> {
    let (_, digits) = split_sign(text);
    let separator = (digits.chars().find(|c| GROUP_SEPARATORS.contains(c)))
        .filter(|&separator| is_grouped_by_thousands(digits, separator));
    let Some(separator) = separator else {
        return parse_cents(text).map(|cents| ParsedAmount {
            cents,
            ..ParsedAmount::default()
        });
    };
    let assumption = u8::from(separator == ',') | u8::from(separator == '.') << 1;
    let is_repeated = text.matches(separator).count() > 1;
    Ok(ParsedAmount {
        cents: parse_cents(&text.replace(separator, ""))?,
        assumptions: assumption,
        evidence: if is_repeated { assumption } else { 0 },
    })
}

/// Returns whether `cell` has the form of an amount.
pub fn is_amount(cell: &[u8]) -> bool {
    parse_cell(cell, true).is_ok()
}

/// Returns whether a digit follows a decimal separator in `cell`, which is not a valid amount.
pub fn has_fraction(cell: &[u8]) -> bool {
    (cell.windows(2)).any(|pair| matches!(pair, [b'.' | b',', b'0'..=b'9']))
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
