//! A unit that is wrong in one `UNION` branch of both views refuses the book.

use crate::support::*;

const MEANS: &str = "expected_mean_cents = { balance = 400000, variable_rate_balance = 1, monthly_payment = 4000 }\n";
const CARD_MEANS: &str = "expected_mean_cents_by_table.'public.cards' = { balance = 4000, variable_rate_balance = 1, monthly_payment = 40 }\n";
const ADD_CARDS: &str =
    "INSERT INTO cards SELECT id, '300000003', 4000, 40 FROM generate_series(1, 10) AS id";
const WRONG_UNIT: &str = "the loans of public.cards may have another unit";

/// Returns a server with `loan_count` large loans, and an empty table of cards.
fn start_united_server(loan_count: u32) -> Server {
    let server = Server::start();
    server.run_sql(&format!(
        "DELETE FROM loans; INSERT INTO loans SELECT id, '{CUSTOMER}', 400000, 4000 FROM generate_series(1, {loan_count}) AS id;
         CREATE TABLE cards (LIKE loans INCLUDING ALL); {}",
        define_views("(SELECT 'L' || id AS id, borrower, balance, payment FROM loans UNION ALL SELECT 'C' || id, borrower, balance, payment FROM cards) l")
    ));
    server.install_change_log(MEANS).unwrap();
    server
}

#[test]
fn branch_is_refused_unless_it_has_the_means_that_are_stated_for_it() {
    let server = start_united_server(100);
    server.run_sql(ADD_CARDS);
    for mode in [FOLLOW, SNAPSHOTS] {
        server
            .open_source(&format!("{mode}{MEANS}"))
            .assert_refused(WRONG_UNIT);
        server
            .open_source(&format!("{mode}{MEANS}{CARD_MEANS}"))
            .assert_balance(APPLICANT, 40_000);
    }
    let settings = MEANS.to_owned() + &CARD_MEANS.replace("public.", "");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        r#"["public.cards", "public.loans"]"#,
    );
    server.run_sql("REVOKE ALL ON loans, cards FROM bulwark");
    server
        .check_database(&format!("{MEANS}{CARD_MEANS}"))
        .unwrap();
    let settings = format!("{SNAPSHOTS}{MEANS}{CARD_MEANS}");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        "let the agent's role read its columns",
    );
    server.run_sql("GRANT SELECT ON loans, cards TO bulwark");
    server.check_database(&settings).unwrap();
}

#[test]
fn branch_that_gets_a_wrong_unit_after_the_snapshot_is_refused_at_once() {
    let server = start_united_server(100);
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    // One small loan says nothing about a unit.
    server.run_sql(&ADD_CARDS.replace("1, 10", "0, 0"));
    source.assert_balance(APPLICANT, 4000);
    server.run_sql(ADD_CARDS);
    source.assert_refused(WRONG_UNIT);
    server.run_sql("UPDATE cards SET balance = balance * 100, payment = payment * 100");
    source.assert_balance(APPLICANT, 4_400_000);
    server.run_sql("UPDATE cards SET payment = payment / 100");
    source.assert_refused("the mean of monthly_payment_cents");
}

#[test]
fn unit_of_a_large_table_is_checked() {
    let server = start_united_server(1000);
    server.run_sql(
        "ALTER TABLE cards ADD filler text DEFAULT repeat('x', 1900); ALTER TABLE cards ALTER filler SET STORAGE PLAIN;
         INSERT INTO cards SELECT id, '300000003', 4000, 40 FROM generate_series(1, 6000) AS id",
    );
    assert_eq!(
        server.run_sql("SELECT pg_relation_size('cards') > 1e7"),
        "t"
    );
    server.open_source(MEANS).assert_refused(WRONG_UNIT);
    server
        .open_source(&format!("{MEANS}{CARD_MEANS}"))
        .assert_balance(APPLICANT, 24_000_000);
}

