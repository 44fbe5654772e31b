# The terminal store

## Problem

Each job costs one lookup of a random, absent ID and one record of 250 bytes under three keys. CPU, memory and restart time must not grow with
history. The Raft log already is a write-ahead log, so the store only has to be durable at each snapshot.

## Options

One process, a sync after every 13,000 jobs (one snapshot), 32 MiB of cache, one run each on a machine at a load average near 100. The figures
are for the million jobs that end at the given size, and include compaction. The program is `examples/store_comparison.rs` at commit 316a0b3;
the first row was measured at d2e61ab.

| Store | CPU-µs per job at 1 M, 2 M, 4 M, 10 M | Bytes written per job | Resident MiB |
|---|---|---|---|
| fjall, ingestion of sorted tables, default 64 MiB tables | 16, 26, 34, 45 | 670 to 1,480 | 65 to 72 |
| **The same with 2 and 8 MiB tables** | 17, 21, 24, 29 | 890 to 1,330 | 61 to 65 |
| fjall, journal and memtables, default options | 19, 24, 65, stopped | 590 to 780 | 307 to 344 |
| redb 5, one transaction per snapshot | 19, 29, not run | 3,550, then 6,970 | 44 |

- redb copies a 4 KiB page for nearly every random key once the index outgrows a batch, and its file was 705 MB at 2 M against 569.
- With default options, fjall's fifth million had not ended after five minutes of CPU in the lookup thread. The likely cause is that whole
  filters no longer fit the cache. The ingestion rows use partitioned filters, so this row does not isolate the journal's cost. What decided
  against the journal is its memtables, and that its recovery cannot tell damage in the middle from a torn tail.
- A record file with an index of our own was not built: the store is under a tenth of a job's ledger CPU.
- Reopening 10 M jobs (2.8 GB, 620 files) took 106 ms.

## What went wrong with ingestion

- **Level 1 is rewritten after every four ingestions**, and with default tables it holds 256 MiB. Smaller tables gave the second row.
- **Ascending keys are never merged.** A table that overlaps nothing is moved down as it is, so a quiet shard would keep one file for every
  30 s. Each table now ends with the same key.
- **Tombstones did not free the entries.** With 500,000 jobs retained, the directory had 255, 550, 714, 891 and 1,102 MB after each million,
  since compaction prefers moves to merges. Dropping whole tables gives 177, 203, 208, 204 and 234 MB, at 40 µs per job instead of 52. It uses a
  function that fjall exports and does not document.
- **A tree without its manifest opens as empty.** One deleted file made a leader answer "no such job" for acknowledged jobs, because the boot
  check read only the entries. The last key of each tree now holds its end, and all three must reach the snapshot's.
- **Reads wait for the manifest's fsync**, which the library does under its version lock (seen in its source, not measured). On a runtime
  thread that would delay heartbeats, so lookups have a thread of their own.
- **A failed compaction stops the worker, and ingestion goes on.** Each snapshot now asks for that state, and scans the trees to tell damage
  from a full disk.
