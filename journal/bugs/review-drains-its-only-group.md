# A review drained its only permitted group (LOAD8)

**Found by** an independent model tester.

**Symptom.** That group's stock had a median of 35 to 45%, where 75% is reserved for live checks.

**Cause.** A background row was released if all groups together had spare stock, and then counted as a live row.

**Fix.** Background rows wait in a fair queue of their own, and join a batch only while that batch's group has its reserve.

**Test.** `background_rows_keep_the_reserve_of_their_only_group`, an expected failure before the fix. On processes the stock had a median of 79%, and a minimum of 74%.