#[test]
fn upgrade_check_names_a_wrong_unit_beside_the_former_change_log() {
    let server = start_united_server(100);
    server.run_sql(r#"UPDATE bulwark.change_log_state SET definition = '{"format_version": 2}'"#);
    let check_upgrade = || {
        let commands = server
            .build_commands(MEANS)
            .unwrap()
            .allow_former_change_log();
        (build_runtime().block_on(commands.check_database(&build_topology(&["9{9}"]))))
            .map_err(|error| error.to_string())
    };
    assert_contains(
        &server.check_database(MEANS).unwrap_err(),
        "is of another release",
    );
    assert_contains(
        &check_upgrade().unwrap(),
        "note: during the stop: the change log",
    );
    server.run_sql(ADD_CARDS);
    assert_contains(&check_upgrade().unwrap_err(), WRONG_UNIT);
    server.run_sql("REVOKE ALL ON loans, cards FROM bulwark");
    assert_contains(&check_upgrade().unwrap(), "cannot check the unit");
}

#[test]
fn wrong_unit_in_one_of_two_branches_of_one_table_is_refused() {
    let server = start_united_server(100);
    server.run_sql(&define_views(
        "(SELECT * FROM loans WHERE id > 10 UNION ALL SELECT id, borrower, balance / 100, payment / 100 FROM loans WHERE id <= 10) l",
    ));
    server.install_change_log(MEANS).unwrap();
    let error = (server.check_database(MEANS)).expect_err("a branch with a wrong unit is accepted");
    assert_contains(&error, "may have another unit");
}

const PART_MEANS: &str = "expected_mean_cents_by_table.'public.loans#2' = { balance = 4000, variable_rate_balance = 1, monthly_payment = 40 }\n";
const WRONG_PART_UNIT: &str = "the loans of public.loans#2 may have another unit";
const UNCHECKED_BRANCHES: &str = "expected_mean_cents_by_table.'public.bulwark_loans' = {}\n";
/// The loans with an ID up to 10 are a hundredth of the others.
const PRODUCTS: &str = "SELECT * FROM loans WHERE id > 10 UNION ALL SELECT id, borrower, balance / 100, payment / 100 FROM loans WHERE id <= 10";

#[test]
fn each_branch_of_one_table_has_its_own_means_wherever_its_condition_is() {
    let server = start_united_server(100);
    server.run_sql(&format!(
        r#"CREATE TABLE products AS SELECT id AS loan, CASE WHEN id > 10 THEN 'a UNION (' ELSE 'b' END AS kind FROM loans;
         ALTER TABLE products ADD PRIMARY KEY (loan);
         CREATE VIEW "Kind's" AS SELECT loans.*, kind FROM loans JOIN products ON loan = id; CREATE VIEW united AS {PRODUCTS}"#
    ));
    let columns = "id, borrower, balance, payment";
    let small = "id, borrower, balance / 100, payment / 100";
    for rows in [
        "united".to_owned(),
        format!("({}) l", PRODUCTS.replace(" ALL", "")),
        format!(
            "(WITH w AS (SELECT 1 UNION SELECT 2), u AS ({PRODUCTS}) SELECT u.*, (SELECT 1 UNION SELECT 1) AS one FROM u JOIN (SELECT 1 UNION SELECT 1) o ON true) l"
        ),
        format!(
            r#"(SELECT {columns} FROM "Kind's" WHERE kind = 'a UNION (' UNION ALL SELECT {small} FROM "Kind's" WHERE kind = 'b') l"#
        ),
        format!(
            "(WITH k AS (TABLE products) (SELECT {columns} FROM loans WHERE id > 10 ORDER BY id) UNION ALL (SELECT {small} FROM loans, k WHERE loan = id AND kind = 'b' UNION TABLE cards) ORDER BY 1) l"
        ),
        // The second branch of each loan has its co-borrower.
        format!(
            "(TABLE united UNION ALL SELECT id, '{DEBTOR}', balance, payment FROM united WHERE id <= 10) l"
        ),
    ] {
        let control = format_totals(&format!(
            "(SELECT DISTINCT id, balance, payment FROM {rows}) d"
        ));
        server.run_sql(&format!(
            "{} DELETE FROM totals; INSERT INTO totals {control}; UPDATE totals SET row_count = (SELECT count(*) FROM {rows}); {USE_STORED_TOTALS}",
            define_view(&rows)
        ));
        server.install_change_log(MEANS).unwrap();
        for strategy in [0, 1] {
            let query = format!(
                "SELECT min(branch_index) FROM bulwark.read_branches('{{5, 50, 500}}', {strategy}) GROUP BY branch_loan ORDER BY branch_loan"
            );
            assert_eq!(server.run_sql(&query), "1\n0", "{rows}");
        }
        for mode in [FOLLOW, SNAPSHOTS] {
            let result = server.check_database(&format!("{mode}{MEANS}"));
            assert_contains(&result.expect_err(&rows), WRONG_PART_UNIT);
            server
                .check_database(&format!("{mode}{MEANS}{PART_MEANS}"))
                .expect(&rows);
        }
    }
}

#[test]
fn branch_of_one_table_that_gets_a_wrong_unit_after_the_snapshot_is_refused_at_once() {
    let server = start_united_server(100);
    server.run_sql(&format!(
        "DELETE FROM loans WHERE id <= 10; {}",
        define_views(&format!("({PRODUCTS}) l"))
    ));
    server.install_change_log(MEANS).unwrap();
    server.run_sql("REVOKE ALL ON loans FROM bulwark");
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    let add_loans = |ids: &str| {
        server.run_sql(&format!("INSERT INTO loans SELECT id, '{APPLICANT}', 400000, 4000 FROM generate_series({ids}) AS id"))
    };
    add_loans("101, 120");
    source.assert_balance(APPLICANT, 8_000_000);
    add_loans("1, 10");
    source.assert_refused(WRONG_PART_UNIT);
    server.run_sql(
        "UPDATE loans SET balance = balance * 100, payment = payment * 100 WHERE id <= 10",
    );
    source.assert_balance(APPLICANT, 12_000_000);
}

/// Returns a server whose role can read only the views and the IDs of their table.
fn start_restricted_server(rows: &str) -> Server {
    let server = start_united_server(100);
    server.run_sql(&define_views(&format!("({rows}) l")));
    server.run_sql("REVOKE ALL ON loans FROM bulwark; GRANT SELECT (id) ON loans TO bulwark");
    server
}

#[test]
fn wrong_unit_in_a_branch_of_a_table_that_the_role_cannot_read_is_refused() {
    let server = start_restricted_server(PRODUCTS);
    let settings = format!("{SNAPSHOTS}{MEANS}");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        "cannot check the unit of the loans of public.loans#1; if a privilege is missing",
    );
    (server.check_database(&format!("{settings}{UNCHECKED_BRANCHES}"))).unwrap();
    server.run_sql("GRANT SELECT ON loans TO bulwark");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        WRONG_PART_UNIT,
    );
}

#[test]
fn wrong_unit_in_a_branch_of_a_materialized_view_is_refused() {
    let server = start_united_server(100);
    server.run_sql(&format!(
        "CREATE MATERIALIZED VIEW copied AS {PRODUCTS}; {} {}",
        define_view("copied"),
        store_control("copied")
    ));
    let settings = format!("{SNAPSHOTS}{MEANS}");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        WRONG_PART_UNIT,
    );
    server
        .check_database(&format!("{settings}{PART_MEANS}"))
        .unwrap();
    // The branch no longer returns the copy's loans.
    server.run_sql("DELETE FROM loans WHERE id <= 10");
    assert_contains(
        &server.check_database(&settings).unwrap_err(),
        "the loans of public.bulwark_loans may have another unit",
    );
}

