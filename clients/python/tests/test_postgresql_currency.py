"""A copy, a former primary and a server whose address has moved are not used."""

import select
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

import pytest
from postgresql import QUERY, Server, Source, start_server
from support import wait_until

NEW_LOAN = "INSERT INTO loans VALUES ('new', 40000000, 1)"
# Verifies no certificate on loopback, for servers that each have their own.
ANY_CA = "sslmode=prefer sslrootcert=''"


class Proxy(ThreadingTCPServer):
    """Forwards each new connection to `target_port`, and closes none."""

    daemon_threads = True
    target_port: int


class ProxyHandler(BaseRequestHandler):
    server: Proxy

    def handle(self) -> None:
        address = ("127.0.0.1", self.server.target_port)
        with suppress(OSError), socket.create_connection(address) as target:
            peers = {self.request: target, target: self.request}
            while data := (sender := select.select(peers, [], [])[0][0]).recv(65536):
                peers[sender].sendall(data)


@contextmanager
def start_proxy(target_port: int) -> Iterator[Proxy]:
    with Proxy(("127.0.0.1", 0), ProxyHandler) as proxy:
        proxy.target_port = target_port
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


def test_materialized_view_needs_a_lag_query(server: Server, source: Source) -> None:
    server.run_sql("""
        CREATE MATERIALIZED VIEW copied AS SELECT *, now() AS refreshed_at FROM loans;
        CREATE FUNCTION list_copied() RETURNS SETOF copied LANGUAGE plpgsql
            AS 'BEGIN RETURN QUERY TABLE copied; END'
    """)
    for relation in ["copied", "list_copied()"]:
        query = QUERY.replace("loans", relation)
        with source.start_agent(server.build_connection(), query, allow_opaque_sources=True):
            assert source.get_outcome("new") == "refused"
            source.assert_unavailable("copied is a materialized view or a logical replica")
    lag_query = "SELECT extract(epoch FROM now() - refreshed_at) FROM copied LIMIT 1"
    with source.start_agent(
        server.build_connection(),
        query,
        lag_query=lag_query,
        max_standby_lag_seconds=3600,
        allow_opaque_sources=True,
    ):
        source.assert_working()


@pytest.mark.parametrize(
    ("lag_query", "cause"),
    [
        ("VALUES (0), (86400)", "2 rows, expected 1"),
        ("SELECT 0; SELECT 86400", "2 rows, expected 1"),
        ("SELECT 0, 86400", "2 columns, expected 1"),
    ],
)
def test_lag_query_must_return_one_number(
    server: Server, source: Source, lag_query: str, cause: str
) -> None:
    with source.start_agent(server.build_connection(), lag_query=lag_query):
        assert source.get_outcome("new") == "refused"
        source.assert_unavailable(cause)


def test_logical_replica_is_no_fallback_without_a_lag_query(server: Server, source: Source) -> None:
    server.run_sql("ALTER SYSTEM SET wal_level = logical")
    server.run_pg_ctl("restart")
    server.run_sql("CREATE PUBLICATION book FOR TABLE loans")
    with start_server() as replica:
        replica.run_sql(
            f"CREATE SUBSCRIPTION book CONNECTION '{server.get_owner_connection()}' "
            "PUBLICATION book WITH (copy_data = false, enabled = false)"
        )
        with source.start_agent(server.build_connection(server.port, replica.port, options=ANY_CA)):
            source.assert_working()
            with server.stop_temporarily():
                assert source.get_outcome("new") == "refused"
                source.assert_unavailable("loans is a materialized view or a logical replica")


def test_former_primary_is_never_used_again(source: Source) -> None:
    with (
        start_server() as former,
        start_server(former) as promoted,
        source.start_agent(former.build_connection(former.port, promoted.port)),
    ):
        source.assert_working()
        with former.stop_temporarily():
            promoted.run_pg_ctl("promote")
            promoted.run_sql(NEW_LOAN)
            wait_until(lambda: source.get_outcome("new") == "declined", "the new primary is used")
        source.assert_unavailable("two primaries")
        with promoted.stop_temporarily():
            source.contributor.restart_agent()
            source.assert_unavailable("on timeline 1, but one was promoted to timeline 2")
            (source.contributor.data_directory / "postgresql-timelines.json").unlink()
            source.assert_working()


def test_lag_query_does_not_decide_between_a_restarted_primary_and_its_copy(source: Source) -> None:
    with start_server() as primary, start_server(primary) as promoted:
        connection = primary.build_connection(primary.port, promoted.port)
        with source.start_agent(connection, lag_query="SELECT 0"):
            source.assert_working()
            with primary.stop_temporarily():
                promoted.run_pg_ctl("promote")
                promoted.run_sql("INSERT INTO loans VALUES ('drill', 40000000, 1)")
                wait_until(lambda: source.get_outcome("drill") == "declined", "the copy is used")
            primary.run_sql(NEW_LOAN)
            source.assert_unavailable("two primaries")


