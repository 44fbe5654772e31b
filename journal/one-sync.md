# One sync before a vote

## Problem

Every batch waits for the slowest of 60 agents, and on a starved machine each blocking wait costs milliseconds. The [fix for a damaged last frame](bugs/damaged-last-frame-is-undetected.md) synced the head after the
segment, and each frame extended its file. A batch took 7.1 context switches in the journal alone.

## Options

One sync of one copy cannot do it: a torn frame and a damaged one leave the same bytes.

| Option | Result |
|---|---|
| Sync the head right after the answer | Brings the bug back for the length of a sync. |
| Sync the head in parallel | The head can reach the disk without the frame, so a plain power loss would read as lost records: 10 days without the bank. |
| A checksum in each sector of a zeroed file | A zeroed sector still reads as never written. |
| A separate write-ahead file, and no sync of the segment | That file's deletion then loses answered records, whereas the head's costs nothing. |
| A copy behind the frame | A truncation takes both, and the next frame overwrites it while that one can tear. |
| **A copy in one of two slots at the segment's start** | Chosen. It survives a truncation and the next write, and repairs the frame instead of only reporting it. |

Zeros are written ahead of the frames, as many as the segment has bytes of frames, up to 1 MiB. So one sync in 70 to 1,000 extends the file. The head is still written after each frame, since it shows a restored
copy of the segment after a crash of the process. Another thread syncs it twice a second.

## Measurements

`journal_rate DIRECTORY 80000 16` on ext4, three alternating runs on a shared host. The disk's speed varied ninefold, so only the counts are comparable. They cover the whole program.

| | Context switches for each batch | CPU-seconds | Rows/s at the end |
|---|---|---|---|
| Two syncs, growing file | 7.1, 7.1, 7.1 | 2.5, 1.9, 1.7 | 2,110, 3,058, 9,426 |
| One sync, zeroed file | 3.1, 3.1, 3.0 | 1.9, 1.6, 1.3 | 4,576, 8,307, 76,794 |

The two changes were not measured apart. An earlier study had 4.5 waits for a sync in a growing file, and 2.1 in a zeroed one. On processes with 10 ms added to each sync, the 202 came after 25 ms instead of 45
([the runs](two-agents-latency.md#measurements)).

A refusal's `Retry-After` took a further journal operation after the sync, and with the default budget most batches have a refusal. It is now computed with the refusal, which saves two wake-ups in series. That was not timed.

## What failed, or was not worth it

- The slots were first filled with zeros. An agent whose index cannot be written starts a segment at each retry, which then took 260 KiB. They are sparse now.
- A row costs 3 to 4 µs in the journal, merges included, and the profile is flat. The memory table's hasher is 1.3% of that, so it stays. A batch's wake-ups cost more than its rows.
