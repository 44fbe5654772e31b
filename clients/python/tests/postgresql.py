"""Real PostgreSQL servers and PgBouncer on loopback, and an agent that reads from them."""

import os
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
import tomli_w
from certificates import write_certificate
from support import Cluster, run_check, submit_check, wait_until

from bulwark_client import ApiError

PASSWORD = "test-password"
COLUMNS = "balance balance_cents, 0 variable_rate_balance_cents, payment monthly_payment_cents"
QUERY = f"SELECT {COLUMNS} FROM loans WHERE borrower = $1;\n"
# 43% of the income is 279,500 cents, of which the new loan takes 48,000.
SCHEMA = f"""
    CREATE ROLE bulwark LOGIN PASSWORD '{PASSWORD}';
    ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO bulwark;
    CREATE TABLE loans (borrower varchar(200), balance bigint, payment numeric);
    INSERT INTO loans VALUES ('indebted', 40000000, 300000), ('probe', 5000000, 60000),
        ('at-limit', 5, 200000), ('at-limit', 5, 31500),
        ('above''limit', 5, 200000), ('above''limit', 5, 31501);
"""
HEARTBEAT = "pg_logical_emit_message(true, 'heartbeat', '')"
PROBE = {
    "borrower_id": "probe",
    "min_balance_cents": 4_000_000,
    "min_monthly_payment_cents": 50_000,
}
ANY_ID_FORMAT = {"pattern": ".+", "case": "lower"}
# Neither PostgreSQL nor PgBouncer runs as root.
USER = "nobody" if os.geteuid() == 0 else None


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port: int = listener.getsockname()[1]
        return port


def find_program(name: str) -> str:
    paths = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    return str(paths[-1]) if paths else shutil.which(name) or f"/usr/sbin/{name}"


def grant_access(path: Path) -> None:
    path.chmod(0o700)
    if USER:
        shutil.chown(path, USER)


class Server:
    """Accepts TCP connections with TLS and a password, or with TLS and a client certificate."""

    certificate_file: Path
    key_file: Path

    def __init__(self, directory: Path, primary: "Server | None") -> None:
        self.directory = directory
        self.port = find_free_port()
        grant_access(directory)
        if primary:
            self.certificate_file = primary.certificate_file
            self.key_file = primary.key_file
            source = f"--dbname={primary.get_owner_connection()}"
            self.run_program("pg_basebackup", source, "-RN", "--checkpoint=fast", "--pgdata=data")
        else:
            self.certificate_file, self.key_file = write_certificate(directory, "server")
            grant_access(self.key_file)
            self.run_program("initdb", "--username=owner", "--no-sync", "data")
        (directory / "data/pg_hba.conf").write_text(
            "local all all trust\nlocal replication all trust\n"
            "hostssl all certified 127.0.0.1/32 cert\nhostssl all all 127.0.0.1/32 scram-sha-256\n"
        )
        with open(directory / "data/postgresql.conf", "a") as file:
            file.write(
                f"listen_addresses='127.0.0.1'\nport={self.port}\nfsync=off\nlog_connections=on\n"
                f"unix_socket_directories='{directory}'\nssl=on\n"
                f"ssl_cert_file='{self.certificate_file}'\nssl_key_file='{self.key_file}'\n"
            )

    def run_program(self, name: str, *arguments: str) -> str:
        command = [find_program(name), *arguments]
        environment = os.environ | {"HOME": str(self.directory)}
        output = subprocess.check_output(command, cwd=self.directory, env=environment, user=USER)
        return output.decode().strip()

    def run_pg_ctl(self, action: str) -> None:
        self.run_program("pg_ctl", "--pgdata=data", "--log=server.log", action)

    def get_owner_connection(self) -> str:
        return f"host={self.directory} port={self.port} user=owner dbname=postgres"

    def run_sql(self, statements: str) -> str:
        return self.run_program("psql", "-XqAtc", statements, self.get_owner_connection())

    def count_backends(self, condition: str = "true") -> int:
        query = f"SELECT count(*) FROM pg_stat_activity WHERE usename = 'bulwark' AND {condition}"
        return int(self.run_sql(query))

    @contextmanager
    def hold_transaction(self, statements: str) -> Iterator[None]:
        """Runs `statements` in a transaction that commits at the end."""
        command = [find_program("psql"), "-XqAt", "-vON_ERROR_STOP=1", self.get_owner_connection()]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
            assert process.stdin and process.stdout
            print(f"BEGIN; {statements}; SELECT 'started';", file=process.stdin, flush=True)
            assert process.stdout.readline() == "started\n"
            yield
            process.communicate("COMMIT;")

    @contextmanager
    def repeat_transaction(self, statements: str) -> Iterator[None]:
        """Commits the PL/pgSQL `statements` every 0.1 s."""
        loop = f"DO $$ BEGIN LOOP {statements}; COMMIT; PERFORM pg_sleep(0.1); END LOOP; END $$"
        command = [find_program("psql"), "-Xqc", loop, self.get_owner_connection()]
        with subprocess.Popen(command) as process:
            try:
                yield
                assert process.poll() is None, f"{statements} failed"
            finally:
                process.send_signal(signal.SIGINT)

    @contextmanager
    def stop_temporarily(self) -> Iterator[None]:
        self.run_pg_ctl("stop")
        try:
            yield
        finally:
            self.run_pg_ctl("start")

    @contextmanager
    def reject_agents(self) -> Iterator[None]:
        """Closes and rejects the agents' connections, while the server keeps running."""
        rules_file = self.directory / "data/pg_hba.conf"
        rules = rules_file.read_text()
        rules_file.write_text(f"host all all all reject\n{rules}")
        self.run_pg_ctl("reload")
        terminate = (
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'bulwark'"
        )
        wait_until(lambda: not self.run_sql(terminate), "no agent is connected")
        yield
        rules_file.write_text(rules)
        self.run_pg_ctl("reload")

    def build_connection(self, *ports: int, options: str = "") -> str:
        """Returns a connection string with one host for each of `ports`, by default this server."""
        ports = ports or (self.port,)
        return (
            f"host={','.join('127.0.0.1' for _ in ports)} port={','.join(map(str, ports))} "
            f"user=bulwark password={PASSWORD} dbname=postgres "
            f"sslmode=verify-full sslrootcert={self.certificate_file} {options}"
        )


