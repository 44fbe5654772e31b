//! Reads a file of checks, as a spreadsheet or a script has saved it.
//!
//! Invariant: a file with any malformed row gives no request, and no column is ignored, since a misspelled optional
//! amount would change verdicts.

mod split_amounts;

use std::{borrow::Cow, fs, path::Path};

use anyhow::{Context, bail, ensure};
use bulwark_messages::document::CheckRequest;
use bulwark_positions::RecordReader;
use bulwark_types::options::Priority;
use encoding_rs::{Encoding, UTF_8};
use serde_json::{Value, json, value::RawValue};

use self::split_amounts::SplitAmounts;

/// Leaves time to wait for spare capacity.
const DEFAULT_TIMEOUT_MS: u32 = 30_000;
const DELIMITERS: [u8; 4] = *b",;\t|";
const REQUIRED_COLUMNS: [&str; 4] = [
    "borrower_id",
    "monthly_income_cents",
    "requested_amount_cents",
    "monthly_payment_cents",
];
const OPTIONAL_COLUMNS: [&str; 7] = [
    "co_borrower_id",
    "reference",
    "policy",
    "variable_rate_amount_cents",
    "payoff_balance_cents",
    "payoff_monthly_payment_cents",
    "payoff_variable_rate_cents",
];

/// A line number, from 1, and a request with the command's defaults in a canonical spelling.
type NumberedRequest = (u64, Box<RawValue>);

/// `policy` applies to the requests that name none.
pub fn read_requests(path: &Path, policy: Option<&str>) -> anyhow::Result<Vec<NumberedRequest>> {
    parse_requests(&fs::read(path)?, policy)
}

fn parse_requests(bytes: &[u8], policy: Option<&str>) -> anyhow::Result<Vec<NumberedRequest>> {
    let (encoding, mark_length) = Encoding::for_bom(bytes).unwrap_or((UTF_8, 0));
    let text = (encoding
        .decode_without_bom_handling_and_without_replacement(&bytes[mark_length..]))
    .context("the file is not UTF-8, or UTF-16 with a byte order mark; save it as CSV UTF-8")?;
    let mut requests = Vec::new();
    let mut add_request = |line_number, request: anyhow::Result<CheckRequest>| {
        let request = request.and_then(|request| encode_request(request, policy));
        requests.push((
            line_number,
            request.with_context(|| format!("line {line_number}"))?,
        ));
        Ok(())
    };
    match text.trim_start().chars().next() {
        Some('[') => bail!("expected one JSON object on each line; convert it with jq -c '.[]'"),
        Some('{') => (text.lines().zip(1..))
            .filter(|(line, _)| !line.trim().is_empty())
            .try_for_each(|(line, number)| add_request(number, parse_json_line(line)))?,
        Some(_) => visit_csv_rows(&text, add_request)?,
        None => {}
    }
    ensure!(!requests.is_empty(), "the file has no checks");
    Ok(requests)
}

fn parse_json_line(line: &str) -> anyhow::Result<CheckRequest> {
    serde_json::from_str(line)
        .map_err(|error| anyhow::Error::msg(error.to_string().replace(" at line 1 ", " at ")))
}

/// The result is part of the idempotency keys, so a release that changes it must not resume an earlier run.
fn encode_request(
    mut request: CheckRequest,
    policy: Option<&str>,
) -> anyhow::Result<Box<RawValue>> {
    (request.application.validate())
        .map_err(|error| anyhow::anyhow!("{} {error}", error.get_field()))?;
    request.policy = request.policy.or(policy.map(str::to_owned));
    request.timeout_ms.get_or_insert(DEFAULT_TIMEOUT_MS);
    request.priority.get_or_insert(Priority::Background);
    request.callback.get_or_insert(false);
    Ok(serde_json::value::to_raw_value(&request)?)
}

