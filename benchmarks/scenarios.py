#!/usr/bin/env python3
"""Runs fault and overload scenarios with `bulwark bench`, and checks their targets.

Exits with 1 if a run violates a promise or misses a target. See docs/reference/benchmarking.md.
"""

import argparse
import itertools
import json
import operator
import random
import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

GROUP_SIZE = 5
REPLICA_COUNT = 5
RATE_PER_GROUP = 25
LEADER = "ledger:0:leader"
BURST_BANK = "bank-07"
LATE_BANK = "bank-59"
COMPARISONS = {">=": operator.ge, "<=": operator.le, "==": operator.eq}


@dataclass
class Target:
    """A bound on one figure of a report."""

    name: str
    get_value: Callable[[dict], float]
    comparison: str
    bound: float


@dataclass
class Scenario:
    """The arguments, the fault schedule and the targets of one run."""

    duration_seconds: float
    targets: list[Target]
    faults: list[dict] = field(default_factory=list)
    arguments: list = field(default_factory=list)
    rate: float | None = None


def bound_member(name, comparison, bound):
    """Returns a target on the report's top-level member `name`."""
    return Target(name, lambda report: report[name], comparison, bound)


def build_fault(at_seconds, action, target, duration_seconds=None, **members):
    """Returns one line of a fault schedule."""
    if duration_seconds is not None:
        members["duration_ms"] = round(duration_seconds * 1000)
    return {"at_ms": round(at_seconds * 1000), "action": action, "target": target, **members}


def build_series(steps, interval_seconds, fault_seconds, targets):
    """Returns a scenario that injects the (action, target) `steps` one after another."""
    faults = [
        build_fault(2 + index * interval_seconds, action, target, fault_seconds)
        for index, (action, target) in enumerate(steps)
    ]
    return Scenario(4 + len(steps) * interval_seconds, targets, faults)


def compute_stock_ratio(report):
    """Returns the mean triple stock in the run's last quarter over that in its second quarter."""
    stocks = [second["triple_stock"] or 0 for second in report["per_second"]]
    quarter = len(stocks) // 4
    return mean(stocks[-quarter:]) / max(1, mean(stocks[quarter : 2 * quarter]))


def compute_on_time_fraction(counts):
    """Returns the on-time share of the jobs that the count objects `counts` were offered."""
    counts = list(counts)
    return sum(count["on_time_count"] for count in counts) / sum(
        count["offered_count"] for count in counts
    )


def bound_other_banks(bank, bound):
    """Returns a target on the on-time share of all banks but `bank`."""
    return Target(
        "on-time fraction of the other banks",
        lambda report: compute_on_time_fraction(
            counts for name, counts in report["per_bank"].items() if name != bank
        ),
        ">=",
        bound,
    )


def list_workers(options):
    return [
        f"worker:{group}:{member}"
        for member in range(GROUP_SIZE)
        for group in range(options.groups)
    ]


def list_replicas():
    return [f"ledger:0:{replica}" for replica in range(REPLICA_COUNT)]


OFFERED_ON_TIME = bound_member("on_time_fraction", ">=", 0.999)
ADMITTED_ON_TIME = bound_member("admitted_on_time_fraction", "==", 1)
NO_EXPIRY = bound_member("expired_count", "==", 0)
STABLE_STOCK = Target("stock, last over second quarter", compute_stock_ratio, ">=", 0.9)
RECOVERY = Target(
    "on-time fraction in the last 3 s",
    lambda report: compute_on_time_fraction(report["per_second"][-3:]),
    "==",
    1,
)


def build_steady(options):
    return Scenario(
        15 if options.short else 60,
        [OFFERED_ON_TIME, bound_member("triples_per_job", ">=", 50_000)],
    )


def build_dead_members(options, list_members, targets):
    faults = [
        build_fault(2, "kill", f"worker:{group}:{member}")
        for group in range(options.groups)
        for member in list_members()
    ]
    return Scenario(30 if options.short else 302, targets, faults)


