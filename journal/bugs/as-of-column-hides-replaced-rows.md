# An `as_of` column let a replaced book's loans return (SOURCE9)

**Found by** an independent model tester.

**Symptom.** A stale export with the loans of a replaced book needed no confirmation if its `as_of` was a column, and a debtor was approved.

**Cause.** The history had digests of the rows' bytes. Any column that changes with each export, also an ignored one, made each digest new. So did another delimiter or order of columns.

**Fix.** The history now has the digest that the agents compare, which covers only loans, holders and amounts. Entries of earlier releases are still compared with the digest of the bytes.

**Cost.** Format version 3 of `data/newest-book.json`. Books from before the upgrade are recognized only by their bytes.

**Test.** `replaced_loans_need_a_confirmation_whatever_the_other_columns_have`. I saw the new test fail with the fix disabled.