/// Returns `count` branches of ten loans, of which the last has the balances divided by `divisor`.
fn format_many_branches(count: u32, divisor: u32) -> String {
    let format_branch = |number| {
        let divisor = if number == count { divisor } else { 1 };
        format!(
            "SELECT id, borrower, balance / {divisor} AS balance, payment FROM loans WHERE id > {number} * 10 - 10 AND id <= {number} * 10"
        )
    };
    format!(
        "({}) l",
        Vec::from_iter((1..=count).map(format_branch)).join(" UNION ALL ")
    )
}

#[test]
fn wrong_unit_in_the_last_of_the_most_branches_is_refused_at_once() {
    let server = start_united_server(630);
    server.run_sql(&define_views(&format_many_branches(64, 100)));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!("INSERT INTO loans SELECT id, '{APPLICANT}', 400000, 4000 FROM generate_series(631, 640) AS id"));
    source.assert_refused("the loans of public.loans#64 may have another unit");
}

#[test]
fn union_whose_branches_cannot_be_read_separately_is_refused() {
    let server = start_united_server(650);
    server.run_sql(&format!(
        "CREATE VIEW united AS {PRODUCTS};
         CREATE FUNCTION get_balance(loan bigint) RETURNS bigint STABLE RETURN (SELECT balance FROM united WHERE id = loan);
         CREATE FUNCTION list_loans() RETURNS SETOF united STABLE BEGIN ATOMIC TABLE united; END"
    ));
    for (rows, cause) in [
        (
            &*format_many_branches(65, 100),
            "an amount has over 64 branches",
        ),
        (
            "(SELECT id, borrower, get_balance(id) AS balance, payment FROM loans) l",
            "the function public.get_balance, which reads a UNION",
        ),
        (
            &format!(
                "(SELECT id, borrower, payment, balance{} AS balance FROM loans) l",
                " + (SELECT 0 UNION SELECT 0)".repeat(6)
            ),
            "over 256 combinations of branches",
        ),
        (
            "list_loans()",
            "the function public.list_loans, which reads a UNION",
        ),
    ] {
        server.run_sql(&define_views(rows));
        server.install_change_log(MEANS).unwrap();
        for mode in [FOLLOW, SNAPSHOTS] {
            let settings = format!("{mode}{MEANS}");
            assert_contains(&server.check_database(&settings).expect_err(rows), cause);
            (server.check_database(&format!("{settings}{UNCHECKED_BRANCHES}"))).expect(rows);
        }
    }
}

#[test]
fn branches_of_a_replaced_view_are_not_read_through_the_former_text() {
    let server = start_united_server(100);
    let former = PRODUCTS.replace("> 10", "> 0").replace("<= 10", "<= 0");
    server.run_sql(&define_views(&format!("({former}) l")));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&define_views(&format!("({PRODUCTS}) l")));
    source.assert_refused("the change log was installed for union_branches");
    server.install_change_log(MEANS).unwrap();
    source.assert_refused(WRONG_PART_UNIT);
}

/// Runs `statements`, and returns the result of `check-database` for a followed relation with `rows`.
fn check_rows(statements: &str, rows: &str) -> Result<String, String> {
    let server = start_united_server(100);
    server.run_sql(&format!(
        "{statements}; {}",
        define_views(&format!("({rows}) l"))
    ));
    server.install_change_log(MEANS).unwrap();
    server.check_database(MEANS)
}

#[test]
fn rows_that_a_branch_omits_do_not_count_for_its_mean() {
    let statements = "INSERT INTO cards TABLE loans; INSERT INTO cards SELECT id, '300000003', 4000, 40 FROM generate_series(101, 110) AS id";
    let result = check_rows(
        statements,
        "TABLE loans UNION ALL SELECT * FROM cards WHERE id > 100",
    );
    assert_contains(&result.unwrap_err(), WRONG_UNIT);
}

#[test]
fn branches_of_views_with_equal_names_have_their_own_means() {
    let (large, small) = PRODUCTS.split_once(" UNION ALL ").unwrap();
    let statements = format!(
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE VIEW a.v AS {large}; CREATE VIEW b.v (id, borrower, balance, payment) AS {small}"
    );
    let result = check_rows(&statements, "TABLE a.v UNION ALL TABLE b.v");
    assert_contains(&result.unwrap_err(), WRONG_PART_UNIT);
    let statements = format!(
        "CREATE SCHEMA a; CREATE SCHEMA b; CREATE VIEW a.v AS {PRODUCTS}; CREATE VIEW b.v AS TABLE a.v"
    );
    let result = check_rows(&statements, "WITH v AS (TABLE b.v) TABLE v");
    assert_contains(&result.unwrap_err(), WRONG_PART_UNIT);
}

/// Returns the rows with the IDs of `loans`, and the amounts of `union` by `join`.
fn format_joined_rows(join: &str, union: &str) -> String {
    format!(
        "(SELECT id, loans.borrower, coalesce(u.balance, 0) AS balance, u.payment FROM loans {join} {union} u USING (id)) l"
    )
}