fn visit_csv_rows(
    text: &str,
    mut visit: impl FnMut(u64, anyhow::Result<CheckRequest>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let delimiter = (text.bytes().find(|byte| DELIMITERS.contains(byte))).unwrap_or(b',');
    let mut reader = RecordReader::new(text.as_bytes(), delimiter);
    let (mut columns, mut line_number) = (None, 1);
    let mut split_amounts = SplitAmounts::default();
    loop {
        let previous_start = reader.start;
        let has_record = reader.read_record();
        line_number += text[previous_start..reader.start].matches('\n').count() as u64;
        if !has_record.with_context(|| format!("line {line_number}"))? {
            return split_amounts.check_rows();
        }
        let cells = Vec::from_iter(reader.fields.iter().map(|field| field.decode_text()));
        if reader.fields.iter().all(|field| field.is_blank())
            || (columns.is_none() && cells[0] == "sep=")
        {
            continue;
        }
        ensure!(
            reader.split_lines().is_none(),
            "line {line_number}: a quoted cell contains a line break; a quote is not closed"
        );
        match &columns {
            None => columns = Some(parse_header(&cells)?),
            Some(columns) => {
                visit(line_number, parse_row(columns, &cells))?;
                if delimiter == b',' {
                    split_amounts.add_row(line_number, columns, &reader);
                }
            }
        }
    }
}

fn parse_header(cells: &[Cow<str>]) -> anyhow::Result<Vec<String>> {
    let columns = Vec::from_iter(
        cells
            .iter()
            .map(|name| name.to_lowercase().replace(' ', "_")),
    );
    for name in REQUIRED_COLUMNS {
        ensure!(
            columns.iter().any(|column| column == name),
            "the header has no column {name}; it needs {}",
            REQUIRED_COLUMNS.join(", ")
        );
    }
    for (index, name) in (columns.iter().enumerate()).filter(|(_, name)| !name.is_empty()) {
        ensure!(
            REQUIRED_COLUMNS.contains(&name.as_str()) || OPTIONAL_COLUMNS.contains(&name.as_str()),
            "the header has the unknown column {name:?}; the optional columns are {}",
            OPTIONAL_COLUMNS.join(", ")
        );
        ensure!(
            !columns[..index].contains(name),
            "the header has the column {name} twice"
        );
    }
    Ok(columns)
}

fn parse_row(columns: &[String], cells: &[Cow<str>]) -> anyhow::Result<CheckRequest> {
    let mut request = json!({"application": {}});
    for index in 0..columns.len().max(cells.len()) {
        let column = columns.get(index).map_or("", String::as_str);
        match (column, cells.get(index).map_or("", |cell| cell)) {
            (_, "") => ensure!(!REQUIRED_COLUMNS.contains(&column), "{column} is empty"),
            ("", _) => bail!("cell {} has no column; is a delimiter unquoted?", index + 1),
            ("co_borrower_id", cell) => request["co_borrower_ids"] = json!([cell]),
            (_, cell) if column.ends_with("_cents") => {
                let cents: u64 = (cell.parse().ok()).with_context(|| {
                    format!("{column} must be a whole number of cents, without separators")
                })?;
                request["application"][column] = cents.into();
            }
            (_, cell) => request[column] = Value::from(cell),
        }
    }
    ensure!(
        cells.len() == columns.len(),
        "the row has {} cells, but the header has {}; is a delimiter unquoted?",
        cells.len(),
        columns.len()
    );
    Ok(serde_json::from_value(request)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CSV: &str = "borrower_id,monthly_income_cents,requested_amount_cents,monthly_payment_cents\nb-1,650000,0,0\n";
    /// Changing it gives the unfinished checks of an earlier run new keys.
    const REQUEST: &str = r#"{"borrower_id":"b-1","timeout_ms":30000,"application":{"monthly_income_cents":650000,"requested_amount_cents":0,"monthly_payment_cents":0},"priority":"background","callback":false}"#;

    #[test]
    fn every_dialect_gives_the_same_request() {
        let tabs = format!("\u{feff}{}", CSV.replace(',', "\t").replace('\n', "\r\n"));
        let json = r#"{"application": {"monthly_payment_cents": 0, "requested_amount_cents": 0, "monthly_income_cents": 650000}, "borrower_id": "b-1"}"#;
        let files: [(Vec<u8>, u64); 9] = [
            (CSV.into(), 2),
            (CSV.trim_end().replace('\n', "\r").into(), 2),
            (tabs.encode_utf16().flat_map(u16::to_le_bytes).collect(), 2),
            (tabs.into(), 2),
            (format!("sep=;\n{}", CSV.replace(',', ";")).into(), 3),
            (format!("{},,,\n\n", CSV.replace('\n', ",\n\n")).into(), 3),
            (CSV.replace("borrower_id", "\"Borrower ID\"").into(), 2),
            (CSV.replace(',', " , ").into(), 2),
            (format!("\u{feff}\r\n{json}\r\n\r\n").into(), 2),
        ];
        for (index, (bytes, line_number)) in files.iter().enumerate() {
            let requests = parse_requests(bytes, None).unwrap();
            let requests = Vec::from_iter(requests.iter().map(|(line, text)| (*line, text.get())));
            assert_eq!(requests, [(*line_number, REQUEST)], "file {index}");
        }
    }

    #[test]
    fn split_amount_is_refused_in_a_row_that_omits_a_cell() {
        let header = CSV.replacen('\n', ",reference\n", 1);
        let parse_row =
            |row| parse_requests(header.replace("b-1,650000,0,0", row).as_bytes(), None);
        for row in [
            "b-1,650000,0,480,000",
            "b-1,650000,0,4,800.00",
            "b-1,650000,2,500,9000",
            "b-1,650,000,2500000,48000",
            "b-1,650000,4,80,000",
            "b-1,650000,0,\u{a0}480,000\u{a0}",
            "b-1,650000,0,0480,000",
            "b-1,650000,0,480,000kr",
            "b-1,650000,0,480,00",
            "b-1,650000,0,4800,50",
            "b-1,650000,0,4800,50 EUR",
            "b-1,650000,0,4800,00kr",
            "b-1,650000,0,480,000 (12)",
            "b-1,650000,0,4800,50 €",
            "b-1,650000,0,480, 000",
            "b-1,650000,0,480 ,000",
            "b-1,650000,0,+480,\u{a0}000",
            "b-1,650000,0,48000,A-1\nb-2,650000,0,4800,50",
            "b-1,650000,0,48000,1\nb-2,650000,0,4800,00",
            "b-1,650000,0,48000,1\nb-2,650000,0,480,500",
        ] {
            let message = format!("{:#}", parse_row(row).expect_err(row));
            assert!(message.contains("also read as one amount"), "{message}");
        }
        for row in [
            "b-1,650000,0,480,\"000\"",
            "b-1,650000,0,48000,123",
            "b-1,650000,0,0,123",
            "b-1,650000,0,480,2027",
            "b-1,650000,0,0,17",
            "b-1,650000,0,48000,47abfcde",
            "b-1,650000,0,48000,00abfcde",
            "b-1,650000,0,48000,12-A",
            "b-1,650000,0,48000,27QXZ",
            "b-1,650000,0,48000,30-year fixed",
            "b-1,650000,0,48000,15 Main Street",
            "b-1,650000,90000,950,550e8400-e29b-41d4-a716-446655440000",
            "b-1,650000,90000,950,123-4567",
            "b-1,650000,0,75,15/01/2027",
        ] {
            assert_eq!(parse_row(row).expect(row).len(), 1);
        }
    }

    #[test]
    fn numeric_references_are_no_parts_of_amounts() {
        let header = CSV.lines().next().unwrap();
        for numbers in [1..=20, 95..=120] {
            let rows = numbers.map(|number| format!("b-1,650000,0,48000,{number}\n"));
            let file = format!("{header},reference\n{}", String::from_iter(rows));
            parse_requests(file.as_bytes(), None).unwrap();
        }
        let file = "reference,monthly_payment_cents,borrower_id,monthly_income_cents,requested_amount_cents\n00000123,950,b-1,650000,0";
        parse_requests(file.as_bytes(), None).unwrap();
    }

    #[test]
    #[should_panic(expected = "TOOL1: a decimal comma has been read as a delimiter")]
    fn decimal_comma_among_row_numbers_is_refused() {
        // The last row is also a payment of 4800 with the reference 50.
        let header = CSV.lines().next().unwrap();
        let file = format!("{header},reference\nb-1,650000,0,4800,1\nb-2,650000,0,4800,50");
        parse_requests(file.as_bytes(), None)
            .expect_err("TOOL1: a decimal comma has been read as a delimiter");
    }

    #[test]
    fn error_names_the_line_and_the_column() {
        let add_column = |name| CSV.replacen('\n', &format!(",{name}\n"), 1);
        let header = add_column("reference").replace("b-1,650000,0,0\n", "");
        let files: [(Vec<u8>, &str); 16] = [
            (Vec::new(), "no checks"),
            (
                format!("{CSV}b-2,650000,4800,5,").into(),
                "line 3: the row has 5 cells",
            ),
            (
                format!("{header}b-1,650000,0,480,000,").into(),
                "line 2: the row has 6 cells",
            ),
            (
                format!("{header}b-1,650000,0,4800,50\nb-2,650000,0,0").into(),
                "line 3: the row has 4 cells",
            ),
            (
                format!("{header}\nb-1,1,0,0,\"a\nb-2,1,0,0,b\n").into(),
                "line 3: a quote is not closed",
            ),
            (
                format!("{header}b-1,1,0,0,\"a\nb-2,1,0,0,b\"\n").into(),
                "line 2: a quoted cell contains a line break",
            ),
            (b"borrower_id\nM\xfcller".into(), "not UTF-8"),
            (b"[{}]".into(), "jq -c"),
            (b"b-1,650000,0,0".into(), "no column borrower_id"),
            (add_column("payoff_cents").into(), "unknown column"),
            (add_column("borrower_id").into(), "twice"),
            (
                format!("{CSV}b-2,6500.00,0,0").into(),
                "line 3: monthly_income_cents must be a whole",
            ),
            (
                format!("{CSV}b-2,650,000,0,0").into(),
                "line 3: cell 5 has no column",
            ),
            (
                format!("{CSV}b-2,650000,0").into(),
                "line 3: monthly_payment_cents is empty",
            ),
            (
                format!("{CSV}b-2,99999999999,0,0").into(),
                "monthly_income_cents must be from 0",
            ),
            (
                format!("{REQUEST}\n{{\"borower_id\": 1}}").into(),
                "line 2: unknown field `borower_id`",
            ),
        ];
        for (bytes, expected) in files {
            let message = format!("{:#}", parse_requests(&bytes, None).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