def test_standby_that_is_promoted_beside_its_primary_is_not_used(source: Source) -> None:
    cause = "promoted while its primary was running"
    with start_server() as primary, start_server(primary) as promoted:
        with source.start_agent(primary.build_connection(primary.port, promoted.port)):
            source.assert_working()
            promoted.run_pg_ctl("promote")
            primary.run_sql(NEW_LOAN)
            source.assert_unavailable(cause)
            with primary.stop_temporarily():
                source.assert_unavailable("Connection refused")
                source.assert_unavailable(cause)
        with source.start_agent(primary.build_connection()):
            source.assert_working()


@pytest.mark.parametrize("has_own_standby", [False, True])
def test_promoted_standby_is_not_used_while_another_follows_the_unlisted_primary(
    source: Source, has_own_standby: bool
) -> None:
    with (
        start_server() as primary,
        start_server(primary) as standby,
        start_server(primary) as promoted,
        start_server(promoted) if has_own_standby else nullcontext(),
        source.start_agent(
            primary.build_connection(standby.port, promoted.port), max_standby_lag_seconds=3600
        ),
    ):
        source.assert_working()
        promoted.run_pg_ctl("promote")
        # Only the WAL positions, or only the absence of a WAL sender, then show the divergence.
        busiest = primary if has_own_standby else promoted
        busiest.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 20000)")
        primary.run_sql(NEW_LOAN)
        source.assert_unavailable("its former primary is not in connection")
        (source.contributor.data_directory / "postgresql-timelines.json").unlink()
        source.assert_unavailable("follows another primary")


def test_only_listed_standby_is_not_used_after_its_promotion_in_a_drill(source: Source) -> None:
    with (
        start_server() as primary,
        start_server(primary) as standby,
        source.start_agent(primary.build_connection(standby.port), max_standby_lag_seconds=3600),
    ):
        source.assert_working()
        standby.run_pg_ctl("promote")
        primary.run_sql(NEW_LOAN)
        source.contributor.restart_agent()
        assert source.get_outcome("new") == "refused"
        source.assert_unavailable("its former primary is not in connection")
        (source.contributor.data_directory / "postgresql-timelines.json").unlink()
        source.assert_working()


def test_promoted_standby_is_used_beside_the_other_standbys(source: Source) -> None:
    with (
        start_server() as former,
        start_server(former) as disconnected,
        start_server(former) as promoted,
        start_server(promoted) as follower,
        source.start_agent(
            former.build_connection(disconnected.port, follower.port, promoted.port, former.port)
        ),
    ):
        source.assert_working()
        with former.stop_temporarily():
            promoted.run_pg_ctl("promote")
            promoted.run_sql(NEW_LOAN)
            source.contributor.restart_agent()
            source.wait_until_ready()
            assert source.get_outcome("new") == "declined"


def test_address_can_balance_copies_that_have_a_lag_query(source: Source) -> None:
    query = QUERY.replace("WHERE", "WHERE (SELECT pg_sleep(0.02) IS NOT NULL) AND")
    with (
        start_server() as first,
        start_server() as second,
        start_proxy(first.port) as proxy,
        ThreadPoolExecutor(4) as executor,
    ):
        connection = first.build_connection(proxy.server_address[1], options=ANY_CA)
        with source.start_agent(connection, query, lag_query="SELECT 0"):
            source.assert_working()
            proxy.target_port = second.port
            assert set(executor.map(source.get_outcome, ["indebted"] * 12)) == {"declined"}


def test_connections_follow_an_address_that_has_moved(source: Source) -> None:
    with (
        start_server() as former,
        start_server(former) as successor,
        start_proxy(former.port) as proxy,
        source.start_agent(
            former.build_connection(proxy.server_address[1]), max_standby_lag_seconds=2
        ),
    ):
        source.assert_working()
        successor.run_pg_ctl("promote")
        successor.run_sql(NEW_LOAN)
        proxy.target_port = successor.port
        wait_until(lambda: former.count_backends() == 0, "the former server has no connection")
        wait_until(lambda: source.get_outcome("new") == "declined", "the successor is used")


def test_host_with_a_locked_table_is_bypassed(source: Source) -> None:
    with (
        start_server() as primary,
        start_server(primary) as standby,
        source.start_agent(
            primary.build_connection(primary.port, standby.port), max_standby_lag_seconds=3600
        ),
    ):
        source.assert_working()
        # Otherwise the standby would replay the lock.
        standby.run_sql("SELECT pg_wal_replay_pause()")
        with primary.hold_transaction("LOCK loans"):
            assert [source.get_outcome() for _ in range(8)] == ["declined"] * 8
            source.assert_working()


def test_primary_that_ran_unreachable_throughout_a_promotion_is_not_ignored(source: Source) -> None:
    with (
        start_server() as primary,
        start_server(primary) as promoted,
        source.start_agent(
            primary.build_connection(primary.port, promoted.port), lag_query="SELECT 0"
        ),
    ):
        source.assert_working()
        with primary.reject_agents():
            promoted.run_pg_ctl("promote")
            timelines_file = source.contributor.data_directory / "postgresql-timelines.json"
            wait_until(
                lambda: f':{promoted.port}"' in timelines_file.read_text(), "the promotion is known"
            )
        primary.run_sql(NEW_LOAN)
        source.assert_unavailable("promoted while its primary was running")