#[test]
fn wrong_unit_in_a_union_that_supplies_no_loan_id_is_refused() {
    let server = start_united_server(100);
    server.run_sql(&format!("CREATE VIEW united AS {PRODUCTS}"));
    for rows in [
        format_joined_rows("JOIN", &format!("({PRODUCTS})")),
        format_joined_rows("LEFT JOIN", "united"),
        format_joined_rows(
            "JOIN",
            "(WITH w AS (TABLE united) SELECT id, balance, payment FROM w GROUP BY 1, 2, 3)",
        ),
        format!(
            "(SELECT * FROM {} UNION ALL SELECT id, borrower, balance, payment FROM cards) l",
            format_joined_rows("JOIN", "united")
        ),
    ] {
        server.run_sql(&define_views(&rows));
        server.install_change_log(MEANS).unwrap();
        for mode in [FOLLOW, SNAPSHOTS] {
            let result = server.check_database(&format!("{mode}{MEANS}"));
            assert_contains(&result.expect_err(&rows), WRONG_PART_UNIT);
            let result = server.check_database(&format!("{mode}{MEANS}{PART_MEANS}"));
            result.expect(&rows);
        }
    }
}

#[test]
fn joined_branch_that_gets_a_wrong_unit_after_the_snapshot_is_refused_at_once() {
    let server = start_united_server(100);
    let union = "(SELECT * FROM loans WHERE id <= 100 UNION ALL TABLE cards)";
    server.run_sql(&define_views(&format_joined_rows("JOIN", union)));
    server.install_change_log(MEANS).unwrap();
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    let add_cards = ADD_CARDS.replace("1, 10", "101, 110");
    server.run_sql(&format!(
        "{}; {add_cards}",
        add_cards.replace("cards", "loans")
    ));
    source.assert_refused(WRONG_PART_UNIT);
}

#[test]
fn joined_union_that_supplies_no_amount_needs_no_means() {
    let server = start_united_server(100);
    server.run_sql("UPDATE loans SET balance = 4000, payment = 40 WHERE id <= 10");
    let split = "(SELECT * FROM loans WHERE id > 10 UNION ALL SELECT * FROM loans WHERE id <= 10)";
    for columns in [
        "u.borrower, loans.balance",
        "loans.borrower, CASE WHEN u.payment > 0 THEN loans.balance END AS balance",
    ] {
        let rows =
            format!("(SELECT id, {columns}, loans.payment FROM loans JOIN {split} u USING (id)) l");
        server.run_sql(&define_views(&rows));
        server.install_change_log(MEANS).unwrap();
        server.check_database(MEANS).expect(&rows);
    }
}

#[test]
fn union_that_reaches_an_amount_in_any_way_is_refused_only_with_a_wrong_unit() {
    let server = start_united_server(100);
    let join = "FROM loans JOIN united u USING (id)";
    for query in [
        format!("loans.balance, u.payment {join}"),
        format!("u.balance + loans.payment, loans.payment {join}"),
        format!("loans.balance * u.payment / 4000, loans.payment {join}"),
        format!("(to_jsonb(u) ->> 'balance')::bigint, loans.payment {join}"),
        format!("part, loans.payment {join}, unnest(ARRAY[u.balance]) AS part"),
        format!("max(u.balance) OVER (PARTITION BY id), loans.payment {join}"),
        format!("u.balance * rate, loans.payment {join}, (SELECT 1 AS rate UNION SELECT 2 WHERE false) r"),
        "coalesce(u.balance, 0) + 9000, loans.payment FROM loans LEFT JOIN united u USING (id)".into(),
        "least(u.balance, loans.balance), loans.payment FROM loans LEFT JOIN united u USING (id)".into(),
        "(SELECT sum(balance) FROM united WHERE id = loans.id), payment FROM loans".into(),
        "balance, payment FROM (TABLE united EXCEPT TABLE cards) AS loans".into(),
        "balance, payment FROM (WITH RECURSIVE r AS (TABLE united UNION TABLE r) TABLE r) AS loans".into(),
        "balance / (SELECT count(balance) FROM united WHERE id = loans.id) * (SELECT balance FROM united WHERE id = loans.id) / 400000, payment FROM loans".into(),
        "div(balance, (SELECT count(balance) FROM united WHERE id = loans.id)) * (SELECT balance FROM united WHERE id = loans.id) / 400000, payment FROM loans".into(),
        // Draws and repayments.
        "sum(u.balance), loans.payment FROM loans JOIN (TABLE united UNION ALL SELECT id, '', -100, 0 FROM loans) u USING (id) GROUP BY id, 2, 4".into(),
    ] {
        let rows = format!("(SELECT id, loans.borrower, {query}) l (id, borrower, balance, payment)");
        for is_wrong in [false, true] {
            let union = PRODUCTS.replace("100", if is_wrong { "100" } else { "1" });
            server.run_sql(&format!("CREATE OR REPLACE VIEW united AS {union}; {}", define_views(&rows)));
            server.install_change_log(MEANS).unwrap();
            for mode in [FOLLOW, SNAPSHOTS] {
                match server.check_database(&format!("{mode}{MEANS}")) {
                    Ok(_) => assert!(!is_wrong, "{rows}"),
                    Err(error) => assert!(is_wrong && error.contains("may have another unit"), "{rows}: {error}"),
                }
            }
        }
    }
}

#[test]
fn amounts_from_outside_a_joined_union_do_not_count_for_its_branches() {
    let server = start_united_server(100);
    let join =
        "loans LEFT JOIN (TABLE cards UNION ALL SELECT * FROM loans WHERE id > 50) u USING (id)";
    for balance in [
        "coalesce(u.balance, loans.balance)",
        "CASE WHEN id > 10 THEN loans.balance ELSE 0 END + coalesce(u.balance, 0)",
    ] {
        let rows =
            format!("SELECT id, loans.borrower, {balance} AS balance, loans.payment FROM {join}");
        for rows in [
            rows.clone(),
            format!("{rows} UNION ALL SELECT * FROM loans WHERE false"),
        ] {
            server.run_sql(&format!(
                "DELETE FROM cards; {}",
                define_views(&format!("({rows}) l"))
            ));
            let source = server.install_and_follow(MEANS);
            source.assert_balance(APPLICANT, 0);
            server.run_sql(ADD_CARDS);
            source.assert_refused("the loans of public.loans#1 may have another unit");
        }
    }
}

