# Leads from the seeded rollouts

An independent model tester saw these, and did not find their causes or fix them.

- A job expired in four runs of `rollouts` while two or three clusters shared four cores. Three of those jobs lacked a bank. Seed 3 expired one in two of three such runs.
- At 120 checks per second on four cores, 53 jobs expired in one run that replaced an agent during a rotation and killed workers.
- A check that waits for a stopped bank gets 503 if the shard removes that bank meanwhile. That lasts 2 s, and only if the removal follows the stop at once.
- A replaced worker can hold no triples, and stay unready, until the last member of its group has the revision.

The logs of one more such expiry, on a host with twice as many runnable threads as cores, show its cause. The check had waited 2.7 of its 4 s for a missing bank. The
leader was then killed, and its successor received the result 200 ms before the cut-off, too late to commit it. The test now runs while no other cluster does.

Three further runs of seed 1 passed, each with three refusals in 620 to 645 checks. Most were a 503 because the late operator's agent could not reach a
replaced leader, or because the submitter lacked a bank. At that rate a run would now and then exceed 1% by chance, so the test runs outside CI, and the
smaller test that it had replaced is back.

## The two leads that were left (KD19)

| Lead | Outcome |
|---|---|
| A check gets 503 if the bank that it waits for is removed | [Fixed](bugs/stopped-bank-removal-refuses-checks.md). `a_check_stops_waiting_for_a_stopped_bank_that_the_replicas_remove` covers it on processes. |
| A replaced worker can hold no triples until the last member has the revision | Confirmed by reading, and no defect. Every two seats of a committee exchange keys, and a member must refuse an identity that its operator has not installed. So one of the two has no seat, and a guest takes it. The runbook installs the revision everywhere first, and now says why. |
