"""Reads what one machine records during a run: CPU time, counters and log events."""

import json
import re
import time
import urllib.request
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 5
MAX_WARNING_COUNT = 60
# The timeline is kept for the jobs whose hexadecimal ID starts with this, a sixteenth of all.
SAMPLED_JOB_PREFIX = "0"


def sample_host(pids: Iterable[int]) -> dict[str, Any]:
    """Returns the cumulative times of the host and of the processes `pids`, and their memory."""
    sample: dict[str, Any] = {"time": time.time()}
    sample["host_ticks"] = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    sample |= dict.fromkeys(("user_ticks", "system_ticks", "run_queue_ns", "resident_pages"), 0)
    # For each thread name, the nanoseconds on a core and in a run queue.
    sample["threads"] = {}
    for pid in pids:
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            sample["user_ticks"] += int(fields[11])
            sample["system_ticks"] += int(fields[12])
            sample["resident_pages"] += int(fields[21])
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                running_ns, waiting_ns = map(int, path.read_text().split()[:2])
                sample["run_queue_ns"] += waiting_ns
                name = path.with_name("comm").read_text().strip()
                totals = sample["threads"].get(name, (0, 0))
                sample["threads"][name] = (totals[0] + running_ns, totals[1] + waiting_ns)
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    sample["disk_busy_ms"] = max((int(fields[12]) for fields in disks), default=0)
    names, values = re.findall(r"^Tcp: (.*)$", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    sample["tcp"] = dict(zip(names.split(), map(int, values.split()), strict=True))
    return sample


def read_counters(admin_port: int) -> dict[str, float]:
    """Returns the counters of a local process, or none if it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = ""
    with (
        suppress(OSError),
        opener.open(f"http://127.0.0.1:{admin_port}/metrics", timeout=1) as body,
    ):
        text = body.read().decode()
    matches = re.findall(r"^bulwark_(\w+_total(?:\{.*\})?) (\S+)$", text, re.MULTILINE)
    return {name: float(value) for name, value in matches if float(value)}


def read_events(log_path: Path) -> list[dict[str, Any]]:
    """Returns the batches' events, the timeline of the sampled jobs, and the first warnings."""
    events, warnings = [], []
    received_times: dict[str, str] = {}
    with log_path.open(errors="replace") as lines:
        for line in lines:
            try:
                event = json.loads(line)
            except ValueError:
                event = {"level": "ERROR", "message": line[:300]}
            message = event.get("message")
            if event.get("target") in ("batch_timeline", "contribution_timeline"):
                events.append(event)
            elif event.get("target") != "timeline":
                if event["level"] in ("WARN", "ERROR") and message != "slow check":
                    warnings.append(event)
            elif message == "request received":
                received_times.setdefault(event["submission_id"], event["timestamp"])
            elif event["job"].startswith(SAMPLED_JOB_PREFIX):
                step = {"message": message, "timestamp": event["timestamp"], "job": event["job"]}
                events.append(step)
                if message == "check sent":
                    timestamp = received_times[event["submission_id"]]
                    events.append(step | {"message": "request received", "timestamp": timestamp})
    return events + warnings[:MAX_WARNING_COUNT]
