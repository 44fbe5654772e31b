//! Books under the default settings. Each faulty one has a corrected twin that gives the right position.

use super::{
    tests::{HEADER, assert_refused, get_amounts, parse_file},
    *,
};

const AS_OF: &str = "2027-01-09T02:00:00Z";
const AS_OF_MS: u64 = 1_799_460_000_000;
const DEBT: Option<[u64; 3]> = Some([987, 0, 1]);
const SCHEME: &str = "b-#{1,9}";

fn parse_text(text: &str, settings: &str) -> Result<CsvBook, String> {
    parse_file(text.as_bytes(), settings, SCHEME, 0)
}

/// Returns a book whose control record has the sums of `rows`, which have no quoted comma before their amounts.
fn build_text(other_columns: &str, rows: &str) -> String {
    let [balance, variable, payment]: [i64; 3] = [2, 3, 4].map(|index| {
        let parse_cell = |row: &str| row.split(',').nth(index)?.parse::<i64>().ok();
        rows.lines().filter_map(parse_cell).sum()
    });
    let (padding, row_count) = (
        ",".repeat(other_columns.matches(',').count()),
        rows.lines().count(),
    );
    format!(
        "loan_id,{HEADER}{other_columns}\n{rows}\nTotal,,{balance},{variable},{payment}{padding}\nTRL,{row_count}\nas_of,{AS_OF}\n"
    )
}

#[test]
fn one_refusal_lists_everything_that_a_former_export_must_add() {
    let text = format!("{HEADER},Branch,spouse\nb-2,987,0,1,north,\n");
    let error = parse_file(text.as_bytes(), "", "", 0).err().unwrap();
    for expected in [
        "(1) add the column loan_id",
        r#"(2) declare the columns ["Branch", "spouse"]"#,
        "(3) add control totals",
        "(4) add a row count",
        "(5) add a line as_of,TIME",
        "add [settings.borrower_id_schemes]",
    ] {
        assert!(error.contains(expected), "{error}");
    }
    let text = build_text(",Branch,spouse", "L1,b-2,987,0,1,north,");
    let settings = "ignored_columns = ['branch', 'loan_id']\nco_borrower_columns = ['spouse']";
    let book = parse_text(&text, settings).unwrap();
    assert_eq!(get_amounts(&book, "b-2"), DEBT);
    assert_eq!(
        read_book(&book, &[], &[("L1", 0), ("L2", 0)]).1,
        [true, false]
    );
}

/// Returns the joint balance of `borrower_ids`, and for each `loan_id` and time of funding whether it is booked.
fn read_book(book: &CsvBook, borrower_ids: &[&str], loans: &[(&str, u64)]) -> (u64, Vec<bool>) {
    let schemes = &book.get_rules().id_schemes;
    let ids = Vec::from_iter(
        borrower_ids
            .iter()
            .map(|id| schemes.parse_request(id).unwrap()),
    );
    let holder_ids = Vec::from_iter(borrower_ids.iter().map(|&id| id.to_owned()));
    let loans = loans.iter().map(|&(loan_id, time)| crate::FundedLoan {
        loan_id,
        borrower_ids: &holder_ids,
        funded_at: Timestamp(time),
    });
    let lookup = book.answer_request(LookupRequest {
        applicants: &[&Vec::from_iter(&ids)],
        funded_loans: &Vec::from_iter(loans),
    });
    (lookup.positions[0].get_amounts()[0], lookup.is_booked)
}

#[test]
fn shared_loan_counts_once_and_funded_loan_needs_a_later_book() {
    let rows =
        "L1,b-2,400,0,1,b-3\nL2,b-2,400,0,1,\nL2,b-4,400,0,1,\nL3,b-5,400,0,1,\nL4,b-5,0,0,0,";
    let book = parse_text(
        &build_text(",spouse", rows),
        "co_borrower_columns = ['spouse']",
    )
    .unwrap();
    let loans = [
        ("L1", AS_OF_MS),
        ("L1", AS_OF_MS + 1),
        ("L4", 0),
        ("L5", 0),
        ("", 0),
    ];
    assert_eq!(
        read_book(&book, &["b-2", "b-3", "b-4", "b-5"], &loans),
        (1200, vec![true, false, false, false, false])
    );
}

