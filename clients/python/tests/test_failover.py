"""The client with several agents, and with an overloaded one."""

import json
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import pytest
from support import (
    WebhookReceiver,
    generate_id,
    pause_process,
    run_check,
    start_cluster,
    stop_process,
    submit_check,
)

from bulwark_client import ApiError, Client, OutcomeLostError, OutcomeUnknownError


def test_client_leaves_a_paused_or_dead_agent(tmp_path: Path, receiver: WebhookReceiver) -> None:
    (tmp_path / "positions").mkdir()
    with start_cluster(
        tmp_path / "cluster", tmp_path / "positions", receiver.server_port, agents_per_bank=2
    ) as cluster:
        manifest = json.loads(cluster.manifest_file.read_text())
        pids = {process["name"]: process["pid"] for process in manifest["processes"]}
        bank, key = manifest["banks"][0], generate_id()
        with Client(bank["urls"], bank["api_token"]) as client:
            pause_process(pids["bank:bank-00"])
            try:
                job = run_check(client, "bank-01", idempotency_key=key, borrower_id="b-1")
            finally:
                os.kill(pids["bank:bank-00"], signal.SIGCONT)
            assert job.state == "succeeded"
            assert job.decided_at is not None

            stop_process(pids["bank:bank-00:1"])
            assert submit_check(client, "bank-01", idempotency_key=key, borrower_id="b-1") == job
            receiver.wait_for_callbacks(job.job_id)
            statement = client.get_statement()
            assert (statement.total.charged_count, statement.total.charged_cents) == (1, 25)
            assert statement.days == {job.decided_at.astimezone(UTC).date(): statement.total}
            assert client.get_statement(decided_before=job.decided_at).days == {}

        # A connection that was refused has saved nothing, so a later refusal is final.
        with Client(bank["urls"][::-1], bank["api_token"]) as client:
            cluster.banks[2].stop_agent()
            stop_process(pids["bank:bank-02:1"])
            with pytest.raises(ApiError) as raised:
                submit_check(client, "bank-02", timeout_ms=300)
            assert (raised.value.status, raised.value.reason) == (424, "no_answer")


class OverloadedAgent(HTTPServer):
    """Answers `refusal_count` requests with 429, and later ones with an empty key set."""

    refusal_count = 0
    refusal_body = b'{"retry_after_ms": 10}'


class OverloadedHandler(BaseHTTPRequestHandler):
    server: OverloadedAgent

    def do_GET(self) -> None:
        self.server.refusal_count -= 1
        is_refused = self.server.refusal_count >= 0
        self.send_response(429 if is_refused else 200)
        self.send_header("Content-Type", f"application/{'problem+' if is_refused else ''}json")
        self.send_header("Retry-After", "120")
        self.end_headers()
        self.wfile.write(self.server.refusal_body if is_refused else b'{"keys": []}')

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


@pytest.fixture
def agent() -> Iterator[OverloadedAgent]:
    with OverloadedAgent(("127.0.0.1", 0), OverloadedHandler) as agent:
        threading.Thread(target=agent.serve_forever, daemon=True).start()
        yield agent
        agent.shutdown()


def test_429_is_repeated_until_the_overload_timeout(agent: OverloadedAgent) -> None:
    url, agent.refusal_count = f"http://127.0.0.1:{agent.server_port}", 10
    with Client(url, "token", overload_timeout_seconds=0) as client:
        with pytest.raises(ApiError) as raised:
            client.get_jwks()
        assert (raised.value.retry_after_ms, agent.refusal_count) == (10, 9)
    with Client(url, "token", overload_timeout_seconds=60) as client:
        assert client.get_jwks() == {"keys": []}


def test_retry_after_header_applies_without_retry_after_ms(agent: OverloadedAgent) -> None:
    url, agent.refusal_count, agent.refusal_body = f"http://127.0.0.1:{agent.server_port}", 1, b"{}"
    client = Client(url, "token", overload_timeout_seconds=60)
    with client, pytest.raises(ApiError) as raised:
        client.get_jwks()
    assert raised.value.retry_after_ms == 120_000


class FixedAgent(HTTPServer):
    """Answers every request with `status` and the problem `code`."""

    status = 200
    code = ""
    delay_seconds = 0.0


class FixedHandler(BaseHTTPRequestHandler):
    server: FixedAgent

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(self.server.delay_seconds)
        self.send_response(self.server.status)
        self.send_header("Content-Type", "application/problem+json")
        self.end_headers()
        self.wfile.write(json.dumps({"code": self.server.code}).encode())

    def do_POST(self) -> None:
        self.do_GET()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


@pytest.fixture
def agents() -> Iterator[list[FixedAgent]]:
    servers = [FixedAgent(("127.0.0.1", 0), FixedHandler) for _ in range(2)]
    for server in servers:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    yield servers
    for server in servers:
        server.shutdown()
        server.server_close()


