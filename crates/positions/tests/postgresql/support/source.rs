//! A small book, and a blocking interface to a source that reads it.

use std::sync::Arc;

use bulwark_node::agent_config::PostgresqlConfig;
use bulwark_positions::{FundedLoan, Lookup, LookupRequest, PostgresqlCommands, PostgresqlSource};
use bulwark_types::{
    borrower_id::{BorrowerId, IdSchemes},
    testing::generate_topology,
    topology::Topology,
};
use tempfile::TempDir;
use tokio::{runtime::Runtime, sync::watch};

use super::{Server, wait_until};

/// Owes [`DEBT`] in the loans 1 and 2.
pub const DEBTOR: &str = "020000002";
pub const DEBT: u64 = 800;
/// Owes 500 in the loan 3.
pub const CUSTOMER: &str = "200000001";
/// Has no loan until [`NEW_LOAN`].
pub const APPLICANT: &str = "300000003";
pub const NEW_LOAN: &str = "INSERT INTO loans VALUES (4, '300000003', 700, 7)";
pub const NEW_DEBT: u64 = 700;
pub const USE_STORED_TOTALS: &str =
    "DROP VIEW bulwark_control; CREATE VIEW bulwark_control AS TABLE totals;";
pub const FOLLOW: &str = "mode = 'follow'\n";
pub const SNAPSHOTS: &str =
    "mode = 'snapshots'\nmax_age_seconds = 3600\nsnapshot_interval_seconds = 1\n";

/// Returns the SQL that defines `bulwark_loans`. `rows` has the columns of the table `loans`.
pub fn define_view(rows: &str) -> String {
    replace_view("bulwark_loans", "borrower AS borrower_id", rows)
}

fn replace_view(name: &str, columns: &str, rows: &str) -> String {
    format!(
        "DROP VIEW IF EXISTS {name}; CREATE VIEW {name} AS SELECT id AS loan_id, {columns}, \
         balance AS balance_cents, 0 AS variable_rate_balance_cents, payment AS monthly_payment_cents FROM {rows};"
    )
}

pub fn format_totals(rows: &str) -> String {
    format!(
        "SELECT now() AS as_of, count(*) AS row_count, sum(balance)::numeric AS balance_cents, \
         0 AS variable_rate_balance_cents, sum(payment)::numeric AS monthly_payment_cents FROM {rows}"
    )
}

/// Returns the SQL that makes `bulwark_control` list the amounts of each of `rows`.
pub fn derive_control(rows: &str) -> String {
    replace_view("bulwark_control", "now() AS as_of, 1 AS row_count", rows)
}

/// Returns the SQL that defines both views.
pub fn define_views(rows: &str) -> String {
    define_view(rows) + &derive_control(rows)
}

/// Returns a server that logs each statement, for [`count_snapshots`].
pub fn start_logging_server() -> Server {
    let server = Server::start();
    server.run_sql("ALTER ROLE bulwark SET log_statement = 'all'");
    server
}

pub fn count_snapshots(server: &Server) -> usize {
    server.read_log().matches("SAVEPOINT catalog").count()
}

/// Returns the SQL that stores the current totals of `rows` in the table `totals`.
pub fn store_totals(rows: &str) -> String {
    format!(
        "DELETE FROM totals; INSERT INTO totals {};",
        format_totals(rows)
    )
}

/// Returns the SQL that also makes `bulwark_control` read that table.
pub fn store_control(rows: &str) -> String {
    store_totals(rows) + USE_STORED_TOTALS
}

impl Server {
    /// Starts a server with the table `loans`, both views and no change log.
    pub fn start() -> Self {
        let server = Self::start_empty();
        server.reset_book();
        server
    }

    /// Starts a server with a change log for [`FOLLOW`].
    pub fn start_followed() -> Self {
        let server = Self::start();
        server.install_change_log(FOLLOW).unwrap();
        server
    }

    pub fn reset_book(&self) {
        self.run_sql(&format!(
            "DROP SCHEMA IF EXISTS public, bulwark CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC;
             CREATE TABLE loans (id bigint PRIMARY KEY, borrower text, balance bigint, payment numeric);
             INSERT INTO loans VALUES (1, '{DEBTOR}', 400, 4), (2, '{DEBTOR}', 400, 4), (3, '{CUSTOMER}', 500, 5);
             CREATE TABLE totals AS {}; {} {}",
            format_totals("loans"),
            define_view("loans"),
            derive_control("loans")
        ));
    }

    pub fn build_commands(&self, settings: &str) -> Result<PostgresqlCommands, String> {
        let config = parse_config(&self.get_connection(), settings)?;
        PostgresqlCommands::new(&config, self.get_directory(), self.get_directory())
            .map_err(|error| error.to_string())
    }

    /// Runs the SQL that `book print-sql` prints for `settings`.
    pub fn install_change_log(&self, settings: &str) -> Result<(), String> {
        let script =
            build_runtime().block_on(self.build_commands(settings)?.build_install_script());
        // The script can exceed the length of an argument.
        let path = self.get_directory().join("bulwark.sql");
        std::fs::write(path, script.map_err(|error| error.to_string())?).unwrap();
        let connection = self.get_owner_connection();
        (self.run_program(
            "psql",
            [
                "-Xq",
                "--set=ON_ERROR_STOP=1",
                "--file=bulwark.sql",
                &connection,
            ],
        ))
        .map(drop)
    }

