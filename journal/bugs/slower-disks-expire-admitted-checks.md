# After the replicas' disks slow down, checks that cannot finish are admitted

**Open.**

**Found by** an independent model tester, on processes.

**Symptom.** A shard served 5 checks/s with the default timeout, and every replica's fsync then took 700 ms. 34 of 94 admitted checks expired, nearly all within 20 s. With 10 checks/s and 550 ms, 75 of 166 expired.
A round trip that rose to 420 ms expired 15 of 42. With an fsync of 300 ms, all 250 succeeded. cbfbf599 has the bug too.

**Cause**, by reading. `Delay::predict_ms` returns at most the shortest delay ever seen plus the work divided by the rate. Both are from the fast period, and the rate decays over 10 s. The measured `PathDelays` are no lower bound for that prediction.

**Two attempts failed in the model.** A lower bound of one round trip and one fsync for each commit left 61% late. With two fsyncs for each of the three commits (65b757c8), neither expected failure of this entry kept its miss.
But a cold shard on very slow disks then refused every check for good, and `rows_without_enough_time_block_no_later_row_of_their_bank` failed. Both bounds also raised the losses beside a backlog from under 20% to 27% and 32%.

**Test.** `jobs_that_are_admitted_after_the_disks_slow_down_finish` is expected to fail. In the model, 72 of 118 admitted jobs are late with 550 ms, and none with 300 ms. With 700 ms, all are.

## A burst on slow disks

**Open, and a regression since cbfbf599.** The same tester submitted 150 checks to one group, 3 s after the fsync had risen to 340 ms. In 5 of 10 bursts, 63 or 64 of 136 admitted checks expired. At 300 ms, 3 of 16 bursts had expiries.
cbfbf599 refused instead: it had no expiry in 6 bursts at 340 ms, and one in 16 bursts at 300 ms. But it finished only 9 to 15 checks of a burst, against 73 to 150 now.

**Cause**, by reading, and not bisected. Since [the latency is measured](higher-latency-collapses-window.md#a-gradual-rise), a group's initial rows scale with `PathDelays`. So a second full batch starts after the first one's results, too late for its own commits, which the prediction above underestimates.

**The attempts above are this one's too.** The change that causes it stays, since it ended lasting refusals of 80 to 90% on slow disks and a rising round trip.

**Test.** `admitted_jobs_of_a_burst_on_slow_disks_finish` is expected to fail. In the model, 76 jobs are late with 340 ms, and none with 300 ms.
