# What the correctness fixes cost

b509b2b and 221bdf6 ran alternately on one idle 32-core VM, three runs each, as release builds without LTO:

    bulwark bench --seed 1 --duration 15 --groups 16 --rate 500 --consortium-wide
    bulwark bench --seed 1 --duration 15 --groups 16 --rate 2500

| Figure | b509b2b | 221bdf6 |
|---|---|---|
| All banks at 500/s: p99, ms | 92.0, 80.6, 77.2 | 84.7, 85.5, 79.9 |
| The same: CPU-ms per job | 34.3, 32.4, 31.7 | 33.2, 34.0, 33.7 |
| Small jobs offered at 2,500/s: on time per second | 1,423, 1,417, 1,393 | 1,394, 1,357, 1,334 |
| The same: CPU-ms per job | 18.7, 18.9, 19.3 | 19.1, 19.7, 20.0 |

The medians differ by 4% in capacity and in CPU time, and the ranges overlap. No admitted job was late, and the checker found no violation.
221bdf6 precedes the fixes of ledger time and of workers' progress. The cost to PostgreSQL sources, which run the query four times for a lookup
instead of twice, was not measured.

The same method, later, on a slower VM:

| Figure | b509b2b | 7b75b78 |
|---|---|---|
| All banks at 500/s: p99, ms | 107.8, 100.1, 96.0 | 142.9, 150.3, 182.5 |
| The same: CPU-ms per job | 38.5, 37.1, 37.7 | 45.6, 45.8, 47.2 |
| The same: the agents' part | 12.3, 12.1, 12.2 | 19.1, 19.3, 19.9 |
| Small jobs offered at 2,500/s: on time per second | 1,191, 1,173, 1,183 | 1,050, 1,076, 1,093 |
| The same: CPU-ms per job | 22.7, 23.0, 23.0 | 25.1, 24.8, 24.4 |

Capacity is 9% lower. A check of all banks takes 21% more CPU time, and its p99 is half as long again. No admitted job was late. Nearly all of the
added CPU time is the agents'. The likely cause is the `fsync` of the audit log before each contribution, which was not measured by itself.

The same method after the last fixes:

| Figure | b509b2b | 1c8475b |
|---|---|---|
| All banks at 500/s: p99, ms | 92.3, 78.6, 79.3 | 115.7, 120.6, 124.7 |
| The same: CPU-ms per job | 33.4, 31.3, 31.4 | 43.2, 43.1, 43.3 |
| The same: the agents' part | 10.8, 10.2, 10.3 | 20.3, 20.1, 20.3 |
| Small jobs offered at 2,500/s: on time per second | 1,362, 1,390, 1,389 | 1,264, 1,258, 1,220 |
| The same: p99, ms | 868, 814, 830 | 1,318, 1,328, 1,296 |
| The same: CPU-ms per job | 19.4, 19.3, 19.0 | 20.8, 20.6, 21.0 |

Capacity is 9% lower. A check of all banks takes 38% more CPU time, and its p99 is half as long again. No admitted job was late, and the checker found no
violation. The agents' CPU time has doubled, against 1.6 times at 7b75b78. The likely cause of that rise is the budget store's own thread, which was not measured by itself.
