# A retry got 422 after a contributor was removed

**Bug.** RESULT14, found by an independent model tester.

**How it showed.** A charged job named a bank that was then removed. The same key and body got 422 `is not a member bank`.

**Cause.** Only a list of validation errors, recognized by their text, made the agent look for a saved job. Membership was not on it.

**Fix.** The list is gone: the agent looks for the saved job after every validation error.

**Test.** `checks_are_approved_again_once_a_departed_bank_is_removed`.

**Cost.** An invalid field costs a ledger read, and gets 503 while the ledger is down.
