"""TLS, poolers, failover, standbys and the connection limit of a PostgreSQL position source."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from certificates import write_certificate
from postgresql import (
    HEARTBEAT,
    PASSWORD,
    QUERY,
    Server,
    Source,
    grant_access,
    start_pgbouncer,
    start_server,
)
from support import wait_until

MAX_CONNECTION_COUNT = 16


def run_openssl(directory: Path, arguments: str) -> None:
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def create_certificate(server: Server, name: str, common_name: str, issuer: str = "") -> Path:
    """Creates a certificate without alternative names, as PostgreSQL's manual does."""
    arguments = f"req -x509 -nodes -newkey rsa:2048 -subj /CN={common_name}"
    if issuer:
        arguments += f" -CA {issuer}.pem -CAkey {issuer}.key -addext basicConstraints=CA:FALSE"
    run_openssl(server.directory, f"{arguments} -out {name}.pem -keyout {name}.key")
    grant_access(server.directory / f"{name}.key")
    return server.directory / f"{name}.pem"


def install_certificate(server: Server, path: Path) -> None:
    server.run_sql(f"ALTER SYSTEM SET ssl_cert_file = '{path}'")
    server.run_sql(f"ALTER SYSTEM SET ssl_key_file = '{path.with_suffix('.key')}'")
    server.run_pg_ctl("restart")


def test_url_with_ca_file_and_unix_socket(server: Server, source: Source) -> None:
    url = f"postgresql://bulwark:{PASSWORD}@127.0.0.1:{server.port}/postgres"
    with source.start_agent(f"{url}?sslmode=require", ca_file=str(server.certificate_file)):
        source.assert_working()
    for connection in [
        url,
        f"host={server.directory} port={server.port} user=bulwark dbname=postgres",
    ]:
        with source.start_agent(connection):
            source.assert_working()


def test_untrusted_certificate_is_not_queried(
    server: Server, source: Source, tmp_path: Path
) -> None:
    other_file, _ = write_certificate(tmp_path, "other")
    for mode in ["prefer", "require", "verify-ca", "verify-full"]:
        options = f"sslmode={mode} sslrootcert={other_file}"
        with source.start_agent(server.build_connection(options=options)):
            source.assert_unavailable("invalid peer certificate")
    assert PASSWORD not in source.contributor.read_log()


def test_certificates_of_the_postgresql_manual(source: Source) -> None:
    with start_server() as server:
        root = create_certificate(server, "root", "root")
        issued = create_certificate(server, "issued", "db.bank.example", issuer="root")
        self_signed = create_certificate(server, "self", "db.bank.example")
        client = create_certificate(server, "client", "certified", issuer="root")
        server.run_sql("CREATE ROLE certified LOGIN IN ROLE bulwark")
        server.run_sql(f"ALTER SYSTEM SET ssl_ca_file = '{root}'")
        named = "host=db.bank.example hostaddr=127.0.0.1"
        client_options = f"user=certified sslcert={client} sslkey={client.with_suffix('.key')}"
        for certificate, trusted, other in [
            (issued, root, self_signed),
            (self_signed, self_signed, root),
        ]:
            install_certificate(server, certificate)
            for options, cause in [
                (named, None),
                (f"{named} {client_options} ssl_min_protocol_version=TLSv1.3", None),
                ("sslmode=verify-ca", None),
                ("sslmode=verify-full", "NotValidForName"),
                (f"{named} sslrootcert={other}", "invalid peer certificate"),
                (f"{named} user=certified", "requires a valid client certificate"),
            ]:
                connection = server.build_connection(options=f"sslrootcert={trusted} {options}")
                with source.start_agent(connection):
                    source.assert_unavailable(cause) if cause else source.assert_working()


def test_revoked_certificate_is_not_queried(source: Source) -> None:
    with start_server() as server:
        root = create_certificate(server, "root", "root")
        install_certificate(server, create_certificate(server, "issued", "127.0.0.1", "root"))
        (server.directory / "index").touch()
        (server.directory / "number").write_text("01\n")
        (server.directory / "ca.cnf").write_text(
            "[ca]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\ndefault_crl_days=1\n"
        )
        command = "ca -config ca.cnf -name ca -cert root.pem -keyfile root.key"
        options = f"sslmode=verify-ca sslrootcert={root} sslcrl={server.directory}/crl.pem"
        run_openssl(server.directory, f"{command} -gencrl -out crl.pem")
        with source.start_agent(server.build_connection(options=options)):
            source.assert_working()
        run_openssl(server.directory, f"{command} -revoke issued.pem")
        run_openssl(server.directory, f"{command} -gencrl -out crl.pem")
        with source.start_agent(server.build_connection(options=options)):
            source.assert_unavailable("Revoked")
            (server.directory / "index").write_text("")
            expired = "-crl_lastupdate 200101000000Z -crl_nextupdate 200102000000Z"
            run_openssl(server.directory, f"{command} -gencrl {expired} -out crl.pem")
            source.contributor.restart_agent()
            source.assert_unavailable("revocation list expired")
            run_openssl(server.directory, f"{command} -gencrl -out crl.pem")
            source.assert_working()