def build_one_dead(options, list_members=lambda: [0]):
    scenario = build_dead_members(options, list_members, [OFFERED_ON_TIME, STABLE_STOCK])
    scenario.arguments = ["--pause-percent-per-minute", 2]
    return scenario


def build_one_dead_random(options):
    return build_one_dead(options, lambda: random.sample(range(GROUP_SIZE), 1))


def build_two_dead(options):
    return build_dead_members(
        options, lambda: random.sample(range(GROUP_SIZE), 2), [NO_EXPIRY, STABLE_STOCK]
    )


def build_pauses(options):
    waste = Target(
        "triples consumed over needed",
        lambda report: report["triples_consumed"] / report["triples_needed"],
        "<=",
        1.02,
    )
    arguments = ["--pause-percent-per-minute", 20, "--pause-ms", "50-30000"]
    return Scenario(60 if options.short else 300, [waste, OFFERED_ON_TIME], arguments=arguments)


def build_rolling_restart(options):
    steps = [("terminate", name) for name in list_replicas() + list_workers(options)]
    return build_series(steps, 1.5 if options.short else 3, 0, [ADMITTED_ON_TIME])


def measure_capacity(options, rate_per_group=125, faults=(), arguments=()):
    """Doubles the rate until a tenth of the jobs miss, and returns the best sustained goodput."""
    capacity = 0.0
    for doubling_count in itertools.count():
        rate = rate_per_group * options.groups * 2**doubling_count
        scenario = Scenario(12, [], list(faults), list(arguments), rate)
        report = run_bench(scenario, options.output_directory / "capacity", options)
        if report is None or report["violation_count"] > 0:
            sys.exit("the capacity run failed")
        goodput = mean(second["on_time_count"] for second in report["per_second"][4:])
        capacity = max(capacity, goodput)
        if report["on_time_fraction"] < 0.9:
            return capacity


def build_burst(options):
    capacity = round(options.capacity or measure_capacity(options))
    start, length = 5, 10 if options.short else 30
    goodput = Target(
        f"goodput during the burst over the capacity of {capacity} jobs/s",
        lambda report: (
            mean(second["on_time_count"] for second in report["per_second"][start : start + length])
            / capacity
        ),
        ">=",
        0.9,
    )
    refusal_latency = Target(
        "refusal latency p99 in ms", lambda report: report["refusal_latency_ms"]["p99"], "<=", 100
    )
    memory = Target(
        "largest resident set in MB",
        lambda report: (
            max(role["peak_resident_bytes"] for role in report["per_role"].values()) / 1e6
        ),
        "<=",
        1000,
    )
    targets = [
        bound_member("admitted_on_time_fraction", ">=", 0.99),
        goodput,
        bound_other_banks(BURST_BANK, 0.99),
    ]
    arguments = ["--burst", f"{BURST_BANK}:{start}:{length}:{3 * capacity}"]
    return Scenario(start + length + 5, [*targets, refusal_latency, memory], arguments=arguments)


def build_link_overload(factor: float, timeout_ms: int) -> Callable[[argparse.Namespace], Scenario]:
    """Returns a builder that offers `factor` times what capped ledger links carry, from idle."""

    def build_scenario(options: argparse.Namespace) -> Scenario:
        faults = [
            build_fault(0, "network_limit", name, mbit_per_second=20 * options.groups)
            for name in list_replicas()
        ]
        arguments = ["--consortium-wide", "--timeout-ms", timeout_ms]
        capacity = options.capacity or measure_capacity(options, 25, faults, arguments[:1])
        duration = 20 if options.short else 60
        goodput = Target(
            f"goodput over the capacity of {capacity:.0f} jobs/s",
            lambda report: report["goodput_per_second"] / capacity,
            ">=",
            0.9,
        )
        blamed = Target(
            "checks with a 424 or a missing bank",
            lambda report: (
                report["refused_count"] - report["overloaded_count"] + report["incomplete_count"]
            ),
            "==",
            0,
        )
        targets = [bound_member("admitted_on_time_fraction", ">=", 0.999), goodput, blamed]
        return Scenario(duration, targets, faults, arguments, rate=round(factor * capacity))

    return build_scenario


