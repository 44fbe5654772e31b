use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::{BorrowerIdError::*, *};

fn try_declare(schemes: &[&[&str]]) -> Result<IdSchemes, SchemeError> {
    let declarations = schemes.iter().enumerate().map(|(index, templates)| {
        let declaration = json!({"templates": templates});
        (
            index.to_string(),
            serde_json::from_value(declaration).unwrap(),
        )
    });
    BTreeMap::from_iter(declarations).try_into()
}

fn declare_scheme(templates: &[&str]) -> IdSchemes {
    IdSchemes::from_templates(templates).unwrap()
}

fn convert_format(format: Value) -> Result<IdSchemes, ConversionError> {
    let format: BorrowerIdFormat = serde_json::from_value(format).unwrap();
    format.get_schemes().cloned().map_err(Clone::clone)
}

fn parse_cell(schemes: &IdSchemes, cell: &str) -> Result<String, BorrowerIdError> {
    schemes.parse_cell_with(cell, |_, text| text.to_owned())
}

fn parse_request(schemes: &IdSchemes, text: &str) -> Result<String, BorrowerIdError> {
    (schemes.parse_request(text)).map(|id| id.as_key_text().to_owned())
}

/// Asserts that the spellings of each of `borrowers` have one key in books, requests and budgets, which
/// no other borrower has.
fn assert_borrowers(schemes: &IdSchemes, borrowers: &[&[&str]]) {
    let spellings = (borrowers.iter().enumerate())
        .flat_map(|(index, spellings)| spellings.iter().map(move |&text| (index, text)));
    for ((index, cell), (other_index, text)) in spellings.clone().cartesian_product(spellings) {
        let id = schemes.parse_request(text).expect(text);
        let is_same = [
            schemes.parse_cell(cell).expect(cell) == id.get_borrower_key(),
            parse_request(schemes, cell).expect(cell) == id.as_key_text(),
        ];
        assert_eq!(
            is_same,
            [index == other_index; 2],
            "{schemes:?}: {cell}, {text}"
        );
    }
}

type Spellings<'a> = &'a [&'a [&'a str]];

#[test]
fn national_ids_have_one_key_for_all_spellings() {
    let cases: &[(Spellings, Spellings)] = &[
        (
            &[&["9{9}", "999-99-9999"]],
            &[&["012-34-5678", "012345678", "012 34 5678"], &["123456780"]],
        ),
        (
            &[&["#{7,8}-[0-9K]", "#{1,2}.999.999-[0-9K]"]],
            &[
                &["07.654.321-k", "7654321-K", "07654321-K", "7.654.321-K"],
                &["7654321-0"],
            ],
        ),
        (
            &[
                &["9{11}", "999.999.999-99"],
                &["X{12}99", "XX.XXX.XXX/XXXX-99"],
            ],
            &[
                &["43069000100", "430.690.001-00"],
                &["00043069000100", "00.043.069/0001-00"],
                &["12.abc.345/01de-35", "12ABC34501DE35"],
            ],
        ),
        (
            &[&["9{9}", "9{6}/999"], &["9{10}", "9{6}/9999"]],
            &[
                &["0551011230", "055101/1230"],
                &["551011/230", "551011230"],
                &["551011/0230"],
            ],
        ),
        (
            &[&["9{6}[-+A]999X"]],
            &[
                &["131052-308T"],
                &["131052+308T"],
                &["131052A308T", "131052a308t"],
            ],
        ),
        (
            &[&["A9{6}([0-9A])", "A9{6}[0-9A]"]],
            &[&["a123456(3)", "A1234563"], &["B1234563"]],
        ),
        (
            &[&["[A-ZÑ&]{4}9{6}"]],
            &[&["MUÑO800101", "mun\u{303}o800101"], &["MUNO800101"]],
        ),
        (
            &[&["b-#{1,9}"]],
            &[
                &["b-123", "B-0123", "b\u{2013}123", "b - 123"],
                &["b-1230"],
                &["b-0", "b-00"],
            ],
        ),
        (
            &[&[
                "[0-9A-F]{32}",
                "[0-9A-F]{8}-[0-9A-F]{4}-[0-9A-F]{4}-[0-9A-F]{4}-[0-9A-F]{12}",
            ]],
            &[
                &[
                    "{6F1C2A9E-3B4D-4E5F-8A7B-0C1D2E3F4A5B}",
                    "6f1c2a9e3b4d4e5f8a7b0c1d2e3f4a5b",
                ],
                &["6f1c2a9e3b4d4e5f8a7b0c1d2e3f4a5c"],
            ],
        ),
    ];
    for (schemes, borrowers) in cases {
        assert_borrowers(&try_declare(schemes).unwrap(), borrowers);
    }
}