@contextmanager
def start_server(primary: Server | None = None) -> Iterator[Server]:
    """Starts a server with `SCHEMA`, or a streaming standby of `primary` with a recent commit."""
    with tempfile.TemporaryDirectory() as directory:
        server = Server(Path(directory), primary)
        server.run_pg_ctl("start")
        try:
            if not primary:
                server.run_sql(SCHEMA)
            elif primary.run_sql(f"SELECT {HEARTBEAT} WHERE NOT pg_is_in_recovery()"):
                query = "SELECT pg_last_xact_replay_timestamp()"
                wait_until(lambda: server.run_sql(query), "the standby has replayed a commit")
            yield server
        finally:
            server.run_pg_ctl("stop")


@contextmanager
def start_pgbouncer(server: Server, pool_size: int) -> Iterator[int]:
    """Starts PgBouncer in transaction mode, and returns its port."""
    port = find_free_port()
    (server.directory / "users.txt").write_text(f'"bulwark" "{PASSWORD}"\n')
    (server.directory / "pgbouncer.ini").write_text(
        f"[databases]\npostgres = host={server.directory} port={server.port}\n[pgbouncer]\n"
        f"listen_addr=127.0.0.1\nlisten_port={port}\nunix_socket_dir=\nlogfile=pgbouncer.log\n"
        f"pool_mode=transaction\ndefault_pool_size={pool_size}\nserver_round_robin=1\n"
        "auth_type=scram-sha-256\nauth_file=users.txt\nserver_login_retry=1\n"
        "client_tls_sslmode=require\n"
        f"client_tls_cert_file={server.certificate_file}\nclient_tls_key_file={server.key_file}\n"
    )

    def is_listening() -> bool:
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", port)) == 0

    command = [find_program("pgbouncer"), "--quiet", "pgbouncer.ini"]
    with subprocess.Popen(command, cwd=server.directory, user=USER) as process:
        try:
            wait_until(is_listening, "PgBouncer listens")
            yield port
        finally:
            process.terminate()


def build_query(table: str, condition: str = "borrower = $1", columns: str = COLUMNS) -> str:
    return f"SELECT {columns} FROM {table} WHERE {condition}"


