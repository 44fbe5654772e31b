use bulwark_types::{MAX_AMOUNT_CENTS, borrower_id::IdSchemes};

use super::{chunks::CHUNK_BYTES, *};

pub const HEADER: &str =
    "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents";
const DEBT: Option<[u64; 3]> = Some([40_000_000, 0, 300_000]);
const TRAILING_ZEROS: &str = "allow_trailing_zero_ids = true";
const DEBT_CELLS: &str = "40000000,0,300000";

/// `settings` is TOML, and `templates` are those of one ID scheme, between pipes. Empty ones declare none.
pub fn parse_file(
    bytes: &[u8],
    settings: &str,
    templates: &str,
    max_unattributed_balance_cents: u64,
) -> Result<CsvBook, String> {
    let config = toml::from_str(&format!("path = ''\n{settings}")).unwrap();
    let settings = ClusterSettings {
        borrower_id_schemes: match templates {
            "" => IdSchemes::default(),
            _ => IdSchemes::from_templates(&Vec::from_iter(templates.split('|'))).unwrap(),
        },
        max_unattributed_balance_cents,
        ..ClusterSettings::default()
    };
    CsvBook::parse(
        io::Cursor::new(bytes),
        bytes.len(),
        Timestamp(0),
        &config,
        &settings,
    )
    .map_err(|error| error.to_string())
}

/// Parses a plain book.
fn parse_with_settings(bytes: &[u8], settings: &str, templates: &str) -> Result<CsvBook, String> {
    parse_file(
        bytes,
        &format!("require_totals = false\n{settings}"),
        templates,
        0,
    )
}

pub fn parse_bytes(bytes: &[u8]) -> Result<CsvBook, String> {
    parse_with_settings(bytes, "title_prefixes = ['Positions']", "")
}

fn parse_rows_with(rows: &str, settings: &str) -> Result<CsvBook, String> {
    parse_with_settings(format!("{HEADER}\n{rows}\n").as_bytes(), settings, "")
}

fn parse_rows(rows: &str) -> Result<CsvBook, String> {
    parse_bytes(format!("{HEADER}\n{rows}\n").as_bytes())
}

/// Returns `None` for an unusable position.
/// An ID that the book's schemes refuse is read as a request from before they were declared.
pub fn get_amounts(book: &CsvBook, borrower_id: &str) -> Option<[u64; 3]> {
    let id = (book.get_rules().id_schemes.parse_request(borrower_id))
        .or_else(|_| IdSchemes::default().parse_request(borrower_id));
    let position = book.get_position(&id.unwrap());
    position.is_usable().then(|| position.get_amounts())
}

#[track_caller]
pub fn assert_refused(result: Result<CsvBook, String>, expected: &str) {
    let error = result
        .err()
        .unwrap_or_else(|| panic!("accepted; expected {expected:?}"));
    assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    assert!(!error.contains("987") && !error.contains("b-1"), "{error}");
}

#[test]
fn rows_of_one_borrower_add_up_and_an_unknown_borrower_is_zero() {
    let book = parse_rows("b-1,10,2,3\nb-2,7,7,7\n b-1 ,100,20,30").unwrap();
    assert_eq!(get_amounts(&book, "b-1"), Some([110, 22, 33]));
    assert_eq!(get_amounts(&book, "b-3"), Some([0, 0, 0]));
}

#[test]
fn sum_above_the_maximum_stays_out_of_range() {
    let book = parse_rows(&format!("b-1,{MAX_AMOUNT_CENTS},0,1\n").repeat(3)).unwrap();
    let position = book.get_position(&IdSchemes::default().parse_request("b-1").unwrap());
    assert_eq!(position.get_amounts(), [MAX_AMOUNT_CENTS + 1, 0, 3]);
}

#[test]
fn spreadsheet_layouts_give_the_same_position() {
    let with_delimiter =
        |delimiter| format!("{HEADER}\nb-1,1200000,0,4500\n").replace(',', delimiter);
    for text in [
        with_delimiter(";"),
        with_delimiter("\t"),
        with_delimiter(", ").replace("b-1", " \"b-1\" "),
        with_delimiter("|") + "\x1a",
        format!("sep=;\r\n{}", with_delimiter(";").replace('\n', "\r\n")),
        format!("Positions,,,\n,,,\n{HEADER},\n\n\" b-1 \", 1200000 ,0,4500,\n,,,\n"),
        format!("{HEADER}\nb-1,\"1,200,000\",0,\"4,500\",\n"),
        format!("{HEADER}\nb-1,1\u{a0}200\u{a0}000,0,4'500\n"),
        format!("{HEADER}\nb-1,1000000,0,4000\n\u{feff}{HEADER}\nb-1,200000,0,500\n"),
        "Name,Monthly Payment Cents,Borrower ID,BALANCE_CENTS,variable_rate_balance_cents\n\
         \"Doe,\nJ. \"\"Jo\"\"\",4500,b-1,1200000,0\n5\" pipes,0,b-2,0,0\n"
            .to_owned(),
    ] {
        let book = parse_bytes(text.as_bytes()).expect(&text);
        assert_eq!(
            get_amounts(&book, "b-1"),
            Some([1_200_000, 0, 4500]),
            "{text}"
        );
    }
}

