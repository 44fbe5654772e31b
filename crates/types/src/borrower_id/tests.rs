use serde_json::{Value, json};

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
    // A format that allows every spelling tells none apart.
    let formats: [BorrowerIdFormat; 2] = ["upper", "lower"]
        .map(|case| serde_json::from_value(json!({"pattern": ".+", "case": case})).unwrap());
    for (expected, spellings) in cases {
        for spelling in spellings.iter().chain([&expected]) {
            assert_eq!(canonicalize_id(spelling).unwrap(), expected, "{spelling}");
            for format in &formats {
                let [key, expected_key] = [spelling, expected].map(|text| {
                    let key = IdKey::parse(text, Some(format)).unwrap();
                    key.build_search_key(&mut Vec::new()).to_vec()
                });
                assert_eq!(key, expected_key, "{spelling}");
            }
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
        assert_eq!(BorrowerId::parse(id, None).unwrap_err(), expected, "{id}");
    }
}

#[test]
fn id_without_a_format_is_queried_as_submitted() {
    let id = BorrowerId::parse("B-2", None).unwrap();
    assert_eq!(
        (
            id.as_submitted(),
            &*id.get_key().canonical,
            id.as_formatted()
        ),
        ("B-2", "b-2", "B-2")
    );
    assert_eq!(format!("{id:?}"), "BorrowerId(..)");
}

fn assert_formatted(format: Value, cases: &[(&str, Result<&str, BorrowerIdError>)]) {
    let format: BorrowerIdFormat = serde_json::from_value(format).unwrap();
    for (text, expected) in cases {
        let id = BorrowerId::parse(text, Some(&format));
        let formatted = id.as_ref().map(BorrowerId::as_formatted);
        assert_eq!(formatted.map_err(|error| *error), *expected, "{text}");
    }
}

#[test]
fn format_converts_case_and_width_or_names_the_violated_rule() {
    assert_formatted(
        json!({"pattern": "[0-9]+", "width": 9}),
        &[
            ("12345678", Err(Width(9))),
            ("0006", Err(Width(9))),
            ("012-34-5678", Ok("012345678")),
            ("0000000001002.0", Ok("000001002")),
            ("1234567890", Err(Width(9))),
            ("12-345", Err(Pattern)),
        ],
    );
    assert_formatted(
        json!({"pattern": "[A-Za-z]-[0-9]+", "case": "upper"}),
        &[
            ("b\u{2013}2", Ok("B-2")),
            ("b2", Err(Pattern)),
            ("b-2x", Err(Pattern)),
        ],
    );
    assert_formatted(
        json!({"pattern": "b-[0-9]|[C-Dc-d]-[0-9]|[0-9]+"}),
        &[
            ("B-2", Ok("b-2")),
            ("c-2", Err(AmbiguousFormat)),
            ("12", Ok("12")),
            ("012", Err(AmbiguousFormat)),
        ],
    );
    assert_formatted(
        json!({"pattern": "[0-9]{4}"}),
        &[("0012", Ok("0012")), ("12", Err(Pattern))],
    );
}

#[test]
fn request_is_never_padded_and_never_only_zeros() {
    assert_formatted(
        json!({"pattern": "[0-9]+", "width": 9, "check_digit": "luhn"}),
        &[
            ("012345674", Ok("012345674")),
            ("12345674", Err(Width(9))),
            ("1234674", Err(BorrowerIdError::CheckDigit)),
            ("0", Err(Placeholder)),
            ("000000000", Err(Placeholder)),
        ],
    );
}

#[test]
fn request_with_an_optional_leading_zero_is_refused() {
    for (pattern, id, expected) in [
        ("b-[0-9]+", "b-01", Err(AmbiguousFormat)),
        ("b-[0-9]+", "b-0", Ok("b-0")),
        ("b-[0-9]{4}", "b-0001", Ok("b-0001")),
        ("[0-9]{4,9}", "00012", Err(AmbiguousFormat)),
        ("[0-9]{4,9}", "0012", Ok("0012")),
        ("[0-9]{7,8}-[0-9K]", "01234567-4", Err(AmbiguousFormat)),
        ("[0-9]{7,8}-[0-9K]", "01234567-K", Err(AmbiguousFormat)),
        (
            r"[0-9]{1,2}(\.[0-9]{3}){2}-[0-9K]",
            "07.654.321-6",
            Err(AmbiguousFormat),
        ),
        (
            r"[0-9]{2}(\.[0-9]{3}){2}-[0-9K]",
            "07.654.321-6",
            Ok("07.654.321-6"),
        ),
        ("[A-Z0-9-]+", "AB-01-23", Err(AmbiguousFormat)),
        ("[0-9]+-[0-9]+", "01-23", Ok("01-23")),
        ("[0-9a-f]+", "a01b23", Ok("a01b23")),
    ] {
        assert_formatted(json!({"pattern": pattern}), &[(id, expected)]);
    }
    assert_formatted(
        json!({"pattern": "b-[0-9]+", "width": 4}),
        &[("b-01", Ok("b-01"))],
    );
}

