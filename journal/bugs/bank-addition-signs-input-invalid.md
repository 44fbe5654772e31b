# Adding a bank failed valid checks

**Bug.** RESULT4, found by an independent model tester.

**How it showed.** Three members installed a new bank last. 20 of 20 checks got 202 and then `input_invalid`, and each cost query budget.

**Cause.** Nothing compared the members' keys with the contributors' before the job was saved, and three `Unreadable` answers counted as proof.

**Fix.** The new bank finds at the ledger that the candidate lacks its key, and is missing [unless another group has it](submitter-omits-joining-bank.md). Submitters prefer groups that have every member bank.

**Test.** `a_new_bank_is_missing_until_the_submitter_and_four_members_have_it` and `a_job_is_refused_if_no_three_members_can_read_all_of_its_inputs`.

**Cost.** See [the design](../revision-agreement.md).