#[test]
fn funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces() {
    let rows = "L1  ,b-2,400,0,1,b-3\nL2,b-4,400,0,1,";
    let book = parse_text(
        &build_text(",spouse", rows),
        "co_borrower_columns = ['spouse']",
    )
    .unwrap();
    let loans = [("L1", 0), (" L1  ", 0), ("L2", 0)];
    assert_eq!(
        read_book(&book, &["b-3", "b-5"], &loans).1,
        [true, true, false]
    );
}

#[test]
fn plain_book_never_takes_equal_loans_for_a_shared_one() {
    let settings = "require_totals = false\nco_borrower_columns = ['spouse']";
    for (loan_column, rows, expected) in [
        ("", "b-2,400,0,1,\nb-3,400,0,1,", (800, false)),
        ("", "b-2,400,0,1,b-3", (400, false)),
        ("loan_id,", ",b-2,400,0,1,\n,b-3,400,0,1,", (800, false)),
        ("loan_id,", "1,b-2,400,0,1,\n1,b-3,400,0,1,", (400, true)),
        // The last two rows show that each borrower's loans are numbered from 1.
        (
            "loan_id,",
            "1,b-2,400,0,1,\n1,b-3,400,0,1,\n2,b-2,20,0,1,\n2,b-3,3,0,1,",
            (823, false),
        ),
    ] {
        let book =
            parse_text(&format!("{loan_column}{HEADER},spouse\n{rows}\n"), settings).unwrap();
        let (balance, is_booked) = read_book(&book, &["b-2", "b-3"], &[("1", 0)]);
        assert_eq!((balance, is_booked[0]), expected, "{rows}");
    }
}

#[test]
fn joint_holder_in_any_undeclared_text_refuses_the_book() {
    for (scheme, own_id, further_id, note) in [
        ("A{6}", "ABCDEF", "GHIJKL", "jointly with GHIJKL"),
        ("9{4}", "1001", "2024", "see 2024"),
        ("9{9}", "100000001", "200000001", "joint200000001"),
        ("9{9}", "100000001", "200000001", "2024-200000001"),
    ] {
        for column in ["note", ""] {
            let text = build_text(
                &format!(",{column}"),
                &format!("L1,{own_id},987,0,1,{note}"),
            );
            let expected = format!("declare the columns [{column:?}]");
            assert_refused(parse_file(text.as_bytes(), "", scheme, 0), &expected);
        }
        for rows in [
            format!("L1,{own_id},987,0,1,{note},{further_id}"),
            format!("L1,{own_id},987,0,1,{note},\nL1,{further_id},987,0,1,,"),
        ] {
            let text = build_text(",note,second", &rows);
            let settings = "ignored_columns = ['note']\nco_borrower_columns = ['second']";
            let book = parse_file(text.as_bytes(), settings, scheme, 0).unwrap();
            assert_eq!(
                [own_id, further_id].map(|id| get_amounts(&book, id)),
                [DEBT; 2]
            );
        }
    }
}

#[test]
fn number_in_a_declared_column_is_no_further_borrower() {
    let text = build_text(",note", "LN-200000001,10,987,0,1,10 of 30");
    let book = parse_file(text.as_bytes(), "ignored_columns = ['note']", "#{1,9}", 0).unwrap();
    let amounts = ["10", "30", "200000001"].map(|id| get_amounts(&book, id));
    assert_eq!(amounts, [DEBT, Some([0; 3]), Some([0; 3])]);
}

/// The cell is a loan's number or a count of installments at one bank, and names a joint holder at another.
#[test]
fn plain_book_whose_note_can_name_a_holder_is_read_only_with_a_declaration() {
    for (note, further_id) in [("LN-200000001", "200000001"), ("10 of 30", "30")] {
        let read_further_debt = |column: &str, cell: &str, settings: &str| {
            let text = format!("{HEADER},note{column}\n10,987,0,1,{note}{cell}\n");
            let settings = format!("require_totals = false\n{settings}");
            parse_file(text.as_bytes(), &settings, "#{1,9}", 0)
                .map(|book| get_amounts(&book, further_id))
        };
        let error = read_further_debt("", "", "").unwrap_err();
        assert!(error.contains("may name a further borrower"), "{error}");
        let ignored = "ignored_columns = ['note']";
        assert_eq!(read_further_debt("", "", ignored), Ok(Some([0; 3])));
        let joint = format!("{ignored}\nco_borrower_columns = ['second']");
        assert_eq!(
            read_further_debt(",second", &format!(",{further_id}"), &joint),
            Ok(DEBT)
        );
    }
}