#[test]
fn stated_means_of_a_branch_apply_to_its_loans_without_a_row_in_another_union() {
    let server = start_united_server(100);
    let rows = "(SELECT id, u.borrower, u.balance + coalesce(f.balance, 0) AS balance, u.payment + coalesce(f.payment, 0) AS payment
        FROM (TABLE loans UNION ALL TABLE cards) u LEFT JOIN (TABLE fees UNION ALL TABLE fees) f USING (id)) l";
    server.run_sql(&format!(
        "CREATE TABLE fees (LIKE loans INCLUDING ALL);
         INSERT INTO cards SELECT id, '300000003', 4000, 40 FROM generate_series(101, 120) AS id; {}",
        define_views(rows)
    ));
    let card_means = ["cards#1", "cards#2"].map(|name| CARD_MEANS.replace("cards", name));
    let source = server.install_and_follow(&format!("{MEANS}{}", card_means.concat()));
    source.assert_balance(APPLICANT, 80_000);
    server.run_sql("UPDATE cards SET balance = 400000");
    source.assert_refused("may have another unit");
}

#[test]
fn wrong_unit_of_a_branch_whose_fallback_has_the_same_amounts_is_refused() {
    let server = start_united_server(100);
    let rows = "(SELECT id, loans.borrower, coalesce(u.balance, loans.balance) AS balance, loans.payment
        FROM loans LEFT JOIN (TABLE cards UNION ALL SELECT * FROM loans WHERE id > 50) u USING (id)) l";
    server.run_sql(&define_views(rows));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "{ADD_CARDS}; UPDATE loans SET balance = 4000 WHERE id <= 10"
    ));
    source.assert_refused("may have another unit");
}

#[test]
fn branch_beside_an_equal_fallback_has_its_own_means() {
    let server = start_united_server(100);
    // The loans up to 10 are cards, and those up to 50 have no row in the UNION.
    server.run_sql(&format!(
        "{ADD_CARDS}; UPDATE loans SET balance = 4000 WHERE id <= 10;
         CREATE TABLE fees AS SELECT id, 0 AS fee FROM loans; CREATE INDEX ON fees (id);
         CREATE VIEW united AS TABLE cards UNION ALL SELECT * FROM loans WHERE id > 50"
    ));
    let join = "loans LEFT JOIN united u USING (id)";
    for (balance, from, name) in [
        ("coalesce(u.balance, loans.balance)", join, "loans#1"),
        (
            "CASE WHEN u.balance > 0 THEN u.balance ELSE loans.balance END",
            join,
            "loans#1",
        ),
        (
            "coalesce(u.balance, loans.balance)",
            "loans LEFT JOIN (SELECT * FROM united WHERE balance = abs(balance)) u USING (id)",
            "loans#1",
        ),
        (
            "coalesce((SELECT sum(balance) FROM united WHERE id = loans.id AND (id, balance) IN (SELECT id, max(balance) FROM united GROUP BY id)), balance)",
            "loans",
            "loans#1",
        ),
        (
            "coalesce((SELECT count(balance) * sum(balance) FROM united WHERE id = loans.id), balance)",
            "loans",
            "loans#1",
        ),
        (
            "coalesce((SELECT (array_agg(balance ORDER BY balance))[1] FROM united WHERE id = loans.id), balance)",
            "loans",
            "loans#1",
        ),
        (
            "coalesce((SELECT percentile_disc(1) WITHIN GROUP (ORDER BY balance) FROM united WHERE id = loans.id), balance)",
            "loans",
            "loans#1",
        ),
        ("least(u.balance, loans.balance)", join, "loans#1"),
        ("greatest(u.balance, loans.balance)", join, "loans#1"),
        (
            "coalesce(u.balance::money, loans.balance::money)::numeric",
            join,
            "loans#1",
        ),
        (
            "coalesce((SELECT sum(balance) FROM united WHERE id = loans.id), balance)",
            "loans",
            "loans#1",
        ),
        (
            "coalesce(u.balance, loans.balance)",
            "loans FULL JOIN united u USING (id)",
            "loans#1",
        ),
        (
            "coalesce(u.balance, loans.balance) + coalesce(fee, 0)",
            &format!(
                "{join} LEFT JOIN (TABLE fees UNION SELECT * FROM fees WHERE id < 0) f USING (id)"
            ),
            "loans#1",
        ),
    ] {
        let rows = format!(
            "(SELECT id, loans.borrower, {balance} AS balance, loans.payment FROM {from}) l"
        );
        server.run_sql(&define_views(&rows));
        server.install_change_log(MEANS).unwrap();
        for mode in [FOLLOW, SNAPSHOTS] {
            let error = server
                .check_database(&format!("{mode}{MEANS}"))
                .expect_err(&rows);
            assert_contains(&error, "may have another unit");
            let settings = format!("{mode}{MEANS}{}", CARD_MEANS.replace("cards", name));
            server.check_database(&settings).expect(&rows);
        }
    }
}