#[test]
fn leading_zeros_of_any_number_hide_no_debt_and_give_no_budget() {
    assert_borrowers(
        &declare_scheme(&["#{1,9}-#{1,9}"]),
        &[
            &["1-23", "01-23", "1-023", "001-0023"],
            &["12-3"],
            &["1-230"],
        ],
    );
    assert_borrowers(
        &declare_scheme(&["999-#{4,5}", "999#{4,5}"]),
        &[
            &["1124567", "112-04567", "11204567", "112-4567"],
            &["011-24567"],
        ],
    );
}

#[test]
fn declaration_with_two_readings_is_refused_with_an_example() {
    let cases: &[(Spellings, &str)] = &[
        (&[&["x-#{2,3}-#{3,4}", "x-#{2,3}#{3,4}"]], "x-999999"),
        (&[&["x-#{2,3}-#{2,3}-99", "x-#{2,3}#{2,3}99"]], "x-9999999"),
        (&[&["#{4,8}"], &["999-9{5}", "9{8}"]], "99999999"),
        (&[&["b-99"], &["A-X9"]], "b-99"),
        (&[&["99", "9{2}"]], "99"),
    ];
    for (schemes, expected) in cases {
        let error = try_declare(schemes).unwrap_err();
        assert!(
            matches!(&error, SchemeError::TwoReadings { example, .. } if example == expected),
            "{error}"
        );
    }
}

#[test]
fn short_and_long_forms_cannot_share_a_scheme() {
    let error = IdSchemes::from_templates(&["9{12}", "9{6}-9999"]).unwrap_err();
    assert!(matches!(error, SchemeError::DifferentFields(..)), "{error}");
}

#[test]
fn malformed_declaration_is_refused() {
    for (template, expected) in [
        ("TAX-9{6}", TemplateError::UnknownSymbol('T')),
        ("199{10}", TemplateError::UnknownSymbol('1')),
        ("9{3}-?9{3}", TemplateError::UnknownSymbol('?')),
        ("#8", TemplateError::Count),
        ("#{8,2}", TemplateError::Count),
        ("9{2,3}", TemplateError::Count),
        ("9{0}", TemplateError::Count),
        ("9{3", TemplateError::Count),
        ("9{99999999999}", TemplateError::Count),
        ("[0-9", TemplateError::Set),
        ("[9-0]", TemplateError::Set),
        ("[^0]", TemplateError::Set),
        ("[]", TemplateError::Set),
        ("9\\", TemplateError::Escape),
        ("", TemplateError::Length),
        ("b-", TemplateError::Length),
        ("b#{1,128}", TemplateError::Length),
    ] {
        let error = IdSchemes::from_templates(&[template]).unwrap_err();
        assert_eq!(error, SchemeError::Template(template.into(), expected));
    }
    assert!(matches!(
        try_declare(&[&[]]),
        Err(SchemeError::NoTemplate(_))
    ));
    let numbers = ["#{1,9}"; 12].join("-");
    assert_eq!(try_declare(&[&[&numbers]]), Err(SchemeError::TooManyMasks));
}

