"""A real `bulwark up` cluster and a webhook receiver, both on loopback."""

import json
import os
import select
import signal
import ssl
import subprocess
import threading
import time
import tomllib
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, TypeVar

import httpx
import tomli_w

from bulwark_client import Application, Client, Job

PROJECT_DIRECTORY = Path(__file__).parent.parent
CSV_HEADER = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents\n"
APPLICATION = Application(
    monthly_income_cents=650_000, requested_amount_cents=2_500_000, monthly_payment_cents=48_000
)
# Long enough for a loaded machine. No test measures speed.
JOB_TIMEOUT_MS = 30_000
WAIT_TIMEOUT_SECONDS = 60

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], description: str) -> T:
    """Returns the first truthy result of `get_value`."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.02)
    return value


def generate_id() -> str:
    return str(uuid.uuid4())


def submit_check(client: Client, *contributors: str, **overrides: Any) -> Job:
    """Submits `APPLICATION`, by default with a new key and a borrower that no bank knows."""
    arguments: dict[str, Any] = {
        "idempotency_key": generate_id(),
        "borrower_id": generate_id(),
        "application": APPLICATION,
        "timeout_ms": JOB_TIMEOUT_MS,
    }
    return client.submit_check(contributors=contributors, **(arguments | overrides))


def run_check(client: Client, *contributors: str, **overrides: Any) -> Job:
    """Submits a check, and returns its terminal job."""
    return client.wait_for_job(submit_check(client, *contributors, **overrides).job_id)


def replace_file(path: Path, text: str) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.replace(path)


def read_files(directory: Path) -> list[bytes]:
    """Returns the content of each file below `directory`, where running processes replace files."""
    contents = []
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                contents.append(Path(parent, name).read_bytes())
    return contents


def stop_process(pid: int, signal_number: int = signal.SIGKILL) -> None:
    """Returns once the process has ended, and so has closed its ports and released its locks."""
    with open(os.pidfd_open(pid)) as pidfd:
        os.kill(pid, signal_number)
        assert select.select([pidfd], [], [], WAIT_TIMEOUT_SECONDS)[0], f"process {pid} still runs"


def pause_process(pid: int) -> None:
    """Returns once SIGSTOP, which is asynchronous, has reached every thread."""

    def is_stopped() -> bool:
        with suppress(FileNotFoundError, ProcessLookupError):
            threads = Path(f"/proc/{pid}/task").glob("*/stat")
            return all(path.read_text().rpartition(") ")[2][0] in "TZ" for path in threads)
        return False

    os.kill(pid, signal.SIGSTOP)
    wait_until(is_stopped, f"process {pid} is stopped")


@dataclass
class Callback:
    path: str
    headers: dict[str, str]
    body: bytes
    status: int


class WebhookReceiver(ThreadingHTTPServer):
    """Records every callback, and answers with `get_status` of its job ID."""

    request_queue_size = 256

    def __init__(self, ssl_context: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.ssl_context = ssl_context
        self.handshake_errors: list[OSError] = []
        self.callbacks: list[Callback] = []
        self.get_status: Callable[[str], int] = lambda _: 204
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_request(self) -> tuple[Any, Any]:
        connection, address = super().get_request()
        if self.ssl_context:
            try:
                connection = self.ssl_context.wrap_socket(connection, server_side=True)
            except OSError as error:
                self.handshake_errors.append(error)
                raise
        return connection, address

    def wait_for_callbacks(self, job_id: str, status: int = 204, count: int = 1) -> list[Callback]:
        def find_callbacks() -> list[Callback] | None:
            callbacks = [
                callback
                for callback in list(self.callbacks)
                if (callback.headers["webhook-id"], callback.status) == (job_id, status)
            ]
            return callbacks if len(callbacks) >= count else None

        return wait_until(find_callbacks, f"job {job_id} has {count} callbacks with {status}")


class WebhookHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: WebhookReceiver

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status = self.server.get_status(self.headers["webhook-id"])
        self.server.callbacks.append(Callback(self.path, dict(self.headers), body, status))
        self.send_response(status)
        self.send_header("Location", "/redirected")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class Bank:
    """One bank of the cluster, and its agent's process."""

    def __init__(self, manifest: dict[str, Any], index: int) -> None:
        self.entry: dict[str, str] = manifest["banks"][index]
        self.id = self.entry["id"]
        self.process = next(p for p in manifest["processes"] if p["name"] == f"bank:{self.id}")
        command = self.process["command"]
        self.config_file = Path(command[command.index("--config") + 1])
        self.data_directory = Path(self.process["data_directory"])
        self.client = Client(self.entry["url"], self.entry["api_token"])
        self.http = httpx.Client(
            base_url=self.entry["url"],
            headers={"Authorization": f"Bearer {self.entry['api_token']}"},
            timeout=WAIT_TIMEOUT_SECONDS,
            trust_env=False,
        )
        self.pid: int | None = self.process["pid"]
        self.child: subprocess.Popen[bytes] | None = None

    def get_readiness_status(self) -> int | None:
        with suppress(httpx.TransportError):
            return httpx.get(f"{self.process['admin_url']}/readyz", trust_env=False).status_code
        return None

    def is_serving(self) -> bool:
        """Returns whether the agent is ready, apart from its position source."""
        with suppress(httpx.TransportError):
            body = httpx.get(f"{self.process['admin_url']}/readyz", trust_env=False).text
            return body.startswith(("ready", "not ready: degraded"))
        return False

    def stop_agent(self, signal_number: int = signal.SIGKILL) -> int | None:
        """Returns the exit status, if this object started the agent."""
        if self.pid is not None:
            stop_process(self.pid, signal_number)
            self.pid = None
        return self.child.wait() if self.child else None

    def start_agent(self) -> None:
        with open(self.process["log_file"], "ab") as log:
            self.child = subprocess.Popen(self.process["command"], stdout=log, stderr=log)
        self.pid = self.child.pid
        wait_until(self.is_serving, f"{self.id} is ready")

    def restart_agent(self) -> None:
        self.stop_agent()
        self.start_agent()

    @contextmanager
    def stop_with_settings(self, **settings: Any) -> Iterator[None]:
        """Stops the agent and changes its `[agent]` table. Restarts it unchanged at the end."""
        original_text = self.config_file.read_text()
        config = tomllib.loads(original_text)
        config["agent"] |= settings
        self.stop_agent()
        self.config_file.write_text(tomli_w.dumps(config))
        try:
            yield
        finally:
            self.config_file.write_text(original_text)
            self.restart_agent()

    def read_log(self) -> str:
        return Path(self.process["log_file"]).read_text()


