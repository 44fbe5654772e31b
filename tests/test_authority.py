"""Every command of the authority: killed at each write, repeated, and inside each longer change.

Each case must end in the state of the same commands in their plain order, or in a refusal that has
changed nothing.
"""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import pytest
from local_cluster import BINARY, run_cluster

TESTS_DIRECTORY = Path(__file__).parent
BEGIN_ROTATION = "rotate begin --ca rotation/*"
RETIRE_SHARD = "retire-shard 1 --force"
# Each command, and those that must precede it. Paths are relative to the cluster's directory.
COMMANDS = {
    "create --plan first.toml first/requests/*": [],
    "adopt 0=adopted/cluster/ledger-0-0/data": [],
    "resync --bundle newer/public": [],
    "activate bank-03 --force": [],
    "deactivate bank-02": [],
    "add bank/requests/*": [],
    "remove bank-02": [],
    "replace worker/requests/*": [],
    "rebalance --force": [],
    RETIRE_SHARD: [],
    "remove-shard 1 --force --key-set bank-00/data/jwks.json": [RETIRE_SHARD],
    "activate-policy --force policy.json": [],
    "recover-shard 0 consents/* --key-set bank-00/data/jwks.json": [],
    "configure --plan settings.toml": [],
    f"pin-root-secret bank-01 {'1' * 64}": [],
    "drain 0": [],
    "refresh-shares": [],
    "renew": [],
    BEGIN_ROTATION: [],
    "rotate switch": [BEGIN_ROTATION],
    "rotate finish": [BEGIN_ROTATION, "rotate switch"],
    "resume 0": ["drain 0"],
}
# The steps of each change that takes several revisions.
CHANGES = [
    [BEGIN_ROTATION, "rotate switch", "rotate finish"],
    [RETIRE_SHARD, "remove-shard 1 --force --key-set bank-00/data/jwks.json"],
    ["deactivate bank-01", "remove bank-01"],
]


def get_command_name(command: str) -> str:
    return "-".join(command.split()[: 2 if command.startswith("rotate") else 1])


def run_bulwark(
    directory: Path, arguments: str, fatal_sync_number: int = 0
) -> subprocess.CompletedProcess[str]:
    environment = {
        "LD_PRELOAD": str(directory / "sync.so"),
        "FATAL_SYNC_NUMBER": str(fatal_sync_number),
    }
    words = [BINARY]
    for word in arguments.split():
        words += sorted(map(str, directory.glob(word))) if "*" in word else [word]
    return subprocess.run(
        words, cwd=directory, env=os.environ | environment, capture_output=True, text=True
    )


def run_successfully(directory: Path, arguments: str) -> str:
    result = run_bulwark(directory, arguments)
    assert result.returncode == 0, (arguments, result.stderr)
    return result.stdout


def generate_keys(directory: Path, name: str, processes: list[str]) -> None:
    """Writes the plan `name`.toml, and the join requests in `name`/requests. No address is used."""
    plan = '[settings]\nborrower_id_schemes.number = { templates = ["9{9}"] }\n'
    for index, process in enumerate(processes):
        role, *numbers = process.split(":")
        plan += f'[[process]]\nname = "{process}"\naddress = "{name}-{index}.example:7000"\n'
        if role == "worker":
            group, member = map(int, numbers)
            shard = 2 if name == "shard" else 0
            plan += f'operator = "bank-{5 * group + member:02}"\nshard = {shard}\n'
        elif role == "bank":
            plan += 'agent.positions = { source = "none" }\n'
    (directory / f"{name}.toml").write_text(plan)
    selection = " --process ".join(processes)
    run_successfully(
        directory, f"keygen --plan {name}.toml --directory {name} --process {selection}"
    )


def list_processes(prefix: str) -> list[str]:
    return [f"{prefix}:{index}" for index in range(5)]


