"""Adds a bank to a local cluster under load, while the operators install one after another.

Every check is consortium-wide, has the default timeout and is never retried. The exit status is 1
unless each of them is approved.
"""

import argparse
import collections
import contextlib
import json
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

APPLICATION = {
    "monthly_income_cents": 650_000,
    "requested_amount_cents": 2_500_000,
    "monthly_payment_cents": 48_000,
}
READY_TIMEOUT_SECONDS = 60


def send_request(url: str, headers: dict[str, str], body: bytes | None = None) -> tuple[int, str]:
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def run_check(bank: dict[str, Any]) -> str:
    """Returns a description of the outcome."""
    key = uuid.uuid4().hex
    headers = {
        "Authorization": f"Bearer {bank['api_token']}",
        "Content-Type": "application/json",
        "Idempotency-Key": key,
    }
    body = json.dumps({"borrower_id": f"b-{key}", "application": APPLICATION}).encode()
    status, text = send_request(f"{bank['url']}/v1/checks", headers, body)
    if status != 202:
        return f"status {status}: {text}"
    url = f"{bank['url']}/v1/checks/{json.loads(text)['job_id']}?wait_ms=10000"
    job = json.loads(send_request(url, headers)[1])
    if job["state"] == "succeeded" and job["verdict"]["approved"]:
        return f"approved by {len(job['contributors'])} banks"
    return f"{job['state']} without {job.get('missing_contributors')}"


def offer_checks(banks: list[dict[str, Any]], rate: float, stop: threading.Event) -> list[str]:
    futures = []
    with ThreadPoolExecutor(256) as executor:
        while not stop.wait(random.expovariate(rate)):
            futures.append(executor.submit(run_check, random.choice(banks)))
    return [future.result() for future in futures]


def find_free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [f"127.0.0.1:{server.getsockname()[1]}" for server in servers]


def add_bank(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
    """Follows "Add a bank" of docs/operators/operations.md."""

    def run_command(*arguments: str) -> None:
        subprocess.run([options.binary, *arguments], cwd=directory, check=True, capture_output=True)

    def install_everywhere() -> None:
        paths = [str(path.parent) for path in directory.glob("*/node.toml")]
        for path in random.sample(paths, len(paths)):
            run_command("install", "--bundle=authority/public", path)
            time.sleep(options.rollout_seconds / len(paths))

    bank = f"bank-{options.banks:02}"
    address, admin_address, http_address = find_free_addresses(3)
    (directory / "plan.toml").write_text(
        f'[[process]]\nname = "bank:{bank}"\naddress = "{address}"\n'
        f'admin_address = "{admin_address}"\nagent.http_address = "{http_address}"\n'
        'agent.positions.source = "none"\n'
    )
    run_command("keygen", "--plan=plan.toml", f"--process=bank:{bank}", "--directory=.")
    run_command("authority", "add", "--directory=authority", f"requests/{bank}.json")
    run_command("install", "--bundle=authority/public", bank)
    command = [options.binary, "node", f"--config={directory / bank}/node.toml"]
    agent = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    stack.callback(agent.terminate)
    install_everywhere()
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    member = json.loads((directory / "cluster.json").read_text())["banks"][0]
    headers = {"Authorization": f"Bearer {member['api_token']}"}
    while True:
        (directory / "status.json").write_text(
            send_request(f"{member['url']}/v1/cluster", headers)[1]
        )
        try:
            run_command(
                "authority", "activate", "--directory=authority", "--status=status.json", bank
            )
            break
        except subprocess.CalledProcessError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
    install_everywhere()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--banks", type=int, default=60)
    parser.add_argument("--rate", type=float, default=20, help="checks per second")
    parser.add_argument("--rollout-seconds", type=float, default=20, help="for each revision")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = [options.binary, "up", f"--directory={directory}", f"--banks={options.banks}"]
        cluster = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(cluster.terminate)
        if not any(line.startswith("ready") for line in cluster.stdout or []):
            sys.exit("the cluster did not start")
        banks = json.loads((directory / "cluster.json").read_text())["banks"]
        stop = threading.Event()
        with ThreadPoolExecutor() as executor:
            load = executor.submit(offer_checks, banks, options.rate, stop)
            try:
                add_bank(options, directory, stack)
            finally:
                stop.set()
        counts = collections.Counter(load.result())
    print(json.dumps(counts, indent=2))
    expected = {f"approved by {count} banks" for count in (options.banks, options.banks + 1)}
    sys.exit(set(counts) != expected)


if __name__ == "__main__":
    main()
