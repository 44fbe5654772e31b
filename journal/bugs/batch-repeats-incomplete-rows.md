# `bulwark batch` paid again for incomplete rows while a bank's book was refused

Found by an independent model tester. The fix of TOOL3 had caused it.

**Symptom.** One bank's agent ran without its book. Each rerun charged every row again, and the third spent the borrowers' query budgets, also for the live desk.

**Cause.** A rerun repeats an incomplete row once every bank has a working agent. It judged that by the agent's delay alone, which is 0 for one that refuses at once.

**Fix.** A working agent also reports no fault, as the dashboard and `authority activate --status` already required.

**Test.** `test_rerun_pays_nothing_while_a_running_bank_has_no_book`, which failed without the fix.

**Cost.** A fault that does not affect contributions, such as an invalid token entry, also keeps the incomplete rows until it is repaired.

## A former lender that is still asked

Another independent model tester got the same fees while such a bank's agent was down. `GET /v1/cluster` listed it in `unasked_banks` by its role, so the command and the dashboard ignored it.
A bank is now unasked only if no shard asks it. Test: an assertion in `hold_from_after_the_statement_that_its_bank_has_no_book_counts`.