def compute_slot_percentages(table: dict[str, Any]) -> dict[int, int]:
    """Returns each shard's part of the slots. Which ones it gets depends on the moves' order."""
    owners = list(itertools.islice(itertools.cycle(table["first_owners"]), 1 << 16))
    for move in table["moves"]:
        slots = move["keys"]["slots"]
        for slot in range(slots["start"], slots["end"] + 1):
            if owners[slot] == move["source"]:
                owners[slot] = move["target"]
    return {shard: round(100 * owners.count(shard) / len(owners)) for shard in set(owners)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A stopped cluster with an added shard, an added bank, and the inputs of every command."""
    directory = tmp_path_factory.mktemp("authority") / "cluster"
    with run_cluster(directory, "--shards", "2", "--groups", "3") as running:
        assert running.run_checks(1) == {"succeeded": 1}
    source = TESTS_DIRECTORY / "fatal_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "sync.so", source], check=True)
    with tarfile.open(TESTS_DIRECTORY / "released/1ae7cd0/cluster.tar.gz") as archive:
        archive.extractall(directory / "adopted", filter="data")

    workers = list_processes("worker:0") + list_processes("worker:1")
    generate_keys(directory, "first", [*list_processes("ledger:0"), *workers, "bank:bank-00"])
    added = [*list_processes("ledger:2"), *list_processes("worker:3"), "bank:bank-03"]
    generate_keys(directory, "shard", added)
    generate_keys(directory, "bank", ["bank:bank-04"])
    generate_keys(directory, "worker", ["worker:0:4"])
    (directory / "settings.toml").write_text("[settings]\nfee_cents = 30\n")
    policy = json.loads((directory / "bank-00/policies/default.json").read_text())
    (directory / "policy.json").write_text(json.dumps(policy | {"version": 9}))
    (directory / "consents").mkdir()
    for arguments in [
        "authority add --directory authority shard/requests/*",
        "rotate tls-key --requests rotation worker-0-1 ledger-0-3",
        "rotate root-secret --requests rotation bank-00",
        "ledger backup --config ledger-0-0/node.toml --output backup",
        *(
            f"ledger consent --config ledger-0-{index}/node.toml --backup backup "
            f"--output consents/{index}.json --accept-data-loss"
            for index in range(3)
        ),
    ]:
        run_successfully(directory, arguments)
    shutil.copytree(directory / "authority", directory / "newer")
    run_successfully(directory, "authority drain 1 --directory newer")
    return directory


class Authority:
    """A copy of an authority's directory."""

    def __init__(self, cluster: Path, source: Path) -> None:
        self.cluster = cluster
        self.directory = Path(tempfile.mkdtemp(dir=cluster.parent)) / "authority"
        if source.exists():
            shutil.copytree(source, self.directory)

    @classmethod
    def prepare_for(cls, cluster: Path, command: str) -> "Authority":
        sources = {"create": "missing", "adopt": "adopted/cluster/authority"}
        authority = cls(cluster, cluster / sources.get(get_command_name(command), "authority"))
        return authority.copy_and_run(*COMMANDS[command])

    def copy_and_run(self, *commands: str) -> "Authority":
        copy = Authority(self.cluster, self.directory)
        for command in commands:
            run_successfully(self.cluster, f"authority {command} --directory {copy.directory}")
        return copy

    def run_command(self, command: str, fatal_sync_number: int = 0) -> int:
        arguments = f"authority {command} --directory {self.directory}"
        return run_bulwark(self.cluster, arguments, fatal_sync_number).returncode

    def try_command(self, command: str) -> bool:
        """Returns whether `command` was accepted. A refusal must change nothing."""
        files = self.read_files()
        status = self.run_command(command)
        assert status == 0 or (status == 1 and self.read_files() == files), command
        return status == 0

    def read_files(self) -> dict[Path, bytes]:
        paths = [*self.directory.glob("ca-key.pem"), *self.directory.glob("public/**/*.[jp]*")]
        return {path: path.read_bytes() for path in paths}

    def describe_state(self) -> dict[str, Any]:
        """Returns what the bundle says, without the numbers of revisions and the random keys."""
        public = self.directory / "public"
        state: dict[str, Any] = json.loads((public / "topology.json").read_text())
        record = json.loads((public / "cluster-record.json").read_text())["record"]
        del state["revision"]
        return state | {
            "ca_count": (public / "ca.pem").read_text().count("BEGIN CERTIFICATE"),
            "authority_key_count": len(record["authority_keys"]),
            "retired_keys": json.loads((public / "retired-keys.json").read_text()),
            "roles": {bank: member["role"] for bank, member in record["members"].items()},
            "recovery_counts": {shard: len(items) for shard, items in record["recoveries"].items()},
            "slot_percentages": compute_slot_percentages(record["slots"]),
            "removals": {
                shard: (entry["heir"], entry["removed_in"] is not None)
                for shard, entry in record.get("retirements", {}).items()
            },
            "policies": {name: policy["version"] for name, policy in record["policies"].items()},
            **{name: record[name] for name in ["draining_groups", "secret_fingerprints"]},
        }

    def check_usability(self, command: str) -> None:
        """Checks that the CA's key still signs, and that a process accepts the bundle."""
        names = {"create": "first/bank-00", "adopt": "adopted/cluster/bank-00"}
        process = self.directory.with_name("process")
        shutil.copytree(self.cluster / names.get(get_command_name(command), "bank-00"), process)
        for bundle in [self, self.copy_and_run("renew")]:
            run_successfully(self.cluster, f"install --bundle {bundle.directory}/public {process}")


def list_accepted_states(authority: Authority, command: str) -> list[dict[str, Any]]:
    """Returns the state after `command`. Each `refresh-shares` starts a refresh of its own."""
    counts = [1, 2] if command == "refresh-shares" else [1]
    return [authority.copy_and_run(*[command] * count).describe_state() for count in counts]


def test_every_command_is_listed(cluster: Path) -> None:
    names = set()
    for prefix in ["", "rotate "]:
        text = run_successfully(cluster, f"authority {prefix}--help")
        names |= {get_command_name(prefix + name) for name in re.findall(r"\n  ([a-z-]+)  ", text)}
    assert names - {"help", "rotate", "rotate-help"} == set(map(get_command_name, COMMANDS))


@pytest.mark.parametrize("command", COMMANDS, ids=get_command_name)
def test_command_that_is_killed_at_any_write_can_be_repeated(cluster: Path, command: str) -> None:
    start = Authority.prepare_for(cluster, command)
    accepted_states = list_accepted_states(start, command)
    for number in itertools.count(1):
        authority = start.copy_and_run()
        status = authority.run_command(command, number)
        if status == 0:
            assert number > 6
            break
        assert status == -signal.SIGKILL
        assert authority.run_command(command) in (0, 1), number
        assert authority.describe_state() in accepted_states, number
        for steps in filter(lambda steps: command in steps[:-1], CHANGES):
            authority.copy_and_run(*steps[steps.index(command) + 1 :]).check_usability("renew")
        authority.check_usability(command)


@pytest.mark.parametrize("command", COMMANDS, ids=get_command_name)
def test_repeated_command_has_no_further_effect(cluster: Path, command: str) -> None:
    start = Authority.prepare_for(cluster, command)
    authority = start.copy_and_run(command)
    authority.try_command(command)
    assert authority.describe_state() in list_accepted_states(start, command)
    authority.check_usability(command)


@pytest.mark.parametrize("command", COMMANDS, ids=get_command_name)
def test_command_inside_a_rotation_or_a_removal_has_its_plain_effect(
    cluster: Path, command: str
) -> None:
    start = Authority(cluster, cluster / "authority")
    for steps in CHANGES:
        if command in steps:
            continue
        preparation = [step for step in COMMANDS[command] if step not in steps]
        for count in range(1, len(steps)):
            authority = start.copy_and_run(*preparation, *steps[:count])
            is_accepted = authority.try_command(command)
            if is_accepted and command.startswith("resync"):
                # It abandons the steps so far, which the runbook then repeats.
                count = 0
            actual = authority.copy_and_run(*steps[count:])
            expected = start.copy_and_run(*preparation, *[command] * is_accepted, *steps)
            assert actual.describe_state() == expected.describe_state(), steps[:count]
            actual.check_usability("renew")
