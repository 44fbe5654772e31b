//! PostgreSQL and PgBouncer, each on a Unix socket in a temporary directory.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::{fs::chown, net::UnixStream, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Neither PostgreSQL nor PgBouncer runs as root.
const NOBODY: u32 = 65534;

/// Calls `check` until it succeeds.
#[track_caller]
pub fn wait_until<T>(mut check: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match check() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "after {WAIT_TIMEOUT:?}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    if geteuid().is_root() {
        chown(&directory, Some(NOBODY), Some(NOBODY)).unwrap();
    }
    directory
}

fn build_command(program: &str, directory: &Path) -> Command {
    let debian_directory = || {
        Some(
            fs::read_dir("/usr/lib/postgresql")
                .ok()?
                .flatten()
                .map(|entry| entry.path())
                .max()?
                .join("bin"),
        )
    };
    let selected = std::env::var_os("POSTGRESQL_BINARY_DIRECTORY").map(PathBuf::from);
    let mut paths = (selected
        .or_else(debian_directory)
        .into_iter()
        .chain(["/usr/sbin".into()]))
    .map(|directory| directory.join(program));
    let mut command = Command::new(paths.find(|path| path.exists()).unwrap_or(program.into()));
    command.current_dir(directory).env("HOME", directory);
    if geteuid().is_root() {
        command.uid(NOBODY).gid(NOBODY);
    }
    command
}

/// Returns a connection string of the role `bulwark` with one host for each of `directories`.
pub fn build_connection(directories: &[&Path]) -> String {
    let hosts = Vec::from_iter(directories.iter().map(|path| path.display().to_string()));
    format!("host={} user=bulwark dbname=postgres", hosts.join(","))
}

pub struct Server(TempDir);

impl Server {
    /// Starts a server with the superuser `owner`, and the role `bulwark`, which can read all tables.
    pub fn start_empty() -> Self {
        let server = Self(create_directory());
        let arguments =
            "--username=owner --no-sync --locale=C --encoding=UTF8 --wal-segsize=1 data";
        server.run_program("initdb", arguments.split(' ')).unwrap();
        server.configure(
            "listen_addresses = ''\nfsync = off\nshared_buffers = 16MB\nwal_keep_size = 256MB",
        );
        server.configure_socket();
        server.run_pg_ctl("start");
        server.run_sql(
            "CREATE ROLE bulwark LOGIN; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bulwark",
        );
        server
    }

    /// Starts a streaming standby of this server.
    pub fn start_standby(&self) -> Self {
        let standby = Self(create_directory());
        standby.rebuild_as_standby(self);
        standby
    }

    /// Replaces the data of this stopped server, and starts it.
    pub fn rebuild_as_standby(&self, upstream: &Self) {
        _ = fs::remove_dir_all(self.get_directory().join("data"));
        let source = format!("--dbname={}", upstream.get_owner_connection());
        self.run_program(
            "pg_basebackup",
            [&source, "-RN", "--checkpoint=fast", "--pgdata=data"],
        )
        .unwrap();
        self.configure_socket();
        self.run_pg_ctl("start");
    }

    fn configure_socket(&self) {
        self.configure(&format!(
            "port = 5432\nunix_socket_directories = '{}'",
            self.get_directory().display()
        ));
    }

    /// Appends `lines` to `postgresql.conf`.
    pub fn configure(&self, lines: &str) {
        let file = fs::File::options()
            .append(true)
            .open(self.get_directory().join("data/postgresql.conf"));
        writeln!(file.unwrap(), "{lines}").unwrap();
    }

    pub fn get_directory(&self) -> &Path {
        self.0.path()
    }

    pub fn get_connection(&self) -> String {
        build_connection(&[self.get_directory()])
    }

    pub fn get_owner_connection(&self) -> String {
        self.get_connection() + " port=5432 user=owner"
    }