/// Enumerates every text of random declarations over a small alphabet, with the borrower that each
/// reading of it names.
#[test]
fn declaration_is_accepted_exactly_if_each_text_has_one_reading() {
    const FIELDS: [(&str, &[&str]); 4] = [
        ("9", &["0", "1"]),
        ("A", &["b"]),
        ("X", &["0", "1", "b"]),
        ("#{1,2}", &["0", "1", "00", "01", "10", "11"]),
    ];
    let (mut rng, mut accepted_count) = (ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..1000 {
        let (mut declarations, mut readings) = (BTreeMap::new(), Vec::new());
        for scheme in 0..rng.random_range(1..=2) {
            let field_count = rng.random_range(1..=3);
            let fields =
                Vec::from_iter((0..field_count).map(|_| *FIELDS.choose(&mut rng).unwrap()));
            let separator_lists = BTreeSet::from_iter((0..2).map(|_| {
                Vec::from_iter((1..field_count).map(|_| *["", "-"].choose(&mut rng).unwrap()))
            }));
            let mut templates = Vec::new();
            for separators in separator_lists {
                let join = |parts: &[&str]| parts.iter().interleave(&separators).join("");
                templates.push(join(&Vec::from_iter(fields.iter().map(|field| field.0))));
                for values in
                    (fields.iter().map(|field| field.1.iter().copied())).multi_cartesian_product()
                {
                    let numbers = values.iter().map(|value| value.trim_start_matches('0'));
                    readings.push((join(&values), (scheme, Vec::from_iter(numbers))));
                }
            }
            let check_digit = None;
            declarations.insert(
                scheme.to_string(),
                SchemeDeclaration {
                    templates,
                    check_digit,
                },
            );
        }
        let result = IdSchemes::try_from(declarations.clone());
        let is_unambiguous = readings.iter().map(|(text, _)| text).all_unique();
        assert_eq!(result.is_ok(), is_unambiguous, "{declarations:?}");
        let Ok(schemes) = result else { continue };
        accepted_count += 1;
        readings.retain(|(text, _)| text.contains(['1', 'b']));
        let pairs = BTreeSet::from_iter(
            (readings.iter()).map(|(text, borrower)| (schemes.parse_cell(text).unwrap(), borrower)),
        );
        let is_bijection = pairs.iter().map(|pair| pair.0).all_unique()
            && pairs.iter().map(|pair| pair.1).all_unique();
        assert!(is_bijection, "{declarations:?}");
    }
    assert!((300..900).contains(&accepted_count), "{accepted_count}");
}

#[test]
fn cell_that_a_spreadsheet_has_changed_reads_where_it_has_one_meaning() {
    let schemes = declare_scheme(&["9{6}", "999-999"]);
    for cell in [
        "001002",
        "=\"001002\"",
        "'001002",
        " 001002\u{200b}",
        "001002.0",
        "001002,00",
        "001002.000",
        "+0001002.",
        "001,002",
        "001.002,00",
        "001,002.00",
        "001 002",
        "001.002",
        "٠٠١٠٠٢",
        "00-10-02",
    ] {
        assert_eq!(
            parse_cell(&schemes, cell).as_deref(),
            Ok("001002"),
            "{cell}"
        );
    }
    for (cell, expected) in [
        ("12.000", NoTemplate),
        ("1002.5", NoTemplate),
        ("10-02", NoTemplate),
        ("1001002", NoTemplate),
        ("-100200", NoTemplate),
        ("10020.5", NoTemplate),
        ("1.002E+03", ScientificNotation),
        ("#N/A", Placeholder),
        ("000000", Placeholder),
        ("0", NoTemplate),
        ("", Length),
    ] {
        assert_eq!(parse_cell(&schemes, cell), Err(expected), "{cell}");
    }
    assert_eq!(
        parse_cell(&declare_scheme(&["#{1,6}"]), "12.000"),
        Err(TwoReadings)
    );
    assert_eq!(
        parse_cell(&declare_scheme(&["A{4}"]), "NULL"),
        Err(Placeholder)
    );
}

#[test]
fn short_form_of_an_id_is_not_padded_into_another_id() {
    let schemes = declare_scheme(&["9{12}", "9{8}-9999"]);
    for cell in [
        "8013011234",
        "801301-1234",
        "8013011234.0",
        "8,013,011,234",
        "+8013011234.",
        "19801301123",
    ] {
        assert_eq!(parse_cell(&schemes, cell), Err(NoTemplate), "{cell}");
    }
    // Only the consortium can declare that leading zeros do not count.
    assert_borrowers(
        &declare_scheme(&["#{7,9}", "#{1,3}-99-9999"]),
        &[&["1234567", "001-23-4567", "1,234,567", "001234567"]],
    );
}

#[test]
fn suffix_or_padding_makes_no_other_borrower() {
    let (one_scheme, two_schemes): (Spellings, Spellings) = (
        &[&["9{9}", "999-99-9999"]],
        &[&["9{11}", "999.999.999-99"], &["9{14}"]],
    );
    for (templates, text, expected) in [
        (one_scheme, "012-34-5678-1", None),
        (one_scheme, "012 34 5678 1", None),
        (one_scheme, "(012) 34-5678", Some("012345678")),
        (two_schemes, "932.010.470-56.000", None),
        (two_schemes, "932 010 470 56 000", None),
        (two_schemes, "12.345.678/0001-95", Some("12345678000195")),
        (two_schemes, "+00043069000100.", None),
        (two_schemes, "00043069000100.0", None),
        (two_schemes, "+12345678000195.", Some("12345678000195")),
    ] {
        let key_text = parse_cell(&try_declare(templates).unwrap(), text).ok();
        assert_eq!(key_text.as_deref(), expected, "{text}");
    }
}

#[test]
fn two_revisions_agree_on_a_request_only_if_they_read_the_same_borrower() {
    let cases: &[(Spellings, Spellings, &str, bool)] = &[
        (
            &[&["9{11}"]],
            &[&["9{11}"], &["9{14}"]],
            "00051234000177",
            false,
        ),
        (
            &[&["9{11}"]],
            &[&["9{11}"], &["9{14}"]],
            "51234000177",
            true,
        ),
        (
            &[&["9{11}"]],
            &[&["9{11}"], &["9{14}"]],
            "512.340.001-77",
            true,
        ),
        (
            &[&["9{9}"]],
            &[&["9{9}"], &["99-9{7}"]],
            "12-3456789",
            false,
        ),
        (&[], &[&["9{9}"], &["99-9{7}"]], "12-3456789", false),
        (&[&["9{9}"]], &[&["9{9}", "99-9{7}"]], "12-3456789", true),
        (&[&["b-9{3}"]], &[&["b-9{3}", "9{3}"]], "B-123", true),
        (&[], &[&["b-9{3}"]], "B-123", true),
    ];
    for &(former, next, text, expected) in cases {
        let schemes = [former, next].map(|schemes| try_declare(schemes).unwrap());
        let ids = (schemes.each_ref()).map(|schemes| [schemes.parse_request(text).unwrap()]);
        for (own, other) in [(0, 1), (1, 0)] {
            let results = [
                IdReading::new(&ids[own]).agrees_with(IdReading::new(&ids[other])),
                schemes[own].find_key(&ids[other][0]) == Some(ids[own][0].get_borrower_key()),
            ];
            assert_eq!(results, [expected; 2], "{text} under {next:?}");
        }
    }
}

#[test]
fn lost_zeros_are_not_guessed_between_two_numeric_schemes() {
    let schemes = try_declare(&[&["9{11}"], &["X{12}99"]]).unwrap();
    for cell in ["4306900010", "043069000100", "1043069000100"] {
        assert_eq!(parse_cell(&schemes, cell), Err(NoTemplate), "{cell}");
    }
    for cell in ["43069000100.0", "+43069000100", "43,069,000,100"] {
        assert_eq!(parse_cell(&schemes, cell), Err(TwoReadings), "{cell}");
    }
    for (cell, expected) in [
        ("43069000100", "43069000100"),
        ("430.690.001-00", "43069000100"),
        ("10043069000100.0", "10043069000100"),
    ] {
        assert_eq!(parse_cell(&schemes, cell).as_deref(), Ok(expected));
    }
    assert_eq!(
        parse_cell(&declare_scheme(&["999#{1,5}"]), "12"),
        Err(NoTemplate)
    );
}

#[test]
fn request_is_never_padded_and_never_only_zeros() {
    let format = json!({"pattern": "[0-9]+", "width": 9, "check_digit": "luhn"});
    let schemes = convert_format(format).unwrap();
    for (text, expected) in [
        ("012345674", Ok("012345674")),
        ("012-34-5674", Ok("012345674")),
        ("00012345674.0", Ok("012345674")),
        ("12345674", Err(NoTemplate)),
        ("12,345,674", Err(NoTemplate)),
        ("12345674.0", Err(NoTemplate)),
        ("012345675", Err(BorrowerIdError::CheckDigit)),
        ("000000000", Err(Placeholder)),
    ] {
        assert_eq!(
            parse_request(&schemes, text),
            expected.map(String::from),
            "{text}"
        );
    }
}

#[test]
fn lists_masks_and_suffixes_are_not_joined_into_an_id() {
    for template in ["N{4,12}", "9{12}"] {
        let schemes = declare_scheme(&[template]);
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
            assert!(schemes.parse_cell(text).is_err(), "{template}: {text}");
        }
    }
    for template in ["N{4,12}", "9{8}"] {
        let schemes = declare_scheme(&[template]);
        for text in [
            "10,011,002",
            "10 011 002",
            "10.011.002,00",
            "+010011002.",
            "10011002.0",
        ] {
            assert_eq!(
                schemes.parse_cell(text).expect(text),
                schemes.parse_cell("10011002").unwrap()
            );
        }
    }
    assert_eq!(
        parse_cell(&try_declare(&[&["XX"], &["XXXX"]]).unwrap(), "A1 A2"),
        Err(NoTemplate)
    );
}