#[test]
fn every_spelling_of_an_id_finds_its_row() {
    for (cell, requested) in [
        ("=\"001002\"", "001002"),
        ("\"=\"\"001002\"\"\"", "1002"),
        ("1002.0", "1002"),
        ("\"1,002,003\"", "1002003"),
        ("b-2\u{200b}", "b-2"),
        ("12345678", "012345678"),
        (
            "6F1C2A9E-3B4D-4E5F-8A7B-0C1D2E3F4A5B",
            "6f1c2a9e-3b4d-4e5f-8a7b-0c1d2e3f4a5b",
        ),
        ("mu\u{308}hle-2", "mühle-2"),
        ("\"b,\"\"1\"", "b,\"1"),
    ] {
        let book = parse_rows(&format!("{cell},{DEBT_CELLS}")).unwrap();
        assert_eq!(get_amounts(&book, requested), DEBT, "{cell}");
    }
}

#[test]
fn ids_that_fold_together_or_differ_only_in_punctuation_are_unusable() {
    let rows = "007,1,0,0\n7,2,0,0\nab-1,1,0,0\nAB-1,1,0,0\nc-1,1,0,0\nc1,1,0,0\nd-1,5,0,0\n1-23,6,0,0\n12-3,7,0,0";
    let book = parse_rows(rows).unwrap();
    for id in ["007", "7", "ab-1", "AB-1", "c-1", "c1", "d1", "d_1"] {
        assert_eq!(get_amounts(&book, id), None, "{id}");
    }
    for (id, balance) in [("d-1", 5), ("1-23", 6), ("12-3", 7)] {
        assert_eq!(get_amounts(&book, id), Some([balance, 0, 0]));
    }
    assert_eq!(book.get_statistics().counts.conflicting_borrower_count, 3);
}

#[test]
fn bad_amount_fails_one_borrower_and_is_named_without_its_value() {
    for (cells, expected) in [
        ("987.65,0,0", "balance_cents: the amount has decimals"),
        (
            "0,\"987,650\",0",
            "variable_rate_balance_cents: the amount is ambiguous",
        ),
        (
            "9.87E+06,0,0",
            "balance_cents: the amount is not an integer",
        ),
        ("$987,0,0", "balance_cents: the amount is not an integer"),
        ("0,0,-987", "monthly_payment_cents: the payment is negative"),
        (
            "-987,0,-987",
            "monthly_payment_cents: the payment is negative",
        ),
        ("987,0,", "monthly_payment_cents: the amount is empty"),
        (",,", "balance_cents: the amount is empty"),
        ("98700000000,0,0", "balance_cents: the amount exceeds"),
        (
            "98700000000000000000000,0,0",
            "balance_cents: the amount exceeds",
        ),
    ] {
        let book = parse_rows(&format!(
            "b-1,1,1,1\r\n\r\n\r\nb-1,{cells}\nb-2,{DEBT_CELLS}"
        ))
        .unwrap();
        assert_eq!(get_amounts(&book, "b-1"), None, "{cells}");
        assert_eq!(get_amounts(&book, "b-2"), DEBT, "{cells}");
        let message = book.get_statistics().first_bad_amount.clone().unwrap();
        assert!(
            message.starts_with(&format!("row 5, column {expected}")),
            "{message}"
        );
        assert!(!message.contains("987"), "{message}");
    }
}

#[test]
fn credit_balance_is_zero_debt_and_offsets_nothing() {
    let book = parse_rows(&format!(
        "b-1,(2500),0,0\nb-2,{DEBT_CELLS}\nb-2,-40000000,5-,0"
    ))
    .unwrap();
    assert_eq!(get_amounts(&book, "b-1"), Some([0, 0, 0]));
    assert_eq!(get_amounts(&book, "b-2"), DEBT);
}

#[test]
fn unreadable_id_or_row_structure_refuses_the_book() {
    for (rows, expected) in [
        (
            "b-1,987,0",
            "row 2: the row has 3 fields, but the header has 4",
        ),
        ("b-1", "row 2: the row has 1 fields"),
        ("b-1,1,987,0,5", "row 2: the row has 5 fields"),
        ("b-2,1,0,0\nb-1;987;0;0", "row 3: the row has 1 fields"),
        ("b-2,1,0,0\n\"b-1,987,0,0\"", "row 3: the row has 1 fields"),
        ("page two\nb-1,987,0,0", "row 2: the row has 1 fields"),
        (
            "b-1,1,0,0\nborrower_id,monthly_payment_cents,variable_rate_balance_cents,balance_cents",
            "row 3: a second header",
        ),
        (
            "b-1,1,0,0\n,987,0,0",
            "row 3, column borrower_id: the ID is empty",
        ),
        (
            ",dollars,dollars,dollars\nb-1,1,0,0",
            "row 2, column borrower_id: the ID is empty",
        ),
        (
            "9.87E+11,1,0,0",
            "row 2, column borrower_id: the ID is a number in scientific",
        ),
        ("#N/A,1,0,0", "placeholder"),
        ("NULL,1,0,0", "placeholder"),
        ("#####,1,0,0", "placeholder"),
        ("m?hle,1,0,0", "change of encoding"),
        ("mÃ¼hle,1,0,0", "change of encoding"),
        ("b-1\0,1,0,0", "control character"),
        ("", "the file has no rows"),
    ] {
        assert_refused(parse_rows(rows), expected);
    }
    for (rows, expected) in [
        (
            "b-1,1,0,1,\"Main St\nb-2,987,0,3,open\n",
            "row 2: a quote is not closed",
        ),
        (
            "b-1,1,0,1,\"Main St\nb-2,987,0,3,\"open\"\n",
            "row 2: text follows a closing quote",
        ),
        (
            "b-1,1,0,1,\"Main St\nb-2,987,0,3,pipe 5\"\n",
            "row 2: a quoted field contains another row",
        ),
        (
            "b-1,1,0,1,\nb-2,987,0,300,000,\n",
            "row 3: the row has 6 fields",
        ),
        (
            "b-1,1,0,1,open\nb-2,987,0,30\n",
            "row 3: the row has 4 fields",
        ),
        ("b-1,1,0,1,op", "row 2: no line break ends the file"),
    ] {
        assert_refused(
            parse_bytes(format!("{HEADER},note\n{rows}").as_bytes()),
            expected,
        );
    }
}