#[test]
fn reversed_sign_in_a_row_without_a_payment_is_not_zero_debt() {
    let read_amounts = |balance: &str, settings| {
        let text = build_text("", &format!("L1,b-1,{balance},0,0\nL2,b-2,987,0,1"));
        let book = parse_text(&text, settings).unwrap();
        assert_eq!(get_amounts(&book, "b-2"), DEBT);
        (get_amounts(&book, "b-1"), book.statistics.first_bad_amount)
    };
    let (amounts, message) = read_amounts("-2500", "");
    assert_eq!(amounts, None);
    assert!(
        message
            .unwrap()
            .contains("set allow_credit_balances = true")
    );
    let text = build_text("", "L1,b-1,2500,0,0\nL2,b-2,987,0,1").replace(",2500,", ",-2500,");
    assert_refused(
        parse_text(&text, "allow_credit_balances = true"),
        "control total",
    );
    assert_eq!(read_amounts("2500", ""), (Some([2500, 0, 0]), None));
    assert_eq!(
        read_amounts("-2500", "allow_credit_balances = true"),
        (Some([0; 3]), None)
    );
}

#[test]
fn repeated_loan_is_named_with_its_rows_although_the_totals_include_it() {
    for (last_row, expected) in [
        (
            "L1,B-01,987,0,1",
            "rows 2, 4: the loan has two rows of one holder",
        ),
        (
            "L1,b-3,5,0,1",
            "rows 2, 4: the rows of the loan have different amounts",
        ),
    ] {
        let text = build_text("", &format!("L1,b-1,987,0,1\nL2,b-2,1,0,0\n{last_row}"));
        assert_refused(parse_text(&text, ""), expected);
        assert_refused(parse_text(&text, "require_totals = false"), expected);
        let plain = parse_text(
            &text[..text.find("as_of").unwrap()],
            "require_totals = false",
        );
        assert!(
            plain
                .unwrap()
                .describe_contract_gaps()
                .unwrap()
                .contains("its own loan_id")
        );
    }
    let text = build_text("", "L1,b-1,987,0,1\nL3,B-01,987,0,1");
    assert_eq!(
        get_amounts(&parse_text(&text, "").unwrap(), "b-1"),
        Some([1974, 0, 2])
    );
}

#[test]
fn refusal_names_a_short_row_of_totals_and_the_malformed_amount_of_a_joint_loan() {
    let text = build_text("", "L1,b-2,987,0,1\nL1,b-3,987,0,1");
    assert_refused(
        parse_text(&text.replace("Total,,", "Total,"), ""),
        "needs a field for each column",
    );
    assert_refused(
        parse_text(&text.replace("b-3,987", "b-3,n/a"), ""),
        "see also row 3, column balance_cents",
    );
}

#[test]
fn loan_ids_in_another_encoding_stay_distinct() {
    let text = build_text("", "Ä1,b-1,987,0,1\nÖ1,b-1,987,0,1");
    let book = parse_file(&encoding_rs::WINDOWS_1252.encode(&text).0, "", SCHEME, 0);
    assert_eq!(get_amounts(&book.unwrap(), "b-1"), Some([1974, 0, 2]));
}

#[test]
fn funded_loan_is_found_in_any_encoding_and_with_any_padding() {
    for (encoding, loan_id, other_id) in [
        (encoding_rs::WINDOWS_1252, "Ä1", "Ö1"),
        (encoding_rs::UTF_8, "L-1\u{3000}\u{a0}", "L-2\u{3000}"),
        (encoding_rs::SHIFT_JIS, "融資1", "住宅1"),
    ] {
        let text = build_text("", &format!("{loan_id},b-1,987,0,1"));
        let book = parse_file(&encoding.encode(&text).0, "", SCHEME, 0).unwrap();
        let (_, is_booked) = read_book(&book, &["b-1"], &[(loan_id, 0), (other_id, 0)]);
        assert_eq!(is_booked, [true, false], "{loan_id}");
    }
}

