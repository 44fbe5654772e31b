//! What a numeric type makes of an ID of only digits. The result can be a valid ID of another borrower.

/// A spreadsheet keeps this many digits of a number, and replaces the others with zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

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

/// Lists `digits` as a spreadsheet truncates it or rounds it up, and as the exact and the shortest
/// decimal of a 64-bit float. `digits` has no leading zero.
pub(super) fn list_rounded_numbers(digits: &str) -> Vec<String> {
    let Some(is_rounded) = is_rounded_number(digits) else {
        return Vec::new();
    };
    let (leading, trailing) = digits.split_at(SPREADSHEET_DIGIT_COUNT);
    let leading: u64 = leading.parse().expect("15 digits fit in a u64");
    let float: f64 = digits.parse().expect("digits are a valid f64");
    let zeros = "0".repeat(trailing.len());
    vec![
        format!("{leading}{zeros}"),
        format!("{}{zeros}", leading + u64::from(!is_rounded)),
        format!("{float:.0}"),
        float.to_string(),
    ]
}
