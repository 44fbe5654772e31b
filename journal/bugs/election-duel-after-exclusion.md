# Two candidates blocked each other after an exclusion

**Found** by the replication simulator, in one of 1,000 further seeds of `random_absences`. It was not shown on real processes.

**How it showed.** With every fault healed, four followers and one recovering replica elected no leader until the test's timeout.

**Cause.** A candidate with the second longest log wins its pre-vote, in which an excluded replica counts, and then loses the election. Its voters are left
with its ballot. The replica with the longest log refuses that vote without raising its own term, so its next ballot has the same term and a lower index,
and those voters refuse it. Both repeat this in step. b509b2b has the same code.

**Fix.** If a replica that granted the pre-vote has a ballot above the candidate's next one, the candidate first takes that ballot. Raising a ballot is always safe.

**Tests.** `a_candidate_starts_above_the_ballots_of_its_voters` scripts one round of the duel. `two_candidates_do_not_block_each_other_after_an_exclusion` runs the seed.

**Cost.** One more fsync, in a campaign that would have lost that voter.
