"""The live status page, in Chromium, on a real cluster."""

import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import pytest
from playwright.sync_api import Page, expect, sync_playwright

BINARY = os.environ["BULWARK_BINARY"]
REQUEST = {
    "borrower_id": "b-1",
    "contributors": ["bank-01"],
    "timeout_ms": 20_000,
    "application": {
        "monthly_income_cents": 650_000,
        "requested_amount_cents": 2_500_000,
        "monthly_payment_cents": 48_000,
    },
}

expect.set_options(timeout=60_000)


@dataclass
class Cluster:
    directory: Path
    dashboard_url: str
    manifest: dict[str, Any]

    def kill_process(self, name: str) -> None:
        pids = {process["name"]: process["pid"] for process in self.manifest["processes"]}
        os.kill(pids[name], signal.SIGKILL)

    def run_check(self) -> None:
        command = [BINARY, "submit", "-", "--wait", "--directory", str(self.directory)]
        subprocess.run(command, input=json.dumps(REQUEST), text=True, check=True)


@contextmanager
def serve_dashboard(*arguments: str) -> Iterator[str]:
    """Runs a bulwark command, and yields the dashboard URL that it prints."""
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            yield next(line.split()[1] for line in process.stdout if line.startswith("dashboard:"))
        finally:
            process.terminate()


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with serve_dashboard("up", "--directory", str(tmp_path), "--banks", "2") as url:
        yield Cluster(tmp_path, url, json.loads((tmp_path / "cluster.json").read_text()))


@pytest.fixture
def page() -> Iterator[Page]:
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        yield page
        assert errors == []


def test_the_page_shows_verdicts_and_their_latency(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.dashboard_url)
    expect(page.locator("#verdicts")).to_have_text("0")
    expect(page.locator(".group")).to_have_count(2)
    for _ in range(3):
        cluster.run_check()
    expect(page.locator("#verdicts")).to_have_text("3")
    expect(page.locator("#on-time")).to_have_text("100%")
    expect(page.locator("#latency")).to_contain_text("<")
    expect(page.locator("#latency-chart rect:not([height='0'])").first).to_be_visible()
    expect(page.locator("#rate-chart rect.good:not([height='0'])").first).to_be_visible()


def test_the_page_shows_failures_guests_and_a_new_leader(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.dashboard_url)
    expect(page.get_by_role("status")).to_have_text("All replicas and workers are up")
    leader_cell = page.locator("#shards td").nth(2)
    leader = leader_cell.inner_text()
    # The page's status comes from bank-00 until that agent fails.
    for name in [leader, "worker:1:3", "bank:bank-00"]:
        cluster.kill_process(name)
    expect(page.get_by_role("status")).to_have_text("replicas down: 1 · workers down: 1")
    expect(leader_cell).not_to_have_text(leader)
    expect(page.get_by_title("worker:1:3 is down")).to_be_visible()
    expect(page.locator(".group").nth(1)).to_contain_text("Guests: worker:0:")


def test_the_dashboard_command_hides_the_token_and_marks_stale_data(
    cluster: Cluster, page: Page
) -> None:
    token = cluster.manifest["banks"][0]["api_token"]
    with serve_dashboard("dashboard", "--directory", str(cluster.directory)) as url:
        for path in ["", "dashboard.js", "status.json"]:
            assert token not in httpx.get(url + path, trust_env=False).raise_for_status().text
        assert httpx.get(url, headers={"Host": "other.example"}, trust_env=False).status_code == 421
        page.goto(url)
        expect(page.locator(".group")).to_have_count(2)
        cluster.kill_process("bank:bank-00")
        expect(page.get_by_role("status")).to_contain_text("No current status")
        expect(page.locator("main")).to_have_class("stale")
