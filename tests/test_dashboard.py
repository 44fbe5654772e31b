"""The live status page, in Chromium, against what the clients of a real cluster received."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import (
    BINARY,
    TIMEOUT_SECONDS,
    Cluster,
    pause_process,
    run_cluster,
    run_command,
    wait_until,
)
from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

HEALTHY = "No agent, replica or worker is down."
OUTCOMES = [
    *["succeeded", "incomplete", "failed", "expired"],
    *["overloaded", "contributor_failed", "policy_unavailable", "unknown"],
]

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    with browser.new_page() as page:
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        yield page
        assert errors == []


@pytest.fixture
def cluster(tmp_path: Path, page: Page) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as cluster:
        open_page(page, cluster.dashboard_url)
        yield cluster


def open_page(page: Page, url: str) -> None:
    page.goto(url)
    expect(page.get_by_role("status")).to_have_text(HEALTHY)


def expect_totals(page: Page, cluster: Cluster, outcomes: list[str] = OUTCOMES) -> None:
    for outcome in outcomes:
        expect(page.locator(f"#total-{outcome}")).to_have_text(f"{cluster.received[outcome]:,}")


def find_card(page: Page, title: str) -> Locator:
    return page.get_by_role("article", name=title)


def get_process_in_state(page: Page, title: str, state: str) -> str:
    return find_card(page, title).locator("li", has_text=state).locator("span").inner_text()


def run_bulwark(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], check=True)


def test_history_survives_a_reload_and_the_port_a_restart(tmp_path: Path, page: Page) -> None:
    page.set_viewport_size({"width": 390, "height": 800})
    with run_cluster(tmp_path) as cluster:
        open_page(page, cluster.dashboard_url)
        assert cluster.run_checks(3) == {"succeeded": 3}
        expect_totals(page, cluster)
        page.reload()
        expect_totals(page, cluster)
        expect(page.locator("#on-time")).to_have_text("100%")
        expect(page.locator("#latency")).to_contain_text("<")
        expect(page.locator("#latency-chart rect").first).to_be_attached()
        expect(page.locator("#rate-chart rect.good").first).to_be_attached()
        clipped_elements = """[...document.querySelectorAll("html, section, article, dl > div")]
            .filter((element) => element.scrollWidth > element.clientWidth).length"""
        assert page.evaluate(clipped_elements) == 0
        label_heights = """[...document.querySelectorAll("svg text")]
            .map((label) => label.getBoundingClientRect().height)"""
        assert min(page.evaluate(label_heights)) >= 12
    expect(page.get_by_role("status")).to_contain_text("No current status")
    with run_cluster(tmp_path) as restarted_cluster:
        assert restarted_cluster.dashboard_url == cluster.dashboard_url
        expect(page.get_by_role("status")).to_have_text(HEALTHY)
        expect(page.locator("#verdicts")).to_have_text("3")


def test_new_dashboard_names_its_period_and_fits_a_narrow_screen(
    cluster: Cluster, page: Page
) -> None:
    page.set_viewport_size({"width": 320, "height": 800})
    with run_command("dashboard", "--directory", str(cluster.directory)) as url:
        open_page(page, url)
        expect(page.locator("#on-time-note")).to_have_text(re.compile(r"of all checks, last \d+ s"))
        overflow = """(() => {
            const table = document.querySelector("table");
            table.querySelectorAll("td").forEach((cell) => (cell.textContent = "1,234,567"));
            return table.parentElement.scrollWidth - table.parentElement.clientWidth;
        })()"""
        assert page.evaluate(overflow) == 0


def test_banner_stays_unchanged_during_an_outage(cluster: Cluster, page: Page) -> None:
    assert cluster.run_checks(1) == {"succeeded": 1}
    cluster.kill_processes("ledger:0:0", "ledger:0:2", "ledger:0:4")
    status = page.get_by_role("status")
    expect(status).to_contain_text("Replicas down: ledger:0:0, ledger:0:2, ledger:0:4")
    texts = set()
    for _ in range(40):
        texts.add(status.inner_text())
        page.wait_for_timeout(200)
    assert len(texts) <= 2, texts


def test_refusals_of_all_banks_are_counted_across_a_new_leader(
    cluster: Cluster, page: Page
) -> None:
    def overload_bank(bank: int) -> None:
        # Running workers can finish checks as fast as this client submits them.
        with cluster.pause_workers():
            wait_until(lambda: cluster.run_checks(200, bank, timeout_ms=500)["overloaded"])
        expect_totals(page, cluster)

    overload_bank(1)
    expect(page.get_by_role("status")).to_contain_text("429 overloaded: ")
    expect(page.locator("#on-time")).not_to_have_text("100%")

    leader = get_process_in_state(page, "Shard 0", "leader")
    page.evaluate("""() => {
        const element = document.getElementById("problems");
        window.lines = [];
        const record = () => lines.push(...[...element.children].map((line) => line.textContent));
        new MutationObserver(record).observe(element, { childList: true });
    }""")
    cluster.kill_processes(leader)
    expect(page.get_by_role("status")).to_contain_text(f"Replicas down: {leader}")
    assert get_process_in_state(page, "Shard 0", "leader") != leader
    alarms = {line for line in page.evaluate("lines") if line.startswith("Replicas down")}
    assert alarms == {f"Replicas down: {leader}"}
    overload_bank(2)


def test_an_outage_is_reported_and_its_checks_do_not_become_recent(
    cluster: Cluster, page: Page, browser: Browser
) -> None:
    """The dashboard of `page` is paused for over a minute, and that of `live_page` runs."""
    with (
        run_command("dashboard", "--directory", str(cluster.directory)) as url,
        browser.new_page() as live_page,
    ):
        open_page(live_page, url)
        status = live_page.get_by_role("status")
        with pause_process(cluster.get_supervisor_pid()):
            assert cluster.run_checks(3) == {"succeeded": 3}
            expect(live_page.locator("#on-time")).to_have_text("100%")
            replicas = ["ledger:0:0", "ledger:0:2", "ledger:0:4"]
            cluster.kill_processes(*replicas)
            expect(status).to_contain_text("Shard 0 has no leader with a quorum")
            assert cluster.run_checks(4, bank=1, timeout_ms=1000) == {"unknown": 4}
            refused_at = time.monotonic()
            expect(status).to_contain_text("Replicas down: " + ", ".join(replicas))
            for figure in ["#on-time", "#refused", "#latency"]:
                expect(live_page.locator(figure)).to_have_text("Unknown")
            expect(live_page.get_by_text("Stale: the counts and charts lack")).to_be_visible()
            expect(find_card(live_page, "Group 1")).to_contain_text("Group 1 unknown")

            cluster.start_processes(*replicas[:2])
            expect(status).to_contain_text("Shard 0 waits for the return of ledger:0:4.")
            expect(find_card(live_page, "Shard 0").locator("li b")).to_have_text(
                ["recovering", "waiting", "recovering", "waiting", "down"]
            )
            time.sleep(max(0, refused_at + 60 - time.monotonic()))

        # The agent that gave the 503s cannot report them before the shard serves.
        live_page.evaluate("""() => {
            const element = document.getElementById("on-time");
            window.values = [];
            const record = () => values.push(element.textContent);
            new MutationObserver(record).observe(element, { childList: true });
        }""")
        with pause_process(cluster.get_process("bank:bank-01")["pid"]):
            cluster.start_processes(replicas[2])
            expect(status).to_contain_text("Agents down: bank:bank-01")
            assert live_page.evaluate("values") == []

        # A job whose outcome was unknown can have been saved, and then expires.
        for shown_page in [page, live_page]:
            expect_totals(shown_page, cluster, ["succeeded", "unknown"])
            expect(shown_page.locator("#recent-unknown")).to_have_text("0\N{EN DASH}4")
            expect(shown_page.locator("#refused")).not_to_have_text("Unknown")
            assert shown_page.locator("#refused").inner_text().split("\N{EN DASH}")[0] == "0"
            assert shown_page.locator("rect.good, rect.warning").count() == 0
        expect(live_page.locator("#recent-succeeded")).to_have_text("0")
        expect(live_page.locator("#on-time")).to_have_text("0%")
        expect(page.locator("#recent-succeeded")).to_have_text("0\N{EN DASH}3")
        expect(page.locator("#on-time")).to_contain_text("0\N{EN DASH}")


def test_groups_without_a_quorum_are_reported(cluster: Cluster, page: Page) -> None:
    def kill_majority(group: int) -> list[str]:
        coordinator = get_process_in_state(page, f"Group {group}", "coordinator")
        others = [name for index in range(5) if (name := f"worker:{group}:{index}") != coordinator]
        cluster.kill_processes(coordinator, *others[:2])
        expect(page.get_by_role("status")).to_contain_text(f"Group {group} is unavailable")
        return sorted([coordinator, *others[:2]])

    killed_workers = kill_majority(0)
    expect(find_card(page, "Group 0")).not_to_contain_text("triples")
    assert cluster.run_checks(3) == {"succeeded": 3}
    killed_workers += kill_majority(1)
    expect(page.get_by_role("status")).to_contain_text("Shard 0 has no group that takes jobs")
    expect(page.locator("#latency")).to_have_text("Unknown")
    assert cluster.run_checks(3, timeout_ms=1000)["succeeded"] == 0
    expect_totals(page, cluster)
    expect(page.locator("#on-time")).to_have_text("50%")
    expect(page.get_by_text("Workers down:")).to_have_text(
        "Workers down: " + ", ".join(killed_workers)
    )
    for title in ["Group 0", "Group 1"]:
        expect(find_card(page, title).get_by_text("up", exact=True)).to_have_count(2)


def test_a_bank_is_down_only_without_any_agent(tmp_path: Path, page: Page) -> None:
    with run_cluster(tmp_path, "--agents-per-bank", "2") as cluster:
        open_page(page, cluster.dashboard_url)
        # The page's status comes from this agent until it fails.
        cluster.kill_processes("bank:bank-00", "worker:1:3")
        expect(page.get_by_role("status").locator("p")).to_have_text(
            ["Workers down: worker:1:3", "Agents down: bank:bank-00"]
        )
        expect(find_card(page, "Group 1")).to_contain_text("Guests: worker:0:")
        assert cluster.run_checks(2, bank=1) == {"succeeded": 2}
        expect(page.locator("#on-time")).to_have_text("100%")

        cluster.kill_processes("bank:bank-00:1")
        expect(page.get_by_role("status")).to_contain_text("Agents down: bank:bank-00, bank:")
        expect(page.get_by_role("status")).to_contain_text("No working agent: bank-00.")
        expect(page.get_by_role("status")).to_contain_text("checks are incomplete")
        expect(page.locator("#on-time")).to_have_text("Unknown")
        assert cluster.run_checks(2, bank=1, timeout_ms=3000)["incomplete"] == 2
        for _ in range(5):
            assert cluster.run_checks(1, bank=1, key="retry", timeout_ms=3000)["incomplete"] == 1
        outcomes = cluster.run_checks(3, bank=2, contributors=["bank-00"], timeout_ms=1000)
        assert outcomes == {"contributor_failed": 3}
        expect_totals(page, cluster)


def test_added_and_drained_groups_are_listed(cluster: Cluster, page: Page) -> None:
    authority, keys = cluster.directory / "authority", cluster.directory / "added"

    def publish_change(command: str, *arguments: object) -> None:
        run_bulwark("authority", command, "--directory", authority, *arguments)
        directories = [Path(entry["config_file"]).parent for entry in cluster.manifest["processes"]]
        run_bulwark("install", "--bundle", authority / "public", *directories)

    publish_change("drain", 1)
    expect(find_card(page, "Group 1")).to_contain_text("Group 1 drained")
    cluster.kill_processes(*[f"worker:1:{member}" for member in range(5)])
    expect(find_card(page, "Group 1")).to_contain_text("No current report")
    expect(page.get_by_role("status")).to_have_text(HEALTHY)

    # The new workers never start. They get the admin ports of the stopped ones.
    plan = cluster.directory / "added.toml"
    plan.write_text(
        "".join(
            f'[[process]]\nname = "worker:2:{member}"\noperator = "bank-1{member}"\n'
            f'address = "{address}"\n'
            for member, address in enumerate(
                cluster.get_process(f"worker:1:{member}")["admin_address"] for member in range(5)
            )
        )
    )
    names = [f"--process=worker:2:{member}" for member in range(5)]
    run_bulwark("keygen", "--plan", plan, "--directory", keys, *names)
    publish_change("add", *(keys / "requests").iterdir())
    expect(page.get_by_role("status")).to_contain_text("Group 2 is not started")
    assert cluster.run_checks(2) == {"succeeded": 2}
    expect_totals(page, cluster)


def test_the_dashboard_command_hides_the_token_and_marks_stale_figures(
    cluster: Cluster, page: Page
) -> None:
    token = cluster.manifest["banks"][0]["api_token"]
    with run_command("dashboard", "--directory", str(cluster.directory)) as url:
        open_page(page, url)
        for path in ["", "dashboard.js", "status.json"]:
            assert token not in cluster.http.get(url + path).raise_for_status().text
        assert cluster.http.get(url, headers={"Host": "other.example"}).status_code == 421
        cluster.run_checks(1)
        expect(page.locator("#on-time")).to_have_text("100%")

        stalled_routes: list[Route] = []
        page.route("**/status.json", lambda route: stalled_routes.append(route))
        expect(page.get_by_role("status")).to_contain_text("No current status")
        expect(page.get_by_text("Stale: nothing below is current.")).to_be_visible()
        expect(page.locator("#on-time")).to_have_text("Unknown")
        page.unroute("**/status.json")
        expect(page.get_by_role("status")).to_have_text(HEALTHY)

        cluster.kill_processes("bank:bank-00")
        expect(page.get_by_role("status")).to_contain_text("No current status")
        expect(page.locator(".stale-notice")).to_be_visible()

        status = cluster.http.get(url + "status.json").json()
        status["history"]["error"] = "<b>markup</b>"
        page.route("**/status.json", lambda route: route.fulfill(json=status))
        expect(page.get_by_role("status")).to_contain_text("<b>markup</b>")


def test_banks_with_unusable_books_are_named(tmp_path: Path, page: Page) -> None:
    header = "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents"
    for bank in ["bank-01", "bank-02"]:
        (tmp_path / f"{bank}.csv").write_text(f"{header}\nb-1,100,0,1\n")
    with run_cluster(tmp_path / "cluster", "--positions", str(tmp_path)) as cluster:
        open_page(page, cluster.dashboard_url)
        (tmp_path / "bank-01.csv").rename(tmp_path / "bank-01.moved")
        assert cluster.run_checks(3)["incomplete"] == 3
        expect(page.get_by_role("status")).to_contain_text("Failing banks: bank-01.")
        (tmp_path / "bank-02.csv").rename(tmp_path / "bank-02.moved")
        assert cluster.run_checks(2) == {"contributor_failed": 2}
        expect(page.get_by_role("status")).to_contain_text("Failing banks: bank-01, bank-02.")
        expect(page.locator("#agents b")).to_have_text(["up", "failing", "failing"])
        expect_totals(page, cluster)
        expect(page.locator("#on-time")).to_have_text("60%")

        for book in tmp_path.glob("*.moved"):
            book.rename(book.with_suffix(".csv"))
        expect(page.locator("#agents b")).to_have_text(["up"] * 3)