#[test]
fn digit_group_in_an_unnamed_column_refuses_the_book() {
    let text = format!("{HEADER},\nb-1,1,0,1,checked\nb-2,987,0,300,000\n");
    assert_refused(
        parse_bytes(text.as_bytes()),
        "row 3: three digits follow the last column",
    );
}

#[test]
fn name_without_amounts_is_not_zero_debt() {
    let book = parse_rows("Jane Doe,,,\nb-1,1,0,0\nalice,,,").unwrap();
    assert_eq!(
        [get_amounts(&book, "Jane Doe"), get_amounts(&book, "alice")],
        [None, None]
    );
}

#[test]
fn column_in_another_format_refuses_the_book() {
    for (row, expected) in [
        ("b-1,987.65,0,1\n", "the unit may not be cents"),
        ("b-1,-987,0,1\n", "most balances are negative"),
        ("4111111111111110,987,0,1\n", "rounding by a spreadsheet"),
    ] {
        assert_refused(parse_rows(&(row.repeat(5) + "b-2,400000,0,3000")), expected);
    }
}

#[test]
fn totals_rows_are_checked_and_declared_footers_are_skipped() {
    let rows = format!("b-1,9000000000,0,0\nb-2,{DEBT_CELLS}\nb-3,9000000000,0,0\nb-4,-1,0,0");
    for (text, has_totals) in [
        (format!("{rows}\nTotal,18039999999,0,300000"), true),
        (format!("TOTAL:,18039999999,0,300000\n{rows}"), true),
        (
            format!("{rows}\n,18039999999,0,300000\n-- end of report --"),
            true,
        ),
        (format!("{rows}\nSumme,18039999999,,"), false),
        (format!("{rows}\n\n(4 rows)\nEOF"), false),
    ] {
        let book = parse_rows_with(&text, "footer_prefixes = ['-- end', 'EOF']").expect(&text);
        assert_eq!(get_amounts(&book, "b-2"), DEBT);
        let statistics = book.get_statistics();
        assert_eq!(statistics.counts.unusable_borrower_count, 0);
        assert_eq!(
            (statistics.counts.row_count, statistics.has_totals),
            (4, has_totals)
        );
    }
    let expected = "row 6, column monthly_payment_cents: the control total is not the sum";
    assert_refused(
        parse_rows(&format!("{rows}\nTotal,18039999999,0,300987")),
        expected,
    );
}

#[test]
fn placeholders_of_other_programs_and_languages_refuse_the_book() {
    for id in [
        "null",
        "[NULL]",
        "nan",
        "NaT",
        "undefined",
        "#NV",
        "#N/D",
        "#Н/Д",
        "#DIV/0!",
        "Err:502",
    ] {
        assert_refused(parse_rows(&format!("{id},{DEBT_CELLS}")), "placeholder");
    }
    for id in ["#1002", "Nan", "nat", "null-1"] {
        let book = parse_rows(&format!("{id},{DEBT_CELLS}")).expect(id);
        assert_eq!(get_amounts(&book, id), DEBT);
    }
}

#[test]
fn error_message_above_the_header_or_inside_the_last_row_refuses_the_book() {
    for message in [
        "ERROR:  canceling statement",
        "Msg 1205, Level 13",
        "Killed",
    ] {
        let text = format!("Positions\n{message}\n{HEADER}\nb-1,987,0,1\n");
        assert_refused(parse_bytes(text.as_bytes()), "row 2: unknown text precedes");
    }
    let row = "b-1,987,0,100";
    for length in 0..=row.len() {
        for message in [
            "ORA-03113: end-of-file",
            "connection lost, retrying",
            "Msg 1205, Level 13, State 51",
        ] {
            let rows = format!("b-2,1,0,1\n{}{message}", &row[..length]);
            assert_refused(parse_rows(&rows), "row 3");
        }
    }
    let book = parse_rows("b-1,1,0,not known\nb-2,1,0,$ 12").unwrap();
    assert_eq!(book.get_statistics().counts.unusable_borrower_count, 2);
}

#[test]
fn unknown_text_after_the_rows_refuses_the_book() {
    for message in [
        "ERROR:\nORA-01555: snapshot too old\n\n1 rows selected.",
        "ORA-03113: end-of-file on communication channel",
        "ERROR:  canceling statement due to conflict with recovery",
        "ERROR 2013 (HY000) at line 1: Lost connection to MySQL server during query",
        "Msg 1205, Level 13, State 51, Line 1",
        "Traceback (most recent call last):",
        "Sqlcmd: Error: the link failed.\nTCP Provider: Error code 0x68",
        "Verbindung getrennt,,,\n(2 rows)",
        "Killed",
        "timeout after 1 rows",
    ] {
        let rows = format!("b-1,987,0,1\n{message}");
        assert_refused(parse_rows(&rows), "row 3: ");
        assert_refused(
            parse_rows_with(&rows, "footer_prefixes = ['-- end']"),
            "footer_prefixes",
        );
    }
    let book = parse_rows(&format!("ORA-1,,,\nERROR 7,{DEBT_CELLS}")).unwrap();
    assert_eq!(get_amounts(&book, "ORA-1"), None);
    assert_eq!(get_amounts(&book, "ERROR 7"), DEBT);
}

