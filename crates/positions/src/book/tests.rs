use std::collections::BTreeMap;

use bulwark_types::{
    MAX_AMOUNT_CENTS, borrower_id::IdSchemes, time::Timestamp, topology::ClusterSettings,
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::contract::LoanFault;

fn build_rules() -> BookRules {
    BookRules {
        id_schemes: IdSchemes::from_templates(&["9{4}", "99-99"]).unwrap(),
        ..BookRules::new(&ClusterSettings::default()).unwrap()
    }
}

fn build_row<'a>(loan_id: &'a str, holders: &'a [&'a str], amounts: [i64; 3]) -> LoanRow<'a> {
    LoanRow {
        loan_id,
        holders,
        amounts: amounts.map(Some),
    }
}

fn build_book(rules: &BookRules, rows: &[LoanRow]) -> Result<Book, BookError> {
    let builder = BookBuilder::new(rules.clone());
    for rows in rows.chunks(1 + rows.len() / 2) {
        let mut writer = builder.create_writer();
        rows.iter().try_for_each(|row| writer.add_row(row))?;
        writer.finish()?;
    }
    builder.finish()
}

/// Returns `None` for an unusable position.
fn get_amounts(book: &Book, ids: &[&str]) -> Option<[u64; 3]> {
    let ids = Vec::from_iter(
        ids.iter()
            .map(|id| book.rules.id_schemes.parse_request(id).unwrap()),
    );
    let position = book.get_joint_position(&Vec::from_iter(&ids));
    position.is_usable().then(|| position.get_amounts())
}

/// Returns the fault of the loan `L1` with `rows`, which must be the same in a new book and in a change.
fn find_fault(rules: &BookRules, rows: &[LoanRow]) -> Option<LoanFault> {
    let mut book = build_book(rules, &[]).unwrap();
    let errors = [
        build_book(rules, rows).err(),
        book.replace_loan(rows[0].loan_id, rows).err(),
    ];
    let [built, changed] = errors.map(|error| match error? {
        BookError::Loan { fault, .. } => Some(fault),
        error => panic!("{error}"),
    });
    assert_eq!(built, changed);
    assert_eq!(book.is_empty(), changed.is_some());
    built
}

#[test]
fn repeated_pair_of_loan_and_holder_is_refused_under_any_spelling() {
    for spelling in ["0123", "01-23", "00123"] {
        let holders = [spelling];
        let rows = [
            build_row("L1", &["0123"], [7, 0, 1]),
            build_row("L1", &holders, [7, 0, 1]),
        ];
        assert_eq!(
            find_fault(&build_rules(), &rows),
            Some(LoanFault::RepeatedHolder)
        );
        let error = build_book(&build_rules(), &rows).err().unwrap();
        assert_eq!(error.get_unnamed_loan(), Some(LoanKey::new("L1")));
    }
}

#[test]
fn equal_debts_under_two_spellings_both_count() {
    let rows = [
        build_row("L1", &["0123"], [7, 0, 1]),
        build_row("L2", &["01-23"], [7, 0, 1]),
    ];
    let book = build_book(&build_rules(), &rows).unwrap();
    assert_eq!(get_amounts(&book, &["0123"]), Some([14, 0, 2]));
}

#[test]
fn loan_without_an_id_or_with_two_balances_is_refused() {
    let rows = [
        build_row("L1", &["0001"], [7, 0, 1]),
        build_row("L1", &["0002"], [8, 0, 1]),
    ];
    assert_eq!(
        find_fault(&build_rules(), &rows),
        Some(LoanFault::UnequalAmounts)
    );
    let rows = [build_row(" ", &["0001"], [7, 0, 1])];
    assert_eq!(
        find_fault(&build_rules(), &rows),
        Some(LoanFault::EmptyLoanId)
    );
}

#[test]
fn every_row_of_a_plain_book_counts() {
    let rules = BookRules {
        require_unique_loans: false,
        ..build_rules()
    };
    let rows = [
        build_row("", &["0001", "0002"], [1, 0, 0]),
        build_row("", &["0001"], [1, 0, 0]),
        build_row("1", &["0001"], [10, 0, 0]),
        build_row("1", &["0001"], [10, 0, 0]),
        build_row("1", &["0002"], [100, 0, 0]),
    ];
    let book = build_book(&rules, &rows).unwrap();
    assert_eq!(get_amounts(&book, &["0001"]), Some([22, 0, 0]));
    assert_eq!(get_amounts(&book, &["0001", "0002"]), Some([122, 0, 0]));
    assert!(book.check_totals([Some(122), None, None]).is_ok());
    assert!(book.check_totals([Some(2 + 120 / 3), None, None]).is_err());
}

