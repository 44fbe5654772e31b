"""Follows docs/banks/tutorial.md as it is written, on a real cluster."""

import doctest
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from support import PROJECT_DIRECTORY, WAIT_TIMEOUT_SECONDS

ROOT_DIRECTORY = PROJECT_DIRECTORY.parents[1]
TUTORIAL_FILE = ROOT_DIRECTORY / "docs/banks/tutorial.md"


def fail_at_timeout(*_: object) -> None:
    raise TimeoutError("the tutorial waits forever")


def test_tutorial_prints_what_it_says(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("deploy").symlink_to(ROOT_DIRECTORY / "deploy")
    Path("bulwark").symlink_to(os.environ["BULWARK_BINARY"])
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    [script] = re.findall(r"```sh\n(.*?)```", TUTORIAL_FILE.read_text(), re.DOTALL)
    command = ["sh", "-ec", script.replace("bulwark up", "exec bulwark up")]
    former_handler = signal.signal(signal.SIGALRM, fail_at_timeout)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            signal.alarm(3 * WAIT_TIMEOUT_SECONDS)
            assert process.stdout is not None
            assert any(line.startswith("ready") for line in process.stdout), "bulwark up failed"
            results = doctest.testfile(str(TUTORIAL_FILE), module_relative=False)
        finally:
            signal.alarm(0)
            signal.signal(signal.SIGALRM, former_handler)
            process.terminate()
            process.communicate()
    assert (results.failed, results.attempted > 30) == (0, True)