#[test]
fn unwritten_sector_refuses_the_book_and_zero_padding_does_not() {
    let parse_with_zeros = |zero_count| {
        let zeros = "\0".repeat(zero_count);
        parse_bytes(format!("{HEADER},note\nb-1,987,0,1,a{zeros}\nb-2,{DEBT_CELLS},\n").as_bytes())
    };
    assert_refused(
        parse_with_zeros(512),
        "row 2: the file has 512 or more zero bytes",
    );
    assert_eq!(get_amounts(&parse_with_zeros(511).unwrap(), "b-2"), DEBT);
}

#[test]
fn empty_book_must_be_declared() {
    assert_eq!(
        get_amounts(&parse_rows("Total,0,0,0").unwrap(), "b-1"),
        Some([0, 0, 0])
    );
    for rows in ["", ",,,", ",0,0,0", "(0 rows)"] {
        assert_refused(parse_rows(rows), "the file has no rows");
    }
}

#[test]
fn file_without_a_complete_header_is_an_error() {
    for (text, expected) in [
        ("", "expected a header"),
        ("b-1,1,2,3\n", "expected a header"),
        (
            "borrower_id,balance_cents\n",
            "column variable_rate_balance_cents: the header lacks",
        ),
        (
            &format!("{HEADER},balance_cents\n"),
            "column balance_cents: the header has this column twice",
        ),
        (
            &format!("b-1,987,0,0\n{HEADER}\nc-1,1,0,0\n"),
            "row 1: a row with amounts precedes the header",
        ),
    ] {
        assert_refused(parse_bytes(text.as_bytes()), expected);
    }
}

#[test]
fn byte_order_marks_select_the_encoding() {
    let text = format!("\u{feff}{HEADER}\nmüller,1,2,3\n");
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.as_bytes(), &utf16] {
        assert_eq!(
            get_amounts(&parse_bytes(bytes).unwrap(), "müller"),
            Some([1, 2, 3])
        );
    }
    let latin1 = [HEADER.as_bytes(), b"\nm\xfcller,1,2,3\n"].concat();
    assert_refused(parse_bytes(&latin1), "not valid UTF-8");
}

#[test]
fn id_outside_the_declared_format_refuses_the_book() {
    let parse_id = |id| {
        let text = format!("{HEADER}\n{id},{DEBT_CELLS}\n");
        parse_with_settings(text.as_bytes(), "", "9{9}")
    };
    assert_eq!(
        get_amounts(&parse_id("012-34-5678").unwrap(), "012345678"),
        DEBT
    );
    for id in ["loan-7", "12345678"] {
        assert_refused(
            parse_id(id),
            "row 2, column borrower_id: the ID matches no template",
        );
    }
}

#[test]
fn file_of_several_chunks_has_every_row_and_exact_row_numbers() {
    const ROW_COUNT: usize = 100_000;
    let mut text = format!("{HEADER},note\r\n");
    for index in 0..ROW_COUNT {
        let note = [
            "\"two\r\nlines, \"\"quoted\"\"\"",
            "\"three\r\nshort\r\nlines\"",
            "5\" pipe",
        ][index % 3];
        text += &format!("b-{},{index},0,1,{note}\r\n", index % 1000);
    }
    assert!(text.len() > 3 * CHUNK_BYTES);
    let book = parse_bytes(text.as_bytes()).unwrap();
    for index in 0..1000 {
        let expected = [100 * index + 1000 * 4950, 0, 100];
        assert_eq!(get_amounts(&book, &format!("b-{index}")), Some(expected));
    }
    let expected = format!("row {}: the row has 2 fields", text.lines().count() + 1);
    assert_refused(
        parse_bytes(format!("{text}b-2,1\r\n{text}").as_bytes()),
        &expected,
    );
    let unclosed = format!(
        "{HEADER}\nb-2,1,1,1\n\"{}",
        "b-3,1,1,1\n".repeat(CHUNK_BYTES / 5)
    );
    assert_refused(
        parse_bytes(unclosed.as_bytes()),
        "row 3: the row exceeds 1 MiB",
    );
}

#[test]
fn row_count_is_checked_and_a_rule_of_dashes_is_skipped() {
    for trailer in [
        "\n(# rows affected)",
        "(# rows)",
        "# record(s) selected.",
        "TRL,#",
        "T,000#,,",
        "Row count: #",
    ] {
        let parse_with_count = |count| {
            let trailer = trailer.replace('#', count);
            parse_bytes(
                format!("{HEADER}\n---,---,---,---\nb-1,1,0,1\nb-2,{DEBT_CELLS}\n{trailer}")
                    .as_bytes(),
            )
        };
        let book = parse_with_count("2").expect(trailer);
        assert_eq!(get_amounts(&book, "b-2"), DEBT);
        assert!(book.get_statistics().has_row_count && book.profile.has_control);
        assert_refused(parse_with_count("3"), "the row count is not 2");
    }
    assert!(parse_rows("Total,1,0,1\nb-1,1,0,1\n(2 rows)").is_ok());
    assert_refused(
        parse_bytes(format!("{HEADER}\nTRL,1\nb-1,1,0,1").as_bytes()),
        "no line break",
    );
    assert_refused(
        parse_rows_with("EOF\nb-1,1,0,1", "footer_prefixes = ['EOF']"),
        "further rows follow",
    );
}

#[test]
fn missing_line_break_is_read_once_it_is_declared() {
    let text = format!("{HEADER}\nb-2,{DEBT_CELLS}");
    assert_refused(parse_bytes(text.as_bytes()), "allow_missing_line_break");
    let book = parse_with_settings(text.as_bytes(), "allow_missing_line_break = true", "");
    assert_eq!(get_amounts(&book.unwrap(), "b-2"), DEBT);
}