#[test]
fn list_that_looks_like_a_grouped_number_is_not_joined_into_an_id() {
    for (template, text, is_valid) in [
        ("N{3,12}", "101,102", false),
        ("N{3,12}", "101 102 103", false),
        ("N{3,12}", "101,002", true),
        ("N{3,12}", "101'102", true),
        ("9{6}", "101,102", true),
    ] {
        assert_eq!(
            declare_scheme(&[template]).parse_cell(text).is_ok(),
            is_valid,
            "{text}"
        );
    }
}

#[test]
fn check_digits_detect_a_mistyped_character() {
    for (check_digit, template, valid, mistyped) in [
        ("luhn", "c-9{11}", "C-79927398713", "C-79927398813"),
        (
            "mod_11_2",
            "9{17}[0-9X]",
            "11010519491231002X",
            "11010519491231003X",
        ),
        (
            "mod_97_10",
            "X{18}99",
            "5493001KJTIIGC8Y1R12",
            "5493001KJTIIGC8Y1S12",
        ),
    ] {
        let declaration = json!({"id": {"templates": [template], "check_digit": check_digit}});
        let schemes: IdSchemes = serde_json::from_value(declaration).unwrap();
        assert_eq!(parse_request(&schemes, valid), Ok(valid.to_lowercase()));
        assert_eq!(
            parse_request(&schemes, mistyped),
            Err(BorrowerIdError::CheckDigit)
        );
    }
}