#[test]
fn leading_zeros_select_one_of_two_lengths() {
    assert_formatted(
        json!({"pattern": "[0-9]{11}|[0-9]{14}"}),
        &[
            ("00.043.069/0001-00", Ok("00043069000100")),
            ("00043069000100", Ok("00043069000100")),
            ("430.690.001-00", Ok("43069000100")),
            ("043069000100", Err(AmbiguousFormat)),
        ],
    );
}

#[test]
fn lists_masks_and_suffixes_are_not_joined_into_an_id() {
    let variable = json!({"pattern": "[1-9][0-9]{3,11}"});
    let padded = json!({"pattern": "[0-9]{12}", "width": 12});
    for format in [&variable, &padded] {
        let format: BorrowerIdFormat = serde_json::from_value(format.clone()).unwrap();
        for text in [
            "1001/1002",
            "1003 & 1004",
            "1005, 1006",
            "1007 1008",
            "1009+1010",
            "4000****7899",
            "400***789***123",
            "1234567-1",
            "-12345678",
            "529.982.247.00",
        ] {
            assert!(IdKey::parse(text, Some(&format)).is_err(), "{text}");
        }
        for text in [
            "10,011,002",
            "10 011 002",
            "10.011.002,00",
            "+010011002.",
            "10011002.0",
        ] {
            let key = IdKey::parse(text, Some(&format)).unwrap();
            assert_eq!(key.canonical, "10011002", "{text}");
        }
    }
    assert_formatted(json!({"pattern": "[A-Z0-9]+"}), &[("A1 A2", Err(Pattern))]);
    assert_formatted(json!({"pattern": "b-[0-9]+"}), &[("b - 2", Ok("b-2"))]);
}

#[test]
fn cells_of_db2_and_python_exports_hide_no_debt_without_a_format() {
    assert_eq!(IdKey::parse("+0001002.", None).unwrap().canonical, "1002");
    assert_eq!(IdKey::parse("b'1002'", None).err(), Some(Encoding));
    // Its audit digest would not be that of `1002`.
    assert!(BorrowerId::parse("1002.", None).is_err());
}

/// BOOK14: each text is mistyped in one consortium and a valid ID in another. Without their formats, the
/// two requests are equal.
#[test]
#[should_panic(expected = "a mistyped ID is valid without a format")]
fn mistyped_id_is_refused_without_a_format() {
    let ids = [
        ("b-02", "b-[0-9]{2}"),
        ("unknown", "[a-z]+"),
        ("\u{412}-2", "\u{412}-[0-9]"),
    ];
    for (id, own_pattern) in ids {
        let is_valid = ["b-[1-9][0-9]*", own_pattern].map(|pattern| {
            let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
            BorrowerId::parse(id, Some(&format)).is_ok()
        });
        assert_eq!(is_valid, [false, true], "{id}");
    }
    for (id, _) in ids {
        let result = BorrowerId::parse(id, None);
        assert!(result.is_err(), "a mistyped ID is valid without a format");
    }
}

