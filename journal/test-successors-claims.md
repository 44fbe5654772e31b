# Test successors: the end of a claim

| Former test | Successor | Change |
|---|---|---|
| `faults::sibling_that_misses_a_decline_reads_it_before_the_deadline_and_is_not_fenced` | `releases::sibling_that_misses_an_outcome_is_fenced_alike_for_both_verdicts`, `releases::sibling_that_cannot_be_fenced_reads_a_decline_before_it_is_shown` | No wait of 2 s. "No fence" kept the verdict from the replicas; the successor requires equal tables and times for both verdicts. |
| `model::every_admitted_vote_counts_every_claim_that_was_submitted_before_it` | The same | Stricter: claims of retired shards are no longer exempt from release. |