def connect_client(agents: list[FixedAgent]) -> Client:
    urls = [f"http://127.0.0.1:{agent.server_port}" for agent in agents]
    return Client(urls, "token", max_attempt_count=1)


@pytest.mark.parametrize("status", [307, 401, 404, 408, 422, 424, 429])
def test_refusal_after_an_unknown_outcome_is_no_api_error(
    agents: list[FixedAgent], status: int
) -> None:
    agents[0].status, agents[1].status = 503, status
    with connect_client(agents) as client:
        with pytest.raises(OutcomeUnknownError, match=str(status)):
            submit_check(client, "bank-01")
        # The refusing agent has not become the preferred one.
        agents[0].status = 200
        assert client.get_jwks() == {"code": ""}


def test_issued_key_is_never_replaced(
    agents: list[FixedAgent], monkeypatch: pytest.MonkeyPatch
) -> None:
    sent_keys = []

    def refuse_check(handler: FixedHandler) -> None:
        sent_keys.append(handler.headers["Idempotency-Key"])
        handler.do_GET()

    monkeypatch.setattr(FixedHandler, "do_POST", refuse_check)
    monkeypatch.setattr(Client, "issue_idempotency_key", lambda _: generate_id())
    agents[0].status = agents[1].status = 503
    urls = [f"http://127.0.0.1:{agent.server_port}" for agent in agents]
    client = Client(urls, "token", max_attempt_count=2)
    with client, pytest.raises(OutcomeUnknownError) as raised:
        submit_check(client, "bank-01", idempotency_key=None)
    assert sent_keys == [raised.value.idempotency_key] * 4


def test_refusal_of_a_read_is_final_after_an_unknown_outcome(agents: list[FixedAgent]) -> None:
    agents[0].status, agents[1].status = 503, 404
    with connect_client(agents) as client, pytest.raises(ApiError):
        client.get_jwks()


def test_conflict_is_final_after_an_unknown_outcome(agents: list[FixedAgent]) -> None:
    agents[0].status, agents[1].status, agents[1].code = 503, 422, "idempotency_conflict"
    with connect_client(agents) as client, pytest.raises(ApiError):
        submit_check(client, "bank-01")


def test_lost_outcome_is_final_after_an_unknown_outcome(agents: list[FixedAgent]) -> None:
    agents[0].status, agents[1].status, agents[1].code = 503, 410, "outcome_lost"
    with connect_client(agents) as client, pytest.raises(OutcomeLostError):
        submit_check(client, "bank-01")


def test_refusal_that_is_slower_than_the_failover_is_definite(agents: list[FixedAgent]) -> None:
    for agent in agents:
        agent.status, agent.delay_seconds = 424, 1.5
    urls = [f"http://127.0.0.1:{agent.server_port}" for agent in agents]
    with Client(urls, "token", max_attempt_count=2) as client, pytest.raises(ApiError):
        submit_check(client, "bank-01", timeout_ms=30_000)


def test_submission_waits_for_the_checks_timeout(
    agents: list[FixedAgent], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("bulwark_client.client._REQUEST_TIMEOUT_SECONDS", 0.1)
    agents[0].status, agents[0].delay_seconds = 424, 0.5
    with connect_client(agents[:1]) as client, pytest.raises(ApiError):
        submit_check(client, "bank-01", timeout_ms=30_000)


def test_long_poll_asks_the_next_agent_while_the_first_is_silent(agents: list[FixedAgent]) -> None:
    agents[0].shutdown()
    agents[1].status, start_time = 404, time.monotonic()
    with connect_client(agents) as client, pytest.raises(ApiError):
        client.get_job("0" * 32, wait_ms=10_000)
    assert time.monotonic() - start_time < 10


def test_many_calls_at_a_silent_agent_leave_connections_for_the_next(
    agents: list[FixedAgent],
) -> None:
    call_count = 100
    agents[1].status, start_time = 404, time.monotonic()
    agents[1].socket.listen(call_count)
    with socket.create_server(("127.0.0.1", 0), backlog=call_count) as silent_agent:
        ports = [silent_agent.getsockname()[1], agents[1].server_port]
        client = Client([f"http://127.0.0.1:{port}" for port in ports], "token")
        with client, ThreadPoolExecutor(call_count) as executor:
            calls = [
                executor.submit(client.get_job, "0" * 32, wait_ms=30_000) for _ in range(call_count)
            ]
    assert all(isinstance(call.exception(), ApiError) for call in calls)
    assert time.monotonic() - start_time < 30


def test_refusal_is_reported_after_one_timeout_of_a_silent_agent(agents: list[FixedAgent]) -> None:
    agents[0].shutdown()
    agents[1].status, start_time = 424, time.monotonic()
    urls = [f"http://127.0.0.1:{agent.server_port}" for agent in agents]
    with Client(urls, "token") as client, pytest.raises(OutcomeUnknownError, match="424"):
        submit_check(client, "bank-01", timeout_ms=200)
    assert time.monotonic() - start_time < 30
