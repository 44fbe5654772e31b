# Ledger time exists only while three running clocks agree

## Problem

At 1ae7cd0 a replica kept its former anchor when no three clocks agreed. Five later fixes each added a rule for a case in which that anchor was wrong: a cap at the fastest clock, a lower bound
from the peers' messages, their unconfirmed gaps, "ahead of all peers" and "behind all peers". Two cases remained, each with an expected failure: with two replicas down, two fast clocks advanced ledger time, and
two slow ones permitted a late success. [Both look like a run with one wrong clock](bugs/fast-follower-moves-ledger-time.md).

## Options

| Option | Result |
|---|---|
| A sixth rule | Impossible: the runs cannot be told apart |
| Assume three correct *running* clocks | Makes P3 conditional on which replicas crash |
| **No time without an agreement** | Both expected failures pass. All five rules and the stored anchor go, and one handover rule replaces two. |

The offset is now a function of the current samples, computed at each reading.

## Decisions on the way

- **A jump in one peer's messages discards all samples, not only that peer's.** After a stop of both local clocks, two silent peers' samples still agree with the stopped wall clock,
  and would form a majority. `samples_from_before_a_stop_of_both_clocks_form_no_majority` has the case. This was found on paper.
- **A sample counts for 1.25 s, not 5 s.** A dead peer's sample follows the local monotonic clock. At a rate error of 8%, 5 s are 400 ms. Regular probes can be 750 ms apart when a
  round waits for a dead peer, so additional probes start at that age.
- **A plain pause keeps the former intervals for intersection.** Otherwise each pause over 50 ms would cost four round trips on a slow link.
- **Messages say whether their sender has ledger time.** Without that, three replicas without time would pass leadership around every 750 ms.

## What failed

`four_replicas_that_include_the_excluded_one_serve` took 2,934 ms with seed 11, against its limit of 2,500. The clock had only changed the random schedule. Three elections had failed for lack of a
restarted replica's vote, and it got its floor 13 ms after the third, when the backoff was 1 s. The backoff now starts again when the set of peers that can vote changes. The test is unchanged.

## Cost

With two replicas down and one wrong clock, the shard waits; 1ae7cd0 served. A follower that reaches only the leader has no ledger time.
