# BUDGET8: a slower bank has no audit line for a refused request

**Found by** an independent model tester.

**Symptom.** Ten checks beyond the budget left ten lines at one bank, and none at a bank that answered 100 ms later.

**Cause.** A row that needed a refund was answered as deferred without a line. The leader does not ask again once another bank has refused.

**Fix.** A row leaves `charge_rows` only after it has been staged. A deferred one gets the outcome `deferred`, in the frame and the sync of its batch.

**Test.** `deferred_row_has_its_audit_line_without_a_second_request` failed without the fix. `refund_delays_neither_a_new_row_nor_another_refund_nor_the_heartbeats` asserted the missing lines, and now lists them.

**Cost.** A request that needs a refund has two lines or more.