#[test]
fn zero_decimals_are_read_only_where_they_are_cents() {
    let (floats, decimals) = (
        "b-2,40000000.0,0.0,300000.0",
        "b-2,\"40,000,000.00\",0.00,\"300000,0000\"",
    );
    assert_eq!(get_amounts(&parse_rows(floats).unwrap(), "b-2"), DEBT);
    for rows in [format!("{floats}\nb-3,12.5,0,0"), decimals.into()] {
        let book = parse_rows(&rows).unwrap();
        assert_eq!(get_amounts(&book, "b-2"), None, "{rows}");
        assert!(
            (book.get_statistics().first_bad_amount.as_ref())
                .is_some_and(|cause| cause.contains("allow_zero_decimals"))
        );
        let book = parse_rows_with(&rows, "allow_zero_decimals = true").unwrap();
        assert_eq!(get_amounts(&book, "b-2"), DEBT, "{rows}");
    }
    assert_refused(
        parse_rows(&format!("{decimals}\n").repeat(5)),
        "allow_zero_decimals",
    );
    let book = parse_rows_with(
        "b-2,1.200.0,0,0\nb-3,1.000,0,0",
        "allow_zero_decimals = true",
    )
    .unwrap();
    assert_eq!(
        [get_amounts(&book, "b-2"), get_amounts(&book, "b-3")],
        [None, None]
    );
}

#[test]
fn declared_ids_can_end_in_zeros_but_hide_no_rounded_id() {
    let rows =
        String::from_iter((1..7).map(|index| format!("{index}23456789012345000,{DEBT_CELLS}\n")));
    let text = format!("{HEADER}\n{rows}");
    assert_refused(parse_bytes(text.as_bytes()), "borrower_id_schemes");
    let book = parse_with_settings(text.as_bytes(), TRAILING_ZEROS, "9{18}").unwrap();
    for (id, expected) in [
        ("123456789012345000", DEBT),
        ("123456789012345678", None),
        ("123456789012344999", None),
        ("923456789012345678", Some([0; 3])),
    ] {
        assert_eq!(get_amounts(&book, id), expected, "{id}");
    }
}

#[test]
fn further_borrower_is_counted_or_refuses_the_book() {
    for column in [
        "co_borrower_id",
        "Co-Borrower",
        "Borrower ID 2",
        "guarantor",
    ] {
        let text = format!(
            "{HEADER},{column}\nTotal,80000001,0,600000,\nb-1,{DEBT_CELLS},b-2\nb-3,{DEBT_CELLS},B-3\nb-4,1,0,0,\n"
        );
        assert_refused(parse_bytes(text.as_bytes()), "co_borrower_columns");
        for (setting, expected) in [
            ("co_borrower_columns", DEBT),
            ("ignored_columns", Some([0; 3])),
        ] {
            let book =
                parse_with_settings(text.as_bytes(), &format!("{setting} = ['{column}']"), "")
                    .unwrap();
            assert_eq!(
                ["b-1", "b-2", "b-3"].map(|id| get_amounts(&book, id)),
                [DEBT, expected, DEBT]
            );
        }
    }
    assert_refused(
        parse_rows_with("b-1,1,0,0", "co_borrower_columns = ['spouse']"),
        "column spouse: the header lacks",
    );
    for cell in ["A;B", "b-1|b-22", "\"b-1, b-2\"", "1001/1002", "b-1 & b-2"] {
        assert_refused(parse_rows(&format!("{cell},{DEBT_CELLS}")), "several IDs");
    }
    assert!(parse_rows("780123/3540,1,0,0\n\"123,456\",1,0,0\n\"Doe, Jane\",1,0,0").is_ok());
}

#[test]
fn rows_beyond_the_limit_are_not_read() {
    let rows = "b-1,1,0,0\n".repeat(3);
    assert!(parse_rows_with(&rows, "max_row_count = 3").is_ok());
    assert_refused(
        parse_rows_with(&rows, "max_row_count = 2"),
        "max_row_count, which is 2",
    );

    let (header, rows) = (format!("{HEADER}\n"), rows.repeat(CHUNK_BYTES));
    let mut input = io::Cursor::new(header + &rows);
    let config = CsvConfig {
        max_row_count: 1000.try_into().ok(),
        ..CsvConfig::default()
    };
    let result = CsvBook::parse(
        &mut input,
        1 << 50,
        Timestamp(0),
        &config,
        &ClusterSettings::default(),
    );
    assert_refused(result.map_err(|error| error.to_string()), "max_row_count");
    assert!(input.position() < rows.len() as u64 / 2);
}

#[test]
fn decimals_of_any_length_show_the_unit_of_whole_amounts() {
    for cell in ["800987.3725", "1987.500", "987.500", "987.50 EUR", "9.87e5"] {
        let row = format!("b-1,{cell},0,0\n");
        assert_refused(
            parse_rows(&(row.repeat(5) + "b-2,900000,0,9000")),
            "5 of 6 rows have amounts with decimals",
        );
        let book = parse_rows(&(row + "b-2,900000.0,0.0,9000.0")).unwrap();
        assert_eq!(get_amounts(&book, "b-2"), None, "{cell}");
    }
}

#[test]
fn reversed_signs_are_not_zero_debt() {
    for cells in ["987,-987,1", "987,-987,0", "-987,0,1", "-987,987,0"] {
        let book = parse_rows(&format!("b-1,{cells}\nb-2,{DEBT_CELLS}")).unwrap();
        assert_eq!(
            ["b-1", "b-2"].map(|id| get_amounts(&book, id)),
            [None, DEBT]
        );
        let message = book.get_statistics().first_bad_amount.clone().unwrap();
        assert!(message.contains("the amount is negative"), "{message}");
    }
    assert_refused(parse_rows("b-1,-987,0,0"), "most balances are negative");
    assert_refused(
        parse_rows(&"b-1,987,-987,1\n".repeat(5)),
        "most balances are negative in variable_rate_balance_cents",
    );
}