def test_stopped_server_fails_checks_until_it_is_back(server: Server, source: Source) -> None:
    with source.start_agent(server.build_connection()):
        source.assert_working()
        server.run_pg_ctl("stop")
        try:
            source.assert_unavailable("Connection refused")
        finally:
            server.run_pg_ctl("start")
        source.assert_working()


def test_pgbouncer_in_transaction_mode(server: Server, source: Source) -> None:
    with (
        start_pgbouncer(server, pool_size=3) as port,
        source.start_agent(server.build_connection(port)),
        ThreadPoolExecutor(8) as executor,
    ):
        source.assert_working()
        outcomes = executor.map(source.get_outcome, ["indebted", "unknown"] * 20)
        assert list(outcomes) == ["declined", "approved"] * 20
        # The pooler's other clients share these backends.
        settings = "SELECT current_setting('row_security'), current_setting('statement_timeout')"
        assert (
            server.run_program("psql", "-XAtc", settings, server.build_connection(port)) == "on|0"
        )


def measure_backend_peak(server: Server, source: Source, expected: set[str]) -> int:
    """Submits checks with the `expected` outcomes, and returns the peak backend count."""
    with ThreadPoolExecutor(40) as executor:
        outcomes = [executor.submit(source.get_outcome, f"b-{index}") for index in range(100)]
        counts = [server.count_backends()]
        while not all(outcome.done() for outcome in outcomes):
            counts.append(server.count_backends())
    assert {outcome.result() for outcome in outcomes} <= expected
    return max(counts)


@pytest.mark.parametrize("is_pooled", [False, True])
def test_locked_table_keeps_the_connection_limit(source: Source, is_pooled: bool) -> None:
    with (
        start_server() as server,
        start_pgbouncer(server, pool_size=100) as port,
        source.start_agent(server.build_connection(port if is_pooled else server.port)),
    ):
        source.assert_working()
        with server.hold_transaction("LOCK loans"):
            assert 1 < measure_backend_peak(server, source, {"refused"}) <= MAX_CONNECTION_COUNT
            source.assert_unavailable("a table is locked")
            wait_until(
                lambda: server.count_backends("wait_event_type = 'Lock'") <= 1,
                "only the health check waits for the lock",
            )
        source.assert_working()


def test_query_that_outlasts_its_statement_timeout_is_cancelled(source: Source) -> None:
    with start_server() as server:
        server.run_sql("""
            CREATE FUNCTION ignore_timeout(id text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
                IF id LIKE 'b-%' THEN PERFORM pg_sleep(600); END IF;
                RETURN true;
            EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(600);
            END $$
        """)
        query = QUERY.replace("WHERE", "WHERE (SELECT ignore_timeout($1)) AND")
        with source.start_agent(server.build_connection(), query, allow_opaque_sources=True):
            source.assert_working()
            expected = {"refused", "input_out_of_range"}
            assert 1 < measure_backend_peak(server, source, expected) <= MAX_CONNECTION_COUNT
            wait_until(
                lambda: not server.count_backends("wait_event = 'PgSleep'"), "all have ended"
            )
            source.assert_working()


def test_query_within_the_time_limit_passes_the_health_check(
    server: Server, source: Source
) -> None:
    query = QUERY.replace("WHERE", "WHERE (SELECT pg_sleep(0.25))::text = '' AND")
    lag_query = "SELECT 0 FROM pg_sleep(0.7)"
    with source.start_agent(server.build_connection(), query, lag_query=lag_query):
        source.wait_until_ready()


def test_statements_are_not_compiled(server: Server, source: Source) -> None:
    """With 1,100 partitions in the database, the compilation outlasted the health check."""
    assert server.run_sql("SHOW jit") == "on"
    lag_query = "SELECT CASE current_setting('jit') WHEN 'off' THEN 0 ELSE 1000000 END"
    with source.start_agent(server.build_connection(), lag_query=lag_query):
        source.assert_working()


def test_silent_first_host_is_skipped(server: Server, source: Source) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        connection = server.build_connection(silent_listener.getsockname()[1], server.port)
        with source.start_agent(connection):
            assert source.get_outcome() == "declined"
            source.assert_working()