#[test]
fn negative_amount_fails_its_holder_unless_credit_balances_are_declared() {
    let rows = [
        build_row("L1", &["0001"], [-2500, 0, 0]),
        build_row("L2", &["0001", "0002"], [9000, 0, 5]),
        build_row("L3", &["0003"], [-2500, 0, 5]),
    ];
    for (allow_credit_balances, expected) in [(false, None), (true, Some([9000, 0, 5]))] {
        let book = build_book(
            &BookRules {
                allow_credit_balances,
                ..build_rules()
            },
            &rows,
        )
        .unwrap();
        let amounts = ["0001", "0002", "0003"].map(|id| get_amounts(&book, &[id]));
        assert_eq!(amounts, [expected, Some([9000, 0, 5]), None]);
    }
}

#[test]
fn loan_id_that_can_be_the_text_of_other_cells_is_not_quoted() {
    let row = build_row("L-1", &["98x7"], [0; 3]);
    for row in [
        LoanRow {
            loan_id: "L-1,0001,7,0,1",
            ..row
        },
        LoanRow {
            loan_id: "0001",
            ..row
        },
        LoanRow {
            amounts: [Some(7), Some(0), None],
            ..row
        },
    ] {
        let message = build_book(&build_rules(), &[row])
            .err()
            .unwrap()
            .to_string();
        assert!(!message.contains(row.loan_id), "{message}");
    }
}

#[test]
fn id_that_can_be_scientific_notation_is_unreadable_and_fails_no_other_borrower() {
    let mut rules = BookRules {
        id_schemes: IdSchemes::from_templates(&["9{12}"]).unwrap(),
        ..build_rules()
    };
    let rows = [build_row("L1", &["100000000000"], [7, 0, 1])];
    let cause = bulwark_types::borrower_id::BorrowerIdError::ShortMantissa;
    assert_eq!(
        find_fault(&rules, &rows),
        Some(LoanFault::UnreadableHolder {
            holder_index: 0,
            cause
        })
    );
    rules.has_exact_ids = true;
    let book = build_book(&rules, &rows).unwrap();
    let amounts =
        ["100000000000", "100000000002", "100499999999"].map(|id| get_amounts(&book, &[id]));
    assert_eq!(amounts, [Some([7, 0, 1]), Some([0; 3]), Some([0; 3])]);
}