#[test]
fn free_form_ids_that_differ_only_in_punctuation_are_confusable() {
    let parse = |text| IdSchemes::default().parse_cell(text).unwrap();
    for [first, second] in [["ab-12", "ab12"], ["a.b@c.example", "ab@c.example"]] {
        let (first, second) = (parse(first), parse(second));
        assert!(first != second && first.is_confusable_with(&second));
        assert_eq!(first.get_hash(), second.get_hash());
    }
    for [first, second] in [["1-23", "12-3"], ["b-2", "b-02"], ["B-2", "b-2"]] {
        assert!(!parse(first).is_confusable_with(&parse(second)), "{first}");
    }
    assert_borrowers(
        &IdSchemes::default(),
        &[
            &["15.480.014-K", "15480014-k"],
            &["48213907L", "48.213.907L"],
            &["b-2"],
            &["b-02"],
        ],
    );
}

/// The first spelling of each borrower is the search key of release 1ae7cd0, of which budgets have a hash.
#[test]
fn converted_pattern_keeps_its_borrowers_and_their_keys() {
    let rut: Spellings = &[
        &["15480010-3", "15.480.010-3"],
        &["5480014-k", "5.480.014-K", "05480014-K"],
    ];
    let cases: &[(&str, Spellings)] = &[
        (
            "borrower-[0-9]{6}",
            &[
                &["borrower-000012", "BORROWER-000012"],
                &["borrower-120000"],
            ],
        ),
        ("^[0-9]{9}$", &[&["012345674", "012-34-5674"]]),
        (r"\d{4}", &[&["1234", "١٢٣٤", "123４"]]),
        ("[0-9]+", &[&["12", "0012"], &["120"]]),
        ("[0-9]{4,9}", &[&["0012", "00012"]]),
        ("[1-9][0-9]{3,11}", &[&["1002", "01002"]]),
        ("b-[0-9]+", &[&["b-1", "b-001"], &["b-10"]]),
        ("b-(0|[1-9][0-9]*)", &[&["b-0"], &["b-1", "B-1"], &["b-10"]]),
        ("b-[0-9]{4}", &[&["b-0001"]]),
        ("[A-Za-z]-[0-9]", &[&["b-2", "B-2"], &["c-2"]]),
        ("[A-Z]{2,3}-[0-9]{4}", &[&["ab-0001"], &["abc-0001"]]),
        ("(PF|PJ)[0-9]{4}", &[&["pf0001"], &["pj0001"]]),
        ("[0-9A-Z]{16}", &[&["0123456789abcdef"]]),
        (
            "[0-9]{6}[-+][0-9]{4}",
            &[&["190702-4415"], &["190702+4415"]],
        ),
        ("[0-9]{6}-?[0-9]{4}", &[&["0503142388", "050314-2388"]]),
        (
            "[0-9]{6}[-+A][0-9]{3}[0-9A-Y]",
            &[&["131052-308t"], &["131052+308t"], &["131052a308t"]],
        ),
        (
            "[0-9]{11}|[0-9]{14}",
            &[
                &["43069000100", "430.690.001-00"],
                &["00043069000100", "00.043.069/0001-00"],
            ],
        ),
        ("A-[0-9]{3}-?[0-9]{3}", &[&["a-123456", "A-123-456"]]),
        (
            "[0-9]{3}[- ][0-9]{3}[- ][0-9]{3}",
            &[&["046-454-286", "046 454 286", "046 454-286"]],
        ),
        (
            "[0-9]{6} ?- ?[0-9]{4}",
            &[&["010190-1234", "010190 - 1234", "010190 -1234"]],
        ),
        (
            "AB[- ][0-9]{3} ?[0-9]{3}",
            &[&["ab-123456", "AB 123 456", "AB 123456", "AB-123 456"]],
        ),
        ("[0-9]{7}-?[A-Z]", &[&["1234567l", "1234567-L"]]),
        ("[0-9]{7,8}-[0-9K]", rut),
        (
            r"[0-9]{1,2}\.[0-9]{3}\.[0-9]{3}-[0-9K]|[0-9]{7,8}-[0-9K]",
            rut,
        ),
        (r"[0-9]{1,2}(\.?[0-9]{3}){2}-[0-9K]", rut),
        (
            r"CHE-([0-9]{3}\.[0-9]{3}\.[0-9]{3}|[0-9]{9})",
            &[&["che-023456789", "CHE-023.456.789"]],
        ),
        (
            r"[A-Z]-[0-9]{6}(\([0-9A]\)|[0-9A])",
            &[&["a-1121013", "A-112101(3)"]],
        ),
    ];
    for (pattern, borrowers) in cases {
        let schemes = convert_format(json!({"pattern": pattern})).expect(pattern);
        assert_borrowers(&schemes, borrowers);
        for spellings in *borrowers {
            assert_eq!(parse_request(&schemes, spellings[0]).unwrap(), spellings[0]);
        }
    }
    let schemes = convert_format(json!({"pattern": "[1-9][0-9]{3,11}"})).unwrap();
    assert_eq!(
        ["123", "0123"].map(|cell| parse_cell(&schemes, cell)),
        [Err(NoTemplate), Err(NoTemplate)]
    );
}

