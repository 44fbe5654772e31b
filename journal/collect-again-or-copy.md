# Collect a job again, or copy its inputs to the replicas

**Problem.** With [batches](batch-protocol.md), a job's inputs are only in the memory of three members and of their banks. If its group loses them, the leader collects the job again, which needs
its submitter, reads every bank, and can cost a unit of budget. 1ae7cd0 kept the inputs on three replicas' disks instead. Which is better under faults?

## What was built

Commit 9f871e11 is the strongest form of the copies, and the next commit removes it. Each bank also sends its input to three replicas, and its vote counts
once they have synced it. A stalled row gets another lease with the same inputs as soon as its group is available, which needs no bank and no budget. Inputs are sealed for one group, so copies cannot help
if that stays down. The prototype therefore *also* collects again, and the first lease wins.

The leader's part is real code. The replicas' store is a model in the simulator, without CPU time or limits on the disk, which favours the copies.

## Method

`bulwark-simulator --copies --count 96`, with and without `BULWARK_COPY_INPUTS=1`, on top of 5a8c2238. Four groups get 100 checks/s of 60 banks, at a 20 ms round trip and the default timeout. The fault
comes at the last arrival, and a restart takes 0.1 to 1 s. Each row has 12 seeds. It counts the jobs that were saved and unfinished at the fault, 157 to 173 in all four groups. Every verdict was checked.

| Fault | Again: incomplete, expired | Copies: incomplete, expired | Jobs that cost a second unit: again, copies | Slowest complete verdict, ms: again, copies |
|---|---|---|---|---|
| None | 0, 0 | 0, 0 | 0, 0 | 251, 263 |
| The leader, one member of each group and one agent die | 0, 0 | 0, 0 | 0, 0 | 612, 517 |
| A group restarts | 0, 0 | 0, 0 | 14, 18 | 1,277, 1,377 |
| A group dies | 0, 0 | 0, 0 | 17, 13 | 1,166, 1,189 |
| Everything restarts | 0, 0 | 0, 0 | **111, 22** | 2,187, 2,316 |
| A group dies, and a contributor's only agent | 17, 0 | 28, 0 | 17, 28 | 249, 271 |
| A group restarts, and a contributor's only agent dies | **15, 0** | 0, 0 | 15, 0 | 267, 1,878 |
| A group restarts, and a submitter's only agent dies | **7, 6** | 0, 0 | 7, 0 | 273, 1,661 |

The designs draw different random numbers, so the jobs in the failed group differ; that explains 17 against 28. In the last row, nine more jobs expired without copies, whose 202 came just after the fault.

| Without a fault | Again | Copies |
|---|---|---|
| Bytes that the replicas receive, for each check | 21 kB | 129 kB |
| Median time to the 202 | 63 ms | 74 ms |
| Median time to the verdict | 209 ms | 221 ms |

The batches here have about one row. In full ones, three copies of 60 positions of 290 bytes add 52 kB, or 2.5 Gbit/s of synced writes at 6,000 checks/s. That is calculated, not measured.
The 11 ms could overlap the commit. The bytes cannot be avoided. On real processes, 1ae7cd0's copies were part of the path that [batches replaced](batch-protocol.md), and their cost was not measured alone.

## Choice

**Collect again.** Copies save a job only if three members of its group restart *and* a bank's every agent stays down, within its 150 ms of evaluation. That was about one job in each run, at a time when
every new check is incomplete anyway. They also spare a unit of budget when everything restarts. For that, every check would pay six times the replicas' traffic, and the ledger would keep a store of inputs beside
the code that collects again.

I expected copies to be faster after a group's restart. They are not: the lease lapses after 0.8 s in both designs, and another group is ready before the restarted one has new triples.