#[test]
fn unreadable_id_names_its_loan_unless_the_consortium_admits_its_balance() {
    for (cells, column) in [
        (",987,0,1,", "borrower_id"),
        ("NULL,987,0,1,", "borrower_id"),
        ("b-1x,987,0,1,", "borrower_id"),
        ("b-3,987,0,1,b-1x", "spouse"),
    ] {
        let text = build_text(",spouse", &format!("L1,b-2,987,0,1,\nL7,{cells}"));
        let parse_with_limit = |cents| {
            parse_file(
                text.as_bytes(),
                "co_borrower_columns = ['spouse']",
                SCHEME,
                cents,
            )
        };
        assert_refused(parse_with_limit(0), &format!("row 3, column {column}"));
        assert_refused(
            parse_with_limit(986),
            "max_unattributed_balance_cents, which is 986",
        );
        assert_refused(parse_with_limit(986), "rows 3: ");
        let book = parse_with_limit(987).unwrap();
        assert_eq!(get_amounts(&book, "b-2"), DEBT);
        assert_eq!(book.statistics.counts.unattributed_loan_ids, ["L7"]);
    }
    assert_refused(
        parse_text(&build_text("", ",b-2,1,0,1"), ""),
        "row 2: loan_id is empty",
    );
}

#[test]
fn exchanged_id_columns_are_refused_without_quoting_the_borrower() {
    assert_refused(
        parse_text(&build_text("", "b-1,L1,987,0,1"), ""),
        "row 2, column borrower_id",
    );
}

#[test]
fn totals_count_a_joint_loan_once_or_for_each_row_but_the_row_count_covers_each_holder() {
    let text = build_text("", "L1,b-2,987,0,1\nL1,b-3,987,0,1");
    let by_loan = text.replace("1974,0,2", "987,0,1");
    for text in [&text, &by_loan] {
        assert_eq!(get_amounts(&parse_text(text, "").unwrap(), "b-3"), DEBT);
    }
    assert_refused(
        parse_text(&by_loan.replace("L1,b-3,987,0,1\n", ""), ""),
        "the row count",
    );
    assert_refused(
        parse_text(&text.replace("1974,0,2", "987,0,2"), ""),
        "the control total",
    );
}

#[test]
fn control_record_is_read_as_scripts_and_database_clients_write_it() {
    for controls in [
        "Total,,987,0,1\nTRL,1\nas_of,2027-01-09T02:00:00Z",
        ",Total,987,0,1\n,TRL,1,,\nAs of:,2027-01-09T07:30:00+05:30,,,\n",
        "Total,Total,987,0,1\nTRL,,1,,\nas_of,2027-01-09 02:00:00.0004+00,,,\n(4 rows)\n",
        "Total,NULL,987,0,1\nTRL,NULL,1,NULL,NULL\nas_of,2027-01-08 21:00:00.0000000 -05:00,NULL,NULL,NULL\n\n(4 rows affected)\n",
        "NULL,Total,987,0,1\nTRL,1,NULL,NULL,NULL\n2027-01-09 02:00:00 UTC,AS_OF,,,\n",
        ",,987,0,1\nTRL,1,,,\nas_of,2027-01-09T02:00:00Z\nas_of,2027-01-09T03:00:00+01:00\n",
    ] {
        for settings in ["", "require_totals = false", "footer_prefixes = ['as_of']"] {
            let text = format!("loan_id,{HEADER}\nL1,b-2,987,0,1\n{controls}");
            let book = parse_text(&text, settings).expect(controls);
            assert_eq!(get_amounts(&book, "b-2"), DEBT);
            assert_eq!(book.get_version().as_of, Timestamp(AS_OF_MS));
        }
    }
}