#[test]
fn borrower_without_amounts_is_no_row_count() {
    for flag in ["t", "T", "s", "record", "selected", "trailer"] {
        for text in [
            format!("{HEADER},flag\n900,{DEBT_CELLS},f\n1,,,,{flag}\n"),
            format!("flag,{HEADER}\nf,900,{DEBT_CELLS}\n{flag},1,,,\n"),
        ] {
            let book = parse_bytes(text.as_bytes()).expect(&text);
            let is_trailer = text.ends_with("trailer,1,,,\n");
            assert_eq!(book.get_statistics().has_row_count, is_trailer, "{text}");
            assert_eq!(get_amounts(&book, "1").is_some(), is_trailer, "{text}");
        }
    }
    for last_line in ["1,T", "T,1"] {
        let text = format!("flag,{HEADER}\nf,900,{DEBT_CELLS}\n{last_line}");
        assert_refused(parse_bytes(text.as_bytes()), "row 3");
    }
}

#[test]
fn row_count_covers_a_last_row_without_amounts() {
    for rows in [
        "Total,987,0,1\nTRL,2\nb-1,987,0,1",
        "Total,987,0,1\n(2 rows)\nb-1,987,0,1",
        "Total,987,0,1\nb-1,987,0,1\nTRL,2",
    ] {
        assert_refused(parse_rows(rows), "the row count is not 1");
    }
}

#[test]
fn column_with_ids_must_be_declared_whatever_its_name() {
    for (format, cell) in [("b-#{1,9}", "b-3"), ("", "b-2")] {
        let text =
            format!("{HEADER},copy,spouse,note\nb-1,{DEBT_CELLS},b-1,{cell},x\nb-2,0,0,0,b-2,,y\n");
        let parse_text = |settings| parse_with_settings(text.as_bytes(), settings, format);
        assert_refused(parse_text(""), "row 2, column 6: the column may name");
        for (settings, expected) in [
            ("co_borrower_columns = ['spouse']", DEBT),
            ("ignored_columns = ['spouse']", Some([0; 3])),
        ] {
            let id = IdSchemes::default().parse_request(cell).unwrap();
            let position = parse_text(settings).unwrap().get_position(&id);
            assert_eq!(Some(position.get_amounts()), expected);
        }
    }
    let text = format!(",{HEADER}\n0,1,{DEBT_CELLS}\n1,2,0,0,0\n");
    assert!(parse_with_settings(text.as_bytes(), "ignored_columns = ['']", "").is_ok());
}

#[test]
fn header_error_quotes_no_cell() {
    let text = format!("{HEADER},ownership\u{85}b-2,1,0,1,joint\u{85}b-1987,1,0,1,single");
    assert_refused(parse_bytes(text.as_bytes()), "row 1, column 9");
}

#[test]
fn totals_row_with_a_number_in_its_id_cell_is_no_borrower() {
    for label in ["Total", "TRL"] {
        let text = format!("branch,{HEADER}\nNorth,5,987,0,1\n{label},1,987,0,1\n");
        assert_refused(
            parse_bytes(text.as_bytes()),
            "row 3, column 1: the cell is a label",
        );
        assert!(parse_with_settings(text.as_bytes(), "ignored_columns = ['branch']", "").is_ok());
    }
}

#[test]
fn rounded_free_form_id_hides_no_debt() {
    let debtor_id = "123456789012345678";
    for cell in [
        "1.23457E+17",
        "\"1,23457E+17\"",
        "1.2345678901234568e+17",
        "1E+17",
    ] {
        assert_refused(
            parse_rows(&format!("{cell},{DEBT_CELLS}")),
            "scientific notation",
        );
    }
    for cell in [
        "123456789012345000",
        "123456789012346000",
        "123456789012345680",
        "123456789012345680.0",
        "\"123,456,789,012,346,000\"",
        "123457000000000000",
    ] {
        let rows = format!("{cell},{DEBT_CELLS}\n{debtor_id},1,0,1");
        let book = parse_rows(&rows).unwrap();
        for id in [debtor_id, "0123456789012345678", "123456-789012-345678"] {
            assert_eq!(get_amounts(&book, id), None, "{cell}, {id}");
        }
        assert_eq!(get_amounts(&book, "923456789012345678"), Some([0; 3]));
        let book = parse_rows_with(&rows, "has_exact_ids = true").unwrap();
        assert_eq!(get_amounts(&book, debtor_id), Some([1, 0, 1]));
    }
}

#[test]
fn exact_row_does_not_hide_a_rounded_one() {
    let rows =
        String::from_iter((10..30).map(|index| format!("4000000000000{index}0,{DEBT_CELLS}\n")));
    let text = format!("{HEADER}\n{rows}4000000000000117,1,0,1\n");
    let book = parse_with_settings(text.as_bytes(), TRAILING_ZEROS, "9{16}").unwrap();
    assert_eq!(get_amounts(&book, "4000000000000117"), None);
    assert_eq!(get_amounts(&book, "4000000000000110"), DEBT);
}