#[test]
fn format_decides_which_ids_are_one_borrower() {
    let build_format = |pattern| json!({"pattern": pattern});
    for (format, book_id, request_id, is_same) in [
        (
            build_format("[0-9]{6}[-+][0-9]{4}"),
            "250314+2388",
            "250314-2388",
            false,
        ),
        (
            build_format("[0-9]+-[0-9]+"),
            "123-456789",
            "1234-56789",
            false,
        ),
        (build_format("[a-z]+-[a-z]+"), "ab-c", "a-bc", false),
        (
            build_format("[0-9]{11}|[0-9]{14}"),
            "00000000000191",
            "00000000191",
            false,
        ),
        (
            build_format("[0-9]{6}-?[0-9]{4}"),
            "050314-2388",
            "0503142388",
            true,
        ),
        (
            build_format(r"[0-9]{1,2}(\.[0-9]{3}){2}-[0-9K]"),
            "07.654.321-6",
            "7.654.321-6",
            true,
        ),
        (
            build_format(r"[0-9]{1,2}(\.[0-9]{3}){2}-[0-9K]"),
            "09.123.456-K",
            "9.123.456-K",
            true,
        ),
        (build_format("[0-9]+"), "0012", "12", true),
        (build_format("[0-9]{4,9}"), "00012", "0012", true),
        (build_format("b-[0-9]+"), "b-001", "b-1", true),
        (
            build_format("[0-9]{7,8}-[0-9K]"),
            "01234567-4",
            "1234567-4",
            true,
        ),
        (
            build_format("[0-9]{7,8}-[0-9K]"),
            "01234567-K",
            "1234567-K",
            true,
        ),
        (
            build_format("[0-9]{11}|[0-9]{14}"),
            "00043069000100",
            "43069000100",
            false,
        ),
        (
            build_format("[0-9]{7,8}-[0-9K]"),
            "15.480.014-K",
            "15480014-k",
            true,
        ),
        (
            build_format("[0-9]{7,8}-[0-9K]"),
            "15480015-8",
            "15.480.015-8",
            true,
        ),
        (
            json!({"pattern": "[0-9]+", "width": 9}),
            "6",
            "000-00-0006",
            true,
        ),
        (
            json!({"pattern": "[A-Za-z]-[0-9]", "case": "upper"}),
            "b-2",
            "B-2",
            true,
        ),
        (build_format(r"\d{4}"), "1234", "١٢٣٤", true),
        (build_format(r"\d{4}"), "123４", "1234", true),
        (build_format(r"\S*b-\d"), "'b-1", "b-1", true),
        (
            json!({"pattern": r"\w+", "case": "upper"}),
            "mu\u{308}hlstraße",
            "MÜHLSTRASSE",
            true,
        ),
        (Value::Null, "15.480.014-K", "15480014-K", true),
        (Value::Null, "48213907L", "48.213.907L", true),
    ] {
        let format: Option<BorrowerIdFormat> = serde_json::from_value(format).unwrap();
        let book_key = IdKey::parse(book_id, format.as_ref()).unwrap();
        let request = BorrowerId::parse(request_id, format.as_ref()).unwrap();
        let [first, second] =
            [&book_key, request.get_key()].map(|key| key.build_search_key(&mut vec![]).to_vec());
        assert_eq!(first == second, is_same, "{book_id}");
        assert!(!is_same || book_key.canonical == request.get_key().canonical);
    }
}

#[test]
fn check_digits_detect_a_mistyped_character() {
    for (scheme, valid, mistyped) in [
        ("luhn", "79927398713", "79927398813"),
        ("mod_11_2", "11010519491231002X", "11010519491231003X"),
        ("mod_97_10", "5493001KJTIIGC8Y1R12", "5493001KJTIIGC8Y1S12"),
    ] {
        assert_formatted(
            json!({"pattern": "[0-9A-Z]+", "check_digit": scheme}),
            &[
                (valid, Ok(valid)),
                (mistyped, Err(BorrowerIdError::CheckDigit)),
            ],
        );
    }
}

#[test]
fn invalid_pattern_is_refused() {
    for pattern in ["[0-9", "a)|(b"] {
        assert!(
            IdPattern::try_from(pattern.to_owned()).is_err(),
            "{pattern}"
        );
    }
}

#[test]
fn list_that_looks_like_a_grouped_number_is_not_joined_into_an_id() {
    for (pattern, text, is_valid) in [
        ("[1-9][0-9]{2,11}", "101,102", false),
        ("[1-9][0-9]{2,11}", "101 102 103", false),
        ("[1-9][0-9]{2,11}", "101,002", true),
        ("[1-9][0-9]{2,11}", "101'102", true),
        ("[0-9]{6}", "101,102", true),
    ] {
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        assert_eq!(
            IdKey::parse(text, Some(&format)).is_ok(),
            is_valid,
            "{text}"
        );
    }
}