#[test]
fn as_of_can_precede_the_header_or_be_a_column_but_has_one_unambiguous_value() {
    let line = format!("as_of,{AS_OF}\n");
    let text = build_text("", "L1,b-2,987,0,1").replace(&line, "");
    let build_column = |second: &str| {
        build_text(
            ",as_of",
            &format!("L1,b-2,987,0,1,{AS_OF}\nL2,b-3,0,0,0,{second}"),
        )
        .replace(&line, "")
    };
    let other_time = "2027-01-08T02:00:00Z";
    for (text, settings) in [
        (line.clone() + &text, ""),
        (build_column(AS_OF), ""),
        (
            build_column(other_time) + &line,
            "ignored_columns = ['as_of']",
        ),
    ] {
        assert_eq!(
            parse_text(&text, settings)
                .expect(&text)
                .get_version()
                .as_of,
            Timestamp(AS_OF_MS)
        );
    }
    assert_refused(
        parse_text(&build_column(other_time), ""),
        "row 3: as_of differs",
    );
    assert_refused(
        parse_text(&format!("{line}{text}as_of,{other_time}\n"), ""),
        "as_of differs",
    );
    for value in [
        "",
        "2027-01-09",
        "2027-01-09 02:00:00",
        "01/09/2027 02:00",
        "46396.08",
    ] {
        assert_refused(
            parse_text(&format!("{text}as_of,{value}\n"), ""),
            "row 5: as_of must be",
        );
        assert_refused(
            parse_text(&format!("as_of,{value}\n{text}"), ""),
            "row 1: as_of must be",
        );
    }
}

#[test]
fn book_is_refused_when_truncated_at_any_offset() {
    let text = build_text("", "L1,b-1,987,0,1\nL2,b-2,987,0,1")
        .replace(AS_OF, "2027-01-09T07:30:00+05:30");
    for length in 0..text.len() - 1 {
        assert!(
            parse_text(&text[..length], "").is_err(),
            "{}",
            &text[..length]
        );
    }
    assert_eq!(
        get_amounts(&parse_text(text.trim_end(), "").unwrap(), "b-2"),
        DEBT
    );
}

/// No reader can tell these apart, which is why only a trial may opt out.
#[test]
fn plain_book_that_is_cut_at_a_line_end_is_the_whole_book_of_another_bank() {
    let export_book = |ids: &[&str]| {
        format!(
            "{HEADER}\n{}",
            String::from_iter(ids.iter().map(|id| format!("{id},987,0,1\n")))
        )
    };
    let text = export_book(&["b-1", "b-2"]);
    let truncated = &text[..text.find("b-2").unwrap()];
    assert_eq!(truncated, export_book(&["b-1"]));
    assert!(parse_text(truncated, "require_totals = false").is_ok());
    assert_refused(parse_text(truncated, ""), "add control totals");
}

#[test]
fn spreadsheet_spellings_of_one_id_all_count() {
    let cells = ["=\"001002\"", "001002.0", "0001002", "001002", "001-002"];
    let rows = Vec::from_iter(
        (0..)
            .zip(cells)
            .map(|(index, cell)| format!("L{index},{cell},1,0,0")),
    );
    let book = parse_file(
        build_text("", &rows.join("\n")).as_bytes(),
        "",
        "9{6}|999-999",
        0,
    );
    assert_eq!(get_amounts(&book.unwrap(), "001002"), Some([5, 0, 0]));
}

#[test]
fn trailing_delimiter_is_no_undeclared_column() {
    for text in [
        build_text(",", "L1,b-2,987,0,1,"),
        build_text("", "L1,b-2,987,0,1,"),
        format!("{HEADER},loan_id\nb-2,987,0,1,L1,\nTotal,987,0,1,,\nTRL,1,\nas_of,{AS_OF},\n"),
    ] {
        assert_eq!(
            get_amounts(&parse_text(&text, "").expect(&text), "b-2"),
            DEBT
        );
    }
}

#[test]
fn declaration_covers_no_column_with_another_name() {
    let parse_columns = |names: &[u8], settings: &str| {
        let text = build_text(",#,NAME", "L1,b-1,987,0,1,1,b-2");
        let (start, end) = text.split_once("NAME").unwrap();
        parse_file(
            &[start.as_bytes(), names, end.as_bytes()].concat(),
            settings,
            SCHEME,
            0,
        )
    };
    // The first two are Cyrillic in Windows-1251.
    for (name, other, declared) in [
        (&b"\xd1\xee\xe7"[..], "#", r"\xd1\xee\xe7"),
        (b"\xd1\xee 2", r"\xc8\xec 2", r"\xd1\xee 2"),
        ("№".as_bytes(), "%", "№"),
        (b"", "#", ""),
    ] {
        let result = parse_columns(name, &format!("ignored_columns = ['#', '{other}']"));
        assert_refused(result, &format!("declare the columns [{declared:?}]"));
        let settings = format!("ignored_columns = ['#']\nco_borrower_columns = ['{declared}']");
        if !name.is_empty() {
            assert_eq!(
                get_amounts(&parse_columns(name, &settings).unwrap(), "b-2"),
                DEBT
            );
        }
    }
}