    /// Returns the standard output, or after a failure the standard error.
    pub fn run_program<'a>(
        &self,
        program: &str,
        arguments: impl IntoIterator<Item = &'a str>,
    ) -> Result<String, String> {
        let output = build_command(program, self.get_directory())
            .args(arguments)
            .output();
        let output = output.map_err(|error| format!("cannot run {program}: {error}"))?;
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).trim().into()),
            false => Err(String::from_utf8_lossy(&output.stderr).into()),
        }
    }

    #[track_caller]
    pub fn run_pg_ctl(&self, action: &str) {
        let result = self.run_program(
            "pg_ctl",
            ["--pgdata=data", "--log=server.log"]
                .into_iter()
                .chain(action.split(' ')),
        );
        assert!(result.is_ok(), "{result:?}\n{}", self.read_log());
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.get_directory().join("server.log")).unwrap_or_default()
    }

    pub fn try_sql(&self, statements: &str) -> Result<String, String> {
        self.run_program("psql", ["-XqAtc", statements, &self.get_owner_connection()])
    }

    /// Runs `statements` as the superuser, in one transaction unless they have their own.
    #[track_caller]
    pub fn run_sql(&self, statements: &str) -> String {
        match self.try_sql(statements) {
            Ok(output) => output,
            Err(error) => panic!("{error}"),
        }
    }

    #[track_caller]
    pub fn wait_until_true(&self, query: &str) {
        wait_until(|| {
            (self.try_sql(query)? == "t")
                .then_some(())
                .ok_or(query.into())
        });
    }

    /// Returns the `SET` clause of a time zone whose day ends in 3 seconds.
    pub fn format_imminent_midnight(&self) -> String {
        // Only the offset of daylight saving time can have seconds.
        self.run_sql(
            "SELECT format('SET TimeZone = ''STD0DST-%s,J1/0:00:01,J365/%s''', shift, shift + '23:59:59')
             FROM make_interval(secs => 86400 - (extract(epoch FROM now())::bigint + 3) % 86400) AS shift",
        )
    }

    /// Waits until a backend of the role `bulwark` waits for a lock.
    pub fn wait_for_blocked_agent(&self) {
        self.wait_until_true("SELECT bool_or(usename = 'bulwark' AND wait_event_type = 'Lock') FROM pg_stat_activity");
    }

    /// Runs `statements`, which print nothing, in a transaction that stays open.
    pub fn begin_transaction(&self, statements: &str) -> OpenTransaction {
        let mut command = build_command("psql", self.get_directory());
        command.args(["-XqAt", "-vON_ERROR_STOP=1", &self.get_owner_connection()]);
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        writeln!(
            child.stdin.as_ref().unwrap(),
            "BEGIN; {statements}; SELECT 'started';"
        )
        .unwrap();
        let line = BufReader::new(child.stdout.as_mut().unwrap())
            .lines()
            .next();
        assert_eq!(line.unwrap().unwrap(), "started");
        OpenTransaction(child)
    }

    /// Returns the process IDs of the backends of the role `bulwark`.
    pub fn list_agent_backends(&self) -> Vec<Pid> {
        self.run_sql("SELECT pid FROM pg_stat_activity WHERE usename = 'bulwark'")
            .lines()
            .map(parse_pid)
            .collect()
    }

    /// Stops the postmaster and the agent's backends with SIGSTOP.
    pub fn pause(&self) -> PausedProcesses {
        let text = fs::read_to_string(self.get_directory().join("data/postmaster.pid")).unwrap();
        PausedProcesses::new(
            [
                self.list_agent_backends(),
                vec![parse_pid(text.lines().next().unwrap())],
            ]
            .concat(),
        )
    }

    /// Kills one process, after which the postmaster keeps running and recovers from the WAL.
    pub fn crash_child_process(&self) {
        let query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'";
        let pid = wait_until(|| {
            Some(self.run_sql(query))
                .filter(|pid| !pid.is_empty())
                .ok_or("no WAL writer".into())
        });
        kill_process(parse_pid(&pid), Signal::KILL).unwrap();
        self.wait_until_true(&format!("SELECT ({query}) <> {pid}"));
    }

    /// Closes and rejects, or accepts again, the connections of the role `bulwark`.
    pub fn set_agent_access(&self, is_allowed: bool) {
        let method = if is_allowed { "trust" } else { "reject" };
        let rules = format!(
            "local all bulwark {method}\nlocal all all trust\nlocal replication all trust\n"
        );
        fs::write(self.get_directory().join("data/pg_hba.conf"), rules).unwrap();
        self.run_pg_ctl("reload");
        if !is_allowed {
            self.wait_until_true("SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE usename = 'bulwark'");
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.run_program("pg_ctl", ["--pgdata=data", "--mode=immediate", "stop"]);
    }
}

pub fn parse_pid(text: &str) -> Pid {
    Pid::from_raw(text.parse().unwrap()).unwrap()
}

pub struct OpenTransaction(Child);

impl OpenTransaction {
    pub fn commit(mut self) {
        writeln!(self.0.stdin.as_ref().unwrap(), "COMMIT;").unwrap();
        assert!(self.0.wait().unwrap().success());
    }
}

/// Dropping it resumes them.
pub struct PausedProcesses(Vec<Pid>);

impl PausedProcesses {
    /// A backend may have ended since it was listed.
    pub fn new(mut pids: Vec<Pid>) -> Self {
        pids.retain(|&pid| kill_process(pid, Signal::STOP).is_ok());
        Self(pids)
    }
}

impl Drop for PausedProcesses {
    fn drop(&mut self) {
        self.0
            .iter()
            .for_each(|&pid| _ = kill_process(pid, Signal::CONT));
    }
}

/// PgBouncer in transaction mode.
pub struct Pooler {
    process: Child,
    directory: TempDir,
}

impl Pooler {
    pub fn start(server: &Server) -> Self {
        let directory = create_directory();
        let (path, upstream) = (directory.path(), server.get_directory().display());
        let config = format!(
            "[databases]\npostgres = host={upstream}\n[pgbouncer]\nlisten_port = 5432\nunix_socket_dir = {}\n\
             logfile = pgbouncer.log\npool_mode = transaction\ndefault_pool_size = 4\nserver_round_robin = 1\n\
             auth_type = trust\nauth_file = users.txt\nserver_login_retry = 1\n",
            path.display()
        );
        fs::write(path.join("pgbouncer.ini"), config).unwrap();
        fs::write(path.join("users.txt"), "\"bulwark\" \"\"\n").unwrap();
        let process = build_command("pgbouncer", path)
            .args(["--quiet", "pgbouncer.ini"])
            .spawn()
            .unwrap();
        wait_until(|| {
            UnixStream::connect(path.join(".s.PGSQL.5432")).map_err(|error| error.to_string())
        });
        Self { process, directory }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for Pooler {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
