"""Runs cells of the fault matrix. Exits with 1 unless all pass, and keeps the others' files."""

import argparse
import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import redirect_stdout
from fnmatch import fnmatch
from pathlib import Path

from promises.run import Options

from .cell import CELLS, GRACE_SECONDS, Cell, run_cell
from .packet_filter import run_command

NAMESPACE_COMMAND = ("unshare", "--net", "--pid", "--mount-proc", "--kill-child")
# Names the cell of a child process that runs under `NAMESPACE_COMMAND`.
CELL_VARIABLE = "BULWARK_MATRIX_CELL"


def report_cell(cell: Cell, binary: Path, arguments: argparse.Namespace) -> bool:
    """Runs `cell` in the current namespaces, prints its result, and returns whether it passed."""
    run_command("ip link set lo up mtu 1500")
    directory = Path(tempfile.mkdtemp(prefix=f"bulwark-{cell.name}-"))
    options = Options(binary, directory, arguments.seed, arguments.duration, arguments.rate)
    options.max_audit_round_count = 1
    with (directory / "events.log").open("w") as log, redirect_stdout(log):
        result = asyncio.run(run_cell(cell, options))
    status = "NO EFFECT" if not result.evidence else "FAILED" if result.failures else "passed"
    counts = ", ".join(f"{name} {count}/{total}" for name, (count, total) in result.counts.items())
    lines = [f"{cell.name}: {status}; {counts}; {result.evidence}", *result.failures]
    if status == "passed":
        shutil.rmtree(directory)
    else:
        lines.append(f"record.json, logs and data are in {directory}")
    print("\n    ".join(lines), flush=True)
    return status == "passed"


def spawn_cell(cell: Cell) -> bool:
    """Runs `cell` in new network and PID namespaces, and returns whether it passed."""
    command = [*NAMESPACE_COMMAND, sys.executable, *sys.orig_argv[1:]]
    return not subprocess.run(command, env=os.environ | {CELL_VARIABLE: cell.name}).returncode


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test-fault-matrix", description=__doc__)
    parser.add_argument(
        "patterns", nargs="*", default=["*"], help="globs of ROLE.FAULT[.PEER|.FILE]"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects the workload and the targets")
    parser.add_argument("--duration", type=float, default=25, help="seconds of fault (default 25)")
    parser.add_argument("--rate", type=float, default=15, help="checks per second (default 15)")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent cells (default 1)")
    arguments = parser.parse_args()
    if arguments.duration <= GRACE_SECONDS or arguments.rate <= 0 or arguments.jobs <= 0:
        parser.error(f"--duration must exceed {GRACE_SECONDS}; --rate and --jobs must be positive")
    binary = Path(os.environ.get("BULWARK_BINARY", ""))
    if not binary.is_file():
        parser.error("the environment variable BULWARK_BINARY must name the bulwark executable")
    if name := os.environ.get(CELL_VARIABLE):
        return not report_cell(next(x for x in CELLS if x.name == name), binary, arguments)

    for pattern in arguments.patterns:
        if not any(fnmatch(cell.name, pattern) for cell in CELLS):
            parser.error(f"{pattern} matches none of {', '.join(cell.name for cell in CELLS)}")
    cells = [cell for cell in CELLS if any(fnmatch(cell.name, x) for x in arguments.patterns)]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        passed_count = sum(executor.map(spawn_cell, cells))
    print(f"{passed_count} of {len(cells)} cells passed")
    return passed_count < len(cells)


if __name__ == "__main__":
    sys.exit(main())
