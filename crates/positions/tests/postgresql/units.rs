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
    server.run_sql("GRANT SELECT (id) ON loans, cards TO bulwark");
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
fn unit_of_a_large_table_is_checked_by_a_sample() {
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
    server.run_sql("GRANT SELECT (id) ON loans, cards TO bulwark");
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
#[should_panic(expected = "SOURCE11: a branch with a wrong unit is accepted")]
fn wrong_unit_in_one_of_two_branches_of_one_table_is_refused() {
    let server = start_united_server(100);
    server.run_sql(&define_views(
        "(SELECT * FROM loans WHERE id > 10 UNION ALL SELECT id, borrower, balance / 100, payment / 100 FROM loans WHERE id <= 10) l",
    ));
    server.install_change_log(MEANS).unwrap();
    let error = (server.check_database(MEANS))
        .expect_err("SOURCE11: a branch with a wrong unit is accepted");
    assert_contains(&error, "may have another unit");
}