#[test]
fn unreadable_holder_refuses_the_book_and_names_only_its_loan() {
    for holders in [&["98x7"][..], &["0001", "98x7"], &[""], &[]] {
        let error = build_book(&build_rules(), &[build_row("L-1", holders, [0; 3])]);
        let message = error.err().unwrap().to_string();
        assert!(
            message.ends_with(r#"(loan_id "L-1")"#) && !message.contains("98x7"),
            "{message}"
        );
    }
}

#[test]
fn unattributed_debt_is_admitted_up_to_the_limit() {
    let rules = BookRules {
        max_unattributed_balance_cents: 100,
        ..build_rules()
    };
    let fault = Some(LoanFault::UnattributedBalance { limit_cents: 100 });
    for (amounts, expected) in [
        ([100, 100, 9], None),
        ([101, 0, 0], fault),
        ([0, 0, 101], fault),
        ([-1, 0, 0], fault),
    ] {
        assert_eq!(
            find_fault(&rules, &[build_row("L1", &["?"], amounts)]),
            expected
        );
    }
    let rows = [
        build_row("L1", &["?", "0001"], [60, 0, 1]),
        build_row("L1", &[""], [60, 0, 1]),
        build_row("L2", &["?"], [41, 0, 1]),
    ];
    assert!(build_book(&rules, &rows).is_err());
    let mut book = build_book(&rules, &rows[..2]).unwrap();
    assert_eq!(book.get_statistics().unattributed_loan_ids, ["L1"]);
    assert_eq!(get_amounts(&book, &["0001"]), Some([60, 0, 1]));
    assert!(!book.has_loan_with_balance("L1", &[]));
    assert!(book.replace_loan("L2", &rows[2..]).is_err());
    book.replace_loan("L1", &[]).unwrap();
    book.replace_loan("L2", &rows[2..]).unwrap();
}

#[test]
fn change_beyond_max_row_count_is_refused() {
    let rules = BookRules {
        max_row_count: 2,
        ..build_rules()
    };
    let mut book = build_book(&rules, &[build_row("L1", &["0001", "0002"], [1; 3])]).unwrap();
    let result = book.replace_loan("L2", &[build_row("L2", &["0001"], [1; 3])]);
    assert_eq!(result, Err(BookError::TooManyRows(2)));
}

#[test]
fn digest_covers_every_cell_but_neither_the_order_nor_the_schemes() {
    let compute_digest =
        |rules: &BookRules, rows: [LoanRow; 2]| build_book(rules, &rows).unwrap().get_digest();
    let (first, second) = (
        build_row("L1", &["0001"], [1; 3]),
        build_row("L2", &["0002"], [2; 3]),
    );
    let digest = compute_digest(&build_rules(), [first, second]);
    let free_form = BookRules::new(&ClusterSettings::default()).unwrap();
    assert_eq!(compute_digest(&free_form, [second, first]), digest);
    for changed in [
        build_row("L3", &["0002"], [2; 3]),
        build_row("L2", &["0003"], [2; 3]),
        build_row("L2", &["0002", "0003"], [2; 3]),
        build_row("L2", &["0002"], [2, 2, 3]),
    ] {
        assert_ne!(compute_digest(&build_rules(), [first, changed]), digest);
    }
}

#[test]
#[should_panic(expected = "a RowWriter is unfinished")]
fn dropped_writer_gives_no_book() {
    let builder = BookBuilder::new(build_rules());
    builder
        .create_writer()
        .add_row(&build_row("L1", &["0001"], [1; 3]))
        .unwrap();
    builder.finish().ok();
}

/// Compares a book that follows random changes with a list of its loans, and with a new book of them.
#[test]
fn changed_book_equals_its_model_and_a_rebuilt_book() {
    const MAX: i64 = MAX_AMOUNT_CENTS as i64;
    let unusual_amounts = [
        None,
        Some(-1),
        Some(0),
        Some(MAX),
        Some(MAX + 1),
        Some(i64::MAX),
        Some(i64::MIN),
    ];
    let id_texts = Vec::from_iter((1..2000).map(|number| format!("{number:04}")));
    let ids = Vec::from_iter(id_texts.iter().map(String::as_str));
    let loan_ids = Vec::from_iter((0..4000).map(|number| format!("L{number}")));
    let (rng, rules) = (&mut ChaCha8Rng::seed_from_u64(0), build_rules());
    let mut book = build_book(&rules, &[]).unwrap();
    let mut model = BTreeMap::<&str, Vec<LoanRow>>::new();
    for round in 0..6 {
        for loan_id in loan_ids.choose_multiple(rng, 2000) {
            let amounts = [(); 3].map(|()| match rng.random_bool(0.02) {
                true => *unusual_amounts.choose(rng).unwrap(),
                false => Some(rng.random_range(0..1_000_000)),
            });
            let holders = &ids[rng.random_range(0..ids.len() - 3)..][..rng.random_range(0..4)];
            let rows = holders.chunks(rng.random_range(1..4));
            let rows = Vec::from_iter(rows.map(|holders| LoanRow {
                loan_id,
                holders,
                amounts,
            }));
            book.replace_loan(loan_id, &rows).unwrap();
            model.insert(loan_id, rows);
        }
        let mut rows = Vec::from_iter(model.values().flatten().copied());
        rows.shuffle(rng);
        let mut rebuilt = build_book(&rules, &rows).unwrap();
        assert_eq!(book.find_different_loan(&rebuilt), None);
        assert!(book.totals == rebuilt.totals && book.excesses == rebuilt.excesses);

        let is_in_range = |cents: &i64| (0..=MAX).contains(cents);
        for _ in 0..300 {
            let applicants = &ids[rng.random_range(0..ids.len() - 2)..][..rng.random_range(1..3)];
            let has_applicant =
                |row: &LoanRow| row.holders.iter().any(|id| applicants.contains(id));
            let mut loans = model.values().filter(|rows| rows.iter().any(has_applicant));
            let expected = loans.try_fold([0; 3], |mut sums, rows| {
                for (sum, cents) in sums.iter_mut().zip(rows[0].amounts) {
                    *sum = Some(*sum + cents.filter(is_in_range)?).filter(is_in_range)?;
                }
                Some(sums)
            });
            let expected = expected.map(|sums| sums.map(|cents| cents as u64));
            assert_eq!(
                [&book, &rebuilt].map(|book| get_amounts(book, applicants)),
                [expected; 2]
            );
        }
        for (loan_id, rows) in &model {
            let expected = rows.first().is_some_and(|row| {
                row.amounts[0] > Some(0)
                    && row
                        .amounts
                        .iter()
                        .all(|cents| cents.as_ref().is_some_and(is_in_range))
            });
            assert_eq!(book.has_loan_with_balance(loan_id, &[]), expected);
        }

        let loans = Vec::from_iter(model.values().filter_map(|rows| rows.first().copied()));
        for summed in [&rows, &loans] {
            let sum_column = |index: usize| {
                (summed.iter().filter_map(|row| row.amounts[index]))
                    .map(i128::from)
                    .sum()
            };
            let mut control = ControlRecord {
                as_of: Timestamp(0),
                row_count: rows.len() as u64,
                totals: std::array::from_fn(sum_column),
            };
            assert_eq!(book.check_control(&control), Ok(()));
            control.totals[2] += 1;
            assert_eq!(
                book.check_control(&control),
                Err(BookError::Total {
                    column: "monthly_payment_cents"
                })
            );
            control.row_count += 1;
            assert!(matches!(
                book.check_control(&control),
                Err(BookError::RowCount { .. })
            ));
        }

        if round % 2 == 1 {
            std::mem::swap(&mut book, &mut rebuilt);
        }
        rebuilt.replace_loan(rows[0].loan_id, &[]).unwrap();
        assert_ne!(book.get_content_hash(), rebuilt.get_content_hash());
        assert_eq!(
            Vec::from_iter(rebuilt.list_different_loans(&book)),
            [LoanKey::new(rows[0].loan_id)]
        );
    }
}

#[test]
fn id_that_a_numeric_type_has_changed_hides_no_debt() {
    for (templates, debtor_id, cell) in [
        (&["9{11}", "9{14}"][..], "00043069000100", "43069000100"),
        (&["9{11}", "9{14}"], "00003069000100", "03069000100"),
        (&["9{11}", "9{14}"], "43069000100", "00043069000100"),
        (&["9{11}", "9{14}"], "03069000100", "00003069000100"),
        (&["9{9}", "9{10}"], "0551011230", "551011230"),
        (&["9{16}"], "4000000000000113", "4000000000000110"),
        (&["9{16}"], "4000000000000117", "4000000000000120"),
        (&["9{12}"], "123456789012", "123457000000"),
        (&["9{18}"], "004000000000000113", "004000000000000110"),
        (&["9{18}"], "123456789012345678", "123456789012345680"),
        (&["9{19}"], "1234567890123456789", "1234567890123456768"),
        (&["9{19}"], "1234567890123456789", "1234567890123456800"),
    ] {
        let schemes =
            (templates.iter()).map(|&text| (text, serde_json::json!({"templates": [text]})));
        let mut rules = BookRules {
            id_schemes: serde_json::from_value(schemes.collect()).unwrap(),
            ..build_rules()
        };
        let (debt, no_debt, other_id) =
            (Some([7, 0, 1]), Some([0; 3]), "7".repeat(debtor_id.len()));
        for (holder, has_exact_ids, expected) in [
            (cell, false, [None, no_debt]),
            (debtor_id, false, [debt, no_debt]),
            (cell, true, [no_debt, no_debt]),
        ] {
            rules.has_exact_ids = has_exact_ids;
            let book = build_book(&rules, &[build_row("L1", &[holder], [7, 0, 1])]).unwrap();
            let amounts = [debtor_id, &other_id].map(|id| get_amounts(&book, &[id]));
            assert_eq!(
                amounts, expected,
                "{holder}, has_exact_ids = {has_exact_ids}"
            );
        }
    }
}

#[test]
fn loan_id_with_outer_spaces_is_found_and_replaced_by_itself() {
    let rules = build_rules();
    let rows = [
        build_row(" L1  ", &["0001"], [60, 0, 1]),
        build_row("L1 ", &["0002"], [40, 0, 1]),
    ];
    let mut book = build_book(&rules, &rows).unwrap();
    book.replace_loan("L1 ", &[]).unwrap();
    let has_loan = |id: &str| book.has_loan_with_balance("L1", &[id.into()]);
    assert_eq!(["0001", "0002"].map(has_loan), [true, false]);
}