#[test]
fn borrowers_whose_checks_fail_for_a_rounded_id_are_counted() {
    let rows = (0..20_u64).map(|index| format!("L{index},{},1,0,0", 4_100_200_300_400_500 + index));
    let text = build_text("", &Vec::from_iter(rows).join("\n"));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &text).unwrap();
    for (settings, expected) in [("", 18), ("has_exact_ids = true", 0)] {
        let book = parse_file(text.as_bytes(), settings, "9{16}", 0).unwrap();
        let count = book.count_ambiguous_borrowers(file.path(), &CsvConfig::default());
        let failed_ids = (0..20_u64).filter(|index| {
            get_amounts(&book, &(4_100_200_300_400_500 + index).to_string()).is_none()
        });
        assert_eq!([count.unwrap(), failed_ids.count()], [expected; 2]);
    }
}

/// Asserts that `debtor_id`, who has a loan that the faulty `text` hides, does not read as free of debt.
fn assert_debt_is_not_hidden(
    text: &str,
    settings: &str,
    schemes: &str,
    debtor_id: &str,
    message: &str,
) {
    let book = parse_file(text.as_bytes(), settings, schemes, 0).ok();
    assert!(
        book.is_none_or(|book| get_amounts(&book, debtor_id) != Some([0; 3])),
        "{message}"
    );
}

#[test]
#[should_panic(expected = "KW7: the export has hidden a loan")]
fn export_that_omits_a_loan_from_its_rows_and_its_totals_is_refused() {
    // The loan of `b-2` is omitted. It is also the correct book of a bank without that loan.
    let text = build_text("", "L1,b-1,5,0,1");
    assert_debt_is_not_hidden(
        &text,
        "",
        SCHEME,
        "b-2",
        "KW7: the export has hidden a loan",
    );
}

#[test]
#[should_panic(expected = "KW7: the lost row has hidden a joint holder")]
fn loss_of_a_joint_holders_row_under_a_clients_row_count_is_refused() {
    // It is also what psql prints for a sole loan, since that counts the row of totals.
    let text = build_text("", "L1,b-1,5,0,1").replace("TRL,1", "(2 rows)");
    assert_debt_is_not_hidden(
        &text,
        "",
        SCHEME,
        "b-2",
        "KW7: the lost row has hidden a joint holder",
    );
}

#[test]
#[should_panic(expected = "KW8: the typing error has moved a loan")]
fn id_that_is_mistyped_into_another_valid_one_is_refused() {
    // It is also the correct book of a bank that has lent to `b-21`.
    let text = build_text("", "L1,b-12,987,0,1").replace("b-12", "b-21");
    assert_debt_is_not_hidden(
        &text,
        "",
        SCHEME,
        "b-12",
        "KW8: the typing error has moved a loan",
    );
}

#[test]
#[should_panic(expected = "KW9: the truncation has hidden a loan")]
fn plain_book_that_is_cut_at_a_line_end_is_refused() {
    let text = format!("{HEADER}\nb-1,5,0,1\nb-2,987,0,1\n");
    let text = &text[..text.find("b-2").unwrap()];
    assert_debt_is_not_hidden(
        text,
        "require_totals = false",
        SCHEME,
        "b-2",
        "KW9: the truncation has hidden a loan",
    );
}

#[test]
#[should_panic(expected = "KW16: a round ID has failed another's check")]
fn correct_id_with_six_significant_digits_fails_no_nearby_id() {
    // It is also the book in which a spreadsheet has rounded the ID of the check.
    let text = build_text("", "L1,100001000000,987,0,1");
    let book = parse_file(text.as_bytes(), "", "9{12}", 0).unwrap();
    assert!(
        get_amounts(&book, "100001000002").is_some(),
        "KW16: a round ID has failed another's check"
    );
}
