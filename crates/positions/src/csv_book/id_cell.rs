//! Detects ID cells that label a row of totals, and so name no borrower.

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

pub fn is_totals_label(text: &str) -> bool {
    let label = text.trim_end_matches(':');
    TOTALS_LABELS
        .iter()
        .any(|other| other.eq_ignore_ascii_case(label))
        || CAPITALIZED_TOTALS_LABELS.contains(&label)
}