/// Returns a server whose balance is `coalesce(amount, loans.balance)` over `loans` and `join`. The view `united` has
/// ten cards, whose balances `loans` repeats.
fn start_fallback_server(amount: &str, join: &str) -> Server {
    let server = start_united_server(100);
    let rows = format!(
        "(SELECT loans.id, loans.borrower, coalesce({amount}, loans.balance) AS balance, loans.payment FROM loans {join}) l"
    );
    server.run_sql(&format!(
        "{ADD_CARDS}; UPDATE loans SET balance = 4000 WHERE id <= 10; ALTER TABLE loans ADD currency int DEFAULT 840;
         CREATE VIEW united AS SELECT id, balance, 1.0 AS rate, 840 AS currency FROM cards
             UNION ALL SELECT id, balance, 1.0, currency FROM loans WHERE id > 50;
         CREATE FUNCTION get_balance(u united) RETURNS numeric IMMUTABLE RETURN u.balance; {}",
        define_views(&rows)
    ));
    server.install_change_log(MEANS).unwrap();
    server
}

const CURRENCY_JOIN: &str = "LEFT JOIN united u USING (id, currency)";

#[test]
fn second_input_of_an_amount_hides_no_wrong_unit() {
    for amount in [
        "CASE u.currency WHEN 840 THEN u.balance WHEN 978 THEN u.balance * 2 END",
        "u.balance * (u.currency = 840)::int",
        "round(u.balance / u.rate)",
    ] {
        let server = start_fallback_server(amount, CURRENCY_JOIN);
        for mode in [FOLLOW, SNAPSHOTS] {
            let settings = format!("{mode}{MEANS}");
            let error = server.check_database(&settings).expect_err(amount);
            assert_contains(&error, "public.loans#1 may have another unit");
            let settings = settings + &CARD_MEANS.replace("cards", "loans#1");
            server.check_database(&settings).expect(amount);
        }
    }
}

#[test]
fn equation_in_the_test_of_a_case_hides_no_wrong_unit() {
    let join = "LEFT JOIN (SELECT id, balance, balance AS copy FROM cards UNION ALL SELECT id, balance, balance FROM loans WHERE id > 50) u
        ON u.id = loans.id";
    let server = start_fallback_server("CASE u.balance - u.copy WHEN 0 THEN u.balance END", join);
    for mode in [FOLLOW, SNAPSHOTS] {
        let error = (server.check_database(&format!("{mode}{MEANS}"))).unwrap_err();
        assert_contains(&error, "public.loans#1 may have another unit");
    }
}

#[test]
fn equation_between_the_inputs_of_an_amount_hides_no_wrong_unit() {
    let join = "LEFT JOIN (SELECT id, balance, balance AS copy FROM cards UNION ALL SELECT id, balance, balance FROM loans WHERE id > 50) u
        ON u.id = loans.id AND u.balance = u.copy";
    let server = start_fallback_server("(u.balance + u.copy) / 2", join);
    for mode in [FOLLOW, SNAPSHOTS] {
        let error = (server.check_database(&format!("{mode}{MEANS}"))).unwrap_err();
        assert_contains(&error, "public.loans#1 may have another unit");
    }
}

/// Halving `balance` alone makes the argument of `ln` negative.
#[test]
fn probe_that_inverts_a_difference_refuses_no_correct_book() {
    let server = start_united_server(100);
    let rows = "(SELECT loans.id, borrower, coalesce(round(exp(ln(u.balance - u.repaid))), loans.balance) AS balance, payment FROM loans
        LEFT JOIN (TABLE first_servicer UNION ALL TABLE second_servicer) u USING (id)) l";
    server.run_sql(&format!(
        "CREATE TABLE first_servicer (id bigint PRIMARY KEY, balance numeric, repaid numeric);
         CREATE TABLE second_servicer (LIKE first_servicer INCLUDING ALL); {}",
        define_views(rows)
    ));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "INSERT INTO loans VALUES (101, '{APPLICANT}', 400000, 4000);
         INSERT INTO first_servicer VALUES (101, 1000000, 600000)"
    ));
    source.assert_balance(APPLICANT, 400_000);
    for mode in [FOLLOW, SNAPSHOTS] {
        server.check_database(&format!("{mode}{MEANS}")).unwrap();
    }
}

#[test]
fn whole_row_of_a_union_beside_a_fallback_is_refused() {
    for (amount, join) in [
        ("(SELECT u FROM united u WHERE id = loans.id).balance", ""),
        ("get_balance(u)", CURRENCY_JOIN),
    ] {
        let server = start_fallback_server(amount, join);
        for mode in [FOLLOW, SNAPSHOTS] {
            let settings = format!("{mode}{MEANS}");
            let error = server.check_database(&settings).expect_err(amount);
            assert_contains(&error, "a whole row of a UNION");
            (server.check_database(&(settings + UNCHECKED_BRANCHES))).expect(amount);
        }
    }
}

#[test]
fn probe_that_merges_the_keys_of_a_subquery_refuses_only_a_wrong_unit() {
    let server = start_united_server(100);
    let rows = "(SELECT id, borrower, coalesce((SELECT principal * (36 - number) FROM (TABLE car_schedules UNION ALL TABLE home_schedules) s
        WHERE loan = id AND number = paid_count), balance) AS balance, payment FROM loans) l";
    server.run_sql(&format!(
        "ALTER TABLE loans ADD paid_count int DEFAULT 11;
         CREATE TABLE car_schedules (loan bigint, number int, principal bigint, PRIMARY KEY (loan, number));
         CREATE TABLE home_schedules (LIKE car_schedules INCLUDING ALL); {}",
        define_views(rows)
    ));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "INSERT INTO loans SELECT id, '{APPLICANT}', 400000, 4000 FROM generate_series(101, 110) AS id;
         INSERT INTO car_schedules SELECT loan, number, 16000 FROM generate_series(101, 110) AS loan, generate_series(1, 36) AS number"
    ));
    source.assert_balance(APPLICANT, 4_000_000);
    for mode in [FOLLOW, SNAPSHOTS] {
        server.check_database(&format!("{mode}{MEANS}")).unwrap();
    }
    server.run_sql(
        "UPDATE car_schedules SET principal = 160; UPDATE loans SET balance = 4000 WHERE id > 100",
    );
    source.assert_refused("public.loans#1 may have another unit");
    for mode in [FOLLOW, SNAPSHOTS] {
        let error = (server.check_database(&format!("{mode}{MEANS}"))).unwrap_err();
        assert_contains(&error, "public.loans#1 may have another unit");
    }
}