def build_late_bank(action: str, **members: int) -> Callable[[argparse.Namespace], Scenario]:
    """Returns a builder in which one bank cannot answer consortium-wide checks from second 3 on."""

    def build_scenario(options: argparse.Namespace) -> Scenario:
        latency = Target(
            "median of the seconds' p99 in ms, from second 6",
            lambda report: median(
                second["latency_ms"]["p99"] for second in report["per_second"][6:]
            ),
            "<=",
            300,
        )
        missing = Target(
            "other missing banks",
            lambda report: len(set(report["missing_counts"]) - {LATE_BANK}),
            "==",
            0,
        )
        faults = [build_fault(3, action, f"bank:{LATE_BANK}", **members)]
        targets = [bound_other_banks(LATE_BANK, 0.999), missing, latency]
        return Scenario(20 if options.short else 60, targets, faults, ["--consortium-wide"])

    return build_scenario


def build_deadline_race(options):
    """Slows the replicas' disks, so that a job takes about the 100 ms until its cut-off."""
    duration = 16 if options.short else 60
    faults = [
        build_fault(second, "disk_delay", name, 1, delay_ms=(6, 8, 10)[second % 3])
        for second in range(duration)
        for name in list_replicas()
    ]
    for index, start in enumerate(range(2, duration - 2, 3)):
        offset_ms = 5000 if index % 2 else -5000
        faults.append(build_fault(start, "clock_skew", LEADER, 1, offset_ms=offset_ms))
        faults.append(build_fault(start + 1.5, "pause", LEADER, random.choice([0.06, 0.15, 0.6])))
        for name in (random.choice(list_workers(options)), f"bank:bank-{index % 4:02}"):
            faults.append(build_fault(start + 0.5, "clock_skew", name, 2, offset_ms=-offset_ms))
    near_cutoff = Target(
        "successes per second within 50 ms of the cut-off",
        lambda report: report["near_cutoff_count"] / duration,
        ">=",
        200,
    )
    targets = [near_cutoff, bound_member("expired_count", ">=", 1)]
    arguments = ["--timeout-ms", "200-210", "--read-percent", 10]
    return Scenario(duration, targets, faults, arguments, rate=225 * options.groups)


def build_leader_faults(action):
    def build_scenario(options):
        targets = [
            bound_member("longest_write_outage_ms", "<=", 500),
            NO_EXPIRY,
            bound_member("leases_per_job", "==", 1),
        ]
        return build_series([(action, LEADER)] * (3 if options.short else 10), 5, 2.5, targets)

    return build_scenario


def build_replica_disks(_options):
    steps = [
        ("wipe", LEADER),
        ("rollback", LEADER),
        ("wipe", "ledger:0:3"),
        ("rollback", "ledger:0:4"),
    ]
    return build_series(
        [*steps, ("disk_full", LEADER), ("disk_stall", LEADER)], 5, 2, [OFFERED_ON_TIME]
    )


def build_worker_disks(_options):
    """Each member of group 0 loses its disk in turn, so the group signs with repaired shares."""
    actions = ["wipe", "rollback", "wipe", "wipe", "wipe"]
    steps = [(action, f"worker:0:{member}") for member, action in enumerate(actions)]
    return build_series(
        [*steps, ("disk_full", "worker:1:0"), ("isolate", "worker:1:0")], 3, 1, [OFFERED_ON_TIME]
    )


def build_shard_restart(_options):
    faults = [build_fault(3, "kill", name, 1) for name in list_replicas()[:3]]
    faults += [build_fault(10, "kill", name, 1) for name in list_replicas()]
    return Scenario(18, [RECOVERY], faults)


def build_webhook_faults(_options):
    faults = [
        build_fault(2, "callback_outage", "bank:bank-00", 6),
        build_fault(10, "callback_stall", "bank:bank-00", 6),
    ]
    return Scenario(20, [NO_EXPIRY, RECOVERY, bound_other_banks("bank-00", 0.999)], faults)


def build_silent_contributor(_options):
    targets = [NO_EXPIRY, RECOVERY, bound_member("refused_count", ">=", 1)]
    return build_series([("pause", "bank:bank-02"), ("isolate", "bank:bank-02")], 7, 5, targets)


