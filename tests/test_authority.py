"""The authority's commands, killed before and after each of their writes."""

import itertools
import os
import shutil
import signal
import subprocess
from pathlib import Path

from local_cluster import BINARY, run_cluster

# Each needs the ones before it to have taken effect exactly once, or repeats harmlessly.
COMMANDS = ["deactivate bank-02", "drain 1", "rotate begin --ca", "rotate switch", "rotate finish"]


def run_authority(directory: Path, command: str, **environment: str) -> int:
    arguments = [BINARY, "authority", *command.split(), "--directory", str(directory)]
    return subprocess.run(arguments, env=os.environ | environment, capture_output=True).returncode


def read_published_files(directory: Path) -> dict[Path, bytes]:
    paths = [directory / "ca-key.pem", *directory.glob("public/**/*.[jp]*")]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def test_killed_command_takes_effect_wholly_or_not_at_all(tmp_path: Path) -> None:
    library, source = tmp_path / "sync.so", Path(__file__).with_name("fatal_sync.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    with run_cluster(tmp_path / "cluster"):
        authority = tmp_path / "cluster/authority"
    for index, command in enumerate(COMMANDS):
        for number in itertools.count(1):
            copy = shutil.copytree(authority, tmp_path / f"authority-{index}-{number}")
            status = run_authority(
                copy, command, LD_PRELOAD=str(library), FATAL_SYNC_NUMBER=str(number)
            )
            if status == 0:
                assert number > 6
                authority = copy
                break
            assert status == -signal.SIGKILL
            is_unchanged = read_published_files(copy) == read_published_files(authority)
            is_committed = not is_unchanged or (copy / "pending-revision.v1.json").exists()
            assert run_authority(copy, command) == 0 or is_committed, (command, number)
            agent = shutil.copytree(tmp_path / "cluster/bank-00", copy / "agent")
            installation = [BINARY, "install", "--bundle", str(copy / "public"), str(agent)]
            subprocess.run(installation, check=True, capture_output=True)
            assert run_authority(copy, [*COMMANDS, "renew"][index + 1]) == 0, (command, number)
