"""Real PostgreSQL servers and PgBouncer on loopback, and an agent that reads from them."""

import os
import shutil
import socket
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
from certificates import write_certificate
from support import PROJECT_DIRECTORY, Cluster, run_check, submit_check, wait_until

from bulwark_client import ApiError

PASSWORD = "test-password"
DEBTOR, UNKNOWN = "020000002", "300000003"
# 43% of the income is 279,500 cents, of which the new loan takes 48,000.
SCHEMA = f"""
    CREATE ROLE bulwark LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE lender; GRANT ALL ON DATABASE postgres TO lender;
    GRANT ALL ON SCHEMA public TO lender; SET ROLE lender;
    CREATE TABLE loans (
        borrower text, balance numeric, payment numeric, is_variable bool, id serial PRIMARY KEY);
    INSERT INTO loans VALUES ('{DEBTOR}', 400000, 3000);
"""
SETTINGS = """
    [settings]
    require_consortium_wide = false
    borrower_id_schemes.id.templates = ["9{9}"]
"""
# Neither PostgreSQL nor PgBouncer runs as root.
USER = "nobody" if os.geteuid() == 0 else None


def read_manual_example(language: str) -> str:
    """Returns the first block of `language` in the manual."""
    text = (PROJECT_DIRECTORY / "../../docs/banks/postgresql.md").read_text()
    return text.split(f"```{language}\n")[1].split("```")[0]


@contextmanager
def reserve_port() -> Iterator[int]:
    """Yields a port that a server can bind, and that the kernel assigns to no other socket."""
    with socket.socket() as guard:
        guard.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        guard.bind(("127.0.0.1", 0))
        yield guard.getsockname()[1]


def find_program(name: str) -> str:
    paths = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    if directory := os.environ.get("POSTGRESQL_BINARY_DIRECTORY"):
        paths = list(Path(directory).glob(name))
    return str(paths[-1]) if paths else shutil.which(name) or f"/usr/sbin/{name}"


def grant_access(path: Path) -> None:
    path.chmod(0o700)
    if USER:
        shutil.chown(path, USER)


class Server:
    """Accepts TCP connections with TLS and a password."""

    certificate_file: Path
    key_file: Path

    def __init__(self, directory: Path, port: int, primary: "Server | None") -> None:
        self.directory = directory
        self.port = port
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
            "hostssl all all 127.0.0.1/32 scram-sha-256\n"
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

    def run_pg_ctl(self, *arguments: str) -> None:
        self.run_program("pg_ctl", "--pgdata=data", "--log=server.log", *arguments)

    def get_owner_connection(self) -> str:
        return f"host={self.directory} port={self.port} user=owner dbname=postgres"

    def run_sql(self, statements: str) -> str:
        return self.run_program("psql", "-XqAtc", statements, self.get_owner_connection())

    def build_connection(self, *ports: int) -> str:
        """Returns a connection string with one host for each of `ports`, by default this server."""
        ports = ports or (self.port,)
        return (
            f"host={','.join('127.0.0.1' for _ in ports)} port={','.join(map(str, ports))} "
            f"user=bulwark password={PASSWORD} dbname=postgres "
            f"sslmode=verify-full sslrootcert={self.certificate_file}"
        )


@contextmanager
def start_server(primary: Server | None = None) -> Iterator[Server]:
    """Starts a server with `SCHEMA` and the manual's views, or a streaming standby of `primary`."""
    with tempfile.TemporaryDirectory() as directory, reserve_port() as port:
        server = Server(Path(directory), port, primary)
        server.run_pg_ctl("start")
        try:
            if not primary:
                server.run_sql(SCHEMA + read_manual_example("sql"))
            yield server
        finally:
            server.run_pg_ctl("stop")


def write_pgbouncer_config(server: Server, port: int, pool_size: int) -> None:
    (server.directory / "users.txt").write_text(f'"bulwark" "{PASSWORD}"\n')
    (server.directory / "pgbouncer.ini").write_text(
        f"[databases]\npostgres = host={server.directory} port={server.port}\n[pgbouncer]\n"
        f"listen_addr=127.0.0.1\nlisten_port={port}\nunix_socket_dir=\nlogfile=pgbouncer.log\n"
        f"pool_mode=transaction\ndefault_pool_size={pool_size}\nserver_round_robin=1\n"
        "auth_type=scram-sha-256\nauth_file=users.txt\nserver_login_retry=1\n"
        "client_tls_sslmode=require\n"
        f"client_tls_cert_file={server.certificate_file}\nclient_tls_key_file={server.key_file}\n"
    )


@contextmanager
def start_pgbouncer(server: Server, pool_size: int) -> Iterator[int]:
    """Starts PgBouncer in transaction mode, and returns its port."""

    def is_listening() -> bool:
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", port)) == 0

    command = [find_program("pgbouncer"), "--quiet", "pgbouncer.ini"]
    with reserve_port() as port:
        write_pgbouncer_config(server, port, pool_size)
        with subprocess.Popen(command, cwd=server.directory, user=USER) as process:
            try:
                wait_until(is_listening, "PgBouncer listens")
                yield port
            finally:
                process.terminate()


def build_positions(connection: str, **settings: Any) -> dict[str, Any]:
    positions: dict[str, Any] = tomllib.loads(read_manual_example("toml"))["agent"]["positions"]
    return positions | {"connection": connection} | settings


def run_bulwark(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [os.environ["BULWARK_BINARY"], *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


class Source:
    """A contributor whose positions are in PostgreSQL, and a bank that asks it."""

    def __init__(self, cluster: Cluster) -> None:
        self.submitter, self.contributor = cluster.banks[0], cluster.banks[5]

    def run_book_command(self, name: str) -> subprocess.CompletedProcess[str]:
        return run_bulwark("book", name, "--config", self.contributor.process["config_file"])

    def install_change_log(self, server: Server) -> None:
        """Runs the printed SQL as the tables' owner, which is no superuser."""
        result = self.run_book_command("print-sql")
        assert result.returncode == 0, result.stderr
        server.run_sql(f"SET ROLE lender; {result.stdout}")

    @contextmanager
    def start_agent(
        self, connection: str, max_query_count: int = 100_000, **settings: Any
    ) -> Iterator[None]:
        positions = build_positions(connection, **settings)
        budget = {"max_query_count": max_query_count, "reserved_query_count": 0}
        with self.contributor.stop_with_settings(positions=positions, query_budget=budget):
            self.contributor.start_agent()
            yield

    def get_outcome(self, borrower_id: str = DEBTOR) -> str | None:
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
        assert (self.get_outcome(), self.get_outcome(UNKNOWN)) == ("declined", "approved")

    def assert_unavailable(self, cause: str) -> None:
        """Asserts that readiness has `cause`, and that customers and others are refused alike."""
        wait_until(lambda: cause in self.get_readiness(), f"readiness has {cause!r}")
        assert self.contributor.get_readiness_status() == 503
        for borrower_id in [DEBTOR, UNKNOWN]:
            with pytest.raises(ApiError, match="position source is unavailable") as raised:
                submit_check(self.submitter.client, self.contributor.id, borrower_id=borrower_id)
            assert (raised.value.status, raised.value.bank) == (424, self.contributor.id)
