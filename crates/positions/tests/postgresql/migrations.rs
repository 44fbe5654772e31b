//! After any DDL and DML from connections that stay open, a followed book equals a fresh read of its view, or is refused.
//!
//! `BULWARK_POSTGRESQL_SEED` selects the order of the migrations and the writes.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;
use tokio_postgres::{Client, NoTls};

use crate::support::*;

const BORROWERS: [&str; 3] = [DEBTOR, CUSTOMER, APPLICANT];
const SESSION_COUNT: usize = 3;
const LOAN_COUNT: u32 = 9;
const ROWS: &str = "(SELECT id, borrower, balance * get_rate() AS balance, payment FROM loans JOIN balances ON loan = id
    WHERE status::text <> 'closed' AND has_started(starts_at) AND first_day <= get_date()) l";
const FIXED_DATES: &str = "
    CREATE OR REPLACE FUNCTION has_started(start timestamptz, as_of timestamptz DEFAULT '2001-01-01') RETURNS bool STABLE RETURN start <= as_of;
    CREATE OR REPLACE FUNCTION get_date() RETURNS date STABLE RETURN date '2001-01-01';";
const DROP_VIEWS: &str = "DROP VIEW bulwark_loans, bulwark_control;";

#[derive(Debug, Clone, Copy)]
enum Migration {
    ReplaceJoinColumn,
    AlterJoinColumnType,
    SwapColumnsAndBack,
    AddUnusedColumn,
    ReplaceFunction,
    SwapEnumLabels,
    SetGeneratedExpression,
    Truncate,
    DisableTrigger,
    RestoreFromTemplate,
    ReadClockByDefaultArgument,
    ReadDateInOwnTimeZone,
}

const MIGRATIONS: [Migration; 12] = [
    Migration::ReplaceJoinColumn,
    Migration::AlterJoinColumnType,
    Migration::SwapColumnsAndBack,
    Migration::AddUnusedColumn,
    Migration::ReplaceFunction,
    Migration::SwapEnumLabels,
    Migration::SetGeneratedExpression,
    Migration::Truncate,
    Migration::DisableTrigger,
    Migration::RestoreFromTemplate,
    Migration::ReadClockByDefaultArgument,
    Migration::ReadDateInOwnTimeZone,
];

/// A connection that stays open, with its cached plans, like one of an application's pool.
struct Session {
    client: Client,
    runtime: Runtime,
}

impl Server {
    fn open_session(&self) -> Session {
        let (runtime, connection) = (build_runtime(), self.get_owner_connection());
        let (client, driver) =
            (runtime.block_on(tokio_postgres::connect(&connection, NoTls))).unwrap();
        runtime.spawn(driver);
        Session { client, runtime }
    }
}

impl Session {
    /// Runs `statements` as the superuser, in one transaction.
    #[track_caller]
    fn run_sql(&self, statements: &str) {
        (self.runtime.block_on(self.client.batch_execute(statements))).expect(statements);
    }
}

struct Workload {
    source: Source,
    sessions: [Session; SESSION_COUNT],
    server: Server,
    random: ChaCha8Rng,
    /// Version 18 has them, and `SET EXPRESSION`.
    has_virtual_columns: bool,
    /// Differs in each step, so that each one changes the view.
    step_number: u32,
}

impl Workload {
    fn start(seed: u64) -> Self {
        let server = Server::start();
        let has_virtual_columns =
            server.run_sql("SELECT current_setting('server_version_num')::int >= 180000") == "t";
        server.run_sql(&format!(
            "DROP TABLE loans CASCADE; CREATE TYPE status AS ENUM ('open', 'closed'); {FIXED_DATES}
             CREATE FUNCTION get_rate() RETURNS int STABLE RETURN 1;
             CREATE TABLE loans (id bigint PRIMARY KEY, borrower text, status status, starts_at timestamptz, first_day date);
             CREATE TABLE balances (loan int, spare int, balance bigint, payment bigint GENERATED ALWAYS AS (balance + 1) {});
             INSERT INTO loans SELECT id, (ARRAY['{}'])[1 + id % 3], CASE id % 4 WHEN 3 THEN 'closed' ELSE 'open' END::status, '2000-01-01', '2000-01-01'
             FROM generate_series(0, {LOAN_COUNT} - 1) AS id;
             INSERT INTO balances SELECT id, -1, 100 FROM loans; {}",
            if has_virtual_columns { "VIRTUAL" } else { "STORED" },
            BORROWERS.join("', '"),
            define_views(ROWS)
        ));
        Self {
            source: server.install_and_follow(FOLLOW),
            sessions: std::array::from_fn(|_| server.open_session()),
            server,
            random: ChaCha8Rng::seed_from_u64(seed),
            has_virtual_columns,
            step_number: 1,
        }
    }

