# Batching an agent's contributions

## The problem

Every bank answers every consortium-wide check: 59 requests and 59 responses per job, each in a packet of its own. The target was half of release
0.1's CPU per job. [The earlier profile](agent-cpu.md) was flat, and the cost followed the wake-ups.

## Options

| Option | Result |
|---|---|
| One request in flight per pair of banks, with the next batch behind it | Not built. At 2,000 jobs/s the busiest submitter sends 420/s, so a 2 ms round trip gathers about 1.5, and most pairs 1. |
| A window for each submitter | Not built. By calculation, 20 ms saves 45% of the packets at 2,000 jobs/s with Zipf submitters, and almost nothing at 500. Contributors still wake for each. |
| **All submitters send at the same instants, every 16 ms of wall time, from 200 jobs/s on** | Kept. The transport already puts queued frames into one record, so no message changes. |
| **One `write` for the audit records of all ready tasks; one budget commit for up to 64 unsynced charges** | Kept. Neither waits for anything. Their gain was not measured by itself. |
| Batched lookups | Not built. A PostgreSQL source runs the bank's own query for one ID, and a CSV lookup is one `statx` and a hash probe. |

## Measurements

An idle 32-core EPYC, 12 groups, 60 single-threaded agents, CSV books, the audit log on and the budget's limit lifted, as `bench` runs them. One trace: 2 s at 30 jobs/s, and 12 s at
600. All builds without LTO, alternately, before the range proofs were added to sealed positions. The figures include 3,540 TLS handshakes.

| Build | Agents' CPU-ms per job | 202, p50 in ms | Callback, p99 in ms | On time |
|---|---|---|---|---|
| Release 0.1, naming 60 banks | 11.95, 11.81, 11.40 | 29, 25, 23 | 471, 349, 296 | 98.7%, 100%, 100% |
| Consortium-wide, batched audit and budget, no common instants | 13.13, 12.82, 12.69 | 33, 31, 30 | 963, 669, 576 | 95.8%, 100%, 99.99% |
| The same with common instants | 10.16, 9.40, 9.33 | 44, 36, 36 | 528, 275, 298 | 100%, 100%, 100% |

Common instants gain 27% by themselves, and cost 6 to 11 ms before the 202. Against release 0.1 the agents save 20%, so **the target is missed**. The second
row shows that today's agent does more per request than 0.1 did; which addition costs most was not measured. 2,000 jobs/s does not fit on this machine, and was not run.

With four threads per agent, on a busy machine at 300 jobs/s, one run each took 13.4 CPU-ms (0.1, with LTO), 15.9 (no batching) and 13.9 (all batching).

**Wrong guess:** that a contributor would wake once per instant, which is 12 times per job at 300 jobs/s. With four threads and idle cores the agents woke 102 times per job, against 90 before.
The likely cause is that a submitter needs some time to write to 59 sockets, so the requests still arrive one by one. The next thing to try is one thread for all contributions.
