# A charge that waits through a sibling's loss exceeds the budget

**Found by** the journal's seeded model, at seed 1575 of its new schedule with overlapping exchanges. It has not been seen on processes. 28eb9ef9 has the same rules.

**Symptom.** With a budget of 2, a borrower got 3 queries. Agent 1 charges a job and is paused. Agent 0 fences it, grants both units, and restarts with a damaged segment. Agent 1 resumes, and releases its charge.

**Cause.** The loss raises a fenced budget to its capacity, and the waiting charge counted as part of that level instead of on top of it. A sibling's floor did count underneath a charge, but not underneath a
retry, although the charge that pays for a retry need not have been released either.

**Fix.** Every release, of a retry too, needs room above the floor and above what the losses alone take of that budget.

**Test.** `charge_that_waits_through_the_loss_of_an_exhausted_budget_is_refused` fails without either half of the fix.

**Cost.** If lost records exhaust a budget, a bank with several agents also refuses the repeat of a request from just before the loss. Later attempts are still granted.