#[test]
#[should_panic(expected = "SOURCE11: a comparison has hidden a wrong unit")]
fn wrong_unit_of_an_amount_that_must_equal_another_copy_is_refused() {
    let join = format!(
        "LEFT JOIN united u ON u.id = loans.id AND u.balance = (SELECT max(balance) FROM {} o WHERE o.id = loans.id)",
        "(SELECT id, balance FROM cards UNION ALL SELECT id, balance FROM loans WHERE id > 50)"
    );
    let error = (start_fallback_server("u.balance", &join).check_database(MEANS))
        .expect_err("SOURCE11: a comparison has hidden a wrong unit");
    assert_contains(&error, "may have another unit");
}

#[test]
#[should_panic(expected = "SOURCE11: an altered join key has hidden a wrong unit")]
fn wrong_unit_beside_an_amount_from_a_join_key_is_refused() {
    let statements = format!("{ADD_CARDS}; UPDATE loans SET balance = 4000 WHERE id <= 10");
    let rows = "SELECT loans.id, borrower, coalesce(u.balance, loans.balance) AS balance, payment * coalesce(sign(currency), 1) AS payment
        FROM loans LEFT JOIN (SELECT id, balance, 840 AS currency FROM cards UNION ALL SELECT id, balance, 840 FROM loans WHERE id > 50) u
        ON u.id = loans.id AND currency = 840";
    let error = check_rows(&statements, rows)
        .expect_err("SOURCE11: an altered join key has hidden a wrong unit");
    assert_contains(&error, "may have another unit");
}

#[test]
#[should_panic(expected = "SOURCE11: a fallback has hidden a wrong unit")]
fn wrong_unit_of_text_beside_an_equal_fallback_is_refused() {
    let statements = format!("{ADD_CARDS}; UPDATE loans SET balance = 4000 WHERE id <= 10");
    let rows = "SELECT id, borrower, coalesce(amount::bigint, balance) AS balance, payment FROM loans LEFT JOIN (
        SELECT id, balance::text AS amount FROM cards UNION ALL SELECT id, balance::text FROM loans WHERE id > 50) u USING (id)";
    let error =
        check_rows(&statements, rows).expect_err("SOURCE11: a fallback has hidden a wrong unit");
    assert_contains(&error, "may have another unit");
}

#[test]
#[should_panic(expected = "SOURCE11: an earlier operand has hidden a wrong unit")]
fn wrong_unit_that_an_earlier_operand_repeats_is_refused() {
    let statements =
        format!("{ADD_CARDS}; UPDATE loans SET balance = 4000, payment = 40 WHERE id <= 10");
    let rows = "SELECT DISTINCT ON (id) id, borrower, balance, payment
        FROM (SELECT *, 2 AS priority FROM loans UNION ALL SELECT *, 1 FROM cards) u ORDER BY id, priority";
    let error = check_rows(&statements, rows)
        .expect_err("SOURCE11: an earlier operand has hidden a wrong unit");
    assert_contains(&error, "may have another unit");
}

#[test]
fn union_that_every_loan_needs_is_not_read_with_other_numbers() {
    let server = start_united_server(100);
    let rows = "(SELECT id, borrower, least(balance, cap) AS balance, payment FROM loans
        JOIN (SELECT id, 2147483647 AS cap FROM loans UNION ALL SELECT id, 1 FROM cards) caps USING (id)) l";
    server.run_sql(&format!(
        "{} ALTER ROLE bulwark SET log_statement = 'all'",
        define_views(rows)
    ));
    let source = server.install_and_follow(MEANS);
    source.assert_balance(APPLICANT, 0);
    let snapshot_count = count_snapshots(&server);
    server.run_sql(&format!(
        "INSERT INTO loans VALUES (101, '{APPLICANT}', 400000, 4000)"
    ));
    source.assert_balance(APPLICANT, 400_000);
    assert_eq!(count_snapshots(&server), snapshot_count);
}

#[test]
fn literal_of_a_branch_is_installed_in_any_encoding() {
    let server = start_united_server(100);
    server.run_sql(&format!(
        "ALTER TABLE cards ADD status text DEFAULT 'débloqué'; {ADD_CARDS}; {} DELETE FROM loans WHERE id <= 10",
        define_views("(TABLE loans UNION ALL SELECT id, borrower, balance, payment FROM cards WHERE status = 'débloqué') l")
    ));
    // That is the default of psql without a terminal, in a database with this encoding.
    server.run_sql("ALTER ROLE owner SET client_encoding = 'LATIN1'");
    server.install_change_log(MEANS).unwrap();
    assert_contains(&server.check_database(MEANS).unwrap_err(), WRONG_UNIT);
    // A tool that sends the script as one string converts it before its first statement runs.
    let script = std::fs::read_to_string(server.get_directory().join("bulwark.sql")).unwrap();
    server.run_sql(&script);
    assert_contains(
        &server.check_database(MEANS).unwrap_err(),
        "installed for union_branches",
    );
}

#[test]
fn large_branch_whose_loans_are_all_replaced_in_a_wrong_unit_is_refused_at_once() {
    let server = start_united_server(3000);
    server.run_sql("INSERT INTO cards TABLE loans");
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "DELETE FROM cards; {}",
        ADD_CARDS.replace("1, 10", "5001, 5010")
    ));
    source.assert_refused(WRONG_UNIT);
}

