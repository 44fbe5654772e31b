//! The columns, types and settings that a source accepts, and what its errors reveal.

use bulwark_positions::FundedLoan;
use bulwark_types::time::Timestamp;

use crate::support::*;

fn define_columns(columns: &str) -> String {
    format!(
        "DROP VIEW bulwark_loans CASCADE; CREATE VIEW bulwark_loans AS SELECT {columns} FROM loans;"
    )
}

const COLUMNS: &str = "id loan_id, borrower borrower_id, balance balance_cents, 0 variable_rate_balance_cents, payment monthly_payment_cents";

#[test]
fn numeric_id_column_is_refused_if_a_lost_zero_names_another_borrower() {
    let server = Server::start();
    let open_source = |expression: &str, templates: &[&str]| {
        server.run_sql(&define_view(&format!(
            "(SELECT id, {expression} AS borrower, balance, payment FROM loans) l"
        )));
        let source = server.install_and_follow(FOLLOW);
        let declarations = (templates.iter().enumerate())
            .map(|(index, template)| format!("{index}.templates = ['{template}']\n"));
        let schemes = toml::from_str(&String::from_iter(declarations)).unwrap();
        source.topology.send_modify(|topology| {
            std::sync::Arc::make_mut(topology)
                .settings
                .borrower_id_schemes = schemes;
        });
        source
    };
    for templates in [&["9{8}", "9{9}"][..], &["99#{6,7}"]] {
        for expression in ["borrower::int", "borrower::numeric"] {
            open_source(expression, templates).assert_refused("leading zeros");
        }
        open_source("lpad(borrower::int::text, 9, '0')", templates).assert_balance(DEBTOR, DEBT);
    }
    open_source("borrower::int", &["#{1,9}"]).assert_balance(DEBTOR, DEBT);
    open_source("borrower::int", &["9{9}", "A9{9}"]).assert_refused("leading zeros");
    server.run_sql(
        "ALTER TABLE loans ADD number int; UPDATE loans SET number = borrower::int;
         CREATE FUNCTION format_id(id int) RETURNS text RETURN id::text;
         CREATE FUNCTION pad_id(id text) RETURNS text RETURN lpad(id, 9, '0');
         CREATE VIEW texts AS WITH w AS (SELECT id, borrower AS ssn FROM loans WHERE id < 0 UNION SELECT id, number::varchar FROM loans) TABLE w LIMIT 9",
    );
    for expression in [
        "number::text",
        "trim(coalesce(number::text, borrower))",
        "CASE id WHEN 3 THEN borrower ELSE number || '' END",
        "to_char(number, 'FM999999999')",
        "format_id(number)",
        "(SELECT max(ssn) FROM texts JOIN totals ON true WHERE texts.id = loans.id GROUP BY id)",
    ] {
        println!("{expression}");
        open_source(expression, &["9{8}", "9{9}"]).assert_refused("leading zeros");
    }
    for expression in [
        "to_char(number, 'FM000000000')",
        "right('000' || number, 9)",
        "pad_id(number::text)",
        "CASE WHEN number::text > '' THEN borrower END",
    ] {
        open_source(expression, &["9{8}", "9{9}"]).assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn invalid_relation_is_refused_with_its_remedy() {
    let server = Server::start();
    let define_control =
        |query: &str| format!("DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS {query}");
    for (statements, cause) in [
        (
            "DROP VIEW bulwark_loans".into(),
            "the relation bulwark_loans does not exist",
        ),
        (
            "DROP VIEW bulwark_control".into(),
            "or set control_relation",
        ),
        (
            "REVOKE SELECT ON bulwark_loans FROM bulwark".into(),
            "permission denied for view bulwark_loans",
        ),
        (
            define_columns(&COLUMNS.replace("id loan_id,", "")),
            "the column loan_id is missing",
        ),
        (
            define_columns(&COLUMNS.replace("id loan_id", "nullif(id, 1) loan_id")),
            "loan_id",
        ),
        (
            define_columns(&format!("{COLUMNS}, 'joint300000003' note")),
            "the column \"note\" is not declared",
        ),
        (
            define_columns(&format!("{COLUMNS}, 1 balance_dollars")),
            "exactly one of the columns balance_cents and balance_dollars",
        ),
        (
            define_columns(&COLUMNS.replace("balance ", "balance::real ")),
            "has the type pg_catalog.float4",
        ),
        (
            define_columns(&COLUMNS.replace("borrower ", "borrower::float8 ")),
            "rounds long IDs",
        ),
        (
            define_control("TABLE totals UNION ALL TABLE totals"),
            "several rows, expected 1",
        ),
        (
            define_control("TABLE totals LIMIT 0"),
            "no rows, expected 1",
        ),
        (
            define_control("SELECT localtimestamp as_of"),
            "expected timestamptz",
        ),
        (
            store_control("loans") + "UPDATE totals SET as_of = NULL",
            "NULL or invalid as_of",
        ),
        (
            derive_control("bulwark_loans AS l (id, borrower, balance, variable, payment)"),
            "cannot show a loan that the view omits",
        ),
    ] {
        server.reset_book();
        server.run_sql(&statements);
        server.open_source(SNAPSHOTS).assert_refused(cause);
    }
    server.reset_book();
    server
        .open_source(&format!("{SNAPSHOTS}max_row_count = 2"))
        .assert_refused("max_row_count");
}

#[test]
fn amounts_are_read_in_the_unit_of_their_column() {
    let server = Server::start();
    server.run_sql("CREATE DOMAIN dollars AS numeric(12, 2); UPDATE loans SET balance = 210030; ALTER ROLE bulwark SET extra_float_digits = -12");
    for cast in ["numeric", "dollars", "money", "float8"] {
        server.run_sql(&define_columns(&COLUMNS.replace(
            "balance balance_cents",
            &format!("(balance / 100.0)::{cast} balance_dollars"),
        )));
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(CUSTOMER, 210_030);
        server.run_sql("UPDATE loans SET payment = payment + 1");
        source.assert_balance(DEBTOR, 420_060);
    }
}

#[test]
fn unit_that_is_wrong_in_both_views_is_refused() {
    let server = Server::start();
    let settings = "expected_mean_cents = { balance = 1000, variable_rate_balance = 1000, monthly_payment = 10 }";
    let source = server.install_and_follow(settings);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET balance = balance / 100");
    source.assert_refused("the mean of balance_cents");
    // An unusable amount does not count in a mean.
    server.run_sql("UPDATE loans SET balance = CASE id WHEN 3 THEN 1e15 ELSE balance * 100 END");
    source.assert_balance(DEBTOR, DEBT);
    for view in ["bulwark_loans", "bulwark_control"] {
        server.run_sql(&format!(
            "ALTER VIEW {view} RENAME monthly_payment_cents TO monthly_payment_dollars"
        ));
    }
    server.install_change_log(settings).unwrap();
    for mode in [FOLLOW, SNAPSHOTS] {
        server
            .open_source(&format!("{mode}{settings}"))
            .assert_refused("the mean of monthly_payment_cents");
        // Without stated means, nothing shows the fault.
        server.open_source(mode).assert_balance(DEBTOR, DEBT);
    }
}

#[test]
fn declared_columns_add_a_holder_or_do_not_count() {
    let server = Server::start();
    server.run_sql(&format!(
        "ALTER TABLE loans ADD spouse text; {}",
        define_columns(&format!("{COLUMNS}, spouse \"Spouse\", 1 branch"))
    ));
    let source = server.install_and_follow(&format!(
        "{FOLLOW}co_borrower_columns = ['Spouse']\nignored_columns = ['branch']"
    ));
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql("UPDATE loans SET spouse = '020000002' WHERE id = 3");
    source.assert_balance(DEBTOR, DEBT + 500);
    source.assert_balance(CUSTOMER, 500);
}

#[test]
fn invalid_amount_fails_only_its_borrower() {
    let server = Server::start_followed();
    let follower = server.open_source(FOLLOW);
    for amounts in [
        "(NULL, 1)",
        "(1, 2315.5)",
        "(1, 1e20)",
        "(1, 1e40)",
        "(1, 'NaN')",
        "(1, 'Infinity')",
        "(1e15, 1)",
        "(1, -1)",
        "(-400, 0)",
    ] {
        server.run_sql(&format!(
            "UPDATE loans SET (balance, payment) = {amounts} WHERE id = 1"
        ));
        for source in [&follower, &server.open_source(SNAPSHOTS)] {
            source.assert_balance(CUSTOMER, 500);
            assert!(
                !wait_until(|| source.look_up(DEBTOR)).positions[0].is_usable(),
                "{amounts}"
            );
        }
    }
    server
        .open_source(&format!("{FOLLOW}allow_credit_balances = true"))
        .assert_balance(DEBTOR, 400);
    server.run_sql("UPDATE loans SET balance = 400 WHERE id = 1");
    follower.assert_balance(DEBTOR, DEBT);
}

#[test]
fn fraction_of_a_cent_fails_only_its_holders_and_needs_no_snapshot() {
    let server = start_logging_server();
    let rows = "(SELECT id, unnest(ARRAY[borrower] || CASE id WHEN 1 THEN ARRAY['400000004'] END) AS borrower, balance, payment FROM loans) l";
    // The totals have the joint loan 1 once, or once for each holder.
    for summed_rows in ["loans", rows] {
        server.reset_book();
        let store_totals = store_totals(summed_rows) + "UPDATE totals SET row_count = 4;";
        server.run_sql(&format!(
            "UPDATE loans SET payment = 400.5 WHERE id = 1; {} {store_totals} {USE_STORED_TOTALS}",
            define_view(rows)
        ));
        let snapshot_count = count_snapshots(&server);
        let source = server.install_and_follow(FOLLOW);
        source.assert_balance(CUSTOMER, 500);
        for (payment, is_usable) in [("77.25", false), ("3", true), ("0.999", false)] {
            server.run_sql(&format!(
                "UPDATE loans SET payment = {payment} WHERE id = 1; {store_totals}"
            ));
            source.assert_balance(CUSTOMER, 500);
            assert_eq!(
                wait_until(|| source.look_up(DEBTOR)).positions[0].is_usable(),
                is_usable
            );
        }
        assert_eq!(count_snapshots(&server), snapshot_count + 1);
        server.run_sql("UPDATE loans SET payment = 9.999 WHERE id = 1");
        source.assert_refused("differs from control_relation");
    }
}

#[test]
fn book_follows_a_change_of_the_id_schemes() {
    let server = Server::start_followed();
    for settings in [FOLLOW, "mode = 'snapshots'\nmax_age_seconds = 3600"] {
        let source = server.open_source(settings);
        source.assert_balance(DEBTOR, DEBT);
        source.topology.send_replace(build_topology(&["#{1,12}"]));
        source.assert_balance("20000002", DEBT);
        source.topology.send_modify(|topology| {
            std::sync::Arc::make_mut(topology).settings = Default::default()
        });
        source.assert_refused("declares no ID scheme");
    }
}

#[test]
fn text_of_the_server_that_can_quote_a_row_is_in_no_error() {
    let server = Server::start();
    server.run_sql(&format!(
        "CREATE FUNCTION fail(id text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE '% owes', id USING ERRCODE = '42501', DETAIL = id; END $$; {}",
        store_control("loans")
    ));
    for (expression, code) in [
        ("fail(borrower)", "42501"),
        ("(borrower || ' owes')::int", "22P02"),
    ] {
        server.run_sql(&define_columns(
            &COLUMNS.replace(" 0 ", &format!(" {expression} ")),
        ));
        let error = server.open_source(SNAPSHOTS).assert_refused(code);
        assert!(
            !error.contains(DEBTOR) && !error.contains("owes"),
            "{error}"
        );
    }
}

#[test]
fn invalid_settings_name_what_to_add() {
    let server = Server::start();
    for (settings, expected) in [
        ("query = 'SELECT 1'", "Create the view bulwark_loans"),
        ("amount_unit = 'cents'", "bulwark book print-sql"),
        (
            "lag_query = 'SELECT 0'",
            "Remove query, amount_unit, probes, lag_query",
        ),
        ("mode = 'snapshots'", "needs max_age_seconds"),
        (
            "mode = 'snapshots'\nmax_age_seconds = 9\nsnapshot_interval_seconds = 9",
            "expected less than max_age_seconds",
        ),
        ("# expected_mean_cents", "expected_mean_cents is missing"),
        (
            "expected_mean_cents.balance = 1",
            "must have the positive integers",
        ),
        ("change_log_schema = 'a b'", "change_log_schema is"),
    ] {
        assert_contains(&server.build_commands(settings).err().unwrap(), expected);
    }
    assert_contains(
        &server.install_change_log(SNAPSHOTS).unwrap_err(),
        "needs no change log",
    );
}

#[test]
fn check_database_reports_what_an_agent_would_and_writes_nothing() {
    let server = Server::start();
    let check_database = |settings| {
        build_runtime().block_on(
            server
                .build_commands(settings)
                .unwrap()
                .check_database(&build_topology(&["9{9}"])),
        )
    };
    assert_contains(
        &check_database("").unwrap_err().to_string(),
        "has no change log",
    );
    assert_contains(
        &check_database(SNAPSHOTS).unwrap(),
        "usable, with 3 loans of 2 borrowers",
    );
    server.run_sql(&define_view("(TABLE loans LIMIT 9) l"));
    server.install_change_log("").unwrap();
    assert_contains(
        &check_database("").unwrap(),
        "note: each change of public.loans",
    );
    for name in ["postgresql-timelines.json", "postgresql-tables"] {
        assert!(!server.get_directory().join(name).exists());
    }
}

#[test]
fn joint_position_and_funded_loans_are_from_one_book() {
    let server = Server::start();
    // The loans 1 and 2 are equal. The loan 2 gets a second holder.
    server.run_sql(&format!(
        "ALTER TABLE loans DROP CONSTRAINT loans_pkey; CREATE INDEX ON loans (id);
         INSERT INTO loans VALUES (2, '{CUSTOMER}', 400, 4), (5, '{CUSTOMER}', 0, 0)"
    ));
    let follower = server.install_and_follow(FOLLOW);
    let snapshots = server.open_source("mode = 'snapshots'\nmax_age_seconds = 3600");
    let as_of = wait_until(|| snapshots.look_up(DEBTOR))
        .version
        .unwrap()
        .as_of;
    let borrower_ids = [DEBTOR, CUSTOMER, APPLICANT].map(String::from);
    let loans = [
        ("2", as_of),
        ("2", as_of.add_ms(1)),
        ("4", Timestamp(0)),
        ("5", as_of),
    ]
    .map(|(loan_id, funded_at)| FundedLoan {
        loan_id,
        borrower_ids: &borrower_ids,
        funded_at,
    });
    let read_book = |source: &Source| {
        let lookup = wait_until(|| source.read_book(&[DEBTOR, CUSTOMER, APPLICANT], &loans));
        (lookup.positions[0].get_amounts()[0], lookup.is_booked)
    };
    assert_eq!(read_book(&follower), (1300, vec![true, true, false, false]));
    server.run_sql(NEW_LOAN);
    assert_eq!(
        read_book(&follower),
        (1300 + NEW_DEBT, vec![true, true, true, false])
    );
    assert_eq!(
        read_book(&snapshots),
        (1300, vec![true, false, false, false])
    );
}

#[test]
fn followed_book_has_a_funded_loan_only_from_its_stored_as_of() {
    let server = Server::start();
    server.run_sql(&store_control("loans"));
    let source = server.install_and_follow(FOLLOW);
    let as_of = wait_until(|| source.look_up(DEBTOR)).as_of.unwrap();
    let loans = [FundedLoan {
        loan_id: "1",
        borrower_ids: &[DEBTOR.into()],
        funded_at: as_of.add_ms(1),
    }];
    let is_booked = || wait_until(|| source.read_book(&[DEBTOR], &loans)).is_booked;
    assert_eq!(is_booked(), [false]);
    server.run_sql(&store_totals("loans"));
    assert_eq!(is_booked(), [true]);
}

#[test]
fn funded_loan_is_found_under_an_id_with_outer_spaces() {
    let server = Server::start();
    server.run_sql(&define_views("(SELECT lpad('', id::int - 1) || id || '  ' AS id, borrower, balance, payment FROM loans) l"));
    let source = server.install_and_follow(FOLLOW);
    let borrower_ids = [DEBTOR.into(), APPLICANT.into()];
    let loans = ["1", "2 ", "4"].map(|loan_id| FundedLoan {
        loan_id,
        borrower_ids: &borrower_ids,
        funded_at: Timestamp(0),
    });
    let list_booked = || wait_until(|| source.read_book(&[DEBTOR], &loans)).is_booked;
    assert_eq!(list_booked(), [true, true, false]);
    server.run_sql(NEW_LOAN);
    assert_eq!(list_booked(), [true, true, true]);
}

#[test]
fn check_database_counts_the_borrowers_whose_id_can_be_rounded_to_another() {
    let server = Server::start();
    server.run_sql("UPDATE loans SET borrower = 4100200300400500 + id - 1");
    for (settings, has_note) in [("", true), ("has_exact_ids = true", false)] {
        let commands = server
            .build_commands(&format!("{SNAPSHOTS}{settings}"))
            .unwrap();
        let report = build_runtime()
            .block_on(commands.check_database(&build_topology(&["9{16}"])))
            .unwrap();
        assert_eq!(
            report.contains("the checks of 2 borrowers fail"),
            has_note,
            "{report}"
        );
    }
}