#[test]
fn stray_quotes_hide_no_row() {
    let parse_named_rows = |rows| parse_bytes(format!("name,{HEADER},note\n{rows}\n").as_bytes());
    for rows in [
        "\"Doe, J.\",b-1,1,0,1,\"late\nRoe,b-2,987,0,3,screen 55\"",
        "Doe,b-1,,0,1,\"late\r\nRoe,b-2,987,0,3,screen 55\"",
        "Doe,b-1,1,0,1,\"late\nRoe,b-2,,,,screen 55\"",
        "\"Doe,b-1,987,,1,\nRoe\",b-2,1,0,3,",
    ] {
        assert_refused(
            parse_named_rows(rows),
            "a quoted field contains another row",
        );
    }
    let address = "\"1 Main St, Apt 2, North, Ely, UK, CB7\nc/o Doe, Roe, Poe, Moe, Loe, Zoe\"";
    assert!(parse_named_rows(&format!("{address},b-1,1,0,1,{address}")).is_ok());
}

#[test]
fn single_word_in_an_amount_of_the_last_row_refuses_the_book() {
    for cell in ["9000Killed", "Terminated"] {
        assert_refused(parse_rows(&format!("b-1,987,0,{cell}")), "unknown text");
    }
    for cell in ["NULL", "NaN", "#VALUE!", "1.2E+06"] {
        let book = parse_rows(&format!("b-1,987,0,{cell}")).expect(cell);
        assert_eq!(get_amounts(&book, "b-1"), None);
    }
}

#[test]
fn unwritten_sector_refuses_a_utf16_book() {
    let text = format!("\u{feff}{HEADER},note\nb-1,987,0,1,a{}\n", "\0".repeat(256));
    for encode in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(encode));
        assert_refused(parse_bytes(&bytes), "512 or more zero bytes");
    }
}

#[test]
fn db2_decimals_and_digit_groups_of_the_totals_are_read() {
    for rows in [
        "b-2,+00040000000.,+00000000000.,+00000300000.",
        "Total,\"40,000,000\",0,\"300,000\"\nb-2,40000000,0,\"300,000\"",
    ] {
        assert_eq!(
            get_amounts(&parse_rows(rows).unwrap(), "b-2"),
            DEBT,
            "{rows}"
        );
    }
}

#[test]
fn invisible_character_is_no_other_spelling() {
    let book = parse_rows("b-2,1,0,0\nb-2\u{200b},2,0,0\n\u{feff}b-2,4,0,0").unwrap();
    assert_eq!(get_amounts(&book, "b-2"), Some([7, 0, 0]));
}

/// The second byte of each name is that of a pipe.
#[test]
fn unquoted_name_in_shift_jis_is_read_between_pipes() {
    let header = format!("name,{HEADER}\n").replace(',', "|");
    let bytes = [header.as_bytes(), b"\x83\x7c\x81\x5b|b-2|1|0|1\n"].concat();
    assert_refused(parse_bytes(&bytes), "needs encoding = \"shift_jis\"");
    for (encoding, first_byte) in [("shift_jis", 0x83), ("gbk", 0x83), ("big5", 0xa5)] {
        let bytes = [header.as_bytes(), &[first_byte], b"\x7c|b-2|1|0|1\n"].concat();
        let book = parse_with_settings(&bytes, &format!("encoding = '{encoding}'"), "").unwrap();
        assert_eq!(get_amounts(&book, "b-2"), Some([1, 0, 1]), "{encoding}");
    }
}

#[test]
fn trailer_row_is_read_in_any_column_order_and_number_format() {
    let header = Vec::from_iter(HEADER.rsplit(',')).join(",");
    for count in ["1000", "1000.0", "\"1,000\""] {
        let rows = "north,1,0,1,b-2\n".repeat(1000);
        let book = parse_bytes(format!("branch,{header}\n{rows}all,,,{count},TRL\n").as_bytes());
        assert!(book.unwrap().get_statistics().has_row_count, "{count}");
    }
}

#[test]
fn id_that_ends_in_zero_gets_no_rounded_row_of_another_borrower() {
    let debtor_ids = (10..30).map(|index| 4_000_000_000_000_003u64 + 10 * index);
    let rows = String::from_iter(debtor_ids.map(|id| format!("{},{DEBT_CELLS}\n", id / 10 * 10)));
    let text = format!("{HEADER}\n{rows}");
    assert_refused(
        parse_with_settings(text.as_bytes(), "", "9{16}"),
        "set allow_trailing_zero_ids = true",
    );
}

#[test]
fn documented_query_is_read_as_database_clients_print_it() {
    let parse_trailer = |trailer| parse_rows(&format!("b-1,987,0,1\nTotal,987,0,1\n{trailer}"));
    for trailer in [
        "TRL,1,,\n(3 rows)",
        "TRL,1,NULL,NULL\n\n(3 rows affected)",
        "TRL,1,\\N,\\N",
    ] {
        let book = parse_trailer(trailer).expect(trailer);
        assert!(book.get_statistics().has_row_count, "{trailer}");
    }
    for trailer in [
        "(3 rows)",
        "TRL,1,,\n(4 rows)",
        "TRL,2,,\n(3 rows)",
        "TRL,2,NULL,NULL",
    ] {
        assert_refused(parse_trailer(trailer), "the row count is not 1");
    }
}

#[test]
fn column_that_lists_all_holders_must_be_declared() {
    for format in ["b-#{1,9}", ""] {
        let parse_holders = |cell| {
            let text = format!("{HEADER},holders\nb-1,{DEBT_CELLS},\"{cell}\"\nb-2,0,0,0,b-2\n");
            parse_with_settings(text.as_bytes(), "", format)
        };
        for cell in [
            "b-1,b-2",
            "b-2, b-1",
            "b-1/b-2",
            "b-1 & b-2",
            "b-1 b-2",
            r#"[""b-1"", ""b-2""]"#,
            "['b-1', 'b-2']",
            "{b-1,b-2}",
            "b-1 and b-2",
            "b-1\nb-2",
        ] {
            assert_refused(parse_holders(cell), "row 2, column 5: the column may name");
        }
        assert!(parse_holders("b-1/01").is_ok());
    }
    let text = format!("{HEADER},loan\n2,{DEBT_CELLS},\n3,0,0,0,2/3/2027\n4,0,0,0,\"2,3\"\n");
    parse_bytes(text.as_bytes()).unwrap();
}