#[test]
fn optional_hyphen_beside_a_required_one_does_not_change_the_borrower() {
    for (pattern, ids, is_same) in [
        ("A-[0-9]{3}-?[0-9]{3}", ["A-123-456", "A-123456"], true),
        (
            r"[0-9]{3}\.?[0-9]{3}\.?[0-9]{3}-[0-9]{2}",
            ["123456.789-09", "123456789-09"],
            true,
        ),
        ("A-[0-9]+[-.]?[0-9K]", ["A-1234-5", "A-12345"], true),
        (
            "A-[0-9]{2}-[0-9]{2}|A-[0-9]{4}",
            ["A-12-34", "A-1234"],
            true,
        ),
        ("B-[0-9]{4,6}(-[0-9]{2})?", ["B-1234-56", "B-123456"], false),
        (
            "B-[0-9]{4,6}|B-[0-9]{4,6}-[0-9]{2}",
            ["B-1234-56", "B-123456"],
            false,
        ),
        (
            "C-[0-9]{3,5}-[0-9]|C-[0-9]{4,6}",
            ["C-12345-6", "C-123456"],
            true,
        ),
        (
            "B-[0-9]{5,8}(-[0-9]{2})?|B-[0-9]{4}-[0-9]{2}",
            ["B-123456-78", "B-12345678"],
            false,
        ),
        ("C-[0-9](-|)[0-9]{3,4}", ["C-1-2345", "C-12345"], true),
        ("B-([0-9]{2}/)?[0-9]+", ["B-12/34", "B-1234"], false),
        ("b-[0-9]+(-[0-9]+)?", ["b-1-2", "b-12"], false),
        ("b-[0-9]+(-[0-9]+)?", ["b-1-23", "b-12-3"], false),
        ("[a-z.]+@[a-z.]+", ["a.b@c.example", "ab@c.example"], false),
    ] {
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let [first, second] = ids.map(|id| {
            let id = BorrowerId::parse(id, Some(&format)).unwrap();
            id.get_key().build_search_key(&mut vec![]).to_vec()
        });
        assert_eq!(first == second, is_same, "{pattern}");
    }
}

#[test]
fn hyphen_that_an_alternation_makes_optional_does_not_change_the_borrower() {
    let pattern = "CL-[0-9]{7,8}-[0-9K]|CL-[0-9]{7,8}[0-9K]";
    let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
    let id = BorrowerId::parse("CL-12345678-5", Some(&format)).unwrap();
    assert_eq!(id.as_reduced(), "CL-123456785");
}

#[test]
fn spellings_have_each_optional_number_of_zeros() {
    for (pattern, id, expected) in [
        ("B-[0-9]{1,3}", "b-7", &["B-7", "B-07", "B-007"][..]),
        ("[0-9]{2}|[0-9]{4,5}", "12", &["12"]),
        ("A-[0-9]-?[0-9]", "A-1-2", &["A-12", "A-1-2"]),
        ("[a-z0-9]+", "ab", &["ab"]),
        (
            r"[0-9]{1,2}\.[0-9]{3}-[0-9K]",
            "7.654-K",
            &["7.654-K", "07.654-K"],
        ),
    ] {
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let id = BorrowerId::parse(id, Some(&format)).unwrap();
        let spellings = id.list_spellings(&format);
        assert_eq!(
            Vec::from_iter(spellings.iter().map(|id| id.text.as_str())),
            expected
        );
    }
}

/// Asserts that the spellings of each of `borrowers` have one search key, which no other borrower has.
fn assert_search_keys(pattern: &str, borrowers: &[&[&str]]) {
    let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
    let mut keys = Vec::new();
    for (index, spellings) in borrowers.iter().enumerate() {
        for spelling in *spellings {
            let request = BorrowerId::parse(spelling, Some(&format)).expect(spelling);
            let key = request.get_key().build_search_key(&mut vec![]).to_vec();
            keys.push((index, spelling, key));
        }
    }
    for (index, spelling, key) in &keys {
        for (other_index, other, other_key) in &keys {
            let is_same = index == other_index;
            assert_eq!(key == other_key, is_same, "{pattern}: {spelling}, {other}");
        }
    }
}