def build_agent_restart(_options):
    steps = [(action, "bank:bank-00") for action in ("kill", "terminate", "wipe", "disk_full")]
    return build_series(steps, 4, 0.5, [NO_EXPIRY, RECOVERY])


def build_two_agents(_options):
    """Consortium-wide checks while each of 120 agents restarts, and workers and agents pause."""
    names = [f"bank:bank-{bank:02}{suffix}" for suffix in ("", ":1") for bank in range(60)]
    faults = [build_fault(5 + index, "terminate", name, 0.1) for index, name in enumerate(names)]
    targets = [
        bound_member("on_time_fraction", ">=", 0.999),
        bound_member("incomplete_count", "==", 0),
        Target("p99 in ms", lambda report: report["latency_ms"]["p99"], "<=", 200),
    ]
    arguments = ["--consortium-wide", "--agents-per-bank", 2]
    arguments += ["--pause-percent-per-minute", 2, "--pause-agents"]
    return Scenario(130, targets, faults, arguments)


def build_one_dead_pauses(options):
    """On a few groups, 2% per minute is about two pauses in a run. This has 100 times as many."""
    scenario = build_one_dead_random(options)
    scenario.arguments = ["--pause-percent-per-minute", 200, "--pause-ms", "50-1500"]
    return scenario