#[test]
fn pattern_that_can_split_or_merge_borrowers_is_refused_with_what_to_declare() {
    for pattern in [
        // The short and long forms of Swedish and Chinese IDs, and optional fields.
        "(19|20)?[0-9]{6}-?[0-9]{4}",
        "([0-9]{2})?[0-9]{6}-?[0-9]{4}",
        "[0-9]{15}|[0-9]{17}[0-9X]",
        "(SE)?[0-9]{10}",
        "B-[0-9]{4,6}(-[0-9]{2})?",
        "([0-9]{3}-)?[0-9]{4,8}",
        // Optional zeros in one of several fields.
        "[0-9]+-[0-9]+",
        "[0-9]{1,2}-[0-9]{4}",
        "[0-9]{6,7}[A-Z]{2}",
        "[0-9]{3}-?[0-9]{4,5}",
        "[0-9]{6}/?[0-9]{3,4}",
        "[0-9]{3}-[0-9]{4}|[0-9]{3}-[0-9]{5}",
        "[0-9A-Z]{6,10}",
        // Separators that can move, and a choice of separators.
        "X-[0-9]{2,3}-?[0-9]{3,4}",
        "X-([1-9]{2,3}-[1-9]{2,3}-[1-9]{2}|[1-9]{6,8})",
        "[0-9]{2}-[0-9]{3}|[0-9]{3}-[0-9]{2}",
        "[a-z]{1,2}-[a-z]{1,2}",
        "X[-.][0-9]{4}",
        "[0-9-]{9}",
        // No finite list of characters and lengths.
        ".+",
        r"\w{8}",
        "[A-Z]+-[0-9]+",
        "((a?b?){100}){100}",
        "[0-9",
        "a)|(b",
        "",
    ] {
        let error = convert_format(json!({"pattern": pattern})).expect_err(pattern);
        assert!(error.to_string().contains("[settings.borrower_id_schemes]"));
    }
    let error = convert_format(json!({"pattern": "[0-9]{15}|[0-9]{17}[0-9X]"})).unwrap_err();
    assert!(
        error.to_string().contains(r#""9{15}", "9{17}[0-9X]""#),
        "{error}"
    );
}

#[test]
fn expansions_have_the_separators_and_zeros_of_the_templates() {
    for (template, reduced_key, expected) in [
        ("999-99-9999", "12345678", &["012-34-5678"][..]),
        ("b-#{1,2}/#{1,2}", "b123", &["b-1/23", "b-12/3", "b-01/23"]),
        ("AA 99 99 99 A", "ad8780a", &["ad 00 87 80 a"]),
        ("#{2,4}", "12", &["12", "012", "0012"]),
        ("99", "123", &[]),
    ] {
        let texts = declare_scheme(&[template]).list_expansions(reduced_key);
        assert_eq!(
            Vec::from_iter(texts.iter().map(|text| text.as_str())),
            expected
        );
    }
}