    /// Waits for the first answer about each borrower, or with `may_be_refused` for a refusal.
    fn read_book(&self, may_be_refused: bool) -> [Option<String>; BORROWERS.len()] {
        BORROWERS.map(|borrower_id| {
            wait_until(|| match self.source.look_up(borrower_id) {
                Ok(lookup) => {
                    let [balance, _, payment] = lookup.positions[0].get_amounts();
                    Ok(Some(format!("{balance}|{payment}")))
                }
                Err(error) if may_be_refused && error.contains("cannot be followed") => Ok(None),
                Err(error) => Err(error),
            })
        })
    }

    fn compare_with_view(&self, step: &str, may_be_refused: bool) {
        let queries = BORROWERS.map(|id| {
            format!("SELECT coalesce(sum(balance_cents), 0), coalesce(sum(monthly_payment_cents), 0) FROM bulwark_loans WHERE borrower_id = '{id}';")
        });
        let answers = self.read_book(may_be_refused);
        let output = self.server.run_sql(&queries.concat());
        for (answer, expected) in answers.iter().zip(output.lines()) {
            assert_eq!(
                answer.as_deref().unwrap_or(expected),
                expected,
                "after {step}"
            );
        }
    }

    fn commit(&mut self, statements: &str) {
        self.sessions[self.random.random_range(0..SESSION_COUNT)].run_sql(statements);
        self.compare_with_view(statements, false);
    }

    /// Each session writes both tables, and so has plans of both triggers.
    fn write_from_each_session(&mut self) {
        for index in 0..SESSION_COUNT {
            let [loan, moved_loan] = [(); 2].map(|()| self.random.random_range(0..LOAN_COUNT));
            let balance = self.random.random_range(1..1_000_000);
            let borrower = BORROWERS[self.random.random_range(0..BORROWERS.len())];
            let balance_change = match self.random.random_bool(0.5) {
                true => format!("UPDATE balances SET balance = {balance} WHERE loan = {loan}"),
                false => format!(
                    "DELETE FROM balances WHERE loan = {loan}; INSERT INTO balances (loan, spare, balance) VALUES ({loan}, -1, {balance})"
                ),
            };
            for statements in [
                balance_change,
                format!("UPDATE loans SET borrower = '{borrower}' WHERE id = {moved_loan}"),
            ] {
                self.sessions[index].run_sql(&statements);
                self.compare_with_view(&statements, false);
            }
        }
    }

    /// `statements` make every loan but the first two enter the view within 3 s, without a further write.
    fn wait_for_start_of_loans(&mut self, statements: &str) {
        self.server.run_sql(statements);
        if self.read_book(true).iter().any(Option::is_some) {
            self.server
                .wait_until_true("SELECT count(*) > 2 FROM bulwark_loans");
        }
        self.compare_with_view(statements, true);
        self.commit(&format!(
            "{FIXED_DATES} UPDATE loans SET starts_at = '2000-01-01', first_day = '2000-01-01'"
        ));
    }

