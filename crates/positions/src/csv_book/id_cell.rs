//! Detects ID cells that no longer name their borrower, who would appear to have no debt.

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

/// Returns what a spreadsheet makes of `canonical`, by truncating it or by rounding it up.
pub fn list_rounded_numbers(canonical: &str) -> impl Iterator<Item = String> {
    let leading = is_rounded_number(canonical)
        .and_then(|_| canonical[..SPREADSHEET_DIGIT_COUNT].parse::<u64>().ok());
    (leading
        .into_iter()
        .flat_map(|leading| [leading, leading + 1]))
    .map(|leading| leading.to_string() + &"0".repeat(canonical.len() - SPREADSHEET_DIGIT_COUNT))
}