#[test]
fn spaces_and_sets_of_optional_separators_do_not_change_the_borrower() {
    let rut: &[&[&str]] = &[
        &["15.480.010-3", "15480010-3"],
        &["5.480.014-K", "5480014-K"],
    ];
    let cases: &[(&str, &[&[&str]])] = &[
        (
            r"[0-9]{1,2}\.[0-9]{3}\.[0-9]{3}-[0-9K]|[0-9]{7,8}-[0-9K]",
            rut,
        ),
        (r"[0-9]{1,3}(\.[0-9]{3})*-[0-9K]|[0-9]+-[0-9K]", rut),
        (r"[0-9]{1,2}(\.?[0-9]{3}){2}-?[0-9K]", rut),
        (
            r"CHE-([0-9]{3}\.[0-9]{3}\.[0-9]{3}|[0-9]{9})",
            &[&["CHE-023.456.789", "CHE-023456789"]],
        ),
        (
            r"[A-Z]-[0-9]{6}(\([0-9A]\)|[0-9A])",
            &[&["A-112101(3)", "A-1121013"]],
        ),
        (
            r"([0-9]{2}\.[0-9]{3}\.[0-9]{3}|[0-9]{8})/[0-9]{4}-?[0-9]{2}",
            &[&[
                "00.043.069/0001-00",
                "00.043.069/000100",
                "00043069/0001-00",
            ]],
        ),
        (
            "A-[0-9]{2}-[0-9]{2}-[0-9]{2}|A-[0-9]{6}",
            &[&["A-12-34-56", "A-123456"]],
        ),
        (
            r"\([0-9]{2}\)/[0-9]{2}-[0-9]|[0-9]{2}/[0-9]{3}",
            &[&["(12)/34-5", "12/345"]],
        ),
        ("C-[0-9]{3} ?[0-9]{3}", &[&["C-023 456", "C-023456"]]),
        (
            "[0-9]{6} ?- ?[0-9]{4}",
            &[&["010190 - 1234", "010190 -1234", "010190-1234"]],
        ),
        (
            "[0-9]{3}[- ][0-9]{3}[- ][0-9]{3}",
            &[&["046 454 286", "046 454-286", "046-454-286"]],
        ),
        (
            "[0-9]{3} [0-9]{3}|[0-9]{3}-[0-9]{3}",
            &[&["046 454", "046-454"]],
        ),
        (
            "AB[- ][0-9]{3} ?[0-9]{3}",
            &[&["AB 123 456", "AB 123456", "AB-123 456", "AB-123456"]],
        ),
        (
            "[0-9]{6}[-+ ][0-9]{4}",
            &[&["190702 4415", "190702-4415"], &["190702+4415"]],
        ),
        (
            "[0-9]{6}[-+A][0-9]{3}[0-9A-Y]",
            &[&["131052-308T"], &["131052+308T"], &["131052A308T"]],
        ),
        (
            "B-[0-9]{4,8}(-[0-9]{2}-[0-9]{2})?",
            &[&["B-1234-56-78"], &["B-12345678"]],
        ),
        (r"B-[0-9]{4,6}(\([0-9]\))?", &[&["B-1234(5)"], &["B-12345"]]),
        ("B-[0-9]{4,6}( [0-9]{2})?", &[&["B-1234 56"], &["B-123456"]]),
        (
            "([0-9]{1,6}-)?[0-9]{2,10}/[0-9]{4}",
            &[&["19-2000145/0800"], &["192000145/0800"]],
        ),
        (
            "[a-z][a-z.]*@[a-z.]+",
            &[&["a.b.c@d.example"], &["abc@d.example"]],
        ),
    ];
    for (pattern, borrowers) in cases {
        assert_search_keys(pattern, borrowers);
    }
}

#[test]
fn zero_of_a_fixed_field_is_required_although_its_separator_is_optional() {
    for pattern in [
        "[0-9]{6}/?[0-9]{3,4}",
        "[0-9]{6}[/ ]?[0-9]{3,4}",
        "[0-9]{6}/[0-9]{3,4}|[0-9]{9,10}",
    ] {
        let borrowers: [&[&str]; 4] = [
            &["055101/1230", "0551011230"],
            &["551011/230", "551011230"],
            &["005101/1230", "0051011230"],
            &["051011/230", "051011230"],
        ];
        assert_search_keys(pattern, &borrowers);
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let id = BorrowerId::parse("551011230", Some(&format)).unwrap();
        assert_eq!(id.list_spellings(&format).len(), 1);
    }
    for (pattern, id) in [
        ("[0-9]{7,8}-?[0-9K]", "01234567-4"),
        (r"[0-9]{1,2}\.?[0-9]{3}\.?[0-9]{3}-?[0-9K]", "01.234.567-4"),
        ("[0-9]{8}-[0-9]|[0-9]{8,9}", "012345678"),
        ("[0-9]+-?[0-9]+", "012"),
        ("[0-9]{1,2}-?[0-9]{3,5}", "0123456"),
        ("B-?[0-9]+", "B01"),
        ("([0-9]{3}-)?[0-9]{4,8}", "00123450"),
        ("[0-9]{4,8}|[0-9]{3}-[0-9]{4,8}", "00123450"),
        ("[0-9]{4,8}(-[0-9]{2,3})?", "0012345"),
        ("C([0-9]{3}-)?[0-9]{4,8}", "C00123450"),
        ("([0-9]{3}-)?[0-9]{4,8}-?[A-Z]", "00123450-K"),
        ("B-?([0-9]{3}-)?[0-9]{4,8}", "B-00123450"),
    ] {
        assert_formatted(json!({"pattern": pattern}), &[(id, Err(AmbiguousFormat))]);
    }
}