/// Returns a server with `rows` over 6,000 loans. Each takes a page.
fn start_large_server(rows: &str) -> Server {
    let server = start_united_server(100);
    let rows = rows.replace('*', "id, borrower, balance, payment");
    server.run_sql(&format!(
        "ALTER TABLE loans ADD filler text; ALTER TABLE loans ALTER filler SET STORAGE PLAIN; DELETE FROM loans;
         INSERT INTO loans SELECT id, '200000001', 400000, 4000, repeat('x', 5000) FROM generate_series(1, 6000) AS id; {}",
        define_views(&format!("({rows}) l"))
    ));
    server.install_change_log(MEANS).unwrap();
    server
}

#[test]
fn wrong_unit_in_a_small_branch_of_a_large_table_is_refused() {
    let server = start_large_server(PRODUCTS);
    for mode in [FOLLOW, SNAPSHOTS] {
        let error = (server.check_database(&format!("{mode}{MEANS}")))
            .expect_err("a small branch with a wrong unit is accepted");
        assert_contains(&error, WRONG_PART_UNIT);
        (server.check_database(&format!("{mode}{MEANS}{PART_MEANS}"))).unwrap();
    }
}

#[test]
fn correct_branches_of_a_large_table_are_accepted() {
    let server = start_large_server("SELECT * FROM loans");
    // The oldest loans are nearly repaid, and only they have co-borrowers. Each ID needs escapes.
    let id = r"E' a''\\, ' || id AS id";
    let rows = format!(
        "(SELECT {id}, borrower, balance, payment FROM loans WHERE id <= 3000
          UNION ALL SELECT {id}, borrower, balance, payment FROM loans WHERE id > 3000
          UNION ALL SELECT {id}, '{DEBTOR}', balance, payment FROM loans WHERE id <= 50) l"
    );
    let control = format_totals("loans");
    server.run_sql(&format!(
        "UPDATE loans SET balance = 4000, payment = 40 WHERE id <= 1500; CLUSTER loans USING loans_pkey;
         {} DELETE FROM totals; INSERT INTO totals {control}; UPDATE totals SET row_count = 6050; {USE_STORED_TOTALS}",
        define_view(&rows)
    ));
    server.install_change_log(MEANS).unwrap();
    for mode in [FOLLOW, SNAPSHOTS] {
        server.check_database(&format!("{mode}{MEANS}")).unwrap();
    }
}

#[test]
fn small_branch_of_a_large_table_that_gets_a_wrong_unit_is_refused_at_once() {
    let server = start_large_server(PRODUCTS);
    server.run_sql("DELETE FROM loans WHERE id <= 10");
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(
        &ADD_CARDS
            .replace("cards", "loans")
            .replace("4000, 40", "400000, 4000"),
    );
    source.assert_refused(WRONG_PART_UNIT);
}

#[test]
fn loan_that_leaves_a_branch_leaves_its_mean() {
    let server = start_united_server(100);
    server.run_sql(&format!(
        "INSERT INTO cards SELECT id, '{APPLICANT}', 4000, 40 FROM generate_series(101, 130) AS id; {}",
        define_views("(TABLE loans UNION ALL SELECT * FROM cards WHERE payment > 0) l")
    ));
    let settings = format!("{MEANS}{CARD_MEANS}");
    server.install_change_log(&settings).unwrap();
    server.run_sql("ALTER ROLE bulwark SET log_statement = 'all'");
    let source = server.open_source(&settings);
    source.assert_balance(APPLICANT, 120_000);
    let snapshot_count = count_snapshots(&server);
    server.run_sql(
        "INSERT INTO loans SELECT id, borrower, 400000, 4000 FROM cards WHERE id <= 110; UPDATE cards SET payment = 0 WHERE id <= 110",
    );
    source.assert_balance(APPLICANT, 4_080_000);
    assert_eq!(count_snapshots(&server), snapshot_count);
}

#[test]
fn wrong_unit_in_a_joined_union_that_is_summed_is_refused() {
    let union = format!(
        "(SELECT id, sum(balance) AS balance, sum(payment) AS payment FROM ({PRODUCTS}) p GROUP BY id)"
    );
    let rows = format!("SELECT * FROM {}", format_joined_rows("JOIN", &union));
    let error =
        check_rows("SELECT", &rows).expect_err("a summed branch with a wrong unit is accepted");
    assert_contains(&error, WRONG_PART_UNIT);
}

#[test]
fn branch_with_inlined_reads_that_gets_a_wrong_unit_is_refused_at_once() {
    let server = start_united_server(3000);
    let rows = format!(
        "(SELECT 'L' || id AS id, borrower, balance, payment FROM ({PRODUCTS}) p
          JOIN (SELECT loan, count(*) FROM entries GROUP BY loan) e ON loan = id) l"
    );
    server.run_sql(&format!(
        "CREATE TABLE entries AS SELECT id AS loan FROM loans; CREATE INDEX ON entries (loan); CREATE INDEX ON loans (('L' || id));
         DELETE FROM loans WHERE id <= 10; ANALYZE; {}",
        define_views(&rows)
    ));
    server.install_change_log(MEANS).unwrap();
    let source = server.open_source(MEANS);
    source.assert_balance(APPLICANT, 0);
    server.run_sql(&format!(
        "INSERT INTO loans SELECT id, '{APPLICANT}', 400000, 4000 FROM generate_series(1, 10) AS id"
    ));
    assert_ne!(
        source.read_balance(APPLICANT),
        Ok(40_000),
        "a new branch with a wrong unit is accepted"
    );
    source.assert_refused(WRONG_PART_UNIT);
}