    fn run_migration(&mut self, migration: Migration) {
        self.step_number += 1;
        let (number, views) = (self.step_number, define_views(ROWS));
        let key_type = ["int", "bigint"][self.random.random_range(0..2)];
        let swap_columns = "ALTER TABLE balances RENAME loan TO former; ALTER TABLE balances RENAME spare TO loan; ALTER TABLE balances RENAME former TO spare;";
        match migration {
            Migration::ReplaceJoinColumn => {
                self.commit(&format!("ALTER TABLE balances ADD next {key_type}; UPDATE balances SET next = loan"));
                self.commit(&format!(
                    "ALTER TABLE balances RENAME loan TO former; ALTER TABLE balances RENAME next TO loan; {views}
                     ALTER TABLE balances DROP former; CALL bulwark.install_triggers()"
                ));
            }
            Migration::AlterJoinColumnType => {
                self.commit(&format!("{DROP_VIEWS} ALTER TABLE balances ALTER loan TYPE {key_type}; {views}"));
            }
            Migration::SwapColumnsAndBack => {
                self.commit(&format!("{swap_columns} UPDATE balances SET balance = balance + 1; {swap_columns}"));
            }
            Migration::AddUnusedColumn => self.commit(&format!("ALTER TABLE balances ADD unused_{number} int DEFAULT 1")),
            Migration::ReplaceFunction => {
                self.commit(&format!("CREATE OR REPLACE FUNCTION get_rate() RETURNS int STABLE RETURN {number}"));
            }
            Migration::SwapEnumLabels => {
                for (former, next) in [("closed", "reopened"), ("reopened", "closed")] {
                    self.commit(&format!("ALTER TYPE status RENAME VALUE '{former}' TO '{next}'"));
                }
            }
            Migration::SetGeneratedExpression if !self.has_virtual_columns => {}
            Migration::SetGeneratedExpression => {
                self.commit(&format!("ALTER TABLE balances ALTER payment SET EXPRESSION AS (balance + {number})"));
            }
            Migration::Truncate => self.commit(&format!(
                "TRUNCATE balances; INSERT INTO balances (loan, spare, balance) SELECT id, -1, {number} FROM loans"
            )),
            Migration::DisableTrigger => self.commit(
                "ALTER TABLE balances DISABLE TRIGGER ALL; UPDATE balances SET balance = balance + 1; CALL bulwark.install_triggers()",
            ),
            Migration::RestoreFromTemplate => {
                self.server.run_without_connections(&["CREATE DATABASE saved TEMPLATE postgres"]);
                self.server.run_sql("UPDATE balances SET balance = balance + 1");
                self.compare_with_view("a copy of the database", false);
                self.server.run_without_connections(&["DROP DATABASE postgres", "CREATE DATABASE postgres TEMPLATE saved", "DROP DATABASE saved"]);
                self.compare_with_view("a restore of the database", false);
                self.sessions = std::array::from_fn(|_| self.server.open_session());
            }
            Migration::ReadClockByDefaultArgument => self.wait_for_start_of_loans(
                "CREATE OR REPLACE FUNCTION has_started(start timestamptz, as_of timestamptz DEFAULT now()) RETURNS bool STABLE RETURN start <= as_of;
                 UPDATE loans SET starts_at = now() + interval '3 s' WHERE id > 1",
            ),
            Migration::ReadDateInOwnTimeZone => self.wait_for_start_of_loans(&format!(
                "CREATE OR REPLACE FUNCTION get_date() RETURNS date STABLE {} RETURN current_date;
                 UPDATE loans SET first_day = get_date() + 1 WHERE id > 1",
                self.server.format_imminent_midnight()
            )),
        }
    }
}

#[test]
fn book_equals_its_view_after_random_migrations_and_writes() {
    let seed = std::env::var("BULWARK_POSTGRESQL_SEED").map_or(0, |text| text.parse().unwrap());
    let mut workload = Workload::start(seed);
    workload.write_from_each_session();
    for _ in 0..2 {
        let mut migrations = MIGRATIONS;
        migrations.shuffle(&mut workload.random);
        for migration in migrations {
            println!("seed {seed}: {migration:?}");
            workload.run_migration(migration);
            workload.write_from_each_session();
        }
    }
}

#[test]
fn new_type_of_a_key_costs_an_open_session_no_further_snapshots() {
    let server = start_logging_server();
    let (source, session) = (server.install_and_follow(FOLLOW), server.open_session());
    session.run_sql(NEW_LOAN);
    server.run_sql(&format!(
        "{DROP_VIEWS} ALTER TABLE loans ALTER id TYPE int; {}",
        define_views("(SELECT id::bigint, borrower, balance, payment FROM loans) l")
    ));
    source.assert_balance(APPLICANT, NEW_DEBT);
    let snapshot_count = count_snapshots(&server);
    session.run_sql("UPDATE loans SET balance = 1 WHERE id = 4");
    source.assert_balance(APPLICANT, 1);
    assert_eq!(count_snapshots(&server), snapshot_count);
}

#[test]
fn new_default_of_the_role_counts_although_the_connection_has_the_former() {
    let server = Server::start_followed();
    let source = server.open_source(FOLLOW);
    source.assert_balance(DEBTOR, DEBT);
    server.run_sql(&format!(
        "CREATE SCHEMA next; GRANT USAGE ON SCHEMA next TO bulwark; SET search_path = next;
         CREATE TABLE loans AS TABLE public.loans; {NEW_LOAN}; {} ALTER ROLE bulwark SET search_path = next",
        define_views("loans")
    ));
    source.assert_refused("the change log was installed for");
}