/// In another consortium with this pattern, `X-123456` is the borrower `X-123-456`.
#[test]
fn optional_hyphen_that_can_move_does_not_change_the_borrower() {
    let format = serde_json::from_value(json!({"pattern": "X-[0-9]{2,3}-?[0-9]{3,4}"})).unwrap();
    let [own, other, bare] = ["X-12-3456", "X-123-456", "X-123456"].map(|id| {
        let id = BorrowerId::parse(id, Some(&format)).ok()?;
        Some(id.get_key().build_search_key(&mut vec![]).to_vec())
    });
    assert_ne!(own, other);
    assert!(
        bare.is_none() || bare == own,
        "separator-sets-split-borrower: the spelling without a hyphen is another borrower"
    );
}

#[test]
fn zero_of_an_optional_prefix_is_required() {
    let format = serde_json::from_value(json!({"pattern": "([0-9]{3}-)?[0-9]{4,8}"})).unwrap();
    BorrowerId::parse("112-34567", Some(&format)).unwrap();
    let result = BorrowerId::parse("012-34567", Some(&format));
    result.expect("required-zero-merges-borrowers: the ID is refused");
}

#[test]
fn spellings_that_can_be_another_borrower_are_ambiguous() {
    for (pattern, id, expected) in [
        (
            "X-[0-9]{2,3}-?[0-9]{3,4}",
            "x-12-3456",
            &["X-123456", "X-0123456"][..],
        ),
        (
            "X-[0-9]{2,3}-[0-9]{3,4}|X-[0-9]{5,7}",
            "X-123-456",
            &["X-123456", "X-0123456", "X-1230456"],
        ),
        ("B-[1-9]+-?[1-9]*", "B-123", &["B-1-23", "B-12-3", "B-123-"]),
        ("[0-9]{2,3}[-.][0-9K]/", "12.4/", &["12-4/", "012-4/"]),
        (r"A-[0-9]-[0-9]|A\.[0-9]\.[0-9]", "A-1-2", &["A.1.2"]),
        ("[0-9]{2}[-. ][0-9]{2}", "12 34", &["12.34"]),
        (
            "([0-9]{3}-)?[0-9]{4,8}",
            "012-34567",
            &[
                "1234567",
                "01234567",
                "12034567",
                "012-034567",
                "012-0034567",
                "012-00034567",
            ],
        ),
        (
            "[0-9]{1,2}-[0-9]{2,3}",
            "1-23",
            &["1-023", "01-23", "01-023"],
        ),
        ("[0-9]+-[0-9]+", "01-023", &["01-23", "1-023", "1-23"]),
        ("[0-9]{2}-[0-9]{2}|[0-9]{4}-[0-9]{2}", "01-02", &[]),
        ("B-[0-9]{1,9}", "B-12", &[]),
        ("[0-9]{6}[-+][0-9]{4}", "190702-4415", &[]),
        ("B-[0-9]{4,6}(-[0-9]{2})?", "B-123456", &[]),
        ("b-[1-9]+(-[1-9]+)?", "b-123", &[]),
        ("b-[1-9]+(-[1-9]+)?", "b-1-23", &[]),
        ("A-[0-9]{3}-?[0-9]{3}", "A-123-456", &[]),
        (r"[a-z.-]+@[a-z.-]+\.[a-z]+", "a.b@c-d.example", &[]),
    ] {
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let spellings = BorrowerId::parse(id, Some(&format))
            .expect(id)
            .list_spellings(&format);
        let ambiguous = spellings.iter().filter(|spelling| spelling.is_ambiguous);
        let texts = Vec::from_iter(ambiguous.map(|spelling| spelling.text.as_str()));
        assert_eq!(texts, expected, "{pattern}");
    }
}

#[test]
fn request_that_abbreviates_several_ids_is_refused() {
    for (pattern, id, expected) in [
        (
            "X-[0-9]{2,3}-?[0-9]{3,4}",
            "X-123456",
            Err(OmittedSeparator),
        ),
        ("X-[0-9]{2,3}[-.]?[0-9]{3,4}", "X-12345", Ok("X-12345")),
        (
            "X-([0-9] ?){11}[0-9]",
            "X-123456789012",
            Err(TooManySpellings(128)),
        ),
    ] {
        assert_formatted(json!({"pattern": pattern}), &[(id, expected)]);
    }
}

