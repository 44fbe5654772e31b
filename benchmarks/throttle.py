"""Holds a host, or some processes, to a third of their time, as a busy hypervisor does."""

import multiprocessing
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

WITHHELD_SECONDS = 0.02
GRANTED_SECONDS = 0.01


def _iterate_periods(start_time: float, end_time: float) -> Iterator[float]:
    """Yields at the start of each period, with the Unix time at which its withheld part ends."""
    period_seconds = WITHHELD_SECONDS + GRANTED_SECONDS
    for index in range(int((end_time - start_time) / period_seconds)):
        period_start = start_time + index * period_seconds
        time.sleep(max(0, period_start - time.time()))
        yield period_start + WITHHELD_SECONDS


def _occupy_core(core: int, start_time: float, end_time: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for release_time in _iterate_periods(start_time, end_time):
        while time.time() < release_time:
            pass


def _stop_periodically(pid: int, start_time: float, end_time: float) -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for release_time in _iterate_periods(start_time, end_time):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(max(0, release_time - time.time()))
        os.kill(pid, signal.SIGCONT)


@contextmanager
def _run_processes(processes: list[multiprocessing.Process]) -> Iterator[None]:
    for process in processes:
        process.start()
    yield
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError(f"a throttling process exited with {process.exitcode}")


@contextmanager
def throttle_host(start_time: float, end_time: float) -> Iterator[None]:
    """Occupies all cores at once with real-time processes, between two Unix times."""
    with _run_processes(
        [
            multiprocessing.Process(target=_occupy_core, args=(core, start_time, end_time))
            for core in os.sched_getaffinity(0)
        ]
    ):
        yield


@contextmanager
def throttle_processes(pids: list[int], start_time: float, end_time: float) -> Iterator[None]:
    """Stops and continues `pids` all at once, between two Unix times."""
    with _run_processes(
        [
            multiprocessing.Process(target=_stop_periodically, args=(pid, start_time, end_time))
            for pid in pids
        ]
    ):
        yield
