# Two candidates block each other after an exclusion (open)

**Found** by the replication simulator, in one of 1,000 further seeds of `random_absences`. It was not shown on real processes.

**How it showed.** With every fault healed, four followers and one recovering replica elected no leader until the test's timeout.

**Cause.** A candidate with the second longest log wins its pre-vote, in which an excluded replica counts, and then loses the election. Its voters are left
with its ballot. The replica with the longest log refuses that vote without raising its own term, so its next ballot has the same term and a lower index,
and those voters refuse it. Both repeat this in step. `election.rs` and `pre_vote.rs` are as in b509b2b.

**Not tried.** A candidate could start above the highest ballot in its pre-vote's replies.

**Test.** `two_candidates_do_not_block_each_other_after_an_exclusion` is expected to fail. It depends on its seed, so a change to replication can
need another.