/// Builds each ID of three fields with every combination of the separators that its pattern allows.
#[test]
fn each_spelling_has_the_key_of_the_request_or_of_an_ambiguous_id() {
    const SEPARATORS: [(&str, &[&str]); 5] = [
        ("-", &["-"]),
        ("-?", &["-", ""]),
        (" ?", &[" ", ""]),
        ("[-/]", &["-", "/"]),
        ("[-.]?", &["-", ".", ""]),
    ];
    for (first, second) in SEPARATORS.iter().flat_map(|a| SEPARATORS.map(|b| (a, b))) {
        let pattern = ["X-", first.0, second.0, ""].join("[0-9]{1,3}");
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let build_key = |text: &str| {
            let key = IdKey::parse(text, Some(&format)).unwrap();
            key.build_search_key(&mut vec![]).to_vec()
        };
        for index in 0..64 {
            let [a, b, c] = [0, 2, 4].map(|shift| ["1", "02", "34", "567"][index >> shift & 3]);
            let spellings = Vec::from_iter(
                (first.1.iter())
                    .flat_map(|x| second.1.iter().map(move |y| format!("X-{a}{x}{b}{y}{c}"))),
            );
            for request in &spellings {
                let id = match BorrowerId::parse(request, Some(&format)) {
                    Ok(id) => id,
                    Err(TooManySpellings(_)) => {
                        let padding_count: usize = [a, b, c]
                            .map(|field| 4 - field.trim_start_matches('0').len())
                            .iter()
                            .product();
                        assert!(
                            padding_count * spellings.len() > 128,
                            "{pattern}: {request}"
                        );
                        continue;
                    }
                    Err(_) => {
                        assert!(a == "02" || request.split(['-', '.', '/', ' ']).count() < 4);
                        continue;
                    }
                };
                let keys = Vec::from_iter(
                    id.list_spellings(&format)
                        .iter()
                        .map(|spelling| build_key(&spelling.text)),
                );
                for stored in &spellings {
                    assert!(
                        keys.contains(&build_key(stored)),
                        "{pattern}: {request} misses {stored}"
                    );
                }
            }
        }
    }
}

#[test]
#[should_panic(expected = "separator-sets-split-borrower: the other spelling is not looked up")]
fn set_of_separators_that_can_move_hides_no_spelling() {
    let pattern = "X-([1-9]{2,3}-[1-9]{2,3}-[1-9]{2}|[1-9]{6,8})";
    let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
    let id = BorrowerId::parse("X-12-345-67", Some(&format)).unwrap();
    assert!(
        (id.list_spellings(&format).iter()).any(|spelling| *spelling.text == "X-1234567"),
        "separator-sets-split-borrower: the other spelling is not looked up"
    );
}

#[test]
#[should_panic(expected = "padded-field-splits-borrower: the padded spelling is not looked up")]
fn field_without_a_maximum_length_hides_no_padded_spelling() {
    let format = serde_json::from_value(json!({"pattern": "[0-9]+-[0-9]+"})).unwrap();
    let id = BorrowerId::parse("1-23", Some(&format)).unwrap();
    assert!(
        (id.list_spellings(&format).iter()).any(|spelling| *spelling.text == "01-23"),
        "padded-field-splits-borrower: the padded spelling is not looked up"
    );
}

/// Returns whether a check of `request` looks up the search key of `stored`.
fn is_looked_up(
    format: &BorrowerIdFormat,
    request: &str,
    stored: &str,
) -> Result<bool, BorrowerIdError> {
    let spellings = BorrowerId::parse(request, Some(format))?.list_spellings(format);
    let key = parse_search_key(stored, Some(format));
    Ok((spellings.iter()).any(|spelling| parse_search_key(&spelling.text, Some(format)) == key))
}

/// Each `_` of a template stands for 0 to 4 zeros.
#[test]
fn ids_that_differ_only_in_leading_zeros_of_fields_are_looked_up_or_refused() {
    let mut cases = Vec::from(
        [
            ("([0-9]{3}-)?[0-9]{4,8}", "012-_34567"),
            ("([0-9]{3}-)?[0-9]{4,8}", "112-_4567"),
            ("[0-9]{1,2}-?[A-Z]{2}-?[0-9]{1,4}", "_1-AB-_234"),
            ("[0-9]{6,7}[A-Z]{1,2}", "_123456TW"),
            ("[A-Z]{1,2}[0-9]{1,2}[A-Z]{2,3}", "A_1BC"),
            ("[0-9]{1,2}-[0-9]{3,5}[0-9A-Z]", "_1-_234K"),
            ("[0-9A-Z]{1,3}-[0-9A-Z]{1,4}", "_1-B_2"),
        ]
        .map(|(pattern, template)| (pattern.to_owned(), template.to_owned())),
    );
    for prefix in ["", "B", "B-"] {
        for (separator_pattern, separator) in [
            ("-", "-"),
            ("-?", "-"),
            ("[-/]", "/"),
            (" ?", " "),
            ("X", "X"),
            ("-?X", "-X"),
            ("-?X", "X"),
        ] {
            for suffix in ["", "K", "-K", "TW"] {
                for (length, number) in [("{1,3}", "_1"), ("{2}", "01"), ("{2}", "10")] {
                    cases.push((
                        format!("{prefix}[0-9]{length}{separator_pattern}[0-9]{{2,4}}{suffix}"),
                        format!("{prefix}{number}{separator}_20{suffix}"),
                    ));
                }
            }
        }
    }
    for (pattern, template) in cases {
        let format: BorrowerIdFormat = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        let mut ids = vec![template];
        while ids[0].contains('_') {
            ids = Vec::from_iter(
                ids.iter()
                    .flat_map(|id| (0..5).map(|count| id.replacen('_', &"0".repeat(count), 1))),
            );
        }
        ids.retain(|id| format.is_valid_id(id));
        assert!(ids.len() > 1, "{pattern}");
        for request in &ids {
            for stored in &ids {
                let result = is_looked_up(&format, request, stored);
                assert!(
                    matches!(result, Ok(true) | Err(AmbiguousFormat)),
                    "{pattern}: {request} and {stored}: {result:?}"
                );
            }
        }
    }
}