#[test]
fn holder_list_is_not_split_within_an_id_or_a_time_of_day() {
    let parse_holders = |first_id, second_id, cell: &str| {
        let text =
            format!("{HEADER},holders\n{first_id},{DEBT_CELLS},\"{cell}\"\n{second_id},0,0,0,\n");
        parse_bytes(text.as_bytes())
    };
    for (first_id, second_id) in [
        ("b\u{2013}1", "b\u{2013}2"),
        ("1'002", "1'003"),
        ("850101/1234", "850101/1235"),
        ("A123456(7)", "B123456(8)"),
        ("(12)A-345", "(13)A-345"),
    ] {
        let result = parse_holders(first_id, second_id, &format!("{first_id}, {second_id}"));
        assert_refused(result, "row 2, column 5: the column may name");
    }
    for (first_id, second_id, dash) in [
        ("1001", "1002", '\u{2013}'),
        ("b-1", "b-2", '\u{2014}'),
        ("b-1", "b-2", '-'),
        ("123456782", "223456781", '-'),
    ] {
        let result = parse_holders(first_id, second_id, &format!("{first_id}{dash}{second_id}"));
        assert_refused(result, "row 2, column 5: the column may name");
    }
    for cell in [
        "10:30",
        "2024-01-05T09:10:30",
        "2024-10-30T09:10:30.5+01:00",
        "10-30",
    ] {
        parse_holders("10", "30", cell).expect(cell);
    }
}

#[test]
fn digest_depends_on_which_columns_have_the_amounts() {
    let compute_digest = |header: String| {
        let book = parse_bytes(format!("{header}\nb-1,987,0,1,2\n").as_bytes());
        book.unwrap().profile.digest
    };
    assert_ne!(
        compute_digest(format!("{HEADER},fee")),
        compute_digest(HEADER.replace("monthly", "fee,monthly"))
    );
}

#[test]
fn request_from_before_a_change_of_the_format_misses_no_debt() {
    let text = format!("{HEADER}\nb-2,{DEBT_CELLS}\n");
    let book = parse_with_settings(text.as_bytes(), "", "b-9").unwrap();
    assert_eq!(["b-2", "b2"].map(|id| get_amounts(&book, id)), [DEBT, None]);
}

#[test]
fn further_id_within_any_text_must_be_declared() {
    for (scheme, [own_id, further_id], is_common_word) in [
        ("b-9", ["b-1", "b-2"], false),
        ("9{9}", ["123456782", "223456781"], false),
        ("A{2} 9{2} A", ["AB 12 C", "AB 13 C"], false),
        ("9{4}", ["1001", "1002"], true),
    ] {
        for format in [scheme, ""] {
            for template in [
                "OWN and FURTHER (joint)",
                "Holders: OWN (50%), FURTHER (50%).",
                r#"{""primary"":""OWN"",""holder2"":""FURTHER""}"#,
                r#"[{""id"": ""FURTHER"", ""share"": 50}]"#,
                "jointly with FURTHER.",
            ] {
                let cell = (template.replace("OWN", own_id)).replace("FURTHER", further_id);
                let text = format!(
                    "{HEADER},holders\n{own_id},{DEBT_CELLS},\"{cell}\"\n{further_id},0,0,0,{further_id} (sole)\n"
                );
                let result = parse_with_settings(text.as_bytes(), "", format);
                match is_common_word && !template.contains("OWN") {
                    true => assert!(result.is_ok(), "{cell}"),
                    false => assert_refused(result, "row 2, column 5: the column may name"),
                }
            }
        }
    }
}

#[test]
fn further_id_that_is_attached_to_a_word_must_be_declared() {
    for (scheme, own_id, further_id) in [
        ("9{9}", "100000001", "200000001"),
        ("b-#{1,9}", "b-1", "b-2"),
        ("9{6}/9{4}", "850101/1234", "850101/1235"),
        ("A{2}9{6}[A-D]", "AB123456C", "AB123457C"),
    ] {
        for template in [
            "joint with cust.no.{}",
            "JOINT-{}",
            "{}-JOINT",
            "joint_{}",
            "連帯債務者{}",
            "2024年より連帯債務者{}です",
        ] {
            let result = parse_note(scheme, own_id, &template.replace("{}", further_id));
            assert_refused(result, "row 2, column 5: the column may name");
            parse_note(scheme, own_id, &template.replace("{}", own_id)).expect(template);
        }
    }
    for cell in [
        "2024-01-05T09:10:30.123456789Z",
        "2024-01-05 09:10:30.123456789 UTC",
        "05-JAN-24 09.10.30.123456789 AM",
        "20240105T091030.123456789Z",
        "2024年01月05日",
        "rate 0.123456789",
        "EUR 123456789.25",
        "NL91ABNA0417164300",
        "IBAN-NL91ABNA0417164300",
        "123456789012-abcd-4e5f-abcd-123456789012",
        "LN-100000001-01",
        "LN-10000000101",
        "LN-2024-00123",
    ] {
        parse_note("#{9,12}", "100000001", cell).expect(cell);
    }
}

/// Parses a book whose one row has `note` in an undeclared column.
fn parse_note(scheme: &str, own_id: &str, note: &str) -> Result<CsvBook, String> {
    let text = format!("{HEADER},note\n{own_id},{DEBT_CELLS},{note}\n");
    parse_with_settings(text.as_bytes(), "", scheme)
}
