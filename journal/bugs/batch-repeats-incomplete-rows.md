# `bulwark batch` paid again for incomplete rows while a bank's book was refused

Found by an independent model tester. The fix of TOOL3 had caused it.

**Symptom.** One bank's agent ran without its book. Each rerun charged every row again, and the third spent the borrowers' query budgets, also for the live desk.

**Cause.** A rerun repeats an incomplete row once every bank has a working agent. It judged that by the agent's delay alone, which is 0 for one that refuses at once.

**Fix.** A working agent also reports no fault, as the dashboard and `authority activate --status` already required.

**Test.** `test_rerun_pays_nothing_while_a_running_bank_has_no_book`, which failed without the fix.

**Cost.** A fault that does not affect contributions, such as an invalid token entry, also keeps the incomplete rows until it is repaired.