    pub fn check_database(&self, settings: &str) -> Result<String, String> {
        let (commands, topology) = (self.build_commands(settings)?, build_topology(&["9{9}"]));
        (build_runtime().block_on(commands.check_database(&topology)))
            .map_err(|error| error.to_string())
    }

    /// Runs `statements` while no connection to the database of the loans is open.
    pub fn run_without_connections(&self, statements: &[&str]) {
        self.set_agent_access(false);
        let connection = self.get_owner_connection() + " dbname=template1";
        let disconnect = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'postgres'";
        for statement in [disconnect].iter().chain(statements) {
            self.run_program("psql", ["-Xc", statement, &connection])
                .unwrap();
        }
        self.set_agent_access(true);
    }

    pub fn open_source(&self, settings: &str) -> Source {
        Source::open(&self.get_connection(), settings)
    }

    #[track_caller]
    pub fn install_and_follow(&self, settings: &str) -> Source {
        self.install_change_log(settings).unwrap();
        self.open_source(settings)
    }
}

pub fn parse_config(connection: &str, settings: &str) -> Result<PostgresqlConfig, String> {
    let means = if settings.contains("expected_mean_cents") {
        ""
    } else {
        "expected_mean_cents = {}\n"
    };
    toml::from_str(&format!("connection = {connection:?}\n{means}{settings}"))
        .map_err(|error| error.to_string())
}

pub fn build_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()
        .unwrap()
}

pub fn build_topology(templates: &[&str]) -> Arc<Topology> {
    let mut topology = generate_topology(5, 1, &mut rand::rng()).0;
    topology.settings.borrower_id_schemes = IdSchemes::from_templates(templates).unwrap();
    topology.into()
}

pub struct Source {
    pub inner: Arc<PostgresqlSource>,
    pub runtime: Runtime,
    pub topology: watch::Sender<Arc<Topology>>,
    pub data_directory: TempDir,
}

impl Source {
    pub fn open(connection: &str, settings: &str) -> Self {
        Self::open_in(tempfile::tempdir().unwrap(), connection, settings)
    }

    fn open_in(data_directory: TempDir, connection: &str, settings: &str) -> Self {
        let (runtime, topology) = (
            build_runtime(),
            watch::Sender::new(build_topology(&["9{9}", "999-99-9999"])),
        );
        let (config, path) = (
            parse_config(connection, settings).unwrap(),
            data_directory.path(),
        );
        let inner = runtime
            .block_on(async { PostgresqlSource::start(&config, path, path, topology.subscribe()) });
        Self {
            inner: inner.unwrap().into(),
            runtime,
            topology,
            data_directory,
        }
    }

    /// Keeps only the data directory.
    pub fn restart(self, connection: &str, settings: &str) -> Self {
        drop((self.inner, self.runtime));
        Self::open_in(self.data_directory, connection, settings)
    }

    pub fn parse_id(&self, text: &str) -> BorrowerId {
        self.topology
            .borrow()
            .settings
            .get_id_schemes()
            .unwrap()
            .parse_request(text)
            .unwrap()
    }

    pub fn look_up(&self, borrower_id: &str) -> Result<Lookup, String> {
        self.read_book(&[borrower_id], &[])
    }

    /// Looks up one check with the applicants `borrower_ids`.
    pub fn read_book(
        &self,
        borrower_ids: &[&str],
        funded_loans: &[FundedLoan],
    ) -> Result<Lookup, String> {
        let ids = Vec::from_iter(borrower_ids.iter().map(|id| self.parse_id(id)));
        let request = LookupRequest {
            applicants: &[&Vec::from_iter(&ids)],
            funded_loans,
        };
        (self.runtime.block_on(self.inner.read_book(request))).map_err(|error| error.to_string())
    }

    pub fn read_balance(&self, borrower_id: &str) -> Result<u64, String> {
        Ok(self.look_up(borrower_id)?.positions[0].get_amounts()[0])
    }

    /// Asserts that the first answer is `expected`. Errors may precede it, and no other balance.
    #[track_caller]
    pub fn assert_balance(&self, borrower_id: &str, expected: u64) {
        assert_eq!(
            wait_until(|| self.read_balance(borrower_id)),
            expected,
            "{borrower_id}"
        );
    }

    #[track_caller]
    pub fn wait_for_balance(&self, borrower_id: &str, expected: u64) {
        wait_until(|| match self.read_balance(borrower_id)? {
            balance if balance == expected => Ok(()),
            balance => Err(format!("the balance is {balance}, expected {expected}")),
        });
    }

    /// Asserts that no lookup is answered until the error has `cause`, for customers and others alike.
    #[track_caller]
    pub fn assert_refused(&self, cause: &str) -> String {
        wait_until(|| {
            let [_, error] = [DEBTOR, APPLICANT].map(|id| self.read_balance(id).expect_err(cause));
            if error.contains(cause) {
                Ok(error)
            } else {
                Err(format!("{error}; expected {cause}"))
            }
        })
    }

    #[track_caller]
    pub fn wait_until_refused(&self, cause: &str) {
        wait_until(|| match self.read_balance(DEBTOR) {
            Err(error) if error.contains(cause) => Ok(()),
            result => Err(format!("{result:?}; expected {cause}")),
        });
    }

    pub fn delete_file(&self, name: &str) {
        std::fs::remove_file(self.data_directory.path().join(name)).unwrap();
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{text}; expected {expected}");
}
