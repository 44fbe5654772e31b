use super::{BorrowerIdError::*, *};

const UUID: &str = "6f1c2a9e-3b4d-4e5f-8a7b-0c1d2e3f4a5b";

/// Stored budgets and audit digests depend on the expected values.
#[test]
fn spellings_of_one_id_have_one_canonical_form() {
    let cases: [(&str, &[&str]); 9] = [
        (
            "b-2",
            &[
                "B-2",
                "b-2\u{200b}",
                "\u{200e}b\u{2011}2",
                "\u{ff42}\u{2013}\u{ff12}",
                " \"b-2\" ",
                "b - 2",
                "“B-2”",
            ],
        ),
        (
            "1002",
            &[
                "001002",
                "=\"001002\"",
                "'001002",
                "`001002",
                "+1002",
                "+001002",
                "1002.0",
                "1002,00",
                "1002.000",
                "1,002",
                "1.002,00",
                "1 002",
                "١٠٠٢",
            ],
        ),
        (
            "1002003",
            &[
                "1,002,003",
                "1.002.003",
                "10,02,003",
                "1'002'003",
                "1’002’003",
                "1\u{202f}002\u{202f}003",
            ],
        ),
        ("12000", &["12.000", "12,000.00"]),
        (
            "12345678",
            &["012345678", "012-34-5678", "012.345.67-8", "+12345678"],
        ),
        ("0", &["000", "0.0"]),
        ("mühle-2", &["mu\u{308}hle-2", "MÜHLE-2"]),
        ("strasse", &["Straße", "STRAẞE"]),
        (
            UUID,
            &[
                "{6F1C2A9E-3B4D-4E5F-8A7B-0C1D2E3F4A5B}",
                "6F1C2A9E3B4D4E5F8A7B0C1D2E3F4A5B",
                "6f1c-2a9e-3b4d-4e5f-8a7b-0c1d-2e3f-4a5b",
                "6f1c2a9e-3b4d4e5f-8a7b0c1d-2e3f4a5b",
            ],
        ),
    ];
    let schemes = IdSchemes::default();
    for (expected, spellings) in cases {
        for spelling in spellings.iter().chain([&expected]) {
            assert_eq!(canonicalize_id(spelling).unwrap(), expected, "{spelling}");
            assert_eq!(
                schemes.parse_cell(spelling).expect(spelling),
                schemes.parse_cell(expected).unwrap()
            );
        }
    }
}

#[test]
fn distinct_plain_ids_are_their_own_canonical_forms() {
    for id in [
        "1-23",
        "12-3",
        "1,23",
        "1.23.456",
        "+1-2",
        "b-02",
        "b-1-11",
        "b-11-1",
        "10.5",
        "12e3",
        "a.b@c.example",
        "-",
    ] {
        assert_eq!(canonicalize_id(id).unwrap(), id);
    }
}

#[test]
fn request_ids_that_a_database_would_not_find_are_refused() {
    for (id, expected) in [
        ("", Length),
        ("\"\"", Length),
        (&"é".repeat(129), Length),
        (" b-2", ControlCharacter),
        ("b\n2", ControlCharacter),
        ("b-2\u{200b}", InvisibleCharacter),
        ("\u{202a}b-2\u{202c}", InvisibleCharacter),
        ("m\u{fffd}hle", Encoding),
        ("m?hle", Encoding),
        ("mÃ¼hle", Encoding),
        ("undefined", Placeholder),
        ("None", Placeholder),
        ("N/A", Placeholder),
        ("-", Placeholder),
        ("XXX-XX-0006", Placeholder),
        ("*****0006", Placeholder),
        ("1.23457E+11", ScientificNotation),
        ("1.23457E11", ScientificNotation),
        ("1E+11", ScientificNotation),
    ] {
        assert_eq!(
            IdSchemes::default().parse_request(id).unwrap_err(),
            expected,
            "{id}"
        );
    }
}

#[test]
fn request_keeps_its_submitted_text_and_does_not_print_it() {
    let id = IdSchemes::default().parse_request("B-2").unwrap();
    assert_eq!((id.as_submitted(), id.as_key_text()), ("B-2", "b2"));
    assert_eq!(
        format!("{id:?} {:?}", id.get_borrower_key()),
        "BorrowerId(..) BorrowerKey(..)"
    );
}

#[test]
fn cells_of_db2_and_python_exports_hide_no_debt_without_a_format() {
    let schemes = IdSchemes::default();
    assert_eq!(
        schemes.parse_cell("+0001002.").unwrap(),
        schemes.parse_cell("1002").unwrap()
    );
    assert_eq!(schemes.parse_cell("b'1002'"), Err(Encoding));
    // Its audit digest would not be that of `1002`.
    assert_eq!(schemes.parse_request("1002.").err(), Some(DecimalPoint));
}

/// Each text is mistyped in one consortium and a valid ID in another. Without their schemes, the two
/// requests are equal, so free-form IDs are an exception to P11.
#[test]
fn only_a_scheme_tells_a_mistyped_id_from_a_valid_one() {
    for (id, own_template) in [
        ("b-02", "b-99"),
        ("unknown", "A{7}"),
        ("\u{412}-2", "\u{412}-9"),
    ] {
        let is_valid = ["b-9", own_template].map(|template| {
            IdSchemes::from_templates(&[template])
                .unwrap()
                .parse_request(id)
                .is_ok()
        });
        assert_eq!(is_valid, [false, true], "{id}");
        assert!(IdSchemes::default().parse_request(id).is_ok());
    }
}