def create_foreign_table(server: Server, table: str) -> str:
    """Creates a foreign table that reads `table` as the role `bulwark`, and returns its name."""
    server.run_sql(f"""
        CREATE EXTENSION IF NOT EXISTS postgres_fdw;
        CREATE SERVER IF NOT EXISTS loopback FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '{server.directory}', port '{server.port}', dbname 'postgres');
        CREATE USER MAPPING IF NOT EXISTS FOR bulwark SERVER loopback
            OPTIONS (user 'bulwark', password_required 'false');
        CREATE FOREIGN TABLE foreign_{table} (borrower text, balance bigint, payment numeric)
            SERVER loopback OPTIONS (table_name '{table}')
    """)
    return f"foreign_{table}"


def build_positions(
    connection: str, query: str = QUERY, probe_id: str = "probe", **settings: Any
) -> dict[str, Any]:
    return {
        "source": "postgresql",
        "connection": connection,
        "query": query,
        "amount_unit": "cents",
        "probes": [PROBE | {"borrower_id": probe_id}],
    } | settings


def write_settings(directory: Path, id_format: dict[str, Any]) -> Path:
    settings = {"borrower_id_format": id_format, "require_consortium_wide": False}
    path = directory / "settings.toml"
    path.write_text(tomli_w.dumps({"settings": settings}))
    return path


def run_bulwark(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [os.environ["BULWARK_BINARY"], *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


class Source:
    """A contributor whose positions are in PostgreSQL, and a bank that asks it."""

    def __init__(self, cluster: Cluster) -> None:
        self.directory = cluster.manifest_file.parent
        self.submitter, self.contributor = cluster.banks[0], cluster.banks[5]
        self.other_submitter = cluster.banks[2]

    def install_format(self, id_format: dict[str, Any]) -> None:
        authority, plan = self.directory / "authority", write_settings(self.directory, id_format)
        directories = [path.parent for path in self.directory.glob("*/node.toml")]
        for result in [
            run_bulwark("authority", "configure", "--directory", authority, "--plan", plan),
            run_bulwark("install", "--bundle", authority / "public", *directories),
        ]:
            assert result.returncode == 0, result.stderr
        # Unlike a reload, a restart shows when the format applies.
        self.submitter.restart_agent()

    @contextmanager
    def declare_format(self, **id_format: Any) -> Iterator[None]:
        self.install_format(id_format)
        try:
            yield
        finally:
            self.install_format(ANY_ID_FORMAT)

    @contextmanager
    def start_agent(self, connection: str, query: str = QUERY, **settings: Any) -> Iterator[None]:
        positions = build_positions(connection, query, **settings)
        budget = {"max_query_count": 100_000, "reserved_query_count": 0}
        with self.contributor.stop_with_settings(positions=positions, query_budget=budget):
            self.contributor.start_agent()
            yield

    def get_outcome(self, borrower_id: str = "indebted") -> str | None:
        """Returns `approved`, `declined`, `refused`, or the error of a failed job."""
        try:
            job = run_check(self.submitter.client, self.contributor.id, borrower_id=borrower_id)
        except ApiError as error:
            assert (error.status, error.bank) == (424, self.contributor.id)
            return "refused"
        if job.verdict:
            return "approved" if job.verdict.approved else "declined"
        return job.error

    def get_readiness(self) -> str:
        return httpx.get(f"{self.contributor.process['admin_url']}/readyz", trust_env=False).text

    def wait_until_ready(self) -> None:
        wait_until(lambda: self.contributor.get_readiness_status() == 200, "the source is ready")

    def assert_working(self) -> None:
        self.wait_until_ready()
        assert (self.get_outcome(), self.get_outcome("unknown")) == ("declined", "approved")

    def assert_unavailable(self, cause: str) -> None:
        """Asserts that readiness has `cause`, and that customers and others are refused alike."""
        wait_until(lambda: cause in self.get_readiness(), f"readiness has {cause!r}")
        assert self.contributor.get_readiness_status() == 503
        for borrower_id in ["indebted", "unknown"]:
            with pytest.raises(ApiError, match="position source is unavailable") as raised:
                submit_check(self.submitter.client, self.contributor.id, borrower_id=borrower_id)
            assert (raised.value.status, raised.value.bank) == (424, self.contributor.id)
