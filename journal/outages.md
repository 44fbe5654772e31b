# Outages by kind of fault

**Problem.** Earlier figures came from a light load on loopback, and counted admitted jobs. A review of batches found that a bank cut from the leader got 503 for 4.2 s, and that jobs expired after
all connections were dropped. No benchmark dropped packets under load.

**Method.** `benchmarks/outages.py`. All runs here are development builds with 3 groups and 10 banks of two agents, at 30 checks/s unless stated, on eight cores of a host whose load average
was 80 to 200 on 32 cores. So 30/s is half of a nominal capacity of 60/s, not of a measured one. Without a fault a check takes 0.25 s.

The kernel had no `netem`, so the delay comes from the preloaded library of `bulwark bench`. That library also gives each process a group ID, by which the fault matrix's nftables rules tell dialers apart.

## Runs

Each cell is one run: failed checks of 560, the time from the first to the last, and the load average.

| Case | Before | With probes and relays | And the offers | And the window |
|---|---|---|---|---|
| `leader_cut_from_workers` | 130, 4.8 s, 127; 125, 4.6 s, 119 | 0, 79 | | |
| `leader_cut_from_banks` | 178, 16 s, 131; 58, 2.6 s, 123 | 0, 79 | | |
| `connections_dropped` | 335, 16 s, 131; 165, 9.6 s, 139 | 0, 79 | | |
| `slow_fsync` | | 274, 14 s, 95 | 191, 12 s, 126 | 0, 123 |
| `bank_cut_from_workers` | 0, 136 | 0, 95 | | |
| `leader_lost`, `site_lost`, `group_lost` | | 0; at 96, 133 and 79 | | |
| `agent_lost` | | | | 0, 123 |
| 5% loss on every link, side by side | 0, p99 0.58 s, 129 | 0, p99 0.66 s, 129 | | |

The runs before had the busier host, and the 16 s include its 429s. Probes and relays were not measured apart; each of their unit tests fails without its rule.

**Runs on a starved host.** While a test suite ran at a higher priority (load average 140 to 206), the last build lost 27 to 92% in `site_lost`, `connections_dropped`, both cuts of the leader,
`bank_cut_from_banks`, `slow_fsync` and `group_lost`. All but `leader_cut_from_workers` had 429s before the fault. Without any fault, the first and the last build then lost 137 and 133 of 560 side by side.
Three cells of the fault matrix failed in that period too: `leader.inbound`, `leader.cut-link.agent` and `leader.cut-link.coordinator`.

**Afterwards,** at a load average of 39 to 57, the last build passed those three cells with every check on time. `bank_cut_from_banks`, `leader_cut_from_workers` and `site_lost` lost no check, and nor did
`group_lost` at 89/s, 90% of the capacity that the script measured on four cores. `connections_dropped` lost 42 within 2.9 s, nearly all by 429, and no job expired. **Why that run was slower than the first is not known:**
the script deletes the logs of a run that meets its target.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| 10 to 16 s of failures after all connections were dropped | TCP finds a dead connection only 1.5 s after its next write. A check passes five kinds of link, and a new leader uses others that were idle, so the timeouts added up. An agent that waits in long polls writes nothing at all. | One stall probes every connection, and a stalled majority is closed at once |
| 2.6 to 4.8 s of failures after a cut of the leader | The only remedy was a handover: 1.5 s for the connections to close, then 1 or 2.5 s of comparisons | Agents and workers call the leader through a follower as soon as their link stalls |
| With a slow `fsync`, no group was available for two seconds | An offer lasts 500 ms from its entry's time, and was 600 ms old when it was applied. The parameters adapt only after three samples. | Offers age only up to the leader's oldest unapplied entry |
| A third of the checks still got 429 | A window was capped at 1.7 s of throughput, and a row spends 1.2 s in two commits. Twenty groups hid that in the queueing model, since they are sometimes idle and so prove a higher rate. | The part of a commit that a collection does not share raises the cap |

## Options

**Detecting a dead connection.**

| Option | Verdict |
|---|---|
| A shorter `TCP_USER_TIMEOUT` | Not built. It also ends connections to a paused peer with a full window, and on slow links, and the timeouts would still add up. |
| Pings with replies on every link | Not built. An agent has 500 links at full scale, and a busy peer would look dead. |
| Closing a stalled connection once a new one opens | Not built. At 5% loss about one tail segment in 1,000 stalls, and each would lose its session's calls. |
| **The kernel's count of retransmission timeouts** | Kept. It costs one `getsockopt` in 100 ms for each connection that has lately written, and 2.5 probes a second from each idle worker to the leader. |

The majority counts only the connections that the process opened. Peers replace the others, which would dilute the count before the process has probed.

**A cut leader.** A faster handover lets one client's connections choose the leader, which is why it is limited to one in 10 minutes. A relay has no such limit and moves no role.
Its first draft waited for the long poll at the leader to fail, which takes 1.5 to 5 s, and served only agents. The leader's own messages to members are not relayed: the coordinator
learns each lease by its poll and issues a further plan, so checks take 0.6 s until the handover.

**The window's cap**, in the queueing model, whose other requirements must all still hold:

| Added to the cap | Small shards with a slow `fsync`, 27 runs | Other requirements |
|---|---|---|
| Nothing | 10 runs lose 0.1 to 39% | |
| Four commits, on top of the target | None loses a check | 6% late when the leader's link slows, since that queue also lengthens commits |
| Four times a commit less a collection | None | 0.2% refused in one run at 75 ms, where the difference is noise |
| **Four times a commit less 1.5 collections** | None | Unchanged |

Each commit takes two `fsync`s, since a result arrives just after the next write has begun. Concurrent writes would halve that, but the log relies on only its last frame being torn.

## Wrong guesses

- The first `site_lost` had a p99 of 1.2 s. The schedule resolved `leader` after the packets were already dropped, and so paused the successor too.
- The fix of the offers alone was expected to meet the target. It moved the failures from 49% to 34%.
