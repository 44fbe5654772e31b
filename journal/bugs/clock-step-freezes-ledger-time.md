# A step of one replica's clocks stopped ledger time (RESULT1)

Found by an independent model tester.

**Symptom.** The leader's wall and monotonic clocks stepped forward by an hour. Ledger time followed, and then stood still under every leader. A check
with a timeout of 3 s succeeded after 8.7 s.

**Cause.** The majority guarded only wall clocks. Between two probes a replica trusted its monotonic clock, stamped entries with it, and kept every
reading as a lower bound for ever.

**Fix.** The clocks are read at least every 17 ms. If either has advanced by over 50 ms, the replica has no time until probes that it sent afterwards
give a new anchor, or two peers' clocks have advanced as far. The second way keeps a shard running whose three remaining clocks disagree. A host
that was suspended is covered too, since its wall clock jumps. Readings are no longer a lower bound; applied entries are.

**Rejected without an implementation.** Followers that refuse entries from the future: the entry stays in the leader's log, and can commit later. An anchor
that expires after a few probe intervals: it lets steps of a second through. A new probe after every gap: a process that is throttled during each
round trip would never have a time, so gaps of up to 750 ms are ignored while one is being confirmed.

**Tests.** `a_step_of_the_monotonic_clock_does_not_move_ledger_time`, `a_suspended_host_has_no_time_until_its_peers_answer`, and in the simulator
`a_paused_majority_continues_although_its_clocks_disagree`.

**Cost.** A stall of over 50 ms delays the leader's next entry by one more round trip. An idle replica wakes 60 more times a second. No format changes.