def build_wan(options, round_trip_ms, max_p99_ms):
    """Delays every worker and replica by half the round trip. The agents stay beside the load."""
    faults = [
        build_fault(0, "network_delay", name, delay_ms=round_trip_ms // 2)
        for name in list_workers(options) + list_replicas()
    ]
    latency = Target(
        "median of the seconds' p99 in ms, from second 8",
        lambda report: median(second["latency_ms"]["p99"] for second in report["per_second"][8:]),
        "<=",
        max_p99_ms,
    )
    targets = [OFFERED_ON_TIME, STABLE_STOCK, bound_member("leases_per_job", "<=", 1.02), latency]
    arguments = ["--pause-percent-per-minute", 2]
    return Scenario(20 if options.short else 60, targets, faults, arguments)


def build_slow_processes(list_names, action, **members):
    """Returns a builder that slows `list_names(options)` from second 5, at a 20 ms round trip."""

    def build_scenario(options):
        scenario = build_wan(options, 20, 500)
        scenario.faults += [build_fault(5, action, name, **members) for name in list_names(options)]
        return scenario

    return build_scenario


def list_first_members(options):
    return list_workers(options)[: options.groups]


def build_random_faults(options):
    """Overlaps faults of every kind, with one lost disk for each role every 15 s."""
    duration = 30 if options.short else 120
    actions = ["pause", "kill", "terminate", "isolate", "disk_full", "disk_stall", "clock_skew"]
    agents = [f"bank:bank-{bank:02}" for bank in range(10)]
    faults = []
    for names, interval in (
        (list_workers(options), 0.5),
        (list_replicas() + [LEADER] * REPLICA_COUNT, 1.5),
        (agents, 3),
    ):
        for index in range(int(duration / interval)):
            is_disk_loss = index * interval % 15 == 6
            action = random.choice(["wipe", "rollback"] if is_disk_loss else actions)
            start, length = (index + random.random()) * interval, random.uniform(0.05, 2.5)
            fault = build_fault(start, action, random.choice(names), length)
            if action == "clock_skew":
                fault["offset_ms"] = random.randint(-10_000, 10_000)
            faults.append(fault)
    arguments = ["--timeout-ms", "200-3000", "--read-percent", 30]
    return Scenario(duration + 15, [RECOVERY], faults, arguments)


SCENARIO_BUILDERS = {
    "steady": build_steady,
    "one_dead": build_one_dead,
    "one_dead_random": build_one_dead_random,
    "one_dead_pauses": build_one_dead_pauses,
    "two_dead": build_two_dead,
    "pauses": build_pauses,
    "rolling_restart": build_rolling_restart,
    "burst": build_burst,
    "link_overload_2": build_link_overload(2, 3000),
    "link_overload_4": build_link_overload(4, 3000),
    "link_overload_long_timeout": build_link_overload(4, 60_000),
    "bank_dead": build_late_bank("kill"),
    "bank_paused": build_late_bank("pause"),
    "bank_too_slow": build_late_bank("network_delay", delay_ms=2500),
    "deadline_race": build_deadline_race,
    "leader_kill": build_leader_faults("kill"),
    "leader_pause": build_leader_faults("pause"),
    "leader_isolate": build_leader_faults("isolate"),
    "wan_20_ms": lambda options: build_wan(options, 20, 350),
    "wan_70_ms": lambda options: build_wan(options, 70, 1100),
    "member_delay": build_slow_processes(list_first_members, "network_delay", delay_ms=100),
    "member_limit": build_slow_processes(list_first_members, "network_limit", mbit_per_second=60),
    "leader_delay": build_slow_processes(lambda _: [LEADER], "network_delay", delay_ms=100),
    "leader_limit": build_slow_processes(lambda _: [LEADER], "network_limit", mbit_per_second=10),
    "replica_disks": build_replica_disks,
    "worker_disks": build_worker_disks,
    "shard_restart": build_shard_restart,
    "webhook_faults": build_webhook_faults,
    "silent_contributor": build_silent_contributor,
    "agent_restart": build_agent_restart,
    "two_agents": build_two_agents,
    "random_faults": build_random_faults,
}


def run_bench(scenario, directory, options):
    """Runs `scenario` with its files in `directory`, and returns the report if there is one."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    faults = sorted(scenario.faults, key=operator.itemgetter("at_ms"))
    (directory / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    command = [options.binary, "bench", "--groups", options.groups, "--seed", options.seed]
    command += [
        "--rate",
        scenario.rate or RATE_PER_GROUP * options.groups,
        "--duration",
        scenario.duration_seconds,
    ]
    command += ["--faults", directory / "faults.jsonl", "--report", directory / "report.json"]
    command += [
        "--history",
        directory / "history.jsonl",
        "--directory",
        directory / "run",
        *scenario.arguments,
    ]
    command = [str(word) for word in command]
    print(shlex.join(command), flush=True)
    subprocess.run(command, check=False)
    report_path = directory / "report.json"
    return (
        json.loads(report_path.read_text())
        if report_path.exists() and report_path.stat().st_size
        else None
    )


def run_scenario(name, options):
    """Runs the scenario `name`, prints each target, and returns whether all were met."""
    random.seed(options.seed)
    scenario = SCENARIO_BUILDERS[name](options)
    directory = options.output_directory / name
    report = run_bench(scenario, directory, options)
    if report is None:
        return False
    is_success = True
    for target in [bound_member("violation_count", "==", 0), *scenario.targets]:
        value = target.get_value(report) or 0
        is_met = COMPARISONS[target.comparison](value, target.bound)
        status, bound = "met " if is_met else "MISS", f"{target.comparison} {target.bound}"
        print(f"{status} {name}: {target.name} = {value:.6g} ({bound})", flush=True)
        is_success &= is_met
    if is_success:
        shutil.rmtree(directory / "run")
        (directory / "history.jsonl").unlink()
    return is_success


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", metavar="NAME", help=f"default: all of {', '.join(SCENARIO_BUILDERS)}"
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/bulwark"))
    parser.add_argument("--output-directory", type=Path, default=Path("target/scenarios"))
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--short", action="store_true", help="shorten the long scenarios")
    parser.add_argument(
        "--capacity",
        type=float,
        help="in jobs/s, for burst and link_overload_*; default: measured first",
    )
    options = parser.parse_args()
    names = options.names or list(SCENARIO_BUILDERS)
    if unknown_names := set(names) - set(SCENARIO_BUILDERS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    if not options.binary.is_file():
        parser.error(f"--binary {options.binary} does not exist; run `cargo build --release`")
    failed_names = [name for name in names if not run_scenario(name, options)]
    sys.exit(f"missed: {', '.join(failed_names)}" if failed_names else 0)


if __name__ == "__main__":
    main()