#[test]
fn request_with_too_many_paddings_is_refused() {
    assert_formatted(
        json!({"pattern": "[0-9]{1,6}-[0-9]{1,6}-[0-9]{1,8}"}),
        &[
            ("1-2-345", Err(TooManySpellings(128))),
            ("123-234-345", Ok("123-234-345")),
        ],
    );
}

#[test]
fn ordinary_format_has_no_ambiguous_ids() {
    for (pattern, id) in [
        ("[0-9a-f]{1,32}", "a01b2c3d4"),
        ("[0-9B-Z]{6,20}", "B1C2D3F4"),
        ("[A-Z0-9-]{1,40}", "A1-B2-C3"),
        (".{1,64}", "6f1c2a9e-3b4d-4e5f-8a7b-0c1d2e3f4a5b"),
        ("c-[0-9a-f]{1,32}", "c-1a2b3c4"),
        ("[A-Z]{1,2}[0-9]{1,9}", "B12"),
        ("[0-9]{7,8}[A-Z]", "1234567L"),
        (r"[0-9]{1,2}\.?[0-9]{3}\.?[0-9]{3}-?[0-9K]", "7.654.321-6"),
        ("[0-9]{3}-?[0-9]{2}-?[0-9]{4}", "012-03-0045"),
        ("[0-9.]{7,13}", "1.234.567"),
        ("[0-9-]{1,32}", "123-45-6789"),
        (
            "[A-Z]{2}[0-9]{2}( ?[A-Z0-9]){11,30}",
            "DE89 3704 0044 0532 0130 00",
        ),
    ] {
        let case = if id == id.to_lowercase() {
            "lower"
        } else {
            "upper"
        };
        let format: BorrowerIdFormat =
            serde_json::from_value(json!({"pattern": pattern, "case": case})).unwrap();
        assert_eq!(format.list_ambiguous_ids(id), Ok(Vec::new()), "{pattern}");
    }
}

#[test]
#[should_panic(expected = "padded-field-splits-borrower: the padded spelling is not looked up")]
fn request_without_its_optional_separator_hides_no_padded_spelling() {
    let format = serde_json::from_value(json!({"pattern": "[0-9]{3}-?[0-9]{4,5}"})).unwrap();
    assert!(
        is_looked_up(&format, "1124567", "112-04567").unwrap(),
        "padded-field-splits-borrower: the padded spelling is not looked up"
    );
}

#[test]
#[should_panic(expected = "ambiguous-id-shows-customer: two budgets cover one position")]
fn ids_that_look_up_one_position_count_each_others_queries() {
    let format = serde_json::from_value(json!({"pattern": "[0-9]+-[0-9]+"})).unwrap();
    for request in ["01-23", "1-023"] {
        assert_eq!(is_looked_up(&format, request, "1-23"), Ok(true));
    }
    let id = BorrowerId::parse("01-23", Some(&format)).unwrap();
    let other_key = parse_search_key("1-023", Some(&format)).unwrap();
    assert!(
        id.list_ambiguous_keys(Some(&format)).contains(&other_key),
        "ambiguous-id-shows-customer: two budgets cover one position"
    );
}

#[test]
fn optional_field_hides_no_padding_of_the_previous_one() {
    for pattern in [
        "[0-9]{3}-?[0-9]{1,6}(-[0-9]{1,2})?",
        "[0-9]{1,8}(-[0-9]{1,6}){0,2}",
    ] {
        let format = serde_json::from_value(json!({"pattern": pattern})).unwrap();
        assert_eq!(
            is_looked_up(&format, "112-345", "112-000345"),
            Ok(true),
            "{pattern}"
        );
    }
}