@dataclass
class Cluster:
    manifest_file: Path
    positions_directory: Path
    banks: list[Bank]


@contextmanager
def start_cluster(
    directory: Path,
    positions_directory: Path,
    port: int,
    agents_per_bank: int = 1,
    **overrides: object,
) -> Iterator[Cluster]:
    options = {
        "--directory": directory,
        "--groups": 2,
        "--shards": 2,
        "--banks": 6,
        "--agents-per-bank": agents_per_bank,
        "--query-budget": 20,
        "--positions": positions_directory,
        "--callback-url": f"http://127.0.0.1:{port}/callbacks",
    } | {f"--{name}": value for name, value in overrides.items()}
    command = [os.environ["BULWARK_BINARY"], "up", *(f"{k}={v}" for k, v in options.items())]
    banks: list[Bank] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert any(line.startswith("ready") for line in process.stdout), "bulwark up failed"
            manifest = json.loads((directory / "cluster.json").read_text())
            banks = [Bank(manifest, index) for index in range(len(manifest["banks"]))]
            yield Cluster(directory / "cluster.json", positions_directory, banks)
        finally:
            for bank in banks:
                if bank.child:
                    bank.stop_agent()
            process.terminate()
            process.communicate()
    for path in directory.glob("*/node.log"):
        assert b'"target":"panic"' not in path.read_bytes(), f"{path} has a panic"
