"""A pytest plugin that fails a run in which a test is skipped for an unlisted reason."""

import pytest

EXPECTED_REASONS = {
    "needs root and BULWARK_FAULT_MATRIX=1",
    "a time namespace needs root with CAP_SYS_ADMIN and CAP_SYS_TIME",
    "one core is too slow to start the cluster",
}
MIN_LOAD_CORE_COUNT = 4


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--machine-core-count", type=int, help="the cores of all suites together")


def pytest_sessionfinish(session: pytest.Session) -> None:
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if reporter is None:
        return
    expected_reasons = set(EXPECTED_REASONS)
    if session.config.getoption("machine_core_count") < MIN_LOAD_CORE_COUNT:
        expected_reasons.add(f"the load needs {MIN_LOAD_CORE_COUNT} cores")
    for report in reporter.stats.get("skipped", []):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if reason not in expected_reasons:
            reporter.write_line(f"\nUnexpected skip of {report.nodeid}: {reason}")
            session.exitstatus = pytest.ExitCode.TESTS_FAILED
