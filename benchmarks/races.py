#!/usr/bin/env python3
"""Runs races of applications with holds under random faults, with the checker of `bulwark bench`.

It exits with 1 on a violation. A race counts if checks of two banks were admitted.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SHARD_COUNT = 2
GROUP_COUNT = 4
# One scenario makes a check cheap, and leaves the limits that the races aim at.
POLICY = {
    "format_version": 1,
    "name": "default",
    "version": 1,
    "rules": {
        "max_dti_bps": 4300,
        "max_exposure_months": 60,
        "min_passed_scenarios": 1,
        "scenarios": [{"rate_shock_bps": 200, "max_dti_bps": 5000}],
    },
}


def generate_faults(options: argparse.Namespace) -> Iterator[dict[str, Any]]:
    """Yields a fault of an agent, a leader, a shard's majority or a worker about every 5 s."""
    generator, at_ms = random.Random(options.seed), 0
    while (at_ms := at_ms + generator.randint(2000, 8000)) < 1000 * options.seconds:
        shard, index = (
            generator.randrange(SHARD_COUNT),
            generator.randrange(options.agents_per_bank),
        )
        agent = f"bank:bank-{generator.randrange(options.banks):02}{f':{index}' if index else ''}"
        actions, targets = generator.choice(
            [
                (["kill", "pause", "isolate"], [agent]),
                (["wipe", "disk_stall"], [agent]),
                (["kill", "pause", "isolate"], [f"ledger:{shard}:leader"]),
                (["kill", "pause"], [f"ledger:{shard}:{replica}" for replica in range(3)]),
                (["kill", "pause"], [f"worker:{generator.randrange(GROUP_COUNT)}:0"]),
            ]
        )
        fault = {"action": generator.choice(actions), "duration_ms": generator.randint(300, 3000)}
        yield from ({"at_ms": at_ms, "target": target} | fault for target in targets)


def count_admitted_banks(history_path: Path) -> list[int]:
    """Returns the number of banks with an admitted check in each race."""
    race_banks: dict[str, set[str]] = defaultdict(set)
    with history_path.open() as file:
        for event in map(json.loads, file):
            if event["type"] == "submit" and event["request"]["borrower_id"].startswith("racer-"):
                banks = race_banks[event["request"]["borrower_id"]]
                banks.update([event["bank"]] if event.get("status") == 202 else [])
    return [len(banks) for banks in race_banks.values()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    defaults = {"banks": 60, "agents-per-bank": 2, "race-rate": 7, "seconds": 365, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        paths = {key: Path(name, key) for key in ("policy-file", "faults", "report", "history")}
        paths["policy-file"].write_text(json.dumps(POLICY))
        faults = generate_faults(options)
        paths["faults"].write_text("".join(json.dumps(fault) + "\n" for fault in faults))
        command = [options.binary, "bench", "--consortium-wide", "--rate=5", "--hold-percent=50"]
        command += [f"--shards={SHARD_COUNT}", f"--groups={GROUP_COUNT}"]
        command += [f"--duration={options.seconds}", *(f"--{k}={v}" for k, v in paths.items())]
        for key in ("banks", "agents_per_bank", "race_rate", "seed"):
            command.append(f"--{key.replace('_', '-')}={getattr(options, key)}")
        exit_code = subprocess.run(command, check=False).returncode
        report, counts = (
            json.loads(paths["report"].read_text()),
            count_admitted_banks(paths["history"]),
        )
    print(
        f"{sum(count >= 2 for count in counts)} of {len(counts)} races count, the largest with"
        f" {max(counts)} banks; {report['admitted_count']} of {report['offered_count']} checks"
        f" admitted; {len(report['faults'])} faults; {report['violation_count']} violations"
    )
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
