# TOOL3: `bulwark batch` gave up on rows during a short outage

**Found by** an independent model tester.

**Symptom.** Every 424 was final. An incomplete verdict counted as a result, with exit code 0. A 410 `outcome_lost` repeated for ever. The time for which a healthy agent had held a request counted as an outage.

**Cause.** The command distinguished results from refusals, where it must distinguish complete verdicts from everything else.

**Fix.** Only a complete verdict ends a check. A rerun continues after the `job_number` of any other result, which is durable first, so a crash costs no fee. A 424 whose reason is an outage waits like a 503, from the first failure on. A lost outcome takes the next key.

**Test.** `test_rerun_keeps_every_result_and_repeats_an_incomplete_one`. The outage, its timer and the lost outcome are shown only by the tester's scripts, and have no test in the project.

**Cost.** A run does not repeat its own incomplete checks, since each costs a fee and a query. It still pays for all rows that it submits while a few banks are missing.

**Two regressions of that fix**, which a second independent model tester found. Each rerun during a bank's outage paid for every incomplete row again, and three exhausted the borrowers' budgets; a rerun now repeats them only if the cluster's status shows every bank.
Rows that named a dead bank kept all slots and stopped the run; only a consortium-wide check now waits. Test: `test_rerun_pays_again_only_once_the_missing_bank_is_back`.
