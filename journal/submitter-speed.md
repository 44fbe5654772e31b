# The agent's speed as a submitter

**Target:** 6,000 consortium-wide checks per second through one agent on four cores, and no check slower than with 1ae7cd0.
**The rate is met** on [four idle cores](agent-api-threads.md), with a p99 of 17 to 60 ms, and so is nearly 12,000/s. On the busy host of the runs below, the best reached 4,100/s.

## Method

`crates/bulwark/examples/submission_rate` runs a real agent of a consortium of 60 banks, and is itself the desk, the webhook and the leader, which forms a batch every 8 ms.
The agent does all of its work for a check, including its own position. All runs used the `simulation` profile of 0aebf4f7 or a8f5fa7f, on a 32-core host with a load average of 60 to 200.

| Offered checks/s | One thread: CPU-µs for each check, two runs | Served | Four threads, one run | Served |
|---|---|---|---|---|
| 125 | 2,620; 2,592 | All | 2,992 | All |
| 1,500 | 450; 465 | All | 544 | All |
| 6,000 | 241; 280 | 3,988; 1,715 | 319 | 4,102 |

In its first run the single thread was saturated. In the second it got half a core, and the four threads together got 1.3.

## Roofline and profile

A check needs two HTTP exchanges, two calls to the leader, 60 keyed hashes for the borrower, and two sealed inputs. With warm caches and shared frames I estimate 80 µs, so a saturated agent is at three times its floor.

| Part, with its system calls (approximate) | Saturated | One check in each batch |
|---|---|---|
| The HTTP server and its handler | 24% | 9% |
| Building and sending the submission | 14% | 6% |
| Sealing the application | 10% | 3% |
| Callbacks | 11% | 13% |
| Its own position, and the journal's thread | 11% | 22% |
| The write and sync of the seen entry | Under 1% | 11% |

The rest is the runtime, the transport and the kernel's scheduler. No part offers more than a tenth, so I changed none of them. The load matters more: a lone check costs ten times
as much, since it pays alone for two syncs, a dozen wake-ups and cold caches. The benchmark's agent also redials 59 stopped agents, which adds about 5% at 125/s.

## A lone check

`bulwark bench --groups 1 --rate 5 --duration 8 --read-percent 0 --seed 1` on four shared cores, alternately, three times. 1ae7cd0 is a release build. a8f5fa7f lacks whole-program optimization, and precedes the scheduler of bb028ec1.

| Contributors | p50 in ms, 1ae7cd0 | a8f5fa7f | Agents' CPU-ms for each check, 1ae7cd0 | a8f5fa7f |
|---|---|---|---|---|
| 60 | 89, 134, 287 | 44, 60, 137 | 120 to 145 | 183 to 190 |
| 2 to 8 | 53, 64, 279 | 41, 45, 99 | 66 to 82 | 95 to 119 |

The median is lower, but the ranges overlap, and one run of 1ae7cd0 and two of a8f5fa7f missed 3 to 5% of their checks. **The agents' CPU time rose by about two fifths, and the ledger's by a third.** At this rate most of both is the cost
of idle processes. I did not separate the build profile's part from that of the further connections.

## Wrong guesses

- **That the waiting polls for callbacks dominate.** They took 4% of a saturated agent on loopback. They did waste a distant leader's link: each of them returned every callback from its own start,
  so at 4,000 callbacks/s and 70 ms the schedule's simulation read each one 6.6 times.
- **That 4,100/s was the limit of four threads.** A local cluster with more workers than cores gives each agent one thread, so the benchmark needs `BULWARK_AGENT_THREAD_COUNT=4`.

## One read of each callback

The leader now keeps a cursor for each agent (`messages/src/callback_cursor.rs`), and each waiting poll continues the previous response. In the same simulation, 20,000 callbacks take 20,000 reads instead of 131,172.
I did not measure the gain on real processes. A lost response shows as a repeated poll number, which restarts the cursor; otherwise the last page before a quiet period would wait for a poll's 10 s timeout.

| Option | Why not |
|---|---|
| One waiting poll | A callback waits for up to a round trip |
| Polls spaced by the last page's size | A poll that arrives late still returns a round trip's callbacks again |
