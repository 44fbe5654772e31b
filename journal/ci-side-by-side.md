# CI runs its suites side by side

## Problem

CI took 32 to 38 minutes on 32 cores at 1ae7cd0. Timing each of its 1,196 Rust tests on a busy host gave about 4,600 s in all: 1,621 in cluster tests, 1,024 in the replication simulator,
875 in the shard simulator, 338 in fault runs and 280 in the ledger's shard tests. `cargo test` ran one binary after another, with three clusters and one fault run at a time, and Python started afterwards.
A cold build takes 60 CPU-minutes, or 171 s.

## Changes

| Change | Result by itself, at 1ae7cd0 on a busy host |
|---|---|
| nextest, two threads for each cluster | All Rust tests in 469 s on 16 cores |
| pytest-xdist for `tests/` | 132 s with four processes on 8 cores |
| The three suites on their own cores; the Python linters beside the build; load, callbacks and upgrade side by side | Not measured separately |

No test's limit, seed or workload changed for this. `cargo test` still has its semaphore and mutex.

## What failed

- **A test group counts threads, not tests.** `max-threads = 8` with `threads-required = 2` ran four clusters, and the fault runs went one at a time.
- **Two expected failures search for a failing seed.** After the clock rule changed the schedules, one search ran for over 18 minutes. Each now tries a known seed first. Any change of
  the replication simulator's schedules can bring that back.
- **The longest simulation started last,** and ran alone at the end. It now starts first.
- At a load average of 140, three clusters were not ready in time, since their workers run at a lower priority. The suites need their cores.