@contextmanager
def pause_server(server: Server) -> Iterator[None]:
    postmaster_pid = (server.directory / "data/postmaster.pid").read_text().split()[0]
    backend_pids = server.run_sql("SELECT pid FROM pg_stat_activity WHERE usename = 'bulwark'")
    pids = [int(pid) for pid in [postmaster_pid, *backend_pids.split()]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_pgbouncer_gets_no_cancel_request_for_a_silent_server(
    server: Server, source: Source
) -> None:
    with start_pgbouncer(server, pool_size=4) as port:
        connection = server.build_connection(port)
        server.run_program("psql", "-Xc", "SELECT", connection)
        with pause_server(server), source.start_agent(connection):
            # Longer than the timeout of the first health check's rollback.
            time.sleep(5)
        assert "cancel request" not in (server.directory / "pgbouncer.log").read_text()
        assert server.run_program("psql", "-XAtc", "SELECT 1", connection) == "1"


def test_pgbouncer_gets_no_cancel_request_for_a_frozen_transaction(
    server: Server, source: Source
) -> None:
    with start_pgbouncer(server, pool_size=4) as port:
        connection = server.build_connection(port)
        with source.start_agent(connection, lag_query="SELECT 0 FROM pg_sleep(1.4)"):
            condition = "wait_event = 'PgSleep' AND now() - query_start < '0.3 s'"
            wait_until(lambda: server.count_backends(condition), "a transaction has begun")
            with pause_server(server):
                # Longer than the timeouts of the health check and of its rollback.
                time.sleep(6)
        assert "cancel request" not in (server.directory / "pgbouncer.log").read_text()
        assert server.run_program("psql", "-XAtc", "SELECT 1", connection) == "1"


def get_commit_time(standby: Server) -> str:
    return standby.run_sql("SELECT pg_last_xact_replay_timestamp()")


def test_host_that_falls_silent_fails_over_to_its_standby(source: Source) -> None:
    with (
        start_server() as primary,
        start_server(primary) as standby,
        source.start_agent(primary.build_connection(primary.port, standby.port)),
    ):
        source.assert_working()
        wait_until(lambda: get_commit_time(standby), "the standby has replayed a commit")
        with pause_server(primary):
            assert [source.get_outcome() for _ in range(3)] == ["declined"] * 3


def test_target_session_attrs_follows_a_promotion(source: Source) -> None:
    with start_server() as primary, start_server(primary) as standby:
        for target, expected_port in [("prefer-standby", standby.port), ("primary", primary.port)]:
            ports = sorted([primary.port, standby.port], key=lambda port: port == expected_port)
            connection = primary.build_connection(*ports, options=f"target_session_attrs={target}")
            query = QUERY.replace("WHERE", f"WHERE inet_server_port() = {expected_port} AND")
            with source.start_agent(connection, query):
                wait_until(lambda: source.get_outcome() == "declined", f"{target} is in use")
        with source.start_agent(
            standby.build_connection(options="target_session_attrs=read-write")
        ):
            source.assert_unavailable("does not match target_session_attrs")
            standby.run_pg_ctl("promote")
            source.assert_unavailable("its former primary is not in connection")
            (source.contributor.data_directory / "postgresql-timelines.json").unlink()
            source.assert_working()


def test_silent_standby_is_bypassed_although_it_is_preferred(source: Source) -> None:
    with start_server() as primary, start_server(primary) as standby:
        options = "target_session_attrs=prefer-standby"
        connection = primary.build_connection(standby.port, primary.port, options=options)
        with pause_server(standby), source.start_agent(connection):
            assert source.get_outcome() == "declined"
            source.assert_working()


def test_standby_is_used_only_with_a_recent_commit(source: Source) -> None:
    cause = "no commit within max_standby_lag_seconds"
    with (
        start_server() as primary,
        start_server(primary) as upstream,
        start_server(upstream) as standby,
        source.start_agent(standby.build_connection(), max_standby_lag_seconds=2),
        primary.repeat_transaction(f"PERFORM {HEARTBEAT}"),
    ):
        source.assert_working()
        standby.run_sql("SELECT pg_wal_replay_pause()")
        source.assert_unavailable(cause)
        standby.run_sql("SELECT pg_wal_replay_resume()")
        source.assert_working()
        upstream.run_sql("ALTER SYSTEM SET primary_conninfo = ''")
        upstream.run_pg_ctl("reload")
        primary.run_sql("INSERT INTO loans VALUES ('new', 40000000, 1)")
        source.assert_unavailable(cause)
        assert standby.run_sql("SELECT status FROM pg_stat_wal_receiver") == "streaming"
        connection = primary.build_connection(standby.port, primary.port)
        with source.start_agent(connection, max_standby_lag_seconds=2):
            source.assert_working()
            assert source.get_outcome("new") == "declined"


def test_lag_query_replaces_the_replay_functions(source: Source) -> None:
    with start_server() as primary:
        # An Aurora reader also fails these functions.
        primary.run_sql("""
            REVOKE EXECUTE ON FUNCTION pg_last_xact_replay_timestamp FROM PUBLIC;
            CREATE TABLE replica_status AS SELECT 20.5 AS lag_ms
        """)
        with start_server(primary) as standby:
            with source.start_agent(standby.build_connection()):
                source.assert_unavailable("set or correct lag_query")
            lag_query = "SELECT lag_ms / 1000 FROM replica_status"
            with source.start_agent(standby.build_connection(), lag_query=lag_query):
                source.assert_working()
                for lag in ["31000", "20", "NULL"]:
                    primary.run_sql(f"UPDATE replica_status SET lag_ms = {lag}")
                    if lag == "20":
                        source.assert_working()
                    else:
                        source.assert_unavailable("max_standby_lag_seconds")


def test_password_that_reads_as_a_host_is_not_shown(source: Source) -> None:
    with source.start_agent("postgresql://bulwark:x@%2Fsecret-part?user=y@127.0.0.1/loans"):
        source.assert_unavailable("host 1 (to show its name")
        assert "secret-part" not in source.get_readiness() + source.contributor.read_log()
