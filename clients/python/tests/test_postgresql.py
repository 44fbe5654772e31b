"""Positions from a real PostgreSQL server, which these tests start."""

import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from certificates import write_certificate
from support import Bank, Cluster, run_check
from test_contributions import assert_refused

QUERY = """
    SELECT balance AS balance_cents, 0 AS variable_rate_balance_cents, payment monthly_payment_cents
    FROM loans WHERE borrower = $1;
"""
SCHEMA = """
    CREATE TABLE loans (borrower varchar(200), balance bigint, payment numeric);
    INSERT INTO loans VALUES
        ('at-limit', 5, 200000), ('at-limit', 5, 31500),
        ('above''limit', 5, 200000), ('above''limit', 5, 31501),
        ('null', NULL, 1), ('fraction', 1, 2315.01), ('negative', -1, 0);
"""
PASSWORD = "test-password"
UNAVAILABLE = "position source is unavailable"


class Server:
    """Accepts TCP connections with TLS and a password only."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # PostgreSQL does not run as root.
        self.user = "nobody" if os.geteuid() == 0 else None
        self.certificate_file, key_file = write_certificate(directory, "server")
        key_file.chmod(0o600)
        if self.user:
            shutil.chown(directory, self.user)
            shutil.chown(key_file, self.user)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.run_program("initdb", "--username=bank", "--no-sync", "data")
        (directory / "data/pg_hba.conf").write_text(
            "local all all trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n"
        )
        (directory / "data/postgresql.auto.conf").write_text(
            f"listen_addresses='127.0.0.1'\nport={self.port}\n"
            f"unix_socket_directories='{directory}'\n"
            f"ssl=on\nssl_cert_file='{self.certificate_file}'\nssl_key_file='{key_file}'\n"
        )

    def run_program(self, name: str, *arguments: str) -> None:
        debian_paths = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
        program = debian_paths[-1] if debian_paths else name
        subprocess.run([program, *arguments], cwd=self.directory, user=self.user, check=True)

    def run_pg_ctl(self, action: str) -> None:
        self.run_program("pg_ctl", "--pgdata=data", "--log=server.log", action)

    def build_source(self, ca_file: Path) -> dict[str, str]:
        connection = f"postgresql://bank:{PASSWORD}@127.0.0.1:{self.port}/postgres?sslmode=require"
        return {
            "source": "postgresql",
            "connection": connection,
            "query": QUERY,
            "ca_file": str(ca_file),
        }


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with tempfile.TemporaryDirectory() as directory:
        server = Server(Path(directory))
        server.run_pg_ctl("start")
        try:
            connection = f"host={directory} port={server.port} user=bank dbname=postgres"
            statements = f"{SCHEMA} ALTER ROLE bank PASSWORD '{PASSWORD}'"
            server.run_program("psql", "--no-psqlrc", f"--command={statements}", connection)
            yield server
        finally:
            server.run_pg_ctl("stop")


@pytest.fixture
def contributor(cluster: Cluster, server: Server) -> Iterator[Bank]:
    bank = cluster.banks[5]
    with bank.stop_with_settings(positions=server.build_source(server.certificate_file)):
        bank.start_agent()
        yield bank


def test_rows_add_up_and_the_borrower_id_stays_a_parameter(bank: Bank, contributor: Bank) -> None:
    for borrower_id, expected in [("at-limit", True), ("above'limit", False), ("' OR ''='", True)]:
        verdict = run_check(bank.client, contributor.id, borrower_id=borrower_id).verdict
        assert verdict and verdict.dti_ok == expected


def test_malformed_amounts_fail_the_submission(bank: Bank, contributor: Bank) -> None:
    for borrower_id in ["null", "fraction", "negative"]:
        assert_refused(bank, contributor, UNAVAILABLE, borrower_id=borrower_id)
    assert "column balance_cents: the amount is NULL" in contributor.read_log()


def test_stopped_server_fails_submissions_until_it_is_back(
    bank: Bank, contributor: Bank, server: Server
) -> None:
    assert run_check(bank.client, contributor.id).verdict
    server.run_pg_ctl("stop")
    try:
        assert_refused(bank, contributor, UNAVAILABLE)
    finally:
        server.run_pg_ctl("start")
    assert run_check(bank.client, contributor.id).verdict


def test_server_with_an_untrusted_certificate_is_not_queried(
    cluster: Cluster, bank: Bank, server: Server, tmp_path: Path
) -> None:
    contributor = cluster.banks[5]
    other_certificate_file, _ = write_certificate(tmp_path, "other")
    with contributor.stop_with_settings(positions=server.build_source(other_certificate_file)):
        contributor.start_agent()
        assert_refused(bank, contributor, UNAVAILABLE)
    assert "invalid peer certificate" in contributor.read_log()
