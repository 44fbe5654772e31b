//! What a numeric type makes of an ID of only digits. The result can be a valid ID of another borrower.

/// A spreadsheet keeps this many digits of a number, and replaces the others with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// A spreadsheet displays and exports a number of this many digits in scientific notation.
const MIN_SCIENTIFIC_DIGIT_COUNT: usize = 12;
/// The digits that `1.23457E+17` keeps. A later export can write such a cell as an integer again.
const MANTISSA_DIGIT_COUNT: usize = 6;
/// The digits that `1.23E+17` keeps.
const SHORT_MANTISSA_DIGIT_COUNT: usize = 3;

/// Returns whether `key_text` is a number that `1.23E+11` or the like can have become.
pub fn is_short_mantissa(key_text: &str) -> bool {
    let digits = key_text.trim_start_matches('0');
    digits.len() >= MIN_SCIENTIFIC_DIGIT_COUNT
        && digits.trim_end_matches('0').len() <= SHORT_MANTISSA_DIGIT_COUNT
        && digits.bytes().all(|byte| byte.is_ascii_digit())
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

/// Lists `digits` as scientific notation rounds it, as a spreadsheet truncates it or rounds it up, and as the
/// exact and the shortest decimal of a 64-bit float. `digits` has no leading zero.
pub(super) fn list_rounded_numbers(digits: &str) -> Vec<String> {
    let round_number = |digit_count: usize, is_rounded_up: bool| {
        let (leading, trailing) = digits.split_at(digit_count);
        let leading: u64 = leading.parse().expect("15 digits fit in a u64");
        format!(
            "{}{}",
            leading + u64::from(is_rounded_up),
            "0".repeat(trailing.len())
        )
    };
    let mut numbers = Vec::new();
    if digits.len() >= MIN_SCIENTIFIC_DIGIT_COUNT {
        let is_rounded_up = digits.as_bytes()[MANTISSA_DIGIT_COUNT] >= b'5';
        numbers.push(round_number(MANTISSA_DIGIT_COUNT, is_rounded_up));
    }
    if let Some(is_rounded) = is_rounded_number(digits) {
        let float: f64 = digits.parse().expect("digits are a valid f64");
        numbers.extend([
            round_number(SPREADSHEET_DIGIT_COUNT, false),
            round_number(SPREADSHEET_DIGIT_COUNT, !is_rounded),
            format!("{float:.0}"),
            float.to_string(),
        ]);
    }
    numbers
}
